package gateway

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Some libraries have one timeout for a whole pipeline. They then close the connection and send the pipeline again. No
// speed prevents that at every size, so the gateway recognizes the resend: for each slow pipeline whose connection is
// reset, one later pipeline with the same first bytes gets errResend from its first write on. That reply is also true
// for one that is only equal. This file has the part of a connection, and slow_pipelines.go that of the gateways.
const (
	// slowPipelineAge is the age from which a pipeline may be resent. It leaves the announcement time to arrive before
	// the shortest timeout of a library.
	slowPipelineAge = time.Second
	// resendWindow bounds the time from a reset to the resend: a backoff, a new connection and the encoding.
	resendWindow = 10 * time.Second
	// overlapAge is a second below the timeout of a library with hasSocketTimeout. After that timeout, redis.asyncio
	// keeps sending the pipeline on the old connection while it resends it.
	overlapAge = 4 * time.Second
	// minPartSize is the least write buffer of a library. Less input before a pause is a whole pipeline.
	minPartSize = defaultBufferSize
	// maxStartCount bounds the possible starts of a pipeline that are kept.
	maxStartCount = 4
	// maxRefusalTime bounds the refusal of input that never pauses, and so is a stream and no pipeline.
	maxRefusalTime = 10 * time.Second
	// A proxy may forward its buffers before it passes on a close. So an equal pipeline waits for up to maxFlushTime,
	// while the slow one reads up to maxFlushSize bytes ahead.
	maxFlushTime = time.Second
	maxFlushSize = 32 << 20
	// boundaryPause is the pause after a whole command at which input counts as shorter than a slow pipeline.
	boundaryPause = 50 * time.Millisecond
)

// The text is short, because the client reads it once for each command.
var errResend = &dispatch.Error{Unknown: true, Cause: errors.New("an equal pipeline was interrupted")}

// pipelineStart is a position in the input at which the connection had caught up.
type pipelineStart struct {
	prefixHasher
	// isSlow is set once a pipeline that may have begun here has reached slowPipelineAge.
	isSlow bool
}

// resendGuard describes the pipeline of a connection to [slowPipelines], and refuses it if it is a resend.
type resendGuard struct {
	server     *Server
	connection *connection
	// current hashes the input since the last start. It is the last of starts once it has a hash.
	current prefixHasher
	// isWithinPipeline is set unless the next read may begin a pipeline.
	isWithinPipeline bool
	// hasStarts is len(starts) > 0.
	hasStarts bool
	// uncheckedCount is the number of starts, from the last, that no write has followed.
	uncheckedCount atomic.Int64
	// refusalTime is the time since which all commands get errResend, or 0.
	refusalTime time.Duration

	// startTime is that of the last of starts while it has unanswered commands, and otherwise 0.
	startTime atomic.Int64
	// hasWrite is set if a write has followed the first of starts.
	hasWrite atomic.Bool
	// isChecking is set while checkStart waits, during which the connection writes nothing.
	isChecking atomic.Bool
	// mustReadAhead is set while an equal pipeline waits; see maxFlushTime.
	mustReadAhead atomic.Bool

	mutex sync.Mutex
	// starts is oldest first. A pipeline whose sender has paused began at an earlier one than the last.
	starts           []pipelineStart
	hasSocketTimeout bool
}

func (g *resendGuard) isRefusing() bool { return g.refusalTime != 0 }

// recordRead takes the bytes of each read, before their commands run.
func (g *resendGuard) recordRead(input []byte) {
	c := g.connection
	if !g.isWithinPipeline {
		g.isWithinPipeline = true
		if g.current.size < minPartSize || len(input) < minPrefixSize {
			g.forgetStarts()
		}
		g.current.reset()
	}
	hadHash := g.current.hashCount > 0
	g.current.addInput(input)
	if g.current.hashCount == 0 || c.role < transport.RoleWrite || c.library.isMultiplexed {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := range g.starts {
		g.starts[index].addInput(input)
	}
	if !hadHash {
		g.starts = slices.Delete(g.starts, 0, max(len(g.starts)+1-maxStartCount, 0))
		g.starts = append(g.starts, pipelineStart{prefixHasher: g.current})
		g.hasSocketTimeout = c.library.hasSocketTimeout
		g.hasStarts = true
		g.uncheckedCount.Store(min(g.uncheckedCount.Load()+1, int64(len(g.starts))))
		g.startTime.Store(int64(c.input.readTime))
	}
}

func (g *resendGuard) forgetStarts() {
	if g.hasWrite.Load() {
		g.hasWrite.Store(false)
	}
	if g.hasStarts {
		g.hasStarts = false
		g.uncheckedCount.Store(0)
		g.startTime.Store(0)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.starts = g.starts[:0]
	}
}

// recordWrite runs before each command that a resend would apply again, and starts the refusal if the input is one.
// The check waits for that command, because the earlier attempt may reach it only after its client has closed.
func (g *resendGuard) recordWrite() {
	for ; g.uncheckedCount.Load() > 0; g.uncheckedCount.Add(-1) {
		if !g.isRefusing() {
			g.checkStart(&g.starts[len(g.starts)-int(g.uncheckedCount.Load())].prefixHasher)
		}
	}
	if !g.hasWrite.Load() {
		g.hasWrite.Store(true)
	}
}

// recordGap runs once input has been dropped without a read.
func (g *resendGuard) recordGap() {
	g.current.stop()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := range g.starts {
		g.starts[index].stop()
	}
}

// markSlow marks each start.
func (g *resendGuard) markSlow() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := range g.starts {
		g.starts[index].isSlow = true
	}
}

