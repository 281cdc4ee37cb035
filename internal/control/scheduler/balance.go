package scheduler

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// MaxBulkMoveCount bounds the moves for byte balance, or for drains, in one commit.
const MaxBulkMoveCount = 64

// maxBalanceHandoffs lets a group copy one route while the catalog ends the previous handoff and starts the next.
const maxBalanceHandoffs = 2

// arrival is a route that has moved for balance, until its target has reported its whole size.
type arrival struct {
	span   keyspace.Span
	target keyspace.GroupID
	bytes  uint64
}

// countArrivals adds to each group's expectedBytes what it has yet to report of its arrivals.
func (r *round) countArrivals() {
	r.maintenance.arrivals = slices.DeleteFunc(r.maintenance.arrivals, func(a arrival) bool {
		route, _ := r.view.Table().Find(a.span.Start)
		target := r.stateByID[a.target]
		if target == nil || !route.Equal(a.span) || route.Group != a.target && !r.isPending(route.ID) {
			return true
		}
		var reportedBytes uint64
		if evidence := target.routes[route.ID]; evidence != nil && evidence.Generation == route.Generation {
			if evidence.hasSize {
				return true
			}
			reportedBytes = min(evidence.bytes, a.bytes)
		}
		target.expectedBytes += a.bytes - reportedBytes
		return false
	})
}

// balanceBytes pairs the fullest groups with the emptiest ones, and moves a route within each pair that is uneven. All
// pairs copy in parallel. No group both gives and receives, so each byte moves once.
func (r *round) balanceBytes() {
	r.countArrivals()
	var meanBytes, maxBytes float64
	for _, state := range r.states {
		meanBytes += float64(state.expectedBytes) / float64(len(r.states))
		maxBytes = max(maxBytes, float64(state.expectedBytes))
	}
	minSourceBytes := meanBytes
	if maxBytes >= meanBytes+float64(r.MaxRouteBytes) { // A target's last route may take it that far beyond the mean.
		minSourceBytes += float64(r.MaxRouteBytes)
	}
	targets := slices.DeleteFunc(slices.Clone(r.states), func(state *groupState) bool {
		return float64(state.expectedBytes) >= meanBytes || !r.canReceiveBytes(state)
	})
	slices.SortStableFunc(targets, func(a, b *groupState) int { return r.compareGroups(a, b, false) })
	sources := slices.DeleteFunc(slices.Clone(r.states), func(state *groupState) bool {
		isFree := state.outgoingCount < maxBalanceHandoffs && state.getUtilization() < r.HighWatermark
		return float64(state.expectedBytes) < minSourceBytes || !isFree || r.findLimit(state) != ""
	})
	slices.SortStableFunc(sources, func(a, b *groupState) int { return cmp.Compare(b.expectedBytes, a.expectedBytes) })
	targets = targets[:min(len(targets), MaxBulkMoveCount)]
	for _, source := range sources {
		if len(targets) == 0 || float64(source.expectedBytes-targets[0].expectedBytes) < r.GetBalanceTolerance(meanBytes) {
			return
		}
		if route := r.selectBalancedRoute(source, targets[0]); route.routeEvidence != nil {
			r.moveForBalance(route, targets[0])
			targets = targets[1:]
		}
	}
}

// canReceiveBytes reports whether group has been calm for long, and has the capacity for a cold route.
func (r *round) canReceiveBytes(group *groupState) bool {
	isCalm := r.now.Monotonic-max(group.overloadedAt, group.congestedAt) >= r.QuietPeriod
	return isCalm && r.isFullyObserved(group) && r.canReceiveQuietRoute(group) && group.incomingCount < maxBalanceHandoffs
}

// selectBalancedRoute returns the largest route of source that may move to target for balance, or the zero value.
func (r *round) selectBalancedRoute(source, target *groupState) (best placedRoute) {
	for id, evidence := range source.routes {
		hasMovableSize := evidence.bytes > r.getMaxMergedBytes()/2 && evidence.bytes < r.MaxRouteBytes
		if !hasMovableSize || best.routeEvidence != nil &&
			cmp.Or(cmp.Compare(evidence.bytes, best.bytes), cmp.Compare(best.ID, id)) < 0 {
			continue
		}
		current, found := r.view.FindRoute(id)
		if !found || current.Group != source.id {
			continue
		}
		route := r.findPlacedRoute(current.Route)
		if route.routeEvidence != nil && r.isQuietFor(route, r.QuietPeriod) && !r.isPinned(route) &&
			!r.dividesKeySets(source, route.Route, target.id) {
			best = route
		}
	}
	return best
}

// moveForBalance counts the route's bytes for target at once. The reports follow only after seconds, in which further
// moves would overshoot.
func (r *round) moveForBalance(route placedRoute, target *groupState) {
	source := route.owner
	detail := fmt.Sprintf("group %d has %d MiB and group %d has %d MiB",
		source.id, source.expectedBytes>>20, target.id, target.expectedBytes>>20)
	r.moveQuietRoute(route, target, r.describeMaintenance(route, ReasonByteBalance, detail))
	r.maintenance.arrivals = append(r.maintenance.arrivals, arrival{route.Span, target.id, route.bytes})
	source.bytes -= route.bytes
	route.bytes = 0
	route.hasSize = false
}
