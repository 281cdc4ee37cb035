package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	maxRecycledCallSize = 8 << 10
	// stepOverhead is about the encoded size of a step without its byte strings.
	stepOverhead = 24
	// maxHeaderSize exceeds the encoded size of a [wire.Transaction] without its byte strings.
	maxHeaderSize = 56
)

// call is one transaction, from its submission to its callback.
type call struct {
	callState
	// encoded is the whole transaction as the Value of one operation.
	encoded        []byte
	idempotencyKey []byte
	// results has an element for each step.
	results []wire.Result
	// handleWhole is handleWholeResult, bound once.
	handleWhole dispatch.Callback
}

// callState is the part of a call that is zeroed for reuse.
type callState struct {
	coordinator *Coordinator
	sender      Sender
	callback    Callback
	token       uint64
	deadline    time.Duration
	// firstAttempt has its age at submitTime, which is set only with it.
	firstAttempt FirstAttempt
	submitTime   time.Duration
	// limit bounds the values in the results.
	limit       uint32
	fingerprint uint64
	timeBounds  wire.TimeBounds
	// encodedSteps is the end of encoded.
	encodedSteps []byte
	isReadOnly   bool
	// defersRecord is set if the current attempt has a pending record, so that its commit has no idempotency key.
	defersRecord bool
	// loadWeight is the number of transactions that the current operations count as; see [gate].
	loadWeight int
	// resolveTime is 0, or [wire.Options.ResolveTime] of the prepares of the current attempt.
	resolveTime int64
	// reservation may be nil. A write releases it with its commit, and a read only after a conflict.
	reservation *Reservation
	// lock is Transaction.Lock.
	lock *LockRequest
	// commitSender is Transaction.CommitSender.
	commitSender Sender
	// size is what the call has added to Coordinator.pendingBytes.
	size int
	// operation and outcome are fields because a pointer to either escapes.
	operation wire.Operation
	outcome   Outcome
}

var callPool sync.Pool

func newCall() *call {
	c, isRecycled := callPool.Get().(*call)
	if !isRecycled {
		c = &call{}
		c.handleWhole = c.handleWholeResult
	}
	return c
}

// recycle makes c available to newCall. Nothing may refer to c afterwards.
func (c *call) recycle() {
	if c.size <= maxRecycledCallSize {
		c.callState = callState{}
		clear(c.results)
		callPool.Put(c)
	}
}

// validate checks transaction against the limits that can be checked before it is copied.
func validate(transaction *Transaction) (payloadSize int, err error) {
	if count := len(transaction.Operations); count == 0 || count > wire.MaxTransactionStepCount {
		return 0, fmt.Errorf("%w: transaction has %d operations, the limits are 1 to %d, on at most %d keys",
			wire.ErrInvalidOperation, count, wire.MaxTransactionStepCount, wire.MaxTransactionKeyCount)
	}
	for index := range transaction.Operations {
		operation := &transaction.Operations[index]
		if err := operation.Validate(); err != nil {
			return 0, fmt.Errorf("%w (operation %d)", err, index)
		}
		if len(operation.IdempotencyKey) > 0 {
			return 0, fmt.Errorf("%w: operation %d has an idempotency key, which belongs to the whole transaction",
				wire.ErrInvalidOperation, index)
		}
		payloadSize += dispatch.GetPayloadSize(operation)
	}
	if payloadSize > wire.MaxTransactionSize {
		return 0, fmt.Errorf("%w: transaction has %d bytes of keys and values, the limit is %d",
			wire.ErrInvalidOperation, payloadSize, wire.MaxTransactionSize)
	}
	return payloadSize, nil
}

// startCall submits transaction as one operation, which is all that it takes if its keys share a group.
func (c *Coordinator) startCall(
	sender Sender, transaction *Transaction, deadline time.Duration, callback Callback, token uint64,
) error {
	payloadSize, err := validate(transaction)
	switch {
	case err != nil:
		return &dispatch.Error{Cause: err}
	case c.isClosed.Load():
		return errClosedRefusal
	case c.GetPendingBytes() >= c.config.MaxPendingBytes:
		return errOverloadedRefusal
	}
	started := newCall()
	started.coordinator = c
	started.sender = sender
	started.callback = callback
	started.token = token
	started.deadline = deadline
	started.loadWeight = 1
	started.copyTransaction(transaction, payloadSize)
	if transaction.IsLookup {
		started.lookUpRecord(started.reportRecord)
		return nil
	}
	opcode := wire.OpCommit
	if started.isReadOnly {
		opcode = wire.OpMultiGet
	}
	started.reservation = transaction.Reservation
	started.lock = transaction.Lock
	started.commitSender = transaction.CommitSender
	switch {
	case started.lock != nil:
		startLocking(started)
	case started.replacesLocks():
		err = started.submitUnderLocks(transaction.Operations)
	case started.reservation != nil && !started.isReadOnly:
		err = started.submitReserved(transaction.Operations)
	default:
		operation := started.newOperation(opcode, transaction.Operations[0].Key, started.encoded, started.limit)
		err = sender.Submit(operation, deadline, started.handleWhole, 0)
	}
	if err != nil {
		started.releaseMemory()
		started.recycle()
		return err
	}
	return nil
}

