package gateway

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
)

const (
	// stallDelay is how long a write may block before the connection reads ahead.
	stallDelay = 20 * time.Millisecond
	// writeTimeout is how long the write of maxWriteSize bytes may take, and shortWriteTimeout how long while memory is
	// short.
	writeTimeout      = 30 * time.Second
	shortWriteTimeout = 6 * time.Second
	// The idle timeout, but at least silenceTimeout, and shortSilenceTimeout replace them for a pipeline with a write,
	// which a client that resumes would resend. They also require that it has sent nothing.
	silenceTimeout      = 90 * time.Second
	shortSilenceTimeout = 30 * time.Second
	// maxReadAhead bounds the commands that a client can send before it reads any reply.
	maxReadAhead = 64 << 20
	// maxOverflowGrowth bounds the unused part of the overflow, whose growth needs both arrays for a moment.
	maxOverflowGrowth = maxReadAhead / 2
	// maxSkipDelay is how long both directions may be blocked before commands are skipped. An expired backlog has no
	// such delay, because its commands would be refused anyway.
	maxSkipDelay = 3 * time.Second
)

var errPipelineTooLong = fmt.Errorf(
	"%w: the gateway has no memory for more commands until the client reads its replies",
	dispatch.ErrOverloaded)

// readAhead buffers input while a write blocks. Most clients write a whole pipeline before they read, and would
// otherwise deadlock. Where the close of the connection must wait, it skips the commands that it has no capacity for.
func (w *replyWriter) readAhead() {
	c := w.connection
	stalledBytes := int64(c.chargedBytes)
	w.server.stalledBytes.Add(stalledBytes)
	defer func() {
		w.server.stalledBytes.Add(-stalledBytes)
		w.stallDone <- struct{}{}
	}()
	for canRead, isSkipping := c.role != 0, false; ; {
		// The writer sets writeEnded and then the deadline, so in this order one of the two is noticed.
		_ = c.socket.SetReadDeadline(time.Now().Add(retentionTime))
		if w.writeEnded.Load() {
			return
		}
		now := w.server.platform.Monotonic()
		blockedTime := now - time.Duration(w.writeTime.Load())
		if canRead && isSkipping {
			canRead = c.input.skipCommands()
		}
		hasSpace := canRead && c.input.growOverflow(0)
		c.abort.startIfDue()
		canRead = canRead && !c.abort.isStarted()
		if !canRead || !hasSpace {
			isExpired := now > min(c.backlog.getMaxDeadline(), c.arrivals.getExpiryTime(w.server.config.Timeout))
			isSkipping = (isExpired || blockedTime >= maxSkipDelay) && !c.canInterruptPipeline()
			time.Sleep(stallDelay)
			continue
		}
		overflow := c.input.overflow
		size, err := c.socket.Read(overflow[len(overflow):cap(overflow)])
		c.input.overflow = overflow[:len(overflow)+size]
		canRead = err == nil || errors.Is(err, os.ErrDeadlineExceeded)
	}
}

// hasTimedOut is isWriteOverdue for the current write.
func (w *replyWriter) hasTimedOut() bool {
	now := w.server.platform.Monotonic()
	blockedTime := now - time.Duration(w.writeTime.Load())
	silentTime := now - time.Duration(w.connection.rawSocket.sharedReadTime.Load())
	return w.isWriteOverdue(blockedTime, min(blockedTime, silentTime))
}

// isWriteOverdue reports whether to close a connection whose write has blocked for blockedTime, and whose client has
// also sent nothing for silentTime.
func (w *replyWriter) isWriteOverdue(blockedTime, silentTime time.Duration) bool {
	c := w.connection
	isShort := w.server.budget.IsShort()
	isIdle := silentTime >= max(w.server.config.IdleTimeout, silenceTimeout)
	switch {
	case c.holdsWriteTransaction():
		return isIdle
	case c.drain.isPastReadLimit() && c.drain.mustReadWholePipeline():
		return silentTime >= shortSilenceTimeout
	case c.drain.isPastReadLimit():
		return blockedTime >= drainWriteTimeout
	case c.canInterruptPipeline():
		return blockedTime >= writeTimeout || isShort && blockedTime >= shortWriteTimeout
	default:
		return isIdle || isShort && silentTime >= shortSilenceTimeout
	}
}

