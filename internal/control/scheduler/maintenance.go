package scheduler

import (
	"bytes"
	"fmt"
	"maps"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// A pass examines routesPerPass routes for size and merges, up to its first change, and then balances bytes.
	// passInterval leaves most of the catalog's commits to relief.
	routesPerPass = 1000
	passInterval  = 2 * RoundInterval
	// maxMergedShare of MaxRouteBytes bounds a merge's result, so that it is not split again. Routes
	// of at most half of that move for a merge, and larger ones for balance, so neither undoes the other.
	maxMergedShare = 0.75
)

type maintenanceState struct {
	// The next pass starts at cursor, at dueAt.
	cursor    []byte
	dueAt     time.Duration
	histories map[string]quietHistory // By start key.
	arrivals  []arrival
}

// quietHistory carries a quiet period over to the route that a merge, or a move for one, creates.
type quietHistory struct {
	span                  keyspace.Span
	quietSince, expiresAt time.Duration
}

func (m *maintenanceState) findHistory(span keyspace.Span) (quietHistory, bool) {
	history, found := m.histories[string(span.Start)]
	return history, found && history.span.Equal(span)
}

// placedRoute is a route with its owner's evidence.
type placedRoute struct {
	*routeEvidence
	owner *groupState
}

// maintainRoutes runs a pass if one is due.
func (r *round) maintainRoutes() {
	state := &r.maintenance
	// Rounds jitter, so one that is nearly due runs the pass.
	if r.now.Monotonic < state.dueAt-RoundInterval/2 {
		return
	}
	state.dueAt = r.now.Monotonic + passInterval
	maps.DeleteFunc(state.histories, func(_ string, history quietHistory) bool {
		return r.now.Monotonic >= history.expiresAt
	})
	r.splitAndMergeRoutes()
	r.balanceBytes()
}

// splitAndMergeRoutes examines the next routes in key order.
func (r *round) splitAndMergeRoutes() {
	state := &r.maintenance
	var previous placedRoute
	start := state.cursor
	count := 0
	changeCount := len(r.changes)
	state.cursor = nil
	for route := range r.view.Table().Overlapping(keyspace.Span{Start: start}) {
		current := r.findPlacedRoute(route)
		switch {
		case current.routeEvidence == nil:
			r.skipIfOversized(route)
		case current.bytes >= r.MaxRouteBytes:
			r.splitBySize(current)
		case previous.routeEvidence != nil:
			r.tryMerge(previous, current)
		}
		previous = current
		count++
		if count == routesPerPass || len(r.changes) > changeCount {
			state.cursor = route.Start
			return
		}
	}
}

// canReceiveQuietRoute leaves most of a group's handoffs to relief.
func (r *round) canReceiveQuietRoute(group *groupState) bool {
	return r.findExclusion(group) == "" && !group.IsDegraded && group.getUtilization() < r.goal &&
		group.incomingCount <= r.MaxHandoffs/4
}

// findPlacedRoute returns route with its evidence, or the zero value if its size is unknown or it is changing.
func (r *round) findPlacedRoute(route keyspace.Route) placedRoute {
	owner := r.stateByID[route.Group]
	if owner == nil || r.isImporting(route) || r.isPending(route.ID) {
		return placedRoute{}
	}
	evidence := owner.routes[route.ID]
	if evidence == nil || !evidence.hasSize || evidence.isStale || evidence.Generation != route.Generation {
		return placedRoute{}
	}
	return placedRoute{routeEvidence: evidence, owner: owner}
}

func (r *round) isFullyObserved(group *groupState) bool {
	return r.now.Monotonic-group.observedSince >= r.QuietPeriod
}

func (r *round) isQuietFor(route placedRoute, duration time.Duration) bool {
	return r.isFullyObserved(route.owner) && r.now.Monotonic-route.quietSince >= duration
}

func (r *round) isPinned(route placedRoute) bool {
	current, _ := r.view.FindRoute(route.ID)
	return current.PinnedUntil.After(r.now.Wall)
}

func (r *round) describeMaintenance(route placedRoute, reason Reason, detail string) Rationale {
	evidence := r.citeWindows(route.owner.groupEvidence, route.owner.windows.getRecent(1), route.routeEvidence)
	return Rationale{Reason: reason, Detail: detail, Evidence: evidence}
}

func (route placedRoute) getLoad() float64 {
	return route.owner.windows.getLatest().findPart(route.routeEvidence).load
}

func (r *round) splitBySize(route placedRoute) {
	skipReason := r.findSkipReason(route.owner, route.routeEvidence)
	switch {
	case skipReason != "":
	case route.IsSingleKey():
		skipReason = SkipSingleHotKey
	case !route.Contains(route.middleKey) || bytes.Equal(route.middleKey, route.Start):
		skipReason = SkipNoCutKey
	case route.owner.forecast.isRising: // The cut would void the evidence for a relief.
		skipReason = SkipIncompleteEvidence
	}
	if skipReason != "" {
		r.addSkip(route.owner, routeLoad{routeEvidence: route.routeEvidence}, skipReason)
		return
	}
	detail := fmt.Sprintf("the route has %d MiB, the limit is %d", route.bytes>>20, r.MaxRouteBytes>>20)
	var pieces []Piece
	halves := []keyspace.Span{{Start: route.Start, End: route.middleKey}, {Start: route.middleKey, End: route.End}}
	for _, span := range halves {
		pieces = append(pieces, Piece{Span: span, Group: route.Group, Load: route.getLoad() / 2})
	}
	r.addChange(route.owner, Change{
		Action: ActionSplit, Replaced: []keyspace.Route{r.getCurrent(route.ID)}, Pieces: pieces,
		Rationale: r.describeMaintenance(route, ReasonSize, detail),
	})
}

