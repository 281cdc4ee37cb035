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
	// maxRunningCount is the number of unfinished operations from which a batch waits for the earlier ones. Stalled
	// operations do not count.
	maxRunningCount = 256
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

// getStartLimit returns the last time at which a command with deadline starts. A write with less time would probably
// end with an unknown outcome.
func (s *Server) getStartLimit(deadline time.Duration) time.Duration {
	return deadline - s.config.Timeout/16
}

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

// startBatch submits the queued operations. Unless many are running, it does not wait for them, so that the
// transactions of a pipeline run side by side.
func (c *connection) startBatch() { c.enqueueBatch(false) }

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
	c.running = append(c.running, b)
	c.countQueued(b)
	c.batch = c.spareBatch
	c.spareBatch = nil
	if c.batch == nil {
		c.batch = newBatch(c)
	}
	c.settleMemory()
	if hasJobs {
		c.drainQueue()
	} else {
		c.waitForCapacity(b, mustWait)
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
	if b.isRepeated {
		deadline = c.getRepeatDeadline(b.submitTime, b.transaction.remainingTimeout)
	}
	b.deadline = deadline
	startLimit := c.server.getStartLimit(deadline)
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

func (b *batch) getAge() time.Duration {
	return b.connection.server.platform.Monotonic() - b.submitTime
}

func (b *batch) getRemainingTimeout() time.Duration {
	return b.deadline - b.connection.server.platform.Monotonic()
}

// getRepeatDeadline returns the deadline of a command that is submitted again at now, with memory for its values.
func (c *connection) getRepeatDeadline(now, remainingTimeout time.Duration) time.Duration {
	return min(c.arrivals.getStartedDeadline(now, c.server.config.Timeout), c.getMaxDeadline(), now+remainingTimeout)
}

// waitForCapacity waits until another batch may start. newest is the last batch of the queue. With mustWait, the
// results that will come soon must have come too.
//
// Only silence behind a batch that is more than slow shows a stall. Otherwise a busy cluster would get more batches,
// become slower, and get more still.
func (c *connection) waitForCapacity(newest *batch, mustWait bool) {
	isTransaction := newest.transaction != nil
	isSilent := newest.pendingCount.Load() == 0
	for c.collectReplies(); len(c.queue) > 0; {
		hasStall := c.queue[0].getAge() >= c.server.getSlowAge()
		runningCount := c.countRunning()
		isFull := runningCount >= maxRunningCount && (isTransaction || hasStall)
		if !isFull && (!mustWait || isSilent || hasStall) && c.hasQueueRoom(0) && !c.server.budget.IsShort() {
			return
		}
		interval := firstPollInterval
		if c.queue[0].getAge() >= stallAge {
			interval = pollInterval
		}
		if isSignalled := c.waitForProgress(interval); !isSignalled && len(c.queue) > 0 {
			isSilent = c.countRunning() == runningCount || newest.getAge() >= c.server.config.Timeout/4
			if isSilent && hasStall {
				c.running = nil
			}
		}
	}
}

// countRunning returns the number of unfinished operations that are not known to be stalled.
func (c *connection) countRunning() (operationCount int) {
	c.running = slices.DeleteFunc(c.running, func(b *batch) bool { return b.pendingCount.Load() == 0 })
	for _, b := range c.running {
		if b.transaction != nil {
			operationCount += len(b.operations)
		} else {
			operationCount += int(b.pendingCount.Load())
		}
	}
	return operationCount
}

// countQueued adds b, which has entered the queue, to the queue's totals.
func (c *connection) countQueued(b *batch) {
	b.queuedBytes = b.getRetainedBytes()
	c.queuedBytes += b.queuedBytes
	c.queuedPayloadSize += b.payloadSize
}

// hasQueueRoom reports whether the queue may grow by size bytes.
func (c *connection) hasQueueRoom(size int) bool {
	return c.queuedBytes+c.queuedPayloadSize+int(c.valueBytes.Load())+size < maxQueuedBytes
}

// waitForProgress waits until a batch finishes or timeout elapses, and then collects replies. The queue
// must not be empty.
func (c *connection) waitForProgress(timeout time.Duration) (isSignalled bool) {
	startTime := c.server.platform.Monotonic()
	c.arrivals.advance(startTime, false)
	c.timer.Reset(timeout)
	select {
	case <-c.progress:
		isSignalled = true
	case <-c.timer.C:
	}
	c.timer.Stop()
	now := c.server.platform.Monotonic()
	isStalled := now-c.queue[0].submitTime >= stallAge
	stalledDelay := c.arrivals.delay + now - startTime
	c.arrivals.advance(now, isStalled)
	c.queue[0].uncountedTime += stalledDelay - c.arrivals.delay
	if isStalled {
		c.queue[0].stallTime += now - startTime
	}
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
			c.queue[0] = nil
			if len(c.queue) == 1 {
				c.queue = c.queue[:0]
			} else {
				c.queue = c.queue[1:]
			}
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
		if source.deferredSize.Load() > 0 {
			return false
		}
		b.hasFailure = b.hasFailure || source.err != nil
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
	if size := int(b.operations[first].deferredSize.Load()); c.waitForMemory(size, getLevel(size)) {
		for index := first + 1; index < len(b.operations) && size < targetValueBytes; index++ {
			deferredSize := int(b.operations[index].deferredSize.Load())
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
	b.pendingCount.Store(1)
	for token, index := range indexes {
		s := &b.operations[index]
		s.deferredSize.Store(0)
		s.isDeferrable = false
		s.request.Limit = 0
		b.submitChain(index, c.getRepeatDeadline(b.submitTime, s.remainingTimeout), refusal, token)
	}
	b.pendingCount.Add(-1)
}

func (c *connection) retireBatch(b *batch) {
	c.running = slices.DeleteFunc(c.running, func(other *batch) bool { return other == b })
	c.queuedBytes -= b.queuedBytes
	c.queuedPayloadSize -= b.payloadSize
	if !b.hasFailure && b.getAge() < c.server.config.Timeout/2 {
		c.arrivals.refundStall(b.stallTime) // The cluster was only busy, as it is during a bulk load.
	} else if now := c.server.platform.Monotonic(); b.hasFailure && now >= b.deadline {
		c.arrivals.addStall(b.uncountedTime, now)
	}
	for index := 0; b.isDetached && index < len(b.operations); index++ {
		if s := &b.operations[index]; c.busyKeys[s.keyHash].operation == s {
			delete(c.busyKeys, s.keyHash)
		} else if s.lookupRefusal != nil {
			c.findLookup(s.keyHash) // It removes s, which is the oldest.
		}
	}
	if len(c.queue) == 0 {
		c.busyKeys = nil
		c.lookupsByKey = nil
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
