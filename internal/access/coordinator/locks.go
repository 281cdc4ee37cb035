package coordinator

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A call with a [LockRequest] prepares its gets, and keeps their locks as a [Reservation]. With exclusive locks that
// reservation is a guarantee: no other operation uses its keys between the call and a successful commit with it. The
// commit and its prepares have the ID of the locks, and replace them. A leader ends a lock only after it has aborted
// that ID at the anchor.

// LockRequest makes a transaction of gets, on distinct keys, lock those keys.
type LockRequest struct {
	// IsExclusive makes readers wait too. It needs version.ExclusiveLocks.
	IsExclusive bool
	// HoldTime is how long the caller expects to need the locks.
	HoldTime time.Duration
}

// startLocking prepares every key of c. The first is the anchor.
func startLocking(c *call) {
	steps := decodeSteps(c.encodedSteps, len(c.results), refusingGroup)
	c.addStepMemory(len(steps))
	t := &twoPhaseCommit{call: c, plan: plan{steps: steps}, prepares: poll{call: c}, abortedDuration: c.lock.HoldTime}
	t.planAttempt()
}

// reportLocks ends t, whose votes have no objection. The time of its outcome follows every read before a lock.
func (t *twoPhaseCommit) reportLocks() {
	reservation := &Reservation{
		coordinator: t.coordinator,
		caller:      t.sender,
		id:          t.id,
		keys:        make([]reservedKey, len(t.participants)),
		isExclusive: t.lock.IsExclusive,
	}
	var header wire.TransactionResult
	for index := range t.participants {
		reservation.keys[index].key = bytes.Clone(t.participants[index].key)
		header.Time = max(header.Time, t.prepares.votes[index].responseTime)
	}
	results := t.prepares.joinResults()
	t.abandonAttempt()
	if err := t.decodeOutcome(&wire.Result{Status: wire.StatusOK, Value: header.Append(nil)}, results); err != nil {
		reservation.Release()
		t.reportNotApplied(err)
		return
	}
	t.outcome.Reservation = reservation
	t.releaseMemory()
	t.callback(t.token, &t.outcome, nil)
}

// replacesLocks reports whether c writes under exclusive locks. It then has one attempt, with their ID.
func (c *call) replacesLocks() bool {
	return c.reservation != nil && c.reservation.isExclusive && !c.isReadOnly
}

// submitUnderLocks starts c, for which replacesLocks is true.
func (c *call) submitUnderLocks(operations []wire.Operation) error {
	r := c.reservation
	isIntact := bytes.Equal(operations[0].Key, r.keys[0].key)
	for index := range r.keys {
		isIntact = isIntact && !r.keys[index].isReleased.Load()
	}
	if !isIntact {
		c.coordinator.executor.Submit(c.reportLostLocks)
		return nil
	}
	// A finish with the same ID would discard a committed intent, or free a key before a commit that is in transit. So
	// only the failure of c returns its keys to the reservation.
	var takenKeys []*reservedKey
	for index := range r.keys {
		hasKey := func(operation wire.Operation) bool { return bytes.Equal(operation.Key, r.keys[index].key) }
		if slices.ContainsFunc(operations, hasKey) {
			takenKeys = append(takenKeys, &r.keys[index])
		}
	}
	setTaken := func(isTaken bool) {
		for _, key := range takenKeys {
			key.isReleased.Store(isTaken)
		}
	}
	setTaken(true)
	callback := c.callback
	c.callback = func(token uint64, outcome *Outcome, err error) {
		if err == nil && outcome.Status != wire.StatusOK || errors.Is(err, dispatch.ErrNotApplied) {
			setTaken(false)
		}
		callback(token, outcome, err)
	}
	body := wire.Transaction{ID: r.id, Steps: c.encodedSteps}
	commit := c.newOperation(wire.OpCommit, operations[0].Key, body.Append(nil), c.limit)
	err := c.sender.Submit(commit, c.deadline, c.handleWhole, 0)
	if err != nil {
		setTaken(false)
	}
	return err
}

// reportLostLocks ends c, which has applied nothing, and cannot continue under its locks.
func (c *call) reportLostLocks() { c.reportResult(&wire.Result{Status: wire.StatusConflict}, nil) }
