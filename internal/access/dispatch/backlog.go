package dispatch

import (
	"container/list"
	"iter"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// maxContinuationStreak is the number of continuations that are sent before another waiting call. Their first rounds
	// may have run on other groups, so this route's admission does not bound their rate.
	maxContinuationStreak = 3
	// minAbandonedWait is the wait from which a departed caller counts as having timed out. One that leaves sooner
	// may have closed only its sending half.
	minAbandonedWait = 50 * time.Millisecond
)

// backlog is the calls that wait on one route, and the order in which they are sent.
//
// Continuations go first. The other flows take turns, so each caller gets an equal share. If many callers have
// few calls each, a round of turns can outlast their timeouts, and no call would be answered in time. So once a
// short flow has failed, the short flows are served newest first, until they have stopped failing.
type backlog struct {
	// callCount is the number of calls in all flows.
	callCount int

	continuations      *flow
	continuationStreak int

	// flows has the other flows. Invariant: each has calls, and is in exactly one of turns and stack.
	flows map[flowKey]*flow
	// turns sends from its front, and stack from its back. Invariant: stack is empty unless isLIFO.
	turns, stack list.List
	// stackCredit divides the sends between stack and turns in proportion to their lengths.
	stackCredit int

	isLIFO bool
	// failedWait is how long the call of the last failure had waited, at failureTime.
	failedWait, failureTime time.Duration
	// lifoEndTime and fifoStartTime are like those of a flow.
	lifoEndTime, fifoStartTime time.Duration
}

func (b *backlog) pushCall(c *call) {
	if c.isContinuation() {
		b.continuations.pushCall(c)
		return
	}
	key := flowKey{caller: c.caller, isTwoPhase: wire.IsTwoPhase(c.encoded)}
	f := b.findFlow(key)
	switch {
	case f == nil:
		f = newFlow(b.continuations.queue, key)
		f.startTime = c.submitTime
		b.flows[key] = f
		f.beganDeparted = c.caller.HasDeparted()
		b.linkFlow(f, b.isLIFO && !f.beganDeparted)
		if c.wasSent && !f.isStacked { // A refusal does not cost the caller another round.
			b.turns.MoveToFront(f.element)
		}
	case f.isStacked && c.submitTime-f.startTime > tickInterval:
		// This caller keeps submitting, and would never be reached below the newer flows.
		b.moveFlow(f, false)
	}
	f.pushCall(c)
}

func (b *backlog) findFlow(key flowKey) *flow {
	if first := getFlow(b.turns.Front()); first != nil && first.key == key {
		return first // A lone caller needs no hashing.
	}
	return b.flows[key]
}

func getFlow(element *list.Element) *flow {
	if element == nil {
		return nil
	}
	f, _ := element.Value.(*flow)
	return f
}

func (b *backlog) getList(isStacked bool) *list.List {
	if isStacked {
		return &b.stack
	}
	return &b.turns
}

func (b *backlog) linkFlow(f *flow, isStacked bool) {
	f.isStacked = isStacked
	f.element = b.getList(isStacked).PushBack(f)
}

// moveFlow moves f to the back of stack or of turns.
func (b *backlog) moveFlow(f *flow, isStacked bool) {
	b.getList(f.isStacked).Remove(f.element)
	b.linkFlow(f, isStacked)
}

// recordRemoval follows the removal of a call from f.
func (b *backlog) recordRemoval(f *flow) {
	b.callCount--
	if f.getCallCount() > 0 {
		return
	}
	if f == b.continuations {
		f.isLIFO = false
		return
	}
	b.getList(f.isStacked).Remove(f.element)
	delete(b.flows, f.key)
}

// iterateFlows yields the flows that have calls. The loop's body may remove or move the current one.
func (b *backlog) iterateFlows() iter.Seq[*flow] {
	return func(yield func(*flow) bool) {
		if b.continuations.getCallCount() > 0 && !yield(b.continuations) {
			return
		}
		for _, flows := range [...]*list.List{&b.stack, &b.turns} {
			for element := flows.Front(); element != nil; {
				current := getFlow(element)
				element = element.Next()
				if !yield(current) {
					return
				}
			}
		}
	}
}

// getOldest returns the oldest call of some flow, or nil if there is none.
func (b *backlog) getOldest() *call {
	for f := range b.iterateFlows() {
		return f.getOldest()
	}
	return nil
}

