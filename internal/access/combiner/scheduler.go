package combiner

import "time"

// Scheduler runs the queues. A simulation replaces the default, which uses goroutines, by coroutines.
type Scheduler interface {
	// Start runs task concurrently with the caller.
	Start(task func())
	// Wait reports whether done, which may be nil, was closed within timeout.
	Wait(done <-chan struct{}, timeout time.Duration) bool
}

type goroutineScheduler struct{}

func (goroutineScheduler) Start(task func()) { go task() }

func (goroutineScheduler) Wait(done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}
