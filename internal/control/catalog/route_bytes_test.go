package catalog_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// longCutCount routes with the longest bounds exceed one step of a route update.
const longCutCount = 600

func formatLongCut(prefix string, index int) string {
	return fmt.Sprintf("%s%0*d", prefix, wire.MaxKeySize-len(prefix), index)
}

// newLongCuts cuts the route that starts at prefix.
func (f *fixture) newLongCuts(prefix string) *pb.RouteChange {
	return f.newLongMoves(prefix, 0, longCutCount)
}

// newLongMoves cuts the route that starts at prefix, and gives all pieces but the first to group, unless that is 0.
func (f *fixture) newLongMoves(prefix string, group uint32, cutCount int) *pb.RouteChange {
	pieces := []*pb.RoutePiece{newPiece(prefix, 0)}
	for index := range cutCount {
		pieces = append(pieces, newPiece(formatLongCut(prefix, index), group))
	}
	return f.newChange([]string{prefix}, pieces...)
}

// newPrefixFixture returns a catalog in which group 1 has a route for each letter of prefixes.
func newPrefixFixture(t *testing.T, prefixes string) *fixture {
	f := newFixture(t, 2)
	pieces := []*pb.RoutePiece{newPiece("", 0)}
	for _, prefix := range prefixes {
		pieces = append(pieces, newPiece(string(prefix), 0))
	}
	f.change("", pieces...)
	return f
}

func (f *fixture) enableCluster3(t *testing.T) {
	require.NoError(t, f.updateSettings(&pb.SettingsUpdate{ClusterVersion: new(version.Cluster3)}))
}

func TestRoutesOfOneGroupAreLimitedFromClusterVersion3(t *testing.T) {
	const cutCount = catalog.MaxGroupRouteBytes / (2 * wire.MaxKeySize) / 9 // The ninth change exceeds the limit.
	f := newPrefixFixture(t, "abcdefghijk")
	f.change("k", newPiece("k", 2))
	f.updateHandoff("k", pb.HandoffUpdate_FINISH)
	for _, prefix := range "abcdefg" {
		f.mustApply(newChanges(true, f.newLongMoves(string(prefix), 0, cutCount)))
	}
	old, err := catalog.Restore(f.Capture()())
	require.NoError(t, err)
	f.enableCluster3(t)
	newCuts := func(prefix string) *pb.RouteChange { return f.newLongMoves(prefix, 0, cutCount) }
	_, err = f.apply(newChanges(true, newCuts("h"), newCuts("i")))
	require.ErrorIs(t, err, catalog.ErrConflict)
	require.ErrorContains(t, err, "the routes of group 1 would take")
	f.mustApply(newChanges(false, newCuts("h"), newCuts("i"), newCuts("k")))
	require.Equal(t, 12+9*cutCount, f.Routes().Len(), "only the second change is rejected")

	f.State = old
	f.mustApply(newChanges(true, newCuts("h"), newCuts("i")))
	f.enableCluster3(t)
	_, err = f.apply(newChanges(true, f.newChange([]string{"k"}, newPiece("k", 1))))
	require.ErrorIs(t, err, catalog.ErrConflict)
	f.change("j", newPiece("j", 2))
	f.mustApply(newChanges(true, f.newChange([]string{"a", formatLongCut("a", 0)}, newPiece("a", 0))))
}

func TestIndivisiblePartsOfARouteUpdateAreLimited(t *testing.T) {
	const cutCount = 1100 // Two such changes exceed each limit.
	f := newPrefixFixture(t, "abc")
	f.enableCluster3(t)
	_, err := f.apply(newChanges(true, f.newLongMoves("a", 0, cutCount), f.newLongMoves("b", 0, cutCount)))
	require.ErrorContains(t, err, "one command would give group 1")

	f.mustApply(newChanges(true, f.newLongMoves("a", 2, cutCount)))
	_, err = f.apply(newChanges(true, f.newLongMoves("b", 2, cutCount)))
	require.ErrorContains(t, err, "unfinished handoffs of group 1")

	f.change("c", newPiece("c", 2))
	cut := f.newLongMoves("c", 0, cutCount)
	cut.Replaced[0].IsAcquired = true
	_, err = f.apply(newChanges(true, cut))
	require.ErrorContains(t, err, "unfinished handoffs of group 2")
}

