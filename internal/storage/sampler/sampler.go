// Package sampler turns a group leader's traffic into load windows: offered load, its distribution
// over routes and keys, and the group's measured capacity.
//
// A window opens and closes under one scheduler term and one group term, and lists a route only if
// the group served it at one generation throughout. The caller's obligations:
//
//  1. Call SetFence whenever a term or the nonce is learned, and SetRoutes when the served routes change.
//  2. For each request frame call StartFrame, Record for each operation, then Finish. Call RecordServed
//     for each answered batch. These are safe for concurrent use; the other methods need one executor.
//  3. Call Tick every TickInterval. Send each returned window, in order, after a quorum round that
//     started after Tick has confirmed the group term. A lost window delays the scheduler.
package sampler

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// TickInterval is the period of Tick, and the length of a warm group's windows.
	TickInterval = 100 * time.Millisecond
	// ColdWindow is the length of a cold group's windows.
	ColdWindow = 500 * time.Millisecond

	// A group is warm from warmUtilization on, and from minChangingUtilization on while its load
	// changes. A long window would hide the gap between two bursts.
	minChangingUtilization = 0.04
	warmUtilization        = 0.5
	highUtilization        = 0.7
	// Samples per window. Precise cuts are needed only when the load is high or rising.
	coldSampleCount, warmSampleCount, hotSampleCount = 64, 256, 2048

	// copyTail is how long exports, imports and deletes are assumed to follow a change of routes.
	copyTail = time.Second

	maxSampleCount = 2 * hotSampleCount
	maxSampleBytes = 1 << 20
	minStride      = 0.05
)

// Config configures a Sampler.
type Config struct {
	Group keyspace.GroupID
	Seed  uint64
	// CoreCount is the number of cores that the process may use.
	CoreCount int
	// UsesNetworkLink is false if the node is reachable on the loopback interface only.
	UsesNetworkLink bool
	// CapacityLimit is the node's artificial limit in cost units per second, or 0.
	CapacityLimit float64
	// GetExactCapacity, unless it is nil, replaces the measurement. It is for a simulated group.
	GetExactCapacity func() float64
	// MeasureRoute returns the approximate stored size of span. Tick calls it a few times per window.
	MeasureRoute func(span keyspace.Span) (bytes uint64)
	// FindMiddleKey returns a key that divides the bytes of span about evenly, or nil. Tick calls it
	// for at most one large route per window.
	FindMiddleKey func(span keyspace.Span) []byte
}

// Fence is what a window is stamped with.
type Fence struct {
	// SchedulerTerm is 0 until a scheduler has answered. GroupTerm is 0 unless this replica leads.
	SchedulerTerm, GroupTerm uint64
	// Nonce is the latest that the scheduler of SchedulerTerm has sent.
	Nonce uint64
}

type sample struct {
	key       string
	weight    float64
	scanLimit uint32 // 0 unless the operation is a scan.
}

// counters are the totals of an interval, in cost units.
type counters struct {
	offered, served, shed  float64
	latencySum             float64 // Seconds, weighted by cost.
	frameCount, batchCount float64
}

func (c *counters) add(other counters) {
	c.offered += other.offered
	c.served += other.served
	c.shed += other.shed
	c.latencySum += other.latencySum
	c.frameCount += other.frameCount
	c.batchCount += other.batchCount
}

func (c *counters) getMeanLatency() time.Duration {
	if c.served == 0 {
		return 0
	}
	return time.Duration(c.latencySum / c.served * float64(time.Second))
}

// Sampler measures one group's load on its leader.
type Sampler struct {
	config      Config
	strideBits  atomic.Uint64 // The mean cost between samples, as float64 bits.
	randomState atomic.Uint64

	mutex       sync.Mutex
	counters    counters  // Since the last Tick.
	senders     senderSet // Since the last Tick.
	samples     []sample  // Of the open window, in arrival order.
	sampleBytes int

	fence    Fence
	sequence uint64
	routes   keyspace.Table
	// changedRoutes are the routes that were not served at their generation when the window opened.
	changedRoutes     map[keyspace.RouteID]bool
	window            counters // From the window's start to the last Tick.
	openedAt          time.Duration
	lastTick, lastCPU time.Duration
	hasTicked         bool
	// Until copyEndsAt and changeEndsAt, processor time may also go to handoffs, so it says nothing about the load's cost.
	hasMovingRoute           bool
	copyEndsAt, changeEndsAt time.Duration
	averageLoad              float64
	capacity                 capacityEstimator
	sizeCursor               []byte
	// nextSizePassAt is 0 while the scheduler may lack the size of a route.
	nextSizePassAt time.Duration
}

// New returns a sampler that produces no windows until SetFence gives it both terms.
func New(config Config) *Sampler {
	s := &Sampler{config: config, changedRoutes: map[keyspace.RouteID]bool{}, capacity: newCapacityEstimator(config)}
	s.randomState.Store(config.Seed)
	s.strideBits.Store(math.Float64bits(1))
	return s
}

