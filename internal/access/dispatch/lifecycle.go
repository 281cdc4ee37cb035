package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// trackCall makes c, which comes from the inbox, one of the engine's unfinished calls.
func (e *Engine) trackCall(c *call) {
	e.deadlines.add(c)
	e.pendingBytes += int(c.size)
	if c.isForwarded() {
		e.forwarded.add(c)
	}
}

// admitCall takes over a submitted call, whose route assignRoutes has set.
func (e *Engine) admitCall(c *call) {
	if c.submitTime == 0 {
		c.submitTime = e.now
	}
	e.trackCall(c)
	switch {
	case c.isDenied:
		e.failCall(c, errOutsideGrant)
		return
	case c.deadline <= e.now:
		e.failCall(c, ErrTimeout)
		return
	case c.getOpcode().HasSteps() && e.crossGroup.refuseCall(e, c):
		return
	}
	for e.pendingBytes > e.maxPendingBytes {
		longest := e.findLongestFlow()
		if longest == nil {
			e.failCall(c, ErrOverloaded)
			return
		}
		e.failOverloadedCall(longest.getOldest())
	}
	e.scheduleTimer(getDueTime(c.deadline))
	if !e.mergeRead(c) {
		e.queueOnRoute(c, c.route)
	}
	if c.delegated != nil {
		e.admitDelegation(c)
	}
}

// findLongestFlow returns the flow to evict from, or nil if no route has a backlog.
func (e *Engine) findLongestFlow() *flow {
	if e.evictionFlow != nil && e.evictionFlow.getCallCount() > 0 {
		return e.evictionFlow
	}
	e.evictionFlow = nil
	longestBacklog := 0
	visitQueue := func(q *routeQueue) {
		for f := range q.backlog.iterateFlows() {
			if f.getCallCount() > longestBacklog {
				e.evictionFlow = f
				longestBacklog = f.getCallCount()
			}
		}
	}
	visitQueue(e.resolver.unrouted)
	for _, g := range e.groupList {
		for _, q := range g.queues {
			visitQueue(q)
		}
		if g.starts.held != nil {
			visitQueue(g.starts.held)
		}
	}
	return e.evictionFlow
}

// ReturnUnrouted passes the operations that wait for a route to resubmit, on the engine's executor, and reports no
// outcome for them. None of them was sent. The callback of a forwarded operation is nil. Chains stay.
func (e *Engine) ReturnUnrouted(
	resubmit func(operation *wire.Operation, deadline time.Duration, callback Callback, token uint64),
) {
	returnCalls := func() {
		for _, c := range e.resolver.unrouted.backlog.takeCalls(nil) {
			if len(c.operations) > 1 || c.wasSent || c.merged != nil {
				e.routeCall(c)
				continue
			}
			var operation wire.Operation
			_, _ = operation.Decode(wire.AddAttemptAge(c.encoded, e.now-c.submitTime)) // It was validated at submission.
			e.finishCall(c)
			resubmit(&operation, c.deadline, c.callback, c.token)
		}
	}
	e.executor.Submit(func() { e.runTask(returnCalls) })
}

// routeCall makes c, which is in no list, wait for the next send on the route of its key.
func (e *Engine) routeCall(c *call) { e.queueOnRoute(c, e.routes.find(c.getKey())) }

// queueOnRoute is routeCall for a known route, which is nil if the key has none.
func (e *Engine) queueOnRoute(c *call, route *cachedRoute) {
	if route == nil {
		c.route = e.resolver.unrouted.route
		e.resolver.unrouted.backlog.pushCall(c)
		return
	}
	if route.group == nil {
		route.group = e.getGroup(route.ServingGroup())
	}
	if c.getOpcode().HasSteps() && c.roundLimiter == nil && !c.wasSent {
		e.beginRound(c, route.group)
	}
	if c.holdsLock() {
		route.group.hasLockHolder = true
	}
	c.route = route
	if route.queue != nil && route.queue.isOutdated(e.now) {
		route.queue = nil
	}
	if route.queue == nil || c.isExemptFromBacklog() {
		route.group.ready.pushBack(c)
	} else {
		route.queueCall(c)
	}
	e.markDirty(route.group)
}

