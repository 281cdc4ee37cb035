package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergesYieldAtTheStartOfAnOverloadAndThenForASixthOfTheTime(t *testing.T) {
	var deferral mergeDeferral
	var now time.Duration
	measureDeferredTime := func(duration time.Duration, isRequested bool) (total time.Duration) {
		for endTime := now + duration; now < endTime; now += maxPause {
			if deferral.update(now, isRequested) {
				total += maxPause
			}
		}
		return total
	}
	require.Zero(t, measureDeferredTime(time.Second, false))
	require.Equal(t, maxDeferralTime, measureDeferredTime(maxDeferralTime, true))
	require.InEpsilon(t, 10*time.Second, measureDeferredTime(time.Minute, true), 0.01)
	now += deferralRecoveryRatio*maxDeferralTime + time.Second // The compactor is idle.
	require.Equal(t, maxDeferralTime, measureDeferredTime(maxDeferralTime, true))
}

func TestMergesYieldOnlyWhileTheirBacklogAndTheDiskAllow(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	r.runBackground()
	isOverloaded := false
	r.Engine.config.IsOverloaded = func() bool { return isOverloaded }
	getShare := func(pressure float64) float64 {
		r.compactor.garbage.Store(&garbageEstimate{overwrittenSize: pressure * float64(r.Engine.config.MemoryBudget)})
		require.InDelta(t, pressure, r.getCompactionPressure(), 0.001)
		return r.compactor.getShare(minPlanShare)
	}
	require.GreaterOrEqual(t, getShare(0.7), 0.48)
	isOverloaded = true
	require.InDelta(t, minShare, getShare(0.7), 0)
	require.GreaterOrEqual(t, getShare(0.8), 0.63)
	r.isDiskLow.Store(true)
	require.InDelta(t, 1, getShare(0), 0)
}
