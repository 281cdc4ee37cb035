package coordinator

import (
	"cmp"
	"errors"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

var errNoRecord = errors.New("the idempotency key has no record")

// The states of a [delayedLookup]. Only lookupPending changes.
const (
	lookupPending = iota
	lookupCancelled
	lookupReported
)

// delayedLookup reads the idempotency record of a transaction whose prepares are slow. A repeat would otherwise wait
// for the end of a participant's outage, by when the record may have expired. It runs concurrently with the attempts.
type delayedLookup struct {
	timer platform.Timer
	state atomic.Int32
}

// cancelReport keeps l from reporting an outcome. It returns false if l already has. l may be nil.
func (l *delayedLookup) cancelReport() bool {
	if l == nil {
		return true
	}
	l.timer.Stop()
	l.state.CompareAndSwap(lookupPending, lookupCancelled)
	return l.state.Load() == lookupCancelled
}

// scheduleLookup sets t.lookup. Once that has reported the record, the outcome of the attempts is dropped.
func (t *twoPhaseCommit) scheduleLookup() {
	lookup := &delayedLookup{}
	callback := t.callback
	t.lookup = lookup
	t.callback = func(token uint64, outcome *Outcome, err error) {
		if lookup.cancelReport() {
			callback(token, outcome, err)
		} else {
			t.coordinator.stalledRepeatCount.Add(-1)
		}
	}
	delay := min(timing.ResolveDelay, (t.deadline-t.coordinator.config.Platform.Monotonic())/2)
	lookup.timer = t.coordinator.executor.After(delay, func() {
		t.lookUpRecord(func(recorded *wire.Result, _ error) {
			if recorded == nil || !lookup.state.CompareAndSwap(lookupPending, lookupReported) {
				return
			}
			t.coordinator.stalledRepeatCount.Add(1)
			reporter := call{results: make([]wire.Result, len(t.results))}
			reporter.callState = callState{coordinator: t.coordinator, callback: callback, token: t.token}
			reporter.reportResult(recorded, nil)
		})
	})
}

// lookUpBeforePreparing starts the first attempt of t during an outage. Otherwise each repeat would wait for its
// [delayedLookup], and keep the memory of its prepares until its deadline.
func (t *twoPhaseCommit) lookUpBeforePreparing() {
	t.lookUpRecord(func(recorded *wire.Result, err error) {
		switch {
		case recorded != nil:
			t.endAttempt(0)
			t.reportResult(recorded, nil)
		case err != nil && t.deadline-t.coordinator.config.Platform.Monotonic() < minAttemptTime:
			t.endAttempt(0)
			t.reportNotApplied(err)
		default:
			t.prepareAttempt()
		}
	})
}

// lookUpRecord calls done with the answer from the idempotency record of c, or with nil if there is none or the lookup
// has failed with err. It reads only the fields of c that never change.
func (c *call) lookUpRecord(done func(recorded *wire.Result, err error)) {
	var first wire.Operation
	(&wire.Transaction{Steps: c.encodedSteps}).NextStep(&first)
	lookup := wire.NewRecordLookup(first.Key, c.idempotencyKey, c.fingerprint)
	handleResult := func(_ uint64, result *wire.Result, err error) {
		if err != nil || !result.Status.IsRecorded() {
			result = nil
		}
		done(result, err)
	}
	if err := c.sender.Submit(&lookup, c.deadline, handleResult, 0); err != nil {
		done(nil, err)
	}
}

// reportRecord ends a call with Transaction.IsLookup.
func (c *call) reportRecord(recorded *wire.Result, err error) {
	if recorded != nil {
		c.reportResult(recorded, nil)
	} else {
		c.reportNotApplied(cmp.Or(err, errNoRecord))
	}
}
