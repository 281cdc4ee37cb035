package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// A window shrinks while rounds wait in the engine for over targetRoundWait, and a wait of lateRoundWait activates
	// the limiter. Both are far below the age at which leaders abort a transaction.
	targetRoundWait = timing.ResolveDelay / 10
	lateRoundWait   = 2 * targetRoundWait
	// startHorizon is the time over which the free part of a window is spent on starts. It exceeds the time from a
	// start to its last round, because the window would oscillate otherwise.
	startHorizon = timing.ResolveDelay / 4
	// minStartWindow permits two starts a second. Hundreds of engines may share a group, so it is below one round.
	minStartWindow = 0.25
	// limiterMemory is how long a limiter stays active after a wait above targetRoundWait.
	limiterMemory = limitMemory
	// Once transactions have expired in a limiter for lastingOverloadTime, it refuses those that have waited for
	// startHorizon, for the next promptRefusalTime. That period ends, because it would also fail a closed loop for good.
	lastingOverloadTime = time.Second
	promptRefusalTime   = 8 * lastingOverloadTime
	// maxRandomBacklog is the held transactions beyond the window that random arrivals explain.
	maxRandomBacklog = 2
)

// startLimiter paces the starts of two-phase commits that use an overloaded route of one group. A round is a prepare or
// a commit of such a transaction. If rounds queue without bound, their transactions hold locks until leaders abort
// them, and the group spends its capacity on work that fails.
//
// A coordinator begins with the whole transaction, which [crossGroupFilter] answers. The limiter delays that answer, so
// the excess waits where it has cost nothing. A gateway's engine sees the rounds of all its clients, so the limit holds
// however many they are, and whatever their release.
type startLimiter struct {
	// roundCount is the unfinished rounds that are routed to the group.
	roundCount int
	// The limiter is active until endTime. The other fields apply only then.
	endTime time.Duration
	// Starts are permitted at (window-roundCount)/startHorizon. credit accumulates that rate up to refillTime.
	window, credit float64
	refillTime     time.Duration
	// held has the transactions that wait for credit, or is nil. The route of each is an overloaded one of the group.
	held     *routeQueue
	hasTimer bool
	// uncountedCount is the transactions that were held, less those that have started or that the load weight of a round
	// has stood for. Without that the scheduler would see a saturated group, but not by how much.
	uncountedCount int
	// Held transactions have expired from overloadStartTime to held.lastShedTime, without a long gap.
	overloadStartTime, promptRefusalEndTime time.Duration
	// The group has run rounds beyond the rate of the engine's user, which would have delayed them until overdraftEndTime.
	overdraftEndTime time.Duration
}

func (l *startLimiter) recordOverdraft(overdraft, now time.Duration) {
	l.overdraftEndTime = now + overdraft
}

// isLimiting reports whether the group has recently shed a call of route, or had an overdraft.
func (l *startLimiter) isLimiting(route *cachedRoute, now time.Duration) bool {
	return route.wasShed(now) || l.overdraftEndTime != 0 && now-l.overdraftEndTime < limiterMemory
}

func (l *startLimiter) isActive(now time.Duration) bool { return now < l.endTime }

func (l *startLimiter) countHeld() int {
	if l.held == nil {
		return 0
	}
	return l.held.backlog.callCount
}

func (l *startLimiter) refillCredit(now time.Duration) {
	rate := max(l.window-float64(l.roundCount), 0) / startHorizon.Seconds()
	maxCredit := 1 + l.window/4
	l.credit = min(l.credit+rate*(now-l.refillTime).Seconds(), maxCredit)
	l.refillTime = now
}

// adaptWindow accounts for a round that has taken duration, of which the engine has held it back for wait. position is
// the roundCount that it has begun with.
func (l *startLimiter) adaptWindow(position int, wait, duration, now time.Duration) {
	// By Little's law, this window would have given the round a wait of targetRoundWait.
	sustainable := float64(position) * float64(duration-wait+targetRoundWait+startHorizon) / float64(max(duration, 1))
	sustainable *= min(float64(2*lateRoundWait)/float64(max(wait, 1)), 1)
	switch {
	case l.isActive(now):
		l.refillCredit(now)
	case wait < lateRoundWait:
		return
	default:
		l.window = sustainable
		l.credit = 0
		l.refillTime = now
		l.uncountedCount = l.countHeld()
	}
	// The factor applies once as many rounds have ended as the window has.
	factor := math.Exp2(float64(targetRoundWait-wait) / float64(targetRoundWait) / max(l.window, 1))
	if wait > targetRoundWait {
		l.endTime = now + limiterMemory
		l.window = max(l.window*factor, min(l.window, sustainable), minStartWindow)
	} else if l.countHeld() > 0 || l.credit < 1 { // Otherwise the round does not show that a larger window is safe.
		l.window *= factor
	}
}

// wasShed reports whether the group has recently shed a call of r.
func (r *cachedRoute) wasShed(now time.Duration) bool {
	return r.queue != nil && r.queue.lastShedTime != 0 && now-r.queue.lastShedTime < limiterMemory
}

