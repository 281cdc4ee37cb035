package scheduler_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestHeatInsideALargeRouteIsCutTightlyAndEvenly(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	c.traffic = []traffic{newUniform(2, 400_000, 5000)}
	require.LessOrEqual(t, c.runUntilChange(time.Second), 50*time.Millisecond)
	c.run(3 * time.Second)
	require.Len(t, c.changes, 1)
	for _, piece := range c.changes[0].Pieces {
		require.True(t, piece.Group == 1 ||
			keyspace.Span{Start: formatKey(400_000), End: formatKey(405_000)}.Covers(piece.Span), piece)
	}
	for _, load := range c.measureLoads() {
		require.InDelta(t, 2.0/6, load, 0.05)
	}
}

func TestEarlierLoadInTheSameRouteStays(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for _, saleStart := range []int{0, 900_000} {
		c := newCluster(t, 6)
		c.traffic = []traffic{newUniform(0.25, 100_000, 800_000), {}}
		c.run(6 * time.Second)
		for load := 0.0; load < 3; load += 0.03 {
			c.traffic[1] = newUniform(load, saleStart, 20_000)
			c.run(100 * time.Millisecond)
			require.Less(t, slices.Max(c.measureLoads()), 0.9)
		}
		c.traffic = c.traffic[:1]
		require.Greater(t, c.measureLoads()[0], 0.22)
	}
}

func TestHotRangeOnAGroupWithSpareCapacityIsLeftAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.traffic = []traffic{newUniform(0.65, 0, 100)}
	c.run(10 * time.Second)
	require.Empty(t, c.changes)
	explanation := c.scheduler.Explain(formatKey(5), c.getView(), c.getClock())
	require.InEpsilon(t, 0.65*capacity, explanation.Load, 0.05)
	require.Contains(t, explanation.Summary, "below the high watermark")
}

func TestHotKeyIsIsolatedOnceAtAnyPosition(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.5, 0.79, 0.8, 0.95} {
		for _, index := range []int{keysPerGroup, keysPerGroup + 500_000, 2*keysPerGroup - 1} {
			c := newCluster(t, 4)
			c.traffic = []traffic{newUniform(1.6*share, index, 1), newUniform(1.6*(1-share), keysPerGroup, keysPerGroup)}
			c.run(4 * time.Second)
			require.Len(t, c.changes, 1, "share %g, index %d", share, index)
			require.Equal(t, scheduler.ReasonHotKey, c.changes[0].Reason)
			route, _ := c.catalog.Routes().Find(formatKey(index))
			require.Equal(t, keyspace.Span{Start: formatKey(index), End: keyspace.NextKey(formatKey(index))}, route.Span)
			require.True(t, slices.ContainsFunc(c.skips, func(skip scheduler.Skip) bool {
				return skip.Reason == scheduler.SkipSingleHotKey && bytes.Equal(skip.Route.Start, formatKey(index))
			}), "share %g: %v", share, c.listSkipReasons())
			c.traffic = c.traffic[1:]
			require.Less(t, c.measureLoads()[route.Group-1], 0.02, "the neighbors share the key's group")
		}
	}
}

func TestHotKeyStaysIfNoGroupCanTakeItAndItsNeighborsLeave(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.traffic = []traffic{newUniform(0.4, keysPerGroup, 2*keysPerGroup)}
	c.run(3 * time.Second)
	c.traffic = append(c.traffic, newUniform(1.5, 500, 1), newUniform(0.4, 0, 1000))
	c.run(4 * time.Second)
	require.InDelta(t, 1.5, c.measureLoads()[0], 0.03)
	for _, change := range c.changes[1:] {
		require.Equal(t, scheduler.ActionMove, change.Action)
	}
}