// describeSlowStarts returns the hashes of each slow start. Any goroutine may call it.
func (g *resendGuard) describeSlowStarts() (hashLists [][]uint64, hasSocketTimeout bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := range g.starts {
		if g.starts[index].isSlow {
			hashLists = append(hashLists, g.starts[index].listHashes())
		}
	}
	return hashLists, g.hasSocketTimeout
}

// addUncheckedHashes adds the first hash of each unchecked start to hashSet. Any goroutine may call it.
func (g *resendGuard) addUncheckedHashes(hashSet map[uint64]bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := len(g.starts) - int(g.uncheckedCount.Load()); index < len(g.starts); index++ {
		hashSet[g.starts[index].hashes[0]] = true
	}
}

// checkStart starts the refusal if the input from start on is a resend.
func (g *resendGuard) checkStart(start *prefixHasher) {
	c := g.connection
	index := g.server.slowPipelines.index.Load()
	if index == nil || (*index)[start.hashes[0]] == nil {
		return
	}
	c.pipeline.runBatch() // The earlier commands must not expire during the wait.
	g.isChecking.Store(true)
	defer g.isChecking.Store(false)
	if fingerprint, isResend := g.claimResend(*index, g.readPrefixes(*index, *start)); isResend {
		g.refusalTime = g.server.platform.Monotonic()
		g.hasWrite.Store(true)
		g.server.slowPipelines.addRefusal(c, fingerprint)
		g.server.metrics.resends.Inc()
	}
	c.arrivals.advance(g.server.platform.Monotonic(), false)
}

// readPrefixes reads ahead for as long as the input may become one of the pipelines of index, and returns its hashes.
func (g *resendGuard) readPrefixes(index pipelineIndex, hasher prefixHasher) []uint64 {
	c := g.connection
	in := &c.input
	hasUnlistedPrefixes := len(index[hasher.hashes[0]].summaryAddresses) > 0
	for hashedSize, inputTime := 0, g.server.platform.Monotonic(); ; {
		hasher.addInput(in.overflow[hashedSize:])
		hashedSize = len(in.overflow)
		entry := index[hasher.hashes[hasher.hashCount-1]]
		isPrefix := entry != nil && len(entry.longerFingerprints) > 0
		if !isPrefix && !hasUnlistedPrefixes || hasher.size >= maxPrefixSize {
			return hasher.listHashes()
		}
		if hasMemory := in.growOverflow(2*maxPrefixSize, 0); !hasMemory && isPrefix { // The prefix must do.
			return append(hasher.listHashes(), entry.longerFingerprints...)
		} else if !hasMemory {
			return hasher.listHashes()
		}
		in.readOverflowPart(0)
		now := g.server.platform.Monotonic()
		if len(in.overflow) > hashedSize {
			inputTime = now
			in.wasDrained = false
			c.backlog.isShortPipeline = false
			continue
		}
		if pause := now - inputTime; pause >= lineFeedDelay || (pause >= boundaryPause && in.hasWholeCommands()) {
			return hasher.listHashes()
		}
		time.Sleep(pollInterval)
	}
}

// hasWholeCommands reports whether the unparsed input, with the overflow, ends between two commands.
func (in *input) hasWholeCommands() bool {
	var parser resp.Parser
	pending := slices.Concat(in.getRest(), in.overflow)
	for len(pending) > 0 {
		_, size, _ := parser.Parse(pending)
		if size == 0 {
			return false
		}
		pending = pending[size:]
	}
	return true
}