// SetFence sets the terms and the nonce. A changed term discards the open window. now is monotonic.
func (s *Sampler) SetFence(fence Fence, now time.Duration) {
	if fence.SchedulerTerm != s.fence.SchedulerTerm || fence.GroupTerm != s.fence.GroupTerm {
		s.mutex.Lock()
		s.counters = counters{}
		s.mutex.Unlock()
		s.hasTicked, s.lastTick, s.nextSizePassAt = false, now, 0
		s.takeSamples()
		s.openWindow(now)
	}
	s.fence = fence
}

// SetRoutes sets the routes that the group serves: including a moving route until Release on its
// source, and from Acquire on its target.
func (s *Sampler) SetRoutes(routes keyspace.Table) {
	s.hasMovingRoute = false
	for route := range routes.All() {
		s.hasMovingRoute = s.hasMovingRoute || route.IsMoving()
		previous, found := s.routes.Find(route.Start)
		if !found || previous.ID != route.ID || previous.Generation != route.Generation {
			s.changedRoutes[route.ID], s.nextSizePassAt = true, 0
		}
	}
	s.routes = routes
}

// Capacity returns the current estimate in cost units per second.
func (s *Sampler) Capacity() float64 { return s.capacity.estimate() }

// Tick returns the window that it closes, or nil. now is monotonic, and cpuTime is the process's
// cumulative processor time.
func (s *Sampler) Tick(now, cpuTime time.Duration) *pb.LoadWindow {
	elapsed := now - s.lastTick
	if elapsed < TickInterval/4 {
		return nil
	}
	s.mutex.Lock()
	interval, senderCount := s.counters, s.senders.count()
	s.counters, s.senders = counters{}, senderSet{}
	s.mutex.Unlock()
	isFirstOfTerm := !s.hasTicked // A new scheduler needs to know the idle groups at once: they are its targets.
	if s.hasTicked && s.fence.GroupTerm != 0 {
		if s.hasMovingRoute {
			s.copyEndsAt = now + copyTail
		}
		if len(s.changedRoutes) > 0 {
			s.changeEndsAt = now + copyTail
		}
		s.capacity.observe(observation{
			counters: interval, senderCount: senderCount, elapsed: elapsed, cpuTime: cpuTime - s.lastCPU,
			isMoving: s.hasMovingRoute, isCopying: now < s.copyEndsAt, followsChange: now < s.changeEndsAt,
		})
	}
	s.hasTicked, s.lastTick, s.lastCPU = true, now, cpuTime
	s.window.add(interval)

	load, capacity := interval.offered/elapsed.Seconds(), s.Capacity()
	noise := 4 * math.Sqrt(s.averageLoad/elapsed.Seconds()) // Four standard deviations of Poisson arrivals.
	isChanging := math.Abs(load-s.averageLoad) > max(0.15*s.averageLoad, noise) && max(load, s.averageLoad) > minChangingUtilization*capacity
	isRising := isChanging && load > s.averageLoad
	isWarm := isChanging || max(load, s.averageLoad) >= warmUtilization*capacity
	s.averageLoad += (load - s.averageLoad) * min(1, elapsed.Seconds()/2)
	if !isWarm && !isFirstOfTerm && now-s.openedAt < ColdWindow-TickInterval/2 {
		return nil
	}
	stride := load * ColdWindow.Seconds() / coldSampleCount
	switch {
	case isRising || load >= highUtilization*capacity:
		stride = load * TickInterval.Seconds() / hotSampleCount
	case isWarm:
		stride = load * TickInterval.Seconds() / warmSampleCount
	}
	s.strideBits.Store(math.Float64bits(max(stride, minStride)))
	return s.closeWindow(now, isWarm)
}

// addSample stores taken and returns the current stride. A full buffer is thinned to about half,
// which keeps every weight's expectation.
func (s *Sampler) addSample(taken sample) (stride float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stride = s.Stride()
	s.samples = append(s.samples, taken)
	s.sampleBytes += len(taken.key)
	for len(s.samples) >= maxSampleCount || s.sampleBytes >= maxSampleBytes {
		stride = 2 * max(stride, sumWeights(s.samples)/float64(len(s.samples)))
		kept := s.samples[:0]
		s.sampleBytes = 0
		for _, candidate := range s.samples {
			if candidate.weight >= stride*s.drawUniform() {
				candidate.weight = max(candidate.weight, stride)
				kept = append(kept, candidate)
				s.sampleBytes += len(candidate.key)
			}
		}
		s.samples = kept
		s.strideBits.Store(math.Float64bits(stride))
	}
	return stride
}

func (s *Sampler) openWindow(now time.Duration) {
	s.window, s.openedAt = counters{}, now
	clear(s.changedRoutes)
}

func (s *Sampler) takeSamples() []sample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	samples := s.samples
	s.samples, s.sampleBytes = make([]sample, 0, len(samples)+len(samples)/4), 0
	return samples
}

func sumWeights(samples []sample) (sum float64) {
	for _, taken := range samples {
		sum += taken.weight
	}
	return sum
}
