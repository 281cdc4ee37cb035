package relay

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// minResendBytes is the memory of the deferred calls that a check resends even if nothing has succeeded.
	minResendBytes = 32 << 10
	// minBacklogAge is the age from which a call that later ones have overtaken counts as part of a backlog.
	minBacklogAge = 100 * time.Millisecond
)

func (c *call) isPastHalfTimeout(now time.Duration) bool { return now-c.submitTime >= c.deadline-now }

// deferCall keeps pending, which the gateway has evicted from its longest backlog, for a later attempt. It waits
// outside the queues, so that it delays no call of another range.
func (s *sender) deferCall(pending *call) {
	pending.isDeferred = true
	s.deferred = append(s.deferred, pending.sequence)
}

// recordSuccess notes the result of finished, which has freed capacity at the gateway.
func (s *sender) recordSuccess(finished *call) {
	s.freedBytes += callOverhead + len(finished.encoded)
	s.lastAnsweredSequence = max(s.lastAnsweredSequence, finished.sequence)
}

// takeDeferred removes and returns the first deferred call, or nil.
func (s *sender) takeDeferred() (pending *call) {
	for pending == nil && len(s.deferred) > 0 {
		pending = s.client.calls.findCall(s.deferred[0])
		s.deferred = s.deferred[1:]
	}
	return pending
}

// resendDeferred queues about as many deferred calls as the gateway has freed capacity for.
func (s *sender) resendDeferred(now time.Duration) {
	remainingBytes := s.freedBytes + minResendBytes
	s.freedBytes = 0
	for remainingBytes > 0 || s.client.isDirect.Load() {
		switch pending := s.takeDeferred(); {
		case pending == nil:
			return
		case pending.isPastHalfTimeout(now):
			s.client.failCall(pending, dispatch.ErrOverloaded)
		default:
			remainingBytes -= callOverhead + len(pending.encoded)
			pending.isDeferred = false
			s.requeueCall(pending)
		}
	}
}

// evictBacklog fails calls of a backlog until the client is below MaxPendingBytes, and reports whether it is.
func (c *Client) evictBacklog(now time.Duration) bool {
	for c.calls.byteCount >= c.config.MaxPendingBytes {
		evicted := c.sender.takeDeferred()
		if evicted == nil {
			evicted = c.findOvertakenCall(now)
		}
		if evicted == nil {
			return false
		}
		// The caller of Submit may hold a lock that the callback takes.
		failure := c.removeFailedCall(evicted, dispatch.ErrOverloaded)
		c.executor.Submit(func() { evicted.callback(evicted.token, nil, failure) })
	}
	return true
}

// findOvertakenCall returns the oldest call if a later one has succeeded, or nil. The client has no routes, so
// that is its only sign of a range's backlog.
func (c *Client) findOvertakenCall(now time.Duration) *call {
	for _, s := range c.calls.sessions {
		for pending := s.first; pending != nil; pending = pending.next {
			if pending.sequence > c.sender.lastAnsweredSequence || now-pending.submitTime < minBacklogAge {
				return nil
			}
			if !wire.IsTwoPhase(pending.encoded) && (pending.isWaiting || pending.link != nil) {
				return pending
			}
		}
	}
	return nil
}
