package scheduler

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// materialShare is the share of its group's load from which a route without action gets a skip,
	// and the share of the capacity from which a route may be the cause of an overload.
	materialShare = 0.05
	// minMajorShare is the share of its group's load that such a major route has too.
	minMajorShare = 0.02
	// A group's rise is its own if it is minRiseExcess times the rise that most groups have.
	minRiseExcess = 3
	// A route is steady if its load rises by less than minRiseShare of the fastest route's rise.
	minRiseShare = 0.2
	// bytesPerOverloadCost is how many bytes may move for each cost unit that their route has been offered
	// during the overload: a full route after half a second at 2,000/s, or after 10 s at 100/s.
	bytesPerOverloadCost = 256 << 10
	// minPieceUtilization is the least load that is worth a cut.
	minPieceUtilization = 0.02
	// drainTime is how soon the backlog of an overload should be served.
	drainTime = 400 * time.Millisecond
	// maxDemandFactor bounds how far beyond the current load a response is sized.
	maxDemandFactor = 16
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

// evaluateGroup relieves source if it needs it, or records why it has to wait.
func (r *round) evaluateGroup(source *groupState) {
	reason, length := r.findTrigger(source.groupEvidence, source.effectiveCapacity)
	if reason == ReasonRisingLoad && !r.isRiseUrgent(source) {
		reason = ""
	}
	if reason != "" {
		if r.now.Monotonic-source.reliefAt > shedPenalty {
			source.reliefSince = r.now.Monotonic - length
		}
		source.reliefAt = r.now.Monotonic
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
	minLoad := materialShare * source.getLatest().load
	for _, route := range source.listRouteLoads(minLoad) {
		if route.load >= minLoad {
			r.addSkip(source, route, reason)
		}
	}
}

// isRiseUrgent reports whether source's rising load is to be met now. No move helps against a rise that
// nine groups in ten share.
func (r *round) isRiseUrgent(source *groupState) bool {
	rises, rise := r.listRises(), source.getRise()
	horizon, _ := r.getHorizons(source)
	return rise >= minRiseExcess*rises[len(rises)/10] &&
		source.getMeanLoad(0, trendBlock)+source.getTrend(source.effectiveCapacity)*horizon >= r.settings.HighWatermark*source.effectiveCapacity
}

// getHorizons returns how early source's trend is met, and how long it is assumed to last. Load that the
// other groups lose is drifting: it leaves again, and an early or wide spread would only add routes.
func (r *round) getHorizons(source *groupState) (reactionSeconds, sizingSeconds float64) {
	var netRise float64
	for _, rise := range r.listRises() {
		netRise += rise
	}
	if netRise < source.getRise()/2 {
		return r.settings.ReactionHorizon.Seconds() / 2, r.settings.ReactionHorizon.Seconds()
	}
	return r.settings.ReactionHorizon.Seconds(), r.settings.SizingHorizon.Seconds()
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
		_, horizon := r.getHorizons(source)
		growth := e.trend * horizon
		if growth == 0 { // A rise that is too noisy to trigger relief still sizes it, within a lower bound.
			growth = min(measureSlope(e.windows[1:])/capacity*horizon, 2*source.utilization)
		}
		drain := backlog / drainTime.Seconds()
		if r.now.Monotonic-source.shedAt <= shedPenalty { // Clients hold a backlog that is older than the evidence.
			drain = max(drain, source.utilization)
		}
		e.extraDemand = min(growth+drain, (maxDemandFactor-1)*source.utilization)
	}
	return e
}