// beginRound counts c, a new call on a route of g, if it is a round.
func (e *Engine) beginRound(c *call, g *group) {
	if opcode := c.getOpcode(); opcode != wire.OpPrepare && opcode != wire.OpCommit || !wire.IsTwoPhase(c.encoded) {
		return
	}
	var round wire.Operation
	_, _ = round.Decode(c.encoded) // It was validated at submission.
	if round.BulkSize > 0 {        // One such transaction has thousands of rounds, and limits those itself.
		return
	}
	l := &g.starts
	c.roundLimiter = l
	if l.isActive(e.now) {
		l.refillCredit(e.now)
	}
	l.roundCount++
	c.roundPosition = int32(l.roundCount)
	if l.isActive(e.now) && l.uncountedCount > 0 && !wire.IsCounted(c.encoded) && round.NeedsWriteRole() {
		addedWeight := min(l.uncountedCount, wire.MaxLoadWeight-round.GetLoadWeight())
		l.uncountedCount -= addedWeight
		round.SetLoadWeight(round.GetLoadWeight() + addedWeight)
		c.encoded = round.Append(nil)
		c.operations[0].end = int32(len(c.encoded))
	}
}

// endRound follows the outcome of c, which has a roundLimiter.
func (e *Engine) endRound(c *call) {
	l := c.roundLimiter
	if g := c.route.group; g != nil && l == &g.starts && c.roundPosition > 0 && l.isLimiting(c.route, e.now) {
		waitEndTime := e.now
		if c.peer != nil {
			waitEndTime = c.sendTime
		}
		// An overdraft counts as a wait beyond the target. So the user's other operations, which need credit, get some.
		// Without its bound, a long one would take the window to its floor, and leave the rate unused afterwards.
		var overdraftWait time.Duration
		if l.overdraftEndTime > c.submitTime {
			overdraftWait = min(targetRoundWait+l.overdraftEndTime-c.submitTime, 2*lateRoundWait)
		}
		l.adaptWindow(int(c.roundPosition), waitEndTime-c.submitTime+overdraftWait, e.now-c.submitTime+overdraftWait, e.now)
	}
	l.roundCount--
}

// holdStart takes a credit for c, a whole transaction, from the limiter of each of routes that it has not passed. It
// makes c wait at the first without credit, and reports whether it did. The order is that of the groups.
func (e *Engine) holdStart(c *call, routes []*cachedRoute) bool {
	slices.SortFunc(routes, func(a, b *cachedRoute) int { return cmp.Compare(a.group.id, b.group.id) })
	for _, route := range routes {
		if route.group.id <= c.passedGroup {
			continue
		}
		l := &route.group.starts
		l.refillCredit(e.now)
		if l.credit >= 1 && l.countHeld() == 0 {
			l.credit--
			continue
		}
		if l.held == nil {
			l.held = (&cachedRoute{}).getQueue()
		}
		c.route = route
		l.held.backlog.pushCall(c)
		l.uncountedCount++
		e.startLimiterTimer(l)
		return true
	}
	return false
}

func (e *Engine) startLimiterTimer(l *startLimiter) {
	if l.hasTimer || l.countHeld() == 0 {
		return
	}
	l.hasTimer = true
	e.executor.After(tickInterval, func() {
		e.runTask(func() {
			e.refuseExpiredStarts(l)
			e.releaseStarts(l)
			l.hasTimer = false
			e.startLimiterTimer(l)
		})
	})
}

// refuseExpiredStarts fails the held transactions that would probably not end in time.
func (e *Engine) refuseExpiredStarts(l *startLimiter) {
	isPrompt := e.now < l.promptRefusalEndTime && float64(l.countHeld()) > l.window+maxRandomBacklog
	for f := range l.held.backlog.iterateFlows() {
		for c := f.getOldest(); c != nil; c = f.getOldest() {
			if !c.isPastHalfTimeout(e.now) && (!isPrompt || e.now-c.submitTime < startHorizon) {
				break
			}
			if !l.held.isOverloaded(e.now) || e.now < l.promptRefusalEndTime {
				l.overloadStartTime = e.now
			} else if e.now-l.overloadStartTime >= lastingOverloadTime {
				l.promptRefusalEndTime = e.now + promptRefusalTime
			}
			l.held.lastShedTime = e.now
			l.held.backlog.recordFailure(c, e.now)
			e.failCall(c, errStartRefused)
		}
	}
}

// releaseStarts answers the held transactions for which l has credit, or whose route has changed.
func (e *Engine) releaseStarts(l *startLimiter) {
	held := &l.held.backlog
	held.endLIFOIfDue(e.now, func(c *call) { e.failCall(c, errStartRefused) })
	l.refillCredit(e.now)
	for f := held.selectFlow(); f != nil; f = held.selectFlow() {
		c := f.selectNext(e.now)
		if l.isActive(e.now) && !c.route.isReplaced {
			if l.credit < 1 {
				return
			}
			l.credit--
			c.passedGroup = c.route.group.id
		}
		held.endTurn(f)
		c.list.remove(c)
		l.uncountedCount--
		c.route = e.routes.find(c.getKey())
		if !e.crossGroup.refuseCall(e, c) {
			e.queueOnRoute(c, c.route)
		}
	}
}
