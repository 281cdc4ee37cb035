package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// reliefPlanner plans the changes for one overloaded group.
type reliefPlanner struct {
	*round
	demand
	source *groupState
	reason Reason
	// detail describes the source before its relief.
	detail string
	// targets are the groups that may receive the routes under consideration.
	targets []target
	// oldHolders cannot receive them, because they hold an older copy.
	oldHolders []keyspace.GroupID
	// outcomes holds "" for a route that changes, and otherwise the reason why it does not.
	outcomes  map[keyspace.RouteID]Reason
	hasChange bool
	// minorLoad is that of the source's minor routes.
	minorLoad float64
	// countedAnchor is nil, or a key whose unsampled load has been added to that of the source.
	countedAnchor []byte
	// isSourceDraining is true if the backlog may be that of the latest changes. Other routes would not relieve it.
	isSourceDraining bool
	policy           divisionPolicy
}

func (r *round) newReliefPlanner(source *groupState, reason Reason) *reliefPlanner {
	p := &reliefPlanner{
		round: r, demand: r.sizeDemand(source), source: source, reason: reason, outcomes: map[keyspace.RouteID]Reason{},
		detail: fmt.Sprintf("group %d is at %.0f%% of its capacity of %.0f/s",
			source.id, 100*source.getUtilization(), source.capacity),
	}
	f := &source.forecast
	if p.capacity < source.capacity {
		p.detail += fmt.Sprintf(", and serves only %.0f%% of its load", 100*max(0, f.throughput)/f.level)
	}
	if f.slope > 0 {
		p.detail += fmt.Sprintf(", rising by %.0f%% a second", 100*f.slope/source.capacity)
	}
	return p
}

// run changes the routes whose load has risen. The others change only for an overload that remains and lasts.
func (p *reliefPlanner) run() {
	routes := p.source.listRouteLoads()
	p.detectFlood(routes)
	p.isSourceDraining = p.isDrainingRelief(routes)
	rising, steady := p.selectCauses(routes)
	p.relieveWithKeySets(rising, true)
	f := &p.source.forecast
	if p.reason == ReasonOverload && (f.isSustained || !f.isRising) && p.source.load >= p.HighWatermark*p.capacity {
		p.relieveWithKeySets(steady, false)
	}
	for index, route := range routes {
		reason, isDecided := p.outcomes[route.ID]
		if isDecided && reason == "" || index > 0 && route.load < p.MinUtilization*f.level {
			continue
		}
		if !isDecided && p.hasChange {
			reason = SkipRelievedByOthers
		}
		p.addSkip(p.source, route, cmp.Or(reason, p.findLimit(p.source), SkipNoGain))
	}
}

// relieve moves those of routes that fit on a target, and cuts the heaviest others if that is not enough.
func (p *reliefPlanner) relieve(routes []routeLoad, isRising bool) {
	var movable routeLoad // The sum of routes.
	routes = slices.DeleteFunc(routes, func(route routeLoad) bool {
		skipReason := p.findReliefSkipReason(route)
		if skipReason != "" {
			p.outcomes[route.ID] = skipReason
			return true
		}
		movable.load += route.load
		movable.extra += route.extra
		return false
	})
	if len(routes) == 0 {
		return
	}
	p.oldHolders = p.listOldHolders(routes)
	p.selectTargets(movable.load, isRising)
	goal := max(p.goal, p.findLevel(p.targets, movable.load, movable.extra))
	expected := p.source.load + movable.extra
	routes = slices.DeleteFunc(routes, func(route routeLoad) bool {
		// A move that overshoots the goal by more than it gains would take the capacity that other groups need.
		isNeeded := expected-(route.load+route.extra)/2 > goal*p.capacity
		if !isNeeded || !p.moveIfFitting(route, expected, goal*(1+2*p.getTolerance())) {
			return false
		}
		expected -= route.load + route.extra
		return true
	})
	if p.hasChange && expected < max(goal+p.MinUtilization, p.HighWatermark-p.MinUtilization)*p.capacity {
		return
	}
	p.cutRoutes(slices.DeleteFunc(slices.Clone(routes), p.isMinor))
	for _, route := range routes {
		if _, isDecided := p.outcomes[route.ID]; !isDecided && p.source.load >= p.HighWatermark*p.capacity {
			p.outcomes[route.ID] = p.explainLackOfTargets()
		}
	}
}

// findReliefSkipReason returns why route cannot change now, or "".
func (p *reliefPlanner) findReliefSkipReason(route routeLoad) Reason {
	_, isHeld := p.heldRoutes[route.ID]
	if isHeld || !p.canRelieveDuringImport(p.source, route.ID) || p.awaitsSharedExport(route.ID) {
		return SkipHandoffInProgress
	}
	if p.now.Monotonic-p.source.receivedAt > maxSourceEvidenceAge {
		return SkipIncompleteEvidence
	}
	if p.isUndone(route.Span) {
		return SkipUndone
	}
	if skipReason := p.findMoveLimit(route); skipReason != "" {
		return skipReason
	}
	if p.isSourceDraining || p.isDrainingHandoff(route.ID) || (p.reason != ReasonOverload && p.getCooldown(route.ID) > 0) {
		return SkipCooldown
	}
	if !p.outweighsCopy(route) || !p.canAffordMove(route) {
		return SkipMoveCost
	}
	return ""
}

