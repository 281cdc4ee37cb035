package sampler

import (
	"math"
	"math/bits"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const (
	// DefaultCoreCapacity is the work per second that a leader serves at a low latency on one core.
	DefaultCoreCapacity = 500_000
	// maxParallelism bounds the cores that count, because a log is applied serially.
	maxParallelism = 2
	// linkCapacity is the load that the leaders of a machine serve on half of 1 Gbit/s. Nothing shows a link's
	// speed before it is full, so it is assumed until a group has carried more than 1/linkHeadroom of its share.
	linkCapacity = 120_000
	linkHeadroom = 2.5

	// FrameWork is the work of receiving and answering one request frame.
	FrameWork = 12
	// MaxSenderFrameRate is how many frames a second a client sends to a busy group. It batches the rest.
	MaxSenderFrameRate = 100

	// A throughput bounds the capacity once it has lasted for boundPeriodCount periods of timing.ColdWindow, and a
	// ceiling holds for boundLifetime. A shorter congestion is a stall, and a shorter peak is more than a group sustains.
	boundPeriodCount = 4
	boundLifetime    = 30 * time.Second
	// A period is congested if more than congestedShare of its load was shed or remained unserved.
	congestedShare  = 0.05
	minDividedShare = 0.25
	// provenUtilization is the highest utilization that a group has while it serves all its load.
	provenUtilization = 0.85
	// recoveredUtilization is the same under a ceiling, and needs no relief. A few slow seconds leave a ceiling at about
	// the usual load.
	recoveredUtilization = 0.7
)

// period is what a leader has served during one timing.ColdWindow.
type period struct {
	offered, throughput float64
	isCongested         bool
	// mayWaitElsewhere is set if minDividedShare of the load was divided transactions, and little was shed. Clients hold
	// those back for a lock or for another group too, so their congestion says nothing about this group's capacity.
	mayWaitElsewhere bool
}

// bound is a throughput that the group has shown. The zero value is none.
type bound struct {
	load      float64
	expiresAt time.Duration
}

// capacityEstimator estimates the load that a group can serve at a low latency. A prior for the machine is
// divided by the work that the current operations cause. What the group has served, and failed to serve,
// bounds the result, which covers every other bottleneck. See journal/design/capacity.md.
type capacityEstimator struct {
	config Config
	// hostLeaderCount is the number of leaders that share the machine, including this one.
	hostLeaderCount float64
	// Exponentially weighted sums of the recent traffic, and a decaying maximum of its senders.
	offered, served, frameCount, lookupCount, senderCount float64
	// The same for the written-back records, over a time that holds several checkpoints.
	writtenCount, longServed float64
	// diskReadCount is such a sum for the recent traffic, and totalDiskReadCount the last result of Config.MeasureDisk.
	diskReadCount      float64
	totalDiskReadCount uint64
	maxDiskReadRate    float64
	// isReplaying is set if the store has applied entries of another leader during the last interval.
	isReplaying bool

	open     counters // Since openedAt.
	openedAt time.Duration
	periods  [boundPeriodCount]period // Newest first.
	// No ceiling is set before settledAt, because the group's routes have changed.
	settledAt time.Duration
	// maxUncongestedLoad was last served without congestion. It is not remembered for longer, because earlier operations
	// may have been cheaper than their cost says. ceiling was the most that was served with congestion.
	maxUncongestedLoad float64
	ceiling            bound
}

// observeTraffic counts an interval that has lasted for elapsed.
func (e *capacityEstimator) observeTraffic(interval counters, senderCount int, elapsed time.Duration) {
	keep := math.Exp(-elapsed.Seconds() / timing.ColdWindow.Seconds())
	longKeep := math.Exp(-elapsed.Seconds() / (boundLifetime / 3).Seconds())
	// The operations after a pause are not those before it: a sale must not pay for its bulk load's write-backs.
	if e.served < minDetailUtilization*e.getCoreCapacity() {
		longKeep = keep
	}
	e.writtenCount = longKeep*e.writtenCount + interval.writtenCount
	e.longServed = longKeep*e.longServed + interval.getServed()
	e.offered = keep*e.offered + max(interval.offered, interval.served) + interval.surcharge
	e.served = keep*e.served + interval.served + interval.surcharge
	e.frameCount = keep*e.frameCount + interval.frameCount
	e.observeLookups(interval, keep)
	e.senderCount = max(keep*e.senderCount, float64(senderCount))
	e.open.add(interval)
}

// observeLookups ignores those of an interval in which nothing was served: they belong to a follower or to a replay.
func (e *capacityEstimator) observeLookups(interval counters, keep float64) {
	previousCount := e.totalDiskReadCount
	if e.config.MeasureDisk != nil {
		e.totalDiskReadCount, e.maxDiskReadRate = e.config.MeasureDisk()
	}
	e.lookupCount *= keep
	e.diskReadCount *= keep
	e.isReplaying = interval.served == 0 && interval.lookupCount > 0 && e.served < 1
	if interval.served > 0 {
		e.lookupCount += interval.lookupCount
		e.diskReadCount += float64(e.totalDiskReadCount - previousCount)
	}
}

// observeRouteChange ignores the congestion of the periods that a ceiling needs, so it takes twice as many.
func (e *capacityEstimator) observeRouteChange(now time.Duration) {
	e.settledAt = now + 2*boundPeriodCount*timing.ColdWindow
}

// updateBounds ends the open period if it is complete. A handoff takes capacity mostly at its start, so
// congestion sets no ceiling then. A lower ceiling would cause more handoffs.
func (e *capacityEstimator) updateBounds(now time.Duration) {
	if e.isReplaying { // The cache is cold afterwards, and the clients have a backlog.
		e.observeRouteChange(now)
	}
	elapsed := now - e.openedAt
	if elapsed < timing.ColdWindow {
		return
	}
	copy(e.periods[1:], e.periods[:])
	e.periods[0] = period{
		offered:          e.open.getOffered() / elapsed.Seconds(),
		throughput:       min(e.open.getOffered(), e.open.getServed()) / elapsed.Seconds(),
		isCongested:      max(e.open.shed, e.open.offered-e.open.served) > congestedShare*e.open.offered,
		mayWaitElsewhere: e.open.divided > minDividedShare*e.open.served && e.open.shed <= congestedShare*e.open.served,
	}
	e.open = counters{}
	e.openedAt = now

	congestedCount := 0
	mayWaitElsewhere := false
	lowest := math.Inf(1)
	highest := 0.0
	for _, past := range e.periods {
		if past.isCongested {
			congestedCount++
		}
		mayWaitElsewhere = mayWaitElsewhere || past.mayWaitElsewhere
		lowest = min(lowest, past.throughput)
		highest = max(highest, past.throughput)
	}
	if now >= e.ceiling.expiresAt || !e.periods[0].isCongested && e.periods[0].throughput > e.ceiling.load {
		e.ceiling = bound{}
	}
	switch {
	case congestedCount == 0:
		e.maxUncongestedLoad = lowest
		if e.ceiling.load > 0 {
			e.ceiling.load = max(e.ceiling.load, lowest/recoveredUtilization)
		}
	case mayWaitElsewhere:
	case e.hasReachedPlateau() && now >= e.settledAt:
		e.ceiling = bound{load: e.periods[1].throughput, expiresAt: now + boundLifetime}
	case congestedCount == boundPeriodCount && now >= e.settledAt:
		// Refusing a flood costs throughput, so only congestion near the proven load refutes that load.
		if e.periods[0].offered < surgeFactor*e.maxUncongestedLoad {
			e.maxUncongestedLoad = 0
		}
		e.ceiling = bound{load: max(highest, e.maxUncongestedLoad), expiresAt: now + boundLifetime}
	}
}

func (e *capacityEstimator) isCongested() bool {
	return e.periods[0].isCongested && e.periods[0].offered > 0
}

// hasReachedPlateau reports whether the throughput has stopped following a rising load for two periods. A stall
// would have lowered it instead, and with mere latency it would still rise, so two periods are evidence enough.
func (e *capacityEstimator) hasReachedPlateau() bool {
	latest := e.periods[0]
	previous := e.periods[1]
	before := e.periods[2]
	isRising := !before.isCongested && before.throughput > 0 && latest.offered > (1+congestedShare)*before.offered
	isBehind := previous.isCongested && latest.throughput < (1-congestedShare)*latest.offered
	isLevel := latest.throughput < (1+congestedShare)*previous.throughput
	return isRising && isBehind && isLevel && surgeFactor*latest.throughput > before.throughput
}

// getCoreCapacity returns the work per second that the leader's share of the machine's cores serves.
func (e *capacityEstimator) getCoreCapacity() float64 {
	coreCount := float64(min(max(e.config.CoreCount, 1), maxParallelism))
	if e.config.CPUQuota > 0 {
		coreCount = min(coreCount, e.config.CPUQuota)
	}
	if e.config.MachineCoreCount > 0 {
		coreCount = min(coreCount, float64(e.config.MachineCoreCount)/e.hostLeaderCount)
	}
	return coreCount * e.config.CoreCapacity
}

// applyLimits lowers capacity to the link's, to the ceiling and to the artificial limit.
func (e *capacityEstimator) applyLimits(capacity, maxUncongestedLoad float64) float64 {
	if e.config.UsesNetworkLink {
		capacity = min(capacity, max(linkCapacity/e.hostLeaderCount, linkHeadroom*maxUncongestedLoad))
	}
	capacity = max(capacity, maxUncongestedLoad/provenUtilization)
	for _, limit := range [...]float64{e.ceiling.load, e.config.CapacityLimit} {
		if limit > 0 {
			capacity = min(capacity, limit)
		}
	}
	return capacity
}

// estimate returns the capacity for the current operations.
func (e *capacityEstimator) estimate() float64 {
	// Work that an idle group does by itself says nothing about the cost of a load.
	minServed := minDetailUtilization * e.getCoreCapacity() * TickInterval.Seconds()
	diskReadsPerCost := e.diskReadCount / max(e.served, minServed)
	workPerCost := 1 + lookupWork*e.lookupCount/max(e.served, minServed) + DiskReadWork*diskReadsPerCost +
		writeBackWork*min(1, e.writtenCount/max(e.longServed, minServed))
	capacity := ConvertWorkToLoad(e.getCoreCapacity(), e.frameCount/max(e.offered, 1), e.senderCount) / workPerCost
	if diskReadsPerCost > 0 {
		capacity = min(capacity, e.maxDiskReadRate/diskReadsPerCost)
	}
	return e.applyLimits(capacity, e.maxUncongestedLoad)
}

// getNominal returns the capacity without the effects of the current operations, so that it is equal on
// equal machines.
func (e *capacityEstimator) getNominal() float64 { return e.applyLimits(e.getCoreCapacity(), 0) }

// ConvertWorkToLoad returns the cost per second that amounts to work per second together with its
// frames. The senders keep framesPerCost until each is at MaxSenderFrameRate.
func ConvertWorkToLoad(work, framesPerCost, senderCount float64) float64 {
	return max(work/(1+FrameWork*min(framesPerCost, 1/readCost)), work-FrameWork*MaxSenderFrameRate*senderCount)
}

// senderSet counts distinct clients approximately, by their hashes.
type senderSet [128]uint64

func (s *senderSet) add(id uint64) {
	index := id * 0x9e3779b97f4a7c15 >> 51
	s[index/64] |= 1 << (index % 64)
}

func (s *senderSet) count() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}
