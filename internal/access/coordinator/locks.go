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

// LockRequest makes a transaction of gets, on distinct keys, lock those keys. If the transaction has the reservation
// of an equal request for other keys, it adds to those locks in one attempt, and any failure is wire.StatusConflict.
type LockRequest struct {
	// IsExclusive makes readers wait too. It needs version.ExclusiveLocks.
	IsExclusive bool
	// HoldTime is how long the caller expects to need the locks.
	HoldTime time.Duration
}

// startLocking prepares every key of c. Without a reservation, the first is the anchor.
func startLocking(c *call) {
	steps := decodeSteps(c.encodedSteps, len(c.results), refusingGroup)
	c.addStepMemory(len(steps))
	if c.reservation != nil {
		c.addLocks(steps)
		return
	}
	t := &twoPhaseCommit{call: c, plan: plan{steps: steps}, prepares: poll{call: c}, abortedDuration: c.lock.HoldTime}
	t.planAttempt()
}

// reportLocks ends t, whose votes have no objection.
func (t *twoPhaseCommit) reportLocks() {
	reservation := &Reservation{
		coordinator: t.coordinator,
		caller:      t.sender,
		id:          t.id,
		keys:        newReservedKeys(t.steps),
		isExclusive: t.lock.IsExclusive,
		resolveTime: t.resolveTime,
	}
	err := t.decodeLockOutcome(&t.prepares)
	t.abandonAttempt()
	if err != nil {
		reservation.Release()
		t.reportNotApplied(err)
		return
	}
	t.reportReservation(reservation)
}

// addLocks prepares steps with the ID and the anchor of c.reservation. A failure releases only their keys.
func (c *call) addLocks(steps []step) {
	held := c.reservation
	c.resolveTime = held.resolveTime
	prepares := &poll{call: c}
	getPart := func(index int) ([]byte, wire.Transaction) {
		return steps[index].key, wire.Transaction{ID: held.id, Anchor: held.keys[0].key, Steps: steps[index].encoded}
	}
	prepares.requestVotes(wire.OpPrepare, len(steps), getPart, func() {
		extended := *held
		extended.keys = newReservedKeys(steps)
		_, hasObjection := prepares.findObjection()
		isLocked := !hasObjection && c.decodeLockOutcome(prepares) == nil
		prepares.reset()
		if !isLocked {
			extended.Release()
			c.reportResult(&wire.Result{Status: wire.StatusConflict}, nil)
			return
		}
		extended.keys = slices.Concat(held.keys, extended.keys)
		c.reportReservation(&extended)
	})
}

func newReservedKeys(steps []step) []*reservedKey {
	keys := make([]*reservedKey, len(steps))
	for index := range steps {
		keys[index] = &reservedKey{key: bytes.Clone(steps[index].key)}
	}
	return keys
}

// decodeLockOutcome takes votes without an objection. The time of the outcome follows every read before a lock.
func (c *call) decodeLockOutcome(prepares *poll) error {
	var header wire.TransactionResult
	for index := range prepares.votes {
		header.Time = max(header.Time, prepares.votes[index].responseTime)
	}
	return c.decodeOutcome(&wire.Result{Status: wire.StatusOK, Value: header.Append(nil)}, prepares.joinResults())
}

func (c *call) reportReservation(reservation *Reservation) {
	c.outcome.Reservation = reservation
	c.releaseMemory()
	c.callback(c.token, &c.outcome, nil)
}

// replacesLocks reports whether c writes under exclusive locks. It then has one attempt, with their ID. For a call with
// a commit sender, whose anchor is another key, they are a mere reservation.
func (c *call) replacesLocks() bool {
	return c.reservation != nil && c.reservation.isExclusive && !c.isReadOnly && c.commitSender == nil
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
			takenKeys = append(takenKeys, r.keys[index])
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
