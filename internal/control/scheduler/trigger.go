package scheduler

import "time"

// minEvidenceCount is the number of windows that a cut needs: one to choose it, and one to validate it.
const minEvidenceCount = 2

const (
	// minTermStartLength is the shortest history that may show an overload without a baseline.
	minTermStartLength = 60 * time.Millisecond
	// heldBackMargin is how far its work must exceed what clients may have held back for the new leader.
	heldBackMargin = 1.5
)

// beginsTermOverloaded reports whether a history that is too young to show a rise is an overload, as when a sale
// opens during a failover. Its newer half must exceed the capacity, because the older one may hold a burst.
func (s *Settings) beginsTermOverloaded(group *groupEvidence) bool {
	windows := group.windows
	duration := windows.getDuration()
	if !group.followsTermChange || duration < minTermStartLength || duration >= s.TrendLength/4 {
		return false
	}
	recent := windows.getRecent(duration / 2)
	return len(recent) < len(windows) && recent.average(getLoad) >= windows.getLatest().capacity &&
		windows.accumulate(getLoad) >= heldBackMargin*group.maxHeldBackWork
}

// findTrigger returns why group needs relief, or "". The wait is in proportion to the harm: the same
// amount of excess work accumulates in 20 ms at twice the capacity, and in seconds near the watermark.
func (s *Settings) findTrigger(group *groupEvidence) Reason {
	f := &group.forecast
	latest := group.windows.getLatest()
	if len(f.episode) < minEvidenceCount || latest.load < f.level/2 {
		return ""
	}
	// Unserved work needs no estimate of the capacity, but a stall causes it too. So it counts only if the load
	// has risen, if the group keeps serving only a part of it, or if the history is too short to know.
	hasNoBaseline := group.windows.getDuration() < s.TrendLength
	// After a harmless rise that the group has served, a backlog that stops growing is a stall or a longer round trip.
	isRiseHarmless := f.hasServedLevel && f.level < s.HighWatermark*latest.capacity
	followsRise := f.isRising && (!isRiseHarmless || f.isStarved)
	hasBacklog := f.backlog >= s.MaxExcess.Seconds() && (followsRise || f.isSlow || f.isStarved && hasNoBaseline)
	isDraining := f.throughput > f.level
	hasBacklog = hasBacklog && !isDraining && f.level >= s.getTolerance()*latest.capacity
	hasExcess := f.excess >= s.MaxExcess.Seconds() && (f.isRising || f.isSustained || s.beginsTermOverloaded(group))
	// Excess that is not unserved does no harm once its burst has ended.
	hasExcess = hasExcess && f.latestLoad >= s.HighWatermark*latest.capacity && s.hasSignificantExcess(group)
	if hasBacklog || hasExcess {
		return ReasonOverload
	}
	if f.trendLength == s.TrendLength && f.level+f.slope*s.ReactionHorizon.Seconds() >= s.HighWatermark*latest.capacity {
		return ReasonRisingLoad
	}
	return ""
}
