package controller

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/clusterclock"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// maxPageBytes bounds the time for which one page of a listing occupies the executor.
	maxPageBytes           = 512 << 10
	explainedDecisionCount = 10
)

// statusService describes the cluster to operators, from what the other parts know.
type statusService struct {
	*catalogTerm
	groups        *groupMonitor
	nodes         *nodeMonitor
	handoffs      *handoffTracker
	director      *director
	recoverer     *recoverer
	versions      *versionRaiser
	userService   *userService
	scheduler     *scheduler.Scheduler
	schedulerView planning.SchedulerView
	problems      *placementProblems
	clock         *clusterclock.Clock

	// statusCalls are confirmed, and await the next status.
	statusCalls []statusCall
}

type statusCall struct {
	acceptsCompression bool
	reply              func(*pb.AdminDocument, error)
}

// serveStatus answers all calls that are confirmed by then with one document. That of 200 groups takes milliseconds and
// 200 KB, so a plain one for each of hundreds of callers would fill the executor and the link until their attempts time
// out.
func (s *statusService) serveStatus(query *pb.AdminQuery, reply func(*pb.AdminDocument, error)) {
	s.statusCalls = append(s.statusCalls, statusCall{acceptsCompression: query.AcceptsCompression, reply: reply})
	if len(s.statusCalls) == 1 {
		s.executor.Submit(s.answerStatusCalls)
	}
}

func (s *statusService) answerStatusCalls() {
	calls := s.statusCalls
	s.statusCalls = nil
	var plain, compressed *pb.AdminDocument
	err := replication.ErrNotLeader
	if s.isLeading() {
		plain, err = encodeDocument(s.getStatus())
	}
	for _, call := range calls {
		if err != nil || !call.acceptsCompression {
			call.reply(plain, err)
			continue
		}
		if compressed == nil {
			compressed = plain.Compress()
		}
		call.reply(compressed, nil)
	}
}

func (s *statusService) getStatus() documents.Status {
	s.director.reportCatalogGroup()
	status := documents.Status{
		ClusterID: fmt.Sprintf("%016x", s.view.ClusterID()),
		Catalog: documents.CatalogStatus{
			Leader: s.config.Name, Term: s.term, Version: s.view.Version(),
			Replicas: s.describeReplicas(s.view.GetGroup(keyspace.CatalogGroup)),
		},
		Groups: []documents.GroupStatus{}, Spares: []documents.SpareStatus{},
		RouteCount: s.view.Routes().Len(), PendingHandoffs: len(s.view.ListHandoffs()), BytesMoved: s.view.BytesMoved(),
		SchedulerPaused:         s.view.Settings().GetSchedulerPaused(),
		ReplacementDelaySeconds: float64(s.view.Settings().GetReplacementDelayMs()) / 1000,
		ClusterSettings:         documents.NewClusterSettings(s.view.Settings()),
		RemovedNodes:            s.view.ListRemovedNodes(), DrainedHosts: s.view.ListDrainedHosts(),
	}
	status.UserList = s.userService.describeUsers()
	status.VersionBlockers = s.versions.listVersionBlockers()
	status.UnlistedGroups = s.recoverer.findUnlistedReplicas()
	status.RecoveryWait = s.recoverer.describeWait()
	status.RecoveryVersion = s.view.GetRecoveryResult().GetVersion()
	for _, handoff := range s.view.ListOldCopies() {
		status.OldCopyGroups = append(status.OldCopyGroups, handoff.SourceGroup)
	}
	status.OldCopyGroups = slices.Compact(slices.Sorted(slices.Values(status.OldCopyGroups)))
	status.SetLags(time.UnixMilli(s.clock.Now()))
	status.ClockSkewSeconds = float64(s.clock.Now()-s.getWallTime()) / 1000
	status.Catalog.PlacementViolation = s.problems.placementViolations[uint32(keyspace.CatalogGroup)]
	for _, record := range s.view.ListGroups() {
		status.Groups = append(status.Groups, s.describeGroupStatus(record))
	}
	status.Balance = describeBalance(status.Groups, &s.scheduler.Settings)
	status.Transfers = s.listTransfers(&status)
	for _, node := range s.view.ListNodes() {
		if s.nodes.isNodeUp(node.Name) && s.nodes.states[node.Name].heartbeat.IsStopped {
			status.StoppedNodes = append(status.StoppedNodes, node.Name)
		}
		if member, _ := s.view.FindReplica(node.Name); member == nil {
			isUp := s.nodes.isNodeUp(node.Name) || node.DownSinceMs == 0 && !s.nodes.isNodeUnresponsive(node.Name)
			status.Spares = append(status.Spares, documents.SpareStatus{
				Node: s.describeNodeStatus(node), Catalog: node.Catalog, Up: isUp,
			})
		}
	}
	return status
}