func TestLargeRouteUpdateIsDivided(t *testing.T) {
	f := newPrefixFixture(t, "abc")
	firstVersion := f.Version()
	for _, prefix := range []string{"c", "a", "b"} {
		f.mustApply(newChanges(true, f.newLongCuts(prefix)))
	}
	f.enableCluster3(t)
	for _, knownVersion := range []uint64{0, firstVersion} {
		var routeCount, stepCount int
		expectedCount := 3 * (longCutCount + 1)
		if knownVersion == 0 {
			expectedCount++
		}
		for ; knownVersion < f.Version(); stepCount++ {
			update := f.GetRouteUpdate(1, knownVersion)
			require.Equal(t, knownVersion, update.BaseVersion)
			require.Equal(t, f.Version(), update.Version)
			knownVersion = cmp.Or(update.StepVersion, update.Version)
			require.Greater(t, knownVersion, update.BaseVersion)
			routeCount += len(update.Routes)
		}
		require.GreaterOrEqual(t, stepCount, 3)
		require.Equal(t, expectedCount, routeCount)
	}
}

func TestRouteStepHasAllPiecesOfASupersededHandoff(t *testing.T) {
	newRoute := func(start, end string, generation keyspace.Generation) keyspace.Route {
		return keyspace.Route{Span: keyspace.Span{Start: []byte(start), End: []byte(end)}, Generation: generation}
	}
	routes := []keyspace.Route{newRoute("a", "b", 3), newRoute("b", "c", 5), newRoute("c", "d", 4)}
	step, stepVersion := catalog.SelectRouteStep(routes, []keyspace.Route{newRoute("a", "c", 2)}, 0)
	require.Equal(t, routes[:2], step)
	require.Equal(t, uint64(3), stepVersion)
}

func TestRouteUpdateOmitsManyCutsOfSpansThatHaveLeftTheGroup(t *testing.T) {
	f := newFixture(t, 3)
	knownVersion := f.Version()
	f.change("", newPiece("", 0), newPiece("a", 2), newPiece("b", 3))
	for _, prefix := range []string{"a", "b"} {
		f.updateHandoff(prefix, pb.HandoffUpdate_FINISH)
		f.mustApply(newChanges(true, f.newLongCuts(prefix)))
	}
	update := f.GetRouteUpdate(1, knownVersion)
	routeCount := len(update.Routes) // A failure of require.Len would print them all.
	require.Equal(t, 1, routeCount)
	require.Equal(t, keyspace.GroupID(1), update.Routes[0].Group)
	require.Zero(t, update.BaseVersion)
}

func TestGroupRouteBytesEqualThoseOfARestoredCatalog(t *testing.T) {
	f := newPrefixFixture(t, "abc")
	for _, start := range []string{"a", "b", "c"} {
		f.change(start, newPiece(start, 0), newPiece(start+"2", 2))
	}
	f.updateHandoff("a2", pb.HandoffUpdate_FINISH)
	f.updateHandoff("b2", pb.HandoffUpdate_GIVE_BACK)
	f.updateHandoff("c2", pb.HandoffUpdate_REQUEST_CANCEL)
	f.mustApply(newChanges(true, f.newChange([]string{"b", "b2"}, newPiece("b", 0))))
	restored, err := catalog.Restore(f.Capture()())
	require.NoError(t, err)
	for _, id := range []keyspace.GroupID{1, 2} {
		require.Equal(t, restored.GetGroupRouteBytes(id), f.GetGroupRouteBytes(id))
	}
	require.Equal(t, catalog.MeasureCluster(&restored.View), catalog.MeasureCluster(&f.View))
	require.Equal(t, 2*64+len("a2"+"b"+"c2"), f.GetGroupRouteBytes(2))
}

func TestRoutesOfAllGroupsAreLimitedFromClusterVersion3(t *testing.T) {
	const cutCount, cutBytes = 10, 2*wire.MaxKeySize + 64
	f := newPrefixFixture(t, "abcde")
	f.change("b", newPiece("b", 2))
	f.updateHandoff("b", pb.HandoffUpdate_FINISH)
	newCuts := func(prefix string) *pb.RouteChange { return f.newLongMoves(prefix, 0, cutCount) }
	mergeFirstCut := func(start string) {
		f.mustApply(newChanges(true, f.newChange([]string{start, string(f.findRoute(start).End)}, newPiece(start, 0))))
	}
	f.SetFreeRouteBytes(cutCount * cutBytes * 3 / 2)
	f.mustApply(newChanges(true, newCuts("c"), newCuts("d")))
	f.enableCluster3(t)
	_, err := f.apply(newChanges(true, newCuts("b")))
	require.ErrorIs(t, err, catalog.ErrConflict)

	f.change("e", newPiece("e", 2))
	for range cutCount {
		mergeFirstCut("c")
		mergeFirstCut("d")
	}
	_, err = f.apply(newChanges(true, newCuts("a"), newCuts("b")))
	require.ErrorContains(t, err, "the routes of all groups would take")
	f.mustApply(newChanges(false, newCuts("a"), newCuts("b")))
	require.Equal(t, 6+cutCount, f.Routes().Len(), "only the second change is rejected")
}
