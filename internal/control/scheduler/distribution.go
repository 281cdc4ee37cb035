package scheduler

import (
	"bytes"
	"slices"
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// point is a sampled key with the load that it stands for in one interval of the evidence.
type point struct {
	key []byte
	// One of these is set: the load before the episode, in its first half, or in its second half.
	baseline, earlier, later float64
	// sampleCount is the number of samples that the key stands for.
	sampleCount float64
}

func (p point) getLoad() float64 { return (p.earlier + p.later) / 2 }

func sumLoads(points []point) (sum float64) {
	for _, next := range points {
		sum += next.getLoad()
	}
	return sum
}

// listPoints returns route's sampled keys in order. episode has at least two windows.
func listPoints(route *routeEvidence, baseline, episode windowSeries) []point {
	var points []point
	add := func(windows windowSeries, newPoint func(load float64) point) {
		total := windows.getDuration().Seconds()
		for index := range windows {
			part := windows[index].findPart(route)
			suffixes := part.detail.GetKeySuffixes()
			load := part.load * windows[index].duration.Seconds() / total / float64(len(suffixes))
			for _, suffix := range suffixes {
				if key := slices.Concat(part.detail.KeyPrefix, suffix); route.Contains(key) {
					next := newPoint(load)
					next.key = key
					next.sampleCount = float64(part.detail.SampleCount) / float64(len(suffixes))
					points = append(points, next)
				}
			}
		}
	}
	middle := max(1, len(episode)-len(episode.getRecent(episode.getDuration()/2)))
	add(baseline, func(load float64) point { return point{baseline: load} })
	add(episode[:middle], func(load float64) point { return point{earlier: load} })
	add(episode[middle:], func(load float64) point { return point{later: load} })
	slices.SortStableFunc(points, func(a, b point) int { return bytes.Compare(a.key, b.key) })
	return points
}

// distribution is sampled load in key order. The zero value has no load.
type distribution struct {
	keys [][]byte
	// cumulative[i] is the load of keys[:i+1].
	cumulative []float64
}

// newDistribution returns the load of points during the episode, times scale.
func newDistribution(points []point, scale float64) (d distribution) {
	for _, next := range points {
		if load := next.getLoad(); load > 0 {
			d.cumulative = append(d.cumulative, d.getTotal()+scale*load)
			d.keys = append(d.keys, next.key)
		}
	}
	return d
}

// addLoad returns d with load more on key.
func (d distribution) addLoad(key []byte, load float64) distribution {
	index := d.findIndex(key)
	added := distribution{
		keys:       slices.Insert(slices.Clone(d.keys), index, key),
		cumulative: slices.Insert(slices.Clone(d.cumulative), index, d.getLoadBefore(index)),
	}
	for ; index < len(added.cumulative); index++ {
		added.cumulative[index] += load
	}
	return added
}

// getLoadBefore returns the load of keys[:index].
func (d distribution) getLoadBefore(index int) float64 {
	if index == 0 {
		return 0
	}
	return d.cumulative[index-1]
}

func (d distribution) getTotal() float64 { return d.getLoadBefore(len(d.cumulative)) }

func (d distribution) findIndex(key []byte) int {
	return sort.Search(len(d.keys), func(index int) bool { return bytes.Compare(d.keys[index], key) >= 0 })
}

func (d distribution) getLoad(span keyspace.Span) float64 {
	end := len(d.keys)
	if len(span.End) > 0 {
		end = d.findIndex(span.End)
	}
	return max(0, d.getLoadBefore(end)-d.getLoadBefore(d.findIndex(span.Start)))
}

// findQuantile returns the sampled key that has about load below it.
func (d distribution) findQuantile(load float64) []byte {
	return d.keys[min(sort.SearchFloat64s(d.cumulative, load), len(d.keys)-1)]
}

// findCut returns a short key that has about load below it. The cuts for 0 and for the total enclose
// every sampled key; each keeps as much of the outermost key as separates it from the next one.
func (d distribution) findCut(load float64) []byte {
	key := d.findQuantile(load)
	first := d.findIndex(key)
	end := d.findIndex(keyspace.NextKey(key))
	// A frequent key goes to the side that has most of its load.
	isAfterKey := 2*load > d.getLoadBefore(first)+d.getLoadBefore(end)
	switch {
	case isAfterKey && end < len(d.keys):
		return keyspace.Separate(key, d.keys[end])
	case first > 0:
		key = keyspace.Separate(d.keys[first-1], key)
	case end < len(d.keys):
		key = key[:min(len(key), keyspace.MeasureCommonPrefix(key, d.keys[end])+1)]
	}
	if isAfterKey {
		return keyspace.PrefixSpan(key).End
	}
	return key
}

// enclose returns the keys with the longest prefix that all the load has, except for a share at each end.
func (d distribution) enclose(outlierShare float64) keyspace.Span {
	low := d.findQuantile(outlierShare * d.getTotal())
	high := d.findQuantile((1 - outlierShare) * d.getTotal())
	return keyspace.PrefixSpan(low[:keyspace.MeasureCommonPrefix(low, high)])
}
