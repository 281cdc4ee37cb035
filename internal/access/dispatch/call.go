package dispatch

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	maxRecycledCallSize = 2 << 10
	// operationOverhead is at least the encoded size of an operation without its byte strings.
	operationOverhead = 96
)

// call is one operation or chain, from submission until its last outcome.
type call struct {
	callState
	// encoded holds the operations in their wire encoding.
	encoded    []byte
	operations []operationState
	// firstOperation is the initial storage of operations, which saves an allocation and a cache miss.
	firstOperation [1]operationState
}

type operationState struct {
	// end is the offset in call.encoded after the operation.
	end                 int32
	isWrite, isAnswered bool
}

// callState is the part of a call that is zeroed for reuse.
type callState struct {
	caller *Caller
	// callback is nil if the call is forwarded. Its outcome then goes to the caller's receiver.
	callback Callback
	token    uint64
	// submitTime is exact if the call is sampled or forwarded. Otherwise it is when a task took the call.
	submitTime time.Duration
	// sendTime is the start of the current attempt.
	sendTime, deadline time.Duration

	// The operations have sequence, sequence+1, and so on. A forwarded call has its client's sequence,
	// sessionID and watermark throughout. Any other has sequences only while session is not nil.
	sequence  uint64
	session   *session
	sessionID wire.SessionID
	watermark uint64

	unansweredCount int32
	// openAttempts counts the attempts that were sent and not refused. While it is positive, a write
	// may have applied, and the call keeps its sequences.
	openAttempts int32
	// size estimates the call's memory in bytes.
	size    int32
	wasSent bool
	// isCounted is set once a group has counted the call as offered load.
	isCounted bool
	// isDenied is set on a forwarded operation that its client's grant does not permit.
	isDenied bool
	// omitsStamp is set on a forwarded call whose client does not carry stamps. The group must be able to tell.
	omitsStamp bool
	// isSampled is set if the stages of the call are recorded.
	isSampled bool

	// merged is the request that this call waits for or sends, or nil.
	merged *mergedRequest
	// delegated is set if the call is the request of another engine.
	delegated *delegatedRequest

	// roundLimiter has counted the call as a round, or is nil. roundPosition is its count after that, or 0 once the call
	// has waited for a lock, which says nothing about the capacity.
	roundLimiter  *startLimiter
	roundPosition int32
	// passedGroup is the last group whose [startLimiter] has released the call, or 0.
	passedGroup keyspace.GroupID

	route *cachedRoute
	// peer is the connection of the current attempt, or nil if the call waits to be sent.
	peer *peer
	// firstPeer is the connection of the attempt that last raised openAttempts from 0.
	firstPeer *peer

	list                     *callList
	previous, next           *call
	wheelPrevious, wheelNext *call
	bucketNext               *call
}

var callPool = sync.Pool{New: func() any {
	c := &call{}
	c.operations = c.firstOperation[:0]
	return c
}}

// newCall returns a call without operations that has capacity for encodedSize bytes of them.
func newCall(caller *Caller, deadline time.Duration, encodedSize int) *call {
	c, _ := callPool.Get().(*call)
	c.caller = caller
	c.deadline = deadline
	c.encoded = slices.Grow(c.encoded, encodedSize)
	return c
}

// endOperation records that encoded has been extended by one operation.
func (c *call) endOperation(opcode wire.Opcode) {
	c.operations = append(c.operations, operationState{end: int32(len(c.encoded)), isWrite: opcode.IsWrite()})
	c.unansweredCount++
	c.size = int32(int(unsafe.Sizeof(*c)) + cap(c.encoded) + cap(c.operations)*int(unsafe.Sizeof(c.operations[0])))
}

// recycle makes c available to newCall. Nothing may refer to c afterwards.
func (c *call) recycle() {
	if c.size <= maxRecycledCallSize {
		c.reset()
		callPool.Put(c)
	}
}

func (c *call) reset() {
	c.callState = callState{}
	c.encoded = c.encoded[:0]
	c.operations = c.operations[:0]
}

func (c *call) isForwarded() bool { return c.callback == nil }

func (c *call) getKey() []byte { return wire.GetKey(c.encoded) }

// isNearDeadline reports whether c has at most margin, and at most a quarter of its timeout, left.
func (c *call) isNearDeadline(now, margin time.Duration) bool {
	return c.deadline-now <= min(margin, (c.deadline-c.submitTime)/4)
}

func (c *call) isPastHalfTimeout(now time.Duration) bool { return now-c.submitTime >= c.deadline-now }

func (c *call) hasWrite() bool {
	return slices.ContainsFunc(c.operations, func(operation operationState) bool { return operation.isWrite })
}

// callList is an intrusive doubly linked list. A call is in at most one.
type callList struct {
	first, last *call
	count       int
	// flow is set on the lists of a flow, whose queue counts their calls.
	flow *flow
}

func (l *callList) pushBack(c *call) {
	l.link(c)
	if l.flow != nil {
		l.flow.queue.backlog.callCount++
	}
}

func (l *callList) remove(c *call) {
	l.unlink(c)
	if l.flow != nil {
		l.flow.queue.backlog.recordRemoval(l.flow)
	}
}

func (l *callList) link(c *call) {
	c.list = l
	c.previous = l.last
	c.next = nil
	if l.last == nil {
		l.first = c
	} else {
		l.last.next = c
	}
	l.last = c
	l.count++
}

func (l *callList) unlink(c *call) {
	if c.previous == nil {
		l.first = c.next
	} else {
		c.previous.next = c.next
	}
	if c.next == nil {
		l.last = c.previous
	} else {
		c.next.previous = c.previous
	}
	c.list = nil
	c.previous = nil
	c.next = nil
	l.count--
}
