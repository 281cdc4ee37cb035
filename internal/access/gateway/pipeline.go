package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The sizes of values are unknown until they arrive. So the number of operations in a batch that
// return a value adapts: it aims at targetValueBytes, and at most doubles from batch to batch.
// getValueSizeLimit bounds the error of that estimate.
const (
	initialValueLimit = 32
	maxValueLimit     = 256
	targetValueBytes  = 4 << 20
)

const (
	// minBatchLength is the length at which a batch ends while memory is short.
	minBatchLength = 8
	// A connection runs one batch at a time, unless no result arrives for firstPollInterval. A batch is
	// stalled from stallAge on, and then pollInterval is enough.
	firstPollInterval = 50 * time.Millisecond
	pollInterval      = 10 * time.Millisecond
	stallAge          = 100 * time.Millisecond
	// maxQueuedBytes bounds the batches that wait behind a stalled one.
	maxQueuedBytes = 32 << 20
	// maxRunningBatches bounds the batches that start without a wait for the earlier ones.
	maxRunningBatches = 128
)

var (
	errExpired = &dispatch.Error{
		Cause: fmt.Errorf("%w: the command waited behind earlier ones of its connection", dispatch.ErrTimeout),
	}
	errKeyBusy = &dispatch.Error{
		Cause: fmt.Errorf("%w: an earlier command on the key is still waiting for its group", dispatch.ErrTimeout),
	}
)

// getSlowAge returns the age up to which an operation may only be slow, because its group is busy.
func (s *Server) getSlowAge() time.Duration { return min(s.config.Timeout, DefaultTimeout) / 4 }

// reply returns the writer of replies that depend on no operation.
func (c *connection) reply() *resp.Writer {
	c.batch.literals.IsRESP3 = c.output.IsRESP3
	return &c.batch.literals
}

func (c *connection) replyError(message string) { c.reply().WriteError(message) }

// queueOperation adds a valid operation to the batch, after running the batch if it is full. The byte slices
// of operation must stay valid until runBatch returns.
func (c *connection) queueOperation(operation *wire.Operation, reply replyFunc) {
	if !c.batch.isPlain() {
		c.startBatch()
	} else if c.batch.isFull(operation) {
		c.runBatch()
	}
	for !c.isBroken && !c.batch.addOperation(operation, reply) {
		c.runBatch()
	}
}

func (b *batch) isFull(next *wire.Operation) bool {
	c := b.connection
	if len(b.operations) == dispatch.MaxChainLength || b.valueCount >= c.valueLimit {
		return true
	}
	if b.payloadSize+dispatch.GetPayloadSize(next) > dispatch.MaxChainBytes {
		return true
	}
	return len(b.operations) > 0 && len(b.operations)%minBatchLength == 0 && c.server.budget.IsShort()
}

// runBatch submits the queued operations, and moves their replies to the output. If some of them
// stall, it returns early, so that later commands on healthy groups run within their own timeouts.
func (c *connection) runBatch() { c.enqueueBatch(true) }

// startBatch submits the queued operations. Unless many batches are running, it does not wait for them, so that
// the transactions of a pipeline run side by side.
func (c *connection) startBatch() {
	c.enqueueBatch(len(c.queue) >= maxRunningBatches || c.server.budget.IsShort())
}

func (c *connection) enqueueBatch(mustWait bool) {
	b := c.batch
	if b.isEmpty() {
		return
	}
	// A job may use any key, so it runs after all earlier commands and before all later ones.
	hasJobs := len(b.jobs) > 0
	if hasJobs {
		c.drainQueue()
	}
	c.waitForKeys(b)
	b.submit()
	c.queue = append(c.queue, b)
	c.batch = c.spareBatch
	c.spareBatch = nil
	if c.batch == nil {
		c.batch = newBatch(c)
	}
	c.settleMemory()
	switch {
	case hasJobs:
		c.drainQueue()
	case mustWait:
		c.waitUntilStalled(b)
	default:
		c.collectReplies()
	}
	if len(c.queue) > 0 {
		b.detachInput()
		c.recordBusyKeys(b)
		// Behind a stall, each batch costs the later commands a poll interval of their timeout.
		if b.valueCount >= c.valueLimit {
			c.adaptValueLimit()
		}
	}
}

