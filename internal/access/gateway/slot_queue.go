package gateway

import (
	"container/list"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/combiner"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// yieldInterval is the run time of scripts after which the next one yields its thread.
const yieldInterval = time.Millisecond

// slotQueue is a semaphore of interpreters that wastes none under overload. Begun work goes first, and departed
// clients last. The others are in the order that [combiner.OverloadState] selects.
type slotQueue struct {
	clock platform.Platform
	// runTime is the time that scripts have run since the last yield.
	runTime atomic.Int64

	mutex sync.Mutex
	// Invariant: freeCount is 0 unless the three lists of *slotWaiter are empty.
	freeCount int
	begun     list.List
	waiting   list.List
	departed  list.List
	overload  combiner.OverloadState
}

type slotWaiter struct {
	hasDeparted *atomic.Bool
	startTime   time.Duration
	// granted is closed when the waiter gets a slot. Until then it is element of owner.
	granted chan struct{}
	owner   *list.List
	element *list.Element
}

func (w *slotWaiter) moveTo(owner *list.List) {
	if w.owner != nil {
		w.owner.Remove(w.element)
	}
	w.owner = owner
	if owner != nil {
		w.element = owner.PushBack(w)
	}
}

// acquireSlot reports whether it got a slot within timeout. The caller then calls releaseSlot.
func (q *slotQueue) acquireSlot(timeout time.Duration, isBegun bool, hasDeparted *atomic.Bool) bool {
	return q.waitForGrant(timeout, isBegun, hasDeparted, func() {})
}

// waitForGrant is acquireSlot. It calls onWait, under the mutex, if it must wait.
func (q *slotQueue) waitForGrant(timeout time.Duration, isBegun bool, hasDeparted *atomic.Bool, onWait func()) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeCount > 0 {
		q.freeCount--
		return true
	}
	waiter := &slotWaiter{hasDeparted: hasDeparted, startTime: q.clock.Monotonic(), granted: make(chan struct{})}
	onWait()
	if isBegun {
		waiter.moveTo(&q.begun)
	} else {
		waiter.moveTo(&q.waiting)
	}
	q.mutex.Unlock()
	select {
	case <-waiter.granted:
	case <-time.After(timeout):
	}
	q.mutex.Lock()
	if waiter.owner == nil {
		return true
	}
	waiter.moveTo(nil)
	q.overload.RecordLoss(q.clock.Monotonic())
	return false
}

func (q *slotQueue) recordRunTime(duration time.Duration) { q.runTime.Add(int64(duration)) }

// yieldIfBusy lets other goroutines run while the caller holds its slot. Otherwise a script ends before another asks
// for one. The backlog would then be in the FIFO queue of Go's scheduler, and delay the engines too.
func (q *slotQueue) yieldIfBusy() {
	if q.runTime.Load() >= int64(yieldInterval) {
		q.runTime.Store(0)
		runtime.Gosched()
	}
}

func (q *slotQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.grantNext() {
		q.freeCount++
	}
}

// grantWaiters ends the waits of count callers, and reports whether there were so many. If not, it calls onEmpty under
// the mutex.
func (q *slotQueue) grantWaiters(count int, onEmpty func()) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for range count {
		if !q.grantNext() {
			onEmpty()
			return false
		}
	}
	return true
}

func (q *slotQueue) grantNext() (hasWaiter bool) {
	next := q.selectNext()
	if next != nil {
		waiter := next.Value.(*slotWaiter)
		waiter.moveTo(nil)
		close(waiter.granted)
	}
	return next != nil
}

// getOldestWait returns how long the oldest caller that has not departed has waited, or 0.
func (q *slotQueue) getOldestWait() (wait time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, oldest := range [...]*list.Element{q.begun.Front(), q.waiting.Front()} {
		if oldest != nil {
			wait = max(wait, q.clock.Monotonic()-oldest.Value.(*slotWaiter).startTime)
		}
	}
	return wait
}

// selectNext returns the element of the waiter that gets the next slot, or nil.
func (q *slotQueue) selectNext() *list.Element {
	if q.begun.Len() > 0 {
		return q.begun.Front()
	}
	for q.waiting.Len() > 0 {
		now := q.clock.Monotonic()
		switch oldest := q.waiting.Front().Value.(*slotWaiter); {
		case oldest.hasDeparted.Load():
			oldest.moveTo(&q.departed)
			q.overload.RecordLoss(now)
		case q.overload.IsNewestFirst(now):
			return q.waiting.Back()
		default:
			return oldest.element
		}
	}
	return q.departed.Front()
}
