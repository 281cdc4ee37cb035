package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// targetFrameSize ends a frame. One more chain still fits in transport.MaxClientFrameSize.
	targetFrameSize       = 128 << 10
	maxGroupInFlightBytes = 32 << 20
	// roundRobinQuantum is the number of calls that a route sends before the next one's turn.
	roundRobinQuantum = 32

	// A frame leaves at once if it has a 1/framesInFlight share of the calls in flight, or
	// fullBatchSize calls. Otherwise it waits for a response, more calls or the end of the linger.
	// So a lone caller never waits, and a busy client pays for few frames.
	framesInFlight = 3
	fullBatchSize  = 256
	minLinger      = time.Millisecond
	maxLinger      = 15 * time.Millisecond

	reportInterval = 20 * time.Millisecond

	// attemptAgeResolution is the wait from which an attempt adds it to its operation's AttemptAge. A group
	// allows for 30 s, but a call may wait through a longer outage, in which its idempotency record expires.
	attemptAgeResolution = time.Second
)

// frameBuilder holds the frame under construction, and the parts of its last request.
type frameBuilder struct {
	frame                []byte
	session              wire.SessionID
	watermark            uint64
	deadline             time.Duration
	heldBack, operations []byte
	// omitsStamp is that of the calls of the request.
	omitsStamp    bool
	hasOperations bool
}

// flushGroup sends the calls of g that the in-flight limits admit, and reports those that they do not.
func (e *Engine) flushGroup(g *group) {
	if len(g.queues) > 0 {
		e.deactivateEmptyQueues(g)
	}
	if !g.hasWaitingCalls() {
		return
	}
	if !g.wasContacted && len(g.addresses) > 0 {
		g.wasContacted = true
		g.leader = e.getPeer(g, g.addresses[0])
	}
	if g.leader != nil && e.shouldLinger(g) {
		e.scheduleTimer(g.getLingerEnd())
		return
	}
	e.sendReadyCalls(g)
	if g.leader == nil {
		e.probeReplicas(g)
		return
	}
	if len(g.queues) > 0 {
		e.sendBacklogs(g)
	}
	e.sendFrame(g)
	if g.leader.isDetour() {
		e.probeDirectPath(g)
	}
}

func (e *Engine) deactivateEmptyQueues(g *group) {
	g.queues = slices.DeleteFunc(g.queues, func(q *routeQueue) bool {
		q.isActive = q.backlog.callCount > 0
		if q.isUnused(e.now) {
			q.route.queue = nil
		}
		return !q.isActive
	})
}

// sendReadyCalls empties g.ready. A call that cannot be sent joins the backlog of its route.
func (e *Engine) sendReadyCalls(g *group) {
	for c := g.ready.first; c != nil; c = g.ready.first {
		route := c.route
		e.beginSlowStartIfDue(route)
		hasCapacity := g.inFlightBytes < maxGroupInFlightBytes && route.queue == nil && route.hasCapacity()
		canSend := g.leader != nil && (hasCapacity || c.isExemptFromBacklog())
		switch {
		case route.isReplaced:
			g.ready.remove(c)
			e.routeCall(c)
		case !canSend:
			g.ready.remove(c)
			route.queueCall(c)
		case c.isNearDeadline(e.now, sendMargin):
			e.failCall(c, ErrTimeout)
		case e.hasInvalidLogin(c):
			e.failInvalidLogin(c)
		default:
			e.sendCall(c)
		}
	}
}

func (e *Engine) sendBacklogs(g *group) {
	for hasMore := true; hasMore; {
		hasMore = false
		for _, q := range g.queues {
			hasMore = e.sendQuantum(q) || hasMore
		}
	}
	for _, q := range g.queues {
		if q.refusedCount > 0 && q.backlog.callCount > 0 {
			e.scheduleTimer(q.retryTime)
		}
	}
	if e.now >= g.nextReportTime {
		g.nextReportTime = e.now + reportInterval
		chunkSize := 1
		if e.sampleCount < maxSampleCount { // Otherwise nearly every call of a cut's pieces would be a sample.
			chunkSize = len(g.queues)
		}
		for queues := range slices.Chunk(g.queues, chunkSize) {
			e.reportHeldBack(queues)
		}
	}
}

// getLingerEnd returns the time until which a small frame may wait. The linger grows with the
// latency, so a group that is slow because it receives too many frames receives fewer. The latency may also come
// from calls that wait for a lock, and then must not delay the call that releases it.
func (g *group) getLingerEnd() time.Duration {
	if g.hasLockHolder {
		return g.lastSendTime + minLinger
	}
	return g.lastSendTime + min(max(g.latency/framesInFlight, minLinger), maxLinger)
}

