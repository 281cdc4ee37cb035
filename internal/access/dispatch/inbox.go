package dispatch

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/stages"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	// A call's work is its number of operations, plus one for each bytesPerWork of their size.
	bytesPerWork = 1 << 10
	// maxTaskWork bounds the submissions that one task takes, so that responses and sends are never far apart.
	maxTaskWork = 2 << 10
	// minTurnWork is the least work that a task takes from one caller.
	minTurnWork = 32

	// A submission is refused if it would wait in the inbox for more than 1/burstWaitDivisor of its timeout.
	// For overloadPeriod after a refusal, overloadWaitDivisor applies instead. So a burst or a stall fails
	// nothing, and a lasting overload keeps a short queue.
	burstWaitDivisor    = 4
	overloadWaitDivisor = 50
	overloadPeriod      = 100 * time.Millisecond

	initialWorkTime = time.Microsecond
	// Each measurement contributes 1/workTimeSmoothing of the time per work. It counts as at most
	// maxWorkTimeGrowth times the average, because a stall of the process says nothing about its speed.
	workTimeSmoothing = 16
	maxWorkTimeGrowth = 8

	// maxInboxBytes keeps the totals of a load within int32.
	maxInboxBytes = 1 << 30
	// maxUnprocessedFrameBytes is the size of received frames at which their connections stop receiving.
	maxUnprocessedFrameBytes = 4 << 20
)

// Refusals are frequent and all alike, so they are not allocated.
var (
	errClosedRefusal     error = &Error{Cause: ErrClosed}
	errOverloadedRefusal error = &Error{Cause: ErrOverloaded}
)

// inbox passes submissions and network events from any goroutine to the engine's executor. A task takes
// all events, and submissions from each caller in turn.
type inbox struct {
	engine  *Engine
	process func()
	// byteCount is queued.bytes plus the size of the frames that are not processed yet.
	byteCount atomic.Int64

	mutex sync.Mutex
	// callers have submissions, whose total is queued.
	callers  fifo[*Caller]
	queued   load
	events   events
	selector stages.Selector
	// pausedConns do not receive until the next task.
	pausedConns           []transport.Conn
	isScheduled, isClosed bool

	// workTime is the moving average of the elapsed time per work while submissions wait. It includes the
	// responses, and whatever else shares the engine's core.
	workTime time.Duration
	// backlogTime is when the last task took backlogWork and left more. backlogWork is 0 if it left nothing.
	backlogTime time.Duration
	backlogWork int
	// overloadEndTime is overloadPeriod after the last refusal.
	overloadEndTime time.Duration
}

// load is the work and memory of some calls.
type load struct{ work, bytes int32 }

func (l *load) add(other load) {
	l.work += other.work
	l.bytes += other.bytes
}

func (l *load) subtract(other load) {
	l.work -= other.work
	l.bytes -= other.bytes
}

// submission is a call or a batch. It repeats their load, so that a task takes them without reading them under
// the mutex.
type submission struct {
	call  *call
	batch *forwardedBatch
	load  load
}

type events struct {
	peerEvents []peerEvent
	// frames holds the payloads of peerEvents, in order.
	frames            []byte
	delegatedOutcomes []delegatedOutcome
}

// peerEvent is a received frame, or the end of a connection if closeCause is set.
type peerEvent struct {
	peer        *peer
	frameSize   int
	receiveTime time.Duration
	closeCause  error
}

// checkAdmission returns the error that refuses a submission of caller, or nil. It needs the mutex.
func (b *inbox) checkAdmission(caller *Caller, deadline time.Duration) error {
	if b.isClosed {
		return errClosedRefusal
	}
	// Callers take turns, so a caller with little in the inbox waits for little of the others'.
	callerCount := b.callers.getLength()
	workAhead := min(int(b.queued.work), int(caller.queued.work)*callerCount)
	bytesAhead := min(int(b.queued.bytes), int(caller.queued.bytes)*callerCount)
	maxBytes := min(b.engine.maxPendingBytes/2, maxInboxBytes)
	// A lone caller displaces nobody, so its burst may take all the memory that is free.
	isFree := callerCount == 1 && b.engine.GetPendingBytes() < min(b.engine.maxPendingBytes, maxInboxBytes)
	if !isFree && (bytesAhead > maxBytes/2 || int(b.queued.bytes) > maxBytes) {
		return errOverloadedRefusal
	}
	if workAhead <= 2*maxTaskWork {
		return nil
	}
	now := b.engine.platform.Monotonic()
	maxWait := (deadline - now) / burstWaitDivisor
	if now < b.overloadEndTime {
		maxWait = (deadline - now) / overloadWaitDivisor
	}
	if time.Duration(workAhead)*b.workTime <= maxWait {
		return nil
	}
	b.overloadEndTime = now + overloadPeriod
	return errOverloadedRefusal
}

// submitCall queues c, or recycles it and returns the error that refuses it.
func (b *inbox) submitCall(c *call) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err := b.checkAdmission(c.caller, c.deadline); err != nil {
		c.recycle()
		return err
	}
	c.isSampled = b.engine.stageRecorder != nil && b.selector.SelectNext()
	if c.isSampled {
		c.submitTime = b.engine.platform.Monotonic()
	}
	callLoad := load{work: int32(len(c.operations) + len(c.encoded)/bytesPerWork), bytes: c.size}
	b.addSubmission(c.caller, submission{call: c, load: callLoad})
	return nil
}

