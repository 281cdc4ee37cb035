package combiner

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Most scripts on a contended key only compare it with numbers, increment it, and return its value. Such a round has
// the same effects for a whole interval of stored values. So it commits an increment with that interval as its bounds,
// and no leader runs it again. Its other counters lose no race for a revision either. See
// journal/design/script-counters.md.

const (
	// maxCounterMagnitude bounds a stored value and its shift, so that no increment overflows and Lua adds exactly.
	maxCounterMagnitude = 1 << 50
	// outOfBoundsPause is how long leaders run the rounds of an anchor that has left the bounds of a commit.
	outOfBoundsPause = 100 * time.Millisecond
)

// counterUse is how the jobs of a round, also those that were undone, depend on the stored value of a key.
type counterUse struct {
	// needsValue is set if they depend on the exact record.
	needsValue bool
	// isRead is set if they depend on its existence.
	isRead bool
	// Without needsValue, they have the same effects on any integer from maxDecrease below the stored one to maxIncrease
	// above it.
	maxDecrease, maxIncrease int64
}

var unusedCounter = counterUse{maxDecrease: maxCounterMagnitude, maxIncrease: maxCounterMagnitude}

// counterReply is the reply of a job if that is a value of the counter in entry. Otherwise entry is nil.
type counterReply struct {
	entry *entry
	value int64
}

// Counter records how the running job uses the values of one key.
type Counter struct {
	view  *View
	entry *entry
}

// BeginCounterAccess says that the operations until EndCounterAccess are one get or one increment without options of
// key. The job reports its uses of their result to the counter. A result that is no integer needs RequireValue.
// It has no effect, and returns false, if the round cannot gain from that.
func (v *View) BeginCounterAccess(key []byte) (_ Counter, isTracked bool) {
	if v.isSpeculative && v.source == nil {
		v.accessedCounter = v.entries[string(key)]
	}
	return Counter{v, v.accessedCounter}, v.accessedCounter != nil
}

// EndCounterAccess follows [View.BeginCounterAccess].
func (v *View) EndCounterAccess() { v.accessedCounter = nil }

// RequireValue says that the job depends on the exact record.
func (c Counter) RequireValue() { c.entry.counter.needsValue = true }

// RequireSameSide says that the job depends on whether value, which the key has had, is less than boundary.
func (c Counter) RequireSameSide(value, boundary int64) {
	if use := &c.entry.counter; value < boundary {
		use.maxIncrease = min(use.maxIncrease, boundary-1-value)
	} else {
		use.maxDecrease = min(use.maxDecrease, value-boundary)
	}
}

// RecordReply says that the job's reply is value, which the key has had.
func (c Counter) RecordReply(value int64) { c.view.counterReply = counterReply{c.entry, value} }

// parseCounter returns the integer in record, which is 0 if that is absent.
func parseCounter(record *semantics.Record) (value int64, isValid bool) {
	if !record.Present {
		return 0, true
	}
	value, err := strconv.ParseInt(string(record.Value), 10, 64)
	return value, err == nil && value != math.MinInt64 && max(value, -value) <= maxCounterMagnitude
}

// getIncrement returns the step of e that holds for other stored values too, if there is one.
func (e *entry) getIncrement() (increment wire.Operation, isValid bool) {
	use := e.counter
	if use.needsValue || !e.isWritten || len(e.earlier) > 0 || use.maxDecrease == 0 && use.maxIncrease == 0 {
		return increment, false
	}
	stored, isStoredValid := parseCounter(&e.stored)
	pending, isPendingValid := parseCounter(&e.pending)
	increment = wire.Operation{Opcode: wire.OpIncrement, Key: e.key}
	increment.Delta = pending - stored
	increment.HasLowerBound = true
	increment.LowerBound = pending - use.maxDecrease
	increment.HasUpperBound = true
	increment.UpperBound = pending + use.maxIncrease
	increment.OmitsWrites = e.omitsWrites
	if use.isRead { // The get of an absent key has no integer as its result.
		increment.Condition = wire.ConditionPresent
	}
	return increment, isStoredValid && isPendingValid
}

// needsNoRun reports whether an ordinary commit of the evaluated round will probably apply, although others use its
// anchor. That is so for an increment, and for a round without writes whose anchor has stopped changing.
func (r *delegatedRound) needsNoRun(anchor *entry) bool {
	isUnchanged := false
	r.combiner.updateContention(r.anchor, func(state *contention) {
		isUnchanged = anchor.stored.Present && anchor.stored.Revision == state.loadedRevision
		state.loadedRevision = anchor.stored.Revision
	})
	_, isIncrement := anchor.getIncrement()
	return r.mayOmitRun() && (isIncrement || isUnchanged && !r.view.hasWrite())
}

func (r *delegatedRound) mayOmitRun() bool {
	return r.locks == nil && r.endTime != 0 && r.combiner.platform.Monotonic() >= r.runEndTime
}

// listIncrements is [View.listOperations] with an increment for each counter.
func (v *View) listIncrements() []wire.Operation {
	operations := v.listOperations()
	for index, e := range v.used {
		if increment, isValid := e.getIncrement(); isValid {
			operations[index] = increment
		}
	}
	return operations
}

// shiftReplies corrects the replies of the first jobCount jobs after the commit of operations with results.
func (r *delegatedRound) shiftReplies(jobCount int, operations []wire.Operation, results []wire.Result) {
	for _, job := range r.jobs[:jobCount] {
		index := slices.Index(r.view.used, job.counterReply.entry)
		if index < 0 || operations[index].Opcode != wire.OpIncrement {
			continue
		}
		// The bounds of the increment keep both values valid.
		committed, _ := strconv.ParseInt(string(results[index].Value), 10, 64)
		pending, _ := parseCounter(&job.counterReply.entry.pending)
		reply := strconv.AppendInt([]byte{':'}, job.counterReply.value+committed-pending, 10)
		job.Job.(ScriptJob).SetReply(append(reply, '\r', '\n'))
	}
}

// requireRuns makes leaders run the rounds of the anchor for duration.
func (r *delegatedRound) requireRuns(duration time.Duration) {
	endTime := r.combiner.platform.Monotonic() + duration
	r.combiner.updateContention(r.anchor, func(state *contention) { state.runEndTime = max(state.runEndTime, endTime) })
}
