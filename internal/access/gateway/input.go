package gateway

import (
	"cmp"
	"errors"
	"math"
	"net"
	"os"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
)

const (
	initialInputSize = 2 << 10
	// maxShortPipelineSize is the size up to which one read gets a whole pipeline, so that its arrival time is known.
	maxShortPipelineSize = initialInputSize
	// A pipeline of up to maxFewCommandCount commands is short up to pipelineInputSize.
	maxFewCommandCount = 16
	// pipelineInputSize is the size to which the input buffer grows while reads fill it.
	pipelineInputSize = 256 << 10
	// retentionTime is how long an idle connection keeps its buffers.
	retentionTime = 100 * time.Millisecond
	// maxCommandPause is how long a connection may be silent within a command before it counts as idle.
	// Its client would resend the pipeline if it were evicted, so this exceeds the clients' own timeouts.
	maxCommandPause = 10 * time.Second
	// go-redis writes a pipeline in parts of goRedisWriteSize bytes. nextPartTimeout bounds the wait for the next part.
	goRedisWriteSize = 32 << 10
	nextPartTimeout  = 100 * time.Millisecond
	// minStreamBoundaryCount is the boundaryCount from which input counts as a full-duplex stream.
	minStreamBoundaryCount = 4
	// maxBurstTailReadCount is how many small reads after a burst may still belong to an expired pipeline.
	maxBurstTailReadCount = 3
)

// input is what a connection has received.
type input struct {
	// buffer has the bytes that are not parsed yet, from offset on.
	buffer []byte
	offset int
	// overflow is input that follows buffer; see readAhead.
	overflow []byte
	// skippedCount commands precede the buffer's rest, and leave the transaction in skippedState; see skipCommands.
	skippedCount int
	skippedState multiState
	// readTime is when the last read returned data, and commandStart when the incomplete command was
	// first seen, or 0.
	readTime, commandStart time.Duration
	// streamStart is the readTime of the first input after the last pause of lineFeedDelay. The current pipeline may
	// have begun then, and have arrived slowly.
	streamStart time.Duration
	// wasDrained is set if the last read left nothing in the socket.
	wasDrained bool
	// burstSize counts the bytes that were read since the socket was last empty. burstTime is the last readTime at which
	// they were at least goRedisWriteSize, or 0.
	burstSize int
	burstTime time.Duration
	// readCountSinceBurst counts the reads after burstTime.
	readCountSinceBurst int
	// A boundary is a read that empties the socket and ends between two commands. boundaryCount counts the consecutive
	// ones that are less than nextPartTimeout apart, and boundaryTime is the readTime of the last.
	boundaryCount int
	boundaryTime  time.Duration
	// isCaughtUp is set if no command was waiting when the last replies were written.
	isCaughtUp bool
	// isShortPipeline is set if the last read got few commands or at most maxShortPipelineSize bytes, no backlog
	// precedes or follows them, and no write of replies has reached outputFlushSize.
	isShortPipeline bool
}

func (i *input) getRest() []byte { return i.buffer[i.offset:] }

// recordBurst runs after a read of size bytes has set readTime and wasDrained.
func (i *input) recordBurst(size int) {
	i.burstSize += size
	i.readCountSinceBurst++
	if i.burstSize >= goRedisWriteSize {
		i.readCountSinceBurst = 0
		i.burstTime = i.readTime
	}
	if i.wasDrained {
		i.burstSize = 0
	}
}

func (i *input) hasBurstSince(startTime time.Duration) bool {
	return i.burstTime != 0 && i.burstTime >= startTime
}

// recordBoundary runs after the commands of a read are parsed. A full receive buffer ends between two commands only by
// chance, whereas a full-duplex client writes whole commands.
func (i *input) recordBoundary(isBetweenCommands bool) {
	if !i.wasDrained || i.readTime == i.boundaryTime {
		return
	}
	if !isBetweenCommands || i.readTime-i.boundaryTime >= nextPartTimeout {
		i.boundaryCount = 0
	}
	if isBetweenCommands {
		i.boundaryCount++
		i.boundaryTime = i.readTime
	}
}

