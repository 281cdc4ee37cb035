package scheduler

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	validationBinCount = 8
	// maxDrift is the share of the earlier load that the latest window may lack where it was.
	maxDrift         = 0.15
	driftMarginBytes = 3
	// placementCount is the number of positions at which the moving part of a route is tried.
	placementCount = 33
	// distanceDepth is the number of bytes after the common prefix that key distances consider.
	distanceDepth = 64
)

// distribution is a route's sampled load in key order.
type distribution struct {
	keys [][]byte
	// cumulative[i] is the load of keys[:i].
	cumulative  []float64
	sampleCount float64
}

// poolSamples returns route's mean distribution over windows, without the excluded keys.
func poolSamples(windows []loadWindow, route *routeEvidence, excluded []hotKey) distribution {
	type point struct {
		key  []byte
		load float64
	}
	var points []point
	pooled := distribution{cumulative: []float64{0}}
	totalDuration := float64(sumDurations(windows))
	for _, window := range windows {
		part := window.findPart(route)
		suffixes := part.detail.GetKeySuffixes()
		pooled.sampleCount += float64(part.detail.GetSampleCount())
		for _, suffix := range suffixes {
			key := slices.Concat(part.detail.KeyPrefix, suffix)
			if route.Contains(key) && !slices.ContainsFunc(excluded, func(hot hotKey) bool { return bytes.Equal(hot.Key, key) }) {
				points = append(points, point{key, part.load / float64(len(suffixes)) * float64(window.duration) / totalDuration})
			}
		}
	}
	slices.SortStableFunc(points, func(a, b point) int { return bytes.Compare(a.key, b.key) })
	for _, next := range points {
		pooled.keys = append(pooled.keys, next.key)
		pooled.cumulative = append(pooled.cumulative, pooled.getTotal()+next.load)
	}
	return pooled
}

func (d distribution) getTotal() float64 { return d.cumulative[len(d.cumulative)-1] }

func (d distribution) findIndex(key []byte) int {
	return sort.Search(len(d.keys), func(index int) bool { return bytes.Compare(d.keys[index], key) >= 0 })
}

func (d distribution) getLoad(span keyspace.Span) float64 {
	end := len(d.keys)
	if len(span.End) > 0 {
		end = d.findIndex(span.End)
	}
	return max(0, d.cumulative[end]-d.cumulative[d.findIndex(span.Start)])
}

// findQuantile returns the sampled key that has about load below it.
func (d distribution) findQuantile(load float64) []byte {
	return d.keys[min(max(sort.SearchFloat64s(d.cumulative, load+1e-9)-1, 0), len(d.keys)-1)]
}

// findCut returns a short key that has about load below it. The cuts for 0 and for the total enclose
// every sampled key; each keeps as much of the outermost key as separates it from the next one.
func (d distribution) findCut(load float64) []byte {
	key := d.findQuantile(load)
	first, end := d.findIndex(key), d.findIndex(keyspace.NextKey(key))
	isUpperBound := load >= d.getTotal()*(1-1e-6)
	if first > 0 {
		key = keyspace.Separate(d.keys[first-1], key)
	} else if end < len(d.keys) {
		key = key[:min(len(key), keyspace.MeasureCommonPrefix(key, d.keys[end])+1)]
	}
	if isUpperBound {
		return keyspace.PrefixSpan(key).End
	}
	return key
}

// listBins divides the sampled keys into spans of about equal load.
func (d distribution) listBins(count int) []keyspace.Span {
	var bins []keyspace.Span
	start := d.keys[0]
	for index := 1; index < count; index++ {
		if end := d.findQuantile(d.getTotal() * float64(index) / float64(count)); bytes.Compare(start, end) < 0 {
			bins, start = append(bins, keyspace.Span{Start: start, End: end}), end
		}
	}
	return append(bins, keyspace.Span{Start: start, End: keyspace.NextKey(d.keys[len(d.keys)-1])})
}

// isDrifting reports whether load has left the keys that had it earlier. Load that rises elsewhere
// is no drift: a sale may start beside steady traffic.
func isDrifting(earlier, latest distribution) bool {
	scale := max(1, earlier.getTotal()/latest.getTotal())
	var lost float64
	for _, bin := range earlier.listBins(validationBinCount) {
		lost += max(0, earlier.getLoad(bin)-scale*latest.getLoad(bin))
	}
	noise := 2/math.Sqrt(max(1, latest.sampleCount)) + 2/float64(len(latest.keys))
	return lost > (maxDrift+noise)*earlier.getTotal()
}

