package dispatch

import (
	"slices"
	"time"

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
	// samplesPerReport is the number of samples that stand for one route's held-back calls.
	samplesPerReport = 64
)

// requestBuilder is the frame under construction. Its operations belong to one session.
type requestBuilder struct {
	session              *session
	deadline             time.Duration
	heldBack, operations []byte
	frame                []byte
}

// flushGroup sends the calls of g that the windows admit, and reports those that they do not.
func (e *Engine) flushGroup(g *group) {
	g.queues = slices.DeleteFunc(g.queues, func(q *routeQueue) bool {
		q.active = q.getBacklog() > 0
		return !q.active
	})
	if len(g.queues) == 0 {
		return
	}
	if !g.wasContacted && len(g.addresses) > 0 {
		g.wasContacted, g.leader = true, e.getPeer(g, g.addresses[0])
	}
	if g.leader == nil {
		e.probeReplicas(g)
		return
	}
	if e.shouldLinger(g) {
		e.scheduleTimer(e.getLingerEnd(g))
		return
	}
	for hasMore := true; hasMore; {
		hasMore = false
		for _, q := range g.queues {
			hasMore = e.sendQuantum(q) || hasMore
		}
	}
	for _, q := range g.queues {
		if q.refusedCount > 0 && q.getBacklog() > 0 {
			e.scheduleTimer(q.retryTime)
		}
	}
	if e.now >= g.nextReportTime {
		g.nextReportTime = e.now + reportInterval
		for _, q := range g.queues {
			e.reportHeldBack(q)
		}
	}
	e.sendRequest(g)
}

// getLingerEnd returns the time until which a small frame may wait. The linger grows with the
// latency, so a group that is slow because it receives too many frames receives fewer.
func (e *Engine) getLingerEnd(g *group) time.Duration {
	// The configured linger ends at a whole millisecond, so that one timer serves many groups.
	return max(g.lastSendTime+min(max(g.latency/framesInFlight, minLinger), maxLinger), (g.lastSendTime + e.linger).Truncate(time.Millisecond))
}

func (e *Engine) shouldLinger(g *group) bool {
	if e.now >= e.getLingerEnd(g) {
		return false
	}
	readyCount := 0
	for _, q := range g.queues {
		if q.hasCapacity(e.now) {
			readyCount += min(q.getBacklog(), q.window-q.inFlightCount-q.refusedCount)
		}
	}
	return readyCount < fullBatchSize && (readyCount*framesInFlight < g.inFlight.count || e.now < g.lastSendTime+e.linger)
}

// sendQuantum sends up to roundRobinQuantum calls of q, and reports whether it could send more.
func (e *Engine) sendQuantum(q *routeQueue) bool {
	for range roundRobinQuantum {
		c := q.selectNext(e.now)
		switch {
		case !q.hasCapacity(e.now) || c == nil || q.group.inFlightBytes >= maxGroupInFlightBytes:
			return false
		case q.isOverloaded(e.now) && c.isNearDeadline(e.now, overloadedSendMargin):
			e.failOverloadedCall(c)
		case c.isNearDeadline(e.now, sendMargin):
			e.failCall(c, ErrTimeout)
		default:
			e.sendCall(c)
		}
	}
	return true
}

func (e *Engine) sendCall(c *call) {
	q, g, request := c.queue, c.queue.group, &e.request
	if c.session == nil {
		e.getCurrentSession().assignSequence(c)
	}
	if request.session != c.session || len(request.operations) >= targetFrameSize {
		e.sendRequest(g)
	}
	request.session, request.deadline = c.session, max(request.deadline, c.deadline)
	for index := range c.operations {
		operation := &c.operations[index]
		operation.Sequence, operation.Generation = c.sequence+uint64(index), q.route.Generation
		if c.counted {
			operation.Flags |= wire.FlagCounted
		}
		request.operations = operation.Append(request.operations)
	}
	if c.wasSent {
		e.counters.retries.Add(uint64(len(c.operations)))
	}
	c.list.remove(c)
	g.inFlight.pushBack(c)
	c.peer, c.sendTime, c.wasSent, c.counted = g.leader, e.now, true, true
	c.openAttempts++
	q.inFlightCount++
	q.usedWindow = q.inFlightCount + q.refusedCount
	q.inFlightBytes += c.size
	g.inFlightBytes += c.size
}

// reportHeldBack adds a systematic sample of the uncounted backlog of q to the request.
func (e *Engine) reportHeldBack(q *routeQueue) {
	stride := q.uncounted.count/samplesPerReport + 1
	for q.uncounted.count > 0 && len(e.request.heldBack) < targetFrameSize {
		callCount := min(stride, q.uncounted.count)
		sampleIndex := int(e.platform.Random() % uint64(callCount))
		var sample wire.HeldBack
		for index := range callCount {
			c := q.uncounted.first
			if operation := &c.operations[0]; index == sampleIndex {
				sample.Opcode, sample.Key, sample.Size = operation.Opcode, operation.Key, uint32(len(operation.Value))
				if operation.Opcode == wire.OpScan {
					sample.Size = operation.Limit
				}
			}
			sample.Count += uint32(len(c.operations))
			q.uncounted.remove(c)
			c.counted = true
			q.push(c)
		}
		e.request.heldBack = sample.Append(e.request.heldBack)
	}
}

// sendRequest sends the frame under construction to the leader of g, unless it is empty.
func (e *Engine) sendRequest(g *group) {
	builder := &e.request
	if len(builder.operations) > 0 {
		g.lastSendTime = e.now
		g.leader.awaitResponse(e.now)
	} else if len(builder.heldBack) == 0 {
		return
	}
	if builder.session == nil {
		builder.session = e.getCurrentSession()
	}
	request := wire.Request{
		Group: g.id, SendTime: e.now, Session: builder.session.id, Watermark: builder.session.watermark,
		Timeout:  min(builder.deadline-e.now+time.Millisecond, sessionLifetime),
		HeldBack: builder.heldBack, Operations: builder.operations,
	}
	builder.frame = request.Append(builder.frame[:0])
	g.leader.conn.Send(transport.KindData, builder.frame) // On failure, HandleClose follows.
	e.counters.frames.Add(1)
	*builder = requestBuilder{heldBack: builder.heldBack[:0], operations: builder.operations[:0], frame: builder.frame}
}
