//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// loseLogEntries runs change while one replica of group is down, and then forces a recovery from that replica.
func (c *cluster) loseLogEntries(group keyspace.GroupID, change func()) {
	survivor := c.getFollowers(group)[0]
	c.runFor(time.Second)
	survivor.kill()
	change()
	forEach(c.groups[group], (*machine).kill)
	survivor.start()
	c.runFor(2 * time.Second)
	caller := rpc.NewGroup(c.operator.calls, []string{survivor.name}, 5*time.Second)
	invoke(c, caller, api.ForceReplica, &pb.ForceReplicaRequest{})
	c.runFor(time.Second)
	forEach(c.groups[group], (*machine).start)
}

func TestForcedGroupOwnsTheCatalogsRoutesWhicheverStepOfAMoveItHasLost(t *testing.T) {
	t.Parallel()
	for _, group := range []keyspace.GroupID{sourceGroup, targetGroup} {
		for _, phase := range []pb.HandoffReport_Phase{
			pb.HandoffReport_PREPARED, pb.HandoffReport_RELEASED, pb.HandoffReport_ACQUIRED, pb.HandoffReport_IMPORTED,
			pb.HandoffReport_DELETED, pb.HandoffReport_PHASE_UNSPECIFIED,
		} {
			t.Run(fmt.Sprintf("group %d at %s", group, phase), func(t *testing.T) {
				c, staleClient := startWithValue(t, "old")
				staleClient.execute(newPut("a", "unmoved"))
				// The target has owned the key before, so that it does not take the route as a new group does.
				c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
				c.operator.finishChange(newMove(movedKey, sourceGroup))
				staleClient.requireValue(movedKey, "old")
				c.loseLogEntries(group, func() {
					c.observer.latest = nil
					c.operator.commitChange(newMove(movedKey, targetGroup))
					if phase == pb.HandoffReport_PHASE_UNSPECIFIED {
						c.runFor(3 * time.Second)
					} else {
						c.waitForPhase(phase)
					}
				})
				c.waitUntilSettled()

				staleClient.execute(newPut(movedKey, "new"))
				c.newClient().requireValue(movedKey, "new")
				for _, owner := range []keyspace.GroupID{sourceGroup, targetGroup} {
					if route, _ := c.findView().FindRoute([]byte(movedKey)); route.Group != owner {
						c.operator.finishChange(newMove(movedKey, owner))
					}
					c.operator.requireOwner(movedKey, owner)
					staleClient.requireValue(movedKey, "new")
				}
				require.Equal(t, "unmoved", string(staleClient.execute(newGet("a")).Value))
			})
		}
	}
}
