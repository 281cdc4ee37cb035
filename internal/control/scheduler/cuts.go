package scheduler

import (
	"bytes"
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
	// isTight is true if the route budget permits cuts around the heat. Otherwise the moved pieces reach the
	// route's end, and take its cold keys with them.
	isTight bool
}

// tightCutCount is the number of cuts that keep the cold keys on the source, in routes of their own.
const tightCutCount = 4

// countRoutes returns the most routes that the plan adds besides one for each target.
func (p *cutPlan) countRoutes() int {
	if p.isTight {
		return tightCutCount + 2*len(p.placed)
	}
	return 2 * len(p.placed)
}

// cutRoutes separates the indivisible spans of the heaviest routes, and spreads their other load. Each route
// is one change.
func (p *reliefPlanner) cutRoutes(routes []routeLoad) {
	allowance := p.countAllowedRoutes()
	var plans []*cutPlan
	var movable, extra float64
	limit := maxTargetCount
	for index, route := range routes {
		// The rest of the source is low enough, or could go nowhere.
		rest := (p.source.load - movable) / p.capacity
		if index > 0 && (len(p.targets) == 0 || route.extra == 0 && rest <= p.goal) {
			break
		}
		plan, skipReason := p.startCut(route, allowance)
		if skipReason != "" {
			p.skipOrMoveRoute(route, skipReason)
			continue
		}
		plans = append(plans, plan)
		allowance -= plan.countRoutes()
		limit = min(limit, plan.maxPieceCount-1)
		movable += plan.divisible.getTotal()
		extra += route.extra * plan.divisible.getTotal() / route.load
	}
	var quotas []quota
	if movable > 0 && p.source.load+extra > p.goal*p.capacity {
		quotas = p.assignQuotas(movable, extra, min(limit, allowance))
	}
	var movedShare float64
	for _, next := range quotas {
		movedShare += next.load / movable
	}
	for _, plan := range plans {
		quotas = p.spread(plan, quotas, min(movedShare, 1))
		p.finishCut(plan)
	}
}

// countAllowedRoutes returns the source's share of the routes that may be added. Half of RouteBurst is reserved
// for saturated groups, each of which gets enough to isolate a key while they last.
func (p *reliefPlanner) countAllowedRoutes() int {
	available := p.countAvailableRoutes()
	if !p.isSaturated() {
		return (available - int(p.RouteBurst)/2) / p.overloadedCount
	}
	return max(available/p.overloadedCount, min(available, 2))
}

// startCut returns a plan in which route's indivisible spans have their groups, or why route cannot be cut.
func (p *reliefPlanner) startCut(route routeLoad, allowance int) (*cutPlan, Reason) {
	if route.IsSingleKey() {
		return nil, SkipSingleHotKey
	}
	if limit := p.findLimit(p.source); limit != "" {
		return nil, limit
	}
	plan := &cutPlan{routeLoad: route, layout: keyspace.NewTable(keyspace.Route{Span: route.Span, Group: p.source.id})}
	plan.isTight = allowance > tightCutCount
	if allowance <= 0 && len(p.targets) == 0 {
		return nil, p.explainLackOfTargets()
	}
	if allowance <= 0 {
		return nil, SkipRouteBudget
	}
	var skipReason Reason
	plan.shape, skipReason = p.measureShape(route)
	if skipReason != "" {
		return nil, skipReason
	}
	p.placeIndivisible(plan, allowance)
	return plan, ""
}

func (p *reliefPlanner) placeIndivisible(plan *cutPlan, allowance int) {
	for _, span := range plan.indivisible {
		if plan.countRoutes() >= allowance || !plan.isTight && plan.countRoutes()+2 > allowance {
			return
		}
		plan.placed = append(plan.placed, keyspace.Route{Span: span, Group: p.selectGroup(plan.all.getLoad(span))})
	}
}

