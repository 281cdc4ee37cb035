//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// loseRelease forces the log of the source of a move whose target has written "sold". fault precedes that.
func (c *cluster) loseRelease(fault func()) {
	c.loseLogEntries(sourceGroup, func() {
		c.dropExports()
		c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
		c.waitForAcquire(targetGroup)
		c.newClient().execute(newPut(movedKey, "sold"))
		fault()
	})
}

func TestForcedSourceServesNoKeyThatItMayHaveReleased(t *testing.T) {
	t.Parallel()
	for name, down := range map[string]keyspace.GroupID{"catalog": keyspace.CatalogGroup, "target": targetGroup} {
		t.Run(name+" down", func(t *testing.T) {
			c, staleClient := startWithValue(t, "free")
			staleReader := c.newTransactionClient("")
			staleReader.requireValue(movedKey, "free")
			c.loseRelease(func() {
				forEach(c.groups[down], (*machine).kill)
				if down == targetGroup { // The next leader has no report of the target.
					forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
					forEach(c.groups[keyspace.CatalogGroup], (*machine).start)
				}
			})
			for range 2 {
				read := staleClient.submit(newGet(movedKey), 5*time.Second, nil)
				c.runFor(2 * planning.StallTimeout)
				require.Error(t, read.err, "the source has answered %q", read.result.Value)
				if down == targetGroup {
					require.Contains(t, c.requestRecovery(c.newRecoveryRequest()).GetAwaitedGroups(), uint32(targetGroup))
					transaction := staleReader.submitTransaction([]wire.Operation{newGet("a"), newGet(movedKey)}, time.Second, nil)
					c.runFor(2 * time.Second)
					require.Error(t, transaction.err)
					forEach(c.groups[sourceGroup], (*machine).kill)
					forEach(c.groups[sourceGroup], (*machine).start)
				}
			}
			c.endFaults()
			c.finishRecovery()
			staleClient.requireValue(movedKey, "sold")
		})
	}
}

func TestForcedSourceKeepsAMoveWhoseTargetGetsNoDirective(t *testing.T) {
	c, staleClient := startWithValue(t, "free")
	c.loseRelease(func() {
		for _, group := range []keyspace.GroupID{keyspace.CatalogGroup, targetGroup} {
			forEach(c.groups[group], (*machine).kill)
			forEach(c.groups[group], (*machine).start)
		}
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			isDirective := c.isMember(frame.From, keyspace.CatalogGroup) && c.isMember(frame.To, targetGroup)
			return simworld.Fate{Drop: isDirective || matchCall(api.ExportSpan.Name)(c, frame)}
		}
	})
	c.runFor(2 * planning.StallTimeout)
	c.endFaults()
	c.finishRecovery()
	staleClient.requireValue(movedKey, "sold")
}

func TestForcedSourceServesAgainIfItsTargetHasAborted(t *testing.T) {
	c, client := startWithValue(t, "free")
	findSpanState := func(group keyspace.GroupID) *ownership.SpanState {
		return c.findLeader(group).getOwnership().Find([]byte(movedKey))
	}
	c.loseLogEntries(sourceGroup, func() {
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			if findSpanState(sourceGroup).Cancelled {
				return simworld.Fate{Drop: matchCall(api.ReportGroup.Name)(c, frame)}
			}
			return simworld.Fate{Drop: matchCall(api.ReleaseSpan.Name)(c, frame)}
		}
		c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
		c.waitForPhase(pb.HandoffReport_PREPARED)
		c.waitUntil("the Abort", func() bool { return findSpanState(targetGroup).Phase == ownership.Absent })
		c.world.Intercept = nil
	})
	c.finishRecovery()
	c.operator.requireOwner(movedKey, sourceGroup)
	client.requireValue(movedKey, "free")
}

func TestForcedGroupNeedsTheCatalogOnlyOnce(t *testing.T) {
	c, client := startWithValue(t, "free")
	c.loseLogEntries(sourceGroup, func() {})
	c.finishRecovery()
	c.runFor(30 * time.Second) // A checkpoint has the Install.
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	c.restartAndWaiveConfirmations(sourceGroup)
	client.requireValue(movedKey, "free")
	c.restartWithoutCatalog()
	client.requireValue(movedKey, "free")
}

func TestForcedGroupServesAlthoughItIsAheadOfAForcedCatalog(t *testing.T) {
	c, client := startWithValue(t, "free")
	client.execute(newPut("a", "unmoved"))
	c.loseLogEntries(keyspace.CatalogGroup, func() { c.operator.finishChange(newSplit(newCut(movedKey, targetGroup))) })
	c.runFor(15 * time.Second)
	c.loseLogEntries(sourceGroup, func() {})
	c.finishRecovery()
	client.requireValue("a", "unmoved")
	c.operator.requireOwner(movedKey, targetGroup)
}

func TestForcedSourceReleasesNoMoveThatTheCatalogHasCancelled(t *testing.T) {
	t.Run("paused target", func(t *testing.T) {
		testCancelledMoveOfForcedSource(t, func(m *machine) { m.setPaused(true) }, func(c *cluster) {
			forEach(c.groups[targetGroup], func(m *machine) { m.setPaused(false) })
		})
	})
	t.Run("killed target", func(t *testing.T) {
		testCancelledMoveOfForcedSource(t, (*machine).kill, func(c *cluster) { c.restartAndWaiveConfirmations(targetGroup) })
	})
}

// stop applies to each member of the target, and resume ends that fault while the catalog is down.
func testCancelledMoveOfForcedSource(t *testing.T, stop func(*machine), resume func(*cluster)) {
	c, client := startWithValue(t, "free")
	c.loseLogEntries(sourceGroup, func() {
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			return simworld.Fate{Drop: matchCall(api.ReleaseSpan.Name)(c, frame)}
		}
		c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
		c.waitForPhase(pb.HandoffReport_PREPARED)
		forEach(c.groups[targetGroup], stop)
		c.runFor(2 * planning.StallTimeout)
		c.operator.requireOwner(movedKey, sourceGroup)
		forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
		c.world.Intercept = nil
	})
	resume(c)
	c.runFor(15 * time.Second)
	require.False(t, c.findLeader(targetGroup).getOwnership().Find([]byte(movedKey)).IsAcquired())
	c.endFaults()
	c.finishRecovery()
	client.requireValue(movedKey, "free")
}

// The history of the routes starts again at each recovery, and no plan needs it.
func TestForcedSourceLosesAMoveThatPrecedesAnEarlierRecovery(t *testing.T) {
	c, staleClient := startWithValue(t, "free")
	c.loseLogEntries(sourceGroup, func() {
		c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
		c.newClient().execute(newPut(movedKey, "sold"))
		c.loseLogEntries(keyspace.CatalogGroup, func() {})
		c.finishRecovery()
	})
	require.EqualValues(t, 1, c.recoverCluster().GetOldCopyCount())
	staleClient.requireValue(movedKey, "sold")

	c.runFor(30 * time.Second)
	for _, m := range c.groups[sourceGroup] {
		require.Equal(t, ownership.Released, m.getOwnership().Find([]byte(movedKey)).Phase, "the old copy on %s", m.name)
	}
	require.Equal(t, "sold", c.waitForBackup(c.startBackup(nil)).values[movedKey])
	c.discardOldCopies()
	c.operator.finishChange(newMove(movedKey, sourceGroup))
	staleClient.requireValue(movedKey, "sold")
}
