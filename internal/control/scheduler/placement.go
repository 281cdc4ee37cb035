package scheduler

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// findExclusion returns why group may receive no route, or "".
func (r *round) findExclusion(group *groupState) string {
	switch {
	case group.IsShortOfDisk:
		return "short of disk"
	case group.IsDraining:
		return "draining"
	case group.IsAtRouteLimit:
		return "at the route limit"
	case r.isCongested(group) && !r.hasDrainedRelief(group):
		// Where groups share the bottleneck, moving load among them only adds to it.
		return "congested"
	}
	return ""
}

func (r *round) isCongested(group *groupState) bool {
	return r.now.Monotonic-group.congestedAt < r.TrendLength
}

// hasDrainedRelief reports whether group has served the backlog that a recent relief brought it. Its congestion then
// shows no bottleneck. If it stayed excluded, the next relief would overload the remaining targets, and so on.
func (r *round) hasDrainedRelief(group *groupState) bool {
	return r.now.Monotonic < group.reliefEndsAt && group.congestedAt < group.receivedAt
}

// compareGroups orders groups from the best place for a piece to the worst. It is the only ranking of targets.
// A pinned route is load that is about to come. Bytes count in full only for a piece that is not hot.
func (r *round) compareGroups(a, b *groupState, isHot bool) int {
	score := func(group *groupState) float64 {
		sum := group.getUtilization() + r.TargetUtilization*group.pinWeight
		if group.hasHotKey { // Its load may grow, and no cut would divide it.
			sum += r.TargetUtilization / 2
		}
		if group.IsDegraded {
			sum++
		}
		if isHot { // A slower group has less capacity below the target utilization.
			sum += r.TargetUtilization * group.lagBehindFast
		} else { // A new route counts for something before its size is known.
			sum += float64(group.expectedBytes)/float64(r.MaxRouteBytes) + r.MinUtilization*float64(group.RouteCount)
		}
		return sum
	}
	return cmp.Or(cmp.Compare(score(a), score(b)), cmp.Compare(a.expectedBytes, b.expectedBytes))
}

// countPins sets each group's pinWeight. That reads every route, so the counts are kept for a while.
func (r *round) countPins() {
	if r.hasPinWeights {
		return
	}
	if r.pinCounts == nil || r.now.Monotonic-r.pinnedAt >= r.TrendLength {
		r.pinCounts = r.view.CountPinnedRoutes(r.now.Wall, nil)
		r.pinnedAt = r.now.Monotonic
	}
	r.setPinWeights(r.pinCounts)
}

// setPinWeights weighs pins less where all groups have many. Few of those sales can be open at once, and
// a difference of one pin must not outweigh the groups' loads.
func (r *round) setPinWeights(counts map[keyspace.GroupID]int) {
	var mean float64
	for _, state := range r.states {
		mean += float64(counts[state.id]) / float64(len(r.states))
	}
	for _, state := range r.states {
		state.pinWeight = float64(counts[state.id]) / max(1, mean)
	}
	r.hasPinWeights = true
}

// Placement selects the groups for an operator's pieces, as relief does for its own. Each selection counts
// for the later ones. It is valid until the next call of its scheduler.
type Placement struct{ round *round }

// NewPlacement returns a placement for pieces of span. They replace the pins there, so those do not count.
// span may be nil.
func (s *Scheduler) NewPlacement(span *keyspace.Span, view View, now Clock) Placement {
	r := s.startRound(view, now)
	r.setPinWeights(view.CountPinnedRoutes(now.Wall, span))
	r.drainedPieces = map[keyspace.RouteID][]Piece{}
	return Placement{round: r}
}

// listEligible returns the groups that may receive an operator's pieces. Those bring no load yet, so a
// congested group may too.
func (p Placement) listEligible() []*groupState {
	return slices.DeleteFunc(slices.Clone(p.round.states), func(state *groupState) bool {
		return state.IsShortOfDisk || state.IsDraining || state.IsAtRouteLimit
	})
}

// PlaceHot returns the count best groups for pieces that are about to be hot, or an error that says why there
// are fewer.
func (p Placement) PlaceHot(count int) ([]keyspace.GroupID, error) {
	eligible := p.listEligible()
	if count > len(eligible) {
		return nil, p.newShortageError(count, len(eligible))
	}
	slices.SortStableFunc(eligible, func(a, b *groupState) int { return p.round.compareGroups(a, b, true) })
	groups := make([]keyspace.GroupID, count)
	for index := range groups {
		groups[index] = eligible[index].id
	}
	return groups, nil
}

// PlaceData returns a group for each of count pieces that are about to be loaded with the given bytes each.
func (p Placement) PlaceData(count int, bytes uint64) ([]keyspace.GroupID, error) {
	eligible := p.listEligible()
	if len(eligible) == 0 {
		return nil, p.newShortageError(1, 0)
	}
	groups := make([]keyspace.GroupID, count)
	for index := range groups {
		best := slices.MinFunc(eligible, func(a, b *groupState) int { return p.round.compareGroups(a, b, false) })
		// Small pieces count as half a route, so that they spread too.
		best.expectedBytes += max(bytes, p.round.MaxRouteBytes/2)
		groups[index] = best.id
	}
	return groups, nil
}

func (p Placement) newShortageError(required, eligible int) error {
	return fmt.Errorf("%d groups are required, but %d of the %d can receive routes%s",
		required, eligible, len(p.round.viewGroups), p.round.describeExclusions(keyspace.CatalogGroup))
}
