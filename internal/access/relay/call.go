package relay

import (
	"sync"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// maxSessionSpan bounds the sequences above a watermark, and so the results that groups store.
	maxSessionSpan = 1 << 19
	minRingSize    = 16
	// maxRecycledSize is the largest encoded operation whose buffer is reused.
	maxRecycledSize = 2 << 10
	// callOverhead is the memory of a call besides its operation, with its entries in the table and the queue.
	callOverhead = int(unsafe.Sizeof(call{})) + 48
)

// call is one operation of a [Client], from its submission to its callback.
type call struct {
	callback dispatch.Callback
	token    uint64
	encoded  []byte
	isWrite  bool
	// attemptAge is the operation's AttemptAge at submitTime, or 0.
	attemptAge                     uint32
	submitTime, sendTime, deadline time.Duration

	session  *session
	sequence uint64
	// previous and next link the calls of session in the order of their sequences.
	previous, next *call

	// isWaiting is set while the call is in the client's queue.
	isWaiting bool
	// isDeferred is set while the call is in sender.deferred.
	isDeferred bool
	// link, unless nil, has the attempt in progress. sectionNext is then the next sequence of its section, or 0.
	link        *link
	sectionNext uint64
	// mayHaveApplied is set once an attempt of a write has ended without a refusal.
	mayHaveApplied bool
}

var callPool = sync.Pool{New: func() any { return new(call) }}

func (c *call) recycle() {
	if cap(c.encoded) <= maxRecycledSize {
		*c = call{encoded: c.encoded[:0]}
		callPool.Put(c)
	}
}

// decodeOperation returns the operation as an attempt at now needs it. It aliases c.encoded.
func (c *call) decodeOperation(now time.Duration) (operation wire.Operation) {
	_, _ = operation.Decode(c.encoded) // Submit has validated it.
	if c.attemptAge != 0 {
		operation.SetAttemptAge(time.Duration(c.attemptAge)*time.Millisecond + now - c.submitTime)
	}
	if c.mayHaveApplied {
		operation.Flags |= wire.FlagCounted // Only the group may then answer it; see [dispatch.Caller.Forward].
	}
	return operation
}

// appendOperation appends the result of decodeOperation, as l's gateway can decode it.
func (c *call) appendOperation(buffer []byte, l *link, now time.Duration) []byte {
	isOutdated := wire.BeginsWithTransaction(c.encoded) && !version.Loans.IsEnabled(l.getVersion())
	if c.attemptAge == 0 && !c.mayHaveApplied && !isOutdated {
		return append(buffer, c.encoded...)
	}
	operation := c.decodeOperation(now)
	if operation.Opcode == wire.OpFinish && !version.Stamps.IsEnabled(l.getVersion()) {
		operation.RemoveCommitStamp()
	}
	operation.RemoveUnsupportedOptions(l.getVersion())
	return operation.Append(buffer)
}

func (l *link) getVersion() uint32 { return uint32(l.conn.Peer().Version) }

// canCarry reports whether the gateway of l can decode the result of [call.appendOperation].
func (l *link) canCarry(c *call) bool {
	if wire.Opcode(c.encoded[0]) == wire.OpDeleteSpan {
		return version.SpanDeletions.IsEnabled(l.getVersion())
	}
	if wire.CarriesForgets(c.encoded) {
		return version.CarriedForgets.IsEnabled(l.getVersion())
	}
	if !wire.BeginsWithTransaction(c.encoded) || version.Loans.IsEnabled(l.getVersion()) {
		return true
	}
	var operation wire.Operation
	_, _ = operation.Decode(c.encoded) // Submit has validated it.
	operation.RemoveUnsupportedOptions(l.getVersion())
	return !operation.UsesLoans()
}

// session is the unfinished calls of one session ID.
type session struct {
	id           wire.SessionID
	rotationTime time.Duration
	first, last  *call
}

// callTable numbers a client's unfinished calls, and finds them by sequence.
type callTable struct {
	// A call is in ring at its sequence modulo len(ring), a power of two, until a later call needs that slot.
	// Then it is in displaced. So consecutive sequences are adjacent in memory, and one slow call costs little.
	ring      []*call
	displaced map[uint64]*call
	count     int

	lastSequence uint64
	// sessions has the current session last, and the earlier ones that may have calls.
	sessions  []*session
	byteCount int
}

func (t *callTable) getSlot(sequence uint64) **call { return &t.ring[sequence&uint64(len(t.ring)-1)] }

// findCall returns the unfinished call with sequence, or nil.
func (t *callTable) findCall(sequence uint64) *call {
	if t.count == 0 {
		return nil
	}
	if c := *t.getSlot(sequence); c != nil && c.sequence == sequence {
		return c
	}
	return t.displaced[sequence]
}

func (t *callTable) insertCall(c *call) {
	slot := t.getSlot(c.sequence)
	if earlier := *slot; earlier != nil {
		t.displaced[earlier.sequence] = earlier
	}
	*slot = c
}

func (t *callTable) growRing() {
	t.ring = make([]*call, max(4*len(t.ring), minRingSize))
	t.displaced = map[uint64]*call{}
	t.visitCalls(t.insertCall)
}

// getCurrentSession returns the session for a call at now, or nil if a new one is due.
func (t *callTable) getCurrentSession(now time.Duration) *session {
	if len(t.sessions) == 0 {
		return nil
	}
	s := t.sessions[len(t.sessions)-1]
	if now >= s.rotationTime || s.first != nil && t.lastSequence-s.first.sequence >= maxSessionSpan {
		return nil
	}
	return s
}

func (t *callTable) startSession(id wire.SessionID, now time.Duration) *session {
	var remaining []*session
	for _, earlier := range t.sessions {
		if earlier.first != nil {
			remaining = append(remaining, earlier)
		}
	}
	s := &session{id: id, rotationTime: now + timing.SessionLifetime}
	remaining = append(remaining, s)
	t.sessions = remaining
	return s
}

// addCall gives c the next sequence of s, and encodes operation with it.
func (t *callTable) addCall(c *call, s *session, operation wire.Operation) {
	if 2*t.count >= len(t.ring) {
		t.growRing()
	}
	t.lastSequence++
	operation.Sequence = t.lastSequence
	operation.Flags &^= wire.FlagChained | wire.FlagCounted
	c.encoded = operation.Append(c.encoded)
	c.session = s
	c.sequence = t.lastSequence
	c.previous = s.last
	c.next = nil
	if s.last == nil {
		s.first = c
	} else {
		s.last.next = c
	}
	s.last = c
	t.insertCall(c)
	t.count++
	t.byteCount += callOverhead + cap(c.encoded)
}

func (t *callTable) removeCall(c *call) {
	if c.previous == nil {
		c.session.first = c.next
	} else {
		c.previous.next = c.next
	}
	if c.next == nil {
		c.session.last = c.previous
	} else {
		c.next.previous = c.previous
	}
	if slot := t.getSlot(c.sequence); *slot == c {
		*slot = nil
	} else {
		delete(t.displaced, c.sequence)
	}
	t.count--
	t.byteCount -= callOverhead + cap(c.encoded)
}

// visitCalls calls visit, which may remove its argument, for each call in the order of submission.
func (t *callTable) visitCalls(visit func(*call)) {
	for _, s := range t.sessions {
		for c := s.first; c != nil; {
			next := c.next
			visit(c)
			c = next
		}
	}
}
