package gateway

import (
	"cmp"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
)

const (
	initialInputSize = 2 << 10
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
	// buffer has the bytes that are not parsed yet, from offset on.
	buffer []byte
	offset int
	// overflow is input that follows buffer; see readAhead.
	overflow []byte
	// readTime is when the last read returned data, and commandStart when the incomplete command was
	// first seen, or 0.
	readTime, commandStart time.Duration
	// wasDrained is set if the last read left nothing in the socket.
	wasDrained bool
	// isCaughtUp is set if no command was waiting when the last replies were written.
	isCaughtUp bool
}

func (i *input) getRest() []byte { return i.buffer[i.offset:] }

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

// hasUnreadBytes reports whether the operating system has received bytes for socket.
func hasUnreadBytes(socket net.Conn) bool {
	descriptor, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return false
	}
	size := 0
	_ = descriptor.Control(func(number uintptr) { // A closed socket has no bytes.
		size, _, _ = syscall.Recvfrom(int(number), make([]byte, 1), syscall.MSG_PEEK)
	})
	return size > 0
}

func (c *connection) isBetweenCommands() bool {
	return len(c.input.getRest()) == 0 && len(c.input.overflow) == 0 && !c.parser.IsDiscarding()
}

// checkBacklog finds out whether commands are waiting. It runs before the last replies are written,
// because a client that has those may send its next command at once.
func (c *connection) checkBacklog() {
	in := &c.input
	in.isCaughtUp = false
	if !c.isBetweenCommands() {
		return
	}
	now := c.server.platform.Monotonic()
	if in.wasDrained {
		c.arrivals.restart(in.readTime, now)
	}
	wasDrainedRecently := in.wasDrained && now-in.readTime < firstPollInterval && !c.server.draining.Load()
	in.isCaughtUp = wasDrainedRecently || !hasUnreadBytes(c.rawSocket)
}

// readInput adds to the input, which no pending operation may alias, unless a batch finishes first.
// It returns false at the end of the connection.
func (c *connection) readInput() bool {
	in := &c.input
	if !c.prepareInput() {
		return true
	}
	if len(in.overflow) > 0 {
		size := copy(in.buffer[len(in.buffer):cap(in.buffer)], in.overflow)
		in.buffer = in.buffer[:len(in.buffer)+size]
		in.overflow = in.overflow[size:]
		if len(in.overflow) == 0 {
			in.overflow = nil
		}
		in.wasDrained = false
		return true
	}
	idleLimit := c.authenticationLimit
	if c.role != 0 {
		idleLimit = time.Now().Add(c.server.config.IdleTimeout)
	}
	for isIdle := false; ; {
		size, err := c.readSocket(idleLimit)
		switch {
		case size > 0 || c.hasFinishedBatch():
			return true
		case !errors.Is(err, os.ErrDeadlineExceeded) || c.isDrained():
			return false
		case !time.Now().Before(idleLimit):
			c.closeReason = reasonIdle
			return false
		}
		if c.discardOverdueCommand() {
			return true
		}
		c.releaseBuffers()
		if !isIdle && !c.isBetweenCommands() && c.server.platform.Monotonic()-in.readTime >= maxCommandPause {
			isIdle = true
			c.slot.MarkIdle()
		}
	}
}

// isDrained reports whether a shutdown may close the connection. Within a pipeline it may not, because
// the client would resend the commands that have applied.
func (c *connection) isDrained() bool {
	if !c.server.draining.Load() {
		return false
	}
	return c.input.isCaughtUp || c.server.platform.Monotonic() >= time.Duration(c.server.drainLimit.Load())
}

// readSocket reads once. It times out at idleLimit, or earlier if there is other work.
func (c *connection) readSocket(idleLimit time.Time) (size int, err error) {
	in := &c.input
	deadline := idleLimit
	switch {
	case c.role == 0: // A timeout would end the TLS handshake.
	case c.chargedBytes > 0 || c.server.draining.Load():
		deadline = time.Now().Add(retentionTime)
	case !c.isBetweenCommands():
		deadline = time.Now().Add(maxCommandPause)
	}
	if len(c.queue) > 0 {
		c.isReadInterruptible.Store(true)
		defer c.isReadInterruptible.Store(false)
	}
	// Others change their state and then the deadline, so in this order one of the two is noticed.
	if err := c.socket.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	if c.hasFinishedBatch() || c.isDrained() {
		return 0, os.ErrDeadlineExceeded
	}
	free := in.buffer[len(in.buffer):cap(in.buffer)]
	size, err = c.socket.Read(free)
	if size == 0 {
		return 0, err
	}
	if !c.slot.MarkBusy() {
		return 0, net.ErrClosed
	}
	in.buffer = in.buffer[:len(in.buffer)+size]
	in.readTime = c.server.platform.Monotonic()
	in.wasDrained = size < min(len(free), initialInputSize) || !hasUnreadBytes(c.rawSocket)
	if in.isCaughtUp {
		c.arrivals.restart(in.readTime, in.readTime)
	}
	return size, err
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
			} else if c.parser.Discard(errNoMemory) {
				return false
			}
		}
	case c.chargedBytes > 0 && memory.IsShort():
		c.releaseBuffers()
		capacity = cap(in.buffer)
		if restSize < capacity/4 && c.parser.GetRequiredSize() < capacity/2 {
			capacity = max(2*restSize, initialInputSize)
		}
	case len(in.buffer) == capacity && capacity < pipelineInputSize && !memory.IsShort():
		capacity = min(2*capacity, pipelineInputSize)
	}
	in.resize(capacity)
	c.settleMemory()
	return true
}

// discardOverdueCommand frees the buffer of a command that has been incomplete for longer than its
// timeout, if memory is short. It reports whether it did.
func (c *connection) discardOverdueCommand() bool {
	in := &c.input
	isOverdue := in.commandStart > 0 && c.server.platform.Monotonic()-in.commandStart >= c.server.config.Timeout
	return isOverdue && cap(in.buffer) >= largeValueSize && c.server.budget.IsShort() && c.parser.Discard(errNoMemory)
}
