package scheduler

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// overheadMargin multiplies the overhead of a division, which also costs the clients time and adds latency.
	overheadMargin = 1.5
	// minGainShare is the least part of the moved load by which a division must lower the highest load.
	minGainShare = 0.25
	// minFloodRatio is the ratio of a load to that of its key sets from which the other operations are material.
	minFloodRatio = 1.25
	// minGapSampleCount is the number of key sets that a span with load would have to hold if that load were theirs.
	minGapSampleCount = 8
)

// divisionPolicy is how a relief treats the source's key sets.
type divisionPolicy uint8

const (
	// avoidDivision makes only changes that divide a negligible load.
	avoidDivision divisionPolicy = iota
	// moveNeighbors does so too, and cuts only the spans that no key set uses.
	moveNeighbors
	// permitDivision also makes a change that gains more than its price.
	permitDivision
)

// relieveWithKeySets is relieve, followed by the alternatives for routes whose change would divide key sets. Those are,
// in order: a partition that keeps each set whole, a cut of their neighbors, and a division that pays. That goes
// before the neighbors if other operations overload the keys of the sets.
func (p *reliefPlanner) relieveWithKeySets(routes []routeLoad, isRising bool) {
	p.relieve(slices.Clone(routes), isRising)
	routes = slices.DeleteFunc(routes, func(route routeLoad) bool {
		return p.outcomes[route.ID] != SkipDividesTransactions
	})
	var extra float64
	for _, route := range routes {
		extra += route.extra
	}
	changeCount := len(p.changes)
	isRelieved := p.hasChange && p.source.load+extra < p.HighWatermark*p.capacity
	if len(routes) == 0 || isRelieved {
		return
	}
	// A margin is not worth a division.
	mayDivide := p.source.load >= p.source.capacity || p.isCongested(p.source)
	dividesFirst := mayDivide && p.hasFloodAmongKeySets(routes)
	minGain := p.getTolerance() * p.capacity
	if dividesFirst { // A partition that only takes the flood elsewhere would delay its division.
		minGain = max(minGain, minGainShare*p.source.load)
	}
	if p.partitionKeySets(extra, minGain) {
		return
	}
	if dividesFirst {
		p.relieveByDivision(routes, isRising)
	}
	if len(p.changes) == changeCount {
		p.policy = moveNeighbors
		p.cutRoutes(slices.DeleteFunc(slices.Clone(routes), p.isMinor))
	}
	if len(p.changes) == changeCount && mayDivide && !dividesFirst {
		p.relieveByDivision(routes, isRising)
	}
	p.policy = avoidDivision
	for _, route := range routes {
		if p.outcomes[route.ID] != "" {
			p.outcomes[route.ID] = SkipDividesTransactions
		}
	}
}

func (p *reliefPlanner) relieveByDivision(routes []routeLoad, isRising bool) {
	p.policy = permitDivision
	// The overhead is a demand that needs targets too.
	dividedShare := min(1, p.source.getKeySets().getLoad()/p.source.forecast.level)
	divided := slices.Clone(routes)
	for index := range divided {
		divided[index].extra += crossingFactor * dividedShare * divided[index].load
	}
	p.relieve(divided, isRising)
}

// hasFloodAmongKeySets reports whether routes would overload the source without their neighbors too, partly by other
// operations than the key sets. A cut of the neighbors would then only delay the division.
func (p *reliefPlanner) hasFloodAmongKeySets(routes []routeLoad) bool {
	var remainingLoad float64
	for _, route := range routes {
		sampled := measureDistribution(route, p.source.forecast.episode)
		remainingLoad += route.load
		for _, neighbor := range p.findNeighbors(route.Span, sampled) {
			remainingLoad -= sampled.getLoad(neighbor)
		}
	}
	return remainingLoad > max(p.HighWatermark*p.capacity, minFloodRatio*p.source.getKeySets().getLoad())
}

