package coordinator

import (
	"bytes"
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// windowLength is the number of operations that a bulk call runs at a time, unless it holds locks.
	windowLength = 1024
	// maxReadLockBytes bounds the locks that the bulk reads of one role hold in a process. A larger read holds its locks
	// alone, and needs the write role.
	maxReadLockBytes = wire.MaxSmallReadSize
	// maxDeleteCount is the number of attempts of bulk deletes that a process runs at a time.
	maxDeleteCount = 16
)

// BulkConfig configures [BulkLimits].
type BulkConfig struct {
	// Timeout is that of a call on a stalled cluster. The other durations of a bulk call are fractions of it.
	Timeout time.Duration
	// StallThreshold is the latency up to which a group may only be busy.
	StallThreshold time.Duration
	// Budget counts the values of reads.
	Budget *budget.Budget
	// GetShutdownDeadline, unless it is nil, returns the time up to which a deadline may be extended, or 0 for any.
	GetShutdownDeadline func() time.Duration
	// GetClusterVersion, unless it is nil, returns a version that all groups support. Reads take locks below
	// version.WriteLists.
	GetClusterVersion func() uint32
}

// BulkLimits is what the bulk calls of all coordinators of a process share. It is safe for concurrent use.
type BulkLimits struct {
	config BulkConfig
	// The quotas keep a backlog where it holds no lock. In the queue of an overloaded group, it would lose its locks.
	writerLocks quota
	readerLocks quota
	deleteSlots quota
	// attemptCount counts the attempts that may hold locks.
	attemptCount atomic.Int32
	// deleteProgressTime is the monotonic time of the last prepare of a delete that has succeeded.
	deleteProgressTime atomic.Int64
}

// NewBulkLimits returns the limits of one process.
func NewBulkLimits(config BulkConfig) *BulkLimits {
	return &BulkLimits{
		config:      config,
		writerLocks: quota{freeSize: maxReadLockBytes},
		readerLocks: quota{freeSize: maxReadLockBytes},
		deleteSlots: quota{freeSize: maxDeleteCount},
	}
}

// BulkRequest is the common arguments of [Coordinator.ReadBulk] and [Coordinator.DeleteBulk].
type BulkRequest struct {
	// Sender is Config.Submitter, or one of its callers.
	Sender Sender
	// Deadline is extended by the time in which the cluster serves the call promptly, up to MaxDeadline. Both are on the
	// platform's monotonic clock.
	Deadline    time.Duration
	MaxDeadline time.Duration
}

// bulkCall is the common state of a [bulkRead] and a [bulkDelete], which exceed the limits of a [Transaction]. Their
// methods run on the coordinator's executor. One that waits takes its continuation as its last argument, and calls that
// exactly once.
type bulkCall struct {
	BulkRequest
	coordinator *Coordinator
	limits      *BulkLimits
	// A window that takes less than stallThreshold extends Deadline. stallTime is the time of the others that succeed.
	stallThreshold time.Duration
	stallTime      time.Duration
	// ticket is nil unless the call has passed a gate.
	ticket *ticket
	// idStartTime is that of the locks. Later attempts keep it, and so gain priority.
	idStartTime int64
	// wasRefused is set once a group has had no capacity for the locks.
	wasRefused bool
}

func (c *Coordinator) newBulkCall(request BulkRequest, stallThreshold time.Duration) bulkCall {
	request.MaxDeadline = max(request.MaxDeadline, request.Deadline)
	return bulkCall{
		BulkRequest:    request,
		coordinator:    c,
		limits:         c.config.BulkLimits,
		stallThreshold: stallThreshold,
		idStartTime:    c.getStartTime(),
	}
}

func (c *bulkCall) now() time.Duration { return c.coordinator.config.Platform.Monotonic() }

func (c *bulkCall) getTimeout() time.Duration { return c.limits.config.Timeout }

// markAsBegun gives the later operations of c priority over the first rounds of other calls, if its sender can.
func (c *bulkCall) markAsBegun() {
	if caller, isCaller := c.Sender.(*dispatch.Caller); isCaller {
		c.Sender = caller.GetContinuation()
	}
}

// canWait reports whether it is worth waiting for memory, or for capacity of the submitter.
func (c *bulkCall) canWait() bool { return c.Deadline-c.now() >= c.getTimeout()/4 }

