package scheduler

import (
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// Minor routes move to a group only if they have minMinorExcess times its load, or if their own
	// group has been shedding them for lastingOverload.
	minMinorExcess  = 1.5
	lastingOverload = 10 * time.Second
	// minMoveUtilization is the least load that is worth moving a whole route for.
	minMoveUtilization = 0.002
	// idleUtilization is the load below which a group may take a key that overloads any group.
	idleUtilization = 0.02
	// imbalanceTolerance is how much more than its source a target may have after a whole move.
	imbalanceTolerance = 0.1
)

// moveWholeRoutes moves routes, heaviest first, to the least loaded group that they fit on, until the
// source is at its goal or at minGoal. A target has a load of at most maxTargetLoad.
func (e *relief) moveWholeRoutes(routes []routeLoad, minGoal, maxTargetLoad float64) {
	if len(routes) == 0 || e.findLimit(e.source, e.share) != "" {
		return
	}
	_, level := e.assignQuotas(e.source.utilization, e.unmovableLoad, 1, maxTargetCount, nil)
	goal, limit := max(level, e.getGoal()), max(level+minPieceUtilization, e.settings.HighWatermark-minGain)
	if e.trend > 0 {
		goal, limit = level, 1.15*level
	}
	goal, limit = max(goal, minGoal), min(limit, e.settings.TargetCeiling)
	targets := slices.DeleteFunc(e.listTargets(), func(target *groupState) bool { return target.getOccupancy()*target.effectiveCapacity > maxTargetLoad })
	for _, route := range routes {
		load := route.load / e.source.effectiveCapacity
		if len(targets) == 0 || e.source.utilization <= goal || load < minMoveUtilization || e.findLimit(e.source, e.share) != "" {
			return
		}
		if _, isDecided := e.outcomes[route.ID]; isDecided {
			continue
		}
		target := targets[0]
		after := target.getOccupancy() + load*e.getSlowdown(e.source, target)
		fits := after <= limit && after <= max(e.source.utilization-load, level)+imbalanceTolerance && after <= e.source.utilization-minGain
		if isSingleKey(route.Span) {
			latest := e.source.getLatest()
			otherLoad := (latest.load - latest.findPart(route.routeEvidence).load) / e.source.effectiveCapacity
			fits = e.canTakeKey(target, load, min(otherLoad, e.source.utilization-load))
		} else if fits && load >= minHotKeyUtilization {
			fits = len(e.findMaterialKeys(e.source, e.windows, route)) == 0
		}
		if !fits || e.findReliefObstacle(route) != "" {
			continue
		}
		if e.now.Monotonic < e.moveBackoffs[route.ID].endsAt {
			e.leave(route, SkipCooldown)
			continue
		}
		e.extendMoveBackoff(route.ID)
		e.outcomes[route.ID] = ""
		e.addChange(e.source, Change{
			Action: ActionMove, Replaced: []keyspace.Route{e.getCurrent(route.ID)},
			Pieces: []Piece{{Span: route.Span, Group: target.id, Load: route.load}}, Rationale: e.describe(route),
		})
		if targets = targets[1:]; e.hasRoom(target) {
			index, _ := slices.BinarySearchFunc(targets, target, compareOccupancy)
			targets = slices.Insert(targets, index, target)
		}
	}
}

// canTakeKey reports whether one key is better off on target than beside the source's otherLoad. A
// key that no group can carry goes only to an idle group, where it harms no other.
func (e *relief) canTakeKey(target *groupState, keyLoad, otherLoad float64) bool {
	after := target.getOccupancy() + keyLoad*e.getSlowdown(e.source, target)
	return after <= keyLoad+otherLoad-minPieceUtilization-imbalanceTolerance*otherLoad && (after <= e.settings.TargetCeiling || target.getOccupancy() <= idleUtilization && !e.isStorm)
}

// moveMinorRoutes moves minor routes only if they are an overload by themselves, and one that the
// targets do not share. Otherwise each move would give next to nothing, and spend the budget that
// the cause needs.
func (e *relief) moveMinorRoutes(routes []routeLoad) {
	var load float64
	for _, route := range routes {
		load += route.load
	}
	source, now := e.source, e.now.Monotonic
	if e.findLimit(source, e.share) != "" {
		return
	}
	if latest := source.getLatest(); load < 0.8*(latest.load+latest.leavingLoad) {
		source.majorLoadAt = now
	}
	maxTargetLoad := load / minMinorExcess
	if now-source.shedAt <= shedPenalty && now-max(source.shedSince, source.majorLoadAt) >= lastingOverload {
		maxTargetLoad = math.Inf(1) // The group is slower than the others.
	}
	if utilization := load / source.effectiveCapacity; utilization+e.trend*e.settings.ReactionHorizon.Seconds() > e.settings.HighWatermark-minGain {
		e.moveWholeRoutes(routes, source.utilization-utilization+e.getGoal(), maxTargetLoad)
	}
}
