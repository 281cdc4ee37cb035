package sampler

import (
	"math"
	"math/bits"
	"time"
)

const (
	// priorSecondsPerWork is the marginal processor time of one unit of work, until the fit refutes it.
	priorSecondsPerWork = 1.1e-6
	// minSecondsPerWork bounds the extrapolation. A higher capacity must be shown by serving it.
	minSecondsPerWork = 0.7e-6
	// FrameCost is the work of receiving and answering one request frame, in cost units.
	FrameCost = 12
	// MaxSenderFrameRate is how many frames a second a client sends to a busy group. It batches the rest.
	MaxSenderFrameRate = 100
	// usableShare is the share of the processor that marginal work may take at a low latency.
	usableShare = 0.55
	// maxParallelism bounds the extrapolation on many cores, because a log is applied serially.
	maxParallelism  = 2
	regressionDecay = 30 * time.Second
	// minFitWeight is the number of intervals that a fit needs.
	minFitWeight = 10
	// trafficDecay is the time constant of the frames per cost unit and of the sender count.
	trafficDecay = time.Second
)

// senderSet counts distinct clients approximately, by their hashes.
type senderSet [128]uint64

func (s *senderSet) add(id uint64) {
	index := id * 0x9e3779b97f4a7c15 >> 51
	s[index/64] |= 1 << (index % 64)
}

func (s *senderSet) count() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// processorModel extrapolates the load that the leader's processor can serve. It fits
//
//	processor time = a * batches + b * work, where work = served cost + FrameCost * frames
//
// and extrapolates from b alone, because a rising load fills the batches. It fills the frames only if
// there are few senders. See journal/capacity.md.
type processorModel struct {
	parallelism float64
	// Exponentially weighted sums of 1 and of the products of batches (x), work (w) and processor time (t).
	weight, xx, xw, ww, xt, wt, tt float64
	// Exponentially weighted sums of the recent traffic, and a decaying maximum of its senders.
	frameCount, cost, senderCount float64
}

func (m *processorModel) observeTraffic(interval counters, senderCount int, elapsed time.Duration) {
	keep := math.Exp(-elapsed.Seconds() / trafficDecay.Seconds())
	m.frameCount, m.cost = keep*m.frameCount+interval.frameCount, keep*m.cost+max(interval.offered, interval.served)
	m.senderCount = max(keep*m.senderCount, float64(senderCount))
}

func (m *processorModel) observeTime(interval counters, elapsed, cpuTime time.Duration) {
	keep := math.Exp(-elapsed.Seconds() / regressionDecay.Seconds())
	x, w, t := interval.batchCount, interval.served+FrameCost*interval.frameCount, cpuTime.Seconds()
	m.weight, m.xx, m.xw, m.ww = keep*m.weight+1, keep*m.xx+x*x, keep*m.xw+x*w, keep*m.ww+w*w
	m.xt, m.wt, m.tt = keep*m.xt+x*t, keep*m.wt+w*t, keep*m.tt+t*t
}

// estimateSecondsPerWork returns the value within the fit's error that is closest to the prior, so
// equal machines get equal estimates. The error does not shrink with the number of intervals,
// because checkpoints and other processes disturb many of them in a row.
func (m *processorModel) estimateSecondsPerWork() float64 {
	if m.weight < minFitWeight || m.xx == 0 || m.ww == 0 {
		return priorSecondsPerWork
	}
	// The sums without the part that the batches explain.
	ww, wt, tt := m.ww-m.xw*m.xw/m.xx, m.wt-m.xw*m.xt/m.xx, m.tt-m.xt*m.xt/m.xx
	seconds := priorSecondsPerWork
	if ww > 0.01*m.ww {
		fitted := wt / ww
		margin := 2 * math.Sqrt(max(0, tt-fitted*wt)/ww)
		seconds = min(max(seconds, fitted-margin), fitted+margin)
	}
	// Batches take no negative time, so the fit without them is an upper bound.
	return max(min(seconds, m.wt/m.ww), minSecondsPerWork)
}

// extrapolate returns the cost per second whose work takes the usable processor time.
func (m *processorModel) extrapolate() float64 {
	return ConvertWorkToLoad(usableShare*m.parallelism/m.estimateSecondsPerWork(), m.frameCount/max(m.cost, 1), m.senderCount)
}

// ConvertWorkToLoad returns the cost per second that amounts to work per second together with its
// frames. The senders keep framesPerCost until each is at MaxSenderFrameRate.
func ConvertWorkToLoad(work, framesPerCost, senderCount float64) float64 {
	return max(work/(1+FrameCost*min(framesPerCost, 1/readCost)), work-FrameCost*MaxSenderFrameRate*senderCount)
}
