package scheduler

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// relief plans the changes for one overloaded group.
type relief struct {
	*round
	demand
	source *groupState
	reason Reason
	// detail describes the source before its relief.
	detail string
	// targets are the groups that may receive the routes under consideration.
	targets []target
	// outcomes holds "" for a route that changes, and otherwise the reason why it does not.
	outcomes  map[keyspace.RouteID]Reason
	hasChange bool
}

func (r *round) newRelief(source *groupState, reason Reason) *relief {
	e := &relief{
		round: r, demand: r.sizeDemand(source), source: source, reason: reason, outcomes: map[keyspace.RouteID]Reason{},
		detail: fmt.Sprintf("group %d is at %.0f%% of its capacity of %.0f/s",
			source.id, 100*source.getUtilization(), source.capacity),
	}
	f := &source.forecast
	if e.capacity < source.capacity {
		e.detail += fmt.Sprintf(", and serves only %.0f%% of its load", 100*max(0, f.throughput)/f.level)
	}
	if f.slope > 0 {
		e.detail += fmt.Sprintf(", rising by %.0f%% a second", 100*f.slope/source.capacity)
	}
	return e
}

// run changes the routes whose load has risen. The others change only for an overload that remains and lasts.
func (e *relief) run() {
	routes := e.source.listRouteLoads()
	rising, steady := e.selectCauses(routes)
	e.relieve(rising, true)
	f := &e.source.forecast
	if e.reason == ReasonOverload && (f.isSustained || !f.isRising) && e.source.load >= e.HighWatermark*e.capacity {
		e.relieve(steady, false)
	}
	for index, route := range routes {
		reason, isDecided := e.outcomes[route.ID]
		if isDecided && reason == "" || index > 0 && route.load < e.MinUtilization*f.level {
			continue
		}
		if !isDecided && e.hasChange {
			reason = SkipRelievedByOthers
		}
		e.addSkip(e.source, route, cmp.Or(reason, e.findLimit(e.source), SkipNoGain))
	}
}

// relieve moves those of routes that fit on a target, and cuts the heaviest others if that is not enough.
func (e *relief) relieve(routes []routeLoad, isRising bool) {
	var movable routeLoad // The sum of routes.
	routes = slices.DeleteFunc(routes, func(route routeLoad) bool {
		obstacle := e.findReliefObstacle(route)
		if obstacle != "" {
			e.outcomes[route.ID] = obstacle
			return true
		}
		movable.load += route.load
		movable.extra += route.extra
		return false
	})
	if len(routes) == 0 {
		return
	}
	e.selectTargets(movable.load, isRising)
	goal := max(e.goal, e.findLevel(e.targets, movable.load, movable.extra))
	expected := e.source.load + movable.extra
	routes = slices.DeleteFunc(routes, func(route routeLoad) bool {
		// A move that overshoots the goal by more than it gains would take the room that other groups need.
		isNeeded := expected-(route.load+route.extra)/2 > goal*e.capacity
		if !isNeeded || !e.moveIfFitting(route, expected, goal*(1+2*e.getTolerance())) {
			return false
		}
		expected -= route.load + route.extra
		return true
	})
	if e.hasChange && expected < max(goal+e.MinUtilization, e.HighWatermark-e.MinUtilization)*e.capacity {
		return
	}
	e.cutRoutes(slices.DeleteFunc(slices.Clone(routes), e.isMinor))
	for _, route := range routes {
		if _, isDecided := e.outcomes[route.ID]; !isDecided && e.source.load >= e.HighWatermark*e.capacity {
			e.outcomes[route.ID] = e.explainLackOfTargets()
		}
	}
}

// findReliefObstacle returns why route cannot change now, or "". A move costs in proportion to its bytes,
// so it waits until the overload has cost the route as much.
func (e *relief) findReliefObstacle(route routeLoad) Reason {
	if obstacle := e.findObstacle(e.source, route.routeEvidence); obstacle != "" {
		return obstacle
	}
	if e.reason != ReasonOverload && e.getCooldown(route.ID) > 0 {
		return SkipCooldown
	}
	if float64(route.bytes) > e.MoveBytesPerCost*route.load*(e.now.Monotonic-e.source.overloadedSince).Seconds() {
		return SkipMoveCost
	}
	return ""
}

// moveIfFitting moves route to the best target if that stays within limit, and below sourceLoad, at the
// expected load. A hot key needs a cut instead, which separates it from its neighbours.
func (e *relief) moveIfFitting(route routeLoad, sourceLoad, limit float64) bool {
	best, found := e.findBestTarget()
	if !found || !e.canMoveWhole(route) {
		return false
	}
	after := e.getOccupancy(best) + (route.load+route.extra)/e.capacity/best.speed
	if after > min(limit, sourceLoad/e.capacity-e.MinUtilization) || route.load > e.getRoom(best, 1-e.MinUtilization) {
		return false
	}
	if !route.IsSingleKey() && len(e.findMaterialKeys(e.source, route)) > 0 {
		return false
	}
	e.transfer(best, route.load)
	e.commit(route, []Piece{{Span: route.Span, Group: best.id, Load: route.load}}, e.reason)
	return true
}

// canMoveWhole is false for a route that has just moved: if it overloads this group too, moves do not help.
func (e *relief) canMoveWhole(route routeLoad) bool {
	return !e.recentReliefs[string(route.Start)].isWholeMove && e.findLimit(e.source) == ""
}

// isSaturated reports whether the source is, or is about to be, unable to serve its load.
func (e *relief) isSaturated() bool { return e.source.load+e.extra >= (1-e.getTolerance())*e.capacity }

// commit adds the change that replaces route with pieces.
func (e *relief) commit(route routeLoad, pieces []Piece, reason Reason) {
	change := Change{Action: ActionSplit, Replaced: []keyspace.Route{e.getCurrent(route.ID)}, Pieces: pieces}
	if len(pieces) == 1 {
		change.Action = ActionMove
	}
	for _, piece := range pieces {
		e.recentReliefs[string(piece.Start)] = recentRelief{at: e.now.Monotonic, isWholeMove: len(pieces) == 1}
	}
	f := &e.source.forecast
	change.Rationale = Rationale{
		Reason: reason, Detail: e.detail, Load: route.load,
		Evidence: e.citeWindows(e.source.groupEvidence, slices.Concat(f.earlier, f.episode), route.routeEvidence),
	}
	e.outcomes[route.ID] = ""
	e.hasChange = true
	e.routeDebt += float64(len(pieces) - 1)
	e.addChange(e.source, change)
}
