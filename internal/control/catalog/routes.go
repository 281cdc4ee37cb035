package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// MaxRouteCount bounds the catalog's memory.
	MaxRouteCount = 500_000
	// MaxBoundSize allows a route that holds exactly one key of the largest size.
	MaxBoundSize = wire.MaxKeySize + 1
)

// draft collects the routes that the next version removes and adds.
type draft struct{ removed, added []*RouteInfo }

func (s *State) changeRoutes(command *pb.ChangeRoutes) error {
	var next draft
	var records []*pb.DecisionRecord
	claimed := map[keyspace.RouteID]bool{}
	routeBytes := commandRouteBytes{cluster: s.measureCluster(), groups: groupRouteBytes{}}
	// An entry of an earlier cluster version supersedes a handoff even if a later change refuses the command.
	supersedesEarly := s.Settings().GetClusterVersion() < version.Cluster3
	for _, change := range command.GetChanges() {
		replaced, err := s.checkChange(change, claimed, len(next.added))
		var pieces []*RouteInfo
		if err == nil {
			pieces = buildPieces(replaced, change.Pieces, keyspace.Generation(s.getNextVersion()), s.timeMs)
			err = routeBytes.addChange(s, replaced, pieces)
		}
		if err != nil && command.Atomic {
			return err
		}
		if err != nil {
			records = append(records, s.describeRejection(change, err))
			continue
		}
		for _, route := range replaced {
			claimed[route.ID] = true
			if route.IsMoving() && supersedesEarly {
				s.supersedeHandoff(route)
			}
		}
		next.removed = append(next.removed, replaced...)
		next.added = append(next.added, pieces...)
		records = append(records, describeChange(change, replaced, pieces))
	}
	for _, route := range next.removed {
		if route.IsMoving() && !supersedesEarly {
			s.supersedeHandoff(route)
		}
	}
	s.commitVersion(next)
	for _, record := range records {
		s.logDecision(record)
	}
	for _, skip := range command.GetSkips() {
		record := cloneDecision(skip)
		record.Action = ActionSkip
		s.logDecision(record)
	}
	for _, pin := range command.GetPins() {
		s.pinSpan(pin)
	}
	for _, reference := range command.GetBusyRoutes() {
		if route := s.findReferencedRoute(reference); route != nil && s.StoresBusyTimes() {
			s.updateRoute(route, func(route *RouteInfo) { route.BusyAtMs = s.timeMs })
		}
	}
	return nil
}

// StoresBusyTimes reports whether the cluster version has [RouteInfo.BusyAtMs].
func (v *View) StoresBusyTimes() bool { return v.Settings().GetClusterVersion() >= version.Cluster3 }

// checkChange returns the routes that change replaces. claimed holds the routes of the version's
// earlier changes, which have addedCount pieces.
func (s *State) checkChange(
	change *pb.RouteChange, claimed map[keyspace.RouteID]bool, addedCount int,
) ([]*RouteInfo, error) {
	var replaced []*RouteInfo
	for index, reference := range change.GetReplaced() {
		route := s.findReferencedRoute(reference)
		isBlocked := route != nil && route.IsMoving() && (!reference.GetIsAcquired() || !s.CanSupersede(route.Route))
		switch {
		case route == nil || isBlocked || claimed[route.ID]:
			return nil, Errorf(ErrStaleRoute, "route %d is moving or no longer has generation %d", reference.GetId(),
				reference.GetGeneration())
		case index > 0 && !isNextInGroup(replaced[index-1], route):
			return nil, Errorf(ErrInvalid, "routes %d and %d are not adjacent routes of one group", replaced[index-1].ID,
				route.ID)
		}
		replaced = append(replaced, route)
	}
	pieces := change.GetPieces()
	if len(replaced) == 0 || len(pieces) == 0 {
		return nil, Errorf(ErrInvalid, "a change of %d routes into %d pieces is empty", len(replaced), len(pieces))
	}
	if len(pieces) > 1 && len(s.routes)+addedCount+len(pieces) > MaxRouteCount {
		return nil, Errorf(ErrConflict, "the change would exceed the limit of %d routes", MaxRouteCount)
	}
	if err := s.checkOldCopies(replaced, pieces); err != nil {
		return nil, err
	}
	return replaced, s.checkPieces(replaced, pieces)
}

func isNextInGroup(previous, route *RouteInfo) bool {
	return len(route.Start) > 0 && bytes.Equal(previous.End, route.Start) && previous.Group == route.Group
}

