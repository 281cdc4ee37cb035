package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/keyspace"
)

const (
	// materialShare is the share of its group's load from which a route without action gets a skip,
	// and the share of the capacity from which a route may be the cause of an overload.
	materialShare = 0.05
	// minMoveUtilization is the least load that is worth moving a whole route for.
	minMoveUtilization = 0.002
	// minPieceUtilization is the least load that is worth a cut.
	minPieceUtilization = 0.02
	// minGain is the least fall of a source's utilization that is worth a cut, and the least room
	// that makes a group a target.
	minGain = 0.05
	// idleUtilization is the load below which a group may take a key that overloads any group.
	idleUtilization = 0.02
	// imbalanceTolerance is how much more than its source a target may have after a whole move.
	imbalanceTolerance = 0.1
	// drainTime is how soon the backlog of an overload should be served.
	drainTime = 400 * time.Millisecond
	// maxDemandFactor bounds how far beyond the current load a response is sized.
	maxDemandFactor = 8
	maxTargetCount  = 32
)

// relief plans the changes for one overloaded group. Loads are utilizations of the source.
type relief struct {
	*round
	source  *groupState
	reason  Reason
	windows []loadWindow // The evidence.
	share   priority
	// trend is the rise of the source's utilization per second.
	trend float64
	// extraDemand is the load beyond the current one that the response is sized for.
	extraDemand float64
	// unmovableLoad is the load of the source's routes that cannot leave.
	unmovableLoad float64
	// outcomes holds "" for a route that changes, and otherwise the reason why it does not.
	outcomes map[keyspace.RouteID]Reason
}

// quota is the load that a target should receive.
type quota struct {
	target *groupState
	load   float64
}

// attendGroup relieves source if it needs it, or records why it has to wait.
func (r *round) attendGroup(source *groupState) {
	reason, length := r.findTrigger(source.groupEvidence, source.effectiveCapacity)
	if reason != "" {
		r.startRelief(source, reason, length).run()
		return
	}
	if source.getLatest().load < r.settings.HighWatermark*source.effectiveCapacity {
		// A rising load may soon need a spread, which the isolation would delay.
		if source.getTrend(source.effectiveCapacity) == 0 {
			r.isolateDominantKeys(source)
		}
		return
	}
	if r.isStorm && source.getOverloadDuration(r.settings.HighWatermark*source.effectiveCapacity) >= r.settings.MinOverload-RoundInterval {
		r.isBudgetHeld = true
	}
	reason = SkipIncompleteEvidence
	if source.followsTermChange {
		reason = SkipTermChange
	}
	for _, route := range source.listRouteLoads() {
		if route.load >= materialShare*source.getLatest().load {
			r.addSkip(source, route, reason)
		}
	}
}

func (r *round) startRelief(source *groupState, reason Reason, length time.Duration) *relief {
	capacity := source.effectiveCapacity
	e := &relief{
		round: r, source: source, reason: reason, windows: source.getRecent(length), share: priorityEarly,
		trend: source.getTrend(capacity) / capacity, outcomes: map[keyspace.RouteID]Reason{},
	}
	if source.utilization+e.trend*r.settings.ReactionHorizon.Seconds() >= r.settings.TargetCeiling {
		e.share = priorityOverload
	}
	if !r.isStorm { // In a storm, room and routes are too scarce for a margin.
		var backlog float64
		for _, window := range e.windows {
			backlog += window.unservedCost
		}
		backlog = min(max(0, backlog)/capacity, max(0, source.utilization-1))
		growth := e.trend * r.settings.SizingHorizon.Seconds()
		if growth == 0 { // A rise that is too noisy to trigger relief still sizes it, within a lower bound.
			growth = min(measureSlope(e.windows[1:])/capacity*r.settings.SizingHorizon.Seconds(), 2*source.utilization)
		}
		e.extraDemand = min(growth+backlog/drainTime.Seconds(), (maxDemandFactor-1)*source.utilization)
	}
	return e
}

