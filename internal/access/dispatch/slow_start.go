package dispatch

import "time"

// A leader reads its connections in order, and often more slowly than a step of load arrives. Whatever the engines send
// before its first refusal therefore delays its other routes, its redirects, and the reports from which the scheduler
// sizes the cut. So all engines of a cluster's gateways share one first in-flight limit for a route.
const (
	totalStartLimit = 4 << 10
	minStartLimit   = 16
	// burstDuration is how long the calls of one pipeline may take to arrive. They are not held back.
	burstDuration = 2 * time.Millisecond
	// A limit that no refusal has confirmed doubles each startGrowthInterval, because its calls may wait for a lock.
	startGrowthInterval = 100 * time.Millisecond
	// Pieces that outnumber their shared limit wait after a refusal for pieceRetryDelay times that ratio.
	pieceRetryDelay    = 20 * time.Millisecond
	maxPieceRetryDelay = 100 * time.Millisecond

	// totalSampleCount is the number of samples that stand for the held-back calls of all engines for one group.
	totalSampleCount = 1 << 10
	minSampleCount   = 4
	maxSampleCount   = 64
)

// slowStart is the part of a [routeQueue] whose in-flight limit follows no refusal.
type slowStart struct {
	// growthTime is 0 unless the route is in a slow start.
	burstEndTime, growthTime time.Duration
}

// divideLimits sets the shares of e, which is one of senderCount engines.
func (e *Engine) divideLimits(senderCount int) {
	e.startLimit = maxInFlightLimit
	if limit := max(totalStartLimit/senderCount, minStartLimit); limit < minMovedInFlightLimit {
		e.startLimit = limit
	}
	e.sampleCount = min(max(totalSampleCount/senderCount, minSampleCount), maxSampleCount)
}

// beginSlowStartIfDue limits a route without a queue if it has just become busy.
func (e *Engine) beginSlowStartIfDue(route *cachedRoute) {
	isBusy := int(route.inFlightCount) >= e.startLimit && e.startLimit < maxInFlightLimit
	if !isBusy || route.queue != nil || route.busyTime != 0 && e.now-route.busyTime <= limitMemory {
		return
	}
	e.beginSlowStart(route)
	route.queue.start.burstEndTime = e.now + burstDuration
}

func (e *Engine) beginSlowStart(route *cachedRoute) {
	q := route.getQueue()
	q.inFlightLimit = e.startLimit
	q.start.growthTime = e.now + startGrowthInterval
	q.retryTime = e.now // For isOutdated.
}

// limitPieces follows the replacement of previous. Its backlog reaches a new group no faster than a step does, and the
// pieces that wait for their release share its limit.
func (e *Engine) limitPieces(previous *cachedRoute) {
	if previous.queue == nil || previous.group == nil || e.startLimit == maxInFlightLimit {
		return
	}
	var unreleased []*routeQueue
	for _, piece := range e.routes.routes[e.routes.search(previous.Start):] {
		if !piece.Overlaps(previous.Span) {
			break
		}
		hasMoved := piece.ServingGroup() != previous.ServingGroup()
		if hasMoved || previous.queue.isInSlowStart() {
			e.beginSlowStart(piece)
		}
		if !hasMoved && piece.IsMoving() {
			unreleased = append(unreleased, piece.getQueue())
		}
	}
	sharedLimit := max(previous.queue.inFlightLimit, e.startLimit)
	for _, q := range unreleased {
		q.inFlightLimit = min(q.inFlightLimit, max(sharedLimit/len(unreleased), 1))
		if len(unreleased) > sharedLimit {
			q.minRetryDelay = min(pieceRetryDelay*time.Duration(len(unreleased))/time.Duration(sharedLimit), maxPieceRetryDelay)
			q.refusedCount = 1
			q.retryTime = e.now + time.Duration(e.platform.Random()%uint64(q.minRetryDelay))
		}
	}
}

func (q *routeQueue) isInSlowStart() bool { return q.start.growthTime != 0 }

// advanceSlowStart raises the in-flight limit by time, for a call that waits.
func (q *routeQueue) advanceSlowStart(now time.Duration) {
	switch {
	case !q.isInSlowStart() || q.countFreeSlots() >= q.backlog.callCount:
	case now < q.start.burstEndTime:
		q.inFlightLimit = min(int(q.route.inFlightCount)+q.backlog.callCount, maxInFlightLimit)
	case now >= q.start.growthTime:
		q.inFlightLimit = min(2*q.inFlightLimit, maxInFlightLimit)
		q.start.growthTime = now + startGrowthInterval
	}
}

// passesSlowStart reports whether c ignores a limit that may be filled by the calls that wait for it.
func (c *call) passesSlowStart() bool {
	q := c.route.queue
	return q != nil && q.isInSlowStart() && c.isContinuation()
}
