package ownership

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Action is what a command requires of the group's data.
type Action uint8

// The actions.
const (
	// ActionNone: the data is unaffected.
	ActionNone Action = iota
	// ActionRelease: Span is immutable from here on, and the proposer needs a release record. A
	// repeated Release has this action too; a record made at any index from the fence on is valid.
	ActionRelease
	// ActionAcquire: merge Data, a release record, before any later command.
	ActionAcquire
	// ActionImport: store those records of Data whose keys are in Missing.
	ActionImport
	// ActionImportResults: merge Data, results of the operations that the release record lists.
	ActionImportResults
	// ActionImportTransactions: merge Data, a part of the transactions that the release record of Span omits.
	ActionImportTransactions
	// ActionDelete: remove everything in Span.
	ActionDelete
	// ActionDiscardTransactions: remove what ActionImportTransactions has merged into Span.
	ActionDiscardTransactions
)

// Effect is the change of data that must be atomic with a transition.
type Effect struct {
	Action Action
	// Span is the span of the handoff.
	Span keyspace.Span
	// Missing is the part of the command's interval that no earlier import has covered.
	Missing keyspace.Intervals
	// IsSparse is set if Data holds single keys of Missing, which stays uncovered.
	IsSparse bool
	// HasUnconfirmedOrigin is set if a group that has a part of Span may be down.
	HasUnconfirmedOrigin bool
	// Data aliases the command.
	Data []byte
}

// Apply returns the state after command, which is s itself if the state does not change; there may
// be an effect even then. It retains the keys of command.
//
// A command that is malformed or fails its guard has no effect. A sealed group applies only sparse imports, which
// change no span state: if it ended an import, an unsealed source could delete the copy that the inventory names.
func (s *State) Apply(command *pb.OwnershipCommand) (*State, Effect) {
	if s.IsSealed() && !isSparseImport(command.GetImport()) || !s.acceptsLineage(command) {
		return s, Effect{}
	}
	next, effect := s.applyStep(command)
	if next != s && command.GetLineage() != nil {
		next = next.withLineage(command.Lineage)
	}
	if next != s && (s.hasUndecidedSpan || command.GetRestore() != nil) {
		next = next.withUndecidedSpans()
	}
	if invariants.Enabled && next != s {
		next.checkInvariants(s)
	}
	return next, effect
}

func isSparseImport(command *pb.ImportCommand) bool {
	return command.GetIsSparse() && !command.GetIsResults() && !command.GetIsTransactions()
}

// checkInvariants checks s, which follows previous. Only a route that the group has forgotten loses its generation.
func (s *State) checkInvariants(previous *State) {
	var end []byte
	for index, spanState := range s.spanStates {
		if !bytes.Equal(spanState.Start, end) || (len(spanState.End) == 0) != (index == len(s.spanStates)-1) {
			invariants.Fail("span state %d is %s, but the previous one ends at %q", index, spanState.Span, end)
		}
		end = spanState.End
		earlier := previous.Find(spanState.Start)
		if spanState.Generation != 0 && spanState.Generation < earlier.Generation {
			invariants.Fail("%s replaces the later %s", spanState.Route, earlier.Route)
		}
		// A fetch is valid for the span that it was made for, and is identified by its generation.
		if spanState.Phase == Importing && spanState.Generation == earlier.Generation && !spanState.Equal(earlier.Span) {
			invariants.Fail("%s has become %s during its import", earlier.Route, spanState.Route)
		}
	}
}

