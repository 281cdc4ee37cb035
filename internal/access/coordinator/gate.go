package coordinator

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// gatePeriod is the interval at which a gate adapts, well within the time after which leaders abort an attempt.
	gatePeriod       = timing.ResolveDelay / 4
	initialGateLimit = 2048
	// Bulk reads know no groups, so they share the gate of bulkReadGroup. Its limit counts keys.
	bulkReadGroup        = unknownGroup - 1
	initialBulkReadLimit = 32 * windowLength
	// A queue from which calls have expired within overloadMemory fails those that have waited for maxDrainingWait, once
	// it gets fewer calls than it starts. The backlog of an overload that has ended would otherwise delay all new calls.
	overloadMemory  = time.Second
	maxDrainingWait = 2 * gatePeriod
	// These bound the reads that start with an equal one, and the keys of each. Larger batches lower the goodput.
	maxEqualReadCount    = 3
	maxEqualReadKeyCount = windowLength / 2
)

// gate limits the attempts of several rounds that use one group, so that a backlog waits here, where it has cost
// nothing and holds no lock. In the queues of an overloaded group, the rounds of one attempt would be so far apart that
// leaders abort it or its keys change, and none would succeed.
//
// An attempt occupies a slot until it ends, but only in the period of its last progress and in the next. So a
// group that is down, or a key that is contended, does not stop the other attempts.
// Coordinator.mutex guards a gate.
type gate struct {
	coordinator *Coordinator
	limit       gateLimit
	// loads has the weight of the slots that are occupied since period, and since the period before it.
	loads  [2]int
	period int64

	// retrying has the calls that have had an attempt. They start before those of waiting.
	retrying []*ticket
	waiting  []*ticket
	// arrivalCount and startCount count the calls that have joined and left the queues since the last timer.
	arrivalCount int
	startCount   int
	// busyEndTime is overloadMemory after a call last joined a queue, and overloadEndTime after one last expired.
	busyEndTime     time.Duration
	overloadEndTime time.Duration
	// uncountedCount is the transactions that have been held back, and that no started attempt has stood for as
	// offered load. Without that the scheduler would see a saturated group, but not by how much.
	uncountedCount     int
	isReleaseScheduled bool
	hasTimer           bool
}

// getGate needs the mutex.
func (c *Coordinator) getGate(group uint64, now time.Duration) *gate {
	g := c.gates[group]
	if g == nil {
		g = &gate{coordinator: c, limit: newGateLimit(initialGateLimit)}
		if group == bulkReadGroup {
			g.limit = newGateLimit(initialBulkReadLimit)
		}
		c.gates[group] = g
	}
	g.advancePeriod(now)
	return g
}

func (g *gate) advancePeriod(now time.Duration) {
	period := int64(now / gatePeriod)
	if period <= g.period {
		return
	}
	hasQueue := g.countQueued() > 0
	g.limit.endPeriod(g.getLoad(), hasQueue, hasQueue || now < g.busyEndTime)
	if period == g.period+1 {
		g.loads = [2]int{0, g.loads[0]}
	} else {
		g.loads = [2]int{}
	}
	g.period = period
}

func (g *gate) getLoad() int { return g.loads[0] + g.loads[1] }

func (g *gate) countQueued() int { return len(g.retrying) + len(g.waiting) }

func (g *gate) hasFreeSlot() bool { return g.getLoad() < int(g.limit.value) }

// getUtilization is at least 1 if a new call has to wait.
func (g *gate) getUtilization() float64 {
	utilization := float64(g.getLoad()) / float64(int(g.limit.value))
	if g.countQueued() > 0 {
		return max(utilization, 1)
	}
	return utilization
}

func (g *gate) queueTicket(t *ticket, now time.Duration) {
	if t.hasHadAttempt {
		g.retrying = append(g.retrying, t)
	} else {
		g.waiting = append(g.waiting, t)
	}
	g.arrivalCount++
	g.busyEndTime = now + overloadMemory
	g.uncountedCount++
	g.coordinator.waitingCount++
	g.startTimer(now)
}

