package fanin

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const (
	groupCount   = 24
	gatewayCount = 4
	portCount    = 2
	// logTime is how long a node takes for a frame.
	logTime = 2 * time.Millisecond
	// busyRate is the operations per millisecond of a gateway that has reason to use aggregators.
	busyRate = 15
)

// cluster is gateways with real engines and hubs, before one node a group that counts and deduplicates.
type cluster struct {
	t        *testing.T
	world    *simworld.World
	nodes    []*node
	gateways []*gateway
	// appliedCounts has the number of times that each operation, by its value, has taken effect.
	appliedCounts map[string]int
	operations    []*operation
	valueSize     int
	// storesNoResults makes the nodes answer each resend of an applied operation with wire.StatusUnknown.
	storesNoResults bool
}

func newBudget(limit int) *budget.Budget { return budget.New(limit, func() int { return 0 }) }

type operation struct {
	gateway            *gateway
	startTime, latency time.Duration
	isDone             bool
	err                error
}

type attemptID struct {
	session  wire.SessionID
	sequence uint64
}

type node struct {
	*cluster
	process *simworld.Process
	seen    map[attemptID]bool
	// senders has the connections that have sent a request since a test cleared it.
	senders map[transport.Conn]bool
}

type gateway struct {
	*Hub
	cluster *cluster
	process *simworld.Process
	engines []*dispatch.Engine
}

func getGroupKey(group int) []byte { return fmt.Appendf(nil, "%03d", group) }

// newCluster returns a cluster whose frames take oneWayDelay.
func newCluster(t *testing.T, seed uint64, oneWayDelay time.Duration) *cluster {
	c := &cluster{t: t, world: simworld.NewWorld(seed), appliedCounts: map[string]int{}}
	c.world.MinLatency = oneWayDelay
	c.world.MaxLatency = oneWayDelay * 5 / 4
	c.world.MaxTaskDelay = 5 * time.Microsecond
	routes := &pb.RouteSet{}
	for group := 1; group <= groupCount; group++ {
		n := &node{cluster: c, seen: map[attemptID]bool{}, senders: map[transport.Conn]bool{}}
		n.start(fmt.Sprintf("node-%d", group))
		c.nodes = append(c.nodes, n)
		span := keyspace.Span{Start: getGroupKey(group), End: getGroupKey(group + 1)}
		route := keyspace.Route{Span: span, Generation: 1, Group: keyspace.GroupID(group)}
		routes.Routes = append(routes.Routes, pb.NewRoute(route))
		routes.Groups = append(routes.Groups, &pb.GroupAddresses{Group: uint32(group), Addresses: []string{n.process.Name()}})
	}
	catalog := c.world.NewProcess("catalog", transport.RoleNode)
	catalog.SetClusterID(1)
	mux := &transport.Mux{}
	rpc.Handle(rpc.NewServer(mux), api.LookupRoutes, catalog.NewExecutor("catalog"),
		func(_ *pb.LookupRoutesRequest, reply func(*pb.LookupRoutesResponse, error)) {
			reply(&pb.LookupRoutesResponse{Routes: routes}, nil)
		})
	_, err := catalog.Listen("catalog", mux)
	require.NoError(t, err)
	for index := range gatewayCount {
		c.gateways = append(c.gateways, c.startGateway(fmt.Sprintf("gateway-%d", index)))
	}
	return c
}

func (n *node) start(name string) {
	n.process = n.world.NewProcess(name, transport.RoleNode)
	n.process.SetClusterID(1)
	_, err := n.process.Listen(name, n)
	require.NoError(n.t, err)
}

func (*node) HandleClose(transport.Conn, error) {}