// readOverflowPart adds input that has arrived to the overflow, and reports whether more may follow. It leaves a
// quarter of the budget to the work of others.
func (in *input) readOverflowPart() (hasMore bool) {
	if len(in.overflow) >= maxReadAhead || !in.growOverflow(in.server.budget.Limit()/4) {
		return false
	}
	free := in.overflow[len(in.overflow):cap(in.overflow)]
	size := in.readAvailable(free)
	in.overflow = in.overflow[:len(in.overflow)+size]
	return size == len(free)
}

func (in *input) isOverflowFull() bool { return len(in.overflow) == cap(in.overflow) }

// growOverflow frees space in the overflow, and reports whether there is any. It grows none that has maxReadAhead
// bytes, and leaves spareBytes of the optional memory to others.
func (in *input) growOverflow(spareBytes int) bool {
	overflow := in.overflow
	if len(overflow) < cap(overflow) {
		return true
	}
	freeSize := min(max(len(overflow), initialInputSize), maxOverflowGrowth)
	growth := max(freeSize-in.takenOverflowSize, 0)
	memory := in.server.budget
	canGrow := len(overflow) < maxReadAhead && memory.HasCapacity(growth+spareBytes, budget.Optional)
	if !canGrow || !memory.Reserve(growth, budget.Optional) {
		return false
	}
	in.connection.chargedBytes += growth
	in.overflow = append(make([]byte, 0, len(overflow)+freeSize), overflow...)
	in.takenOverflowSize = 0
	return true
}

// skipCommands replaces the commands that have not run by their count, and leaves space in the overflow. It returns
// false at a protocol error, which stays in the input.
func (in *input) skipCommands() (isValid bool) {
	c := in.connection
	if in.skippedCount == 0 {
		in.skippedState = multiState{isOpen: c.multi.isOpen, hasFailedWatch: c.multi.isActive()}
	}
	pending := in.overflow
	if rest := in.getRest(); len(rest) > 0 {
		pending = slices.Concat(rest, pending)
		in.buffer = in.buffer[:in.offset]
	}
	in.parser.DetachArguments() // The blocked command may still use them.
	for {
		arguments, size, err := in.parser.Parse(pending)
		if size == 0 && (err != nil || !in.parser.Discard(pending, errPipelineTooLong, resp.MaxSourceSize)) {
			in.parser.DetachArguments()
			remainder := append(make([]byte, 0, len(pending)+largeValueSize), pending...)
			growth := max(cap(remainder)-cap(in.overflow), -c.chargedBytes)
			in.server.budget.Add(growth)
			c.chargedBytes += growth
			in.overflow = remainder
			in.takenOverflowSize = 0
			return err == nil
		}
		pending = pending[size:]
		if err != nil {
			arguments = [][]byte{in.parser.GetDiscardedName()}
		}
		c.storeDiscardedSource(in.skippedState.isOpen)
		if len(arguments) > 0 {
			in.skippedCount++
			c.storeScriptSource(arguments, in.skippedState.isOpen)
			in.skippedState.recordDiscarded(getName(arguments[0]))
		}
	}
}

// replySkippedCommands refuses the commands that skipCommands has counted, and returns their number.
func (in *input) replySkippedCommands() (commandCount int) {
	c := in.connection
	for in := &c.input; in.skippedCount > 0 && !c.abort.isStarted(); commandCount++ {
		in.skippedCount--
		c.multi = in.skippedState
		c.scope.replyNotApplied(errPipelineTooLong)
		if len(c.pipeline.batch.literals.Buffer) >= outputFlushSize {
			c.pipeline.runBatch()
		}
	}
	return commandCount
}
