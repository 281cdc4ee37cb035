package dispatch

import (
	"cmp"
	"container/list"
	"time"
)

// maxLIFOTimeouts bounds a LIFO period, in timeouts of the failing calls.
const maxLIFOTimeouts = 8

// flowKey separates the operations of two-phase commits from their caller's others. Behind a long backlog of those,
// each would wait until leaders had aborted its transaction.
type flowKey struct {
	caller     *Caller
	isTwoPhase bool
}

// flow is one caller's part of a route's backlog, or the continuations of all callers.
type flow struct {
	queue *routeQueue
	key   flowKey
	// element is in the backlog's stack if isStacked, and otherwise in its turns.
	element   *list.Element
	isStacked bool
	// beganDeparted is set if the caller had departed before the first call. It still submits the rest of its input, so
	// its failures show no timeout.
	beganDeparted bool
	// startTime is when the first call was submitted, and sentCount the number of turns since then.
	startTime time.Duration
	sentCount int
	// The waiting calls, in the order in which they are sent: those that were sent before, the others
	// that the group has counted as offered load, and the rest.
	retried, counted, uncounted callList
	// isLIFO is set when a call fails on an overloaded route, until the backlog is recent again or until lifoEndTime.
	isLIFO                     bool
	lifoStartTime, lifoEndTime time.Duration
	// fifoStartTime is when a LIFO period last ended by its limit.
	fifoStartTime time.Duration
}

func newFlow(queue *routeQueue, key flowKey) *flow {
	f := &flow{queue: queue, key: key}
	for _, calls := range f.getLists() {
		calls.flow = f
	}
	return f
}

func (f *flow) getLists() [3]*callList { return [...]*callList{&f.retried, &f.counted, &f.uncounted} }

func (f *flow) pushCall(c *call) {
	switch {
	case c.wasSent:
		f.retried.pushBack(c)
	case c.isCounted:
		f.counted.pushBack(c)
	default:
		f.uncounted.pushBack(c)
	}
}

func (f *flow) getCallCount() int { return f.retried.count + f.counted.count + f.uncounted.count }

// isShort reports whether f has had too few turns to show that it gets its share.
func (f *flow) isShort() bool { return f.sentCount < roundRobinQuantum }

// markCounted moves the first uncounted call to the counted ones, and returns it.
func (f *flow) markCounted() *call {
	c := f.uncounted.first
	c.isCounted = true
	f.uncounted.unlink(c)
	f.counted.link(c)
	return c
}

// getOldest returns the call at the front of the backlog, or nil.
func (f *flow) getOldest() *call { return cmp.Or(f.retried.first, f.counted.first, f.uncounted.first) }

// recordFailure notes that c failed for overload. LIFO itself fails the oldest calls of a closed loop that FIFO would
// serve in time, so each LIFO period ends, and only a call that has waited in FIFO order throughout starts the next.
func (f *flow) recordFailure(c *call, now time.Duration) {
	switch {
	case f.isLIFO && now >= f.lifoEndTime:
		f.isLIFO = false
		f.fifoStartTime = now
	case !f.isLIFO && c.submitTime >= f.fifoStartTime:
		f.isLIFO = true
		f.lifoStartTime = now
		f.lifoEndTime = now + maxLIFOTimeouts*(c.deadline-c.submitTime)
	}
}

// isStale reports whether c, which selectNext has returned, remains from a lasting overload that has ended: LIFO has
// served all newer calls. The rest would keep the group saturated until its deadlines, and delay other clients' calls.
func (f *flow) isStale(c *call, now time.Duration) bool {
	isLasting := f.isLIFO && now-f.lifoStartTime >= c.deadline-c.submitTime
	return isLasting && !c.isContinuation() && c.isPastHalfTimeout(now)
}

// selectNext returns the next call of a flow that is not empty. The order is FIFO, so no call fails while
// the group can serve the backlog in time. Once an overload has failed a call, some fail in any order, and
// LIFO keeps the others fast, also as soon as the overload ends.
func (f *flow) selectNext(now time.Duration) *call {
	oldest := f.getOldest()
	if f.isLIFO {
		// A retried call may be recent although the calls that LIFO has skipped are not.
		skipped := cmp.Or(f.counted.first, oldest)
		isBacklogOld := oldest.isPastHalfTimeout(now) || skipped.isPastHalfTimeout(now)
		f.isLIFO = isBacklogOld && f.queue.isOverloaded(now)
	}
	if !f.isLIFO {
		return oldest
	}
	// A new call that was shed must not wait for the backlog of a burst that has ended.
	newest := cmp.Or(f.uncounted.last, f.counted.last, f.retried.last)
	if retried := f.retried.last; retried != nil && retried.submitTime > newest.submitTime {
		return retried
	}
	return newest
}
