package scheduler_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func newClusterAfterSale(t *testing.T) *cluster {
	c := newCluster(t, 4)
	c.traffic = []traffic{newUniform(1.8, 1000, 100_000)}
	c.run(2 * time.Second)
	require.Greater(t, c.catalog.Routes().Len(), 6)
	return c
}

func TestCutsOutlastALull(t *testing.T) {
	t.Parallel()
	c := newClusterAfterSale(t)
	c.traffic = nil
	require.GreaterOrEqual(t, c.runUntilChange(time.Hour), c.settings.CutRetention)
	c.run(20 * time.Second)
	require.InDelta(t, 4, c.catalog.Routes().Len(), 1)
}

func TestCutsOutlastALullThatFollowsALongSale(t *testing.T) {
	t.Parallel()
	c := newClusterAfterSale(t)
	c.settings.CutRetention = time.Minute
	c.electScheduler()
	c.traffic[0].load = 0.6
	c.run(70 * time.Second)
	c.traffic = nil
	c.run(50 * time.Second)
	c.traffic = []traffic{newUniform(1.8, 1000, 100_000)}
	require.Less(t, slices.Max(c.measureLoads()), 0.6)
}

func TestCutsOutlastALullInWhichTheCatalogLeaderChanges(t *testing.T) {
	t.Parallel()
	c := newClusterAfterSale(t)
	c.settings.CutRetention = time.Minute
	c.traffic[0].load = 0.6
	for range 7 { // No term is as long as the interval at which load is recorded.
		c.electScheduler()
		c.run(10 * time.Second)
	}
	c.traffic = nil
	c.changes = nil
	restored, err := catalog.Restore(c.catalog.Capture()())
	require.NoError(t, err)
	c.catalog = restored
	c.electScheduler()
	c.run(c.settings.CutRetention - time.Second)
	require.Greater(t, len(c.listLoadedGroups(newUniform(1, 1000, 100_000))), 3)
	c.electScheduler()
	c.run(c.settings.QuietPeriod + 20*time.Second)
	require.InDelta(t, 4, c.catalog.Routes().Len(), 1)
}

// listLoadedGroups returns the loads of the groups that would receive a part of sent.
func (c *cluster) listLoadedGroups(sent traffic) []float64 {
	previous := c.traffic
	defer func() { c.traffic = previous }()
	c.traffic = []traffic{sent}
	return slices.DeleteFunc(c.measureLoads(), func(load float64) bool { return load == 0 })
}

func TestRoutesMergeUnderLeaderChurnButOnlyAfterAFullyObservedQuietPeriod(t *testing.T) {
	t.Parallel()
	c := newClusterAfterSale(t)
	c.traffic = nil
	for range 20 {
		c.electScheduler()
		c.run(20 * time.Second)
	}
	require.Len(t, c.changes, 1)
	c.electScheduler()
	require.GreaterOrEqual(t, c.runUntilChange(time.Minute), c.settings.QuietPeriod)
}

func TestRoutesOfASilentGroupDoNotMerge(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.splitManually(&pb.RouteCut{Key: formatKey(10)})
	c.run(c.settings.CutRetention - 10*time.Second)
	c.groups[0].isUnreported = true
	c.run(time.Minute)
	require.Empty(t, c.changes)
}

func TestSlowDisksCauseNoMerge(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	c := newClusterAfterSale(t)
	for index, group := range c.groups {
		group.sampler = c.newSampler(index+1, capacity/4)
		group.term = 2
	}
	c.publishRoutes()
	c.settings.CutRetention = c.settings.QuietPeriod
	c.electScheduler()
	c.run(time.Minute)
	require.Less(t, slices.Max(c.measureLoads()), 0.6)
	require.Len(t, c.changes, 1)
}

func TestPinnedPiecesStayUntilThePinExpires(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	until := c.getClock().Wall.Add(10 * time.Minute).UnixMilli()
	c.splitManually(&pb.RouteCut{Key: formatKey(1000), Group: 2, PinnedUntilMs: until},
		&pb.RouteCut{Key: formatKey(2000), Group: 3, PinnedUntilMs: until}, &pb.RouteCut{
			Key: formatKey(3000), Group: 1, PinnedUntilMs: until,
		})
	c.run(9 * time.Minute)
	c.traffic = []traffic{newUniform(1.8, 1000, 3000)}
	c.run(5 * time.Second)
	require.Empty(t, c.changes)
	c.traffic = nil
	c.run(c.settings.CutRetention + time.Minute)
	require.LessOrEqual(t, c.catalog.Routes().Len(), 3)
}

func TestIsolatedKeyIsNotMergedWhileItIsHot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.settings.CutRetention = c.settings.QuietPeriod
	c.electScheduler()
	c.traffic = []traffic{newUniform(0.2, 500, 1), newUniform(0.02, 0, 1000)}
	c.run(70 * time.Second)
	require.Len(t, c.changes, 1)
	c.traffic = nil
	c.run(c.settings.CutRetention + time.Minute)
	require.Equal(t, 2, c.catalog.Routes().Len())
}

