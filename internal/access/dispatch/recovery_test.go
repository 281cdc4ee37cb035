package dispatch

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// submitPut submits a put of valueSize bytes to the key "warm".
func (c *testClient) submitPut(valueSize int, timeout time.Duration) *outcome {
	o := &outcome{key: "warm", startTime: c.cluster.world.Now()}
	put := wire.Operation{Opcode: wire.OpPut, Key: []byte(o.key), Value: make([]byte, valueSize)}
	require.NoError(c.cluster.t, c.Submit(&put, c.process.Monotonic()+timeout, c.recordOutcome, uint64(len(c.outcomes))))
	c.outcomes = append(c.outcomes, o)
	c.pendingCount++
	return o
}

// startFixedCatalog starts a catalog node that answers every lookup with response.
func (f *fakeCluster) startFixedCatalog(address string, response *pb.LookupRoutesResponse) {
	process := f.world.NewProcess(address, transport.RoleNode)
	mux := &transport.Mux{}
	rpc.Handle(rpc.NewServer(mux), api.LookupRoutes, process.NewExecutor("catalog"),
		func(_ *pb.LookupRoutesRequest, reply func(*pb.LookupRoutesResponse, error)) { reply(response, nil) })
	_, err := process.Listen(address, mux)
	require.NoError(f.t, err)
}

func TestCloseWithoutAConnectionBehindLargeResponses(t *testing.T) {
	c := newFakeCluster(t, 1).newConnectedClient()
	leader := c.groups[1].leader
	response := wire.Response{Leader: make([]byte, maxUnprocessedFrameBytes)}
	require.NoError(t, leader.HandleFrame(leader.conn.(transport.Conn), transport.KindData, response.Append(nil)))
	require.NotPanics(t, func() { leader.HandleClose(nil, transport.ErrClosed) })
	require.NoError(t, c.runIncrement("warm").err)
}

func TestFailedCallsAreCollectedDuringAnOutage(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	// The last answered call is in flight together with the first that fails.
	isAnswered := false
	f.refuse = func(keyspace.GroupID, *wire.Operation) (status wire.Status) {
		if isAnswered {
			status = wire.StatusNotLeader
		}
		isAnswered = true
		return status
	}
	c.submitPut(2*maxRecycledCallSize, time.Second)
	failed := c.submitPut(2*maxRecycledCallSize, time.Second)
	require.True(t, f.world.RunUntil(func() bool { return c.groups[1].inFlight.count == 2 }, time.Second))
	failedCall := weak.Make(c.groups[1].inFlight.last)
	c.waitForOutcomes()
	require.Error(t, failed.err)
	runtime.GC()
	isReachable := failedCall.Value() != nil
	require.False(t, isReachable)
	runtime.KeepAlive(c)
}

func TestRoutesOfAnotherClusterAreRefused(t *testing.T) {
	f := newFakeCluster(t, 1)
	f.startFixedCatalog("foreign", &pb.LookupRoutesResponse{ClusterId: 2, Routes: newRouteSet(f.routes, [][]byte{nil})})
	process := f.world.NewProcess("client", transport.RoleAdmin)
	process.SetClusterID(1)
	engine := New(Config{Platform: process, Network: process, Endpoints: []string{"foreign"}})
	c := &testClient{Engine: engine, cluster: f, process: process}
	require.ErrorIs(t, c.runIncrement("a").err, ErrPermissionDenied)
	require.Equal(t, uint64(1), process.ClusterID())
}

func TestEngineLeavesAStaleCatalogNode(t *testing.T) {
	f := newFakeCluster(t, 1, newRoute("", "", 3, 3))
	staleRoutes := keyspace.NewTable(newRoute("", "", 2, 2))
	f.startFixedCatalog("stale", &pb.LookupRoutesResponse{Version: 2, Routes: newRouteSet(staleRoutes, [][]byte{nil})})
	f.startFixedCatalog("current", &pb.LookupRoutesResponse{Version: 3, Routes: newRouteSet(f.routes, [][]byte{nil})})
	f.killGroupTwo()
	c := f.newClient(0)
	c.resolver.initialize(c.Engine, []string{"stale", "current"})
	c.resolver.catalog.Prefer("stale")
	require.NoError(t, c.runIncrement("a").err)
	require.Equal(t, "current", c.resolver.catalog.Preferred())
}

func TestEngineWithoutOperationsFollowsTheCatalog(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newClient(0)
	c.SetCatalogAddresses([]string{"catalog"})
	f.startCatalog("new-catalog")
	f.world.RunFor(catalogRefreshInterval + time.Second)
	f.catalog.Kill()
	require.NoError(t, c.runIncrement("a").err)
}

func TestProbeDoesNotReadThePendingKey(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.leaders[1] = getAddress(1, 1)
	var probedKeys []string
	f.refuse = func(_ keyspace.GroupID, operation *wire.Operation) wire.Status {
		if operation.Opcode == wire.OpGet {
			probedKeys = append(probedKeys, string(operation.Key))
		}
		return 0
	}
	require.NoError(t, c.runIncrement("locked").err)
	require.NotEmpty(t, probedKeys)
	require.NotContains(t, probedKeys, "locked")
}

// advancingConn always has a slow frame in transit.
type advancingConn struct {
	ReplicaConn
	progressCount uint64
}

func (c *advancingConn) CountProgress() uint64 {
	c.progressCount++
	return c.progressCount
}

func TestSlowTransferIsNeitherClosedNorRepeated(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	leader := c.groups[1].leader
	leader.conn = &advancingConn{ReplicaConn: leader.conn}
	f.world.Intercept = func(simworld.Frame) simworld.Fate { return simworld.Fate{Delay: 2 * time.Second} }
	slow := c.submitPut(1, 10*time.Second)
	f.world.RunFor(11 * time.Second)
	require.NoError(t, slow.err)
	require.Zero(t, c.Counters().Retries)
}

func TestBurstWithinMaxPendingBytesSucceeds(t *testing.T) {
	c := newFakeCluster(t, 1).newClient(1 << 20)
	for range 20 {
		c.submitPut(32<<10, time.Second)
	}
	c.waitForOutcomes()
	require.Zero(t, countFailures(c.outcomes))
}

func TestQuietRouteForgetsItsInFlightLimit(t *testing.T) {
	f := newFakeCluster(t, 1)
	c := f.newConnectedClient()
	f.refuse = func(keyspace.GroupID, *wire.Operation) wire.Status {
		f.refuse = nil
		return wire.StatusOverloaded
	}
	require.NoError(t, c.runIncrement("warm").err)
	f.world.RunFor(time.Minute)
	var last *outcome
	for range 1000 {
		last = c.submitIncrement("warm")
	}
	c.waitForOutcomes()
	require.Less(t, last.latency, 3*f.world.MaxLatency, "the burst takes one round trip")
}
