package controller

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// maxTransferWait is how long directives repeat a preferred leader.
	maxTransferWait = time.Second
	// maxPushedRouteCount stops the pushes to a group until its next report. Each push repeats all
	// that is unacknowledged, so a bulk change would otherwise cost quadratic time.
	maxPushedRouteCount = 1000
	// maxDirectiveBytes leaves room in a frame for the envelope of the reply.
	maxDirectiveBytes = transport.MaxFrameSize - 1<<20
)

// groupState is what a group's leader has reported in this term.
type groupState struct {
	report     *pb.GroupReport // The latest one, or nil.
	reportedAt time.Duration
	// ledSince is when the present leader's uninterrupted reports began.
	ledSince time.Duration
	// avoidedUntil is set when a handoff to this group is cancelled.
	avoidedUntil time.Duration
	// releasedAt holds when each source last released a route to this group.
	releasedAt map[keyspace.GroupID]time.Duration
	// shortOfDiskUntil is set when a source has cancelled a handoff because it did not fit on this group's disk.
	shortOfDiskUntil time.Duration
	// lastEarlierReplicaID is the last replica ID that was issued before the first report of the group's term.
	lastEarlierReplicaID uint64

	// replicas gets the pushed directives.
	replicas                                    *rpc.Group
	pushedRouteVersion, pushedMembershipVersion uint64
	// pushedRouteCount is the size of the pushes since the latest report.
	pushedRouteCount int
	// preferredLeader is in the directives until preferredUntil, for the leader of preferredTerm.
	preferredLeader, preferredTerm uint64
	preferredUntil                 time.Duration
	// leaderFixedUntil keeps balancing from undoing a transfer.
	leaderFixedUntil time.Duration
	// drainedSince is when a draining group was first seen without routes, or 0.
	drainedSince  time.Duration
	lastDrainSkip time.Duration
}

// needsRenewal reports whether a forced recovery of the group has left member out. A member that the survivor
// did not know is not among the removed IDs, but may hold entries that conflict with the new log too.
func (g *groupState) needsRenewal(member *pb.Member) bool {
	isConfigured := slices.ContainsFunc(g.report.Replicas, func(replica *pb.ReplicaReport) bool {
		return replica.ReplicaId == member.ReplicaId
	})
	isLeftOut := g.report.Forced && !isConfigured && member.ReplicaId <= g.lastEarlierReplicaID
	return isLeftOut || slices.Contains(g.report.RemovedReplicaIds, member.ReplicaId)
}

func (l *leader) getGroup(id keyspace.GroupID) *groupState {
	if l.groups[id] == nil {
		l.groups[id] = &groupState{
			releasedAt: map[keyspace.GroupID]time.Duration{}, replicas: rpc.NewGroup(l.calls, nil, callTimeout),
		}
	}
	return l.groups[id]
}

// getRecentReport returns nil if the group's leader is unresponsive.
func (l *leader) getRecentReport(id keyspace.GroupID) *pb.GroupReport {
	if group := l.groups[id]; group != nil && l.now()-group.reportedAt <= timing.MaxReportAge {
		return group.report
	}
	return nil
}

// findLeader returns the member that leads a group, or nil if that is unknown.
func (l *leader) findLeader(record *pb.GroupRecord) *pb.Member {
	replicas := catalog.ListReplicas(record)
	if index := findReplicaID(replicas, l.getRecentReport(keyspace.GroupID(record.Id)).GetLeaderReplicaId()); index >= 0 {
		return replicas[index]
	}
	return nil
}

func (l *leader) reportGroup(report *pb.GroupReport, reply func(*pb.GroupDirective, error)) {
	l.metrics.reports.Inc()
	id := keyspace.GroupID(report.Group)
	record := l.view.GetGroup(id)
	values := issuedValues{incarnation: report.Incarnation}
	if record != nil {
		values.routeVersion = report.RouteVersion
		for _, replica := range report.Replicas {
			values.replicaID = max(values.replicaID, replica.ReplicaId)
		}
	}
	if err := l.recoverer.observeValues(values); err != nil {
		reply(nil, err)
		return
	}
	if id == keyspace.CatalogGroup || findReplicaID(catalog.ListReplicas(record), report.LeaderReplicaId) < 0 {
		reply(nil, rpc.Errorf(rpc.CodeNotFound, "replica %d is no member of storage group %d", report.LeaderReplicaId, id))
		return
	}
	if report.GroupTerm >= l.getGroup(id).report.GetGroupTerm() {
		l.storeReport(record, report)
	}
	l.recordLoad(report)
	if l.recoverer.isAwaited() {
		reply(nil, catalog.ErrAwaitsRecovery)
		return
	}
	for _, window := range report.Windows {
		if window.GetGroup() != report.Group {
			continue
		}
		if l.scheduler.Observe(window, l.schedulerView, l.readClock()) {
			l.requestSchedulerRound()
		}
	}
	if !report.NeedsRecovery { // A forced log may have lost what it reported before.
		l.observeHandoffs(id, report.Handoffs)
	}
	reply(l.newDirective(record, report.RouteVersion), nil)
}

