package scheduler

import (
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// historyLength is how much of a group's past is kept.
	historyLength = 1500 * time.Millisecond
	// maxWindowAge bounds the time from a window's nonce to its arrival, and the silence after
	// which a group is unknown. A longer window spans a pause of its leader.
	maxWindowAge = 1500 * time.Millisecond
	// A group's baseline is its lowest steady load in the last one to two baselinePeriods.
	baselinePeriod = 2500 * time.Millisecond
)

// routeEvidence is what one group has reported about one generation of a route.
type routeEvidence struct {
	keyspace.Route
	// isStale is set once the route has been replaced. checkedEpoch is when that was last checked.
	isStale      bool
	checkedEpoch uint64
	// firstSequence is the first window that could have listed the route.
	firstSequence uint64
	quietSince    time.Duration
	hasSize       bool
	bytes         uint64
	middleKey     []byte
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
	// unservedCost is the offered cost that the group did not serve during the window.
	unservedCost float64
	parts        []routePart
}

// groupEvidence is what a group has reported in this scheduler term.
type groupEvidence struct {
	id        keyspace.GroupID
	groupTerm uint64
	// Invariant: windows are consecutive, oldest first, and all of groupTerm.
	windows []loadWindow
	// followsTermChange is true while windows begins with the first window of a term.
	followsTermChange bool
	receivedAt        time.Duration
	// observedSince starts the gapless history. The group has been below LowWatermark since underloadedSince.
	observedSince, underloadedSince time.Duration
	capacity                        float64
	isCapacityObserved              bool
	// shedAt is when the group last refused a material share of its load. It has done so at least once
	// in each shedPenalty since shedSince.
	shedAt, shedSince time.Duration
	// Rounds have found that the group needs relief from reliefSince to reliefAt, without a long gap.
	reliefSince, reliefAt time.Duration
	// balanceAt is the earliest time at which the group may receive a route for its bytes.
	balanceAt time.Duration
	// majorLoadAt is when a round last found the group's overload to come from major routes.
	majorLoadAt time.Duration
	// minima holds the lowest steady load of the previous and the current baselinePeriod.
	minima      [2]float64
	periodStart time.Duration
	routes      map[keyspace.RouteID]*routeEvidence
	bytes       uint64 // The sum over routes.
	// epoch increases whenever one of routes may have been replaced. windows were checked at checkedEpoch.
	epoch, checkedEpoch, viewVersion uint64
	reservations                     []reservation
}

func (g *groupEvidence) getLatest() *loadWindow { return &g.windows[len(g.windows)-1] }

func (g *groupEvidence) isKnown(now time.Duration) bool {
	return g != nil && len(g.windows) > 0 && now-g.receivedAt <= maxWindowAge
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
	group.followView(view)
	isNewTerm := window.GroupTerm != group.groupTerm
	if isNewTerm || !group.isKnown(now.Monotonic) || window.Sequence != group.getLatest().sequence+1 {
		group.restart(window, isNewTerm, now.Monotonic)
	}
	group.receivedAt = now.Monotonic
	group.capacity, group.isCapacityObserved = window.Capacity, window.CapacityObserved
	if window.ShedLoad > materialShare*window.OfferedLoad {
		if now.Monotonic-group.shedAt > shedPenalty {
			group.shedSince = now.Monotonic
		}
		group.shedAt = now.Monotonic
	}
	wasTriggered := s.isTriggered(group)
	group.append(s.decodeWindow(group, window, view, now.Monotonic))
	s.recordSizes(group, window, view, now.Monotonic)

	group.updateBaseline(now.Monotonic)
	if window.OfferedLoad >= s.settings.LowWatermark*window.Capacity {
		group.underloadedSince = now.Monotonic
	}
	return !wasTriggered && s.isTriggered(group)
}

// updateBaseline counts the recent load only if it is steady. The start of a ramp is no baseline: it
// grows with the rest, so a source that kept it as well as its share would get too much.
func (g *groupEvidence) updateBaseline(now time.Duration) {
	if now-g.periodStart >= baselinePeriod {
		g.minima, g.periodStart = [2]float64{g.minima[1], math.Inf(1)}, now
	}
	if load := g.getMeanLoad(0, levelLength); sumDurations(g.windows) > trendBlockCount*trendBlock && g.getRise() <= minTrend/4*g.capacity {
		g.minima[1] = min(g.minima[1], load)
	}
}

func (s *Scheduler) isAcceptable(window *pb.LoadWindow, now Clock) bool {
	sum := window.GetOfferedLoad() + window.GetUnlistedLoad() + window.GetServedLoad() + window.GetCapacity()
	if window.GetDurationNanos() <= 0 || window.Capacity <= 0 || math.IsNaN(sum) || math.IsInf(sum, 0) {
		return false
	}
	if s.settings.Naive.UnfencedEvidence {
		return true
	}
	nonce := s.Nonce(now)
	if window.SchedulerTerm != s.term || window.Nonce == 0 || window.Nonce > nonce ||
		nonce-window.Nonce > uint64(maxWindowAge) || window.DurationNanos > int64(maxWindowAge) {
		return false
	}
	group := s.groups[keyspace.GroupID(window.Group)]
	if group == nil || len(group.windows) == 0 || window.GroupTerm > group.groupTerm {
		return true
	}
	return window.GroupTerm == group.groupTerm && window.Sequence > group.getLatest().sequence
}

