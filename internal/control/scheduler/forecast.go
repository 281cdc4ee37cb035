package scheduler

import (
	"math"
	"time"
)

// trendBinCount is the number of equal intervals whose mean loads a trend is fitted to.
const trendBinCount = 8

// minLevelCount is the operations from which a loaded group's level is measured. Their counting error is a tenth.
const minLevelCount = 100

// windowSeries is consecutive windows of one group, oldest first.
type windowSeries []loadWindow

func (h windowSeries) getLatest() *loadWindow { return &h[len(h)-1] }

func (h windowSeries) getDuration() (sum time.Duration) {
	for index := range h {
		sum += h[index].duration
	}
	return sum
}

// getRecent returns the fewest latest windows that cover length, or all.
func (h windowSeries) getRecent(length time.Duration) windowSeries {
	index := len(h)
	for covered := time.Duration(0); index > 0 && covered < length; covered += h[index].duration {
		index--
	}
	return h[index:]
}

// getSince returns the windows from sequence on, and at least the latest.
func (h windowSeries) getSince(sequence uint64) windowSeries {
	for len(h) > 1 && h[0].sequence < sequence {
		h = h[1:]
	}
	return h
}

// averageBetween returns the mean of value over the observed part of the ages [newest, oldest), or 0.
func (h windowSeries) averageBetween(newest, oldest time.Duration, value func(*loadWindow) float64) float64 {
	var sum float64
	var age, observed time.Duration
	for index := len(h) - 1; index >= 0 && age < oldest; index-- {
		if overlap := min(age+h[index].duration, oldest) - max(age, newest); overlap > 0 {
			sum += value(&h[index]) * float64(overlap)
			observed += overlap
		}
		age += h[index].duration
	}
	return sum / float64(max(observed, 1))
}

func (h windowSeries) average(value func(*loadWindow) float64) float64 {
	return h.averageBetween(0, math.MaxInt64, value)
}

func (h windowSeries) averageRouteLoad(route *routeEvidence) float64 {
	return h.average(func(window *loadWindow) float64 { return window.findPart(route).load })
}

// accumulate returns the content of a queue that is empty before h and that rate fills, in seconds.
func (h windowSeries) accumulate(rate func(*loadWindow) float64) (seconds float64) {
	for index := range h {
		seconds = max(0, seconds+rate(&h[index])*h[index].duration.Seconds())
	}
	return seconds
}

// getAfterOnset returns the latest windows that began with work in the queue that rate fills. It omits the window in
// which the queue last started to fill, which may have happened at its very end.
func (h windowSeries) getAfterOnset(rate func(*loadWindow) float64) windowSeries {
	first := 0
	queued := 0.0
	for index := range h {
		if queued == 0 {
			first = index + 1
		}
		queued = max(0, queued+rate(&h[index])*h[index].duration.Seconds())
	}
	return h[first:]
}

// findEpisode returns the latest windows since the load's last step up. That is the suffix which a step
// from base explains best: each earlier window joins it if it has half of the suffix's mean rise.
func (h windowSeries) findEpisode(base float64) windowSeries {
	first := len(h) - 1
	var cost, seconds, bestScore float64
	for index := len(h) - 1; index >= 0; index-- {
		cost += (h[index].load - base) * h[index].duration.Seconds()
		seconds += h[index].duration.Seconds()
		if score := cost * math.Abs(cost) / seconds; score > bestScore {
			first = index
			bestScore = score
		}
	}
	return h[first:]
}

// measureNetSurplus returns the work above base of the latest windowCount windows, less the work that the windows
// just before them have lacked.
func (h windowSeries) measureNetSurplus(windowCount int, base float64) (surplus float64) {
	first := len(h) - windowCount
	for _, window := range h[first:] {
		surplus += (window.load - base) * window.duration.Seconds()
	}
	return surplus - h[:first].accumulate(func(window *loadWindow) float64 { return base - window.load })
}

func getLoad(window *loadWindow) float64 { return window.load }

func getOfferedLoad(window *loadWindow) float64 { return window.offeredLoad }

func getServedLoad(window *loadWindow) float64 { return window.servedLoad }

func getGoodput(window *loadWindow) float64 {
	if window.goodput == nil {
		return 0
	}
	return *window.goodput
}

