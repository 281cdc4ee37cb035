package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// longAgo precedes every monotonic time.
const longAgo = math.MinInt64 / 2

// peakCapacityDecay is the time constant of [groupEvidence.peakCapacity].
const peakCapacityDecay = 10 * time.Minute

// routeEvidence is what one group has reported about one generation of a route.
type routeEvidence struct {
	keyspace.Route
	// isStale is set once the route has been replaced. checkedEpoch is when that was last checked.
	isStale      bool
	checkedEpoch uint64
	// isKept is true if the route is stale, and all of its keys stay on the group.
	isKept bool
	// firstSequence is the first window that could have listed the route.
	firstSequence uint64
	// trackedAt is when the group first reported the route.
	trackedAt time.Duration
	// quietSince is when the route last had load or, if this term has seen none, may have had it.
	quietSince time.Duration
	hasSize    bool
	bytes      uint64
	middleKey  []byte
	// hasSteadyLoad is true if most of the route's load preceded its group's last flood.
	hasSteadyLoad bool
	// Until risenUntil, the route's load counts as a cause of its group's overload.
	risenUntil time.Duration
	// listIndex is the route's index in the latest list of listRouteLoads, which saves a map.
	listIndex int
}

type routePart struct {
	route  *routeEvidence
	load   float64
	detail *pb.RouteDetail
}

type loadWindow struct {
	sequence uint64
	duration time.Duration
	// load excludes the routes that have been replaced or are leaving. leavingLoad is the latter's.
	load, leavingLoad float64
	// keptLoad is that of the replaced routes whose keys stay on the group.
	keptLoad float64
	capacity float64
	// operationCost is the mean cost of an operation, and at least 1.
	operationCost float64
	// servedLoad includes the routes that load excludes, so they are the first to account for unserved work.
	servedLoad float64
	// offeredLoad is the whole load, whatever has been replaced.
	offeredLoad float64
	// goodput is nil if the leader does not report it.
	goodput  *float64
	parts    []routePart
	keySets  []*pb.KeySet
	prepares []*pb.KeySet
	// isPartial is true if load excludes most of what the group was offered.
	isPartial bool
}

// findPart returns route's part of the window, which is zero if the route had no load.
func (w *loadWindow) findPart(route *routeEvidence) routePart {
	for _, part := range w.parts {
		if part.route == route {
			return part
		}
	}
	return routePart{}
}

// reservation is load that a group is about to report.
type reservation struct {
	span      keyspace.Span
	load      float64
	expiresAt time.Duration
}

// groupEvidence is what a group has reported in this scheduler term.
type groupEvidence struct {
	id        keyspace.GroupID
	groupTerm uint64
	// Invariant: windows are all of groupTerm, and forecast is computed from them.
	windows  windowSeries
	forecast forecast
	// excessSum covers the windows since the history or a route has last been replaced.
	excessSum excessSum
	// followsTermChange is true while windows begins with the first window of a term.
	followsTermChange bool
	// maxHeldBackWork is the previous history's load times the gap since its end. It only delays decisions.
	maxHeldBackWork float64
	// observedSince starts the gapless history.
	receivedAt, observedSince time.Duration
	capacity, nominalCapacity float64
	// peakCapacity is a slowly decaying maximum of capacity.
	peakCapacity float64
	// coreSpeed is 0 if the leader does not report it.
	coreSpeed float64
	// congestedAt is when the group last had a backlog or refused a material share of its load.
	congestedAt time.Duration
	// Rounds have found that the group needs relief from overloadedSince to overloadedAt, without a long gap.
	overloadedSince, overloadedAt time.Duration
	// The group counts as flooded until floodEndsAt; see detectFlood.
	floodEndsAt time.Duration
	// Until reliefEndsAt, a congestion may be the backlog of a piece that the group has received from a saturated source.
	reliefEndsAt time.Duration
	// colocationDueAt is when the group's divided key sets are examined next.
	colocationDueAt time.Duration
	account         moveAccount
	routes          map[keyspace.RouteID]*routeEvidence
	bytes           uint64 // The sum over routes.
	// epoch increases whenever one of routes may have been replaced. windows were checked at checkedEpoch.
	epoch, checkedEpoch, viewVersion uint64
	reservations                     []reservation
}