// reportCatalogGroup lets the catalog's own group share the code of storage groups.
func (l *leader) reportCatalogGroup() {
	status := l.replica.Status()
	record := l.view.GetGroup(keyspace.CatalogGroup)
	l.storeReport(record, &pb.GroupReport{
		GroupTerm: l.term, LeaderReplicaId: l.process.Directory.Identity().ReplicaID,
		Replicas: serverconfig.NewReplicaReports(status), RemovedReplicaIds: status.RemovedIDs, Forced: status.Forced,
		NeedsFormerMembers: status.NeedsFormerMembers,
	})
	if voters := l.listDesiredVoters(record); voters != nil {
		l.replica.SetDesiredMembers(voters)
	}
}

// storeReport records the report of a group's newest leader, and commits what follows from it.
func (l *leader) storeReport(record *pb.GroupRecord, report *pb.GroupReport) {
	id := keyspace.GroupID(record.Id)
	group := l.getGroup(id)
	isNewLeader := l.getRecentReport(id).GetLeaderReplicaId() != report.LeaderReplicaId
	if report.GroupTerm != group.report.GetGroupTerm() {
		group.lastEarlierReplicaID = l.view.LastReplicaID()
	}
	group.report = report
	group.reportedAt = l.now()
	group.pushedRouteCount = 0
	if isNewLeader {
		group.ledSince = l.now()
		l.publishRoutes(true)
	}
	if record.State == pb.GroupRecord_CREATING {
		l.proposeOnce(proposalKey{purpose: "activate group", group: id},
			planning.NewGroupStateCommand(id, pb.GroupRecord_ACTIVE))
	}
	for _, member := range record.Members {
		if group.needsRenewal(member) {
			l.proposeOnce(proposalKey{purpose: "renew replica after forced recovery", group: id, node: member.Name},
				planning.NewReplaceCommand(member.Name, member.Name))
		}
	}
	if downIDs := l.listDownLearners(record); isReplacing(record) && hasOnlyDesiredVoters(record, report, downIDs) {
		finish := &pb.FinishReplacement{Group: record.Id, MembershipVersion: record.MembershipVersion, LearnerIds: downIDs}
		l.proposeOnce(proposalKey{purpose: "finish replacement", group: id}, &pb.CatalogCommand{
			Action: &pb.CatalogCommand_FinishReplacement{FinishReplacement: finish},
		})
	}
}

func isReplacing(record *pb.GroupRecord) bool {
	return len(record.Departing) > 0 || slices.ContainsFunc(record.Members, (*pb.Member).GetLearner)
}

// listDownLearners returns the learners that are down and replace no departing member. A forced recovery has left them
// out. The record still has one as a voter if the group has grown while it was demoted.
func (l *leader) listDownLearners(record *pb.GroupRecord) (ids []uint64) {
	if len(record.Departing) == 0 || len(record.SpareNames) < len(record.Departing) {
		return nil
	}
	for _, member := range record.Members {
		report := l.findReplicaReport(record, member)
		if report.GetLearner() && !report.Reachable && !slices.Contains(record.SpareNames, member.Name) {
			ids = append(ids, member.ReplicaId)
		}
	}
	return ids
}

// hasOnlyDesiredVoters reports whether the departing replicas may be erased. Only learnerIDs may lack a vote.
func hasOnlyDesiredVoters(record *pb.GroupRecord, report *pb.GroupReport, learnerIDs []uint64) bool {
	return !report.NeedsFormerMembers && len(report.Replicas) == len(record.Members) &&
		!slices.ContainsFunc(report.Replicas, func(replica *pb.ReplicaReport) bool {
			awaitsVote := replica.Learner && !slices.Contains(learnerIDs, replica.ReplicaId)
			return awaitsVote || findReplicaID(record.Members, replica.ReplicaId) < 0
		})
}

// listDesiredVoters returns nil until the group's report shows that no forced recovery has outdated record.
func (l *leader) listDesiredVoters(record *pb.GroupRecord) []*pb.Member {
	group := l.getGroup(keyspace.GroupID(record.Id))
	if group.report == nil || slices.ContainsFunc(record.Members, group.needsRenewal) {
		return nil
	}
	if !isReplacing(record) {
		return record.Members
	}
	voters := make([]*pb.Member, len(record.Members))
	for index, member := range record.Members {
		voters[index] = &pb.Member{ReplicaId: member.ReplicaId, Name: member.Name, Address: member.Address}
	}
	return voters
}

