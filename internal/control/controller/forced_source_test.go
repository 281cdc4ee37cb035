package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestForcedSourceCancelsNoHandoffThatItsTargetHasAcquired(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for index := range 2 * (version.MaxCluster - version.MinCluster + 1) {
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
			c.interruptImport("m")
			require.NoError(t, put("y"))
			if isCancelling { // The request has lost the race with the source's Release.
				controller := c.processes[c.getLeader(keyspace.CatalogGroup)].controller
				command := &pb.UpdateHandoffs{Updates: []*pb.HandoffUpdate{{
					Kind: pb.HandoffUpdate_REQUEST_CANCEL, Route: controller.View().ListHandoffs()[0].Reference(),
				}}}
				action := &pb.CatalogCommand_UpdateHandoffs{UpdateHandoffs: command}
				controller.leader.proposer.propose(&pb.CatalogCommand{Action: action},
					func(_ *pb.CommandResult, err error) { require.NoError(t, err) })
			}
			c.RunFor(time.Second)
			require.EqualValues(t, 1, c.getStatus().PendingHandoffs)

			c.kill("n1a", "n1b", "n2a", "n2b", "n2c")
			c.Heal()
			c.configure = nil // Below the last version, the failure strikes in the middle of an upgrade.
			c.kill(catalogNames...)
			c.start(catalogNames...)
			c.start("n1c")
			c.forceLog("n1c")
			c.start("n1a", "n1b")
			c.RunFor(2 * planning.StallTimeout)
			c.start("n2a", "n2b", "n2c")
			c.recoverCluster(&pb.RecoverClusterRequest{AcceptsDataLoss: true})
			for len(c.getStatus().OldCopyGroups) > 0 {
				mustCall(c, api.DiscardOldCopies, &pb.DiscardOldCopies{})
			}
			c.waitUntilHealthy()
			if clusterVersion == version.Cluster4 { // The recovery needs no step, so that follows at its own pace.
				c.RunFor(5 * time.Second)
			}
			require.Equal(t, version.MaxCluster, c.getStatus().ClusterVersion)
			require.True(t, c.hasKey("y"), "the write that group 2 acknowledged is lost")
		})
	}
}

func TestRecoveryEndsAHandoffThatItsTargetHasNotAcquired(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, pausedSettings)
	require.NoError(t, c.newWriter()("y"))
	c.RunFor(time.Second)
	c.kill("n1a", "n1b")
	c.split(2, "m")
	c.forceRecovery("n1c")
	require.Zero(t, c.getStatus().PendingHandoffs)
	require.True(t, c.hasKey("y"))
	c.moveRange(2, "m")
	require.True(t, c.hasKey("y"))
}