// getRetainedBytes counts a large command twice, because the engine will copy it.
func (i *input) getRetainedBytes() int { return getInputCost(cap(i.buffer)) + cap(i.overflow) }

func getInputCost(capacity int) int {
	if capacity > pipelineInputSize {
		return 2 * capacity
	}
	return capacity
}

// resize moves the unparsed bytes to the start of a buffer with capacity.
func (i *input) resize(capacity int) {
	if capacity != cap(i.buffer) {
		i.buffer = append(make([]byte, 0, capacity), i.getRest()...)
	} else if i.offset > 0 {
		i.buffer = append(i.buffer[:0], i.getRest()...)
	}
	i.offset = 0
}

// probeInput reports whether input has arrived, and moves its first byte to the overflow, which must be empty.
func (c *connection) probeInput() bool {
	probe := make([]byte, 1)
	if c.readAvailable(probe) == 0 {
		return false
	}
	c.input.overflow = probe
	return true
}

// waitForNextPart is a blocking probeInput, which waits until nextPartTimeout after the last read.
func (c *connection) waitForNextPart() bool {
	timeout := c.input.readTime + nextPartTimeout - c.server.platform.Monotonic()
	probe := make([]byte, 1)
	_ = c.socket.SetReadDeadline(time.Now().Add(timeout)) // It fails only for a closed socket.
	if size, _ := c.socket.Read(probe); size == 0 {
		return false
	}
	c.input.overflow = probe
	return true
}

func (c *connection) isBetweenCommands() bool {
	in := &c.input
	return len(in.getRest()) == 0 && len(in.overflow) == 0 && in.skippedCount == 0 && !c.parser.IsDiscarding()
}

// checkBacklog finds out whether commands are waiting. It runs before the last replies are written,
// because a client that has those may send its next command at once.
func (c *connection) checkBacklog() {
	in := &c.input
	in.isCaughtUp = false
	in.recordBoundary(c.isBetweenCommands())
	if !c.isBetweenCommands() {
		return
	}
	now := c.server.platform.Monotonic()
	backlogAge := now - min(c.arrivals.backlogStart, in.streamStart)
	// The read may have emptied a full receive buffer, behind which the rest of the pipeline waits in the sender.
	wasSenderBlocked := c.arrivals.hasPipelineTimeout && in.hasBurstSince(in.readTime-nextPartTimeout) &&
		in.boundaryCount < minStreamBoundaryCount
	wasDrained := in.wasDrained && !wasSenderBlocked
	if wasDrained {
		c.restartArrivals(in.readTime, now)
	}
	if c.isAnsweringExpiredPipeline(now) {
		mayHaveNextPart := in.hasBurstSince(c.arrivals.backlogStart) && in.readCountSinceBurst <= maxBurstTailReadCount
		in.isCaughtUp = !c.probeInput() && (!mayHaveNextPart || !c.waitForNextPart())
	} else {
		wasDrainedRecently := wasDrained && now-in.readTime < firstPollInterval
		in.isCaughtUp = wasDrainedRecently || !c.probeInput()
	}
	if in.isCaughtUp {
		c.recordBacklogEnd(backlogAge)
	}
}

// restartArrivals records that the next commands arrived at arrivalTime or later. go-redis starts no pipeline while a
// byte is withheld, so its backlog then keeps its start, although the input has paused. So does an expired one.
func (c *connection) restartArrivals(arrivalTime, now time.Duration) {
	backlogStart := c.arrivals.backlogStart
	isSamePipeline := c.resendsByFirstReply && c.output.isLineFeedWithheld || c.isAnsweringExpiredPipeline(now)
	c.arrivals.restart(arrivalTime, now)
	if isSamePipeline {
		c.arrivals.backlogStart = backlogStart
	}
}

// isAnsweringExpiredPipeline reports whether a backlog has reached maxPipelineTime at now, and has unwritten replies.
// Refusals are so fast that they empty the socket within a pipeline, so further input counts as its rest. A younger
// backlog must restart, because go-redis in full-duplex mode always sends before it has all replies.
func (c *connection) isAnsweringExpiredPipeline(now time.Duration) bool {
	timeout := c.server.config.Timeout
	deadline := c.arrivals.limitDeadline(math.MaxInt64, timeout)
	if now-maxPipelineTime >= deadline { // A pipeline's client has timed out by now, so this is a full-duplex stream.
		return false
	}
	hasUnwrittenReplies := len(c.queue) > 0 || len(c.output.Buffer) > 0 || len(c.output.chunks) > 0
	return hasUnwrittenReplies && now > min(c.server.getStartLimit(deadline), c.arrivals.getExpiryTime(timeout))
}

