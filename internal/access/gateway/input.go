package gateway

import (
	"cmp"
	"errors"
	"net"
	"os"
	"sync/atomic"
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
)

// input is what a connection has received.
type input struct {
	server     *Server
	connection *connection
	parser     resp.Parser
	// buffer has the bytes that are not parsed yet, from offset on.
	buffer []byte
	offset int
	// overflow is input that follows buffer; see readAhead.
	overflow []byte
	// takenOverflowSize is the part of the overflow's array that precedes it, and still occupies memory.
	takenOverflowSize int
	// skippedCount commands precede the buffer's rest, and leave the transaction in skippedState; see skipCommands.
	skippedCount int
	skippedState multiState
	// readTime is when the last read returned data, and commandStart when the incomplete command was
	// first seen, or 0.
	readTime, commandStart time.Duration
	// wasDrained is set if the last read left nothing in the socket.
	wasDrained bool
	// isReadInterruptible is set while a finished batch must end a blocked read.
	isReadInterruptible atomic.Bool
}

func (in *input) getRest() []byte { return in.buffer[in.offset:] }

// getRetainedBytes counts a large command twice, because the engine will copy it.
func (in *input) getRetainedBytes() int {
	return getInputCost(cap(in.buffer)) + in.takenOverflowSize + cap(in.overflow) + in.parser.GetRetainedBytes()
}

// releaseBuffers frees the memory that the unparsed input does not need.
func (in *input) releaseBuffers() {
	if len(in.overflow) == 0 {
		in.overflow = nil
	}
	if in.parser.IsBetweenCommands() {
		in.parser = resp.Parser{}
	}
	switch restSize, capacity := len(in.getRest()), cap(in.buffer); {
	case restSize < initialInputSize:
		in.resize(initialInputSize)
	case restSize < capacity/4 && in.parser.GetRequiredSize() < capacity/2:
		in.resize(2 * restSize)
	}
}

func getInputCost(capacity int) int {
	if capacity > pipelineInputSize {
		return 2 * capacity
	}
	return capacity
}

// resize moves the unparsed bytes to the start of a buffer with capacity.
func (in *input) resize(capacity int) {
	if capacity != cap(in.buffer) {
		in.buffer = append(make([]byte, 0, capacity), in.getRest()...)
	} else if in.offset > 0 {
		in.buffer = append(in.buffer[:0], in.getRest()...)
	}
	in.offset = 0
}

// probeInput reports whether input has arrived, and moves its first byte to the overflow, which must be empty.
func (in *input) probeInput() bool {
	probe := make([]byte, 1)
	if in.readAvailable(probe) == 0 {
		return false
	}
	in.overflow = probe
	return true
}

// waitForNextPart is a blocking probeInput, which waits until maxPause after the last read.
func (in *input) waitForNextPart(maxPause time.Duration) bool {
	c := in.connection
	timeout := in.readTime + maxPause - in.server.platform.Monotonic()
	probe := make([]byte, 1)
	_ = c.socket.SetReadDeadline(time.Now().Add(timeout)) // It fails only for a closed socket.
	if size, _ := c.socket.Read(probe); size == 0 {
		return false
	}
	in.overflow = probe
	return true
}

func (in *input) isBetweenCommands() bool {
	return len(in.getRest()) == 0 && len(in.overflow) == 0 && in.skippedCount == 0 && !in.parser.IsDiscarding()
}

