package scheduler

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/keyspace"
)

const (
	validationBinCount = 8
	// maxDrift is the share of the earlier load that the latest window may lack where it was.
	maxDrift = 0.15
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

// restrict returns the part of d in span.
func (d distribution) restrict(span keyspace.Span) distribution {
	part := distribution{cumulative: []float64{0}, sampleCount: d.sampleCount}
	for index, key := range d.keys {
		if span.Contains(key) {
			part.keys = append(part.keys, key)
			part.cumulative = append(part.cumulative, part.getTotal()+d.cumulative[index+1]-d.cumulative[index])
		}
	}
	return part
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

// findSteadySpan returns the heaviest span in which oldest and latest have about the same load.
func findSteadySpan(oldest, latest distribution) (steady keyspace.Span, load float64) {
	var current keyspace.Span
	var currentLoad float64
	for _, bin := range oldest.listBins(2 * validationBinCount) {
		ratio := latest.getLoad(bin) / oldest.getLoad(bin)
		if ratio < 0.5 || ratio > 2 {
			currentLoad = 0
			continue
		}
		if currentLoad == 0 {
			current.Start = bin.Start
		}
		current.End, currentLoad = bin.End, currentLoad+oldest.getLoad(bin)
		if currentLoad > load {
			steady, load = current, currentLoad
		}
	}
	return steady, load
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
	ruler := &keyRuler{}
	first, last := sortedKeys[0], sortedKeys[len(sortedKeys)-1]
	for ruler.prefixSize < min(len(first), len(last)) && first[ruler.prefixSize] == last[ruler.prefixSize] {
		ruler.prefixSize++
	}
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