func TestEmptyAndBinaryKeysCanBeHot(t *testing.T) {
	t.Parallel()
	for _, key := range [][]byte{{}, {0}, {0xff, 0xff}, bytes.Repeat([]byte{0xff}, wire.MaxKeySize)} {
		c := newCluster(t, 1)
		c.traffic = []traffic{{load: 1.2, opcode: wire.OpPut, size: 1024, drawKey: func(*rand.Rand) []byte { return key }}}
		c.run(2 * time.Second)
		require.Len(t, c.changes, 1)
		route, _ := c.catalog.Routes().Find(key)
		require.True(t, route.Equal(keyspace.KeySpan(key)), route.Span)
	}
}

func TestKeysWithALongCommonPrefixAreCutEvenly(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.traffic = []traffic{{load: 0.4, opcode: wire.OpPut, size: 128, drawKey: func(random *rand.Rand) []byte {
		return append(make([]byte, 3000), byte(random.Uint32()), byte(random.Uint32()))
	}}}
	c.runUntilChange(time.Second)
	require.Less(t, slices.Max(c.measureLoads()), 0.4*0.35)
}

func TestSmallIncrementsAndLargeValuesAreBothFound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	increments := newUniform(1.3, 0, 10_000)
	uploads := newUniform(1.3, keysPerGroup, 10_000)
	increments.opcode = wire.OpIncrement
	increments.size = 0
	uploads.size = 64 << 10
	c.traffic = []traffic{increments, uploads}
	c.run(3 * time.Second)
	require.Less(t, slices.Max(c.measureLoads()), 0.8)
}

func TestAppendPointIsSeparatedOnceAndThenNamed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	next := 0
	appends := traffic{load: 1.3, opcode: wire.OpPut, size: 128, drawKey: func(random *rand.Rand) []byte {
		next++
		return fmt.Appendf(nil, "audit/%012d", next+random.IntN(64*50)) // 64 writers with jitter.
	}}
	c.traffic = []traffic{appends, newUniform(0.1, 0, keysPerGroup)}
	c.run(20 * time.Second)
	require.LessOrEqual(t, len(c.changes), 2) // The jitter is longer than the first evidence.
	require.Contains(t, c.listSkipReasons(), scheduler.SkipMovingHotSpot)
	require.InDelta(t, 1.3, slices.Max(c.measureLoads()), 0.01, "the append point shares its group")
}

func TestScansOfASmallRangeCauseNoCut(t *testing.T) {
	t.Parallel()
	for _, startKeyCount := range []int{1, 100} {
		c := newCluster(t, 3)
		scans := newUniform(1.5, 5000, startKeyCount)
		scans.opcode = wire.OpScan
		scans.size = 100
		c.traffic = []traffic{scans}
		c.run(5 * time.Second)
		require.Empty(t, c.changes)
		require.Contains(t, c.listSkipReasons(), scheduler.SkipScansSpanCut)
	}
}

func TestExactlyOneOfTwoEqualRoutesMoves(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	for _, load := range []float64{0.45, 0.7, 0.85} {
		c := newCluster(t, 2)
		c.splitManually(&pb.RouteCut{Key: formatKey(1000)})
		c.traffic = []traffic{newUniform(load, 0, 1000), newUniform(load, 1000, 1000)}
		c.run(15 * time.Second)
		require.Len(t, c.changes, 1, "load %g", load)
		require.Equal(t, scheduler.ActionMove, c.changes[0].Action)
	}
}

func TestDegradedGroupIsATargetOnlyIfNoOtherHasCapacity(t *testing.T) {
	t.Parallel()
	for load, isUsed := range map[float64]bool{1.2: false, 2.1: true} {
		c := newCluster(t, 4)
		c.groups[1].isDegraded = true
		c.groups[2].isUnreported = true
		c.run(2 * time.Second)
		c.traffic = []traffic{newUniform(load, 0, 100_000)}
		c.run(5 * time.Second)
		loads := c.measureLoads()
		require.Equal(t, isUsed, loads[1] > 0)
		require.Zero(t, loads[2], "a silent group is no target")
		require.Less(t, slices.Max(loads), 0.8)
	}
}

func TestSaleIsSpreadAtOnceWhileAZoneIsDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	for _, group := range c.groups {
		group.isDegraded = true
	}
	c.traffic = []traffic{newUniform(2, 0, 100_000)}
	require.LessOrEqual(t, c.runUntilChange(time.Second), 50*time.Millisecond)
	require.Less(t, slices.Max(c.measureLoads()), 0.45)
}

