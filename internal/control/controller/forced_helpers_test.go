package controller

import (
	"cmp"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// forceLog forces the log of survivor, and starts no recovery.
func (c *testCluster) forceLog(survivor string) {
	c.t.Helper()
	c.RunFor(3 * time.Second)
	_, err := callGroup(c, c.dial(survivor), api.ForceReplica, &pb.ForceReplicaRequest{})
	require.NoError(c.t, err)
	c.RunFor(5 * time.Second)
}

// forceRecovery does what the force-recover command does.
func (c *testCluster) forceRecovery(survivor string) {
	c.t.Helper()
	c.forceLog(survivor)
	c.recoverCluster(&pb.RecoverClusterRequest{AcceptsDataLoss: true})
}

// loseEntries runs change while the replica called survivor is down, and then forces its log.
func (c *testCluster) loseEntries(survivor string, others []string, change func()) {
	c.kill(survivor)
	change()
	c.RunFor(3 * time.Second)
	c.kill(others...)
	c.start(survivor)
	c.forceLog(survivor)
}

func (c *testCluster) loseCatalogChanges(change func()) {
	c.loseEntries(catalogNames[0], catalogNames[1:], change)
}

func (c *testCluster) callRecovery(request *pb.RecoverClusterRequest) *pb.RecoverClusterResponse {
	c.t.Helper()
	request.RequestId = cmp.Or(request.RequestId, uint64(c.Now())|1)
	group := rpc.NewGroup(c.calls, []string{c.getStatus().Catalog.Leader}, 5*time.Second)
	response, err := callGroup(c, group, api.RecoverCluster, request)
	require.NoError(c.t, err)
	return response
}

// requestRecovery repeats request until it is done, is refused, or has waited for a group for 10 s.
func (c *testCluster) requestRecovery(request *pb.RecoverClusterRequest) *pb.RecoverClusterResponse {
	c.t.Helper()
	for startedAt := c.Now(); ; c.RunFor(100 * time.Millisecond) {
		response := c.callRecovery(request)
		isStuck := len(response.AwaitedGroups) > 0 && c.Now()-startedAt > 10*time.Second
		if response.IsDone || response.IsUnneeded || response.Refusal != "" || isStuck {
			return response
		}
		require.Less(c.t, c.Now()-startedAt, waitTimeout, "%v", response)
	}
}

func (c *testCluster) recoverCluster(request *pb.RecoverClusterRequest) *pb.RecoverClusterResponse {
	c.t.Helper()
	response := c.requestRecovery(request)
	require.True(c.t, response.IsDone, "%v", response)
	return response
}

func (c *testCluster) moveRange(group uint32, start string) {
	c.split(group, start)
	c.waitForStatus(func(status documents.Status) bool { return status.PendingHandoffs == 0 })
}

func (c *testCluster) addGroup(names ...string) (id uint32) {
	c.start(names...)
	c.RunFor(5 * time.Second)
	id = mustCall(c, api.AddGroups, &pb.AddGroupsRequest{Groups: []*pb.NodeNames{{Names: names}}}).Groups[0]
	c.RunFor(5 * time.Second)
	return id
}

func (c *testCluster) getPhase(name, key string) ownership.Phase {
	return c.processes[name].node.Ownership().Find([]byte(key)).Phase
}

// listRouteGroups returns "START:GROUP" for each route.
func (c *testCluster) listRouteGroups() (routes []string) {
	for _, route := range pb.DecodeRoutes(mustCall(c, api.ListRoutes, &pb.ListRoutesRequest{}).Routes) {
		routes = append(routes, fmt.Sprintf("%s:%d", route.Start, route.Group))
	}
	return routes
}

// listLosses returns "START-END:CAUSE" for each lossy span.
func listLosses(response *pb.RecoverClusterResponse) (losses []string) {
	for _, lossy := range response.LossySpans {
		span := lossy.Span.Decode()
		losses = append(losses, fmt.Sprintf("%s-%s:%s", span.Start, span.End, lossy.Cause))
	}
	return losses
}

func (c *testCluster) hasKey(key string) (found bool) {
	process := c.NewProcess("reader", transport.RoleWrite)
	client := dispatch.New(dispatch.Config{Platform: process, Network: process, Endpoints: catalogNames})
	isDone := false
	get := &wire.Operation{Opcode: wire.OpGet, Key: []byte(key)}
	handleResult := func(_ uint64, result *wire.Result, err error) {
		require.NoError(c.t, err)
		found = result.Found
		isDone = true
	}
	require.NoError(c.t, client.Submit(get, process.Monotonic()+5*time.Second, handleResult, 0))
	require.True(c.t, c.RunUntil(func() bool { return isDone }, waitTimeout))
	return found
}
