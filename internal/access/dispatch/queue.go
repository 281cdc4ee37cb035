package dispatch

import (
	"cmp"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	maxWindow = 16 << 10
	// minMovedWindow is the least first window of a route that has moved to another group.
	minMovedWindow = 1 << 10
	// maxRouteInFlightBytes leaves part of maxGroupInFlightBytes to the group's other routes.
	maxRouteInFlightBytes = maxGroupInFlightBytes / 2
	// successesPerGrowth makes the server shed about one attempt in 16 during a sustained overload.
	successesPerGrowth = 16
	// fastGrowthDelay is the time without shedding after which the window doubles each round trip.
	fastGrowthDelay = 50 * time.Millisecond
	// overloadMemory is how long a route counts as overloaded after it was shed.
	overloadMemory = 500 * time.Millisecond
	// A call with less time left than these margins is not sent: it would only add load and turn a
	// certain outcome into an unknown one.
	sendMargin           = 10 * time.Millisecond
	overloadedSendMargin = 100 * time.Millisecond

	// resendTimePerByte lengthens the delays after a large call is shed, because even a refusal costs the
	// server its transfer. It bounds a route's resent bytes at 8 MB/s for each call in its window.
	resendTimePerByte = 125 * time.Nanosecond

	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 40 * time.Millisecond
)

// routeQueue is a cached route with its backlog and congestion window. A newer route gets a new
// queue, so a redirect ends the retry delay at once.
type routeQueue struct {
	route keyspace.Route
	// group is set when the first call is queued.
	group *group
	// active is set while the queue is in group.queues.
	active bool
	// The waiting calls, in the order in which they are sent: those that were sent before, the others
	// that the group has counted as offered load, and the rest.
	retried, counted, uncounted callList

	// window bounds inFlightCount+refusedCount.
	window                       int
	inFlightCount, inFlightBytes int
	// usedWindow is the part of window in use after the last send. Unlike inFlightCount, it does not
	// fall with the successes that precede a refusal in one response.
	usedWindow int
	// refusedCount is the number of refusals that occupy the window until retryTime.
	refusedCount int
	retryTime    time.Duration
	// stallCount is the number of retry delays since the last success.
	stallCount   int
	successCount int
	// lastShedTime is 0 if the route was never shed.
	lastShedTime time.Duration
	// fastGrowthTime is when the window starts to double each round trip.
	fastGrowthTime time.Duration
	// isLIFO is set when a call of an overloaded route fails, until the backlog is recent again.
	isLIFO bool
}

// newRouteQueue returns the queue of route, which inherits the windows of the queues that it replaces.
// With a full window, a cut would send the whole backlog to the overloaded source, whose refusals then
// delay the handoffs.
func newRouteQueue(route keyspace.Route, replaced []*routeQueue) *routeQueue {
	q := &routeQueue{route: route, window: maxWindow}
	for _, previous := range replaced {
		switch {
		case !previous.route.Overlaps(route.Span):
		case previous.route.ServingGroup() == route.ServingGroup():
			q.window = min(q.window, previous.window)
		default:
			q.window = min(q.window, max(previous.window, minMovedWindow))
		}
	}
	return q
}

func (q *routeQueue) push(c *call) {
	switch {
	case c.wasSent:
		q.retried.pushBack(c)
	case c.counted:
		q.counted.pushBack(c)
	default:
		q.uncounted.pushBack(c)
	}
}

func (q *routeQueue) getBacklog() int { return q.retried.count + q.counted.count + q.uncounted.count }

// selectNext returns the next call to send, or nil. The order is FIFO, so no call fails while the
// group can serve the backlog in time. Once an overload has failed a call, some fail in any order, and
// LIFO keeps the others fast, also as soon as the overload ends.
func (q *routeQueue) selectNext(now time.Duration) *call {
	oldest := q.getOldest()
	if q.isLIFO {
		// A retried call may be recent although the calls that LIFO has skipped are not.
		skipped := cmp.Or(q.counted.first, oldest)
		q.isLIFO = oldest != nil && q.isOverloaded(now) && (oldest.isPastHalfTimeout(now) || skipped.isPastHalfTimeout(now))
	}
	if !q.isLIFO {
		return oldest
	}
	return cmp.Or(q.uncounted.last, q.counted.last, q.retried.last)
}

// getOldest returns the call at the front of the backlog, or nil.
func (q *routeQueue) getOldest() *call {
	return cmp.Or(q.retried.first, q.counted.first, q.uncounted.first)
}

func (q *routeQueue) isOverloaded(now time.Duration) bool {
	return q.lastShedTime != 0 && now-q.lastShedTime < overloadMemory
}

// hasCapacity reports whether the window admits another call.
func (q *routeQueue) hasCapacity(now time.Duration) bool {
	if q.refusedCount > 0 && now >= q.retryTime {
		q.window = max(q.window-q.refusedCount, q.window/2, 1)
		q.refusedCount = 0
	}
	return q.inFlightCount+q.refusedCount < q.window && q.inFlightBytes < maxRouteInFlightBytes
}

// recordShed notes that a call of size bytes was shed, and returns the delay that its size adds.
func (q *routeQueue) recordShed(now time.Duration, size int) time.Duration {
	delay := time.Duration(size) * resendTimePerByte
	q.lastShedTime, q.fastGrowthTime = now, max(q.fastGrowthTime, now+fastGrowthDelay+4*delay)
	return delay
}

// recordRefusal accounts for a call in flight that the group asked to send again after delay.
func (q *routeQueue) recordRefusal(now, delay time.Duration) {
	if q.refusedCount == 0 {
		q.window = min(q.window, q.usedWindow)
		q.retryTime = now + max(delay, min(max(delay, minRetryDelay)<<min(q.stallCount/2, 8), maxRetryDelay))
		q.stallCount++
	}
	q.refusedCount++
}

func (q *routeQueue) recordSuccess(now time.Duration) {
	q.stallCount = 0
	if q.window < maxWindow {
		q.successCount++
		if q.successCount >= successesPerGrowth || now >= q.fastGrowthTime {
			q.window, q.successCount = q.window+1, 0
		}
	}
}
