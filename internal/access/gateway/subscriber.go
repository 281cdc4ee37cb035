package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
)

const (
	// A subscriber is closed once its oldest unsent push is maxPushAge old, or maxShortPushAge while memory is short.
	maxPushAge      = 5 * time.Second
	maxShortPushAge = 250 * time.Millisecond
	// pushSlotBytes is the memory of a push in the queue of one subscriber.
	pushSlotBytes = 16
)

// push is a message or a confirmation, which all its receivers share.
type push struct {
	// body is the encoded array without its first byte, which depends on the protocol.
	body []byte
	// size is the memory of body, which the budget counts while receiverCount is positive.
	size          int
	receiverCount atomic.Int32
	// forPatterns is nil if body is written as it is.
	forPatterns *patternPush
	// isLoss is set, instead of body, if the subscriber misses the next messages. It then writes no further push.
	isLoss bool
}

// newPush returns the push of encoded, an array.
func newPush(encoded []byte) *push { return &push{body: encoded[1:], size: cap(encoded)} }

// addReceivers changes the number of queues that have p by count, which may be negative.
func (p *push) addReceivers(memory *budget.Budget, count int) {
	size := count * pushSlotBytes
	switch int(p.receiverCount.Add(int32(count))) {
	case count:
		size += p.size
	case 0:
		size -= p.size
	}
	memory.Add(size)
}

// subscriber is the subscriptions of a connection, and the pushes that it has yet to write.
type subscriber struct {
	connection *connection
	// topics belongs to the broker's executor. The connection's goroutine may read it between its calls of the broker.
	topics map[topicName]struct{}
	// isClosing belongs to that executor too. It is set by [broker.closeSubscribers].
	isClosing bool
	// hasPushes is set while queue is not empty.
	hasPushes atomic.Bool
	isClosed  atomic.Bool

	mutex sync.Mutex
	queue []*push
	// queueTime is the monotonic time of the first push of queue, and writeTime that of the first one that is being
	// written, or 0.
	queueTime, writeTime time.Duration
	// spare is the memory of an earlier queue. It belongs to the connection's goroutine.
	spare []*push
	// patterns are those of topics as of the last push that has left queue. They belong to the connection's goroutine.
	patterns map[string]struct{}
	// hasLostMessages is set once a push with isLoss has left queue. It belongs to the connection's goroutine.
	hasLostMessages bool
	// run is nil, or has the last command. It belongs to the connection's goroutine.
	run *subscriptionRun
}

func (s *subscriber) isSubscribed() bool { return len(s.topics) > 0 }

// queuePush never blocks. now is the monotonic time, and maxAge the limit for a push that waits.
func (s *subscriber) queuePush(p *push, now, maxAge time.Duration) {
	s.mutex.Lock()
	wasEmpty := len(s.queue) == 0
	if wasEmpty {
		s.queueTime = now
	}
	isBehind := now-s.queueTime > maxAge || s.writeTime != 0 && now-s.writeTime > maxAge
	s.queue = append(s.queue, p)
	s.hasPushes.Store(true)
	s.mutex.Unlock()
	if isBehind {
		s.close(reasonSlowSubscriber)
	} else if wasEmpty {
		s.connection.pipeline.signalProgress()
	}
}

// close ends the connection, which is how a Redis client learns that it has missed messages. Any goroutine may call it.
func (s *subscriber) close(reason string) {
	if c := s.connection; !s.isClosed.Swap(true) {
		c.server.metrics.disconnects.WithLabelValues(reason).Inc()
		_ = c.rawSocket.Close() // It fails only for a closed socket.
	}
}

// writePushes writes the queue, after the replies to all earlier commands.
func (s *subscriber) writePushes() {
	if !s.hasPushes.Load() {
		return
	}
	c := s.connection
	c.pipeline.finishBatches()
	s.mutex.Lock()
	pushes := s.queue
	s.queue = s.spare
	s.writeTime = s.queueTime
	s.hasPushes.Store(false)
	s.mutex.Unlock()
	for index, p := range pushes {
		switch {
		case p.isLoss:
			s.hasLostMessages = true
		case s.hasLostMessages:
		case p.forPatterns != nil:
			s.applyPatternPush(p)
		default:
			s.writeArray(nil, p.body)
		}
		if index == len(pushes)-1 {
			c.writer.writeOutput()
		}
		p.addReceivers(c.server.budget, -1)
	}
	s.mutex.Lock()
	s.writeTime = 0
	s.mutex.Unlock()
	clear(pushes)
	s.spare = nil
	if cap(pushes) <= maxSpareQueueLength {
		s.spare = pushes[:0]
	}
	if s.hasLostMessages && !c.holdsWriteTransaction() && c.closeReason == "" {
		s.close(reasonLostMessages)
	}
}

// endAfterLoss follows each command. A close within WATCH would make the client send its EXEC on a new connection,
// without the conditions.
func (s *subscriber) endAfterLoss() {
	if c := s.connection; s.hasLostMessages && !c.holdsWriteTransaction() && c.closeReason == "" {
		c.closeReason = reasonLostMessages
	}
}

// writeArray writes a push whose encoding, without the first byte, is header and body. It retains neither.
func (s *subscriber) writeArray(header, body []byte) {
	c := s.connection
	arrayType := byte('*')
	if c.output.IsRESP3 {
		arrayType = '>'
	}
	c.output.Buffer = append(append(c.output.Buffer, arrayType), header...)
	c.output.writeEncoded(body)
	if len(body) >= largeValueSize {
		c.writer.writeOutput()
	} else {
		c.writer.limitOutput()
	}
}

// writePushesUntil serves the subscriptions while a command waits. It returns false at the monotonic deadline. Whoever
// makes isDone true must then call [pipeline.signalProgress].
func (s *subscriber) writePushesUntil(isDone func() bool, deadline time.Duration) bool {
	c := s.connection
	for !isDone() {
		timeout := deadline - c.server.platform.Monotonic()
		if timeout <= 0 {
			return false
		}
		if s.hasPushes.Load() {
			s.writePushes() // It may take the signal.
		} else {
			c.pipeline.progress.wait(timeout)
		}
	}
	return true
}

// maxSpareQueueLength bounds the memory that a burst leaves behind.
const maxSpareQueueLength = 64