func (g *groupEvidence) isKnown(now time.Duration) bool {
	return g != nil && len(g.windows) > 0 && now-g.receivedAt <= timing.MaxReportAge
}

func (g *groupEvidence) reserve(span keyspace.Span, load float64, now time.Duration) {
	g.release(span)
	g.reservations = append(g.reservations, reservation{span: span, load: load, expiresAt: now + timing.MaxReportAge})
}

func (g *groupEvidence) release(span keyspace.Span) {
	g.reservations = slices.DeleteFunc(g.reservations, func(r reservation) bool { return r.span.Overlaps(span) })
}

// getProjectedLoad returns the load that the group will have once the handoffs in flight have ended.
func (g *groupEvidence) getProjectedLoad(now time.Duration) float64 {
	g.reservations = slices.DeleteFunc(g.reservations, func(r reservation) bool { return r.expiresAt <= now })
	return g.forecast.level + g.getUnreportedLoad(keyspace.Span{})
}

// getUnreportedLoad returns the load of the reservations that overlap span, less what the group reports of it.
func (g *groupEvidence) getUnreportedLoad(span keyspace.Span) (load float64) {
	for _, reserved := range g.reservations {
		if !reserved.span.Overlaps(span) {
			continue
		}
		reported := g.forecast.current.average(func(window *loadWindow) (sum float64) {
			for _, part := range window.parts {
				if part.route.Overlaps(reserved.span) {
					sum += part.load
				}
			}
			return sum
		})
		load += max(0, reserved.load-reported)
	}
	return load
}

// Nonce returns the value that group leaders must echo in their windows.
func (s *Scheduler) Nonce(now Clock) uint64 { return uint64(now.Monotonic-s.startedAt) + 1 }

// Observe adds window to the evidence, unless it is of another term, duplicated, reordered, late or
// malformed. It reports whether the window completes a case for relief, so that Plan should run now.
func (s *Scheduler) Observe(window *pb.LoadWindow, view View, now Clock) (planNow bool) {
	if !s.isAcceptable(window, now) {
		return false
	}
	group := s.getEvidence(keyspace.GroupID(window.Group))
	isNewTerm := window.GroupTerm != group.groupTerm
	if isNewTerm || !group.isKnown(now.Monotonic) || window.Sequence != group.windows.getLatest().sequence+1 {
		group.restart(window, isNewTerm, now.Monotonic)
	}
	s.dropStaleParts(group, view)
	wasTriggered := len(group.windows) > 0 && s.findTrigger(group) != ""
	group.receivedAt = now.Monotonic
	group.capacity = window.Capacity
	group.nominalCapacity = cmp.Or(window.NominalCapacity, window.Capacity)
	decay := math.Exp(-float64(window.DurationNanos) / float64(peakCapacityDecay))
	group.peakCapacity = max(decay*group.peakCapacity, window.Capacity)
	group.coreSpeed = float64(window.CoreSpeed)
	group.append(s.decodeWindow(group, window, view, now), 2*s.TrendLength)
	group.forecast = s.computeForecast(group.windows)
	if s.beginsTermOverloaded(group) { // A step within so short a history is noise, and would leave too few samples.
		group.forecast.earlier = group.windows[:1]
		group.forecast.episode = group.windows[1:]
	}
	s.observeExcess(group)
	group.account.observe(group.windows.getLatest())
	s.recordSizes(group, window, view, now)
	isShedding := window.ShedLoad > s.MinUtilization*window.OfferedLoad
	if isShedding || group.forecast.backlog >= s.MaxExcess.Seconds() {
		group.congestedAt = now.Monotonic
	}
	// In a surge, each window may complete the evidence for a route.
	isSurge := time.Duration(window.DurationNanos) < RoundInterval/2
	return (isSurge || !wasTriggered) && s.findTrigger(group) != ""
}

func (s *Scheduler) isAcceptable(window *pb.LoadWindow, now Clock) bool {
	sum := window.GetOfferedLoad() + window.GetUnlistedLoad() + window.GetServedLoad() + window.GetCapacity() +
		window.GetNominalCapacity() + window.GetGoodput() + float64(window.GetCoreSpeed())
	isFinite := !math.IsNaN(sum) && !math.IsInf(sum, 0)
	if !isFinite || window.GetDurationNanos() <= 0 || window.Capacity <= 0 || window.NominalCapacity < 0 ||
		window.CoreSpeed < 0 {
		return false
	}
	nonce := s.Nonce(now)
	if window.SchedulerTerm != s.term || window.Nonce == 0 || window.Nonce > nonce ||
		nonce-window.Nonce > uint64(timing.MaxReportAge) || window.DurationNanos > int64(timing.MaxReportAge) {
		return false
	}
	group := s.groups[keyspace.GroupID(window.Group)]
	if group == nil || len(group.windows) == 0 || window.GroupTerm > group.groupTerm {
		return true
	}
	return window.GroupTerm == group.groupTerm && window.Sequence > group.windows.getLatest().sequence
}

