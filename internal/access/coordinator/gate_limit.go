package coordinator

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const (
	minGateLimit = 4
	// maxQueueingDelay is by how much the latency of a round may exceed that of an idle group. It keeps a leader's own
	// queue full.
	maxQueueingDelay = 50 * time.Millisecond
	// For its first toleratedPeriodCount periods, a congestion reduces no limit until its delay exceeds maxToleratedDelay,
	// or twice as many attempts start as end. It may be that of other operations, as after a step or a failover.
	toleratedPeriodCount = 12
	maxToleratedDelay    = timing.ResolveDelay / 2
	// maxBaseLatency bounds the latency that counts as that of an idle group. No two-phase commit survives more.
	maxBaseLatency = timing.ResolveDelay - maxQueueingDelay
	// A period is congested if fewer than one in promptRoundDivisor rounds have no more delay than that. Rounds that wait
	// for a lock or for one hot route are slow too, but leave others that are not.
	promptRoundDivisor = 8
	// These bound what remains of the limit after a congested period. One in which few attempts end, because of a
	// stall, would otherwise leave the group idle.
	minReductionFactor = 0.25
	maxReductionFactor = 0.8
	// A latency has not changed if it is within 1/latencyToleranceDivisor of the earlier one.
	latencyToleranceDivisor = 8
	// slowGrowthDivisor is the number of attempts that raise the limit by one, once they have some delay.
	slowGrowthDivisor = 8
)

// roundKind separates the rounds that wait in different queues.
type roundKind int

const (
	readRound roundKind = iota
	prepareRound
	commitRound
	roundKindCount
)

// gateLimit adapts the limit of a [gate] to the latency of its group.
type gateLimit struct {
	value float64
	// initialValue is also the value after an overload has ended.
	initialValue float64
	rounds       [roundKindCount]roundSamples
	// sustainableLoad is the weight in flight with which the attempts of this period would have had the highest permitted
	// delay, by Little's law.
	sustainableLoad float64
	// growthStep is what the last period has added to value. It doubles while calls wait and the rounds stay prompt,
	// so a limit that others have pushed down opens within a few periods after their burst.
	growthStep float64
	// congestedPeriodCount counts those since the last prompt one in which no call had waited recently.
	congestedPeriodCount int
	// previousLoad is the load at the start of this period, and endedWeight that of the attempts that have ended in it.
	previousLoad, endedWeight int
}

// roundSamples describes the rounds of one kind.
type roundSamples struct {
	// baseLatency is the lowest latency since the last one that did not depend on the gate's load.
	baseLatency time.Duration
	// congestedLatency is 0 unless the last period with such rounds was congested. Otherwise every period since one with
	// congestedLoad has had about this minLatency.
	congestedLatency time.Duration
	congestedLoad    int
	// These describe the current period.
	count       int
	promptCount int
	minLatency  time.Duration
}

func newGateLimit(initialValue float64) gateLimit {
	l := gateLimit{value: initialValue, initialValue: initialValue}
	for kind := range l.rounds {
		l.rounds[kind].baseLatency = maxBaseLatency
	}
	return l
}

func (s *roundSamples) addRound(latency time.Duration) {
	s.baseLatency = min(s.baseLatency, latency)
	if s.count == 0 || latency < s.minLatency {
		s.minLatency = latency
	}
	s.count++
	if latency <= s.baseLatency+maxQueueingDelay {
		s.promptCount++
	}
}

// addAttempt accounts for an attempt of weight that has taken duration. latencies has 0 for a round without a sample.
// mustGrow is set if the limit holds calls back.
func (l *gateLimit) addAttempt(
	latencies [roundKindCount]time.Duration, weight int, duration time.Duration, mustGrow bool,
) {
	l.endedWeight += weight
	maxDelay := time.Duration(-1)
	permittedShare := 1.0
	for kind, latency := range latencies {
		if samples := &l.rounds[kind]; latency != 0 {
			samples.addRound(latency)
			maxDelay = max(maxDelay, latency-samples.baseLatency)
			permittedShare = min(permittedShare, float64(samples.baseLatency+maxQueueingDelay)/float64(latency))
		}
	}
	if maxDelay < 0 {
		return
	}
	l.sustainableLoad += float64(weight) * permittedShare * float64(duration) / float64(gatePeriod)
	if !mustGrow || maxDelay >= maxQueueingDelay/2 {
		return
	}
	l.growthStep = 0 // Both kinds of growth together would overshoot in a lasting overload.
	if maxDelay < maxQueueingDelay/4 {
		l.value += float64(weight)
	} else {
		l.value += float64(weight) / slowGrowthDivisor
	}
}

