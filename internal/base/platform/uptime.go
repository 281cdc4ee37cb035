package platform

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minSuspension is the change of the wall clock against the monotonic one from which the boot clock is read.
	minSuspension = 10 * time.Millisecond
	// maxReadDuration bounds the error of one reading of the boot clock.
	maxReadDuration = time.Millisecond
)

// uptimeClock avoids the system call of the boot clock. That clock differs from the monotonic one only by the
// time in suspension, and a suspension also advances the wall clock.
type uptimeClock struct {
	start         time.Time
	readBootClock func(start time.Time) time.Duration
	// wallOffset and bootOffset are those clocks minus the time since start, at the last reading.
	wallOffset, bootOffset atomic.Int64
	mutex                  sync.Mutex
}

func (c *uptimeClock) getUptime(wallTime time.Time, elapsed time.Duration) time.Duration {
	wallOffset := wallTime.UnixNano() - int64(elapsed)
	if time.Duration(wallOffset-c.wallOffset.Load()).Abs() >= minSuspension {
		c.measureBootOffset()
		c.wallOffset.Store(wallOffset)
	}
	return elapsed + time.Duration(c.bootOffset.Load())
}

func (c *uptimeClock) measureBootOffset() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		before := time.Since(c.start)
		uptime := c.readBootClock(c.start)
		if after := time.Since(c.start); after-before <= maxReadDuration {
			c.bootOffset.Store(max(c.bootOffset.Load(), int64(uptime-after)))
			return
		}
	}
}

func (s system) Uptime() time.Duration {
	now := time.Now()
	return s.uptime.getUptime(now, now.Sub(s.start))
}
