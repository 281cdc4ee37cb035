package ownership

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	formatVersion = 1
	// compactFormatVersion omits the end of each span state, which is the start of the next one.
	compactFormatVersion = 2
)

// Encode returns the state as a message, for checkpoints and snapshots.
func (s *State) Encode() *pb.OwnershipState {
	encoded := &pb.OwnershipState{
		FormatVersion: formatVersion, Group: uint32(s.group), RouteVersion: uint64(s.routeVersion),
		Groups: s.encodeAddresses(slices.Sorted(maps.Keys(s.addresses))), ConfirmedTerm: s.confirmedTerm,
		SealedIncarnation: s.sealedIncarnation, Installed: s.installed, SealedGroups: s.sealedGroups,
		StagedSpans: s.stagedSpans, Lineage: s.lineage,
	}
	for _, spanState := range s.spanStates {
		message := &pb.OwnershipSpanState{
			Route: pb.NewRoute(spanState.Route), Phase: uint32(spanState.Phase), Cancelled: spanState.Cancelled,
		}
		message.LacksResults = spanState.LacksResults
		message.MayBeReleased = spanState.MayBeReleased
		message.Rank = spanState.Rank
		// Only the repairs of release 0.2.0 could make an importing span shrink without a new generation.
		if origin := spanState.Origin; spanState.HasOrigin() &&
			(origin.Generation != spanState.Generation || !origin.Equal(spanState.Span)) {
			message.Origin = pb.NewRoute(spanState.Origin)
		}
		for _, interval := range spanState.Imported {
			message.Imported = append(message.Imported, pb.NewSpan(interval))
		}
		encoded.SpanStates = append(encoded.SpanStates, message)
	}
	return encoded
}

// EncodeCompact is [State.Encode] with each bound only once. Builds that lack cluster version 3 cannot decode it.
func (s *State) EncodeCompact() *pb.OwnershipState {
	encoded := s.Encode()
	encoded.FormatVersion = compactFormatVersion
	for _, message := range encoded.SpanStates {
		message.Route.End = nil
	}
	return encoded
}

// WriteHash adds to hash the length and the bytes of the marshalled [State.Encode], one span state at a time.
func (s *State) WriteHash(hash hash.Hash) (err error) {
	whole := s.Encode()
	buffer := binary.AppendUvarint(nil, uint64(proto.Size(whole)))
	writePart := func(part *pb.OwnershipState) {
		if err == nil {
			buffer, err = proto.MarshalOptions{Deterministic: true}.MarshalAppend(buffer, part)
			_, _ = hash.Write(buffer) // Never fails.
			buffer = buffer[:0]
		}
	}
	writePart(&pb.OwnershipState{FormatVersion: whole.FormatVersion, Group: whole.Group, RouteVersion: whole.RouteVersion})
	for spanStates := range slices.Chunk(whole.SpanStates, 1) {
		writePart(&pb.OwnershipState{SpanStates: spanStates})
	}
	writePart(&pb.OwnershipState{
		Groups:            whole.Groups,
		ConfirmedTerm:     whole.ConfirmedTerm,
		SealedIncarnation: whole.SealedIncarnation,
		Installed:         whole.Installed,
		SealedGroups:      whole.SealedGroups,
		StagedSpans:       whole.StagedSpans,
		Lineage:           whole.Lineage,
	})
	return err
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

// Decode reverses [State.Encode] and [State.EncodeCompact].
func Decode(encoded *pb.OwnershipState) (*State, error) {
	isCompact := encoded.GetFormatVersion() == compactFormatVersion
	if encoded.GetFormatVersion() != formatVersion && !isCompact {
		return nil, fmt.Errorf("ownership state has format version %d, this program reads versions %d and %d",
			encoded.GetFormatVersion(), formatVersion, compactFormatVersion)
	}
	var spanStates []*SpanState
	var routes []keyspace.Route
	messages := encoded.GetSpanStates()
	for index, message := range messages {
		spanState := &SpanState{
			Route: message.GetRoute().Decode(), Phase: Phase(message.GetPhase()), Cancelled: message.GetCancelled(),
		}
		if index+1 < len(messages) { // Adjacent span states share the memory of their bound.
			if next := messages[index+1].GetRoute().GetStart(); isCompact || bytes.Equal(spanState.End, next) {
				spanState.End = next
			}
		}
		spanState.LacksResults = message.GetLacksResults()
		spanState.MayBeReleased = message.GetMayBeReleased()
		spanState.Rank = message.GetRank()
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
		group:             keyspace.GroupID(encoded.GetGroup()),
		routeVersion:      keyspace.Generation(encoded.GetRouteVersion()),
		confirmedTerm:     encoded.GetConfirmedTerm(),
		sealedIncarnation: encoded.GetSealedIncarnation(),
		installed:         encoded.GetInstalled(),
		sealedGroups:      encoded.GetSealedGroups(),
		stagedSpans:       encoded.GetStagedSpans(),
		lineage:           encoded.GetLineage(),
	}
	return state.withSpanStates(spanStates).withUndecidedSpans().withAddresses(encoded.GetGroups()), nil
}
