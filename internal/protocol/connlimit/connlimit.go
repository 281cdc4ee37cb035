// Package connlimit bounds the number of connections that a server holds. At the limit, the connection
// that has been idle longest is closed for a new one, so idle connections cannot lock out active clients.
// Below the limit nothing is closed.
package connlimit

import (
	"sync"
	"sync/atomic"
	"time"
)

// Limiter counts the connections of one or several listeners. It is safe for concurrent use.
type Limiter struct {
	maxCount    int
	minIdleTime time.Duration
	startTime   time.Time

	mutex sync.Mutex
	slots []*Slot // Invariant: slots[i].index == i, and len(slots) <= maxCount.
	stats Stats
}

// Stats are a limiter's gauges and counters.
type Stats struct {
	OpenCount, MaxCount int
	// EvictedCount is the idle connections that were closed, and RefusedCount the new ones that found none.
	EvictedCount, RefusedCount uint64
}

// Slot is one admitted connection. Its methods are safe for concurrent use.
type Slot struct {
	limiter *Limiter
	evict   func()
	// index is the position in limiter.slots, or -1 after the release. limiter.mutex guards it.
	index int
	// activeTime is the time of the last activity since limiter.startTime.
	activeTime atomic.Int64
	state      atomic.Int32
}

// The values of Slot.state.
const (
	stateIdle = iota
	stateBusy
	stateEvicted
)

// New returns a limiter of maxCount connections that never closes one that was active within minIdleTime.
func New(maxCount int, minIdleTime time.Duration) *Limiter {
	return &Limiter{maxCount: maxCount, minIdleTime: minIdleTime, startTime: time.Now()}
}

// Admit returns a slot for a new connection, or nil if the caller must refuse it. evict closes the
// connection without blocking. A later Admit calls it at most once, and has then released the slot.
func (l *Limiter) Admit(evict func()) *Slot {
	slot := &Slot{limiter: l, evict: evict}
	slot.MarkActive()
	evicted, isAdmitted := l.insertSlot(slot)
	if evicted != nil {
		evicted.evict()
	}
	if !isAdmitted {
		return nil
	}
	return slot
}

func (l *Limiter) insertSlot(slot *Slot) (evicted *Slot, isAdmitted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.slots) >= l.maxCount {
		candidate := l.findIdlest()
		if candidate == nil {
			l.stats.RefusedCount++
			return nil, false
		}
		if candidate.state.CompareAndSwap(stateIdle, stateEvicted) {
			evicted = candidate
			l.stats.EvictedCount++
			l.removeSlot(evicted)
		}
	}
	slot.index = len(l.slots)
	l.slots = append(l.slots, slot)
	return evicted, true
}

// findIdlest scans all slots. That costs less than the new connection's TLS handshake, and spares
// MarkActive a lock.
func (l *Limiter) findIdlest() (idlest *Slot) {
	latestTime := int64(time.Since(l.startTime) - l.minIdleTime)
	for _, slot := range l.slots {
		if activeTime := slot.activeTime.Load(); activeTime <= latestTime && slot.state.Load() == stateIdle {
			idlest = slot
			latestTime = activeTime - 1
		}
	}
	return idlest
}

func (l *Limiter) removeSlot(slot *Slot) {
	lastIndex := len(l.slots) - 1
	moved := l.slots[lastIndex]
	moved.index = slot.index
	l.slots[slot.index] = moved
	l.slots[lastIndex] = nil
	l.slots = l.slots[:lastIndex]
	slot.index = -1
}

// GetStats returns the current gauges and counters.
func (l *Limiter) GetStats() Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stats := l.stats
	stats.OpenCount = len(l.slots)
	stats.MaxCount = l.maxCount
	return stats
}

// MarkActive restarts the connection's idle time.
func (s *Slot) MarkActive() { s.activeTime.Store(int64(time.Since(s.limiter.startTime))) }

// MarkBusy exempts the connection from eviction until MarkIdle. It returns false if the connection has
// been evicted; the caller then starts no command, because the client would never see its reply.
func (s *Slot) MarkBusy() bool {
	s.state.CompareAndSwap(stateIdle, stateBusy)
	return s.state.Load() == stateBusy
}

// MarkIdle ends MarkBusy, and restarts the idle time.
func (s *Slot) MarkIdle() {
	s.MarkActive()
	s.state.CompareAndSwap(stateBusy, stateIdle)
}

// Release frees the slot. Further calls have no effect.
func (s *Slot) Release() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	if s.index >= 0 {
		s.limiter.removeSlot(s)
	}
}