// acceptsPrice reports whether the policy permits what pieces do to the source's key sets. The loads of the groups
// must not include the pieces' moves yet.
func (p *reliefPlanner) acceptsPrice(pieces []Piece) bool {
	sets := p.source.getKeySets()
	price := p.priceChange(sets, pieces)
	movedLoad := sumMovedLoad(pieces, p.source.id)
	if movedLoad > 0 && !sets.wouldReveal(movedLoad) {
		return false
	}
	if p.isNegligible(price, sets, movedLoad) {
		return true
	}
	// Blocked transactions are the sale's checkouts, so each is worth many other operations.
	isBlocking := price.blockedLoad > p.MinUtilization*max(sets.getLoad(), p.source.load-p.capacity)
	return p.policy == permitDivision && !isBlocking && p.measureGain(pieces, price) >= minGainShare*movedLoad
}

// measureGain returns the load by which pieces, with their price, lower that of the fullest group that they affect.
func (p *reliefPlanner) measureGain(pieces []Piece, price divisionPrice) float64 {
	highestLoad := p.source.load - sumMovedLoad(pieces, p.source.id) + overheadMargin*price.overhead[p.source.id]
	for _, next := range p.targets {
		addedLoad := overheadMargin * price.overhead[next.id]
		for _, piece := range pieces {
			if piece.Group == next.id {
				addedLoad += piece.Load
			}
		}
		if addedLoad > 0 {
			highestLoad = max(highestLoad, p.getOccupancy(next)*p.capacity+addedLoad/next.speed)
		}
	}
	return p.source.load - highestLoad
}

func sumMovedLoad(pieces []Piece, source keyspace.GroupID) (sum float64) {
	for _, piece := range pieces {
		if piece.Group != source {
			sum += piece.Load
		}
	}
	return sum
}

// findNeighbors returns the parts of span that have material load in sampled, but no key of the source's key sets.
func (p *reliefPlanner) findNeighbors(span keyspace.Span, sampled distribution) (neighbors keyspace.Intervals) {
	sets := p.source.getKeySets()
	minLoad := max(p.MinUtilization*p.capacity, minGapSampleCount*sets.getLoad()/float64(len(sets)))
	// Sets on random keys leave gaps in every sample. Among other load on the same keys, those are material.
	if count, load := sets.measureRandomKeys(span); load > p.MinUtilization*sets.getLoad() {
		minLoad = max(minLoad, minGapSampleCount*sampled.getLoad(span)/float64(count))
	}
	keys := sets.listKeys(span)
	for index := range len(keys) + 1 {
		gap := span
		if index > 0 {
			gap.Start = keyspace.NextKey(keys[index-1])
		}
		if index < len(keys) {
			gap.End = keys[index]
		}
		load := sampled.getLoad(gap)
		// An empty end would be unbounded.
		if load < minLoad || (index < len(keys) && len(gap.End) == 0) {
			continue
		}
		// The load at both ends of the gap may be that of key sets that were not sampled.
		loadBefore := sampled.getLoadBefore(sampled.findIndex(gap.Start))
		margin := min(p.MinUtilization*load+minLoad/minGapSampleCount, load/2)
		low := sampled.findQuantile(loadBefore + margin)
		high := sampled.findQuantile(loadBefore + load - margin)
		neighbor := keyspace.PrefixSpan(low[:keyspace.MeasureCommonPrefix(low, high)]).Intersect(span)
		if index > 0 && bytes.Compare(keys[index-1], low) < 0 {
			neighbor = neighbor.Intersect(keyspace.Span{Start: keyspace.Separate(keys[index-1], low)})
		}
		if index < len(keys) && bytes.Compare(high, keys[index]) < 0 {
			neighbor = neighbor.Intersect(keyspace.Span{End: keyspace.Separate(high, keys[index])})
		}
		if !neighbor.IsEmpty() {
			neighbors = neighbors.Add(neighbor)
		}
	}
	return neighbors
}
