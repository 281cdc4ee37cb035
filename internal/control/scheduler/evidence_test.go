package scheduler_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestOnlyFencedWindowsAreEvidence(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		corrupt    func(window *pb.LoadWindow)
		isAccepted bool
	}{
		"valid": {func(*pb.LoadWindow) {}, true},
		"later group term": {func(w *pb.LoadWindow) {
			w.GroupTerm++
			w.Sequence = 1
		}, true},
		"other scheduler term": {func(w *pb.LoadWindow) { w.SchedulerTerm-- }, false},
		"earlier group term":   {func(w *pb.LoadWindow) { w.GroupTerm-- }, false},
		"duplicate":            {func(w *pb.LoadWindow) { w.Sequence-- }, false},
		"late":                 {func(w *pb.LoadWindow) { w.Nonce -= uint64(2 * time.Second) }, false},
		"unknown nonce":        {func(w *pb.LoadWindow) { w.Nonce += uint64(time.Hour) }, false},
		"spans a pause":        {func(w *pb.LoadWindow) { w.DurationNanos = int64(5 * time.Second) }, false},
		"other generation":     {func(w *pb.LoadWindow) { w.Routes[0].Generation++ }, false},
		"not a number":         {func(w *pb.LoadWindow) { w.Capacity = math.NaN() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2)
			c.run(2100 * time.Millisecond)
			c.groups[0].isUnreported = true
			c.traffic = []traffic{newUniform(2, 0, 1000)}
			c.run(sampler.SurgeWindow)
			test.corrupt(c.groups[0].withheld[0])
			c.scheduler.Observe(c.groups[0].withheld[0], c.getView(), c.getClock())
			load, _ := c.scheduler.GetGroupLoad(1, c.getClock())
			require.Equal(t, test.isAccepted, load.Load > 0)
		})
	}
}

// At this load the excess takes two seconds to exceed its counting error.
const slightOverload = 0.825

func TestLostWindowRestartsTheCount(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.traffic = []traffic{newUniform(slightOverload, 0, 1000)}
	c.run(700 * time.Millisecond)
	c.groups[0].isUnreported = true
	c.run(sampler.TickInterval)
	c.groups[0].isUnreported = false
	require.GreaterOrEqual(t, c.runUntilChange(3*time.Second), 1900*time.Millisecond)
	lost := c.groups[0].withheld[0].Sequence
	for _, reference := range c.changes[0].Evidence {
		require.Greater(t, reference.WindowSequence, lost)
	}
}

func TestManualSplitVoidsTheOpenWindow(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.traffic = []traffic{newUniform(slightOverload, 0, 1000)}
	c.run(700 * time.Millisecond)
	c.offer(50 * time.Millisecond)
	c.splitManually(&pb.RouteCut{Key: formatKey(900)})
	c.offer(50 * time.Millisecond)
	c.endTick()
	generation := c.catalog.Version()
	require.GreaterOrEqual(t, c.runUntilChange(3*time.Second), 1900*time.Millisecond)
	for _, reference := range c.changes[0].Evidence {
		require.Equal(t, generation, reference.RouteGeneration)
	}
}

func TestBacklogOfAReplacedRouteIsNoEvidence(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.setPaused(true)
	c.groups[0].limit = 0.2 * capacity
	c.traffic = []traffic{newUniform(0.5, 0, 1000)}
	c.run(200 * time.Millisecond)
	require.Contains(t, c.listSkipReasons(), scheduler.SkipPaused)
	c.splitManually(&pb.RouteCut{Key: formatKey(900)})
	c.groups[0].limit = 0.5 * capacity // The backlog stays as it is.
	c.setPaused(false)
	c.run(2 * time.Second)
	require.Empty(t, c.changes)
}

func TestPartialWindowsAreNotReadAsLowLoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.traffic = []traffic{newUniform(0.6, 0, 1000)}
	c.run(time.Second)
	for range 2 {
		c.offer(30 * time.Millisecond)
		c.groups[0].term++
		c.sendFences()
	}
	c.offer(40 * time.Millisecond)
	c.endTick()
	load, _ := c.scheduler.GetGroupLoad(1, c.getClock())
	require.InDelta(t, 0.6, load.Utilization, 0.02)
}

func TestLateAndReorderedWindowsMoveNothingBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.splitManually(&pb.RouteCut{Key: formatKey(1000)})
	c.groups[0].isUnreported = true
	c.traffic = []traffic{newUniform(1.2, 0, 2000)}
	c.run(time.Second)
	c.splitManually(&pb.RouteCut{Key: formatKey(1000), Group: 2})
	reversed := slices.Clone(c.groups[0].withheld)
	slices.Reverse(reversed)
	for _, window := range slices.Concat(c.groups[0].withheld, reversed) {
		c.scheduler.Observe(proto.CloneOf(window), c.getView(), c.getClock())
		require.Empty(t, c.scheduler.Plan(c.getView(), c.getClock()).Changes)
	}
	c.groups[0].isUnreported = false
	c.run(3 * time.Second)
	require.Empty(t, c.changes)
}

