package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

// Scheduler is the policy's state during one term.
type Scheduler struct {
	Settings
	term      uint64
	startedAt time.Duration
	groups    map[keyspace.GroupID]*groupEvidence
	// pending holds the changes that the view does not show yet, by replaced route.
	pending map[keyspace.RouteID]pendingChange
	// routeDebt is the number of routes added for load, less RoutesPerSecond for each second up to plannedAt.
	routeDebt       float64
	plannedAt       time.Duration
	recentReliefs   map[string]recentRelief // By the start key of the piece.
	reliefCuts      []reliefCut             // Oldest first.
	reclaimDueAt    time.Duration
	trials          []*trial
	congestedOwners []congestedOwner
	undoRecords     []*undoRecord
	// heldRoutes holds the routes of a planned or recent colocation, with the time until which no relief changes them.
	heldRoutes map[keyspace.RouteID]time.Duration
	// colocatedRoutes holds the routes that a colocation has moved, with the time until which no other one does.
	colocatedRoutes map[keyspace.RouteID]time.Duration
	// silenceDueAt is when silent groups are logged next.
	silenceDueAt time.Duration
	// pinCounts holds each group's pinned routes at pinnedAt, or is nil.
	pinCounts   map[keyspace.GroupID]int
	pinnedAt    time.Duration
	skips       skipLog
	busy        busyLog
	maintenance maintenanceState
	roundCount  int
}

type pendingChange struct {
	generation keyspace.Generation
	source     keyspace.GroupID
	targets    []keyspace.GroupID
	pieces     []Piece
	expiresAt  time.Duration
}

// New returns the scheduler of term, without evidence.
func New(settings Settings, term uint64, now Clock) *Scheduler {
	return &Scheduler{
		Settings: settings, term: term, startedAt: now.Monotonic, plannedAt: now.Monotonic,
		groups: map[keyspace.GroupID]*groupEvidence{}, pending: map[keyspace.RouteID]pendingChange{},
		recentReliefs:   map[string]recentRelief{},
		heldRoutes:      map[keyspace.RouteID]time.Duration{},
		colocatedRoutes: map[keyspace.RouteID]time.Duration{},
		skips:           newSkipLog(),
		busy:            busyLog{routes: map[keyspace.RouteID]bool{}},
		maintenance:     maintenanceState{histories: map[string]quietHistory{}},
	}
}

// groupState is a group that has recent evidence, as one round sees it.
type groupState struct {
	*groupEvidence
	Group
	// load, expectedBytes and the counts include handoffs in flight and this round's decisions.
	load                         float64
	expectedBytes                uint64
	outgoingCount, incomingCount int
	// pinWeight is the group's pinned routes, divided by the mean of all groups if that is above 1.
	pinWeight float64
	// These are the shares by which the leader's cores are slower than those of the fast groups and of the median one.
	lagBehindFast, lagBehindMedian float64
	// hasHotKey is true if the group has, or is about to receive, a route of one key with material load.
	hasHotKey bool
	// trigger is why the group needs relief, or "".
	trigger Reason
	// exceedsPlan is true if a recent relief has left the group far more load than it has planned.
	exceedsPlan bool
	// keySets is valid if hasKeySets; see getKeySets.
	keySets    keySets
	hasKeySets bool
}

func (g *groupState) getUtilization() float64 { return g.load / g.capacity }

// round is the state of one call of Plan.
type round struct {
	*Scheduler
	view       View
	now        Clock
	states     []*groupState // In ID order.
	stateByID  map[keyspace.GroupID]*groupState
	viewGroups []Group
	// goal is the utilization that relief aims for: TargetUtilization, or more on a busy cluster.
	goal float64
	// overloadedLevels holds the loads of the groups that need relief or are about to.
	overloadedLevels []float64
	hasPinWeights    bool
	changes          []Change
	// drainedPieces holds the changes that a [Placement] has returned, by replaced route.
	drainedPieces map[keyspace.RouteID][]Piece
	// keySetsByRoute is nil before the first call of listRouteKeySets.
	keySetsByRoute map[keyspace.RouteID]keySets
}

// Plan returns the changes to make now, and the skips to record. For each group that triggers, worst first,
// it sizes the demand and places it.
func (s *Scheduler) Plan(view View, now Clock) Plan {
	r := s.startRound(view, now)
	s.routeDebt = max(0, s.routeDebt-s.RoutesPerSecond*(now.Monotonic-s.plannedAt).Seconds())
	s.plannedAt = now.Monotonic
	r.evaluateTrials()
	worstFirst := slices.Clone(r.states)
	slices.SortStableFunc(worstFirst, func(a, b *groupState) int {
		return cmp.Compare(b.getUtilization(), a.getUtilization())
	})
	for _, state := range worstFirst {
		r.evaluateGroup(state)
	}
	r.reclaimRoutes()
	r.maintainRoutes()
	r.skipSilentGroups()
	r.forgetOldState()
	return Plan{Changes: r.changes, Skips: s.skips.takeDue(now.Monotonic), BusyRoutes: r.takeBusyRoutes()}
}

