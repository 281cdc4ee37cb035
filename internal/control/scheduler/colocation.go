package scheduler

import (
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// colocateKeySets moves the routes of the divided key sets that anchor coordinates to one group, if their division
// blocks transactions or overloads anchor, and if one group would do better. It reports whether it has.
func (r *round) colocateKeySets(anchor *groupState) bool {
	if len(anchor.windows.getLatest().keySets) == 0 || r.now.Monotonic < anchor.colocationDueAt || !r.hasSettled(anchor) {
		return false
	}
	anchor.colocationDueAt = r.now.Monotonic + r.TrendLength/4
	divided := slices.DeleteFunc(slices.Clone(anchor.getKeySets()), func(set keySet) bool { return !r.isDivided(set) })
	var price divisionPrice
	for _, set := range divided {
		price.add(set, r.listGroups(set), 1)
	}
	isBlocked := price.blockedLoad > r.MinUtilization*anchor.getKeySets().getLoad()
	if len(divided) < minPartSetCount || (!isBlocked && anchor.trigger != ReasonOverload) || r.findLimit(anchor) != "" {
		return false
	}
	routes := r.listMovableRoutes(divided, isBlocked)
	if len(routes) == 0 {
		return false
	}
	var highestUtilization float64
	for _, route := range routes {
		highestUtilization = max(highestUtilization, r.stateByID[route.Group].getUtilization())
	}
	// A blocked load is a part of the demand only, so it needs spare capacity. Any other must lower the highest load.
	limit := (1 - r.getTolerance()) * highestUtilization
	if isBlocked {
		limit = max(limit, r.HighWatermark)
	}
	target := r.selectColocationTarget(routes, limit)
	if target == nil {
		return false
	}
	detail := fmt.Sprintf("transactions with a load of %.0f/s have keys on several groups", price.dividedLoad)
	for _, route := range routes {
		if route.Group != target.id {
			r.addTrial(r.stateByID[route.Group], route.Span, []Piece{{Span: route.Span, Group: target.id}})
			r.moveRoute(route, target, ReasonColocation, detail)
			r.recentReliefs[string(route.Start)] = recentRelief{at: r.now.Monotonic, isWholeMove: true}
		}
	}
	return true
}

// listMovableRoutes returns the routes of the keys of sets, or nil if they are too many or if one cannot move now.
// Unless isUrgent, that includes a cooldown.
func (r *round) listMovableRoutes(sets keySets, isUrgent bool) (routes []keyspace.Route) {
	for _, key := range sets.listKeys(keyspace.Span{}) {
		if len(routes) > 0 && routes[len(routes)-1].Contains(key) {
			continue
		}
		route, _ := r.view.Table().Find(key)
		isChanging := r.isImporting(route) || r.isPending(route.ID) || (!isUrgent && r.getCooldown(route.ID) > 0)
		if len(routes) == 2*r.MaxHandoffs || isChanging || r.isUndone(route.Span) || !r.isLoadKnown(route) {
			return nil
		}
		routes = append(routes, route)
	}
	return routes
}

// selectColocationTarget returns the group of routes that would have the lowest utilization with all of them, if that
// is below limit.
func (r *round) selectColocationTarget(routes []keyspace.Route, limit float64) (best *groupState) {
	var owners []*groupState
	var sets keySets
	for _, route := range routes {
		if owner := r.stateByID[route.Group]; !slices.Contains(owners, owner) {
			owners = append(owners, owner)
			sets = append(sets, owner.getKeySets()...)
		}
	}
	for _, candidate := range owners {
		load := candidate.load
		var pieces []Piece
		for _, route := range routes {
			if route.Group != candidate.id {
				load += r.findRouteLoad(route).load
				pieces = append(pieces, Piece{Span: route.Span, Group: candidate.id})
			}
		}
		price := r.priceChange(sets, pieces)
		for _, owner := range owners {
			load += price.overhead[owner.id]
		}
		hasHandoffs := candidate.incomingCount+len(pieces) <= r.MaxHandoffs
		isEligible := !candidate.IsDraining && !candidate.IsShortOfDisk && !candidate.IsAtRouteLimit && !candidate.IsDegraded
		// The routes may hold keys of other sets, which their moves divide.
		isGain := price.dividedLoad < 0 && price.blockedLoad <= 0
		if utilization := load / candidate.capacity; isEligible && hasHandoffs && isGain && utilization < limit {
			best = candidate
			limit = utilization
		}
	}
	return best
}
