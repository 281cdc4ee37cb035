package coordinator

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// reservationAge makes a reservation older than most transactions, so that its holder may wait for their locks. A
// transaction that has conflicted for longer is older, and waits for the reservation in turn. So neither starves.
const reservationAge = 50 * time.Millisecond

// maxReservationAge keeps the start time of a reservation within the interval that groups accept.
const maxReservationAge = time.Minute

// Reservation makes the writers of some keys wait, so that its holder can read them and then commit on the condition
// that they are unchanged. Without one, a writer that is faster than that round trip makes every such commit fail.
//
// It is the shared lock of a transaction that never commits. It guarantees nothing: the key's leader ends it after
// timing.ResolveDelay, and a write may slip between its release and the holder's commit. Like any holder of a lock,
// its holder waits only for younger transactions, and releases it when it meets an older one.
type Reservation struct {
	coordinator *Coordinator
	caller      Sender
	id          wire.TransactionID
	keys        []*reservedKey
	// isExclusive is that of a [LockRequest], which gives a guarantee; see locks.go.
	isExclusive bool
	// resolveTime is the [wire.Options.ResolveTime] of its locks.
	resolveTime int64
}

type reservedKey struct {
	key        []byte
	isReleased atomic.Bool
}

// Reserve starts to reserve keys, and runs done once that has succeeded or failed. In either case the caller must
// release the result. keys are locked one at a time, so that the first may wait for any transaction.
// conflictTime is how long the caller's commits have failed, which makes the reservation that much older.
func (c *Coordinator) Reserve(
	caller Sender, keys [][]byte, conflictTime, deadline time.Duration, done func(),
) *Reservation {
	age := min(reservationAge+conflictTime, maxReservationAge)
	idStartTime := max(c.config.Submitter.GetClusterTime()-age.Milliseconds(), 1)
	id := wire.TransactionID{StartTime: idStartTime, Random: c.config.Platform.Random()}
	r := &Reservation{coordinator: c, caller: caller, id: id, keys: make([]*reservedKey, len(keys))}
	for index, key := range keys {
		r.keys[index] = &reservedKey{key: bytes.Clone(key)}
	}
	r.lockKeys(r.keys, deadline, done)
	return r
}

func (r *Reservation) lockKeys(keys []*reservedKey, deadline time.Duration, done func()) {
	if len(keys) == 0 {
		done()
		return
	}
	key := keys[0].key
	isFirst := len(keys) == len(r.keys)
	body := wire.Transaction{ID: r.id, Anchor: key, HoldsNoLock: isFirst, Steps: appendKeyStep(nil, 0, key)}
	prepare := wire.Operation{Opcode: wire.OpPrepare, Key: key, Value: body.Append(nil)}
	if !isFirst {
		prepare.Flags |= wire.FlagReserved // The operations that wait for this key may also wait for an earlier one.
	}
	lockNext := func(_ uint64, result *wire.Result, err error) {
		if err == nil && result.Status == wire.StatusConflict {
			r.Release()
			done()
			return
		}
		r.lockKeys(keys[1:], deadline, done)
	}
	if r.caller.Submit(&prepare, deadline, lockNext, 0) != nil {
		done()
	}
}

func appendKeyStep(steps []byte, index int, key []byte) []byte {
	get := wire.Operation{Sequence: uint64(index), Opcode: wire.OpGet, Flags: wire.FlagOmitValues, Key: key}
	return get.Append(steps)
}

// Release ends the reservation, unless it is nil or has ended. If that fails, the leaders of the keys do it.
func (r *Reservation) Release() { r.releaseKeys(func([]byte) bool { return true }) }

// releaseKeys ends the reservation of the selected keys, and reports whether any had one. r may be nil.
func (r *Reservation) releaseKeys(isSelected func(key []byte) bool) (hasReleased bool) {
	for index := 0; r != nil && index < len(r.keys); index++ {
		key := r.keys[index].key
		if !isSelected(key) || r.keys[index].isReleased.Swap(true) {
			continue
		}
		finish := wire.Operation{Opcode: wire.OpFinish, Key: key, Value: (&wire.Transaction{ID: r.id}).Append(nil)}
		deadline := r.coordinator.config.Platform.Monotonic() + cleanupTimeout
		_ = r.caller.Submit(&finish, deadline, func(uint64, *wire.Result, error) {}, 0)
		hasReleased = true
	}
	return hasReleased
}

// submitReserved starts c, whose first key is reserved. The release must directly precede the OpCommit in the log,
// where the waiting writers then follow both. So a read of the keys first finds out whether prepares come before.
func (c *call) submitReserved(operations []wire.Operation) error {
	anchor := bytes.Clone(operations[0].Key)
	if len(operations) == 1 {
		return c.releaseAndCommit(anchor)
	}
	probe := (&wire.Transaction{}).Append(nil)
	for index := range operations {
		probe = appendKeyStep(probe, index, operations[index].Key)
	}
	get := c.newOperation(wire.OpMultiGet, anchor, probe, c.limit)
	return c.sender.Submit(get, c.deadline, func(_ uint64, result *wire.Result, err error) {
		if err == nil && (result.Status == wire.StatusOK || result.Status == wire.StatusConflict) {
			err = c.releaseAndCommit(anchor)
			if err == nil {
				return
			}
		}
		c.handleWholeResult(0, result, err)
	}, 0)
}

// repeatUnreserved repeats the read of c, which has met the lock of an older transaction, without its reservation.
func (c *call) repeatUnreserved() error {
	c.releaseReservation()
	var first wire.Operation
	(&wire.Transaction{Steps: c.encodedSteps}).NextStep(&first)
	return c.sender.Submit(c.newOperation(wire.OpMultiGet, first.Key, c.encoded, c.limit), c.deadline, c.handleWhole, 0)
}

// releaseReservation lets c continue as a call that has had no reservation.
func (c *call) releaseReservation() {
	c.reservation.Release()
	if c.isReadOnly {
		c.reservation = nil
	}
}

func (c *call) releaseAndCommit(anchor []byte) error {
	commit := c.newOperation(wire.OpCommit, anchor, c.encoded, c.limit)
	c.reservation.Release()
	return c.sender.Submit(commit, c.deadline, c.handleWhole, 0)
}
