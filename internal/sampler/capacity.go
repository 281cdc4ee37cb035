package sampler

import (
	"math"
	"time"
)

const (
	// priorSecondsPerCost is the marginal processor time of one cost unit that is assumed before any
	// load has been served. priorCost is how much variation in served cost outweighs it.
	priorSecondsPerCost = 1.3e-6
	priorCost           = 3000
	// minSecondsPerCost bounds the extrapolation. A higher capacity must be shown by serving it.
	minSecondsPerCost = 0.9e-6
	// frameWeight is the processor time of a request frame relative to that of a batch.
	frameWeight = 0.25
	// usableShare is the share of the processor that marginal cost may take at a low latency.
	usableShare = 0.55
	// maxParallelism bounds the extrapolation on many cores, because a log is applied serially.
	maxParallelism  = 2
	regressionDecay = 30 * time.Second

	// A group that answers within promptLatency is at most at promptUtilization.
	promptLatency     = 8 * time.Millisecond
	promptUtilization = 0.85
	// Congestion bounds the capacity after minCongestion if the load is surgeFactor times what the
	// group has served, and otherwise after stallTolerance. Only after lastingCongestion can the
	// bound be below what the group has served.
	minCongestion     = 400 * time.Millisecond
	stallTolerance    = time.Second
	lastingCongestion = 2500 * time.Millisecond
	surgeFactor       = 1.25
	// boundDecay is the time constant with which an observed bound gives way to the model.
	boundDecay = 60 * time.Second
	// minCapacityShare of the model's estimate is the least that congestion can show.
	minCapacityShare = 0.002
)

// capacityEstimator estimates the load that a group can serve at a low latency. It fits
//
//	processor time = a * exchanges + b * served cost
//
// and extrapolates from b alone, because batching amortizes the exchanges as the load rises. The
// latency bounds the result from both sides, which covers bottlenecks other than the leader's
// processor. See journal/capacity.md.
type capacityEstimator struct {
	parallelism, limit float64
	isLimitExact       bool
	// Exponentially weighted sums of the products of exchanges (x), cost (c) and processor time (t).
	xx, xc, cc, xt, ct float64
	// floor was shown by prompt service, and ceiling (0 if none) by congestion.
	floor, ceiling float64
	// provenLoad is the highest throughput without congestion, and congestedLoad the offered load
	// that set ceiling.
	provenLoad, congestedLoad float64
	// The current run of intervals that were all congested, or all not.
	isCongested bool
	run         counters
	runSeconds  float64
	runLength   time.Duration
}

func newCapacityEstimator(config Config) capacityEstimator {
	return capacityEstimator{parallelism: float64(min(max(config.CoreCount, 1), maxParallelism)), limit: config.CapacityLimit, isLimitExact: config.IsLimitExact}
}

func (e *capacityEstimator) observe(interval counters, elapsed time.Duration, isCPUAttributable bool, cpuTime time.Duration) {
	if elapsed > 10*TickInterval { // The process was paused.
		e.run, e.runSeconds, e.runLength = counters{}, 0, 0
		return
	}
	e.updateBounds(interval, elapsed)
	if !isCPUAttributable {
		return
	}
	keep := math.Exp(-elapsed.Seconds() / regressionDecay.Seconds())
	x, c, t := interval.batchCount+frameWeight*interval.frameCount, interval.served, cpuTime.Seconds()
	e.xx, e.xc, e.cc = keep*e.xx+x*x, keep*e.xc+x*c, keep*e.cc+c*c
	e.xt, e.ct = keep*e.xt+x*t, keep*e.ct+c*t
}

func (e *capacityEstimator) updateBounds(interval counters, elapsed time.Duration) {
	keep := math.Exp(-elapsed.Seconds() / boundDecay.Seconds())
	e.floor, e.provenLoad = keep*e.floor, keep*e.provenLoad
	if e.ceiling /= keep; e.ceiling > 2*max(e.extrapolate(), e.floor) {
		e.ceiling = 0
	}
	// Congestion starts with shedding, and lasts while clients hold load back. Latency alone is no
	// congestion: a slow link delays a group that has room.
	isCongested := interval.shed > 0.01*interval.offered || e.isCongested && interval.served < 0.9*interval.offered
	if isCongested != e.isCongested {
		e.isCongested, e.run, e.runSeconds, e.runLength = isCongested, counters{}, 0, 0
	}
	if e.runSeconds > 2*minCongestion.Seconds() {
		e.run, e.runSeconds = counters{offered: e.run.offered / 2, served: e.run.served / 2, latencySum: e.run.latencySum / 2}, e.runSeconds/2
	}
	e.run.add(interval)
	e.runSeconds += elapsed.Seconds()
	e.runLength += elapsed
	if isCongested {
		e.lowerCeiling()
	} else if e.runLength >= minCongestion/2 {
		e.raiseFloor()
	}
}

func (e *capacityEstimator) lowerCeiling() {
	throughput, offered := e.run.served/e.runSeconds, e.run.offered/e.runSeconds
	requiredLength := stallTolerance
	if offered > surgeFactor*e.provenLoad {
		requiredLength = minCongestion
	}
	if e.runLength < requiredLength || throughput == 0 || throughput >= 0.97*offered {
		return
	}
	if e.runLength >= lastingCongestion {
		e.provenLoad = min(e.provenLoad, throughput)
	}
	e.ceiling, e.congestedLoad = max(throughput, e.provenLoad, minCapacityShare*e.extrapolate()), offered
	e.floor = e.provenLoad
}

func (e *capacityEstimator) raiseFloor() {
	throughput := min(e.run.served, e.run.offered) / e.runSeconds // Without the drain of a backlog.
	e.provenLoad = max(e.provenLoad, throughput)
	if e.runLength >= minCongestion && throughput >= 0.9*e.congestedLoad { // It was a stall, not overload.
		e.ceiling = 0
	}
	if e.run.getMeanLatency() < promptLatency {
		throughput /= promptUtilization
	}
	e.floor = max(e.floor, throughput)
}

// extrapolate returns the capacity that the marginal cost implies. The fit is a ridge regression
// towards the prior, so it is defined when exchanges and cost are proportional, as at a low load.
func (e *capacityEstimator) extrapolate() float64 {
	cc, ct := e.cc+priorCost*priorCost, e.ct+priorCost*priorCost*priorSecondsPerCost
	secondsPerCost := ct / cc
	if determinant := e.xx*cc - e.xc*e.xc; determinant > 0 {
		// A negative cost per exchange is noise; the fit without exchanges is then the best.
		secondsPerCost = min(secondsPerCost, (e.xx*ct-e.xc*e.xt)/determinant)
	}
	return usableShare * e.parallelism / max(secondsPerCost, minSecondsPerCost)
}

func (e *capacityEstimator) estimate() float64 {
	if e.isLimitExact {
		return e.limit
	}
	capacity := e.extrapolate()
	if e.ceiling > 0 {
		capacity = min(capacity, e.ceiling)
	}
	capacity = max(capacity, e.floor)
	if e.limit > 0 {
		capacity = min(capacity, e.limit)
	}
	return capacity
}

func (e *capacityEstimator) isObserved() bool {
	capacity := e.estimate()
	return capacity == e.limit || capacity == e.ceiling
}
