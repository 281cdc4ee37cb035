package scheduler

import (
	"bytes"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// routesPerRound bounds the routes that one round examines for size, merges and byte balance.
	routesPerRound = 500
	// maxMergedShare of MaxRouteBytes bounds a merge's result, so that it is not split again. Routes
	// of at most half of that move for a merge, and larger ones for balance, so neither undoes the other.
	maxMergedShare = 0.75
	// balanceTolerance is the share by which a group's bytes may exceed the mean.
	balanceTolerance = 0.05
	// balanceDelay is how long a group that has taken part in a relief receives no route for its bytes.
	balanceDelay = 5 * time.Minute
)

// quietHistory carries a quiet period over to the route that a merge, or a move for one, creates.
type quietHistory struct {
	span                  keyspace.Span
	quietSince, expiresAt time.Duration
}

// placedRoute is a route with its owner's evidence.
type placedRoute struct {
	*routeEvidence
	owner *groupState
}

// maintainRoutes examines the next routes in key order, at the lowest priority.
func (r *round) maintainRoutes() {
	var meanBytes float64
	var emptiest *groupState
	for _, state := range r.states {
		meanBytes += float64(state.bytes) / float64(len(r.states))
		if state.isEligible && state.incomingCount == 0 && r.isFullyObserved(state) && state.utilization < r.settings.TargetUtilization &&
			r.now.Monotonic >= state.balanceAt && r.now.Monotonic-state.shedAt >= r.settings.QuietPeriod &&
			(emptiest == nil || state.bytes < emptiest.bytes) {
			emptiest = state
		}
	}
	var previous placedRoute
	start, count := r.maintenanceCursor, 0
	r.maintenanceCursor = nil
	for route := range r.view.Table().Overlapping(keyspace.Span{Start: start}) {
		current := r.findPlaced(route)
		if current.routeEvidence != nil {
			changeCount := len(r.plan.Changes)
			switch {
			case current.bytes >= r.settings.MaxRouteBytes:
				r.splitBySize(current)
			case previous.routeEvidence != nil && r.tryMerge(previous, current):
			case emptiest != nil:
				r.balanceBytes(current, emptiest, meanBytes)
			}
			if len(r.plan.Changes) > changeCount {
				current = placedRoute{}
			}
		}
		previous = current
		if count++; count == routesPerRound {
			r.maintenanceCursor = route.Start
			return
		}
	}
}

// findPlaced returns route with its evidence, or the zero value if its size is unknown or it is changing.
func (r *round) findPlaced(route keyspace.Route) placedRoute {
	owner := r.stateByID[route.Group]
	if owner == nil || route.IsMoving() {
		return placedRoute{}
	}
	evidence := owner.routes[route.ID]
	if evidence == nil || !evidence.hasSize || evidence.isStale || evidence.Generation != route.Generation || r.isPending(route.ID) {
		return placedRoute{}
	}
	return placedRoute{routeEvidence: evidence, owner: owner}
}

func (r *round) isFullyObserved(group *groupState) bool {
	return r.now.Monotonic-group.observedSince >= r.settings.QuietPeriod
}

func (r *round) isQuiet(route placedRoute) bool {
	return r.isFullyObserved(route.owner) && r.now.Monotonic-route.quietSince >= r.settings.QuietPeriod
}

func (r *round) isUnderloaded(group *groupState) bool {
	return r.now.Monotonic-group.underloadedSince >= r.settings.QuietPeriod
}

func (r *round) isPinned(route placedRoute) bool {
	current, _ := r.view.FindRoute(route.ID)
	return current.PinnedUntil.After(r.now.Wall)
}

func (r *round) describeMaintenance(route placedRoute, reason Reason, detail string) Rationale {
	return Rationale{Reason: reason, Detail: detail, Evidence: r.citeWindows(route.owner.groupEvidence, route.owner.getRecent(1), route.routeEvidence)}
}

func (r *round) splitBySize(route placedRoute) {
	obstacle := r.findObstacle(route.owner, route.routeEvidence, priorityMaintenance)
	if obstacle == "" && (!route.Contains(route.middleKey) || bytes.Equal(route.middleKey, route.Start)) {
		obstacle = SkipNoCutKey
	}
	// The cut would void the evidence of a load that has just risen, and so delay its relief.
	if obstacle == "" && route.owner.getRise() >= minTrend*route.owner.effectiveCapacity {
		obstacle = SkipIncompleteEvidence
	}
	if obstacle != "" {
		r.addSkip(route.owner, routeLoad{routeEvidence: route.routeEvidence}, obstacle)
		return
	}
	half := route.owner.getLatest().findPart(route.routeEvidence).load / 2
	r.addChange(route.owner, Change{
		Action: ActionSplit, Replaced: []keyspace.Route{r.getCurrent(route.ID)},
		Pieces: []Piece{
			{Span: keyspace.Span{Start: route.Start, End: route.middleKey}, Group: route.Group, Load: half},
			{Span: keyspace.Span{Start: route.middleKey, End: route.End}, Group: route.Group, Load: half},
		},
		Rationale: r.describeMaintenance(route, ReasonSize, fmt.Sprintf("the route has %d MiB, the limit is %d", route.bytes>>20, r.settings.MaxRouteBytes>>20)),
	})
}

