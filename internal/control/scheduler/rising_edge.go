package scheduler

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// unseenLoadFactor is the ratio of a sale's demand to what its source may see of it on the rising edge. A saturated
// leader reads only a part of the requests, and the capacity for cold keys is not known yet either.
const unseenLoadFactor = 10

// maxWeightIncrease bounds the factor by which the other keys get more pieces beside hot ones. They may be few samples.
const maxWeightIncrease = 4

// GetFloodSampleFactor returns how many times their usual samples the leaders of groupCount groups need in a flood, or
// 0 if those suffice. With the usual ones, the largest of 70 pieces has twice the mean load.
func GetFloodSampleFactor(groupCount int) int {
	const groupsPerFactor, maxFactor = 32, 4
	if groupCount < 2*groupsPerFactor {
		return 0
	}
	return min(groupCount/groupsPerFactor, maxFactor)
}

// isOnRisingEdge reports whether a step has just saturated the source, so that its size is unknown.
func (p *reliefPlanner) isOnRisingEdge() bool {
	f := &p.source.forecast
	isYoung := f.episode.getDuration() < p.TrendLength/2 && f.trendLength < p.TrendLength
	// Below the high watermark, a stall or a cold cache is the likelier cause of a backlog.
	isHigh := f.level >= p.HighWatermark*p.source.capacity*(1-p.source.lagBehindMedian)
	// A leader that reads too slowly may serve all that it sees, so a backlog is not required.
	isSaturated := f.level > p.capacity && !p.isSlowed()
	return isYoung && f.isRising && isHigh && isSaturated && !p.source.exceedsPlan && p.overloadedCount == 1
}

// assignWideQuotas returns the quotas for movable, the divisible load of plans, and for what the source may not see of
// it, or nil. A second cut would move keys that are still being imported, which costs far more than unused routes. The
// guess exceeds usualCount only within the best three quarters of the targets, and leaves a third of the route budget.
func (p *reliefPlanner) assignWideQuotas(plans []*cutPlan, movable float64, usualCount, limit int) []quota {
	if !p.isOnRisingEdge() || movable < max(p.source.forecast.level/p.RiseContrast, p.source.getKeySets().getLoad()) {
		return nil
	}
	budgetSize := int(p.RouteBurst) + len(p.viewGroups)
	spareCount := p.countAvailableRoutes() - budgetSize/3
	allowance := max(spareCount/2, min(spareCount, int(p.RouteBurst)))
	for _, plan := range plans { // The source keeps no heat, which saves two cuts.
		allowance -= plan.countRoutes() - tightCutCount/2
	}
	limit = max(min(limit, allowance, len(p.targets)*3/4), usualCount)
	isExcluded := func(plan *cutPlan) bool {
		return !plan.isTight || p.getCooldown(plan.ID) > 0 || p.followsRelievedNeighbor(plan.Span)
	}
	if limit <= 0 || slices.ContainsFunc(plans, isExcluded) {
		return nil
	}
	quotas := p.assignQuotas(movable, (unseenLoadFactor-1)*movable, limit)
	if sumQuotas(quotas) < (1-p.getTolerance())*movable {
		return nil
	}
	return quotas
}

// followsRelievedNeighbor reports whether a route next to span has had a relief for a comparable load, within
// reliefDrainTime and before the source's step. The load then moves along the keys, as a read in key order does, and
// would cause a guess on each group.
func (p *reliefPlanner) followsRelievedNeighbor(span keyspace.Span) bool {
	isBefore := func(left, right keyspace.Span) bool { return len(left.End) > 0 && bytes.Equal(left.End, right.Start) }
	for _, recent := range p.recentReliefs {
		neighbor := recent.relieved
		age := p.now.Monotonic - recent.at
		// One step on both routes has begun before that relief.
		isEarlier := age > p.source.forecast.episode.getDuration() && age < reliefDrainTime
		if isEarlier && neighbor.load*p.RiseContrast > p.source.forecast.level &&
			(isBefore(neighbor.Span, span) || isBefore(span, neighbor.Span)) {
			return true
		}
	}
	return false
}

func sumQuotas(quotas []quota) (sum float64) {
	for _, next := range quotas {
		sum += next.load
	}
	return sum
}

// spreadWidely divides all the divisible load of plans among quotas. The source keeps no share, because it redirects
// the backlog and exports the keys. A key counts for at most one quota, so that hot reads leave the others to writes.
func (p *reliefPlanner) spreadWidely(plans []*cutPlan, quotas []quota, movable float64) {
	minKeyLoad := movable / float64(len(quotas)) / maxWeightIncrease
	totalWeight := movable
	for range maxWeightIncrease {
		maxKeyLoad := max(totalWeight/float64(len(quotas)), minKeyLoad)
		totalWeight = 0
		for _, plan := range plans {
			plan.weights = plan.divisible.limitKeyLoads(maxKeyLoad)
			totalWeight += plan.weights.getTotal()
		}
	}
	scale := totalWeight / sumQuotas(quotas)
	for index := range quotas {
		quotas[index].load *= scale
	}
	for _, plan := range plans {
		plan.isWide = true
		quotas = p.spread(plan, quotas, 1)
	}
}

// recordUnseenLoads adds the load that the source may not have seen to the plan of pieces, so that its arrival causes
// no second cut during their import. A piece that takes a group beyond the target utilization still does.
func (p *reliefPlanner) recordUnseenLoads(pieces []Piece) {
	maxLoad := p.TargetUtilization * p.source.peakCapacity / minExceededPlanRatio
	for _, piece := range pieces {
		planned := p.recentReliefs[string(piece.Start)]
		planned.load = max(piece.Load, min(unseenLoadFactor*piece.Load, maxLoad))
		planned.isWide = true
		p.recentReliefs[string(piece.Start)] = planned
	}
}

// limitKeyLoads returns d with at most maxLoad on each key.
func (d distribution) limitKeyLoads(maxLoad float64) (limited distribution) {
	for first := 0; first < len(d.keys); {
		end := d.findIndex(keyspace.NextKey(d.keys[first]))
		load := min(d.getLoadBefore(end)-d.getLoadBefore(first), maxLoad)
		limited.cumulative = append(limited.cumulative, limited.getTotal()+load)
		limited.keys = append(limited.keys, d.keys[first])
		first = end
	}
	return limited
}

// widenEnds extends the outer ones of pieces, which have the sampled keys of d, to the common prefix of their keys. The
// load beyond the outermost samples would be about as much as one of many pieces has.
func (d distribution) widenEnds(pieces []keyspace.Route, route keyspace.Span) {
	share := 1 / float64(len(pieces))
	enclose := func(low, high []byte) keyspace.Span {
		return keyspace.PrefixSpan(low[:keyspace.MeasureCommonPrefix(low, high)]).Intersect(route)
	}
	first := &pieces[0]
	if wider := enclose(d.keys[0], d.findQuantile(share*d.getTotal())); wider.Contains(first.Start) {
		first.Start = wider.Start
	}
	last := &pieces[len(pieces)-1]
	wider := enclose(d.findQuantile((1-share)*d.getTotal()), d.keys[len(d.keys)-1])
	if len(last.End) > 0 && wider.Contains(last.End) {
		last.End = wider.End
	}
}
