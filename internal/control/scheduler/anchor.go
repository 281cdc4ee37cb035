package scheduler

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// anchor is a key that most key sets share, such as a stock. Once they are divided, its group commits them all.
type anchor struct {
	key []byte
	// load is that of its sets. The samples of a route show only the key's own steps of that.
	load float64
}

// findAnchor returns the anchor in route that a cut for a flood of other operations should place by itself, if any.
// As part of a piece it would overload that piece's group, and its commits would wait behind the flood.
func (p *reliefPlanner) findAnchor(route routeLoad) (found anchor, isFound bool) {
	sets := p.source.getKeySets()
	var highestRate, dividedLoad float64
	for _, set := range sets {
		if rate := slices.Max(set.rates); rate > highestRate && !set.IsReadOnly {
			highestRate = rate
			found.key = set.Keys[slices.Index(set.rates, rate)]
		}
	}
	if highestRate <= maxLockRate || !route.Contains(found.key) || p.policy == moveNeighbors {
		return found, false
	}
	for _, set := range sets {
		if !set.hasKeyIn(keyspace.KeySpan(found.key)) {
			continue
		}
		found.load += set.load
		if p.policy == permitDivision || p.isDivided(set) {
			dividedLoad += set.load
		}
	}
	isMaterial := found.load >= max(p.MinUtilization*p.capacity, sets.getLoad()/2)
	isFlood := route.load > max(2*found.load, p.HighWatermark*p.source.capacity)
	return found, isMaterial && dividedLoad > found.load/2 && isFlood
}

// isolateAnchor makes found an indivisible span of measured, with its whole load.
func (p *reliefPlanner) isolateAnchor(measured *shape, found anchor) {
	span := keyspace.KeySpan(found.key)
	if !slices.ContainsFunc(measured.indivisible, span.Overlaps) {
		measured.indivisible = append(measured.indivisible, span)
	}
	missingLoad := max(0, found.load-measured.all.getLoad(span))
	measured.all = measured.all.addLoad(found.key, missingLoad)
	if !bytes.Equal(p.countedAnchor, found.key) { // A round may plan several cuts of the route.
		p.countedAnchor = found.key
		p.source.load += missingLoad
	}
}