func (s *Scheduler) getEvidence(id keyspace.GroupID) *groupEvidence {
	group := s.groups[id]
	if group == nil {
		group = &groupEvidence{
			id: id, routes: map[keyspace.RouteID]*routeEvidence{}, congestedAt: longAgo, overloadedAt: longAgo,
		}
		s.groups[id] = group
	}
	return group
}

// restart discards the history, because window does not continue it.
func (g *groupEvidence) restart(window *pb.LoadWindow, isNewTerm bool, now time.Duration) {
	g.maxHeldBackWork = g.forecast.level * (now - g.receivedAt).Seconds()
	g.windows = nil
	g.excessSum = excessSum{}
	g.groupTerm = window.GroupTerm
	g.followsTermChange = isNewTerm
	g.observedSince = now
	for _, route := range g.routes {
		route.firstSequence = 0
	}
}

// append adds window, and forgets what is older than length.
func (g *groupEvidence) append(window loadWindow, length time.Duration) {
	g.windows = append(g.windows, window)
	if oldCount := len(g.windows) - len(g.windows.getRecent(length)); oldCount > 0 {
		g.windows = slices.Delete(g.windows, 0, oldCount)
		g.followsTermChange = false
	}
}

func (s *Scheduler) decodeWindow(group *groupEvidence, window *pb.LoadWindow, view View, now Clock) loadWindow {
	decoded := loadWindow{
		sequence: window.Sequence, duration: time.Duration(window.DurationNanos), load: window.UnlistedLoad,
		capacity: window.Capacity, servedLoad: window.ServedLoad, parts: make([]routePart, 0, len(window.Routes)),
		offeredLoad: window.OfferedLoad, goodput: window.Goodput, keySets: decodeKeySets(window),
		prepares: selectValidSets(window.Prepares), operationCost: float64(max(window.OperationCost, 1)),
	}
	for _, listed := range window.Routes {
		load := float64(listed.GetLoad())
		route := s.trackRoute(group, listed.GetRouteId(), listed.GetGeneration(), window.Sequence, view, now)
		if route == nil {
			// The source of a handoff serves the route until Release, but the load is the target's.
			if moving, found := view.FindRoute(keyspace.RouteID(listed.GetRouteId())); found && moving.SourceGroup == group.id {
				decoded.leavingLoad += load
				s.getEvidence(moving.Group).reserve(moving.Span, load, now.Monotonic)
			}
			continue
		}
		if load >= s.MinUtilization*window.Capacity {
			route.quietSince = now.Monotonic
			s.busy.routes[route.ID] = true
		}
		decoded.load += load
		decoded.parts = append(decoded.parts, routePart{route: route, load: load, detail: listed.Detail})
	}
	decoded.isPartial = s.omitsMostLoad(decoded.load, window.OfferedLoad, window.Capacity)
	return decoded
}

// omitsMostLoad reports whether what load lacks of totalLoad is material, and more than load itself.
func (s *Settings) omitsMostLoad(load, totalLoad, capacity float64) bool {
	return totalLoad-load > max(load, s.MinUtilization*capacity)
}

// trackRoute returns group's evidence of a route, or nil unless the route is the group's at generation.
func (s *Scheduler) trackRoute(
	group *groupEvidence, id, generation, sequence uint64, view View, now Clock,
) *routeEvidence {
	tracked := group.routes[keyspace.RouteID(id)]
	if tracked != nil && uint64(tracked.Generation) == generation && s.isCurrent(group, tracked, view) {
		return tracked
	}
	route, found := view.FindRoute(keyspace.RouteID(id))
	if !found || uint64(route.Generation) != generation || route.Group != group.id || s.isPending(route.ID) {
		return nil
	}
	if tracked != nil {
		group.bytes -= tracked.bytes
	}
	tracked = &routeEvidence{
		Route: route.Route, checkedEpoch: group.epoch, firstSequence: sequence, trackedAt: now.Monotonic,
		quietSince: s.inferQuietSince(route, now),
	}
	if inherited, found := s.maintenance.findHistory(route.Span); found {
		tracked.quietSince = inherited.quietSince
	}
	group.routes[route.ID] = tracked
	return tracked
}

