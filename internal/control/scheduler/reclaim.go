package scheduler

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// smallRouteShare of MaxRouteBytes is a size whose move costs a busy group next to nothing.
const smallRouteShare = 1.0 / 64

// maxReturnCapacityRatio bounds the capacity of a quiet route's owner relative to that of the group that it returns to.
// Quiet is a share of the owner's capacity. For a much weaker group that can be a load, which relief would move again.
const maxReturnCapacityRatio = 4

// reclaimInterval leaves most of the catalog's commits to relief.
const reclaimInterval = 5 * RoundInterval

const reclaimDetail = "the load has left, and the route budget is short"

// reliefCut is a route boundary that a relief of this term has added.
type reliefCut struct {
	key []byte
	// source is the group of the route that was cut. Unused pieces return there to merge.
	source  keyspace.GroupID
	addedAt time.Duration
}

// reclaimRoutes removes the cuts of reliefs whose load has left, while the route budget is short. Each merge returns a
// route to the budget. So load that keeps moving on to new keys, such as keys that begin with the time, needs a
// constant number of routes. With enough budget the cuts stay, and outlast a lull.
func (r *round) reclaimRoutes() {
	for len(r.reliefCuts) > 0 && r.now.Monotonic-r.reliefCuts[0].addedAt >= r.CutRetention {
		r.reliefCuts = r.reliefCuts[1:]
	}
	if r.countUnreservedRoutes() >= tightCutCount || r.view.IsPaused() || r.now.Monotonic < r.reclaimDueAt {
		return
	}
	r.reclaimDueAt = r.now.Monotonic + reclaimInterval
	r.reliefCuts = slices.DeleteFunc(r.reliefCuts, func(cut reliefCut) bool {
		route, _ := r.view.Table().Find(cut.key)
		return !bytes.Equal(route.Start, cut.key) && !r.isPending(route.ID)
	})
	// Merges go first, so that no move separates routes that could merge where they are.
	for _, cut := range r.reliefCuts {
		if left, right, isUnused := r.findUnusedRoutes(cut); isUnused && left.owner == right.owner {
			r.mergeRoutes(left, right, reclaimDetail)
			r.routeDebt = max(0, r.routeDebt-1)
		}
	}
	for _, cut := range r.reliefCuts {
		if left, right, isUnused := r.findUnusedRoutes(cut); isUnused && r.stateByID[cut.source] != nil {
			r.returnRoute(left, r.stateByID[cut.source])
			r.returnRoute(right, r.stateByID[cut.source])
		}
	}
}

// findUnusedRoutes returns the routes on both sides of cut, and whether both are unused and small enough to merge.
func (r *round) findUnusedRoutes(cut reliefCut) (left, right placedRoute, isUnused bool) {
	route, _ := r.view.Table().Find(cut.key)
	if !bytes.Equal(route.Start, cut.key) {
		return left, right, false
	}
	left = r.findUnusedRoute(r.view.ListNeighbors(route)[0])
	right = r.findUnusedRoute(route)
	return left, right, left.routeEvidence != nil && right.routeEvidence != nil &&
		left.bytes+right.bytes <= r.getMaxMergedBytes()
}

// findUnusedRoute is findPlacedRoute for a route that may change, and that has been quiet for the length of a history.
func (r *round) findUnusedRoute(route keyspace.Route) placedRoute {
	placed := r.findPlacedRoute(route)
	if placed.routeEvidence == nil || r.isPinned(placed) ||
		r.now.Monotonic-max(placed.quietSince, placed.owner.observedSince) < 2*r.TrendLength {
		return placedRoute{}
	}
	return placed
}

// returnRoute moves route to target, unless it is there or either group is too busy.
func (r *round) returnRoute(route placedRoute, target *groupState) {
	// The group that such load arrives on is congested again and again.
	isSmall := float64(route.bytes) <= smallRouteShare*float64(r.MaxRouteBytes)
	isEligible := !target.IsDraining && !target.IsShortOfDisk && !target.IsAtRouteLimit
	canReceive := (isSmall && isEligible && target.incomingCount < r.MaxHandoffs) ||
		(route.bytes <= r.getMaxMergedBytes()/2 && r.canReceiveQuietRoute(target))
	staysQuiet := route.owner.capacity <= maxReturnCapacityRatio*target.capacity
	if route.owner != target && canReceive && staysQuiet && r.findLimit(route.owner) == "" &&
		!r.dividesKeySets(route.owner, route.Route, target.id) {
		r.moveQuietRoute(route, target, r.describeMaintenance(route, ReasonQuiet, reclaimDetail))
	}
}
