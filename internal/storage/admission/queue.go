package admission

import "time"

const (
	// minLimit keeps batches large enough to amortize a log write and a round trip.
	minLimit = 160
	// initialLimit lets a new leader take over a saturated group's load before its first sample.
	initialLimit = 4000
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
}

func newQueue(maxCost Cost) queue {
	maxLimit := max(maxCost/reserveFactor, minLimit)
	return queue{limit: min(initialLimit, maxLimit), maxLimit: maxLimit}
}

// adaptLimit moves the limit towards the backlog that the queue serves within delay, beyond its base latency.
func (q *queue) adaptLimit(cost, backlog Cost, latency, delay time.Duration) {
	// The shares of one backlog's batches add up to 1, however finely it is batched.
	share := cost / max(backlog, cost, idleCost)
	if latency < q.baseLatency {
		q.baseLatency = latency
	} else if backlog <= 2*minLimit {
		q.baseLatency += time.Duration(share * float64(latency-q.baseLatency) / 4)
	}
	permitted := q.baseLatency + delay
	estimate := min(backlog*float64(permitted)/float64(max(latency, time.Microsecond)), q.maxLimit)
	// A low estimate from a short or fast queue reflects the offered load, not the capacity.
	isShort := backlog < q.limit/2 && (!q.hasVariableCost || latency < slowLatencyFactor*permitted)
	if estimate < q.limit && (latency <= permitted || isShort) {
		return
	}
	q.limit = max(q.limit+share/4*(estimate-q.limit), minLimit)
}