func TestSaleThatNoClusterCarriesHurtsOnlyItsSource(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.traffic = []traffic{newUniform(6, 100_000, 100_000), newUniform(0.3, 0, 3*keysPerGroup)}
	c.run(5 * time.Second)
	require.Len(t, c.changes, 1)
	for _, load := range c.measureLoads()[1:] {
		require.InDelta(t, 0.8, load, 0.17)
	}
	for _, neighbor := range []int{99_999, 200_000} {
		route, _ := c.catalog.Routes().Find(formatKey(neighbor))
		require.False(t, route.Contains(formatKey(100_000)) || route.Contains(formatKey(199_999)), route)
	}
	require.Contains(t, c.listSkipReasons(), scheduler.SkipNoTarget)
}

func TestAscendingSequencesAreSeparatedInOneChange(t *testing.T) {
	t.Parallel()
	for _, sequenceCount := range []int{2, 3, 6} {
		c := newCluster(t, 6)
		for sequence := range sequenceCount {
			next := 987_000 + 1234*sequence
			c.traffic = append(c.traffic, traffic{load: 0.6, opcode: wire.OpPut, size: 128, drawKey: func(*rand.Rand) []byte {
				next++
				return fmt.Appendf(nil, "audit/%02d/%012d", sequence, next)
			}})
		}
		c.run(10 * time.Second)
		require.Len(t, c.changes, 1, "%d sequences", sequenceCount)
		require.Less(t, slices.Max(c.measureLoads()), 0.65)
	}
}

func TestReliefAvoidsGroupsWithPinnedRoutes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	until := c.getClock().Wall.Add(time.Hour).UnixMilli()
	c.splitManually(&pb.RouteCut{Key: formatKey(keysPerGroup), PinnedUntilMs: until})
	c.traffic = []traffic{newUniform(0.9, 0, 100_000)}
	c.run(3 * time.Second)
	require.InDeltaSlice(t, []float64{0.45, 0, 0.45}, c.measureLoads(), 0.05)
}

func TestManyPinsOnEveryGroupDoNotOutweighItsLoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	until := c.getClock().Wall.Add(time.Hour).UnixMilli()
	for group, pinCount := range []int{40, 38, 40} {
		var cuts []*pb.RouteCut
		for index := range pinCount {
			cuts = append(cuts, &pb.RouteCut{Key: formatKey(group*keysPerGroup + 900_000 + index), PinnedUntilMs: until})
		}
		c.splitManually(cuts...)
	}
	c.traffic = []traffic{newUniform(0.3, keysPerGroup, 100_000)}
	c.run(6 * time.Second)
	c.traffic = append(c.traffic, newUniform(0.9, 0, 100_000))
	c.run(3 * time.Second)
	require.InDeltaSlice(t, []float64{0.45, 0.3, 0.45}, c.measureLoads(), 0.05)
}

func TestSlowerTargetReceivesLess(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.groups[2].sampler = c.newSampler(3, capacity/2)
	c.groups[2].term = 2
	c.publishRoutes()
	c.run(time.Second)
	c.traffic = []traffic{newUniform(1.5, 0, 100_000)}
	c.run(2 * time.Second)
	require.InDeltaSlice(t, []float64{0.6, 0.6, 0.3}, c.measureLoads(), 0.06)
}

func TestUnfinishedHandoffsCountTowardsTheirTargets(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.holdHandoff = true
	c.traffic = []traffic{newUniform(2.4, 0, 100_000)}
	c.runUntilChange(time.Second)
	c.electScheduler()
	c.run(5 * time.Second)
	require.Less(t, slices.Max(c.measureLoads()), 0.9)
	require.Len(t, c.changes, 1)
}

func TestPausedSchedulerOnlySkips(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.setPaused(true)
	c.traffic = []traffic{newUniform(2, 0, 100_000)}
	c.run(3 * time.Second)
	require.Empty(t, c.changes)
	require.Contains(t, c.listSkipReasons(), scheduler.SkipPaused)
}