func (s *Scheduler) getEvidence(id keyspace.GroupID) *groupEvidence {
	group := s.groups[id]
	if group == nil {
		group = &groupEvidence{id: id, routes: map[keyspace.RouteID]*routeEvidence{}, shedAt: math.MinInt64 / 2, reliefAt: math.MinInt64 / 2}
		group.minima = [2]float64{math.Inf(1), math.Inf(1)}
		s.groups[id] = group
	}
	return group
}

// restart discards the history, because window does not continue it.
func (g *groupEvidence) restart(window *pb.LoadWindow, isNewTerm bool, now time.Duration) {
	g.windows, g.groupTerm, g.followsTermChange = nil, window.GroupTerm, isNewTerm
	g.observedSince, g.underloadedSince = now, now
	for _, route := range g.routes {
		route.firstSequence = 0
	}
}

func (g *groupEvidence) append(window loadWindow) {
	g.windows = append(g.windows, window)
	if recent := g.getRecent(historyLength); len(recent) < len(g.windows) {
		g.windows, g.followsTermChange = slices.Delete(g.windows, 0, len(g.windows)-len(recent)), false
	}
}

func (s *Scheduler) decodeWindow(group *groupEvidence, window *pb.LoadWindow, view View, now time.Duration) loadWindow {
	decoded := loadWindow{sequence: window.Sequence, duration: time.Duration(window.DurationNanos), load: window.UnlistedLoad}
	decoded.unservedCost = (window.OfferedLoad - window.ServedLoad) * decoded.duration.Seconds()
	decoded.parts = make([]routePart, 0, len(window.Routes))
	for _, listed := range window.Routes {
		load := float64(listed.GetLoad())
		route := s.trackRoute(group, listed.GetRouteId(), listed.GetGeneration(), window.Sequence, view, now)
		if route == nil {
			if s.settings.Naive.UnfencedEvidence {
				decoded.load += load
			}
			// The source of a handoff serves the route until Release, but the load is the target's.
			if moving, found := view.FindRoute(keyspace.RouteID(listed.GetRouteId())); found && moving.SourceGroup == group.id {
				decoded.leavingLoad += load
				s.getEvidence(moving.Group).reserve(moving.Span, load, now)
			}
			continue
		}
		if load >= s.settings.QuietUtilization*window.Capacity {
			route.quietSince = now
		}
		decoded.load += load
		decoded.parts = append(decoded.parts, routePart{route: route, load: load, detail: listed.Detail})
	}
	return decoded
}

// trackRoute returns group's evidence of a route, or nil unless the route is the group's at generation.
func (s *Scheduler) trackRoute(group *groupEvidence, id, generation, sequence uint64, view View, now time.Duration) *routeEvidence {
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
	tracked = &routeEvidence{Route: route.Route, checkedEpoch: group.epoch, firstSequence: sequence, quietSince: now}
	if inherited, found := s.quietHistories[string(route.Start)]; found && inherited.span.Equal(route.Span) {
		tracked.quietSince = inherited.quietSince
	}
	group.routes[route.ID] = tracked
	return tracked
}

func (s *Scheduler) recordSizes(group *groupEvidence, window *pb.LoadWindow, view View, now time.Duration) {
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
		route.bytes, route.middleKey, route.hasSize = size.Bytes, size.MiddleKey, !route.IsMoving()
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
	}
	return !route.isStale
}

// dropStaleParts removes the load of replaced routes from group's history.
func (s *Scheduler) dropStaleParts(group *groupEvidence, view View) {
	if group.checkedEpoch == group.epoch {
		return
	}
	group.checkedEpoch = group.epoch
	for index := range group.windows {
		window := &group.windows[index]
		window.parts = slices.DeleteFunc(window.parts, func(part routePart) bool {
			isStale := !s.isCurrent(group, part.route, view)
			if isStale && !s.settings.Naive.UnfencedEvidence {
				window.load = max(0, window.load-part.load)
			}
			return isStale
		})
	}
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
func (s *Scheduler) citeWindows(group *groupEvidence, windows []loadWindow, route *routeEvidence) []*pb.EvidenceReference {
	references := make([]*pb.EvidenceReference, 0, len(windows))
	for _, window := range windows {
		if window.sequence >= route.firstSequence || window.sequence == group.getLatest().sequence {
			references = append(references, &pb.EvidenceReference{
				Group: uint32(group.id), GroupTerm: group.groupTerm, SchedulerTerm: s.term,
				RouteGeneration: uint64(route.Generation), WindowSequence: window.sequence,
			})
		}
	}
	return references
}
