package ownership

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// This file replays the entries by which release 0.2.0 repaired a forced group from the catalog's routes. No process of
// this release proposes one.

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

// isImporting reports whether one importing span state covers span.
func (s *State) isImporting(span keyspace.Span) bool {
	spanState := s.Find(span.Start)
	return spanState.Phase == Importing && spanState.Covers(span)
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

// applyConfirmation applies handoff if it is a move from the group. If it is no move, the group is confirmed, and the
// spans that move from it wait for the decisions of their targets.
func (s *State) applyConfirmation(term uint64, handoff keyspace.Route) *State {
	if term < s.confirmedTerm+wire.ForcedTermGap {
		return s
	}
	if handoff.IsMoving() {
		if !s.lacksHandoff(handoff) || !s.isUndecided(handoff) {
			return s
		}
		return s.withReplacement(SpanState{Route: handoff, Phase: Owned})
	}
	next := s.clone()
	next.confirmedTerm = term
	for index, spanState := range s.spanStates {
		if spanState.IsAcquired() && spanState.SourceGroup == s.group {
			marked := *spanState
			marked.MayBeReleased = true
			next.spanStates[index] = &marked
		}
	}
	return next
}

func (s *State) awaitsTarget(handoff keyspace.Route) bool {
	spanState := s.Find(handoff.Start)
	return spanState.MayBeReleased && s.findActive(handoff, spanState.Phase) != nil
}

// applyTargetOutcome repeats the Release or the Cancel on which the target of handoff has acted.
func (s *State) applyTargetOutcome(handoff keyspace.Route, isAcquired bool) (*State, Effect) {
	if !s.awaitsTarget(handoff) {
		return s, Effect{}
	}
	decided := *s.Find(handoff.Start)
	decided.Cancelled = !isAcquired
	decided.MayBeReleased = isAcquired // The Release may have to wait for an import of results.
	next := s.withReplacement(decided)
	if isAcquired {
		return next.applyRelease(&pb.ReleaseRequest{Route: pb.NewRoute(handoff)})
	}
	return next, Effect{}
}

// withUndecidedSpans returns the state whose hasUndecidedSpan follows from its span states.
func (s *State) withUndecidedSpans() *State {
	next := *s
	next.hasUndecidedSpan = slices.ContainsFunc(s.spanStates, func(spanState *SpanState) bool {
		return spanState.MayBeReleased
	})
	return &next
}