func TestMovesThatDoNotHelpBecomeRare(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.splitManually(&pb.RouteCut{Key: formatKey(1)}, &pb.RouteCut{Key: keyspace.NextKey(formatKey(1))})
	for range 60 { // Other load follows the hot key to whichever group has it.
		route, _ := c.catalog.Routes().Find(formatKey(1))
		scans := newUniform(0.5, int(route.Group)*keysPerGroup-10, 1)
		scans.opcode = wire.OpScan
		scans.size = 100
		c.traffic = []traffic{newUniform(0.6, 1, 1), scans}
		c.run(time.Second)
	}
	require.NotEmpty(t, c.changes)
	require.LessOrEqual(t, len(c.changes), 12)
}

func TestMinorRoutesStayWhileAHotOneIsTheCause(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	cutIntoMinorRoutes(c)
	c.traffic = []traffic{newUniform(0.3, 0, 490_000), newUniform(1.5, 600_000, 10_000)}
	c.run(5 * time.Second)
	require.Len(t, c.changes, 1)
	require.Equal(t, scheduler.ActionSplit, c.changes[0].Action)
}

// cutIntoMinorRoutes cuts the first 490,000 keys of group 1 into 49 routes.
func cutIntoMinorRoutes(c *cluster) {
	var cuts []*pb.RouteCut
	for index := 1; index < 50; index++ {
		cuts = append(cuts, &pb.RouteCut{Key: formatKey(index * 10_000)})
	}
	c.splitManually(cuts...)
}

func TestBackgroundThatEveryGroupCarriesStaysOnAGroupWhoseCapacityFell(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	cutIntoMinorRoutes(c)
	c.groups[0].sampler = c.newSampler(1, 0.3*capacity)
	c.groups[0].term = 2
	c.groups[0].limit = 0.3 * capacity
	c.publishRoutes()
	c.traffic = []traffic{newUniform(0.3, 0, 490_000), newUniform(0.6, keysPerGroup, 2*keysPerGroup)}
	c.setPaused(true)
	c.run(3 * time.Second)
	c.traffic = append(c.traffic, newUniform(2, 600_000, 1))
	c.run(100 * time.Millisecond)
	c.setPaused(false)
	c.run(5 * time.Second)
	require.NotEmpty(t, c.changes)
	for _, change := range c.changes {
		require.Greater(t, change.Load, 0.1*capacity, change.Detail)
	}
}

func TestLoadThatRisesOnEveryGroupChangesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for load := 0.0; load < 0.7; load += 0.02 {
		c.traffic = []traffic{newUniform(load/2, 0, keysPerGroup), newUniform(4*load/2, 0, 4*keysPerGroup)}
		c.run(100 * time.Millisecond)
	}
	c.run(2 * time.Second)
	require.Empty(t, c.changes)
}

func TestRampIsLevelAtItsPeakAndLeavesSteadyRoutes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	c.splitManually(&pb.RouteCut{Key: formatKey(1000)})
	c.traffic = []traffic{
		{}, newUniform(0.1, 0, 1000), newUniform(0.3, keysPerGroup, keysPerGroup),
		newUniform(0.3, 2*keysPerGroup, 2*keysPerGroup),
	}
	c.run(3 * time.Second)
	for load := 0.0; load < 3; load += 0.03 {
		c.traffic[0] = newUniform(load, 500_000, 20_000)
		c.run(100 * time.Millisecond)
	}
	require.Len(t, c.changes, 1)
	for _, load := range c.measureLoads() {
		require.InDelta(t, 3.7/6, load, 0.12)
	}
}

func TestLargeRoutesWithLittleLoadMoveOnlyForALastingOverload(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	cutIntoMinorRoutes(c)
	c.measure = func(keyspace.Span) uint64 { return 230 << 20 }
	c.run(3 * time.Second)
	c.traffic = []traffic{newUniform(1.2, 0, 490_000)}
	c.run(2 * time.Second)
	require.Empty(t, c.changes)
	c.runUntilChange(3 * time.Second)
}

