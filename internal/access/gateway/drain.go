package gateway

import (
	"time"
)

// A shutdown closes a connection only between two pipelines, and outside WATCH and MULTI. Otherwise its client would
// resend commands that have applied, or send EXEC on a new connection without the conditions.
//
// The protocol does not mark the end of a pipeline. So the gateway withholds the last byte of its replies, which keeps
// the client from starting the next pipeline, until the input pauses. If the pipeline has no write, it then closes.
// Otherwise it releases the byte. Input that follows at once, twice in a row, is from a client that was waiting for it,
// and so begins a pipeline. Other input may continue one, and runs. A pause within a pipeline can imitate the second
// time, so go-redis gets errorShutdown instead of that close. A close that may cut a pipeline with a write is an
// [abort], if the library allows that.
const (
	// lineFeedDelay is the pause that ends a pipeline without a write, and maxPipelinePause one with a write.
	lineFeedDelay    = 750 * time.Millisecond
	maxPipelinePause = 6 * time.Second
	// A client that may have a short timeout must not resend while its byte is withheld. These replace lineFeedDelay
	// after a long and after a short pipeline, which is almost always a whole one.
	unknownLineFeedDelay = 500 * time.Millisecond
	shortLineFeedDelay   = 100 * time.Millisecond
	// promptInputDelay is the time after a release within which input counts as following at once.
	promptInputDelay    = 100 * time.Millisecond
	maxPromptInputCount = 2

	// From the start of a shutdown, a backlog runs for drainRunTimeout and then expires, so that it is answered in
	// time. Input without a pause is read for drainReadTimeout. From then on, a write may block for drainWriteTimeout.
	drainRunTimeout   = 4 * time.Second
	drainReadTimeout  = 7 * time.Second
	drainWriteTimeout = 2 * time.Second
)

// errorShutdown makes go-redis close the connection and resend its pipeline, but only as the pipeline's first reply.
const errorShutdown = "READONLY not applied: the gateway is shutting down"

// drain decides when a shutdown closes a connection.
type drain struct {
	server     *Server
	connection *connection
	// releaseTime is when the withheld byte was released, or 0 if input has followed.
	releaseTime time.Duration
	// promptInputCount counts the releases in a row that input has followed at once.
	promptInputCount int
	// isPaused is set while the input pauses between commands. readLimit is drainReadTimeout after the last pause.
	isPaused  bool
	readLimit time.Duration
	hasWarned bool
	// isRefusing is set once all further commands get errorShutdown.
	isRefusing bool
}

// getPipelinePause returns how long the last byte is withheld after the last input.
func (d *drain) getPipelinePause() time.Duration {
	c := d.connection
	pause := lineFeedDelay
	switch {
	case !c.library.mayHaveShortTimeout:
	case d.mayHaveNextPart():
		pause = unknownLineFeedDelay
	default:
		pause = shortLineFeedDelay
	}
	return min(pause, d.server.config.Timeout/2)
}

// mayHaveNextPart reports whether the last input looks like a full write buffer of a library.
func (d *drain) mayHaveNextPart() bool {
	backlog := &d.connection.backlog
	return backlog.parsedBytes >= defaultBufferSize && !backlog.isShortPipeline
}

// mustAbort reports whether a close now could make the client repeat a write, which abortLine prevents. If the pipeline
// has ended after all, the library finds unread data and drops the connection. Only redis-py with RESP3 would instead
// fail its next call.
func (d *drain) mustAbort() bool {
	c := d.connection
	if !d.server.draining.Load() || !c.hasPipelineWrite || !c.library.stopsAtAbort || d.isRefusing {
		return false
	}
	dropsConnection := !c.library.waitsForReplies || !c.output.IsRESP3
	return !c.input.isBetweenCommands() || c.input.probeInput() || (d.mayHaveNextPart() && dropsConnection)
}

// mustWithholdLineFeed reports whether the last byte of the output waits for the next write or the close.
func (d *drain) mustWithholdLineFeed() bool {
	c := d.connection
	if !d.server.draining.Load() || c.isPreparingScripts && !d.isPastReadLimit() {
		return false
	}
	return !c.library.isMultiplexed && !c.multi.isActive() && !d.isRefusing
}

// isPastReadLimit reports whether a shutdown has waited long enough for a pause of the input.
func (d *drain) isPastReadLimit() bool {
	c := d.connection
	s := d.server
	readTimeout := drainReadTimeout
	// The rest of the pipeline may wait for a command's whole timeout.
	if c.hasPipelineWrite && !c.library.isMultiplexed {
		readTimeout += max(s.config.Timeout-drainRunTimeout, 0)
	}
	limit := max(time.Duration(s.drainStart.Load())+readTimeout, d.readLimit)
	return s.draining.Load() && s.platform.Monotonic() >= limit
}

// mustReadWholePipeline reports whether only silence counts towards drainReadTimeout. The input ends by itself, and may
// only have waited for the gateway.
func (d *drain) mustReadWholePipeline() bool {
	return d.connection.library.waitsForReplies && d.connection.hasPipelineWrite
}

