package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const wideGroupCount = 32

// The source serves all that it sees, and the last group cannot serve its own low load.
func TestStepIsCutWidelyWithoutABacklogAndBesideASlowGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, wideGroupCount)
	c.groups[0].limit = 10 * capacity
	c.groups[wideGroupCount-1].limit = 0.1 * capacity
	c.traffic = []traffic{newUniform(0.2, (wideGroupCount-1)*keysPerGroup, 1)}
	c.setPaused(true)
	c.run(time.Second)
	c.traffic = append(c.traffic, newUniform(1.8, 400_000, 5000))
	c.run(20 * time.Millisecond)
	c.setPaused(false)
	c.run(200 * time.Millisecond)
	loads := c.measureLoads()
	require.Less(t, loads[0], 0.02, "the source keeps a share")
	require.Less(t, max(loads[1], loads[2], loads[3]), 0.15, "loads: %v", loads)
}

// countCutsDuringImport returns the changes after a wide cut whose load then rises to 30% on each target. The first
// starvedCount groups serve a third of that.
func countCutsDuringImport(t *testing.T, starvedCount int, duration time.Duration) int {
	c := newCluster(t, wideGroupCount)
	c.holdHandoff = true
	c.areHandoffsAcquired = true
	c.traffic = []traffic{newUniform(1.8, 400_000, 5000)}
	c.runUntilChange(time.Second)
	for _, piece := range c.changes[0].Pieces[1 : 1+min(starvedCount, len(c.changes[0].Pieces)-2)] {
		c.groups[piece.Group-1].limit = 0.1 * capacity
	}
	c.traffic = []traffic{newUniform(6.5, 400_000, 5000)}
	c.run(duration)
	return len(c.changes) - 1
}

func TestPiecesThatAllWaitForTheirSourceAreNotCutAgain(t *testing.T) {
	t.Parallel()
	require.Zero(t, countCutsDuringImport(t, wideGroupCount, 4*time.Second))
	require.Zero(t, countCutsDuringImport(t, 2, 2500*time.Millisecond))
	require.Positive(t, countCutsDuringImport(t, 2, 4*time.Second))
}

// The estimate has fallen to a tenth. The group has 20 routes of 175 MiB, and catches up after a stall.
func TestBurstOfASlowedGroupMovesNoLargeRoute(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.measure = func(keyspace.Span) uint64 { return 175 << 20 }
	var cuts []*pb.RouteCut
	for index := 1; index < 20; index++ {
		cuts = append(cuts, &pb.RouteCut{Key: formatKey(index * keysPerGroup / 20)})
	}
	c.splitManually(cuts...)
	c.traffic = []traffic{newUniform(0.3, 0, keysPerGroup)}
	c.run(3 * time.Second)
	c.editWindow = func(window *pb.LoadWindow) { window.Capacity = 10 * capacity }
	c.run(time.Second)
	c.editWindow = nil
	c.run(3 * time.Second)
	c.traffic = []traffic{newUniform(1.6, 0, keysPerGroup)}
	c.run(1500 * time.Millisecond)
	require.Empty(t, c.changes)
}

func TestSecondStepIsCutWidelyWithTheRoutesBeyondAThirdOfTheBudget(t *testing.T) {
	t.Parallel()
	const groupCount = 2 * wideGroupCount
	c := newCluster(t, groupCount)
	for _, first := range []int{400_000, keysPerGroup + 400_000} {
		c.traffic = []traffic{newUniform(1.8, first, 5000)}
		c.runUntilChange(time.Second)
		require.Greater(t, len(c.changes[len(c.changes)-1].Pieces), 30)
		c.traffic = nil
		c.run(2 * time.Second)
	}
	addedCount := float64(c.catalog.Routes().Len() - groupCount)
	require.LessOrEqual(t, addedCount, (c.settings.RouteBurst+groupCount)*2/3+3*c.settings.RoutesPerSecond)
}

// countPiecesOfSecondStep returns the pieces of the cut for a step on the group with groupIndex, which begins 200 ms
// after the cut for a step on the first group.
func countPiecesOfSecondStep(t *testing.T, groupIndex int) int {
	c := newCluster(t, 2*wideGroupCount)
	c.traffic = []traffic{newUniform(1.8, 400_000, 5000)}
	c.runUntilChange(time.Second)
	c.traffic = nil
	c.run(200 * time.Millisecond)
	c.traffic = []traffic{newUniform(1.8, groupIndex*keysPerGroup+400_000, 5000)}
	c.runUntilChange(time.Second)
	return len(c.changes[len(c.changes)-1].Pieces)
}

func TestLoadThatMovesOnToTheNextRouteIsNotCutWidelyAgain(t *testing.T) {
	t.Parallel()
	require.Less(t, countPiecesOfSecondStep(t, 1), 20)
	require.Greater(t, countPiecesOfSecondStep(t, 2), 30)
}
