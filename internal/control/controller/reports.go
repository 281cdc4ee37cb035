package controller

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/process/serverconfig"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// maxTransferWait is how long directives repeat a preferred leader.
	maxTransferWait = time.Second
	// maxPushedRouteCount stops the pushes to a group until its next report. Each push repeats all
	// that is unacknowledged, so a bulk change would otherwise cost quadratic time.
	maxPushedRouteCount = 1000
	// maxInlineRouteBytes bounds the routes and handoffs of a reply or a push, which are repeated and forwarded when they
	// are slow. maxSmallRouteBytes replaces it for a group that needs small directives.
	maxInlineRouteBytes = 256 << 10
	maxSmallRouteBytes  = 2 << 10
)

// director takes the groups' reports, and tells the groups their routes, members, settings and leaders.
type director struct {
	*catalogTerm
	losses        *lossMonitor
	proposer      *proposer
	groups        *groupMonitor
	handoffs      *handoffTracker
	timeline      *loadTimeline
	rounds        *schedulerDriver
	scheduler     *scheduler.Scheduler
	schedulerView planning.SchedulerView
	routes        *atomic.Pointer[routeSnapshot]
	publishRoutes func(groupsChanged bool)
	replicaID     uint64

	// hostLeaderCounts holds the number of storage leaders on each host.
	hostLeaderCounts map[string]uint32
	// floodSampleFactor is [pb.GroupDirective.FloodSampleFactor].
	floodSampleFactor uint32
	// highestStamp is the highest that a group has reported in this term.
	highestStamp uint64
}

func (d *director) reportGroup(report *pb.GroupReport, reply func(*pb.GroupDirective, error)) {
	d.metrics.reports.Inc()
	id := keyspace.GroupID(report.Group)
	record := d.view.GetGroup(id)
	values := issuedValues{incarnation: report.Incarnation}
	if record != nil {
		values.lineage = cmp.Or(report.Lineage, &pb.Lineage{LastVersion: report.RouteVersion})
		for _, replica := range report.Replicas {
			values.replicaID = max(values.replicaID, replica.ReplicaId)
		}
	}
	if err := d.losses.observeValues(values); err != nil {
		reply(nil, err)
		return
	}
	if id == keyspace.CatalogGroup || findReplicaID(catalog.ListReplicas(record), report.LeaderReplicaId) < 0 {
		reply(nil, rpc.Errorf(rpc.CodeNotFound, "replica %d is no member of storage group %d", report.LeaderReplicaId, id))
		return
	}
	latestTerm := d.groups.getGroup(id).report.GetGroupTerm()
	if precedesForce(report.GroupTerm, latestTerm) { // It would take the new members of the forced log.
		reply(nil, rpc.Errorf(rpc.CodeConflict, "a forced recovery has abandoned the log of replica %d of group %d",
			report.LeaderReplicaId, id))
		return
	}
	if report.GroupTerm >= latestTerm {
		d.storeReport(record, report)
	}
	d.timeline.recordLoad(report)
	d.highestStamp = max(d.highestStamp, report.Stamp)
	if d.losses.awaitsRecovery() {
		reply(nil, catalog.ErrAwaitsRecovery)
		return
	}
	for _, window := range report.Windows {
		if window.GetGroup() != report.Group {
			continue
		}
		if d.scheduler.Observe(window, d.schedulerView, d.readClock()) {
			d.rounds.requestSchedulerRound()
		}
	}
	if !report.NeedsRecovery { // A forced log may have lost what it reported before.
		d.handoffs.observeHandoffs(id, report.LeaderReplicaId, report.Handoffs)
	}
	directive := limitDirective(d.newDirective(record, report.RouteVersion), report)
	if directive.OmitsRoutes && report.RouteVersion < directive.RouteVersion {
		d.groups.getGroup(id).fetchingUntil = d.now() + planning.StallTimeout
	}
	reply(directive, nil)
}

// limitDirective removes the routes and handoffs of directive if they are too large for the sender of report.
func limitDirective(directive *pb.GroupDirective, report *pb.GroupReport) *pb.GroupDirective {
	size := proto.Size(directive.Routes) + proto.Size(directive.Handoffs)
	canFetch := version.FetchedDirectives.IsEnabled(directive.Settings.GetClusterVersion())
	if canFetch && (size > maxInlineRouteBytes || report.GetNeedsSmallDirectives() && size > maxSmallRouteBytes) {
		directive.OmitsRoutes = true
		directive.Routes = nil
		directive.Handoffs = nil
		directive.Cancels = nil
		directive.UrgentRouteIds = nil
	}
	return directive
}

