package ownership

import (
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxForwardingRoutes bounds the routes that a group remembers for spans that it no longer stores.
// A client that needs a forgotten one asks the catalog.
const maxForwardingRoutes = 1024

// applyUpdate applies the catalog's routes: the first route, cuts, merges, the give-back after
// Cancel, and Prepare.
func (s *State) applyUpdate(update *pb.RouteUpdate) *State {
	version := keyspace.Generation(update.GetVersion())
	if version < s.routeVersion || keyspace.Generation(update.GetBaseVersion()) > s.routeVersion {
		return s
	}
	next := s
	if version > s.routeVersion {
		next = s.clone()
		for _, route := range pb.DecodeRoutes(update.GetRoutes()) {
			if route.Generation > s.routeVersion && !route.IsEmpty() {
				next.applyRoute(route)
			}
		}
		next.routeVersion = version
		next = next.withoutOldestForwardingRoutes()
	}
	return next.withAddresses(update.GetGroups())
}

// applyRoute applies route to all of its keys or to none. If the group has applied this generation
// or a later one for some key, the next update brings the current routes of the others. s must be
// an unpublished clone.
func (s *State) applyRoute(route keyspace.Route) {
	var phase Phase
	switch s.group {
	case route.ServingGroup():
		phase = Owned
	case route.Group:
		phase = Prepared
	default:
		return
	}
	current := s.Find(route.Start)
	if phase == Owned && current.Phase == Importing && current.Covers(route.Span) {
		if current.Generation < route.Generation {
			piece := current.limitTo(route.Span)
			piece.Route = route
			piece.Cancelled = false
			piece.MayBeReleased = false
			s.replace(*piece)
		}
		return
	}
	for _, spanState := range s.FindOverlapping(route.Span) {
		if spanState.Generation >= route.Generation || !canBecome(spanState, phase) {
			return
		}
	}
	s.replace(SpanState{Route: route, Phase: phase})
}

func canBecome(spanState *SpanState, phase Phase) bool {
	if phase == Prepared {
		// A higher ID proves that the handoff of a prepared span state was cancelled.
		return spanState.Phase == Absent || spanState.Phase == Prepared
	}
	// The catalog gives a group keys without a handoff only in the cluster's first route and its
	// pieces. A late route for keys that the group has forgotten does not pass routeVersion.
	return spanState.Phase == Owned || spanState.Generation == 0
}

// withoutOldestForwardingRoutes enforces maxForwardingRoutes.
func (s *State) withoutOldestForwardingRoutes() *State {
	isForgettable := func(spanState *SpanState) bool {
		return spanState.Phase == Absent && spanState.Generation != 0 && spanState.Generation <= s.routeVersion
	}
	var generations []keyspace.Generation
	for _, spanState := range s.spanStates {
		if isForgettable(spanState) {
			generations = append(generations, spanState.Generation)
		}
	}
	if len(generations) <= maxForwardingRoutes {
		return s
	}
	slices.Sort(generations)
	newestForgotten := generations[len(generations)-maxForwardingRoutes-1]
	var spanStates []*SpanState
	for _, spanState := range s.spanStates {
		if isForgettable(spanState) && spanState.Generation <= newestForgotten {
			spanState = &SpanState{Route: keyspace.Route{Span: spanState.Span}}
		}
		if last := len(spanStates) - 1; last >= 0 && spanState.Generation == 0 && spanStates[last].Generation == 0 {
			spanStates[last] = &SpanState{
				Route: keyspace.Route{Span: keyspace.Span{Start: spanStates[last].Start, End: spanState.End}},
			}
		} else {
			spanStates = append(spanStates, spanState)
		}
	}
	return s.withSpanStates(spanStates)
}

// withAddresses records the addresses of groups. A change of order alone is ignored, so that a
// leader change elsewhere costs no log entry here. The map has at most one entry per group.
func (s *State) withAddresses(groups []*pb.GroupAddresses) *State {
	next := s
	for _, group := range groups {
		id := keyspace.GroupID(group.GetGroup())
		addresses := group.GetAddresses()
		if len(addresses) == 0 || slices.Equal(sortAddresses(addresses), sortAddresses(next.addresses[id])) {
			continue
		}
		if next == s {
			copied := *s
			copied.addresses = make(map[keyspace.GroupID][]string, len(s.addresses)+1)
			maps.Copy(copied.addresses, s.addresses)
			next = &copied
		}
		next.addresses[id] = addresses
	}
	return next
}

func sortAddresses(addresses []string) []string { return slices.Sorted(slices.Values(addresses)) }
