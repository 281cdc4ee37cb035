package scheduler_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// runWithLimits runs a load of 0.9 that begins on group 1 of two. Each group serves dividedLimit of its capacity while
// both have load, and otherwise wholeLimit. It returns the times at which changes were undone, and the share of the
// time in which the load was divided.
func (c *cluster) runWithLimits(duration time.Duration, wholeLimit, dividedLimit float64) ([]time.Duration, float64) {
	var undoTimes []time.Duration
	var dividedDuration time.Duration
	c.traffic = []traffic{newUniform(0.9, 0, 100_000)}
	limit := wholeLimit
	for end := c.now + duration; c.now < end; {
		changeCount := len(c.changes)
		for _, group := range c.groups {
			group.limit = limit * capacity
			group.backlog = min(group.backlog, capacity/10)
		}
		c.run(100 * time.Millisecond)
		if limit == dividedLimit {
			dividedDuration += 100 * time.Millisecond
		}
		if len(c.changes) == changeCount {
			continue
		}
		if slices.ContainsFunc(c.changes[changeCount:], isUndo) {
			undoTimes = append(undoTimes, c.now)
		}
		limit = wholeLimit
		if slices.Min(c.measureLoads()) > 0 {
			limit = dividedLimit
		}
	}
	return undoTimes, dividedDuration.Seconds() / duration.Seconds()
}

func isUndo(change scheduler.Change) bool { return change.Reason == scheduler.ReasonUndo }

func TestChangeThatLowersTheGoodputIsUndoneAndRepeatedEverMoreRarely(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.settings.QuietPeriod = 8 * time.Second
	c.electScheduler()
	undoTimes, dividedShare := c.runWithLimits(65*time.Second, 1, 0.2)
	require.Len(t, undoTimes, 3)
	require.Greater(t, undoTimes[2]-undoTimes[1], (undoTimes[1]-undoTimes[0])*3/2)
	require.Less(t, dividedShare, 0.15)
	require.Contains(t, c.listSkipReasons(), scheduler.SkipUndone)
}

func TestChangeThatLooksLikeAStallIsRepeatedAtOnceOnlyOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	undoTimes, _ := c.runWithLimits(30*time.Second, 1, 0.02)
	require.Len(t, undoTimes, 2)
	require.Contains(t, c.listSkipReasons(), scheduler.SkipUndone)
}

func TestUndoThatGainsNothingIsNotRepeatedAndDelaysNoRelief(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	c := newCluster(t, 2)
	c.traffic = []traffic{newUniform(0.9, 0, 100_000)}
	c.runUntilChange(2 * time.Second)
	c.groups[0].limit = 0.2 * capacity
	c.groups[1].limit = 0.2 * capacity
	c.run(2500 * time.Millisecond)
	require.True(t, isUndo(c.changes[len(c.changes)-1]))
	changeCount := len(c.changes)
	c.run(15 * time.Second)
	require.Positive(t, slices.Min(c.measureLoads()))
	require.False(t, slices.ContainsFunc(c.changes[changeCount:], isUndo))
}

func TestHarmfulMoveIsUndoneDuringItsImport(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.holdHandoff = true
	c.areHandoffsAcquired = true
	undoTimes, dividedShare := c.runWithLimits(8*time.Second, 1, 0.2)
	require.Positive(t, dividedShare)
	var violation error
	if len(undoTimes) == 0 {
		violation = errors.New("no change was undone")
	}
	knownbug.ExpectFailure(t, "harmful-move-lasts-for-its-import", "no change was undone", violation)
}

func TestEndOfALoadAndAStallUndoNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.traffic = []traffic{newUniform(1.5, 0, 100_000)}
	c.runUntilChange(time.Second)
	c.run(1500 * time.Millisecond)
	for _, group := range c.groups {
		group.limit = 0
	}
	c.run(600 * time.Millisecond)
	for _, group := range c.groups {
		group.limit = capacity
	}
	c.traffic = []traffic{newUniform(0.2, 0, 100_000)}
	c.run(6 * time.Second)
	require.False(t, slices.ContainsFunc(c.changes, isUndo))
}

func TestGoodputOfAnEarlierGroupTermUndoesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.traffic = []traffic{newUniform(0.9, 0, 100_000)}
	c.runUntilChange(2 * time.Second)
	c.groups[0].term++
	c.groups[0].limit = 0.2 * capacity
	c.groups[1].limit = 0.2 * capacity
	c.run(4 * time.Second)
	require.False(t, slices.ContainsFunc(c.changes, isUndo))
}

func TestSilentGroupIsALoggedSkip(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	require.Empty(t, c.skips)
	c.groups[1].isUnreported = true
	c.run(8 * time.Second)
	require.Len(t, c.skips, 2)
	require.Equal(t, scheduler.SkipSilentGroup, c.skips[0].Reason)
	require.EqualValues(t, 2, c.skips[0].Route.Group)
}

// newHarmedCluster returns a cluster whose goodput has just fallen, after a relief of group 1 onto group 2.
func newHarmedCluster(t *testing.T) *cluster {
	c := newCluster(t, 2)
	c.traffic = []traffic{newUniform(0.9, 0, 100_000)}
	c.runUntilChange(2 * time.Second)
	c.groups[0].limit = 0.2 * capacity
	c.groups[1].limit = 0.2 * capacity
	return c
}

// requireSkip requires a skip with reason, evidence and a detail that contains text.
func (c *cluster) requireSkip(reason scheduler.Reason, text string) {
	c.Helper()
	require.True(c, slices.ContainsFunc(c.skips, func(skip scheduler.Skip) bool {
		return skip.Reason == reason && strings.Contains(skip.Detail, text) && len(skip.Evidence) > 0
	}), "no skip %s with %q; reasons: %v", reason, text, c.listSkipReasons())
}

func TestUndoLeavesARouteThatAnOperatorHasMoved(t *testing.T) {
	t.Parallel()
	c := newHarmedCluster(t)
	key := formatKey(keysPerGroup / 2)
	c.splitManually(&pb.RouteCut{Key: key, Group: 2})
	c.run(2500 * time.Millisecond)
	require.True(t, slices.ContainsFunc(c.changes, isUndo))
	route, _ := c.catalog.Routes().Find(key)
	require.EqualValues(t, 2, route.Group)
	c.requireSkip(scheduler.SkipUndoDeclined, "moved or merged since")
}

func TestDeclinedUndoIsALoggedSkip(t *testing.T) {
	t.Parallel()
	c := newHarmedCluster(t)
	c.setPaused(true)
	c.run(2500 * time.Millisecond)
	require.False(t, slices.ContainsFunc(c.changes, isUndo))
	c.requireSkip(scheduler.SkipUndoDeclined, "paused")
	c.setPaused(false)
	c.run(200 * time.Millisecond)
	require.True(t, slices.ContainsFunc(c.changes, isUndo))
}
