package gateway

import (
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

var (
	// errWatchFailed is no failure to the client, which gets a null.
	errWatchFailed     = errors.New("a watched key has changed")
	errResultsTooLarge = fmt.Errorf("the values that the transaction reads exceed %d MiB, or %d MiB with IDEMPOTENT",
		wire.MaxTransactionSize>>20, wire.MaxValueSize>>20)
)

// transactionPart is one command on several keys, or one EXEC.
type transactionPart struct {
	// literalStart and literalEnd delimit the batch's literal replies that belong to the part.
	literalStart, literalEnd int
	operationEnd             int
	// isDivisible is set for MGET, which becomes a large read if its values exceed a transaction.
	isDivisible bool
}

// transaction is the state of a batch whose operations apply together. Consecutive parts that share a key are
// joined, because each would wait a round trip for the one before it.
type transaction struct {
	// transactionPart is the last part.
	transactionPart
	earlierParts   []transactionPart
	isJoinable     bool
	idempotencyKey []byte
	firstAttempt   coordinator.FirstAttempt
	keyCount       int
	hasWatch       bool
	// isIdempotent is set for an EXEC with IDEMPOTENT, also before that command has set idempotencyKey.
	isIdempotent bool
	// firstKey is the first key that the commands name, or the empty key.
	firstKey []byte
	// isReserved is set once the budget counts the largest possible results.
	isReserved bool
	// isLargeRead is set if the operations are gets that run as a [coordinator.BulkRead], without the limits of a
	// transaction.
	isLargeRead bool
	// isPart is set for a result of splitParts.
	isPart bool

	// The outcome: err, unless nil, replaces all replies. With isTooLarge, nothing has changed, and the keys are
	// still busy.
	err        error
	isTooLarge bool
	// needsSplit accompanies isTooLarge if a larger limit of the results would not help the joined parts.
	needsSplit bool
	// remainingTimeout accompanies isTooLarge. It is the part of the timeout that the earlier attempts have left.
	remainingTimeout time.Duration
	// instant is the time of the results, in Unix milliseconds.
	instant int64
}

func (t *transaction) refuse(cause error) {
	if t.err == nil {
		t.err = &dispatch.Error{Cause: cause}
	}
}

func (t *transaction) setIdempotencyKey(key []byte, firstAttempt coordinator.FirstAttempt) {
	switch {
	case t.idempotencyKey != nil:
		t.refuse(errors.New("a transaction may have only one IDEMPOTENT"))
	case t.hasWatch:
		// The key would record a conflict as the outcome, and then refuse the next attempt.
		t.refuse(errIdempotentJob)
	}
	t.idempotencyKey = key
	t.firstAttempt = firstAttempt
}

// canJoin reports whether a small part with one operation for each of keys should join the batch's transaction.
func (b *batch) canJoin(keys [][]byte) bool {
	t := b.transaction
	if c := b.connection; c.server.registration.getMergeVersion(c.engine.GetClusterVersion()) == 0 {
		return false
	}
	if t == nil || !t.isJoinable || t.err != nil || len(b.operations) == 0 || b.isFull(&wire.Operation{}) {
		return false
	}
	hasCapacity := t.keyCount+len(keys) <= wire.MaxTransactionKeyCount &&
		len(b.operations)+len(keys) <= wire.MaxTransactionStepCount
	return hasCapacity && slices.ContainsFunc(keys, func(key []byte) bool {
		return *b.findSlot(key, maphash.Bytes(keySeed, key)) != 0
	})
}

// splitParts replaces b, which is the first of the queue and has no results, by a batch for each of its parts. Each
// has the same outcome, and so reports the failure, or runs again in its turn.
func (b *batch) splitParts() {
	c := b.connection
	t := b.transaction
	var batches []*batch
	var previous transactionPart
	for _, part := range append(t.earlierParts, t.transactionPart) {
		added := newBatch(c)
		added.submitTime = b.submitTime
		added.literals.Buffer = slices.Clone(b.literals.Buffer[previous.literalEnd:part.literalEnd])
		added.transaction = &transaction{err: t.err, isTooLarge: t.isTooLarge, transactionPart: transactionPart{
			literalStart: part.literalStart - previous.literalEnd, literalEnd: part.literalEnd - previous.literalEnd,
			isDivisible: part.isDivisible,
		}}
		hasWrite := false
		for index := previous.operationEnd; index < part.operationEnd; index++ {
			s := &b.operations[index]
			hasWrite = hasWrite || s.isWrite
			if t.isTooLarge {
				added.addOperation(&s.request, s.reply)
				added.operations[len(added.operations)-1].literalEnd = s.literalEnd - previous.literalEnd
			}
		}
		if failure, isFailure := errors.AsType[*dispatch.Error](t.err); isFailure && !hasWrite {
			added.transaction.err = &dispatch.Error{Cause: failure.Cause} // A read has no unknown outcome.
		}
		added.transaction.isPart = true
		added.transaction.remainingTimeout = t.remainingTimeout
		added.isDetached = true
		c.pipeline.recordBusyKeys(added)
		batches = append(batches, added)
		previous = part
	}
	last := batches[len(batches)-1]
	last.literals.Buffer = append(last.literals.Buffer, b.literals.Buffer[t.literalEnd:]...)
	last.ownedBytes = b.ownedBytes
	for _, added := range batches {
		c.pipeline.countQueued(added)
	}
	c.pipeline.queue = slices.Replace(c.pipeline.queue, 0, 1, batches...)
	b.hasFailure = t.err != nil
	c.pipeline.retireBatch(b)
}

// addStep appends a valid operation to the batch's transaction, or refuses that if it becomes too large.
func (b *batch) addStep(operation *wire.Operation, reply replyFunc) {
	t := b.transaction
	if t.err != nil {
		return
	}
	b.addOperation(operation, reply)
	yieldPeriodically(len(b.operations))
	t.keyCount += int(countIf(b.operations[len(b.operations)-1].isChainStart))
	hasTooManySteps := len(b.operations) > wire.MaxTransactionStepCount
	isTooLarge := hasTooManySteps || t.keyCount > wire.MaxTransactionKeyCount || b.payloadSize > wire.MaxTransactionSize
	if isTooLarge && !t.isLargeRead {
		t.refuse(combiner.ErrTooLarge)
	}
}

func (b *batch) submitTransaction(deadline time.Duration, isExpired bool) {
	c := b.connection
	t := b.transaction
	refusal := t.err
	for index := 0; index < len(b.operations) && refusal == nil; index++ {
		refusal = b.findRefusal(&b.operations[index], isExpired)
	}
	if t.isLargeRead {
		b.startLargeRead(deadline, refusal)
		return
	}
	c.pipeline.chain = c.pipeline.chain[:0]
	for index := range b.operations {
		if s := &b.operations[index]; s.source == index {
			b.indexByToken[len(c.pipeline.chain)] = int32(index)
			c.pipeline.chain = append(c.pipeline.chain, s.request)
		}
	}
	b.indexByToken = b.indexByToken[:len(c.pipeline.chain)]
	if len(t.earlierParts) > 0 && version.MergedWrites.IsEnabled(c.engine.GetClusterVersion()) {
		b.markSeparateWrites(c.pipeline.chain)
	}
	b.pendingCount.Add(int32(len(c.pipeline.chain)))
	request := coordinator.Transaction{
		Operations:     c.pipeline.chain,
		IdempotencyKey: t.idempotencyKey,
		FirstAttempt:   t.firstAttempt,
	}
	if refusal != nil && t.err == nil && t.idempotencyKey != nil && !b.isRepeated {
		deadline, request.IsLookup = c.getLookupDeadline(deadline)
	}
	// Without a reservation of memory, the values of all running transactions of a connection stay within a few MiB.
	switch {
	case t.isReserved || b.valueCount == 0:
	case c.server.budget.IsShort():
		request.Limit = largeValueSize
	default:
		request.Limit = uint32(max(wire.MaxValueSize/(len(c.pipeline.queue)+4), largeValueSize))
	}
	if request.IsLookup {
		for index := range b.operations {
			b.operations[index].lookupRefusal = refusal
		}
		refusal = c.coordinator.SubmitAs(c.caller, &request, deadline, b.storeOutcome, 0)
	} else if refusal == nil {
		refusal = c.pipeline.submitWithBackpressure(deadline, func() error {
			return c.coordinator.SubmitAs(c.caller, &request, deadline, b.storeOutcome, 0)
		})
	}
	if refusal != nil {
		b.storeOutcome(0, nil, refusal)
	}
	clear(c.pipeline.chain)
}

// markSeparateWrites makes a feed keep the writes of each joined part. steps corresponds to b.indexByToken.
func (b *batch) markSeparateWrites(steps []wire.Operation) {
	parts := b.transaction.earlierParts
	writingParts := map[string]int{}
	partIndex := 0
	for token := range steps {
		for partIndex < len(parts) && int(b.indexByToken[token]) >= parts[partIndex].operationEnd {
			partIndex++
		}
		if step := &steps[token]; step.Opcode.IsWrite() {
			writingPart, isWritten := writingParts[string(step.Key)]
			step.IsSeparateWrite = isWritten && writingPart != partIndex
			writingParts[string(step.Key)] = partIndex
		}
	}
}

// storeOutcome is the coordinator's callback.
func (b *batch) storeOutcome(_ uint64, outcome *coordinator.Outcome, err error) {
	stepCount := len(b.indexByToken)
	refusal := b.operations[0].lookupRefusal
	if refusal != nil && (err != nil || outcome.Status == wire.StatusValueTooLarge) { // A lookup is never run again.
		err = refusal
	}
	if len(b.transaction.earlierParts) > 0 && coordinator.IsRewriteTooLarge(err) { // The limit is that of each part.
		b.transaction.needsSplit = true
		b.finishAsTooLarge()
		return
	}
	if err == nil {
		switch outcome.Status {
		case wire.StatusOK:
			b.transaction.instant = outcome.Time
			b.pendingCount.Add(1)
			for token := range stepCount {
				b.storeResult(uint64(token), &outcome.Results[token], nil)
			}
			b.releaseValueBytes(b.reservedBytes)
			b.reservedBytes = 0
			b.finishOperation()
			return
		case wire.StatusValueTooLarge:
			b.finishAsTooLarge()
			return
		case wire.StatusConditionFailed:
			err = errWatchFailed // The other steps are optional.
		case wire.StatusIdempotencyMismatch, wire.StatusRetentionExceeded:
			err = getIdempotencyError(outcome.Status)
		default:
			err = &dispatch.Error{Cause: fmt.Errorf("the transaction ended with status %s", outcome.Status), Unknown: true}
		}
	}
	b.transaction.err = err
	for token := range stepCount {
		b.storeResult(uint64(token), nil, err)
	}
}

// finishAsTooLarge ends an attempt without results, and leaves its keys busy for the next.
func (b *batch) finishAsTooLarge() {
	b.transaction.isTooLarge = true
	b.transaction.remainingTimeout = b.getRemainingTimeout()
	b.pendingCount.Add(int32(1 - len(b.indexByToken)))
	b.finishOperation()
}

// repeatTransaction submits a transaction again whose results exceeded their limit. Only one that owns its
// arguments returns values.
func (b *batch) repeatTransaction() {
	c := b.connection
	t := b.transaction
	t.isTooLarge = false
	b.isRepeated = true
	c.writer.writeOutput()
	switch {
	case t.isReserved && t.isDivisible:
		t.isLargeRead = true
		b.releaseValueBytes(b.reservedBytes)
		b.reservedBytes = 0
	case b.valueCount == 0 && t.idempotencyKey == nil: // Another part was too large.
	case t.isReserved || b.valueCount == 0:
		t.refuse(errResultsTooLarge)
	case c.waitForMemory(wire.MaxTransactionSize, budget.Large):
		t.isReserved = true
		b.addValueBytes(wire.MaxTransactionSize)
		b.reservedBytes += wire.MaxTransactionSize
	default:
		t.refuse(errNoMemory)
	}
	b.submit()
}

// writeTransactionFailure writes the reply of a transaction that has no results, and skips those of its commands.
func (b *batch) writeTransactionFailure() {
	o := &b.connection.output
	t := b.transaction
	o.Buffer = append(o.Buffer, b.literals.Buffer[:t.literalStart]...)
	if errors.Is(t.err, errWatchFailed) {
		o.WriteNullArray()
	} else {
		o.writeFailure(t.err)
	}
	b.literalStart = t.literalEnd
	b.replyIndex = len(b.operations)
	b.hasFailure = !errors.Is(t.err, errWatchFailed)
}