// readInput adds to the input, which no pending operation may alias, unless a batch finishes first.
// It returns false at the end of the connection.
func (c *connection) readInput() bool {
	in := &c.input
	if in.skippedCount > 0 || !c.prepareInput() {
		return true
	}
	idleLimit := c.authenticationLimit
	if c.role != 0 && c.hasPipelineWrite && !c.multi.isActive() { // A close would make the client resend that write.
		idleLimit = time.Now().Add(max(c.server.config.IdleTimeout, maxPipelinePause))
	} else if c.role != 0 {
		idleLimit = time.Now().Add(c.server.config.IdleTimeout)
	}
	for isIdle := false; ; {
		size, err := c.readSocket(idleLimit)
		switch {
		case size > 0 || c.hasFinishedBatch():
			return true
		case !errors.Is(err, os.ErrDeadlineExceeded) || c.isDrained():
			return false
		case time.Now().Before(idleLimit):
		case c.role != 0 && (len(in.overflow) > 0 || c.probeInput()): // The gateway has stalled, not the client.
		case !c.multi.isActive():
			c.closeReason = reasonIdle
			return false
		default:
			idleLimit = time.Now().Add(c.server.config.IdleTimeout)
			if c.multi.size >= largeValueSize {
				c.multi.invalidate()
			}
		}
		if c.discardOverdueCommand() {
			return true
		}
		c.recordInputPause()
		if c.hasPipelineWrite && c.isBetweenCommands() && c.hasPipelineEnded() {
			c.hasPipelineWrite = false
			c.permitEviction()
		}
		c.releaseBuffers()
		isPaused := !c.isBetweenCommands() && c.server.platform.Monotonic()-in.readTime >= maxCommandPause
		if !isIdle && isPaused && c.canInterruptPipeline() {
			isIdle = true
			c.slot.MarkIdle()
		}
	}
}

// hasPipelineEnded reports whether all replies were written so long ago that the client is taken to have them.
func (c *connection) hasPipelineEnded() bool {
	return len(c.queue) == 0 && c.server.platform.Monotonic()-time.Duration(c.output.writeTime.Load()) >= maxPipelinePause
}

// canInterruptPipeline reports whether the client could safely resend its current pipeline on a new connection.
func (c *connection) canInterruptPipeline() bool { return !c.hasPipelineWrite && !c.multi.isActive() }

// readSocket adds the input that has arrived. Without any, it times out at idleLimit, or earlier for other work.
func (c *connection) readSocket(idleLimit time.Time) (size int, err error) {
	in := &c.input
	free := in.buffer[len(in.buffer):cap(in.buffer)]
	previousSize := len(in.getRest())
	mayHaveMore := true
	if len(in.overflow) > 0 {
		size = in.takeOverflow(free)
	} else {
		size, err = c.waitForInput(free, idleLimit)
		if size == 0 {
			return 0, err
		}
		mayHaveMore = c.server.tlsConfig != nil || size >= initialInputSize
	}
	if c.recordInput() || !c.slot.MarkBusy() {
		return 0, net.ErrClosed
	}
	if mayHaveMore {
		size += c.readAvailable(free[size:])
	}
	in.buffer = in.buffer[:len(in.buffer)+size]
	now := c.server.platform.Monotonic()
	if in.readTime == 0 || in.isCaughtUp && now-in.readTime >= lineFeedDelay {
		in.streamStart = now
	}
	in.readTime = now
	in.wasDrained = size < len(free) || len(in.overflow) == 0 && !c.probeInput()
	in.isShortPipeline = in.isCaughtUp && (in.wasDrained && size <= maxShortPipelineSize || c.readFewCommands())
	in.recordBurst(len(in.getRest()) - previousSize)
	if in.isCaughtUp {
		c.restartArrivals(in.readTime, in.readTime)
	}
	return size, nil
}

