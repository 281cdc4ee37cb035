//go:build !race

package faulttest

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func (m *machine) forceLog() {
	c := m.cluster
	c.trace("force the log of %s", m.name)
	invoke(c, rpc.NewGroup(c.operator.calls, []string{m.name}, waitTimeout/4), api.ForceReplica, &pb.ForceReplicaRequest{})
}

// stopFollowers kills one follower of each of groups, and returns them.
func (c *cluster) stopFollowers(groups ...keyspace.GroupID) (stopped []*machine) {
	for _, group := range groups {
		stopped = append(stopped, c.getFollowers(group)[0])
	}
	forEach(stopped, (*machine).kill)
	return stopped
}

func (c *cluster) killGroupsOf(survivors []*machine) {
	for _, survivor := range survivors {
		forEach(c.groups[survivor.group], (*machine).kill)
	}
}

// forceLogs kills the groups of survivors, and continues each from that replica alone.
func (c *cluster) forceLogs(survivors ...*machine) {
	c.killGroupsOf(survivors)
	forEach(survivors, (*machine).start)
	c.runFor(4 * time.Second)
	forEach(survivors, (*machine).forceLog)
	c.runFor(time.Second)
}

// loseLogEntries runs change while one replica of group is down, and then forces the log of that replica.
func (c *cluster) loseLogEntries(group keyspace.GroupID, change func()) {
	c.runFor(time.Second)
	survivors := c.stopFollowers(group)
	change()
	c.forceLogs(survivors...)
	forEach(c.groups[group], (*machine).start)
}

// loseCatalogAndGroupEntries is loseLogEntries for both logs at once. The other catalog nodes stay down.
func (c *cluster) loseCatalogAndGroupEntries(group keyspace.GroupID, change func()) {
	c.runFor(time.Second)
	survivors := c.stopFollowers(keyspace.CatalogGroup, group)
	change()
	c.forceLogs(survivors...)
	forEach(c.groups[group], (*machine).start)
	c.runFor(15 * time.Second)
}

// newRecoveryRequest accepts any loss, and states the true number of groups.
func (c *cluster) newRecoveryRequest() *pb.RecoverClusterRequest {
	return &pb.RecoverClusterRequest{
		RequestId:       c.random.Uint64(),
		AcceptsDataLoss: true,
		GroupCount:      new(uint32(len(c.groups) - 1)),
	}
}

func (c *cluster) requestRecovery(request *pb.RecoverClusterRequest) *pb.RecoverClusterResponse {
	c.t.Helper()
	return invoke(c, rpc.NewGroup(c.operator.calls, c.endpoints, waitTimeout/8), api.RecoverCluster, request)
}

// pollRecovery repeats request until the catalog has a final answer.
func (c *cluster) pollRecovery(request *pb.RecoverClusterRequest) (response *pb.RecoverClusterResponse) {
	c.t.Helper()
	c.pollUntil(func() string {
		response = c.requestRecovery(request)
		if response.GetIsDone() || response.GetIsUnneeded() || response.GetRefusal() != "" {
			return ""
		}
		return "the recovery: " + response.String()
	})
	c.trace("the recovery has ended: %v", response)
	return response
}

func (c *cluster) runRecovery(request *pb.RecoverClusterRequest) *pb.RecoverClusterResponse {
	c.t.Helper()
	response := c.pollRecovery(request)
	require.Empty(c.t, response.GetRefusal(), "seed %d", c.seed)
	return response
}

func (c *cluster) recoverCluster() *pb.RecoverClusterResponse {
	c.t.Helper()
	return c.runRecovery(c.newRecoveryRequest())
}

// discardOldCopies also waits until the cluster has settled.
func (c *cluster) discardOldCopies() {
	c.t.Helper()
	c.waitForLeader(keyspace.CatalogGroup)
	for len(c.findView().ListOldCopies()) > 0 {
		invoke(c, c.operator.catalog, api.DiscardOldCopies, &pb.DiscardOldCopies{})
		c.waitUntil("the deletions", func() bool { return c.findView() != nil && len(c.findView().ListHandoffs()) == 0 })
	}
	c.waitUntilSettled()
}

// finishRecovery is recoverCluster and discardOldCopies.
func (c *cluster) finishRecovery() *pb.RecoverClusterResponse {
	c.t.Helper()
	response := c.recoverCluster()
	c.discardOldCopies()
	return response
}

// findLossCause returns the cause of a lossy span of response that contains key, or "".
func findLossCause(response *pb.RecoverClusterResponse, key string) string {
	for _, lossy := range response.GetLossySpans() {
		if lossy.GetSpan().Decode().Contains([]byte(key)) {
			return lossy.GetCause()
		}
	}
	return ""
}

// requireNoRead requires that no group answers a get of key.
func (c *cluster) requireNoRead(reader *client, key string) {
	c.t.Helper()
	read := reader.submit(newGet(key), 3*time.Second, nil)
	c.runFor(5 * time.Second)
	require.Error(c.t, read.err, "seed %d: key %q has the value %q", c.seed, key, read.result.Value)
}