func (c *connection) adaptValueLimit() {
	c.valueLimit = min(2*c.valueLimit, maxValueLimit, max(targetValueBytes/max(c.largestValueSize, 1), 1))
}

// finishBatches runs the queued operations, and moves all pending replies to the output.
func (c *connection) finishBatches() {
	c.runBatch()
	c.drainQueue()
}

// drainQueue waits for the submitted batches, and moves their replies to the output.
func (c *connection) drainQueue() {
	for c.collectReplies(); len(c.queue) > 0; {
		c.waitForProgress(c.server.config.Timeout)
	}
}

func (b *batch) submit() {
	if len(b.operations) == 0 {
		return
	}
	c := b.connection
	b.submitTime = c.server.platform.Monotonic()
	deadline := c.getDeadline(b.submitTime)
	// A write with so little time would probably end with an unknown outcome.
	startLimit := deadline - c.server.config.Timeout/16
	b.indexByToken = slices.Grow(b.indexByToken[:0], len(b.operations))[:len(b.operations)]
	b.pendingCount.Store(1)
	switch isExpired := b.submitTime > startLimit; {
	case len(b.jobs) > 0:
		b.submitJobs(deadline, startLimit)
	case b.transaction != nil:
		b.submitTransaction(deadline, isExpired)
	default:
		b.submitChains(deadline, isExpired)
	}
	b.pendingCount.Add(-1)
}

func (b *batch) submitChains(deadline time.Duration, isExpired bool) {
	valueSizeLimit := b.getValueSizeLimit()
	token := 0
	for index := range b.operations {
		s := &b.operations[index]
		if !s.isChainStart {
			continue
		}
		s.isDeferrable = s.request.Opcode == wire.OpGet && s.next == 0
		if s.isDeferrable {
			s.request.Limit = valueSizeLimit
		}
		token = b.submitChain(index, deadline, b.findRefusal(s, isExpired), token)
	}
}

// findRefusal returns the error with which s fails instead of running, or nil.
func (b *batch) findRefusal(s *batchOperation, isExpired bool) error {
	if blocker := b.findBlocker(s); blocker != nil {
		return errKeyBusy
	} else if isExpired {
		return errExpired
	}
	return nil
}

// submitWithBackpressure calls submit. While the engine refuses it, the connection waits and reads
// nothing, which slows its client down. An error reply would only make the client send more.
func (c *connection) submitWithBackpressure(deadline time.Duration, submit func() error) error {
	clock := c.server.platform
	for {
		err := submit()
		if err == nil || !c.server.canRetrySubmission(err, deadline) {
			return err
		}
		c.arrivals.advance(clock.Monotonic(), false)
		time.Sleep(pollInterval)
		c.arrivals.advance(clock.Monotonic(), true)
	}
}

// canRetrySubmission reports whether it is worth waiting after the refusal err.
func (s *Server) canRetrySubmission(err error, deadline time.Duration) bool {
	return errors.Is(err, dispatch.ErrOverloaded) && deadline-s.platform.Monotonic() >= s.config.Timeout/4
}

// getValueSizeLimit returns the size above which the groups withhold the values that b reads. The gateway
// then knows their sizes, and fetches them as memory and the client's reading allow.
func (b *batch) getValueSizeLimit() uint32 {
	c := b.connection
	if c.server.budget.IsShort() {
		return smallValueSize
	}
	return uint32(max(wire.MaxValueSize/max(b.valueCount, 1), 2*c.largestValueSize))
}

// busyKey is an operation that was unfinished when a later batch began.
type busyKey struct {
	batch     *batch
	operation *batchOperation
}

