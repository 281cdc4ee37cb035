package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

// newRestore returns a command of release 0.2.0 for a group at route version 2.
func newRestore(route keyspace.Route, command *pb.RestoreCommand) *pb.OwnershipCommand {
	command.RouteVersion = 2
	command.Route = pb.NewRoute(route)
	return &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Restore{Restore: command}}
}

func TestRepairsOfRelease020Replay(t *testing.T) {
	routes := cutRoutes(2, "m")
	span := routes[1].Span
	state := applyAll(ownership.New(1), newUpdate(2, routes...))
	deletion := newRestore(keyspace.Route{Span: span, Generation: 2}, &pb.RestoreCommand{})
	updated := applyAll(state, newUpdate(3))
	require.Same(t, updated, applyAll(updated, deletion), "a repair at another route version")

	deleted, effect := state.Apply(deletion)
	require.Equal(t, ownership.ActionDelete, effect.Action)
	require.Equal(t, ownership.Absent, deleted.Find(span.Start).Phase)
	taken := applyAll(deleted, newRestore(routes[1], &pb.RestoreCommand{}))
	require.Equal(t, ownership.Owned, taken.Find(span.Start).Phase)

	incoming := keyspace.Route{Span: span, Generation: 4, Group: 1, SourceGroup: 2}
	prepared, effect := state.Apply(newRestore(incoming, &pb.RestoreCommand{}))
	require.Equal(t, ownership.ActionDelete, effect.Action)
	require.Equal(t, ownership.Prepared, prepared.Find(span.Start).Phase)
	acquire := &pb.OwnershipCommand_Acquire{Acquire: &pb.AcquireCommand{Route: pb.NewRoute(incoming)}}
	complete := applyAll(prepared, &pb.OwnershipCommand{Step: acquire},
		newRestore(incoming, &pb.RestoreCommand{EndsImport: true}))
	require.Equal(t, ownership.Owned, complete.Find(span.Start).Phase)
}

func TestGroupThatRelease020HasLeftUndecidedIsForced(t *testing.T) {
	const term = wire.ForcedTermGap + 5
	routes := cutRoutes(2, "m")
	state := applyAll(ownership.New(1), newUpdate(2, routes...))
	confirmation := newRestore(keyspace.Route{}, &pb.RestoreCommand{ConfirmedTerm: term})
	require.True(t, state.IsForced(term))
	require.False(t, applyAll(state, confirmation).IsForced(term))

	outgoing := keyspace.Route{Span: routes[1].Span, Generation: 3, Group: 2, SourceGroup: 1}
	undecided := applyAll(state, newRestore(outgoing, &pb.RestoreCommand{ConfirmedTerm: term}), confirmation)
	undecided, err := ownership.Decode(undecided.EncodeCompact())
	require.NoError(t, err)
	require.True(t, undecided.IsForced(term))

	released := applyAll(undecided, newRestore(outgoing, &pb.RestoreCommand{IsAcquired: true}))
	require.True(t, released.IsReleased(outgoing))
	require.False(t, released.IsForced(term))
	cancelled := applyAll(undecided, newRestore(outgoing, &pb.RestoreCommand{IsAborted: true}))
	require.True(t, cancelled.HasRefused(outgoing))
	require.False(t, cancelled.IsForced(term))
}
