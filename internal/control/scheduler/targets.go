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
	// because of operations that would be as expensive here.
	speed float64
	// hasSimilarLoad is true if the target's load may be as expensive as the source's.
	hasSimilarLoad bool
}

// quota is the load that a target should receive.
type quota struct {
	target
	load float64
}

// selectTargets sets e.targets, best first, for movable load. isRising is true if that load is new on the source.
func (e *relief) selectTargets(movable float64, isRising bool) {
	e.targets = nil
	f := &e.source.forecast
	for _, state := range e.states {
		sharesRise := state.forecast.getRise()*e.RiseContrast > f.getRise()
		// No move helps against a rise that the target has too.
		if state == e.source || e.findExclusion(state) != "" || sharesRise && e.reason == ReasonRisingLoad {
			continue
		}
		// An estimate that no congestion has tested may be far too high. Only a group that serves more than the
		// source's capacity has shown that it is faster. The source's throughput may be that of a stall.
		isFaster := state.forecast.throughput > (1+2*e.getTolerance())*e.source.capacity
		next := target{
			groupState: state, speed: min(1, state.nominalCapacity/e.source.nominalCapacity),
			hasSimilarLoad: (sharesRise || !isRising) && !isFaster && e.isCongested(e.source),
		}
		if e.hasRoom(next) {
			e.targets = append(e.targets, next)
		}
	}
	e.countPins()
	slices.SortStableFunc(e.targets, e.compareTargets)
	healthy := slices.DeleteFunc(slices.Clone(e.targets), func(next target) bool { return next.IsDegraded })
	if len(healthy) > 0 && e.findLevel(healthy, movable, 0) <= e.HighWatermark {
		e.targets = healthy
	}
}

func (e *relief) compareTargets(a, b target) int {
	return e.compareGroups(a.groupState, b.groupState, true)
}

func (e *relief) hasRoom(next target) bool {
	return next.incomingCount < e.MaxHandoffs && e.getOccupancy(next) < e.HighWatermark
}

func (e *relief) findBestTarget() (best target, found bool) {
	for _, next := range e.targets {
		if e.hasRoom(next) && (!found || e.compareTargets(next, best) < 0) {
			best = next
			found = true
		}
	}
	return best, found
}

// explainLackOfTargets returns why the source's load stays although it could move.
func (e *relief) explainLackOfTargets() Reason {
	if _, found := e.findBestTarget(); found {
		return cmp.Or(e.findLimit(e.source), SkipNoGain)
	}
	reason := SkipNoTarget
	for _, state := range e.states {
		if state == e.source || e.findExclusion(state) != "" || state.getUtilization() >= e.HighWatermark {
			continue
		}
		if state.incomingCount >= e.MaxHandoffs {
			return SkipHandoffLimit
		}
		reason = SkipNoGain
	}
	return reason
}

// getOccupancy returns the target's utilization, with the load that has not left it yet and its own trend.
func (e *relief) getOccupancy(next target) float64 {
	load := next.load + next.windows.getLatest().leavingLoad
	if next.forecast.trendLength == e.TrendLength {
		load += next.forecast.slope * e.ReactionHorizon.Seconds()
	}
	occupancy := load / max(next.capacity, min(e.optimism*next.capacity, e.getFullLoad(next.groupState)))
	if next.hasSimilarLoad {
		occupancy = max(occupancy, load/e.capacity/e.optimism)
	}
	return occupancy
}

// getRoom returns the most load that can bring the target to utilization.
func (e *relief) getRoom(next target, utilization float64) float64 {
	return (utilization - e.getOccupancy(next)) * e.getFullLoad(next.groupState)
}

// getFullLoad returns the most that group may be able to serve of the source's operations.
func (e *relief) getFullLoad(group *groupState) float64 {
	return e.optimism * e.source.capacity * group.nominalCapacity / e.source.nominalCapacity
}

// transfer counts load as moved from the source to next.
func (e *relief) transfer(next target, load float64) {
	e.source.load -= load
	next.load += load
}

// findLevel returns the utilization at which the source and targets share the source's load, of which
// movable can leave and grows by extra.
func (e *relief) findLevel(targets []target, movable, extra float64) float64 {
	unit := e.capacity * e.optimism
	floor := (e.source.load - movable) / unit
	volume := (movable + extra) / unit
	width := 0.0
	for _, next := range targets {
		volume += next.speed * e.getOccupancy(next)
		width += next.speed
	}
	if level := (volume + floor) / (width + 1); level >= floor || width == 0 {
		return level
	}
	return volume / width
}

// assignQuotas selects the fewest targets, up to limit, that bring movable and its extra down to the goal, and
// divides movable so that they and the source are level. It returns nil if that gains too little.
func (e *relief) assignQuotas(movable, extra float64, limit int) []quota {
	// A level beyond the high watermark that only the extra causes is a guess, and would hide the differences
	// between the targets.
	findLevel := func(targets []target) float64 {
		return max(e.findLevel(targets, movable, 0), min(e.findLevel(targets, movable, extra), e.HighWatermark))
	}
	candidates := slices.DeleteFunc(slices.Clone(e.targets), func(next target) bool { return !e.hasRoom(next) })
	slices.SortStableFunc(candidates, e.compareTargets)
	var selected []target
	for _, next := range candidates {
		if len(selected) >= min(limit, maxTargetCount) || len(selected) > 0 && findLevel(selected) <= e.goal {
			break
		}
		if extended := append(slices.Clip(selected), next); findLevel(extended) > e.getOccupancy(next)+e.MinUtilization/2 {
			selected = extended
		}
	}
	level := findLevel(selected)
	unit := e.capacity * e.optimism
	total := max(0, level-(e.source.load-movable)/unit)
	carriable := max(0, e.getFullLoad(e.source)-(e.source.load-movable))
	quotas := make([]quota, len(selected))
	for index, next := range selected {
		quotas[index] = quota{target: next, load: next.speed * max(0, level-e.getOccupancy(next))}
		total += quotas[index].load
		carriable += e.getRoom(next, 1)
	}
	var moved float64
	for index := range quotas {
		next := &quotas[index]
		next.load *= movable / total
		if movable > carriable { // The excess stays on the source, so that it hurts no other group.
			next.load = min(next.load, e.getRoom(next.target, e.HighWatermark))
		}
		moved += next.load
	}
	if !(moved*(movable+extra)/movable >= e.MinUtilization*unit) {
		return nil
	}
	return quotas
}
