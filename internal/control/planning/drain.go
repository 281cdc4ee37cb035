package planning

import (
	"cmp"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The limits of a drain's concurrent handoffs.
const (
	maxDrainHandoffs     = 8
	maxHandoffsPerTarget = 2
)

// DrainPlacement is the part of [scheduler.Placement] that a drain uses.
type DrainPlacement interface {
	GetRouteLoad(route keyspace.Route) float64
	PlaceDrained(route keyspace.Route, maxHandoffs int) (scheduler.Change, bool)
}

// PlanDrain returns the next changes of a draining group. The heaviest routes go first, while the other groups have
// the most room. A route that they have no room for stays.
func PlanDrain(view *catalog.View, id keyspace.GroupID, placement DrainPlacement) (changes []*pb.RouteChange) {
	handoffCount := view.CountGroupHandoffs(id)
	if handoffCount >= maxDrainHandoffs {
		return nil
	}
	type candidate struct {
		route keyspace.Route
		load  float64
	}
	var candidates []candidate
	for route := range view.GroupRoutes(id) {
		if checkImported(view, route) == nil {
			candidates = append(candidates, candidate{route: route.Route, load: placement.GetRouteLoad(route.Route)})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.load, a.load) })
	for _, next := range candidates {
		if handoffCount >= maxDrainHandoffs {
			break
		}
		if change, found := placement.PlaceDrained(next.route, maxHandoffsPerTarget); found {
			changes = append(changes, encodeChange(change))
			handoffCount += len(change.Pieces)
		}
	}
	return changes
}
