package scheduler

import (
	"cmp"
	"slices"
)

// maxTargetCount is the most targets that one redirect can list.
const maxTargetCount = 128

// target is a group that may receive load from a relief's source.
type target struct {
	*groupState
	// speed is the target's nominal capacity relative to the source's, and at most 1: the source's may be low
	// because of operations that would be as expensive here. It is lower still if the target's cores are slow.
	speed float64
	// hasSimilarLoad is true if the target's load may be as expensive as the source's.
	hasSimilarLoad bool
}

// quota is the load that a target should receive.
type quota struct {
	target
	load float64
}

// selectTargets sets p.targets, best first, for movable load. isRising is true if that load is new on the source.
func (p *reliefPlanner) selectTargets(movable float64, isRising bool) {
	p.targets = nil
	f := &p.source.forecast
	for _, state := range p.states {
		sharesRise := state.forecast.getRise()*p.RiseContrast > f.getRise()
		// No move helps against a rise that the target has too.
		if state == p.source || p.findExclusion(state) != "" || sharesRise && p.reason == ReasonRisingLoad {
			continue
		}
		if slices.Contains(p.oldHolders, state.id) {
			continue
		}
		// An estimate that no congestion has tested may be far too high. Only a group that serves more than the
		// source's capacity has shown that it is faster. The source's throughput may be that of a stall.
		isFaster := state.forecast.throughput > (1+2*p.getTolerance())*p.source.capacity
		next := target{
			groupState: state, speed: min(1, state.nominalCapacity/p.source.nominalCapacity) * (1 - state.lagBehindMedian),
			hasSimilarLoad: (sharesRise || !isRising) && !isFaster && p.isCongested(p.source),
		}
		if p.canReceiveLoad(next) && !p.isFilledByBurst(next, sharesRise) && p.isCertainlyEmptier(next) {
			p.targets = append(p.targets, next)
		}
	}
	p.countPins()
	slices.SortStableFunc(p.targets, p.compareTargets)
	healthy := slices.DeleteFunc(slices.Clone(p.targets), func(next target) bool { return next.IsDegraded })
	if len(healthy) > 0 && p.findLevel(healthy, movable, 0) <= p.HighWatermark {
		p.targets = healthy
	}
}

// isFilledByBurst reports whether a rise has overloaded next or taken it above the target utilization, and may still be
// a short burst. Cuts for the little capacity that is left would follow every such burst, and serve none.
func (p *reliefPlanner) isFilledByBurst(next target, sharesRise bool) bool {
	isRecent := p.now.Monotonic-p.source.overloadedSince < p.TrendLength/2
	// A relief removes the rise from the history, together with the replaced routes.
	wasOverloaded := p.now.Monotonic-next.overloadedAt < p.TrendLength/2
	hasRisen := sharesRise && next.forecast.getRise() > p.getTolerance()*next.capacity
	return isRecent && (wasOverloaded || hasRisen && p.getOccupancy(next) > p.TargetUtilization)
}

func (p *reliefPlanner) compareTargets(a, b target) int {
	return p.compareGroups(a.groupState, b.groupState, true)
}

func (p *reliefPlanner) canReceiveLoad(next target) bool {
	return next.incomingCount < p.getMaxTargetHandoffs() && p.getOccupancy(next) < p.HighWatermark
}

// getMaxTargetHandoffs returns the limit of a target's unfinished handoffs. In a flood, all groups together may
// receive as many as the source may start, so that a small cluster can relieve it too. Slow moves of other
// routes can take at most half of that limit.
func (p *reliefPlanner) getMaxTargetHandoffs() int {
	if !p.isFlooded() {
		return p.MaxHandoffs
	}
	return min(max(2*p.MaxHandoffs, maxOverloadHandoffs/len(p.states)), maxTargetCount/2)
}

func (p *reliefPlanner) findBestTarget() (best target, found bool) {
	for _, next := range p.targets {
		if p.canReceiveLoad(next) && (!found || p.compareTargets(next, best) < 0) {
			best = next
			found = true
		}
	}
	return best, found
}

