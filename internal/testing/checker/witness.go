package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// witness checks one key against the order of its revisions.
//
// Events that name a revision are ordered by it: the writer, then the readers, then the delete. That
// order must agree with real time, and each conditional write with its predecessor. An event that
// found the key absent must overlap a gap between two versions in which the key could be absent.
type witness struct {
	monitor   *Monitor
	name      string
	hasFailed bool
	pending   []Event

	// current is the highest version that has been checked; latest is the checked event with the
	// latest Call. Every later version takes effect after that Call.
	current version
	latest  Event
	// gaps is ordered by both bounds, and holds those that a future event can overlap.
	gaps    []gap
	unknown unknownWrites

	prefix    []Event
	prefixEnd time.Duration
}

// version is the record with one revision.
type version struct {
	revision uint64
	value    Value
	lifetime
	// isGone is set once the record is known to have been deleted or to have expired.
	isGone bool
}

// gap is the interval in which one version can have ended and the next not begun.
type gap struct {
	from, to time.Duration
	// revision is that of the next version.
	revision uint64
	// absentFrom is when the key can be absent without a further removal, or forever.
	absentFrom time.Duration
	// absenceIncrementCount is the further unknown increments that the next version needs if the key was absent.
	absenceIncrementCount int64
	// absenceNeedsInsertion is set if the next version then needs an insertion that its explanation has not consumed.
	absenceNeedsInsertion bool
}

type orderEntry struct {
	revision uint64
	call     time.Duration
	// deadline is the earliest Return of this and all later entries.
	deadline time.Duration
	rank     int32
	index    int32
}

func (w *witness) fail(format string, arguments ...any) {
	if !w.hasFailed {
		w.hasFailed = true
		w.monitor.report.AddViolation(CheckLinearizable, "key %q: %s", w.name, fmt.Sprintf(format, arguments...))
	}
}

// sortPending returns the pending events before watermark that name a revision, in witness order,
// and the highest revision that was returned before it. No future event can have a lower revision.
func (w *witness) sortPending(watermark time.Duration) (order []orderEntry, settled uint64) {
	order = w.monitor.order[:0]
	settled = w.current.revision
	for index := range w.pending {
		event := &w.pending[index]
		if event.Call >= watermark || event.Revision == 0 {
			continue
		}
		entry := orderEntry{revision: event.Revision, call: event.Call, deadline: event.Return, rank: 1, index: int32(index)}
		if event.createsRecord() {
			entry.rank = 0
		} else if event.Opcode == wire.OpDelete {
			entry.rank = 2
		}
		order = append(order, entry)
		if event.Return < watermark {
			settled = max(settled, event.Revision)
		}
	}
	slices.SortFunc(order, func(a, b orderEntry) int {
		if a.revision != b.revision {
			return cmp.Compare(a.revision, b.revision)
		}
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.call, b.call))
	})
	for position := len(order) - 2; position >= 0; position-- {
		order[position].deadline = min(order[position].deadline, order[position+1].deadline)
	}
	w.monitor.order = order
	return order, settled
}

func (w *witness) advance(watermark time.Duration) {
	order, settled := w.sortPending(watermark)
	// A future read of the settled revision can still precede a delete of it that has not returned.
	isSettled := func(event *Event) bool {
		isOpenDelete := event.Opcode == wire.OpDelete && event.Return >= watermark
		isSettled := event.Revision < settled || event.Revision == settled && !isOpenDelete
		return event.Call < watermark && isSettled
	}
	// No write that remains unchecked can take effect before horizon.
	horizon := watermark
	for _, entry := range order {
		if event := &w.pending[entry.index]; !isSettled(event) {
			horizon = min(horizon, entry.call)
		} else if !w.hasFailed {
			w.checkEvent(event, entry.deadline)
		}
	}
	var absences []Event
	remaining := w.pending[:0]
	oldestCall := watermark
	for index := range w.pending {
		switch event := &w.pending[index]; {
		case event.Revision == 0 && event.Return < horizon:
			absences = append(absences, *event)
		case event.Revision == 0 || !isSettled(event):
			oldestCall = min(oldestCall, event.Call)
			remaining = append(remaining, *event)
		}
	}
	w.pending = remaining
	slices.SortFunc(absences, func(a, b Event) int { return cmp.Compare(a.Return, b.Return) })
	for index := range absences {
		if event := &absences[index]; !w.checkAbsence(event, watermark != forever) {
			oldestCall = min(oldestCall, event.Call)
			w.pending = append(w.pending, *event)
		}
	}
	w.gaps = slices.Delete(w.gaps, 0, w.findGap(oldestCall))
	w.unknown.compact(oldestCall)
}

