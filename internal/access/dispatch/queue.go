package dispatch

import "time"

const (
	maxInFlightLimit = 16 << 10
	// minMovedInFlightLimit is the least first in-flight limit of a route that has moved to another group.
	minMovedInFlightLimit = 1 << 10
	// maxRouteInFlightBytes leaves part of maxGroupInFlightBytes to the group's other routes.
	maxRouteInFlightBytes = maxGroupInFlightBytes / 2
	// successesPerGrowth makes the server shed about one attempt in 16 during a sustained overload.
	successesPerGrowth = 16
	// The in-flight limit doubles each round trip once nothing was shed for both fastGrowthDelay and
	// fastGrowthRoundTrips. A lasting overload often spares one client for two round trips.
	fastGrowthDelay      = 50 * time.Millisecond
	fastGrowthRoundTrips = 3
	// A group whose replicas are far apart asks for a longer retry delay. Its round trips are as much longer, so each
	// success then adds one more to the limit for each retryDelayPerGrowth of that delay, up to maxFastGrowth.
	retryDelayPerGrowth = 8 * time.Millisecond
	maxFastGrowth       = 8
	// overloadMemory is how long a route counts as overloaded after it was shed.
	overloadMemory = 500 * time.Millisecond
	// limitMemory is how long a route without a backlog keeps an in-flight limit after its last retry delay.
	limitMemory = 5 * time.Second
	// A call with less time left than these margins is not sent: it would only add load and turn a
	// certain outcome into an unknown one.
	sendMargin           = 10 * time.Millisecond
	overloadedSendMargin = 100 * time.Millisecond

	// resendTimePerByte lengthens the delays after a large call is shed, because even a refusal costs the
	// server its transfer. It bounds a route's resent bytes at 8 MB/s for each call in its in-flight limit.
	resendTimePerByte = 125 * time.Nanosecond

	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 40 * time.Millisecond
)

// routeQueue is the backlog and the in-flight limit of a route. A route has one only from the first call
// that cannot be sent until its limit is maxInFlightLimit again. A newer route gets a new queue, so a redirect
// ends the retry delay at once.
type routeQueue struct {
	route *cachedRoute
	// isActive is set while the queue is in its group's queues.
	isActive bool
	backlog  backlog

	// inFlightLimit bounds route.inFlightCount+refusedCount.
	inFlightLimit int
	// refusedCount is the number of refusals that occupy the in-flight limit until retryTime.
	refusedCount int
	retryTime    time.Duration
	// minRetryDelay is 0 except on a piece that waits for its release.
	minRetryDelay time.Duration
	// stallCount is the number of retry delays since the last success.
	stallCount   int
	successCount int
	// lastShedTime is 0 if the route was never shed.
	lastShedTime time.Duration
	// shedRetryAfter is the delay that the group asked for at lastShedTime.
	shedRetryAfter time.Duration
	// fastGrowthTime is when the in-flight limit starts to double each round trip.
	fastGrowthTime time.Duration
	start          slowStart
}

// getQueue returns the queue of r, which it creates if necessary.
func (r *cachedRoute) getQueue() *routeQueue {
	if r.queue == nil {
		r.queue = &routeQueue{route: r, inFlightLimit: maxInFlightLimit}
		r.queue.backlog.flows = map[flowKey]*flow{}
		r.queue.backlog.continuations = newFlow(r.queue, flowKey{})
	}
	return r.queue
}

// inheritInFlightLimit bounds the limit of r by those of the routes that it replaces. With maxInFlightLimit, a cut
// would send the whole backlog to the overloaded source, whose refusals then delay the handoffs.
func (r *cachedRoute) inheritInFlightLimit(replaced []*cachedRoute) {
	for _, previous := range replaced {
		if previous.queue == nil || !previous.Overlaps(r.Span) {
			continue
		}
		inFlightLimit := previous.queue.inFlightLimit
		if previous.ServingGroup() != r.ServingGroup() {
			inFlightLimit = max(inFlightLimit, minMovedInFlightLimit)
		}
		q := r.getQueue()
		q.inFlightLimit = min(q.inFlightLimit, inFlightLimit)
	}
}

