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

// countAvailableRoutes returns how many routes cuts for load may add now.
func (r *round) countAvailableRoutes() int {
	return int(r.RouteBurst + float64(len(r.viewGroups)) - r.routeDebt)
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
// target of an earlier relief looks overloaded while it drains the backlog, so that one is given time.
func (r *round) canRelieveDuringImport(id keyspace.RouteID) bool {
	route, _ := r.view.FindRoute(id)
	isDraining := route.IsUrgent && r.getAge(route, r.now) < reliefDrainTime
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

// getAge returns the time since the route's last change. A change time in the far future, from a wrong
// clock, counts as long ago.
func (s *Settings) getAge(route Route, now Clock) time.Duration {
	age := now.Wall.Sub(route.ChangedAt)
	if age < -s.Cooldown {
		return s.CutRetention
	}
	return min(max(age, 0), max(s.CutRetention, s.Cooldown))
}

// recentRelief is a piece that a relief has made within the cooldown.
type recentRelief struct {
	at          time.Duration
	isWholeMove bool
}

// getCooldown returns the rest of the route's cooldown. Only a relief starts one, but any change of an earlier
// term may have been a relief.
func (r *round) getCooldown(id keyspace.RouteID) time.Duration {
	route, _ := r.view.FindRoute(id)
	age := r.getAge(route, r.now)
	if _, isRelief := r.recentReliefs[string(route.Start)]; !isRelief && age < r.now.Monotonic-r.startedAt {
		return 0
	}
	return max(0, r.Cooldown-age)
}
