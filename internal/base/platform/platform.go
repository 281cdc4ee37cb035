// Package platform is the clock, random source and task scheduler that protocol code runs on.
//
// Protocol code starts no goroutines, and no task waits for another task. The same code therefore
// runs on goroutines ([New]) and in the seeded, single-threaded simulation of package simworld.
package platform

import "time"

// Platform is one process's view of time and concurrency. All methods are safe for concurrent use.
type Platform interface {
	// Monotonic returns the time since the process started. It advances while the process is paused.
	Monotonic() time.Duration
	// Uptime returns the time since the machine booted. Unlike Monotonic, it advances while the machine is suspended.
	Uptime() time.Duration
	// BootID is equal for processes whose results of Uptime are comparable. It is empty if that is unknown.
	BootID() string
	// WallTime returns the calendar time, which may be wrong and may move backwards.
	WallTime() time.Time
	// CPUTime returns the CPU time that the process has used, on all cores together.
	CPUTime() time.Duration
	// CoreCount returns the number of cores that the process may run on.
	CoreCount() int
	// CPUQuota returns the CPU time per second that the process may use, in cores. It is infinite without a limit.
	CPUQuota() float64
	// MachineCoreCount returns the number of cores that the machine's processes share, or 0 if it is unknown.
	MachineCoreCount() int
	// SampleCores measures the cores that the process may run on, which takes under a millisecond.
	SampleCores() CoreSample
	// Random returns a uniformly distributed value.
	Random() uint64
	// NewExecutor returns an executor that runs its tasks one at a time, in submission order.
	NewExecutor(name string) Executor
	// NewPool returns an executor that runs up to workerCount tasks at a time, in any order.
	NewPool(name string, workerCount int) Executor
}

// Executor runs tasks. Its queue is unbounded, so the submitter bounds the work that it queues.
type Executor interface {
	// Submit queues task. It never blocks and never runs task before it returns.
	Submit(task func())
	// Run is Submit, except that an idle serial executor may run task on the caller's goroutine. That saves
	// waking another thread. The caller must hold no lock, and must be able to wait for task.
	Run(task func())
	// After submits task once delay has elapsed.
	After(delay time.Duration, task func()) Timer
	// Close discards queued and future tasks. It does not wait for a running task, so a task that
	// releases the executor's resources calls Close as its last step.
	Close()
}

// Timer is a pending [Executor.After] call.
type Timer interface {
	// Stop cancels the task unless it has started. Called from a task of the same serial executor,
	// it guarantees that the timer's task does not start afterwards.
	Stop()
}

// Repeat runs task on executor, interval after the end of its previous run, until executor is
// closed. Runs missed during a pause are not replayed.
func Repeat(executor Executor, interval time.Duration, task func()) {
	var run func()
	run = func() {
		task()
		executor.After(interval, run)
	}
	executor.After(interval, run)
}
