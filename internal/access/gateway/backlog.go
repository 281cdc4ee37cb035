package gateway

import (
	"math"
	"time"
)

const (
	// nextPartTimeout bounds the wait for the next part of a pipeline that its client writes in parts.
	nextPartTimeout = 100 * time.Millisecond
	// minStreamBoundaryCount is the boundaryCount from which input counts as a full-duplex stream.
	minStreamBoundaryCount = 4
	// maxBurstTailReadCount is how many small reads after a burst may still belong to an expired pipeline.
	maxBurstTailReadCount = 3
)

// backlog finds out where the pipelines of a connection begin, which the protocol does not mark, and derives the
// deadlines of their commands.
type backlog struct {
	server     *Server
	connection *connection
	// isCaughtUp is set if no command was waiting when the last replies were written.
	isCaughtUp bool
	// isShortPipeline is set if the unparsed input has few commands or at most maxShortPipelineSize bytes, no backlog
	// precedes or follows them, and their replies have not reached outputFlushSize.
	isShortPipeline bool
	// parsedBytes counts the input that was parsed since the connection last had caught up.
	parsedBytes int
	// replyBytes counts the bytes that were written since the last read.
	replyBytes int
	// streamStart is the time of the first read after the last pause of lineFeedDelay. The current pipeline may
	// have begun then, and have arrived slowly.
	streamStart time.Duration
	// burstSize counts the bytes that were read since the socket was last empty.
	burstSize int
	// burstTime is the time of the last read at which burstSize showed a burst, or 0.
	burstTime           time.Duration
	readCountSinceBurst int
	// A boundary is a read that empties the socket and ends between two commands. boundaryCount counts the consecutive
	// ones that are less than nextPartTimeout apart, and boundaryTime is the time of the last.
	boundaryCount int
	boundaryTime  time.Duration
}

// recordStreamStart runs for a read at now, before that sets the input's readTime.
func (l *backlog) recordStreamStart(now time.Duration) {
	previousTime := l.connection.input.readTime
	followsPause := l.isCaughtUp && now-previousTime >= lineFeedDelay
	if previousTime == 0 || followsPause {
		l.streamStart = now
	}
}

// measureSocketDelay returns how long the start of a long pipeline has waited in the socket, as for a gateway that was
// paused. It runs after a blocking read of size bytes, before another read lets the client send more.
func (l *backlog) measureSocketDelay(size int) time.Duration {
	c := l.connection
	mayTimeOut := c.library.callTimeout != 0 || !c.library.isDecided
	if !mayTimeOut || !l.isCaughtUp || size < maxLoneGetSize || c.rawSocket.readTime-c.input.readTime < readAheadAge {
		return 0
	}
	return c.rawSocket.getInputAge()
}

// recordRead runs after a read of size bytes has set the input's readTime and wasDrained.
func (l *backlog) recordRead(size int, socketDelay time.Duration) {
	in := &l.connection.input
	l.replyBytes = 0
	l.recordBurst(size)
	if l.isCaughtUp {
		l.parsedBytes = 0
		l.restartArrivals(in.readTime, in.readTime)
		if !l.isShortPipeline {
			l.connection.arrivals.backlogStart -= socketDelay
		}
	}
	l.connection.abort.resetEarlierOutput()
}

func (l *backlog) recordBurst(size int) {
	c := l.connection
	l.burstSize += size
	l.readCountSinceBurst++
	if l.burstSize >= c.library.burstSize {
		l.readCountSinceBurst = 0
		l.burstTime = c.input.readTime
	}
	if c.input.wasDrained {
		l.burstSize = 0
	}
}

// isStream reports whether the input is that of a full-duplex client, whose commands each have their own timeout.
// Successive calls on a pooled connection have the same boundaries, but none while a long call runs.
func (l *backlog) isStream() bool {
	return l.boundaryCount >= minStreamBoundaryCount && l.server.platform.Monotonic()-l.boundaryTime < nextPartTimeout
}

func (l *backlog) hasBurstSince(startTime time.Duration) bool {
	return l.burstTime != 0 && l.burstTime >= startTime
}

// recordBoundary runs after the commands of a read are parsed. A full receive buffer ends between two commands only by
// chance, whereas a full-duplex client writes whole commands.
func (l *backlog) recordBoundary(isBetweenCommands bool) {
	in := &l.connection.input
	if !in.wasDrained || in.readTime == l.boundaryTime {
		return
	}
	if !isBetweenCommands || in.readTime-l.boundaryTime >= nextPartTimeout {
		l.boundaryCount = 0
	}
	if isBetweenCommands {
		l.boundaryCount++
		l.boundaryTime = in.readTime
	}
}

