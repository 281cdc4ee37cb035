package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// levelLength is the interval over which the current load is averaged.
	levelLength = 300 * time.Millisecond
	// A trend needs trendBlockCount blocks, each above the previous by minTrendEvenness of the mean
	// rise. A step or a short burst leaves at least one pair of blocks level.
	trendBlock       = 200 * time.Millisecond
	trendBlockCount  = 4
	minTrendEvenness = 0.35
	maxTrendWindow   = 170 * time.Millisecond
	minTrend         = 0.08
	// trendNoiseFactor is the least total rise, in standard deviations of a block's Poisson noise.
	trendNoiseFactor = 6
	// reservationLifetime covers the time from a decision, or a source's last report of a leaving
	// route, until the target's windows show the load.
	reservationLifetime = 1500 * time.Millisecond
)

// reservation is load that a group is about to report.
type reservation struct {
	span      keyspace.Span
	load      float64
	expiresAt time.Duration
}

func (g *groupEvidence) reserve(span keyspace.Span, load float64, now time.Duration) {
	g.release(span)
	g.reservations = append(g.reservations, reservation{span: span, load: load, expiresAt: now + reservationLifetime})
}

func (g *groupEvidence) release(span keyspace.Span) {
	g.reservations = slices.DeleteFunc(g.reservations, func(r reservation) bool { return r.span.Overlaps(span) })
}

// getRecent returns the fewest latest windows that cover length, or all.
func (g *groupEvidence) getRecent(length time.Duration) []loadWindow {
	index := len(g.windows)
	// Ticks jitter, so a few milliseconds short is covered.
	for covered := length / 50; index > 0 && covered < length; covered += g.windows[index].duration {
		index--
	}
	return g.windows[index:]
}

func sumDurations(windows []loadWindow) (sum time.Duration) {
	for _, window := range windows {
		sum += window.duration
	}
	return sum
}

// getMeanLoad returns the mean load over the observed part of the ages [newest, oldest).
func (g *groupEvidence) getMeanLoad(newest, oldest time.Duration) float64 {
	var cost, seconds float64
	var age time.Duration
	for index := len(g.windows) - 1; index >= 0 && age < oldest; index-- {
		window := &g.windows[index]
		if overlap := min(age+window.duration, oldest) - max(age, newest); overlap > 0 {
			cost += window.load * overlap.Seconds()
			seconds += overlap.Seconds()
		}
		age += window.duration
	}
	if seconds == 0 {
		return 0
	}
	return cost / seconds
}

// getProjectedLoad returns the load that the group will have once the handoffs in flight have ended.
func (g *groupEvidence) getProjectedLoad(now time.Duration) float64 {
	g.reservations = slices.DeleteFunc(g.reservations, func(r reservation) bool { return r.expiresAt <= now })
	if len(g.reservations) == 0 {
		return g.getMeanLoad(0, levelLength)
	}
	latest := g.getLatest()
	load := latest.load
	for _, reserved := range g.reservations {
		missing := reserved.load
		for _, part := range latest.parts {
			if part.route.Overlaps(reserved.span) {
				missing -= part.load
			}
		}
		load += max(0, missing)
	}
	return load
}

// getTrend returns the steady rise of the load per second, or 0.
func (g *groupEvidence) getTrend(capacity float64) float64 {
	// Load also rises for a moment when clients find a new leader or a moved route.
	if g.followsTermChange && sumDurations(g.windows) < (trendBlockCount+1)*trendBlock || len(g.reservations) > 0 {
		return 0
	}
	// A long window spreads the start of a burst over several blocks, which would look like a trend.
	windows := g.getRecent(trendBlockCount * trendBlock)
	if sumDurations(windows) < trendBlockCount*trendBlock-trendBlock/4 ||
		slices.ContainsFunc(windows[1:], func(window loadWindow) bool { return window.duration > maxTrendWindow }) ||
		windows[0].duration > maxTrendWindow && sumDurations(windows[1:]) < (trendBlockCount-1)*trendBlock {
		return 0
	}
	newest := g.getMeanLoad(0, trendBlock)
	later, minRise := newest, math.Inf(1)
	for block := time.Duration(1); block < trendBlockCount; block++ {
		earlier := g.getMeanLoad(block*trendBlock, (block+1)*trendBlock)
		later, minRise = earlier, min(minRise, later-earlier)
	}
	rise := newest - later
	trend := rise / ((trendBlockCount - 1) * trendBlock.Seconds())
	if minRise < minTrendEvenness*rise/(trendBlockCount-1) || trend < minTrend*capacity ||
		rise < trendNoiseFactor*math.Sqrt(newest/trendBlock.Seconds()) {
		return 0
	}
	return trend
}

// getRise returns the recent change of the load per second, whether or not it is steady.
func (g *groupEvidence) getRise() float64 {
	windows := g.getRecent((trendBlockCount + 1) * trendBlock)
	length := sumDurations(windows)
	if len(windows) < 2 || length <= trendBlockCount*trendBlock {
		return 0
	}
	middle := sumDurations(windows[len(windows)/2:])
	return (g.getMeanLoad(0, middle) - g.getMeanLoad(middle, length)) / (length.Seconds() / 2)
}

