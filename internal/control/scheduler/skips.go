package scheduler

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// skipInterval is the least time between two plans with skips, which leaves the catalog's commits to changes.
const skipInterval = 5 * RoundInterval

var skipDetails = map[Reason]string{
	SkipIncompleteEvidence: "the load has not lasted long enough to act on",
	SkipTermChange:         "a leader changed, and the new term's evidence is not long enough yet",
	SkipPaused:             "an operator has paused the scheduler",
	SkipHandoffInProgress:  "the route cannot change until its handoff ends",
	SkipCooldown:           "the route changed recently",
	SkipMoveCost:           "moving the route would cost more than it gains so far",
	SkipSingleHotKey:       "the route holds one key, which no cut divides and no move relieves",
	SkipMovingHotSpot:      "the load leaves the sampled keys faster than a cut would take effect",
	SkipScansSpanCut:       "most scans would span every cut",
	SkipNoCutKey:           "no sampled key divides the route usefully",
	SkipNoTarget:           "no other group has room",
	SkipNoGain:             "the groups that have room would be no less loaded afterwards",
	SkipRouteBudget:        "the limit of route growth is reached",
	SkipHandoffLimit:       "the group, or each group with room, has its limit of unfinished handoffs",
	SkipRelievedByOthers:   "changes of other routes relieve the group",
}

type skipKey struct {
	routeID keyspace.RouteID
	reason  Reason
}

// skipLog folds the skips that no plan has returned yet.
type skipLog struct {
	skips   []Skip
	indexes map[skipKey]int
	dueAt   time.Duration
}

// takeDue returns the skips, unless some were returned recently.
func (l *skipLog) takeDue(now time.Duration) []Skip {
	if len(l.skips) == 0 || now < l.dueAt {
		return nil
	}
	skips := l.skips
	*l = skipLog{indexes: map[skipKey]int{}, dueAt: now + skipInterval}
	return skips
}

// addSkip records that route got no action.
func (r *round) addSkip(source *groupState, route routeLoad, reason Reason) {
	log := &r.skips
	key := skipKey{routeID: route.ID, reason: reason}
	if index, found := log.indexes[key]; found {
		log.skips[index].Count++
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
	log.indexes[key] = len(log.skips)
	log.skips = append(log.skips, Skip{Route: r.getCurrent(route.ID), Count: 1, Rationale: rationale})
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
