// Package sampler turns a group leader's traffic into load windows: offered load, its distribution
// over routes and keys, and the group's measured capacity.
//
// A window opens and closes under one scheduler term and one group term, and lists a route only if
// the group served it at one generation throughout. The caller's obligations:
//
//  1. Call SetFence whenever a term or the nonce is learned, and SetRoutes when the served routes change.
//  2. For each request frame call StartFrame, Record for each operation, then Finish. Call RecordServed or
//     RecordServedReads for each answered batch, and RecordLookup and RecordRewrite for the store's work.
//     These are safe for concurrent use; the other methods need one executor.
//  3. Call Tick every TickInterval, and after each call of Config.RequestTick, though no sooner than
//     SurgeWindow after the previous Tick. Call it also FirstWindow after a term has changed. Send each
//     returned window, in order, after a quorum round that started after Tick has confirmed the group term.
//     A lost window delays the scheduler.
package sampler

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// SurgeWindow is the length of a window in a surge.
	SurgeWindow = 10 * time.Millisecond
	// FirstWindow is the least length of a term's first window outside a surge.
	FirstWindow = 40 * time.Millisecond
	// TickInterval is the longest period of Tick, and the length of a warm group's windows.
	TickInterval = 100 * time.Millisecond

	// A group is warm from warmUtilization on, and while its load climbs.
	warmUtilization = 0.5

	// samplesPerTick is the number of samples that a warm group takes in TickInterval at its capacity. A
	// cold group takes coldSampleShare as many.
	samplesPerTick  = 2048
	coldSampleShare = 1.0 / 8
	maxSampleBytes  = 1 << 20
	// maxFloodSampleCount bounds the samples of one window that SetFloodSampleFactor adds to.
	maxFloodSampleCount = 1024

	// maxWriteSurchargeScale keeps the cost of a few scripts from being extended to a flood of plain writes.
	maxWriteSurchargeScale = 4
)