// restartInFlightLimits is the slow start after a change of leader. With the whole backlog of a failover, the new
// leader would spend its first 50 ms on reading and shedding calls, and its slow first batches would lower its limit.
func (g *group) restartInFlightLimits(startLimit int, now time.Duration) {
	groupLimit := max(min(minMovedInFlightLimit, startLimit), 2*g.usualInFlightCount)
	waitingCount := g.ready.count
	for _, q := range g.queues {
		waitingCount += q.backlog.callCount
	}
	if waitingCount <= 2*groupLimit {
		return
	}
	for c := g.ready.first; c != nil; {
		next := c.next
		if !c.route.isReplaced && !c.isExemptFromBacklog() {
			g.ready.remove(c)
			c.route.queueCall(c)
		}
		c = next
	}
	for _, q := range g.queues {
		share := max(groupLimit*q.backlog.callCount/waitingCount, roundRobinQuantum)
		q.inFlightLimit = min(q.inFlightLimit, share)
		q.retryTime = max(q.retryTime, now)
	}
}

// hasCapacity reports whether another call of r may be in flight, by the limits that apply without a queue.
func (r *cachedRoute) hasCapacity() bool {
	return r.inFlightCount < maxInFlightLimit && r.inFlightBytes < maxRouteInFlightBytes
}

// isUnused reports whether the route would behave the same without its queue.
func (q *routeQueue) isUnused(now time.Duration) bool {
	return q.backlog.callCount == 0 && q.inFlightLimit == maxInFlightLimit && q.refusedCount == 0 && !q.isOverloaded(now)
}

// isOutdated reports whether the queue only holds the limit of a past overload. That limit grows with successes,
// of which a quiet route has few.
func (q *routeQueue) isOutdated(now time.Duration) bool {
	return !q.isActive && q.retryTime != 0 && now-q.retryTime > limitMemory
}

func (q *routeQueue) isOverloaded(now time.Duration) bool {
	return q.lastShedTime != 0 && now-q.lastShedTime < overloadMemory
}

// hasCapacity reports whether the in-flight limit admits another call.
func (q *routeQueue) hasCapacity(now time.Duration) bool {
	if q.refusedCount > 0 && now >= q.retryTime {
		q.inFlightLimit = max(q.inFlightLimit-q.refusedCount, q.inFlightLimit/2, 1)
		q.refusedCount = 0
	}
	q.advanceSlowStart(now)
	return q.countFreeSlots() > 0 && q.route.hasCapacity()
}

func (q *routeQueue) countFreeSlots() int {
	return q.inFlightLimit - int(q.route.inFlightCount) - q.refusedCount
}

// recordShed notes that a call of size bytes was shed with retryAfter, and returns its retry delay.
func (q *routeQueue) recordShed(now, retryAfter time.Duration, size int) time.Duration {
	delay := time.Duration(size) * resendTimePerByte
	q.lastShedTime = now
	q.shedRetryAfter = retryAfter
	quietTime := max(fastGrowthDelay, fastGrowthRoundTrips*q.route.group.latency) + 4*delay
	q.fastGrowthTime = max(q.fastGrowthTime, now+quietTime)
	return retryAfter + delay
}

// recordRefusal accounts for a call in flight that the group asked to send again after delay.
func (q *routeQueue) recordRefusal(now, delay time.Duration) {
	q.start = slowStart{}
	if q.refusedCount == 0 {
		q.inFlightLimit = min(q.inFlightLimit, int(q.route.usedSlotCount))
		q.retryTime = now + max(delay, q.minRetryDelay, min(max(delay, minRetryDelay)<<min(q.stallCount/2, 8), maxRetryDelay))
		q.stallCount++
	}
	q.refusedCount++
}

func (q *routeQueue) recordSuccess(now time.Duration) {
	q.stallCount = 0
	q.raiseLimit(now)
}

// raiseLimit accounts for a call that the group has not refused.
func (q *routeQueue) raiseLimit(now time.Duration) {
	if q.inFlightLimit < maxInFlightLimit {
		q.successCount++
		switch {
		case now >= q.fastGrowthTime:
			growth := min(1+int(q.shedRetryAfter/retryDelayPerGrowth), maxFastGrowth)
			q.inFlightLimit = min(q.inFlightLimit+growth, maxInFlightLimit)
			q.successCount = 0
		case q.successCount >= successesPerGrowth:
			q.inFlightLimit++
			q.successCount = 0
		}
	}
}
