package gateway

import (
	"cmp"
	"errors"
	"math"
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
// speed prevents that at every size, so the gateway recognizes the resend: after a slow pipeline whose connection is
// reset, a pipeline with the same first bytes gets errResend from its first write on. That reply is also true for one
// that is only equal. A close may never show, so a pipeline that is unanswered at its client's timeout needs none.
//
// No pause proves that a pipeline has ended. So the beginning of an abandoned pipeline is refused like the whole, a
// refused connection runs no further write, and its close counts as one more abandoned attempt.
//
// This file has the part of a connection, slow_pipelines.go that of its gateway, and peer_pipelines.go that of the
// other gateways.
const (
	// slowPipelineAge is the age from which a pipeline may be resent. Its sum with maxListAge and
	// listPollInterval is below minClientTimeout.
	slowPipelineAge = time.Second
	// minClientTimeout is the shortest default timeout of a library that resends.
	minClientTimeout = 3 * time.Second
	// transitMargin is the part of a client's timeout that its first bytes and its last replies may spend in transit.
	transitMargin = 500 * time.Millisecond
	// resendWindow bounds the time from a reset to the resend: a backoff, a new connection and the encoding.
	resendWindow = 10 * time.Second
	// overlapAge is a second below the timeout of a library with hasSocketTimeout. After that timeout, redis.asyncio
	// keeps sending the pipeline on the old connection while it resends it.
	overlapAge = 4 * time.Second
	// maxStartCount bounds the possible starts of a pipeline that are kept.
	maxStartCount = 4
	// maxRefusalTime bounds the refusal of input that never pauses, and so is a stream and no pipeline.
	maxRefusalTime = 10 * time.Second
	// A proxy may forward its buffers before it passes on a close. So an equal pipeline waits for up to maxFlushTime,
	// while the slow one reads up to maxFlushSize bytes ahead.
	maxFlushTime = time.Second
	maxFlushSize = 32 << 20
	// boundaryPause is the pause after a whole command at which the check of a pipeline stops waiting for its rest.
	boundaryPause = 50 * time.Millisecond
)

// The text is short, because the client reads it once for each command.
var errResend = &dispatch.Error{Unknown: true, Cause: errors.New("an equal pipeline was interrupted")}

// pipelineStart is a position in the input at which the connection had caught up.
type pipelineStart struct {
	prefixHasher
	arrivalTime time.Duration
	// writeHash is the hashCommand of the first write that has followed, or 0.
	writeHash uint64
	// isSlow is set once a pipeline that may have begun here has reached slowPipelineAge.
	isSlow bool
}

// getFingerprint returns that of the longest hashed prefix.
func (s *pipelineStart) getFingerprint() fingerprint {
	return fingerprint{prefixHash: s.hashes[s.hashCount-1], writeHash: s.writeHash}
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
	// partCount is the number of parts that have begun after the last start.
	partCount int
	// uncheckedCount is the number of starts, from the last, that no write has followed.
	uncheckedCount atomic.Int64
	// socketDelay is how long the input of the last read had waited in the socket, if that read may begin a pipeline.
	socketDelay time.Duration
	// refusalTime is the time since which all commands get errResend, or 0.
	refusalTime time.Duration
	// refusalCount is the number of attempts of the pipeline that were refused, with this one.
	refusalCount atomic.Uint32

	// startTime is that of the last of starts while it has unanswered commands, and otherwise 0.
	startTime atomic.Int64
	// hasWrite is set if a write has followed the first of starts.
	hasWrite atomic.Bool
	// hasUnansweredInput is set from a read until its commands have their replies. It is valid while startTime is set.
	hasUnansweredInput atomic.Bool
	// isChecking is set while checkStart waits, during which the connection writes nothing.
	isChecking atomic.Bool
	// mustReadAhead is set while an equal pipeline waits; see maxFlushTime.
	mustReadAhead atomic.Bool

	mutex sync.Mutex
	// starts is oldest first. A pipeline whose sender has paused began at an earlier one than the last.
	starts           []pipelineStart
	hasSocketTimeout bool
	// clientTimeout is the least time after which the client resends a pipeline that makes progress, or 0.
	clientTimeout time.Duration
	// timeoutTime is the time from which the client may resend the last of starts. It is 0 if the library has no
	// pipeline timeout, or if that start was answered earlier.
	timeoutTime time.Duration
}

func (g *resendGuard) isRefusing() bool { return g.refusalTime != 0 }

// measureSocketDelay runs after a blocking read of size bytes, before another read lets the client send more. A gateway
// that is short of CPU may read a pipeline only after its client's timeout.
func (g *resendGuard) measureSocketDelay(size int) {
	c := g.connection
	if !g.isWithinPipeline && size >= minPrefixSize && c.rawSocket.readTime-c.input.readTime >= minResendDelay {
		g.socketDelay = c.rawSocket.getInputAge()
	}
}

// recordRead takes the bytes of each read, before their commands run.
func (g *resendGuard) recordRead(input []byte) {
	c := g.connection
	arrivalTime := c.input.readTime - g.socketDelay
	g.socketDelay = 0
	if !g.isWithinPipeline {
		g.isWithinPipeline = true
		g.beginPart(input)
	}
	hadHash := g.current.hashCount > 0
	g.current.addInput(input)
	if (g.current.hashCount == 0 && !g.hasStarts) || c.role < transport.RoleWrite || c.library.isMultiplexed {
		return
	}
	g.hasUnansweredInput.Store(true)
	g.mutex.Lock()
	for index := range g.starts {
		g.starts[index].addInput(input)
	}
	g.mutex.Unlock()
	if g.isRefusing() { // It may continue after a pause within a transaction.
		g.startTime.CompareAndSwap(0, int64(g.refusalTime))
	}
	if !hadHash && g.current.hashCount > 0 {
		g.listIfSlow(c.input.readTime)
		g.addStart(arrivalTime)
		g.listIfSlow(c.input.readTime)
	}
}

// beginPart runs for input that follows a pause, and so is the next call or the next part of a pipeline.
func (g *resendGuard) beginPart(input []byte) {
	g.current.reset()
	g.partCount++
	if !g.hasStarts || g.partCount >= maxStartCount || isLoneGet(input) {
		g.forgetStarts()
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.clientTimeout = 0
	g.timeoutTime = 0
}

// isLoneGet reports whether input is one GET. [loneGets] serves those only while a connection has no starts.
func isLoneGet(input []byte) bool {
	arguments, isPair := resp.ParsePair(input)
	var name keyword
	return isPair && len(input) < minPrefixSize && string(name.fold(arguments[0])) == "get"
}

func (g *resendGuard) addStart(arrivalTime time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.starts = slices.Delete(g.starts, 0, max(len(g.starts)+1-maxStartCount, 0))
	g.starts = append(g.starts, pipelineStart{prefixHasher: g.current, arrivalTime: arrivalTime})
	g.hasSocketTimeout = g.connection.library.hasSocketTimeout
	g.partCount = 0
	g.clientTimeout = 0
	g.timeoutTime = 0
	if timeout := g.connection.library.getPipelineTimeout(); timeout != 0 {
		g.clientTimeout = max(timeout, g.server.getMinClientTimeout())
		g.timeoutTime = arrivalTime + g.clientTimeout - transitMargin
	}
	g.hasStarts = true
	g.uncheckedCount.Store(min(g.uncheckedCount.Load()+1, int64(len(g.starts))))
	g.startTime.Store(int64(arrivalTime))
}

// getMinClientTimeout follows the manual, which requires a client's timeout to be a second above that of the gateway.
func (s *Server) getMinClientTimeout() time.Duration {
	return max(minClientTimeout, s.config.Timeout+time.Second)
}

// listIfSlow lists the pipeline if it has slowPipelineAge at now. It runs where a scan could miss that: before
// startTime is replaced or cleared, and after it is set to the past.
func (g *resendGuard) listIfSlow(now time.Duration) {
	if startTime := time.Duration(g.startTime.Load()); startTime != 0 && now-startTime >= slowPipelineAge {
		g.server.slowPipelines.addConnection(g.connection)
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
		g.timeoutTime = 0
	}
}

// recordAnswer runs once all commands of the last start have their replies.
func (g *resendGuard) recordAnswer() {
	now := g.server.platform.Monotonic()
	g.listIfSlow(now)
	if g.startTime.Swap(0) == 0 {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if now < g.timeoutTime || !g.hasWrite.Load() {
		g.timeoutTime = 0
	}
}

// getTimeoutTime returns timeoutTime, or math.MaxInt64 instead of 0. Any goroutine may call it.
func (g *resendGuard) getTimeoutTime() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return cmp.Or(g.timeoutTime, math.MaxInt64)
}

// getUnreadTimeout returns clientTimeout if the last start is slow, has a write and is answered, and otherwise 0. Its
// client may still time out before it has read the replies. Any goroutine may call it.
func (g *resendGuard) getUnreadTimeout() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	last := len(g.starts) - 1
	if last < 0 || !g.starts[last].isSlow || !g.hasWrite.Load() || g.startTime.Load() != 0 {
		return 0
	}
	return g.clientTimeout
}

// recordWrite runs before each command that a resend would apply again, and starts the refusal if the input is one.
// The check waits for that command, because the earlier attempt may reach it only after its client has closed.
func (g *resendGuard) recordWrite(arguments [][]byte) {
	for ; g.uncheckedCount.Load() > 0; g.uncheckedCount.Add(-1) {
		start := &g.starts[len(g.starts)-int(g.uncheckedCount.Load())]
		g.mutex.Lock()
		start.writeHash = hashCommand(arguments)
		isListed := start.isSlow
		g.mutex.Unlock()
		if isListed {
			g.server.slowPipelines.updateConnection(g.connection)
		}
		if !g.isRefusing() {
			g.checkStart(start)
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

// markSlow marks each start up to startTime. Any goroutine may call it.
func (g *resendGuard) markSlow(startTime time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := range g.starts {
		if g.starts[index].arrivalTime <= startTime {
			g.starts[index].isSlow = true
		}
	}
}

// describeSlowStarts returns a copy of each slow start. Any goroutine may call it.
func (g *resendGuard) describeSlowStarts() (starts []pipelineStart, hasSocketTimeout bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := range g.starts {
		if g.starts[index].isSlow {
			starts = append(starts, g.starts[index])
		}
	}
	return starts, g.hasSocketTimeout
}

// addUncheckedStarts adds each unchecked start to unchecked. Any goroutine may call it.
func (g *resendGuard) addUncheckedStarts(unchecked uncheckedStarts) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := len(g.starts) - int(g.uncheckedCount.Load()); index < len(g.starts); index++ {
		unchecked.addStart(g.starts[index].hashes[0], g.starts[index].arrivalTime)
	}
}

// checkStart starts the refusal if the input from start on is a resend.
func (g *resendGuard) checkStart(start *pipelineStart) {
	c := g.connection
	s := g.server
	arrivalTime := cmp.Or(time.Duration(g.startTime.Load()), c.input.readTime)
	peers := s.peerPipelines.selectPeers(start.hashes[0], start.writeHash, arrivalTime)
	if c.backlog.isShortPipeline { // Only a stall makes its client resend, and then also with Valkey.
		peers = peerSelection{matching: peers.matching}
	}
	isLocal := s.slowPipelines.getIndex(arrivalTime - maxScanAge).hasFirstHash(start.hashes[0])
	if !isLocal && peers.isEmpty() {
		return
	}
	c.pipeline.runBatch() // The earlier commands must not expire during the wait.
	g.isChecking.Store(true)
	defer g.isChecking.Store(false)
	verdict := g.claimResend(&prefixReader{pipelineStart: *start, input: &c.input}, peers, arrivalTime)
	if verdict.IsResend || verdict.IsUndecided {
		g.refusalTime = s.platform.Monotonic()
		g.refusalCount.Store(verdict.RefusalCount + 1)
		g.hasWrite.Store(true)
		s.slowPipelines.addConnection(c) // A refusal too may outlast its client's timeout.
		s.metrics.resends.Inc()
	}
	c.arrivals.advance(s.platform.Monotonic(), false)
}

// prefixReader hashes the input ahead of the parser.
type prefixReader struct {
	pipelineStart
	input *input
	// hashedSize is the hashed part of the input's overflow.
	hashedSize int
	// isTruncated is set if the budget had no memory for more input.
	isTruncated bool
}

// readPrefixes hashes the input that has arrived. It then waits for more until minSize bytes are hashed, or the input
// pauses: for lineFeedDelay, or for boundaryPause after a whole command.
func (r *prefixReader) readPrefixes(minSize int) {
	in := r.input
	clock := in.server.platform
	for inputTime := clock.Monotonic(); ; {
		r.addInput(in.overflow[r.hashedSize:])
		r.hashedSize = len(in.overflow)
		r.isTruncated = r.size < maxPrefixSize && !in.growOverflow(2*maxPrefixSize, 0)
		if r.size >= maxPrefixSize || r.isTruncated {
			return
		}
		pause := clock.Monotonic() - inputTime // Before the read, so that a wait for the CPU is no pause.
		in.readOverflowPart(0)
		if len(in.overflow) > r.hashedSize {
			inputTime = clock.Monotonic()
			in.wasDrained = false
			in.connection.backlog.isShortPipeline = false
			continue
		}
		if r.size >= minSize || pause >= lineFeedDelay || (pause >= boundaryPause && in.hasWholeCommands()) {
			return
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

// getMaxCheckTime returns how long a pipeline waits for a verdict. Even a short timeout must allow several probes,
// because a quiet connection counts as open only after two.
func (s *Server) getMaxCheckTime() time.Duration {
	const minProbeCount = 10
	return max(s.config.Timeout+s.getSlowAge(), minProbeCount*probeInterval)
}

// claimResend asks this gateway and peers whether a client has abandoned the pipeline that reader reads. A close can
// wait behind unsent input, and then shows only after the next reply, which takes up to the timeout. Without one by
// then, the verdict stays undecided, because a longer wait would make the pipeline's own client resend.
func (g *resendGuard) claimResend(
	reader *prefixReader, peers peerSelection, arrivalTime time.Duration,
) *pb.ResendVerdict {
	c := g.connection
	s := g.server
	minSize := 0
	if len(peers.silent) > 0 {
		minSize = minBulkSize
	}
	reader.readPrefixes(minSize)
	if reader.size < minBulkSize && !reader.isTruncated {
		peers.silent = nil
	}
	startTime := s.platform.Monotonic()
	deadline := startTime + s.getMaxCheckTime()
	isOverdue := func() bool {
		return s.platform.Monotonic()-max(arrivalTime, time.Duration(c.rawSocket.writeEndTime.Load())) >= minClientTimeout
	}
	checkID := s.platform.Random() | 1
	for hasWaitedForRest := false; ; {
		query := &pb.ResendQuery{
			CheckId:        checkID,
			Hashes:         reader.listHashes(),
			WriteHash:      reader.writeHash,
			AgeNanoseconds: int64(s.platform.Monotonic() - arrivalTime),
			MayOverlap:     c.library.hasSocketTimeout,
			IsTruncated:    reader.isTruncated || hasWaitedForRest,
			IsOverdue:      isOverdue(),
		}
		verdict := s.slowPipelines.claimResend(query)
		s.peerPipelines.askPeers(peers, query, arrivalTime, verdict)
		now := s.platform.Monotonic()
		if now-startTime >= s.getSlowAge() {
			c.backlog.isShortPipeline = false // The wait must not use up its timeout.
		}
		mustWait := verdict.IsUndecided || (verdict.IsReceiving && now-startTime < maxFlushTime)
		switch {
		case verdict.IsResend:
			return verdict
		case verdict.IsPrefix && !hasWaitedForRest: // Only different input, and no pause, shows that it is no resend.
			reader.readPrefixes(maxPrefixSize)
			hasWaitedForRest = true
		case !query.IsOverdue && isOverdue() && !verdict.IsUndecided: // The verdict is outdated.
		case !mustWait || now >= deadline:
			return verdict
		default:
			time.Sleep(probeInterval)
		}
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
	case c.output.isEmpty():
		g.isWithinPipeline = false
	default:
		g.isWithinPipeline = !c.backlog.isCaughtUp || (g.current.size >= defaultBufferSize && c.input.probeInput())
	}
}

// recordReplies runs after the replies of a read are written.
func (g *resendGuard) recordReplies() {
	c := g.connection
	if !g.hasStarts {
		return
	}
	g.hasUnansweredInput.Store(len(c.pipeline.queue) > 0 || len(c.input.overflow) > 0)
	switch {
	case g.isRefusing():
		g.closeAtPause()
	case !g.isWithinPipeline && c.backlog.isCaughtUp:
		g.recordAnswer()
	}
}

// closeAtPause ends a refusal. That withholds the last byte of its replies, so that the client starts no other
// pipeline. Input after a pause may be the rest of the resend or the next call, and a close makes the client send
// either again from its beginning.
func (g *resendGuard) closeAtPause() {
	c := g.connection
	c.backlog.isCaughtUp = false
	if !c.library.waitsForReplies && g.server.platform.Monotonic()-g.refusalTime >= maxRefusalTime {
		c.closeReason = reasonResend
		return
	}
	// The next attempt must find this one in the list of each peer.
	maxPause := max(lineFeedDelay, g.refusalTime+maxListAge-c.input.readTime)
	if !c.input.isBetweenCommands() || c.input.waitForNextPart(maxPause) || c.input.probeInput() {
		return
	}
	if !c.holdsWriteTransaction() {
		c.closeReason = reasonResend
		return
	}
	c.pipeline.finishBatches()
	c.writer.writeOutput()
	c.writer.writeChunks() // It releases the byte. The refusal lasts until the transaction has ended.
	g.recordAnswer()
}

// recordEnd runs after the last write of the connection, before the gateway closes it.
func (g *resendGuard) recordEnd() {
	c := g.connection
	now := g.server.platform.Monotonic()
	g.listIfSlow(now)
	if starts, _ := g.describeSlowStarts(); len(starts) == 0 || !g.hasWrite.Load() {
		g.server.slowPipelines.removeConnection(c, false)
		return
	}
	mayRetry := g.isRefusing() && g.refusalCount.Load() < c.library.getRetryCount()
	// A proxy may take all replies and close without a reset. Another library that does so may have run a bulk load.
	hasTimedOut := !g.isRefusing() && c.library.pipelineLimit != 0 && now >= g.getTimeoutTime()
	g.server.slowPipelines.removeConnection(c, mayRetry || hasTimedOut || c.waitForReset())
}

// waitForReset reports whether the client has closed the connection before it had all replies. It then answers those
// in transit with a reset, which may be lost.
func (c *connection) waitForReset() (isReset bool) {
	state := c.rawSocket.getState()
	limit := time.Now().Add(DefaultTimeout)
	for state.hasOutputInTransit() && !state.isReset && time.Now().Before(limit) {
		time.Sleep(pollInterval)
		state = c.rawSocket.getState()
	}
	return state.isReset || state.hasOutputInTransit() || c.writer.isBroken || c.writer.hasDeferredFailure
}
