package scheduler

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// minPartSetCount is the sampled key sets for each part of a partition. Fewer would not show its keys.
	minPartSetCount = 8
	// minRunLength is the least number of adjacent sampled keys that get a piece. Fewer are outliers.
	minRunLength = 3
	// crossingFactor is the load that a transaction adds when a cut divides it, relative to its own.
	crossingFactor = 2
	// sharedKeyWeight is the number of misplaced keys that a set counts as if it is apart from a key that it shares.
	sharedKeyWeight = 4
)

// rankedKey is a key of the key set with index rank, in the order of the sets' lowest keys.
type rankedKey struct {
	key  []byte
	rank int
}

// keyRun is adjacent sampled keys that belong to one part of a partition.
type keyRun struct {
	first []byte
	last  []byte
	part  int
	count int
}

// partitionKeySets spreads the source's key sets so that each stays whole, and reports whether it has. In the order of
// their lowest keys, consecutive sets go to one group, each with all its keys. So if the keys of a section are in
// several ranges, such as seat/SECTION/ and stock/SECTION, each range is cut at the same sections. extra is the load
// that is expected beyond the current one.
func (p *reliefPlanner) partitionKeySets(extra, minGain float64) bool {
	sets := slices.DeleteFunc(slices.Clone(p.source.getKeySets()), func(set keySet) bool {
		return p.isDivided(set) || p.findGroup(set.Keys[0]) != p.source.id
	})
	allowance := p.countAllowedRoutes(p.countRequiredTargets())
	limit := min(len(sets)/minPartSetCount-1, allowance)
	if limit < 1 || p.findLimit(p.source) != "" {
		return false
	}
	slices.SortStableFunc(sets, func(a, b keySet) int {
		return bytes.Compare(slices.MinFunc(a.Keys, bytes.Compare), slices.MinFunc(b.Keys, bytes.Compare))
	})
	if p.bringsCongestion(keyspace.KeySpan(sets[0].Keys[0])) {
		for index := range p.targets {
			p.targets[index].hasSimilarLoad = true
		}
	}
	keys := rankKeys(sets)
	largest := slices.MaxFunc(sets, func(a, b keySet) int { return len(a.Keys) - len(b.Keys) })
	for ; limit > 0; limit /= 2 {
		quotas := p.assignQuotas(min(sets.getLoad(), p.source.load), extra, limit)
		if len(quotas) == 0 {
			return false
		}
		runs := listRuns(keys, selectBoundaries(sets, keys, quotas))
		// Each key of a set can be in another range. Further runs are random keys, which fit the sample by chance.
		if len(runs) > (len(quotas)+1)*len(largest.Keys) {
			return false
		}
		plans, isPossible := p.planPartition(layOutRuns(runs, quotas))
		if !isPossible {
			return false
		}
		if pieces := listPieces(plans); len(pieces)-len(plans) <= allowance && len(pieces) <= maxTargetCount {
			return p.commitPartition(plans, pieces, minGain)
		}
		limit = len(quotas)
	}
	return false
}

// commitPartition commits plans, which have pieces, unless they divide key sets or gain less than minGain.
func (p *reliefPlanner) commitPartition(plans []*cutPlan, pieces []Piece, minGain float64) bool {
	price := p.priceChange(p.source.getKeySets(), pieces)
	if !p.acceptsPrice(pieces) || p.measureGain(pieces, price) < minGain {
		return false
	}
	for _, piece := range pieces {
		p.source.load -= piece.Load
		p.stateByID[piece.Group].load += piece.Load
	}
	for _, plan := range plans {
		p.finishCut(plan)
	}
	return true
}

// rankKeys returns the keys of sets in order.
func rankKeys(sets keySets) (keys []rankedKey) {
	for rank, set := range sets {
		for _, key := range set.Keys {
			keys = append(keys, rankedKey{key: key, rank: rank})
		}
	}
	slices.SortFunc(keys, func(a, b rankedKey) int { return cmp.Or(bytes.Compare(a.key, b.key), a.rank-b.rank) })
	return keys
}

// countEqualKeys returns the number of keys that equal the first.
func countEqualKeys(keys []rankedKey) int {
	count := 1
	for count < len(keys) && bytes.Equal(keys[count].key, keys[0].key) {
		count++
	}
	return count
}

// countMisplacedKeys returns, for each rank, about how many of keys would be apart from their sets if a part began
// there.
func countMisplacedKeys(keys []rankedKey, setCount int) []float64 {
	counts := make([]float64, setCount+2) // Differences at first.
	addBetween := func(a, b rankedKey, count float64) {
		counts[min(a.rank, b.rank)+1] += count
		counts[max(a.rank, b.rank)+1] -= count
	}
	for index := 0; index < len(keys); {
		equalCount := countEqualKeys(keys[index:])
		// A shared key stays with most of its sets, and the others contend for its lock. A key among those of another
		// part has two such neighbors.
		for offset := range equalCount / 2 {
			addBetween(keys[index+offset], keys[index+equalCount-1-offset], sharedKeyWeight)
		}
		if index > 0 {
			addBetween(keys[index-1], keys[index], 0.5)
		}
		index += equalCount
	}
	for rank := 1; rank < len(counts); rank++ {
		counts[rank] += counts[rank-1]
	}
	return counts[:setCount+1]
}