// readInput adds to the input, which no pending operation may alias, unless a batch finishes first.
// It returns false at the end of the connection.
func (in *input) readInput() bool {
	c := in.connection
	if in.skippedCount > 0 || !in.prepareInput() {
		return true
	}
	idleLimit := in.getIdleLimit()
	for isIdle := false; ; {
		previousReadTime := in.readTime
		size, err := in.readSocket(idleLimit)
		if size == 0 && in.readTime != previousReadTime { // Lone GETs were served meanwhile.
			idleLimit = in.getIdleLimit().Add(in.readTime - in.server.platform.Monotonic())
		}
		switch {
		case size > 0 || c.pipeline.hasFinishedBatch() || c.pipeline.hasEarlyReply() || c.subscriber.hasPushes.Load(),
			c.rawSocket.hasUnsent.Load():
			return true
		case !errors.Is(err, os.ErrDeadlineExceeded):
			c.markDeparted()
			return false
		case c.drain.isDrained():
			if c.drain.mustAbort() {
				c.abort.start()
			}
			return false
		case time.Now().Before(idleLimit):
		case c.role != 0 && (len(in.overflow) > 0 || in.probeInput()): // The gateway has stalled, not the client.
		case c.subscriber.isSubscribed():
			idleLimit = time.Now().Add(in.server.config.IdleTimeout)
		case !c.multi.isActive():
			c.closeReason = reasonIdle
			return false
		default:
			idleLimit = time.Now().Add(in.server.config.IdleTimeout)
			if c.multi.size >= largeValueSize {
				c.multi.invalidate()
			}
		}
		if in.discardOverdueCommand() {
			return true
		}
		c.drain.recordInputPause()
		if c.abort.isStarted() {
			return false
		}
		if c.hasPipelineWrite && in.isBetweenCommands() && c.hasPipelineEnded() {
			c.hasPipelineWrite = false
			c.permitEviction()
		}
		c.releaseBuffers()
		isPaused := !in.isBetweenCommands() && in.server.platform.Monotonic()-in.readTime >= maxCommandPause
		if !isIdle && isPaused && c.canInterruptPipeline() {
			isIdle = true
			c.slot.MarkIdle()
		}
	}
}

// getIdleLimit returns the time at which a connection that is silent from now on counts as idle.
func (in *input) getIdleLimit() time.Time {
	c := in.connection
	switch {
	case c.role == 0:
		return c.authenticationLimit
	case c.hasPipelineWrite && !c.multi.isActive(): // A close would make the client resend that write.
		return time.Now().Add(max(in.server.config.IdleTimeout, maxPipelinePause))
	}
	return time.Now().Add(in.server.config.IdleTimeout)
}

// readSocket adds the input that has arrived. Without any, it times out at idleLimit, or earlier for other work.
func (in *input) readSocket(idleLimit time.Time) (size int, err error) {
	c := in.connection
	free := in.buffer[len(in.buffer):cap(in.buffer)]
	previousSize := len(in.getRest())
	var socketDelay time.Duration
	mayHaveMore := true
	hasOnlyBufferedInput := false // TLS returns one record for each read.
	if len(in.overflow) > 0 {
		size = in.takeOverflow(free)
	} else {
		c.rawSocket.wasEmptied = false
		size, err = in.waitForInput(free, idleLimit)
		if size == 0 {
			return 0, err
		}
		socketDelay = c.backlog.measureSocketDelay(size)
		mayHaveMore = in.server.tlsConfig != nil || size >= initialInputSize
		hasOnlyBufferedInput = c.rawSocket.wasEmptied && size < initialInputSize
	}
	if c.drain.recordInput() || !c.slot.MarkBusy() {
		return 0, net.ErrClosed
	}
	if mayHaveMore {
		c.rawSocket.isKnownEmpty = hasOnlyBufferedInput
		size += in.readAvailable(free[size:])
		c.rawSocket.isKnownEmpty = false
	}
	in.buffer = in.buffer[:len(in.buffer)+size]
	now := in.server.platform.Monotonic()
	c.backlog.recordStreamStart(now)
	in.readTime = now
	in.wasDrained = size < len(free) || len(in.overflow) == 0 && !in.probeInput()
	isWithinFirstCommand := previousSize > 0 && c.backlog.parsedBytes == 0
	c.backlog.isShortPipeline = (c.backlog.isCaughtUp || isWithinFirstCommand) && in.readShortPipeline()
	c.backlog.recordRead(len(in.getRest())-previousSize, socketDelay)
	return size, nil
}

// readShortPipeline reports whether the unparsed input, which begins a pipeline, is all of a short one.
func (in *input) readShortPipeline() bool {
	size := len(in.getRest())
	return (in.wasDrained && size <= maxShortPipelineSize) || (size <= pipelineInputSize && in.readFewCommands())
}

