package catalog

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// This file holds the catalog's part of a recovery. BeginRecovery freezes routes, groups and settings, StagePlan
// stores the plan, and CommitPlan activates it once every group has installed it.

const (
	// importEpochTermShift is the position of the term in an import's epoch.
	importEpochTermShift = 32
	// maxDiscardingCount is the number of superseded handoffs up to which DiscardOldCopies adds some. Each directive
	// lists them, and they take about a quarter of maxHandoffRouteBytes at most.
	maxDiscardingCount = 500
)

// recoveryState is the part of a [View] that recoveries change. Its messages are immutable.
type recoveryState struct {
	// result is nil until the first CommitPlan.
	result *pb.RecoveryResult
	// attempt is nil, and stages empty, unless a recovery is in progress.
	attempt                *pb.BeginRecovery
	stages                 []*pb.StagePlan
	oldCopies              oldCopySet
	wasForcedBeforeUpgrade bool
}

// IsForced reports whether the log may have lost entries since the last plan. Its routes and storage groups are then
// only hints.
func (v *View) IsForced() bool {
	return len(v.skippedReplicaIDs) > int(v.recovery.result.GetSkippedRangeCount())
}

// WasForcedBeforeUpgrade reports whether the force precedes [version.PlannedRecovery], and no recovery has begun since.
func (v *View) WasForcedBeforeUpgrade() bool { return v.recovery.wasForcedBeforeUpgrade }

// AwaitsRecovery reports whether only a CommitPlan may change the routes, the storage groups and their settings.
func (v *View) AwaitsRecovery() bool { return v.IsForced() || v.recovery.attempt != nil }

// GetRecoveryAttempt returns the recovery in progress, or nil.
func (v *View) GetRecoveryAttempt() *pb.BeginRecovery { return v.recovery.attempt }

// GetRecoveryResult returns the outcome of the finished recoveries, or nil.
func (v *View) GetRecoveryResult() *pb.RecoveryResult { return v.recovery.result }

// GetLatestIncarnation returns the incarnation of the last recovery that has begun, or 0.
func (v *View) GetLatestIncarnation() uint64 {
	return max(v.recovery.attempt.GetIncarnation(), v.recovery.result.GetIncarnation())
}

// ListStagedLosses returns the lossy spans of all attempts of the recovery in progress.
func (v *View) ListStagedLosses() (spans []*pb.LossySpan) {
	for _, stage := range v.recovery.stages {
		spans = append(spans, stage.LossySpans...)
	}
	return spans
}

// IsStagedAsForced reports whether some attempt of the recovery in progress has found the group forced.
func (v *View) IsStagedAsForced(group uint32) bool {
	return slices.ContainsFunc(v.recovery.stages, func(stage *pb.StagePlan) bool {
		return slices.Contains(stage.ForcedGroups, group)
	})
}

// ListOldCopies returns the handoffs whose sources keep their copies until DiscardOldCopies. It must not be modified.
func (v *View) ListOldCopies() []keyspace.Route { return v.recovery.oldCopies.handoffs }

// HasOldCopies reports whether the group stores an old copy, or must delete one at its source.
func (v *View) HasOldCopies(id keyspace.GroupID) bool {
	return slices.ContainsFunc(v.ListOldCopies(), func(handoff keyspace.Route) bool {
		return handoff.Group == id || handoff.SourceGroup == id
	})
}

// GetFirstImportEpoch returns the lowest epoch that the leader of term may issue to an import.
func (v *View) GetFirstImportEpoch(term uint64) uint64 {
	return v.recovery.result.GetFirstImportEpoch() + (term-v.recovery.result.GetTerm())<<importEpochTermShift
}

// LastRouteID returns the highest route ID that may have been issued.
func (s *State) LastRouteID() keyspace.RouteID { return s.lastRouteID }

