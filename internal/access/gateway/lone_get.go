package gateway

import (
	"errors"
	"os"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// maxLoneGetSize is below initialInputSize, so a lone GET never fills a read.
const maxLoneGetSize = 512

// loneGets serves the GETs that arrive one at a time on an otherwise idle connection, without ending its wait for
// input. A batch would cost a second wake-up, two timers, a read that finds nothing, and above all the cache misses of
// its state. The reply is written on an executor that many connections share.
//
// It handles only a success with a small value, and a write that does not block. At anything else, also at further
// input, the GET becomes an ordinary batch, and the wait ends.
type loneGets struct {
	connection *connection
	entry      *command
	executor   platform.Executor
	// These are bound once.
	handleReadiness func(descriptor uintptr) (isDone bool)
	handleResult    dispatch.Callback
	flush           func()

	// The argument and the results of readInput.
	buffer []byte
	size   int
	err    error

	// mutex guards these, and during readInput the connection's output and pipeline.
	mutex sync.Mutex
	state loneGetState
	// adopter is the batch that awaits the result, or nil.
	adopter *batch
	key     []byte
	// submitTime is that of the current GET. mayEvict is set if the connection is idle between two.
	submitTime time.Duration
	mayEvict   bool
}

type loneGetState uint8

const (
	acceptsGet loneGetState = iota
	awaitsResult
	hasReply
	// isEnding means that the pipeline or the socket has work for the connection's goroutine.
	isEnding
)

func (g *loneGets) initialize(c *connection, executor platform.Executor) {
	g.connection = c
	g.entry = commands["get"]
	g.executor = executor
	g.handleReadiness = func(uintptr) bool { return g.readAvailable() }
	g.handleResult = g.storeResult
	g.flush = func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.writeReply()
	}
}

// canServe reports whether the connection's next command would start a pipeline, and depend on no earlier one.
func (g *loneGets) canServe() bool {
	c := g.connection
	isIdle := len(c.pipeline.queue) == 0 && c.pipeline.batch.isEmpty() && c.input.isBetweenCommands() &&
		c.backlog.isCaughtUp && c.output.isEmpty() &&
		!c.writer.isLineFeedWithheld && !c.writer.hasDeferredFailure && !c.rawSocket.hasUnsent.Load()
	isPlain := !c.multi.isOpen && !c.subscriber.isSubscribed() && !c.isPreparingScripts && c.library.isDecided
	return isIdle && isPlain && c.role >= transport.RoleRead && c.rawSocket.descriptor != nil
}

// readInput is a blocking read of the connection's socket that returns only the input which it has not served.
//
// It stays within one RawConn.Read, because each new call would discard a pending readiness event.
func (g *loneGets) readInput(buffer []byte) (size int, err error) {
	c := g.connection
	raw := &c.rawSocket
	g.buffer = buffer
	g.mayEvict = c.canInterruptPipeline()
	raw.isNonblocking = true
	raw.keepsUnsent = true
	waitError := raw.descriptor.Read(g.handleReadiness)

	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.writeReply()
	if g.state == awaitsResult {
		g.createBatch()
	}
	g.state = acceptsGet
	g.buffer = nil
	raw.isNonblocking = false
	raw.isKnownEmpty = false
	raw.keepsUnsent = false
	if waitError != nil {
		return 0, waitError
	}
	return g.size, g.err
}

// readAvailable serves the input that has arrived, and reports whether readInput must return.
func (g *loneGets) readAvailable() (isDone bool) {
	c := g.connection
	for c.rawSocket.isKnownEmpty = false; ; c.rawSocket.isKnownEmpty = c.rawSocket.wasEmptied {
		g.size, g.err = c.socket.Read(g.buffer)
		if g.size == 0 {
			return !errors.Is(g.err, os.ErrDeadlineExceeded)
		}
		if g.err != nil || !g.submitGet(g.buffer[:g.size]) {
			return true
		}
	}
}

// submitGet reports whether input is one GET, which it has submitted. Otherwise it has no effect.
func (g *loneGets) submitGet(input []byte) (isSubmitted bool) {
	c := g.connection
	s := c.server
	arguments, isPair := resp.ParsePair(input)
	var name keyword
	if !isPair || len(input) >= maxLoneGetSize || string(name.fold(arguments[0])) != "get" {
		return false
	}
	isPermitted := !c.login.HasRate() && c.login.Prefixes.Contains(arguments[1]) && c.login.Confirm() == nil
	if !isPermitted || c.isRevoked.Load() || s.draining.Load() || s.budget.IsShort() {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.state != acceptsGet || !c.slot.MarkBusy() {
		return false
	}
	g.key = append(g.key[:0], arguments[1]...)
	g.submitTime = c.rawSocket.readTime
	get := g.newOperation()
	if c.caller.Submit(&get, g.submitTime+s.config.Timeout, g.handleResult, 0) != nil {
		return false
	}
	g.state = awaitsResult
	c.input.readTime = g.submitTime
	c.login.CountAdmitted(1)
	c.calls.countCall(g.entry)
	c.calls.flushCalls()
	s.metrics.commands.Inc()
	return true
}

func (g *loneGets) newOperation() wire.Operation {
	return wire.Operation{Opcode: wire.OpGet, Key: g.key, Options: wire.Options{Limit: wire.MaxValueSize}}
}

// createBatch queues the current GET, which has been submitted, as a batch.
func (g *loneGets) createBatch() {
	p := &g.connection.pipeline
	get := g.newOperation()
	b := p.batch
	b.addOperation(&get, replyValue)
	b.operations[0].isDeferrable = true
	b.indexByToken = append(b.indexByToken[:0], 0)
	b.submitTime = g.submitTime
	b.deadline = g.submitTime + p.server.config.Timeout
	b.pendingCount.Store(1)
	p.appendToQueue(b)
	b.detachInput()
	p.recordBusyKeys(b)
	g.adopter = b
	g.state = isEnding
}

// storeResult is the engine's callback.
func (g *loneGets) storeResult(_ uint64, result *wire.Result, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.adopter == nil && err == nil && result.Status == wire.StatusOK && len(result.Value) <= smallValueSize {
		replyValue(&g.connection.output, &batchOperation{result: *result})
		g.state = hasReply
		g.executor.Submit(g.flush)
		return
	}
	if g.adopter == nil {
		g.createBatch()
		g.interruptRead()
	}
	g.adopter.storeResult(0, result, err)
	g.adopter = nil
}

// writeReply writes the reply, if there is one. The caller holds the mutex.
func (g *loneGets) writeReply() {
	if g.state != hasReply {
		return
	}
	c := g.connection
	_, _ = c.socket.Write(c.output.Buffer) // The socket keeps what it cannot send, and a later write reports the error.
	c.output.Buffer = c.output.Buffer[:0]
	c.output.flushLookups(c.calls.stats)
	now := c.rawSocket.writeEndTime.Load()
	c.writer.writeTime.Store(now)
	c.server.metrics.batchSeconds.Observe((time.Duration(now) - g.submitTime).Seconds())
	if c.rawSocket.hasUnsent.Load() {
		g.state = isEnding
		g.interruptRead()
		return
	}
	g.state = acceptsGet
	if g.mayEvict {
		c.slot.MarkIdle()
	}
}

func (g *loneGets) interruptRead() {
	_ = g.connection.socket.SetReadDeadline(time.Now()) // It fails only for a closed socket.
}
