package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// newDiscoveringClient returns a gateway, its paused process, and a client that knows only a catalog of 200
// groups. That lists the gateway after listDelay.
func newDiscoveringClient(t *testing.T, listDelay time.Duration) (*scriptedGateway, *simworld.Process) {
	g := &scriptedGateway{world: simworld.NewWorld(1)}
	gatewayProcess := g.world.NewProcess("gateway", transport.RoleWrite)
	gatewayProcess.SetClusterID(1)
	_, err := gatewayProcess.Listen("gateway", g)
	require.NoError(t, err)
	gatewayProcess.Pause()

	catalog := g.world.NewProcess("catalog", transport.RoleNode)
	catalog.SetClusterID(1)
	executor := catalog.NewExecutor("catalog")
	mux := &transport.Mux{}
	server := rpc.NewServer(mux)
	rpc.Handle(server, api.ListGateways, executor, func(_ *pb.ListGatewaysRequest, reply func(*pb.GatewayList, error)) {
		executor.After(listDelay, func() { reply(&pb.GatewayList{Addresses: []string{"gateway"}, GroupCount: 200}, nil) })
	})
	_, err = catalog.Listen("catalog", mux)
	require.NoError(t, err)

	g.process = g.world.NewProcess("client", transport.RoleWrite)
	g.client = NewClient(ClientConfig{
		Platform: g.process, Network: g.process, GatewayNetwork: g.process, Endpoints: []string{"catalog"},
	})
	return g, gatewayProcess
}

// Thousands of clients that start together slow both. If they then went direct, each would dial every leader.
func TestClientOfALargeClusterWaitsForASlowCatalogAndGateway(t *testing.T) {
	const delay = 400 * time.Millisecond
	g, gatewayProcess := newDiscoveringClient(t, delay)
	g.submit(t, testPut)
	require.False(t, g.world.RunUntil(g.client.IsDirect, 2*delay))
	gatewayProcess.Resume()
	g.world.RunFor(delay)
	require.Len(t, g.operations, 1)
	require.Zero(t, g.client.Counters().Lookups)
}

func TestClientOfALargeClusterGoesDirectIfNoGatewayAnswers(t *testing.T) {
	g, _ := newDiscoveringClient(t, 0)
	g.submit(t, testPut)
	require.True(t, g.world.RunUntil(g.client.IsDirect, 700*time.Millisecond))
}

// Each client that goes direct reads the whole route table, and dials every leader.
func TestClientOfALargeClusterOutwaitsASilenceOfSeveralGateways(t *testing.T) {
	for _, silence := range []time.Duration{1500 * time.Millisecond, 3 * time.Second} {
		g, gatewayProcess := newDiscoveringClient(t, 0)
		gatewayProcess.Resume()
		g.submit(t, testPut)
		g.world.RunFor(100 * time.Millisecond)
		g.answerLast()
		directory := &g.client.selector.directory
		directory.isRequesting = true // This list stays.
		for index := range 2 * maxAwaitedGateways {
			address := fmt.Sprint("gateway-", index)
			_, err := gatewayProcess.Listen(address, g)
			require.NoError(t, err)
			directory.list.Addresses = append(directory.list.Addresses, address)
		}
		gatewayProcess.Pause()
		g.submit(t, testPut)
		isDirect := g.world.RunUntil(g.client.IsDirect, silence)
		require.Equal(t, silence > maxAwaitedGateways*maxLargePathWait, isDirect)
		if !isDirect {
			gatewayProcess.Resume()
			g.world.RunFor(100 * time.Millisecond)
			require.NotEmpty(t, g.client.GetGateway())
			require.Zero(t, g.client.Counters().Lookups)
		}
	}
}

func TestClientLeavesAGatewayThatReachesOnlySomeGroups(t *testing.T) {
	g, gatewayProcess := newDiscoveringClient(t, 0)
	gatewayProcess.Resume()
	g.submit(t, testPut)
	g.world.RunFor(100 * time.Millisecond)
	g.answerLast()
	for range 8 {
		g.client.selector.directory.list.GroupCount = minGroupCount - 1
		g.client.selector.directory.list.ClientCount = minClientCount
		g.client.selector.directory.isRequesting = true // That list stays.
		g.submit(t, testPut)
		g.answerLast()
		g.submit(t, testPut)
		g.failLast(&dispatch.Error{Cause: fmt.Errorf("%w: the key's group has no reachable leader", dispatch.ErrTimeout)})
		if g.world.RunUntil(g.client.IsDirect, 500*time.Millisecond) {
			break
		}
	}
	require.True(t, g.client.IsDirect())
	require.Greater(t, g.world.Now(), 2*time.Second, "an election moves no client")
}

func TestGroupOutageDropsNoGatewayThatWasNeverListed(t *testing.T) {
	g, gatewayProcess := newDiscoveringClient(t, 0)
	_, err := gatewayProcess.Listen("alias", g)
	require.NoError(t, err)
	gatewayProcess.Resume()
	g.client = NewClient(ClientConfig{
		Platform: g.process, Network: g.process, GatewayNetwork: g.process, Endpoints: []string{"catalog"}, Gateway: "alias",
	})
	g.submit(t, testPut)
	g.world.RunFor(100 * time.Millisecond)
	g.answerLast()
	first := g.client.selector.current
	require.Equal(t, "alias", first.address)
	// This write waits at the gateway for the group that is down.
	g.submitMany(t, 1, time.Minute)
	for g.client.selector.current == first {
		g.submit(t, testPut)
		g.answerLast()
		g.submit(t, testPut)
		g.failLast(&dispatch.Error{Cause: fmt.Errorf("%w: %s", dispatch.ErrTimeout, dispatch.NoLeaderMessage)})
		g.world.RunFor(300 * time.Millisecond)
		require.Less(t, g.world.Now(), 10*time.Second)
	}
	g.world.RunFor(3 * time.Second)
	require.False(t, first.isClosed, "only this gateway can report the write as not applied")
	require.Less(t, g.client.selector.getRetryTime("alias"), g.process.Monotonic()+maxRedialBackoff)
}
