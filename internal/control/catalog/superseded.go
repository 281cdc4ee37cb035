package catalog

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxOriginCount bounds the groups that an export reads through, each of which adds a round trip.
const maxOriginCount = 3

// ListOrigins returns the sources of the superseded handoffs that overlap span. They still hold an older copy of
// its keys, so they cannot receive them.
func (v *View) ListOrigins(span keyspace.Span) (groups []keyspace.GroupID) {
	for _, handoff := range v.superseded {
		if handoff.Overlaps(span) {
			groups = append(groups, handoff.SourceGroup)
		}
	}
	return groups
}

// CanSupersede reports whether a change may replace route, which moves, once its target has acquired it.
func (v *View) CanSupersede(route keyspace.Route) bool {
	return len(v.ListOrigins(route.Span)) < maxOriginCount
}

// HoldsOldCopy reports whether group is the source of an unfinished handoff of keys of route.
func (v *View) HoldsOldCopy(group keyspace.GroupID, route keyspace.Route) bool {
	return group == route.SourceGroup || slices.Contains(v.ListOrigins(route.Span), group)
}

// FindHandoff returns the unfinished handoff of span at generation.
func (v *View) FindHandoff(span keyspace.Span, generation keyspace.Generation) (RouteInfo, bool) {
	isMatch := func(route *RouteInfo) bool { return route.Generation == generation && route.Equal(span) }
	if index := slices.IndexFunc(v.superseded, isMatch); index >= 0 {
		return *v.superseded[index], true
	}
	route, _ := v.FindRoute(span.Start)
	return route, route.IsMoving() && isMatch(&route)
}

// IsHandoffUnfinished reports whether the route with id moves, or has a superseded handoff.
func (v *View) IsHandoffUnfinished(id keyspace.RouteID) bool {
	route, _ := v.GetRoute(id)
	return route.IsMoving() || slices.ContainsFunc(v.superseded, func(handoff *RouteInfo) bool { return handoff.ID == id })
}

// supersedeHandoff keeps the handoff of route, which a change replaces, until its source has deleted its copy.
func (s *State) supersedeHandoff(route *RouteInfo) {
	handoff := *route
	handoff.Cancelling = false // Release has won.
	handoff.IsSuperseded = true
	s.superseded = append(s.superseded, &handoff)
}

// finishSupersededHandoff creates no version, because no route changes.
func (s *State) finishSupersededHandoff(update *pb.HandoffUpdate) {
	index := slices.IndexFunc(s.superseded, func(handoff *RouteInfo) bool {
		return uint64(handoff.ID) == update.GetRoute().GetId()
	})
	if index >= 0 && update.Kind == pb.HandoffUpdate_FINISH {
		s.bytesMoved += update.BytesMoved
		s.superseded = slices.Delete(s.superseded, index, index+1)
	}
}

// checkOldCopies returns an error if change would merge keys whose import may be unfinished, or move them to a
// group that holds an older copy.
func (s *State) checkOldCopies(replaced []*RouteInfo, pieces []*pb.RoutePiece) error {
	for _, route := range replaced {
		if len(replaced) > 1 && (route.IsMoving() || len(s.ListOrigins(route.Span)) > 0) {
			return Errorf(ErrStaleRoute, "route %d cannot merge before its import has ended", route.ID)
		}
		retainingGroups := s.ListRetainingGroups(route.Span)
		for _, piece := range pieces {
			if slices.Contains(retainingGroups, keyspace.GroupID(piece.GetGroup())) {
				return Errorf(ErrConflict, "group %d keeps an old copy of route %d since a recovery; "+
					"\"hollowbrook group discard-old-copies\" deletes it", piece.GetGroup(), route.ID)
			}
			if group := keyspace.GroupID(piece.GetGroup()); group != 0 && s.HoldsOldCopy(group, route.Route) {
				return Errorf(ErrStaleRoute, "group %d still holds an older copy of route %d", group, route.ID)
			}
		}
	}
	return nil
}
