package scheduler

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// cutPlan is a route that is being cut.
type cutPlan struct {
	routeLoad
	shape
	// layout holds the pieces so far. Only their spans and groups are meaningful.
	layout keyspace.Table
	// placed are the indivisible spans with their groups. They replace what they overlap in layout.
	placed []keyspace.Route
}

// countRoutes returns the most routes that the plan adds besides one for each target.
func (p *cutPlan) countRoutes() int { return 4 + 2*len(p.placed) }

// cutRoutes separates the indivisible spans of the heaviest routes, and spreads their other load. Each route
// is one change.
func (e *relief) cutRoutes(routes []routeLoad) {
	allowance := e.countAllowedRoutes()
	var plans []*cutPlan
	var movable, extra float64
	limit := maxTargetCount
	for index, route := range routes {
		// The rest of the source is low enough, or could go nowhere.
		rest := (e.source.load - movable) / e.capacity
		if index > 0 && (len(e.targets) == 0 || route.extra == 0 && rest <= e.goal) {
			break
		}
		plan, obstacle := e.startCut(route, allowance)
		if obstacle != "" {
			e.leaveOrMove(route, obstacle)
			continue
		}
		plans = append(plans, plan)
		allowance -= plan.countRoutes()
		limit = min(limit, plan.maxPieceCount-1)
		movable += plan.divisible.getTotal()
		extra += route.extra * plan.divisible.getTotal() / route.load
	}
	var quotas []quota
	if movable > 0 && e.source.load+extra > e.goal*e.capacity {
		quotas = e.assignQuotas(movable, extra, min(limit, allowance))
	}
	var movedShare float64
	for _, next := range quotas {
		movedShare += next.load / movable
	}
	for _, plan := range plans {
		quotas = e.spread(plan, quotas, min(movedShare, 1))
		e.finishCut(plan)
	}
}

// countAllowedRoutes returns the source's share of the routes that may be added. Half of RouteBurst is reserved
// for saturated groups, each of which gets enough for one cut while they last.
func (e *relief) countAllowedRoutes() int {
	available := e.countAvailableRoutes()
	if !e.isSaturated() {
		return (available - int(e.RouteBurst)/2) / e.overloadedCount
	}
	return max(available/e.overloadedCount, min(available, new(cutPlan).countRoutes()+1))
}

// startCut returns a plan in which route's indivisible spans have their groups, or why route cannot be cut.
func (e *relief) startCut(route routeLoad, allowance int) (*cutPlan, Reason) {
	if route.IsSingleKey() {
		return nil, SkipSingleHotKey
	}
	if limit := e.findLimit(e.source); limit != "" {
		return nil, limit
	}
	plan := &cutPlan{routeLoad: route, layout: keyspace.NewTable(keyspace.Route{Span: route.Span, Group: e.source.id})}
	if allowance <= plan.countRoutes() && len(e.targets) == 0 {
		return nil, e.explainLackOfTargets()
	}
	if allowance <= plan.countRoutes() {
		return nil, SkipRouteBudget
	}
	var obstacle Reason
	plan.shape, obstacle = e.measureShape(route)
	if obstacle != "" {
		return nil, obstacle
	}
	e.placeIndivisible(plan, allowance)
	return plan, ""
}

func (e *relief) placeIndivisible(plan *cutPlan, allowance int) {
	for _, span := range plan.indivisible {
		if plan.countRoutes() >= allowance {
			return
		}
		plan.placed = append(plan.placed, keyspace.Route{Span: span, Group: e.selectGroup(plan.all.getLoad(span))})
	}
}

// selectGroup returns the group for load that no cut divides, and counts it there. It moves if a target has less
// other load than the source. If no group can carry it, it moves only to an idle one, where it harms nothing.
func (e *relief) selectGroup(load float64) keyspace.GroupID {
	best, found := e.findBestTarget()
	if !found {
		return e.source.id
	}
	occupancy := e.getOccupancy(best)
	gain := e.source.load/e.capacity - occupancy - load/e.capacity/best.speed
	if gain < e.MinUtilization || load > e.getRoom(best, 1-e.MinUtilization) && occupancy > e.MinUtilization {
		return e.source.id
	}
	e.transfer(best, load)
	return best.id
}

// leaveOrMove handles a route that obstacle keeps from being cut.
func (e *relief) leaveOrMove(route routeLoad, obstacle Reason) {
	e.outcomes[route.ID] = obstacle
	if obstacle == SkipIncompleteEvidence || obstacle == SkipRouteBudget && !e.isSaturated() || !e.canMoveWhole(route) {
		return
	}
	if group := e.selectGroup(route.load); group != e.source.id {
		e.commit(route, []Piece{{Span: route.Span, Group: group, Load: route.load}}, e.reason)
	}
}

// spread gives movedShare of the plan's divisible load to the first of quotas, and returns what remains of
// them. The source keeps both ends of the heat, so the cold bytes beyond them never move.
func (e *relief) spread(plan *cutPlan, quotas []quota, movedShare float64) []quota {
	total := plan.divisible.getTotal()
	position := total * (1 - movedShare) / 2
	end := total - position
	var pieces []keyspace.Route
	for len(quotas) > 0 && end-position > e.MinUtilization*min(quotas[0].load, total) {
		next := &quotas[0]
		load := min(next.load, end-position)
		span := keyspace.Span{Start: plan.divisible.findCut(position), End: plan.divisible.findCut(position + load)}
		span = span.Intersect(plan.Span)
		if !span.IsEmpty() {
			pieces = append(pieces, keyspace.Route{Span: span, Group: next.id})
			e.transfer(next.target, plan.divisible.getLoad(span))
		}
		position += load
		next.load -= load
		if next.load <= e.MinUtilization*load {
			quotas = quotas[1:]
		}
	}
	// Admission sheds by route, so cold neighbours must not share one with the heat that stays.
	if len(pieces) > 0 && movedShare < 1-e.MinUtilization {
		heat := plan.divisible.enclose(e.MinUtilization).Intersect(plan.Span)
		plan.layout = plan.layout.Replace(keyspace.Route{Span: heat, Group: e.source.id})
	}
	plan.layout = plan.layout.Replace(pieces...)
	return quotas
}

// finishCut commits plan, or records why it changes nothing.
func (e *relief) finishCut(plan *cutPlan) {
	var pieces []Piece
	isMoving := false
	for route := range plan.layout.Replace(plan.placed...).All() {
		load := max(plan.all.getLoad(route.Span), plan.divisible.getLoad(route.Span))
		pieces = append(pieces, Piece{Span: route.Span, Group: route.Group, Load: load})
		isMoving = isMoving || route.Group != e.source.id
	}
	if !isMoving && len(pieces) == 1 {
		e.outcomes[plan.ID] = e.explainLackOfTargets()
		return
	}
	reason := e.reason
	if slices.ContainsFunc(plan.indivisible, keyspace.Span.IsSingleKey) {
		reason = ReasonHotKey
	}
	e.commit(plan.routeLoad, pieces, reason)
}
