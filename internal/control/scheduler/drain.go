package scheduler

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

// GetRouteLoad returns the recent load of route, or 0 if its group has not listed it.
func (p Placement) GetRouteLoad(route keyspace.Route) float64 {
	return p.round.findRouteLoad(route).load
}

// findRouteLoad returns the zero value if the group of route has no evidence of it.
func (r *round) findRouteLoad(route keyspace.Route) routeLoad {
	source := r.stateByID[route.Group]
	if source == nil || source.routes[route.ID] == nil || source.routes[route.ID].Generation != route.Generation {
		return routeLoad{}
	}
	evidence := source.routes[route.ID]
	return routeLoad{routeEvidence: evidence, load: source.forecast.current.averageRouteLoad(evidence)}
}

// PlaceDrained returns the change that takes route off its draining group: a move, or a split if no single group
// has capacity for its load. It returns false while that load is unknown, or if the groups with fewer than maxHandoffs
// unfinished handoffs cannot carry it below the high watermark.
func (p Placement) PlaceDrained(route keyspace.Route, maxHandoffs int) (Change, bool) {
	r := p.round
	if !r.isLoadKnown(route) {
		return Change{}, false
	}
	retainingGroups := r.view.ListRetainingGroups(route.Span)
	// A drain is not urgent, so its data never goes to fewer replicas.
	targets := slices.DeleteFunc(slices.Clone(r.states), func(state *groupState) bool {
		return state.id == route.Group || r.findExclusion(state) != "" || state.IsDegraded || !r.hasSettled(state) ||
			slices.Contains(retainingGroups, state.id)
	})
	drained := r.findRouteLoad(route)
	// A route follows the other keys of its transactions at once, because they are divided until it has.
	companion := r.findCompanion(route)
	if slices.Contains(targets, companion) && r.canReceiveDrainedLoad(companion, drained.load) {
		targets = []*groupState{companion}
		maxHandoffs = max(maxHandoffs, r.MaxHandoffs)
	}
	targets = slices.DeleteFunc(targets, func(state *groupState) bool { return state.incomingCount >= maxHandoffs })
	change := Change{
		Action: ActionMove, Replaced: []keyspace.Route{route}, Pieces: p.assignPieces(route, drained.load, targets),
		Rationale: Rationale{Reason: ReasonDrain},
	}
	if len(change.Pieces) > 1 {
		source := r.stateByID[route.Group]
		windows := source.windows.getSince(drained.firstSequence)
		if len(windows) < minEvidenceCount {
			return Change{}, false
		}
		change.Action = ActionSplit
		change.Detail = "no single group has capacity for the route's load"
		change.Load = drained.load
		change.Evidence = r.citeWindows(source.groupEvidence, windows, drained.routeEvidence)
	}
	for _, piece := range change.Pieces {
		target := r.stateByID[piece.Group]
		target.load += piece.Load
		target.incomingCount++
		target.reserve(piece.Span, piece.Load, r.now.Monotonic)
		if drained.routeEvidence != nil {
			target.expectedBytes += drained.bytes / uint64(len(change.Pieces))
		}
	}
	r.drainedPieces[route.ID] = change.Pieces
	return change, len(change.Pieces) > 0
}

// hasSettled reports whether group has reported for long enough to show its load. After an election, clients
// first have to find its leader.
func (r *round) hasSettled(group *groupState) bool {
	return group != nil && r.now.Monotonic-group.observedSince >= r.TrendLength
}

// isLoadKnown reports whether the windows of the group of route would have listed it if it had load.
func (r *round) isLoadKnown(route keyspace.Route) bool {
	source := r.stateByID[route.Group]
	if !r.hasSettled(source) {
		return false
	}
	evidence := source.routes[route.ID]
	isMeasured := evidence != nil && evidence.Generation == route.Generation &&
		evidence.firstSequence < source.windows.getLatest().sequence
	current, _ := r.view.FindRoute(route.ID)
	return isMeasured || r.getAge(current, r.now) >= timing.MaxReportAge
}