// countHostLeaders updates the counts by which the leaders on one machine divide its capacity.
func (l *leader) countHostLeaders() {
	l.hostLeaderCounts = map[string]uint32{}
	for _, record := range l.view.ListGroups() {
		if member := l.findLeader(record); member != nil {
			l.hostLeaderCounts[l.view.GetNode(member.Name).GetHost()]++
		}
	}
}

// newDirective returns the directive for a group that has applied the routes up to routeVersion.
func (l *leader) newDirective(record *pb.GroupRecord, routeVersion uint64) *pb.GroupDirective {
	id := keyspace.GroupID(record.Id)
	snapshot := l.routes.Load()
	update := l.view.GetRouteUpdate(id, routeVersion)
	directive := &pb.GroupDirective{
		Group: record.Id, SchedulerTerm: l.term, SchedulerNonce: l.scheduler.Nonce(l.readClock()),
		CatalogLeaderAddress: l.config.AdvertiseAddress,
		BaseRouteVersion:     update.BaseVersion, RouteVersion: update.Version, Routes: snapshot.newRouteSet(update.Routes),
		Members: l.listDesiredVoters(record), MembershipVersion: record.MembershipVersion,
		Settings: l.view.Settings(), StepRouteVersion: update.StepVersion,
		Incarnation: l.view.GetLatestIncarnation(),
	}
	if member := l.findLeader(record); member != nil {
		directive.HostLeaderCount = l.hostLeaderCounts[l.view.GetNode(member.Name).GetHost()]
	}
	var handoffs []keyspace.Route
	for route := range l.view.GroupHandoffs(id) {
		handoffs = append(handoffs, route.Route)
		if route.Urgent {
			directive.UrgentRouteIds = append(directive.UrgentRouteIds, uint64(route.ID))
		}
		if route.Cancelling && route.SourceGroup == id {
			directive.Cancels = append(directive.Cancels, pb.NewRoute(route.Route))
		}
	}
	directive.Handoffs = snapshot.newRouteSet(handoffs)
	if group := l.getGroup(id); l.now() < group.preferredUntil {
		directive.PreferredLeader = group.preferredLeader
		directive.GroupTerm = group.preferredTerm
	}
	return directive
}

// pushChanges sends a directive to each group whose routes or members have changed.
func (l *leader) pushChanges() {
	if !l.isInitialized() || l.recoverer.isAwaited() {
		return
	}
	for _, record := range l.view.ListGroups() {
		id := keyspace.GroupID(record.Id)
		group := l.getGroup(id)
		routeVersion := l.view.GetGroupRouteVersion(id)
		isPushed := group.pushedRouteVersion == routeVersion && group.pushedMembershipVersion == record.MembershipVersion
		if record.State != pb.GroupRecord_CREATING && !isPushed {
			group.pushedRouteVersion = routeVersion
			group.pushedMembershipVersion = record.MembershipVersion
			if group.pushedRouteCount < maxPushedRouteCount {
				l.pushDirective(record)
			}
		}
	}
}

// pushDirective calls the group's leader. A lost push costs time only, because the reply to the next report repeats it.
func (l *leader) pushDirective(record *pb.GroupRecord) {
	if l.recoverer.isAwaited() {
		return
	}
	id := keyspace.GroupID(record.Id)
	group := l.getGroup(id)
	var addresses []string
	for _, member := range catalog.ListReplicas(record) {
		addresses = append(addresses, member.Address)
	}
	group.replicas.SetAddresses(addresses)
	routeVersion := l.view.GetGroupRouteVersion(id)
	if member := l.findLeader(record); member != nil {
		group.replicas.Prefer(member.Address)
		routeVersion = group.report.RouteVersion
	}
	directive := l.newDirective(record, routeVersion)
	directive.Cancels = nil // A forced recipient of release 0.2.0 would obey them.
	group.pushedRouteCount += len(directive.Routes.Routes) + len(directive.Handoffs.Routes)
	rpc.CallGroupHedged(group.replicas, api.DirectGroup, directive, callTimeout, func(*pb.DirectGroupResponse, error) {})
}

// requestTransfer asks a group's leader to hand over to target.
func (l *leader) requestTransfer(record *pb.GroupRecord, target *pb.Member, fixedFor time.Duration) {
	id := keyspace.GroupID(record.Id)
	l.config.Logger.Info("transferring leadership", "group", id, "to", target.Name)
	if id == keyspace.CatalogGroup {
		l.replica.TransferLeadership(target.ReplicaId)
		return
	}
	group := l.getGroup(id)
	group.preferredLeader = target.ReplicaId
	group.preferredTerm = group.report.GetGroupTerm()
	group.preferredUntil = l.now() + maxTransferWait
	group.leaderFixedUntil = l.now() + fixedFor
	l.pushDirective(record)
}
