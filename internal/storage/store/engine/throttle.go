package engine

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// maxThrottledRate is the bytes per second and core that are admitted at a pressure of 1. It is about twice what
	// compactions can sustain.
	maxThrottledRate = 64 << 20
	// The rate halves with each pressurePerHalving, so it settles at what the compactions achieve, whatever the disk.
	pressurePerHalving = 0.5
	// Whatever the pressure, the inverse of mergeRateDivisor of what merges write is admitted. That is well below what
	// they sustain, so the backlog shrinks, and an estimate that comes late cannot stop the writes.
	mergeRateDivisor = 16
	// mergeRateWeight is that of each maintenanceInterval in the mean rate of the merges.
	mergeRateWeight = 1.0 / 32
	// minThrottledRate keeps a store whose compactions fail available, until its disk is low.
	minThrottledRate = 256 << 10
	// maxThrottleDelay bounds the writes in flight, as a time at the throttled rate. It is well below the timeout of a
	// write. Only the last entry can cause a longer wait.
	maxThrottleDelay = 200 * time.Millisecond
	// throttleBurst is the unused time that later writes may use. It covers the delay with which clients retry.
	throttleBurst = 10 * time.Millisecond
)

// writeThrottle is a token bucket for the bytes that the next checkpoints will write. Times are monotonic.
type writeThrottle struct {
	// ownRate follows this store's backlog, and followerRate those of the other replicas. Each is in bytes per second,
	// and 0 while it does not limit writes.
	ownRate, followerRate atomic.Int64
	// readyTime is the time from which further writes are admitted.
	readyTime atomic.Int64

	// mergeRate is the bytes per second that merges write while they do not pause, and mergedBytes their total at the last
	// maintenance. Both belong to the background executor.
	mergeRate   float64
	mergedBytes uint64
}

// measureMerges is called at each maintenance, with the bytes that all merges have written.
func (t *writeThrottle) measureMerges(mergedBytes uint64, pressure float64) {
	if pressure >= 1 {
		t.mergeRate += mergeRateWeight * (float64(mergedBytes-t.mergedBytes)/maintenanceInterval.Seconds() - t.mergeRate)
	}
	t.mergedBytes = mergedBytes
}

// setPressure sets ownRate for the result of [Engine.getCompactionPressure].
func (t *writeThrottle) setPressure(pressure float64, coreCount int) {
	var rate float64
	if pressure >= 1 {
		rate = maxThrottledRate * float64(coreCount) * math.Exp2((1-pressure)/pressurePerHalving)
		rate = max(rate, t.mergeRate/mergeRateDivisor, minThrottledRate)
	}
	t.ownRate.Store(int64(rate))
}

// getRate returns the lower of the two rates, or 0 if writes are not limited.
func (t *writeThrottle) getRate() int64 {
	ownRate := t.ownRate.Load()
	followerRate := t.followerRate.Load()
	if ownRate == 0 || followerRate == 0 {
		return max(ownRate, followerRate)
	}
	return min(ownRate, followerRate)
}

// chargeBytes counts an entry that has written size bytes. Calls must not overlap.
//
// A follower applies entries whatever its rate. So that it can lead at once, the debt of earlier entries grows only to
// maxThrottleDelay, which is all that a leader admits.
func (t *writeThrottle) chargeBytes(size int, getTime func() time.Duration) {
	rate := t.getRate()
	if rate == 0 {
		return
	}
	now := getTime()
	readyTime := time.Duration(t.readyTime.Load())
	start := min(max(readyTime, now-throttleBurst), now+maxThrottleDelay)
	t.readyTime.Store(int64(max(readyTime, start+getTransferTime(size, rate))))
}

// isExhausted reports whether writes must wait, while admittedBytes of them have yet to apply. It never blocks.
func (t *writeThrottle) isExhausted(admittedBytes int, getTime func() time.Duration) bool {
	rate := t.getRate()
	if rate == 0 {
		return false
	}
	return getTime() < time.Duration(t.readyTime.Load()) || getTransferTime(admittedBytes, rate) > maxThrottleDelay
}

func getTransferTime(size int, bytesPerSecond int64) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(bytesPerSecond)
}

// GetMaxWriteRate returns the bytes per second that the backlog of this store permits, or 0 for no limit. It never
// blocks.
func (e *Engine) GetMaxWriteRate() int64 { return e.throttle.ownRate.Load() }

// SetFollowerWriteRate makes [Engine.ShedsWrites] also enforce bytesPerSecond, unless that is 0. It never blocks.
func (e *Engine) SetFollowerWriteRate(bytesPerSecond int64) {
	e.throttle.followerRate.Store(bytesPerSecond)
}
