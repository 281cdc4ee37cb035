package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
)

func newAllRoutesDirective(version uint64, routes ...keyspace.Route) *pb.GroupDirective {
	return &pb.GroupDirective{
		RouteVersion: version, AllRoutes: &pb.AllRoutes{Version: version, Routes: pb.NewRoutes(routes)},
	}
}

func TestRestoreHasNoEffectOnAGroupThatHasLostNothing(t *testing.T) {
	routes := cutRoutes(2, "m")
	state := applyAll(ownership.New(1), newUpdate(2, routes...))
	commands, isComplete := state.PlanRestore(newAllRoutesDirective(2, routes...))
	require.Empty(t, commands)
	require.True(t, isComplete)

	commands, _ = state.PlanRestore(newAllRoutesDirective(1))
	require.Empty(t, commands, "the catalog is behind the group")

	moving := routes[1]
	moving.Generation = 3
	moving.Group = 2
	moving.SourceGroup = 1
	commands, _ = applyAll(state, newRelease(moving)).PlanRestore(newAllRoutesDirective(2, routes...))
	require.Empty(t, commands, "the release is later than the directive")
}

// The catalog moves a span to the group that owns it. Either has lost a move.
func TestRepeatedMoveDeletesNoSpanThatTheCatalogMayHaveLost(t *testing.T) {
	routes := cutRoutes(2, "m")
	state := applyAll(ownership.New(1), newUpdate(2, routes...), newUpdate(4))
	directive := newAllRoutesDirective(4, routes[0])
	directive.Settings = &pb.ClusterSettings{MayHaveReissuedVersions: true}
	arrival := pb.NewRoute(keyspace.Route{Span: routes[1].Span, Generation: 4, SourceGroup: 2, Group: 1})
	directive.Handoffs = &pb.RouteSet{Routes: []*pb.Route{arrival}}
	directive.AllRoutes.Moves = []*pb.Route{arrival}
	commands, _ := state.PlanLostHandoffs(directive)
	require.Empty(t, commands)

	departure := pb.NewRoute(keyspace.Route{Span: routes[1].Span, Generation: 3, SourceGroup: 1, Group: 2})
	directive.AllRoutes.Moves = []*pb.Route{arrival, departure}
	commands, _ = state.PlanLostHandoffs(directive)
	require.Equal(t, ownership.Prepared, applyAll(state, commands...).Find([]byte("m")).Phase)
}

func TestLateRestoreHasNoEffect(t *testing.T) {
	routes := cutRoutes(2, "m")
	state := applyAll(ownership.New(1), newUpdate(2, routes...))
	deletions, _ := state.PlanRestore(newAllRoutesDirective(2, routes[0]))
	require.Len(t, deletions, 1)
	updated := applyAll(state, newUpdate(3))
	require.Same(t, updated, applyAll(updated, deletions...))

	state, effect := state.Apply(deletions[0])
	require.Equal(t, ownership.Effect{Action: ownership.ActionDelete, Span: effect.Span}, effect)
	require.True(t, effect.Span.Equal(routes[1].Span))
	additions, _ := state.PlanRestore(newAllRoutesDirective(2, routes...))
	state = applyAll(state, additions...)
	require.Equal(t, ownership.Owned, state.Find([]byte("m")).Phase)

	moving := routes[1]
	moving.Generation = 3
	moving.Group = 2
	moving.SourceGroup = 1
	released := applyAll(state, newRelease(moving))
	require.True(t, released.IsReleased(moving))
	require.Same(t, released, applyAll(released, append(additions, deletions...)...))
}

// Group 2 may be in the same state, and then neither gets its Acquire unless the other repeats its Release.
func TestLostReleaseIsRepeatedWhileTheRoutesWaitForAnAcquire(t *testing.T) {
	routes := cutRoutes(2, "m")
	state := applyAll(ownership.New(1), newUpdate(2, routes[0]))
	outgoing := keyspace.Route{Span: routes[0].Span, ID: 30, Generation: 3, Group: 2, SourceGroup: 1}
	incoming := keyspace.Route{Span: routes[1].Span, ID: 31, Generation: 3, Group: 1, SourceGroup: 2}
	superseding := keyspace.Route{Span: incoming.Span, ID: 40, Generation: 4, Group: 1}
	directive := newAllRoutesDirective(4, superseding)
	directive.Routes = &pb.RouteSet{Routes: directive.AllRoutes.Routes}
	directive.Handoffs = &pb.RouteSet{Routes: pb.NewRoutes([]keyspace.Route{outgoing, incoming})}
	directive.AllRoutes.Progress = []*pb.HandoffReport{
		{Generation: 3, Span: pb.NewSpan(outgoing.Span), Phase: pb.HandoffReport_ACQUIRED},
	}
	commands, _ := state.PlanRestore(directive)
	require.Empty(t, commands, "the lost Prepare comes first")
	resumptions, mustWait := state.PlanLostHandoffs(directive)
	require.True(t, mustWait)
	state = applyAll(state, resumptions...)
	commands, isComplete := state.PlanRestore(directive)
	require.False(t, isComplete)
	require.True(t, applyAll(state, commands...).IsReleased(outgoing))
}
