package planning

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog/catalogtest"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// newNodes returns nodes named ZONE HOST NUMBER, such as "a1x", with one character each.
func newNodes(names ...string) (nodes []*pb.NodeRecord) {
	for _, name := range names {
		nodes = append(nodes, &pb.NodeRecord{Name: name, Zone: name[:1], Host: name[:2]})
	}
	return nodes
}

func TestCheckGroup(t *testing.T) {
	twoZones := NewPlacement(nil, newNodes("a1x", "b1x"))
	threeZones := NewPlacement(nil, newNodes("a1x", "b1x", "c1x"))
	require.NoError(t, threeZones.CheckGroup(newNodes("a1x", "b1x", "c1x")))
	require.NoError(t, threeZones.CheckGroup(newNodes("a1x", "a2x", "b1x", "b2x", "c1x")))
	require.NoError(t, twoZones.CheckGroup(newNodes("a1x", "a2x", "b1x")))
	require.ErrorContains(t, threeZones.CheckGroup(newNodes("a1x", "a2x", "b1x")), `zone "a"`)
	require.ErrorContains(t, threeZones.CheckGroup(newNodes("a1x", "a2x", "a3x", "b1x", "c1x")), `zone "a"`)
	require.ErrorContains(t, twoZones.CheckGroup(newNodes("a1x", "a1y", "b1x")), `share the host "a1"`)
	require.NoError(t, NewPlacement(&pb.ClusterSettings{AllowSharedHosts: true}, nil).CheckGroup(newNodes("a1x", "a1y",
		"a1z")))
}

func TestSelectGroupsFormsAsManyValidGroupsAsPossible(t *testing.T) {
	for _, test := range []struct {
		spares        []string
		expectedCount int
	}{
		{[]string{"a1x", "a1y", "a2x", "b1x", "b1y", "c1x", "c2x"}, 2},
		{[]string{"a1x", "b1x", "c1x", "d1x", "d1y", "c1y"}, 2},
		{[]string{"a1x", "a2x", "a3x", "a4x", "a4y", "a3y"}, 2},
		{[]string{"a1x", "a1y", "b1x", "b1y"}, 0},
	} {
		spares := newNodes(test.spares...)
		placement := NewPlacement(nil, spares)
		groups := placement.SelectGroups(spares, 10)
		require.Len(t, groups, test.expectedCount, "%v", test.spares)
		for _, group := range groups {
			require.NoError(t, placement.CheckGroup(newNodes(group.Names...)))
		}
	}
}

func TestRequiredSpareHasTheKindAndZoneOfTheMember(t *testing.T) {
	require.Equal(t, `an empty node in zone "a" on a host that group 2 does not use`, describeRequiredSpare(2, "a"))
	require.Equal(t, "an empty catalog node on a host that the catalog does not use",
		describeRequiredSpare(keyspace.CatalogGroup, ""))
}

func TestLeaderTransfersConverge(t *testing.T) {
	hosts := newNodes("a1x", "b1x", "c1x")
	locations := make([]LeaderLocation, 9)
	for index := range locations {
		locations[index] = LeaderLocation{Group: keyspace.GroupID(index), Leader: hosts[0]}
		if index >= 2 { // The first two groups are busy.
			locations[index].Alternatives = hosts
		}
	}
	transferCount := 0
	for group, target := SelectLeaderTransfer(locations); target != nil; group, target = SelectLeaderTransfer(locations) {
		require.GreaterOrEqual(t, int(group), 2)
		locations[group].Leader = target
		transferCount++
	}
	counts := map[string]int{}
	for _, location := range locations {
		counts[location.Leader.Host]++
	}
	require.Equal(t, map[string]int{"a1": 3, "b1": 3, "c1": 3}, counts)
	require.Equal(t, 6, transferCount)
}