func TestSkipWithoutATargetCountsTheExcludedGroups(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.groups[2].isUnreported = true
	c.run(2 * time.Second)
	c.traffic = []traffic{newUniform(4, 0, 2*keysPerGroup)}
	c.run(time.Second)
	require.Contains(t, c.skips[len(c.skips)-1].Detail, "congested: 1; silent: 1")
}

func TestCutsAndDecisionsHoldNoWholeKey(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	c.traffic = []traffic{{load: 2, opcode: wire.OpPut, size: 128, drawKey: func(random *rand.Rand) []byte {
		return fmt.Appendf(nil, "buyer/%08x@example.com", random.Uint32())
	}}}
	c.run(2 * time.Second)
	require.Less(t, slices.Max(c.measureLoads()), 0.5)
	for route := range c.catalog.Routes().All() {
		require.NotContains(t, string(route.Start), "@")
	}

	c.traffic = []traffic{newUniform(2, 777, 1)}
	c.runUntilChange(2 * time.Second)
	for record := range c.catalog.DecisionsAfter(0) {
		require.NotContains(t, record.String(), string(formatKey(777)))
	}
}

func TestStepOnTopOfASteadyLoadIsSizedInFull(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	c.traffic = []traffic{newUniform(6*0.4, 0, 6*keysPerGroup)}
	c.run(4 * time.Second)
	c.traffic = append(c.traffic, newUniform(1.2, 500_000, 1000))
	require.LessOrEqual(t, c.runUntilChange(time.Second), 60*time.Millisecond)
	require.InEpsilon(t, 1.6*capacity, c.changes[0].Load, 0.15)
	require.Less(t, slices.Max(c.measureLoads()), 0.7)
}

func TestLastingEvenLoadIsNoMovingHotSpot(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	c := newCluster(t, 1)
	c.traffic = []traffic{newUniform(3.5, 0, 200_000)}
	c.run(30 * time.Second)
	require.Empty(t, c.changes)
}

func TestLargeHotRoutesAreCutInsteadOfMovedWhole(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	c.splitManually(&pb.RouteCut{Key: formatKey(100_000)})
	c.measure = func(keyspace.Span) uint64 { return 128 << 20 }
	c.run(6 * time.Second)
	c.traffic = []traffic{newUniform(1.4, 0, 200_000)}
	c.runUntilChange(time.Second)
	require.Less(t, slices.Max(c.measureLoads()), 0.4, "%v", c.measureLoads())
}

// The load moves on to other keys of group 1 just after its first targets have served the backlog of their pieces.
func TestTargetsThatHaveServedTheBacklogOfAReliefReceiveTheNext(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.traffic = []traffic{newUniform(2, 0, 100_000)}
	c.runUntilChange(time.Second)
	for _, group := range c.groups[1:] {
		group.limit = 0.3 * capacity
	}
	c.run(300 * time.Millisecond)
	for _, group := range c.groups[1:] {
		group.limit = capacity
	}
	c.run(700 * time.Millisecond)
	c.traffic = []traffic{newUniform(2, 500_000, 100_000)}
	require.LessOrEqual(t, c.runUntilChange(2*time.Second), 200*time.Millisecond)
}

// A cut of the first route alone would fill all targets, and leave the source overloaded by the second.
func TestRoutesOfOneSaleAreCutInOneRound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	c.splitManually(&pb.RouteCut{Key: formatKey(500_000), Group: 1})
	c.run(2 * time.Second)
	c.editWindow = func(window *pb.LoadWindow) {
		for index, route := range window.Routes {
			if route.Detail != nil {
				route.Detail.SampleCount = 100 / float32(1+index)
			}
		}
	}
	c.traffic = []traffic{newUniform(2.4, 0, 900_000)}
	require.LessOrEqual(t, c.runUntilChange(time.Second), 50*time.Millisecond)
	require.Less(t, slices.Max(c.measureLoads()), 0.6)
}
