package ownership_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// cutRoutes returns routes of group 1 that are cut at the sorted keys cuts.
func cutRoutes(generation keyspace.Generation, cuts ...string) (routes []keyspace.Route) {
	start := ""
	for index, end := range append(cuts, "") {
		span := keyspace.Span{Start: []byte(start), End: []byte(end)}
		routes = append(routes, keyspace.Route{Span: span, ID: keyspace.RouteID(index + 1), Generation: generation, Group: 1})
		start = end
	}
	return routes
}

func newUpdate(version keyspace.Generation, routes ...keyspace.Route) *pb.OwnershipCommand {
	return &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Update{Update: &pb.RouteUpdate{
		Version: uint64(version), Routes: pb.NewRoutes(routes),
		Groups: []*pb.GroupAddresses{{Group: 1, Addresses: []string{"a"}}, {Group: 2, Addresses: []string{"b"}}},
	}}}
}

func newRelease(route keyspace.Route) *pb.OwnershipCommand {
	return &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Release{Release: &pb.ReleaseRequest{Route: pb.NewRoute(route)}}}
}

func applyAll(state *ownership.State, commands ...*pb.OwnershipCommand) *ownership.State {
	for _, command := range commands {
		state, _ = state.Apply(command)
	}
	return state
}

func decodeRedirect(t *testing.T, state *ownership.State, key string, generation keyspace.Generation) *pb.RouteSet {
	var redirects ownership.RedirectSet
	redirects.Add(state, []byte(key), generation, func(ownership.Neighborhood) bool { return true })
	var routes pb.RouteSet
	require.NoError(t, proto.Unmarshal(redirects.Encode(), &routes))
	return &routes
}

func TestFindReturnsTheContainingSpanState(t *testing.T) {
	keys := rapid.StringMatching(`(\x00{14})?[\x00\x01a]{1,4}`)
	rapid.Check(t, func(t *rapid.T) {
		cuts := slices.Sorted(slices.Values(rapid.SliceOfDistinct(keys, rapid.ID).Draw(t, "cuts")))
		state := applyAll(ownership.New(1), newUpdate(1, cutRoutes(1, cuts...)...))
		require.Len(t, state.SpanStates(), len(cuts)+1)
		for _, key := range append(cuts, "", keys.Draw(t, "key")) {
			require.True(t, state.Find([]byte(key)).Contains([]byte(key)), "key %q", key)
		}
	})
}

func TestArrivalAndRedirectsFollowAHandoff(t *testing.T) {
	pieces := cutRoutes(2, "m")
	pieces[1].Group = 2
	pieces[1].SourceGroup = 1
	key := []byte("x")

	source := applyAll(ownership.New(1), newUpdate(2, pieces...))
	require.Equal(t, ownership.Serve, source.Find(key).CheckArrival(key, 2))
	require.Equal(t, ownership.Redirect, source.Find(key).CheckArrival(key, 1))
	redirect := decodeRedirect(t, source, "x", 1)
	require.Equal(t, fmt.Sprint(pieces), fmt.Sprint(pb.DecodeRoutes(redirect.GetRoutes())))
	require.Len(t, redirect.GetGroups(), 2)

	source = applyAll(source, newRelease(pieces[1]))
	require.Equal(t, ownership.Redirect, source.Find(key).CheckArrival(key, 2))
	require.Equal(t, ownership.Retry, source.Find(key).CheckArrival(key, 3))
	require.Equal(t, keyspace.GroupID(2), decodeRedirect(t, source, "x", 2).GetRoutes()[0].Decode().ServingGroup())

	target := ownership.New(2)
	require.Equal(t, ownership.Retry, target.Find(key).CheckArrival(key, 2))
	target = applyAll(target, newUpdate(2, pieces...))
	require.Equal(t, ownership.Wait, target.Find(key).CheckArrival(key, 2))

	interval := keyspace.Span{Start: []byte("w"), End: []byte("y")}
	part := &pb.ImportCommand{Generation: 2, Interval: pb.NewSpan(interval), Cursor: []byte{1}}
	importCommand := &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: part}}
	target = applyAll(target, &pb.OwnershipCommand{
		Step: &pb.OwnershipCommand_Acquire{Acquire: &pb.AcquireCommand{Route: pb.NewRoute(pieces[1])}},
	}, importCommand)
	require.Equal(t, ownership.Wait, target.Find(key).CheckArrival(key, 2), "a part of a key does not cover it")
	part.Cursor = nil
	target = applyAll(target, importCommand)
	require.Equal(t, ownership.Serve, target.Find(key).CheckArrival(key, 2))
	prefix, ok := target.Find(key).LimitScan(keyspace.Span{Start: key})
	require.True(t, ok)
	require.Equal(t, keyspace.Span{Start: key, End: interval.End}, prefix)
}

