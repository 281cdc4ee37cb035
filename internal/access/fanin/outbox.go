package fanin

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	// fullFrameSize ends a frame before its linger does.
	fullFrameSize = 48 << 10
	// flushInterval is the resolution of lingers. One timer serves all outboxes.
	flushInterval = time.Millisecond
)

// outbox collects the next frame of one connection.
type outbox struct {
	flusher *flusher
	conn    transport.Conn
	kind    transport.Kind
	// linger is the least time between two frames that are not full.
	linger *atomic.Int64
	// finishFrame is called under the mutex before each send, and may extend frame.
	finishFrame func(now time.Duration)

	mutex        sync.Mutex
	frame        []byte
	lastSendTime time.Duration
	// isScheduled is set while the flusher has the outbox.
	isScheduled bool
	// The round trips of the current interval.
	roundTripSum   time.Duration
	roundTripCount int
}

// reserve makes sure that size more bytes keep the frame within the peer's limit. It needs the mutex.
func (o *outbox) reserve(size int, now time.Duration) {
	if len(o.frame) > 0 && size >= fullFrameSize {
		o.sendFrame(now)
	}
}

// commit sends the frame, which has just been extended, now or after its linger. It needs the mutex.
func (o *outbox) commit(now time.Duration) {
	switch {
	case len(o.frame) >= fullFrameSize || o.isDue(now):
		o.sendFrame(now)
	case !o.isScheduled:
		o.isScheduled = true
		o.flusher.addOutbox(o)
	}
}

func (o *outbox) isDue(now time.Duration) bool {
	linger := time.Duration(o.linger.Load())
	return linger == 0 || now >= o.lastSendTime+linger
}

// sendFrame needs the mutex.
func (o *outbox) sendFrame(now time.Duration) {
	o.finishFrame(now)
	o.conn.Send(o.kind, o.frame) // On failure, HandleClose follows.
	o.lastSendTime = now
	o.frame = o.frame[:0]
	if cap(o.frame) > 4*fullFrameSize {
		o.frame = nil
	}
}

// flush sends the frame if its linger ends before the flusher's next run would be closer to it. It
// reports whether a frame still waits.
func (o *outbox) flush(now time.Duration) (isWaiting bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.frame) > 0 && o.isDue(now+flushInterval/2) {
		o.sendFrame(now)
	}
	o.isScheduled = len(o.frame) > 0
	return o.isScheduled
}

// addRoundTrip needs the mutex.
func (o *outbox) addRoundTrip(roundTrip time.Duration) {
	o.roundTripSum += max(roundTrip, 0)
	o.roundTripCount++
}

// takeRoundTrip returns the mean round trip since its last call, if there was one.
func (o *outbox) takeRoundTrip() (mean time.Duration, isKnown bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.roundTripCount == 0 {
		return 0, false
	}
	mean = o.roundTripSum / time.Duration(o.roundTripCount)
	o.roundTripSum = 0
	o.roundTripCount = 0
	return mean, true
}

// flusher sends the frames whose linger has ended. It has a timer only while a frame waits.
type flusher struct {
	platform platform.Platform
	executor platform.Executor
	// waiting belongs to the executor.
	waiting []*outbox

	mutex     sync.Mutex
	added     []*outbox
	isRunning bool
}

func (f *flusher) addOutbox(o *outbox) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.added = append(f.added, o)
	if !f.isRunning {
		f.isRunning = true
		f.executor.After(flushInterval, f.flushOutboxes)
	}
}

func (f *flusher) flushOutboxes() {
	f.mutex.Lock()
	f.waiting = append(f.waiting, f.added...)
	f.added = f.added[:0]
	f.mutex.Unlock()

	startTime := f.platform.Monotonic()
	f.waiting = slices.DeleteFunc(f.waiting, func(o *outbox) bool { return !o.flush(startTime) })

	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isRunning = len(f.waiting)+len(f.added) > 0
	if f.isRunning {
		f.executor.After(startTime+flushInterval-f.platform.Monotonic(), f.flushOutboxes)
	}
}