// checkChoices follows the last event.
func (w *witness) checkChoices() {
	switch unexplained, isComplete := w.unknown.findUnexplainedChoice(); {
	case w.unknown.needsForgotten:
		w.monitor.report.AddViolation(CheckIncomplete,
			"key %q: a value needs an unknown put from before the last %d, or an unknown increment by more than 1", w.name,
			maxUnknownPuts)
	case !isComplete:
		w.monitor.report.AddViolation(CheckIncomplete,
			"key %q: the search for the unknown writes of %d results did not finish", w.name, len(w.unknown.choices))
	case unexplained != nil:
		w.fail("too few writes with unknown outcomes explain the versions up to revision %d", unexplained.revision)
	}
}

// checkEvent checks the next event in witness order, which must take effect by deadline.
func (w *witness) checkEvent(event *Event, deadline time.Duration) {
	switch current := &w.current; {
	case event.Revision < current.revision:
		w.fail("%v is stale: revision %d had been returned before it began", *event, current.revision)
	case event.Return < w.latest.Call:
		w.fail("%v ended before %v began, but follows it in revision order", *event, w.latest)
	case event.Revision > current.revision:
		w.beginVersion(event, deadline)
	case event.createsRecord():
		w.fail("%v created a revision that already existed", *event)
	case current.isGone:
		w.fail("%v found a record that had been deleted or seen as expired", *event)
	case event.Output.contradicts(current.value):
		w.fail("%v returned another value than the revision's, %s", *event, current.value)
	case current.expires && event.Call > current.latest:
		w.fail("%v found a record that should have expired by %.3fs", *event, current.latest.Seconds())
	case !current.value.IsKnown:
		current.value = event.Output
	}
	if event.Opcode == wire.OpDelete {
		w.current.isGone = true
	}
	if event.Call > w.latest.Call {
		w.latest = *event
	}
}

func getObservedLifetime(event *Event) lifetime {
	if event.HasExpiry {
		return unknownLifetime
	}
	return lifetime{}
}

// beginVersion checks the transition to the version of event, which is the first to name it.
func (w *witness) beginVersion(event *Event, deadline time.Duration) {
	previous := w.current
	between := gap{from: w.latest.Call, to: deadline, revision: event.Revision, absentFrom: previous.getAbsenceTime()}
	w.current = version{revision: event.Revision, value: event.Output, lifetime: getObservedLifetime(event)}
	isIncrement := event.Opcode == wire.OpIncrement
	expected := uint64(event.Expected.Number)
	if event.createsRecord() && !isIncrement {
		w.current.value = event.Input
		w.current.lifetime = w.monitor.options.computeLifetime(event)
	}
	allowsAbsence := true
	removalTime := max(between.from, w.unknown.findFirstRemovalTime())
	explainValue := func(value Value, allowsNoWrite bool) bool {
		if w.monitor.options.HasOtherWriters {
			return true
		}
		found := w.unknown.explainVersion(previous, version{revision: event.Revision, value: value}, deadline, allowsNoWrite)
		allowsAbsence = found.allowsAbsence
		between.absenceIncrementCount = found.incrementCountWithAbsence - found.incrementCount
		between.absenceNeedsInsertion = found.insertionCount == 0 && !found.put.IsKnown && !w.unknown.hasForgotten
		if found.hasRemoval {
			between.absentFrom = removalTime
		}
		if put, exists := w.unknown.findPut(found.put, deadline)[found.put]; exists && !event.createsRecord() {
			w.current.earliest = put.earliestExpiry
		}
		keepsExpiry := !event.createsRecord() || isIncrement && event.TTL == 0
		if previous.expires && keepsExpiry && w.unknown.keepsExpiry(found) {
			if event.Call > previous.latest {
				return false
			}
			w.current.lifetime = previous.lifetime
		}
		isExplained := w.unknown.takeWrites(found, deadline)
		w.unknown.addChoice(found, event.Revision, deadline)
		return isExplained
	}
	switch base := newNumber(event.Output.Number - event.Input.Number); {
	case !event.createsRecord():
		if !explainValue(event.Output, false) {
			w.fail("no write explains %v; the previous revision, %d, has the value %s", *event, previous.revision,
				previous.value)
		}
	case isIncrement && !event.Found, event.Condition == wire.ConditionAbsent,
		event.Condition == wire.ConditionRevision && expected == 0:
		if isIncrement && base.Number != 0 || between.absentFrom > deadline && !w.unknown.takeRemoval(deadline) {
			w.fail("%v needs an absent key, but revision %d was neither deleted nor due to expire", *event, previous.revision)
		}
		if between.absentFrom > deadline {
			between.absentFrom = removalTime
		}
	case isIncrement:
		if !explainValue(base, true) {
			w.fail("%v does not follow from revision %d with the value %s (removed: %t)", *event, previous.revision,
				previous.value, previous.isGone)
		}
	case event.Condition == wire.ConditionRevision:
		if expected == previous.revision && !previous.isGone && (!previous.expires || event.Call <= previous.latest) {
			return
		}
		isBetween := expected > previous.revision && expected < event.Revision
		if !isBetween || !explainValue(Value{}, false) {
			w.fail("%v succeeded, but follows revision %d (removed: %t)", *event, previous.revision, previous.isGone)
		}
	}
	if allowsAbsence {
		w.gaps = append(w.gaps, between)
	}
}

