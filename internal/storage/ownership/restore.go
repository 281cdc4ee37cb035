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
	if all == nil || s.routeVersion > version {
		return nil, false
	}
	handoffs := pb.DecodeRoutes(directive.GetHandoffs().GetRoutes())
	hasAllRoutes := uint64(s.routeVersion) >= directive.GetRouteVersion()
	if hasAllRoutes {
		commands = s.planLostRoutes(directive, handoffs)
	} else if resumptions, mustWait := s.PlanLostHandoffs(directive); !mustWait || len(resumptions) > 0 {
		return nil, false
	}
	// These do not wait with the routes for an Acquire, because its source may wait for this group in the same way.
	for _, progress := range all.GetProgress() {
		commands = append(commands, s.planLostSourceSteps(progress, handoffs)...)
	}
	return commands, hasAllRoutes && len(commands) == 0 && len(handoffs) == 0
}

// planLostRoutes returns the commands after which the group stores exactly the spans that the catalog gives it.
func (s *State) planLostRoutes(
	directive *pb.GroupDirective, handoffs []keyspace.Route,
) (commands []*pb.OwnershipCommand) {
	all := directive.GetAllRoutes()
	version := keyspace.Generation(all.GetVersion())
	addRestore := func(route keyspace.Route) { commands = append(commands, s.newRestore(route)) }
	// A handoff to the group is one of its routes, or is superseded, and then some of its keys may have left again.
	isIncoming := func(handoff keyspace.Route) bool { return handoff.Group == s.group }
	outgoing := slices.DeleteFunc(slices.Clone(handoffs), isIncoming)
	var named keyspace.Intervals
	for _, route := range slices.Concat(pb.DecodeRoutes(all.GetRoutes()), outgoing) {
		named = named.Add(route.Span)
		// The source of such a handoff may still have the data.
		isArriving := slices.ContainsFunc(handoffs, func(handoff keyspace.Route) bool {
			return handoff.Group == s.group && handoff.Overlaps(route.Span)
		})
		if !isArriving && s.lacksRoute(route) && s.isArrivalProven(directive, route) {
			addRestore(route)
		}
	}
	for _, spanState := range s.spanStates {
		isOrigin := func(handoff keyspace.Route) bool { return isSameHandoff(handoff, spanState.Origin) }
		if spanState.HasOrigin() && spanState.Origin.Generation <= version && !slices.ContainsFunc(handoffs, isOrigin) &&
			isKnownToCatalog(directive, spanState.Origin) {
			command := s.newRestore(spanState.Route)
			command.GetRestore().EndsImport = true
			commands = append(commands, command)
		}
		if spanState.Phase != Absent && spanState.Generation <= version {
			for _, gap := range named.FindGaps(spanState.Span) {
				for _, span := range s.listProvenDepartures(directive, gap, spanState.Generation) {
					addRestore(keyspace.Route{Span: span, Generation: spanState.Generation})
				}
			}
		}
	}
	return commands
}

// isKnownToCatalog reports whether the catalog cannot have lost handoff. It has then ended it, unless it lists it.
func isKnownToCatalog(directive *pb.GroupDirective, handoff keyspace.Route) bool {
	isSame := func(encoded *pb.Route) bool {
		move := encoded.Decode()
		return move.Generation == handoff.Generation && move.Group == handoff.Group && move.Equal(handoff.Span)
	}
	return !directive.GetSettings().GetMayHaveReissuedVersions() ||
		slices.ContainsFunc(directive.GetAllRoutes().GetMoves(), isSame)
}

// isArrivalProven reports whether the group may take route. If the catalog can have lost a move, another group may have
// the keys that this one does not own, so each needs a move to this one.
func (s *State) isArrivalProven(directive *pb.GroupDirective, route keyspace.Route) bool {
	lacksProof := func(spanState *SpanState) bool {
		isArrival := func(encoded *pb.Route) bool {
			move := encoded.Decode()
			isImported := spanState.Phase == Importing && move.Generation == spanState.Origin.Generation
			return move.Group == s.group && (move.Generation >= spanState.Generation || isImported) &&
				move.Overlaps(spanState.Intersect(route.Span))
		}
		mayBeFirstRoute := spanState.Generation == 0 && !s.hasForgotten(spanState, route)
		return spanState.Phase != Owned && !mayBeFirstRoute &&
			!slices.ContainsFunc(directive.GetAllRoutes().GetMoves(), isArrival)
	}
	return !directive.GetSettings().GetMayHaveReissuedVersions() ||
		!slices.ContainsFunc(s.FindOverlapping(route.Span), lacksProof)
}