// checkBacklog finds out whether commands are waiting. It runs before the last replies are written,
// because a client that has those may send its next command at once.
func (l *backlog) checkBacklog() {
	c := l.connection
	in := &c.input
	l.isCaughtUp = false
	l.recordBoundary(c.input.isBetweenCommands())
	if !c.input.isBetweenCommands() {
		return
	}
	now := l.server.platform.Monotonic()
	backlogAge := now - min(c.arrivals.backlogStart, l.streamStart)
	// The read may have emptied a full receive buffer, behind which the rest of the pipeline waits in the sender.
	wasSenderBlocked := c.library.pipelineLimit != 0 && l.hasBurstSince(in.readTime-nextPartTimeout) &&
		l.boundaryCount < minStreamBoundaryCount
	wasDrained := in.wasDrained && !wasSenderBlocked
	if wasDrained {
		l.restartArrivals(in.readTime, now)
	}
	if l.isAnsweringExpiredPipeline(now) {
		mayHaveNextPart := l.hasBurstSince(c.arrivals.backlogStart) && l.readCountSinceBurst <= maxBurstTailReadCount
		l.isCaughtUp = !c.input.probeInput() && (!mayHaveNextPart || !c.input.waitForNextPart(nextPartTimeout))
	} else {
		wasDrainedRecently := wasDrained && now-in.readTime < firstPollInterval
		l.isCaughtUp = wasDrainedRecently || !c.input.probeInput()
	}
	if l.isCaughtUp {
		c.drain.recordBacklogEnd(backlogAge)
	}
}

// restartArrivals records that the next commands arrived at arrivalTime or later. go-redis starts no pipeline while a
// byte is withheld, so its backlog then keeps its start, although the input has paused. So does an expired one.
func (l *backlog) restartArrivals(arrivalTime, now time.Duration) {
	c := l.connection
	backlogStart := c.arrivals.backlogStart
	isSamePipeline := c.library.resendsByFirstReply && c.writer.isLineFeedWithheld || l.isAnsweringExpiredPipeline(now)
	c.arrivals.restart(arrivalTime, now)
	if isSamePipeline {
		c.arrivals.backlogStart = backlogStart
	}
}

// isAnsweringExpiredPipeline reports whether a backlog has reached its pipelineLimit at now, and has unwritten replies.
// Refusals are so fast that they empty the socket within a pipeline, so further input counts as its rest. A newer
// backlog must restart, because go-redis in full-duplex mode always sends before it has all replies.
func (l *backlog) isAnsweringExpiredPipeline(now time.Duration) bool {
	c := l.connection
	timeout := l.server.config.Timeout
	deadline := c.arrivals.limitDeadline(math.MaxInt64, timeout)
	if now-maxPipelineLimit >= deadline { // A pipeline's client has timed out by now, so this is a full-duplex stream.
		return false
	}
	hasUnwrittenReplies := len(c.pipeline.queue) > 0 || !c.output.isEmpty()
	return hasUnwrittenReplies && now > min(l.server.getStartLimit(deadline), c.arrivals.getExpiryTime(timeout))
}

// getDeadline returns the deadline of the commands that the connection parses at now.
func (l *backlog) getDeadline(now time.Duration) time.Duration {
	deadline := l.getBacklogDeadline(now)
	if l.isShortPipeline {
		return min(deadline, l.connection.input.readTime+l.server.config.Timeout)
	}
	return deadline
}

// getBacklogDeadline returns now plus the timeout that stalls have left. Waits for memory use it in a short
// pipeline too, because they may have had to wait until the client read the earlier replies.
func (l *backlog) getBacklogDeadline(now time.Duration) time.Duration {
	return min(l.connection.arrivals.getDeadline(now, l.server.config.Timeout), l.getMaxDeadline())
}

// getMaxDeadline returns the time at which the connection's backlog expires even on a healthy cluster.
func (l *backlog) getMaxDeadline() time.Duration {
	c := l.connection
	s := l.server
	if c.abort.isStarted() {
		return c.arrivals.backlogStart
	}
	deadline := c.arrivals.limitDeadline(math.MaxInt64, s.config.Timeout)
	if limit := c.library.silenceLimit; limit != 0 && s.config.Timeout <= maxPipelineLimit {
		deadline = min(deadline, max(l.getSilenceStart()+limit, l.getEarliestExpiry()))
	}
	if s.draining.Load() {
		runLimit := time.Duration(s.drainStart.Load()) + drainRunTimeout
		return min(deadline, max(runLimit, c.arrivals.restartTime+s.config.Timeout))
	}
	return deadline
}

// getSilenceStart returns the earliest time at which the client can have begun to wait for its next reply.
func (l *backlog) getSilenceStart() time.Duration {
	c := l.connection
	return max(c.arrivals.backlogStart, time.Duration(max(c.writer.writeTime.Load(), c.rawSocket.writeEndTime.Load())))
}

// getEarliestExpiry returns the time up to which the client's timeout ends no command. Unless that timeout covers the
// whole pipeline, it does not run while a large command arrives.
func (l *backlog) getEarliestExpiry() time.Duration {
	c := l.connection
	if c.library.pipelineLimit == 0 {
		return c.input.readTime + l.server.config.Timeout
	}
	return c.arrivals.backlogStart + l.server.config.Timeout
}

// getRepeatDeadline returns the deadline of a command that is submitted again at now, with memory for its values.
func (l *backlog) getRepeatDeadline(now, remainingTimeout time.Duration) time.Duration {
	deadline := l.connection.arrivals.getStartedDeadline(now, l.server.config.Timeout)
	return min(deadline, l.getMaxDeadline(), now+remainingTimeout)
}
