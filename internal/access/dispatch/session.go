package dispatch

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// maxOpenSequenceCount bounds the sequences above the watermark, and so the results that groups store.
	maxOpenSequenceCount = 1 << 19
)

// session issues sequences and finds the call of a result.
type session struct {
	id           wire.SessionID
	rotationTime time.Duration
	// Invariant: ring[s%len(ring)] is the call of sequence s, or nil, for watermark <= s < next; the
	// other elements are nil. len(ring) is a power of two.
	ring            []*call
	watermark, next uint64
}

func (s *session) getSlot(sequence uint64) **call { return &s.ring[sequence&uint64(len(s.ring)-1)] }

func (s *session) findCall(sequence uint64) *call {
	if sequence < s.watermark || sequence >= s.next {
		return nil
	}
	return *s.getSlot(sequence)
}

func (s *session) assignSequence(c *call) {
	c.session = s
	c.sessionID = s.id
	c.sequence = s.next
	for range c.operations {
		if s.next-s.watermark == uint64(len(s.ring)) {
			previous := *s
			s.ring = make([]*call, 2*len(s.ring))
			for sequence := s.watermark; sequence < s.next; sequence++ {
				*s.getSlot(sequence) = *previous.getSlot(sequence)
			}
		}
		*s.getSlot(s.next) = c
		s.next++
	}
}

// releaseSequence abandons the sequences of c, if it has any. Their results are ignored from now on.
func (c *call) releaseSequence() {
	s := c.session
	if s == nil {
		return
	}
	for index := range c.operations {
		*s.getSlot(c.sequence + uint64(index)) = nil
	}
	for s.watermark < s.next && *s.getSlot(s.watermark) == nil {
		s.watermark++
	}
	c.session = nil
}

// sessionSet is the current session, and the earlier ones that still have calls.
type sessionSet struct {
	sessions []*session // The last one is current.
	// clockOffset is Unix time minus monotonic time. It comes with the first routes, and then follows the groups' time.
	// A group takes the start time of a session as a time before all its attempts, so no local wall clock may supply it.
	clockOffset time.Duration
}

func (s *sessionSet) find(id wire.SessionID) *session {
	for _, candidate := range slices.Backward(s.sessions) {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

func (e *Engine) newSessionID() wire.SessionID {
	return wire.SessionID{StartTime: e.getSessionTime(), Random: e.platform.Random()}
}

// getCurrentSession returns the session for new sequences, after a rotation if one is due.
func (e *Engine) getCurrentSession() *session {
	set := &e.sessions
	if last := len(set.sessions) - 1; last >= 0 {
		if s := set.sessions[last]; e.now < s.rotationTime && s.next-s.watermark < maxOpenSequenceCount {
			return s
		}
	}
	s := &session{
		id: e.newSessionID(), rotationTime: e.now + timing.SessionLifetime, ring: make([]*call, 16), watermark: 1, next: 1,
	}
	set.sessions = slices.DeleteFunc(set.sessions, func(old *session) bool { return old.watermark == old.next })
	set.sessions = append(set.sessions, s)
	return s
}

func (e *Engine) getSessionTime() int64 { return (e.now + e.sessions.clockOffset).Milliseconds() }

// setClusterTime takes timeMs, in Unix milliseconds, from a response that has just arrived.
func (e *Engine) setClusterTime(timeMs int64) {
	e.sessions.clockOffset = time.Duration(timeMs)*time.Millisecond - e.now
	e.published.clockOffset.Store(int64(e.sessions.clockOffset))
	if !e.HasClusterTime() {
		e.hasClusterTime.Store(true)
	}
}

// HasClusterTime reports whether [Engine.GetClusterTime] has come from the cluster, and not from the wall clock.
func (e *Engine) HasClusterTime() bool { return e.hasClusterTime.Load() }
