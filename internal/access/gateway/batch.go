package gateway

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// largeValueSize is the size from which a value has its own buffer, and is written without a copy.
	largeValueSize = 16 << 10
	// smallValueSize is the size up to which a value is kept whatever the budget says.
	smallValueSize = 1 << 10
	// maxValueBufferSize bounds a buffer that the smaller values share.
	maxValueBufferSize = 64 << 10
	minKeyTableSize    = 16
)

var (
	keySeed = maphash.MakeSeed()

	errNoMemory = coordinator.ErrNoMemory
	// errValueLost is the cause of an unknown outcome, because no reply may look like a refusal of the write. Only one
	// with IDEMPOTENT gets it, whose repeat returns the value.
	errValueLost = errors.New("the write ran, but the gateway has no memory for the value that it returned")
)

// replyFunc writes the reply to one operation.
type replyFunc func(o *output, s *batchOperation)

// batchOperation is one operation of a batch, and its result.
type batchOperation struct {
	request wire.Operation
	keyHash uint64
	reply   replyFunc
	// literalEnd is the end of the literal replies that precede this operation's reply.
	literalEnd int
	// next is the index of the next operation on the same key, or 0.
	next int
	// source is the index of the operation that has this operation's result. Repeated gets share one.
	source int
	// chainValueCount counts the operations on this key, up to this one, that return a stored value.
	chainValueCount int
	isChainStart    bool
	isWrite         bool
	// isDeferrable is set for a get that may run again later, because nothing is ordered after it.
	isDeferrable bool
	// isRepeatable is set if the whole chain may have to run again; see chains.go.
	isRepeatable bool
	// hasReservation is set if the budget has counted the value before its arrival. It stops counting reservedSize bytes
	// at the result.
	hasReservation bool
	reservedSize   int32
	// isHeld is set for a message that has yet to be submitted; see held_messages.go.
	isHeld bool
	// token identifies the operation to the engine, and chainStart is the index of the first one on its key.
	token, chainStart int32
	// sharedCount is the number of other operations that still need this operation's result for their replies.
	sharedCount int
	// lookupRefusal, unless nil, makes the operation a lookup of its idempotency record. It is the error without one.
	lookupRefusal error

	// isFinished publishes the result, after which a later batch may use the key.
	isFinished  atomic.Bool
	result      wire.Result
	err         error
	clusterTime int64
	// view is set instead of clusterTime for an operation of a job.
	view *combiner.View
	// deferredSize, unless 0, is the memory with which a get, or the chain that it or a write starts, must run again.
	deferredSize atomic.Int32
	// remainingTimeout accompanies deferredSize. It is the part of the timeout that the first attempt has left.
	remainingTimeout time.Duration
}

// batch is the commands of a connection that run together. Its bounds are those of one chain.
type batch struct {
	connection *connection
	operations []batchOperation
	// transaction, unless nil, makes the operations one transaction.
	transaction *transaction
	// jobs, unless empty, has a job for each operation, which is then only a slot for its reply.
	jobs      []*job
	hasScript bool
	// mayFlushScripts is set if a job is an EXEC that may contain SCRIPT FLUSH.
	mayFlushScripts bool
	// jobByKey has the index of the first job on each key since the last script, by key hash. jobKeyCount counts those
	// keys, and the jobs without any.
	jobByKey    map[uint64]int
	jobKeyCount int
	// ownedBytes is the memory of the arguments that are not in the connection's input.
	ownedBytes int
	// literals has the replies that depend on no operation.
	literals    resp.Writer
	payloadSize int
	valueCount  int
	// messageCount counts the operations of PUBLISH, and heldCount those with isHeld.
	messageCount, heldCount int
	// lastByKey is an open-addressing table of 1 + the index of each key's last operation.
	lastByKey []int32
	// indexByToken maps the tokens of the engine to indexes of operations.
	indexByToken []int32
	submitTime   time.Duration
	// stallTime is what the arrival clock has counted while the batch was the first of the queue.
	stallTime  time.Duration
	hasFailure bool
	// uncountedTime is what the clock would have added if every wait had been a stall. It counts if the batch fails at
	// its deadline.
	uncountedTime, deadline time.Duration
	// queuedBytes is the batch's part of that of the connection.
	queuedBytes int
	// replyIndex and literalStart are the first operation and the first literal that are not in the output.
	replyIndex, literalStart int
	largestValueSize         int
	// isDetached is set once no operation refers to the connection's input.
	isDetached bool
	// isRepeated is set if the batch is submitted again, at the front of the queue.
	isRepeated bool

	// While pendingCount is positive, the engine's executor owns the results and the fields below.
	callback      dispatch.Callback
	chainCallback coordinator.Callback
	pendingCount  atomic.Int32
	values        []byte
	// valueBytes is what the budget counts for values. reservedBytes is its unused part.
	valueBytes    atomic.Int64
	reservedBytes int
}