// queueCall adds c, which is in no list, to the backlog of r.
func (r *cachedRoute) queueCall(c *call) {
	q := r.getQueue()
	q.backlog.pushCall(c)
	if !q.isActive {
		q.isActive = true
		r.group.queues = append(r.group.queues, q)
	}
}

// expireCall fails c, which has missed its deadline.
func (e *Engine) expireCall(c *call) {
	if c.isWaiter() {
		e.failCall(c, e.explainTimeout(cmp.Or(c.merged.call, c)))
		return
	}
	cause := e.explainTimeout(c)
	switch {
	case errors.Is(cause, ErrOverloaded) && c.list.flow != nil:
		c.list.flow.queue.backlog.recordFailure(c, e.now)
	case c.peer != nil && c.route.queue != nil && c.isPastHalfTimeout(c.sendTime):
		// The in-flight limit has delayed c, and the group has not refused it. Without growth, a limit that is just too low
		// would send every call too late for the round trip, and no success would ever raise it.
		c.route.queue.raiseLimit(e.now)
	}
	e.failCall(c, cause)
}

// explainTimeout returns the best explanation of why c has no result.
func (e *Engine) explainTimeout(c *call) error {
	switch g := c.route.group; {
	case c.list == &e.delegation.pending:
		return ErrTimeout
	case g == nil:
		return describeTimeout(e.resolver.timeoutMessage, e.resolver.lastError)
	case g.leader == nil && errors.Is(g.lastError, transport.ErrCredentialRefused):
		return fmt.Errorf("%w: %w", ErrPermissionDenied, g.lastError)
	case g.leader == nil:
		return describeTimeout(NoLeaderMessage, g.lastError)
	case c.list.flow != nil && c.list.flow.queue.isOverloaded(e.now):
		return ErrOverloaded
	}
	return ErrTimeout
}

// failOverloadedCall fails c, which waits in the backlog of an overloaded route.
func (e *Engine) failOverloadedCall(c *call) {
	c.list.flow.queue.backlog.recordFailure(c, e.now)
	e.failCall(c, ErrOverloaded)
}

// failCall reports cause for each unanswered operation of c.
func (e *Engine) failCall(c *call, cause error) {
	for index, operation := range c.operations {
		if !operation.isAnswered {
			e.reportOutcome(c, uint64(index), nil, &Error{Cause: cause, Unknown: c.openAttempts > 0 && operation.isWrite})
		}
	}
	e.finishCall(c)
}

func (e *Engine) finishCall(c *call) {
	if c.route != nil && c.route.group != nil {
		c.route.group.latencyReport.add(e.now-c.submitTime, e.now)
	}
	if c.roundLimiter != nil {
		e.endRound(c)
	}
	e.detachCall(c)
	if c.isWaiter() {
		e.merger.waiterBytes -= int(c.size)
	}
	if c.isForwarded() {
		e.forwarded.remove(c)
	}
	c.releaseSequence()
	e.deadlines.remove(c)
	e.pendingBytes -= int(c.size)
	e.finishedCalls = append(e.finishedCalls, c)
	if invariants.Enabled && (e.deadlines.count == 0) != (e.pendingBytes == 0) {
		invariants.Fail("%d unfinished calls have %d bytes", e.deadlines.count, e.pendingBytes)
	}
}

// detachCall removes c from its list, and from the in-flight totals if it was sent.
func (e *Engine) detachCall(c *call) {
	if c.list != nil {
		c.list.remove(c)
	}
	if c.peer == nil {
		return
	}
	g := c.peer.group
	c.peer = nil
	c.route.inFlightCount--
	c.route.inFlightBytes -= c.size
	g.inFlightBytes -= int(c.size)
	if invariants.Enabled && (g.inFlight.count == 0) != (g.inFlightBytes == 0) {
		invariants.Fail("group %d has %d calls of %d bytes in flight", g.id, g.inFlight.count, g.inFlightBytes)
	}
	if g.hasWaitingCalls() {
		e.markDirty(g)
	}
}

// requeueCall queues c, which is in flight, for another attempt.
func (e *Engine) requeueCall(c *call) {
	e.detachCall(c)
	if c.openAttempts == 0 {
		// No attempt can apply, so c need not keep the session's watermark from advancing.
		c.releaseSequence()
	}
	e.routeCall(c)
}
