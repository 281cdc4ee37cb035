package scheduler

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// proposalTimeout is how long a change that the view does not show counts as made.
	proposalTimeout = 3 * time.Second
	// capacityTolerance is the factor within which extrapolated capacities count as equal. Equal
	// machines have reported capacities 3 times apart; see journal/capacity.md.
	capacityTolerance    = 4
	typicalCapacityDecay = 2 * time.Minute
	// A round is a storm if more groups than this are at their capacity.
	stormGroupCount = 3
)

// Scheduler is the policy's state during one term.
type Scheduler struct {
	settings  Settings
	term      uint64
	startedAt time.Duration
	groups    map[keyspace.GroupID]*groupEvidence
	// pending holds the changes that the view does not show yet, by replaced route.
	pending        map[keyspace.RouteID]pendingChange
	quietHistories map[string]quietHistory // By start key.
	moveBackoffs   map[keyspace.RouteID]moveBackoff
	budget         budget
	skips          map[skipKey]*skipCount
	roundCount     int
	// typicalCapacity is a decaying maximum of the warm groups' upper quartile, as of typicalAt.
	typicalCapacity float64
	typicalAt       time.Duration
	// maintenanceCursor is the key at which the next round's maintenance starts.
	maintenanceCursor []byte
}

type pendingChange struct {
	generation keyspace.Generation
	source     keyspace.GroupID
	targets    []keyspace.GroupID
	expiresAt  time.Duration
}

// New returns the scheduler of term, without evidence.
func New(settings Settings, term uint64, now Clock) *Scheduler {
	if settings.Naive.NoHysteresis {
		settings.Cooldown, settings.QuietPeriod = 0, time.Second
		settings.QuietUtilization, settings.LowWatermark = settings.TargetUtilization, settings.HighWatermark
	}
	return &Scheduler{
		settings: settings, term: term, startedAt: now.Monotonic, groups: map[keyspace.GroupID]*groupEvidence{},
		pending: map[keyspace.RouteID]pendingChange{}, quietHistories: map[string]quietHistory{},
		skips: map[skipKey]*skipCount{}, moveBackoffs: map[keyspace.RouteID]moveBackoff{}, budget: budget{refilledAt: now.Monotonic},
	}
}

// groupState is a group that has recent evidence, as one round sees it.
type groupState struct {
	*groupEvidence
	isEligible bool // As a target.
	// effectiveCapacity is the reported capacity, or the cluster's typical one if that is close.
	effectiveCapacity float64
	// utilization is projected: it includes handoffs in flight and this round's decisions.
	utilization                  float64
	outgoingCount, incomingCount int
}

// round is the state of one call of Plan.
type round struct {
	*Scheduler
	view       View
	now        Clock
	states     []*groupState // In ID order.
	stateByID  map[keyspace.GroupID]*groupState
	viewGroups []Group
	isStorm    bool
	// rises caches listRises.
	rises []float64
	// isBudgetHeld keeps the change budget for a worse group whose next window completes its evidence.
	isBudgetHeld bool
	plan         Plan
}

// Plan returns the changes to make now, and the skips to record.
func (s *Scheduler) Plan(view View, now Clock) Plan {
	r := s.startRound(view, now)
	s.budget.refill(s.settings, now.Monotonic)
	var warm []*groupState
	for _, state := range r.states {
		if state.getLatest().load >= minHotKeyUtilization*state.effectiveCapacity {
			warm = append(warm, state)
		}
	}
	slices.SortStableFunc(warm, func(a, b *groupState) int { return cmp.Compare(b.utilization, a.utilization) })
	for _, state := range warm {
		r.evaluateGroup(state)
	}
	r.maintainRoutes()
	r.forgetOldState()
	return r.plan
}

