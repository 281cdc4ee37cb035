package gateway

import (
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

// A shutdown closes a connection only between two pipelines, and outside WATCH and MULTI. Otherwise its client would
// resend commands that have applied, or send EXEC on a new connection without the conditions.
//
// The protocol does not mark the end of a pipeline. So the gateway withholds the last byte of its replies, which keeps
// the client from starting the next pipeline, until the input pauses. If the pipeline has no write, it then closes.
// Otherwise it releases the byte. Input that follows at once, twice in a row, is from a client that was waiting for it,
// and so begins a pipeline. Other input may continue one, and runs. A pause within a pipeline can imitate the second
// time, so go-redis gets errorShutdown instead of that close.
const (
	// lineFeedDelay is the pause that ends a pipeline without a write, and maxPipelinePause one with a write.
	lineFeedDelay    = 750 * time.Millisecond
	maxPipelinePause = 6 * time.Second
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

// drainState is what a connection has observed during a shutdown.
type drainState struct {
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
func (s *Server) getPipelinePause() time.Duration { return min(lineFeedDelay, s.config.Timeout/2) }

// mustWithholdLineFeed reports whether the last byte of the output waits for the next write or the close.
func (c *connection) mustWithholdLineFeed() bool {
	if !c.server.draining.Load() || c.isPreparingScripts && !c.isPastReadLimit() {
		return false
	}
	return !c.isMultiplexed && !c.multi.isActive() && !c.drain.isRefusing
}

// holdsWriteTransaction reports whether a close could make the client commit a write without its conditions.
func (c *connection) holdsWriteTransaction() bool {
	return c.multi.isActive() && c.role >= transport.RoleWrite
}

// isPastReadLimit reports whether a shutdown has waited long enough for a pause of the input.
func (c *connection) isPastReadLimit() bool {
	s := c.server
	readTimeout := drainReadTimeout
	if c.hasPipelineWrite && !c.isMultiplexed { // The rest of the pipeline may wait for a command's whole timeout.
		readTimeout += max(s.config.Timeout-drainRunTimeout, 0)
	}
	limit := max(time.Duration(s.drainStart.Load())+readTimeout, c.drain.readLimit)
	return s.draining.Load() && s.platform.Monotonic() >= limit
}

// mustReadWholePipeline reports whether only silence counts towards drainReadTimeout. The input ends by itself, and may
// only have waited for the gateway.
func (c *connection) mustReadWholePipeline() bool { return c.waitsForReplies && c.hasPipelineWrite }

// hasStoppedSending reports whether no input has arrived for drainReadTimeout before now.
func (c *connection) hasStoppedSending(now time.Duration) bool {
	return now-c.rawSocket.readTime >= drainReadTimeout && len(c.input.overflow) == 0 && !c.probeInput()
}

// isDrained reports whether a shutdown closes the connection now.
func (c *connection) isDrained() bool {
	s := c.server
	if !s.draining.Load() || c.holdsWriteTransaction() {
		return false
	}
	now := s.platform.Monotonic()
	if c.input.readTime == 0 || c.isPastReadLimit() && (!c.mustReadWholePipeline() || c.hasStoppedSending(now)) {
		return true
	}
	pause := s.getPipelinePause()
	if (c.hasPipelineWrite || c.isPreparingScripts) && now < time.Duration(s.drainStart.Load())+maxPipelinePause {
		pause = maxPipelinePause
	}
	hasPipelineEnded := c.isMultiplexed || now-c.rawSocket.readTime >= pause
	return hasPipelineEnded && !c.multi.isActive() && c.isBetweenCommands() && !c.probeInput()
}

// recordInputPause runs while a connection that is not drained waits for input. Its output must be empty.
func (c *connection) recordInputPause() {
	s := c.server
	d := &c.drain
	if !s.draining.Load() {
		return
	}
	if c.isPastReadLimit() && !d.hasWarned {
		d.hasWarned = true
		s.config.Logger.Warn("the shutdown waits for a connection within WATCH or MULTI; a second signal ends it",
			"peer", c.socket.RemoteAddr().String())
	}
	// The pause grows from release to release, so that a client's regular pauses cannot match each.
	pause := s.getPipelinePause() + s.getPipelinePause()/3*time.Duration(d.promptInputCount)
	if !c.isBetweenCommands() || len(c.queue) > 0 || s.platform.Monotonic()-c.rawSocket.readTime < pause {
		return
	}
	if c.probeInput() { // After a stall of the gateway, a read times out although input is waiting.
		return
	}
	d.isPaused = true
	if c.output.isLineFeedWithheld {
		d.releaseTime = s.platform.Monotonic()
		c.writeChunks()
	}
}

// recordInput reports whether a shutdown closes the connection instead of running the input that has just arrived.
func (c *connection) recordInput() (isRefused bool) {
	d := &c.drain
	if !d.isPaused {
		return false
	}
	now := c.server.platform.Monotonic()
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
	d.isRefusing = c.resendsByFirstReply
	return !d.isRefusing
}

// recordBacklogEnd runs before the last replies of a backlog that has lasted for backlogAge. If their withheld byte
// could exceed the timeout of go-redis, a shutdown refuses the following commands instead.
func (c *connection) recordBacklogEnd(backlogAge time.Duration) {
	maxAge := c.arrivals.getMaxPipelineTime() - lineFeedDelay
	if backlogAge < maxAge || !c.resendsByFirstReply || !c.mustWithholdLineFeed() {
		return
	}
	// backlogAge may include earlier pipelines, and the rest of a short one may be in transit.
	if c.server.platform.Monotonic()-c.arrivals.backlogStart < maxAge && c.waitForNextPart() {
		c.input.isCaughtUp = false
		return
	}
	c.drain.isRefusing = true
}

// getDeadline returns the deadline of the commands that the connection parses at now.
func (c *connection) getDeadline(now time.Duration) time.Duration {
	deadline := c.getBacklogDeadline(now)
	if c.input.isShortPipeline {
		return min(deadline, c.input.readTime+c.server.config.Timeout)
	}
	return deadline
}

// getBacklogDeadline returns now plus the timeout that stalls have left. Waits for memory use it in a short
// pipeline too, because they may have had to wait until the client read the earlier replies.
func (c *connection) getBacklogDeadline(now time.Duration) time.Duration {
	return min(c.arrivals.getDeadline(now, c.server.config.Timeout), c.getMaxDeadline())
}

// getMaxDeadline returns the time at which the connection's backlog expires even on a healthy cluster.
func (c *connection) getMaxDeadline() time.Duration {
	s := c.server
	deadline := c.arrivals.limitDeadline(math.MaxInt64, s.config.Timeout)
	if s.draining.Load() {
		runLimit := time.Duration(s.drainStart.Load()) + drainRunTimeout
		return min(deadline, max(runLimit, c.arrivals.restartTime+s.config.Timeout))
	}
	return deadline
}
