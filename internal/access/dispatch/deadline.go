package dispatch

import (
	"math"
	"time"
)

const (
	// tickInterval is the resolution of deadlines and failure detection.
	tickInterval   = 10 * time.Millisecond
	wheelSlotCount = 128
	// deadlineHorizon is how far a timer searches for the next deadline.
	deadlineHorizon = 100 * time.Millisecond
	noWakeTime      = time.Duration(math.MaxInt64)
)

// deadlineWheel is a hashed timing wheel of all unfinished calls. Insertion and removal take O(1).
type deadlineWheel struct {
	slots [wheelSlotCount]*call
	count int
	// Invariant: no call has a deadline before nextTick*tickInterval.
	nextTick uint64
	// nextVisited is the call that visitExpired checks next. A visit may remove other calls than its own.
	nextVisited *call
}

func getTick(deadline time.Duration) uint64 { return uint64(max(deadline, 0) / tickInterval) }

// getDueTime returns the end of the tick that contains deadline.
func getDueTime(deadline time.Duration) time.Duration {
	return time.Duration(getTick(deadline)+1) * tickInterval
}

// getNextDueTime returns a time before which no call is overdue by a tick. It searches as far as horizon.
func (w *deadlineWheel) getNextDueTime(horizon time.Duration) time.Duration {
	if w.count == 0 {
		return noWakeTime
	}
	tick := w.nextTick
	for tick < w.nextTick+getTick(horizon) && w.slots[tick%wheelSlotCount] == nil {
		tick++
	}
	return time.Duration(tick+1) * tickInterval
}

func (w *deadlineWheel) add(c *call) {
	slot := &w.slots[getTick(c.deadline)%wheelSlotCount]
	c.wheelPrevious = nil
	c.wheelNext = *slot
	if *slot != nil {
		(*slot).wheelPrevious = c
	}
	*slot = c
	w.count++
}

func (w *deadlineWheel) setDeadline(c *call, deadline time.Duration) {
	if getTick(deadline) == getTick(c.deadline) {
		c.deadline = deadline
		return
	}
	w.remove(c)
	c.deadline = deadline
	w.add(c)
}

func (w *deadlineWheel) remove(c *call) {
	if c == w.nextVisited {
		w.nextVisited = c.wheelNext
	}
	if c.wheelPrevious == nil {
		w.slots[getTick(c.deadline)%wheelSlotCount] = c.wheelNext
	} else {
		c.wheelPrevious.wheelNext = c.wheelNext
	}
	if c.wheelNext != nil {
		c.wheelNext.wheelPrevious = c.wheelPrevious
	}
	c.wheelPrevious = nil
	c.wheelNext = nil
	w.count--
}

// visitExpired calls visit, which must remove its argument, for each call that is due at now.
func (w *deadlineWheel) visitExpired(now time.Duration, visit func(*call)) {
	lastTick := getTick(now)
	for tick := w.nextTick; tick <= min(lastTick, w.nextTick+wheelSlotCount-1); tick++ {
		for c := w.slots[tick%wheelSlotCount]; c != nil; c = w.nextVisited {
			w.nextVisited = c.wheelNext
			if c.deadline <= now {
				visit(c)
			}
		}
	}
	w.nextTick = lastTick
}

// visitAll calls visit, which must remove its argument, for every call.
func (w *deadlineWheel) visitAll(visit func(*call)) {
	for index := range w.slots {
		for w.slots[index] != nil {
			visit(w.slots[index])
		}
	}
}
