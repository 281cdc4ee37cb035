package gateway

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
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
	maxPollInterval   = 500 * time.Millisecond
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

// pipeline runs the commands of a connection in batches, and moves their replies to the output in order.
type pipeline struct {
	server     *Server
	connection *connection
	// batch collects commands.
	batch      *batch
	spareBatch *batch
	// queue has the submitted batches whose replies are not in the output.
	queue []*batch
	// running has the batches of queue that may be unfinished, and are not known to be stalled.
	running []*batch
	// These are sums over the batches.
	queuedBytes       int
	queuedPayloadSize int
	valueBytes        atomic.Int64
	// busyKeys has the last operation on each key that was unfinished when its batch stalled, by key hash.
	busyKeys map[uint64]busyKey
	// lookupsByKey likewise has all lookups of idempotency records, oldest first.
	lookupsByKey map[uint64][]busyKey
	valueLimit   int
	// largestValueSize is that of the last batch that returned values.
	largestValueSize int
	chain            []wire.Operation
	combining        combiningState
	// refusalEndTime is 0, or the time until which commands on silent groups are refused.
	refusalEndTime time.Duration
	// progress is signalled when a batch finishes.
	progress progressSignal
}

func (p *pipeline) initialize(c *connection) {
	p.server = c.server
	p.connection = c
	p.batch = newBatch(c)
	p.valueLimit = initialValueLimit
	p.progress.initialize()
}

// getRetainedBytes returns the memory of the batches, without their values.
func (p *pipeline) getRetainedBytes() int {
	size := cap(p.chain)*int(unsafe.Sizeof(wire.Operation{})) + p.batch.getRetainedBytes() + p.queuedBytes
	if p.spareBatch != nil {
		size += p.spareBatch.getRetainedBytes()
	}
	return size
}

// releaseBuffers frees what p keeps for its next commands. The batch must be empty.
func (p *pipeline) releaseBuffers() {
	p.batch = newBatch(p.connection)
	p.spareBatch = nil
	p.chain = nil
	p.valueLimit = min(p.valueLimit, initialValueLimit)
}

// getSlowAge returns the age up to which an operation may only be slow, because its group is busy.
func (s *Server) getSlowAge() time.Duration { return min(s.config.Timeout, DefaultTimeout) / 4 }

// getStartLimit returns the last time at which a command with deadline starts. A write with less time would probably
// end with an unknown outcome.
func (s *Server) getStartLimit(deadline time.Duration) time.Duration {
	return deadline - s.config.Timeout/16
}

// queueOperation adds a valid operation to the batch, after running the batch if it is full. The byte slices
// of operation must stay valid until runBatch returns.
func (p *pipeline) queueOperation(operation *wire.Operation, reply replyFunc) {
	p.combining.recordUncombinedCommand()
	if len(p.batch.jobs) > 0 {
		p.combining.recordDependency()
	}
	if !p.batch.isPlain() {
		p.startBatch()
	} else if p.batch.isFull(operation) {
		p.runBatch()
	}
	for !p.connection.writer.isBroken && !p.batch.addOperation(operation, reply) {
		p.combining.recordFullChain()
		p.runBatch()
	}
}

func (b *batch) isFull(next *wire.Operation) bool {
	c := b.connection
	if len(b.operations) == dispatch.MaxChainLength || b.valueCount >= c.pipeline.valueLimit {
		return true
	}
	if b.payloadSize+dispatch.GetPayloadSize(next) > dispatch.MaxChainBytes {
		return true
	}
	return b.mustEndForMemory()
}

func (b *batch) mustEndForMemory() bool {
	return len(b.operations) > 0 && len(b.operations)%minBatchLength == 0 && b.connection.server.budget.IsShort()
}

// runBatch submits the queued operations, and moves their replies to the output. If some of them
// stall, it returns early, so that later commands on healthy groups run within their own timeouts.
func (p *pipeline) runBatch() { p.enqueueBatch(true) }

// startBatch submits the queued operations. Unless many are running, it does not wait for them, so that the
// transactions of a pipeline run side by side.
func (p *pipeline) startBatch() { p.enqueueBatch(false) }

func (p *pipeline) enqueueBatch(mustWait bool) {
	c := p.connection
	b := p.batch
	if b.isEmpty() {
		return
	}
	hasScript := b.hasScript
	if hasScript {
		p.drainQueue()
	}
	p.waitForKeys(b)
	b.submit()
	p.appendToQueue(b)
	c.settleMemory()
	if hasScript {
		p.drainQueue()
	} else {
		p.waitForCapacity(b, mustWait)
	}
	if len(p.queue) > 0 {
		b.detachInput()
		p.recordBusyKeys(b)
		// Behind a stall, each batch costs the later commands a poll interval of their timeout.
		if b.valueCount >= p.valueLimit {
			p.adaptValueLimit()
		}
	}
}