// IsStorageReplicaRetired is [View.IsReplicaRetired] for a replica of a storage group on the node called name. It is
// false if a recovery, and no replacement or drain, may have unlisted the replica.
func (v *View) IsStorageReplicaRetired(group keyspace.GroupID, replicaID uint64, name string) bool {
	result := v.recovery.result
	if v.IsForced() || slices.Contains(result.GetDroppedGroups(), uint32(group)) {
		return false
	}
	if replicaID > result.GetLastUnknownReplicaId() {
		return v.IsReplicaRetired(replicaID)
	}
	isSame := func(member *pb.Member) bool { return member.ReplicaId == replicaID && member.Name == name }
	return slices.ContainsFunc(result.GetKnownMembers(), isSame) &&
		!slices.ContainsFunc(ListReplicas(v.GetGroup(group)), isSame)
}

// ErrAwaitsRecovery is the refusal of a request while [View.AwaitsRecovery].
var ErrAwaitsRecovery = Errorf(ErrConflict,
	"the cluster awaits the end of a forced recovery; \"hollowbrook status\" says what it needs")

// IsPermittedDuringRecovery reports whether command leaves the routes, the storage groups and their settings alone, or
// belongs to the recovery.
func (v *View) IsPermittedDuringRecovery(command *pb.CatalogCommand) bool {
	switch action := command.Action.(type) {
	case *pb.CatalogCommand_UpdateSettings:
		// No group stores these settings, except for the version, which the recovery needs.
		update := action.UpdateSettings
		return proto.Equal(update, &pb.SettingsUpdate{
			ClusterVersion:     update.ClusterVersion,
			SchedulerPaused:    update.SchedulerPaused,
			ReplacementDelayMs: update.ReplacementDelayMs,
		})
	case *pb.CatalogCommand_ReplaceMember:
		return v.GetNode(action.ReplaceMember.GetName()).GetCatalog()
	case *pb.CatalogCommand_FinishReplacement:
		return keyspace.GroupID(action.FinishReplacement.GetGroup()) == keyspace.CatalogGroup
	case *pb.CatalogCommand_Initialize,
		*pb.CatalogCommand_RegisterNode, *pb.CatalogCommand_UpdateLiveness, *pb.CatalogCommand_SetNodeRemoved,
		*pb.CatalogCommand_SetHostDrained, *pb.CatalogCommand_ExpireHistory, *pb.CatalogCommand_BeginRecovery,
		*pb.CatalogCommand_StagePlan, *pb.CatalogCommand_CommitPlan, *pb.CatalogCommand_ChangeUser,
		*pb.CatalogCommand_AdoptUsers:
		return true
	}
	return false
}

func (s *State) beginRecovery(command *pb.BeginRecovery) error {
	resumed := command.GetResumedIncarnation()
	isReplaced := resumed != 0 && resumed != s.recovery.attempt.GetIncarnation()
	if isReplaced || command.GetIncarnation() <= max(s.GetLatestIncarnation(), s.version) {
		return Errorf(ErrConflict, "incarnation %d is outdated", command.GetIncarnation())
	}
	if command.IsCatalogOutdated && !s.IsForced() {
		s.skipLostIDs()
	}
	var stages []*pb.StagePlan
	for _, stage := range s.recovery.stages {
		if len(stage.LossySpans)+len(stage.ForcedGroups) > 0 {
			stages = append(stages, &pb.StagePlan{LossySpans: stage.LossySpans, ForcedGroups: stage.ForcedGroups})
		}
	}
	s.recovery.attempt = command
	s.recovery.stages = stages
	s.recovery.wasForcedBeforeUpgrade = false
	return nil
}

func (s *State) checkAttempt(incarnation uint64) error {
	if s.recovery.attempt == nil || incarnation != s.recovery.attempt.Incarnation {
		return Errorf(ErrConflict, "incarnation %d is not in progress", incarnation)
	}
	return nil
}

func (s *State) stagePlan(command *pb.StagePlan) error {
	if err := s.checkAttempt(command.GetIncarnation()); err != nil {
		return err
	}
	s.recovery.stages = append(s.recovery.stages, command)
	return nil
}

