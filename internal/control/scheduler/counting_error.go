package scheduler

import (
	"math"
	"time"
)

// Operations arrive at random, so the load of an interval with few of them is far from the true one. At 800 operations
// a second, 100 ms have an error of 11%. This file keeps such errors from causing changes.

// excessDecay is the time constant of [excessSum].
const excessDecay = 20 * time.Second

// excessSum is a group's work above the high watermark, and its variance at the watermark, both exponentially weighted.
// It shows an excess that is too small for the history.
type excessSum struct{ work, variance float64 }

func (e *excessSum) add(window *loadWindow, watermark, operationCost, keep float64) {
	threshold := watermark * window.capacity
	e.work = keep*e.work + (window.load-threshold)*window.duration.Seconds()
	e.variance = keep*keep*e.variance + operationCost*threshold*window.duration.Seconds()
}

func (e *excessSum) isSignificant() bool { return e.work > marginDeviations*math.Sqrt(e.variance) }

// observeExcess adds the latest window of group to its sum. A far lower load starts the sum again.
func (s *Settings) observeExcess(group *groupEvidence) {
	latest := group.windows.getLatest()
	keep := math.Exp(-latest.duration.Seconds() / excessDecay.Seconds())
	group.excessSum.add(latest, s.HighWatermark, group.forecast.operationCost, keep)
	if group.excessSum.work < -marginDeviations*math.Sqrt(group.excessSum.variance) {
		group.excessSum = excessSum{}
	}
}

// hasSignificantExcess reports whether the load of group has exceeded the high watermark by more than its counting
// error, during some interval that ends now. Clients that wait for their replies cannot exceed the capacity, so a group
// that serves about all of it needs no such proof.
func (s *Settings) hasSignificantExcess(group *groupEvidence) bool {
	if group.forecast.isSustained && group.forecast.throughput >= (1-s.MinUtilization)*group.capacity {
		return true
	}
	var sum excessSum
	for index := len(group.windows) - 1; index >= 0 && !sum.isSignificant(); index-- {
		sum.add(&group.windows[index], s.HighWatermark, group.forecast.operationCost, 1)
	}
	return sum.isSignificant() || group.excessSum.isSignificant()
}

// measureOperationCost returns the mean cost of an operation, weighted by cost. It is at least 1.
func (h windowSeries) measureOperationCost() float64 {
	var sum, work float64
	for index := range h {
		window := &h[index]
		sum += window.operationCost * window.load * window.duration.Seconds()
		work += window.load * window.duration.Seconds()
	}
	if work == 0 {
		return 1
	}
	return sum / work
}

// getLevelError returns the standard deviation of f.level.
func (f *forecast) getLevelError() float64 {
	return math.Sqrt(f.operationCost * f.level / f.current.getDuration().Seconds())
}

// extendSteadyLevel measures an imprecise level over more of windows, if its error explains the difference.
func (s *Settings) extendSteadyLevel(f *forecast, windows windowSeries) {
	levelError := f.getLevelError()
	if f.isRising || levelError < s.MinUtilization/2*windows.getLatest().capacity {
		return
	}
	for length := windows.getDuration(); length > f.current.getDuration(); length /= 2 {
		extended := windows.getRecent(length)
		level := extended.average(getLoad)
		if !extended[0].isPartial && math.Abs(level-f.level) < marginDeviations*levelError {
			if len(extended) > len(f.episode) { // Its start was noise too, and a cut needs its samples.
				f.episode = extended
			}
			for len(f.earlier) > 0 && f.earlier.getLatest().sequence >= f.episode[0].sequence {
				f.earlier = f.earlier[:len(f.earlier)-1]
			}
			f.current = extended
			f.level = level
			f.latestLoad = min(f.latestLoad, level) // Any more is noise, and no beginning burst.
			f.throughput = level - extended.average(getUnservedLoad)
			return
		}
	}
}

// isCertainlyEmptier reports whether next has a lower utilization than the source by more than their counting errors.
// Those add up, because among many equal groups the source and the best target have the most extreme ones.
func (p *reliefPlanner) isCertainlyEmptier(next target) bool {
	f := &p.source.forecast
	load := p.source.load
	if f.trendLength == p.TrendLength {
		load += p.projectGrowth(f)
	}
	capacity := p.capacity
	if f.throughput > (1-p.MinUtilization)*f.level { // Random arrivals leave a short queue below the capacity too.
		capacity = p.source.capacity
	}
	combinedError := f.getLevelError()/capacity + next.forecast.getLevelError()/next.capacity
	return load/capacity-p.getOccupancy(next) > marginDeviations*combinedError
}