// listProvenDepartures returns the parts of gap that the group may delete. It stores gap at generation, and the
// catalog gives it to other groups.
func (s *State) listProvenDepartures(
	directive *pb.GroupDirective, gap keyspace.Span, generation keyspace.Generation,
) (departed keyspace.Intervals) {
	if !directive.GetSettings().GetMayHaveReissuedVersions() {
		return keyspace.Intervals{gap}
	}
	for _, encoded := range directive.GetAllRoutes().GetMoves() {
		if move := encoded.Decode(); move.SourceGroup == s.group && move.Generation >= generation && move.Overlaps(gap) {
			departed = departed.Add(move.Intersect(gap))
		}
	}
	return departed
}

// canDeleteCopy reports whether every key of span that the group stores is proven to have left it.
func (s *State) canDeleteCopy(directive *pb.GroupDirective, span keyspace.Span) bool {
	return !slices.ContainsFunc(s.FindOverlapping(span), func(spanState *SpanState) bool {
		part := spanState.Intersect(span)
		isStored := spanState.IsAcquired() || spanState.Phase == Released
		return isStored && len(s.listProvenDepartures(directive, part, spanState.Generation).FindGaps(part)) > 0
	})
}

func (s *State) newRestore(route keyspace.Route) *pb.OwnershipCommand {
	restore := &pb.RestoreCommand{RouteVersion: uint64(s.routeVersion), Route: pb.NewRoute(route)}
	return &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Restore{Restore: restore}}
}

// PlanLostHandoffs returns the commands that resume the unfinished handoffs which the group lacks, and which no route
// update brings. If mustWait is true, the caller must not apply the routes of directive, because they would supersede
// such a handoff. The group would count it as ended, and the source's copy would be deleted before its import.
func (s *State) PlanLostHandoffs(directive *pb.GroupDirective) (commands []*pb.OwnershipCommand, mustWait bool) {
	if directive.GetBaseRouteVersion() > uint64(s.routeVersion) { // Its routes are incomplete, and have no effect.
		return nil, false
	}
	routes := pb.DecodeRoutes(directive.GetRoutes().GetRoutes())
	handoffs := pb.DecodeRoutes(directive.GetHandoffs().GetRoutes())
	var unacquired []keyspace.Span
	for _, handoff := range handoffs { // Those that overlap are oldest first.
		if slices.ContainsFunc(unacquired, handoff.Overlaps) {
			continue
		}
		isSame := func(route keyspace.Route) bool { return isSameHandoff(route, handoff) }
		if handoff.Generation > s.routeVersion && s.lacksRoute(handoff) &&
			(!s.isImporting(handoff.Span) || !slices.ContainsFunc(routes, isSame)) { // Else the update has all pieces.
			isProven := s.isArrivalProven(directive, handoff)
			if isProven {
				commands = append(commands, s.newRestore(handoff))
			}
			mustWait = mustWait || isProven || directive.GetAllRoutes() == nil // The reply to a report may have the proof.
		}
		isLost := s.lacksPrepare(handoff)
		if !isLost && s.findActive(handoff, Prepared) == nil {
			continue
		}
		isLater := func(route keyspace.Route) bool {
			return route.Generation > handoff.Generation && route.Overlaps(handoff.Span)
		}
		isSuperseded := slices.ContainsFunc(routes, isLater) || slices.ContainsFunc(handoffs, isLater)
		if isLost && (isSuperseded || handoff.Generation <= s.routeVersion) && s.canDeleteCopy(directive, handoff.Span) {
			addresses := &pb.RouteUpdate{Version: uint64(s.routeVersion), Groups: directive.GetHandoffs().GetGroups()}
			commands = append(commands, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Update{Update: addresses}},
				s.newRestore(handoff))
		}
		if isSuperseded { // Its pieces need its Acquire.
			unacquired = append(unacquired, handoff.Span)
			mustWait = true
		}
	}
	return commands, mustWait
}

func isSameHandoff(a, b keyspace.Route) bool {
	return a.Generation == b.Generation && a.Overlaps(b.Span)
}

// isImporting reports whether one importing span state covers span.
func (s *State) isImporting(span keyspace.Span) bool {
	spanState := s.Find(span.Start)
	return spanState.Phase == Importing && spanState.Covers(span)
}

// lacksPrepare reports whether the group is the target of handoff, and has not applied it.
func (s *State) lacksPrepare(handoff keyspace.Route) bool {
	return handoff.IsMoving() && handoff.Group == s.group && s.lacksHandoff(handoff)
}

// lacksHandoff reports whether the group has only earlier routes for the keys of handoff.
func (s *State) lacksHandoff(handoff keyspace.Route) (isLacking bool) {
	for _, spanState := range s.FindOverlapping(handoff.Span) {
		if spanState.Generation >= handoff.Generation {
			return false
		}
		isLacking = isLacking || !s.hasForgotten(spanState, handoff)
	}
	return isLacking
}