// readFewCommands adds the input that has arrived while the buffer has at most maxFewCommandCount commands. It reports
// whether those are all. An incomplete first command is left to prepareInput, which reserves its memory.
func (in *input) readFewCommands() bool {
	c := in.connection
	if !in.wasDrained && resp.CountCommands(in.getRest(), 2) < 2 {
		return false
	}
	for resp.CountCommands(in.getRest(), maxFewCommandCount+1) <= maxFewCommandCount {
		if in.wasDrained || c.role == 0 || cap(in.buffer) >= pipelineInputSize || in.server.budget.IsShort() {
			return in.wasDrained
		}
		in.resize(min(2*cap(in.buffer), pipelineInputSize))
		free := in.buffer[len(in.buffer):cap(in.buffer)]
		size := in.takeOverflow(free)
		size += in.readAvailable(free[size:])
		in.buffer = in.buffer[:len(in.buffer)+size]
		in.wasDrained = size < len(free) || len(in.overflow) == 0 && !in.probeInput()
		c.settleMemory()
	}
	return false
}

// takeOverflow moves the start of the overflow to buffer.
func (in *input) takeOverflow(buffer []byte) (size int) {
	size = copy(buffer, in.overflow)
	in.overflow = in.overflow[size:]
	in.takenOverflowSize += size
	if len(in.overflow) == 0 {
		in.overflow = nil
		in.takenOverflowSize = 0
	}
	return size
}

// waitForInput reads once into buffer.
func (in *input) waitForInput(buffer []byte, idleLimit time.Time) (size int, err error) {
	c := in.connection
	deadline := idleLimit
	if len(c.pipeline.queue) > 0 || c.subscriber.isSubscribed() {
		in.isReadInterruptible.Store(true)
		defer in.isReadInterruptible.Store(false)
	}
	wasDraining := in.server.draining.Load()
	switch {
	case c.role == 0 && !wasDraining: // A timeout would end the TLS handshake.
	case c.chargedBytes > 0 || wasDraining || c.pipeline.mayHaveEarlyReply():
		deadline = time.Now().Add(retentionTime)
	case !in.isBetweenCommands():
		deadline = time.Now().Add(maxCommandPause)
	case c.hasPipelineWrite:
		deadline = time.Now().Add(min(maxPipelinePause, time.Until(idleLimit)))
	}
	// Others change their state and then the deadline, so in this order one of the two is noticed.
	if err := c.socket.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	hasShutdownBegun := in.server.draining.Load() != wasDraining
	hasOutput := c.pipeline.hasFinishedBatch() || c.subscriber.hasPushes.Load()
	if hasOutput || hasShutdownBegun || c.drain.isDrained() || len(in.overflow) > 0 {
		return 0, os.ErrDeadlineExceeded
	}
	if !wasDraining && c.loneGets.canServe() {
		return c.loneGets.readInput(buffer)
	}
	return c.socket.Read(buffer)
}

// prepareInput frees space in the input buffer. It returns false if the budget has none, after which
// the parser discards the incomplete command.
func (in *input) prepareInput() bool {
	c := in.connection
	memory := in.server.budget
	restSize := len(in.getRest())
	capacity := cap(in.buffer)
	if restSize > 0 {
		in.commandStart = cmp.Or(in.commandStart, in.server.platform.Monotonic())
	}
	switch {
	case restSize == capacity:
		capacity = max(2*capacity, in.parser.GetRequiredSize()+initialInputSize)
		growth := getInputCost(capacity) - getInputCost(cap(in.buffer))
		if capacity >= largeValueSize {
			if c.waitForMemory(growth, budget.Large) {
				c.chargedBytes += growth
			} else if in.discardForMemory() {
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
func (in *input) discardOverdueCommand() bool {
	isOverdue := in.commandStart > 0 && in.server.platform.Monotonic()-in.commandStart >= in.server.config.Timeout
	isLarge := max(len(in.getRest()), in.parser.GetRequiredSize()) >= largeValueSize
	return isOverdue && isLarge && in.server.budget.IsShort() && in.discardForMemory()
}

// discardForMemory reports whether the parser discards the incomplete command. It waits only for a small script.
func (in *input) discardForMemory() bool {
	return in.parser.Discard(in.getRest(), errNoMemory, largeValueSize/2)
}
