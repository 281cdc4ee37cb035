package engine

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
)

// setPressure throttles r as a backlog of pressure would, until the next maintenance.
func (r *testReplica) setPressure(pressure float64) {
	r.exemptPressure = 0
	r.throttle.mergeRate = 0
	r.throttleWrites(pressure)
}

func TestThrottledRateHalvesWithEachStepOfPressure(t *testing.T) {
	const entrySize, duration = 16 << 10, 10 * time.Second
	for pressure, expectedRate := range map[float64]float64{
		1: maxThrottledRate, 2: maxThrottledRate / 4, 3: maxThrottledRate / 16, 1000: minThrottledRate,
	} {
		var throttle writeThrottle
		throttle.setPressure(pressure, 1)
		var now, lastWriteTime time.Duration
		getTime := func() time.Duration { return now }
		writtenBytes := 0
		for ; now < duration; now += 5 * time.Millisecond {
			for ; !throttle.isExhausted(0, getTime); writtenBytes += entrySize {
				throttle.chargeBytes(entrySize, getTime)
				lastWriteTime = now
			}
			require.Less(t, now-lastWriteTime, 100*time.Millisecond, "pressure %v", pressure)
		}
		require.InEpsilon(t, expectedRate, float64(writtenBytes)/duration.Seconds(), 0.01, "pressure %v", pressure)
	}
}

func TestBacklogSlowsWritesWithoutStoppingThem(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	put := newPut("", strings.Repeat("v", 500_000))
	r.setPressure(0.9)
	r.putInOrder(0, 4, put)
	require.False(t, r.IsOverloaded())
	r.setPressure(1000)
	require.False(t, r.IsOverloaded())
	r.putInOrder(4, 4, put)
	require.True(t, r.IsOverloaded())
	readyTime := time.Duration(r.throttle.readyTime.Load())
	delay := readyTime - r.Engine.config.Platform.Monotonic()
	require.InEpsilon(t, getTransferTime(4*len(put.Value), minThrottledRate), delay, 0.01)
	require.False(t, r.throttle.isExhausted(0, func() time.Duration { return readyTime }))
}

func TestWritesOfOneKeyAreNotThrottled(t *testing.T) {
	r := newTestReplica(t)
	r.commit(newPut("k", strings.Repeat("v", 1000)))
	r.setPressure(1000)
	for range 1000 {
		r.commit(newPut("k", strings.Repeat("v", 1000)))
	}
	require.False(t, r.IsOverloaded())
}

func TestManySmallCheckpointsAreNoBacklog(t *testing.T) {
	r := newTestReplica(t)
	require.Less(t, r.getDepthPressure(lookup.TableSizes{Level0Depth: 200, Level0: 10 << 20}), 0.25)
	require.Greater(t, r.getDepthPressure(lookup.TableSizes{Level0Depth: 200, Level0: 10 << 30}), 4.0)
}

func TestBacklogFromBeforeARestartCountsOnlyInPart(t *testing.T) {
	r := newTestReplica(t)
	getRate := func(pressure float64) int64 {
		r.throttleWrites(pressure)
		return r.GetMaxWriteRate()
	}
	inheritedRate := getRate(10)
	require.Greater(t, inheritedRate, int64(maxThrottledRate/4))
	require.Less(t, getRate(11), inheritedRate/2, "its growth counts")
	require.Zero(t, getRate(0))
	require.Less(t, getRate(10), int64(maxThrottledRate/mergeRateDivisor))
}

func TestOverwrittenVersionsThrottleWritesAndEndThePauses(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize = 300, 100_000
	r := newTestReplica(t, withLargeBudget)
	r.runBackground()
	r.compactor.executor.Close() // The test makes the plans, and nothing carries them out.
	for round := range 4 {
		require.Zero(t, r.GetMaxWriteRate(), "round %d", round)
		r.putInOrder(0, keyCount, newPut("", strings.Repeat("v", valueSize)))
		r.writeCheckpoint()
		require.NoError(t, r.compactor.makePlan())
		r.runBackground()
	}
	require.NotZero(t, r.GetMaxWriteRate())
	require.GreaterOrEqual(t, r.compactor.getShare(0), 1.0)
	r.compactor.run()
	r.runBackground()
	require.Zero(t, r.GetMaxWriteRate())
	_, size := r.measureTables()
	require.Less(t, int(size), keyCount*valueSize*9/8)
}
