package bulk

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
)

// Rates are in bytes per second.
const (
	// MinRate takes about a hundredth of a core, and lets a copy end under any load.
	MinRate = 8 << 20
	// initialRate is the most at which a copy begins beside clients.
	initialRate = 64 << 20
	// The rate changes once in each controlInterval. It grows by increaseStep and increaseFactor, or by
	// idleIncreaseFactor without clients, up to maxUnusedFactor times the rate in use.
	controlInterval    = 50 * time.Millisecond
	increaseStep       = 4 << 20
	increaseFactor     = 1.03
	idleIncreaseFactor = 2
	maxUnusedFactor    = 2
	decreaseFactor     = 0.7
	// recentRateHalfLife keeps the rate of a node that builds each file before it sends it.
	recentRateHalfLife = time.Second
	// maxAddedLatency is how far the mean latency of an interval may exceed the lowest recent one.
	maxAddedLatency = 8 * time.Millisecond
	// That lowest one is from the last baselineCount periods, so it follows a slower network or disk.
	baselinePeriod = 2 * time.Second
	baselineCount  = 5
	// signalLifetime spans two ticks of Raft, at which a follower gets the signal of its leader.
	signalLifetime = 250 * time.Millisecond
	// maxBurstTime is the unused time that a reservation may make up for. A timer can be a millisecond late.
	maxBurstTime = 2 * time.Millisecond
)

// Signal is the state of a group's clients. Its values are part of the wire format.
type Signal uint32

// The signals.
const (
	SignalIdle Signal = iota
	SignalServed
	SignalDelayed
	SignalYielding
)

// Pacer is the rate of all bulk copies of one node. It lowers the rate while they delay the node's clients, and raises
// it otherwise. It is safe for concurrent use.
type Pacer struct {
	platform platform.Platform

	mutex sync.Mutex
	rate  float64
	// recentRate is the highest rate in use, which decays.
	recentRate float64
	// nextTime is when the reserved bytes have had their time.
	nextTime     time.Duration
	yieldEndTime time.Duration
	// signal is from signalTime. isSignalUsed is set once it has lowered the rate.
	signal       Signal
	signalTime   time.Duration
	isSignalUsed bool
	interval     paceInterval
	// baselines has the lowest mean latency of each period, at its number modulo baselineCount.
	baselines [baselineCount]baseline
}

// paceInterval is the observations since startTime.
type paceInterval struct {
	startTime     time.Duration
	reservedBytes int
	totalLatency  time.Duration
	latencyCount  int
}

type baseline struct {
	// endTime is when the period ends, and 0 for none.
	endTime time.Duration
	latency time.Duration
}

// NewPacer returns the pacer of the node that runs on host.
func NewPacer(host platform.Platform) *Pacer { return &Pacer{platform: host, rate: initialRate} }

// ObserveLatency records how long some work has taken for which clients wait.
func (p *Pacer) ObserveLatency(latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceInterval()
	p.interval.totalLatency += latency
	p.interval.latencyCount++
}

// Yield keeps the rate at [MinRate] for duration, such as while the node sheds operations or relieves an overload.
func (p *Pacer) Yield(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.yieldEndTime = max(p.yieldEndTime, p.platform.Monotonic()+duration)
	p.rate = MinRate
}

// IsYielding reports whether the duration of a [Pacer.Yield] has not ended.
func (p *Pacer) IsYielding() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.platform.Monotonic() < p.yieldEndTime
}

// Reserve returns how long the caller waits before it copies byteCount bytes.
func (p *Pacer) Reserve(byteCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.advanceInterval()
	startTime := max(p.nextTime, now-maxBurstTime)
	p.nextTime = startTime + time.Duration(float64(byteCount)/p.rate*float64(time.Second))
	p.interval.reservedBytes += byteCount
	return max(startTime-now, 0)
}

// IsInUse reports whether a copy has recently reserved bytes.
func (p *Pacer) IsInUse() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.nextTime != 0 && p.platform.Monotonic() < p.nextTime+time.Second
}

// GetSignal returns the argument of [Pacer.ObserveSignal] for the nodes that this one's clients also wait for.
func (p *Pacer) GetSignal() Signal {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.advanceInterval() < p.yieldEndTime {
		return SignalYielding
	}
	return p.signal
}

// ObserveSignal takes the place of [Pacer.ObserveLatency] on a follower.
func (p *Pacer) ObserveSignal(signal Signal) {
	switch signal {
	case SignalYielding:
		p.Yield(signalLifetime)
	case SignalServed, SignalDelayed:
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.setSignal(signal, p.advanceInterval())
	}
}

func (p *Pacer) setSignal(signal Signal, now time.Duration) {
	p.signal = signal
	p.signalTime = now
	p.isSignalUsed = false
}

// GetRate returns the current limit.
func (p *Pacer) GetRate() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceInterval()
	return p.rate
}

// advanceInterval adjusts the rate if an interval has ended, and returns the time.
func (p *Pacer) advanceInterval() time.Duration {
	now := p.platform.Monotonic()
	ended := p.interval
	if now-ended.startTime < controlInterval {
		return now
	}
	p.interval = paceInterval{startTime: now}
	usedRate := float64(ended.reservedBytes) / (now - ended.startTime).Seconds()
	p.recentRate = max(usedRate, p.recentRate*math.Exp2(-float64(now-ended.startTime)/float64(recentRateHalfLife)))
	maxRate := max(maxUnusedFactor*p.recentRate, initialRate)
	switch {
	case ended.latencyCount == 0 && now-p.signalTime > signalLifetime:
		p.signal = SignalIdle
	case ended.latencyCount == 0:
	case p.isExcessive(ended.totalLatency/time.Duration(ended.latencyCount), now):
		p.setSignal(SignalDelayed, now)
	default:
		p.setSignal(SignalServed, now)
	}
	switch {
	case now < p.yieldEndTime || p.signal == SignalDelayed && p.isSignalUsed:
	case p.signal == SignalIdle:
		p.rate = min(idleIncreaseFactor*p.rate, maxRate)
	case p.signal == SignalDelayed:
		p.rate = max(decreaseFactor*min(p.rate, max(maxUnusedFactor*usedRate, initialRate)), MinRate)
		p.isSignalUsed = true
	default:
		p.rate = min(increaseFactor*p.rate+increaseStep, max(maxRate, decreaseFactor*p.rate))
	}
	return now
}

// isExcessive compares the mean latency of an interval with the baselines, and adds it to them.
func (p *Pacer) isExcessive(latency, now time.Duration) bool {
	number := now / baselinePeriod
	current := &p.baselines[number%baselineCount]
	if endTime := (number + 1) * baselinePeriod; current.endTime != endTime {
		*current = baseline{endTime: endTime, latency: math.MaxInt64}
	}
	current.latency = min(current.latency, latency)
	return slices.ContainsFunc(p.baselines[:], func(b baseline) bool {
		return b.endTime != 0 && now-b.endTime < baselineCount*baselinePeriod && latency > b.latency+maxAddedLatency
	})
}