func (s *State) applyStep(command *pb.OwnershipCommand) (*State, Effect) {
	switch step := command.GetStep().(type) {
	case *pb.OwnershipCommand_Update:
		return s.applyUpdate(step.Update), Effect{}
	case *pb.OwnershipCommand_Release:
		return s.applyRelease(step.Release)
	case *pb.OwnershipCommand_Cancel:
		return s.applyCancel(step.Cancel.Decode()), Effect{}
	case *pb.OwnershipCommand_Acquire:
		return s.applyAcquire(step.Acquire)
	case *pb.OwnershipCommand_Import:
		return s.applyImport(step.Import)
	case *pb.OwnershipCommand_Delete:
		return s.applyDelete(step.Delete.Decode())
	case *pb.OwnershipCommand_Finish:
		return s.applyFinish(step.Finish.Decode()), Effect{}
	case *pb.OwnershipCommand_Abort:
		return s.applyAbort(step.Abort.Decode())
	case *pb.OwnershipCommand_Restore:
		return s.applyRestore(step.Restore)
	default:
		return s, Effect{}
	}
}

// isUndecided reports whether the group is the source of route and has applied neither its
// Release, nor its Cancel, nor a later generation.
func (s *State) isUndecided(route keyspace.Route) bool {
	if route.SourceGroup != s.group || route.Group == s.group || route.IsEmpty() {
		return false
	}
	for _, spanState := range s.FindOverlapping(route.Span) {
		isCancelled := spanState.Generation == route.Generation && spanState.Cancelled
		// An importing span waits for its route update. Its other pieces would otherwise shrink without a new
		// generation, and a fetch for all of them would count as done although its import had no effect.
		isOwner := spanState.Phase == Owned || spanState == s.findActive(route, Importing)
		if !isOwner || spanState.Generation > route.Generation || isCancelled {
			return false
		}
	}
	return true
}

// HasRefused reports whether the group will never release route, or has finished doing so. The
// target may then abort, which has no effect after Acquire.
func (s *State) HasRefused(route keyspace.Route) bool {
	isKnown := s.routeVersion >= route.Generation ||
		slices.ContainsFunc(s.FindOverlapping(route.Span), func(spanState *SpanState) bool {
			return spanState.Generation >= route.Generation
		})
	return isKnown && !s.IsReleased(route) && !s.isUndecided(route)
}

func (s *State) applyRelease(request *pb.ReleaseRequest) (*State, Effect) {
	route := request.GetRoute().Decode()
	effect := Effect{Action: ActionRelease, Span: route.Span}
	if s.IsReleased(route) {
		return s, effect
	}
	current := s.Find(route.Start)
	if !s.isUndecided(route) || current.LacksResults { // The next owner imports results from this group alone.
		return s, Effect{}
	}
	next := s.withReplacement(SpanState{Route: route, Phase: Released, Origin: current.Origin, Imported: current.Imported})
	return next.withAddresses([]*pb.GroupAddresses{request.GetTarget()}), effect
}

func (s *State) applyCancel(route keyspace.Route) *State {
	if !s.isUndecided(route) {
		return s
	}
	cancelled := *s.Find(route.Start)
	cancelled.Route = route
	cancelled.Cancelled = true
	return s.withReplacement(cancelled)
}

func (s *State) applyAcquire(command *pb.AcquireCommand) (*State, Effect) {
	spanState := s.findActive(command.GetRoute().Decode(), Prepared)
	if spanState == nil {
		return s, Effect{}
	}
	next := s.withReplacement(SpanState{Route: spanState.Route, Phase: Importing, Origin: spanState.Route})
	return next, Effect{Action: ActionAcquire, Span: spanState.Span, Data: command.GetReleaseRecord()}
}

// WithMissingResults returns the state in which span, which has just been acquired, also needs an
// import of results.
func (s *State) WithMissingResults(span keyspace.Span) *State {
	spanState := *s.Find(span.Start)
	spanState.LacksResults = true
	return s.withReplacement(spanState)
}

// withImport returns the state with spanState, which is owned once nothing of it remains to be imported.
func (s *State) withImport(spanState SpanState) *State {
	spanState.endImportIfComplete()
	return s.withReplacement(spanState)
}

