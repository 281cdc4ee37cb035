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
	// ActionDelete: remove everything in Span.
	ActionDelete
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
	// Data aliases the command.
	Data []byte
}

// Apply returns the state after command, which is s itself if the state does not change; there may
// be an effect even then. It retains the keys of command.
//
// A command that is malformed or fails its guard has no effect.
func (s *State) Apply(command *pb.OwnershipCommand) (*State, Effect) {
	next, effect := s.applyStep(command)
	if invariants.Enabled && next != s {
		next.checkInvariants(s)
	}
	return next, effect
}

// checkInvariants checks s, which follows previous. Only a route that the group has forgotten loses its generation.
func (s *State) checkInvariants(previous *State) {
	var end []byte
	for index, segment := range s.segments {
		if !bytes.Equal(segment.Start, end) || (len(segment.End) == 0) != (index == len(s.segments)-1) {
			invariants.Fail("segment %d is %s, but the previous one ends at %q", index, segment.Span, end)
		}
		end = segment.End
		if earlier := previous.Find(segment.Start); segment.Generation != 0 && segment.Generation < earlier.Generation {
			invariants.Fail("%s replaces the later %s", segment.Route, earlier.Route)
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
		return s.applyAbort(step.Abort.Decode()), Effect{}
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
	for _, segment := range s.FindOverlapping(route.Span) {
		isCancelled := segment.Generation == route.Generation && segment.Cancelled
		if segment.Phase != Owned || segment.Generation > route.Generation || isCancelled {
			return false
		}
	}
	return true
}

// HasRefused reports whether the group will never release route, or has finished doing so. The
// target may then abort, which has no effect after Acquire.
func (s *State) HasRefused(route keyspace.Route) bool {
	isKnown := s.routeVersion >= route.Generation ||
		slices.ContainsFunc(s.FindOverlapping(route.Span), func(segment *Segment) bool {
			return segment.Generation >= route.Generation
		})
	return isKnown && !s.IsReleased(route) && !s.isUndecided(route)
}

func (s *State) applyRelease(request *pb.ReleaseRequest) (*State, Effect) {
	route := request.GetRoute().Decode()
	effect := Effect{Action: ActionRelease, Span: route.Span}
	if s.IsReleased(route) {
		return s, effect
	}
	if !s.isUndecided(route) {
		return s, Effect{}
	}
	next := s.withReplacement(Segment{Route: route, Phase: Released})
	return next.withAddresses([]*pb.GroupAddresses{request.GetTarget()}), effect
}

func (s *State) applyCancel(route keyspace.Route) *State {
	if !s.isUndecided(route) {
		return s
	}
	return s.withReplacement(Segment{Route: route, Phase: Owned, Cancelled: true})
}

func (s *State) applyAcquire(command *pb.AcquireCommand) (*State, Effect) {
	segment := s.findActive(command.GetRoute().Decode(), Prepared)
	if segment == nil {
		return s, Effect{}
	}
	next := s.withReplacement(Segment{Route: segment.Route, Phase: Importing})
	return next, Effect{Action: ActionAcquire, Span: segment.Span, Data: command.GetReleaseRecord()}
}

// WithMissingResults returns the state in which span, which has just been acquired, also needs an
// import of results.
func (s *State) WithMissingResults(span keyspace.Span) *State {
	segment := *s.Find(span.Start)
	segment.LacksResults = true
	return s.withReplacement(segment)
}

// withImport returns the state with segment, which is owned once nothing of it remains to be imported.
func (s *State) withImport(segment Segment) *State {
	if !segment.LacksResults && len(segment.Imported) > 0 && segment.Imported[0].Covers(segment.Span) {
		segment.Phase = Owned
		segment.Imported = nil
	}
	return s.withReplacement(segment)
}

func (s *State) applyImport(command *pb.ImportCommand) (*State, Effect) {
	interval := command.GetInterval().Decode()
	segment := *s.Find(interval.Start)
	if segment.Phase != Importing || uint64(segment.Generation) != command.GetGeneration() || !segment.Covers(interval) {
		return s, Effect{}
	}
	if command.GetIsResults() {
		effect := Effect{Action: ActionImportResults, Span: segment.Span, Data: command.GetData()}
		if len(command.GetCursor()) > 0 {
			return s, effect
		}
		segment.LacksResults = false
		return s.withImport(segment), effect
	}
	missing := segment.Imported.FindGaps(interval)
	if len(missing) == 0 {
		return s, Effect{}
	}
	effect := Effect{
		Action: ActionImport, Span: segment.Span, Missing: missing, IsSparse: command.GetIsSparse(), Data: command.GetData(),
	}
	if effect.IsSparse || len(command.GetCursor()) > 0 {
		return s, effect
	}
	segment.Imported = segment.Imported.Add(interval)
	return s.withImport(segment), effect
}

func (s *State) applyDelete(route keyspace.Route) (*State, Effect) {
	segment := s.findActive(route, Released)
	if segment == nil {
		return s, Effect{}
	}
	next := s.withReplacement(Segment{Route: segment.getClientRoute(s.group), Phase: Absent})
	return next, Effect{Action: ActionDelete, Span: segment.Span}
}

func (s *State) applyFinish(route keyspace.Route) *State {
	segment := s.findActive(route, Owned)
	if segment == nil || !segment.IsMoving() || segment.Group != s.group {
		return s
	}
	return s.withReplacement(Segment{Route: segment.getClientRoute(s.group), Phase: Owned})
}

func (s *State) applyAbort(route keyspace.Route) *State {
	segment := s.findActive(route, Prepared)
	if segment == nil {
		return s
	}
	return s.withReplacement(Segment{Route: segment.Route, Phase: Absent})
}

// GetProgress returns what the group has committed for the handoff of route, a moving route of
// the catalog. The result for a handoff that the catalog has already ended is arbitrary.
func (s *State) GetProgress(route keyspace.Route) pb.HandoffReport_Phase {
	segment := s.Find(route.Start)
	isSource := route.SourceGroup == s.group
	isForgotten := segment.Generation == 0 && route.Generation <= s.routeVersion
	switch {
	case segment.Generation != route.Generation && !isForgotten:
		return pb.HandoffReport_PHASE_UNSPECIFIED
	case segment.Phase == Prepared:
		return pb.HandoffReport_PREPARED
	case segment.Phase == Released:
		return pb.HandoffReport_RELEASED
	case segment.Phase == Importing:
		return pb.HandoffReport_ACQUIRED
	case segment.Phase == Owned && !isSource:
		return pb.HandoffReport_IMPORTED
	case segment.Phase == Absent && isSource:
		return pb.HandoffReport_DELETED
	case segment.Cancelled:
		return pb.HandoffReport_CANCELLED
	default:
		return pb.HandoffReport_PHASE_UNSPECIFIED
	}
}
