package sampler

import (
	"math"
	"slices"
	"time"
)

const (
	// assumedLinkCapacity is what a leader serves on 55% of a link of 1 Gbit/s that it shares with a second leader:
	// each put crosses it three times. Nothing shows a link's speed before it is full, and a spread that comes early costs little.
	assumedLinkCapacity = 60_000
	// A link is assumed to carry linkHeadroom times the load that it has carried for steadyPeriod.
	linkHeadroom = 2.5
	steadyPeriod = 3 * time.Second

	// A group that answers within promptLatency is at most at promptUtilization.
	promptLatency     = 20 * time.Millisecond
	promptUtilization = 0.85
	// Congestion bounds the capacity after minCongestion if the load is surgeFactor times what the
	// group has served, and otherwise after stallTolerance. Only after lastingCongestion can the
	// bound be below what the group has served, or be set while a route is being copied.
	minCongestion     = 400 * time.Millisecond
	stallTolerance    = time.Second
	lastingCongestion = 2500 * time.Millisecond
	surgeFactor       = 1.25
	// provenDecay is short, because the load of a minute ago may have been cheaper than its cost says.
	provenDecay = time.Second
	// boundDecay is the time constant with which an observed bound gives way to the model.
	boundDecay = 60 * time.Second
	// minCapacityShare of the model's estimate is the least that congestion can show.
	minCapacityShare = 0.002
)

// capacityEstimator estimates the load that a group can serve at a low latency. What the group has
// served and refused bounds the extrapolation from both sides, which covers bottlenecks other than
// the leader's processor. See journal/capacity.md.
type capacityEstimator struct {
	config    Config
	processor processorModel
	// floor was shown by prompt service, and ceiling (0 if none) by congestion.
	floor, ceiling float64
	// provenLoad is the highest recent throughput without congestion, and congestedLoad the offered load
	// that set ceiling.
	provenLoad, congestedLoad float64
	// refutedLoad is the provenLoad that the current congestion has lowered, or 0.
	refutedLoad float64
	// steadyLoad is the highest throughput that lasted for a whole steadyPeriod. periodLoad is the
	// lowest of the current period.
	steadyLoad, periodLoad float64
	periodLength           time.Duration
	// recentThroughputs has one element for each tick. A shorter peak raises no floor, because a group
	// serves far more for a moment than it sustains.
	recentThroughputs [9]float64
	// isCeilingTemporary is true if the ceiling was observed while the group copied a route.
	isCeilingTemporary bool
	// The current run of intervals that were all congested, or all not.
	isCongested bool
	run         counters
	runSeconds  float64
	runLength   time.Duration
}

// observation is what a leader has measured between two ticks.
type observation struct {
	counters
	senderCount      int
	elapsed, cpuTime time.Duration
	// isMoving is true during a handoff, and isCopying also for copyTail after it.
	isMoving, isCopying bool
	// followsChange is true for copyTail after any change of the routes.
	followsChange bool
}

func newCapacityEstimator(config Config) capacityEstimator {
	return capacityEstimator{config: config, processor: processorModel{parallelism: float64(min(max(config.CoreCount, 1), maxParallelism))}}
}

func (e *capacityEstimator) observe(interval observation) {
	if interval.elapsed > 10*TickInterval { // The process was paused.
		e.restartRun()
		return
	}
	if e.isCeilingTemporary && !interval.isMoving {
		e.ceiling, e.isCeilingTemporary = 0, false
		e.restartRun()
	}
	e.processor.observeTraffic(interval.counters, interval.senderCount, interval.elapsed)
	e.updateBounds(interval)
	if !interval.isCopying && !interval.followsChange {
		e.processor.observeTime(interval.counters, interval.elapsed, interval.cpuTime)
	}
}

func (e *capacityEstimator) restartRun() { e.run, e.runSeconds, e.runLength = counters{}, 0, 0 }