func (e *Engine) shouldLinger(g *group) bool {
	if e.now >= g.getLingerEnd() || e.replicas.IsLingering() {
		return false
	}
	readyCount := g.ready.count
	for _, q := range g.queues {
		if q.hasCapacity(e.now) {
			readyCount += min(q.backlog.callCount, q.countFreeSlots())
		}
	}
	return readyCount < fullBatchSize && readyCount*framesInFlight < g.inFlight.count
}

// sendQuantum sends up to roundRobinQuantum calls of q, and reports whether it could send more.
func (e *Engine) sendQuantum(q *routeQueue) bool {
	q.backlog.endLIFOIfDue(e.now, func(c *call) { e.failCall(c, ErrOverloaded) })
	for range roundRobinQuantum {
		f := q.backlog.selectFlow()
		if !q.hasCapacity(e.now) || f == nil || q.route.group.inFlightBytes >= maxGroupInFlightBytes {
			return false
		}
		switch c := f.selectNext(e.now); {
		case q.isOverloaded(e.now) && (c.isNearDeadline(e.now, overloadedSendMargin) || q.backlog.isAbandoned(c, e.now)),
			f.isStale(c, e.now):
			e.failOverloadedCall(c)
		case c.isNearDeadline(e.now, sendMargin):
			e.failCall(c, ErrTimeout)
		case e.hasInvalidLogin(c):
			e.failInvalidLogin(c)
		default:
			q.backlog.endTurn(f)
			e.sendCall(c)
			q.route.usedSlotCount += int32(q.refusedCount)
		}
	}
	return true
}

// declineSpanDeletion answers c, which a node may be unable to decode. Its caller then deletes each key of the span.
func (e *Engine) declineSpanDeletion(c *call) {
	e.reportOutcome(c, 0, &wire.Result{Sequence: c.sequence, Status: wire.StatusOK, Found: true}, nil)
	e.finishCall(c)
}

// sendCall adds an attempt of c to the frame under construction.
func (e *Engine) sendCall(c *call) {
	if c.getOpcode() == wire.OpDeleteSpan && !version.SpanDeletions.IsEnabled(e.GetClusterVersion()) {
		e.declineSpanDeletion(c)
		return
	}
	if c.mayLoseValue() {
		e.failCall(c, ErrOverloaded)
		return
	}
	route := c.route
	g := c.route.group
	if !c.isForwarded() {
		if c.session == nil {
			e.getCurrentSession().assignSequence(c)
		}
		c.watermark = c.session.watermark
	}
	e.appendAttempt(g, c)
	if c.wasSent {
		e.counters.retries.Add(uint64(len(c.operations)))
	}
	c.list.remove(c)
	g.inFlight.pushBack(c)
	c.peer = g.leader
	c.sendTime = e.now
	c.wasSent = true
	c.isCounted = true
	if c.merged != nil {
		c.merged.passesBacklog = false
		if invariants.Enabled && len(c.merged.heldDelegations) > 0 {
			invariants.Fail("a request is sent while %d delegations can still join it", len(c.merged.heldDelegations))
		}
	}
	if c.openAttempts == 0 {
		c.firstPeer = g.leader
	}
	c.openAttempts++
	route.inFlightCount++
	route.usedSlotCount = route.inFlightCount
	if int(route.inFlightCount) > e.startLimit {
		route.busyTime = e.now
	}
	route.inFlightBytes += c.size
	g.inFlightBytes += int(c.size)
}

func (e *Engine) appendAttempt(g *group, c *call) {
	builder := &e.builder
	if len(builder.frame)+len(builder.operations) >= targetFrameSize {
		e.sendFrame(g)
	} else if builder.session != c.sessionID || builder.omitsStamp != c.omitsStamp {
		e.endRequest(g)
	}
	builder.session = c.sessionID
	builder.omitsStamp = c.omitsStamp
	builder.watermark = max(builder.watermark, c.watermark)
	builder.deadline = max(builder.deadline, c.deadline)
	builder.hasOperations = true
	var flags wire.Flags
	if c.isCounted {
		flags = wire.FlagCounted
	}
	start := int32(0)
	for index, operation := range c.operations {
		encoded := c.encoded[start:operation.end]
		if waitTime := e.now - c.submitTime; waitTime >= attemptAgeResolution {
			encoded = wire.AddAttemptAge(encoded, waitTime)
		}
		encoded = wire.RemoveUnsupportedOptions(encoded, e.GetClusterVersion())
		sequence := c.sequence + uint64(index)
		builder.operations = wire.AppendAttempt(builder.operations, encoded, flags, sequence, c.route.Generation)
		flags |= wire.FlagChained
		start = operation.end
	}
}

