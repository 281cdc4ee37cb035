package dispatch

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// refreshStallCount is the number of retry delays in a row after which the catalog is asked for a route.
	refreshStallCount = 8
	// Each frame contributes 1/latencySmoothing of a group's latency, and 1/engineLatencySmoothing of the
	// engine's. maxLatencySample keeps one stall from lengthening a linger for long.
	latencySmoothing       = 4
	engineLatencySmoothing = 32
	maxLatencySample       = 2 * framesInFlight * maxLinger
	// maxFirstAttemptWait is the age of a call from which an expired result ends it, whatever its timeout.
	maxFirstAttemptWait = 5 * timing.ConnectionTimeout
)

var errOutdatedClient = fmt.Errorf("%w: the cluster has a feed, so a transaction on several groups needs a client of "+
	"release 0.3.0", ErrPermissionDenied)

// frameSummary is what the responses of one frame say about their connection.
type frameSummary struct {
	hasLatencySample, hasLostLeadership, hasRefusal bool
	// leaderHint accompanies hasLostLeadership.
	leaderHint []byte
}

// handleResponses processes the responses that p has sent.
func (p *peer) handleResponses(frame []byte) error {
	e := p.engine
	e.isolation.recordResponse(e.now)
	inFlightCount := p.group.inFlight.count
	var summary frameSummary
	for len(frame) > 0 && !p.closed {
		size, err := e.response.Decode(frame)
		if err == nil {
			err = p.handleResponse(&e.response, &summary)
		}
		if err != nil {
			return err
		}
		frame = frame[size:]
	}
	g := p.group
	if p == g.leader || !p.isDetour() && p.address == g.hint.address {
		g.hint = leaderHint{}
	}
	if p.awaited && p == g.leader {
		g.responseGap += (min(e.now-p.awaitedSince, timing.MaxProbeDelay) - g.responseGap) / latencySmoothing
	}
	if p == g.leader && summary.hasLatencySample {
		g.refusingSince = 0
		g.usualInFlightCount += (inFlightCount - g.usualInFlightCount) / engineLatencySmoothing
	} else if p == g.leader && summary.hasRefusal && g.refusingSince == 0 {
		g.refusingSince = e.now
		if p.awaited {
			g.refusingSince = p.awaitedSince
		}
	}
	p.awaited = p == g.leader && g.inFlight.count > 0
	p.awaitedSince = e.now
	if summary.hasLostLeadership && p == g.leader {
		e.setLeader(g, nil)
		if len(summary.leaderHint) > 0 {
			g.nextProbeTime = e.now + minProbeInterval
			p.followHint(string(summary.leaderHint))
		}
	}
	return nil
}

func (p *peer) handleResponse(response *wire.Response, summary *frameSummary) error {
	e := p.engine
	if response.Time > 0 && !summary.hasLatencySample {
		e.setClusterTime(response.Time)
		e.timeLead.observe(response.TimeLead)
	}
	e.stamps.Observe(response.Stamp)
	if len(response.Routes) > 0 {
		var routes pb.RouteSet
		if err := proto.Unmarshal(response.Routes, &routes); err != nil {
			return err
		}
		e.applyRoutes(&routes)
	}
	if len(response.Results) == 0 {
		p.group.starts.recordOverdraft(response.RetryAfter, e.now)
	}
	ownSession := e.sessions.find(response.Session)
	result := &e.result
	for rest := response.Results; len(rest) > 0; {
		size, err := result.Decode(rest)
		if err != nil {
			return err
		}
		rest = rest[size:]
		e.prefetcher.prepareResult(&e.forwarded)
		var c *call
		switch {
		case ownSession != nil:
			c = ownSession.findCall(result.Sequence)
		case response.Session == p.probeSession:
			p.handleProbeResult(result.Status, response.Leader)
			continue
		default:
			c = e.forwarded.find(response.Session, result.Sequence, p)
		}
		switch {
		case c == nil && result.Status == wire.StatusNotLeader: // On a slow link, every call may have expired by now.
			summary.hasLostLeadership = true
			summary.leaderHint = response.Leader
		case c == nil:
		case result.Status == wire.StatusUnknown && p.shouldAwaitFirstAttempt(c):
		case result.Status.IsFinal():
			if !summary.hasLatencySample && c.peer == p {
				summary.hasLatencySample = true
				e.recordLatency(p.group, e.now-c.sendTime)
			}
			e.handleOutcome(c, result)
		case result.Sequence == c.sequence: // A chain is refused as a whole.
			if isLeaderRefusal(result.Status) && c.peer == p {
				summary.hasLostLeadership = true
				summary.leaderHint = response.Leader
			}
			summary.hasRefusal = true
			p.handleRefusal(c, result, response.RetryAfter)
		}
	}
	return nil
}

