package gateway

import (
	"math"
	"sync/atomic"
	"time"
)

// progressSignal lets one goroutine wait for others, with a timeout. It costs half as much as a select on two channels.
type progressSignal struct {
	// events has true while isPending, and false for a timeout that wait has not taken.
	events    chan bool
	isPending atomic.Bool
	timer     *time.Timer
}

func (s *progressSignal) initialize() {
	s.events = make(chan bool, 2)
	s.timer = time.AfterFunc(math.MaxInt64, func() { s.events <- false })
	s.timer.Stop()
}

// signal ends the current or the next wait. Any goroutine may call it.
func (s *progressSignal) signal() {
	if !s.isPending.Swap(true) {
		s.events <- true
	}
}

// wait returns false after timeout.
func (s *progressSignal) wait(timeout time.Duration) (isSignalled bool) {
	s.timer.Reset(timeout)
	if !<-s.events {
		return false
	}
	if !s.timer.Stop() {
		<-s.events // No other signal can precede the timeout, because isPending is still set.
	}
	s.isPending.Store(false)
	return true
}