func newBatch(c *connection) *batch {
	b := &batch{connection: c}
	b.callback = b.storeResult
	b.chainCallback = b.storeChainOutcome
	return b
}

// getRetainedBytes returns the memory of the batch, without valueBytes.
func (b *batch) getRetainedBytes() int {
	const tableBytesPerStep = 24
	operationBytes := cap(b.operations) * (int(unsafe.Sizeof(batchOperation{})) + tableBytesPerStep)
	return operationBytes + cap(b.literals.Buffer) + b.ownedBytes
}

// addValueBytes records size bytes of values that the budget counts.
func (b *batch) addValueBytes(size int) {
	b.valueBytes.Add(int64(size))
	b.connection.pipeline.valueBytes.Add(int64(size))
}

func (b *batch) releaseValueBytes(size int) {
	b.addValueBytes(-size)
	b.connection.server.budget.Add(-size)
}

func (b *batch) isEmpty() bool {
	return len(b.operations) == 0 && len(b.literals.Buffer) == 0 && b.transaction == nil
}

// isPlain reports whether the batch accepts operations that are independent of its others.
func (b *batch) isPlain() bool { return b.transaction == nil && len(b.jobs) == 0 }

// reset prepares a finished batch for reuse.
func (b *batch) reset() {
	if invariants.Enabled && (b.pendingCount.Load() != 0 || b.heldCount != 0 || b.valueBytes.Load() < 0) {
		invariants.Fail("a batch is reused with %d pending operations and %d bytes of values",
			int(b.pendingCount.Load())+b.heldCount, b.valueBytes.Load())
	}
	b.releaseValueBytes(int(b.valueBytes.Load()))
	clear(b.operations)
	values := b.values[:0]
	if cap(values) > smallValueSize {
		values = nil
	}
	if len(b.literals.Buffer) >= largeValueSize { // The output may refer to it; see writeLiterals.
		b.literals.Buffer = nil
	}
	*b = batch{
		connection: b.connection, callback: b.callback, operations: b.operations[:0], lastByKey: b.lastByKey[:0],
		indexByToken: b.indexByToken[:0], literals: resp.Writer{Buffer: b.literals.Buffer[:0]}, values: values,
		chainCallback: b.chainCallback,
	}
}

// findSlot returns the element of lastByKey that belongs to key.
func (b *batch) findSlot(key []byte, keyHash uint64) *int32 {
	mask := uint64(len(b.lastByKey) - 1)
	for position := keyHash; ; position++ {
		slot := &b.lastByKey[position&mask]
		if *slot == 0 || b.operations[*slot-1].keyHash == keyHash && bytes.Equal(b.operations[*slot-1].request.Key, key) {
			return slot
		}
	}
}

func (b *batch) growKeyTable() {
	size := max(4*len(b.lastByKey), minKeyTableSize)
	b.lastByKey = append(b.lastByKey[:0], make([]int32, size)...)
	for index := range b.operations {
		if s := &b.operations[index]; s.source == index {
			*b.findSlot(s.request.Key, s.keyHash) = int32(index + 1)
		}
	}
}

func returnsValue(operation *wire.Operation) bool { return operation.Flags&wire.FlagOmitValues == 0 }

// addOperation appends operation to the chain of its key, unless that is full. A get that directly follows
// another get shares its result, which keeps a pipeline of reads out of the log.
func (b *batch) addOperation(operation *wire.Operation, reply replyFunc) (isAdded bool) {
	if 2*len(b.operations) >= len(b.lastByKey) {
		b.growKeyTable()
	}
	index := len(b.operations)
	keyHash := maphash.Bytes(keySeed, operation.Key)
	isMessage := operation.Opcode == wire.OpPublish
	if isMessage {
		keyHash ^= channelHashMask
	}
	slot := b.findSlot(operation.Key, keyHash)
	isChainStart := *slot == 0
	source := index
	chainValueCount := int(countIf(returnsValue(operation)))
	if !isChainStart {
		last := &b.operations[*slot-1]
		isShared := last.request.Opcode == wire.OpGet && operation.Opcode == wire.OpGet
		if isShared && returnsValue(&last.request) {
			chainValueCount = 0
		}
		chainValueCount += last.chainValueCount
		switch {
		case chainValueCount > wire.MaxChainValueCount && b.transaction == nil:
			return false
		case isShared:
			last.request.Flags &= operation.Flags // Omits the value only if no operation needs it.
			last.chainValueCount = chainValueCount
			last.sharedCount++
			source = last.source
		default:
			last.next = index
		}
	}
	*slot = int32(source + 1)
	b.valueCount += int(countIf(returnsValue(operation)))
	b.messageCount += int(countIf(isMessage))
	b.payloadSize += dispatch.GetPayloadSize(operation)
	b.operations = append(b.operations, batchOperation{
		request: *operation, keyHash: keyHash, reply: reply, literalEnd: len(b.literals.Buffer), source: source,
		chainValueCount: chainValueCount, isChainStart: isChainStart, isWrite: operation.Opcode.IsWrite(),
	})
	return true
}

