//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// gateway is the relay of a gateway process, without the Redis protocol, which needs real sockets.
type gateway struct {
	clockOffset time.Duration
	cluster     *cluster
	name        string
	process     *simworld.Process
	engine      *dispatch.Engine
	server      *relay.Server
	budget      *budget.Budget
	// users is nil unless the gateway authenticates its clients.
	users *users.Directory
	// extraEngineCount is the engines beside engine, which is the first.
	extraEngineCount int
	// replicas is nil unless a test replaces the engines' dialer.
	replicas dispatch.ReplicaDialer
}

func (c *cluster) startGateways(count int) (gateways []*gateway) {
	for index := range count {
		g := &gateway{cluster: c, name: fmt.Sprint("gateway-", index)}
		g.start()
		gateways = append(gateways, g)
	}
	c.runFor(50 * time.Millisecond)
	return gateways
}

func (g *gateway) start() {
	c := g.cluster
	process := c.world.NewProcess(g.name, transport.RoleWrite)
	process.ClockOffset = g.clockOffset
	if g.users != nil {
		process.Authenticator = g.users
		process.User = transport.Credential{User: g.name, Role: transport.RoleWrite, IsServer: true}
	}
	var engines []*dispatch.Engine
	var backends []relay.Backend
	stamps := &wire.StampTracker{}
	for range 1 + g.extraEngineCount {
		executor := process.NewExecutor("dispatch")
		engine := dispatch.New(dispatch.Config{
			Platform: process, Network: process, Endpoints: c.endpoints, Executor: executor, Users: g.users, Stamps: stamps,
			Replicas: g.replicas,
		})
		engines = append(engines, engine)
		backends = append(backends, relay.Backend{Engine: engine, Executor: executor})
	}
	dispatch.ShareHotReads(engines)
	engine := backends[0].Engine
	executor := backends[0].Executor
	g.process = process
	g.engine = engine
	g.budget = budget.New(64<<20, engine.GetPendingBytes)
	g.server = relay.NewServer(relay.ServerConfig{
		Platform: process, Network: process, Budget: g.budget, Backends: backends,
	})
	mux := &transport.Mux{}
	mux.Register(transport.KindRelay, transport.RoleRead, g.server)
	source := watch.NewDirectSource(process, process, executor, c.endpoints, engine.GetCatalogAddresses)
	source.SetUsers(g.users)
	watch.ServeReaders(rpc.NewServer(mux), executor, source, func() bool { return true })
	_, err := process.Listen(g.name, mux)
	require.NoError(c.t, err)
	calls := rpc.NewClient(process, process, executor)
	register := func() {
		for _, endpoint := range c.endpoints {
			request := &pb.RegisterGatewayRequest{Address: g.name}
			rpc.Call(calls, endpoint, api.RegisterGateway, request, time.Second, func(*pb.GatewayList, error) {})
		}
	}
	executor.Submit(register)
	platform.Repeat(executor, timing.GatewayHeartbeatInterval, register)
}

// terminate stops the gateway as SIGTERM does.
func (g *gateway) terminate() {
	g.server.Drain()
	g.cluster.runUntil(g.server.Drain, time.Second)
	g.cluster.runFor(20 * time.Millisecond)
	g.process.Kill()
}

var gatewayFaults = map[string]func(*gateway){
	"terminate": (*gateway).terminate,
	"kill":      func(g *gateway) { g.process.Kill() },
	"power off": func(g *gateway) { g.process.PowerOff() },
	"pause":     func(g *gateway) { g.process.Pause() },
}

// newRelayClient returns a client with the Gateway and the Endpoints of config.
func (c *cluster) newRelayClient(config relay.ClientConfig, clockOffset time.Duration) *client {
	created := c.newClientWithClockOffset(clockOffset)
	config.Platform = created.process
	config.Network = created.process
	config.GatewayNetwork = created.process
	created.submitter = relay.NewClient(config)
	return created
}

// Every outcome is a result, so the history's counters show a write that is lost or applies twice.
func TestClientContinuesWithoutItsGateway(t *testing.T) {
	t.Parallel()
	for name, fault := range gatewayFaults {
		for gatewayCount := 1; gatewayCount <= 2; gatewayCount++ {
			t.Run(fmt.Sprintf("%s/%d gateways", name, gatewayCount), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, clusterOptions{seed: 1})
				gateways := c.startGateways(gatewayCount)
				user := c.newRelayClient(relay.ClientConfig{Gateway: gateways[0].name, Endpoints: c.endpoints}, 0)
				user.startWorkers(8, time.Millisecond, time.Second, func() wire.Operation {
					return newIncrement(formatKey(c.random.IntN(200)))
				})
				c.runFor(100 * time.Millisecond)
				require.Positive(t, gateways[0].server.CountOperations())
				fault(gateways[0])
				c.runFor(400 * time.Millisecond)
				require.Less(t, user.highestLatency, 250*time.Millisecond)
				require.Equal(t, gatewayCount == 1, user.submitter.(*relay.Client).IsDirect())

				if name == "pause" {
					gateways[0].process.Resume()
				} else {
					gateways[0].start()
				}
				earlierCount := gateways[0].server.CountOperations()
				c.waitUntil("the client's return", func() bool { return gateways[0].server.CountOperations() > earlierCount+100 })
				c.verify()
				require.Empty(t, user.failures)
			})
		}
	}
}

