package gateway

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/connlimit"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
)

const (
	// connectionBytes is what the budget counts for a connection's goroutine and TLS state, and for
	// includedBufferBytes of buffers.
	connectionBytes     = 16 << 10
	includedBufferBytes = 6 << 10

	// Before AUTH, a connection gets this much time and this much input per command.
	authenticationTimeout = time.Minute
	maxUnauthenticated    = 16 << 10

	// lingerTimeout is how long input is discarded before a close, so that no reset overtakes the replies.
	lingerTimeout = 250 * time.Millisecond
	// multiplexedLingerTimeout replaces it in a shutdown. Such a client closes as soon as its event loop runs.
	multiplexedLingerTimeout = 30 * time.Second
)

// connection is one client: its identity, and the parts that serve it. The fields of all of them belong to its
// goroutine unless they are atomic or channels.
type connection struct {
	server *Server
	engine *dispatch.Engine
	// caller belongs to the current login.
	caller *dispatch.Caller
	// coordinator runs transactions on engine.
	coordinator *coordinator.Coordinator
	// socket is rawSocket, or TLS on top of it.
	socket    net.Conn
	rawSocket rawSocket
	loneGets  loneGets
	id        int64
	slot      *connlimit.Slot
	// chargedBytes is what the budget counts for the connection's buffers.
	chargedBytes int
	// hasDeparted is set once the client has closed the connection, or only its own direction.
	hasDeparted atomic.Bool
	// isRevoked is set once the connection's credential has become invalid.
	isRevoked atomic.Bool

	input    input
	backlog  backlog
	arrivals arrivalClock
	pipeline pipeline
	output   output
	writer   replyWriter
	drain    drain
	abort    abort
	calls    callCounter

	subscriber subscriber

	// login is nil, and role 0, until the client has authenticated. setLogin changes both.
	login               *users.Login
	role                transport.Role
	authenticationLimit time.Time
	failedLoginCount    int
	name                string
	library             library
	multi               multiState
	scope               scope
	// isPreparingScripts is set if the last command was a SCRIPT on which the client's next pipeline relies.
	isPreparingScripts bool
	// hasLostScript is set once the source of an EVAL was discarded; see errLostScript.
	hasLostScript bool
	// hasPipelineWrite is set if the current pipeline has a write, which the client would resend after a close.
	hasPipelineWrite bool
	// closeReason, once set, ends the connection after the pending replies.
	closeReason string
}

func newConnection(s *Server, socket net.Conn, slot *connlimit.Slot, id int64) *connection {
	backendIndex := id % int64(len(s.backends))
	engine := s.backends[backendIndex].Engine
	stats := &s.stats[id%statsShardCount]
	stats.connectionCount.Add(1)
	c := &connection{
		server:      s,
		engine:      engine,
		caller:      engine.NewCaller(nil),
		coordinator: s.coordinators[backendIndex],
		rawSocket:   rawSocket{clock: s.platform, stats: stats},
		id:          id,
		slot:        slot,
	}
	c.rawSocket.initialize(socket)
	c.socket = &c.rawSocket
	c.input = input{server: s, connection: c, buffer: make([]byte, 0, initialInputSize)}
	c.backlog = backlog{server: s, connection: c, isCaughtUp: true}
	c.library.clientProfile = unknownClient
	c.arrivals.client = &c.library.clientProfile
	c.pipeline.initialize(c)
	c.loneGets.initialize(c, s.replyExecutors[backendIndex])
	c.calls.stats = stats
	c.output.metrics = s.metrics
	c.writer = replyWriter{server: s, connection: c, flushSize: outputFlushSize}
	c.drain = drain{server: s, connection: c}
	c.abort = abort{server: s, connection: c}
	c.subscriber.connection = c
	c.scope = scope{server: s, connection: c}
	if s.tlsConfig != nil {
		c.socket = tls.Server(&c.rawSocket, s.tlsConfig)
		requireAuthentication(c)
		_ = socket.SetWriteDeadline(c.authenticationLimit) // It bounds the handshake.
	} else {
		c.setLogin(users.GetRoleLogin(transport.RoleAdmin))
	}
	return c
}

func (c *connection) serve() {
	c.server.budget.Add(connectionBytes)
	for c.canRunCommands() && c.input.readInput() {
		c.runCommands()
		c.pipeline.runBatch()
		if c.input.wasDrained && c.input.isBetweenCommands() {
			c.pipeline.combining = combiningState{}
		}
		c.pipeline.collectReplies()
		c.pipeline.collectEarlyReplies()
		c.backlog.checkBacklog()
		c.output.flushLookups(c.calls.stats)
		c.writer.writeBetweenReads()
		c.subscriber.writePushes()
		c.permitEviction()
	}
	if c.writer.isBroken {
		c.markDeparted()
	}
	c.pipeline.finishBatches()
	c.subscriber.endSubscriptions()
	c.writer.writeOutput()
	if c.writer.isLineFeedWithheld {
		c.writer.writeChunks()
	}
	c.login.Release()
	c.server.budget.Add(-connectionBytes - c.chargedBytes)
	if c.abort.isStarted() {
		c.closeReason = reasonAborted
		c.input.overflow = nil // The wait for the client's close is outside the budget.
	}
	if c.closeReason != "" {
		c.server.metrics.disconnects.WithLabelValues(c.closeReason).Inc()
	}
	c.closeSocket()
}