// skipIfOversized records that route, which cannot be split yet, has already imported MaxRouteBytes.
func (r *round) skipIfOversized(route keyspace.Route) {
	owner := r.stateByID[route.Group]
	if owner == nil || !r.isImporting(route) {
		return
	}
	evidence := owner.routes[route.ID]
	if evidence != nil && evidence.Generation == route.Generation && evidence.bytes >= r.MaxRouteBytes {
		r.addSkip(owner, routeLoad{routeEvidence: evidence}, SkipHandoffInProgress)
	}
}

func (r *round) getMaxMergedBytes() uint64 { return uint64(maxMergedShare * float64(r.MaxRouteBytes)) }

// selectMergeSource returns the one of two adjacent routes that may join the other, if they may merge. Two routes
// that both have load never do, so no merge undoes a spread that is in use.
func (r *round) selectMergeSource(left, right placedRoute) (source, target placedRoute, canMerge bool) {
	if left.bytes+right.bytes > r.getMaxMergedBytes() || r.isPinned(left) || r.isPinned(right) {
		return source, target, false
	}
	// The source is the quiet side, or the smaller of two quiet ones.
	source = right
	target = left
	if r.isQuietFor(left, r.CutRetention) && (left.bytes < right.bytes || !r.isQuietFor(right, r.CutRetention)) {
		source = left
		target = right
	}
	if !r.isQuietFor(source, r.CutRetention) || !r.isFullyObserved(target.owner) || r.findLimit(source.owner) != "" {
		return source, target, false
	}
	return source, target, r.isQuietFor(target, r.CutRetention) || r.canAbsorb(target, right)
}

// mayMergeInPlace reports whether route can merge with a neighbor on its own group, or may once that has arrived.
// A move would then be wasted, or would undo the one that brought them together.
func (r *round) mayMergeInPlace(route placedRoute) bool {
	for _, neighbor := range r.view.ListNeighbors(route.Route) {
		if neighbor.Group != route.Group {
			continue
		}
		left := r.findPlacedRoute(neighbor)
		right := route
		if left.routeEvidence == nil {
			return true
		}
		if bytes.Compare(neighbor.Start, route.Start) > 0 {
			left, right = right, left
		}
		if _, _, canMerge := r.selectMergeSource(left, right); canMerge {
			return true
		}
	}
	return false
}

// tryMerge merges adjacent routes, or moves one to the other's group, if they may merge.
func (r *round) tryMerge(left, right placedRoute) {
	source, target, canMerge := r.selectMergeSource(left, right)
	if !canMerge {
		return
	}
	detail := fmt.Sprintf("the load has been low for %s", r.CutRetention)
	if left.owner != right.owner {
		cut, _ := r.view.FindRoute(right.ID)
		if cut.HasManualStart || source.bytes > r.getMaxMergedBytes()/2 || !r.canReceiveQuietRoute(target.owner) ||
			r.mayMergeInPlace(source) || r.dividesKeySets(source.owner, source.Route, target.owner.id) {
			return
		}
		detail += "; the route joins its neighbor's group"
		r.moveQuietRoute(source, target.owner, r.describeMaintenance(source, ReasonQuiet, detail))
		return
	}
	r.mergeRoutes(left, right, detail)
}

// mergeRoutes merges adjacent routes of one group.
func (r *round) mergeRoutes(left, right placedRoute, detail string) {
	merged := Piece{
		Span: keyspace.Span{Start: left.Start, End: right.End}, Group: left.Group, Load: left.getLoad() + right.getLoad(),
	}
	r.keepQuietHistory(merged.Span, max(left.quietSince, right.quietSince))
	r.addChange(left.owner, Change{
		Action: ActionMerge, Replaced: []keyspace.Route{r.getCurrent(left.ID), r.getCurrent(right.ID)},
		Pieces: []Piece{merged}, Rationale: r.describeMaintenance(left, ReasonQuiet, detail),
	})
}

// canAbsorb reports whether target, which is not quiet, may take a quiet neighbor. right starts at their cut. Only
// a route whose load is steady may: in a lull, a sale's pieces stay apart from the cold keys around them.
func (r *round) canAbsorb(target, right placedRoute) bool {
	cut, _ := r.view.FindRoute(right.ID)
	isCutOld := r.getAge(cut, r.now) >= r.CutRetention || r.isQuietFor(right, r.CutRetention)
	isSteady := r.now.Monotonic-target.quietSince < r.TrendLength && !target.owner.forecast.isRising
	return isCutOld && isSteady && !target.IsSingleKey() && target.owner.getUtilization() < r.TargetUtilization
}

func (r *round) keepQuietHistory(span keyspace.Span, quietSince time.Duration) {
	r.maintenance.histories[string(span.Start)] = quietHistory{
		span: span, quietSince: quietSince, expiresAt: r.now.Monotonic + r.QuietPeriod,
	}
}

func (r *round) moveQuietRoute(route placedRoute, target *groupState, rationale Rationale) {
	r.keepQuietHistory(route.Span, route.quietSince)
	r.addChange(route.owner, Change{
		Action: ActionMove, Replaced: []keyspace.Route{r.getCurrent(route.ID)},
		Pieces: []Piece{{Span: route.Span, Group: target.id}}, Rationale: rationale,
	})
}