func applyChanges(t *testing.T, state *catalog.State, changes *pb.ChangeRoutes) {
	t.Helper()
	_, err := state.Apply(&pb.CatalogCommand{Action: &pb.CatalogCommand_ChangeRoutes{ChangeRoutes: changes}}, 0, 0)
	require.NoError(t, err)
}

func newSplitCatalog(t *testing.T, groupCount int, cuts ...*pb.RouteCut) *catalog.State {
	state, err := catalogtest.NewState(groupCount, time.Time{})
	require.NoError(t, err)
	changes, err := planSplit(SchedulerView{Catalog: &state.View}, cuts)
	require.NoError(t, err)
	applyChanges(t, state, changes)
	return state
}

// singleTargetPlacement moves every route to group 2, unless that is full.
type singleTargetPlacement struct{ isFull bool }

func (singleTargetPlacement) GetRouteLoad(keyspace.Route) float64 { return 0 }

func (p singleTargetPlacement) PlaceDrained(route keyspace.Route, _ int) (scheduler.Change, bool) {
	pieces := []scheduler.Piece{{Span: route.Span, Group: 2}}
	return scheduler.Change{Replaced: []keyspace.Route{route}, Pieces: pieces}, !p.isFull
}

func TestDrainBoundsItsHandoffs(t *testing.T) {
	var cuts []*pb.RouteCut
	for index := range 30 {
		cuts = append(cuts, &pb.RouteCut{Key: fmt.Append(nil, index)})
	}
	state := newSplitCatalog(t, 7, cuts...)
	planDrain := func(isFull bool) []*pb.RouteChange {
		return PlanDrain(&state.View, 1, singleTargetPlacement{isFull: isFull})
	}
	require.Empty(t, planDrain(true))
	applyChanges(t, state, &pb.ChangeRoutes{Atomic: true, Changes: planDrain(false)})
	require.Len(t, state.ListHandoffs(), maxDrainHandoffs)
	require.Empty(t, planDrain(false))
}

func TestMergeMovesTheSmallerSide(t *testing.T) {
	state := newSplitCatalog(t, 2, &pb.RouteCut{Key: []byte("m"), Group: 2})
	_, err := planMerge(&state.View, []byte("m"), nil)
	require.ErrorIs(t, err, ErrMoving)
	_, err = planMerge(&state.View, []byte("n"), nil)
	require.ErrorIs(t, err, catalog.ErrNotFound)

	finish := &pb.UpdateHandoffs{
		Updates: []*pb.HandoffUpdate{{Kind: pb.HandoffUpdate_FINISH, Route: state.ListHandoffs()[0].Reference()}},
	}
	_, err = state.Apply(&pb.CatalogCommand{Action: &pb.CatalogCommand_UpdateHandoffs{UpdateHandoffs: finish}}, 0, 0)
	require.NoError(t, err)
	for _, largerGroup := range []keyspace.GroupID{1, 2} {
		changes, err := planMerge(&state.View, []byte("m"), func(route keyspace.Route) uint64 {
			return map[bool]uint64{true: 100, false: 1}[route.Group == largerGroup]
		})
		require.NoError(t, err)
		require.EqualValues(t, largerGroup, changes.Changes[0].Pieces[0].Group)
	}
}

func TestSplitAtExistingCutOnlyPins(t *testing.T) {
	state := newSplitCatalog(t, 1, &pb.RouteCut{Key: []byte("m")}, &pb.RouteCut{Key: []byte("m")})
	cuts := []*pb.RouteCut{{Key: []byte("m"), Group: 1, PinnedUntilMs: 99}}
	changes, err := planSplit(SchedulerView{Catalog: &state.View}, cuts)
	require.NoError(t, err)
	applyChanges(t, state, changes)
	routes := slices.Collect(state.GroupRoutes(1))
	require.EqualValues(t, 2, state.Version())
	require.Equal(t, []int64{0, 99}, []int64{routes[0].PinnedUntilMs, routes[1].PinnedUntilMs})
}
