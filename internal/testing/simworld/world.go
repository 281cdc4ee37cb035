// Package simworld runs processes on a simulated clock and network, in one goroutine.
//
// A [World] orders all tasks, timers and frames by virtual time, with delays drawn from its seed,
// so one seed gives one execution. Nothing here is safe for concurrent use, and a task that blocks
// on another task deadlocks. Disks are not modelled: use pebble's crashable vfs.MemFS.
package simworld

import (
	"container/heap"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Epoch is the wall time at which every world starts.
var Epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// World is a set of simulated processes and the network between them.
type World struct {
	// MaxTaskDelay bounds the random delay before each task.
	MaxTaskDelay time.Duration
	// MinLatency and MaxLatency bound the random one-way delay of each frame.
	MinLatency, MaxLatency time.Duration
	// Intercept, if set, decides the fate of each frame when it is sent.
	Intercept func(Frame) Fate
	// DiscardsQueueOnClose makes a connection lose its QueuedBytes when its sender closes it.
	DiscardsQueueOnClose bool

	random      *rand.Rand
	now         atomic.Int64 // A time.Duration. It is atomic because goroutines that a task waits for read the clock.
	events      eventHeap
	eventCount  uint64
	fingerprint uint64
	processes   map[string]*Process // The latest process of each name.
	listeners   map[string]*listener
	blocked     map[link]bool
}

// NewWorld returns an empty world.
func NewWorld(seed uint64) *World {
	return &World{
		MaxTaskDelay: 50 * time.Microsecond, MinLatency: 100 * time.Microsecond, MaxLatency: time.Millisecond,
		random:    rand.New(rand.NewPCG(seed, 0)),
		processes: map[string]*Process{}, listeners: map[string]*listener{}, blocked: map[link]bool{},
	}
}

// Now returns the time since the world started.
func (w *World) Now() time.Duration { return time.Duration(w.now.Load()) }

// Rand returns the world's random source.
func (w *World) Rand() *rand.Rand { return w.random }

// Fingerprint returns a hash of the times of all events so far. It differs if executions diverge.
func (w *World) Fingerprint() uint64 { return w.fingerprint }

// After runs action after delay, outside every process.
func (w *World) After(delay time.Duration, action func()) {
	w.eventCount++
	heap.Push(&w.events, event{w.Now() + max(delay, 0), w.eventCount, action})
}

// RunFor runs the events of the next duration.
func (w *World) RunFor(duration time.Duration) {
	w.RunUntil(func() bool { return false }, duration)
}

// RunUntil runs events until condition holds, which it checks after each event. It returns false
// if timeout elapses first.
func (w *World) RunUntil(condition func() bool, timeout time.Duration) bool {
	const fnvPrime = 1099511628211
	deadline := w.Now() + timeout
	for !condition() {
		if len(w.events) == 0 || w.events[0].time > deadline {
			w.now.Store(int64(deadline))
			return condition()
		}
		next := w.events[0]
		heap.Pop(&w.events)
		w.now.Store(int64(next.time))
		w.fingerprint = (w.fingerprint ^ uint64(next.time)) * fnvPrime
		next.action()
	}
	return true
}

func (w *World) drawDelay(lowest, highest time.Duration) time.Duration {
	return lowest + time.Duration(w.random.Int64N(int64(max(highest-lowest, 0))+1))
}

type event struct {
	time     time.Duration
	sequence uint64
	action   func()
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}

func (h *eventHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last] = event{}
	*h = (*h)[:last]
	return nil
}
