package scheduler

import (
	"bytes"
	"math"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// crossingFactor is the load that a transaction adds when a cut divides it, relative to its own. It then needs an
// intent, a commit record and their removal.
const crossingFactor = 2

// transactionSpans holds the load of a route's sampled transactions by their lowest and by their highest keys.
type transactionSpans struct{ lows, highs distribution }

// listTransactionSpans returns the transactions of route in episode.
func listTransactionSpans(route routeLoad, episode windowSeries) transactionSpans {
	var lows, highs []point
	var totalCost float64
	for index := range episode {
		part := episode[index].findPart(route.routeEvidence)
		cost := part.load * episode[index].duration.Seconds()
		totalCost += cost
		// A point's load is the mean of its two halves.
		load := 2 * cost / float64(max(1, len(part.detail.GetKeySuffixes())))
		for _, suffixes := range part.detail.GetTransactionSuffixes() {
			lows = append(lows, point{key: slices.Concat(part.detail.KeyPrefix, suffixes.GetStart()), later: load})
			highs = append(highs, point{key: slices.Concat(part.detail.KeyPrefix, suffixes.GetEnd()), later: load})
		}
	}
	compareKeys := func(a, b point) int { return bytes.Compare(a.key, b.key) }
	slices.SortStableFunc(lows, compareKeys)
	slices.SortStableFunc(highs, compareKeys)
	scale := route.load / totalCost
	return transactionSpans{lows: newDistribution(lows, scale), highs: newDistribution(highs, scale)}
}

// getCrossingLoad returns the load of the transactions that have keys on both sides of cut.
func (t transactionSpans) getCrossingLoad(cut []byte) float64 {
	startedCount := t.lows.findIndex(cut)
	endedCount := t.highs.findIndex(cut)
	if startedCount == endedCount { // The two sums would differ by their rounding.
		return 0
	}
	return t.lows.getLoadBefore(startedCount) - t.highs.getLoadBefore(endedCount)
}

// selectCut returns a cut with about position of the divisible load below it, and the load by which it has
// shifted so that fewer transactions cross it. A shift up to freeShift unbalances nothing. Beyond that it is at
// most a quarter of pieceLoad, so transactions never prevent a cut.
func (s *shape) selectCut(position, freeShift, pieceLoad float64) (cut []byte, shift float64) {
	cut = s.divisible.findCut(position)
	evenCrossingLoad := s.transactions.getCrossingLoad(cut)
	lowestCost := crossingFactor * evenCrossingLoad
	highs := s.transactions.highs
	for _, low := range s.transactions.lows.keys {
		index := highs.findIndex(low)
		if index == 0 {
			continue
		}
		candidate := keyspace.Separate(highs.keys[index-1], low)
		candidateShift := s.divisible.getLoadBefore(s.divisible.findIndex(candidate)) - position
		imbalance := max(0, math.Abs(candidateShift)-freeShift)
		crossingLoad := s.transactions.getCrossingLoad(candidate)
		// Where transactions cross every cut, a shift would unbalance the pieces for little.
		if imbalance > pieceLoad/4 || crossingLoad > evenCrossingLoad/2 {
			continue
		}
		cost := crossingFactor*crossingLoad + imbalance
		isNearer := cost == lowestCost && math.Abs(candidateShift) < math.Abs(shift)
		if cost < lowestCost || isNearer {
			cut = candidate
			shift = candidateShift
			lowestCost = cost
		}
	}
	return cut, shift
}