func (s *State) checkPieces(replaced []*RouteInfo, pieces []*pb.RoutePiece) error {
	span := joinSpans(replaced)
	owner := replaced[0].Group
	moves := false
	for index, piece := range pieces {
		start := piece.GetStart()
		ordered := bytes.Equal(start, span.Start)
		if index > 0 {
			ordered = bytes.Compare(pieces[index-1].GetStart(), start) < 0 && span.Contains(start)
		}
		if len(start) > MaxBoundSize {
			return Errorf(ErrInvalid, "a cut has %d bytes, the limit is %d", len(start), MaxBoundSize)
		}
		if !ordered {
			return Errorf(ErrInvalid, "piece %d starts at %q, which is out of order or outside %s", index, start, span)
		}
		if target := cmp.Or(keyspace.GroupID(piece.GetGroup()), owner); target != owner {
			if err := s.CheckTarget(target); err != nil {
				return err
			}
			moves = true
		}
	}
	if len(replaced) > 1 && (len(pieces) > 1 || moves) {
		return Errorf(ErrInvalid, "a merge must yield one piece on group %d", owner)
	}
	if len(replaced) == 1 && len(pieces) == 1 && !moves {
		return Errorf(ErrInvalid, "the change leaves route %d as it is", replaced[0].ID)
	}
	return nil
}

// CheckTarget returns an error unless the group may receive routes.
func (v *View) CheckTarget(id keyspace.GroupID) error {
	record := v.GetGroup(id)
	if record == nil || id == keyspace.CatalogGroup {
		return Errorf(ErrNotFound, "storage group %d does not exist; \"hollowbrook status\" lists the groups", id)
	}
	if record.State != pb.GroupRecord_ACTIVE {
		return Errorf(ErrConflict, "group %d is %s, so it receives no routes", id, FormatGroupState(record.State))
	}
	return nil
}

// findReferencedRoute returns nil unless the route exists at the referenced generation.
func (s *State) findReferencedRoute(reference *pb.RouteReference) *RouteInfo {
	route := s.routes[keyspace.RouteID(reference.GetId())]
	if route == nil || uint64(route.Generation) != reference.GetGeneration() {
		return nil
	}
	return route
}

func joinSpans(routes []*RouteInfo) keyspace.Span {
	return keyspace.Span{Start: routes[0].Start, End: routes[len(routes)-1].End}
}

// buildPieces returns the routes of a valid change. Only a moved route has an ID already, unless its
// superseded handoff keeps that ID.
func buildPieces(
	replaced []*RouteInfo, pieces []*pb.RoutePiece, generation keyspace.Generation, timeMs int64,
) []*RouteInfo {
	template := RouteInfo{ChangedAtMs: timeMs}
	template.Generation = generation
	template.End = joinSpans(replaced).End
	for _, route := range replaced {
		template.PinnedUntilMs = max(template.PinnedUntilMs, route.PinnedUntilMs)
	}
	if len(replaced) == 1 && len(pieces) == 1 && !replaced[0].IsMoving() {
		template.ID = replaced[0].ID
	}
	owner := replaced[0].Group
	routes := make([]*RouteInfo, len(pieces))
	for index, piece := range pieces {
		route := template
		route.Start = piece.GetStart()
		route.Group = cmp.Or(keyspace.GroupID(piece.GetGroup()), owner)
		route.ManualStart = piece.GetManualStart() || index == 0 && replaced[0].ManualStart
		if index+1 < len(pieces) {
			route.End = pieces[index+1].GetStart()
		}
		if route.Group != owner {
			route.SourceGroup = owner
			route.Urgent = piece.GetUrgent()
		}
		routes[index] = &route
	}
	return routes
}

func describeChange(change *pb.RouteChange, replaced, pieces []*RouteInfo) *pb.DecisionRecord {
	record := cloneDecision(change.Decision)
	record.RouteId = uint64(replaced[0].ID)
	record.Group = uint32(replaced[0].Group)
	record.Span = pb.NewSpan(joinSpans(replaced))
	record.PieceCount = uint32(len(pieces))
	record.Count = 1
	record.TargetGroups = nil
	switch {
	case len(replaced) > 1:
		record.Action = ActionMerge
	case len(pieces) > 1:
		record.Action = ActionSplit
	default:
		record.Action = ActionMove
	}
	for _, piece := range pieces {
		if piece.IsMoving() {
			record.TargetGroups = append(record.TargetGroups, uint32(piece.Group))
		}
	}
	slices.Sort(record.TargetGroups)
	record.TargetGroups = slices.Compact(record.TargetGroups)
	return record
}

func (s *State) describeRejection(change *pb.RouteChange, cause error) *pb.DecisionRecord {
	record := cloneDecision(change.GetDecision())
	record.Action = ActionSkip
	record.Reason = ReasonRejected
	record.Detail = cause.Error()
	if errors.Is(cause, ErrStaleRoute) {
		record.Reason = ReasonStaleRoute
	}
	if references := change.GetReplaced(); len(references) > 0 {
		record.RouteId = references[0].GetId()
		if route, found := s.GetRoute(keyspace.RouteID(record.RouteId)); found {
			record.Group = uint32(route.ServingGroup())
			record.Span = pb.NewSpan(route.Span)
		}
	}
	return record
}