func (s *Scheduler) recordSizes(group *groupEvidence, window *pb.LoadWindow, view View, now Clock) {
	for _, size := range window.Sizes {
		route := s.trackRoute(group, size.GetRouteId(), size.GetGeneration(), window.Sequence+1, view, now)
		if route == nil {
			continue
		}
		if route.IsMoving() { // The size of a route that is still being imported is too low to merge by.
			current, _ := view.FindRoute(route.ID)
			route.SourceGroup = current.SourceGroup
		}
		group.bytes += size.Bytes - route.bytes
		route.bytes = size.Bytes
		route.middleKey = size.MiddleKey
		route.hasSize = !route.IsMoving() && len(view.ListOrigins(route.Span)) == 0
	}
}

// followView starts a new epoch if routes may have been replaced.
func (g *groupEvidence) followView(view View) {
	if version := view.GetGroupVersion(g.id); version != g.viewVersion {
		g.viewVersion = version
		g.epoch++
	}
}

func (s *Scheduler) isCurrent(group *groupEvidence, route *routeEvidence, view View) bool {
	if route.checkedEpoch != group.epoch && !route.isStale {
		current, found := view.FindRoute(route.ID)
		route.checkedEpoch = group.epoch
		route.isStale = !found || current.Generation != route.Generation || s.isPending(route.ID)
		route.isKept = route.isStale && s.staysOnGroup(route.Route, view)
	}
	return !route.isStale
}

// staysOnGroup reports whether the change that replaces route moves none of its keys.
func (s *Scheduler) staysOnGroup(route keyspace.Route, view View) bool {
	for piece := range view.Table().Overlapping(route.Span) {
		if piece.Group != route.Group {
			return false
		}
	}
	return len(s.pending[route.ID].targets) == 0
}

// dropStaleParts removes the load of replaced routes, and so their part of the backlog, from group's history.
func (s *Scheduler) dropStaleParts(group *groupEvidence, view View) {
	group.followView(view)
	if group.checkedEpoch == group.epoch || len(group.windows) == 0 {
		return
	}
	group.checkedEpoch = group.epoch
	previousLoad := group.windows.getLatest().load
	for index := range group.windows {
		window := &group.windows[index]
		window.parts = slices.DeleteFunc(window.parts, func(part routePart) bool {
			isStale := !s.isCurrent(group, part.route, view)
			if isStale {
				window.load = max(0, window.load-part.load)
				group.excessSum = excessSum{}
			}
			if part.route.isKept {
				window.keptLoad += part.load
			}
			return isStale
		})
	}
	// The new routes have no past, so their load would look like a rise. The history starts again instead.
	if s.omitsMostLoad(group.windows.getLatest().load, previousLoad, group.capacity) {
		group.windows = slices.Delete(group.windows, 0, len(group.windows)-1)
		group.windows[0].isPartial = true
		group.followsTermChange = false
	}
	group.forecast = s.computeForecast(group.windows)
}

// forgetStaleRoutes frees the evidence of group's replaced routes.
func (s *Scheduler) forgetStaleRoutes(group *groupEvidence, view View) {
	for id, route := range group.routes {
		if !s.isCurrent(group, route, view) {
			group.bytes -= route.bytes
			delete(group.routes, id)
		}
	}
}

// citeWindows returns the references of windows, which a decision about route used.
func (s *Scheduler) citeWindows(
	group *groupEvidence, windows windowSeries, route *routeEvidence,
) []*pb.EvidenceReference {
	references := make([]*pb.EvidenceReference, 0, len(windows))
	for _, window := range windows {
		if window.sequence >= route.firstSequence || window.sequence == group.windows.getLatest().sequence {
			references = append(references, &pb.EvidenceReference{
				Group: uint32(group.id), GroupTerm: group.groupTerm, SchedulerTerm: s.term,
				RouteGeneration: uint64(route.Generation), WindowSequence: window.sequence,
			})
		}
	}
	return references
}