func (s *statusService) describeGroupStatus(record *pb.GroupRecord) documents.GroupStatus {
	id := keyspace.GroupID(record.Id)
	load, _ := s.scheduler.GetGroupLoad(id, s.readClock())
	return documents.GroupStatus{
		ID: id, State: catalog.FormatGroupState(record.State), Leader: s.groups.findLeader(record).GetName(),
		Term:        s.groups.getGroup(id).report.GetGroupTerm(),
		Utilization: load.Utilization, Load: load.Load, Capacity: load.Capacity, SizeBytes: load.Bytes,
		RouteCount: s.view.CountGroupRoutes(id), Replicas: s.describeReplicas(record),
		PlacementViolation: s.problems.placementViolations[record.Id], WaitReason: s.nodes.findWaitReason(record),
		RetainsEvents: s.groups.getRecentReport(id).GetRetainsEvents(),
		LacksSettings: s.director.lacksSettings(id), NeedsRecovery: s.groups.getRecentReport(id).GetNeedsRecovery(),
	}
}

func (s *statusService) describeReplicas(record *pb.GroupRecord) []documents.ReplicaStatus {
	var replicas []documents.ReplicaStatus
	for index, member := range catalog.ListReplicas(record) {
		replicas = append(replicas, documents.ReplicaStatus{
			Node: s.describeNodeStatus(s.view.GetNode(member.Name)), ReplicaID: member.ReplicaId,
			State:      s.nodes.getReplicaState(record, member),
			LagEntries: s.groups.findReplicaReport(record, member).GetLagEntries(), Departing: index >= len(record.Members),
			ReplacementError: s.problems.replacementErrors[member.Name],
		})
	}
	return replicas
}

func (s *statusService) describeNodeStatus(node *pb.NodeRecord) documents.Node {
	heartbeat := s.nodes.states[node.Name].heartbeat
	var certificateExpiresAt time.Time
	if expiresAtMs := heartbeat.GetCertificateExpiresAtMs(); expiresAtMs != 0 {
		certificateExpiresAt = time.UnixMilli(expiresAtMs).UTC()
	}
	return documents.Node{
		CertificateExpiresAt: certificateExpiresAt,
		Name:                 node.Name, Address: node.Address, Host: node.Host, Zone: node.Zone,
		DiskFreeBytes: heartbeat.GetDiskFreeBytes(), DiskTotalBytes: heartbeat.GetDiskTotalBytes(),
		BuildVersion: heartbeat.GetBuildVersion(),
	}
}

func (s *statusService) listHandoffs(*pb.AdminQuery) documents.Handoffs {
	routes := s.view.ListHandoffs()
	slices.SortFunc(routes, func(a, b catalog.RouteInfo) int { return bytes.Compare(a.Start, b.Start) })
	document := documents.Handoffs{Handoffs: make([]documents.Handoff, len(routes))}
	for index, route := range routes {
		progress := s.handoffs.getProgress(route.Route)
		phase := "committed"
		if progress.phase != pb.HandoffReport_PHASE_UNSPECIFIED {
			phase = strings.ToLower(progress.phase.String())
		}
		document.Handoffs[index] = documents.Handoff{
			Route: documents.NewRoute(route.Route), Phase: phase, Cancelling: route.Cancelling,
			ImportedBytes: progress.importedBytes,
			StartedAt:     time.UnixMilli(route.ChangedAtMs).UTC(), AgeSeconds: s.handoffs.getHandoffAge(route).Seconds(),
		}
	}
	return document
}