// joinStages returns the whole staged plan.
func (s *State) joinStages() *pb.StagePlan {
	plan := &pb.StagePlan{}
	for _, stage := range s.recovery.stages {
		plan.Routes = append(plan.Routes, stage.Routes...)
		plan.SupersededHandoffs = append(plan.SupersededHandoffs, stage.SupersededHandoffs...)
		plan.OldCopies = append(plan.OldCopies, stage.OldCopies...)
		plan.LossySpans = append(plan.LossySpans, stage.LossySpans...)
		plan.ForcedGroups = append(plan.ForcedGroups, stage.ForcedGroups...)
	}
	return plan
}

func (s *State) commitPlan(command *pb.CommitPlan) error {
	if err := s.checkAttempt(command.GetIncarnation()); err != nil {
		return err
	}
	plan := s.joinStages()
	if err := s.checkPlan(command, plan); err != nil {
		return err
	}
	previous := s.recovery.result
	result := &pb.RecoveryResult{
		Incarnation:          command.Incarnation,
		Version:              command.Version,
		FirstImportEpoch:     command.FirstImportEpoch,
		Term:                 s.term,
		TimeMs:               s.timeMs,
		SkippedRangeCount:    uint32(len(s.skippedReplicaIDs)),
		ForcedGroups:         sortUnique(plan.ForcedGroups),
		LossySpans:           plan.LossySpans,
		DroppedGroups:        sortUnique(slices.Concat(previous.GetDroppedGroups(), command.DroppedGroups)),
		LastUnknownReplicaId: previous.GetLastUnknownReplicaId(),
		KnownMembers:         previous.GetKnownMembers(),
	}
	if version.EarlierLosses.IsEnabled(s.settings.GetClusterVersion()) {
		result.EarlierLossySpans = slices.Concat(previous.GetEarlierLossySpans(), previous.GetLossySpans())
	}
	s.lastReplicaID = max(s.lastReplicaID, command.LastReplicaId)
	if s.IsForced() {
		result.LastUnknownReplicaId = s.lastReplicaID
		result.KnownMembers = nil
		for _, record := range command.Groups {
			result.KnownMembers = append(result.KnownMembers, ListReplicas(record)...)
		}
		s.decisions.lastSequence = max(s.decisions.lastSequence, uint64(s.timeMs))
	}
	s.replaceGroups(command)
	s.replaceRoutes(command, plan)
	s.settings = proto.CloneOf(s.settings)
	s.settings.Revision = max(s.settings.Revision, command.SettingsRevision) + 1
	restartFeeds(s.settings)
	s.settings.RestoreEpoch = max(s.settings.RestoreEpoch, command.RestoreEpoch)
	s.settings.IdempotencyRetentionMs = cmp.Or(command.IdempotencyRetentionMs, s.settings.IdempotencyRetentionMs)
	s.recovery = recoveryState{result: result, oldCopies: newOldCopySet(pb.DecodeRoutes(plan.OldCopies))}
	return nil
}

func sortUnique(groups []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(groups)))
}

// checkPlan returns an error unless plan gives each key to one of the groups of command.
func (s *State) checkPlan(command *pb.CommitPlan, plan *pb.StagePlan) error {
	isListed := map[keyspace.GroupID]bool{}
	for _, record := range command.Groups {
		id := keyspace.GroupID(record.Id)
		hasMembers := len(record.Members) > 0 || s.GetGroup(id) != nil
		if id == keyspace.CatalogGroup || isListed[id] || !hasMembers {
			return Errorf(ErrInvalid, "the plan has an invalid record of group %d", id)
		}
		isListed[id] = true
	}
	routes := make([]keyspace.Route, len(plan.Routes))
	for index, record := range plan.Routes {
		routes[index] = record.Route.Decode()
	}
	handoffs := pb.DecodeRoutes(slices.Concat(plan.SupersededHandoffs, plan.OldCopies))
	for _, route := range slices.Concat(routes, handoffs) {
		if !isListed[route.Group] || !isListed[route.ServingGroup()] {
			return Errorf(ErrInvalid, "%s names a group that the plan lacks", route)
		}
	}
	if len(command.Groups) == 0 {
		return nil
	}
	if err := keyspace.CheckCoverage(slices.Values(routes)); err != nil {
		return Errorf(ErrInvalid, "the routes of the plan: %v", err)
	}
	return nil
}

