package gateway

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
)

const (
	// stallDelay is how long a write may block before the connection reads ahead.
	stallDelay = 20 * time.Millisecond
	// writeTimeout is how long the write of maxWriteSize bytes may take, and shortWriteTimeout how long while memory is
	// short.
	writeTimeout      = 30 * time.Second
	shortWriteTimeout = 6 * time.Second
	// silenceTimeout and shortSilenceTimeout replace them for a pipeline with a write, which a client that resumes would
	// resend. They also require that it has sent nothing.
	silenceTimeout      = 90 * time.Second
	shortSilenceTimeout = 30 * time.Second
	// maxReadAhead bounds the commands that a client can send before it reads any reply.
	maxReadAhead = 64 << 20
	// skipDelay is how long both directions may be blocked before commands are skipped. It is below the 5 s after which
	// go-redis resends. An expired backlog has no such delay, because its commands would be refused anyway.
	skipDelay = 3 * time.Second
	// legacySkipDelay is below the 3 s of go-redis before 9.22.
	legacySkipDelay = time.Second
)

var errPipelineTooLong = fmt.Errorf(
	"%w: the gateway has no memory for more commands until the client reads its replies",
	dispatch.ErrOverloaded)

// readAhead buffers input while a write blocks. Most clients write a whole pipeline before they read, and would
// otherwise deadlock. If the write stays blocked, it closes the connection. Where that must wait, it skips the
// commands that it has no room for.
func (c *connection) readAhead() {
	o := &c.output
	stalledBytes := int64(c.chargedBytes)
	c.server.stalledBytes.Add(stalledBytes)
	defer func() {
		c.server.stalledBytes.Add(-stalledBytes)
		o.stallDone <- struct{}{}
	}()
	for canRead, isSkipping := c.role != 0, false; ; {
		// The writer sets writeEnded and then the deadline, so in this order one of the two is noticed.
		_ = c.socket.SetReadDeadline(time.Now().Add(retentionTime))
		if o.writeEnded.Load() {
			return
		}
		now := c.server.platform.Monotonic()
		blockedTime := now - time.Duration(o.writeTime.Load())
		if c.isWriteOverdue(blockedTime, min(blockedTime, now-c.rawSocket.readTime)) {
			_ = c.socket.SetWriteDeadline(time.Now())
		}
		if canRead && isSkipping {
			canRead = c.skipCommands()
		}
		if !canRead || !c.growOverflow() {
			isExpired := now > min(c.getMaxDeadline(), c.arrivals.getExpiryTime(c.server.config.Timeout))
			isSkipping = (isExpired || blockedTime >= c.getSkipDelay()) && !c.canInterruptPipeline()
			time.Sleep(stallDelay)
			continue
		}
		overflow := c.input.overflow
		size, err := c.socket.Read(overflow[len(overflow):cap(overflow)])
		c.input.overflow = overflow[:len(overflow)+size]
		canRead = err == nil || errors.Is(err, os.ErrDeadlineExceeded)
	}
}

func (c *connection) getSkipDelay() time.Duration {
	if c.arrivals.hasPipelineTimeout && c.arrivals.hasLegacyVersion {
		return legacySkipDelay
	}
	return skipDelay
}

// isWriteOverdue reports whether to close a connection whose write has blocked for blockedTime, and whose client has
// also sent nothing for silentTime.
func (c *connection) isWriteOverdue(blockedTime, silentTime time.Duration) bool {
	isShort := c.server.budget.IsShort()
	switch {
	case c.holdsWriteTransaction():
		return silentTime >= max(c.server.config.IdleTimeout, silenceTimeout)
	case c.isPastReadLimit() && c.mustReadWholePipeline():
		return silentTime >= shortSilenceTimeout
	case c.isPastReadLimit():
		return blockedTime >= drainWriteTimeout
	case c.canInterruptPipeline():
		return blockedTime >= writeTimeout || isShort && blockedTime >= shortWriteTimeout
	default:
		return silentTime >= silenceTimeout || isShort && silentTime >= shortSilenceTimeout
	}
}

// growOverflow makes room for readAhead, and reports whether there is any.
func (c *connection) growOverflow() bool {
	overflow := c.input.overflow
	if len(overflow) < cap(overflow) {
		return true
	}
	growth := max(len(overflow), initialInputSize)
	if len(overflow) >= maxReadAhead || !c.server.budget.Reserve(growth, budget.Optional) {
		return false
	}
	c.chargedBytes += growth
	c.input.overflow = slices.Grow(overflow, growth)
	return true
}

// skipCommands replaces the commands that have not run by their count, and leaves room in the overflow. It returns
// false at a protocol error, which stays in the input.
func (c *connection) skipCommands() (isValid bool) {
	in := &c.input
	if in.skippedCount == 0 {
		in.skippedState = multiState{isOpen: c.multi.isOpen, hasFailedWatch: c.multi.isActive()}
	}
	pending := in.overflow
	if rest := in.getRest(); len(rest) > 0 {
		pending = slices.Concat(rest, pending)
		in.buffer = in.buffer[:in.offset]
	}
	c.parser.DetachArguments() // The blocked command may still use them.
	for {
		arguments, size, err := c.parser.Parse(pending)
		if size == 0 && (err != nil || !c.parser.Discard(pending, errPipelineTooLong)) {
			c.parser.DetachArguments()
			remainder := append(make([]byte, 0, len(pending)+largeValueSize), pending...)
			growth := max(cap(remainder)-cap(in.overflow), -c.chargedBytes)
			c.server.budget.Add(growth)
			c.chargedBytes += growth
			in.overflow = remainder
			return err == nil
		}
		pending = pending[size:]
		if err != nil {
			arguments = c.parser.TakeDiscardedArguments()
		}
		if len(arguments) > 0 {
			in.skippedCount++
			c.storeScriptSource(arguments, in.skippedState.isOpen)
			in.skippedState.recordDiscarded(getName(arguments[0]))
		}
	}
}

// replySkippedCommands refuses the commands that skipCommands has counted, and returns their number.
func (c *connection) replySkippedCommands() (commandCount int) {
	for in := &c.input; in.skippedCount > 0; commandCount++ {
		in.skippedCount--
		c.multi = in.skippedState
		c.scope.replyNotApplied(errPipelineTooLong)
		if len(c.batch.literals.Buffer) >= outputFlushSize {
			c.runBatch()
		}
	}
	return commandCount
}
