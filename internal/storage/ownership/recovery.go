package ownership

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// A forced log may have lost any step of any handoff, so its span states have no authority. A recovery seals every
// group, computes a plan from their inventories, and installs it. Package recoveryplan has the rules.

// inventoryPageBytes is the size of the spans from which an inventory continues on another page.
const inventoryPageBytes = 1 << 20

// ErrOutdatedRecovery rejects a Seal or an Install that a later recovery, or a later forced term, has overtaken.
var ErrOutdatedRecovery = errors.New("the recovery is outdated")

// IsForced reports whether the log, which is in term, may have lost entries since the last Install. The group must
// then serve nothing, and apply no command.
func (s *State) IsForced(term uint64) bool {
	return term >= s.confirmedTerm+wire.ForcedTermGap || s.hasUndecidedSpan
}

// ObserveTerm returns the state after an entry of term. It keeps ordinary elections from adding up to the gap that
// marks a forced term.
func (s *State) ObserveTerm(term uint64) *State {
	if term < s.confirmedTerm+wire.ForcedTermGap/2 || s.IsForced(term) {
		return s
	}
	next := *s
	next.confirmedTerm = term
	return &next
}

// Incarnation returns that of the last plan that the group has installed, or 0.
func (s *State) Incarnation() uint64 { return s.installed.GetIncarnation() }

// IsSealed reports whether the span states are frozen until an Install. The group still serves its keys.
func (s *State) IsSealed() bool { return s.sealedIncarnation > s.Incarnation() }

// AwaitsPlan reports whether the group, which is in term, is forced or sealed.
func (s *State) AwaitsPlan(term uint64) bool { return s.IsForced(term) || s.IsSealed() }

// Seal returns the state that only the plan of request's incarnation can change. A repeat returns s.
func (s *State) Seal(request *pb.SealGroupRequest) (*State, error) {
	incarnation := request.GetIncarnation()
	switch {
	case !slices.Contains(request.GetGroups(), uint32(s.group)):
		return s, fmt.Errorf("the Seal of group %d lists groups %v: %w", s.group, request.GetGroups(), wire.ErrMalformed)
	case incarnation < s.sealedIncarnation || incarnation <= s.Incarnation():
		return s, fmt.Errorf("seal group %d for incarnation %d after incarnation %d: %w", s.group, incarnation,
			s.sealedIncarnation, ErrOutdatedRecovery)
	case incarnation == s.sealedIncarnation:
		return s, nil
	}
	next := *s
	next.sealedIncarnation = incarnation
	next.stagedSpans = nil
	next.sealedGroups = slices.DeleteFunc(slices.Clone(request.GetGroups()), func(group uint32) bool {
		return s.IsSealed() && !slices.Contains(s.sealedGroups, group)
	})
	return &next, nil
}

// Describe returns the part of the group's inventory that s and term determine, with the page of spans that begins
// at startKey. It aliases s and startKey.
func (s *State) Describe(term uint64, startKey []byte) *pb.GroupInventory {
	inventory := &pb.GroupInventory{
		Group:             uint32(s.group),
		Term:              term,
		IsForced:          s.IsForced(term),
		SealedIncarnation: s.sealedIncarnation,
		SealedGroups:      s.sealedGroups,
		Installed:         s.installed,
		RouteVersion:      uint64(s.routeVersion),
		Lineage:           s.DescribeLastVersion(),
	}
	pageBytes := 0
	for index, spanState := range s.spanStates[s.FindIndex(startKey):] {
		if pageBytes >= inventoryPageBytes {
			inventory.NextKey = spanState.Start
			break
		}
		route := keyspace.Route{}
		if spanState.Phase != Absent {
			route = spanState.Route
		}
		route.Span = keyspace.Span{Start: spanState.Start}
		if index == 0 { // Unless the group is sealed, the bounds may have changed since the previous page.
			route.Start = startKey
		}
		described := &pb.InventorySpan{
			Route:        pb.NewRoute(route),
			Phase:        pb.InventorySpan_Phase(spanState.Phase),
			OriginGroup:  uint32(spanState.Origin.SourceGroup),
			LacksResults: spanState.LacksResults,
			Rank:         spanState.Rank,
		}
		for _, interval := range spanState.Imported {
			described.Imported = append(described.Imported, pb.NewSpan(interval))
		}
		inventory.Spans = append(inventory.Spans, described)
		pageBytes += proto.Size(described)
	}
	return inventory
}