// replaceGroups leaves the storage groups of command, without routes.
func (s *State) replaceGroups(command *pb.CommitPlan) {
	previous := map[uint32]*pb.GroupRecord{}
	for _, record := range s.ListGroups() {
		previous[record.Id] = record
		s.forgetMembers(record)
		delete(s.groups, keyspace.GroupID(record.Id))
	}
	s.groupIDs = []keyspace.GroupID{keyspace.CatalogGroup}
	for _, planned := range command.Groups {
		record := proto.CloneOf(planned)
		if len(record.Members) == 0 {
			record = proto.CloneOf(previous[planned.Id])
		} else {
			record.MembershipVersion = max(previous[planned.Id].GetMembershipVersion()+1, uint64(s.timeMs))
			s.registerMembers(record)
		}
		record.State = pb.GroupRecord_ACTIVE
		if previous[planned.Id].GetState() == pb.GroupRecord_DRAINING {
			record.State = pb.GroupRecord_DRAINING
		}
		s.storeGroup(record)
		s.lastGroupID = max(s.lastGroupID, keyspace.GroupID(record.Id))
	}
}

// registerMembers gives each replica of record a node, that node's address and a replica ID.
func (s *State) registerMembers(record *pb.GroupRecord) {
	for _, member := range ListReplicas(record) {
		delete(s.removedNodes, member.Name)
		if s.nodes[member.Name] == nil {
			s.nodes[member.Name] = &pb.NodeRecord{Name: member.Name, Address: member.Address}
		}
		member.Address = s.nodes[member.Name].Address
		if member.ReplicaId == 0 {
			member.ReplicaId = s.newMember(member.Name).ReplicaId
		}
	}
}

// replaceRoutes starts a new history with the routes of plan. Without groups, the first route is yet to be created.
func (s *State) replaceRoutes(command *pb.CommitPlan, plan *pb.StagePlan) {
	s.routes = map[keyspace.RouteID]*RouteInfo{}
	s.routeBytes = 0
	s.table = keyspace.Table{}
	s.history = nil
	s.lineage = nil
	s.version = 0
	s.minNextVersion = command.Version
	s.lastRouteID = max(s.lastRouteID, keyspace.RouteID(command.LastRouteId))
	var next draft
	for _, record := range plan.Routes {
		route := decodeRouteInfo(record)
		route.ChangedAtMs = s.timeMs
		next.added = append(next.added, route)
	}
	s.commitVersion(next)
	for _, record := range s.ListGroups() {
		s.groups[keyspace.GroupID(record.Id)].routeVersion = s.version
	}
	s.superseded = nil
	s.supersedeAll(pb.DecodeRoutes(plan.SupersededHandoffs))
}

func (s *State) supersedeAll(handoffs []keyspace.Route) {
	for _, handoff := range handoffs {
		s.supersedeHandoff(&RouteInfo{Route: handoff, ChangedAtMs: s.timeMs})
	}
}

// discardOldCopies starts with the highest generations, because the deletion of an origin waits for the copy that
// reads through to it.
func (s *State) discardOldCopies() {
	oldCopies := s.ListOldCopies()
	keptCount := max(0, len(oldCopies)-max(0, maxDiscardingCount-len(s.superseded)))
	s.supersedeAll(oldCopies[keptCount:])
	slices.SortStableFunc(s.superseded, func(a, b *RouteInfo) int { return cmp.Compare(a.Generation, b.Generation) })
	s.recovery.oldCopies = newOldCopySet(oldCopies[:keptCount])
}

// expireLossySpans deletes the spans of a recovery from before beforeMs.
func (s *State) expireLossySpans(beforeMs int64) {
	result := s.recovery.result
	if len(result.GetLossySpans())+len(result.GetEarlierLossySpans()) > 0 && result.TimeMs < beforeMs {
		s.recovery.result = proto.CloneOf(result)
		s.recovery.result.LossySpans = nil
		s.recovery.result.EarlierLossySpans = nil
	}
}
