package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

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

func TestForcedSourceCancelsNoHandoffThatItsTargetHasAcquired(t *testing.T) {
	for index := range uint32(4) {
		isCancelling := index%2 == 1
		clusterVersion := version.MinCluster + index/2
		t.Run(fmt.Sprintf("isCancelling=%t, version %d", isCancelling, clusterVersion), func(t *testing.T) {
			c := newEmptyCluster(t, smallLogLimits)
			c.configure = func(config *serverconfig.Config) { config.MaxClusterVersion = clusterVersion }
			c.restart(catalogNames[0])
			c.initializeGroups(2, &pb.ClusterSettings{SchedulerPaused: true, ClusterVersion: clusterVersion})
			require.Equal(t, clusterVersion, c.getStatus().ClusterVersion)
			put := c.newWriter()
			for _, key := range formatKeys(10) {
				require.NoError(t, put("m"+key))
			}
			c.kill("n1c")
			c.RunFor(5 * time.Second)
			c.split(2, "m")
			c.RunFor(100 * time.Millisecond)
			c.blockGroups("1", "2")
			require.NoError(t, put("y"))
			if isCancelling { // The request has lost the race with the source's Release.
				controller := c.processes[c.getLeader(keyspace.CatalogGroup)].controller
				command := &pb.UpdateHandoffs{Updates: []*pb.HandoffUpdate{{
					Kind: pb.HandoffUpdate_REQUEST_CANCEL, Route: controller.View().ListHandoffs()[0].Reference(),
				}}}
				controller.leader.propose(&pb.CatalogCommand{Action: &pb.CatalogCommand_UpdateHandoffs{UpdateHandoffs: command}},
					func(_ *pb.CommandResult, err error) { require.NoError(t, err) })
			}
			c.RunFor(time.Second)
			require.EqualValues(t, 1, c.getStatus().PendingHandoffs)

			c.kill("n1a", "n1b", "n2a", "n2b", "n2c")
			c.kill(catalogNames...)
			c.Heal()
			c.start(catalogNames...)
			c.start("n1c")
			c.forceRecovery("n1c")
			c.start("n1a", "n1b")
			c.RunFor(2 * planning.StallTimeout)
			c.start("n2a", "n2b", "n2c")
			c.waitUntilHealthy()
			require.True(t, c.hasKey("y"), "the write that group 2 acknowledged is lost")
		})
	}
}

func TestForcedSourceCancelsAHandoffThatItsTargetHasNotAcquired(t *testing.T) {
	c := newCluster(t, 2, &pb.ClusterSettings{SchedulerPaused: true})
	requireCancellation := func(version uint64) {
		t.Helper()
		c.RunFor(2 * planning.StallTimeout)
		require.Len(t, mustCall(c, api.GetChangeProgress, &pb.GetChangeProgressRequest{Version: version}).Cancelled, 1)
	}
	c.blockGroups("2", "1")
	version := c.split(2, "m")
	c.kill("n1a", "n1b")
	c.forceRecovery("n1c")
	c.RunFor(2 * planning.StallTimeout)
	require.EqualValues(t, 1, c.getStatus().PendingHandoffs, "the target may yet commit an Acquire")
	c.Heal()
	requireCancellation(version)

	version = c.split(2, "t") // A handoff that follows the recovery needs no report of its target.
	c.kill("n2a", "n2b", "n2c")
	requireCancellation(version)
}

func TestCancellationByAForcedSourceIsNoLackOfDiskSpace(t *testing.T) {
	c := newCluster(t, 2, &pb.ClusterSettings{SchedulerPaused: true})
	c.kill("n1a", "n1b")
	c.split(2, "m")
	c.forceRecovery("n1c")
	c.waitForStatus(func(status documents.Status) bool { return status.PendingHandoffs == 0 })
	decisions := mustCall(c, api.ListDecisions, &pb.ListDecisionsRequest{}).Decisions
	index := slices.IndexFunc(decisions, func(record *pb.DecisionRecord) bool {
		return record.Action == catalog.ActionCancel
	})
	require.GreaterOrEqual(t, index, 0, "the move is cancelled")
	assert.Contains(t, decisions[index].Detail, "forced recovery")
	leader := c.processes[c.getLeader(keyspace.CatalogGroup)].controller.leader
	assert.Zero(t, leader.getGroup(2).shortOfDiskUntil)
}
