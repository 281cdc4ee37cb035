package coordinator

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// cleanupTimeout is independent of the transaction's deadline, which may have passed. After a failure the leaders
// do the same work, at a higher cost.
const cleanupTimeout = 5 * time.Second

// cleanup releases the locks of one attempt, and then its commit record. No caller waits for it.
type cleanup struct {
	coordinator *Coordinator
	sender      sender
	id          wire.TransactionID
	anchor      []byte
	// awaitedCount is the number of finishes without a result.
	awaitedCount atomic.Int32
	// canForget is set while there is a commit record and no finish has failed.
	canForget atomic.Bool
	// operation is a field because a pointer to it escapes. value is the storage of its Value.
	operation wire.Operation
	value     [maxHeaderSize]byte
}

// startCleanup sends an OpFinish for each key that the current attempt of t may have locked. commitTime is 0
// unless the attempt has committed.
func startCleanup(t *twoPhaseCommit, commitTime int64) {
	// The anchor is copied, because it would keep all of the transaction's values in memory.
	c := &cleanup{coordinator: t.coordinator, sender: t.sender, id: t.id, anchor: bytes.Clone(t.anchor)}
	c.awaitedCount.Store(1) // It keeps the last result from continuing during this loop.
	handleFinished := c.handleFinished
	hasRecord := commitTime != 0 && slices.ContainsFunc(t.participants, func(p participant) bool { return p.isWrite })
	c.canForget.Store(hasRecord)
	for index, prepared := range t.prepares.votes {
		if prepared.status != wire.StatusOK && !errors.Is(prepared.err, dispatch.ErrUnknownOutcome) {
			continue
		}
		body := wire.Transaction{ID: c.id}
		if t.participants[index].isWrite {
			body.CommitTime = commitTime
		}
		c.awaitedCount.Add(1)
		c.submit(wire.OpFinish, t.participants[index].key, &body, handleFinished)
	}
	c.countFinish()
}

func (c *cleanup) submit(opcode wire.Opcode, key []byte, body *wire.Transaction, callback dispatch.Callback) {
	c.operation = wire.Operation{Opcode: opcode, Key: key, Value: body.Append(c.value[:0])}
	deadline := c.coordinator.config.Platform.Monotonic() + cleanupTimeout
	if err := c.sender.Submit(&c.operation, deadline, callback, 0); err != nil {
		callback(0, nil, err)
	}
}

// handleFinished may run for several keys at once.
func (c *cleanup) handleFinished(_ uint64, result *wire.Result, err error) {
	if err != nil || result.Status != wire.StatusOK {
		c.canForget.Store(false)
	}
	c.countFinish()
}

func (c *cleanup) countFinish() {
	switch {
	case c.awaitedCount.Add(-1) > 0:
	case c.canForget.Load():
		c.submit(wire.OpForget, c.anchor, &wire.Transaction{ID: c.id}, func(uint64, *wire.Result, error) { c.end() })
	default:
		c.end()
	}
}

func (c *cleanup) end() { c.coordinator.updateCounts(func() { c.coordinator.lockHolderCount-- }) }
