package handoff

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// HandleDirective applies the routes and cancels of directive, which it retains. The directive's
// term does not matter: its routes are committed.
func (s *Service) HandleDirective(directive *pb.GroupDirective) {
	s.executor.Submit(func() {
		isLatest := directive.GetRouteVersion() >= s.directive.Load().GetRouteVersion()
		if isLatest && agreesWithDirective(s.config.Replica.Ownership(), directive) {
			s.directive.Store(directive)
			s.unfinished = pb.DecodeRoutes(directive.GetHandoffs().GetRoutes())
			s.forgetEndedHandoffs()
			s.connectToSources(directive)
			s.reconcile()
		}
	})
}

func agreesWithDirective(state *ownership.State, directive *pb.GroupDirective) bool {
	return state.AgreesWith(directive.GetLineage(), keyspace.Generation(directive.GetRouteVersion()))
}

// getCurrentDirective returns the latest directive, or nil if it is of another lineage, or a recovery is under way or
// has outdated it. After an Install, the group would count each earlier handoff as imported, and have its source delete
// the copy.
func (s *Service) getCurrentDirective(state *ownership.State) *pb.GroupDirective {
	directive := s.directive.Load()
	isOutdated := s.awaitsPlan(state) || directive.GetIncarnation() < state.Incarnation()
	if !isOutdated && agreesWithDirective(state, directive) {
		return directive
	}
	return nil
}

// forgetEndedHandoffs keeps what is known of a handoff until the catalog has ended it.
func (s *Service) forgetEndedHandoffs() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	kept := make(map[keyspace.RouteID]uint64, len(s.unfinished))
	for _, route := range s.unfinished {
		kept[route.ID] = s.importedBytes[route.ID]
	}
	s.importedBytes = kept
	maps.DeleteFunc(s.deleteRequests, func(id keyspace.RouteID, _ bool) bool {
		_, isUnfinished := kept[id]
		return !isUnfinished
	})
}

// deleteSupersededCopies ends the superseded handoffs on which no span depends any more. The group's log has no
// record of them by then, so this step follows the catalog's list.
func (s *Service) deleteSupersededCopies(state *ownership.State) {
	for _, handoff := range s.unfinished {
		if handoff.Group != state.Group() || s.deleteRequests[handoff.ID] || !state.IsIndependentOf(handoff) {
			continue
		}
		s.deleteRequests[handoff.ID] = true
		source := s.getSource(handoff.SourceGroup, state.GetAddresses(handoff.SourceGroup))
		source.deleteSpan(pb.NewRoute(handoff), func(_ *pb.DeleteResponse, err error) {
			if err != nil {
				delete(s.deleteRequests, handoff.ID)
				s.resume(err)
			}
		})
	}
}

// FillReport sets the route version and the handoffs of report. It answers for the handoffs that the
// catalog lists as unfinished, from the applied state, so the group stores no acknowledgement of them.
func (s *Service) FillReport(report *pb.GroupReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.config.Replica.Ownership()
	report.RouteVersion = uint64(state.RouteVersion())
	report.Lineage = state.DescribeLastVersion()
	report.StoresSpans = slices.ContainsFunc(state.SpanStates(), (*ownership.SpanState).IsCopy)
	report.Handoffs = nil
	for _, route := range pb.DecodeRoutes(s.getCurrentDirective(state).GetHandoffs().GetRoutes()) {
		if phase := state.GetProgress(route); phase != pb.HandoffReport_PHASE_UNSPECIFIED {
			report.Handoffs = append(report.Handoffs, &pb.HandoffReport{
				Generation: uint64(route.Generation), Span: pb.NewSpan(route.Span), Phase: phase,
				ImportedBytes: s.importedBytes[route.ID],
			})
		}
	}
}

// progress summarizes the facts that the catalog waits for.
type progress struct {
	routeVersion keyspace.Generation
	// checksum covers the handoffs that are imported or have ended, and is 0 if there is none. A
	// collision only delays a report until the next window.
	checksum uint64
}

// requestReportIfChanged requests a report when there is a new fact that the catalog waits for.
func (s *Service) requestReportIfChanged(state *ownership.State) {
	current := progress{routeVersion: state.RouteVersion()}
	for _, route := range s.unfinished {
		if phase := state.GetProgress(route); phase >= pb.HandoffReport_IMPORTED {
			current.checksum = 31*current.checksum + uint64(route.ID)*uint64(phase)
		}
	}
	if current.routeVersion != s.reported.routeVersion || current.checksum != 0 && current != s.reported {
		s.config.RequestReport()
	}
	s.reported = current
}