// Config configures a Sampler.
type Config struct {
	Group keyspace.GroupID
	Seed  uint64
	// CoreCount is the number of cores that the process may use, and MachineCoreCount the number that the
	// machine has, or 0 if that is unknown.
	CoreCount, MachineCoreCount int
	// CPUQuota, unless it is 0, limits the process to that many cores, which may be a fraction.
	CPUQuota float64
	// CoreCapacity is the work per second that one core serves. The default is DefaultCoreCapacity.
	CoreCapacity float64
	// SampleCores, unless it is nil, measures the cores. Tick calls it once a second.
	SampleCores func() platform.CoreSample
	// UsesNetworkLink is false if the node is reachable on the loopback interface only.
	UsesNetworkLink bool
	// CapacityLimit is the node's artificial limit in cost units per second, or 0.
	CapacityLimit float64
	// RequestTick, unless it is nil, is called at most once between two ticks, from any goroutine, when
	// enough load has arrived for a surge.
	RequestTick func()
	// CountStorageWork, unless it is nil, returns the store's cumulative lookups outside its cache, and the
	// records that it has written back for lack of cache.
	CountStorageWork func() (lookupCount, writtenCount uint64)
	// MeasureDisk, unless it is nil, returns the cumulative disk reads of those lookups, and how many a second the disk
	// can serve.
	MeasureDisk func() (readCount uint64, maxReadRate float64)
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

// sampleOrigin is what a sample was taken from.
type sampleOrigin uint8

const (
	// originArrival is the first attempt of an operation.
	originArrival sampleOrigin = iota
	// originHeldBack is a client's report, which describes a transaction as writes of its anchor.
	originHeldBack
	// originCounted is an operation that has counted before. It is no load, but shows what a client has held back.
	originCounted
	// These two are what a served operation has cost beyond its estimate.
	originReadSurcharge
	originWriteSurcharge
	// originLookup is a read from the store's tables. The capacity accounts for those, so the sample adds no load. It
	// only shifts the load's distribution to the keys that cause the work.
	originLookup
)

type sample struct {
	key       string
	weight    float64
	cost      float32 // Of the sampled operation, or its surcharge.
	scanLimit uint32  // 0 unless the operation is a scan.
	origin    sampleOrigin
	isWrite   bool
	// keySet is nil unless the operation has several keys, of which key is one.
	keySet *keySet
}

// counters are the totals of an interval, in cost units.
type counters struct {
	// offered, served and shed hold the operations' estimated costs. surcharge is what the served ones have
	// cost beyond that.
	offered, served, shed, surcharge      float64
	frameCount, lookupCount, writtenCount float64
	reads                                 readCounters
	// overhead is the cost of the transactional operations that have arrived, less their goodput.
	overhead float64
	// divided is the cost of those that are prepares, or commits with participants.
	divided float64
}

// readCounters are the parts of the [counters] that belong to reads.
type readCounters struct {
	offered, served, surcharge float64
	// surchargedCost is the estimated cost of the reads with a surcharge. Their batch may not count as served yet.
	surchargedCost float64
}

func (c *counters) add(other counters) {
	c.offered += other.offered
	c.served += other.served
	c.shed += other.shed
	c.surcharge += other.surcharge
	c.reads.offered += other.reads.offered
	c.reads.served += other.reads.served
	c.reads.surcharge += other.reads.surcharge
	c.reads.surchargedCost += other.reads.surchargedCost
	c.frameCount += other.frameCount
	c.overhead += other.overhead
	c.divided += other.divided
}

// getScale returns the factor that extends the weight of a sample with origin from the served operations to the offered
// ones. Reads have their own, because they are served while the writes of a cold step wait.
func (c *counters) getScale(origin sampleOrigin) float64 {
	divide := func(offered, served float64) float64 {
		if min(offered, served) <= 0 {
			return 1
		}
		return offered / served
	}
	switch origin {
	case originReadSurcharge:
		return divide(c.reads.offered, max(c.reads.served, c.reads.surchargedCost))
	case originWriteSurcharge:
		return min(divide(c.offered-c.reads.offered, c.served-c.reads.served), maxWriteSurchargeScale)
	case originLookup:
		// Lookups describe only what is served. In an overload that is mostly the other routes' load, which would
		// otherwise be credited with the overload.
		return min(1, divide(c.served, c.offered))
	default:
		return 1
	}
}

func (c *counters) getOffered() float64 {
	return c.offered + c.reads.surcharge*c.getScale(originReadSurcharge) +
		(c.surcharge-c.reads.surcharge)*c.getScale(originWriteSurcharge)
}

func (c *counters) getServed() float64 { return c.served + c.surcharge }

// getGoodput assumes that the overhead was shed in the same proportion as the other load.
func (c *counters) getGoodput() float64 {
	if c.served == 0 {
		return 0
	}
	return max(0, c.getServed()-c.overhead*c.served/(c.served+c.shed))
}

// getShed keeps the share of the offered load that was shed.
func (c *counters) getShed() float64 {
	if c.offered == 0 {
		return c.shed
	}
	return c.shed * (c.getOffered() / c.offered)
}

// Sampler measures one group's load on its leader.
type Sampler struct {
	config      Config
	strideBits  atomic.Uint64 // The mean cost between samples, as float64 bits.
	randomState atomic.Uint64
	isLeading   atomic.Bool

	mutex    sync.Mutex
	counters counters // Since the last Tick.
	// requestCost is the cost in counters that causes Config.RequestTick. It is infinite after that.
	requestCost float64
	senders     senderSet // Since the open window began.
	samples     []sample  // Of the open window, in arrival order.
	sampleBytes int
	scans       []scanSample // Of the open window.

	fence    Fence
	sequence uint64
	routes   keyspace.Table
	// changedRoutes are the routes that were not served at their generation when the window opened.
	changedRoutes      map[keyspace.RouteID]bool
	window             counters // From the window's start to the last Tick.
	openedAt, lastTick time.Duration
	// arrivals holds the latest sampled arrivals if any of them has a key set.
	arrivals []sample
	// hasReported is false until a window of the current terms has closed.
	hasReported bool
	// The store's counts at the last Tick.
	lookupCount, writtenCount uint64
	surge                     surgeDetector
	capacity                  capacityEstimator
	coreSpeed                 coreSpeedMeter
	floodSampleFactor         float64
	sizeCursor                []byte
	// nextSizePassAt is 0 while the scheduler may lack the size of a route.
	nextSizePassAt time.Duration
}

// New returns a sampler that produces no windows until SetFence gives it both terms.
func New(config Config) *Sampler {
	config.CoreCapacity = cmp.Or(config.CoreCapacity, DefaultCoreCapacity)
	s := &Sampler{
		config: config, changedRoutes: map[keyspace.RouteID]bool{}, floodSampleFactor: 1,
		capacity: capacityEstimator{config: config, hostLeaderCount: 1},
	}
	s.randomState.Store(config.Seed)
	s.setStride(1)
	return s
}

// SetFence sets the terms and the nonce. A changed term discards the open window. now is monotonic.
func (s *Sampler) SetFence(fence Fence, now time.Duration) {
	if fence.SchedulerTerm != s.fence.SchedulerTerm || fence.GroupTerm != s.fence.GroupTerm {
		s.takeCounters()
		s.takeSamples()
		s.openWindow(now)
		s.arrivals = nil
		s.hasReported = false
		s.lastTick = now
		s.nextSizePassAt = 0
		s.surge.extendSurge(now, s.Capacity())
	}
	s.fence = fence
	s.isLeading.Store(fence.GroupTerm != 0)
}

// SetRoutes sets the routes that the group serves: including a moving route until Release on its
// source, and from Acquire on its target.
func (s *Sampler) SetRoutes(routes keyspace.Table) {
	isChanged := routes.Len() != s.routes.Len()
	for route := range routes.All() {
		previous, found := s.routes.Find(route.Start)
		if !found || previous.ID != route.ID || previous.Generation != route.Generation {
			s.changedRoutes[route.ID] = true
			s.nextSizePassAt = 0
			isChanged = true
		}
	}
	if isChanged && s.hasReported {
		s.capacity.observeRouteChange(s.lastTick)
	}
	s.routes = routes
}

// SetHostLeaderCount sets the number of group leaders on this machine, which share its cores and its link.
func (s *Sampler) SetHostLeaderCount(count int) { s.capacity.hostLeaderCount = float64(max(count, 1)) }

// SetFloodSampleFactor multiplies the samples and quantiles of a surge that overloads the group.
// On a large cluster, two of those must suffice for dozens of even pieces.
func (s *Sampler) SetFloodSampleFactor(factor int) { s.floodSampleFactor = float64(max(factor, 1)) }

// RequestCost returns the cost that, recorded since the last Tick, causes Config.RequestTick.
func (s *Sampler) RequestCost() float64 { return s.surge.getRequestCost(s.Capacity()) }

// Capacity returns the current estimate in cost units per second.
func (s *Sampler) Capacity() float64 { return s.capacity.estimate() }

// GetUtilization returns the offered load of about the last 200 ms, relative to Capacity.
func (s *Sampler) GetUtilization() float64 { return s.surge.average / s.Capacity() }

// Tick returns the window that it closes, or nil. now is monotonic.
func (s *Sampler) Tick(now time.Duration) *pb.LoadWindow {
	elapsed := now - s.lastTick
	s.lastTick = now
	interval, senderCount := s.takeCounters()
	s.window.add(interval)
	s.capacity.observeTraffic(interval, senderCount, elapsed)
	s.capacity.updateBounds(now)
	if s.config.CapacityLimit == 0 {
		s.coreSpeed.update(now, s.config.SampleCores)
	}
	capacity := s.Capacity()
	// The load that a new route brings has had its decision, and short windows would delay its backlog.
	s.surge.observe(now, elapsed, interval.offered+interval.surcharge, capacity, len(s.changedRoutes) > 0 && s.hasReported)

	length := timing.ColdWindow
	sampleShare := coldSampleShare
	switch {
	case s.surge.isActive && s.isFlooded(capacity, now):
		length = SurgeWindow
		expectedCount := samplesPerTick * interval.offered / (capacity * TickInterval.Seconds())
		sampleShare = min(max(maxFloodSampleCount/expectedCount, 1), s.floodSampleFactor)
	case s.surge.isActive:
		length = SurgeWindow
		sampleShare = 1
	// A new scheduler needs to know the idle groups at once: they are its targets.
	case !s.hasReported:
		length = FirstWindow
		sampleShare = 1
	case len(s.changedRoutes) > 0,
		s.surge.average >= warmUtilization*capacity || s.surge.isClimbing(capacity),
		s.isFallingBehind(capacity):
		length = TickInterval
		sampleShare = 1
	}
	s.mutex.Lock()
	s.requestCost = s.surge.getRequestCost(capacity)
	s.mutex.Unlock()
	// Ticks jitter, so a window that is nearly complete closes too.
	if now-s.openedAt < length-min(length, TickInterval)/4 {
		return nil
	}
	s.setStride(sampleShare)
	return s.closeWindow(now, length)
}

// isFallingBehind reports whether a group that has been serving leaves a material part of the open window's work
// unserved. Only short windows can tell a stall from a group that has slowed down.
func (s *Sampler) isFallingBehind(capacity float64) bool {
	unserved := s.window.offered - s.window.served
	return s.capacity.served > 0 && unserved > max(congestedShare*s.window.offered, surgeWork.Seconds()*capacity)
}

// isFlooded reports whether the group falls behind, or the open window exceeds capacity.
func (s *Sampler) isFlooded(capacity float64, now time.Duration) bool {
	return s.isFallingBehind(capacity) || s.window.offered > capacity*(now-s.openedAt).Seconds()
}

func (s *Sampler) setStride(sampleShare float64) {
	cost := s.Capacity() * TickInterval.Seconds() / sampleShare
	if s.capacity.isCongested() { // The estimate may be far too high for enough samples.
		cost = min(cost, s.capacity.periods[0].offered*timing.ColdWindow.Seconds())
	}
	s.strideBits.Store(math.Float64bits(cost / samplesPerTick))
}

// takeCounters returns the counters since the previous call, and the open window's number of senders.
func (s *Sampler) takeCounters() (interval counters, senderCount int) {
	s.mutex.Lock()
	interval = s.counters
	senderCount = s.senders.count()
	s.counters = counters{}
	s.mutex.Unlock()
	if s.config.CountStorageWork != nil {
		lookupCount, writtenCount := s.config.CountStorageWork()
		interval.lookupCount = float64(lookupCount - s.lookupCount)
		interval.writtenCount = float64(writtenCount - s.writtenCount)
		s.lookupCount = lookupCount
		s.writtenCount = writtenCount
	}
	return interval, senderCount
}

// unlockAndRequestTick releases the mutex, and calls Config.RequestTick if that is due.
func (s *Sampler) unlockAndRequestTick() {
	isDue := s.counters.offered+s.counters.surcharge > s.requestCost
	if isDue {
		s.requestCost = math.Inf(1)
	}
	s.mutex.Unlock()
	if isDue && s.config.RequestTick != nil {
		s.config.RequestTick()
	}
}

// addSample stores taken and returns the current stride. A full buffer is thinned to about half,
// which keeps every weight's expectation.
func (s *Sampler) addSample(taken sample) (stride float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stride = s.Stride()
	s.samples = append(s.samples, taken)
	s.sampleBytes += taken.getSize()
	for len(s.samples) >= 2*samplesPerTick || s.sampleBytes >= maxSampleBytes {
		stride = 2 * max(stride, sumWeights(s.samples)/float64(len(s.samples)))
		kept := s.samples[:0]
		s.sampleBytes = 0
		for _, candidate := range s.samples {
			if candidate.weight >= stride*s.drawUniform() {
				candidate.weight = max(candidate.weight, stride)
				kept = append(kept, candidate)
				s.sampleBytes += candidate.getSize()
			}
		}
		s.samples = kept
		s.strideBits.Store(math.Float64bits(stride))
	}
	return stride
}

func (s *Sampler) openWindow(now time.Duration) {
	s.window = counters{}
	s.openedAt = now
	clear(s.changedRoutes)
}

func (s *Sampler) takeSamples() ([]sample, []scanSample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	samples := s.samples
	s.samples = make([]sample, 0, len(samples)+len(samples)/4)
	s.sampleBytes = 0
	s.senders = senderSet{}
	scans := s.scans
	s.scans = nil
	return samples, scans
}

func sumWeights(samples []sample) (sum float64) {
	for _, taken := range samples {
		sum += taken.weight
	}
	return sum
}
