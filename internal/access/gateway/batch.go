package gateway

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The sizes of values are unknown until they arrive. So the number of operations in a batch that
// return a value adapts: it aims at targetValueBytes, and at most doubles from batch to batch.
const (
	initialValueLimit = 32
	maxValueLimit     = 256
	targetValueBytes  = 4 << 20
)

var keySeed = maphash.MakeSeed()

// replyFunc writes the reply to one operation.
type replyFunc func(c *connection, s *step)

// step is one operation of a batch, and its result.
type step struct {
	operation wire.Operation
	reply     replyFunc
	// literalEnd is the end of the literal replies that precede this step's reply.
	literalEnd int
	// next is the index of the next step on the same key, or 0.
	next int
	// source is the index of the step that has this step's result. Repeated gets share one.
	source       int
	isChainStart bool

	result      wire.Result
	err         error
	clusterTime int64
}

// batch is the commands of a connection that run together. Its bounds are those of one chain.
type batch struct {
	engine *dispatch.Engine
	steps  []step
	// literals has the replies that depend on no operation.
	literals               resp.Writer
	payloadSize            int
	valueCount, valueLimit int
	// tally is the state of the multi-key command whose reply is being written.
	tally tally

	// lastByKey is an open-addressing table of 1 + the index of each key's last step.
	lastByKey []int32
	chain     []wire.Operation
	// stepByToken maps the tokens of the engine to indexes of steps.
	stepByToken []int

	// While pendingCount is positive, the engine's executor owns values and the steps' results.
	callback     dispatch.Callback
	pendingCount atomic.Int32
	done         chan struct{}
	values       []byte
}

func (b *batch) initialize(engine *dispatch.Engine) {
	b.engine, b.valueLimit, b.callback, b.done = engine, initialValueLimit, b.storeResult, make(chan struct{}, 1)
}

// reply returns the writer of replies that depend on no operation.
func (c *connection) reply() *resp.Writer { return &c.batch.literals }

func (c *connection) replyError(message string) { c.batch.literals.WriteError(message) }

// queueOperation adds operation to the batch, after running the batch if it is full. The byte slices
// of operation must stay valid until the batch has run.
func (c *connection) queueOperation(operation *wire.Operation, reply replyFunc) {
	if err := operation.Validate(); err != nil {
		c.replyError("ERR " + err.Error())
		return
	}
	b, size := &c.batch, dispatch.GetPayloadSize(operation)
	if len(b.steps) == dispatch.MaxChainLength || b.payloadSize+size > dispatch.MaxChainBytes || b.valueCount >= b.valueLimit {
		c.runBatch()
	}
	if c.broken {
		return
	}
	if operation.Flags&wire.FlagOmitValues == 0 {
		b.valueCount++
	}
	b.payloadSize += size
	b.steps = append(b.steps, step{operation: *operation, reply: reply, literalEnd: len(b.literals.Buffer), source: len(b.steps)})
}

// runBatch runs the queued operations, and moves all pending replies to the output.
func (c *connection) runBatch() {
	b := &c.batch
	if len(b.steps) > 0 {
		startTime := c.server.platform.Monotonic()
		b.linkSteps()
		b.runSteps(startTime + c.server.config.Timeout)
		c.server.metrics.batchSeconds.Observe((c.server.platform.Monotonic() - startTime).Seconds())
	}
	literalStart, largestValue := 0, 1
	for index := range b.steps {
		s := &b.steps[index]
		c.output.Buffer = append(c.output.Buffer, b.literals.Buffer[literalStart:s.literalEnd]...)
		literalStart = s.literalEnd
		s.reply(c, &b.steps[s.source])
		largestValue = max(largestValue, len(s.result.Value))
	}
	c.output.Buffer = append(c.output.Buffer, b.literals.Buffer[literalStart:]...)
	if b.valueCount > 0 {
		b.valueLimit = min(2*b.valueLimit, maxValueLimit, max(targetValueBytes/largestValue, 1))
	}
	clear(b.steps)
	b.steps, b.payloadSize, b.valueCount = b.steps[:0], 0, 0
	b.values, b.literals.Buffer = resetBuffer(b.values), resetBuffer(b.literals.Buffer)
	if len(c.output.Buffer) >= outputFlushSize {
		c.writeOutput()
	}
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBuffer {
		return nil
	}
	return buffer[:0]
}

// linkSteps links the steps on each key into a list. A get that directly follows another get shares
// its result, which keeps a pipeline of reads out of the log.
func (b *batch) linkSteps() {
	tableSize := 2 << bits.Len(uint(len(b.steps)))
	b.lastByKey = append(b.lastByKey[:0], make([]int32, tableSize)...)
	for index := range b.steps {
		s := &b.steps[index]
		slot := int(maphash.Bytes(keySeed, s.operation.Key) & uint64(tableSize-1))
		for b.lastByKey[slot] != 0 && !bytes.Equal(b.steps[b.lastByKey[slot]-1].operation.Key, s.operation.Key) {
			slot = (slot + 1) & (tableSize - 1)
		}
		if lastIndex := int(b.lastByKey[slot]) - 1; lastIndex < 0 {
			s.isChainStart = true
		} else if last := &b.steps[lastIndex]; last.operation.Opcode == wire.OpGet && s.operation.Opcode == wire.OpGet {
			last.operation.Flags &= s.operation.Flags // Omits the value only if no step needs it.
			s.source = lastIndex
			continue
		} else {
			last.next = index
		}
		b.lastByKey[slot] = int32(index + 1)
	}
}

// runSteps submits each key's steps as one chain, and waits for all results.
func (b *batch) runSteps(deadline time.Duration) {
	b.stepByToken = slices.Grow(b.stepByToken[:0], len(b.steps))[:len(b.steps)]
	b.pendingCount.Store(int32(len(b.steps)) + 1)
	token, submittedCount := 0, 0
	for first := range b.steps {
		if !b.steps[first].isChainStart {
			continue
		}
		firstToken := token
		b.chain = b.chain[:0]
		for index := first; index != 0 || token == firstToken; index = b.steps[index].next {
			b.chain, b.stepByToken[token] = append(b.chain, b.steps[index].operation), index
			token++
		}
		if err := b.engine.SubmitChain(b.chain, deadline, b.callback, uint64(firstToken)); err != nil {
			for _, index := range b.stepByToken[firstToken:token] {
				b.steps[index].err = err
			}
		} else {
			submittedCount += len(b.chain)
		}
		clear(b.chain)
	}
	if b.pendingCount.Add(int32(submittedCount-len(b.steps)-1)) > 0 {
		<-b.done
	}
}

func (b *batch) storeResult(token uint64, result *wire.Result, err error) {
	s := &b.steps[b.stepByToken[token]]
	if s.err = err; err == nil {
		s.result, s.clusterTime = *result, b.engine.GetClusterTime()
		if size := len(result.Value); size > cap(b.values)-len(b.values) {
			// Earlier results keep the previous buffer, so nothing is copied twice.
			b.values = make([]byte, 0, max(size, min(2*cap(b.values), maxRetainedBuffer)))
		}
		b.values = append(b.values, result.Value...)
		s.result.Value = b.values[len(b.values)-len(result.Value):]
	}
	if b.pendingCount.Add(-1) == 0 {
		b.done <- struct{}{}
	}
}