// fetchDirective serves [api.FetchDirective].
func (d *director) fetchDirective(request *pb.FetchDirectiveRequest, reply func(*pb.GroupDirective, error)) {
	reply(d.getWholeDirective(keyspace.GroupID(request.Group)))
}

func (d *director) getWholeDirective(id keyspace.GroupID) (*pb.GroupDirective, error) {
	record := d.view.GetGroup(id)
	switch {
	case d.losses.awaitsRecovery():
		return nil, catalog.ErrAwaitsRecovery
	case record == nil || id == keyspace.CatalogGroup || d.groups.getGroup(id).report == nil:
		return nil, catalog.Errorf(catalog.ErrNotFound, "storage group %d has not reported in term %d", id, d.term)
	}
	return d.newDirective(record, d.groups.getGroup(id).report.RouteVersion), nil
}

// reportCatalogGroup lets the catalog's own group share the code of storage groups.
func (d *director) reportCatalogGroup() {
	status := d.replica.Status()
	record := d.view.GetGroup(keyspace.CatalogGroup)
	d.storeReport(record, &pb.GroupReport{
		GroupTerm: d.term, LeaderReplicaId: d.replicaID,
		Replicas: serverconfig.NewReplicaReports(status), RemovedReplicaIds: status.RemovedIDs, Forced: status.Forced,
		NeedsFormerMembers: status.NeedsFormerMembers,
	})
	if voters := d.listDesiredVoters(record); voters != nil {
		d.replica.SetDesiredMembers(voters)
	}
}

// storeReport records the report of a group's newest leader, and commits what follows from it.
func (d *director) storeReport(record *pb.GroupRecord, report *pb.GroupReport) {
	id := keyspace.GroupID(record.Id)
	group := d.groups.getGroup(id)
	isNewLeader := d.groups.getRecentReport(id).GetLeaderReplicaId() != report.LeaderReplicaId
	if report.GroupTerm != group.report.GetGroupTerm() {
		group.lastEarlierReplicaID = d.view.LastReplicaID()
	}
	group.report = report
	group.reportedAt = d.now()
	group.pushedRouteCount = 0
	if isNewLeader {
		group.ledSince = d.now()
		d.publishRoutes(true)
	}
	if record.State == pb.GroupRecord_CREATING {
		d.proposer.proposeOnce(proposalKey{purpose: "activate group", group: id},
			planning.NewGroupStateCommand(id, pb.GroupRecord_ACTIVE))
	}
	for _, member := range record.Members {
		if group.needsRenewal(member) {
			d.proposer.proposeOnce(proposalKey{purpose: "renew replica after forced recovery", group: id, node: member.Name},
				planning.NewReplaceCommand(member.Name, member.Name))
		}
	}
	if downIDs := d.listDownLearners(record); isReplacing(record) && hasOnlyDesiredVoters(record, report, downIDs) {
		finish := &pb.FinishReplacement{Group: record.Id, MembershipVersion: record.MembershipVersion, LearnerIds: downIDs}
		d.proposer.proposeOnce(proposalKey{purpose: "finish replacement", group: id}, &pb.CatalogCommand{
			Action: &pb.CatalogCommand_FinishReplacement{FinishReplacement: finish},
		})
	}
}

func isReplacing(record *pb.GroupRecord) bool {
	return len(record.Departing) > 0 || slices.ContainsFunc(record.Members, (*pb.Member).GetLearner)
}