// findHandoff returns the index of the handoff that progress describes, or -1.
func findHandoff(handoffs []keyspace.Route, progress *pb.HandoffReport) int {
	return slices.IndexFunc(handoffs, func(handoff keyspace.Route) bool {
		return uint64(handoff.Generation) == progress.GetGeneration() && handoff.Equal(progress.GetSpan().Decode())
	})
}

// planLostSourceSteps repeats the steps of the source that progress proves, or else makes the target decide.
func (s *State) planLostSourceSteps(progress *pb.HandoffReport, handoffs []keyspace.Route) []*pb.OwnershipCommand {
	index := findHandoff(handoffs, progress)
	if index < 0 {
		return nil
	}
	handoff := handoffs[index]
	route := pb.NewRoute(handoff)
	isImported := progress.GetPhase() == pb.HandoffReport_IMPORTED
	isAcquired := isImported || progress.GetPhase() == pb.HandoffReport_ACQUIRED
	isReleased := progress.GetPhase() == pb.HandoffReport_RELEASED && !progress.GetIsAborted()
	switch {
	case s.awaitsTarget(handoff) && (isAcquired || progress.GetIsAborted()):
		command := s.newRestore(handoff)
		command.GetRestore().IsAcquired = isAcquired
		command.GetRestore().IsAborted = !isAcquired
		return []*pb.OwnershipCommand{command}
	case s.isUndecided(handoff) && (isAcquired || isReleased):
		return []*pb.OwnershipCommand{{Step: &pb.OwnershipCommand_Release{Release: &pb.ReleaseRequest{Route: route}}}}
	case s.IsReleased(handoff) && isImported:
		return []*pb.OwnershipCommand{{Step: &pb.OwnershipCommand_Delete{Delete: route}}}
	case s.awaitsTarget(handoff) && s.isUndecided(handoff) && progress.GetPhase() != pb.HandoffReport_DELETED:
		// A target that is still prepared then aborts.
		return []*pb.OwnershipCommand{{Step: &pb.OwnershipCommand_Cancel{Cancel: route}}}
	}
	return nil
}

// lacksRoute reports whether the group must serve route, but does not own all of it at that generation, and has
// applied nothing later.
func (s *State) lacksRoute(route keyspace.Route) bool {
	isLacking := false
	for _, spanState := range s.FindOverlapping(route.Span) {
		if spanState.Generation > route.Generation {
			return false
		}
		isLacking = isLacking || spanState.Phase != Owned || !route.IsMoving() && spanState.Generation < route.Generation
	}
	return isLacking && route.ServingGroup() == s.group && (!route.IsMoving() || s.lacksHandoff(route))
}

// applyRestore takes a route with whatever data the group has for it, or deletes a span if the route names no group.
// For a handoff to the group, it deletes the group's older copy and prepares.
// Every route that could outdate the command changes the route version or a generation.
func (s *State) applyRestore(command *pb.RestoreCommand) (*State, Effect) {
	route := command.GetRoute().Decode()
	current := s.Find(route.Start)
	switch {
	case uint64(s.routeVersion) != command.GetRouteVersion():
	case command.GetConfirmedTerm() != 0:
		return s.applyConfirmation(command.GetConfirmedTerm(), route), Effect{}
	case route.IsEmpty():
	case command.GetIsAcquired() || command.GetIsAborted():
		return s.applyTargetOutcome(route, command.GetIsAcquired())
	case command.GetEndsImport():
		return s.withoutOrigin(route), Effect{}
	case s.lacksRoute(route) && route.IsMoving() && s.isImporting(route.Span):
		next := s.clone()
		next.applyRoute(route)
		return next, Effect{}
	case s.lacksRoute(route):
		return s.withReplacement(SpanState{Route: route, Phase: Owned}), Effect{}
	case s.lacksPrepare(route):
		return s.withReplacement(SpanState{Route: route, Phase: Prepared}), Effect{Action: ActionDelete, Span: route.Span}
	case route.Group == 0 && current.Phase != Absent && current.Generation == route.Generation &&
		current.Covers(route.Span):
		next := s.withReplacement(SpanState{Route: keyspace.Route{Span: route.Span}})
		return next, Effect{Action: ActionDelete, Span: route.Span}
	}
	return s, Effect{}
}

// withoutOrigin returns the state in which the span state of route needs nothing from another group.
func (s *State) withoutOrigin(route keyspace.Route) *State {
	current := s.Find(route.Start)
	if !current.HasOrigin() || s.findActive(route, current.Phase) == nil {
		return s
	}
	complete := SpanState{Route: current.Route, Phase: Owned, Cancelled: current.Cancelled}
	if current.Phase == Released {
		complete.Phase = Released
	}
	complete.MayBeReleased = current.MayBeReleased
	return s.withReplacement(complete)
}
