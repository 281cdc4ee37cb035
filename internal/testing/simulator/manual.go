package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/scenario"
)

// routeChanger requests one entry of a scenario's route_changes, one change at a time.
type routeChanger struct {
	scenario.RouteChanges
	times []time.Duration // Those that have not come, in order.
	// request is nil unless a change is unfinished.
	request *pb.ManualChangeRequest
}

// advanceRouteChangers commits the next step of each routeChanger's request.
func (s *simulation) advanceRouteChangers() {
	for _, next := range s.routeChangers {
		for len(next.times) > 0 && next.times[0] <= s.now {
			next.times = next.times[1:]
			if next.request == nil {
				next.request = s.drawRequest(next.RouteChanges)
			}
		}
		if next.request == nil || s.control.scheduler == nil {
			continue
		}
		command, err := planning.PlanManualChange(s.getView(), next.request, func(route keyspace.Route) uint64 {
			return uint64(s.measureBytes(route.Span))
		})
		if err == nil && len(command.Changes) > 0 {
			s.commitChanges(command)
		} else if !errors.Is(err, planning.ErrMoving) { // It is complete, or its cut is gone.
			next.request = nil
		}
	}
}

// drawRequest returns nil for a merge if the dataset has no cut.
func (s *simulation) drawRequest(changes scenario.RouteChanges) *pb.ManualChangeRequest {
	key := changes.Dataset.AppendQuantileKey(nil, s.random.Int64N(changes.Dataset.KeyCount()))
	group := uint32(1 + s.random.IntN(s.GroupCount))
	switch changes.Actions[s.random.IntN(len(changes.Actions))] {
	case scenario.Split:
		return &pb.ManualChangeRequest{
			Action: &pb.ManualChangeRequest_Split{Split: &pb.SplitRoutes{Cuts: []*pb.RouteCut{{Key: key, Group: group}}}},
		}
	case scenario.Move:
		return &pb.ManualChangeRequest{Action: &pb.ManualChangeRequest_Move{Move: &pb.RouteCut{Key: key, Group: group}}}
	default:
		routes := slices.Collect(s.control.catalog.Routes().Overlapping(changes.Dataset.Span()))
		if len(routes) < 2 {
			return nil
		}
		return &pb.ManualChangeRequest{
			Action: &pb.ManualChangeRequest_Merge{Merge: routes[1+s.random.IntN(len(routes)-1)].Start},
		}
	}
}