func TestLargeRouteIsSplitOnceAndStaysSplit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.measure = func(span keyspace.Span) uint64 {
		if span.Equal(keyspace.Span{}) {
			return 260 << 20
		}
		return 130 << 20
	}
	c.run(10 * time.Minute)
	require.Len(t, c.changes, 1)
	require.Equal(t, scheduler.ReasonSize, c.changes[0].Reason)
}

func TestBytesAreBalancedWithoutReversal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.measure = func(keyspace.Span) uint64 { return 200 << 20 }
	var cuts []*pb.RouteCut
	for index := range 27 {
		cuts = append(cuts, &pb.RouteCut{Key: formatKey(1 + index)})
	}
	c.splitManually(cuts...)
	c.run(2 * time.Minute)
	for id := range keyspace.GroupID(3) {
		require.InDelta(t, 10, c.catalog.CountGroupRoutes(id+1), 2)
	}
	for index, change := range c.changes {
		require.Equal(t, scheduler.ReasonByteBalance, change.Reason)
		require.False(t, slices.ContainsFunc(c.changes[:index], func(earlier scheduler.Change) bool {
			return bytes.Equal(earlier.Replaced[0].Start, change.Replaced[0].Start)
		}))
	}
}

func TestManualCutLastsForTheRetention(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.run(time.Minute)
	c.splitManually(&pb.RouteCut{Key: formatKey(1000)})
	c.run(c.settings.CutRetention - time.Second)
	require.Empty(t, c.changes)
	c.runUntilChange(5 * time.Second)
}

// Each route is on another group than both of its neighbors.
func TestQuietRouteMovesOnceBeforeItMerges(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := newCluster(t, 4)
		c.settings.CutRetention = 2 * time.Second
		c.settings.QuietPeriod = 2 * time.Second
		c.electScheduler()
		random := rand.New(rand.NewPCG(seed, 0))
		var cuts []*pb.RouteCut
		var sizes []uint64
		for index := range 24 {
			cuts = append(cuts, &pb.RouteCut{Key: formatKey(1 + index), Group: uint32(1 + index%4), Temporary: true})
			sizes = append(sizes, 1000+random.Uint64N(1000))
		}
		c.measure = func(span keyspace.Span) (size uint64) {
			for index, cut := range cuts {
				if span.Contains(cut.Key) {
					size += sizes[index]
				}
			}
			return size
		}
		c.splitManually(cuts...)
		c.run(time.Minute)
		require.LessOrEqual(t, c.catalog.Routes().Len(), 4)
		moved := map[keyspace.RouteID]bool{}
		for _, change := range c.changes {
			if route := change.Replaced[0]; change.Action == scheduler.ActionMove {
				require.False(t, moved[route.ID], "seed %d: %s moved again", seed, route)
				moved[route.ID] = true
			}
		}
	}
}

func TestOversizedRouteIsSkippedWhileItIsImported(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.holdHandoff = true
	c.areHandoffsAcquired = true
	c.splitManually(&pb.RouteCut{Key: formatKey(1000), Group: 2})
	c.measure = func(span keyspace.Span) uint64 {
		if span.Contains(formatKey(1000)) {
			return 300 << 20
		}
		return 0
	}
	c.run(2 * time.Second)
	require.Empty(t, c.changes)
	require.Contains(t, c.listSkipReasons(), scheduler.SkipHandoffInProgress)
}

func TestDoublingFillsAllGroupsInParallelAndMovesEachRouteOnce(t *testing.T) {
	t.Parallel()
	const oldCount, routesPerGroup = 16, 60
	c := newCluster(t, 2*oldCount)
	c.measure = func(span keyspace.Span) uint64 {
		if bytes.Compare(span.Start, formatKey(oldCount*keysPerGroup)) >= 0 {
			return 0
		}
		return 200 << 20
	}
	for group := range oldCount {
		var cuts []*pb.RouteCut
		for index := range routesPerGroup - 1 {
			cuts = append(cuts, &pb.RouteCut{Key: formatKey(group*keysPerGroup + 1 + index)})
		}
		c.splitManually(cuts...)
	}
	c.runUntilChange(time.Minute)
	c.run(8 * time.Second) // One move a pass would take over 80 s.
	moveCount := len(c.changes)
	c.run(time.Minute)
	require.Len(t, c.changes, moveCount)
	for id := range keyspace.GroupID(2 * oldCount) {
		require.InDelta(t, routesPerGroup/2, c.catalog.CountGroupRoutes(id+1), 3)
	}
	for _, change := range c.changes {
		require.LessOrEqual(t, int(change.Replaced[0].Group), oldCount)
		require.Greater(t, int(change.Pieces[0].Group), oldCount)
	}
}
