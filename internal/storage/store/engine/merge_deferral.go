package engine

import "time"

const (
	// maxDeferralTime is how long merges yield to an overload. A split has usually relieved it by then.
	maxDeferralTime = 10 * time.Second
	// deferralRecoveryRatio is the time for which they must run to yield for another unit of time.
	deferralRecoveryRatio = 5
	// maxDeferredPressure leaves them the time to catch up before writes are throttled.
	maxDeferredPressure = 0.75
)

// mergeDeferral gives clients the time of the merges during the first seconds of an overload. A lasting one needs its
// merges, so they yield for at most a sixth of the time. See journal/design/deferred-merges.md.
type mergeDeferral struct {
	// debt is the time for which they have yielded, less what they have recovered by updateTime.
	debt, updateTime time.Duration
	// wasDeferred is the result at updateTime.
	wasDeferred bool
}

// update reports whether the merges yield from now on.
func (d *mergeDeferral) update(now time.Duration, isRequested bool) (isDeferred bool) {
	elapsed := now - d.updateTime
	// A merge that yields calls again after each pause. Any further time was without one.
	var deferredTime time.Duration
	if d.wasDeferred {
		deferredTime = min(elapsed, 2*maxPause)
	}
	d.debt = max(d.debt+deferredTime-(elapsed-deferredTime)/deferralRecoveryRatio, 0)
	d.updateTime = now
	d.wasDeferred = isRequested && d.debt < maxDeferralTime
	return d.wasDeferred
}

// isDeferred reports whether the compactor should take the least share of the time, whatever its schedule.
func (c *compactor) isDeferred() bool {
	e := c.engine
	isRequested := e.config.IsOverloaded != nil && e.config.IsOverloaded() && !c.isUrgent() &&
		e.getCompactionPressure() < maxDeferredPressure
	return c.deferral.update(e.config.Platform.Monotonic(), isRequested)
}