// canRunCommands reports whether the connection starts another command.
func (c *connection) canRunCommands() bool {
	isPastCloseLimit := c.writer.hasDeferredFailure && c.backlog.parsedBytes >= maxClosedBacklogSize
	return c.closeReason == "" && !c.writer.isBroken && !isPastCloseLimit && !c.isRevoked.Load() &&
		!c.subscriber.isClosed.Load() && !c.abort.isStarted()
}

// permitEviction marks the connection as idle, if its client would lose nothing by a close.
func (c *connection) permitEviction() {
	if c.subscriber.isSubscribed() {
		return
	}
	if len(c.pipeline.queue) == 0 && c.canInterruptPipeline() && (c.input.isBetweenCommands() || c.role == 0) {
		c.slot.MarkIdle()
	}
}

// runCommands handles the complete commands in the input.
func (c *connection) runCommands() {
	commandCount := 0
	c.pipeline.recordDelay(c.input.readTime)
	for c.canRunCommands() {
		commandCount += c.input.replySkippedCommands()
		rest := c.input.getRest()
		arguments, size, err := c.input.parser.Parse(rest)
		isDiscarded := c.input.parser.IsDiscarding() || (err != nil && size > 0)
		if isDiscarded {
			c.storeDiscardedSource(c.multi.isOpen)
		}
		isTooLong := err == nil && size == 0 && len(rest) > maxUnauthenticated
		if c.role == 0 && (isDiscarded || isTooLong) {
			size = 0
			err = resp.ProtocolError("unauthenticated bulk length")
		}
		if size == 0 {
			if err != nil {
				c.replyError("ERR " + err.Error())
				c.closeReason = reasonProtocolError
			}
			break
		}
		c.input.offset += size
		c.backlog.parsedBytes += size
		c.subscriber.advanceRun(size)
		c.input.commandStart = 0
		if err != nil {
			commandCount++
			c.multi.recordDiscarded(getName(c.input.parser.GetDiscardedName()))
			c.scope.replyNotApplied(err)
		} else if len(arguments) > 0 {
			commandCount++
			c.library.recordCommand(arguments, rest[0] != '*', c.backlog.parsedBytes-size)
			runCommand(c, arguments)
			c.subscriber.endAfterLoss()
		}
		if size := len(c.pipeline.batch.literals.Buffer); size >= minFlushSize && size >= c.server.getFlushSize() {
			c.pipeline.runBatch()
		}
	}
	c.calls.flushCalls()
	c.server.metrics.commands.Add(float64(commandCount))
}

// getBufferBytes returns the memory of the connection's buffers that connectionBytes does not include.
func (c *connection) getBufferBytes() int {
	size := c.input.getRetainedBytes() + c.output.getRetainedBytes() + c.pipeline.getRetainedBytes() +
		c.multi.getRetainedBytes()
	return max(size-includedBufferBytes, 0)
}

// settleMemory makes the budget count the connection's buffers as they are now.
func (c *connection) settleMemory() {
	size := c.getBufferBytes()
	c.server.budget.Add(size - c.chargedBytes)
	c.chargedBytes = size
	c.writer.flushSize = c.server.getFlushSize()
}

// releaseBuffers frees what the connection keeps for its next commands. The batch and the output must
// be empty.
func (c *connection) releaseBuffers() {
	c.pipeline.releaseBuffers()
	c.output.Buffer = nil
	c.input.releaseBuffers()
	c.settleMemory()
}

// waitForMemory reserves size bytes within level, and reports whether it could before the deadline of
// the commands that are waiting.
func (c *connection) waitForMemory(size int, level budget.Level) bool {
	clock := c.server.platform
	deadline := c.backlog.getBacklogDeadline(clock.Monotonic())
	for !c.server.budget.Reserve(size, level) {
		if c.writer.isBroken || clock.Monotonic() >= deadline {
			return false
		}
		time.Sleep(pollInterval)
		c.arrivals.advance(clock.Monotonic(), true)
	}
	return true
}

// reply returns the writer of replies that depend on no operation.
func (c *connection) reply() *resp.Writer {
	c.pipeline.batch.literals.IsRESP3 = c.output.IsRESP3
	return &c.pipeline.batch.literals
}

func (c *connection) replyError(message string) { c.reply().WriteError(message) }

// hasPipelineEnded reports whether all replies were written so long ago that the client is taken to have them.
func (c *connection) hasPipelineEnded() bool {
	return len(c.pipeline.queue) == 0 && c.writer.getReplyAge() >= maxPipelinePause
}

// canInterruptPipeline reports whether the client could safely resend its current pipeline on a new connection.
func (c *connection) canInterruptPipeline() bool { return !c.hasPipelineWrite && !c.multi.isActive() }

// holdsWriteTransaction reports whether a close could make the client commit a write without its conditions.
func (c *connection) holdsWriteTransaction() bool {
	return c.multi.isActive() && c.role >= transport.RoleWrite
}