// run moves whole routes if that is enough, and otherwise cuts the heaviest ones.
func (e *relief) run() {
	routes := e.source.listRouteLoads()
	initial := e.source.utilization
	for _, route := range routes {
		if route.load < e.toLoad(materialShare*initial) && route != routes[0] {
			break
		}
		if obstacle := e.findObstacle(e.source, route.routeEvidence, e.share); obstacle != "" {
			if obstacle == SkipCooldown && isSingleKey(route.Span) {
				obstacle = SkipSingleHotKey
			}
			e.leave(route, obstacle)
		}
	}
	majorCount := sort.Search(len(routes), func(index int) bool { return routes[index].load < e.toLoad(materialShare) })
	var minorLoad float64
	for _, route := range routes[majorCount:] {
		minorLoad += route.load / e.source.effectiveCapacity
	}
	e.moveWholeRoutes(routes[:majorCount], 0)
	if e.source.utilization == initial || e.trend > 0 || e.source.utilization > e.settings.HighWatermark-minGain {
		for _, route := range routes[:majorCount] {
			if _, isDecided := e.outcomes[route.ID]; !isDecided {
				e.cutRoute(route)
			}
		}
	}
	// Minor routes move only if they are too much by themselves. Otherwise they would spend the budget
	// that the cause needs.
	if minorLoad > e.getGoal() {
		e.moveWholeRoutes(routes[majorCount:], e.source.utilization-minorLoad+e.getGoal())
	}
	e.addSkips(routes, initial)
}

// addSkips explains the material routes that get no action. initial is the source's utilization before.
func (e *relief) addSkips(routes []routeLoad, initial float64) {
	for index, route := range routes {
		reason, isDecided := e.outcomes[route.ID]
		if isDecided && reason == "" || index > 0 && route.load < e.toLoad(materialShare*initial) {
			continue
		}
		if e.source.utilization < initial && (reason == "" || reason == SkipNoTarget) && e.source.utilization < e.settings.HighWatermark {
			reason = SkipRelievedByOthers
		}
		e.addSkip(e.source, route, cmp.Or(reason, e.findLimit(e.source, e.share), SkipNoTarget))
	}
}

func (e *relief) toLoad(utilization float64) float64 { return utilization * e.source.effectiveCapacity }

// leave decides that route stays as it is.
func (e *relief) leave(route routeLoad, reason Reason) {
	e.outcomes[route.ID] = reason
	e.unmovableLoad += route.load / e.source.effectiveCapacity
}

// getSlowdown returns how much more of target's capacity than of source's a load takes. It is never
// below 1, because the source's low capacity may be due to load that costs more than it seems to.
func (r *round) getSlowdown(source, target *groupState) float64 {
	ratio := source.effectiveCapacity / target.effectiveCapacity
	if ratio > 1.1 && (target.isCapacityObserved || target.getLatest().load >= r.settings.LowWatermark*target.capacity) {
		return ratio
	}
	return 1
}

// getOccupancy returns the projected utilization, with the load that has not left yet.
func (g *groupState) getOccupancy() float64 {
	return g.utilization + g.getLatest().leavingLoad/g.effectiveCapacity
}

// listTargets returns the groups that have room, least loaded first.
func (e *relief) listTargets() []*groupState {
	limit := e.settings.TargetCeiling - minGain
	if e.isStorm {
		limit = e.settings.HighWatermark - minGain
	}
	var targets []*groupState
	for _, state := range e.states {
		if state != e.source && e.canReceive(state, e.share) && state.getOccupancy() <= limit {
			targets = append(targets, state)
		}
	}
	slices.SortStableFunc(targets, compareOccupancy)
	return targets
}

func compareOccupancy(a, b *groupState) int { return cmp.Compare(a.getOccupancy(), b.getOccupancy()) }

func (e *relief) getGoal() float64 {
	if e.isStorm {
		return e.settings.HighWatermark - imbalanceTolerance
	}
	return e.settings.TargetUtilization
}

// fillLevel returns the utilization at which the source and targets share the source's load, if the
// source keeps at least floor.
func (e *relief) fillLevel(targets []*groupState, load, floor float64) float64 {
	var occupied, size float64
	for _, target := range targets {
		slowdown := e.getSlowdown(e.source, target)
		occupied, size = occupied+target.getOccupancy()/slowdown, size+1/slowdown
	}
	if level := (load + occupied) / (size + 1); level >= floor || size == 0 {
		return level
	}
	return (load - floor + occupied) / size
}