// takeCalls removes all calls, and appends them to calls.
func (b *backlog) takeCalls(calls []*call) []*call {
	for c := b.getOldest(); c != nil; c = b.getOldest() {
		c.list.remove(c)
		calls = append(calls, c)
	}
	return calls
}

// selectFlow returns the flow whose turn it is, or nil if there are no calls.
func (b *backlog) selectFlow() *flow {
	isContinuationDue := b.continuationStreak < maxContinuationStreak || len(b.flows) == 0
	switch {
	case isContinuationDue && b.continuations.getCallCount() > 0:
		return b.continuations
	case b.stack.Len() > 0 && (b.stackCredit >= 0 || b.turns.Len() == 0):
		return getFlow(b.stack.Back())
	default:
		return getFlow(b.turns.Front())
	}
}

// endTurn precedes the sending of a call of f, which selectFlow has returned.
func (b *backlog) endTurn(f *flow) {
	if f == b.continuations {
		b.continuationStreak++
		return
	}
	b.continuationStreak = 0
	f.sentCount++
	if f.isStacked {
		b.stackCredit -= b.turns.Len()
	} else {
		b.stackCredit += b.stack.Len()
		b.turns.MoveToBack(f.element)
	}
	if f.isStacked && !f.isShort() {
		b.moveFlow(f, false)
	}
}

// recordFailure notes that c, which is still in its flow, fails for overload.
func (b *backlog) recordFailure(c *call, now time.Duration) {
	failed := c.list.flow
	failed.recordFailure(c, now)
	if failed == b.continuations || failed.beganDeparted || !failed.isShort() || c.submitTime < b.fifoStartTime {
		return
	}
	b.failureTime = now
	b.failedWait = now - c.submitTime
	if b.isLIFO {
		return
	}
	b.isLIFO = true
	b.lifoEndTime = now + maxLIFOTimeouts*b.failedWait
	b.stackCredit = 0
	for f := range b.iterateFlows() {
		if f != b.continuations && f.isShort() && !f.beganDeparted {
			b.moveFlow(f, true)
		}
	}
}

// endLIFOIfDue returns to turns once the stack is recent or has stopped failing. LIFO itself fails the oldest calls
// of a closed loop that turns would serve in time, so a period also ends at lifoEndTime. It then passes the stacked
// calls to fail, because the turns would otherwise begin with a round that is too long. That spares those with
// hasLongerTimeout.
func (b *backlog) endLIFOIfDue(now time.Duration, fail func(*call)) {
	if !b.isLIFO {
		return
	}
	b.trimStack(now, fail)
	bottom := getFlow(b.stack.Front())
	hasRecovered := bottom == nil || now-bottom.startTime < b.failedWait/2 || now-b.failureTime > b.failedWait
	if !hasRecovered && now < b.lifoEndTime {
		return
	}
	b.isLIFO = false
	if !hasRecovered {
		b.fifoStartTime = now
	}
	for b.stack.Len() > 0 {
		f := getFlow(b.stack.Back())
		if hasRecovered || b.hasLongerTimeout(f.getOldest()) {
			b.moveFlow(f, false)
			b.turns.MoveToFront(f.element)
		} else {
			fail(f.getOldest())
		}
	}
}

// hasLongerTimeout reports whether the caller of c still waits, and may wait much longer than the last failed one did.
func (b *backlog) hasLongerTimeout(c *call) bool {
	return c.deadline-c.submitTime > 2*b.failedWait && !c.caller.HasDeparted()
}

// trimStack removes the flows that have outlasted failedWait, so that callers with a short timeout starve no others.
// Those that still wait take turns. The calls of departed ones fail now, before their wait can pass for a timeout.
func (b *backlog) trimStack(now time.Duration, fail func(*call)) {
	for f := getFlow(b.stack.Front()); f != nil && now-f.startTime > b.failedWait; f = getFlow(b.stack.Front()) {
		switch oldest := f.getOldest(); {
		case b.hasLongerTimeout(oldest):
			b.moveFlow(f, false)
		case b.isAbandoned(oldest, now):
			b.failureTime = now
			fail(oldest)
		default:
			return
		}
	}
}

// isAbandoned reports whether the caller of c, which is in a flow, has left after a wait while others still wait.
func (b *backlog) isAbandoned(c *call, now time.Duration) bool {
	f := c.list.flow
	if f == b.continuations || f.key.isTwoPhase || !c.caller.HasDeparted() {
		return false
	}
	return b.callCount > f.getCallCount() && now-c.submitTime >= minAbandonedWait
}
