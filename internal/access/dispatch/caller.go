package dispatch

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Limits of one chain.
const (
	MaxChainLength = wire.MaxChainLength
	// MaxChainBytes bounds the sum of [GetPayloadSize]. It does not apply to a single operation.
	MaxChainBytes = 3 << 20
)

// Receiver gets the outcomes of forwarded operations, on the engine's executor. It must not block.
type Receiver interface {
	// HandleOutcome is like a [Callback]. An [Error] describes only the attempts of this engine.
	HandleOutcome(session wire.SessionID, sequence uint64, result *wire.Result, err error)
	// Flush ends each task of the engine that called HandleOutcome.
	Flush()
}

// Auditor is a [Receiver] that also gets each permitted [wire.OpDeleteSpan], during [Caller.Forward].
type Auditor interface {
	AuditSpanDeletion(deletion *wire.Operation)
}

// CongestionReporter is a [Receiver] whose client can stop reading. While IsCongested, a write that its group asks to
// send again fails with ErrOverloaded, so that the client repeats it once it has read the earlier results.
type CongestionReporter interface {
	IsCongested() bool
	// IsWriteMemoryShort reports that the results of further writes may have to be dropped. It implies IsCongested.
	// Meanwhile a write that returns the previous value fails with ErrOverloaded instead of being sent.
	IsWriteMemoryShort() bool
}

func (c *Caller) isCongested() bool {
	reporter, canReport := c.receiver.(CongestionReporter)
	return canReport && reporter.IsCongested()
}

// mayLoseValue reports whether c must not be sent, because its value would have no memory or no connection. A call of
// which an attempt may have applied is sent, because it fetches that attempt's result.
func (c *call) mayLoseValue() bool {
	if !c.isForwarded() || !wire.ReturnsPrevious(c.encoded) || c.openAttempts > 0 || wire.IsCounted(c.encoded) {
		return false
	}
	reporter, canReport := c.caller.receiver.(CongestionReporter)
	return canReport && (c.caller.HasDeparted() || reporter.IsWriteMemoryShort())
}

// Caller is one source of operations, such as a gateway's connection. Callers get equal shares of an
// overloaded engine and of an overloaded route. A Caller is safe for concurrent use, and needs no closing.
type Caller struct {
	engine   *Engine
	receiver Receiver
	// hasReadRole is set if the operations are those of a client that may only read.
	hasReadRole bool
	// isContinuation is set on the result of GetContinuation, and continuation is that result.
	isContinuation bool
	continuation   atomic.Pointer[Caller]
	hasDeparted    atomic.Bool
	// login is that of SetLogin, or of the first Forward.
	login atomic.Pointer[users.Login]

	// The calls in the inbox and their totals. inbox.mutex guards these.
	submissions fifo[submission]
	queued      load

	// needsFlush belongs to the engine's executor.
	needsFlush bool
}

// NewCaller returns a caller. receiver may be nil unless [Caller.Forward] is used.
func (e *Engine) NewCaller(receiver Receiver) *Caller { return &Caller{engine: e, receiver: receiver} }

// NewReadRoleCaller returns a caller for a client that may only read, on an engine whose own role may write. Its locks
// and watches take no capacity from those of writers.
func (e *Engine) NewReadRoleCaller() *Caller { return &Caller{engine: e, hasReadRole: true} }

// SetLogin names the login that has authorized the submitted operations of c. It must precede them.
func (c *Caller) SetLogin(login *users.Login) { c.login.Store(login) }

// GetContinuation returns the caller for the later rounds of work that c has begun, such as the commit that follows
// the reads of a script. On an overloaded route they go before the first rounds of all callers.
func (c *Caller) GetContinuation() *Caller {
	if c.isContinuation {
		return c
	}
	if c.continuation.Load() == nil {
		created := &Caller{engine: c.engine, receiver: c.receiver, hasReadRole: c.hasReadRole, isContinuation: true}
		created.login.Store(c.login.Load())
		c.continuation.CompareAndSwap(nil, created)
	}
	return c.continuation.Load()
}

// MarkDeparted records that the client has probably gone. Its operations that have waited on an overloaded route
// then fail with ErrOverloaded while other callers wait there. Continuations and two-phase commits still run.
func (c *Caller) MarkDeparted() { c.hasDeparted.Store(true) }

// HasDeparted reports whether [Caller.MarkDeparted] was called.
func (c *Caller) HasDeparted() bool { return c.hasDeparted.Load() }

// GetPayloadSize returns the total size of the byte strings of operation.
func GetPayloadSize(operation *wire.Operation) int {
	return len(operation.Key) + len(operation.Value) + len(operation.ExpectedValue) + len(operation.IdempotencyKey)
}

// Submit copies and queues operation, whose Sequence and Generation it ignores. deadline is on the
// platform's monotonic clock. It runs callback exactly once, with token, unless it returns an [*Error].
func (e *Engine) Submit(operation *wire.Operation, deadline time.Duration, callback Callback, token uint64) error {
	return e.defaultCaller.SubmitChain(unsafe.Slice(operation, 1), deadline, callback, token)
}

// SubmitChain is [Caller.SubmitChain] of the caller that [Engine.Submit] uses.
func (e *Engine) SubmitChain(
	operations []wire.Operation, deadline time.Duration, callback Callback, firstToken uint64,
) error {
	return e.defaultCaller.SubmitChain(operations, deadline, callback, firstToken)
}

