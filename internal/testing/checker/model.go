package checker

import (
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Options describe what a check may assume.
type Options struct {
	// ExpiryTolerance is how far an expiry may be from its TTL on the history's clock. With 0, a
	// record that has a TTL may expire at any time, which suits runs with wrong clocks.
	ExpiryTolerance time.Duration
	// HasOtherWriters tells a [Monitor] that clients outside the history write the same keys.
	HasOtherWriters bool
}

// lifetime bounds the time at which a record expires.
type lifetime struct {
	expires          bool
	earliest, latest time.Duration
}

var unknownLifetime = lifetime{expires: true, earliest: math.MinInt64, latest: forever}

// computeLifetime returns the lifetime that write sets.
func (o Options) computeLifetime(write *Event) lifetime {
	switch {
	case write.TTL == 0:
		return lifetime{}
	case write.TTL < 0 || o.ExpiryTolerance == 0:
		return unknownLifetime
	}
	bounds := lifetime{expires: true, earliest: write.Call + write.TTL - o.ExpiryTolerance, latest: forever}
	if !write.isUnknown() {
		bounds.latest = write.Return + write.TTL + o.ExpiryTolerance
	}
	return bounds
}

// state is the sequential specification's view of one key.
type state struct {
	isPresent bool
	value     Value
	// revision is 0 if the key is absent, or its writer's outcome is unknown and nobody has read it.
	revision uint64
	// floor is the highest revision that the key is known to have had.
	floor uint64
	lifetime
	// minTime is the earliest time of the last expiry, which no later event may precede. It is 0 once a Call implies it.
	minTime time.Duration
}

// step returns every state that event can leave when it runs in before. None means that its result
// is impossible there.
func (o Options) step(before state, event *Event) (after []state) {
	if event.IsInitial {
		initial := state{isPresent: event.Found, value: event.Output, revision: event.Revision, floor: event.Revision}
		if event.HasExpiry {
			initial.lifetime = unknownLifetime
		}
		return []state{initial}
	}
	if before.minTime > 0 && event.Return < before.minTime {
		return nil
	}
	if event.isUnknown() && !event.isApplied {
		after = append(after, before)
	}
	if !before.expires || event.Call <= before.latest || event.isUnknown() {
		after = o.appendOutcomes(after, before, event)
	}
	unexpiredCount := len(after)
	if before.expires && event.Return >= before.earliest {
		after = o.appendOutcomes(after, state{floor: before.floor}, event)
	}
	for index := range after {
		minTime := before.minTime
		if index >= unexpiredCount {
			minTime = max(minTime, before.earliest)
		}
		if minTime <= event.Call {
			minTime = 0
		}
		after[index].minTime = minTime
	}
	return after
}

// appendOutcomes is step without the passing of time.
func (o Options) appendOutcomes(after []state, before state, event *Event) []state {
	mayHold, mayFail := before.evaluateCondition(event)
	if mayFail && event.Status == wire.StatusConditionFailed {
		return before.appendIfObserved(after, event, event.Output)
	}
	next, status := o.applyOperation(before, event)
	if event.isApplied && event.canFailAlone() && (mayFail || status != wire.StatusOK) {
		after = append(after, before)
	}
	switch {
	case !mayHold:
		return after
	case event.isApplied && status != wire.StatusOK:
		return after
	case event.isUnknown():
		after = append(after, next)
		if event.Opcode == wire.OpExpire && before.isPresent {
			next.revision = 0
			after = append(after, next)
		}
		return after
	case event.Status != status:
		return after
	case status != wire.StatusOK || event.Opcode == wire.OpGet:
		return before.appendIfObserved(after, event, event.Output)
	}
	return appendIfWritten(after, before, next, event)
}

// evaluateCondition returns both true if the state does not determine the result.
func (s state) evaluateCondition(event *Event) (mayHold, mayFail bool) {
	holds := true
	switch expected := uint64(event.Expected.Number); event.Condition {
	case wire.ConditionAbsent:
		holds = !s.isPresent
	case wire.ConditionPresent:
		holds = s.isPresent
	case wire.ConditionValue:
		holds = s.isPresent && s.value == event.Expected
	case wire.ConditionRevision:
		if s.isPresent && s.revision == 0 {
			return expected > s.floor, event.Revision != expected
		}
		holds = s.revision == expected
	}
	if holds && s.isPresent && event.Opcode == wire.OpExpire && event.ExpiryCondition != 0 {
		requiresExpiry := event.ExpiryCondition&(wire.ExpiryIfSet|wire.ExpiryIfLater) != 0
		forbidsExpiry := event.ExpiryCondition&wire.ExpiryIfNone != 0
		if requiresExpiry && !s.expires || forbidsExpiry && s.expires {
			return false, true
		}
		return true, event.ExpiryCondition&(wire.ExpiryIfLater|wire.ExpiryIfEarlier) != 0
	}
	return holds, !holds
}

// applyOperation returns the effect of event if its condition holds. A new record has revision 0.
func (o Options) applyOperation(before state, event *Event) (state, wire.Status) {
	next := state{isPresent: true, floor: before.floor, lifetime: before.lifetime}
	switch event.Opcode {
	case wire.OpPut:
		next.value = event.Input
		if event.Flags&wire.FlagKeepExpiry == 0 || event.TTL != 0 {
			next.lifetime = o.computeLifetime(event)
		}
	case wire.OpDelete:
		next = state{floor: before.floor}
	case wire.OpIncrement:
		if before.isPresent && !before.value.IsNumber {
			return before, wire.StatusNotInteger
		}
		sum, status := event.addDelta(before.value.Number)
		if status != wire.StatusOK {
			return before, status
		}
		next.value = newNumber(sum)
		if event.TTL != 0 && (event.ExpiryCondition != wire.ExpiryIfNone || !before.expires) {
			next.lifetime = o.computeLifetime(event)
		}
	case wire.OpExpire:
		next = before
		if before.isPresent {
			next.lifetime = o.computeLifetime(event)
		}
	default:
		next = before
	}
	return next, wire.StatusOK
}

// addDelta returns the result of the increment e on counter.
func (e *Event) addDelta(counter int64) (int64, wire.Status) {
	sum := counter + e.Input.Number
	switch {
	case (sum < counter) != (e.Input.Number < 0):
		return counter, wire.StatusOverflow
	case sum < e.LowerBound || sum > e.UpperBound:
		return counter, wire.StatusOutOfBounds
	}
	return sum, wire.StatusOK
}

// appendIfObserved appends s if event, which changed nothing, describes it.
func (s state) appendIfObserved(after []state, event *Event, value Value) []state {
	if s.isPresent && s.revision == 0 && event.Revision > s.floor {
		s.revision = event.Revision
		s.floor = event.Revision
	}
	hasUnknownRevision := s.isPresent && s.revision == 0
	if event.Found != s.isPresent || event.Revision != s.revision || hasUnknownRevision || value.contradicts(s.value) {
		return after
	}
	return append(after, s)
}

// appendIfWritten appends next if the result of event, a successful write, describes the change.
func appendIfWritten(after []state, before, next state, event *Event) []state {
	isBlind := event.Opcode == wire.OpPut && event.Condition == wire.ConditionNone &&
		event.Flags&wire.FlagReturnPrevious == 0
	returned := before.value
	if event.Opcode == wire.OpIncrement {
		returned = next.value
	}
	switch {
	case event.Found != before.isPresent && (event.Found || !isBlind), event.Output.contradicts(returned):
		return after
	case event.Revision == 0 && (!next.isPresent || event.TTL < 0): // An absolute expiry may be in the past.
		return append(after, state{floor: before.floor})
	case !next.isPresent: // The result has the revision of the removed record.
		if len(before.appendIfObserved(nil, event, Value{})) == 0 {
			return after
		}
		return append(after, state{floor: event.Revision})
	case event.Revision <= before.floor && (event.Opcode != wire.OpExpire || event.Revision != before.revision):
		return after
	}
	next.revision = event.Revision
	next.floor = event.Revision
	return append(after, next)
}
