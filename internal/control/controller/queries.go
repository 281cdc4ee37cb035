package controller

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// maxPageBytes bounds the time for which one page of a listing occupies the executor.
	maxPageBytes           = 512 << 10
	explainedDecisionCount = 10
)

func (l *leader) getStatus(*pb.AdminQuery) documents.Status {
	l.reportCatalogGroup()
	status := documents.Status{
		ClusterID: fmt.Sprintf("%016x", l.view.ClusterID()),
		Catalog: documents.CatalogStatus{
			Leader: l.config.Name, Term: l.term, Version: l.view.Version(), Replicas: l.describeReplicas(l.view.GetGroup(keyspace.CatalogGroup)),
		},
		Groups: []documents.GroupStatus{}, Spares: []documents.SpareStatus{},
		RouteCount: l.view.Routes().Len(), PendingHandoffs: len(l.view.ListHandoffs()), BytesMoved: l.view.BytesMoved(),
		SchedulerPaused: l.view.Settings().GetSchedulerPaused(), ReplacementDelaySeconds: float64(l.view.Settings().GetReplacementDelayMs()) / 1000,
		ClusterSettings: documents.NewClusterSettings(l.view.Settings()),
		RemovedNodes:    l.view.ListRemovedNodes(), DrainedHosts: l.view.ListDrainedHosts(),
	}
	status.ClockSkewSeconds = float64(l.clock.Now()-l.getWallTime()) / 1000
	status.Catalog.PlacementViolation = l.placementViolations[uint32(keyspace.CatalogGroup)]
	for _, record := range l.view.ListGroups() {
		status.Groups = append(status.Groups, l.describeGroupStatus(record))
	}
	for _, node := range l.view.ListNodes() {
		if member, _ := l.view.FindReplica(node.Name); member == nil {
			isUp := l.isNodeUp(node.Name) || node.DownSinceMs == 0 && !l.isNodeUnresponsive(node.Name)
			status.Spares = append(status.Spares, documents.SpareStatus{Node: l.describeNodeStatus(node), Catalog: node.Catalog, Up: isUp})
		}
	}
	return status
}

func (l *leader) describeGroupStatus(record *pb.GroupRecord) documents.GroupStatus {
	id := keyspace.GroupID(record.Id)
	load, _ := l.scheduler.GetGroupLoad(id, l.readClock())
	return documents.GroupStatus{
		ID: id, State: catalog.FormatGroupState(record.State), Leader: l.findLeader(record).GetName(), Term: l.getGroup(id).report.GetGroupTerm(),
		Utilization: load.Utilization, Load: load.Load, Capacity: load.Capacity, SizeBytes: load.Bytes,
		RouteCount: l.view.CountGroupRoutes(id), Replicas: l.describeReplicas(record),
		PlacementViolation: l.placementViolations[record.Id], WaitReason: l.findWaitReason(record),
	}
}

func (l *leader) describeReplicas(record *pb.GroupRecord) []documents.ReplicaStatus {
	var replicas []documents.ReplicaStatus
	for index, member := range catalog.ListReplicas(record) {
		replicas = append(replicas, documents.ReplicaStatus{
			Node: l.describeNodeStatus(l.view.GetNode(member.Name)), ReplicaID: member.ReplicaId, State: l.getReplicaState(record, member),
			LagEntries: l.findReplicaReport(record, member).GetLagEntries(), Departing: index >= len(record.Members),
			ReplacementError: l.replacementErrors[member.Name],
		})
	}
	return replicas
}

func (l *leader) describeNodeStatus(node *pb.NodeRecord) documents.Node {
	heartbeat := l.nodes[node.Name].heartbeat
	var certificateExpiresAt time.Time
	if expiresAtMs := heartbeat.GetCertificateExpiresAtMs(); expiresAtMs != 0 {
		certificateExpiresAt = time.UnixMilli(expiresAtMs).UTC()
	}
	return documents.Node{
		CertificateExpiresAt: certificateExpiresAt,
		Name:                 node.Name, Address: node.Address, Host: node.Host, Zone: node.Zone,
		DiskFreeBytes: heartbeat.GetDiskFreeBytes(), DiskTotalBytes: heartbeat.GetDiskTotalBytes(), BuildVersion: heartbeat.GetBuildVersion(),
	}
}