func (e *capacityEstimator) updateBounds(interval observation) {
	elapsed := interval.elapsed
	keep := math.Exp(-elapsed.Seconds() / boundDecay.Seconds())
	e.floor, e.steadyLoad = keep*e.floor, keep*e.steadyLoad
	if e.ceiling /= keep; e.ceiling > 2*max(e.extrapolate(), e.floor) {
		e.ceiling = 0
	}
	// Congestion starts with shedding, and lasts while clients hold load back. Latency alone is no
	// congestion: a slow link delays a group that has room.
	isCongested := interval.shed > 0.01*interval.offered || e.isCongested && interval.served < 0.9*interval.offered
	if isCongested != e.isCongested {
		e.isCongested, e.periodLoad, e.refutedLoad = isCongested, 0, 0
		e.restartRun()
	}
	if e.runSeconds > 2*minCongestion.Seconds() {
		e.run, e.runSeconds = counters{offered: e.run.offered / 2, served: e.run.served / 2, latencySum: e.run.latencySum / 2}, e.runSeconds/2
	}
	e.run.add(interval.counters)
	copy(e.recentThroughputs[1:], e.recentThroughputs[:])
	e.recentThroughputs[0] = interval.served / elapsed.Seconds()
	e.runSeconds += elapsed.Seconds()
	e.runLength += elapsed
	if isCongested {
		e.lowerCeiling(interval)
	} else if e.runLength >= minCongestion/2 {
		e.raiseFloor(elapsed)
	}
}

func (e *capacityEstimator) lowerCeiling(interval observation) {
	throughput, offered := e.run.served/e.runSeconds, e.run.offered/e.runSeconds
	requiredLength, isSurge := stallTolerance, offered > surgeFactor*max(e.provenLoad, e.refutedLoad)
	if interval.isCopying {
		requiredLength = lastingCongestion
	} else if isSurge {
		requiredLength = minCongestion
	}
	if e.runLength < requiredLength || throughput == 0 || throughput >= 0.97*offered {
		return
	}
	// Refusals take time too, so the throughput under a surge does not refute what was served before it.
	if e.runLength >= lastingCongestion && !isSurge && !interval.isMoving {
		e.refutedLoad = max(e.refutedLoad, e.provenLoad)
		e.provenLoad = min(e.provenLoad, throughput)
	}
	e.ceiling, e.congestedLoad = max(throughput, e.provenLoad, minCapacityShare*e.extrapolate()), offered
	e.floor, e.isCeilingTemporary = e.provenLoad, interval.isMoving
}

func (e *capacityEstimator) raiseFloor(elapsed time.Duration) {
	throughput := min(e.run.served, e.run.offered) / e.runSeconds // Without the drain of a backlog.
	e.provenLoad *= math.Exp(-elapsed.Seconds() / provenDecay.Seconds())
	e.provenLoad, e.periodLoad = max(e.provenLoad, throughput), min(e.periodLoad, throughput)
	if e.periodLength += elapsed; e.periodLength >= steadyPeriod {
		e.steadyLoad, e.periodLoad, e.periodLength = max(e.steadyLoad, e.periodLoad), throughput, 0
	}
	if e.runLength >= minCongestion && throughput >= 0.9*e.congestedLoad { // It was a stall, not overload.
		e.ceiling = 0
	}
	sustained := min(throughput, slices.Min(e.recentThroughputs[:]))
	if e.run.getMeanLatency() < promptLatency {
		sustained /= promptUtilization
	}
	e.floor = max(e.floor, sustained)
}

// extrapolate returns the capacity of the leader's processor or of its link, whichever is lower.
func (e *capacityEstimator) extrapolate() float64 {
	if e.config.UsesNetworkLink {
		return min(e.processor.extrapolate(), max(assumedLinkCapacity, linkHeadroom*e.steadyLoad))
	}
	return e.processor.extrapolate()
}

func (e *capacityEstimator) estimate() float64 {
	if e.config.GetExactCapacity != nil {
		return e.config.GetExactCapacity()
	}
	capacity := e.extrapolate()
	if e.ceiling > 0 {
		capacity = min(capacity, e.ceiling)
	}
	capacity = max(capacity, e.floor)
	if e.config.CapacityLimit > 0 {
		capacity = min(capacity, e.config.CapacityLimit)
	}
	return capacity
}

func (e *capacityEstimator) isObserved() bool {
	capacity := e.estimate()
	return e.config.GetExactCapacity != nil || capacity == e.config.CapacityLimit || capacity == e.ceiling
}
