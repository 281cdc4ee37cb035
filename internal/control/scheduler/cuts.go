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
	source keyspace.GroupID
	// transfers are the loads that the plan has counted as moved.
	transfers []quota
	// layout holds the pieces so far. Only their spans and groups are meaningful.
	layout keyspace.Table
	// placed are the indivisible spans with their groups. They replace what they overlap in layout.
	placed []keyspace.Route
	// isTight is true if the route budget permits cuts around the heat. Otherwise the moved pieces reach the
	// route's end, and take its cold keys with them.
	isTight bool
	// isWide is true if the plan is for load that the source may not see; see [reliefPlanner.assignWideQuotas].
	isWide bool
	// weights is what the cuts divide by quota: the divisible load, or in a wide plan less of that on hot keys.
	weights distribution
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
	requiredCount := p.countRequiredTargets()
	allowance := p.countAllowedRoutes(requiredCount)
	var plans []*cutPlan
	var movable, extra float64
	limit := maxTargetCount
	sampleCount := p.countSamples(routes)
	for index, route := range routes {
		// The rest of the source is low enough, or could go nowhere.
		rest := (p.source.load - movable) / p.capacity
		if index > 0 && (len(p.targets) == 0 || route.extra == 0 && rest <= p.goal) {
			break
		}
		plan, skipReason := p.startCut(route, allowance, requiredCount, sampleCount)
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
		if wider := p.assignWideQuotas(plans, movable, len(quotas), limit); len(wider) >= max(len(quotas), 1) {
			p.spreadWidely(plans, wider, movable)
			p.commitCuts(plans)
			return
		}
	}
	var movedShare float64
	for _, next := range quotas {
		movedShare += next.load / movable
	}
	for _, plan := range plans {
		plan.weights = plan.divisible
		quotas = p.spread(plan, quotas, min(movedShare, 1))
	}
	p.commitCuts(plans)
}

// commitCuts commits plans if the policy accepts their price. Otherwise it plans those again that are acceptable alone.
func (p *reliefPlanner) commitCuts(plans []*cutPlan) {
	p.addTransfers(plans, -1)
	if p.acceptsPrice(listPieces(plans)) {
		p.addTransfers(plans, 1)
		for _, plan := range plans {
			p.finishCut(plan)
		}
		return
	}
	var acceptable []routeLoad
	for _, plan := range plans {
		p.outcomes[plan.ID] = SkipDividesTransactions
		if p.acceptsPrice(plan.listPieces()) {
			acceptable = append(acceptable, plan.routeLoad)
		}
	}
	if len(acceptable) > 0 && len(acceptable) < len(plans) {
		p.cutRoutes(acceptable)
	}
}

// addTransfers counts the loads that plans have transferred once more, times sign.
func (p *reliefPlanner) addTransfers(plans []*cutPlan, sign float64) {
	for _, plan := range plans {
		for _, transferred := range plan.transfers {
			p.transfer(transferred.target, sign*transferred.load)
		}
	}
}

func (p *reliefPlanner) newCutPlan(route routeLoad) *cutPlan {
	return &cutPlan{
		routeLoad: route, source: p.source.id,
		layout: keyspace.NewTable(keyspace.Route{Span: route.Span, Group: p.source.id}),
	}
}

// startCut returns a plan in which route's indivisible spans have their groups, or why route cannot be cut.
func (p *reliefPlanner) startCut(
	route routeLoad, allowance, requiredCount int, sampleCount float32,
) (*cutPlan, Reason) {
	if route.IsSingleKey() {
		return nil, SkipSingleHotKey
	}
	if limit := p.findLimit(p.source); limit != "" {
		return nil, limit
	}
	plan := p.newCutPlan(route)
	plan.isTight = allowance >= tightCutCount+max(requiredCount, 1)
	if allowance <= 0 && len(p.targets) == 0 {
		return nil, p.explainLackOfTargets()
	}
	if allowance <= 0 {
		return nil, SkipRouteBudget
	}
	var skipReason Reason
	plan.shape, skipReason = p.measureShape(route, sampleCount)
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
		p.placeSpan(plan, span)
	}
}

// placeSpan gives span, which no cut divides, a piece of its own in plan.
func (p *reliefPlanner) placeSpan(plan *cutPlan, span keyspace.Span) {
	placed := keyspace.Route{Span: span, Group: p.source.id}
	load := plan.all.getLoad(span)
	if best, found := p.selectTarget(span, load); found {
		placed.Group = best.id
		best.hasHotKey = best.hasHotKey || span.IsSingleKey()
		p.transferFor(plan, best, load)
	}
	plan.placed = append(plan.placed, placed)
}

