package store

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

var errForcedLog = errors.New("a forced log changes no ownership until it has installed a plan")

// EncodeSeal returns the log entry of request. Every replica must support [version.PlannedRecovery]. The entry raises
// the group's cluster version to that, because a forced group takes no settings from the catalog.
func EncodeSeal(request *pb.SealGroupRequest) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(appendEntryHeader(nil, kindSeal), request)
}

// EncodeInstall returns the log entry of request, which must follow its Seal.
func EncodeInstall(request *pb.InstallPlanRequest) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(appendEntryHeader(nil, kindInstall), request)
}

// Describe returns the part of the group's inventory that its applied state determines, with the page of spans that
// begins at startKey. term is the replica's.
func (s *Store) Describe(term uint64, startKey []byte) *pb.GroupInventory {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	inventory := s.state.ownership.Describe(max(term, s.state.position.Term), startKey)
	inventory.AppliedIndex = s.state.position.Index
	inventory.SettingsRevision = s.state.settings.Revision
	inventory.IdempotencyRetentionMs = s.state.settings.IdempotencyRetention.Milliseconds()
	inventory.RestoreEpoch = s.state.fences.GetEpoch(wire.RestoreJob)
	inventory.ImportEpoch = s.state.fences.GetMaxImportEpoch()
	inventory.Revision = s.state.revision
	inventory.LastLoanStartTimeMs = s.state.transactions.GetLastLoanStartTime()
	return inventory
}

// observeTerm precedes each entry.
func (a *applier) observeTerm(term uint64) {
	a.term = term
	if s := &a.store.state; s.settings.Enables(version.PlannedRecovery) {
		s.ownership = s.ownership.ObserveTerm(term)
	}
}

func (a *applier) applySeal(body []byte) error {
	var request pb.SealGroupRequest
	if err := proto.Unmarshal(body, &request); err != nil {
		return fmt.Errorf("decode Seal: %w", err)
	}
	s := &a.store.state
	s.ownership, a.rejection = s.ownership.Seal(&request)
	if a.rejection == nil && !s.settings.Enables(version.PlannedRecovery) {
		raised := *s.settings
		raised.ClusterVersion = uint32(version.PlannedRecovery)
		s.settings = &raised
	}
	return nil
}

// applyInstall changes no record, but takes the other effects of the steps that the plan stands for.
func (a *applier) applyInstall(body []byte) error {
	var request pb.InstallPlanRequest
	if err := proto.Unmarshal(body, &request); err != nil {
		return fmt.Errorf("decode Install: %w", err)
	}
	s := &a.store.state
	sealed := s.ownership
	s.ownership, a.rejection = sealed.Install(&request, a.term)
	if s.ownership == sealed || s.ownership.IsSealed() {
		return nil
	}
	for _, previous := range sealed.SpanStates() {
		if previous.Phase == ownership.Prepared { // As after Abort.
			s.transactions.DeleteSpan(previous.Span)
		}
		if previous.LacksResults { // Its source may have lost them, or may no longer be its origin.
			s.sessions.ForgetDeferredSessions(previous.Span, s.logTime)
		}
	}
	for _, installed := range s.ownership.SpanStates() {
		if installed.Phase == ownership.Released && sealed.Find(installed.Start).IsAcquired() {
			s.idempotency.beginMove(installed.Span, s.logTime)
		}
	}
	s.idempotency.updateMoves(s.ownership, &ownership.Effect{}, s.logTime)
	s.revision = max(s.revision, min(request.GetMinRevision(), MaxRaisedRevision))
	if startTime := request.GetAbortedStartTimeMs(); startTime != 0 {
		s.transactions.AbortLoans(startTime)
	}
	a.store.removals.reset()
	a.store.writes.reset()
	s.history.Reset(s.stamp) // The plan has moved spans without a Release or an Acquire.
	return nil
}