// Submit is like [Engine.Submit].
func (c *Caller) Submit(operation *wire.Operation, deadline time.Duration, callback Callback, token uint64) error {
	return c.SubmitChain(unsafe.Slice(operation, 1), deadline, callback, token)
}

// SubmitChain is like [Engine.Submit] for operations on one key that take effect in order. The callback
// of operations[i] receives firstToken+i.
func (c *Caller) SubmitChain(
	operations []wire.Operation, deadline time.Duration, callback Callback, firstToken uint64,
) error {
	payloadSize, err := validateChain(operations)
	if err != nil {
		return &Error{Cause: err}
	}
	submitted := newCall(c, deadline, payloadSize+len(operations)*operationOverhead)
	submitted.callback = callback
	submitted.token = firstToken
	for index := range operations {
		operation := &operations[index]
		if c.hasReadRole && operation.NeedsReadRoleMark() {
			marked := *operation
			marked.MarkReadRole()
			operation = &marked
		}
		submitted.encoded = operation.Append(submitted.encoded)
		submitted.endOperation(operation.Opcode)
	}
	return c.engine.inbox.submitCall(submitted)
}

func validateChain(operations []wire.Operation) (payloadSize int, err error) {
	for index := range operations {
		operation := &operations[index]
		if err := operation.Validate(); err != nil {
			return 0, err
		}
		hasSeveralKeys := !operation.Opcode.IsSingleKey()
		if len(operations) > 1 && (hasSeveralKeys || !bytes.Equal(operation.Key, operations[0].Key)) {
			return 0, fmt.Errorf("%w: operation %d of the chain has several keys or another one",
				wire.ErrInvalidOperation, index)
		}
		payloadSize += GetPayloadSize(operation)
	}
	isTooLarge := len(operations) > 1 && payloadSize > MaxChainBytes
	if len(operations) == 0 || len(operations) > MaxChainLength || isTooLarge {
		return 0, fmt.Errorf("%w: the chain has %d operations and %d bytes, the limits are 1 to %d and %d",
			wire.ErrInvalidOperation, len(operations), payloadSize, MaxChainLength, MaxChainBytes)
	}
	return payloadSize, nil
}

// Forward copies and queues the operations of a client's request. They reach their groups with the
// request's session and watermark and their own sequences, so the client may send them again anywhere.
// Those that login does not permit fail with ErrPermissionDenied. An operation must have wire.FlagCounted if an earlier
// attempt may have applied. One beyond the user's rate is not queued: Forward passes it to throttle, which may be nil
// if login has no user. So it takes no time of the engine, which other users share. All calls of c must have one login.
//
// The receiver gets one outcome for each queued operation, unless Forward returns an error. That error matches
// ErrOverloaded or ErrClosed if the request was refused as a whole. Otherwise it is malformed.
func (c *Caller) Forward(
	request *wire.Request, login *users.Login, throttle func(sequence uint64),
) (operationCount int, err error) {
	box := &c.engine.inbox
	now := c.engine.platform.Monotonic()
	deadline := now + request.Timeout
	box.mutex.Lock()
	err = box.checkAdmission(c, deadline)
	box.mutex.Unlock()
	if err != nil {
		return 0, err
	}

	stamp, isAccepted := request.Stamp.Limit(c.engine.GetClusterTime(), login.CanWrite())
	if !isAccepted {
		return 0, fmt.Errorf("%w: stamp %d is too far ahead of the cluster's time", ErrOverloaded, stamp)
	}
	c.engine.stamps.Observe(stamp)
	c.login.CompareAndSwap(nil, login)

	var storage [8]submission
	submissions := storage[:0]
	for rest := request.Operations; len(rest) > 0; {
		batch := batchPool.Get().(*forwardedBatch)
		batch.caller = c
		batch.session = request.Session
		batch.watermark = request.Watermark
		batch.omitsStamp = request.Stamp == 0
		batch.submitTime = now
		batch.deadline = deadline
		rest, err = batch.takeOperations(rest, login, throttle)
		if err != nil {
			return 0, err
		}
		if len(batch.operations) == 0 {
			batchPool.Put(batch)
			continue
		}
		operationCount += len(batch.operations)
		submissions = append(submissions, submission{batch: batch, load: batch.getLoad()})
	}

	box.mutex.Lock()
	defer box.mutex.Unlock()
	if box.isClosed {
		return 0, errClosedRefusal
	}
	for _, submitted := range submissions {
		box.addSubmission(c, submitted)
	}
	return operationCount, nil
}

// reportOutcome passes the outcome of operation index of c to its callback or its caller's receiver.
func (e *Engine) reportOutcome(c *call, index uint64, result *wire.Result, err error) {
	if !c.isForwarded() {
		c.callback(c.token+index, result, err)
		return
	}
	c.caller.receiver.HandleOutcome(c.sessionID, c.sequence, result, err)
	if !c.caller.needsFlush {
		c.caller.needsFlush = true
		e.answeredCallers = append(e.answeredCallers, c.caller)
	}
}

func (e *Engine) flushReceivers() {
	for _, caller := range e.answeredCallers {
		caller.needsFlush = false
		caller.receiver.Flush()
	}
	clear(e.answeredCallers)
	e.answeredCallers = e.answeredCallers[:0]
}