func TestNewTermStartsWithoutEvidenceAndSaysSo(t *testing.T) {
	t.Parallel()
	// A load below the capacity does no harm yet, so it waits for more evidence.
	for load, expectedDelay := range map[float64]time.Duration{0.93: 350 * time.Millisecond, 2: 60 * time.Millisecond} {
		c := newCluster(t, 4)
		c.groups[3].isUnreported = true
		c.traffic = []traffic{newUniform(load, 0, 100_000)}
		c.run(sampler.SurgeWindow)
		c.electScheduler()
		require.InDelta(t, expectedDelay, c.runUntilChange(time.Second), float64(50*time.Millisecond))
		if load < 1 {
			require.Contains(t, c.listSkipReasons(), scheduler.SkipTermChange)
		}
		require.Zero(t, c.measureLoads()[3])
		for _, reference := range c.changes[0].Evidence {
			require.Equal(t, c.term, reference.SchedulerTerm)
		}
	}
}

func TestReliefSurvivesAHundredElections(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	c.traffic = []traffic{newUniform(2, 0, 100_000)}
	for range 100 {
		c.electScheduler()
		for _, group := range c.groups {
			group.isUnreported = c.random.IntN(4) == 0
		}
		c.run(time.Duration(c.random.IntN(8)) * sampler.TickInterval)
	}
	require.Less(t, slices.Max(c.measureLoads()), c.settings.HighWatermark)
	require.LessOrEqual(t, len(c.changes), 3)
}

func TestAbandonedChangeIsPlannedAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.traffic = []traffic{newUniform(2, 0, 100_000)}
	for planNow := false; !planNow; {
		c.offer(sampler.SurgeWindow)
		planNow = c.scheduler.Observe(c.groups[0].sampler.Tick(c.now), c.getView(), c.getClock())
	}
	changes := c.scheduler.Plan(c.getView(), c.getClock()).Changes
	require.Len(t, changes, 1)
	require.Empty(t, c.scheduler.Plan(c.getView(), c.getClock()).Changes)
	c.scheduler.Abandon(changes[0])
	c.runUntilChange(time.Second)
}

// listHotKeys passes one window of the given key indexes through the sampler, and returns the hot keys.
func listHotKeys(c *cluster, indexes []int, keys [][]byte) []scheduler.HotKey {
	c.groups[0].sampler = c.newSampler(1, 100)
	c.groups[0].sampler.SetRoutes(c.catalog.Routes())
	c.electScheduler()
	recorder := c.groups[0].sampler.StartFrame()
	for _, index := range indexes {
		recorder.Record(&wire.Operation{Opcode: wire.OpDelete, Key: keys[index]})
	}
	recorder.Finish()
	c.now += sampler.TickInterval
	c.scheduler.Observe(c.groups[0].sampler.Tick(c.now), c.getView(), c.getClock())
	return c.scheduler.Explain(nil, c.getView(), c.getClock()).HotKeys
}

// drawStream returns length key indexes, of which share are 0. order 1 puts those last, where they
// inherit the largest error, and order 2 first, where they are evicted if that is possible.
func drawStream(random *rand.Rand, length int, share float64, otherKeyCount, order int) []int {
	indexes := make([]int, length)
	for position := range indexes[int(share*float64(length)):] {
		indexes[position] = 1 + position%otherKeyCount
	}
	switch order {
	case 0:
		random.Shuffle(length, func(i, j int) { indexes[i], indexes[j] = indexes[j], indexes[i] })
	case 2:
		slices.Reverse(indexes)
	}
	return indexes
}

func countFalseHotKeys(c *cluster, trialCount int, keys [][]byte) (count int) {
	for trial := range trialCount {
		share := []float64{0, 0.1, 0.18, 0.195}[trial%4]
		count += len(listHotKeys(c,
			drawStream(c.random, 20+c.random.IntN(400), share, []int{8, 33, 400}[trial%3], trial/12%3), keys))
	}
	return count
}

func TestSketchErrorNeverMakesAColdKeyHot(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	keys := make([][]byte, 4001)
	for index := range keys {
		keys[index] = formatKey(index)
	}
	c := newCluster(t, 1)
	require.Zero(t, countFalseHotKeys(c, 10_000, keys))
	for trial := range 150 {
		hot := listHotKeys(c, drawStream(c.random, 4000, 0.3, []int{8, 33, 4000}[trial%3], trial/3%3), keys)
		require.Len(t, hot, 1, "trial %d", trial)
		require.Equal(t, keys[0], hot[0].Key)
	}
}

func TestExplainReportsASilentGroupAsUnknown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.groups[0].isUnreported = true
	c.run(2 * time.Second)
	explanation := c.scheduler.Explain(nil, c.getView(), c.getClock())
	require.False(t, explanation.HasEvidence)
	require.Equal(t, keyspace.GroupID(1), explanation.Route.Group)
}

func TestWindowsOfALeaderThatWakesChangeNothing(t *testing.T) {
	t.Parallel()
	for _, isLate := range []bool{true, false} { // Delivered at once, the same windows cause a change.
		c := newCluster(t, 6)
		paused := c.groups[0]
		paused.isUnreported = true
		c.traffic = []traffic{newUniform(2, 0, 100_000)}
		c.run(500 * time.Millisecond)
		if isLate {
			paused.isUnreported = false
			paused.term++
			c.traffic = nil
			c.run(5 * time.Second)
		}
		var changes []scheduler.Change
		for _, window := range paused.withheld {
			c.scheduler.Observe(window, c.getView(), c.getClock())
			changes = append(changes, c.scheduler.Plan(c.getView(), c.getClock()).Changes...)
		}
		require.Equal(t, isLate, len(changes) == 0)
	}
}
