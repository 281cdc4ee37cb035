package ownership_test

import (
	"fmt"
	"hash/fnv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// newStateWithLongBounds applies an update in which each bound has two copies, as in a decoded message.
func newStateWithLongBounds() *ownership.State {
	const routeCount = 10
	formatBound := func(index int) []byte { return fmt.Appendf(nil, "%0*d", wire.MaxKeySize, index) }
	update := &pb.RouteUpdate{Version: 1, Groups: []*pb.GroupAddresses{{Group: 1, Addresses: []string{"node"}}}}
	for index := range routeCount {
		update.Routes = append(update.Routes, &pb.Route{
			Id: uint64(index + 1), Generation: 1, Group: 1, Start: formatBound(index), End: formatBound(index + 1),
		})
	}
	state, _ := ownership.New(1).Apply(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Update{Update: update}})
	return state
}

func TestEachBoundIsStoredOnce(t *testing.T) {
	applied := newStateWithLongBounds()
	decoded, err := ownership.Decode(proto.CloneOf(applied.Encode()))
	require.NoError(t, err)
	for _, state := range []*ownership.State{applied, decoded} {
		spanStates := state.SpanStates()
		for index, next := range spanStates[1:] {
			require.Same(t, &spanStates[index].End[0], &next.Start[0], "bound %d", index)
		}
	}
	require.Less(t, proto.Size(applied.EncodeCompact()), len(applied.SpanStates())*wire.MaxKeySize)
}

// Replicas of different builds compare this hash.
func TestHashCoversTheMarshalledState(t *testing.T) {
	state := newStateWithLongBounds()
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(state.Encode())
	require.NoError(t, err)
	expected := fnv.New64()
	actual := fnv.New64()
	_, _ = expected.Write(wire.AppendBytes(nil, encoded))
	require.NoError(t, state.WriteHash(actual))
	require.Equal(t, expected.Sum64(), actual.Sum64())
}