// selectGroup returns the group for load that no cut divides, and counts it there. It moves if a target has less
// other load than the source. If no group can carry it, it moves only to an idle one, where it harms nothing.
func (p *reliefPlanner) selectGroup(load float64) keyspace.GroupID {
	best, found := p.findBestTarget()
	if !found {
		return p.source.id
	}
	occupancy := p.getOccupancy(best)
	gain := p.source.load/p.capacity - occupancy - load/p.capacity/best.speed
	if gain < p.MinUtilization || load > p.getRoom(best, 1-p.MinUtilization) && occupancy > p.MinUtilization {
		return p.source.id
	}
	p.transfer(best, load)
	return best.id
}

// skipOrMoveRoute handles a route that skipReason keeps from being cut.
func (p *reliefPlanner) skipOrMoveRoute(route routeLoad, skipReason Reason) {
	p.outcomes[route.ID] = skipReason
	canAwaitBudget := skipReason == SkipRouteBudget && !p.isSaturated()
	if skipReason == SkipIncompleteEvidence || canAwaitBudget || !p.canMoveWhole(route) {
		return
	}
	// The route's own reservation is no other load on the source, from which a move would separate it.
	load := route.load + p.source.getUnreportedLoad(route.Span)
	if group := p.selectGroup(load); group != p.source.id {
		p.commit(route, []Piece{{Span: route.Span, Group: group, Load: load}}, p.reason)
	}
}

// spread gives movedShare of the plan's divisible load to the first of quotas, and returns what remains of
// them. In a tight plan the source keeps both ends of the heat, so the cold bytes beyond them never move.
func (p *reliefPlanner) spread(plan *cutPlan, quotas []quota, movedShare float64) []quota {
	total := plan.divisible.getTotal()
	position := total * (1 - movedShare) / 2
	end := total - position
	if !plan.isTight {
		position *= 2
		end = total
	}
	var pieces []keyspace.Route
	var start []byte
	for len(quotas) > 0 && end-position > p.MinUtilization*min(quotas[0].load, total) {
		next := &quotas[0]
		load := min(next.load, end-position)
		if start == nil {
			// The source's share may lie on either side, so the moved pieces can shift together.
			var shift float64
			freeShift := min(position, total-end)
			start, shift = plan.selectCut(position, freeShift, load)
			shift = min(max(shift, -freeShift), freeShift)
			position += shift
			end += shift
		}
		cut, _ := plan.selectCut(position+load, 0, load)
		span := keyspace.Span{Start: start, End: cut}.Intersect(plan.Span)
		start = slices.MaxFunc([][]byte{start, cut}, bytes.Compare)
		if !span.IsEmpty() {
			pieces = append(pieces, keyspace.Route{Span: span, Group: next.id})
			p.transfer(next.target, plan.divisible.getLoad(span))
		}
		position += load
		next.load -= load
		if next.load <= p.MinUtilization*load {
			quotas = quotas[1:]
		}
	}
	switch {
	case len(pieces) == 0:
	case !plan.isTight:
		pieces[len(pieces)-1].End = plan.End
	case movedShare < 1-p.MinUtilization:
		// Admission sheds by route, so cold neighbors must not share one with the heat that stays.
		heat := plan.divisible.enclose(p.MinUtilization).Intersect(plan.Span)
		plan.layout = plan.layout.Replace(keyspace.Route{Span: heat, Group: p.source.id})
	}
	plan.layout = plan.layout.Replace(pieces...)
	return quotas
}

// finishCut commits plan, or records why it changes nothing.
func (p *reliefPlanner) finishCut(plan *cutPlan) {
	var pieces []Piece
	isMoving := false
	for route := range plan.layout.Replace(plan.placed...).All() {
		load := max(plan.all.getLoad(route.Span), plan.divisible.getLoad(route.Span))
		pieces = append(pieces, Piece{Span: route.Span, Group: route.Group, Load: load})
		isMoving = isMoving || route.Group != p.source.id
	}
	if !isMoving && len(pieces) == 1 {
		p.outcomes[plan.ID] = p.explainLackOfTargets()
		return
	}
	reason := p.reason
	if slices.ContainsFunc(plan.indivisible, keyspace.Span.IsSingleKey) {
		reason = ReasonHotKey
	}
	p.commit(plan.routeLoad, pieces, reason)
}
