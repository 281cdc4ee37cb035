package coordinator

import (
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

// ticketHolder is a call whose attempts pass gates.
type ticketHolder interface {
	// startAdmitted starts the attempt, which counts as loadWeight calls of offered load.
	startAdmitted(loadWeight int)
	reportError(err error)
}

// ticket is the passage of a call's current attempt through the gates of its groups. It waits at the fullest, and then
// occupies a slot in each.
type ticket struct {
	holder ticketHolder
	slots  []slot
	// storage spares most tickets an allocation.
	storage [2]slot
	// weight is the size of each slot.
	weight int
	// keysHash is 0, or equal for reads of the same keys. A collision only starts a read early.
	keysHash uint32
	// takesLocks makes an admitted attempt part of Coordinator.lockHolderCount.
	takesLocks bool
	// hasHadAttempt puts the call ahead of new ones. With skipsQueue it does not wait at all, because it has done work
	// that would go stale, or holds locks.
	hasHadAttempt bool
	skipsQueue    bool
	// hasWaited is set once the call has been in a queue.
	hasWaited bool
	// lastStartTime ends the wait. startTime is the start of the wait, and then that of the attempt.
	lastStartTime time.Duration
	startTime     time.Duration
	// period is that from which the slots count.
	period     int64
	loadWeight int
}

type slot struct {
	group uint64
	gate  *gate
	// latencies has the slowest round of each kind on the group, or 0.
	latencies [roundKindCount]time.Duration
}

// setGroups makes t need the groups of steps.
func (t *ticket) setGroups(steps []step) {
	t.slots = t.storage[:0]
	for index := range steps {
		if t.findSlot(steps[index].group) == nil {
			t.slots = append(t.slots, slot{group: steps[index].group})
		}
	}
}

func (t *ticket) findSlot(group uint64) *slot {
	if index := slices.IndexFunc(t.slots, func(s slot) bool { return s.group == group }); index >= 0 {
		return &t.slots[index]
	}
	return nil
}

// recordRound notes a round on group that has ended with err after latency. An outage says nothing about the load that
// the group can carry, but a commit that has timed out after timing.ResolveDelay counts anyway: its intents cost the
// anchor's group a resolve each, so such attempts would sustain an overload.
func (t *ticket) recordRound(group uint64, kind roundKind, latency time.Duration, err error) {
	isAbandoned := kind == commitRound && latency > timing.ResolveDelay && errors.Is(err, dispatch.ErrTimeout)
	if errors.Is(err, dispatch.ErrOverloaded) {
		latency = max(latency, 2*gatePeriod)
	} else if err != nil && !isAbandoned {
		return
	}
	if s := t.findSlot(group); s != nil {
		s.latencies[kind] = max(s.latencies[kind], latency, 1)
	}
}

// getLastStartTime returns the end of the wait of an attempt with deadline. One that started with less time left would
// probably end with an unknown outcome.
func getLastStartTime(deadline, now time.Duration) time.Duration {
	return deadline - max((deadline-now)/2, gatePeriod)
}

// admit starts the attempt of t now or by lastStartTime, or ends its call with an error.
func (c *Coordinator) admit(t *ticket, now, lastStartTime time.Duration) {
	c.mutex.Lock()
	var fullest *gate
	for index := range t.slots {
		g := c.getGate(t.slots[index].group, now)
		t.slots[index].gate = g
		if fullest == nil || g.getUtilization() > fullest.getUtilization() {
			fullest = g
		}
	}
	switch {
	case c.isClosed.Load():
		defer t.holder.reportError(errClosedRefusal)
	case t.skipsQueue || fullest.getUtilization() < 1:
		t.occupySlots(now)
		if fullest.countQueued() == 0 {
			fullest.uncountedCount = 0
		}
		defer t.holder.startAdmitted(1)
	case lastStartTime <= now:
		fullest.uncountedCount++
		defer t.holder.reportError(errOverloadedRefusal)
	default:
		t.startTime = now
		t.lastStartTime = lastStartTime
		t.hasWaited = true
		fullest.queueTicket(t, now)
	}
	c.mutex.Unlock()
}

// occupySlots needs the mutex.
func (t *ticket) occupySlots(now time.Duration) {
	t.startTime = now
	t.addLoad(now)
	if t.takesLocks {
		t.slots[0].gate.coordinator.lockHolderCount++
	}
}

// addLoad needs the mutex. Another goroutine may have advanced a gate beyond now.
func (t *ticket) addLoad(now time.Duration) {
	for index := range t.slots {
		now = max(now, time.Duration(t.slots[index].gate.period)*gatePeriod)
	}
	t.period = int64(now / gatePeriod)
	for index := range t.slots {
		g := t.slots[index].gate
		g.advancePeriod(now)
		g.loads[0] += t.weight
	}
}

// removeLoad needs the mutex.
func (t *ticket) removeLoad(now time.Duration) {
	for index := range t.slots {
		g := t.slots[index].gate
		g.advancePeriod(now)
		if age := g.period - t.period; age < int64(len(g.loads)) {
			g.loads[age] -= t.weight
		}
	}
}

// renewSlots records that the attempt of t, which is admitted, has made progress.
func (c *Coordinator) renewSlots(t *ticket, now time.Duration) {
	if int64(now/gatePeriod) > t.period {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		t.removeLoad(now)
		t.addLoad(now)
	}
}

// reportShedAttempt keeps the slots of t, which is admitted, and lowers their limits below the load in flight. The
// latency of t would do that only once it has ended.
func (c *Coordinator) reportShedAttempt(t *ticket, now time.Duration) {
	c.renewSlots(t, now)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range t.slots {
		g := t.slots[index].gate
		g.limit.value = max(min(g.limit.value, maxReductionFactor*float64(g.getLoad())), minGateLimit)
		g.limit.growthStep = 0
	}
}

// releaseSlots ends the attempt of t, which is admitted.
func (c *Coordinator) releaseSlots(t *ticket) {
	now := c.config.Platform.Monotonic()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t.removeLoad(now)
	for index := range t.slots {
		g := t.slots[index].gate
		// The queue may be at another gate of the same attempts, whose limit is just as low.
		mustGrow := g.countQueued() > 0 || (t.hasWaited && g.getUtilization() >= 0.25)
		g.limit.addAttempt(t.slots[index].latencies, t.weight, now-t.startTime, mustGrow)
		g.scheduleRelease()
	}
	t.hasHadAttempt = true
	t.skipsQueue = false
}