// shouldAwaitFirstAttempt reports whether the first attempt of c may still deliver a result that the group no
// longer stores. A former leader answers the entries that it proposed, but possibly after its successor has answered a
// resend, and a direct resend can overtake an attempt through another gateway.
// The wait ends at half of the timeout, so that a later resend can report ErrResultExpired.
func (p *peer) shouldAwaitFirstAttempt(c *call) bool {
	now := p.engine.now
	isOpen := c.openAttempts > 1 && c.firstPeer != nil && (!c.firstPeer.closed || c.firstPeer.mayStillAnswer)
	return isOpen && !c.isPastHalfTimeout(now) && now-c.submitTime < maxFirstAttemptWait
}

// isLeaderRefusal reports whether status says that the node does not lead the request's group.
func isLeaderRefusal(status wire.Status) bool {
	return status == wire.StatusNotLeader || status == wire.StatusWrongGroup
}

func (e *Engine) recordLatency(g *group, latency time.Duration) {
	latency = min(latency, maxLatencySample)
	g.silence.recordResult(e.now)
	g.latency += (latency - g.latency) / latencySmoothing
	e.latency += (latency - e.latency) / engineLatencySmoothing
}

// handleOutcome reports the final result of one operation of c, from any of its attempts.
func (e *Engine) handleOutcome(c *call, result *wire.Result) {
	index := result.Sequence - c.sequence
	operation := &c.operations[index]
	if operation.isAnswered {
		return
	}
	operation.isAnswered = true
	e.answeredCall = c
	if result.Status == wire.StatusUnknown {
		e.reportOutcome(c, index, nil, &Error{Cause: ErrResultExpired, Unknown: operation.isWrite})
	} else {
		e.reportOutcome(c, index, result, nil)
	}
	c.unansweredCount--
	if c.unansweredCount > 0 {
		return
	}
	if c.isSampled {
		e.recordStages()
	}
	if q := c.route.queue; q != nil {
		q.recordSuccess(e.now)
	}
	e.finishCall(c)
}

// handleRefusal processes the answer of p that one attempt of c did not and will not apply.
func (p *peer) handleRefusal(c *call, refusal *wire.Result, retryAfter time.Duration) {
	e := p.engine
	status := refusal.Status
	if status == wire.StatusOutdatedUsers {
		e.adoptUsers(refusal)
	}
	c.openAttempts--
	if c.peer != p {
		if c.peer == nil && c.openAttempts == 0 {
			c.releaseSequence()
		}
		return
	}
	if cause := e.applyFinalRefusal(c, refusal); cause != nil {
		if status == wire.StatusDiskFull {
			c.divideRefusedChain()
		}
		e.failCall(c, cause)
		return
	}
	if status == wire.StatusRedirect {
		e.counters.redirects.Add(uint64(len(c.operations)))
	}
	if status == wire.StatusLocked {
		c.roundPosition = 0
	}
	// After a redirect to a newer route, the old one is no longer in the cache and needs no delay. A lock is
	// on one key, and the leader has waited for it.
	if route := c.route; status == wire.StatusOverloaded {
		e.counters.shed.Add(uint64(len(c.operations)))
		q := route.getQueue()
		q.recordRefusal(e.now, q.recordShed(e.now, retryAfter, len(c.encoded)))
	} else if !isLeaderRefusal(status) && status != wire.StatusLocked && !route.isReplaced {
		q := route.getQueue()
		if q.stallCount >= refreshStallCount || status == wire.StatusRedirect {
			e.resolver.requestRefresh(route, c.getKey())
		}
		q.recordRefusal(e.now, 0)
	}
	e.requeueCall(c)
}

// applyFinalRefusal returns the error with which refusal ends c, or nil if c gets another attempt. It also
// ends a session that the group does not accept.
func (e *Engine) applyFinalRefusal(c *call, refusal *wire.Result) error {
	switch status := refusal.Status; {
	case status == wire.StatusDiskFull:
		return ErrDiskFull
	case refusal.IsStampRefusal() && c.omitsStamp:
		return errOutdatedClient
	case refusal.IsStampRefusal(): // The cluster was upgraded after the last lookup.
		e.RaiseClusterVersion(uint32(version.Stamps))
		return nil
	case refusal.IsRestoreRefusal():
		return errStandby
	case status == wire.StatusPermissionDenied:
		return errOutsideGrant
	case status == wire.StatusRetry && c.isForwarded() && c.hasWrite() && c.caller.isCongested():
		if c.openAttempts > 0 { // Ending c would discard the result of that attempt.
			return nil
		}
		return ErrOverloaded
	case status != wire.StatusSessionExpired:
		return nil
	case c.isForwarded() && refusal.Found:
		return errFinalRefusal
	case c.isForwarded():
		return ErrSessionExpired
	}
	c.session.rotationTime = e.now
	canRenew := refusal.Found && e.now-c.submitTime < timing.MaxRenewalAge
	if c.openAttempts > 0 && c.hasWrite() && !canRenew {
		return ErrResultExpired
	}
	c.openAttempts = 0
	return nil
}
