package sampler

import (
	"math"
	"time"
)

const (
	// A surge lasts while the cost beyond surgeFactor times the average load would take surgeWork to serve.
	surgeFactor = 1.5
	surgeWork   = SurgeWindow / 2
	// Every short window is a report, so a surge has them only from surgeUtilization on. Otherwise a background
	// that rises on hundreds of groups at once would overload the catalog's leader.
	surgeUtilization = 0.3
	// averageDecay is the time constant of that average, so a step's surge lasts about as long.
	averageDecay = 200 * time.Millisecond
	// A load climbs while that average is climbFactor times the one with the time constant slowDecay.
	climbFactor = 1.15
	slowDecay   = time.Second
)

// surgeDetector notices a sudden rise of the load. It sums costs instead of comparing rates, so that the
// bursts in which clients send a steady load are no surge.
type surgeDetector struct {
	average, slowAverage float64
	// surplus is the cost beyond surgeFactor times the average. It is at most twice what starts a surge.
	surplus  float64
	isActive bool
	// No surge starts before mutedUntil.
	mutedUntil time.Duration
	// Until extendedUntil, a surge lasts whatever the average.
	extendedUntil time.Duration
}

// observe counts the cost of the interval that ends at now. isExpected is true if a rise is no news.
func (d *surgeDetector) observe(now, elapsed time.Duration, cost, capacity float64, isExpected bool) {
	if elapsed <= 0 {
		return
	}
	threshold := surgeWork.Seconds() * capacity
	// The interval in which a surge begins is mostly the time before it, so its mean load says nothing.
	isHigh := d.surplus < threshold || cost >= surgeUtilization*capacity*elapsed.Seconds()
	d.surplus = min(max(d.surplus+cost-surgeFactor*d.average*elapsed.Seconds(), 0), 2*threshold)
	d.average += (cost/elapsed.Seconds() - d.average) * -math.Expm1(-elapsed.Seconds()/averageDecay.Seconds())
	d.slowAverage += (cost/elapsed.Seconds() - d.slowAverage) * -math.Expm1(-elapsed.Seconds()/slowDecay.Seconds())
	if isExpected {
		d.mutedUntil = now + 2*averageDecay
	}
	d.isActive = (d.surplus >= threshold || now < d.extendedUntil) && now >= d.mutedUntil && isHigh
}

// extendSurge gives a new scheduler short windows of a surge, or of an overload, that began before its term.
func (d *surgeDetector) extendSurge(now time.Duration, capacity float64) {
	isClimbingFast := d.isClimbing(capacity) && d.average >= warmUtilization*capacity
	if d.isActive || isClimbingFast || d.average >= capacity {
		d.extendedUntil = now + averageDecay
	}
}

// isClimbing reports whether the load may be a ramp that will need relief.
func (d *surgeDetector) isClimbing(capacity float64) bool {
	return d.average >= max(climbFactor*d.slowAverage, surgeUtilization/3*capacity)
}

// getRequestCost returns the cost that must arrive before another observation can show a surge.
func (d *surgeDetector) getRequestCost(capacity float64) float64 {
	if d.isActive {
		return 0
	}
	return surgeWork.Seconds()*capacity + surgeFactor*d.average*SurgeWindow.Seconds()
}
