package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// busyInterval is how often the catalog records that a route still has load. It is well below QuietPeriod.
const busyInterval = 15 * time.Second

// busyLog collects the routes that have had load since the last plan that listed any.
type busyLog struct {
	routes map[keyspace.RouteID]bool
	dueAt  time.Duration
}

// takeBusyRoutes returns the routes with recent load whose record in the catalog is older than busyInterval.
func (r *round) takeBusyRoutes() (routes []keyspace.Route) {
	if r.now.Monotonic < r.busy.dueAt {
		return nil
	}
	r.busy.dueAt = r.now.Monotonic + skipInterval
	for id := range r.busy.routes {
		route, found := r.view.FindRoute(id)
		if found && r.view.StoresBusyTimes() && r.getRecordAge(route, r.now) >= busyInterval {
			routes = append(routes, route.Route)
		}
	}
	clear(r.busy.routes)
	slices.SortFunc(routes, func(a, b keyspace.Route) int { return cmp.Compare(a.ID, b.ID) })
	return routes
}

// getRecordAge returns the time since route was made or recorded as busy. A time in the future, after a step back of
// the clock, counts as now.
func (s *Settings) getRecordAge(route Route, now Clock) time.Duration {
	maxAge := s.CutRetention + max(s.QuietPeriod, busyInterval)
	age := min(now.Wall.Sub(route.ChangedAt), now.Wall.Sub(route.BusyAt))
	return min(max(age, 0), maxAge)
}

// inferQuietSince returns the latest time at which route may have had load, as far as the catalog shows. Load that
// followed the route's record within QuietPeriod may be missing from it. The record only delays a merge: it is no
// evidence for any change.
func (s *Scheduler) inferQuietSince(route Route, now Clock) time.Duration {
	recordedAt := now.Monotonic - s.getRecordAge(route, now)
	if recordedAt >= s.startedAt && !route.BusyAt.After(route.ChangedAt) { // This term has seen all of its life.
		return recordedAt
	}
	return min(recordedAt+s.QuietPeriod, now.Monotonic)
}