// addSubmission needs the mutex.
func (b *inbox) addSubmission(caller *Caller, submitted submission) {
	if caller.submissions.getLength() == 0 {
		b.callers.pushBack(caller)
	}
	caller.submissions.pushBack(submitted)
	caller.queued.add(submitted.load)
	b.queued.add(submitted.load)
	b.byteCount.Add(int64(submitted.load.bytes))
	b.scheduleTask()
}

// scheduleTask needs the mutex, so that the task precedes that of a concurrent Close.
func (b *inbox) scheduleTask() {
	if !b.isScheduled {
		b.isScheduled = true
		b.engine.executor.Submit(b.process)
	}
}

// addPeerEvent queues a frame that has arrived on conn or, with closeCause, the end of p. conn may then be nil.
func (b *inbox) addPeerEvent(p *peer, conn transport.Conn, frame []byte, closeCause error) {
	now := b.engine.platform.Monotonic()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		return
	}
	b.events.peerEvents = append(b.events.peerEvents, peerEvent{p, len(frame), now, closeCause})
	b.events.frames = append(b.events.frames, frame...)
	b.byteCount.Add(int64(len(frame)))
	if closeCause == nil && len(b.events.frames) > maxUnprocessedFrameBytes {
		b.pausedConns = append(b.pausedConns, conn)
		conn.SetReceiving(false)
	}
	b.scheduleTask()
}

func (b *inbox) addDelegatedOutcome(answer delegatedOutcome) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isClosed {
		b.events.delegatedOutcomes = append(b.events.delegatedOutcomes, answer)
		b.scheduleTask()
	}
}

// takeSubmissions appends about maxWork of the inbox to submissions. It needs the mutex.
func (b *inbox) takeSubmissions(submissions []submission, maxWork int) (_ []submission, taken load) {
	for b.callers.getLength() > 0 && int(taken.work) < maxWork {
		turnWork := max(maxTaskWork/b.callers.getLength(), minTurnWork)
		caller := b.callers.popFront()
		var turn load
		startLength := len(submissions)
		for _, submitted := range caller.submissions.getItems() {
			if int(turn.work) >= turnWork {
				break
			}
			submissions = append(submissions, submitted)
			turn.add(submitted.load)
		}
		caller.submissions.dropFront(len(submissions) - startLength)
		caller.queued.subtract(turn)
		taken.add(turn)
		if caller.submissions.getLength() > 0 {
			b.callers.pushBack(caller)
		}
	}
	b.queued.subtract(taken)
	return submissions, taken
}

// measureWorkTime updates workTime after a task has taken takenWork. It needs the mutex.
func (b *inbox) measureWorkTime(takenWork int) {
	if b.backlogWork == 0 && b.queued.work == 0 {
		return
	}
	now := b.engine.platform.Monotonic()
	if b.backlogWork > 0 {
		sample := min((now-b.backlogTime)/time.Duration(b.backlogWork), maxWorkTimeGrowth*b.workTime)
		b.workTime = max(b.workTime+(sample-b.workTime)/workTimeSmoothing, workTimeSmoothing)
	}
	b.backlogTime = now
	b.backlogWork = 0
	if b.queued.work > 0 {
		b.backlogWork = takenWork
	}
}

// processInbox is the task that takes from the inbox.
func (e *Engine) processInbox() {
	box := &e.inbox
	box.mutex.Lock()
	batch := box.events
	box.events = e.spareEvents
	submissions, taken := box.takeSubmissions(e.spareSubmissions, maxTaskWork)
	box.measureWorkTime(int(taken.work))
	for _, conn := range box.pausedConns {
		conn.SetReceiving(true)
	}
	box.pausedConns = nil
	box.isScheduled = false
	if box.queued.work > 0 && !box.isClosed {
		box.scheduleTask()
	}
	box.mutex.Unlock()

	e.runTask(func() {
		e.handleEvents(batch)
		e.admitSubmissions(submissions)
		e.delegateRequests()
	})
	box.byteCount.Add(-int64(taken.bytes) - int64(len(batch.frames)))

	clear(submissions)
	clear(batch.peerEvents)
	clear(batch.delegatedOutcomes)
	if cap(batch.frames) > maxUnprocessedFrameBytes {
		batch.frames = nil
	}
	e.spareSubmissions = submissions[:0]
	e.spareEvents = events{batch.peerEvents[:0], batch.frames[:0], batch.delegatedOutcomes[:0]}
}

func (e *Engine) admitSubmissions(submissions []submission) {
	calls := e.spareCalls
	for _, submitted := range submissions {
		calls = e.factory.appendCalls(calls, submitted)
	}
	for chunk := range slices.Chunk(calls, prefetchSize) {
		e.prefetcher.assignRoutes(&e.routes, chunk)
		for _, c := range chunk {
			e.admitCall(c)
		}
	}
	clear(calls)
	e.spareCalls = calls[:0]
}

func (e *Engine) handleEvents(batch events) {
	frames := batch.frames
	e.prefetcher.startFrames(frames)
	defer e.prefetcher.startFrames(nil)
	for _, event := range batch.peerEvents {
		e.receiveTime = event.receiveTime
		if event.closeCause != nil {
			event.peer.drop(event.closeCause)
		} else if err := event.peer.handleResponses(frames[:event.frameSize]); err != nil {
			event.peer.drop(fmt.Errorf("decode response: %w", err))
		}
		frames = frames[event.frameSize:]
	}
	for index := range batch.delegatedOutcomes {
		e.handleDelegatedOutcome(&batch.delegatedOutcomes[index])
	}
}
