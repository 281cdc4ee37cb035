package dispatch

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// refreshStallCount is the number of retry delays in a row after which the catalog is asked for a route.
	refreshStallCount = 8
	// Each response contributes 1/latencySmoothing of a group's latency. maxLatencySample keeps one
	// stall from lengthening the linger for long.
	latencySmoothing = 4
	maxLatencySample = 2 * framesInFlight * maxLinger
)

func (e *Engine) handleResponse(p *peer, frame []byte) error {
	var response wire.Response
	for len(frame) > 0 && !p.closed {
		size, err := response.Decode(frame)
		if err == nil {
			err = e.handleResults(p, &response)
		}
		if err != nil {
			return err
		}
		frame = frame[size:]
	}
	return nil
}

func (e *Engine) handleResults(p *peer, response *wire.Response) error {
	if response.Time > 0 {
		e.sessions.clockOffset = time.Duration(response.Time)*time.Millisecond - e.now
	}
	if len(response.Routes) > 0 {
		var routes pb.RouteSet
		if err := proto.Unmarshal(response.Routes, &routes); err != nil {
			return err
		}
		e.learnRoutes(&routes)
	}
	g, s, result := p.group, e.sessions.find(response.Session), &e.result
	lostLeadership, hasLatencySample := false, false
	for rest := response.Results; len(rest) > 0; {
		size, err := result.Decode(rest)
		if err != nil {
			return err
		}
		rest = rest[size:]
		if result.Status == wire.StatusWrongGroup {
			result.Status = wire.StatusNotLeader // It comes without a hint, so the search continues elsewhere.
		}
		if s == nil {
			if response.Session == p.probeSession {
				e.handleProbeResult(p, result.Status, response.Leader)
			}
			continue
		}
		switch c := s.findCall(result.Sequence); {
		case c == nil:
		case result.Status.IsFinal():
			if !hasLatencySample && c.peer == p {
				hasLatencySample = true
				g.latency += (min(e.now-c.sendTime, maxLatencySample) - g.latency) / latencySmoothing
			}
			e.handleOutcome(c, result)
		case result.Sequence == c.sequence: // A chain is refused as a whole.
			lostLeadership = lostLeadership || result.Status == wire.StatusNotLeader && c.peer == p
			e.handleRefusal(p, c, result.Status, response.RetryAfter)
		}
	}
	if p.awaited && p == g.leader {
		g.responseGap += (min(e.now-p.awaitedSince, maxProbeDelay) - g.responseGap) / latencySmoothing
	}
	p.awaited, p.awaitedSince = p == g.leader && g.inFlight.count > 0, e.now
	if lostLeadership {
		e.setLeader(g, nil)
		if len(response.Leader) > 0 {
			g.nextProbeTime = e.now + minProbeInterval
			e.followHint(p, string(response.Leader))
		}
	}
	return nil
}

// handleOutcome reports the final result of one operation of c, from any of its attempts.
func (e *Engine) handleOutcome(c *call, result *wire.Result) {
	index := result.Sequence - c.sequence
	if c.answered[index] {
		return
	}
	c.answered[index] = true
	if result.Status == wire.StatusUnknown {
		c.callback(c.token+index, nil, &Error{Cause: ErrResultExpired, Unknown: c.operations[index].Opcode.IsWrite()})
	} else {
		c.callback(c.token+index, result, nil)
	}
	if c.unansweredCount--; c.unansweredCount == 0 {
		c.queue.recordSuccess(e.now)
		e.finishCall(c)
	}
}

// handleRefusal processes the answer of p that one attempt of c did not and will not apply.
func (e *Engine) handleRefusal(p *peer, c *call, status wire.Status, retryAfter time.Duration) {
	c.openAttempts--
	if c.peer != p {
		if c.peer == nil && c.openAttempts == 0 {
			c.releaseSequence()
		}
		return
	}
	q, key := c.queue, c.operations[0].Key
	switch status {
	case wire.StatusDiskFull:
		e.failCall(c, ErrDiskFull)
		return
	case wire.StatusPermissionDenied:
		e.failCall(c, ErrPermissionDenied)
		return
	case wire.StatusSessionExpired:
		c.session.rotationTime = e.now
		if c.openAttempts > 0 && c.hasWrite() {
			e.failCall(c, ErrResultExpired)
			return
		}
		c.openAttempts = 0
	case wire.StatusRedirect:
		e.counters.redirects.Add(uint64(len(c.operations)))
	case wire.StatusOverloaded:
		e.counters.shed.Add(uint64(len(c.operations)))
		retryAfter += q.recordShed(e.now, len(c.payload))
	}
	// After a redirect to a newer route, q is no longer in the cache and its delay has no effect.
	if status != wire.StatusNotLeader {
		if status != wire.StatusOverloaded {
			retryAfter = 0
			if q.stallCount >= refreshStallCount || status == wire.StatusRedirect && e.routes.find(key) == q {
				e.requestRefresh(key)
			}
		}
		q.recordRefusal(e.now, retryAfter)
	}
	e.requeueCall(c)
}
