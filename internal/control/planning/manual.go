package planning

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxCutCount bounds the cuts of one manual split.
const maxCutCount = 1024

// ErrMoving reports that a change must wait for the end of a handoff.
var ErrMoving = errors.New("the route is moving")

// SizeFunc returns a route's size in bytes, or 0 if it is unknown.
type SizeFunc func(route keyspace.Route) uint64

// PlanManualChange returns the next step of an operator's request. It has neither changes nor pins
// if the routes are already as requested.
//
// A split need not wait for the import of a route that its target has acquired.
func PlanManualChange(
	cluster SchedulerView, request *pb.ManualChangeRequest, getSize SizeFunc,
) (*pb.ChangeRoutes, error) {
	view := cluster.Catalog
	if view.Version() == 0 {
		return nil, catalog.Errorf(catalog.ErrConflict,
			"the cluster has no storage group; create one with \"hollowbrook group add\"")
	}
	switch action := request.Action.(type) {
	case *pb.ManualChangeRequest_Split:
		return planSplit(cluster, action.Split.GetCuts())
	case *pb.ManualChangeRequest_Move:
		if err := view.CheckTarget(keyspace.GroupID(action.Move.GetGroup())); err != nil {
			return nil, err
		}
		route, _ := view.FindRoute(action.Move.GetKey())
		return planSplit(cluster, []*pb.RouteCut{{Key: route.Start, Group: action.Move.GetGroup()}})
	case *pb.ManualChangeRequest_Merge:
		return planMerge(view, action.Merge, getSize)
	}
	return nil, catalog.Errorf(catalog.ErrInvalid, "the request has no known action")
}

func planSplit(cluster SchedulerView, cuts []*pb.RouteCut) (*pb.ChangeRoutes, error) {
	view := cluster.Catalog
	if len(cuts) > maxCutCount {
		return nil, catalog.Errorf(catalog.ErrInvalid, "the request has %d cuts, the limit is %d", len(cuts), maxCutCount)
	}
	for _, cut := range cuts {
		if cut.Group != 0 {
			if err := view.CheckTarget(keyspace.GroupID(cut.Group)); err != nil {
				return nil, err
			}
		}
	}
	cuts = slices.Clone(cuts)
	slices.SortStableFunc(cuts, func(a, b *pb.RouteCut) int { return bytes.Compare(a.Key, b.Key) })
	cuts = slices.CompactFunc(cuts, func(a, b *pb.RouteCut) bool { return bytes.Equal(a.Key, b.Key) })
	command := &pb.ChangeRoutes{Atomic: true}
	for len(cuts) > 0 {
		route, _ := view.FindRoute(cuts[0].Key)
		count := 1
		for count < len(cuts) && route.Contains(cuts[count].Key) {
			count++
		}
		if err := checkImported(view, route); err != nil && !canCutEarly(cluster, route, cuts[:count]) {
			return nil, err
		}
		cutRoute(command, route, cuts[:count])
		cuts = cuts[count:]
	}
	return command, nil
}

// canCutEarly reports whether the sorted cuts divide route, and can do so before its import has ended.
func canCutEarly(cluster SchedulerView, route catalog.RouteInfo, cuts []*pb.RouteCut) bool {
	returnsToSource := slices.ContainsFunc(cuts, func(cut *pb.RouteCut) bool {
		return cut.Group != 0 && cluster.Catalog.HoldsOldCopy(keyspace.GroupID(cut.Group), route.Route)
	})
	dividesRoute := !bytes.Equal(cuts[len(cuts)-1].Key, route.Start)
	return dividesRoute && !returnsToSource && (!route.IsMoving() || cluster.canSupersede(route.Route))
}

// cutRoute adds to command the change and the pins for the sorted cuts inside route.
func cutRoute(command *pb.ChangeRoutes, route catalog.RouteInfo, cuts []*pb.RouteCut) {
	var pieces []*pb.RoutePiece
	if !bytes.Equal(cuts[0].Key, route.Start) {
		pieces = append(pieces, &pb.RoutePiece{Start: route.Start})
	}
	for index, cut := range cuts {
		isManual := !bytes.Equal(cut.Key, route.Start) && cut.PinnedUntilMs == 0 && !cut.Temporary
		pieces = append(pieces, &pb.RoutePiece{Start: cut.Key, Group: cut.Group, ManualStart: isManual})
		if cut.PinnedUntilMs != 0 {
			span := keyspace.Span{Start: cut.Key, End: route.End}
			if index+1 < len(cuts) {
				span.End = cuts[index+1].Key
			}
			command.Pins = append(command.Pins, &pb.PinSpan{Span: pb.NewSpan(span), UntilMs: cut.PinnedUntilMs})
		}
	}
	if len(pieces) > 1 || cmp.Or(keyspace.GroupID(pieces[0].Group), route.Group) != route.Group {
		command.Changes = append(command.Changes, newChange(catalog.ReasonManual, pieces, route))
	}
}

// planMerge merges the routes that meet at key, or moves the smaller one to the other's group.
func planMerge(view *catalog.View, key []byte, getSize SizeFunc) (*pb.ChangeRoutes, error) {
	right, _ := view.FindRoute(key)
	if len(key) == 0 || !bytes.Equal(right.Start, key) {
		return nil, catalog.Errorf(catalog.ErrNotFound,
			"there is no cut at %q: the key is in route %d %s; \"hollowbrook routes\" lists the cuts", key, right.ID, right.Span)
	}
	left, _ := view.FindPreviousRoute(right.Route)
	for _, route := range []catalog.RouteInfo{left, right} {
		if err := checkImported(view, route); err != nil {
			return nil, err
		}
	}
	change := newChange(catalog.ReasonManual, []*pb.RoutePiece{{Start: left.Start}}, left, right)
	if left.Group != right.Group {
		moved := right
		kept := left
		leftCanReceive := view.CheckTarget(left.Group) == nil
		rightCanReceive := view.CheckTarget(right.Group) == nil
		if !leftCanReceive || rightCanReceive && getSize(left.Route) < getSize(right.Route) {
			moved = left
			kept = right
		}
		change = newMove(catalog.ReasonManual, moved, kept.Group)
	}
	return &pb.ChangeRoutes{Atomic: true, Changes: []*pb.RouteChange{change}}, nil
}

// checkImported returns [ErrMoving] while a handoff of keys of route is unfinished.
func checkImported(view *catalog.View, route catalog.RouteInfo) error {
	source := route.SourceGroup
	if origins := view.ListOrigins(route.Span); !route.IsMoving() && len(origins) > 0 {
		source = origins[0]
	}
	if source == 0 {
		return nil
	}
	return catalog.Errorf(ErrMoving, "route %d %s is still moving from group %d to group %d", route.ID, route.Span,
		source, route.Group)
}

func newMove(reason string, route catalog.RouteInfo, target keyspace.GroupID) *pb.RouteChange {
	return newChange(reason, []*pb.RoutePiece{{Start: route.Start, Group: uint32(target)}}, route)
}

func newChange(reason string, pieces []*pb.RoutePiece, replaced ...catalog.RouteInfo) *pb.RouteChange {
	change := &pb.RouteChange{Pieces: pieces, Decision: &pb.DecisionRecord{Reason: reason}}
	for _, route := range replaced {
		change.Replaced = append(change.Replaced, route.ReferenceAcquired())
	}
	return change
}
