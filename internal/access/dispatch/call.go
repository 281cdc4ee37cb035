package dispatch

import (
	"slices"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// call is one operation or chain, from submission until its last callback.
type call struct {
	callState
	operations []wire.Operation
	answered   []bool
	// payload holds the byte strings of operations.
	payload []byte
	// The initial storage of operations and answered, which saves two allocations and cache misses.
	firstAnswered  [1]bool
	firstOperation [1]wire.Operation
}

// callState is the part of a call that is zeroed for reuse.
type callState struct {
	callback Callback
	token    uint64
	// size estimates the call's memory in bytes.
	size            int
	unansweredCount int
	// sendTime is the start of the current attempt.
	startTime, sendTime, deadline time.Duration

	// session is nil unless the call has sequences: sequence, sequence+1, and so on.
	session  *session
	sequence uint64
	// openAttempts counts the attempts that were sent and not refused. While it is positive, a write
	// may have applied, and the call keeps its sequences.
	openAttempts int
	wasSent      bool
	// counted is set once a group has counted the call as offered load.
	counted bool

	queue *routeQueue
	// peer is the connection of the current attempt, or nil if the call waits in queue.
	peer *peer

	list                     *callList
	previous, next           *call
	wheelPrevious, wheelNext *call
}

func newCall() *call {
	c := &call{}
	c.operations, c.answered = c.firstOperation[:], c.firstAnswered[:]
	return c
}

// setOperations makes a deep copy of operations, whose byte strings have payloadSize bytes.
func (c *call) setOperations(operations []wire.Operation, payloadSize int) {
	c.operations = append(c.operations[:0], operations...)
	c.answered = append(c.answered[:0], make([]bool, len(operations))...)
	c.payload = slices.Grow(c.payload[:0], payloadSize)
	for index := range c.operations {
		o := &c.operations[index]
		o.Key, o.Value = c.copyBytes(o.Key), c.copyBytes(o.Value)
		o.ExpectedValue, o.IdempotencyKey = c.copyBytes(o.ExpectedValue), c.copyBytes(o.IdempotencyKey)
		o.Flags &^= wire.FlagChained | wire.FlagCounted
		if index > 0 {
			o.Flags |= wire.FlagChained
		}
	}
	c.unansweredCount = len(operations)
	c.size = int(unsafe.Sizeof(*c)) + cap(c.payload) + (cap(c.operations)-1)*int(unsafe.Sizeof(wire.Operation{}))
}

func (c *call) copyBytes(value []byte) []byte {
	c.payload = append(c.payload, value...)
	return c.payload[len(c.payload)-len(value):]
}

// isNearDeadline reports whether c has at most margin, and at most a quarter of its timeout, left.
func (c *call) isNearDeadline(now, margin time.Duration) bool {
	return c.deadline-now <= min(margin, (c.deadline-c.startTime)/4)
}

func (c *call) isPastHalfTimeout(now time.Duration) bool { return now-c.startTime >= c.deadline-now }

func (c *call) hasWrite() bool {
	return slices.ContainsFunc(c.operations, func(o wire.Operation) bool { return o.Opcode.IsWrite() })
}

// callList is an intrusive doubly linked list. A call is in at most one.
type callList struct {
	first, last *call
	count       int
}

func (l *callList) pushBack(c *call) {
	c.list, c.previous, c.next = l, l.last, nil
	if l.last == nil {
		l.first = c
	} else {
		l.last.next = c
	}
	l.last = c
	l.count++
}

func (l *callList) remove(c *call) {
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
	l.count--
}
