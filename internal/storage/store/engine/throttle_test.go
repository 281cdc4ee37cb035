package engine

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxTestPressure is far beyond the pressure at which the rate reaches minThrottledRate.
const maxTestPressure = 1000

// A new expiry takes a few bytes of the log, but the next checkpoint writes the whole record.
func TestSmallEntriesThatRewriteLargeRecordsAreThrottled(t *testing.T) {
	const keyCount = 10
	r := newTestReplica(t, withLargeBudget)
	r.putInOrder(0, keyCount, newPut("", strings.Repeat("v", 100_000)))
	r.writeCheckpoint()
	r.setPressure(maxTestPressure)
	r.putInOrder(0, keyCount, withExpiry(wire.Operation{Opcode: wire.OpExpire}, time.Hour))
	require.True(t, r.IsOverloaded())
}

// The leader admits the writes that arrive before the first of them applies, so a burst is the normal case.
func TestThrottleLimitsTheRateOfBursts(t *testing.T) {
	const burstBytes, duration = 4 << 20, time.Minute
	for _, entryBytes := range []int{16 << 10, 512 << 10, burstBytes} {
		var throttle writeThrottle
		throttle.setPressure(maxTestPressure, 1)
		var now time.Duration
		getTime := func() time.Duration { return now }
		writtenBytes := 0
		for ; now < duration; now += 5 * time.Millisecond {
			admittedBytes := 0
			for admittedBytes < burstBytes && !throttle.isExhausted(admittedBytes, getTime) {
				admittedBytes += entryBytes
			}
			for range admittedBytes / entryBytes {
				throttle.chargeBytes(entryBytes, getTime)
			}
			writtenBytes += admittedBytes
		}
		require.InEpsilon(t, minThrottledRate, float64(writtenBytes)/duration.Seconds(), 0.1, "entries of %d", entryBytes)
	}
}

func TestFollowerInheritsLittleDebtWhenItLeads(t *testing.T) {
	const entryBytes = 16 << 10
	var throttle writeThrottle
	throttle.setPressure(maxTestPressure, 1)
	for range 1000 {
		throttle.chargeBytes(entryBytes, func() time.Duration { return 0 })
	}
	readyTime := maxThrottleDelay + getTransferTime(entryBytes, minThrottledRate)
	require.False(t, throttle.isExhausted(0, func() time.Duration { return readyTime }))
}

func TestRateOfTheFollowersThrottlesALeaderWithoutBacklog(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	r.SetFollowerWriteRate(1 << 20)
	require.True(t, r.ShedsWrites(1<<20))
	r.putInOrder(0, 1, newPut("", strings.Repeat("v", 500_000)))
	require.True(t, r.IsOverloaded())
	require.Zero(t, r.GetMaxWriteRate(), "a leader that steps down must not report the rate as its own")
	r.world.RunFor(time.Second / 2)
	require.False(t, r.IsOverloaded())
}

func TestRateFollowsTheMergesUnderAnyPressure(t *testing.T) {
	var throttle writeThrottle
	var mergedBytes uint64
	for _, mergeRate := range []float64{160 << 20, 16 << 20, 0} {
		for range 2 * time.Minute / maintenanceInterval {
			mergedBytes += uint64(mergeRate * maintenanceInterval.Seconds())
			throttle.measureMerges(mergedBytes, maxTestPressure)
			throttle.setPressure(maxTestPressure, 1)
		}
		require.InEpsilon(t, max(mergeRate/mergeRateDivisor, minThrottledRate), throttle.getRate(), 0.01)
	}
}