// listDownLearners returns the learners that are down and replace no departing member. A forced recovery has left them
// out. The record still has one as a voter if the group has grown while it was demoted.
func (d *director) listDownLearners(record *pb.GroupRecord) (ids []uint64) {
	if len(record.Departing) == 0 || len(record.SpareNames) < len(record.Departing) {
		return nil
	}
	for _, member := range record.Members {
		report := d.groups.findReplicaReport(record, member)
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
func (d *director) listDesiredVoters(record *pb.GroupRecord) []*pb.Member {
	group := d.groups.getGroup(keyspace.GroupID(record.Id))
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
func (d *director) countHostLeaders() {
	d.hostLeaderCounts = map[string]uint32{}
	for _, record := range d.view.ListGroups() {
		if member := d.groups.findLeader(record); member != nil {
			d.hostLeaderCounts[d.view.GetNode(member.Name).GetHost()]++
		}
	}
}

func (d *director) updateFloodSampleFactor() {
	d.floodSampleFactor = uint32(scheduler.GetFloodSampleFactor(len(d.view.ListGroups())))
}

// newDirective returns the directive for a group that has applied the routes up to routeVersion.
func (d *director) newDirective(record *pb.GroupRecord, routeVersion uint64) *pb.GroupDirective {
	id := keyspace.GroupID(record.Id)
	snapshot := d.routes.Load()
	update := d.view.GetRouteUpdate(id, routeVersion)
	directive := &pb.GroupDirective{
		Group: record.Id, SchedulerTerm: d.term, SchedulerNonce: d.scheduler.Nonce(d.readClock()),
		CatalogLeaderAddress: d.config.AdvertiseAddress,
		BaseRouteVersion:     update.BaseVersion, RouteVersion: update.Version, Routes: snapshot.newRouteSet(update.Routes),
		Members: d.listDesiredVoters(record), MembershipVersion: record.MembershipVersion,
		Settings: d.view.Settings(), StepRouteVersion: update.StepVersion,
		Incarnation: d.view.GetLatestIncarnation(), HighestStamp: d.highestStamp,
		Lineage: d.view.GetLineage(routeVersion, update.Version), FloodSampleFactor: d.floodSampleFactor,
	}
	if member := d.groups.findLeader(record); member != nil {
		directive.HostLeaderCount = d.hostLeaderCounts[d.view.GetNode(member.Name).GetHost()]
	}
	var handoffs []keyspace.Route
	for route := range d.view.GroupHandoffs(id) {
		handoffs = append(handoffs, route.Route)
		if route.Urgent {
			directive.UrgentRouteIds = append(directive.UrgentRouteIds, uint64(route.ID))
		}
		if route.Cancelling && route.SourceGroup == id {
			directive.Cancels = append(directive.Cancels, pb.NewRoute(route.Route))
		}
	}
	directive.Handoffs = snapshot.newRouteSet(handoffs)
	if group := d.groups.getGroup(id); d.now() < group.preferredUntil {
		directive.PreferredLeader = group.preferredLeader
		directive.GroupTerm = group.preferredTerm
	}
	return directive
}

// pushChanges sends a directive to each group whose routes or members have changed.
func (d *director) pushChanges() {
	if !d.isInitialized() || d.losses.awaitsRecovery() {
		return
	}
	for _, record := range d.view.ListGroups() {
		id := keyspace.GroupID(record.Id)
		group := d.groups.getGroup(id)
		routeVersion := d.view.GetGroupRouteVersion(id)
		isPushed := group.pushedRouteVersion == routeVersion && group.pushedMembershipVersion == record.MembershipVersion
		if record.State != pb.GroupRecord_CREATING && !isPushed {
			group.pushedRouteVersion = routeVersion
			group.pushedMembershipVersion = record.MembershipVersion
			if group.pushedRouteCount < maxPushedRouteCount {
				d.pushDirective(record)
			}
		}
	}
}

// pushDirective calls the group's leader. A lost push costs time only, because the reply to the next report repeats it.
func (d *director) pushDirective(record *pb.GroupRecord) {
	if d.losses.awaitsRecovery() {
		return
	}
	id := keyspace.GroupID(record.Id)
	group := d.groups.getGroup(id)
	var addresses []string
	for _, member := range catalog.ListReplicas(record) {
		addresses = append(addresses, member.Address)
	}
	group.replicas.SetAddresses(addresses)
	routeVersion := d.view.GetGroupRouteVersion(id)
	if member := d.groups.findLeader(record); member != nil {
		group.replicas.Prefer(member.Address)
		routeVersion = group.report.RouteVersion
	}
	directive := limitDirective(d.newDirective(record, routeVersion), group.report)
	directive.Cancels = nil // A forced recipient of release 0.2.0 would obey them.
	group.pushedRouteCount += len(directive.Routes.GetRoutes()) + len(directive.Handoffs.GetRoutes())
	rpc.CallGroupHedged(group.replicas, api.DirectGroup, directive, callTimeout, func(*pb.DirectGroupResponse, error) {})
}

// requestTransfer asks a group's leader to hand over to target.
func (d *director) requestTransfer(record *pb.GroupRecord, target *pb.Member, fixedFor time.Duration) {
	id := keyspace.GroupID(record.Id)
	d.config.Logger.Info("transferring leadership", "group", id, "to", target.Name)
	group := d.groups.getGroup(id)
	group.leaderFixedUntil = d.now() + fixedFor
	if id == keyspace.CatalogGroup {
		d.replica.TransferLeadership(target.ReplicaId)
		return
	}
	group.preferredLeader = target.ReplicaId
	group.preferredTerm = group.report.GetGroupTerm()
	group.preferredUntil = d.now() + maxTransferWait
	d.pushDirective(record)
}

// lacksSettings reports whether group is not known to have applied the current settings.
func (d *director) lacksSettings(group keyspace.GroupID) bool {
	return d.groups.getGroup(group).report.GetSettingsRevision() < d.view.Settings().GetRevision()
}
