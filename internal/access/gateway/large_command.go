package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// windowLength is the number of operations that a large command runs at a time.
const windowLength = 1024

// operationSender is the part of a [dispatch.Caller] that a large command uses.
type operationSender interface {
	Submit(operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64) error
}

// largeCommand is the common state of a [largeRead] and a [largeDelete].
type largeCommand struct {
	server *Server
	engine *dispatch.Engine
	// renewalSender sends the renewals of locks, concurrently with sender.
	sender, renewalSender operationSender
	// A window that takes less than promptLatency extends deadline by that time, up to maxDeadline.
	deadline, maxDeadline, promptLatency time.Duration
	// stallTime is the time of the other windows that have succeeded.
	stallTime time.Duration
	// renewalTimeout is how long an attempt renews its locks: from its start for a read, and otherwise from its last
	// window.
	renewalTimeout time.Duration
	// birth is that of the locks. Later attempts keep it, and so gain priority.
	birth int64
	// wasRefused is set once a group has had no room for the locks.
	wasRefused bool
}

func newLargeCommand(c *connection, deadline time.Duration) largeCommand {
	caller := c.getCaller(c.role)
	return largeCommand{
		server: c.server, engine: c.engine, sender: caller, renewalSender: caller,
		deadline: deadline, maxDeadline: max(deadline, c.backlog.getMaxDeadline()), promptLatency: c.server.getSlowAge(),
		renewalTimeout: c.server.config.Timeout / 4, birth: max(c.engine.GetClusterTime(), 1),
	}
}

// newNotAppliedError returns the failure of a command whose operation has failed with err, and could change no record.
func newNotAppliedError(err error) error {
	if failure, isFailure := errors.AsType[*dispatch.Error](err); isFailure {
		err = failure.Cause
	}
	return &dispatch.Error{Cause: err}
}

// runWindows runs an operation for each of items, and returns the first error, after which it starts no more.
// handleResult runs on the engine's executor, while the caller waits.
func runWindows[Item any](
	c *largeCommand, items []Item, newOperation func(Item) wire.Operation, handleResult func(Item, *wire.Result) error,
) error {
	for window := range slices.Chunk(items, windowLength) {
		err := c.runWindow(len(window), func(index int) wire.Operation { return newOperation(window[index]) },
			func(index int, result *wire.Result) error { return handleResult(window[index], result) })
		if err != nil {
			return err
		}
	}
	return nil
}

// runWindow is [runWindows] for count operations that run together.
func (c *largeCommand) runWindow(
	count int, newOperation func(index int) wire.Operation, handleResult func(index int, result *wire.Result) error,
) error {
	clock := c.server.platform
	startTime := clock.Monotonic()
	var pending sync.WaitGroup
	var failure, refusal error
	callback := func(index uint64, result *wire.Result, err error) {
		if err == nil {
			err = handleResult(int(index), result)
		}
		failure = cmp.Or(failure, err)
		pending.Done()
	}
	for index := 0; index < count && refusal == nil; index++ {
		operation := newOperation(index)
		pending.Add(1)
		refusal = c.submitOperation(&operation, callback, uint64(index))
		if refusal != nil {
			pending.Done()
		}
	}
	pending.Wait()
	if err := cmp.Or(failure, refusal); err != nil {
		return err
	}
	if elapsed := clock.Monotonic() - startTime; elapsed < c.promptLatency {
		c.deadline = min(c.deadline+elapsed, c.maxDeadline)
	} else {
		c.stallTime += elapsed
	}
	return nil
}

// runOperation returns a copy of the result of operation.
func (c *largeCommand) runOperation(operation wire.Operation) (copied wire.Result, err error) {
	err = c.runWindow(1, func(int) wire.Operation { return operation }, func(_ int, result *wire.Result) error {
		copied = *result
		copied.Value = bytes.Clone(result.Value)
		return nil
	})
	return copied, err
}

func (c *largeCommand) submitOperation(operation *wire.Operation, callback dispatch.Callback, token uint64) error {
	for {
		err := c.sender.Submit(operation, c.deadline, callback, token)
		if err == nil || !c.server.canRetrySubmission(err, c.deadline) {
			return err
		}
		time.Sleep(pollInterval)
	}
}
