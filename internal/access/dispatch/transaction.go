package dispatch

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func (c *call) getOpcode() wire.Opcode { return wire.GetOpcode(c.encoded) }

// isExemptFromBacklog reports whether c passes the backlog of its route. The first attempt of a cleanup does,
// because the calls in the backlog may be waiting for the lock that it releases. So does a promoted merged request.
func (c *call) isExemptFromBacklog() bool {
	return !c.wasSent && c.getOpcode().IsCleanup() || c.merged != nil && c.merged.passesBacklog || c.passesSlowStart()
}

// holdsLock reports whether a key stays locked until c has run.
func (c *call) holdsLock() bool {
	opcode := c.getOpcode()
	return opcode == wire.OpFinish || opcode == wire.OpCommit && wire.IsTwoPhase(c.encoded)
}

// isContinuation reports whether c is a later round of begun work, whose earlier rounds are wasted if it fails.
func (c *call) isContinuation() bool {
	return c.caller.isContinuation || c.holdsLock() || c.getOpcode().IsCleanup() || wire.ChecksRevisions(c.encoded)
}

// crossGroupFilter answers a transaction of one phase whose keys are on several groups by the route cache, as
// the anchor's group would after a log round. So a coordinator needs no routes, also behind a gateway.
type crossGroupFilter struct {
	value []byte
	// limitedRoutes has a route of the current transaction for each group whose [startLimiter] applies to it.
	limitedRoutes []*cachedRoute
}

func (f *crossGroupFilter) addIfLimited(route *cachedRoute, now time.Duration) {
	isOfSameGroup := func(other *cachedRoute) bool { return other.group == route.group }
	isLimited := route.group != nil && route.group.starts.isActive(now) && route.group.starts.isLimiting(route, now)
	if isLimited && !slices.ContainsFunc(f.limitedRoutes, isOfSameGroup) {
		f.limitedRoutes = append(f.limitedRoutes, route)
	}
}

// refuseCall finishes c, which is new, with wire.StatusNotOwned if the cache shows the need, and reports whether it
// did. The Revision of the result is the ID of the anchor's group, and that of each listed step the ID of its own.
// It also returns true if a [startLimiter] holds c back.
func (f *crossGroupFilter) refuseCall(e *Engine, c *call) bool {
	opcode := c.getOpcode()
	// The status is final, so it must also hold for the attempts that a client has made through other engines.
	isResent := wire.IsCounted(c.encoded)
	if opcode != wire.OpCommit && opcode != wire.OpMultiGet || c.route == nil || isResent {
		return false
	}
	var transaction wire.Transaction
	if err := transaction.Decode(wire.GetValue(c.encoded)); err != nil || !transaction.ID.IsZero() {
		return false
	}
	f.value = f.value[:0]
	f.limitedRoutes = f.limitedRoutes[:0]
	f.addIfLimited(c.route, e.now)
	var step wire.Operation
	stepCount := 0
	for ; transaction.NextStep(&step); stepCount++ {
		if c.route.Contains(step.Key) {
			continue
		}
		route := e.routes.find(step.Key)
		if route == nil {
			continue
		}
		f.addIfLimited(route, e.now)
		if route.ServingGroup() == c.route.ServingGroup() {
			continue
		}
		if len(f.value) == 0 {
			f.value = (&wire.TransactionResult{}).Append(f.value)
		}
		refused := wire.Result{Sequence: step.Sequence, Status: wire.StatusNotOwned, Revision: uint64(route.ServingGroup())}
		f.value = refused.Append(f.value)
	}
	if len(f.value) == 0 {
		return false
	}
	if opcode == wire.OpCommit && !c.isContinuation() && e.holdStart(c, f.limitedRoutes) {
		return true
	}
	if c.isForwarded() {
		c.caller.login.Load().AddPrepaid(stepCount)
	}
	// A receiver may ask for the stages of this result.
	e.answeredCall = c
	e.receiveTime = e.now
	e.response.Stages = wire.NodeStages{}
	c.sendTime = e.now
	e.result = wire.Result{
		Sequence: c.sequence, Status: wire.StatusNotOwned, Revision: uint64(c.route.ServingGroup()), Value: f.value,
	}
	e.reportOutcome(c, 0, &e.result, nil)
	e.finishCall(c)
	return true
}