// appendToQueue follows the submission of b, which is p.batch.
func (p *pipeline) appendToQueue(b *batch) {
	p.queue = append(p.queue, b)
	p.running = append(p.running, b)
	p.countQueued(b)
	p.batch = p.spareBatch
	p.spareBatch = nil
	if p.batch == nil {
		p.batch = newBatch(p.connection)
	}
}

func (p *pipeline) adaptValueLimit() {
	p.valueLimit = min(2*p.valueLimit, maxValueLimit, max(targetValueBytes/max(p.largestValueSize, 1), 1))
}

// finishBatches runs the queued operations, and moves all pending replies to the output.
func (p *pipeline) finishBatches() {
	p.runBatch()
	p.drainQueue()
}

// drainQueue waits for the submitted batches, and moves their replies to the output.
func (p *pipeline) drainQueue() {
	for p.collectReplies(); len(p.queue) > 0; {
		interval := firstPollInterval
		// Thousands of connections may wait under overload, when each poll costs goodput.
		if !p.mayHaveEarlyReply() && !p.connection.abort.isMonitored() {
			interval = min(max(interval, 2*p.queue[0].getAge()), maxPollInterval)
		}
		p.waitForProgress(interval)
	}
}

func (b *batch) submit() {
	if len(b.operations) == 0 {
		return
	}
	c := b.connection
	b.submitTime = c.server.platform.Monotonic()
	deadline := c.backlog.getDeadline(b.submitTime)
	if b.isRepeated && b.transaction != nil {
		deadline = c.backlog.getRepeatDeadline(b.submitTime, b.transaction.remainingTimeout)
	}
	b.deadline = deadline
	c.pipeline.recordDelay(b.submitTime)
	startLimit := c.server.getStartLimit(deadline)
	b.indexByToken = slices.Grow(b.indexByToken[:0], len(b.operations))[:len(b.operations)]
	b.pendingCount.Store(1)
	switch isExpired := b.submitTime > startLimit; {
	case len(b.jobs) > 0:
		b.submitJobs()
	case b.transaction != nil:
		b.submitTransaction(deadline, isExpired)
	default:
		b.submitChains(deadline, isExpired)
	}
	b.pendingCount.Add(-1)
}

// findRefusal returns the error with which s fails instead of running, or nil.
func (b *batch) findRefusal(s *batchOperation, isExpired bool) error {
	if b.findBlocker(s.keyHash) != nil {
		return errKeyBusy
	} else if isExpired {
		return errExpired
	}
	return nil
}

