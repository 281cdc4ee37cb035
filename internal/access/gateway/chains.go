package gateway

import (
	"errors"
	"iter"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The operations of a batch on one key are a chain. A value that a write returns, or that a get reads before a write,
// cannot be read again, so it needs its memory before the chain is sent. The first of these that is possible applies:
//
//  1. The chain reserves the largest value for each, within a quarter of the budget.
//  2. It runs as a transaction with a limit of its results, and reserves that. Beyond the limit nothing applies.
//  3. It is deferred until the connection can wait for the first.

// iterateChain yields the operations of the chain from index first on.
func (b *batch) iterateChain(first int) iter.Seq[*batchOperation] {
	return func(yield func(*batchOperation) bool) {
		for s := &b.operations[first]; yield(s) && s.next != 0; {
			s = &b.operations[s.next]
		}
	}
}

// needsReservation reports whether s returns a value that cannot be obtained again. A repeat of a write with IDEMPOTENT
// returns it.
func (s *batchOperation) needsReservation() bool {
	isRecordOperation := s.request.Opcode.IsSingleKey() && s.request.Opcode != wire.OpWatch
	return isRecordOperation && returnsValue(&s.request) && !s.isDeferrable && s.request.IdempotencyKey == nil
}

// getReservationSize returns the memory for the largest values that the chain from first on may need.
func (b *batch) getReservationSize(first int) (size int) {
	for s := range b.iterateChain(first) {
		size += int(countIf(s.needsReservation())) * wire.MaxValueSize
	}
	return size
}

// reserveLargestValues reserves size bytes, and reports whether it did. Such reservations are far larger than most
// values, so they use only a budget that is three quarters empty.
func (s *Server) reserveLargestValues(size int) bool {
	return s.budget.Used() < s.budget.Limit()/4 && s.budget.Reserve(size, budget.Optional)
}

// assignReservation divides the reserved result of getReservationSize among the chain's operations.
func (b *batch) assignReservation(first int) {
	for s := range b.iterateChain(first) {
		if s.needsReservation() {
			s.hasReservation = true
			s.reservedSize = wire.MaxValueSize
		}
	}
}

func (b *batch) releaseReservation(s *batchOperation) {
	if s.hasReservation {
		b.connection.server.budget.Add(-int(s.reservedSize))
		s.hasReservation = false
		s.reservedSize = 0
	}
}

func (b *batch) submitChains(deadline time.Duration, isExpired bool) {
	valueSizeLimit := b.getValueSizeLimit()
	token := int32(0)
	for first := range b.operations {
		head := &b.operations[first]
		if !head.isChainStart {
			continue
		}
		for s, index := head, first; ; s, index = &b.operations[s.next], s.next {
			s.isDeferrable = s.request.Opcode == wire.OpGet && s.next == 0
			s.token = token
			s.chainStart = int32(first)
			b.indexByToken[token] = int32(index)
			token++
			if s.next == 0 {
				break
			}
		}
		if head.isDeferrable {
			head.request.Limit = valueSizeLimit
		}
		refusal := b.findRefusal(head, isExpired)
		switch size := b.getReservationSize(first); {
		case refusal == nil && head.readsClock():
			b.submitClockRead(head, deadline)
			continue
		case refusal == nil && b.holdChain(first):
			continue
		case size == 0 || refusal != nil:
		case b.connection.server.reserveLargestValues(size):
			b.assignReservation(first)
		default:
			b.submitLimitedChain(first, deadline, int(valueSizeLimit))
			continue
		}
		b.submitChain(first, deadline, refusal)
	}
	if b.heldCount > 0 && !b.connection.pipeline.hasUnfinishedCommands() {
		b.releaseMessages(b.submitTime)
	}
}

// collectChain sets the pipeline's chain to the requests from first on, and counts them as pending.
func (b *batch) collectChain(first int) []wire.Operation {
	p := &b.connection.pipeline
	p.chain = p.chain[:0]
	for s := range b.iterateChain(first) {
		p.chain = append(p.chain, s.request)
	}
	b.pendingCount.Add(int32(len(p.chain)))
	return p.chain
}

// submitChain submits the chain from operation first on. Unless it is nil, refusal fails it instead.
func (b *batch) submitChain(first int, deadline time.Duration, refusal error) {
	c := b.connection
	chain := b.collectChain(first)
	firstToken := int(b.operations[first].token)
	submit := func() error { return c.caller.SubmitChain(chain, deadline, b.callback, uint64(firstToken)) }
	if refusal != nil {
		for index := range chain {
			b.refuseOperation(firstToken+index, deadline, refusal)
		}
	} else if err := c.pipeline.submitWithBackpressure(deadline, submit); err != nil {
		for index := range chain {
			b.storeResult(uint64(firstToken+index), nil, err)
		}
	}
	clear(chain)
}

// submitLimitedChain submits the chain that starts at first as a transaction, or defers it if that would differ.
func (b *batch) submitLimitedChain(first int, deadline time.Duration, valueSizeLimit int) {
	c := b.connection
	steps := b.collectChain(first)
	defer clear(steps)
	isEquivalent := true
	hasWrite := false
	valueCount := 0
	for index := range steps {
		step := &steps[index]
		step.Flags |= wire.FlagOptional
		step.IsSeparateWrite = hasWrite && step.Opcode.IsWrite()
		hasWrite = hasWrite || step.Opcode.IsWrite()
		valueCount += int(countIf(returnsValue(step)))
		b.ownedBytes += dispatch.GetPayloadSize(step) // See detachInput.
		isEquivalent = isEquivalent && step.IdempotencyKey == nil &&
			(!step.IsSeparateWrite || version.MergedWrites.IsEnabled(c.engine.GetClusterVersion()))
	}
	// The largest recent value is a better estimate than the batch's share, which a stalled group would hold for long.
	valueSizeLimit = min(valueSizeLimit, max(2*c.pipeline.largestValueSize, largeValueSize))
	limit := min(valueCount*valueSizeLimit, wire.MaxTransactionSize)
	reservedSize := limit
	if !isEquivalent || !c.server.budget.Reserve(reservedSize, budget.Optional) {
		limit = valueCount * smallValueSize
		reservedSize = 0
	}
	for s := range b.iterateChain(first) {
		s.isRepeatable = true
		s.hasReservation = true
		if s.next == 0 {
			s.reservedSize = int32(reservedSize)
		}
	}
	if !isEquivalent {
		b.deferChain(first)
		return
	}
	request := coordinator.Transaction{Operations: steps, Limit: uint32(limit + len(steps)*semantics.MaxCounterSize)}
	submit := func() error {
		return c.coordinator.SubmitAs(c.caller, &request, deadline, b.chainCallback, uint64(first))
	}
	if err := c.pipeline.submitWithBackpressure(deadline, submit); err != nil {
		b.storeChainOutcome(uint64(first), nil, err)
	}
}

// storeChainOutcome is the coordinator's callback for the chain that starts at index first.
func (b *batch) storeChainOutcome(first uint64, outcome *coordinator.Outcome, err error) {
	// A full disk admits the gets and deletes of a chain, but no transaction.
	isDiskFull := errors.Is(err, dispatch.ErrDiskFull) && errors.Is(err, dispatch.ErrNotApplied)
	if isDiskFull || coordinator.IsRewriteTooLarge(err) || err == nil && outcome.Status != wire.StatusOK {
		b.deferChain(int(first))
		return
	}
	b.pendingCount.Add(1)
	index := 0
	for s := range b.iterateChain(int(first)) {
		switch failure, isFailure := errors.AsType[*dispatch.Error](err); {
		case err == nil:
			b.storeOperationResult(s, &outcome.Results[index], nil)
		case isFailure && !s.isWrite: // A read has no unknown outcome.
			b.storeOperationResult(s, nil, &dispatch.Error{Cause: failure.Cause})
		default:
			b.storeOperationResult(s, nil, err)
		}
		index++
	}
	b.finishOperation()
}

// deferChain ends the pending operations of a chain that has changed nothing, and leaves its key busy.
func (b *batch) deferChain(first int) {
	operationCount := int32(0)
	for s := range b.iterateChain(first) {
		b.releaseReservation(s)
		operationCount++
	}
	b.operations[first].remainingTimeout = b.getRemainingTimeout()
	b.operations[first].deferredSize.Store(int32(b.getReservationSize(first)))
	b.pendingCount.Add(1 - operationCount)
	b.finishOperation()
}

// isDeferredChain reports whether s starts a chain that deferChain has ended.
func (s *batchOperation) isDeferredChain() bool { return s.deferredSize.Load() > 0 && !s.isDeferrable }

// repeatChain submits a deferred chain, for which the budget counts its deferredSize unless refusal is set.
func (b *batch) repeatChain(first int, now time.Duration, refusal error) {
	head := &b.operations[first]
	head.deferredSize.Store(0)
	if refusal == nil {
		b.assignReservation(first)
	}
	b.submitChain(first, b.connection.backlog.getRepeatDeadline(now, head.remainingTimeout), refusal)
}