func (r *round) getMaxMergedBytes() uint64 {
	return uint64(maxMergedShare * float64(r.settings.MaxRouteBytes))
}

// tryMerge merges adjacent routes, or moves one to the other's group, and reports whether it did.
func (r *round) tryMerge(left, right placedRoute) bool {
	if left.bytes+right.bytes > r.getMaxMergedBytes() || !r.isFullyObserved(left.owner) || !r.isFullyObserved(right.owner) {
		return false
	}
	// The source is the quiet side, or the smaller of two equally quiet ones.
	source, target := right, left
	if r.isQuiet(left) && !r.isQuiet(right) || r.isQuiet(left) == r.isQuiet(right) && left.bytes < right.bytes {
		source, target = left, right
	}
	if !r.isWorthMerging(source, target) || r.isPinned(left) || r.isPinned(right) ||
		r.findObstacle(source.owner, source.routeEvidence, priorityMaintenance) != "" {
		return false
	}
	// On an underloaded group routes merge without being quiet, which would undo an operator's cut at once.
	current, _ := r.view.FindRoute(right.ID)
	if current.HasManualStart && !r.isQuiet(right) && r.now.Wall.Sub(current.ChangedAt) < r.settings.QuietPeriod {
		return false
	}
	detail := fmt.Sprintf("the load has been low for %s", r.settings.QuietPeriod)
	if left.owner != right.owner {
		if current.HasManualStart || !r.canReceive(target.owner, priorityMaintenance) {
			return false
		}
		r.moveQuietRoute(source, target.owner, r.describeMaintenance(source, ReasonQuiet, detail+"; the route joins its neighbour's group"))
		return true
	}
	merged := Piece{Span: keyspace.Span{Start: left.Start, End: right.End}, Group: left.Group}
	merged.Load = left.owner.getLatest().findPart(left.routeEvidence).load + left.owner.getLatest().findPart(right.routeEvidence).load
	r.keepQuietHistory(merged.Span, max(left.quietSince, right.quietSince))
	r.addChange(left.owner, Change{
		Action: ActionMerge, Replaced: []keyspace.Route{r.getCurrent(left.ID), r.getCurrent(right.ID)},
		Pieces: []Piece{merged}, Rationale: r.describeMaintenance(left, ReasonQuiet, detail),
	})
	return true
}

// isWorthMerging reports whether joining source to target neither undoes a spread that is still needed
// nor moves cold bytes to the heat.
func (r *round) isWorthMerging(source, target placedRoute) bool {
	switch {
	case r.isQuiet(source) && r.isQuiet(target):
		return source.owner == target.owner || target.owner.utilization < r.settings.HighWatermark-imbalanceTolerance
	case isSingleKey(target.Span) || isSingleKey(source.Span) && !r.isQuiet(source):
		return false
	case source.owner == target.owner:
		return r.isUnderloaded(target.owner) || r.isQuiet(source) && target.owner.utilization < r.settings.HighWatermark-imbalanceTolerance
	default:
		return r.isQuiet(source) && (r.isUnderloaded(target.owner) && source.bytes <= r.getMaxMergedBytes()/2 ||
			source.bytes <= target.bytes/2 && target.owner.utilization < r.settings.TargetUtilization)
	}
}

func (r *round) keepQuietHistory(span keyspace.Span, quietSince time.Duration) {
	r.quietHistories[string(span.Start)] = quietHistory{span: span, quietSince: quietSince, expiresAt: r.now.Monotonic + r.settings.QuietPeriod}
}

func (r *round) moveQuietRoute(route placedRoute, target *groupState, rationale Rationale) {
	r.keepQuietHistory(route.Span, route.quietSince)
	r.addChange(route.owner, Change{
		Action: ActionMove, Replaced: []keyspace.Route{r.getCurrent(route.ID)},
		Pieces: []Piece{{Span: route.Span, Group: target.id}}, Rationale: rationale,
	})
}

// balanceBytes moves route to target if that brings two uneven groups closer.
func (r *round) balanceBytes(route placedRoute, target *groupState, meanBytes float64) {
	source := route.owner
	if source.bytes < target.bytes+3*r.settings.MaxRouteBytes || route.bytes <= r.getMaxMergedBytes()/2 ||
		float64(source.bytes) < meanBytes || float64(source.bytes-target.bytes) < 2*balanceTolerance*meanBytes ||
		source.outgoingCount > 0 || target.incomingCount > 0 || source.utilization >= r.settings.HighWatermark ||
		!r.isQuiet(route) || r.isPinned(route) || r.findObstacle(source, route.routeEvidence, priorityMaintenance) != "" {
		return
	}
	detail := fmt.Sprintf("group %d has %d MiB and group %d has %d MiB", source.id, source.bytes>>20, target.id, target.bytes>>20)
	r.moveQuietRoute(route, target, r.describeMaintenance(route, ReasonByteBalance, detail))
}