func describeRouteLoad(explanation scheduler.Explanation) documents.RouteLoad {
	described := documents.RouteLoad{
		Route: documents.NewRoute(explanation.Route.Route), Load: explanation.Load, SizeBytes: explanation.Bytes,
		HotKeys: []documents.HotKey{},
	}
	for _, hot := range explanation.HotKeys {
		described.HotKeys = append(described.HotKeys, documents.HotKey{Key: documents.NewKey(hot.Key), Share: hot.Share})
	}
	return described
}

func (s *statusService) explainKey(query *pb.AdminQuery) documents.Explanation {
	document := documents.Explanation{
		Key: documents.NewKey(query.Key), Verdict: "the cluster has no storage group", Decisions: []documents.Decision{},
	}
	if s.view.Version() == 0 {
		return document
	}
	clock := s.readClock()
	explanation := s.scheduler.Explain(query.Key, s.schedulerView, clock)
	document.Route = describeRouteLoad(explanation)
	document.Verdict = explanation.Summary
	document.Group = s.describeGroupStatus(s.view.GetGroup(explanation.Route.Group))
	document.Thresholds = map[string]float64{
		"high_watermark": explanation.HighWatermark, "target_utilization": explanation.TargetUtilization,
		"quiet_utilization": explanation.QuietUtilization, "max_route_bytes": float64(explanation.MaxRouteBytes),
	}
	if explanation.Cooldown > 0 {
		document.CooldownUntil = clock.Wall.Add(explanation.Cooldown).UTC()
	}
	if explanation.Route.PinnedUntil.After(clock.Wall) {
		document.PinnedUntil = explanation.Route.PinnedUntil.UTC()
	}
	var records []*pb.DecisionRecord
	for record := range s.view.DecisionsAfter(0) {
		if concernsKey(record, query.Key) {
			records = append(records, record)
		}
	}
	for _, record := range records[max(len(records)-explainedDecisionCount, 0):] {
		document.Decisions = append(document.Decisions, documents.NewDecision(s.view.AddPieces(record)))
	}
	if skip, isSkipped := findCurrentSkip(document, s.schedulerView.IsPaused(), clock.Wall); isSkipped {
		document.Verdict = fmt.Sprintf("skipped (%s): %s", skip.Reason, skip.Detail)
	}
	return document
}

// findCurrentSkip returns the latest decision of explanation, if it is a skip of its route that the scheduler repeats.
// One commit repeats skips of several reasons. If isPaused, that one takes precedence, because it outlasts the others.
func findCurrentSkip(
	explanation documents.Explanation, isPaused bool, now time.Time,
) (current documents.Decision, isFound bool) {
	const maxSkipAge = 2 * time.Second // Repeats are committed about twice a second.
	for _, decision := range slices.Backward(explanation.Decisions) {
		if !decision.IsSkip() || decision.RouteID != explanation.Route.ID || now.Sub(decision.Time) > maxSkipAge {
			break
		}
		if !isFound || (isPaused && decision.Reason == string(scheduler.SkipPaused)) {
			current = decision
			isFound = true
		}
	}
	return current, isFound
}

func concernsKey(record *pb.DecisionRecord, key []byte) bool {
	return record.Span != nil && record.Span.Decode().Contains(key)
}

func (s *statusService) getChangeProgress(request *pb.GetChangeProgressRequest) (*pb.ChangeProgress, error) {
	var outcomes catalog.HandoffOutcomes
	var err error
	if request.KnownVersion == 0 {
		outcomes, err = s.view.GetHandoffOutcomes(request.Version)
	} else {
		outcomes, err = s.view.GetLaterHandoffOutcomes(request.Version, request.KnownVersion)
	}
	progress := &pb.ChangeProgress{
		CatalogVersion: s.view.Version(),
		HandoffCount:   uint32(len(outcomes.Pending) + len(outcomes.Finished) + len(outcomes.Cancelled)),
		PendingCount:   uint32(len(outcomes.Pending)), Cancelled: pb.NewRoutes(outcomes.Cancelled),
	}
	for _, route := range outcomes.Pending {
		progress.ImportedBytes += s.handoffs.getProgress(route).importedBytes
	}
	return progress, err
}
