package main

import (
	"syscall"
	"time"
)

// sleepUntil sleeps in the kernel. Go's timers would round to a millisecond, and so batch the arrivals.
func sleepUntil(dueTime time.Time) {
	for delay := time.Until(dueTime); delay > 0; delay = time.Until(dueTime) {
		timespec := syscall.NsecToTimespec(int64(delay))
		_ = syscall.Nanosleep(&timespec, nil) // After a signal, the loop sleeps again.
	}
}