// transferFor is transfer for a part of plan.
func (p *reliefPlanner) transferFor(plan *cutPlan, next target, load float64) {
	p.transfer(next, load)
	plan.transfers = append(plan.transfers, quota{target: next, load: load})
}

// selectTarget returns the target for the load of span, which no cut divides. It moves if a target has less other load
// than the source. If no group can carry it, it moves only to an idle one, where it harms nothing.
func (p *reliefPlanner) selectTarget(span keyspace.Span, load float64) (best target, found bool) {
	best, found = p.findBestTarget()
	if !found {
		return best, false
	}
	minGain := p.MinUtilization
	if p.bringsCongestion(span) { // A move interrupts its operations, and every group has minor routes.
		best.hasSimilarLoad = true
		minGain = p.getTolerance() + p.minorLoad/p.capacity
	}
	occupancy := p.getOccupancy(best)
	gain := p.source.load/p.capacity - occupancy - load/p.capacity/best.speed
	harmsTarget := load > p.getSpareLoad(best, 1-p.MinUtilization) && occupancy > p.MinUtilization
	return best, gain >= minGain && !harmsTarget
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
	best, found := p.selectTarget(route.Span, load)
	if !found {
		return
	}
	pieces := []Piece{{Span: route.Span, Group: best.id, Load: load}}
	if !p.acceptsPrice(pieces) {
		p.outcomes[route.ID] = SkipDividesTransactions
		return
	}
	p.transfer(best, load)
	p.commit(route, pieces, p.reason)
}

// spread gives movedShare of the plan's divisible load to the first of quotas, and returns what remains of
// them. In a tight plan the source keeps both ends of the heat, so the cold bytes beyond them never move.
func (p *reliefPlanner) spread(plan *cutPlan, quotas []quota, movedShare float64) []quota {
	total := plan.weights.getTotal()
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
			start = plan.weights.findCut(position)
		}
		cut := plan.weights.findCut(position + load)
		span := keyspace.Span{Start: start, End: cut}.Intersect(plan.Span)
		start = slices.MaxFunc([][]byte{start, cut}, bytes.Compare)
		if !span.IsEmpty() {
			pieces = append(pieces, keyspace.Route{Span: span, Group: next.id})
			p.transferFor(plan, next.target, plan.divisible.getLoad(span))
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
	case plan.isWide:
		plan.weights.widenEnds(pieces, plan.Span)
	case movedShare < 1-p.MinUtilization:
		// Admission sheds by route, so cold neighbors must not share one with the heat that stays.
		heat := plan.divisible.enclose(p.MinUtilization).Intersect(plan.Span)
		plan.layout = plan.layout.Replace(keyspace.Route{Span: heat, Group: p.source.id})
	}
	plan.layout = plan.layout.Replace(pieces...)
	return quotas
}

// listPieces returns the pieces of the plan's route.
func (p *cutPlan) listPieces() (pieces []Piece) {
	layout := p.layout.Replace(p.placed...)
	for _, span := range p.protected {
		for route := range layout.Overlapping(span) {
			if route.Group != p.source {
				layout = layout.Replace(keyspace.Route{Span: route.Intersect(span), Group: p.source})
			}
		}
	}
	for route := range layout.All() {
		load := max(p.all.getLoad(route.Span), p.divisible.getLoad(route.Span))
		pieces = append(pieces, Piece{Span: route.Span, Group: route.Group, Load: load})
	}
	return pieces
}

func listPieces(plans []*cutPlan) (pieces []Piece) {
	for _, plan := range plans {
		pieces = append(pieces, plan.listPieces()...)
	}
	return pieces
}

// finishCut commits plan, or records why it changes nothing.
func (p *reliefPlanner) finishCut(plan *cutPlan) {
	pieces := plan.listPieces()
	if len(pieces) == 1 && pieces[0].Group == p.source.id {
		p.outcomes[plan.ID] = p.explainLackOfTargets()
		return
	}
	reason := p.reason
	if slices.ContainsFunc(plan.indivisible, keyspace.Span.IsSingleKey) {
		reason = ReasonHotKey
	}
	p.commit(plan.routeLoad, pieces, reason)
	if plan.isWide {
		p.recordUnseenLoads(pieces)
	}
}