// listFinalSteps returns Abort or Finish for the incoming handoffs that the catalog has ended, because their source may
// be drained before it answers. Only a later route proves the end: a deposed catalog leader omits a new handoff too.
// The steps must precede the update, after which no directive repeats that route.
func (s *Service) listFinalSteps(state *ownership.State, directive *pb.GroupDirective) (steps []*pb.OwnershipCommand) {
	for _, current := range pb.DecodeRoutes(directive.GetRoutes().GetRoutes()) {
		for _, spanState := range state.FindOverlapping(current.Span) {
			isSameHandoff := func(route keyspace.Route) bool {
				return route.Generation == spanState.Generation && route.Overlaps(spanState.Span)
			}
			isReplaced := current.Generation > spanState.Generation
			isFinished := current.Generation == spanState.Generation && !current.IsMoving()
			if !isIncoming(state, spanState) || !isReplaced && !isFinished || slices.ContainsFunc(s.unfinished, isSameHandoff) {
				continue
			}
			switch route := pb.NewRoute(spanState.Route); {
			case spanState.Phase == ownership.Owned:
				steps = append(steps, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Finish{Finish: route}})
			case spanState.Phase == ownership.Prepared && isReplaced:
				steps = append(steps, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Abort{Abort: route}})
			}
		}
	}
	return steps
}

// listExpiredAborts returns Abort for the prepared handoffs whose later routes have left the catalog's history. A list
// of all of the group's routes, at a version after the group's own, proves their end by omitting them. So does the list
// of its handoffs, if a lineage shows that the catalog has not issued that version twice.
func (s *Service) listExpiredAborts(
	state *ownership.State, directive *pb.GroupDirective,
) (steps []*pb.OwnershipCommand) {
	isConclusive := directive.GetBaseRouteVersion() == 0 || directive.GetLineage() != nil
	if !isConclusive || directive.GetRouteVersion() <= uint64(state.RouteVersion()) {
		return nil
	}
	routes := slices.Concat(pb.DecodeRoutes(directive.GetRoutes().GetRoutes()), s.unfinished)
	isUnfinished := make(map[keyspace.RouteID]bool, len(s.unfinished)) // Keeps a bulk change from costing quadratic time.
	for _, handoff := range s.unfinished {
		isUnfinished[handoff.ID] = true
	}
	for _, spanState := range state.SpanStates() {
		overlaps := func(route keyspace.Route) bool { return route.Overlaps(spanState.Span) }
		if spanState.Phase == ownership.Prepared && !isUnfinished[spanState.ID] && !slices.ContainsFunc(routes, overlaps) {
			steps = append(steps, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Abort{Abort: pb.NewRoute(spanState.Route)}})
		}
	}
	return steps
}

// proposeDirective proposes those commands of the latest directive that would change state.
func (s *Service) proposeDirective(state *ownership.State) {
	directive := s.directive.Load()
	if s.directiveProposalCount > 0 || directive == s.appliedDirective {
		return
	}
	commands := append(s.listFinalSteps(state, directive), s.listExpiredAborts(state, directive)...)
	commands = append(commands, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Update{Update: &pb.RouteUpdate{
		BaseVersion: directive.GetBaseRouteVersion(),
		Version:     cmp.Or(directive.GetStepRouteVersion(), directive.GetRouteVersion()),
		Routes:      directive.GetRoutes().GetRoutes(),
		Groups:      slices.Concat(directive.GetRoutes().GetGroups(), directive.GetHandoffs().GetGroups()),
	}}})
	for _, route := range directive.GetCancels() {
		commands = append(commands, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Cancel{Cancel: route}})
	}
	for _, command := range commands {
		if command.GetUpdate() != nil || command.GetCancel() != nil {
			command.Lineage = directive.GetLineage()
		}
		next, _ := state.Apply(command)
		if next == state {
			continue
		}
		state = next
		s.directiveProposalCount++
		s.propose(command, func(err error) {
			s.directiveProposalCount--
			s.resume(err)
		})
	}
	if s.directiveProposalCount == 0 {
		s.appliedDirective = directive
	}
}