func (c *call) copyTransaction(transaction *Transaction, payloadSize int) {
	stepCount := len(transaction.Operations)
	c.isReadOnly = transaction.IsReadOnly() && transaction.CommitSender == nil // What replaces its commit may write.
	c.idempotencyKey = append(c.idempotencyKey[:0], transaction.IdempotencyKey...)
	c.limit = min(cmp.Or(transaction.Limit, wire.MaxTransactionSize), wire.MaxTransactionSize)
	c.firstAttempt = transaction.FirstAttempt
	c.timeBounds = transaction.TimeBounds
	if c.firstAttempt.Age != 0 {
		c.submitTime = c.coordinator.config.Platform.Monotonic()
	}
	var header wire.Transaction
	if c.isIdempotent() {
		c.limit = min(c.limit, wire.MaxValueSize)
		header.Fingerprint = 1 // It reserves the bytes of the real one.
	}
	c.encoded = header.Append(slices.Grow(c.encoded[:0], payloadSize+stepCount*stepOverhead))
	headerSize := len(c.encoded)
	for index, step := range transaction.Operations {
		step.Sequence = uint64(index)
		step.Generation = 0
		c.encoded = step.Append(c.encoded)
	}
	c.encodedSteps = c.encoded[headerSize:]
	if c.isIdempotent() {
		c.fingerprint = max(wire.HashSteps(c.encodedSteps), 1)
		header.Fingerprint = c.fingerprint
		header.Append(c.encoded[:0])
	}
	c.results = slices.Grow(c.results[:0], stepCount)[:stepCount]
	c.addMemory(int(unsafe.Sizeof(*c)) + cap(c.encoded) + cap(c.results)*int(unsafe.Sizeof(wire.Result{})))
}

func (c *call) isIdempotent() bool { return len(c.idempotencyKey) > 0 }

func (c *call) addMemory(size int) {
	c.size += size
	c.coordinator.pendingBytes.Add(int64(size))
}

// addStepMemory counts the state of a call that is divided into its steps.
func (c *call) addStepMemory(stepCount int) {
	const bytesPerStep = unsafe.Sizeof(step{}) + unsafe.Sizeof(participant{}) + unsafe.Sizeof(vote{})
	c.addMemory(int(unsafe.Sizeof(twoPhaseCommit{})) + stepCount*int(bytesPerStep))
}

func (c *call) releaseMemory() { c.coordinator.pendingBytes.Add(-int64(c.size)) }

// newOperation returns an operation with the encoded transaction value. It is valid until the next one.
// A prepare takes the place of the reservation of its key, so it must be submitted at once.
func (c *call) newOperation(opcode wire.Opcode, key, value []byte, limit uint32) *wire.Operation {
	c.operation = wire.Operation{Opcode: opcode, Key: key, Value: value}
	if limit < wire.MaxTransactionSize {
		c.operation.Limit = limit
	}
	if opcode.HasSteps() {
		c.operation.SetLoadWeight(c.loadWeight)
	}
	if opcode == wire.OpPrepare {
		c.operation.ResolveTime = c.resolveTime
		c.operation.IsExclusive = c.lock != nil && c.lock.IsExclusive
	}
	isSameKey := func(reserved []byte) bool { return slices.Equal(reserved, key) }
	switch {
	case c.reservation == nil:
	case opcode == wire.OpPrepare && (c.isReadOnly || c.replacesLocks() || c.reservation.releaseKeys(isSameKey)):
		c.operation.Flags |= wire.FlagReserved
	case opcode == wire.OpMultiGet:
		body := c.operation.GetTransaction()
		body.ID = c.reservation.id
		c.operation.Value = body.Append(nil)
	}
	if opcode != wire.OpCommit {
		return &c.operation
	}
	c.operation.TimeBounds = c.timeBounds
	if !c.defersRecord {
		c.setIdempotencyKey(&c.operation.Options)
	}
	return &c.operation
}

