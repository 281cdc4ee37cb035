package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Capture copies the state, which is cheap because it shares the immutable records. The returned
// function builds the image of that moment, and may run concurrently with later commands.
func (s *State) Capture() func() *pb.CatalogImage {
	image := &pb.CatalogImage{
		ClusterId: s.clusterID, Settings: s.settings, Version: s.version, BytesMoved: s.bytesMoved, TimeMs: s.timeMs,
		LastRouteId: uint64(s.lastRouteID), LastReplicaId: s.lastReplicaID, LastGroupId: uint32(s.lastGroupID),
		LastDecisionSequence: s.decisions.lastSequence, Decisions: slices.Collect(s.DecisionsAfter(0)),
		Nodes: s.ListNodes(), History: slices.Clone(s.history), GroupRouteVersions: map[uint32]uint64{},
		RemovedNodes: s.ListRemovedNodes(), DrainedHosts: s.ListDrainedHosts(),
	}
	if s.detectsForcedRecovery() {
		image.Term = s.term
		image.MinNextVersion = s.minNextVersion
		image.SkippedReplicaIds = s.skippedReplicaIDs
	}
	image.UnissuedReplicaIds = s.unissuedReplicaIDs
	image.Lineage = s.lineage
	image.Users = s.users
	image.Recovery = s.recovery.result
	image.RecoveryAttempt = s.recovery.attempt
	image.PlanStages = slices.Clone(s.recovery.stages)
	image.OldCopies = pb.NewRoutes(s.ListOldCopies())
	image.WasForcedBeforeUpgrade = s.recovery.wasForcedBeforeUpgrade
	for _, id := range s.groupIDs {
		image.Groups = append(image.Groups, s.groups[id].record)
		image.GroupRouteVersions[uint32(id)] = s.groups[id].routeVersion
	}
	for _, requestID := range s.requestOrder {
		image.Requests = append(image.Requests, &pb.RequestRecord{RequestId: requestID, Result: s.requests[requestID]})
	}
	for _, handoff := range s.superseded {
		image.SupersededHandoffs = append(image.SupersededHandoffs, encodeRouteInfo(handoff))
	}
	routes := slices.AppendSeq(make([]*RouteInfo, 0, len(s.routes)), maps.Values(s.routes))
	return func() *pb.CatalogImage {
		slices.SortFunc(routes, func(a, b *RouteInfo) int { return bytes.Compare(a.Start, b.Start) })
		image.Routes = make([]*pb.RouteRecord, len(routes))
		for index, route := range routes {
			image.Routes[index] = encodeRouteInfo(route)
		}
		return image
	}
}

func encodeRouteInfo(route *RouteInfo) *pb.RouteRecord {
	return &pb.RouteRecord{
		Route: pb.NewRoute(route.Route), ChangedAtMs: route.ChangedAtMs, PinnedUntilMs: route.PinnedUntilMs,
		ManualStart: route.ManualStart, Urgent: route.Urgent, Cancelling: route.Cancelling, BusyAtMs: route.BusyAtMs,
	}
}

func decodeRouteInfo(record *pb.RouteRecord) *RouteInfo {
	return &RouteInfo{
		Route: record.Route.Decode(), ChangedAtMs: record.ChangedAtMs, PinnedUntilMs: record.PinnedUntilMs,
		ManualStart: record.ManualStart, Urgent: record.Urgent, Cancelling: record.Cancelling, BusyAtMs: record.BusyAtMs,
	}
}

// Restore returns the state that image describes. It retains parts of image.
func Restore(image *pb.CatalogImage) (*State, error) {
	s := NewState()
	s.clusterID = image.GetClusterId()
	s.version = image.GetVersion()
	if s.clusterID != 0 {
		s.settings = addDefaults(image.GetSettings())
	}
	s.bytesMoved = image.GetBytesMoved()
	s.timeMs = image.GetTimeMs()
	s.history = image.GetHistory()
	s.lastRouteID = keyspace.RouteID(image.GetLastRouteId())
	s.lastGroupID = keyspace.GroupID(image.GetLastGroupId())
	s.lastReplicaID = image.GetLastReplicaId()
	s.term = image.GetTerm()
	s.lineage = image.GetLineage()
	s.users = image.GetUsers()
	s.minNextVersion = image.GetMinNextVersion()
	s.unissuedReplicaIDs = image.GetUnissuedReplicaIds()
	s.skippedReplicaIDs = image.GetSkippedReplicaIds()
	s.recovery = recoveryState{
		result:                 image.GetRecovery(),
		attempt:                image.GetRecoveryAttempt(),
		stages:                 image.GetPlanStages(),
		oldCopies:              newOldCopySet(pb.DecodeRoutes(image.GetOldCopies())),
		wasForcedBeforeUpgrade: image.GetWasForcedBeforeUpgrade(),
	}
	s.decisions.lastSequence = image.GetLastDecisionSequence()
	if uint64(len(s.history)) > s.version {
		return nil, fmt.Errorf("the image has %d deltas, but only %d versions", len(s.history), s.version)
	}
	for _, delta := range s.history {
		if delta.TimeMs == 0 { // Format version 1 has no times, so the delta's age counts from the image.
			delta.TimeMs = s.timeMs
		}
	}
	for _, name := range image.GetRemovedNodes() {
		s.removedNodes[name] = true
	}
	for _, host := range image.GetDrainedHosts() {
		s.drainedHosts[host] = true
	}
	for _, node := range image.GetNodes() {
		s.nodes[node.Name] = node
	}
	for _, record := range image.GetGroups() {
		s.storeGroup(record)
		s.groups[keyspace.GroupID(record.Id)].routeVersion = image.GroupRouteVersions[record.Id]
	}
	for _, record := range image.GetDecisions() {
		s.decisions.insert(record)
	}
	for _, request := range image.GetRequests() {
		s.rememberRequest(request.RequestId, request.Result)
	}
	for _, record := range image.GetSupersededHandoffs() {
		s.supersedeHandoff(decodeRouteInfo(record))
	}
	return s, s.restoreRoutes(image.GetRoutes())
}

func (s *State) restoreRoutes(records []*pb.RouteRecord) error {
	routes := make([]keyspace.Route, len(records))
	for index, record := range records {
		route := record.Route.Decode()
		if s.groups[route.Group] == nil || s.groups[route.ServingGroup()] == nil {
			return fmt.Errorf("%s names an unknown group", route)
		}
		routes[index] = route
		s.indexRoute(decodeRouteInfo(record))
	}
	if s.version == 0 {
		return nil
	}
	s.table = keyspace.NewTable(routes...)
	return keyspace.CheckCoverage(slices.Values(routes))
}
