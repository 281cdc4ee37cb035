//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The target gets no reply to its last call before the source is drained and erased.
func TestHandoffEndsAfterItsSourceIsDrained(t *testing.T) {
	t.Parallel()
	for _, phase := range []pb.HandoffReport_Phase{pb.HandoffReport_DELETED, pb.HandoffReport_CANCELLED} {
		t.Run(phase.String(), func(t *testing.T) {
			t.Parallel()
			const thirdGroup keyspace.GroupID = 3
			c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
			client := c.newClient()
			client.execute(newPut(movedKey, "value"))
			c.operator.finishChange(newSplit(newCut("", thirdGroup), newCut(movedKey, sourceGroup)))
			c.observer.latest = nil
			isLost := false
			c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
				isLost = isLost || matchCall(api.DeleteSpan.Name)(c, frame)
				return simworld.Fate{Drop: isLost && isSourceReply(c, frame)}
			}
			if phase == pb.HandoffReport_CANCELLED {
				c.block(getNames(c.groups[targetGroup]), getNames(c.groups[sourceGroup]))
			}
			c.operator.commitChange(newMove(movedKey, targetGroup))
			c.waitForPhase(phase)
			c.waitUntil("the catalog's end of the handoff", func() bool { return len(c.findView().ListHandoffs()) == 0 })
			if phase == pb.HandoffReport_CANCELLED {
				c.operator.commitChange(newMove(movedKey, thirdGroup))
			}
			invoke(c, c.operator.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: uint32(sourceGroup)})
			for _, m := range c.groups[sourceGroup] {
				c.waitUntil("the erasure of "+m.name, func() bool { return m.getOwnership() == nil })
			}
			c.endFaults()
			c.runFor(20 * time.Second)

			callCount := 0
			c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
				if matchCall(api.DeleteSpan.Name)(c, frame) || matchCall(api.ReleaseSpan.Name)(c, frame) {
					callCount++
				}
				return simworld.Fate{}
			}
			c.runFor(20 * time.Second)
			require.Zero(t, callCount, "calls to the drained source")
			client.requireValue(movedKey, "value")
		})
	}
}

// The target is down from its Prepare until the catalog has forgotten that it ever had the route.
func TestHandoffEndsAfterItsSourceIsDrainedAndItsHistoryHasExpired(t *testing.T) {
	t.Parallel()
	require.Equal(t, ownership.Absent, runExpiredHandoff(t, 0))
}

// The target's routes exceed one step of an update, so it gets no list of all of them.
func TestExpiredHandoffEndsOnATargetWithDividedRouteUpdates(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	require.Equal(t, ownership.Absent, runExpiredHandoff(t, 540))
}

// runExpiredHandoff returns the final phase of the target, which also has longRouteCount routes with bounds of 4 kB.
func runExpiredHandoff(t *testing.T, longRouteCount int) ownership.Phase {
	const thirdGroup keyspace.GroupID = 3
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
	if longRouteCount > 0 {
		c.operator.finishChange(newSplit(newCut("zz", targetGroup)))
		var cuts []*pb.RouteCut
		for index := range longRouteCount {
			cuts = append(cuts, newCut(fmt.Sprintf("zz%03d%04000d", index, 0), 0))
		}
		c.operator.finishChange(newSplit(cuts...))
		c.observer.latest = nil
	}
	getPhase := func() ownership.Phase {
		return c.waitForLeader(targetGroup).getOwnership().Find([]byte(movedKey)).Phase
	}
	invoke(c, c.operator.catalog, api.UpdateSettings, &pb.UpdateSettingsRequest{HistoryRetentionMs: new(int64(10_000))})
	c.block(getNames(c.groups[targetGroup]), getNames(c.groups[sourceGroup]))
	c.operator.commitChange(newMove(movedKey, targetGroup))
	c.waitForPhase(pb.HandoffReport_PREPARED)
	forEach(c.groups[targetGroup], (*machine).kill)
	c.waitUntil("the catalog's end of the handoff", func() bool { return len(c.findView().ListHandoffs()) == 0 })
	c.operator.finishChange(newMove(movedKey, thirdGroup))
	invoke(c, c.operator.catalog, api.DrainGroup, &pb.DrainGroupRequest{Group: uint32(sourceGroup)})
	c.runFor(3 * time.Minute)
	c.endFaults()
	c.runFor(20 * time.Second)
	return getPhase()
}
