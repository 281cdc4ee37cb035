package coordinator

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// gatePeriod is the latency from which a commit is slow, well before leaders would abort it.
	gatePeriod                     = timing.ResolveDelay / 4
	minGateLimit, initialGateLimit = 32, 2048
	// slowGrowthDivisor is the number of commits that raise the limit by one, once they are nearly slow.
	slowGrowthDivisor = 8
)

// gate limits the attempts whose anchor is on one group, so that a backlog waits here, where it holds no lock.
// In the queue of an overloaded group each commit would wait until leaders had aborted it, and none would succeed.
//
// An attempt occupies a slot until it ends, but only in the period of its start and in the next. So a
// participant that is down, or a key that is contended, does not stop the group's other transactions.
// Coordinator.mutex guards a gate.
type gate struct {
	coordinator *Coordinator
	limit       float64
	// reductionTime is when limit was last halved. Commits that were sent before then do not halve it again.
	reductionTime time.Duration
	// slotCounts has the slots that are occupied since period, and since the period before it.
	slotCounts [2]int
	period     int64

	waiting []*twoPhaseCommit
	// uncountedCount is the transactions that have been held back, and that no started attempt has stood for as
	// offered load. Without that the scheduler would see a saturated group, but not by how much.
	uncountedCount               int
	isReleaseScheduled, hasTimer bool
}

// getGate needs the mutex.
func (c *Coordinator) getGate(group uint64) *gate {
	g := c.gates[group]
	if g == nil {
		g = &gate{coordinator: c, limit: initialGateLimit}
		c.gates[group] = g
	}
	return g
}

func (g *gate) advancePeriod(now time.Duration) {
	switch period := int64(now / gatePeriod); {
	case period == g.period+1:
		g.slotCounts = [2]int{0, g.slotCounts[0]}
		g.period = period
	case period > g.period:
		g.slotCounts = [2]int{}
		g.period = period
	}
}

func (g *gate) countSlots() int { return g.slotCounts[0] + g.slotCounts[1] }

func (g *gate) hasFreeSlot() bool { return g.countSlots() < int(g.limit) }

func (g *gate) occupySlot(t *twoPhaseCommit) {
	g.slotCounts[0]++
	g.coordinator.lockHolderCount++
	t.slotPeriod = g.period
}

// admitAttempt starts an attempt of t now or later, or ends t with an error.
func (c *Coordinator) admitAttempt(t *twoPhaseCommit) {
	now := c.config.Platform.Monotonic()
	c.mutex.Lock()
	g := c.getGate(t.anchorGroup)
	g.advancePeriod(now)
	switch {
	case c.isClosed.Load():
		defer t.reportError(errClosedRefusal)
	case len(g.waiting) == 0 && g.hasFreeSlot():
		g.occupySlot(t)
		t.loadWeight = 1
		g.uncountedCount = 0
		defer t.startAttempt()
	case t.deadline-now <= gatePeriod:
		g.uncountedCount++
		defer t.reportError(errOverloadedRefusal)
	default:
		// An attempt that starts with less time left would probably end with an unknown outcome.
		t.lastStartTime = t.deadline - max((t.deadline-now)/2, gatePeriod)
		g.waiting = append(g.waiting, t)
		g.uncountedCount++
		c.waitingCount++
		g.startTimer(now)
	}
	c.mutex.Unlock()
}

// releaseSlot ends the attempt of t.
func (c *Coordinator) releaseSlot(t *twoPhaseCommit) {
	now := c.config.Platform.Monotonic()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	g := c.getGate(t.anchorGroup)
	g.advancePeriod(now)
	if t.hasSentCommit {
		g.adjustLimit(t.commitSendTime, now, t.isAborted)
	}
	if age := g.period - t.slotPeriod; age < int64(len(g.slotCounts)) {
		g.slotCounts[age]--
	}
	if len(g.waiting) > 0 && !g.isReleaseScheduled {
		g.isReleaseScheduled = true
		c.executor.Submit(func() { g.releaseWaiting(false) })
	}
}

// adjustLimit accounts for a commit that was sent at sendTime.
func (g *gate) adjustLimit(sendTime, now time.Duration, isAborted bool) {
	switch latency := now - sendTime; {
	case isAborted || latency > gatePeriod:
		if sendTime >= g.reductionTime {
			g.limit = max(g.limit/2, minGateLimit)
			g.reductionTime = now
		}
	case len(g.waiting) == 0:
	case latency < gatePeriod/4:
		g.limit++
	default:
		g.limit += 1.0 / slowGrowthDivisor
	}
}

// startTimer makes releaseWaiting run at the start of the next period.
func (g *gate) startTimer(now time.Duration) {
	if !g.hasTimer {
		g.hasTimer = true
		g.coordinator.executor.After(gatePeriod-now%gatePeriod, func() { g.releaseWaiting(true) })
	}
}

// releaseWaiting starts the oldest transactions for which there are slots. From the timer it also fails those that
// have waited too long.
func (g *gate) releaseWaiting(isTimer bool) {
	c := g.coordinator
	now := c.config.Platform.Monotonic()
	var started, failed []*twoPhaseCommit
	c.mutex.Lock()
	g.advancePeriod(now)
	isClosed := c.isClosed.Load()
	if isTimer || isClosed {
		g.waiting = slices.DeleteFunc(g.waiting, func(t *twoPhaseCommit) bool {
			mustFail := isClosed || now >= t.lastStartTime
			if mustFail {
				failed = append(failed, t)
			}
			return mustFail
		})
	}
	for len(g.waiting) > 0 && g.hasFreeSlot() {
		g.occupySlot(g.waiting[0])
		started = append(started, g.waiting[0])
		g.waiting[0] = nil
		g.waiting = g.waiting[1:]
	}
	for index, t := range started {
		t.loadWeight = min(g.uncountedCount/(len(started)-index), wire.MaxLoadWeight)
		g.uncountedCount -= t.loadWeight
	}
	g.isReleaseScheduled = g.isReleaseScheduled && isTimer
	g.hasTimer = g.hasTimer && !isTimer
	if len(g.waiting) > 0 {
		g.startTimer(now)
	}
	c.mutex.Unlock()

	for _, t := range started {
		t.startAttempt()
	}
	for _, t := range failed {
		if isClosed {
			t.reportError(errClosedRefusal)
		} else {
			t.reportError(errOverloadedRefusal)
		}
	}
	c.updateCounts(func() { c.waitingCount -= len(started) + len(failed) })
}