func (s *State) updateHandoffs(updates []*pb.HandoffUpdate) {
	var next draft
	var records []*pb.DecisionRecord
	ended := map[keyspace.RouteID]bool{}
	for _, update := range updates {
		s.finishSupersededHandoff(update)
		route := s.findReferencedRoute(update.GetRoute())
		if route == nil || !route.IsMoving() || ended[route.ID] {
			continue
		}
		settled := *route
		settled.SourceGroup = 0
		settled.Urgent = false
		settled.Cancelling = false
		switch update.Kind {
		case pb.HandoffUpdate_FINISH:
			s.bytesMoved += update.BytesMoved
		case pb.HandoffUpdate_GIVE_BACK:
			settled.Group = route.SourceGroup
			settled.Generation = keyspace.Generation(s.getNextVersion())
			settled.ChangedAtMs = s.timeMs
			records = append(records, s.describeCancellation(route))
		case pb.HandoffUpdate_REQUEST_CANCEL:
			s.updateRoute(route, func(route *RouteInfo) { route.Cancelling = true })
			continue
		default:
			continue
		}
		ended[route.ID] = true
		next.removed = append(next.removed, route)
		next.added = append(next.added, &settled)
	}
	s.commitVersion(next)
	for _, record := range records {
		s.logDecision(record)
	}
}

func (s *State) describeCancellation(route *RouteInfo) *pb.DecisionRecord {
	detail := "the two groups did not transfer the ownership in time, so the route stays on its source"
	if s.Settings().GetClusterVersion() < version.Cluster3 {
		detail = "the target did not take over in time, so the route stays on its source"
	} else if !route.Cancelling {
		detail = "the route stays on its source: it does not fit on the target's disk, or the source had a forced recovery"
	}
	return &pb.DecisionRecord{
		Action: ActionCancel, Reason: ReasonHandoffStalled, RouteId: uint64(route.ID), Span: pb.NewSpan(route.Span),
		Group: uint32(route.SourceGroup), PieceCount: 1, TargetGroups: []uint32{uint32(route.Group)},
		Detail: detail,
	}
}

func (s *State) pinSpan(pin *pb.PinSpan) {
	for route := range s.table.Overlapping(pin.GetSpan().Decode()) {
		s.updateRoute(s.routes[route.ID], func(route *RouteInfo) { route.PinnedUntilMs = pin.GetUntilMs() })
	}
}

// updateRoute changes the scheduling state of a route, which creates no version.
func (s *State) updateRoute(route *RouteInfo, update func(*RouteInfo)) {
	updated := *route
	update(&updated)
	s.indexRoute(&updated)
}

// commitVersion makes next the current version, unless it is empty.
func (s *State) commitVersion(next draft) {
	if len(next.added) == 0 {
		return
	}
	if s.version < s.minNextVersion {
		s.history = nil // It holds consecutive versions only.
	}
	s.version = s.getNextVersion()
	delta := &pb.VersionDelta{Version: s.version, TimeMs: s.timeMs}
	for _, route := range next.removed {
		s.unindexRoute(route)
		s.markGroupsChanged(route)
		delta.Before = append(delta.Before, pb.NewRoute(route.Route))
	}
	added := make([]keyspace.Route, len(next.added))
	for index, route := range next.added {
		if route.ID == 0 {
			s.lastRouteID++
			route.ID = s.lastRouteID
		}
		s.indexRoute(route)
		s.markGroupsChanged(route)
		added[index] = route.Route
	}
	delta.After = pb.NewRoutes(added)
	s.table = s.table.Replace(added...)
	s.history = append(s.history[max(len(s.history)+1-RetainedVersionCount, 0):], delta)
}

func (s *State) markGroupsChanged(route *RouteInfo) {
	s.groups[route.Group].routeVersion = s.version
	s.groups[route.ServingGroup()].routeVersion = s.version
}

// addRouteBytes adds size to the cluster and to each group that route names.
func (s *State) addRouteBytes(route *RouteInfo, size int) {
	s.routeBytes += size
	s.groups[route.Group].routeBytes += size
	if route.IsMoving() {
		s.groups[route.SourceGroup].routeBytes += size
	}
}

// indexRoute adds route, or replaces its scheduling state.
func (s *State) indexRoute(route *RouteInfo) {
	if s.routes[route.ID] == nil {
		s.addRouteBytes(route, measureRoute(route.Route))
	}
	s.routes[route.ID] = route
	s.groups[route.Group].routes.Set(string(route.Start), route)
	if route.IsMoving() {
		s.groups[route.Group].handoffs.Set(string(route.Start), route)
		s.groups[route.SourceGroup].handoffs.Set(string(route.Start), route)
	}
}

func (s *State) unindexRoute(route *RouteInfo) {
	s.addRouteBytes(route, -measureRoute(route.Route))
	delete(s.routes, route.ID)
	s.groups[route.Group].routes.Delete(string(route.Start))
	if route.IsMoving() {
		s.groups[route.Group].handoffs.Delete(string(route.Start))
		s.groups[route.SourceGroup].handoffs.Delete(string(route.Start))
	}
}