// submitWithBackpressure calls submit. While the engine refuses it, the connection waits and reads
// nothing, which slows its client down. An error reply would only make the client send more.
func (p *pipeline) submitWithBackpressure(deadline time.Duration, submit func() error) error {
	c := p.connection
	clock := p.server.platform
	for {
		err := submit()
		if err == nil || !p.server.canRetrySubmission(err, deadline) {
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
	return uint32(max(wire.MaxValueSize/max(b.valueCount, 1), 2*c.pipeline.largestValueSize))
}

func (b *batch) getAge() time.Duration {
	return b.connection.server.platform.Monotonic() - b.submitTime
}

func (b *batch) getRemainingTimeout() time.Duration {
	return b.deadline - b.connection.server.platform.Monotonic()
}

// waitForCapacity waits until another batch may start. newest is the last batch of the queue. With mustWait, the
// results that will come soon must have come too.
//
// Only silence behind a batch that is more than slow shows a stall. Otherwise a busy cluster would get more batches,
// become slower, and get more still.
func (p *pipeline) waitForCapacity(newest *batch, mustWait bool) {
	isTransaction := newest.transaction != nil
	isSilent := newest.pendingCount.Load() == 0
	for p.collectReplies(); len(p.queue) > 0; {
		hasStall := p.queue[0].getAge() >= p.server.getSlowAge()
		runningCount := p.countRunning()
		isFull := runningCount >= maxRunningCount && (isTransaction || hasStall)
		if !isFull && (!mustWait || isSilent || hasStall) && p.hasQueueCapacity(0) && !p.server.budget.IsShort() {
			return
		}
		interval := firstPollInterval
		if p.queue[0].getAge() >= stallAge {
			interval = pollInterval
		}
		if isSignalled := p.waitForProgress(interval); !isSignalled && len(p.queue) > 0 {
			isSilent = p.countRunning() == runningCount || newest.getAge() >= p.server.config.Timeout/4
			if isSilent && hasStall {
				p.running = nil
			}
		}
	}
}

// countRunning returns the number of unfinished operations that are not known to be stalled.
func (p *pipeline) countRunning() (operationCount int) {
	p.running = slices.DeleteFunc(p.running, func(b *batch) bool { return b.pendingCount.Load() == 0 })
	for _, b := range p.running {
		if b.transaction != nil {
			operationCount += len(b.operations)
		} else {
			operationCount += int(b.pendingCount.Load())
		}
	}
	return operationCount
}

// countQueued adds b, which has entered the queue, to the queue's totals.
func (p *pipeline) countQueued(b *batch) {
	b.queuedBytes = b.getRetainedBytes()
	p.queuedBytes += b.queuedBytes
	p.queuedPayloadSize += b.payloadSize
}

// hasQueueCapacity reports whether the queue may grow by size bytes.
func (p *pipeline) hasQueueCapacity(size int) bool {
	return p.queuedBytes+p.queuedPayloadSize+int(p.valueBytes.Load())+size < maxQueuedBytes
}

// waitForProgress waits until a batch finishes or timeout elapses, and then collects replies. The queue
// must not be empty.
func (p *pipeline) waitForProgress(timeout time.Duration) (isSignalled bool) {
	c := p.connection
	c.abort.checkPipeline()
	if c.abort.isStarted() {
		c.writer.writeOutput()
	}
	startTime := p.server.platform.Monotonic()
	if startTime-c.input.readTime >= maxReplyDelay {
		c.attendToClient()
		startTime = p.server.platform.Monotonic()
	}
	c.arrivals.advance(startTime, false)
	isSignalled = p.progress.wait(timeout)
	now := p.server.platform.Monotonic()
	isStalled := now-p.queue[0].submitTime >= stallAge
	stalledDelay := c.arrivals.delay + now - startTime
	c.arrivals.advance(now, isStalled)
	p.queue[0].uncountedTime += stalledDelay - c.arrivals.delay
	if isStalled {
		p.queue[0].stallTime += now - startTime
	}
	p.collectReplies()
	return isSignalled
}

// signalProgress wakes the connection's goroutine. Any goroutine may call it.
func (p *pipeline) signalProgress() {
	c := p.connection
	p.progress.signal()
	if c.input.isReadInterruptible.Load() {
		_ = c.socket.SetReadDeadline(time.Now()) // It fails only for a closed socket.
	}
}

// settleStallTime corrects the arrival clock once the outcome of b shows whether its waits were stalls.
func (b *batch) settleStallTime() {
	c := b.connection
	maxPromptAge := c.server.config.Timeout / 2
	if len(b.jobs) > 1 { // The last round of a turn may begin after a quarter of the timeout.
		maxPromptAge += c.server.config.Timeout / 4
	}
	if !b.hasFailure && b.getAge() < maxPromptAge {
		c.arrivals.refundStall(b.stallTime) // The cluster was only busy, as it is during a bulk load.
	} else if now := c.server.platform.Monotonic(); b.hasFailure && now >= b.deadline {
		c.arrivals.addStall(b.uncountedTime, now)
	}
	b.stallTime = 0
	b.uncountedTime = 0
}

func (p *pipeline) retireBatch(b *batch) {
	p.running = slices.DeleteFunc(p.running, func(other *batch) bool { return other == b })
	p.queuedBytes -= b.queuedBytes
	p.queuedPayloadSize -= b.payloadSize
	b.settleStallTime()
	if b.hasFailure || p.connection.writer.isBroken || p.connection.writer.hasDeferredFailure {
		b.renewRecords()
	}
	if b.isDetached {
		p.releaseBusyKeys(b)
	}
	if len(p.queue) == 0 {
		p.busyKeys = nil
		p.lookupsByKey = nil
	}
	if b.valueCount > 0 {
		p.largestValueSize = b.largestValueSize
		p.adaptValueLimit()
	}
	if len(b.operations) > 0 {
		p.server.metrics.batchSeconds.Observe(b.getAge().Seconds())
	}
	b.reset()
	// b is the next batch if possible, so that a connection without stalls grows only one.
	p.spareBatch = b
	if p.batch.isEmpty() {
		p.batch, p.spareBatch = p.spareBatch, p.batch
	}
}
