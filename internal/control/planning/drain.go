package planning

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The limits of a drain's concurrent handoffs.
const (
	maxDrainHandoffs     = 8
	maxHandoffsPerTarget = 2
)

// PlaceFunc returns the group for a route among those with fewer than maxHandoffs unfinished handoffs, and
// counts it there. It returns false if there is none.
type PlaceFunc func(route keyspace.Route, maxHandoffs int) (keyspace.GroupID, bool)

// PlanDrain returns the next moves of a draining group. A route that no group has room for stays.
func PlanDrain(view *catalog.View, id keyspace.GroupID, place PlaceFunc) (changes []*pb.RouteChange) {
	for route := range view.GroupRoutes(id) {
		if view.CountGroupHandoffs(id)+len(changes) >= maxDrainHandoffs {
			break
		}
		if checkImported(view, route) != nil {
			continue
		}
		if target, found := place(route.Route, maxHandoffsPerTarget); found {
			changes = append(changes, newMove(catalog.ReasonDrain, route, target))
		}
	}
	return changes
}