func (s *Scheduler) startRound(view View, now Clock) *round {
	maps.DeleteFunc(s.pending, func(id keyspace.RouteID, change pendingChange) bool {
		route, found := view.FindRoute(id)
		return !found || route.Generation != change.generation || now.Monotonic >= change.expiresAt
	})
	maps.DeleteFunc(s.recentReliefs, func(_ string, piece recentRelief) bool {
		return now.Monotonic-piece.at >= s.Cooldown
	})
	s.congestedOwners = slices.DeleteFunc(s.congestedOwners, func(owner congestedOwner) bool {
		return now.Monotonic >= owner.expiresAt
	})
	hasExpired := func(_ keyspace.RouteID, until time.Duration) bool { return now.Monotonic >= until }
	maps.DeleteFunc(s.heldRoutes, hasExpired)
	maps.DeleteFunc(s.colocatedRoutes, hasExpired)
	groups := view.Groups()
	r := &round{
		Scheduler: s, view: view, now: now, viewGroups: groups,
		stateByID: make(map[keyspace.GroupID]*groupState, len(groups)),
	}
	states := make([]groupState, 0, len(groups))
	var totalUtilization float64
	for _, group := range groups {
		evidence := s.groups[group.ID]
		if !evidence.isKnown(now.Monotonic) {
			continue
		}
		s.dropStaleParts(evidence, view)
		states = append(states, groupState{
			groupEvidence: evidence, Group: group, load: evidence.getProjectedLoad(now.Monotonic),
			expectedBytes: evidence.bytes, trigger: s.findTrigger(evidence),
		})
		state := &states[len(states)-1]
		state.hasHotKey = slices.ContainsFunc(evidence.windows.getLatest().parts, func(part routePart) bool {
			return part.load >= s.MinUtilization*evidence.capacity && part.route.IsSingleKey()
		})
		r.stateByID[group.ID] = state
		r.states = append(r.states, state)
		totalUtilization += state.getUtilization()
	}
	r.compareCoreSpeeds()
	r.detectExceededPlans()
	for _, state := range r.states {
		if state.trigger != "" || state.forecast.level >= state.capacity {
			r.overloadedLevels = append(r.overloadedLevels, state.forecast.level)
		}
	}
	meanUtilization := totalUtilization / float64(max(len(states), 1))
	r.goal = max(s.TargetUtilization, min(meanUtilization+s.getTolerance(), s.HighWatermark-s.getTolerance()))
	for _, route := range view.MovingRoutes() {
		r.countHandoff(route.SourceGroup, route.Group)
	}
	for _, change := range s.pending {
		for _, target := range change.targets {
			r.countHandoff(change.source, target)
		}
	}
	return r
}

// evaluateGroup relieves source if it needs it, or records why it has to wait.
func (r *round) evaluateGroup(source *groupState) {
	f := &source.forecast
	r.settleAccount(source)
	if r.colocateKeySets(source) {
		return
	}
	if source.trigger != "" {
		if r.now.Monotonic-source.overloadedAt > r.TrendLength {
			source.overloadedSince = r.now.Monotonic - f.episode.getDuration()
		}
		source.overloadedAt = r.now.Monotonic
		r.newReliefPlanner(source, source.trigger).run()
		return
	}
	if f.level < r.HighWatermark*source.capacity {
		r.isolateDominantKeys(source)
		return
	}
	reason := SkipIncompleteEvidence
	if source.followsTermChange && source.windows.getDuration() < r.TrendLength {
		reason = SkipTermChange
	}
	for _, route := range source.listRouteLoads() {
		if route.IsSingleKey() {
			r.addSkip(source, route, SkipSingleHotKey)
		} else if route.load >= r.MinUtilization*f.level {
			r.addSkip(source, route, reason)
		}
	}
}

func (r *round) countHandoff(source, target keyspace.GroupID) {
	if state := r.stateByID[source]; state != nil {
		state.outgoingCount++
	}
	if state := r.stateByID[target]; state != nil {
		state.incomingCount++
	}
}

func (r *round) getCurrent(id keyspace.RouteID) keyspace.Route {
	route, _ := r.view.FindRoute(id)
	return route.Route
}

// addChange adds change, whose routes source owns, to the plan and counts it as made.
func (r *round) addChange(source *groupState, change Change) {
	r.changes = append(r.changes, change)
	source.epoch++
	pending := pendingChange{source: source.id, pieces: change.Pieces, expiresAt: r.now.Monotonic + 2*timing.MaxReportAge}
	for _, route := range change.Replaced {
		source.release(route.Span)
	}
	for _, piece := range change.Pieces {
		owner := r.stateByID[piece.Group]
		if piece.Load > 0 {
			owner.reserve(piece.Span, piece.Load, r.now.Monotonic)
		}
		if owner != source {
			pending.targets = append(pending.targets, piece.Group)
			r.countHandoff(source.id, piece.Group)
		}
	}
	for _, route := range change.Replaced {
		pending.generation = route.Generation
		r.pending[route.ID] = pending
	}
}

func (s *Scheduler) isPending(id keyspace.RouteID) bool {
	_, found := s.pending[id]
	return found
}

// Abandon tells the scheduler that change was not committed.
func (s *Scheduler) Abandon(change Change) {
	for _, route := range change.Replaced {
		delete(s.pending, route.ID)
	}
	for _, piece := range change.Pieces {
		s.getEvidence(piece.Group).release(piece.Span)
		delete(s.recentReliefs, string(piece.Start))
	}
}

// forgetOldState bounds the scheduler's memory, a little in each round.
func (r *round) forgetOldState() {
	r.roundCount++
	if len(r.states) > 0 {
		r.forgetStaleRoutes(r.states[r.roundCount%len(r.states)].groupEvidence, r.view)
	}
}