// hasStoppedSending reports whether no input has arrived for drainReadTimeout before now.
func (d *drain) hasStoppedSending(now time.Duration) bool {
	c := d.connection
	return now-c.rawSocket.readTime >= drainReadTimeout && len(c.input.overflow) == 0 && !c.input.probeInput()
}

// isDrained reports whether a shutdown closes the connection now.
func (d *drain) isDrained() bool {
	c := d.connection
	s := d.server
	if !s.draining.Load() || c.holdsWriteTransaction() {
		return false
	}
	now := s.platform.Monotonic()
	if c.input.readTime == 0 || d.isPastReadLimit() && (!d.mustReadWholePipeline() || d.hasStoppedSending(now)) {
		return true
	}
	pause := d.getPipelinePause()
	if (c.hasPipelineWrite || c.isPreparingScripts) && now < time.Duration(s.drainStart.Load())+maxPipelinePause {
		pause = maxPipelinePause
	}
	hasPipelineEnded := c.library.isMultiplexed || now-c.rawSocket.readTime >= pause
	return hasPipelineEnded && !c.multi.isActive() && c.input.isBetweenCommands() && !c.input.probeInput()
}

// recordInputPause runs while a connection that is not drained waits for input. Its output must be empty.
func (d *drain) recordInputPause() {
	c := d.connection
	s := d.server
	if !s.draining.Load() {
		return
	}
	if d.isPastReadLimit() && !d.hasWarned {
		d.hasWarned = true
		s.config.Logger.Warn("the shutdown waits for a connection within WATCH or MULTI; a second signal ends it",
			"peer", c.socket.RemoteAddr().String())
	}
	// The pause grows from release to release, so that a client's regular pauses cannot match each.
	pause := d.getPipelinePause() + min(2*promptInputDelay, s.config.Timeout/6)*time.Duration(d.promptInputCount)
	if !c.input.isBetweenCommands() || len(c.pipeline.queue) > 0 || s.platform.Monotonic()-c.rawSocket.readTime < pause {
		return
	}
	if c.input.probeInput() { // After a stall of the gateway, a read times out although input is waiting.
		return
	}
	if d.promptInputCount == maxPromptInputCount-1 && !c.library.resendsByFirstReply && d.mustAbort() {
		c.abort.start()
		return
	}
	d.isPaused = true
	if c.writer.isLineFeedWithheld {
		d.releaseTime = s.platform.Monotonic()
		c.writer.writeChunks()
	}
}

// recordInput reports whether a shutdown closes the connection instead of running the input that has just arrived.
func (d *drain) recordInput() (isRefused bool) {
	if !d.isPaused {
		return false
	}
	now := d.server.platform.Monotonic()
	if d.releaseTime != 0 && now-d.releaseTime < promptInputDelay {
		d.promptInputCount++
	} else {
		d.promptInputCount = 0
	}
	d.isPaused = false
	d.releaseTime = 0
	d.readLimit = now + drainReadTimeout
	if d.promptInputCount < maxPromptInputCount {
		return false
	}
	d.isRefusing = d.connection.library.resendsByFirstReply
	return !d.isRefusing
}

// recordBacklogEnd runs before the last replies of a backlog that has lasted for backlogAge. If their withheld byte
// could exceed the timeout of go-redis, a shutdown refuses the following commands instead.
func (d *drain) recordBacklogEnd(backlogAge time.Duration) {
	c := d.connection
	maxAge := c.library.pipelineLimit - lineFeedDelay
	if backlogAge < maxAge || !c.library.resendsByFirstReply || !d.mustWithholdLineFeed() {
		return
	}
	// backlogAge may include earlier pipelines, and the rest of a short one may be in transit.
	if d.server.platform.Monotonic()-c.arrivals.backlogStart < maxAge && c.input.waitForNextPart(nextPartTimeout) {
		c.backlog.isCaughtUp = false
		return
	}
	d.isRefusing = true
}

// getLingerTime returns how long to wait for the client's close. Input on a closed socket causes a reset, with which a
// client loses the replies that it has not read, and then resends their commands.
func (d *drain) getLingerTime() time.Duration {
	c := d.connection
	replyAge := c.writer.getReplyAge()
	switch isDraining := d.server.draining.Load(); {
	case isDraining && c.library.isMultiplexed:
		return max(multiplexedLingerTimeout-replyAge, lingerTimeout)
	case isDraining && c.hasPipelineWrite:
		lingerTime := maxPipelinePause - replyAge
		if !d.isPastReadLimit() { // The client has paused, and so has probably read its replies.
			drainTime := d.server.platform.Monotonic() - time.Duration(d.server.drainStart.Load())
			lingerTime = min(lingerTime, drainReadTimeout+drainWriteTimeout-drainTime)
		}
		return max(lingerTime, lingerTimeout)
	default:
		return lingerTimeout
	}
}
