package engine

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// maxThrottledRate is the bytes per second and core that are admitted at a pressure of 1. It is several times what
	// compactions can sustain.
	maxThrottledRate = 128 << 20
	// The rate halves with each pressurePerHalving, so it settles at what the compactions achieve, whatever the disk.
	pressurePerHalving = 1.0 / 3
	// minThrottledRate keeps a store whose compactions fail available, until its disk is low.
	minThrottledRate = 256 << 10
	// maxThrottleDelay bounds the wait after a large entry, well below the timeout of a write.
	maxThrottleDelay = 200 * time.Millisecond
	// throttleBurst is the unused time that later writes may use. It covers the delay with which clients retry.
	throttleBurst = 10 * time.Millisecond
)

// writeThrottle is a token bucket for the bytes that the next checkpoints will write. Times are monotonic.
type writeThrottle struct {
	// bytesPerSecond is 0 while writes are not limited.
	bytesPerSecond atomic.Int64
	// readyTime is the time from which further writes are admitted.
	readyTime atomic.Int64
}

// setPressure sets the rate for the result of [Engine.getCompactionPressure].
func (t *writeThrottle) setPressure(pressure float64, coreCount int) {
	var rate float64
	if pressure >= 1 {
		rate = max(maxThrottledRate*float64(coreCount)*math.Exp2((1-pressure)/pressurePerHalving), minThrottledRate)
	}
	t.bytesPerSecond.Store(int64(rate))
}

// chargeBytes counts size written bytes. Calls must not overlap.
func (t *writeThrottle) chargeBytes(size int, getTime func() time.Duration) {
	rate := t.bytesPerSecond.Load()
	if rate == 0 {
		return
	}
	now := getTime()
	start := max(time.Duration(t.readyTime.Load()), now-throttleBurst)
	t.readyTime.Store(int64(min(start+time.Duration(size)*time.Second/time.Duration(rate), now+maxThrottleDelay)))
}

// isExhausted reports whether writes must wait. It never blocks.
func (t *writeThrottle) isExhausted(getTime func() time.Duration) bool {
	return t.bytesPerSecond.Load() != 0 && getTime() < time.Duration(t.readyTime.Load())
}
