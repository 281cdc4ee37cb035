// Package coordinator runs one-shot transactions by the protocol that [wire.Transaction] describes.
//
// Each message of that protocol is an ordinary operation of a [dispatch.Submitter], which routes, batches and
// resends it. So the coordinator knows no routes and no connections, and runs unchanged on an engine and in a
// client behind a gateway. It first submits the whole transaction as one operation. If the keys are on several
// groups, the engine or the group answers with those that need two phases.
//
// A read or a delete of more keys than a transaction may have is a bulk call: see [Coordinator.ReadBulk] and
// [Coordinator.DeleteBulk].
//
// Guarantees:
//   - A transaction applies at most once, and wholly or not at all.
//   - [dispatch.ErrNotApplied] holds for every attempt. A read-only transaction never has an unknown outcome.
//   - Conflicts and cuts between the keys are retried until the deadline.
//   - Under overload the backlog holds no locks, and the transactions that start still commit.
//   - Nothing depends on the coordinator's survival: leaders finish what it abandons.
//
// A transaction has no lock. One event at a time continues it: a result, the last of several results, or a timer.
// Only a [delayedLookup] runs beside those. A bulk call belongs to the executor.
package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const defaultMaxPendingBytes = 256 << 20

// ErrConflict accompanies dispatch.ErrTimeout if the last attempt of a transaction was aborted.
var ErrConflict = errors.New("the transaction was aborted by a lock conflict or a slow group")

var errRewriteTooLarge = fmt.Errorf("%w: the transaction changes the expiry of over %d MiB of stored values",
	wire.ErrInvalidOperation, wire.MaxRewrittenSize>>20)

var (
	errConflictTimeout = fmt.Errorf("%w: %w", dispatch.ErrTimeout, ErrConflict)
	errResultExpired   = &dispatch.Error{Cause: dispatch.ErrResultExpired, Unknown: true}
)

// Refusals are frequent and all alike, so they are not allocated.
var (
	errClosedRefusal     error = &dispatch.Error{Cause: dispatch.ErrClosed}
	errOverloadedRefusal error = &dispatch.Error{Cause: dispatch.ErrOverloaded}
)

// Config configures a [Coordinator].
type Config struct {
	Platform  platform.Platform
	Submitter dispatch.Submitter
	// Executor is the serial executor of the timers. If it is nil, the coordinator creates its own.
	Executor platform.Executor
	// MaxPendingBytes bounds the memory of unfinished transactions, without the submitter's copies of their
	// operations. The default is 256 MiB.
	MaxPendingBytes int
	// BulkLimits is needed for bulk calls only. The submitter's callbacks must then run on Executor.
	BulkLimits *BulkLimits
}

// Transaction is operations that apply at one instant, in order, or not at all.
type Transaction struct {
	// Operations are the steps of [wire.Transaction]. Their Sequence and Generation are ignored.
	Operations []wire.Operation
	// IdempotencyKey and FirstAttempt are as for one operation on the first key.
	IdempotencyKey []byte
	FirstAttempt   FirstAttempt
	// Limit is 0, or a limit of the values in the results that is below wire.MaxTransactionSize.
	Limit uint32
	// TimeBounds restricts the instant of a transaction that writes. Outside them, it ends with wire.StatusConflict.
	TimeBounds wire.TimeBounds
	// Lock, unless nil, makes the call lock its keys. The outcome then has the reservation.
	Lock *LockRequest
	// Reservation, unless nil, includes the first key of a transaction that writes, unless that has a CommitSender.
	// The commit releases it.
	// A read passes the writers that wait for it, and releases it only if it meets the lock of an older transaction.
	Reservation *Reservation
	// IsLookup makes the call only read the record of IdempotencyKey. Without one, it fails as not applied.
	IsLookup bool
	// CommitSender, unless nil, takes the OpCommit of two phases. The anchor is then the first key. If a prepare yields
	// to a lock, whose holder probably changes that key, the outcome is wire.StatusConflict with a FailedIndex.
	CommitSender Sender
}

// FirstAttempt is the fields of [wire.Options] that describe the first call with an idempotency key.
type FirstAttempt struct {
	Time int64
	Age  uint32
}

// GetFirstAttempt returns the first attempt that options state, or the zero value.
func GetFirstAttempt(options *wire.Options) FirstAttempt {
	return FirstAttempt{Time: options.FirstAttemptTime, Age: options.AttemptAge}
}

// CopyTo states f in options, waitTime after its age was measured.
func (f FirstAttempt) CopyTo(options *wire.Options, waitTime time.Duration) {
	options.FirstAttemptTime = f.Time
	if f.Age != 0 {
		options.SetAttemptAge(time.Duration(f.Age)*time.Millisecond + waitTime)
	}
}

// IsReadOnly reports whether t can change nothing.
func (t *Transaction) IsReadOnly() bool {
	isWrite := func(operation wire.Operation) bool { return operation.Opcode.IsWrite() }
	return len(t.IdempotencyKey) == 0 && !slices.ContainsFunc(t.Operations, isWrite)
}

// Outcome is the cluster's answer to a transaction. Unless Status is wire.StatusOK, nothing has changed.
type Outcome struct {
	// Status is wire.StatusOK, the failure of an operation, wire.StatusIdempotencyMismatch,
	// wire.StatusRetentionExceeded, wire.StatusValueTooLarge or wire.StatusConflict.
	Status wire.Status
	// Time is the transaction's instant in Unix milliseconds, by the clocks of its groups.
	Time int64
	// Reservation accompanies wire.StatusOK of a transaction with Lock. The caller must release it.
	Reservation *Reservation
	// Results accompanies wire.StatusOK, and has one result for each operation.
	Results []wire.Result
	// FailedIndex is the operation that has failed, or -1. If several would fail, it is any of them.
	FailedIndex int
	// Failure is the result of that operation. With wire.StatusValueTooLarge, its Value is a size that the
	// results reach, as an unsigned varint.
	Failure wire.Result
}

