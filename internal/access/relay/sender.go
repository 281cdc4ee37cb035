package relay

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// replyMargin shortens the gateway's timeout, so that its exact outcome precedes the client's deadline.
	replyMargin = 20 * time.Millisecond
	maxTimeout  = 24 * time.Hour
	// maxSectionLength bounds what a gateway accepts or refuses as a whole.
	maxSectionLength = 256
	// maxUnsentBytes is how much may wait for the socket. The rest waits in the queue, where it can still fail
	// as not applied.
	maxUnsentBytes = 4 << 20

	// A refusal cuts the in-flight limit to 3/4 of the calls in flight, and each successesPerGrowth results add one.
	minInFlightLimit   = 4
	successesPerGrowth = 8
	// maxInFlightLimit is never reached: the backlog of one range would fill any fixed limit, and delay all others.
	maxInFlightLimit = 1 << 29
	// refusalDelay is the pause after a refusal, and overloadMemory how long the gateway counts as overloaded.
	refusalDelay   = 2 * time.Millisecond
	overloadMemory = 200 * time.Millisecond
	// Under overload a call fails after waiting for 1/burstWaitDivisor of its timeout. From then until the
	// overload ends, sheddingWaitDivisor applies. So a burst fails nothing, and a lasting overload leaves
	// no backlog.
	burstWaitDivisor    = 2
	sheddingWaitDivisor = 16

	// Each reply contributes 1/latencySmoothing of the latency.
	latencySmoothing = 8
)

// sender moves a client's waiting calls to its current path. Client.mutex guards it.
type sender struct {
	client *Client
	// queue has the sequences of the waiting calls, and of some that have ended. The operations of two-phase
	// commits are in twoPhaseQueue and leave first, because leaders abort a transaction that is slow.
	queue, twoPhaseQueue []uint64
	inFlightCount        int
	// deferred has the sequences of the calls that deferCall keeps, and of some that have ended. freedBytes is the
	// memory of the calls that have succeeded since the last resendDeferred.
	deferred             []uint64
	freedBytes           int
	lastAnsweredSequence uint64

	inFlightLimit, successCount int
	// refusalTime is when a refusal last cut the in-flight limit, or 0.
	refusalTime time.Duration
	// overloadTime is the last refusal, or the last time that an in-flight limit which one has cut held calls back.
	overloadTime time.Duration
	isShedding   bool

	sendTime, latency time.Duration
	// lingerLimit is that of the last reply.
	lingerLimit time.Duration
	// flushTime is when runFlush is due, or noDeadline. flushTimer is nil unless it waits for that time.
	flushTime  time.Duration
	flushTimer platform.Timer
	runFlush   func()

	// The section under construction, whose last call is lastCall.
	section       wire.Request
	sectionLength int
	deadline      time.Duration
	lastCall      *call
}

func (s *sender) initialize(c *Client) {
	*s = sender{client: c, inFlightLimit: maxInFlightLimit, lingerLimit: shortLinger, flushTime: noDeadline}
	flush := func(now time.Duration) {
		s.cancelFlush()
		s.flushIfDue(s.lingerLimit, now)
	}
	s.runFlush = func() { c.runTask(flush) }
}

// addCall sends a new call. A lone one leaves on the caller's goroutine.
func (s *sender) addCall(submitted *call, now time.Duration) {
	c := s.client
	current := c.selector.current
	switch {
	case c.calls.count > 1:
	case current != nil && current.canCarry(submitted):
		s.appendCall(current, submitted, now)
		s.endFrame(current, now)
		return
	default:
		c.executor.Submit(func() { c.runTask(c.selector.resume) })
	}
	s.queueCall(submitted)
	s.scheduleFlush(now)
}

func (s *sender) queueCall(pending *call) {
	pending.isWaiting = true
	if wire.IsTwoPhase(pending.encoded) {
		s.twoPhaseQueue = append(s.twoPhaseQueue, pending.sequence)
	} else {
		s.queue = append(s.queue, pending.sequence)
	}
}

func (s *sender) countQueued() int { return len(s.queue) + len(s.twoPhaseQueue) }

// requeueCall queues pending for another attempt. The caller runs scheduleFlush afterwards.
func (s *sender) requeueCall(pending *call) {
	s.endAttempt(pending)
	s.queueCall(pending)
	s.client.retryCount.Add(1)
}

// endAttempt stops waiting for the attempt of pending, if it has one.
func (s *sender) endAttempt(pending *call) {
	if pending.link != nil {
		pending.link.inFlightCount--
		pending.link = nil
		s.inFlightCount--
	}
}