// measureSlope returns the least-squares rise of the load per second over windows, less two standard
// errors, or 0 if that is not positive.
func measureSlope(windows []loadWindow) float64 {
	count := float64(len(windows))
	if count < 4 {
		return 0
	}
	var elapsed, sumT, sumL, sumTT, sumTL, sumLL float64
	for _, window := range windows {
		middle := elapsed + window.duration.Seconds()/2
		elapsed += window.duration.Seconds()
		sumT, sumL = sumT+middle, sumL+window.load
		sumTT, sumTL, sumLL = sumTT+middle*middle, sumTL+middle*window.load, sumLL+window.load*window.load
	}
	varianceT, covariance, varianceL := sumTT-sumT*sumT/count, sumTL-sumT*sumL/count, sumLL-sumL*sumL/count
	slope := covariance / varianceT
	return max(0, slope-2*math.Sqrt(max(0, varianceL-slope*covariance)/(count-2)/varianceT))
}

// getOverloadDuration returns for how long, up to the latest window, the load has been at least
// threshold. The windows at the edges count by the fraction that the overload must have covered,
// so that a burst does not look longer for touching more windows.
func (g *groupEvidence) getOverloadDuration(threshold float64) time.Duration {
	windows := g.windows
	first := len(windows)
	for first > 0 && windows[first-1].load >= threshold {
		first--
		// A leader that stalls for one window reads the missing requests in the next.
		if first > 1 && windows[first-1].load < threshold && windows[first-2].load >= threshold &&
			windows[first-1].load+windows[first].load >= 2*threshold && windows[first].load > 1.3*windows[first-2].load {
			first--
		}
	}
	run := windows[first:]
	if len(run) < 3 {
		return 0
	}
	interior := run[1 : len(run)-1]
	duration := sumDurations(interior)
	var level, base float64
	for _, window := range interior {
		level += window.load * float64(window.duration) / float64(duration)
	}
	if first >= 2 {
		base = min(windows[first-1].load, windows[first-2].load)
	}
	cover := func(window loadWindow) time.Duration {
		return time.Duration(float64(window.duration) * min(1, (window.load-base)/max(level-base, 1)))
	}
	duration += cover(run[0]) + cover(run[len(run)-1])
	if first >= 2 {
		duration += cover(windows[first-1])
	}
	return duration
}

// findTrigger returns why group needs relief, and the length of the evidence for it, or "".
func (s *Scheduler) findTrigger(group *groupEvidence, capacity float64) (Reason, time.Duration) {
	if len(group.windows) == 0 || group.getLatest().load < s.settings.LowWatermark*capacity {
		return "", 0
	}
	threshold := s.settings.HighWatermark * capacity
	if s.settings.Naive.NoHysteresis && group.getLatest().load >= threshold {
		return ReasonOverload, levelLength
	}
	if duration := group.getOverloadDuration(threshold); duration >= s.settings.MinOverload {
		return ReasonOverload, min(duration, time.Second)
	}
	// The blocks of a short burst that rose and has just ended look like a trend, but its last window falls.
	if trend := group.getTrend(capacity); trend > 0 && group.getLatest().load >= 0.95*group.getMeanLoad(0, trendBlock) &&
		group.getMeanLoad(0, trendBlock)+trend*s.settings.ReactionHorizon.Seconds() >= threshold {
		return ReasonRisingLoad, s.settings.MinOverload
	}
	return "", 0
}

func (s *Scheduler) isTriggered(group *groupEvidence) bool {
	reason, _ := s.findTrigger(group, group.capacity)
	return reason != ""
}

// routeLoad is a route's recent load.
type routeLoad struct {
	*routeEvidence
	load float64
}

// listRouteLoads returns the heaviest route and those with a recent load of at least minLoad, heaviest first.
func (g *groupEvidence) listRouteLoads(minLoad float64) []routeLoad {
	windows := g.getRecent(levelLength)
	loads := make([]routeLoad, 0, len(g.getLatest().parts))
	for _, window := range windows {
		seconds := window.duration.Seconds()
		for _, part := range window.parts {
			route := part.route
			if route.listIndex >= len(loads) || loads[route.listIndex].routeEvidence != route {
				route.listIndex, loads = len(loads), append(loads, routeLoad{routeEvidence: route})
			}
			loads[route.listIndex].load += part.load * seconds
		}
	}
	var maxLoad float64
	for index := range loads {
		loads[index].load /= sumDurations(selectSince(windows, loads[index].firstSequence)).Seconds()
		maxLoad = max(maxLoad, loads[index].load)
	}
	loads = slices.DeleteFunc(loads, func(route routeLoad) bool { return route.load < min(minLoad, maxLoad) })
	slices.SortFunc(loads, func(a, b routeLoad) int {
		if a.load != b.load {
			return cmp.Compare(b.load, a.load)
		}
		return cmp.Compare(a.ID, b.ID)
	})
	return loads
}

func getMeanRouteLoad(windows []loadWindow, route *routeEvidence) (load float64) {
	total := sumDurations(windows)
	for _, window := range windows {
		load += window.findPart(route).load * float64(window.duration) / float64(total)
	}
	return load
}

// selectSince returns the windows from sequence on, and at least the last.
func selectSince(windows []loadWindow, sequence uint64) []loadWindow {
	for len(windows) > 1 && windows[0].sequence < sequence {
		windows = windows[1:]
	}
	return windows
}