// run moves whole routes if that is enough, and otherwise cuts the heaviest ones.
func (e *relief) run() {
	initial, minLoad := e.source.utilization, 0.0
	if e.findLimit(e.source, e.share) != "" { // Nothing can change, so only the routes that get a skip matter.
		minLoad = e.toLoad(materialShare * initial)
	}
	routes := e.source.listRouteLoads(minLoad)
	for _, route := range routes {
		if route.load < e.toLoad(materialShare*initial) && route != routes[0] {
			break
		}
		if obstacle := e.findReliefObstacle(route); obstacle != "" {
			if obstacle == SkipCooldown && isSingleKey(route.Span) {
				obstacle = SkipSingleHotKey
			}
			e.leave(route, obstacle)
		}
	}
	latest := e.source.getLatest()
	minMajorLoad := max(e.toLoad(materialShare), minMajorShare*(latest.load+latest.leavingLoad))
	majorCount := sort.Search(len(routes), func(index int) bool { return routes[index].load < minMajorLoad })
	if e.reason == ReasonRisingLoad {
		e.leaveSteadyRoutes(routes[:majorCount])
	}
	e.cutLargeRoutes(routes[:majorCount])
	e.moveWholeRoutes(routes[:majorCount], 0, math.Inf(1))
	if e.source.utilization == initial || e.trend > 0 || e.source.utilization > e.settings.HighWatermark-minGain {
		for _, route := range routes[:majorCount] {
			if _, isDecided := e.outcomes[route.ID]; !isDecided {
				e.cutRoute(route)
			}
		}
	}
	e.moveMinorRoutes(routes[majorCount:])
	e.addSkips(routes, initial)
}

// findReliefObstacle returns why route cannot change now, or "". The more bytes a route has for its
// load, the longer the overload must have lasted, so that a burst does not start a large copy.
func (e *relief) findReliefObstacle(route routeLoad) Reason {
	obstacle := e.findObstacle(e.source, route.routeEvidence, e.share)
	requiredSeconds := min(float64(route.bytes)/route.load/bytesPerOverloadCost, lastingOverload.Seconds())
	if obstacle == "" && (e.now.Monotonic-e.source.reliefSince).Seconds() < requiredSeconds {
		return SkipIncompleteEvidence
	}
	return obstacle
}

// leaveSteadyRoutes leaves the routes that have no material part in the source's rising load.
func (e *relief) leaveSteadyRoutes(routes []routeLoad) {
	windows := e.source.getRecent(trendBlockCount * trendBlock)
	earlier, later := windows[:len(windows)/2], windows[len(windows)/2:]
	rises, maxRise := make([]float64, len(routes)), 0.0
	for index, route := range routes {
		rises[index] = getMeanRouteLoad(later, route.routeEvidence) - getMeanRouteLoad(earlier, route.routeEvidence)
		maxRise = max(maxRise, rises[index])
	}
	for index, route := range routes {
		if _, isDecided := e.outcomes[route.ID]; !isDecided && rises[index] < minRiseShare*maxRise {
			e.leave(route, SkipRelievedByOthers)
		}
	}
}

// cutLargeRoutes cuts the routes that one target would have to serve at a high load throughout a long
// import, in which they cannot change again. A route that no cut divides may still move whole.
func (e *relief) cutLargeRoutes(routes []routeLoad) {
	for _, route := range routes {
		if _, isDecided := e.outcomes[route.ID]; isDecided || route.load < e.toLoad(e.settings.TargetUtilization) ||
			e.getMinTargetCount(route) < 2 || len(e.listTargets()) < 2 {
			continue
		}
		unmovableLoad := e.unmovableLoad
		if e.cutRoute(route); e.outcomes[route.ID] != "" {
			delete(e.outcomes, route.ID)
			e.unmovableLoad = unmovableLoad
		}
	}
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
		if reason = cmp.Or(reason, e.findLimit(e.source, e.share), SkipNoTarget); reason == SkipNoTarget && e.isWaitingForImports() {
			reason = SkipHandoffLimit
		}
		e.addSkip(e.source, route, reason)
	}
}

// isWaitingForImports reports whether a group with room is no target only for its unfinished handoffs.
func (e *relief) isWaitingForImports() bool {
	return slices.ContainsFunc(e.states, func(state *groupState) bool {
		return !e.isWithin(state.incomingCount, e.settings.MaxTargetHandoffs, e.share) && state.isEligible && state.utilization < e.getGoal()
	})
}

func (e *relief) toLoad(utilization float64) float64 { return utilization * e.source.effectiveCapacity }

// leave decides that route stays as it is.
func (e *relief) leave(route routeLoad, reason Reason) {
	e.outcomes[route.ID] = reason
	e.unmovableLoad += route.load / e.source.effectiveCapacity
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