// pruneQueues removes the calls that have ended from the front of the queues, and from anywhere once they are
// the majority.
func (s *sender) pruneQueues() {
	calls := &s.client.calls
	hasEnded := func(sequence uint64) bool { return calls.findCall(sequence) == nil }
	for _, queue := range [...]*[]uint64{&s.queue, &s.twoPhaseQueue, &s.deferred} {
		for len(*queue) > 0 && hasEnded((*queue)[0]) {
			*queue = (*queue)[1:]
		}
		if len(*queue) > 2*calls.count {
			*queue = slices.DeleteFunc(*queue, hasEnded)
		}
	}
}

func (s *sender) isOverloaded(now time.Duration) bool {
	return s.overloadTime != 0 && now-s.overloadTime < overloadMemory
}

// isQueueFull reports whether a new call with timeout would only wait and then fail.
func (s *sender) isQueueFull(timeout, now time.Duration) bool {
	if !s.isShedding || len(s.queue) == 0 || !s.isOverloaded(now) {
		return false
	}
	oldest := s.client.calls.findCall(s.queue[0])
	return oldest != nil && now-oldest.submitTime > timeout/sheddingWaitDivisor/2
}

// recordRefusal notes that the gateway had no capacity for an attempt that was sent at sendTime.
func (s *sender) recordRefusal(sendTime, now time.Duration) {
	s.overloadTime = now
	if sendTime > s.refusalTime {
		s.inFlightLimit = max(min(s.inFlightLimit, s.inFlightCount)*3/4, minInFlightLimit)
		s.refusalTime = now
	}
}

// recordResults notes resultCount results, of which one has taken latency.
func (s *sender) recordResults(resultCount int, latency time.Duration) {
	s.latency += (latency - s.latency) / latencySmoothing
	s.successCount += resultCount
	s.inFlightLimit = min(s.inFlightLimit+s.successCount/successesPerGrowth, maxInFlightLimit)
	s.successCount %= successesPerGrowth
}

// checkProgress runs periodically. It reopens an in-flight limit that calls on a stalled group have filled, and
// resumes after a full socket or a refusal by the client's own engine.
func (s *sender) checkProgress(now time.Duration) {
	if now-s.refusalTime >= overloadMemory {
		s.inFlightLimit = min(2*s.inFlightLimit, maxInFlightLimit)
	}
	s.resendDeferred(now)
	s.scheduleFlush(now)
}

// getSendTime returns the earliest time for the next frame, after a linger of at most lingerLimit.
func (s *sender) getSendTime(lingerLimit time.Duration) time.Duration {
	if s.inFlightCount == 0 || s.countQueued() >= maxSectionLength {
		return s.refusalTime + refusalDelay
	}
	if len(s.twoPhaseQueue) > 0 {
		lingerLimit = shortLinger
	}
	return max(s.sendTime+getLinger(s.latency, lingerLimit), s.refusalTime+refusalDelay)
}

func (s *sender) scheduleFlush(now time.Duration) {
	c := s.client
	hasPath := c.selector.current != nil && s.inFlightCount < s.inFlightLimit || c.isDirect.Load()
	if s.countQueued() == 0 || !hasPath {
		return
	}
	flushTime := max(s.getSendTime(s.lingerLimit), now)
	if s.flushTime <= max(flushTime, s.sendTime+shortLinger) {
		return
	}
	s.cancelFlush()
	s.flushTime = flushTime
	if delay := flushTime - now; delay > 0 {
		s.flushTimer = c.executor.After(delay, s.runFlush)
	} else {
		c.executor.Submit(s.runFlush)
	}
}

func (s *sender) cancelFlush() {
	if s.flushTimer != nil {
		s.flushTimer.Stop()
	}
	s.flushTimer = nil
	s.flushTime = noDeadline
}

// resume follows a reply or a change of path. A reply ends a long linger, so that one wakeup serves both frames.
func (s *sender) resume(now time.Duration) { s.flushIfDue(shortLinger, now) }

// flushIfDue sends the waiting calls, now if they need not wait longer.
func (s *sender) flushIfDue(lingerLimit, now time.Duration) {
	if s.countQueued() > 0 && now >= s.getSendTime(lingerLimit) {
		s.flush(now)
	} else {
		s.scheduleFlush(now)
	}
}

