package controller

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// This file reconciles the catalog with its groups after a forced recovery of either.

// needsRenewal reports whether a forced recovery of its group has left member out. A member that the survivor
// did not know is not among the removed IDs, but may hold entries that conflict with the new log too.
func (l *leader) needsRenewal(group *groupState, member *pb.Member) bool {
	report := group.report
	isConfigured := slices.ContainsFunc(report.Replicas, func(replica *pb.ReplicaReport) bool {
		return replica.ReplicaId == member.ReplicaId
	})
	isLeftOut := report.Forced && !isConfigured && member.ReplicaId <= group.lastEarlierReplicaID
	return (isLeftOut || slices.Contains(report.RemovedReplicaIds, member.ReplicaId)) && !l.hasUnknownVoter(report)
}

// hasUnknownVoter reports whether a forced recovery of the catalog has lost the addition of a voter.
func (l *leader) hasUnknownVoter(report *pb.GroupReport) bool {
	return report.Group != uint32(keyspace.CatalogGroup) &&
		slices.ContainsFunc(report.Replicas, func(replica *pb.ReplicaReport) bool {
			return !replica.Learner && l.view.IsReplicaSkipped(replica.ReplicaId)
		})
}

// adoptVoters repeats the replacements that a forced recovery of the catalog has lost.
func (l *leader) adoptVoters(record *pb.GroupRecord, report *pb.GroupReport) {
	id := keyspace.GroupID(record.Id)
	if !l.hasUnknownVoter(report) || report.GroupTerm < l.getGroup(id).report.GetGroupTerm() {
		return
	}
	adoption := &pb.AdoptMembers{Group: record.Id}
	for _, replica := range report.Replicas {
		if !replica.Learner {
			adoption.Members = append(adoption.Members,
				&pb.Member{ReplicaId: replica.ReplicaId, Name: replica.Name, Address: replica.Address})
		}
	}
	if l.view.CheckAdoption(adoption) == nil {
		l.proposeOnce(proposalKey{purpose: "adopt the voters after a forced recovery", group: id},
			&pb.CatalogCommand{Action: &pb.CatalogCommand_AdoptMembers{AdoptMembers: adoption}})
	}
}

// mayBeReissued reports whether two replicas can have replicaID, because a forced recovery below cluster version 3 has
// skipped no ID.
func (l *leader) mayBeReissued(replicaID uint64) bool {
	return l.view.Settings().GetMayHaveReissuedVersions() && l.view.PrecedesSkippedIDs(replicaID)
}

// checkGroupChange refuses to remove a group whose activation a forced recovery may have lost.
func (l *leader) checkGroupChange(command *pb.CatalogCommand) error {
	change := command.GetSetGroupState()
	isLeaving := change.GetState() == pb.GroupRecord_DRAINING || change.GetState() == pb.GroupRecord_REMOVED
	record := l.view.GetGroup(keyspace.GroupID(change.GetGroup()))
	precedesRecovery := func(member *pb.Member) bool { return l.view.PrecedesLatestRecovery(member.ReplicaId) }
	if isLeaving && record.GetState() == pb.GroupRecord_CREATING && slices.ContainsFunc(record.Members, precedesRecovery) {
		return catalog.Errorf(catalog.ErrConflict, "a forced recovery of the catalog may have lost the activation of "+
			"group %d, so it may store keys; start its nodes", record.Id)
	}
	return nil
}

// hasLeftGroup reports whether the storage group of the replica of request has reported without it, or this leader has
// removed that group.
func (l *leader) hasLeftGroup(request *pb.RegisterNodeRequest) bool {
	isSame := func(replica *pb.ReplicaReport) bool {
		return replica.ReplicaId == request.ReplicaId && (replica.Name == "" || replica.Name == request.Node.Name)
	}
	mayListReplica := func(record *pb.GroupRecord) bool {
		report := l.getGroup(keyspace.GroupID(record.Id)).report
		return report == nil || slices.ContainsFunc(report.Replicas, isSame)
	}
	id := keyspace.GroupID(request.Group)
	if record := l.view.GetGroup(id); record != nil {
		return !mayListReplica(record)
	}
	removed := l.groups[id] // The reports of a group that the catalog has lost are not stored.
	return removed != nil && slices.ContainsFunc(removed.report.GetReplicas(), isSame)
}

// isReplicaRetired reports whether the catalog or its group has removed the replica of request.
func (l *leader) isReplicaRetired(request *pb.RegisterNodeRequest) bool {
	replicaID := request.ReplicaId
	if !l.view.IsReplicaSkipped(replicaID) {
		isAmbiguous := !request.Node.Catalog && l.mayBeReissued(replicaID)
		return l.view.IsReplicaRetired(replicaID) && (!isAmbiguous || l.hasLeftGroup(request))
	}
	for _, group := range l.groups {
		if slices.Contains(group.report.GetRemovedReplicaIds(), replicaID) {
			return true
		}
	}
	return false
}

// isReplicaAbandoned reports whether the replica of request is empty, and stems from a replacement that a forced
// recovery has lost before any group added it. No group would ever remove it.
func (l *leader) isReplicaAbandoned(request *pb.RegisterNodeRequest) bool {
	mayListReplica := func(record *pb.GroupRecord) bool {
		report := l.getRecentReport(keyspace.GroupID(record.Id))
		return report == nil || slices.ContainsFunc(report.Replicas, func(replica *pb.ReplicaReport) bool {
			return replica.ReplicaId == request.ReplicaId
		})
	}
	return request.IsEmpty && l.view.IsReplicaSkipped(request.ReplicaId) &&
		!slices.ContainsFunc(l.view.ListGroups(), mayListReplica)
}

