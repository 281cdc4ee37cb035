package scheduler

import (
	"cmp"
	"slices"
	"time"
)

const (
	// minExceededPlanRatio is the ratio of a load to the planned one that neither its error nor a backlog explains.
	minExceededPlanRatio = 1.5
	// minExceededPlanLength is the shortest history that shows such a load. A backlog arrives within less.
	minExceededPlanLength = 150 * time.Millisecond
)

// detectExceededPlans triggers another relief of each group to which a recent one has left far more load than it has
// planned. A relief comes on the rising edge of a sale, so it cannot know the final load.
func (r *round) detectExceededPlans() {
	for _, group := range r.states {
		if !r.hasExceededPlan(group, minExceededPlanLength) {
			continue
		}
		// Load that has only shifted between the pieces may be a moving hot spot, which takes longer to recognize.
		if r.hasReliefLoadRisen(group) || r.hasExceededPlan(group, 2*minExceededPlanLength) {
			group.exceedsPlan = true
			group.trigger = ReasonOverload
		}
	}
}

// hasExceededPlan reports whether group has kept falling behind for length, mostly with pieces that exceed their plan.
func (r *round) hasExceededPlan(group *groupState, length time.Duration) bool {
	windows := group.windows.getRecent(length)
	if group.forecast.backlog < r.MaxExcess.Seconds()/2 || len(windows) < minEvidenceCount ||
		windows.getDuration() < length {
		return false
	}
	for index := range windows {
		window := &windows[index]
		load, plannedLoad := r.sumPieceLoads(window)
		isFallingBehind := getUnservedLoad(window) > r.MinUtilization*window.load
		// Below the target utilization, a stall is the likelier cause.
		isFallingBehind = isFallingBehind && window.load >= r.TargetUtilization*window.capacity
		if !isFallingBehind || load <= max(minExceededPlanRatio*plannedLoad, window.load/2) {
			return false
		}
	}
	return true
}

// hasReliefLoadRisen reports whether the relief that made the heaviest piece on group has far more load on all of its
// pieces together than it has planned.
func (r *round) hasReliefLoadRisen(group *groupState) bool {
	heaviest := slices.MaxFunc(group.windows.getLatest().parts, func(a, b routePart) int {
		return cmp.Compare(a.load, b.load)
	})
	relieved := r.recentReliefs[string(heaviest.route.Start)].relieved
	if relieved.routeEvidence == nil {
		return false
	}
	var load float64
	for _, state := range r.states {
		for _, part := range state.windows.getLatest().parts {
			if relieved.Overlaps(part.route.Span) {
				load += part.load
			}
		}
	}
	return load > minExceededPlanRatio*relieved.load
}

// sumPieceLoads returns the load that window has on the pieces of recent reliefs, and their planned load.
func (r *round) sumPieceLoads(window *loadWindow) (load, plannedLoad float64) {
	for _, part := range window.parts {
		piece, isRelief := r.recentReliefs[string(part.route.Start)]
		if isRelief && r.now.Monotonic-piece.at < reliefDrainTime+maxHandoffDelay {
			load += part.load
			plannedLoad += piece.load
		}
	}
	return load, plannedLoad
}