func TestForwardingRoutesAreBoundedAndStayFenced(t *testing.T) {
	const moveCount = 1500
	state := applyAll(ownership.New(1), newUpdate(1, cutRoutes(1)...))
	var moves []keyspace.Route
	for index := range moveCount {
		span := keyspace.Span{Start: fmt.Appendf(nil, "%04d", index), End: fmt.Appendf(nil, "%04d", index+1)}
		move := keyspace.Route{Span: span, Generation: keyspace.Generation(index + 2), Group: 2, SourceGroup: 1}
		moves = append(moves, move)
		state = applyAll(state, newUpdate(move.Generation, move), newRelease(move),
			&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Delete{Delete: pb.NewRoute(move)}})
	}
	require.Less(t, len(state.SpanStates()), 1100)
	require.Empty(t, decodeRedirect(t, state, "0000", moveCount+2).GetRoutes())

	state = applyAll(state, newUpdate(moveCount+2, moves[0]), newRelease(moves[0]))
	require.Equal(t, ownership.Absent, state.Find(moves[0].Start).Phase)
	require.True(t, state.HasRefused(moves[0]))
	require.Equal(t, pb.HandoffReport_DELETED, state.GetProgress(moves[0]))
}

// The catalog would let a later route supersede the handoff, and the target would own that route without its data.
func TestForgottenAbortIsNotReportedAsAnImport(t *testing.T) {
	const moveCount = 1100
	target := ownership.New(2)
	var moves []keyspace.Route
	for index := range moveCount {
		span := keyspace.Span{Start: fmt.Appendf(nil, "%04d", index), End: fmt.Appendf(nil, "%04d", index+1)}
		move := keyspace.Route{Span: span, Generation: keyspace.Generation(index + 2), Group: 2, SourceGroup: 1}
		moves = append(moves, move)
		target = applyAll(target, newUpdate(move.Generation, move))
		target = applyAll(target, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Abort{Abort: pb.NewRoute(move)}})
	}
	require.Zero(t, target.Find(moves[0].Start).Generation)
	for _, move := range moves {
		require.Equal(t, pb.HandoffReport_PHASE_UNSPECIFIED, target.GetProgress(move), "%s", move)
	}
}

func TestDecodeRefusesAnUnknownFormatVersion(t *testing.T) {
	encoded := ownership.New(1).Encode()
	encoded.FormatVersion = 3
	_, err := ownership.Decode(encoded)
	require.ErrorContains(t, err, "format version 3")
}

func FuzzApply(f *testing.F) {
	pieces := cutRoutes(2, "g", "m")
	pieces[1].Group = 2
	pieces[1].SourceGroup = 1
	state := applyAll(ownership.New(1), newUpdate(2, pieces...))
	for _, command := range []*pb.OwnershipCommand{newRelease(pieces[1]), newUpdate(3, cutRoutes(3, "c")...)} {
		encoded, err := proto.Marshal(command)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var command pb.OwnershipCommand
		if proto.Unmarshal(encoded, &command) == nil {
			_, err := ownership.Decode(applyAll(state, &command).Encode())
			require.NoError(t, err)
		}
	})
}

func BenchmarkFind(b *testing.B) {
	var cuts []string
	var keys [][]byte
	for index := range 256 {
		cuts = append(cuts, fmt.Sprintf("event/%06d/", index*3))
		keys = append(keys, fmt.Appendf(nil, "event/%06d/seat/17", index*131%768))
	}
	state := applyAll(ownership.New(1), newUpdate(1, cutRoutes(1, cuts...)...))
	for index := 0; b.Loop(); index++ {
		state.Find(keys[index%256])
	}
}
