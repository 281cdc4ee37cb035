package scheduler

import (
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// finishShare is the cost of a finish, relative to that of its prepare.
const finishShare = 0.35

// colocation is a set of routes whose transactions would take one phase on one group.
type colocation struct {
	routes []keyspace.Route
	// owners has one nil for all silent groups.
	owners []*groupState
	// isBlocked is true if contention for a lock leaves the transactions unserved.
	isBlocked bool
}

// colocateKeySets moves the routes of divided transactions to one group, if their division blocks them on source or
// overloads it, and if one group would do better. It reports whether it has.
func (r *round) colocateKeySets(source *groupState) bool {
	latest := source.windows.getLatest()
	isDue := source.trigger != "" || r.now.Monotonic >= source.colocationDueAt
	if len(latest.keySets)+len(latest.prepares) == 0 || !isDue {
		return false
	}
	limit := r.findLimit(source)
	if limit == "" {
		source.colocationDueAt = r.now.Monotonic + r.TrendLength/4
	}
	planned, found := r.findColocation(source)
	if !found {
		return false
	}
	detail := fmt.Sprintf("transactions with keys on %d groups overload group %d", len(planned.owners), source.id)
	if planned.isBlocked {
		detail = fmt.Sprintf("transactions with keys on %d groups contend for a lock", len(planned.owners))
	}
	target, obstacle := r.prepareColocation(planned, limit)
	if target == nil {
		index := slices.IndexFunc(planned.routes, func(route keyspace.Route) bool { return route.Group == source.id })
		if index >= 0 {
			r.declineMove(planned.routes[index], SkipColocationDeclined, detail+", but "+obstacle)
		}
		return false
	}
	// The attempts that have begun keep their two phases, and look like a load on single keys. Blocked ones last long.
	holdTime := r.TrendLength / 4
	if planned.isBlocked {
		holdTime = 2 * r.TrendLength
	}
	for _, route := range planned.routes {
		if route.Group != target.id {
			r.addTrial(r.stateByID[route.Group], route.Span, []Piece{{Span: route.Span, Group: target.id}})
			r.moveRoute(route, target, ReasonColocation, detail)
			r.colocatedRoutes[route.ID] = r.now.Monotonic + r.QuietPeriod
			r.recentReliefs[string(route.Start)] = recentRelief{at: r.now.Monotonic, isWholeMove: true}
		}
		r.heldRoutes[route.ID] = r.now.Monotonic + holdTime
	}
	return true
}

// prepareColocation returns the group to which the routes of planned may move now, or else why there is none. limit is
// the result of findLimit for the source.
func (r *round) prepareColocation(planned colocation, limit Reason) (target *groupState, obstacle string) {
	switch {
	case limit != "":
		return nil, skipDetails[limit]
	case len(planned.routes) > r.getMaxSourceHandoffs():
		return nil, fmt.Sprintf("they use more than %d routes", r.getMaxSourceHandoffs())
	case slices.ContainsFunc(planned.owners, func(owner *groupState) bool { return !r.hasSettled(owner) }):
		return nil, "one of the groups is silent, or its evidence is too recent"
	case slices.ContainsFunc(planned.routes, func(route keyspace.Route) bool { return r.isUndone(route.Span) }):
		return nil, "an earlier change of one of their routes was undone"
	}
	target = r.selectColocationTarget(planned)
	if target == nil {
		return nil, "none of the groups can take all their routes with a gain"
	}
	if !r.awaitRoutes(planned) {
		return nil, "one of their routes is moving, or has changed recently"
	}
	return target, ""
}

// findColocation returns the routes of the transactions whose division harms source.
func (r *round) findColocation(source *groupState) (planned colocation, found bool) {
	sets := r.listBlockedTransactions(source)
	planned.isBlocked = len(sets) > 0
	if !planned.isBlocked {
		sets = slices.DeleteFunc(slices.Clone(source.getKeySets()), func(set keySet) bool { return !r.isDivided(set) })
		var price divisionPrice
		for _, set := range sets {
			price.add(set, r.listGroups(set), 1)
		}
		planned.isBlocked = price.blockedLoad > r.MinUtilization*source.getKeySets().getLoad()
		// The first windows of a step understate it. Other load would then need a relief of the same routes.
		f := &source.forecast
		isLoadKnown := f.episode.getDuration() >= r.TrendLength/4 || f.level < minFloodRatio*source.getKeySets().getLoad()
		if len(sets) < minPartSetCount || (!planned.isBlocked && (source.trigger != ReasonOverload || !isLoadKnown)) {
			return planned, false
		}
	}
	for _, key := range sets.listKeys(keyspace.Span{}) {
		if count := len(planned.routes); count > 0 && planned.routes[count-1].Contains(key) {
			continue
		}
		route, _ := r.view.Table().Find(key)
		owner := r.stateByID[route.Group]
		planned.routes = append(planned.routes, route)
		if !slices.Contains(planned.owners, owner) {
			planned.owners = append(planned.owners, owner)
		}
	}
	return planned, len(planned.owners) > 1
}

// listBlockedTransactions returns the prepares on source that exceed the rate of their key's lock, and what all groups
// have sampled of the transactions with the same anchors. Few of those commit, so their key sets may be missing.
// It returns nil if they commit on loans.
func (r *round) listBlockedTransactions(source *groupState) (sets keySets) {
	anchorRoutes := map[keyspace.RouteID]bool{}
	prepares := source.forecast.current.listPrepares()
	// Whole routes move, so a few blocked transactions must not end the spread of many others.
	minLoad := r.MinUtilization * (prepares.getLoad() + source.getKeySets().getLoad())
	for _, prepare := range prepares {
		if prepare.rates[0] > max(maxLockRate, minLoad/float64(prepare.Cost)) && r.isDivided(prepare) {
			route, _ := r.view.Table().Find(prepare.Keys[1])
			anchorRoutes[route.ID] = true
		}
	}
	if len(anchorRoutes) == 0 {
		return nil
	}
	hasAnchorRoute := func(key []byte) bool {
		route, _ := r.view.Table().Find(key)
		return anchorRoutes[route.ID]
	}
	for _, state := range r.states {
		for _, set := range slices.Concat(state.forecast.current.listPrepares(), state.forecast.current.listKeySets()) {
			if slices.ContainsFunc(set.Keys, hasAnchorRoute) && r.isDivided(set) {
				sets = append(sets, set)
			}
		}
	}
	if slices.ContainsFunc(sets, func(set keySet) bool { return set.HasLoans }) {
		return nil
	}
	return sets
}

// awaitRoutes reports whether the routes of planned may move now. While blocked transactions wait for a handoff, no
// relief starts another: it would spread their repeated attempts.
func (r *round) awaitRoutes(planned colocation) (isReady bool) {
	isReady = !slices.ContainsFunc(planned.routes, func(route keyspace.Route) bool {
		isCoolingDown := !planned.isBlocked && r.getCooldown(route.ID) > 0
		return r.isImporting(route) || r.isPending(route.ID) || !r.isLoadKnown(route) || isCoolingDown
	})
	if planned.isBlocked {
		for _, route := range planned.routes {
			r.heldRoutes[route.ID] = r.now.Monotonic + r.TrendLength/2
		}
	}
	return isReady
}

// selectColocationTarget returns the owner that would have the lowest utilization with all routes of planned, or nil if
// that gains nothing.
func (r *round) selectColocationTarget(planned colocation) (best *groupState) {
	// Any part of a group serves more blocked transactions than a lock admits, so only the other load has to fit.
	limit := r.TargetUtilization
	if !planned.isBlocked {
		limit = 0
		for _, owner := range planned.owners {
			limit = max(limit, (1-r.getTolerance())*owner.getUtilization())
		}
	}
	var sets keySets
	for _, owner := range planned.owners {
		sets = append(sets, owner.getKeySets()...)
	}
	for _, candidate := range planned.owners {
		load := candidate.load
		var pieces []Piece
		movesRouteAgain := false
		for _, route := range planned.routes {
			if route.Group != candidate.id {
				movesRouteAgain = movesRouteAgain || r.colocatedRoutes[route.ID] > 0
				load += r.findRouteLoad(route).load
				pieces = append(pieces, Piece{Span: route.Span, Group: candidate.id})
			}
		}
		// The routes may hold keys of other sets, which their moves divide.
		price := r.priceChange(sets, pieces)
		isGain := price.blockedLoad <= 0 && (price.dividedLoad < 0 || (planned.isBlocked && price.dividedLoad == 0))
		load -= r.measureProtocolLoad(planned, price)
		// A group that stays overloaded by load that can be spread needs a relief instead, which a colocation would hold
		// back.
		indivisibleLoad := sets.getLoad()
		if !planned.isBlocked && r.sumSpareCapacity(planned.owners) > load {
			indivisibleLoad = sets.getContendedLoad()
		}
		isGain = isGain && (load < r.HighWatermark*candidate.capacity || 2*indivisibleLoad > load)
		isEligible := !candidate.IsDraining && !candidate.IsShortOfDisk && !candidate.IsAtRouteLimit && !candidate.IsDegraded
		if utilization := load / candidate.capacity; isEligible && isGain && !movesRouteAgain && utilization < limit {
			best = candidate
			limit = utilization
		}
	}
	return best
}

// sumSpareCapacity returns that of all groups but excluded.
func (r *round) sumSpareCapacity(excluded []*groupState) (sum float64) {
	for _, state := range r.states {
		if !slices.Contains(excluded, state) && !state.IsDraining {
			sum += max(state.capacity-state.load, 0)
		}
	}
	return sum
}

// getContendedLoad returns the load of the sets with a key that has more operations than its lock would admit.
func (s keySets) getContendedLoad() (sum float64) {
	for _, set := range s {
		if slices.ContainsFunc(set.rates, func(rate float64) bool { return rate > maxLockRate }) {
			sum += set.load
		}
	}
	return sum
}

// measureProtocolLoad returns the load on the routes of planned that a colocation with price removes. Of blocked
// transactions that is all, because their repeated attempts hide how many there are.
func (r *round) measureProtocolLoad(planned colocation, price divisionPrice) (load float64) {
	for _, owner := range planned.owners {
		if !planned.isBlocked {
			load -= price.overhead[owner.id]
			continue
		}
		isPlanned := func(set keySet) bool {
			return slices.ContainsFunc(planned.routes, func(route keyspace.Route) bool {
				return route.Group == owner.id && route.Contains(set.Keys[0])
			})
		}
		for _, prepare := range owner.forecast.current.listPrepares() {
			if isPlanned(prepare) {
				load += (1 + finishShare) * prepare.load
			}
		}
		for _, set := range owner.forecast.current.listKeySets() {
			if isPlanned(set) && r.isDivided(set) {
				load += set.load
			}
		}
	}
	return load
}