// findBlocker returns the earlier batch that has an unfinished operation on the key of s, or nil.
func (b *batch) findBlocker(s *batchOperation) *batch {
	earlier := b.connection.busyKeys[s.keyHash]
	if earlier.batch == nil || b.isRepeated || earlier.operation.isFinished.Load() {
		return nil
	}
	return earlier.batch
}

func (c *connection) recordBusyKeys(b *batch) {
	if c.busyKeys == nil {
		c.busyKeys = map[uint64]busyKey{}
	}
	for index := range b.operations {
		if s := &b.operations[index]; s.source == index && !s.isFinished.Load() {
			c.busyKeys[s.keyHash] = busyKey{b, s}
		}
	}
}

// waitForKeys waits for the earlier operations on the keys of b, until the oldest batch has used half of its
// timeout. The other half is left to the operations of b on other keys. An operation that began only recently is
// probably on a healthy group, so it is awaited for longer, while b has a quarter of its timeout left.
func (c *connection) waitForKeys(b *batch) {
	timeout := c.server.config.Timeout
	for index := 0; index < len(b.operations) && len(c.queue) > 0; {
		blocker := b.findBlocker(&b.operations[index])
		if blocker == nil {
			index++
			continue
		}
		now := c.server.platform.Monotonic()
		isRecent := blocker.getAge() < timeout/4 && c.getDeadline(now)-now > timeout/4
		if isRecent || c.queue[0].getAge() < timeout/2 {
			c.waitForProgress(pollInterval)
		} else {
			index++
		}
	}
}

func (b *batch) getAge() time.Duration {
	return b.connection.server.platform.Monotonic() - b.submitTime
}

// waitUntilStalled waits until all batches have finished, or until another batch may start because
// the results that will come soon have come. newest is the last batch of the queue.
func (c *connection) waitUntilStalled(newest *batch) {
	isStalled := newest.pendingCount.Load() == 0
	for c.collectReplies(); len(c.queue) > 0; {
		pendingCount, queuedBytes := c.measureQueue()
		if isStalled && queuedBytes < maxQueuedBytes && !c.server.budget.IsShort() {
			return
		}
		interval := firstPollInterval
		if c.queue[0].getAge() >= stallAge {
			interval = pollInterval
		}
		if isSignalled := c.waitForProgress(interval); !isSignalled && len(c.queue) > 0 {
			remainingCount, _ := c.measureQueue()
			isStalled = remainingCount == pendingCount || newest.getAge() >= c.server.config.Timeout/4
		}
	}
}

func (c *connection) measureQueue() (pendingCount, size int) {
	for _, b := range c.queue {
		pendingCount += int(b.pendingCount.Load())
		size += b.getRetainedBytes() + b.payloadSize + int(b.valueBytes.Load())
	}
	return pendingCount, size
}

// waitForProgress waits until a batch finishes or timeout elapses, and then collects replies. The queue
// must not be empty.
func (c *connection) waitForProgress(timeout time.Duration) (isSignalled bool) {
	c.arrivals.advance(c.server.platform.Monotonic(), false)
	c.timer.Reset(timeout)
	select {
	case <-c.progress:
		isSignalled = true
	case <-c.timer.C:
	}
	c.timer.Stop()
	now := c.server.platform.Monotonic()
	c.arrivals.advance(now, now-c.queue[0].submitTime >= stallAge)
	c.collectReplies()
	return isSignalled
}

// signalProgress wakes the connection's goroutine. Any goroutine may call it.
func (c *connection) signalProgress() {
	select {
	case c.progress <- struct{}{}:
	default:
	}
	if c.isReadInterruptible.Load() {
		_ = c.socket.SetReadDeadline(time.Now()) // It fails only for a closed socket.
	}
}

func (c *connection) hasFinishedBatch() bool {
	return len(c.queue) > 0 && c.queue[0].pendingCount.Load() == 0
}

