package admission

import "time"

const (
	// minLimit keeps batches large enough to amortize a log write and a round trip.
	minLimit = 160
	// initialLimit lets a new leader take over a saturated group's load before its first sample.
	initialLimit = 6000
	// slowLatencyFactor times the permitted latency is overload, even with a short backlog.
	slowLatencyFactor = 4
)

// queue is the work in flight of one class, and the estimator of its limit.
//
// A batch that was answered latency after it joined a backlog shows a service rate of at least
// backlog/latency. The limit follows that rate times the permitted latency.
type queue struct {
	inFlight        Cost
	limit           Cost
	maxLimit        Cost
	hasBackpressure bool
	// hasVariableCost is true for reads, which cost a hundred times more from the disk. Deadlines
	// can then keep the backlog of an overload far below the limit.
	hasVariableCost bool
	// baseLatency is the latency without queueing: round trips and log writes. Only batches with a
	// backlog near minLimit raise it, so a standing queue never counts as base latency.
	baseLatency time.Duration
	// delay is the queueing delay that the limit permits.
	delay time.Duration
	// overloadStart and lastShedTime delimit the latest overload.
	overloadStart, lastShedTime time.Duration
}

func newQueue(maxCost Cost) queue {
	maxLimit := max(maxCost/reserveFactor, minLimit)
	return queue{limit: min(initialLimit, maxLimit), maxLimit: maxLimit, delay: TargetDelay}
}

func (q *queue) recordShed(now time.Duration) {
	if now-q.lastShedTime > overloadGap {
		q.overloadStart = now
	}
	q.lastShedTime = now
}

// selectDelay keeps a long queue for a burst or a short stall, and shortens a standing one.
func (q *queue) selectDelay(now time.Duration, hasProtectedRoute bool, syncLatency time.Duration) {
	q.delay = TargetDelay
	if hasProtectedRoute && now-q.lastShedTime <= overloadGap && q.lastShedTime-q.overloadStart >= sustainedOverload {
		q.delay = min(max(sharedSyncCount*syncLatency, minSharedDelay), TargetDelay)
	}
}

func (q *queue) adaptLimit(cost, backlog Cost, latency time.Duration) {
	// The shares of one backlog's batches add up to 1, however finely it is batched.
	share := cost / max(backlog, cost, idleCost)
	if latency < q.baseLatency {
		q.baseLatency = latency
	} else if backlog <= 2*minLimit {
		q.baseLatency += time.Duration(share * float64(latency-q.baseLatency) / 4)
	}
	permitted := q.baseLatency + q.delay
	estimate := min(backlog*float64(permitted)/float64(max(latency, time.Microsecond)), q.maxLimit)
	// A low estimate from a short or fast queue reflects the offered load, not the capacity.
	isShort := backlog < q.limit/2 && (!q.hasVariableCost || latency < slowLatencyFactor*permitted)
	if estimate < q.limit && (latency <= permitted || isShort) {
		return
	}
	q.limit = max(q.limit+share/4*(estimate-q.limit), minLimit)
}
