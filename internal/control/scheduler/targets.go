package scheduler

import (
	"cmp"
	"slices"
)

const (
	// minGain is the least fall of a saturated source's utilization that is worth a cut, and the least
	// room that makes a group a target.
	minGain = 0.05
	// maxTargetCount is the most targets that one redirect can list.
	maxTargetCount = 128
)

// quota is the load that a target should receive.
type quota struct {
	target *groupState
	load   float64
}

// getSlowdown returns how much more of target's capacity than of source's a load takes. It is never
// below 1, because the source's low capacity may be due to load that costs more than it seems to.
// For the same reason, a target's extrapolation from other load says nothing about this one.
func (r *round) getSlowdown(source, target *groupState) float64 {
	if ratio := source.effectiveCapacity / target.effectiveCapacity; ratio > 1.1 && target.isCapacityObserved {
		return ratio
	}
	return 1
}

// getOccupancy returns the projected utilization, with the load that has not left yet.
func (g *groupState) getOccupancy() float64 {
	return g.utilization + g.getLatest().leavingLoad/g.effectiveCapacity
}

// hasRoom reports whether target may receive load from the source, whose trend it must not share.
func (e *relief) hasRoom(target *groupState) bool {
	limit := e.settings.TargetCeiling - minGain
	if e.isStorm {
		limit = e.settings.HighWatermark - minGain
	}
	return target != e.source && e.canReceive(target, e.share) && target.getOccupancy() <= limit &&
		(e.trend == 0 || target.getRise() < e.toLoad(e.trend)/2)
}

// listTargets returns the groups that have room, least loaded first.
func (e *relief) listTargets() []*groupState {
	var targets []*groupState
	for _, state := range e.states {
		if e.hasRoom(state) {
			targets = append(targets, state)
		}
	}
	slices.SortStableFunc(targets, compareOccupancy)
	return targets
}

func compareOccupancy(a, b *groupState) int { return cmp.Compare(a.getOccupancy(), b.getOccupancy()) }

func (e *relief) getGoal() float64 {
	if e.isStorm {
		return e.settings.HighWatermark - imbalanceTolerance
	}
	return e.settings.TargetUtilization
}

// fillLevel returns the utilization at which the source and targets share the source's load, if the
// source keeps at least floor.
func (e *relief) fillLevel(targets []*groupState, load, floor float64) float64 {
	var occupied, size float64
	for _, target := range targets {
		slowdown := e.getSlowdown(e.source, target)
		occupied, size = occupied+target.getOccupancy()/slowdown, size+1/slowdown
	}
	if level := (load + occupied) / (size + 1); level >= floor || size == 0 {
		return level
	}
	return (load - floor + occupied) / size
}

// assignQuotas picks the fewest targets, from minCount to limit, that bring the expected demand down to the
// goal. It divides the current load so that they are level at that demand, and returns the
// level that the current load would have.
func (e *relief) assignQuotas(load, floor float64, minCount, limit int, excluded []*groupState) (quotas []quota, currentLevel float64) {
	targets := slices.DeleteFunc(e.listTargets(), func(target *groupState) bool { return slices.Contains(excluded, target) })
	if e.settings.Naive.HalveOnce {
		limit = min(limit, 1)
	}
	// Demand beyond the high watermark is a guess that would only hide the differences between targets.
	getLevel := func(count int) float64 {
		return max(e.fillLevel(targets[:count], load, floor), min(e.fillLevel(targets[:count], load+e.extraDemand, floor), e.settings.HighWatermark))
	}
	count := 0
	for ; count < min(len(targets), limit, maxTargetCount); count++ {
		// On a busy cluster, a target fills half of its room below the high watermark.
		occupancy := targets[count].getOccupancy()
		goal := max(e.getGoal(), min((occupancy+e.settings.HighWatermark)/2, e.settings.HighWatermark-imbalanceTolerance))
		if count >= minCount && e.fillLevel(targets[:count], load+e.extraDemand, floor) <= goal || occupancy+minPieceUtilization >= getLevel(count+1) {
			break
		}
	}
	level := getLevel(count)
	demand := max(0, level-floor)
	for _, target := range targets[:count] {
		demand += (level - target.getOccupancy()) / e.getSlowdown(e.source, target)
	}
	scale := 1.0
	if demand > load-floor && load > floor {
		scale = (load - floor) / demand
	}
	for _, target := range targets[:count] {
		room := min(level, e.settings.TargetCeiling) - target.getOccupancy()
		quotas = append(quotas, quota{target: target, load: scale * room / e.getSlowdown(e.source, target)})
	}
	return quotas, e.fillLevel(targets[:count], load, floor)
}
