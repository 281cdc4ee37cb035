package scheduler

import (
	"cmp"
	"slices"
)

// demand is the load that a relief is sized for, in cost units per second.
type demand struct {
	// capacity is the load that a group is expected to serve of these operations. With a backlog it is the
	// throughput, if that is below the estimate.
	capacity float64
	// optimism is the factor by which the throughput has shown the estimates to be too low, or 1. A cold
	// source is slow at first, so the limits on targets do not rely on a low throughput.
	optimism float64
	// extra is the load that is expected beyond the current one.
	extra float64
	// imminentExtra is the part of extra that is a backlog, or is expected within ReactionHorizon.
	imminentExtra float64
	// overloadedCount is the number of groups that share the spare capacity and the routes, including the source.
	overloadedCount int
}

// countOverloadedPeers returns the number of overloaded groups whose load is comparable to that of source, and at least
// 1. Among hundreds of groups, some are always too slow for their background.
func (r *round) countOverloadedPeers(source *groupState) (count int) {
	for _, level := range r.overloadedLevels {
		if level*r.RiseContrast > source.forecast.level {
			count++
		}
	}
	return max(count, 1)
}

// sizeDemand returns the demand of source, which needs relief.
func (r *round) sizeDemand(source *groupState) demand {
	f := &source.forecast
	sized := demand{capacity: source.capacity, optimism: 1, imminentExtra: r.projectGrowth(f)}
	sized.overloadedCount = r.countOverloadedPeers(source)
	sized.extra = f.slope * r.SizingHorizon.Seconds()
	if source.exceedsPlan { // The arrival of its piece resembles a steep trend.
		sized.extra = sized.imminentExtra
	}
	if f.backlog >= r.MaxExcess.Seconds()/2 {
		// A stall within the evidence must not make the demand infinite.
		sized.capacity = min(source.capacity, max(f.throughput, f.level/(2*r.BacklogMargin)))
		sized.optimism = max(1, f.throughput/source.capacity)
		// Many overloaded groups share the margin, because capacity and routes are scarce then.
		margin := f.level * (r.BacklogMargin - 1) / float64(sized.overloadedCount)
		sized.extra += margin
		sized.imminentExtra += margin
	}
	return sized
}

// routeLoad is a route's part of its group's forecast.
type routeLoad struct {
	*routeEvidence
	load, baseline float64
	// extra is the route's part of demand.extra.
	extra float64
}

func (r routeLoad) getRise() float64 { return max(0, r.load-r.baseline) }

// listRouteLoads returns the routes that have load, heaviest first.
func (g *groupEvidence) listRouteLoads() []routeLoad {
	current := g.forecast.current
	earlier := g.forecast.earlier
	loads := make([]routeLoad, 0, len(current.getLatest().parts))
	isListed := func(route *routeEvidence) bool {
		return route.listIndex < len(loads) && loads[route.listIndex].routeEvidence == route
	}
	for _, window := range current {
		for _, part := range window.parts {
			if !isListed(part.route) {
				part.route.listIndex = len(loads)
				loads = append(loads, routeLoad{routeEvidence: part.route})
			}
			loads[part.route.listIndex].load += part.load * window.duration.Seconds()
		}
	}
	earlierSeconds := earlier.getDuration().Seconds()
	for _, window := range earlier {
		for _, part := range window.parts {
			if isListed(part.route) {
				loads[part.route.listIndex].baseline += part.load * window.duration.Seconds() / earlierSeconds
			}
		}
	}
	for index := range loads {
		loads[index].load /= current.getSince(loads[index].firstSequence).getDuration().Seconds()
	}
	slices.SortFunc(loads, func(a, b routeLoad) int {
		return cmp.Or(cmp.Compare(b.load, a.load), cmp.Compare(a.ID, b.ID))
	})
	return loads
}

// selectCauses divides the routes that are worth a change into those whose load has risen and the others, and
// gives each its part of the extra demand. Minor routes are worth one only if they are most of the load:
// otherwise each move would copy a whole route for next to nothing.
func (p *reliefPlanner) selectCauses(routes []routeLoad) (rising, steady []routeLoad) {
	f := &p.source.forecast
	maxRise := 0.0
	for _, route := range routes {
		if p.isMinor(route) {
			p.minorLoad += route.load
		}
		maxRise = max(maxRise, route.getRise())
	}
	// They are also the background that every group has, so a backlog alone, which may be a stall, moves none.
	areMinorRoutesCause := p.minorLoad >= max(f.level/2, p.TargetUtilization*p.source.capacity)
	var totalRise float64
	for _, route := range routes {
		switch {
		case p.isMinor(route) && !areMinorRoutesCause:
		case f.isRising && route.getRise()*p.RiseContrast > maxRise:
			// The bursts in which a slowed group catches up raise all of its routes a little.
			if !p.isSlowed() || route.getRise()*p.RiseContrast > f.level {
				route.risenUntil = p.now.Monotonic + p.QuietPeriod
			}
			rising = append(rising, route)
			totalRise += route.getRise()
		default:
			steady = append(steady, route)
		}
	}
	for index := range rising {
		rising[index].extra = p.extra * rising[index].getRise() / totalRise
	}
	if !f.isRising {
		for index := range steady {
			steady[index].extra = p.extra * steady[index].load / f.level
		}
	}
	return rising, steady
}

// isSlowed reports whether the source's overload is a fall of its estimate, at a load that used to be low for it.
func (p *reliefPlanner) isSlowed() bool {
	peak := p.source.peakCapacity
	return p.source.capacity < peak/2 && p.source.forecast.level < p.TargetUtilization*peak
}

// isMinor reports whether route has a small share of the capacity, or of an overload. A flood does not make
// routes minor of which a few would fill a group.
func (p *reliefPlanner) isMinor(route routeLoad) bool {
	overload := min(p.source.forecast.level, p.RiseContrast*p.source.capacity)
	return route.load < p.MinUtilization*max(p.source.capacity, overload)
}
