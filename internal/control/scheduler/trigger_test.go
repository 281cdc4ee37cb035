package scheduler_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestWaitIsInProportionToTheHarm(t *testing.T) {
	t.Parallel()
	for load, expected := range map[float64]time.Duration{
		2: 30 * time.Millisecond, 1: 130 * time.Millisecond, 0.85: 550 * time.Millisecond,
	} {
		c := newCluster(t, 6)
		c.traffic = []traffic{newUniform(load, 0, 100_000)}
		require.InEpsilon(t, expected, c.runUntilChange(time.Second), 0.35, "load %g", load)
	}
}

func TestUnservedWorkTriggersWhateverTheEstimate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	for _, group := range c.groups {
		group.limit = 0.15 * capacity
	}
	c.traffic = []traffic{newUniform(0.3, 0, 100_000)}
	require.Less(t, c.runUntilChange(time.Second), 250*time.Millisecond)
	require.Less(t, slices.Max(c.measureLoads()), 0.1)
}

func TestStallIsNoEvidence(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(c *cluster){
		"of the disk": func(c *cluster) {
			c.groups[0].limit = 0
			c.run(500 * time.Millisecond)
			c.groups[0].limit = capacity
		},
		"of the clients": func(c *cluster) { c.delayTraffic(500*time.Millisecond, func() {}) },
		"in a failover": func(c *cluster) {
			c.groups[0].isUnreported = true
			c.delayTraffic(500*time.Millisecond, func() {
				c.groups[0].isUnreported = false
				c.groups[0].term++
				c.sendFences()
				c.run(100 * time.Millisecond)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.traffic = []traffic{newUniform(0.5, 0, 100_000)}
			c.run(3 * time.Second)
			stall(c)
			c.run(3 * time.Second)
			require.Empty(t, c.changes)
		})
	}
}

// The gap of the first stall lowers the baseline, and its burst is a surplus, at the time of the second stall.
func TestRepeatedStallsAreNoRise(t *testing.T) {
	t.Parallel()
	for interval := 700 * time.Millisecond; interval < 1300*time.Millisecond; interval += 30 * time.Millisecond {
		c := newCluster(t, 3)
		c.traffic = []traffic{newUniform(0.4, 0, 100_000)}
		c.run(3 * time.Second)
		for range 4 {
			c.delayTraffic(200*time.Millisecond, func() {})
			c.run(interval)
		}
		require.Empty(t, c.changes, "interval %s", interval)
	}
}

// delayTraffic withholds the first traffic for delay, calls resume, and then sends all of it within 50 ms.
func (c *cluster) delayTraffic(delay time.Duration, resume func()) {
	const burstDuration = 50 * time.Millisecond
	load := c.traffic[0].load
	c.traffic[0].load = 0
	c.run(delay)
	resume()
	c.traffic[0].load = load * (1 + float64(delay)/float64(burstDuration))
	c.run(burstDuration)
	c.traffic[0].load = load
}

func TestStepBelowTheWatermarkIsNoTrend(t *testing.T) {
	t.Parallel()
	for phase := range 15 {
		c := newCluster(t, 3)
		c.run(time.Duration(phase) * sampler.SurgeWindow)
		c.traffic = []traffic{newUniform(0.7, 0, 100_000)}
		c.run(3 * time.Second)
		require.Empty(t, c.changes, "phase %d", phase)
	}
}

func TestBurstsCauseAtMostOneChange(t *testing.T) {
	t.Parallel()
	for peak, expectedCount := range map[float64]int{0.9: 0, 3: 1} {
		c := newCluster(t, 6)
		for range 10 {
			c.traffic = []traffic{newUniform(peak, 0, 100_000)}
			c.run(200 * time.Millisecond)
			c.traffic[0].load = 0.15
			c.run(1730 * time.Millisecond)
		}
		require.Len(t, c.changes, expectedCount, "peak %g", peak)
		require.True(t, expectedCount > 0 || slices.Contains(c.listSkipReasons(), scheduler.SkipIncompleteEvidence))
	}
}

func TestNewTermRelievesABacklogWithoutARise(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	c.setPaused(true)
	c.groups[0].limit = 0.2 * capacity
	c.traffic = []traffic{newUniform(0.4, 0, 100_000)}
	c.run(500 * time.Millisecond)
	c.setPaused(false)
	c.electScheduler()
	require.LessOrEqual(t, c.runUntilChange(time.Second), 400*time.Millisecond)
}

// Two of three groups find that they serve far less than the estimate, which the third still reports.
func TestEvenOverloadChangesNothingWhateverTheEstimates(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	c := newCluster(t, 3)
	c.splitManually(&pb.RouteCut{Key: formatKey(keysPerGroup / 2)})
	for index, group := range c.groups {
		group.limit = []float64{0.25, 0.25, 0.3}[index] * capacity
	}
	c.run(10 * time.Second)
	c.traffic = []traffic{newUniform(3*0.29, 0, 3*keysPerGroup)}
	c.run(20 * time.Second)
	require.Empty(t, c.changes)
}

func TestGroupThatBecomesSlowLosesItsLoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.traffic = []traffic{newUniform(3*0.3, 0, 3*keysPerGroup)}
	c.run(5 * time.Second)
	c.groups[0].limit = 0.1 * capacity
	c.run(8 * time.Second)
	require.Less(t, c.measureLoads()[0], 0.1)
}