// scheduleRelease makes releaseWaiting run soon, if it has work.
func (g *gate) scheduleRelease() {
	if g.countQueued() > 0 && !g.isReleaseScheduled {
		g.isReleaseScheduled = true
		g.coordinator.executor.Submit(func() { g.releaseWaiting(false) })
	}
}

// startTimer makes releaseWaiting run at the start of the next period.
func (g *gate) startTimer(now time.Duration) {
	if !g.hasTimer {
		g.hasTimer = true
		g.coordinator.executor.After(gatePeriod-now%gatePeriod, func() { g.releaseWaiting(true) })
	}
}

// takeExpired removes and returns the calls that have waited too long, or all if the coordinator is closed.
func (g *gate) takeExpired(now time.Duration) (expired []*ticket) {
	isClosed := g.coordinator.isClosed.Load()
	isDraining := now < g.overloadEndTime && g.arrivalCount < g.startCount
	g.arrivalCount = 0
	g.startCount = 0
	takeIfExpired := func(t *ticket) bool {
		if now >= t.lastStartTime {
			g.overloadEndTime = now + overloadMemory
		} else if !isClosed && (!isDraining || now-t.startTime < maxDrainingWait) {
			return false
		}
		expired = append(expired, t)
		return true
	}
	g.retrying = slices.DeleteFunc(g.retrying, takeIfExpired)
	g.waiting = slices.DeleteFunc(g.waiting, takeIfExpired)
	return expired
}

// takeAdmitted removes and returns the oldest calls for which there are slots, and gives them those.
func (g *gate) takeAdmitted(now time.Duration) (admitted []*ticket) {
	for _, queue := range [...]*[]*ticket{&g.retrying, &g.waiting} {
		for len(*queue) > 0 && g.hasFreeSlot() {
			t := (*queue)[0]
			(*queue)[0] = nil
			*queue = (*queue)[1:]
			t.occupySlots(now)
			admitted = append(admitted, t)
			admitted = append(admitted, g.takeEqualReads(t.keysHash, now)...)
		}
	}
	g.startCount += len(admitted)
	for index, t := range admitted {
		t.loadWeight = min(g.uncountedCount/(len(admitted)-index), wire.MaxLoadWeight)
		g.uncountedCount -= t.loadWeight
	}
	return admitted
}

// takeEqualReads removes and returns the oldest waiting reads with keysHash during an overload, and gives them slots
// beyond the limit. The engine merges the gets of reads that start together. Otherwise each costs all of its keys.
func (g *gate) takeEqualReads(keysHash uint32, now time.Duration) (admitted []*ticket) {
	if keysHash == 0 || now >= g.overloadEndTime {
		return nil
	}
	g.waiting = slices.DeleteFunc(g.waiting, func(t *ticket) bool {
		if t.keysHash != keysHash || len(admitted) == maxEqualReadCount {
			return false
		}
		t.occupySlots(now)
		admitted = append(admitted, t)
		return true
	})
	return admitted
}

// releaseWaiting starts the calls for which there are slots. From the timer it also fails those that have expired.
func (g *gate) releaseWaiting(isTimer bool) {
	c := g.coordinator
	now := c.config.Platform.Monotonic()
	var expired []*ticket
	c.mutex.Lock()
	g.advancePeriod(now)
	refusal := errOverloadedRefusal
	if c.isClosed.Load() {
		refusal = errClosedRefusal
	}
	if isTimer || c.isClosed.Load() {
		expired = g.takeExpired(now)
	}
	admitted := g.takeAdmitted(now)
	g.isReleaseScheduled = g.isReleaseScheduled && isTimer
	g.hasTimer = g.hasTimer && !isTimer
	if g.countQueued() > 0 {
		g.startTimer(now)
	}
	c.mutex.Unlock()

	for _, t := range admitted {
		t.holder.startAdmitted(t.loadWeight)
	}
	for _, t := range expired {
		t.holder.reportError(refusal)
	}
	c.updateCounts(func() { c.waitingCount -= len(admitted) + len(expired) })
}
