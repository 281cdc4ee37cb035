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

// routeBytesMargin exceeds the routes that one round of the scheduler or of a drain moves to a group.
const routeBytesMargin = 1 << 20

// getFreeRouteBytes returns the size of the routes that placement may still move to a group.
func getFreeRouteBytes(view *catalog.View, id keyspace.GroupID) int {
	return max(catalog.MaxGroupRouteBytes-routeBytesMargin-view.GetGroupRouteBytes(id), 0)
}

// CheckDrainedRouteBytes returns an error if the routes of group id and of the draining groups exceed what the other
// groups may still receive. The catalog itself refuses a drain without a target.
func CheckDrainedRouteBytes(view *catalog.View, id keyspace.GroupID) error {
	var drainedBytes, freeBytes, targetCount int
	for _, record := range view.ListGroups() {
		if other := keyspace.GroupID(record.Id); other == id || record.State == pb.GroupRecord_DRAINING {
			drainedBytes += view.GetGroupRouteBytes(other)
		} else if record.State == pb.GroupRecord_ACTIVE {
			freeBytes += getFreeRouteBytes(view, other)
			targetCount++
		}
	}
	if targetCount > 0 && drainedBytes > freeBytes {
		return catalog.Errorf(catalog.ErrConflict, "the routes to drain take %d bytes, but the other groups reach the "+
			"route limit after %d; add a group, or merge routes first", drainedBytes, freeBytes)
	}
	return nil
}

// DrainPlacement is the part of [scheduler.Placement] that a drain uses.
type DrainPlacement interface {
	GetRouteLoad(route keyspace.Route) float64
	PlaceDrained(route keyspace.Route, maxHandoffs int) (scheduler.Change, bool)
}

// getMaxDrainHandoffs divides the handoffs of all targets among the draining groups. A few sources would otherwise take
// them all, and could not export fast enough.
func getMaxDrainHandoffs(view *catalog.View) int {
	counts := map[pb.GroupRecord_State]int{}
	for _, record := range view.ListGroups() {
		counts[record.State]++
	}
	if counts[pb.GroupRecord_DRAINING] <= 1 {
		return maxDrainHandoffs
	}
	share := maxHandoffsPerTarget * counts[pb.GroupRecord_ACTIVE] / counts[pb.GroupRecord_DRAINING]
	return min(max(share, maxHandoffsPerTarget), maxDrainHandoffs)
}

// PlanDrain returns the next changes of a draining group. The heaviest routes go first, while the other groups have
// the most spare capacity. A route that fits on none of them stays.
func PlanDrain(view *catalog.View, id keyspace.GroupID, placement DrainPlacement) (changes []*pb.RouteChange) {
	handoffCount := view.CountGroupHandoffs(id)
	maxHandoffs := getMaxDrainHandoffs(view)
	if handoffCount >= maxHandoffs {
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
	if getFreeRouteBytes(view, id) == 0 { // The catalog may refuse to cut a heavy route until others have left.
		slices.Reverse(candidates)
	}
	for _, next := range candidates {
		if handoffCount >= maxHandoffs {
			break
		}
		if change, found := placement.PlaceDrained(next.route, maxHandoffsPerTarget); found {
			changes = append(changes, encodeChange(change))
			handoffCount += len(change.Pieces)
		}
	}
	return changes
}
