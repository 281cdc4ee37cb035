package gateway

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/connlimit"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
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

// connection is one client. Its fields belong to its goroutine unless they are atomic or channels.
type connection struct {
	server *Server
	engine *dispatch.Engine
	// readerCaller replaces caller for the read role; see getCaller.
	caller, readerCaller *dispatch.Caller
	// coordinator runs transactions on engine.
	coordinator *coordinator.Coordinator
	// socket is rawSocket, or TLS on top of it.
	socket    net.Conn
	rawSocket *rawSocket
	id        int64

	parser   resp.Parser
	input    input
	arrivals arrivalClock
	output   output
	drain    drainState

	// batch collects commands. queue has the submitted batches whose replies are not in the output.
	batch, spareBatch *batch
	queue             []*batch
	// running has the batches of queue that may be unfinished, and are not known to be stalled.
	running []*batch
	// These are sums over the batches.
	queuedBytes, queuedPayloadSize int
	valueBytes                     atomic.Int64
	// busyKeys has the last operation on each key that was unfinished when its batch stalled, by key hash.
	busyKeys map[uint64]busyKey
	// lookupsByKey likewise has all lookups of idempotency records, oldest first.
	lookupsByKey map[uint64][]busyKey
	valueLimit   int
	// largestValueSize is that of the last batch that returned values.
	largestValueSize int
	chain            []wire.Operation
	// progress is signalled when a batch finishes.
	progress chan struct{}
	timer    *time.Timer
	// isReadInterruptible is set while a finished batch must end a blocked read.
	isReadInterruptible atomic.Bool
	slot                *connlimit.Slot
	// chargedBytes is what the budget counts for the connection's buffers.
	chargedBytes int

	// role is 0 until the client has authenticated.
	role                transport.Role
	authenticationLimit time.Time
	failedLoginCount    int
	name                string
	multi               multiState
	scope               scope
	// isLibraryDecided is set once the client has named its library or ended its handshake.
	isLibraryDecided bool
	// isMultiplexed is set for a client library that sends without waiting, and resends no answered command.
	isMultiplexed bool
	// raisesErrors is set for a client library whose application cannot overlook the error reply of a WATCH.
	raisesErrors bool
	// waitsForReplies is set for a client library that starts no pipeline before it has all replies, and has no timeout.
	waitsForReplies bool
	// isPreparingScripts is set if the last command of such a client was SCRIPT. Its next pipeline relies on this
	// gateway's cache.
	isPreparingScripts bool
	// resendsByFirstReply is set for a client library that errorShutdown applies to.
	resendsByFirstReply bool
	// hasPipelineWrite is set if the current pipeline has a write, which the client would resend after a close.
	hasPipelineWrite bool
	// closeReason, once set, ends the connection after the pending replies.
	closeReason string
	// isBroken is set once a write has failed.
	isBroken bool
}

func newConnection(s *Server, socket net.Conn, slot *connlimit.Slot, id int64) *connection {
	backendIndex := id % int64(len(s.backends))
	engine := s.backends[backendIndex].Engine
	raw := &rawSocket{Conn: socket, clock: s.platform}
	c := &connection{
		server: s, engine: engine, caller: engine.NewCaller(nil), coordinator: s.coordinators[backendIndex],
		readerCaller: engine.NewReadRoleCaller(), socket: raw, rawSocket: raw, id: id,
		role: transport.RoleAdmin, valueLimit: initialValueLimit, slot: slot,
		input:    input{buffer: make([]byte, 0, initialInputSize), isCaughtUp: true},
		progress: make(chan struct{}, 1), timer: time.NewTimer(time.Hour),
	}
	c.timer.Stop()
	c.scope = scope{server: s, connection: c}
	c.output.metrics = s.metrics
	c.batch = newBatch(c)
	if s.tlsConfig != nil {
		c.socket = tls.Server(raw, s.tlsConfig)
		requireAuthentication(c)
		_ = socket.SetWriteDeadline(c.authenticationLimit) // It bounds the handshake.
	}
	return c
}

