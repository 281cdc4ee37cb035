package ownership

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const formatVersion = 1

// Encode returns the state as a message, for checkpoints and snapshots.
func (s *State) Encode() *pb.OwnershipState {
	encoded := &pb.OwnershipState{
		FormatVersion: formatVersion, Group: uint32(s.group), RouteVersion: uint64(s.routeVersion),
		Groups: s.encodeAddresses(slices.Sorted(maps.Keys(s.addresses))),
	}
	for _, segment := range s.segments {
		message := &pb.OwnershipSegment{
			Route: pb.NewRoute(segment.Route), Phase: uint32(segment.Phase), Cancelled: segment.Cancelled,
		}
		message.LacksResults = segment.LacksResults
		for _, interval := range segment.Imported {
			message.Imported = append(message.Imported, pb.NewSpan(interval))
		}
		encoded.Segments = append(encoded.Segments, message)
	}
	return encoded
}

// encodeAddresses omits the groups whose addresses are unknown.
func (s *State) encodeAddresses(groups []keyspace.GroupID) (encoded []*pb.GroupAddresses) {
	for _, group := range groups {
		if addresses := s.addresses[group]; addresses != nil {
			encoded = append(encoded, &pb.GroupAddresses{Group: uint32(group), Addresses: addresses})
		}
	}
	return encoded
}

// Decode reverses [State.Encode].
func Decode(encoded *pb.OwnershipState) (*State, error) {
	if encoded.GetFormatVersion() != formatVersion {
		return nil, fmt.Errorf("ownership state has format version %d, this program reads version %d",
			encoded.GetFormatVersion(), formatVersion)
	}
	var segments []*Segment
	var routes []keyspace.Route
	for _, message := range encoded.GetSegments() {
		segment := &Segment{
			Route: message.GetRoute().Decode(), Phase: Phase(message.GetPhase()), Cancelled: message.GetCancelled(),
		}
		segment.LacksResults = message.GetLacksResults()
		if message.GetPhase() > uint32(Released) {
			return nil, fmt.Errorf("ownership state: %s has unknown phase %d", segment.Route, message.GetPhase())
		}
		for _, interval := range message.GetImported() {
			segment.Imported = append(segment.Imported, interval.Decode())
		}
		segments = append(segments, segment)
		routes = append(routes, segment.Route)
	}
	if err := keyspace.CheckCoverage(slices.Values(routes)); err != nil {
		return nil, fmt.Errorf("ownership state: %w", err)
	}
	state := &State{
		group: keyspace.GroupID(encoded.GetGroup()), routeVersion: keyspace.Generation(encoded.GetRouteVersion()),
	}
	return state.withSegments(segments).withAddresses(encoded.GetGroups()), nil
}
