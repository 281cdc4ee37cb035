package gateway

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	// maxReplyDelay is how long finished replies wait for later ones, so that they share a write.
	maxReplyDelay = 10 * time.Millisecond
	// maxClosedBacklogSize is how much of its backlog a client can send before a close without reading. It is what Valkey
	// runs in the two reads before a write fails. More would duplicate more of a pipeline whose client has timed out.
	maxClosedBacklogSize = 40 << 10
)

// attendToClient runs before each wait of a connection whose commands take longer than maxReplyDelay. It writes the
// finished replies, and notices the client's close.
func (c *connection) attendToClient() {
	if c.writer.getReplyAge() >= maxReplyDelay {
		c.pipeline.collectEarlyReplies()
		c.writer.writeEarly()
	}
	mayHaveLeft := c.server.platform.Monotonic()-c.input.readTime >= firstPollInterval
	if mayHaveLeft && !c.hasDeparted.Load() && c.rawSocket.hasPeerClosed() {
		c.markDeparted()
	}
}

// markDeparted lets the connection's commands give way to all others. They still run if the cluster has capacity
// for them, because a client that has closed only its own direction looks the same, and waits for its replies.
func (c *connection) markDeparted() {
	c.hasDeparted.Store(true)
	c.caller.MarkDeparted()
}

// writeEarly writes the output while commands are unfinished. A client may close without reading any reply, so a
// failure does not keep the commands that were read from running. The next write reports it.
func (w *replyWriter) writeEarly() {
	wasBroken := w.isBroken
	w.writeOutput()
	if w.connection.closeReason != reasonStalled {
		w.isBroken = wasBroken
	}
}

// writeBetweenReads writes the output before the next read. The first reads are small, so a failure ends the connection
// only at maxClosedBacklogSize.
func (w *replyWriter) writeBetweenReads() {
	c := w.connection
	wasBroken := w.isBroken
	w.writeOutput()
	hasClientClosed := w.isBroken && !wasBroken && c.closeReason != reasonStalled
	if hasClientClosed && c.role >= transport.RoleWrite && c.backlog.parsedBytes < maxClosedBacklogSize {
		w.isBroken = false
		w.hasDeferredFailure = true
		c.markDeparted()
	}
}