func (l *leader) listHandoffs(*pb.AdminQuery) documents.Handoffs {
	routes := l.view.ListHandoffs()
	slices.SortFunc(routes, func(a, b catalog.RouteInfo) int { return bytes.Compare(a.Start, b.Start) })
	document := documents.Handoffs{Handoffs: make([]documents.Handoff, len(routes))}
	for index, route := range routes {
		progress, phase := l.getProgress(route.Route), "committed"
		if progress.phase != pb.HandoffReport_PHASE_UNSPECIFIED {
			phase = strings.ToLower(progress.phase.String())
		}
		document.Handoffs[index] = documents.Handoff{
			Route: documents.NewRoute(route.Route), Phase: phase, Cancelling: route.Cancelling, ImportedBytes: progress.importedBytes,
			StartedAt: time.UnixMilli(route.ChangedAtMs).UTC(), AgeSeconds: l.getHandoffAge(route).Seconds(),
		}
	}
	return document
}

func describeRouteLoad(explanation scheduler.Explanation) documents.RouteLoad {
	described := documents.RouteLoad{Route: documents.NewRoute(explanation.Route.Route), Load: explanation.Load, SizeBytes: explanation.Bytes, HotKeys: []documents.HotKey{}}
	for _, hot := range explanation.HotKeys {
		described.HotKeys = append(described.HotKeys, documents.HotKey{Key: documents.NewKey(hot.Key), Share: hot.Share})
	}
	return described
}

func (l *leader) explainKey(query *pb.AdminQuery) documents.Explanation {
	document := documents.Explanation{Key: documents.NewKey(query.Key), Verdict: "the cluster has no storage group", Decisions: []documents.Decision{}}
	if l.view.Version() == 0 {
		return document
	}
	clock := l.readClock()
	explanation := l.scheduler.Explain(query.Key, l.schedulerView, clock)
	document.Route, document.Verdict = describeRouteLoad(explanation), explanation.Summary
	document.Group = l.describeGroupStatus(l.view.GetGroup(explanation.Route.Group))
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
	for record := range l.view.DecisionsAfter(0) {
		if concernsKey(record, query.Key) {
			records = append(records, record)
		}
	}
	for _, record := range records[max(len(records)-explainedDecisionCount, 0):] {
		document.Decisions = append(document.Decisions, documents.NewDecision(l.view.AddPieces(record)))
	}
	return document
}

func concernsKey(record *pb.DecisionRecord, key []byte) bool {
	return record.Span != nil && record.Span.Decode().Contains(key)
}

func (l *leader) listRoutes(request *pb.ListRoutesRequest) (*pb.ListRoutesResponse, error) {
	if version := cmp.Or(request.Version, l.view.Version()); version != l.listedVersion {
		table, err := l.view.GetRoutesAt(version)
		if err != nil {
			return nil, err
		}
		l.listedRoutes, l.listedVersion = table, version
	}
	page := routePage{remainingBytes: maxPageBytes}
	for route := range l.listedRoutes.Overlapping(keyspace.Span{Start: request.Start}) {
		if !page.add(route) {
			break
		}
	}
	return &pb.ListRoutesResponse{Version: l.listedVersion, Routes: pb.NewRoutes(page.routes)}, nil
}

func (l *leader) listVersions(request *pb.ListVersionsRequest) (*pb.ListVersionsResponse, error) {
	deltas, err := l.view.ListDeltasFrom(request.AfterVersion + 1)
	count := 0
	for size := 0; count < len(deltas) && size < maxPageBytes; count++ {
		size += proto.Size(deltas[count])
	}
	return &pb.ListVersionsResponse{Deltas: slices.Clone(deltas[:count])}, err
}

func (l *leader) listDecisions(request *pb.ListDecisionsRequest) (*pb.ListDecisionsResponse, error) {
	response, size := &pb.ListDecisionsResponse{}, 0
	for record := range l.view.DecisionsAfter(request.AfterSequence) {
		if record.TimeMs < request.SinceMs || request.Key != nil && !concernsKey(record, request.Key) {
			continue
		}
		if response.More = size >= maxPageBytes; response.More {
			break
		}
		record = l.view.AddPieces(record)
		response.Decisions = append(response.Decisions, record)
		size += proto.Size(record)
	}
	return response, nil
}

func (l *leader) getChangeProgress(request *pb.GetChangeProgressRequest) (*pb.ChangeProgress, error) {
	outcomes, err := l.view.GetHandoffOutcomes(request.Version)
	progress := &pb.ChangeProgress{
		HandoffCount: uint32(len(outcomes.Pending) + len(outcomes.Finished) + len(outcomes.Cancelled)),
		PendingCount: uint32(len(outcomes.Pending)), Cancelled: pb.NewRoutes(outcomes.Cancelled),
	}
	for _, route := range outcomes.Pending {
		progress.ImportedBytes += l.getProgress(route).importedBytes
	}
	return progress, err
}