func getLoadWithKept(window *loadWindow) float64 { return window.load + window.keptLoad }

func getUnservedLoad(window *loadWindow) float64 { return window.load - window.servedLoad }

// forecast is all that the policy derives from a group's history. Loads are in cost units per second, and
// leave out the routes that have been replaced since.
type forecast struct {
	// earlier is the older half of the history. episode is the rest, from its last step up on, and
	// current is the end of episode.
	earlier, episode, current windowSeries
	// level, throughput and baseline are the offered and the served load of current, and the offered of earlier.
	level, throughput, baseline float64
	// latestLoad is the offered load of the last MaxExcess, or of the latest window if that is longer.
	latestLoad float64
	// operationCost is the mean cost of an operation, weighted by cost. The variance of some work is that multiple of it.
	operationCost float64
	// slope is the rise of the load per second during the last trendLength. Both are 0 without a trend.
	slope       float64
	trendLength time.Duration
	// excess is the recent work above the high watermark, and backlog the work that remains unserved, both
	// in seconds of the capacity.
	excess, backlog float64
	// isRising is true if the load is above the baseline. The burst that follows a stall only makes up for
	// the gap before it, so it is no rise, whatever surplus the rest of the history has.
	isRising bool
	// isSustained is true if the load has stayed above the high watermark for a quarter of TrendLength, and
	// isStarved if its backlog has kept growing as long.
	isSustained, isStarved bool
	// isSlow is true if the backlog has kept growing twice as long, although the group has not stalled.
	isSlow bool
	// hasServedLevel is true if the group had served a steady level for a quarter of TrendLength when its backlog began.
	hasServedLevel bool
}

func (f *forecast) getRise() float64 { return max(0, f.level-f.baseline) }

// projectGrowth returns the load that the trend of f adds within ReactionHorizon. A short trend may be the edge of a
// step, so it counts only in proportion to its length.
func (s *Settings) projectGrowth(f *forecast) float64 {
	return f.slope * s.ReactionHorizon.Seconds() * f.trendLength.Seconds() / s.TrendLength.Seconds()
}

