package scheduler

import (
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// reliefDrainTime is the time that the target of a relief gets for the backlog before its piece may change again.
const reliefDrainTime = time.Second

// maxHandoffDelay bounds the time from a relief to the first report of its target, on the slowest supported network.
const maxHandoffDelay = 2 * time.Second

// maxSourceEvidenceAge is how old the latest window of a relief's source may be. A group that is still overloaded
// reports in every round. One whose burst has ended takes longer, while its targets already show that end.
const maxSourceEvidenceAge = 3 * RoundInterval / 2

// maxOverloadHandoffs is the most unfinished handoffs of a source whose operations fail.
const maxOverloadHandoffs = 512

// maxOverdraftFactor is the multiple of the route budget by which the required cuts of saturated groups may exceed it.
const maxOverdraftFactor = 4

// countAvailableRoutes returns how many routes cuts for load may add now.
func (r *round) countAvailableRoutes() int {
	return int(r.RouteBurst + float64(len(r.viewGroups)) - r.routeDebt)
}

// countUnreservedRoutes is countAvailableRoutes without the half of RouteBurst that is reserved for saturated groups.
func (r *round) countUnreservedRoutes() int { return r.countAvailableRoutes() - int(r.RouteBurst)/2 }

// countAllowedRoutes returns the source's share of the routes that may be added, and at least requiredCount. Each
// saturated group gets enough to isolate a key while they last.
func (p *reliefPlanner) countAllowedRoutes(requiredCount int) int {
	if !p.isSaturated() {
		return p.countUnreservedRoutes() / p.overloadedCount
	}
	available := p.countAvailableRoutes()
	if requiredCount > tightCutCount { // The cuts around the heat are then the smaller part.
		requiredCount += tightCutCount
	}
	return max(available/p.overloadedCount, min(available, 2), requiredCount)
}

// countRequiredTargets returns the targets without which the source cannot serve its load of the next ReactionHorizon.
// Cuts for them may overdraw the route budget, because earlier cuts for a margin must not make operations fail.
func (p *reliefPlanner) countRequiredTargets() int {
	load := p.source.load + p.imminentExtra
	if load < p.capacity {
		return 0
	}
	// Further pieces would be too small to be worth a route.
	limit := int(math.Ceil(load / (2 * p.getTolerance() * p.source.capacity)))
	credit := p.countAvailableRoutes() + maxOverdraftFactor*(int(p.RouteBurst)+len(p.viewGroups))
	return len(p.assignQuotas(p.source.load, p.imminentExtra, min(limit, credit/p.overloadedCount)))
}

// findSkipReason returns why route, which source owns, cannot change now, or "".
func (r *round) findSkipReason(source *groupState, route *routeEvidence) Reason {
	_, isHeld := r.heldRoutes[route.ID]
	if isHeld || r.isImporting(r.getCurrent(route.ID)) || r.isPending(route.ID) {
		return SkipHandoffInProgress
	}
	return r.findLimit(source)
}

// isImporting reports whether a handoff of keys of route is unfinished. A retained old copy counts as one.
func (r *round) isImporting(route keyspace.Route) bool {
	return route.IsMoving() || len(r.view.ListOrigins(route.Span))+len(r.view.ListRetainingGroups(route.Span)) > 0
}

// canRelieveDuringImport reports whether a relief may change the route with id although it is being imported. The
// target of an earlier relief looks overloaded while it drains the backlog, so that one is given time, unless its load
// exceeds the plan.
func (r *round) canRelieveDuringImport(source *groupState, id keyspace.RouteID) bool {
	route, _ := r.view.FindRoute(id)
	isDraining := route.IsUrgent && r.getAge(route, r.now) < reliefDrainTime && !source.exceedsPlan
	return !r.isPending(id) && (!route.IsMoving() || route.CanSupersede && !isDraining)
}

// listOldHolders returns the groups that cannot receive routes, because they hold an older copy of some of their keys.
func (r *round) listOldHolders(routes []routeLoad) (groups []keyspace.GroupID) {
	for _, route := range routes {
		groups = append(append(groups, r.getCurrent(route.ID).SourceGroup), r.view.ListOrigins(route.Span)...)
		groups = append(groups, r.view.ListRetainingGroups(route.Span)...)
	}
	return groups
}

// findLimit returns why none of source's routes can change now, or "".
func (r *round) findLimit(source *groupState) Reason {
	switch {
	case r.view.IsPaused():
		return SkipPaused
	case source.outgoingCount >= r.getMaxSourceHandoffs():
		return SkipHandoffLimit
	}
	return ""
}

// getMaxSourceHandoffs exceeds the limit of a target, because any of three replicas exports, and cheaply.
func (s *Settings) getMaxSourceHandoffs() int { return 4 * s.MaxHandoffs }

// getAge returns the time since the route's last change. That is at least the time for which this term has known the
// route, because the catalog's time stands still after a step back of the clock.
func (s *Scheduler) getAge(route Route, now Clock) time.Duration {
	age := max(now.Wall.Sub(route.ChangedAt), 0)
	if owner := s.groups[route.Group]; owner != nil {
		if tracked := owner.routes[route.ID]; tracked != nil && tracked.Generation == route.Generation {
			age = max(age, now.Monotonic-tracked.trackedAt)
		}
	}
	return min(age, max(s.CutRetention, s.Cooldown))
}

// recentRelief is a piece that a relief has made within the cooldown.
type recentRelief struct {
	at          time.Duration
	isWholeMove bool
	// load is what the relief has planned for the piece, and relieved the route that it has replaced.
	load     float64
	relieved routeLoad
}

// getCooldown returns the rest of the route's cooldown. Only a relief starts one, but any change of an earlier
// term may have been a relief.
func (r *round) getCooldown(id keyspace.RouteID) time.Duration {
	route, _ := r.view.FindRoute(id)
	age := r.getAge(route, r.now)
	isOfThisTerm := age < r.now.Monotonic-r.startedAt && !route.ChangedAt.After(r.now.Wall)
	if _, isRelief := r.recentReliefs[string(route.Start)]; !isRelief && isOfThisTerm {
		return 0
	}
	return max(0, r.Cooldown-age)
}
