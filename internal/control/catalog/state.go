package catalog

import (
	"errors"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// RetainedRequestCount is the number of request IDs whose results are remembered.
const RetainedRequestCount = 10_000

// The reasons for which a command is rejected. A rejected command changes nothing but the time.
var (
	ErrStaleTerm = errors.New("the command was decided in another term")
	ErrInvalid   = errors.New("invalid request")
	ErrNotFound  = errors.New("not found")
	// ErrConflict reports that the state does not permit the command.
	ErrConflict = errors.New("conflict")
	// ErrStaleRoute reports that a route has changed since the command was planned, or is moving.
	ErrStaleRoute = errors.New("the route has changed")
)

// rejection is an error that matches its kind, without the kind's text.
type rejection struct {
	kind    error
	message string
}

func (r rejection) Error() string { return r.message }
func (r rejection) Unwrap() error { return r.kind }

// Errorf returns an error that matches kind, one of this package's errors.
func Errorf(kind error, format string, arguments ...any) error {
	return rejection{kind, fmt.Sprintf(format, arguments...)}
}

// State is the catalog. Only [State.Apply] changes it.
type State struct {
	View
	lastRouteID keyspace.RouteID
	lastGroupID keyspace.GroupID
	// requestOrder holds the keys of requests, oldest first.
	requestOrder []uint64
	// term is the term of the command being applied.
	term uint64
}

// NewState returns a catalog that is not initialized.
func NewState() *State {
	return &State{View: View{
		routes: map[keyspace.RouteID]*RouteInfo{}, groups: map[keyspace.GroupID]*group{},
		nodes: map[string]*pb.NodeRecord{}, nodeGroups: map[string]keyspace.GroupID{},
		removedNodes: map[string]bool{}, drainedHosts: map[string]bool{},
		requests: map[uint64]*pb.CommandResult{}, decisions: decisionLog{foldable: map[foldKey]uint64{}},
	}}
}

// Apply executes the command of a log entry with entryTerm and timeMs. It retains parts of command,
// which the caller must not modify afterwards.
func (s *State) Apply(command *pb.CatalogCommand, entryTerm uint64, timeMs int64) (*pb.CommandResult, error) {
	s.timeMs = max(s.timeMs, timeMs)
	if s.HasUnrecordedRecovery(entryTerm) {
		s.skipLostIDs()
	}
	if entryTerm != s.term {
		s.reserveEarlierReplicaIDs()
	}
	s.term = entryTerm
	if command.Term != entryTerm {
		return nil, fmt.Errorf("command of term %d in an entry of term %d: %w", command.Term, entryTerm, ErrStaleTerm)
	}
	if result := s.GetRequestResult(command.RequestId); result != nil {
		return result, nil
	}
	result := &pb.CommandResult{}
	previousVersion := s.version
	if err := s.executeCommand(command, result); err != nil {
		return nil, err
	}
	if s.version != previousVersion {
		result.Version = s.version
		if command.GetCommitPlan() == nil {
			s.recordIssuer(command.IssuerId)
		}
	}
	s.rememberRequest(command.RequestId, result)
	return result, nil
}

// GetRequestResult returns the result of the command that succeeded with requestID, or nil.
func (v *View) GetRequestResult(requestID uint64) *pb.CommandResult { return v.requests[requestID] }

func (s *State) executeCommand(command *pb.CatalogCommand, result *pb.CommandResult) (err error) {
	if initialize := command.GetInitialize(); initialize != nil {
		return s.initialize(initialize)
	}
	if s.clusterID == 0 {
		return Errorf(ErrConflict, "the catalog is not initialized")
	}
	if s.recovery.attempt != nil && !s.IsPermittedDuringRecovery(command) {
		return ErrAwaitsRecovery
	}
	switch action := command.Action.(type) {
	case *pb.CatalogCommand_ChangeRoutes:
		err = s.changeRoutes(action.ChangeRoutes)
	case *pb.CatalogCommand_UpdateHandoffs:
		s.updateHandoffs(action.UpdateHandoffs.GetUpdates())
	case *pb.CatalogCommand_UpdateSettings:
		err = s.updateSettings(action.UpdateSettings)
	case *pb.CatalogCommand_RegisterNode:
		err = s.registerNode(action.RegisterNode)
	case *pb.CatalogCommand_UpdateLiveness:
		s.setDownSince(action.UpdateLiveness.GetDownNodes(), action.UpdateLiveness.GetDownSinceMs())
		s.setDownSince(action.UpdateLiveness.GetUpNodes(), 0)
	case *pb.CatalogCommand_RemoveNode:
		err = s.removeNode(action.RemoveNode)
	case *pb.CatalogCommand_SetNodeRemoved:
		err = s.setNodeRemoved(action.SetNodeRemoved.GetName(), action.SetNodeRemoved.GetRemoved())
	case *pb.CatalogCommand_SetHostDrained:
		err = s.setHostDrained(action.SetHostDrained.GetHost(), action.SetHostDrained.GetDrained())
	case *pb.CatalogCommand_ExpireHistory:
		s.expireHistory(action.ExpireHistory)
	case *pb.CatalogCommand_CreateGroups:
		result.Groups, err = s.createGroups(action.CreateGroups.GetGroups())
	case *pb.CatalogCommand_SetGroupState:
		err = s.setGroupState(keyspace.GroupID(action.SetGroupState.GetGroup()), action.SetGroupState.GetState())
	case *pb.CatalogCommand_ReplaceMember:
		if id := action.ReplaceMember.GetVacantGroup(); id != 0 {
			return s.addMember(keyspace.GroupID(id), action.ReplaceMember.GetSpare())
		}
		err = s.replaceMember(action.ReplaceMember.GetName(), action.ReplaceMember.GetSpare())
	case *pb.CatalogCommand_FinishReplacement:
		err = s.finishReplacement(action.FinishReplacement)
	case *pb.CatalogCommand_AdoptMembers:
		err = s.adoptMembers(action.AdoptMembers)
	case *pb.CatalogCommand_BeginRecovery:
		err = s.beginRecovery(action.BeginRecovery)
	case *pb.CatalogCommand_StagePlan:
		err = s.stagePlan(action.StagePlan)
	case *pb.CatalogCommand_CommitPlan:
		err = s.commitPlan(action.CommitPlan)
	case *pb.CatalogCommand_DiscardOldCopies:
		s.discardOldCopies()
	case *pb.CatalogCommand_ChangeUser:
		err = s.changeUser(action.ChangeUser)
	case *pb.CatalogCommand_AdoptUsers:
		s.adoptUsers(action.AdoptUsers)
	default:
		err = Errorf(ErrInvalid, "the command has no known action")
	}
	return err
}

func (s *State) rememberRequest(requestID uint64, result *pb.CommandResult) {
	if requestID == 0 {
		return
	}
	s.requests[requestID] = result
	s.requestOrder = append(s.requestOrder, requestID)
	if len(s.requestOrder) > RetainedRequestCount {
		delete(s.requests, s.requestOrder[0])
		s.requestOrder = s.requestOrder[1:]
	}
}