// assignQuotas picks the fewest targets, at most limit, that bring the expected demand down to the
// goal, and levels the current load over them.
func (e *relief) assignQuotas(load, floor float64, limit int, excluded []*groupState) (quotas []quota, level float64) {
	targets := slices.DeleteFunc(e.listTargets(), func(target *groupState) bool { return slices.Contains(excluded, target) })
	if e.settings.Naive.HalveOnce {
		limit = min(limit, 1)
	}
	count := 0
	for count < min(len(targets), limit, maxTargetCount) {
		if count > 0 && e.fillLevel(targets[:count], load+e.extraDemand, floor) <= e.getGoal() ||
			targets[count].getOccupancy()+minPieceUtilization >= e.fillLevel(targets[:count+1], load, floor) {
			break
		}
		count++
	}
	level = e.fillLevel(targets[:count], load, floor)
	for _, target := range targets[:count] {
		room := min(level, e.settings.TargetCeiling) - target.getOccupancy()
		quotas = append(quotas, quota{target: target, load: room / e.getSlowdown(e.source, target)})
	}
	return quotas, level
}

// moveWholeRoutes moves routes, heaviest first, to the least loaded group that they fit on, until the
// source is at its goal or at minGoal.
func (e *relief) moveWholeRoutes(routes []routeLoad, minGoal float64) {
	if len(routes) == 0 || e.findLimit(e.source, e.share) != "" {
		return
	}
	_, level := e.assignQuotas(e.source.utilization, e.unmovableLoad, maxTargetCount, nil)
	goal, limit := max(level, e.getGoal()), max(level+minPieceUtilization, e.settings.HighWatermark-minGain)
	if e.trend > 0 {
		goal, limit = level, 1.15*level
	}
	goal, limit = max(goal, minGoal), min(limit, e.settings.TargetCeiling)
	targets := e.listTargets()
	for _, route := range routes {
		load := route.load / e.source.effectiveCapacity
		if len(targets) == 0 || e.source.utilization <= goal || load < minMoveUtilization || e.findLimit(e.source, e.share) != "" {
			return
		}
		if _, isDecided := e.outcomes[route.ID]; isDecided {
			continue
		}
		target := targets[0]
		after := target.getOccupancy() + load*e.getSlowdown(e.source, target)
		fits := after <= limit && after <= max(e.source.utilization-load, level)+imbalanceTolerance && after <= e.source.utilization-minGain
		if isSingleKey(route.Span) {
			latest := e.source.getLatest()
			otherLoad := (latest.load - latest.findPart(route.routeEvidence).load) / e.source.effectiveCapacity
			fits = e.canTakeKey(target, load, min(otherLoad, e.source.utilization-load))
		} else if fits && load >= minHotKeyUtilization {
			fits = len(e.findMaterialKeys(e.source, e.windows, route)) == 0
		}
		if !fits || e.findObstacle(e.source, route.routeEvidence, e.share) != "" {
			continue
		}
		if e.now.Monotonic < e.moveBackoffs[route.ID].endsAt {
			e.leave(route, SkipCooldown)
			continue
		}
		e.extendMoveBackoff(route.ID)
		e.outcomes[route.ID] = ""
		e.addChange(e.source, Change{
			Action: ActionMove, Replaced: []keyspace.Route{e.getCurrent(route.ID)},
			Pieces: []Piece{{Span: route.Span, Group: target.id, Load: route.load}}, Rationale: e.describe(route),
		})
		targets = e.listTargets()
	}
}

// canTakeKey reports whether one key is better off on target than beside the source's otherLoad. A
// key that no group can carry goes only to an idle group, where it harms no other.
func (e *relief) canTakeKey(target *groupState, keyLoad, otherLoad float64) bool {
	after := target.getOccupancy() + keyLoad*e.getSlowdown(e.source, target)
	return after <= keyLoad+otherLoad-minPieceUtilization-imbalanceTolerance*otherLoad && (after <= e.settings.TargetCeiling || target.getOccupancy() <= idleUtilization && !e.isStorm)
}

func (r *round) getCurrent(id keyspace.RouteID) keyspace.Route {
	route, _ := r.view.FindRoute(id)
	return route.Route
}

func (e *relief) describe(route routeLoad) Rationale {
	detail := fmt.Sprintf("group %d is at %.0f%% of its capacity of %.0f/s", e.source.id, 100*e.source.utilization, e.source.effectiveCapacity)
	if e.trend > 0 {
		detail += fmt.Sprintf(", rising by %.0f%% a second", 100*e.trend)
	}
	return Rationale{Reason: e.reason, Detail: detail, Load: route.load, Evidence: e.citeWindows(e.source.groupEvidence, e.windows, route.routeEvidence)}
}