// Install returns the state after the group's part of a plan, in an entry of term. A repeat returns s. No record
// changes, but the caller must treat the spans as if they had taken the steps between their two states. The
// state stays sealed if request has more spans to come.
func (s *State) Install(request *pb.InstallPlanRequest, term uint64) (*State, error) {
	incarnation := request.GetRecord().GetIncarnation()
	switch {
	case keyspace.GroupID(request.GetGroup()) != s.group || request.GetRouteVersion() <= incarnation:
		return s, fmt.Errorf("group %d got route version %d of group %d in incarnation %d: %w", s.group,
			request.GetRouteVersion(), request.GetGroup(), incarnation, wire.ErrMalformed)
	case term >= request.GetSealedTerm()+wire.ForcedTermGap:
		return s, fmt.Errorf("group %d was forced after its Seal in term %d: %w", s.group, request.GetSealedTerm(),
			ErrOutdatedRecovery)
	case incarnation != s.sealedIncarnation || incarnation == 0:
		return s, fmt.Errorf("install incarnation %d in group %d, whose last Seal has incarnation %d: %w", incarnation,
			s.group, s.sealedIncarnation, ErrOutdatedRecovery)
	case !s.IsSealed() || int(request.GetFirstSpanIndex()) < len(s.stagedSpans):
		return s, nil
	case int(request.GetFirstSpanIndex()) > len(s.stagedSpans):
		return s, fmt.Errorf("group %d got span %d of a plan after %d spans: %w", s.group, request.GetFirstSpanIndex(),
			len(s.stagedSpans), wire.ErrMalformed)
	}
	spans := slices.Concat(s.stagedSpans, request.GetSpans())
	if request.GetHasMoreSpans() {
		next := *s
		next.stagedSpans = spans
		return &next, nil
	}
	spanStates, err := s.listInstalledStates(spans)
	if err != nil {
		return s, fmt.Errorf("install incarnation %d in group %d: %w", incarnation, s.group, err)
	}
	next := s.withSpanStates(spanStates)
	next.routeVersion = keyspace.Generation(request.GetRouteVersion())
	next.lineage = nil
	next.confirmedTerm = term
	next.installed = request.GetRecord()
	next.sealedGroups = nil
	next.stagedSpans = nil
	next.hasUndecidedSpan = false
	return next.withAddresses(request.GetGroups()), nil
}

// listInstalledStates divides the span states of s at the cuts of spans, and gives each part its new state.
func (s *State) listInstalledStates(spans []*pb.InstalledSpan) (installed []*SpanState, err error) {
	remaining := s.spanStates
	var sealed *SpanState
	for index, encoded := range spans {
		start := encoded.GetCut()
		if len(start) == 0 && len(remaining) > 0 {
			sealed = remaining[0]
			remaining = remaining[1:]
			start = sealed.Start
		} else if sealed == nil || len(start) == 0 {
			return nil, fmt.Errorf("span %d matches none of %d span states: %w", index, len(s.spanStates), wire.ErrMalformed)
		}
		span := keyspace.Span{Start: start, End: sealed.End}
		if index+1 < len(spans) && len(spans[index+1].GetCut()) > 0 {
			span.End = spans[index+1].GetCut()
		}
		if span.IsEmpty() || !sealed.Covers(span) || encoded.GetRoute() == nil && sealed.IsCopy() {
			return nil, fmt.Errorf("span %d is outside %s, or drops its copy: %w", index, sealed.Route, wire.ErrMalformed)
		}
		part := sealed.limitTo(span).install(encoded)
		if last := len(installed) - 1; last >= 0 && part.Phase == Absent && installed[last].Phase == Absent {
			installed[last].End = part.End
		} else {
			installed = append(installed, part)
		}
	}
	if len(remaining) > 0 {
		return nil, fmt.Errorf("the last %d span states have no span: %w", len(remaining), wire.ErrMalformed)
	}
	return installed, nil
}

// install returns the state that encoded gives g. An import keeps its progress, whichever copy it now reads.
func (g *SpanState) install(encoded *pb.InstalledSpan) *SpanState {
	next := &SpanState{Route: encoded.GetRoute().Decode(), Rank: encoded.GetRank()}
	next.Span = g.Span
	if encoded.GetOrigin() != nil {
		next.Origin = encoded.GetOrigin().Decode()
		next.Origin.Span = g.Span
		next.Imported = g.Imported
	}
	switch {
	case encoded.GetRoute() == nil:
		next.Phase = Absent
	case next.IsMoving():
		next.Phase = Released
	case next.HasOrigin():
		next.Phase = Importing
		next.LacksResults = g.LacksResults
	default:
		next.Phase = Owned
	}
	return next
}

// IsCopy reports whether the group stores records of the span.
func (g *SpanState) IsCopy() bool { return g.IsAcquired() || g.Phase == Released }