func (c *connection) getCaller(role transport.Role) *dispatch.Caller {
	if role < transport.RoleWrite {
		return c.readerCaller
	}
	return c.caller
}

func (c *connection) serve() {
	c.server.budget.Add(connectionBytes)
	for c.closeReason == "" && !c.isBroken && c.readInput() {
		c.runCommands()
		c.runBatch()
		c.collectReplies()
		c.checkBacklog()
		c.writeOutput()
		c.permitEviction()
	}
	c.finishBatches()
	c.writeOutput()
	if c.output.isLineFeedWithheld {
		c.writeChunks()
	}
	c.server.budget.Add(-connectionBytes - c.chargedBytes)
	if c.closeReason != "" {
		c.server.metrics.disconnects.WithLabelValues(c.closeReason).Inc()
	}
	c.closeSocket()
}

// permitEviction marks the connection as idle, if its client would lose nothing by a close.
func (c *connection) permitEviction() {
	if len(c.queue) == 0 && c.canInterruptPipeline() && (c.isBetweenCommands() || c.role == 0) {
		c.slot.MarkIdle()
	}
}

// runCommands handles the complete commands in the input.
func (c *connection) runCommands() {
	commandCount := 0
	for c.closeReason == "" && !c.isBroken {
		commandCount += c.replySkippedCommands()
		rest := c.input.getRest()
		arguments, size, err := c.parser.Parse(rest)
		isDiscarded := c.parser.IsDiscarding() || err != nil && size > 0
		if c.role == 0 && (isDiscarded || err == nil && size == 0 && len(rest) > maxUnauthenticated) {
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
		c.input.commandStart = 0
		if err != nil {
			commandCount++
			arguments = c.parser.TakeDiscardedArguments()
			c.storeScriptSource(arguments, c.multi.isOpen)
			c.multi.recordDiscarded(getName(arguments[0]))
			c.scope.replyNotApplied(err)
		} else if len(arguments) > 0 {
			commandCount++
			runCommand(c, arguments)
		}
		if len(c.batch.literals.Buffer) >= outputFlushSize {
			c.runBatch()
		}
	}
	c.server.metrics.commands.Add(float64(commandCount))
}

// settleMemory makes the budget count the connection's buffers as they are now.
func (c *connection) settleMemory() {
	size := c.input.getRetainedBytes() + c.parser.GetRetainedBytes() + c.output.getRetainedBytes()
	size += cap(c.chain)*int(unsafe.Sizeof(wire.Operation{})) + c.batch.getRetainedBytes() + c.multi.size
	if c.spareBatch != nil {
		size += c.spareBatch.getRetainedBytes()
	}
	size = max(size+c.queuedBytes-includedBufferBytes, 0)
	c.server.budget.Add(size - c.chargedBytes)
	c.chargedBytes = size
}

// releaseBuffers frees what the connection keeps for its next commands. The batch and the output must
// be empty.
func (c *connection) releaseBuffers() {
	c.batch = newBatch(c)
	c.spareBatch = nil
	c.chain = nil
	c.valueLimit = min(c.valueLimit, initialValueLimit)
	c.output.Buffer = nil
	if len(c.input.overflow) == 0 {
		c.input.overflow = nil
	}
	if c.parser.IsBetweenCommands() {
		c.parser = resp.Parser{}
	}
	switch restSize, capacity := len(c.input.getRest()), cap(c.input.buffer); {
	case restSize < initialInputSize:
		c.input.resize(initialInputSize)
	case restSize < capacity/4 && c.parser.GetRequiredSize() < capacity/2:
		c.input.resize(2 * restSize)
	}
	c.settleMemory()
}

// waitForMemory reserves size bytes within level, and reports whether it could before the deadline of
// the commands that are waiting.
func (c *connection) waitForMemory(size int, level budget.Level) bool {
	clock := c.server.platform
	deadline := c.getBacklogDeadline(clock.Monotonic())
	for !c.server.budget.Reserve(size, level) {
		if c.isBroken || clock.Monotonic() >= deadline {
			return false
		}
		time.Sleep(pollInterval)
		c.arrivals.advance(clock.Monotonic(), true)
	}
	return true
}