func (n *node) HandleFrame(conn transport.Conn, _ transport.Kind, frame []byte) error {
	n.senders[conn] = true
	var responses []byte
	for len(frame) > 0 {
		var request wire.Request
		size, err := request.Decode(frame)
		if err != nil {
			return err
		}
		frame = frame[size:]
		response := wire.Response{Channel: request.Channel, Session: request.Session, Stages: wire.NodeStages{Log: logTime}}
		for rest := request.Operations; len(rest) > 0; {
			var decoded wire.Operation
			size, err = decoded.Decode(rest)
			if err != nil {
				return err
			}
			rest = rest[size:]
			result := wire.Result{Sequence: decoded.Sequence, Status: wire.StatusOK, Value: decoded.IdempotencyKey}
			if id := (attemptID{request.Session, decoded.Sequence}); !n.seen[id] {
				n.seen[id] = true
				n.appliedCounts[string(decoded.IdempotencyKey)]++
			} else if n.storesNoResults {
				result = wire.Result{Sequence: decoded.Sequence, Status: wire.StatusUnknown}
			}
			response.Results = result.Append(response.Results)
		}
		responses = response.Append(responses)
	}
	n.world.After(logTime, func() { conn.Send(transport.KindData, responses) })
	return nil
}

func (c *cluster) startGateway(name string) *gateway {
	process := c.world.NewProcess(name, transport.RoleWrite)
	process.SetClusterID(1)
	hub := New(Config{
		Platform: process, Network: process, GatewayNetwork: process, PortCount: portCount, Budget: newBudget(320 << 20),
	})
	g := &gateway{Hub: hub, cluster: c, process: process}
	for index := range portCount {
		g.engines = append(g.engines, dispatch.New(dispatch.Config{
			Platform: process, Network: process, Endpoints: []string{"catalog"}, Replicas: hub.GetPort(index),
		}))
	}
	_, err := process.Listen(name, hub)
	require.NoError(c.t, err)
	hub.Start(g)
	return g
}

func (g *gateway) RelayAddress() string { return g.process.Name() }

// ListGateways also lists dead gateways, as a catalog does for a while.
func (g *gateway) ListGateways() (addresses []string) {
	for _, other := range g.cluster.gateways {
		addresses = append(addresses, other.RelayAddress())
	}
	return addresses
}

// submitPut sends a put to group, whose idempotency key is its index in operations.
func (g *gateway) submitPut(group int) *operation {
	c := g.cluster
	submitted := &operation{gateway: g, startTime: c.world.Now()}
	id := strconv.Itoa(len(c.operations))
	c.operations = append(c.operations, submitted)
	put := wire.Operation{Opcode: wire.OpPut, Key: getGroupKey(group), Value: make([]byte, c.valueSize)}
	put.IdempotencyKey = []byte(id)
	engine := g.engines[c.world.Rand().IntN(portCount)]
	err := engine.Submit(&put, g.process.Monotonic()+time.Second, func(_ uint64, result *wire.Result, err error) {
		if err == nil && string(result.Value) != id {
			c.t.Fatalf("operation %s got the result of operation %s", id, result.Value)
		}
		submitted.isDone = true
		submitted.err = err
		submitted.latency = c.world.Now() - submitted.startTime
	}, 0)
	require.NoError(c.t, err)
	return submitted
}

// offerLoad makes each live gateway submit busyRate operations a millisecond, and returns them.
func (c *cluster) offerLoad(duration time.Duration) []*operation {
	first := len(c.operations)
	for range duration * busyRate / time.Millisecond {
		for _, g := range c.gateways {
			if g.process.IsAlive() {
				g.submitPut(1 + c.world.Rand().IntN(groupCount))
			}
		}
		c.world.RunFor(time.Millisecond / busyRate)
	}
	return c.operations[first:]
}

// newForwardingCluster returns a cluster on a slow network, whose gateways have begun to use aggregators.
func newForwardingCluster(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, seed, time.Millisecond)
	c.offerLoad(time.Second)
	return c
}

// countSenders offers load for a while, and returns the largest number of connections that sent to one node.
func (c *cluster) countSenders() (count int) {
	for _, n := range c.nodes {
		clear(n.senders)
	}
	c.offerLoad(adaptInterval)
	for _, n := range c.nodes {
		count = max(count, len(n.senders))
	}
	return count
}

// getMaxLatency requires that operations have succeeded, except those of skipped.
func (c *cluster) getMaxLatency(operations []*operation, skipped *gateway) (latency time.Duration) {
	c.offerLoad(100 * time.Millisecond)
	for _, o := range operations {
		if o.gateway == skipped {
			continue
		}
		if !o.isDone || o.err != nil {
			c.t.Fatalf("the operation from %s has not succeeded: %v", o.startTime, o.err)
		}
		latency = max(latency, o.latency)
	}
	return latency
}