// storeResult is the engine's callback.
func (b *batch) storeResult(token uint64, result *wire.Result, err error) {
	b.storeOperationResult(&b.operations[b.indexByToken[token]], result, err)
}

func (b *batch) storeOperationResult(s *batchOperation, result *wire.Result, err error) {
	if s.lookupRefusal != nil && (err != nil || result.Status == wire.StatusRetentionExceeded) {
		err = s.lookupRefusal
	}
	if err == nil {
		err = getIdempotencyError(result.Status)
	}
	s.err = err
	deferredSize := 0
	if err == nil && result.Status == wire.StatusValueTooLarge {
		size, _ := binary.Uvarint(result.Value)
		deferredSize = max(int(size), 1)
	} else if err == nil {
		s.result = *result
		if b.transaction != nil {
			s.clusterTime = b.transaction.instant
		} else {
			s.clusterTime = b.connection.engine.GetClusterTime()
		}
		var isStored bool
		s.result.Value, isStored = b.storeValue(s, result.Value)
		switch {
		case isStored:
		case s.isDeferrable:
			deferredSize = len(result.Value)
		case s.isWrite:
			s.err = &dispatch.Error{Cause: errValueLost, Unknown: true}
		default:
			s.err = &dispatch.Error{Cause: errNoMemory}
		}
	}
	b.releaseReservation(s)
	if deferredSize > 0 {
		s.remainingTimeout = b.getRemainingTimeout()
	}
	s.isFinished.Store(deferredSize == 0)
	s.deferredSize.Store(int32(deferredSize))
	b.finishOperation()
}

func (b *batch) finishOperation() {
	c := b.connection // The batch may be reused once the count is 0.
	if b.pendingCount.Add(-1) == 0 {
		c.pipeline.signalProgress()
	}
}

// storeValue returns a copy of value, the result of s, unless the budget has no capacity for it.
func (b *batch) storeValue(s *batchOperation, value []byte) (stored []byte, isStored bool) {
	if len(value) >= largeValueSize {
		if !b.reserveValueBytes(s, len(value), len(value)) {
			return nil, false
		}
		return bytes.Clone(value), true
	}
	if len(value) > cap(b.values)-len(b.values) {
		size := max(len(value), min(cmp.Or(4*cap(b.values), 256), maxValueBufferSize))
		if !b.reserveValueBytes(s, len(value), size) {
			return nil, false
		}
		b.values = make([]byte, 0, size) // Earlier results keep the previous buffer.
	}
	b.values = append(b.values, value...)
	return b.values[len(b.values)-len(value):], true
}

// reserveValueBytes charges the budget for a buffer of size bytes, which a value of valueSize needs.
func (b *batch) reserveValueBytes(s *batchOperation, valueSize, size int) bool {
	memory := b.connection.server.budget
	isReserved := true
	switch {
	case s.hasReservation:
		memory.Add(size)
	case b.reservedBytes >= valueSize:
		b.reservedBytes -= valueSize
		size -= valueSize
		memory.Add(size)
	case valueSize <= smallValueSize || b.transaction != nil: // A transaction has a limit for all its values.
		memory.Add(size)
	case s.isDeferrable:
		isReserved = memory.Reserve(size, budget.Optional)
	case s.isWrite:
		isReserved = memory.Reserve(size, budget.Essential)
	default:
		isReserved = memory.Reserve(size, getLevel(valueSize))
	}
	if isReserved {
		b.addValueBytes(size)
	}
	return isReserved
}

// getLevel returns how much of the budget a command or value of size bytes may use.
func getLevel(size int) budget.Level {
	if size < largeValueSize {
		return budget.Essential
	}
	return budget.Large
}

// detachInput makes the operations independent of the connection's input, which is about to be reused.
func (b *batch) detachInput() {
	b.isDetached = true
	hasTransactionRecord := b.transaction != nil && b.transaction.idempotencyKey != nil
	if hasTransactionRecord {
		b.transaction.idempotencyKey = bytes.Clone(b.transaction.idempotencyKey)
	}
	if b.transaction != nil && b.ownedBytes > 0 {
		return
	}
	for index := range b.operations {
		s := &b.operations[index]
		s.request.IdempotencyKey = bytes.Clone(s.request.IdempotencyKey)
		if s.isRepeatable {
			s.request.Key = bytes.Clone(s.request.Key)
			s.request.Value = bytes.Clone(s.request.Value)
			s.request.ExpectedValue = bytes.Clone(s.request.ExpectedValue)
			continue
		}
		hasRecord := s.request.IdempotencyKey != nil || (hasTransactionRecord && index == 0)
		key := s.request.Key
		s.request.Key = nil
		s.request.Value = nil
		s.request.ExpectedValue = nil
		if s.isDeferrable || hasRecord {
			s.request.Key = bytes.Clone(key)
		}
	}
}
