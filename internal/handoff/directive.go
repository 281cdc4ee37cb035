package handoff

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/ownership"
	"github.com/hollowbrook/hollowbrook/internal/wire/pb"
)

// HandleDirective applies the routes and cancels of directive, which it retains. The directive's
// term does not matter: its routes are committed, and a cancel is always safe.
func (s *Service) HandleDirective(directive *pb.GroupDirective) {
	s.executor.Submit(func() {
		if directive.GetRouteVersion() >= s.directive.Load().GetRouteVersion() {
			s.directive.Store(directive)
			s.forgetImportedBytes(directive.GetHandoffs().GetRoutes())
			s.reconcile()
		}
	})
}

// forgetImportedBytes keeps a count until the catalog has ended its handoff.
func (s *Service) forgetImportedBytes(unfinished []*pb.Route) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	kept := make(map[keyspace.RouteID]uint64, len(unfinished))
	for _, route := range unfinished {
		id := keyspace.RouteID(route.GetId())
		kept[id] = s.importedBytes[id]
	}
	s.importedBytes = kept
}

// FillReport sets the route version and the handoffs of report.
func (s *Service) FillReport(report *pb.GroupReport) {
	s.fillProgress(report)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.config.Replica.Ownership()
	for _, handoff := range report.GetHandoffs() {
		handoff.ImportedBytes = s.importedBytes[state.Find(handoff.GetSpan().GetStart()).ID]
	}
}

// fillProgress answers for the handoffs that the catalog lists as unfinished. The answers come
// from the applied state, so the group stores no acknowledgement of them.
func (s *Service) fillProgress(report *pb.GroupReport) {
	state := s.config.Replica.Ownership()
	report.RouteVersion, report.Handoffs = uint64(state.RouteVersion()), nil
	for _, route := range pb.DecodeRoutes(s.directive.Load().GetHandoffs().GetRoutes()) {
		if phase := state.GetProgress(route); phase != pb.HandoffReport_PHASE_UNSPECIFIED {
			report.Handoffs = append(report.Handoffs,
				&pb.HandoffReport{Generation: uint64(route.Generation), Span: pb.NewSpan(route.Span), Phase: phase})
		}
	}
}

// requestReportIfChanged requests a report when there is a new fact that the catalog waits for.
func (s *Service) requestReportIfChanged() {
	report := &pb.GroupReport{}
	s.fillProgress(report)
	report.Handoffs = slices.DeleteFunc(report.Handoffs, func(handoff *pb.HandoffReport) bool {
		return handoff.GetPhase() < pb.HandoffReport_IMPORTED
	})
	isNew := report.GetRouteVersion() != s.lastReport.GetRouteVersion() || len(report.Handoffs) > 0 && !proto.Equal(report, s.lastReport)
	s.lastReport = report
	if isNew {
		s.config.RequestReport()
	}
}

// proposeDirective proposes those commands of the latest directive that would change state.
func (s *Service) proposeDirective(state *ownership.State) {
	directive := s.directive.Load()
	if s.directiveProposalCount > 0 || directive == s.appliedDirective {
		return
	}
	commands := []*pb.OwnershipCommand{{Step: &pb.OwnershipCommand_Update{Update: &pb.RouteUpdate{
		BaseVersion: directive.GetBaseRouteVersion(), Version: directive.GetRouteVersion(), Routes: directive.GetRoutes().GetRoutes(),
		Groups: slices.Concat(directive.GetRoutes().GetGroups(), directive.GetHandoffs().GetGroups()),
	}}}}
	for _, route := range directive.GetCancels() {
		commands = append(commands, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Cancel{Cancel: route}})
	}
	for _, command := range commands {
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
