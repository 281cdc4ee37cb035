package platform

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// New returns the platform of the operating system.
func New() Platform { return system{start: time.Now()} }

type system struct{ start time.Time }

func (s system) Monotonic() time.Duration { return time.Since(s.start) }
func (system) WallTime() time.Time        { return time.Now() }
func (system) Random() uint64             { return rand.Uint64() }
func (system) CoreCount() int             { return min(runtime.NumCPU(), runtime.GOMAXPROCS(0)) }

func (system) CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (s system) NewExecutor(name string) Executor { return s.NewPool(name, 1) }

func (system) NewPool(name string, workerCount int) Executor {
	pool := &workerPool{}
	pool.taskAvailable.L = &pool.mutex
	for range workerCount {
		go pprof.Do(context.Background(), pprof.Labels("executor", name), func(context.Context) {
			for task := pool.takeTask(); task != nil; task = pool.takeTask() {
				task()
				if workerCount > 1 {
					runtime.Gosched() // Workers that occupy every processor would delay the goroutines that feed them.
				}
			}
		})
	}
	return pool
}

type workerPool struct {
	mutex         sync.Mutex
	taskAvailable sync.Cond
	tasks         []func() // The queue is tasks[head:].
	head          int
	closed        bool
}

// takeTask blocks until a task is queued. It returns nil once the pool is closed.
func (p *workerPool) takeTask() func() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.head == len(p.tasks) && !p.closed {
		p.taskAvailable.Wait()
	}
	if p.closed {
		return nil
	}
	task := p.tasks[p.head]
	p.head++
	if 2*p.head >= len(p.tasks) {
		remaining := copy(p.tasks, p.tasks[p.head:])
		clear(p.tasks[remaining:])
		p.tasks, p.head = p.tasks[:remaining], 0
	}
	return task
}

func (p *workerPool) Submit(task func()) {
	p.mutex.Lock()
	if !p.closed {
		p.tasks = append(p.tasks, task)
	}
	p.mutex.Unlock()
	p.taskAvailable.Signal()
}

func (p *workerPool) After(delay time.Duration, task func()) Timer {
	timer := &systemTimer{}
	timer.timer = time.AfterFunc(delay, func() {
		p.Submit(func() {
			if !timer.stopped.Load() {
				task()
			}
		})
	})
	return timer
}

func (p *workerPool) Close() {
	p.mutex.Lock()
	p.closed, p.tasks, p.head = true, nil, 0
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