func (s *Scheduler) startRound(view View, now Clock) *round {
	for id, change := range s.pending {
		if route, found := view.FindRoute(id); !found || route.Generation != change.generation || now.Monotonic >= change.expiresAt {
			delete(s.pending, id)
		}
	}
	groups := view.Groups()
	r := &round{Scheduler: s, view: view, now: now, viewGroups: groups, stateByID: make(map[keyspace.GroupID]*groupState, len(groups))}
	states := make([]groupState, 0, len(groups))
	for _, group := range groups {
		if evidence := s.groups[group.ID]; evidence.isKnown(now.Monotonic) {
			evidence.followView(view)
			s.dropStaleParts(evidence, view)
			states = append(states, groupState{groupEvidence: evidence, isEligible: !group.IsDegraded && !group.IsShortOfDisk && !group.IsDraining})
			r.stateByID[group.ID] = &states[len(states)-1]
			r.states = append(r.states, &states[len(states)-1])
		}
	}
	r.projectUtilizations()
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

// projectUtilizations sets each group's capacity and utilization. Extrapolated capacities of equal
// machines differ by noise, which would make pieces uneven, so those near the upper quartile become it.
// Congestion corrects a capacity that is too high, whereas one that is too low causes futile moves.
func (r *round) projectUtilizations() {
	var capacities []float64
	for _, state := range r.states {
		if state.getLatest().load >= r.settings.LowWatermark*state.capacity {
			capacities = append(capacities, state.capacity)
		}
	}
	r.typicalCapacity *= math.Exp(-(r.now.Monotonic - r.typicalAt).Seconds() / typicalCapacityDecay.Seconds())
	r.typicalAt = r.now.Monotonic
	if slices.Sort(capacities); len(capacities) > 0 {
		r.typicalCapacity = max(r.typicalCapacity, capacities[len(capacities)*3/4])
	}
	saturatedCount := 0
	for _, state := range r.states {
		state.effectiveCapacity = state.capacity
		if ratio := r.typicalCapacity / state.capacity; !state.isCapacityObserved && ratio <= capacityTolerance &&
			(ratio >= 1 || len(capacities) > 0 && ratio >= 1.0/capacityTolerance) {
			state.effectiveCapacity = r.typicalCapacity
		}
		state.utilization = state.getProjectedLoad(r.now.Monotonic) / state.effectiveCapacity
		if state.utilization >= 1 {
			saturatedCount++
		}
	}
	r.isStorm = saturatedCount > stormGroupCount
}

// listRises returns each group's rise of the load per second, in ascending order.
func (r *round) listRises() []float64 {
	if r.rises == nil {
		for _, state := range r.states {
			r.rises = append(r.rises, state.getRise())
		}
		slices.Sort(r.rises)
	}
	return r.rises
}

func (r *round) countHandoff(source, target keyspace.GroupID) {
	if state := r.stateByID[source]; state != nil {
		state.outgoingCount++
	}
	if state := r.stateByID[target]; state != nil {
		state.incomingCount++
	}
}

// addChange adds change, whose routes source owns, to the plan and counts it as made.
func (r *round) addChange(source *groupState, change Change) {
	r.plan.Changes = append(r.plan.Changes, change)
	r.budget.changeTimes = append(r.budget.changeTimes, r.now.Monotonic)
	source.epoch++
	pending := pendingChange{source: source.id, expiresAt: r.now.Monotonic + proposalTimeout}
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
			if piece.Load > 0 {
				source.balanceAt, owner.balanceAt = r.now.Monotonic+balanceDelay, r.now.Monotonic+balanceDelay
			}
			utilization := piece.Load / source.effectiveCapacity
			source.utilization -= utilization
			owner.utilization += utilization * r.getSlowdown(source, owner)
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
		delete(s.moveBackoffs, route.ID)
	}
	for _, piece := range change.Pieces {
		s.getEvidence(piece.Group).release(piece.Span)
	}
}

// forgetOldState bounds the scheduler's memory, a little in each round.
func (r *round) forgetOldState() {
	r.roundCount++
	if len(r.states) > 0 {
		r.forgetStaleRoutes(r.states[r.roundCount%len(r.states)].groupEvidence, r.view)
	}
	if r.roundCount%50 == 0 {
		now := r.now.Monotonic
		maps.DeleteFunc(r.skips, func(_ skipKey, count *skipCount) bool { return now-count.emittedAt > 5*skipInterval })
		maps.DeleteFunc(r.moveBackoffs, func(_ keyspace.RouteID, backoff moveBackoff) bool { return now >= backoff.endsAt+maxMoveBackoff })
		maps.DeleteFunc(r.quietHistories, func(_ string, history quietHistory) bool { return now >= history.expiresAt })
	}
}
