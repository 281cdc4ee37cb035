package scenario

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// RatePoint is a rate in operations per second at one time.
type RatePoint struct {
	Time  time.Duration
	Value float64
}

// Rate is linear between its points and flat outside them. It has at least one point, and times
// never decrease; two points with the same time are a step.
type Rate []RatePoint

// At returns the rate at the given time.
func (r Rate) At(at time.Duration) float64 {
	value, _, _ := r.findInterval(at)
	return value
}

// findInterval returns the rate and its slope per second at the given time, and when the slope ends.
func (r Rate) findInterval(at time.Duration) (value, slope float64, end time.Duration) {
	next := sort.Search(len(r), func(index int) bool { return r[index].Time > at })
	switch next {
	case 0:
		return r[0].Value, 0, r[0].Time
	case len(r):
		return r[next-1].Value, 0, math.MaxInt64
	}
	from := r[next-1]
	to := r[next]
	slope = (to.Value - from.Value) / (to.Time - from.Time).Seconds()
	return max(from.Value+slope*(at-from.Time).Seconds(), 0), slope, to.Time
}

// Integrate returns the expected number of operations in [from, to).
func (r Rate) Integrate(from, to time.Duration) float64 {
	total := 0.0
	for from < to {
		value, slope, end := r.findInterval(from)
		end = min(end, to)
		seconds := (end - from).Seconds()
		total += (value + slope*seconds/2) * seconds
		from = end
	}
	return total
}

// Peak returns the highest rate.
func (r Rate) Peak() float64 {
	peak := 0.0
	for _, point := range r {
		peak = max(peak, point.Value)
	}
	return peak
}

// Never is the time that [Arrivals.Next] returns once no arrival remains.
const Never = time.Duration(math.MaxInt64)

// Arrivals is a Poisson process whose intensity is a share of a [Rate]. Independent processes
// whose shares add up to 1 together form the process of the whole rate.
type Arrivals struct {
	rate   Rate
	share  float64
	end    time.Duration
	random *rand.Rand

	// The current linear interval; offset and length are in seconds from intervalStart.
	intervalStart, intervalEnd   time.Duration
	value, slope, offset, length float64
}

// NewArrivals returns the arrivals in [0, end).
func NewArrivals(rate Rate, share float64, end time.Duration, random *rand.Rand) *Arrivals {
	return &Arrivals{rate: rate, share: share, end: end, random: random}
}

// Next returns the time of the next arrival, or [Never].
func (a *Arrivals) Next() time.Duration {
	// The integral of the intensity between two arrivals is exponentially distributed.
	area := a.random.ExpFloat64()
	for {
		current := max(a.value+a.slope*a.offset, 0)
		remaining := a.length - a.offset
		available := (current + a.slope*remaining/2) * remaining
		if area < available {
			a.offset += 2 * area / (current + math.Sqrt(max(current*current+2*a.slope*area, 0)))
			return min(a.intervalStart+time.Duration(a.offset*float64(time.Second)), a.intervalEnd-1)
		}
		if a.intervalEnd >= a.end {
			a.offset = a.length
			return Never
		}
		area -= available
		value, slope, end := a.rate.findInterval(a.intervalEnd)
		a.intervalStart = a.intervalEnd
		a.intervalEnd = min(end, a.end)
		a.value = value * a.share
		a.slope = slope * a.share
		a.offset = 0
		a.length = (a.intervalEnd - a.intervalStart).Seconds()
	}
}
