package coordinator

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// cleanupTimeout is that of each window of a cleanup. It is independent of the transaction's deadline, which may have
	// passed. After a failure the leaders do the same work, at a higher cost.
	cleanupTimeout = 5 * time.Second
	// resubmissionDelay is the wait of begun work after the submitter has refused it as overloaded.
	resubmissionDelay = 10 * time.Millisecond
)

// lockedKey is a key that may have an intent.
type lockedKey struct {
	key     []byte
	isWrite bool
	// needsEffects is set if the intent may be lent, or has a pending record.
	needsEffects bool
}

// cleanup releases the locks of one attempt, and then its commit record. It ends the attempt's part of
// Coordinator.lockHolderCount.
type cleanup struct {
	coordinator *Coordinator
	sender      Sender
	id          wire.TransactionID
	anchor      []byte
	// commitTime is 0 unless the attempt has committed. commitStamp accompanies it.
	commitTime  int64
	commitStamp wire.Stamp
	effects     []byte
	// remainingKeys have no finish yet.
	remainingKeys []lockedKey
	// bulk is nil unless the attempt is that of a bulk transaction, whose finishes need several windows.
	bulk *bulkAttempt

	// hasRecord is set if the commit has stored a commit record.
	hasRecord bool
	// mayDeferForget is set if a later commit may carry the forget of that record.
	mayDeferForget bool
	// deadline is that of the current window, and awaitedCount the number of its finishes without a result.
	deadline     time.Duration
	awaitedCount atomic.Int32
	hasFailed    atomic.Bool
	// operation is a field because a pointer to it escapes. value is the storage of its Value.
	operation wire.Operation
	value     [maxHeaderSize]byte
}

// startCleanup sends an OpFinish for each key that the current attempt of t may have locked. commitTime is 0
// unless the attempt has committed.
func startCleanup(t *twoPhaseCommit, commitTime int64) { newCleanup(t).start(commitTime) }

func newCleanup(t *twoPhaseCommit) *cleanup {
	// The anchor is copied, because it would keep all of the transaction's values in memory.
	c := &cleanup{coordinator: t.coordinator, sender: t.sender, id: t.id, anchor: bytes.Clone(t.anchor)}
	c.commitStamp = t.commitStamp
	c.effects = t.effects
	c.mayDeferForget = t.mayDeferForget
	c.remainingKeys = make([]lockedKey, 0, len(t.prepares.votes))
	for index, prepared := range t.prepares.votes {
		if prepared.status == wire.StatusOK || errors.Is(prepared.err, dispatch.ErrUnknownOutcome) {
			p := &t.participants[index]
			locked := lockedKey{key: p.key, isWrite: p.isWrite, needsEffects: p.mayBorrow || p.hasPendingRecord}
			c.remainingKeys = append(c.remainingKeys, locked)
		}
	}
	return c
}

// resolve asks the anchor whether the attempt has committed, and then starts. It leaves the intents to the leaders
// unless the answer precedes their own attempt.
func (c *cleanup) resolve() {
	handleResult := func(_ uint64, result *wire.Result, err error) {
		var decision wire.TransactionResult
		if err != nil || result.Status != wire.StatusOK || decision.Decode(result.Value) != nil {
			c.coordinator.addLockHolders(-1)
			return
		}
		c.commitStamp = result.GetCommitStamp()
		c.effects = bytes.Clone(decision.Effects)
		c.start(decision.Time)
	}
	c.deadline = c.coordinator.config.Platform.Monotonic() + timing.ResolveDelay
	if len(c.remainingKeys) == 0 || c.submit(wire.OpResolve, c.anchor, &wire.Transaction{ID: c.id}, handleResult) != nil {
		c.coordinator.addLockHolders(-1)
	}
}

func (c *cleanup) start(commitTime int64) {
	c.commitTime = commitTime
	c.hasRecord = commitTime != 0 && slices.ContainsFunc(c.remainingKeys, func(k lockedKey) bool { return k.isWrite })
	c.startWindow()
}

func (c *cleanup) startWindow() {
	count := len(c.remainingKeys)
	if c.bulk != nil {
		count = c.bulk.startFinishWindow(c.remainingKeys)
	}
	c.deadline = c.coordinator.config.Platform.Monotonic() + cleanupTimeout
	c.awaitedCount.Store(1) // It keeps the last result from continuing until all are submitted.
	c.submitFinishes(count)
}

// submitFinishes submits those of the next count keys.
func (c *cleanup) submitFinishes(count int) {
	handleFinished := c.handleFinished
	for ; count > 0; count-- {
		body := wire.Transaction{ID: c.id}
		if c.remainingKeys[0].isWrite && c.commitTime != 0 {
			body.CommitTime = c.commitTime
			body.CommitStamp = c.commitStamp
			if c.remainingKeys[0].needsEffects {
				body.Effects = c.effects
			}
		}
		c.awaitedCount.Add(1)
		err := c.submit(wire.OpFinish, c.remainingKeys[0].key, &body, handleFinished)
		if errors.Is(err, dispatch.ErrOverloaded) && c.coordinator.config.Platform.Monotonic() < c.deadline {
			c.awaitedCount.Add(-1)
			remainingCount := count
			c.coordinator.executor.After(resubmissionDelay, func() { c.submitFinishes(remainingCount) })
			return
		} else if err != nil {
			handleFinished(0, nil, err)
		}
		c.remainingKeys[0] = lockedKey{}
		c.remainingKeys = c.remainingKeys[1:]
	}
	c.countFinish()
}

func (c *cleanup) submit(opcode wire.Opcode, key []byte, body *wire.Transaction, callback dispatch.Callback) error {
	c.operation = wire.Operation{Opcode: opcode, Key: key, Value: body.Append(c.value[:0])}
	return c.sender.Submit(&c.operation, c.deadline, callback, 0)
}

// handleFinished may run for several keys at once.
func (c *cleanup) handleFinished(_ uint64, result *wire.Result, err error) {
	if err != nil || result.Status != wire.StatusOK {
		c.hasFailed.Store(true)
	}
	c.countFinish()
}

func (c *cleanup) countFinish() {
	if c.awaitedCount.Add(-1) > 0 {
		return
	}
	if len(c.remainingKeys) > 0 && !c.hasFailed.Load() {
		c.startWindow()
		return
	}
	end := func(uint64, *wire.Result, error) { c.coordinator.addLockHolders(-1) }
	canForget := c.hasRecord && !c.hasFailed.Load()
	if canForget && c.mayDeferForget && c.coordinator.deferForget(c) {
		return
	}
	c.deadline = c.coordinator.config.Platform.Monotonic() + cleanupTimeout
	if !canForget || c.submit(wire.OpForget, c.anchor, &wire.Transaction{ID: c.id}, end) != nil {
		end(0, nil, nil)
	}
	if c.bulk != nil {
		c.bulk.end()
	}
}