// collectReplies moves the replies of the finished batches at the front of the queue to the output.
func (c *connection) collectReplies() {
	for c.hasFinishedBatch() {
		b := c.queue[0]
		switch t := b.transaction; {
		case t != nil && len(t.earlierParts) > 0 && (t.isTooLarge || t.err != nil):
			b.splitParts()
		case t != nil && t.isTooLarge:
			b.repeatTransaction()
		case !b.writeReplies():
			b.repeatDeferredGets()
		default:
			c.queue = slices.Delete(c.queue, 0, 1)
			c.retireBatch(b)
		}
	}
}

// writeReplies moves the replies of b to the output. It returns false at a deferred get.
func (b *batch) writeReplies() (isComplete bool) {
	c := b.connection
	if b.transaction != nil && b.transaction.err != nil {
		b.writeTransactionFailure()
	}
	for ; b.replyIndex < len(b.operations) && !c.isBroken; b.replyIndex++ {
		s := &b.operations[b.replyIndex]
		source := &b.operations[s.source]
		if source.deferredSize > 0 {
			return false
		}
		c.limitOutput()
		c.output.Buffer = append(c.output.Buffer, b.literals.Buffer[b.literalStart:s.literalEnd]...)
		b.literalStart = s.literalEnd
		s.reply(&c.output, source)
		b.releaseValue(source)
	}
	if literals := b.literals.Buffer[b.literalStart:]; len(literals) > 0 {
		c.limitOutput()
		c.output.Buffer = append(c.output.Buffer, literals...)
	}
	return true
}

// releaseValue follows each reply from the result of s. After the last, the output owns a large value.
func (b *batch) releaseValue(s *batchOperation) {
	c := b.connection
	size := len(s.result.Value)
	b.largestValueSize = max(b.largestValueSize, size)
	s.sharedCount--
	if s.sharedCount < 0 && size >= largeValueSize {
		s.result.Value = nil
		b.addValueBytes(-size)
		c.chargedBytes += size
		c.output.chunkBytes += size
	}
}

// repeatDeferredGets frees the output, and submits the next deferred gets of b with memory reserved
// for their values.
func (b *batch) repeatDeferredGets() {
	c := b.connection
	c.writeOutput()
	first := b.operations[b.replyIndex].source
	indexes := []int{first}
	var refusal error
	if size := b.operations[first].deferredSize; c.waitForMemory(size, getLevel(size)) {
		for index := first + 1; index < len(b.operations) && size < targetValueBytes; index++ {
			deferredSize := b.operations[index].deferredSize
			if deferredSize == 0 {
				continue
			}
			if !c.server.budget.Reserve(deferredSize, budget.Optional) {
				break
			}
			size += deferredSize
			indexes = append(indexes, index)
		}
		b.addValueBytes(size)
		b.reservedBytes += size
	} else {
		refusal = &dispatch.Error{Cause: errNoMemory}
	}
	b.submitTime = c.server.platform.Monotonic()
	deadline := c.getDeadline(b.submitTime)
	b.pendingCount.Store(1)
	for token, index := range indexes {
		s := &b.operations[index]
		s.deferredSize = 0
		s.isDeferrable = false
		s.request.Limit = 0
		b.submitChain(index, deadline, refusal, token)
	}
	b.pendingCount.Add(-1)
}

func (c *connection) retireBatch(b *batch) {
	for index := 0; b.isDetached && index < len(b.operations); index++ {
		if s := &b.operations[index]; c.busyKeys[s.keyHash].operation == s {
			delete(c.busyKeys, s.keyHash)
		}
	}
	if len(c.queue) == 0 {
		c.busyKeys = nil
	}
	if b.valueCount > 0 {
		c.largestValueSize = b.largestValueSize
		c.adaptValueLimit()
	}
	if len(b.operations) > 0 {
		c.server.metrics.batchSeconds.Observe(b.getAge().Seconds())
	}
	b.reset()
	// b is the next batch if possible, so that a connection without stalls grows only one.
	c.spareBatch = b
	if c.batch.isEmpty() {
		c.batch, c.spareBatch = c.spareBatch, c.batch
	}
}
