package admission

import "time"

const (
	// minLimit keeps batches large enough to amortize a log write and a round trip.
	minLimit = 160
	// initialLimit lets a new leader take over a saturated group's load before its first sample.
	initialLimit = 4000
	// slowLatencyFactor times the permitted latency is overload, even with a short backlog.
	slowLatencyFactor = 4
	// maxCostPerMemory bounds the cost in flight relative to Config.MaxMemoryCost, however small the operations are.
	maxCostPerMemory = 4
	// surchargeWindow is the work over which a queue averages its surcharge: a few batches.
	surchargeWindow = 4000
	// maxWorkPerCost is about that of gets that read the disk twice.
	maxWorkPerCost = 50
)

// queue is the work in flight of one class, and the estimator of its limit.
//
// A batch that was answered latency after it joined a backlog shows a service rate of at least
// backlog/latency. The limit follows that rate times the permitted latency.
type queue struct {
	inFlight Cost
	// limit bounds the work in flight, which is inFlight times workPerCost.
	limit Cost
	// workPerCost is at least 1. It follows recentSurcharge and recentCost, which decay together.
	workPerCost     float64
	recentSurcharge Cost
	recentCost      Cost
	// memoryLimit is to memoryCost what limit is to inFlight. An admission adds its whole cost to memoryCost,
	// until [Controller.SetMemoryCost] corrects that.
	memoryCost      Cost
	memoryLimit     Cost
	hasBackpressure bool
	// hasVariableCost is true for reads, which cost a hundred times more from the disk. Deadlines
	// can then keep the backlog of an overload far below the limit.
	hasVariableCost bool
	// baseLatency is the latency without queueing: round trips and log writes. Only batches with a
	// backlog near minLimit raise it, so a standing queue never counts as base latency.
	baseLatency time.Duration
}

func newQueue(maxMemoryCost Cost) queue {
	memoryLimit := max(maxMemoryCost/reserveFactor, minLimit)
	return queue{limit: min(initialLimit, memoryLimit), memoryLimit: memoryLimit, workPerCost: 1}
}

// hasCapacity reports whether cost keeps the queue below factor times its limits.
func (q *queue) hasCapacity(cost Cost, factor float64) bool {
	return (q.inFlight+cost)*q.workPerCost < factor*q.limit && q.memoryCost+cost < factor*q.memoryLimit
}

func (q *queue) addCost(cost Cost) {
	q.inFlight += cost
	q.memoryCost = max(q.memoryCost+cost, 0)
}

// recordWork updates workPerCost with cost that was completed, or with a surcharge.
func (q *queue) recordWork(cost, surcharge Cost) {
	keep := surchargeWindow / (surchargeWindow + cost + surcharge)
	q.recentCost = keep * (q.recentCost + cost)
	q.recentSurcharge = keep * (q.recentSurcharge + surcharge)
	if q.recentSurcharge < idleCost {
		q.recentSurcharge = 0
	}
	q.workPerCost = min(1+q.recentSurcharge/max(q.recentCost, 1), maxWorkPerCost)
}

// getPermittedLatency returns the latency of a batch that has queued for delay. On a slow network a batch may queue
// for a round trip, because networkDelay is the shortest of round trips that vary.
func (q *queue) getPermittedLatency(delay, networkDelay time.Duration) time.Duration {
	return max(q.baseLatency, networkDelay) + max(delay, networkDelay)
}

// scaleLimit multiplies the limit by factor, within its bounds.
func (q *queue) scaleLimit(factor float64) {
	q.limit = min(max(factor*q.limit, minLimit), maxCostPerMemory*q.memoryLimit)
}

// adaptLimit moves the limit towards the backlog that the queue serves within its permitted latency. cost and backlog
// are amounts of work.
func (q *queue) adaptLimit(cost, backlog Cost, latency, delay, networkDelay time.Duration) {
	// The shares of one backlog's batches add up to 1, however finely it is batched.
	share := cost / max(backlog, cost, idleCost)
	if latency < q.baseLatency {
		q.baseLatency = latency
	} else if backlog <= 2*minLimit {
		q.baseLatency += time.Duration(share * float64(latency-q.baseLatency) / 4)
	}
	permitted := q.getPermittedLatency(delay, networkDelay)
	// A limit that was scaled for a slow network may exceed what its link carries many times. By quarters it would fall
	// only after the link's buffer had delayed the heartbeats for an election timeout.
	if networkDelay > 0 && latency > permitted && backlog >= initialLimit {
		q.limit = min(q.limit, backlog)
	}
	estimate := min(backlog*float64(permitted)/float64(max(latency, time.Microsecond)), maxCostPerMemory*q.memoryLimit)
	// A low estimate from a short or fast queue reflects the offered load, not the capacity.
	isShort := backlog < q.limit/2 && (!q.hasVariableCost || latency < slowLatencyFactor*permitted)
	if estimate < q.limit && (latency <= permitted || isShort) {
		return
	}
	q.limit = max(q.limit+share/4*(estimate-q.limit), minLimit)
}