// periodVerdict is what the rounds of one kind say about the limit.
type periodVerdict int

const (
	verdictPrompt periodVerdict = iota
	// verdictStalled follows the first congested period, which may only be a stall.
	verdictStalled
	verdictCongested
	// verdictIndependent means that the latency has risen for another reason than the gate's attempts.
	verdictIndependent
)

// endPeriod classifies a period with rounds, at whose end the gate has load.
func (s *roundSamples) endPeriod(load int) periodVerdict {
	isCongested := s.promptCount*promptRoundDivisor < s.count
	s.count = 0
	s.promptCount = 0
	wasCongested := s.congestedLatency != 0
	isUnchanged := (s.minLatency - s.congestedLatency).Abs() <= s.congestedLatency/latencyToleranceDivisor
	ignoresLoad := load <= minGateLimit || (isUnchanged && load <= s.congestedLoad/2)
	switch {
	case !isCongested:
		s.congestedLatency = 0
		return verdictPrompt
	case wasCongested && ignoresLoad && s.minLatency <= maxBaseLatency:
		s.baseLatency = s.minLatency
		s.congestedLatency = 0
		return verdictIndependent
	case !isUnchanged:
		s.congestedLatency = s.minLatency
		s.congestedLoad = load
	}
	s.congestedLoad = max(s.congestedLoad, load)
	if wasCongested {
		return verdictCongested
	}
	return verdictStalled
}

// endPeriod adapts the limit to the samples of the period. load is the weight that is in flight. hasHadQueue is
// set if a call has waited recently.
func (l *gateLimit) endPeriod(load int, hasQueue, hasHadQueue bool) {
	mustReduce := false
	isTolerated := l.congestedPeriodCount < toleratedPeriodCount && load-l.previousLoad <= l.endedWeight
	l.previousLoad = load
	lastStep := l.growthStep
	if l.endedWeight == 0 { // Such a period counts as prompt, but may be a stall.
		lastStep = 0
	}
	l.growthStep = 0
	l.endedWeight = 0
	isPrompt := true
	restoredValue := 0
	for kind := range l.rounds {
		samples := &l.rounds[kind]
		if samples.count == 0 {
			continue
		}
		verdict := samples.endPeriod(load)
		isTolerated = isTolerated && samples.minLatency <= samples.baseLatency+maxToleratedDelay
		mustReduce = mustReduce || verdict == verdictCongested
		isPrompt = isPrompt && verdict == verdictPrompt
		if verdict == verdictIndependent {
			restoredValue = max(restoredValue, samples.congestedLoad)
		}
	}
	switch {
	case mustReduce && isTolerated:
		l.congestedPeriodCount++
	case mustReduce:
		l.congestedPeriodCount = toleratedPeriodCount
	case isPrompt && !hasHadQueue:
		l.congestedPeriodCount = 0
	}
	switch {
	case restoredValue > 0:
		l.value = max(l.value, float64(restoredValue))
	case mustReduce && !isTolerated:
		leastValue := max(min(l.value, float64(load))*minReductionFactor, minGateLimit)
		l.value = max(min(l.value*maxReductionFactor, l.sustainableLoad), leastValue)
	case isPrompt && !hasHadQueue && l.value < l.initialValue:
		l.value = min(2*l.value, l.initialValue)
	case isPrompt && hasQueue: // Equal steps up and equal factors down give coordinators equal shares.
		l.growthStep = min(max(2*lastStep, minGateLimit), l.value)
		l.value += l.growthStep
	}
	l.sustainableLoad = 0
}