// explainLackOfTargets returns why the source's load stays although it could move.
func (p *reliefPlanner) explainLackOfTargets() Reason {
	if _, found := p.findBestTarget(); found {
		return cmp.Or(p.findLimit(p.source), SkipNoGain)
	}
	reason := SkipNoTarget
	for _, state := range p.states {
		if state == p.source || p.findExclusion(state) != "" || state.getUtilization() >= p.HighWatermark {
			continue
		}
		if state.incomingCount >= p.getMaxTargetHandoffs() {
			return SkipHandoffLimit
		}
		reason = SkipNoGain
	}
	return reason
}

// getOccupancy returns the target's utilization, with the load that has not left it yet and its own trend.
func (p *reliefPlanner) getOccupancy(next target) float64 {
	// The level lags behind a burst that has just begun.
	lag := max(0, next.forecast.latestLoad-next.forecast.level)
	load := next.load + lag + next.windows.getLatest().leavingLoad + p.projectGrowth(&next.forecast)
	occupancy := load / max(next.capacity, min(p.optimism*next.capacity, p.getFullLoad(next.groupState)))
	if next.hasSimilarLoad {
		occupancy = max(occupancy, load/p.capacity/p.optimism)
	}
	return occupancy
}

// getSpareLoad returns the most load that can bring the target to utilization.
func (p *reliefPlanner) getSpareLoad(next target, utilization float64) float64 {
	return (utilization - p.getOccupancy(next)) * p.getFullLoad(next.groupState)
}

// getFullLoad returns the most that group may be able to serve of the source's operations.
func (p *reliefPlanner) getFullLoad(group *groupState) float64 {
	return p.optimism * p.source.capacity * group.nominalCapacity / p.source.nominalCapacity
}

// transfer counts load as moved from the source to next.
func (p *reliefPlanner) transfer(next target, load float64) {
	p.source.load -= load
	next.load += load
}

// findLevel returns the utilization at which the source and targets share the source's load, of which
// movable can leave and grows by extra.
func (p *reliefPlanner) findLevel(targets []target, movable, extra float64) float64 {
	unit := p.capacity * p.optimism
	floor := (p.source.load - movable) / unit
	volume := (movable + extra) / unit
	width := 0.0
	for _, next := range targets {
		volume += next.speed * p.getOccupancy(next)
		width += next.speed
	}
	if level := (volume + floor) / (width + 1); level >= floor || width == 0 {
		return level
	}
	return volume / width
}

// assignQuotas selects the fewest targets, up to limit, that bring movable and its extra down to the goal, and
// divides movable so that they and the source are level. It returns nil if that gains too little.
func (p *reliefPlanner) assignQuotas(movable, extra float64, limit int) []quota {
	// A level beyond the high watermark that only the extra causes is a guess, and would hide the differences
	// between the targets.
	findLevel := func(targets []target) float64 {
		return max(p.findLevel(targets, movable, 0), min(p.findLevel(targets, movable, extra), p.HighWatermark))
	}
	candidates := slices.DeleteFunc(slices.Clone(p.targets), func(next target) bool { return !p.canReceiveLoad(next) })
	slices.SortStableFunc(candidates, p.compareTargets)
	var selected []target
	for _, next := range candidates {
		if len(selected) >= min(limit, maxTargetCount) || len(selected) > 0 && findLevel(selected) <= p.goal {
			break
		}
		if extended := append(slices.Clip(selected), next); findLevel(extended) > p.getOccupancy(next)+p.MinUtilization/2 {
			selected = extended
		}
	}
	level := findLevel(selected)
	unit := p.capacity * p.optimism
	total := max(0, level-(p.source.load-movable)/unit)
	carriable := max(0, p.getFullLoad(p.source)-(p.source.load-movable))
	quotas := make([]quota, len(selected))
	for index, next := range selected {
		quotas[index] = quota{target: next, load: next.speed * max(0, level-p.getOccupancy(next))}
		total += quotas[index].load
		carriable += p.getSpareLoad(next, 1)
	}
	var moved float64
	for index := range quotas {
		next := &quotas[index]
		next.load *= movable / total
		if movable > carriable { // The excess stays on the source, so that it hurts no other group.
			next.load = min(next.load, p.getSpareLoad(next.target, p.HighWatermark))
		}
		moved += next.load
	}
	if !(moved*(movable+extra)/movable >= p.MinUtilization*unit) {
		return nil
	}
	return quotas
}