// CheckDrain returns an error if the other groups could not carry the load of group id below the high watermark.
func (p Placement) CheckDrain(id keyspace.GroupID) error {
	targets := slices.DeleteFunc(p.listEligible(), func(state *groupState) bool { return state.id == id })
	if len(targets) == 0 {
		return nil
	}
	var load, capacity float64
	for _, state := range p.round.states {
		load += state.load
	}
	for _, state := range targets {
		capacity += state.capacity
	}
	limit := p.round.HighWatermark
	if load > limit*capacity {
		return fmt.Errorf("without group %d the others would be at %.0f%% of their capacity, and the limit is %.0f%%",
			id, 100*load/capacity, 100*limit)
	}
	source := p.round.stateByID[id]
	if source == nil {
		return nil
	}
	for _, route := range source.listRouteLoads() {
		pieces := p.assignPieces(route.Route, route.load, targets)
		if pieces == nil {
			return fmt.Errorf("route %d has %.0f%% of the capacity of group %d, and no cut divides that load so that "+
				"the others stay below %.0f%%", route.ID, 100*route.load/source.capacity, id, 100*limit)
		}
		for _, piece := range pieces {
			p.round.stateByID[piece.Group].load += piece.Load
		}
	}
	return nil
}

// canReceiveDrainedLoad reports whether target can receive load from a draining group.
func (r *round) canReceiveDrainedLoad(target *groupState, load float64) bool {
	isIdle := target.getUtilization() < r.MinUtilization
	return load == 0 || isIdle || target.load+load < r.HighWatermark*target.capacity
}

// assignPieces returns the pieces in which targets can receive route with its load, or nil. It changes no state.
func (p Placement) assignPieces(route keyspace.Route, load float64, targets []*groupState) []Piece {
	r := p.round
	var best *groupState
	for _, state := range targets {
		isHot := load >= r.MinUtilization*state.capacity
		if r.canReceiveDrainedLoad(state, load) && (best == nil || r.compareGroups(state, best, isHot) < 0) {
			best = state
		}
	}
	if best != nil {
		return []Piece{{Span: route.Span, Group: best.id, Load: load}}
	}
	if len(targets) == 0 {
		return nil
	}
	pieces := r.divideLoad(route.Span, p.measureDrainedLoad(route, load), targets)
	if !r.canDrainDivided(route, pieces) {
		return nil
	}
	return pieces
}

// measureDrainedLoad returns how load lies on the keys of route. A moving hot spot counts as the first key of its
// enclosure, so that no cut divides it.
func (p Placement) measureDrainedLoad(route keyspace.Route, load float64) distribution {
	source := p.round.stateByID[route.Group]
	evidence := source.routes[route.ID]
	windows := source.windows.getSince(evidence.firstSequence)
	points := listPoints(evidence, nil, windows)
	sampled := newDistribution(points, 1)
	for _, span := range encloseDrifts(p.round.findDrifts(points, len(windows)), sampled) {
		for index := range points {
			if span.Contains(points[index].key) {
				points[index].key = span.Start
			}
		}
	}
	return newDistribution(points, load/sampled.getTotal())
}

// divideLoad cuts span so that each of targets stays below the high watermark, or returns nil. In key order, it
// fills the emptiest target to halfway between that and the level at which all targets would be equal.
func (r *round) divideLoad(span keyspace.Span, sampled distribution, targets []*groupState) (pieces []Piece) {
	loads := map[keyspace.GroupID]float64{}
	totalLoad := sampled.getTotal()
	var totalCapacity float64
	for _, state := range targets {
		loads[state.id] = state.load
		totalLoad += state.load
		totalCapacity += state.capacity
	}
	level := min(r.HighWatermark, (totalLoad/totalCapacity+r.HighWatermark)/2)
	var target *groupState
	for first, end := 0, 0; first < len(sampled.keys); first = end {
		for end < len(sampled.keys) && bytes.Equal(sampled.keys[end], sampled.keys[first]) {
			end++
		}
		keyLoad := sampled.getLoadBefore(end) - sampled.getLoadBefore(first)
		if target == nil || loads[target.id]+keyLoad >= level*target.capacity {
			emptiest := slices.MaxFunc(targets, func(a, b *groupState) int {
				return cmp.Compare(level*a.capacity-loads[a.id], level*b.capacity-loads[b.id])
			})
			if loads[emptiest.id]+keyLoad >= r.HighWatermark*emptiest.capacity || len(pieces) == maxTargetCount {
				return nil
			}
			if emptiest != target {
				target = emptiest
				pieces = append(pieces, Piece{Span: span, Group: target.id})
				if first > 0 {
					cut := keyspace.Separate(sampled.keys[first-1], sampled.keys[first])
					pieces[len(pieces)-2].End = cut
					pieces[len(pieces)-1].Start = cut
				}
			}
		}
		loads[target.id] += keyLoad
		pieces[len(pieces)-1].Load += keyLoad
	}
	return pieces
}
