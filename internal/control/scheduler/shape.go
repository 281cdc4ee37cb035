package scheduler

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// minCutSampleCount is the samples that a cut waits for, for at most a quarter of TrendLength. With fewer, the
	// pieces of a six-way split are uneven by more than 15%.
	minCutSampleCount = 256
	// driftMarginBytes is how much shorter than its keys' common prefix the enclosure of a moving hot spot may
	// be. With decimal keys, the spot then stays inside for up to 10,000 times the evidence.
	driftMarginBytes = 4
)

// shape is how a route's load lies on its keys.
type shape struct {
	// all is the whole load. divisible is the part of it that cuts at quantiles may spread.
	all, divisible distribution
	// indivisible holds the hot keys and moving hot spots, heaviest first.
	indivisible []keyspace.Span
	// protected holds the keys that stay on the source, because key sets use them.
	protected keyspace.Intervals
	// maxPieceCount keeps each piece longer than the route's scans.
	maxPieceCount int
}

// countSamples returns those that routes have in the source's episode.
func (p *reliefPlanner) countSamples(routes []routeLoad) (count float32) {
	for _, route := range routes {
		for _, window := range p.source.forecast.episode.getSince(route.firstSequence) {
			count += window.findPart(route.routeEvidence).detail.GetSampleCount()
		}
	}
	return count
}

// measureShape returns route's shape, or the reason why no cut would help. sampleCount is that of all routes that are
// cut together. If each waited for its own, the first would take the targets of all.
func (p *reliefPlanner) measureShape(route routeLoad, sampleCount float32) (measured shape, skipReason Reason) {
	f := &p.source.forecast
	episode := f.episode.getSince(route.firstSequence)
	detail := episode.getLatest().findPart(route.routeEvidence).detail
	hasScans := detail.GetScanShare() > 0.5
	if hasScans { // The number of keys that they start at is estimated in each window by itself.
		sampleCount = detail.SampleCount
	}
	if len(episode) < minEvidenceCount || sampleCount < minCutSampleCount && episode.getDuration() < p.TrendLength/4 {
		return measured, SkipIncompleteEvidence
	}
	points := listPoints(route.routeEvidence, f.earlier, episode)
	sampled := newDistribution(points, 1)
	if sampled.getTotal() == 0 {
		return measured, SkipNoCutKey
	}
	measured.all = newDistribution(points, route.load/sampled.getTotal())
	if p.policy == moveNeighbors {
		measured.protected = p.findNeighbors(route.Span, measured.all).FindGaps(route.Span)
	}
	for _, hot := range p.findMaterialKeys(p.source, route) {
		if !measured.protected.Contains(hot.Key) {
			measured.indivisible = append(measured.indivisible, keyspace.KeySpan(hot.Key))
		}
	}
	if found, isFound := p.findAnchor(route); isFound {
		p.isolateAnchor(&measured, found)
	}
	isIndivisible := func(next point) bool {
		return measured.protected.Contains(next.key) ||
			slices.ContainsFunc(measured.indivisible, func(span keyspace.Span) bool { return span.Contains(next.key) })
	}
	points = slices.DeleteFunc(points, isIndivisible)
	for _, span := range encloseDrifts(p.findDrifts(points, len(episode)), sampled) {
		span = span.Intersect(route.Span)
		if measured.all.getLoad(span) >= route.load*(1-1e-9) {
			return measured, SkipMovingHotSpot // The route has no other load to protect.
		}
		overlapsKey := slices.ContainsFunc(measured.indivisible, span.Overlaps)
		if !overlapsKey && measured.all.getLoad(span) >= p.MinUtilization*p.capacity {
			measured.indivisible = append(measured.indivisible, span)
		}
	}
	slices.SortStableFunc(measured.indivisible, func(a, b keyspace.Span) int {
		return cmp.Compare(measured.all.getLoad(b), measured.all.getLoad(a))
	})
	points = slices.DeleteFunc(points, isIndivisible)
	risen := p.selectRisenPoints(points)
	// In a ramp, the samples are of a lower load than the current one. Only the risen part makes the difference.
	risenLoad := sumLoads(risen)
	currentLoad := sumLoads(points)*route.load/sampled.getTotal() - (sumLoads(points) - risenLoad)
	if currentLoad > 0 && risenLoad > 0 {
		measured.divisible = newDistribution(risen, currentLoad/risenLoad)
	}

	measured.maxPieceCount = math.MaxInt
	if hasScans {
		measured.maxPieceCount = countScanPieces(route.routeEvidence, episode)
	}
	if measured.maxPieceCount < 2 {
		return measured, SkipScansSpanCut
	}
	return measured, ""
}