// Callback receives either the outcome of a transaction or a [*dispatch.Error]. It runs where the submitter's
// callbacks do or on Config.Executor, and must not block. outcome is valid only until it returns.
type Callback func(token uint64, outcome *Outcome, err error)

// Coordinator is safe for concurrent use.
type Coordinator struct {
	config        Config
	executor      platform.Executor
	pendingBytes  atomic.Int64
	isClosed      atomic.Bool
	contendedKeys contendedKeys
	hotKeys       hotKeys
	// hasHadAdvice is set once a group has shown that the cluster has version.Loans.
	hasHadAdvice atomic.Bool
	// changingKeys counts the changes that bulk reads have found.
	changingKeys contendedKeys
	// stalledRepeatCount counts the transactions that a [delayedLookup] has answered, and whose attempts have not ended.
	stalledRepeatCount atomic.Int64

	mutex sync.Mutex
	// lockHolderCount counts the attempts that may hold locks or a commit record, and waitingCount the
	// transactions that wait for a backoff or at a gate.
	lockHolderCount, waitingCount int
	// gates has the gate of each group that an attempt has used.
	gates map[uint64]*gate
	// forgetQueues is by anchor. No forget is deferred before plainForgetsEndTime.
	forgetQueues        map[string]*forgetQueue
	plainForgetsEndTime time.Duration
	// finishClose is set from Close until both counts permit it to run.
	finishClose    func()
	isCloseOverdue bool
}

// New returns a coordinator.
func New(config Config) *Coordinator {
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, defaultMaxPendingBytes)
	c := &Coordinator{config: config, executor: config.Executor, gates: map[uint64]*gate{}}
	c.forgetQueues = map[string]*forgetQueue{}
	if c.executor == nil {
		c.executor = config.Platform.NewExecutor("coordinator")
	}
	return c
}

// Sender is the part of a submitter that a [dispatch.Caller] has too.
type Sender interface {
	Submit(operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64) error
}

// Submit copies and starts transaction. deadline is on the platform's monotonic clock. It runs callback exactly
// once, with token, unless it returns a [*dispatch.Error].
func (c *Coordinator) Submit(transaction *Transaction, deadline time.Duration, callback Callback, token uint64) error {
	return c.startCall(c.config.Submitter, transaction, deadline, callback, token)
}

// SubmitAs is like [Coordinator.Submit] for a caller of the engine that is Config.Submitter.
func (c *Coordinator) SubmitAs(
	caller *dispatch.Caller, transaction *Transaction, deadline time.Duration, callback Callback, token uint64,
) error {
	return c.startCall(caller, transaction, deadline, callback, token)
}

// GetPendingBytes returns the memory of unfinished transactions.
func (c *Coordinator) GetPendingBytes() int { return int(c.pendingBytes.Load()) }

// Close refuses new transactions and new attempts. It runs done once no attempt holds a lock, or after
// timing.ResolveDelay, from when leaders release the locks anyway. The caller then closes the submitter, which
// fails the remaining transactions. Close must be called at most once, and may run done before it returns.
func (c *Coordinator) Close(done func()) {
	timer := c.executor.After(timing.ResolveDelay, func() {
		c.updateCounts(func() { c.isCloseOverdue = true })
	})
	c.updateCounts(func() {
		c.isClosed.Store(true)
		c.finishClose = func() {
			timer.Stop()
			if c.config.Executor == nil {
				c.executor.Close()
			}
			done()
		}
	})
}

// updateCounts runs update under the mutex, and then ends a Close that need wait no longer.
func (c *Coordinator) updateCounts(update func()) {
	c.mutex.Lock()
	update()
	var finishClose func()
	if c.waitingCount == 0 && (c.lockHolderCount == 0 || c.isCloseOverdue) {
		finishClose = c.finishClose
		c.finishClose = nil
	}
	c.mutex.Unlock()
	if finishClose != nil {
		finishClose()
	}
}

// addLockHolders adds count to the attempts that Close waits for.
func (c *Coordinator) addLockHolders(count int) {
	c.updateCounts(func() { c.lockHolderCount += count })
}

// getStartTime returns the start time of a transaction ID whose first attempt starts now.
func (c *Coordinator) getStartTime() int64 { return max(c.config.Submitter.GetClusterTime(), 1) }

// countShed returns the number of the submitter's operations that groups have shed.
func (c *Coordinator) countShed() uint64 { return c.config.Submitter.Counters().Shed }

// drawBackoff returns a wait that is uniform up to a bound. That doubles with failureCount from minBackoff to limit.
func (c *Coordinator) drawBackoff(failureCount int, limit time.Duration) time.Duration {
	return time.Duration(c.config.Platform.Random() % uint64(min(minBackoff<<min(failureCount, 16), limit)))
}

// waitAndRun runs task after delay, and reports whether it will. Close waits for task.
func (c *Coordinator) waitAndRun(delay time.Duration, task func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed.Load() {
		return false
	}
	c.waitingCount++
	c.executor.After(delay, func() {
		task()
		c.updateCounts(func() { c.waitingCount-- })
	})
	return true
}