func TestClientWithOnlyAGatewayWaitsForItsRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	only := c.startGateways(1)[0]
	user := c.newRelayClient(relay.ClientConfig{Gateway: only.name}, 24*time.Hour)
	user.execute(newIncrement("counter"))

	// The gateway ends after the write has applied, and before its reply arrives.
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate { return simworld.Fate{Drop: frame.To == user.name} }
	submitted := user.start(newIncrement("counter"))
	c.runFor(50 * time.Millisecond)
	c.newClient().requireValue("counter", "2")
	only.process.PowerOff()
	c.world.Intercept = nil
	only.start()
	require.Equal(t, "2", string(user.wait(submitted).Value))

	only.process.Kill()
	c.runFor(time.Second)
	unsent := user.submit(newIncrement("counter"), 100*time.Millisecond, nil)
	c.waitUntil("the timeout", func() bool { return unsent.isDone })
	for _, expected := range []error{dispatch.ErrNotApplied, dispatch.ErrTimeout, relay.ErrDisconnected} {
		require.ErrorIs(t, unsent.err, expected)
	}
	only.start()
	user.requireValue("counter", "2")
}

func TestClientRefusesAGatewayOfAnotherCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	// The client connects before the gateway knows its cluster, so the handshake names none.
	only := &gateway{cluster: c, name: "gateway"}
	c.disconnect([]string{only.name}, c.endpoints)
	only.start()
	user := c.newRelayClient(relay.ClientConfig{Gateway: only.name}, 0)
	submitted := user.start(newPut("order", "paid"))
	c.runFor(100 * time.Millisecond)
	c.world.Heal()
	user.wait(submitted)

	only.process.Kill()
	only.start()
	only.process.SetClusterID(c.findView().ClusterID() + 1)
	read := user.start(newGet("order"))
	c.waitUntil("the refusal", func() bool { return read.isDone })
	require.ErrorIs(t, read.err, dispatch.ErrPermissionDenied)
	require.ErrorContains(t, read.err, "belongs to cluster")
	require.Zero(t, only.server.CountConnections(), "the client itself refuses the gateway")
}

func TestRefusedRequestsAreSentAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	only := c.startGateways(1)[0]
	user := c.newRelayClient(relay.ClientConfig{Gateway: only.name}, 0)
	only.budget.Add(only.budget.Limit())
	shed := user.submit(newIncrement("counter"), 100*time.Millisecond, nil)
	for range 1000 {
		user.start(newIncrement("counter"))
	}
	c.runFor(300 * time.Millisecond)
	require.ErrorIs(t, shed.err, dispatch.ErrOverloaded)
	require.ErrorIs(t, shed.err, dispatch.ErrNotApplied)
	require.Positive(t, only.server.CountRefusals())
	require.Zero(t, only.server.CountOperations())

	only.budget.Add(-only.budget.Limit())
	user.stopWorkers()
	require.Len(t, user.failures, 1)
	user.requireValue("counter", "1000")
}

func TestLargeResultsWaitForTheGatewaysMemory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	only := c.startGateways(1)[0]
	user := c.newRelayClient(relay.ClientConfig{Gateway: only.name}, 0)
	value := strings.Repeat("v", 256<<10)
	user.execute(newPut("large", value))
	occupiedBytes := only.budget.Limit() - len(value)/2
	only.budget.Add(occupiedBytes)
	read := user.start(newGet("large"))
	user.execute(newPut("small", "value"))
	c.runFor(50 * time.Millisecond)
	require.False(t, read.isDone)
	only.budget.Add(-occupiedBytes)
	require.Len(t, user.wait(read).Value, len(value))
}

// stalledClient sends requests and reads no reply.
type stalledClient struct{}

func (stalledClient) HandleFrame(transport.Conn, transport.Kind, []byte) error { return nil }
func (stalledClient) HandleClose(transport.Conn, error)                        {}

func TestUnreadResultsStayWithinTheBudget(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	only := c.startGateways(1)[0]
	user := c.newRelayClient(relay.ClientConfig{Gateway: only.name}, 0)
	value := strings.Repeat("v", wire.MaxValueSize)
	user.execute(newPut("large", value))
	process := c.world.NewProcess("stalled", transport.RoleWrite)
	var conns []transport.Conn
	for index := range uint64(100) {
		read := newGet("large")
		read.Sequence = 1
		session := wire.SessionID{StartTime: process.WallTime().UnixMilli(), Random: index}
		request := wire.Request{Session: session, Watermark: 1, Timeout: time.Second, Operations: read.Append(nil)}
		conn := process.Dial(only.name, stalledClient{})
		conn.SetReceiving(false)
		conn.Send(transport.KindRelay, request.Append(nil))
		conns = append(conns, conn)
	}
	peakBytes := 0
	c.runUntil(func() bool {
		peakBytes = max(peakBytes, only.server.GetUnsentBytes())
		return false
	}, time.Second)
	require.Greater(t, peakBytes, only.budget.Limit()/8)
	require.Less(t, peakBytes, only.budget.Limit()/2)
	require.Less(t, only.server.CountConnections(), len(conns), "stalled connections are closed")
	require.Len(t, user.execute(newGet("large")).Value, len(value))
}

