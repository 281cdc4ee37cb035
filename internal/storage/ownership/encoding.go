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
	for _, spanState := range s.spanStates {
		message := &pb.OwnershipSpanState{
			Route: pb.NewRoute(spanState.Route), Phase: uint32(spanState.Phase), Cancelled: spanState.Cancelled,
		}
		message.LacksResults = spanState.LacksResults
		if spanState.HasOrigin() && spanState.Origin.Generation != spanState.Generation {
			message.Origin = pb.NewRoute(spanState.Origin)
		}
		for _, interval := range spanState.Imported {
			message.Imported = append(message.Imported, pb.NewSpan(interval))
		}
		encoded.SpanStates = append(encoded.SpanStates, message)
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
	var spanStates []*SpanState
	var routes []keyspace.Route
	for _, message := range encoded.GetSpanStates() {
		spanState := &SpanState{
			Route: message.GetRoute().Decode(), Phase: Phase(message.GetPhase()), Cancelled: message.GetCancelled(),
		}
		spanState.LacksResults = message.GetLacksResults()
		if message.GetOrigin() != nil {
			spanState.Origin = message.GetOrigin().Decode()
		} else if spanState.Phase == Importing {
			spanState.Origin = spanState.Route
		}
		if message.GetPhase() > uint32(Released) {
			return nil, fmt.Errorf("ownership state: %s has unknown phase %d", spanState.Route, message.GetPhase())
		}
		for _, interval := range message.GetImported() {
			spanState.Imported = append(spanState.Imported, interval.Decode())
		}
		spanStates = append(spanStates, spanState)
		routes = append(routes, spanState.Route)
	}
	if err := keyspace.CheckCoverage(slices.Values(routes)); err != nil {
		return nil, fmt.Errorf("ownership state: %w", err)
	}
	state := &State{
		group: keyspace.GroupID(encoded.GetGroup()), routeVersion: keyspace.Generation(encoded.GetRouteVersion()),
	}
	return state.withSpanStates(spanStates).withAddresses(encoded.GetGroups()), nil
}
