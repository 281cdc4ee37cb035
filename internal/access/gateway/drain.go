package gateway

import (
	"math"
	"time"
)

// A shutdown closes a connection only between two pipelines, and outside WATCH and MULTI. Otherwise its client would
// resend commands that have applied, or send EXEC on a new connection without the conditions.
//
// The protocol does not mark the end of a pipeline. So the gateway withholds the last byte of its replies, which
// keeps the client from starting the next pipeline, and takes a pause of the input for the end of this one.
const (
	maxPipelinePause = 750 * time.Millisecond

	// From the start of a shutdown, a backlog runs for drainRunTimeout and then expires, so that it is answered in
	// time. Input is read until drainReadTimeout, and replies are written until drainTimeout.
	drainRunTimeout  = 4 * time.Second
	drainReadTimeout = 7 * time.Second
	drainTimeout     = 9 * time.Second
)

// getPipelinePause returns the pause of the input that ends a pipeline.
func (s *Server) getPipelinePause() time.Duration { return min(maxPipelinePause, s.config.Timeout/2) }

// mustWithholdLineFeed reports whether the last byte of the output waits for the next write or the close.
func (c *connection) mustWithholdLineFeed() bool {
	return c.server.draining.Load() && !c.isMultiplexed && !c.multi.isActive()
}

// isDrained reports whether a shutdown closes the connection now.
func (c *connection) isDrained() bool {
	s := c.server
	if !s.draining.Load() {
		return false
	}
	now := s.platform.Monotonic()
	if c.input.readTime == 0 || now >= time.Duration(s.drainStart.Load())+drainReadTimeout {
		return true
	}
	hasPipelineEnded := c.isMultiplexed || now-c.rawSocket.readTime >= s.getPipelinePause()
	return hasPipelineEnded && !c.multi.isActive() && c.isBetweenCommands() && !c.probeInput()
}

// getDeadline returns the deadline of the commands that the connection parses at now.
func (c *connection) getDeadline(now time.Duration) time.Duration {
	return min(c.arrivals.getDeadline(now, c.server.config.Timeout), c.getMaxDeadline())
}

// getMaxDeadline returns the time at which the connection's backlog expires even on a healthy cluster.
func (c *connection) getMaxDeadline() time.Duration {
	s := c.server
	deadline := c.arrivals.limitDeadline(math.MaxInt64, s.config.Timeout)
	if s.draining.Load() {
		runLimit := time.Duration(s.drainStart.Load()) + drainRunTimeout
		return min(deadline, max(runLimit, c.arrivals.backlogStart+s.config.Timeout))
	}
	return deadline
}
