package coordinator

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// reservationAge makes a reservation older than any transaction that holds a lock. None of those waits for it, so
// its holder may wait for their locks.
const reservationAge = time.Minute

// Reservation makes the writers of a key wait, so that its holder can read the key and then commit on the condition
// that it is unchanged. Without one, a writer that is faster than that round trip makes every such commit fail.
//
// It is the shared lock of a transaction that never commits. It guarantees nothing: the key's leader ends it after
// timing.ResolveDelay, and a write may slip between its release and the holder's commit.
type Reservation struct {
	coordinator *Coordinator
	caller      *dispatch.Caller
	id          wire.TransactionID
	key         []byte
	isReleased  atomic.Bool
}

// Reserve starts to reserve key, and runs done once that has succeeded or failed. In either case the caller must
// release the result.
func (c *Coordinator) Reserve(caller *dispatch.Caller, key []byte, deadline time.Duration, done func()) *Reservation {
	birth := max(c.config.Submitter.GetClusterTime()-reservationAge.Milliseconds(), 1)
	id := wire.TransactionID{Birth: birth, Random: c.config.Platform.Random()}
	r := &Reservation{coordinator: c, caller: caller, id: id, key: bytes.Clone(key)}
	body := wire.Transaction{ID: id, Anchor: key, HoldsNoLock: true, Steps: appendKeyStep(nil, 0, key)}
	prepare := wire.Operation{Opcode: wire.OpPrepare, Key: key, Value: body.Append(nil)}
	if caller.Submit(&prepare, deadline, func(uint64, *wire.Result, error) { done() }, 0) != nil {
		done()
	}
	return r
}

func appendKeyStep(steps []byte, index int, key []byte) []byte {
	get := wire.Operation{Sequence: uint64(index), Opcode: wire.OpGet, Flags: wire.FlagOmitValues, Key: key}
	return get.Append(steps)
}

// Release ends the reservation, unless it is nil or has ended. If that fails, the key's leader does it.
func (r *Reservation) Release() {
	if r == nil || r.isReleased.Swap(true) {
		return
	}
	finish := wire.Operation{Opcode: wire.OpFinish, Key: r.key, Value: (&wire.Transaction{ID: r.id}).Append(nil)}
	deadline := r.coordinator.config.Platform.Monotonic() + cleanupTimeout
	_ = r.caller.Submit(&finish, deadline, func(uint64, *wire.Result, error) {}, 0)
}

// submitReserved starts c, whose first key is reserved. The release must directly precede the OpCommit in the log,
// where the waiting writers then follow both. So a read of the keys first finds out whether prepares come before.
func (c *call) submitReserved(operations []wire.Operation) error {
	if len(operations) == 1 {
		return c.releaseAndCommit()
	}
	probe := (&wire.Transaction{}).Append(nil)
	for index := range operations {
		probe = appendKeyStep(probe, index, operations[index].Key)
	}
	get := c.newOperation(wire.OpMultiGet, c.reservation.key, probe, c.limit)
	return c.sender.Submit(get, c.deadline, func(_ uint64, result *wire.Result, err error) {
		if err == nil && result.Status == wire.StatusOK {
			err = c.releaseAndCommit()
			if err == nil {
				return
			}
		}
		c.handleWholeResult(0, result, err)
	}, 0)
}

func (c *call) releaseAndCommit() error {
	commit := c.newOperation(wire.OpCommit, c.reservation.key, c.encoded, c.limit)
	c.reservation.Release()
	return c.sender.Submit(commit, c.deadline, c.handleWhole, 0)
}