// getAbsenceTime returns the earliest time at which v can have ended without a further removal.
func (v version) getAbsenceTime() time.Duration {
	switch {
	case v.isGone:
		return unknownLifetime.earliest
	case v.expires:
		return v.earliest
	}
	return forever
}

// findGap returns the index of the first gap that ends at or after call.
func (w *witness) findGap(call time.Duration) int {
	return sort.Search(len(w.gaps), func(index int) bool { return w.gaps[index].to >= call })
}

// checkInsertion consumes the write that has ended the absence that event has found, if that fits only one gap.
func (w *witness) checkInsertion(event *Event) {
	gaps := w.gaps[w.findGap(event.Call):]
	isOnlyGap := len(gaps) > 0 && gaps[0].from <= event.Return && (len(gaps) == 1 || gaps[1].from > event.Return)
	if !isOnlyGap || w.latest.Call <= event.Return || !gaps[0].absenceNeedsInsertion {
		return
	}
	gaps[0].absenceNeedsInsertion = false
	w.unknown.removeChoice(gaps[0].revision)
	if !w.unknown.insertions.takeNewest(1, gaps[0].to) {
		w.fail("%v found no record, but no write creates one before revision %d", *event, gaps[0].revision)
	}
}

// checkAbsence checks an event that found no record. Calls are in the order of Return. If mayDefer is set, it
// returns false for an event that the caller must pass again later.
func (w *witness) checkAbsence(event *Event, mayDefer bool) (isChecked bool) {
	w.checkInsertion(event)
	var last *gap
	for index := w.findGap(event.Call); index < len(w.gaps) && w.gaps[index].from <= event.Return; index++ {
		last = &w.gaps[index]
		if last.absentFrom <= min(event.Return, last.to) {
			return true
		}
		w.unknown.removeChoice(last.revision)
	}
	canFollowCurrent := w.latest.Call <= event.Return
	switch {
	case canFollowCurrent && w.current.isGone:
	case canFollowCurrent && mayDefer && last != nil && w.unknown.hasRemoval(min(event.Return, last.to)):
		return false // Only later events can tell which of the two gaps had the removal.
	case canFollowCurrent && (w.current.getAbsenceTime() <= event.Return || w.unknown.takeRemoval(event.Return)):
		w.current.isGone = true
	case last != nil && w.unknown.takeRemoval(min(event.Return, last.to)):
		last.absentFrom = last.from
		isOnlyGap := !canFollowCurrent && last == &w.gaps[w.findGap(event.Call)]
		if isOnlyGap && !w.unknown.increments.takeOldest(last.absenceIncrementCount, forever) {
			w.fail("%v found no record, but too few increments lead from there to the next value", *event)
		}
	default:
		w.fail("%v found no record, but none was deleted or due to expire; the latest revision is %d", *event,
			w.current.revision)
	}
	return true
}