// reportHeldBack adds a systematic sample of the uncounted backlogs of queues to the frame.
func (e *Engine) reportHeldBack(queues []*routeQueue) {
	remainingCount := 0
	var flows []*flow
	for _, q := range queues {
		for f := range q.backlog.iterateFlows() {
			if f.uncounted.count > 0 {
				flows = append(flows, f)
				remainingCount += f.uncounted.count
			}
		}
	}
	stride := remainingCount/e.sampleCount + 1
	for remainingCount > 0 && len(e.builder.heldBack) < targetFrameSize {
		callCount := min(stride, remainingCount)
		remainingCount -= callCount
		sampleIndex := int(e.platform.Random() % uint64(callCount))
		var sample wire.HeldBack
		stepCount := uint32(1)
		for index := range callCount {
			for flows[0].uncounted.count == 0 {
				flows = flows[1:]
			}
			c := flows[0].markCounted()
			if index == sampleIndex {
				stepCount = describeHeldBack(c, &sample)
			}
			sample.Count += uint32(len(c.operations))
		}
		sample.Count = uint32(min(uint64(sample.Count)*uint64(stepCount), math.MaxUint32))
		e.builder.heldBack = sample.Append(e.builder.heldBack)
	}
}

// describeHeldBack sets all fields of sample but its count. A transaction is described by its mean step, and
// counts stepCount times: its steps times its load weight.
func describeHeldBack(c *call, sample *wire.HeldBack) (stepCount uint32) {
	var operation wire.Operation
	_, _ = operation.Decode(c.encoded) // It was validated at submission.
	sample.Opcode = operation.Opcode
	sample.Key = operation.Key
	sample.Size = uint32(len(operation.Value))
	if operation.Opcode == wire.OpScan {
		sample.Size = operation.Limit
	}
	if !operation.Opcode.HasSteps() {
		return 1
	}
	var step wire.Operation
	var valueSize uint32
	sample.Opcode = wire.OpGet
	for transaction := operation.GetTransaction(); transaction.NextStep(&step); stepCount++ {
		valueSize += uint32(len(step.Value))
		if step.Opcode != wire.OpGet {
			sample.Opcode = wire.OpPut
		}
	}
	stepCount = max(stepCount, 1)
	sample.Size = valueSize / stepCount
	return stepCount * uint32(operation.GetLoadWeight())
}

// endRequest adds the request under construction to the frame, unless it is empty.
func (e *Engine) endRequest(g *group) {
	builder := &e.builder
	if len(builder.operations) == 0 {
		if len(builder.heldBack) == 0 {
			return
		}
		builder.session = e.getCurrentSession().id
	}
	request := wire.Request{
		Group: g.id, Session: builder.session, Watermark: builder.watermark,
		Timeout:    min(builder.deadline-e.now+time.Millisecond, timing.SessionLifetime),
		MaxLatency: g.latencyReport.take(e.now),
		HeldBack:   builder.heldBack, Operations: builder.operations,
		UsersVersions: e.usersSnapshot.Versions, AcceptsTimeLead: e.acceptsTimeLead(),
	}
	if !builder.omitsStamp {
		request.Stamp = e.getRequestStamp()
	}
	builder.frame = request.Append(builder.frame)
	builder.watermark = 0
	builder.deadline = 0
	builder.heldBack = builder.heldBack[:0]
	builder.operations = builder.operations[:0]
}

// getRequestStamp returns 0 while a node may be unable to decode a stamp.
func (e *Engine) getRequestStamp() wire.Stamp {
	if !version.Stamps.IsEnabled(e.GetClusterVersion()) {
		return 0
	}
	return max(e.stamps.Get(), wire.MinStamp)
}

// sendFrame sends the frame under construction to the leader of g, unless it is empty.
func (e *Engine) sendFrame(g *group) {
	e.endRequest(g)
	builder := &e.builder
	if len(builder.frame) == 0 {
		return
	}
	if builder.hasOperations {
		g.lastSendTime = e.now
		g.hasLockHolder = false
		g.leader.awaitResponse(e.now)
	}
	g.leader.conn.Send(transport.KindData, builder.frame) // On failure, HandleClose follows.
	e.counters.frames.Add(1)
	builder.frame = builder.frame[:0]
	builder.hasOperations = false
}