// findVacatedKey returns a key in the part of d that has the least load in other, relative to d.
func (d distribution) findVacatedKey(other distribution) (key []byte) {
	maxLoss := math.Inf(-1)
	for _, bin := range d.listBins(2 * validationBinCount) {
		if loss := d.getLoad(bin) - other.getLoad(bin); loss > maxLoss {
			maxLoss, key = loss, d.findQuantile(d.cumulative[d.findIndex(bin.Start)]+d.getLoad(bin)/2)
		}
	}
	return key
}

// encloseDrift returns a span that a hot spot, which has moved from earlier to latest, will stay in
// for long: the keys that share the prefix of its path, less driftMarginBytes.
func encloseDrift(earlier, latest distribution) keyspace.Span {
	from, to := earlier.findVacatedKey(latest), latest.findVacatedKey(earlier)
	return keyspace.PrefixSpan(from[:max(0, keyspace.MeasureCommonPrefix(from, to)-driftMarginBytes)])
}

// placeMovingPart returns how much of d's load stays below the part that moves, which has load. It
// prefers the part where growth is highest, then the one that spans the fewest keys, so that cold
// bytes stay, then the most central one, so that both flanks stay. growth may be nil.
func (d distribution) placeMovingPart(load float64, growth func(keyspace.Span) float64) float64 {
	slack := d.getTotal() - load
	if slack <= 0 {
		return 0
	}
	ruler := newKeyRuler(d.keys)
	var distances, growths [placementCount]float64
	for index := range placementCount {
		offset := slack * float64(index) / (placementCount - 1)
		span := keyspace.Span{Start: d.findQuantile(offset), End: d.findQuantile(offset + load)}
		distances[index] = ruler.measureDistance(span.Start, span.End)
		if growth != nil {
			growths[index] = max(0, growth(span))
		}
	}
	minGrowth := 0.7 * slices.Max(growths[:])
	for index := range distances {
		if growths[index] < minGrowth {
			distances[index] = math.Inf(1)
		}
	}
	maxDistance := 1.15 * slices.Min(distances[:])
	best, center := -placementCount, placementCount/2
	for index, distance := range distances {
		if distance <= maxDistance && max(index-center, center-index) < max(best-center, center-best) {
			best = index
		}
	}
	return slack * float64(best) / (placementCount - 1)
}

// keyRuler measures the distance between keys as mixed-radix numbers whose digits are the byte
// values that the sample has at each position. For decimal or hexadecimal keys, that is proportional
// to the number of keys in between.
type keyRuler struct {
	prefixSize int
	ranks      [distanceDepth][256]uint8
	radixes    [distanceDepth]float64
}

func newKeyRuler(sortedKeys [][]byte) *keyRuler {
	ruler := &keyRuler{prefixSize: keyspace.MeasureCommonPrefix(sortedKeys[0], sortedKeys[len(sortedKeys)-1])}
	var isUsed [distanceDepth][256]bool
	for _, key := range sortedKeys {
		for depth := range distanceDepth {
			isUsed[depth][ruler.getByte(key, depth)] = true
		}
	}
	for depth := range isUsed {
		for value := range isUsed[depth] {
			ruler.ranks[depth][value] = uint8(ruler.radixes[depth])
			if isUsed[depth][value] {
				ruler.radixes[depth]++
			}
		}
	}
	return ruler
}

func (r *keyRuler) getByte(key []byte, depth int) byte {
	if r.prefixSize+depth < len(key) {
		return key[r.prefixSize+depth]
	}
	return 0
}

// measureDistance returns the distance between two sampled keys.
func (r *keyRuler) measureDistance(low, high []byte) float64 {
	distance, scale := 0.0, 1.0
	for depth, radix := range r.radixes {
		scale /= radix
		distance += scale * (float64(r.ranks[depth][r.getByte(high, depth)]) - float64(r.ranks[depth][r.getByte(low, depth)]))
	}
	return max(0, distance)
}

// flatten returns d with its load spread evenly over the distance between its extreme keys, which
// is what NaivePolicy.MidpointCuts assumes.
func (d distribution) flatten() distribution {
	ruler := newKeyRuler(d.keys)
	width := ruler.measureDistance(d.keys[0], d.keys[len(d.keys)-1])
	if width == 0 {
		return d
	}
	flat := distribution{keys: d.keys, sampleCount: d.sampleCount}
	for _, key := range d.keys {
		flat.cumulative = append(flat.cumulative, d.getTotal()*ruler.measureDistance(d.keys[0], key)/width)
	}
	flat.cumulative = append(flat.cumulative, d.getTotal())
	return flat
}
