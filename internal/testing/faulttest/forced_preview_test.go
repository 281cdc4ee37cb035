//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The source answers the survey before its Release, and the target after its Acquire.
func TestPreviewDuringAMoveReportsNoConflict(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
	c.newClient().execute(newPut(movedKey, "free"))
	c.loseLogEntries(targetGroup+1, func() {})
	c.runFor(5 * time.Second)
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if matchCall(api.DescribeGroup.Name)(c, frame) && c.isMember(frame.To, targetGroup) {
			return simworld.Fate{Drop: true, Copies: []time.Duration{800 * time.Millisecond}}
		}
		return simworld.Fate{}
	}
	request := c.newRecoveryRequest()
	request.DryRun = true
	var preview *pb.RecoverClusterResponse
	rpc.Call(c.operator.calls, c.waitForLeader(keyspace.CatalogGroup).name, api.RecoverCluster, request, waitTimeout,
		func(response *pb.RecoverClusterResponse, err error) {
			require.NoError(t, err)
			preview = response
		})
	c.runFor(20 * time.Millisecond)
	c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
	c.waitUntil("the Acquire", func() bool {
		return c.findLeader(targetGroup).getOwnership().Find([]byte(movedKey)).IsAcquired()
	})
	require.Empty(t, preview.GetGroups(), "the preview has ended before the Acquire: %s", preview)
	c.waitUntil("the preview", func() bool { return preview != nil })
	require.Empty(t, preview.GetRefusal())
	require.Empty(t, preview.GetWaitReason())
	require.Empty(t, preview.GetLossySpans())
}