func TestStallDuringARampThatIsAlreadySpreadChangesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for step := range 60 {
		c.traffic = []traffic{newUniform(4*0.01*float64(step), 0, 4*keysPerGroup)}
		c.groups[2].limit = capacity
		if step >= 40 && step < 43 {
			c.groups[2].limit = 0.1 * capacity
		}
		c.run(sampler.TickInterval)
	}
	require.Empty(t, c.changes)
}

func TestOnlyAReliefOrAnEarlierTermStartsACooldown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	getCooldown := func() time.Duration {
		return c.scheduler.Explain(formatKey(2000), c.getView(), c.getClock()).Cooldown
	}
	c.splitManually(&pb.RouteCut{Key: formatKey(1000)})
	c.run(time.Second)
	require.Zero(t, getCooldown())
	c.electScheduler()
	require.Positive(t, getCooldown())
	c.run(c.settings.Cooldown)
	c.traffic = []traffic{newUniform(2, 1000, 100_000)}
	c.runUntilChange(time.Second)
	require.Positive(t, getCooldown())
}

// On a large cluster, operations take 30 ms to serve, so a ramp always has more of them in flight.
func TestBackgroundRampWithLatencyAndStallsMovesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	cutIntoMinorRoutes(c)
	for step := range 300 {
		load := 0.3 * min(1, float64(step)/200)
		c.traffic = []traffic{newUniform(load, 0, 490_000)}
		c.groups[0].limit = max(0, c.groups[0].backlog-0.02*load*capacity) / sampler.SurgeWindow.Seconds()
		if step >= 150 && step < 190 {
			c.groups[0].limit = 0
		}
		c.run(sampler.SurgeWindow)
	}
	require.Empty(t, c.changes)
}

func TestGroupThatSlowsUnderSteadyLoadIsRelievedWithinASecond(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ load, limit float64 }{{0.4, 0.25}, {0.7, 0.33}, {0.7, 0.1}} {
		for phase := range 5 {
			c := newCluster(t, 4)
			c.traffic = []traffic{newUniform(test.load, 0, 100_000)}
			c.run(3*time.Second + time.Duration(phase)*sampler.TickInterval)
			c.groups[0].limit = test.limit * capacity
			require.LessOrEqual(t, c.runUntilChange(5*time.Second), time.Second, "%+v, phase %d", test, phase)
		}
	}
}

func TestStallOfAnyPhaseIsNoSlowdown(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, 900 * time.Millisecond} {
		for phase := range 10 {
			c := newCluster(t, 3)
			c.traffic = []traffic{newUniform(0.3, 0, 100_000)}
			c.run(3*time.Second + time.Duration(phase)*5*sampler.SurgeWindow)
			c.stallDisk(length)
			c.run(2 * time.Second)
			require.Empty(t, c.changes, "length %s, phase %d", length, phase)
		}
	}
}

// stallDisk lets the first group serve nothing for duration.
func (c *cluster) stallDisk(duration time.Duration) {
	c.groups[0].limit = 0
	c.run(duration)
	c.groups[0].limit = capacity
}

func TestStallAfterACutIsNoRise(t *testing.T) {
	t.Parallel()
	for delay := 1300 * time.Millisecond; delay < 2300*time.Millisecond; delay += 200 * time.Millisecond {
		c := newCluster(t, 3)
		c.traffic = []traffic{newUniform(0.6, 0, 100_000)}
		c.run(3 * time.Second)
		c.splitManually(&pb.RouteCut{Key: formatKey(50_000)})
		c.run(delay)
		c.stallDisk(200 * time.Millisecond)
		c.run(time.Second)
		require.Empty(t, c.changes, "delay %s", delay)
	}
}

// At a low capacity, the counting error of random arrivals is more work than triggers a relief.
func TestNoiseBesideStallsIsNoRise(t *testing.T) {
	t.Parallel()
	const lowCapacity = 1000.0
	c := newCluster(t, 3)
	for index, group := range c.groups {
		group.sampler = c.newSampler(index+1, lowCapacity)
		group.term++
	}
	c.publishRoutes()
	c.sendFences()
	c.traffic = []traffic{newUniform(0, 0, 100_000)}
	const meanLoad = 0.4 * lowCapacity
	deviation := math.Sqrt(meanLoad / sampler.SurgeWindow.Seconds())
	for step := range 10_000 {
		c.traffic[0].load = max(0, meanLoad+deviation*c.random.NormFloat64()) / capacity
		c.groups[0].limit = lowCapacity
		if step > 300 && step%170 < 15 {
			c.groups[0].limit = 0
		}
		c.run(sampler.SurgeWindow)
	}
	require.Empty(t, c.changes)
}

// Each cut takes a quarter of the load out of the history, which leaves a staircase.
func TestSuccessiveCutsOfASteadyLoadAreNoRamp(t *testing.T) {
	t.Parallel()
	for interval := 100 * time.Millisecond; interval <= 400*time.Millisecond; interval += 50 * time.Millisecond {
		c := newCluster(t, 3)
		for quarter := 1; quarter < 4; quarter++ {
			c.splitManually(&pb.RouteCut{Key: formatKey(quarter * 25_000)})
		}
		c.traffic = []traffic{newUniform(0.6, 0, 100_000)}
		c.run(3 * time.Second)
		for quarter := range 4 {
			c.splitManually(&pb.RouteCut{Key: formatKey(quarter*25_000 + 12_500)})
			c.run(interval)
		}
		c.stallDisk(100 * time.Millisecond)
		c.run(2 * time.Second)
		require.Empty(t, c.changes, "interval %s", interval)
	}
}