// selectBoundaries returns the rank at which the part of each of quotas begins. The source keeps the first sets.
func selectBoundaries(sets keySets, keys []rankedKey, quotas []quota) (boundaries []int) {
	misplacedCounts := countMisplacedKeys(keys, len(sets))
	totalLoad := sets.getLoad()
	position := totalLoad
	for _, next := range quotas {
		position -= next.load
	}
	previous := 0
	for _, next := range quotas {
		best := previous
		lowestCost := math.Inf(1)
		loadBefore := 0.0
		for rank, misplacedCount := range misplacedCounts {
			cost := math.Abs(loadBefore-position) + crossingFactor*misplacedCount*totalLoad/float64(len(sets))
			if rank >= previous && cost < lowestCost {
				best = rank
				lowestCost = cost
			}
			if rank < len(sets) {
				loadBefore += sets[rank].load
			}
		}
		boundaries = append(boundaries, best)
		previous = best
		position += next.load
	}
	return boundaries
}

// listRuns divides keys by the parts that begin at boundaries. Part 0 precedes the first.
func listRuns(keys []rankedKey, boundaries []int) (runs []keyRun) {
	appendRun := func(runs []keyRun, next keyRun) []keyRun {
		if last := len(runs) - 1; last >= 0 && runs[last].part == next.part {
			runs[last].last = next.last
			runs[last].count += next.count
			return runs
		}
		return append(runs, next)
	}
	var unfiltered []keyRun
	for len(keys) > 0 {
		count := countEqualKeys(keys)
		part, _ := slices.BinarySearch(boundaries, keys[count/2].rank+1)
		unfiltered = appendRun(unfiltered, keyRun{first: keys[0].key, last: keys[0].key, part: part, count: count})
		keys = keys[count:]
	}
	for _, run := range unfiltered {
		if run.count >= minRunLength {
			runs = appendRun(runs, run)
		}
	}
	return runs
}

// layOutRuns returns the spans that move, with their groups. Runs with ascending parts are one range of the
// application's keys. No piece leaves that range's prefix, so other keys stay.
func layOutRuns(runs []keyRun, quotas []quota) (moved []keyspace.Route) {
	for first, end := 0, 0; first < len(runs); first = end {
		end++
		for end < len(runs) && runs[end].part > runs[end-1].part {
			end++
		}
		low := runs[first].first
		enclosure := keyspace.PrefixSpan(low[:keyspace.MeasureCommonPrefix(low, runs[end-1].last)])
		for index := first; index < end; index++ {
			var span keyspace.Span
			if index > 0 {
				span.Start = keyspace.Separate(runs[index-1].last, runs[index].first)
			}
			if index+1 < len(runs) {
				span.End = keyspace.Separate(runs[index].last, runs[index+1].first)
			}
			if part := runs[index].part; part > 0 {
				moved = append(moved, keyspace.Route{Span: span.Intersect(enclosure), Group: quotas[part-1].id})
			}
		}
	}
	return moved
}

// planPartition returns a plan for each of the source's routes with load that moved overlaps. isPossible is false if
// one of them cannot change now.
func (p *reliefPlanner) planPartition(moved []keyspace.Route) (plans []*cutPlan, isPossible bool) {
	layout := keyspace.NewTable(moved...)
	for _, route := range p.source.listRouteLoads() {
		plan := p.newCutPlan(route)
		isChanged := false
		for piece := range layout.Overlapping(route.Span) {
			plan.layout = plan.layout.Replace(keyspace.Route{Span: piece.Intersect(route.Span), Group: piece.Group})
			isChanged = true
			if slices.Contains(p.listOldHolders([]routeLoad{route}), piece.Group) {
				return nil, false
			}
		}
		if !isChanged {
			continue
		}
		isWholeMove := plan.layout.Len() == 1
		if p.findReliefSkipReason(route) != "" || (isWholeMove && !p.canMoveWhole(route)) {
			return nil, false
		}
		plan.all = measureDistribution(route, p.source.forecast.episode)
		plans = append(plans, plan)
	}
	return plans, len(plans) > 0
}

// measureDistribution returns how the load of route lies on its keys in windows. Without sampled keys it is all on the
// route's first key.
func measureDistribution(route routeLoad, windows windowSeries) distribution {
	points := listPoints(route.routeEvidence, nil, windows.getSince(route.firstSequence))
	if sumLoads(points) == 0 {
		return distribution{keys: [][]byte{route.Start}, cumulative: []float64{route.load}}
	}
	return newDistribution(points, route.load/sumLoads(points))
}
