//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func TestSpanMovesBothWaysAfterAForcedGroupHasLostAnyStepOfItsMove(t *testing.T) {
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
				c.finishRecovery()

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

// dropExports keeps every import unfinished until the faults end.
func (c *cluster) dropExports() {
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		return simworld.Fate{Drop: matchCall(api.ExportSpan.Name)(c, frame)}
	}
}

func (c *cluster) waitForAcquire(group keyspace.GroupID) {
	c.waitUntil("the Acquire", func() bool {
		leader := c.findLeader(group)
		return leader != nil && leader.getOwnership().Find([]byte(movedKey)).Phase == ownership.Importing
	})
	c.runFor(2 * time.Second) // The catalog learns of it.
}

func TestForcedTargetImportsAgainFromItsSource(t *testing.T) {
	t.Parallel()
	for _, history := range []string{"never owned", "owned earlier", "still owns"} {
		for _, isCut := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, cut %t", history, isCut), func(t *testing.T) {
				c, writer := startWithValue(t, "free")
				c.operator.finishChange(newSplit(newCut(movedKey, sourceGroup)))
				if history != "never owned" {
					c.operator.finishChange(newMove(movedKey, targetGroup))
				}
				if history == "owned earlier" {
					c.operator.finishChange(newMove(movedKey, sourceGroup))
				}
				c.loseLogEntries(targetGroup, func() {
					c.operator.finishChange(newMove(movedKey, sourceGroup))
					writer.execute(newPut(movedKey, "sold"))
					c.dropExports()
					c.operator.commitChange(newMove(movedKey, targetGroup))
					c.waitForAcquire(targetGroup)
					if isCut {
						c.operator.commitChange(newSplit(newCut(movedKey+"/piece", targetGroup)))
					}
				})
				c.recoverCluster()
				c.runFor(3 * time.Second)
				c.endFaults()
				c.discardOldCopies()
				c.newClient().requireValue(movedKey, "sold")
			})
		}
	}
}

func TestImportFromAForcedSourceEndsAfterACut(t *testing.T) {
	c, writer := startWithValue(t, "free")
	c.loseLogEntries(targetGroup, func() {
		c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
		c.dropExports()
		c.operator.commitChange(newMove(movedKey, sourceGroup))
		c.waitForAcquire(sourceGroup)
		c.operator.commitChange(newSplit(newCut(movedKey+"/piece", sourceGroup)))
	})
	c.endFaults()
	c.finishRecovery()
	writer.execute(newPut(movedKey, "sold"))
	c.operator.finishChange(newMove(movedKey, targetGroup))
	c.newClient().requireValue(movedKey, "sold")
}

// Each fault meets the group while only the survivor and the first spare vote.
func TestFirstReplacementAfterAForcedRecoveryEndsAlone(t *testing.T) {
	t.Parallel()
	forceRecovery := func(survivor *machine) {
		c := survivor.cluster
		c.runFor(2 * time.Second)
		survivor.forceLog()
		c.recoverCluster()
		c.runFor(2 * time.Second)
	}
	for _, group := range []keyspace.GroupID{sourceGroup, keyspace.CatalogGroup} {
		for _, fault := range []string{"none", "power loss", "empty disk", "rollback", "lost spare"} {
			t.Run(fmt.Sprintf("group %d, %s", group, fault), func(t *testing.T) {
				c, client := startWithValue(t, "old")
				survivor := c.getFollowers(group)[0]
				missing := c.listPeers(survivor)
				c.runFor(time.Second)
				forEach(missing, (*machine).kill)
				forceRecovery(survivor)
				spare := c.operator.startReplacement(missing[0])
				c.operator.finishReplacement(missing[0], spare)
				oldDisk := survivor.copyDisk(true)
				client.execute(newPut(movedKey, "new"))
				c.operator.finishChange(newSplit(newCut(movedKey+"0", targetGroup)))

				switch fault {
				case "power loss":
					forEach([]*machine{survivor, spare}, (*machine).powerOff)
					forEach([]*machine{survivor, spare}, (*machine).start)
				case "empty disk":
					survivor.replaceDisk(vfs.NewCrashableMem())
					survivor.start()
				case "rollback":
					survivor.replaceDisk(oldDisk)
					survivor.start()
				case "lost spare":
					spare.kill()
					forceRecovery(survivor)
					c.operator.finishReplacement(spare, c.operator.startReplacement(spare))
				}
				client.requireValue(movedKey, "new")
				c.operator.finishReplacement(missing[1], c.operator.startReplacement(missing[1]))
				c.operator.requireOwner(movedKey+"0", targetGroup)
				c.verify()
			})
		}
	}
}
