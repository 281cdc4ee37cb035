package ownership

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// A forced recovery can lose steps of a handoff that the catalog and the other group have seen, so nothing would
// repeat them. This file finds the span states that contradict the catalog. A group that has lost no entry has none.

// PlanRestore returns the commands that make s agree with a directive that has all of the group's routes.
// isComplete is true if s agrees, and no unfinished handoff could hide a contradiction.
func (s *State) PlanRestore(directive *pb.GroupDirective) (commands []*pb.OwnershipCommand, isComplete bool) {
	all := directive.GetAllRoutes()
	version := keyspace.Generation(all.GetVersion())
	// A group that is ahead of the catalog has either a late directive or a catalog that has lost versions itself.
	if all == nil || uint64(s.routeVersion) < directive.GetRouteVersion() || s.routeVersion > version {
		return nil, false
	}
	addRestore := func(route keyspace.Route) {
		restore := &pb.RestoreCommand{RouteVersion: uint64(s.routeVersion), Route: pb.NewRoute(route)}
		commands = append(commands, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Restore{Restore: restore}})
	}
	handoffs := pb.DecodeRoutes(directive.GetHandoffs().GetRoutes())
	var named keyspace.Intervals
	for _, route := range slices.Concat(pb.DecodeRoutes(all.GetRoutes()), handoffs) {
		named = named.Add(route.Span)
		// The source of such a handoff may still have the data.
		isArriving := slices.ContainsFunc(handoffs, func(handoff keyspace.Route) bool {
			return handoff.Group == s.group && handoff.Overlaps(route.Span)
		})
		if !isArriving && s.lacksRoute(route) {
			addRestore(route)
		}
	}
	for _, spanState := range s.spanStates {
		if spanState.Phase != Absent && spanState.Generation <= version {
			for _, gap := range named.FindGaps(spanState.Span) {
				addRestore(keyspace.Route{Span: gap, Generation: spanState.Generation})
			}
		}
	}
	for _, progress := range all.GetProgress() {
		commands = append(commands, s.planLostSourceSteps(progress, handoffs)...)
	}
	return commands, len(commands) == 0 && len(handoffs) == 0
}

// planLostSourceSteps repeats the steps of the source that the target's progress proves.
func (s *State) planLostSourceSteps(progress *pb.HandoffReport, handoffs []keyspace.Route) []*pb.OwnershipCommand {
	index := slices.IndexFunc(handoffs, func(handoff keyspace.Route) bool {
		return uint64(handoff.Generation) == progress.GetGeneration() && handoff.Equal(progress.GetSpan().Decode())
	})
	if index < 0 {
		return nil
	}
	route := pb.NewRoute(handoffs[index])
	isImported := progress.GetPhase() == pb.HandoffReport_IMPORTED
	switch {
	case s.isUndecided(handoffs[index]) && (isImported || progress.GetPhase() == pb.HandoffReport_ACQUIRED):
		return []*pb.OwnershipCommand{{Step: &pb.OwnershipCommand_Release{Release: &pb.ReleaseRequest{Route: route}}}}
	case s.IsReleased(handoffs[index]) && isImported:
		return []*pb.OwnershipCommand{{Step: &pb.OwnershipCommand_Delete{Delete: route}}}
	}
	return nil
}

// lacksRoute reports whether the group must serve route, but does not own all of it and has applied nothing later.
func (s *State) lacksRoute(route keyspace.Route) bool {
	isLacking := false
	for _, spanState := range s.FindOverlapping(route.Span) {
		isApplied := spanState.Generation == route.Generation || s.hasForgotten(spanState, route)
		if spanState.Generation > route.Generation || route.IsMoving() && isApplied {
			return false
		}
		isLacking = isLacking || spanState.Phase != Owned
	}
	return isLacking && route.ServingGroup() == s.group
}

// applyRestore takes a route with whatever data the group has for it, or deletes a span if the route names no group.
// Every route that could outdate the command changes the route version or a generation.
func (s *State) applyRestore(command *pb.RestoreCommand) (*State, Effect) {
	route := command.GetRoute().Decode()
	current := s.Find(route.Start)
	switch {
	case uint64(s.routeVersion) != command.GetRouteVersion() || route.IsEmpty():
	case s.lacksRoute(route):
		return s.withReplacement(SpanState{Route: route, Phase: Owned}), Effect{}
	case route.Group == 0 && current.Phase != Absent && current.Generation == route.Generation &&
		current.Covers(route.Span):
		next := s.withReplacement(SpanState{Route: keyspace.Route{Span: route.Span}})
		return next, Effect{Action: ActionDelete, Span: route.Span}
	}
	return s, Effect{}
}
