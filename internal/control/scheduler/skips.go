package scheduler

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

// skipInterval is the least time between two plans that only repeat skips, which leaves the catalog's commits to
// changes.
const skipInterval = 5 * RoundInterval

var skipDetails = map[Reason]string{
	SkipIncompleteEvidence:  "the load has not lasted long enough to act on",
	SkipTermChange:          "a leader changed, and the new term's evidence is not long enough yet",
	SkipPaused:              "an operator has paused the scheduler",
	SkipHandoffInProgress:   "the route cannot change until its handoff ends",
	SkipCooldown:            "the route changed recently",
	SkipMoveCost:            "moving the route would cost more than it gains so far",
	SkipSingleHotKey:        "the route holds one key, which no cut divides and no move relieves",
	SkipMovingHotSpot:       "the load leaves the sampled keys faster than a cut would take effect",
	SkipScansSpanCut:        "most scans would span every cut",
	SkipNoCutKey:            "no sampled key divides the route usefully",
	SkipNoTarget:            "no other group has spare capacity",
	SkipNoGain:              "the groups that have spare capacity would be no less loaded afterwards",
	SkipRouteBudget:         "the limit of route growth is reached",
	SkipHandoffLimit:        "the group, or each group with spare capacity, has its limit of unfinished handoffs",
	SkipRelievedByOthers:    "changes of other routes relieve the group",
	SkipDividesTransactions: "a change would divide transactions, scripts or reads, which costs more than it gains",
	SkipUndone:              "an earlier change of the route lowered the goodput, and was undone",
}

type skipKey struct {
	routeID keyspace.RouteID
	reason  Reason
}

func newSkipKey(skip Skip) skipKey { return skipKey{routeID: skip.Route.ID, reason: skip.Reason} }

// skipLog folds the skips that no plan has returned yet. A skip is returned by the round that decides it, so the end
// of a term loses none. Only its repeats wait.
type skipLog struct {
	skips   []Skip
	indexes map[skipKey]int
	dueAt   time.Duration
	// returnedAt holds when the recent skips were last returned.
	returnedAt map[skipKey]time.Duration
}

func newSkipLog() skipLog {
	return skipLog{indexes: map[skipKey]int{}, returnedAt: map[skipKey]time.Duration{}}
}

// fold adds count to the waiting skip with key, and reports whether there is one.
func (l *skipLog) fold(key skipKey, count uint64) bool {
	index, found := l.indexes[key]
	if found {
		l.skips[index].Count += count
	}
	return found
}

func (l *skipLog) add(skip Skip) {
	l.indexes[newSkipKey(skip)] = len(l.skips)
	l.skips = append(l.skips, skip)
}

// takeDue returns the skips, unless all are repeats and some were returned recently.
func (l *skipLog) takeDue(now time.Duration) []Skip {
	maps.DeleteFunc(l.returnedAt, func(_ skipKey, returnedAt time.Duration) bool {
		return now-returnedAt > 2*skipInterval
	})
	hasNewSkip := slices.ContainsFunc(l.skips, func(skip Skip) bool {
		_, isRepeat := l.returnedAt[newSkipKey(skip)]
		return !isRepeat
	})
	if len(l.skips) == 0 || now < l.dueAt && !hasNewSkip {
		return nil
	}
	for key := range l.indexes {
		l.returnedAt[key] = now
	}
	l.dueAt = now + skipInterval
	return l.takeAll()
}

func (l *skipLog) takeAll() []Skip {
	skips := l.skips
	l.skips = nil
	clear(l.indexes)
	return skips
}

// AbandonSkips tells the scheduler that skips were not committed. A later plan returns them again.
func (s *Scheduler) AbandonSkips(skips []Skip) {
	for _, skip := range skips {
		if !s.skips.fold(newSkipKey(skip), skip.Count) {
			s.skips.add(skip)
		}
	}
}

// TakeSkips returns the skips that wait for a plan. It is for a term that has ended.
func (s *Scheduler) TakeSkips() []Skip { return s.skips.takeAll() }

// addSkip records that route got no action.
func (r *round) addSkip(source *groupState, route routeLoad, reason Reason) {
	if r.skips.fold(skipKey{routeID: route.ID, reason: reason}, 1) {
		return
	}
	rationale := Rationale{
		Reason: reason, Load: route.load,
		Evidence: r.citeWindows(source.groupEvidence, source.forecast.current, route.routeEvidence),
		Detail: fmt.Sprintf("group %d is at %.0f%% of its capacity; %s",
			source.id, 100*source.forecast.level/source.capacity, skipDetails[reason]),
	}
	if reason == SkipNoTarget {
		rationale.Detail += r.describeExclusions(source.id)
	}
	r.skips.add(Skip{Route: r.getCurrent(route.ID), Count: 1, Rationale: rationale})
}

// declineMove records that route stays on its group, which has evidence, because of cause.
func (r *round) declineMove(route keyspace.Route, reason Reason, cause string) {
	if !r.skips.fold(skipKey{routeID: route.ID, reason: reason}, 1) {
		r.skips.add(Skip{Route: route, Count: 1, Rationale: r.describeMove(route, reason, cause)})
	}
}

// skipSilentGroups records, once in a Cooldown, each group that has routes but no recent evidence. The record names
// the group's first route.
func (r *round) skipSilentGroups() {
	if r.now.Monotonic < r.silenceDueAt || len(r.states) == len(r.viewGroups) {
		return
	}
	silences := map[keyspace.GroupID]time.Duration{}
	for _, group := range r.viewGroups {
		silence := r.now.Monotonic - r.startedAt
		if evidence := r.groups[group.ID]; evidence != nil {
			silence = min(silence, r.now.Monotonic-evidence.receivedAt)
		}
		if group.RouteCount > 0 && silence > timing.MaxReportAge {
			silences[group.ID] = silence
			r.silenceDueAt = r.now.Monotonic + r.Cooldown
		}
	}
	for route := range r.view.Table().All() {
		if len(silences) == 0 {
			return
		}
		silence, isSilent := silences[route.Group]
		delete(silences, route.Group)
		if !isSilent || r.skips.fold(skipKey{routeID: route.ID, reason: SkipSilentGroup}, 1) {
			continue
		}
		detail := fmt.Sprintf("group %d has reported no load for %s, so none of its routes can be relieved",
			route.Group, silence.Round(RoundInterval))
		r.skips.add(Skip{Route: route, Count: 1, Rationale: Rationale{Reason: SkipSilentGroup, Detail: detail}})
	}
}

// describeExclusions counts the groups, other than source, that are no target for a reason other than their load.
func (r *round) describeExclusions(source keyspace.GroupID) (text string) {
	counts := map[string]int{}
	for _, group := range r.viewGroups {
		exclusion := "silent"
		if state := r.stateByID[group.ID]; state != nil {
			exclusion = r.findExclusion(state)
		}
		if group.ID != source && exclusion != "" {
			counts[exclusion]++
		}
	}
	for _, exclusion := range slices.Sorted(maps.Keys(counts)) {
		text += fmt.Sprintf("; %s: %d", exclusion, counts[exclusion])
	}
	return text
}