// hasUnlistedReplica reports whether a node of no group runs a replica whose record a forced recovery may have lost.
func (l *leader) hasUnlistedReplica(name string) bool {
	replicaID := l.nodes[name].heartbeat.GetReplicaId()
	return l.view.IsReplicaSkipped(replicaID) || l.mayBeReissued(replicaID)
}

// getUnlistedGroup returns [pb.NodeRecord.UnlistedGroup].
func (l *leader) getUnlistedGroup(request *pb.RegisterNodeRequest) uint32 {
	if l.view.IsReplicaSkipped(request.ReplicaId) && l.view.GetGroup(keyspace.GroupID(request.Group)) == nil {
		return request.Group
	}
	return 0
}

// findUnlistedGroups returns the registered addresses of each group that a forced recovery has lost.
func (l *leader) findUnlistedGroups() map[keyspace.GroupID][]string {
	addresses := map[keyspace.GroupID][]string{}
	for _, node := range l.view.ListNodes() {
		if id := keyspace.GroupID(node.UnlistedGroup); id != 0 {
			addresses[id] = append(addresses[id], node.Address)
		}
	}
	return addresses
}

// checkRoutesAreCurrent refuses a command that depends on the routes, if a forced recovery may have lost a version
// that a group has applied. A drain would otherwise erase a group whose routes the catalog does not know.
func (l *leader) checkRoutesAreCurrent(command *pb.CatalogCommand) error {
	state := command.GetSetGroupState().GetState()
	dependsOnRoutes := len(command.GetChangeRoutes().GetChanges()) > 0 || command.GetUpdateHandoffs() != nil ||
		state == pb.GroupRecord_DRAINING || state == pb.GroupRecord_REMOVED
	if err := l.checkGroupChange(command); err != nil {
		return err
	}
	if err := l.checkDrainedGroup(command.GetSetGroupState()); err != nil {
		return err
	}
	if !dependsOnRoutes || !l.view.MayLackVersions() {
		return nil
	}
	for _, record := range l.view.ListGroups() {
		switch report := l.getGroup(keyspace.GroupID(record.Id)).report; {
		case report == nil && record.State != pb.GroupRecord_CREATING:
			return rpc.Errorf(rpc.CodeUnavailable,
				"group %d has not reported its route version since the forced recovery of the catalog", record.Id)
		case report.GetRouteVersion() > l.view.Version():
			return catalog.Errorf(catalog.ErrConflict, "group %d has applied route version %d, but the forced recovery has "+
				"left the catalog at version %d; back up, and restore into a new cluster",
				record.Id, report.RouteVersion, l.view.Version())
		}
	}
	return nil
}

// mayPrecedeSourceRecovery reports whether the source of route may have had a forced recovery since its creation.
func (l *leader) mayPrecedeSourceRecovery(route keyspace.Route) bool {
	source := l.getGroup(route.SourceGroup)
	return source.report.GetGroupTerm() >= statemachine.ForcedTermGap &&
		uint64(route.Generation) <= source.lastEarlierVersion
}

// checkDrainedGroup refuses to drain or remove a group without routes until it reports that it stores no span. A
// catalog that has issued lost versions again cannot tell from the group's route version that it has lost a move.
func (l *leader) checkDrainedGroup(command *pb.SetGroupState) error {
	id := keyspace.GroupID(command.GetGroup())
	isLeaving := command.GetState() == pb.GroupRecord_DRAINING || command.GetState() == pb.GroupRecord_REMOVED
	record := l.view.GetGroup(id)
	if !isLeaving || !l.view.Settings().GetMayHaveReissuedVersions() || record == nil ||
		record.State == pb.GroupRecord_CREATING || l.view.CountGroupHandoffs(id) > 0 {
		return nil
	}
	for range l.view.GroupRoutes(id) {
		return nil
	}
	switch report := l.getGroup(id).report; {
	case report == nil:
		return rpc.Errorf(rpc.CodeUnavailable, "group %d has not reported whether it stores a range", id)
	case report.StoresSpans && report.RouteVersion <= l.view.Version(): // The caller refuses a later version.
		return catalog.Errorf(catalog.ErrConflict, "group %d stores a range whose move a forced recovery of the catalog "+
			"may have lost; back up, and restore into a new cluster", id)
	}
	return nil
}

func (l *leader) listAllRoutes(id keyspace.GroupID) *pb.AllRoutes {
	all := &pb.AllRoutes{Version: l.view.Version()}
	// The first version after the upgrade ends the earlier history, whose moves may share generations with lost ones.
	if l.view.Settings().GetMayHaveReissuedVersions() && !l.view.MayLackVersions() {
		all.Moves = l.view.ListRecentMoves(id)
	}
	for route := range l.view.GroupRoutes(id) {
		all.Routes = append(all.Routes, pb.NewRoute(route.Route))
	}
	for route := range l.view.GroupHandoffs(id) {
		if route.SourceGroup == id {
			progress := l.getProgress(route.Route)
			phase := progress.phase
			if route.IsSuperseded {
				phase = max(phase, pb.HandoffReport_ACQUIRED)
			}
			all.Progress = append(all.Progress, &pb.HandoffReport{
				Generation: uint64(route.Generation), Span: pb.NewSpan(route.Span), Phase: phase, IsAborted: progress.isAborted,
			})
		}
	}
	return all
}