// flush sends the waiting calls that the in-flight limit admits.
func (s *sender) flush(now time.Duration) {
	c := s.client
	current := c.selector.current
	if current == nil && !c.isDirect.Load() {
		return
	}
	if s.flushTimer != nil {
		s.cancelFlush()
	}
	s.isShedding = s.isShedding && s.isOverloaded(now)
	isEmpty := s.flushQueue(&s.twoPhaseQueue, now) && s.flushQueue(&s.queue, now)
	s.endFrame(current, now)
	if !isEmpty && current != nil && current.conn.QueuedBytes() < maxUnsentBytes {
		s.scheduleFlush(now)
	}
}

// flushQueue takes calls from queue until a limit is reached, and reports whether it has taken all.
func (s *sender) flushQueue(queue *[]uint64, now time.Duration) bool {
	c := s.client
	current := c.selector.current
	for index, sequence := range *queue {
		pending := c.calls.findCall(sequence)
		switch {
		case pending == nil:
		case current == nil:
			if !c.sendDirectly(pending, now) {
				*queue = (*queue)[index:]
				return false
			}
		case s.hasWaitedTooLong(pending, now):
			s.isShedding = true
			c.failCall(pending, dispatch.ErrOverloaded)
		case s.inFlightCount >= s.inFlightLimit || s.sectionLength == 0 && s.isSocketFull(current):
			if s.inFlightLimit < maxInFlightLimit {
				s.overloadTime = now
			}
			*queue = (*queue)[index:]
			return false
		case pending.deadline <= now:
			c.failCall(pending, dispatch.ErrTimeout)
		case !current.canCarry(pending):
			c.failCall(pending, dispatch.ErrOutdatedGateway)
		default:
			s.appendCall(current, pending, now)
		}
	}
	*queue = (*queue)[:0]
	return true
}

func (s *sender) isSocketFull(l *link) bool {
	return l.conn.QueuedBytes()+len(s.client.due.frameBytes) >= maxUnsentBytes
}

func (s *sender) hasWaitedTooLong(pending *call, now time.Duration) bool {
	divisor := time.Duration(burstWaitDivisor)
	if s.isShedding {
		divisor = sheddingWaitDivisor
	}
	return s.isOverloaded(now) && now-pending.submitTime > (pending.deadline-pending.submitTime)/divisor
}

// appendCall starts an attempt of pending on l.
func (s *sender) appendCall(l *link, pending *call, now time.Duration) {
	// A second open attempt could apply after the refusal of the first has been reported as "not applied".
	if invariants.Enabled && pending.link != nil {
		invariants.Fail("call %d is sent to %s while it has an attempt at %s",
			pending.sequence, l.address, pending.link.address)
	}
	if watermark := pending.session.first.sequence; invariants.Enabled && watermark > pending.sequence {
		invariants.Fail("call %d is below its session's watermark %d", pending.sequence, watermark)
	}
	if s.lastCall != nil {
		hasOtherDeadline := (pending.deadline - s.deadline).Abs() > deadlineResolution
		if pending.session != s.lastCall.session || hasOtherDeadline || s.sectionLength == maxSectionLength {
			s.endSection(now)
		}
	}
	if s.lastCall == nil {
		s.deadline = pending.deadline
		s.section.Stamp = 0
		if version.Stamps.IsEnabled(uint32(l.conn.Peer().Version)) {
			s.section.Stamp = max(s.client.stamps.Get(), wire.MinStamp)
		}
		s.section.Session = pending.session.id
		s.section.Watermark = pending.session.first.sequence
	} else {
		s.lastCall.sectionNext = pending.sequence
	}
	s.section.Operations = pending.appendOperation(s.section.Operations, l, now)
	s.sectionLength++
	s.lastCall = pending
	pending.isWaiting = false
	pending.link = l
	pending.sectionNext = 0
	pending.sendTime = now
	l.inFlightCount++
	s.inFlightCount++
	due := &s.client.due
	if len(due.frameBytes)-due.getFrameStart()+len(s.section.Operations) >= targetFrameSize {
		s.endFrame(l, now)
	}
}

func (s *sender) endSection(now time.Duration) {
	if s.lastCall == nil {
		return
	}
	timeout := min(s.deadline-now, maxTimeout)
	s.section.Timeout = timeout - min(replyMargin, timeout/4)
	due := &s.client.due
	due.frameBytes = s.section.Append(due.frameBytes)
	s.section.Operations = s.section.Operations[:0]
	s.sectionLength = 0
	s.lastCall = nil
}

// endFrame makes the sections so far one frame on l.
func (s *sender) endFrame(l *link, now time.Duration) {
	s.endSection(now)
	due := &s.client.due
	if end := len(due.frameBytes); end > due.getFrameStart() {
		due.frames = append(due.frames, outgoingFrame{l.conn, end})
		s.sendTime = now
		s.client.selector.scheduleCheck()
	}
}