// claimResend asks the gateways that have a slow pipeline with one of hashes whether its client has abandoned it. A
// close can wait behind unsent input, and then shows only after the next reply, which takes up to the timeout.
// Without one by then, the pipeline counts as a resend, because a longer wait would make its own client resend.
func (g *resendGuard) claimResend(index pipelineIndex, hashes []uint64) (fingerprint uint64, isResend bool) {
	c := g.connection
	s := g.server
	startTime := s.platform.Monotonic()
	deadline := startTime + s.config.Timeout + s.getSlowAge()
	arrivalTime := cmp.Or(time.Duration(g.startTime.Load()), c.input.readTime)
	for {
		isUndecided := false
		isReceiving := false
		for _, hash := range slices.Backward(hashes) {
			for _, address := range index.listGateways(hashes[0], hash) {
				verdict := s.slowPipelines.askGateway(address, deadline, &pb.ResendQuery{
					Fingerprint:    hash,
					AgeNanoseconds: int64(s.platform.Monotonic() - arrivalTime),
					MayOverlap:     c.library.hasSocketTimeout,
				})
				if verdict.GetIsResend() {
					return hash, true
				}
				if verdict.GetIsUndecided() {
					fingerprint = hash
					isUndecided = true
				}
				isReceiving = isReceiving || verdict.GetIsReceiving()
			}
		}
		now := s.platform.Monotonic()
		if now-startTime >= s.getSlowAge() {
			c.backlog.isShortPipeline = false // The wait must not use up its timeout.
		}
		mustWait := isUndecided || (isReceiving && now-startTime < maxFlushTime)
		if !mustWait || now >= deadline {
			return fingerprint, isUndecided
		}
		time.Sleep(probeInterval)
	}
}

// readTowardsClose runs before each wait. It reads the input behind which the client's close may be waiting.
func (g *resendGuard) readTowardsClose() {
	if !g.mustReadAhead.Load() {
		return
	}
	g.mustReadAhead.Store(false)
	in := &g.connection.input
	for hasMore := true; hasMore && len(in.overflow) < maxFlushSize; {
		hasMore = in.readOverflowPart(g.server.budget.Limit() / 4)
	}
}

// refuseCommand answers a command of a resend. It returns false for those that only change the connection's state.
func (g *resendGuard) refuseCommand(entry *command, name []byte) (isRefused bool) {
	c := g.connection
	switch name := getName(name); {
	case name == "exec" || name == "watch":
		c.multi.recordDiscarded(name)
	case name == "multi" || name == "discard" || name == "unwatch" || (entry != nil && entry.role == 0):
		return false
	case c.multi.isOpen:
		c.multi.abort()
		c.reply().WriteStatus("QUEUED")
		return true
	}
	c.replyError(g.server.metrics.recordFailure(errResend))
	return true
}

// checkPipelineEnd finds out whether the next read may begin a pipeline. It runs after checkBacklog, before the last
// replies are written. Input that precedes those continues the pipeline, although a read has emptied the socket.
func (g *resendGuard) checkPipelineEnd() {
	c := g.connection
	switch {
	case g.isRefusing() || len(c.pipeline.queue) > 0 || !c.input.isBetweenCommands():
		g.isWithinPipeline = true
	case len(c.output.Buffer) == 0 && len(c.output.chunks) == 0:
		g.isWithinPipeline = false
	default:
		g.isWithinPipeline = !c.backlog.isCaughtUp || (g.current.size >= minPartSize && c.input.probeInput())
	}
}

// recordReplies runs after the replies of a read are written. A refusal withholds their last byte, so that the client
// starts no other pipeline, and ends once the input pauses.
func (g *resendGuard) recordReplies() {
	c := g.connection
	if !g.hasStarts {
		return
	}
	if g.isRefusing() {
		if !c.library.waitsForReplies && g.server.platform.Monotonic()-g.refusalTime >= maxRefusalTime {
			c.closeReason = reasonResend
			return
		}
		if !c.input.isBetweenCommands() || c.input.waitForNextPart(lineFeedDelay) || c.input.probeInput() {
			c.backlog.isCaughtUp = false
			return
		}
		c.pipeline.finishBatches()
		c.writer.writeOutput()
		g.refusalTime = 0
		c.backlog.isCaughtUp = true
		if !g.server.draining.Load() { // A shutdown releases the byte by its own rules.
			c.writer.writeChunks()
		}
		g.isWithinPipeline = false
	}
	if !g.isWithinPipeline && c.backlog.isCaughtUp {
		g.startTime.Store(0)
	}
}

// recordEnd runs after the last write of the connection, before the gateway closes it.
func (g *resendGuard) recordEnd() {
	c := g.connection
	if hashLists, _ := g.describeSlowStarts(); len(hashLists) == 0 || !g.hasWrite.Load() {
		g.server.slowPipelines.removeConnection(c, false)
		return
	}
	// A client that has closed answers the replies in transit with a reset.
	state := c.rawSocket.getState()
	for limit := time.Now().Add(lingerTimeout); state.hasUnsentOutput && !state.isReset && time.Now().Before(limit); {
		time.Sleep(pollInterval)
		state = c.rawSocket.getState()
	}
	isAbandoned := state.isReset || c.writer.isBroken || c.writer.hasDeferredFailure
	g.server.slowPipelines.removeConnection(c, isAbandoned)
}