func (s *Settings) computeForecast(windows windowSeries) (f forecast) {
	length := windows.getDuration()
	capacity := windows.getLatest().capacity
	recent := windows.getRecent(length / 2)
	f.operationCost = windows.measureOperationCost()
	f.earlier = windows[:len(windows)-len(recent)]
	// As a baseline, the windows of a change would make the load of the new routes look like a rise.
	for len(f.earlier) > 0 && f.earlier[0].isPartial {
		f.earlier = f.earlier[1:]
	}
	f.baseline = f.earlier.average(getLoad)
	// Without a rise, a step from the baseline would fit the noise.
	base := 0.0
	rise := recent.accumulate(func(window *loadWindow) float64 { return window.load - f.baseline }) / capacity
	if rise >= s.MaxExcess.Seconds()/2 {
		base = f.baseline
	}
	f.episode = recent.findEpisode(base)
	f.current = f.episode.getRecent(s.TrendLength / 4)
	if f.baseline >= capacity/2 {
		// At a low capacity, a short episode is a few operations, whose counting error would size the relief.
		minLength := min(time.Duration(minLevelCount*f.operationCost/capacity*float64(time.Second)), s.TrendLength/4)
		f.current = recent.getRecent(max(f.current.getDuration(), minLength))
	}
	f.level = f.current.average(getLoad)
	f.latestLoad = windows.getRecent(s.MaxExcess).average(getLoad)
	f.throughput = f.level - f.current.average(getUnservedLoad)

	getExcess := func(window *loadWindow) float64 { return window.load/window.capacity - s.HighWatermark }
	f.excess = windows.accumulate(getExcess)
	f.backlog = recent.accumulate(getUnservedLoad) / capacity
	surplus := (recent.average(getLoad) - f.baseline) * recent.getDuration().Seconds()
	// A new leader first receives what the clients held back for it, so its short history shows no rise.
	f.isRising = length >= s.TrendLength/2 && len(f.earlier) > 0 && surplus >= s.getMinSurplus(&f, recent) &&
		f.level >= (1+s.getTolerance())*f.baseline
	// The pieces of a route that was cut in place have no past, but their load is not new.
	baselineWithKept := f.earlier.average(getLoadWithKept)
	f.isRising = f.isRising && f.current.average(getLoadWithKept) >= (1+s.getTolerance())*baselineWithKept

	f.isSustained = length >= s.TrendLength/4
	f.isStarved = f.isSustained
	// Any rising load has more and more operations in flight, so a small unserved share is no starvation.
	getStarvation := func(window *loadWindow) float64 { return getUnservedLoad(window) - s.MinUtilization*window.load }
	binLength := s.TrendLength / 4 / 3 // A short burst can touch two bins, but not three.
	for age := time.Duration(0); age < s.TrendLength/4; age += binLength {
		f.isSustained = f.isSustained && windows.averageBetween(age, age+binLength, getExcess) > 0
		f.isStarved = f.isStarved && windows.averageBetween(age, age+binLength, getStarvation) > 0
	}
	getProgress := func(window *loadWindow) float64 { return window.servedLoad - s.MinUtilization*window.load }
	afterOnset := windows.getAfterOnset(getStarvation)
	f.isSlow = afterOnset.getDuration() >= s.TrendLength/2
	for age := time.Duration(0); age < s.TrendLength/2; age += s.TrendLength / 4 {
		f.isSlow = f.isSlow && windows.averageBetween(age, age+s.TrendLength/4, getStarvation) > 0 &&
			windows.averageBetween(age, age+s.TrendLength/4, getProgress) > 0
	}
	// A backlog that keeps growing shows that the group serves no more than this load, whatever its estimate.
	// At a very low utilization, a stall is the likelier cause.
	if f.isStarved && f.level >= s.HighWatermark/s.RiseContrast*capacity {
		f.backlog *= max(1, capacity/f.level)
	}
	// A steep ramp is an overload before it has lasted for TrendLength, so shorter fits serve for its sizing.
	for fitted := s.TrendLength; f.isRising && fitted >= s.TrendLength/4; fitted /= 2 {
		if slope := s.fitTrend(windows, fitted); slope > 0 && fitted <= length {
			f.slope = slope
			f.trendLength = fitted
			break
		}
	}
	// A slow ramp has little surplus within current, but a stall has no trend.
	netSurplus := windows.getRecent(f.current.getDuration()+s.TrendLength/2).measureNetSurplus(len(f.current), f.baseline)
	f.isRising = f.isRising && (f.slope > 0 || netSurplus >= s.getMinSurplus(&f, f.current))
	beforeOnset := windows[:max(0, len(windows)-len(afterOnset)-1)].getRecent(s.TrendLength / 4)
	f.hasServedLevel = f.slope == 0 && beforeOnset.getDuration() >= s.TrendLength/4 &&
		beforeOnset.average(getServedLoad) >= (1-s.getTolerance())*f.level
	s.extendSteadyLevel(&f, windows)
	return f
}

// getMinSurplus returns the least work above the baseline of f that is a rise during windows. At a low capacity, the
// counting error of random arrivals exceeds MaxExcess.
func (s *Settings) getMinSurplus(f *forecast, windows windowSeries) float64 {
	duration := windows.getDuration()
	variance := f.operationCost * f.baseline * duration.Seconds() *
		(1 + float64(duration)/float64(max(f.earlier.getDuration(), 1)))
	return max(s.MaxExcess.Seconds()*windows.getLatest().capacity, marginDeviations*math.Sqrt(variance))
}

// fitTrend returns the least-squares slope of the load over length, or 0 unless the load is close to that line.
func (s *Settings) fitTrend(windows windowSeries, length time.Duration) float64 {
	var sum, squares, moment, spread float64
	binLength := length / trendBinCount
	for bin := range time.Duration(trendBinCount) {
		load := windows.averageBetween(bin*binLength, (bin+1)*binLength, getLoad)
		offset := (length/2 - bin*binLength - binLength/2).Seconds()
		sum += load
		squares += load * load
		moment += load * offset
		spread += offset * offset
	}
	slope := moment / spread
	meanError := math.Sqrt(max(0, squares-sum*sum/trendBinCount-slope*moment) / trendBinCount)
	// Bins within one window are equal, and fit a line whose slope is a rounding error.
	if slope*length.Seconds() < s.MinTrendFit*meanError || windows.getLatest().duration > length-binLength/2 {
		return 0
	}
	return slope
}