// continueAfter runs next after delay, or fail if the coordinator is closed.
func (c *bulkCall) continueAfter(delay time.Duration, next func(), fail func(error)) {
	if !c.coordinator.waitAndRun(delay, next) {
		fail(errClosedRefusal)
	}
}

// window is operations of a bulk call that run together.
type window struct {
	call         *bulkCall
	count        int
	newOperation func(index int) wire.Operation
	handleResult func(index int, result *wire.Result) error
	done         func(error)
	startTime    time.Duration
	// awaitedCount counts the missing results, and 1 until the last operation is submitted.
	awaitedCount int
	err          error
}

// runWindow runs count operations together, and passes the first error to done.
func (c *bulkCall) runWindow(
	count int, newOperation func(index int) wire.Operation, handleResult func(index int, result *wire.Result) error,
	done func(error),
) {
	w := &window{
		call: c, count: count, newOperation: newOperation, handleResult: handleResult, done: done,
		startTime: c.now(), awaitedCount: 1,
	}
	w.submitOperations(0)
}

func (w *window) submitOperations(firstIndex int) {
	c := w.call
	callback := w.storeResult
	for index := firstIndex; index < w.count; index++ {
		operation := w.newOperation(index)
		w.awaitedCount++
		refusal := c.Sender.Submit(&operation, c.Deadline, callback, uint64(index))
		if refusal == nil {
			continue
		}
		w.awaitedCount--
		if errors.Is(refusal, dispatch.ErrOverloaded) && c.canWait() {
			c.continueAfter(resubmissionDelay, func() { w.submitOperations(index) }, w.countResult)
		} else {
			w.countResult(refusal)
		}
		return
	}
	w.countResult(nil)
}

func (w *window) storeResult(index uint64, result *wire.Result, err error) {
	if err == nil {
		err = w.handleResult(int(index), result)
	}
	w.countResult(err)
}

func (w *window) countResult(err error) {
	w.err = cmp.Or(w.err, err)
	w.awaitedCount--
	c := w.call
	if c.ticket != nil {
		c.coordinator.renewSlots(c.ticket, c.now())
	}
	if w.awaitedCount > 0 {
		return
	}
	elapsed := c.now() - w.startTime
	if c.ticket != nil && c.ticket.slots[0].latencies[readRound] == 0 {
		c.ticket.recordRound(bulkReadGroup, readRound, elapsed, w.err)
	}
	switch {
	case w.err != nil:
	case elapsed < c.stallThreshold:
		c.Deadline = min(c.Deadline+elapsed, c.MaxDeadline)
	default:
		c.stallTime += elapsed
	}
	w.done(w.err)
}

// runWindows runs an operation for each of items, and passes the first error to done. It starts no window after that.
func runWindows[Item any](
	c *bulkCall, items []Item, newOperation func(Item) wire.Operation, handleResult func(Item, *wire.Result) error,
	done func(error),
) {
	if len(items) == 0 {
		done(nil)
		return
	}
	count := min(len(items), windowLength)
	c.runWindow(count, func(index int) wire.Operation { return newOperation(items[index]) },
		func(index int, result *wire.Result) error { return handleResult(items[index], result) },
		onSuccess(done, func() { runWindows(c, items[count:], newOperation, handleResult, done) }))
}

// onSuccess returns a continuation that passes an error to fail, and otherwise runs next.
func onSuccess(fail func(error), next func()) func(error) {
	return func(err error) {
		if err != nil {
			fail(err)
		} else {
			next()
		}
	}
}

// runOperation passes the result of operation to done.
func (c *bulkCall) runOperation(operation wire.Operation, done func(*wire.Result, error)) {
	var copied wire.Result
	copyResult := func(_ int, result *wire.Result) error {
		copied = *result
		copied.Value = bytes.Clone(result.Value)
		return nil
	}
	c.runWindow(1, func(int) wire.Operation { return operation }, copyResult, func(err error) { done(&copied, err) })
}

// moveShortestToFront selects the anchor with which the intents of items are smallest.
func moveShortestToFront[Item any](items []Item, getKey func(Item) []byte) {
	for index, item := range items {
		if len(getKey(item)) < len(getKey(items[0])) {
			items[0], items[index] = item, items[0]
		}
	}
}