func TestClientsUseGatewaysOnlyWhenTheyAreMany(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	gateways := c.startGateways(2)
	var users []*relay.Client
	addClients := func(count int) {
		for range count {
			user := c.newRelayClient(relay.ClientConfig{Endpoints: c.endpoints}, 0)
			key := user.name
			user.startWorkers(1, 200*time.Millisecond, time.Second, func() wire.Operation { return newIncrement(key) })
			users = append(users, user.submitter.(*relay.Client))
		}
	}
	addClients(10)
	c.runFor(time.Second)
	require.Zero(t, gateways[0].server.CountConnections()+gateways[1].server.CountConnections())
	addClients(200)
	c.waitUntil("all clients on gateways", func() bool {
		return gateways[0].server.CountConnections()+gateways[1].server.CountConnections() == len(users)
	})
	c.runFor(200 * time.Millisecond)
	require.False(t, slices.ContainsFunc(users, (*relay.Client).IsDirect))
	require.InDelta(t, len(users)/2, gateways[0].server.CountConnections(), float64(len(users))/6)

	// Both gateways refuse everything, and the cluster is small enough to be reached directly.
	for _, user := range c.clients {
		require.Empty(t, user.failures)
	}
	for _, g := range gateways {
		g.budget.Add(g.budget.Limit())
	}
	c.waitUntil("a direct client", func() bool { return slices.ContainsFunc(users, (*relay.Client).IsDirect) })
	for _, g := range gateways {
		g.budget.Add(-g.budget.Limit())
	}
	c.verify()
}

// The client is idle during the replacement, so only its gateway can name the new catalog.
func TestGatewayClientFindsACatalogThatWasReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	g := c.startGateways(1)[0]
	user := c.newRelayClient(relay.ClientConfig{Gateway: g.name, Endpoints: c.endpoints}, 0)
	user.execute(newIncrement(movedKey))
	c.runFor(time.Second)
	for _, m := range slices.Clone(c.groups[keyspace.CatalogGroup]) {
		c.operator.replaceCatalogNode(m)
		c.runFor(2 * time.Second)
	}
	c.runFor(15 * time.Second)
	user.execute(newIncrement(movedKey))
	g.process.Kill()
	user.execute(newIncrement(movedKey))
	c.verify()
}

// Its gateway is the only path of a client without routes, so the delay before a redial must not grow.
func TestClientReturnsToItsGatewayDuringACatalogOutage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	g := c.startGateways(1)[0]
	user := c.newRelayClient(relay.ClientConfig{Gateway: g.name, Endpoints: c.endpoints}, 0)
	user.startWorkers(1, 50*time.Millisecond, time.Second, func() wire.Operation { return newIncrement(movedKey) })
	c.runFor(time.Second)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	c.disconnect([]string{g.name}, []string{user.name})
	c.runFor(50 * time.Second)
	c.world.Heal()
	earlierCount := user.successCount
	require.True(t, c.runUntil(func() bool { return user.successCount > earlierCount }, 5*time.Second))
	forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
	c.verify()
}

func TestRandomFaultsWithGateways(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed})
		c.loadBulkData(randomKeyCount, 256)
		gateways := c.startGateways(2)
		for index, config := range []relay.ClientConfig{
			{Gateway: gateways[0].name},
			{Gateway: gateways[0].name, Endpoints: c.endpoints},
			{Gateway: gateways[1].name, Endpoints: c.endpoints},
		} {
			timeout := 200*time.Millisecond + c.drawDuration(3*time.Second)
			user := c.newRelayClient(config, time.Duration(index-1)*time.Hour)
			user.startWorkers(2, 50*time.Millisecond, timeout, c.newMixedOperations(randomKeyCount))
		}
		counts := map[string]int{"gateway faults": 0, "resent operations": 0}
		var disturbGateway func()
		names := []string{"kill", "pause", "power off"}
		disturbGateway = func() {
			g := drawElement(c, gateways)
			if c.random.IntN(4) == 0 {
				g.server.Drain()
			} else {
				gatewayFaults[drawElement(c, names)](g)
			}
			counts["gateway faults"]++
			c.world.After(c.drawDuration(600*time.Millisecond), func() {
				g.process.Resume()
				c.world.After(c.drawDuration(50*time.Millisecond), func() {
					g.process.Kill()
					g.start()
					if !c.clients[1].isStopped {
						c.world.After(c.drawDuration(time.Second), disturbGateway)
					}
				})
			})
		}
		c.world.After(100*time.Millisecond, disturbGateway)
		c.injectRandomFaults(newRandom(^seed), faults)
		c.verify()
		for _, user := range c.clients[1:4] {
			counts["resent operations"] += int(user.submitter.Counters().Retries)
			counts["successful operations"] += user.successCount
		}
		return counts
	})
}