// countScanPieces returns the most pieces of route at which about half of its scans would cross a cut.
func countScanPieces(route *routeEvidence, episode windowSeries) int {
	latest := episode.getLatest().findPart(route).detail
	keyCount := cmp.Or(float64(latest.ActiveKeyCount), math.MaxInt32)
	var overlapSum, sampleCount float64
	for index := range episode {
		if detail := episode[index].findPart(route).detail; detail != nil && detail.ScanOverlap != nil {
			overlapSum += float64(detail.GetScanOverlap() * detail.SampleCount)
			sampleCount += float64(detail.SampleCount)
		}
	}
	if sampleCount == 0 { // No scan was served, so assume that each passes as many start keys as its limit.
		return int(keyCount / (2 * max(1, float64(latest.ScanLimit))))
	}
	return int(min(keyCount, sampleCount/(2*overlapSum)))
}

// selectRisenPoints returns the run of points whose load has more than doubled, so that steady load beside it
// stays where its bytes are. It returns all points unless that run has the route's rise and the rest can stay.
func (p *reliefPlanner) selectRisenPoints(points []point) []point {
	var best []point
	var sum, bestSum, rise float64
	first := 0
	for index, next := range points {
		rise += next.getLoad() - next.baseline
		sum += next.getLoad() - 2*next.baseline
		if sum <= 0 {
			first = index + 1
			sum = 0
		} else if sum > bestSum {
			best = points[first : index+1]
			bestSum = sum
		}
	}
	inside := sumLoads(best)
	if !p.source.forecast.isRising || inside <= max(0, rise/2) || sumLoads(points)-inside > p.goal*p.capacity {
		return points
	}
	return best
}

// findDrifts returns the runs of points, in key order, whose load leaves its keys: append points and hot spots
// that move fast. It descends by common prefix while both sides keep their load, which separates sequences.
func (s *Settings) findDrifts(points []point, windowCount int) [][]point {
	var earlier, later, earlierCount, laterCount, pointCount float64
	split := 0
	shortestPrefix := math.MaxInt
	for index, next := range points {
		earlier += next.earlier
		later += next.later
		if next.baseline == 0 {
			pointCount++
		}
		if next.earlier > 0 {
			earlierCount += next.sampleCount
		} else if next.later > 0 {
			laterCount += next.sampleCount
		}
		if !isBoundary(points, index) {
			continue
		}
		size := keyspace.MeasureCommonPrefix(points[index-1].key, next.key)
		if size < shortestPrefix || size == shortestPrefix && index <= len(points)/2 {
			split = index
			shortestPrefix = size
		}
	}
	// Besides the sampling error, each window's quantiles misplace up to one point.
	deviation := 1/math.Sqrt(min(earlierCount, laterCount)) + math.Sqrt(float64(windowCount))/pointCount
	threshold := s.MaxDrift + marginDeviations*deviation
	if threshold >= 1 || split == 0 {
		return nil
	}
	// Only load that leaves counts: a sale that starts beside steady traffic changes the shares too.
	scale := min(1, later/earlier)
	var lossBelow, maxLoss, splitLoss float64
	for index, next := range points {
		loss := max(lossBelow, scale*earlier-later-lossBelow) / earlier
		if isBoundary(points, index) {
			maxLoss = max(maxLoss, loss)
		}
		if index == split {
			splitLoss = loss
		}
		lossBelow += scale*next.earlier - next.later
	}
	if maxLoss > threshold && splitLoss > maxLoss/3 {
		return [][]point{points}
	}
	return append(s.findDrifts(points[:split], windowCount), s.findDrifts(points[split:], windowCount)...)
}

// isBoundary reports whether points[index] follows a different key.
func isBoundary(points []point, index int) bool {
	return index > 0 && !bytes.Equal(points[index-1].key, points[index].key)
}

// encloseDrifts returns for each of drifts the widest span of one prefix that holds little other load of sampled.
func encloseDrifts(drifts [][]point, sampled distribution) (spans []keyspace.Span) {
	for index, points := range drifts {
		first := points[0].key
		size := keyspace.MeasureCommonPrefix(first, points[len(points)-1].key)
		span := keyspace.PrefixSpan(first[:size])
		maxLoad := 2 * sampled.getLoad(span)
		for shorter := size - 1; shorter >= max(0, size-driftMarginBytes); shorter-- {
			wider := keyspace.PrefixSpan(first[:shorter])
			hasPrevious := index > 0 && wider.Contains(drifts[index-1][0].key)
			hasNext := index+1 < len(drifts) && wider.Contains(drifts[index+1][0].key)
			if hasPrevious || hasNext || sampled.getLoad(wider) > maxLoad {
				break
			}
			span = wider
		}
		spans = append(spans, span)
	}
	return spans
}