// readFewCommands adds the input that has arrived while the buffer has at most maxFewCommandCount commands. It reports
// whether those are all. An incomplete first command is left to prepareInput, which reserves its memory.
func (c *connection) readFewCommands() bool {
	in := &c.input
	if !in.wasDrained && resp.CountCommands(in.getRest(), 2) < 2 {
		return false
	}
	for resp.CountCommands(in.getRest(), maxFewCommandCount+1) <= maxFewCommandCount {
		if in.wasDrained || c.role == 0 || cap(in.buffer) >= pipelineInputSize || c.server.budget.IsShort() {
			return in.wasDrained
		}
		in.resize(min(2*cap(in.buffer), pipelineInputSize))
		free := in.buffer[len(in.buffer):cap(in.buffer)]
		size := in.takeOverflow(free)
		size += c.readAvailable(free[size:])
		in.buffer = in.buffer[:len(in.buffer)+size]
		in.wasDrained = size < len(free) || len(in.overflow) == 0 && !c.probeInput()
		c.settleMemory()
	}
	return false
}

// takeOverflow moves the start of the overflow to buffer.
func (i *input) takeOverflow(buffer []byte) (size int) {
	size = copy(buffer, i.overflow)
	i.overflow = i.overflow[size:]
	if len(i.overflow) == 0 {
		i.overflow = nil
	}
	return size
}

// waitForInput reads once into buffer.
func (c *connection) waitForInput(buffer []byte, idleLimit time.Time) (size int, err error) {
	deadline := idleLimit
	if len(c.queue) > 0 {
		c.isReadInterruptible.Store(true)
		defer c.isReadInterruptible.Store(false)
	}
	wasDraining := c.server.draining.Load()
	switch {
	case c.role == 0 && !wasDraining: // A timeout would end the TLS handshake.
	case c.chargedBytes > 0 || wasDraining:
		deadline = time.Now().Add(retentionTime)
	case !c.isBetweenCommands():
		deadline = time.Now().Add(maxCommandPause)
	case c.hasPipelineWrite:
		deadline = time.Now().Add(min(maxPipelinePause, time.Until(idleLimit)))
	}
	// Others change their state and then the deadline, so in this order one of the two is noticed.
	if err := c.socket.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	if c.hasFinishedBatch() || c.server.draining.Load() != wasDraining || c.isDrained() || len(c.input.overflow) > 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return c.socket.Read(buffer)
}

// prepareInput makes room in the input buffer. It returns false if the budget has none, after which
// the parser discards the incomplete command.
func (c *connection) prepareInput() bool {
	in := &c.input
	memory := c.server.budget
	restSize := len(in.getRest())
	capacity := cap(in.buffer)
	if restSize > 0 {
		in.commandStart = cmp.Or(in.commandStart, c.server.platform.Monotonic())
	}
	switch {
	case restSize == capacity:
		capacity = max(2*capacity, c.parser.GetRequiredSize()+initialInputSize)
		growth := getInputCost(capacity) - getInputCost(cap(in.buffer))
		if capacity >= largeValueSize {
			if c.waitForMemory(growth, budget.Large) {
				c.chargedBytes += growth
			} else if c.parser.Discard(in.getRest(), errNoMemory) {
				return false
			}
		}
	case c.chargedBytes > 0 && memory.IsShort():
		c.releaseBuffers()
		capacity = cap(in.buffer)
	case len(in.buffer) == capacity && capacity < pipelineInputSize && !memory.IsShort():
		capacity = min(2*capacity, pipelineInputSize)
	}
	in.resize(capacity)
	c.settleMemory()
	return true
}

// discardOverdueCommand frees the buffer of a large command that has been incomplete for longer than its
// timeout, if memory is short. It reports whether it did.
func (c *connection) discardOverdueCommand() bool {
	in := &c.input
	isOverdue := in.commandStart > 0 && c.server.platform.Monotonic()-in.commandStart >= c.server.config.Timeout
	isLarge := max(len(in.getRest()), c.parser.GetRequiredSize()) >= largeValueSize
	return isOverdue && isLarge && c.server.budget.IsShort() && c.parser.Discard(in.getRest(), errNoMemory)
}
