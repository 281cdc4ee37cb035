package ownership

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// A forced recovery may have lost the Release of any span. So the group serves no key, and reports no Cancel, until
// another log confirms that it has released nothing: the catalog's, or for a span that moves, the target's.
// It may also have lost a Cancel, so until then no request of a target makes it release a span.

// NeedsConfirmation reports whether the group, which is in term, has had a forced recovery since it last agreed with
// the catalog.
func (s *State) NeedsConfirmation(term uint64) bool {
	return term >= s.confirmedTerm+wire.ForcedTermGap
}

// PlanConfirmation returns the next commands toward the end of [State.NeedsConfirmation], if s needs no other repair to
// agree with directive. That must be the reply to a report of term.
func (s *State) PlanConfirmation(directive *pb.GroupDirective, term uint64) (commands []*pb.OwnershipCommand) {
	all := directive.GetAllRoutes()
	if all == nil || !s.NeedsConfirmation(term) || uint64(s.routeVersion) < directive.GetRouteVersion() {
		return nil
	}
	handoffs := pb.DecodeRoutes(directive.GetHandoffs().GetRoutes())
	// A catalog that has lost versions itself never catches up with the group.
	isRepaired := directive.GetSchedulerTerm() >= wire.ForcedTermGap
	if uint64(s.routeVersion) <= all.GetVersion() {
		lostHandoffs, _ := s.PlanLostHandoffs(directive)
		isRepaired = len(lostHandoffs)+len(s.planLostRoutes(directive, handoffs)) == 0
	}
	if !isRepaired {
		return nil
	}
	newCommand := func(handoff keyspace.Route) *pb.OwnershipCommand {
		command := s.newRestore(handoff)
		command.GetRestore().ConfirmedTerm = term
		return command
	}
	for _, handoff := range handoffs { // No route update brings a superseded handoff to its source.
		if s.applyConfirmation(term, handoff) != s {
			commands = append(commands, newCommand(handoff))
		}
	}
	if len(commands) == 0 {
		commands = append(commands, newCommand(keyspace.Route{}))
	}
	return commands
}

// applyConfirmation applies handoff if it is a move from the group. If it is no move, the group is confirmed, and the
// spans that move from it wait for the decisions of their targets.
func (s *State) applyConfirmation(term uint64, handoff keyspace.Route) *State {
	if !s.NeedsConfirmation(term) {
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

// HasAborted reports whether the group is the target of handoff, and has applied its Abort. The result for a
// superseded handoff is arbitrary: the catalog counts that as acquired.
func (s *State) HasAborted(handoff keyspace.Route) bool {
	return handoff.Group == s.group && s.findActive(handoff, Absent) != nil || s.hasForgottenHandoff(handoff)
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