// setIdempotencyKey also sets the first attempt.
func (c *call) setIdempotencyKey(options *wire.Options) {
	options.IdempotencyKey = c.idempotencyKey
	if c.firstAttempt.Age != 0 {
		c.firstAttempt.CopyTo(options, c.coordinator.config.Platform.Monotonic()-c.submitTime)
	}
}

// handleWholeResult receives the result of the operation that has all steps.
func (c *call) handleWholeResult(_ uint64, result *wire.Result, err error) {
	switch {
	case err != nil:
		c.reportError(err)
	case result.Status == wire.StatusNotOwned:
		c.continueAcrossGroups(result)
		return // Such a call is not recycled, because several callbacks refer to it.
	case result.Status == wire.StatusAborted && c.replacesLocks():
		c.reportLostLocks()
	case result.Status == wire.StatusConflict && c.isReadOnly && c.reservation != nil:
		err = c.repeatUnreserved()
		if err == nil {
			return
		}
		c.reportError(err)
	default:
		c.reportResult(result, nil)
	}
	c.recycle()
}

// continueAcrossGroups divides c after refusal has answered it as a whole.
func (c *call) continueAcrossGroups(refusal *wire.Result) {
	steps, err := locateSteps(c.encodedSteps, len(c.results), refusal)
	if err != nil {
		c.reportNotApplied(err)
		return
	}
	c.addStepMemory(len(steps))
	if c.isReadOnly && !slices.ContainsFunc(steps, func(s step) bool { return s.group == unknownGroup }) {
		startSnapshotRead(c, steps)
	} else {
		startTwoPhaseCommit(c, steps, c.reservation != nil)
	}
}

func (c *call) reportError(err error) {
	c.releaseMemory()
	c.callback(c.token, nil, err)
}

// reportNotApplied reports the cause of err, the failure of an operation that could not have committed c.
func (c *call) reportNotApplied(err error) { c.reportError(newNotAppliedError(err)) }

// newNotAppliedError returns the failure of a call whose operation has failed with err, and could not commit it.
func newNotAppliedError(err error) *dispatch.Error {
	if failure, isFailure := errors.AsType[*dispatch.Error](err); isFailure {
		err = failure.Cause
	}
	return &dispatch.Error{Cause: err}
}

// reportResult reports the result that has decided c. otherResults are the results of steps that it lacks.
func (c *call) reportResult(result *wire.Result, otherResults []byte) {
	if result.Status == wire.StatusValueTooLarge && result.Found {
		c.reportNotApplied(errRewriteTooLarge)
		return
	}
	if err := c.decodeOutcome(result, otherResults); err != nil {
		cause := fmt.Errorf("result of a transaction with status %s: %w", result.Status, err)
		c.reportError(&dispatch.Error{Cause: cause, Unknown: !c.isReadOnly})
		return
	}
	c.releaseMemory()
	c.callback(c.token, &c.outcome, nil)
}

func (c *call) decodeOutcome(result *wire.Result, otherResults []byte) error {
	c.outcome = Outcome{Status: result.Status, FailedIndex: -1}
	switch result.Status {
	case wire.StatusIdempotencyMismatch, wire.StatusRetentionExceeded, wire.StatusValueTooLarge, wire.StatusConflict:
		c.outcome.Failure = *result
		return nil
	}
	var decoded wire.TransactionResult
	if err := decoded.Decode(result.Value); err != nil {
		return err
	}
	c.outcome.Time = decoded.Time
	resultCount := 0
	lastIndex := 0
	for _, encoded := range [...][]byte{decoded.Steps, otherResults} {
		err := visitResults(encoded, len(c.results), func(index int, step wire.Result) {
			step.ExpiresAt = wire.ResolveExpiry(step.ExpiresAt, decoded.Time)
			c.results[index] = step
			resultCount++
			lastIndex = index
		})
		if err != nil {
			return err
		}
	}
	switch {
	case result.Status == wire.StatusOK && resultCount == len(c.results):
		c.outcome.Results = c.results
	case result.Status.IsStepFailure() && resultCount == 1:
		c.outcome.FailedIndex = lastIndex
		c.outcome.Failure = c.results[lastIndex]
	default:
		return fmt.Errorf("%w: %d results for %d steps", wire.ErrMalformed, resultCount, len(c.results))
	}
	return nil
}

// visitResults calls visit for each of the encoded results of a transaction with stepCount steps.
func visitResults(encoded []byte, stepCount int, visit func(index int, result wire.Result)) error {
	var result wire.Result
	for len(encoded) > 0 {
		size, err := result.Decode(encoded)
		if err != nil || result.Sequence >= uint64(stepCount) {
			return wire.ErrMalformed
		}
		visit(int(result.Sequence), result)
		encoded = encoded[size:]
	}
	return nil
}
