package platform

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// New returns the platform of the operating system.
func New() Platform {
	start := time.Now()
	return system{start: start, uptime: &uptimeClock{start: start, readBootClock: readBootClock}}
}

type system struct {
	start  time.Time
	uptime *uptimeClock
}

func (s system) Monotonic() time.Duration { return time.Since(s.start) }
func (system) WallTime() time.Time        { return time.Now() }
func (system) Random() uint64             { return rand.Uint64() }

func (system) CoreCount() int {
	return int(min(float64(min(runtime.NumCPU(), GetMaxProcessorCount())), math.Ceil(getCPUQuota())))
}

func (system) CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (s system) NewExecutor(name string) Executor { return s.NewPool(name, 1) }

func (system) NewPool(name string, workerCount int) Executor {
	pool := &workerPool{workerCount: workerCount}
	pool.taskAvailable.L = &pool.mutex
	for range workerCount {
		go pprof.Do(context.Background(), pprof.Labels("executor", name), func(context.Context) { pool.runWorker() })
	}
	return pool
}

type workerPool struct {
	workerCount int

	mutex         sync.Mutex
	taskAvailable sync.Cond
	tasks         []func() // The queue is tasks[head:].
	head          int
	// runningCount includes a task that runs on the goroutine of Run. Invariant: runningCount <= workerCount.
	runningCount int
	closed       bool
}

func (p *workerPool) runWorker() {
	p.mutex.Lock()
	for !p.closed {
		if !p.canStartTask() {
			p.taskAvailable.Wait()
			continue
		}
		task := p.takeTask()
		p.runningCount++
		p.mutex.Unlock()
		sampleProcessorLoad()
		task()
		if p.workerCount > 1 {
			runtime.Gosched() // Workers that occupy every processor would delay the goroutines that feed them.
		}
		p.mutex.Lock()
		p.runningCount--
	}
	p.mutex.Unlock()
}

func (p *workerPool) canStartTask() bool {
	return p.head < len(p.tasks) && p.runningCount < p.workerCount
}

func (p *workerPool) takeTask() func() {
	task := p.tasks[p.head]
	p.head++
	if 2*p.head >= len(p.tasks) {
		remaining := copy(p.tasks, p.tasks[p.head:])
		clear(p.tasks[remaining:])
		p.tasks = p.tasks[:remaining]
		p.head = 0
	}
	return task
}

// unlockAndWake releases the mutex, and wakes a worker if it could start a task.
func (p *workerPool) unlockAndWake() {
	canStart := p.canStartTask()
	p.mutex.Unlock()
	if canStart {
		p.taskAvailable.Signal()
	}
}

func (p *workerPool) Submit(task func()) {
	p.mutex.Lock()
	if !p.closed {
		p.tasks = append(p.tasks, task)
	}
	p.unlockAndWake()
}

func (p *workerPool) Run(task func()) {
	p.mutex.Lock()
	isIdle := p.runningCount == 0 && p.head == len(p.tasks)
	switch {
	case p.closed:
	case isIdle && p.workerCount == 1:
		p.runningCount++
		p.mutex.Unlock()
		sampleProcessorLoad()
		task()
		p.mutex.Lock()
		p.runningCount--
	default:
		p.tasks = append(p.tasks, task)
	}
	p.unlockAndWake()
}

func (p *workerPool) After(delay time.Duration, task func()) Timer {
	timer := &systemTimer{}
	timer.timer = time.AfterFunc(delay, func() {
		p.Run(func() {
			if !timer.stopped.Load() {
				task()
			}
		})
	})
	return timer
}

func (p *workerPool) Close() {
	p.mutex.Lock()
	p.closed = true
	p.tasks = nil
	p.head = 0
	p.mutex.Unlock()
	p.taskAvailable.Broadcast()
}

type systemTimer struct {
	timer   *time.Timer
	stopped atomic.Bool
}

func (t *systemTimer) Stop() {
	t.stopped.Store(true)
	t.timer.Stop()
}