// isDrainingRelief reports whether the source, with routes, is below the high watermark, and has either just received
// a relief, or has most of its load on pieces of one.
func (p *reliefPlanner) isDrainingRelief(routes []routeLoad) bool {
	var drainingLoad float64
	for _, route := range routes {
		if p.isDrainingHandoff(route.ID) {
			drainingLoad += route.load
		}
	}
	isIncoming := func(route keyspace.Route) bool {
		_, isRelief := p.recentReliefs[string(route.Start)]
		return route.Group == p.source.id && isRelief && p.isDrainingHandoff(route.ID)
	}
	return drainingLoad > p.source.forecast.level/2 || slices.ContainsFunc(p.view.MovingRoutes(), isIncoming)
}

// isDrainingHandoff reports whether the source's only problem may be the backlog that the last change of the route
// with id has left. On a slow network, the handoff's delay first adds to that backlog, and then as much to its drain.
func (p *reliefPlanner) isDrainingHandoff(id keyspace.RouteID) bool {
	route, _ := p.view.FindRoute(id)
	age := p.getAge(route, p.now)
	var handoffDelay time.Duration
	if tracked := p.source.routes[id]; tracked != nil {
		handoffDelay = min(max(age-(p.now.Monotonic-tracked.trackedAt), 0), maxHandoffDelay)
	}
	return age < reliefDrainTime+2*handoffDelay && p.source.forecast.level < p.HighWatermark*p.source.capacity &&
		!p.source.exceedsPlan
}

// moveIfFitting moves route to the best target if that stays within limit, and below sourceLoad, at the
// expected load. A hot key needs a cut instead, which separates it from its neighbors.
func (p *reliefPlanner) moveIfFitting(route routeLoad, sourceLoad, limit float64) bool {
	best, found := p.findBestTarget()
	if !found || !p.canMoveWhole(route) || !p.canAffordMove(route) {
		return false
	}
	sourceLoad -= p.source.getUnreportedLoad(route.Span) // It would follow the route.
	after := p.getOccupancy(best) + (route.load+route.extra)/p.capacity/best.speed
	exceedsCapacity := route.load > p.getSpareLoad(best, 1-p.MinUtilization)
	if after > min(limit, sourceLoad/p.capacity-p.MinUtilization) || exceedsCapacity {
		return false
	}
	if !route.IsSingleKey() && len(p.findMaterialKeys(p.source, route)) > 0 {
		return false
	}
	pieces := []Piece{{Span: route.Span, Group: best.id, Load: route.load}}
	if !p.acceptsPrice(pieces) {
		p.outcomes[route.ID] = SkipDividesTransactions
		return false
	}
	p.chargeMove(route)
	p.transfer(best, route.load)
	p.commit(route, pieces, p.reason)
	return true
}

// canMoveWhole is false for a route that has just moved: if it overloads this group too, moves do not help.
func (p *reliefPlanner) canMoveWhole(route routeLoad) bool {
	return !p.recentReliefs[string(route.Start)].isWholeMove && p.findMoveLimit(route) == ""
}

// findMoveLimit is findLimit for a move of route. The copies of large routes take minutes, and operations must not fail
// until they end. So a flood has a higher limit, and so have minor routes in a congestion, whose account paces them.
func (p *reliefPlanner) findMoveLimit(route routeLoad) Reason {
	limit := p.findLimit(p.source)
	isUrgent := p.isPartOfFlood(route) || (p.isMinor(route) && p.isCongested(p.source))
	if limit == SkipHandoffLimit && isUrgent && p.source.outgoingCount < maxOverloadHandoffs {
		return ""
	}
	return limit
}

// isSaturated reports whether the source is, or is about to be, unable to serve its load.
func (p *reliefPlanner) isSaturated() bool {
	return p.source.load+p.extra >= (1-p.getTolerance())*p.capacity
}

// commit adds the change that replaces route with pieces.
func (p *reliefPlanner) commit(route routeLoad, pieces []Piece, reason Reason) {
	change := Change{Action: ActionSplit, Replaced: []keyspace.Route{p.getCurrent(route.ID)}, Pieces: pieces}
	if len(pieces) == 1 {
		change.Action = ActionMove
	}
	for _, piece := range pieces {
		p.recentReliefs[string(piece.Start)] = recentRelief{
			at: p.now.Monotonic, isWholeMove: len(pieces) == 1, load: piece.Load, relieved: route,
		}
		if piece.Group != p.source.id && !p.isMinor(route) && p.source.forecast.level >= p.source.capacity {
			p.stateByID[piece.Group].reliefEndsAt = p.now.Monotonic + reliefDrainTime + p.TrendLength
		}
	}
	for _, piece := range pieces[1:] {
		p.reliefCuts = append(p.reliefCuts, reliefCut{key: piece.Start, source: p.source.id, addedAt: p.now.Monotonic})
	}
	p.recordCongestedOwner(route.Span, pieces)
	p.addTrial(p.source, route.Span, pieces)
	f := &p.source.forecast
	change.Rationale = Rationale{
		Reason: reason, Detail: p.detail, Load: route.load,
		Evidence: p.citeWindows(p.source.groupEvidence, slices.Concat(f.earlier, f.episode), route.routeEvidence),
	}
	p.outcomes[route.ID] = ""
	p.hasChange = true
	p.routeDebt += float64(len(pieces) - 1)
	p.addChange(p.source, change)
}