func (s *State) applyImport(command *pb.ImportCommand) (*State, Effect) {
	interval := command.GetInterval().Decode()
	spanState := *s.Find(interval.Start)
	if command.GetIsTransactions() {
		if spanState.Phase != Prepared || uint64(spanState.Generation) != command.GetGeneration() {
			return s, Effect{}
		}
		return s, Effect{Action: ActionImportTransactions, Span: spanState.Span, Data: command.GetData()}
	}
	if spanState.Phase != Importing || uint64(spanState.Generation) != command.GetGeneration() ||
		!spanState.Covers(interval) {
		return s, Effect{}
	}
	if command.GetIsResults() {
		effect := Effect{Action: ActionImportResults, Span: spanState.Span, Data: command.GetData()}
		if len(command.GetCursor()) > 0 {
			return s, effect
		}
		spanState.LacksResults = false
		return s.withImport(spanState), effect
	}
	missing := spanState.Imported.FindGaps(interval)
	if len(missing) == 0 {
		return s, Effect{}
	}
	effect := Effect{
		Action: ActionImport, Span: spanState.Span, Missing: missing, IsSparse: command.GetIsSparse(),
		HasUnconfirmedOrigin: command.GetHasUnconfirmedOrigin(), Data: command.GetData(),
	}
	if effect.IsSparse || len(command.GetCursor()) > 0 {
		return s, effect
	}
	spanState.Imported = spanState.Imported.Add(interval)
	return s.withImport(spanState), effect
}

func (s *State) applyDelete(route keyspace.Route) (*State, Effect) {
	spanState := s.findActive(route, Released)
	if spanState == nil {
		return s, Effect{}
	}
	next := s.withReplacement(SpanState{Route: spanState.getClientRoute(s.group), Phase: Absent})
	return next, Effect{Action: ActionDelete, Span: spanState.Span}
}

func (s *State) applyFinish(route keyspace.Route) *State {
	spanState := s.findActive(route, Owned)
	if spanState == nil || !spanState.IsMoving() || spanState.Group != s.group {
		return s
	}
	return s.withReplacement(SpanState{Route: spanState.getClientRoute(s.group), Phase: Owned})
}

func (s *State) applyAbort(route keyspace.Route) (*State, Effect) {
	spanState := s.findActive(route, Prepared)
	if spanState == nil {
		return s, Effect{}
	}
	next := s.withReplacement(SpanState{Route: spanState.Route, Phase: Absent})
	return next, Effect{Action: ActionDiscardTransactions, Span: spanState.Span}
}

// GetProgress returns what the group has committed for the handoff of route, a moving or
// superseded route of the catalog. The result for a handoff that the catalog has already ended is arbitrary.
func (s *State) GetProgress(route keyspace.Route) pb.HandoffReport_Phase {
	spanState := s.Find(route.Start)
	isSource := route.SourceGroup == s.group
	isForgotten := s.hasForgotten(spanState, route)
	switch {
	case s.hasForgottenHandoff(route):
		return pb.HandoffReport_PHASE_UNSPECIFIED
	case s.IsIndependentOf(route):
		return pb.HandoffReport_IMPORTED
	case !isSource && spanState.Generation > route.Generation:
		return pb.HandoffReport_ACQUIRED
	case spanState.Generation != route.Generation && !isForgotten:
		return pb.HandoffReport_PHASE_UNSPECIFIED
	case spanState.Phase == Prepared:
		return pb.HandoffReport_PREPARED
	case spanState.Phase == Released:
		return pb.HandoffReport_RELEASED
	case spanState.Phase == Importing && !isSource:
		return pb.HandoffReport_ACQUIRED
	case spanState.Phase == Owned && !isSource:
		return pb.HandoffReport_IMPORTED
	case spanState.Phase == Absent && isSource:
		return pb.HandoffReport_DELETED
	case spanState.Cancelled:
		return pb.HandoffReport_CANCELLED
	default:
		return pb.HandoffReport_PHASE_UNSPECIFIED
	}
}
