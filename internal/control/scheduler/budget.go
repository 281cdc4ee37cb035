package scheduler

import (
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

// marginDivisor divides the available routes into the most that one relief takes beyond its required targets.
const marginDivisor = 6

// countAvailableRoutes returns how many routes cuts for load may add now.
func (r *round) countAvailableRoutes() int {
	return int(r.RouteBurst + float64(len(r.viewGroups)) - r.routeDebt)
}

// countUnreservedRoutes is countAvailableRoutes without the half of RouteBurst that is reserved for saturated groups.
func (r *round) countUnreservedRoutes() int { return r.countAvailableRoutes() - int(r.RouteBurst)/2 }

// countAllowedRoutes returns the source's share of the routes that may be added. Routes for a margin take only a part
// of the budget, so that later sales get the targets that they require. A saturated group gets requiredCount targets,
// and enough routes to isolate a key, while they last.
func (p *reliefPlanner) countAllowedRoutes(requiredCount int) int {
	available := p.countAvailableRoutes()
	marginCount := max(available/marginDivisor, int(p.RouteBurst))
	if !p.isSaturated() {
		return min(marginCount, p.countUnreservedRoutes()/p.overloadedCount)
	}
	// All pieces of a sale that still rises are cut again together, so their margins would multiply.
	// A moving hot spot overloads one group at a time, and needs the cuts that keep its cold keys there.
	isPartOfRisingSale := p.source.exceedsPlan && p.source.forecast.slope > 0 && p.overloadedCount > 1
	if isPartOfRisingSale && p.hasReliefLoadRisen(p.source) {
		return min(available, max(2, requiredCount))
	}
	if requiredCount > tightCutCount { // The cuts around the heat are then the smaller part.
		requiredCount += tightCutCount
	}
	marginCount = min(marginCount, available/(p.overloadedCount+1))
	return min(available, max(2, requiredCount, marginCount))
}

// countRequiredTargets returns the fewest targets with which the source serves its load of the next ReactionHorizon at
// the high watermark, or 0 if it can serve that alone. Overloaded groups share the growth, because routes are scarce.
func (p *reliefPlanner) countRequiredTargets() (count int) {
	extra := p.imminentExtra / float64(p.overloadedCount)
	if p.source.load+extra < p.capacity {
		return 0
	}
	for count < len(p.targets) && p.findLevel(p.targets[:count], p.source.load, extra) > p.HighWatermark {
		count++
	}
	return count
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
	// isWide is [cutPlan.isWide].
	isWide bool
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
