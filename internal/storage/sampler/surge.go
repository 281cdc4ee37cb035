package sampler

import (
	"math"
	"time"
)

const (
	// A surge lasts while the cost beyond surgeFactor times the average load would take surgeWork to serve.
	surgeFactor = 1.5
	surgeWork   = SurgeWindow / 2
	// averageDecay is the time constant of that average, so a step's surge lasts about as long.
	averageDecay = 200 * time.Millisecond
	// warmTail is how long a group stays warm after a surge, which may be the start of a ramp.
	warmTail = 2 * time.Second
)

// surgeDetector notices a sudden rise of the load. It sums costs instead of comparing rates, so that the
// bursts in which clients send a steady load are no surge.
type surgeDetector struct {
	average float64
	// surplus is the cost beyond surgeFactor times the average. It is at most twice what starts a surge.
	surplus  float64
	isActive bool
	// No surge starts before mutedUntil.
	mutedUntil, warmUntil time.Duration
}

// observe counts the cost of the interval that ends at now. isExpected is true if a rise is no news.
func (d *surgeDetector) observe(now, elapsed time.Duration, cost, capacity float64, isExpected bool) {
	if elapsed <= 0 {
		return
	}
	threshold := surgeWork.Seconds() * capacity
	d.surplus = min(max(d.surplus+cost-surgeFactor*d.average*elapsed.Seconds(), 0), 2*threshold)
	d.average += (cost/elapsed.Seconds() - d.average) * -math.Expm1(-elapsed.Seconds()/averageDecay.Seconds())
	if isExpected {
		d.mutedUntil = now + 2*averageDecay
	}
	if d.surplus >= threshold {
		d.warmUntil = now + warmTail
	}
	d.isActive = d.surplus >= threshold && now >= d.mutedUntil
}

// getRequestCost returns the cost that must arrive before another observation can show a surge.
func (d *surgeDetector) getRequestCost(capacity float64) float64 {
	if d.isActive {
		return 0
	}
	return surgeWork.Seconds()*capacity + surgeFactor*d.average*SurgeWindow.Seconds()
}
