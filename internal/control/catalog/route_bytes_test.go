package catalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// longCutCount routes with the longest bounds take over half of a group's limit.
const longCutCount = 600

func formatLongCut(prefix string, index int) string {
	return fmt.Sprintf("%s%0*d", prefix, wire.MaxKeySize-len(prefix), index)
}

// newLongCuts cuts the route that starts at prefix.
func (f *fixture) newLongCuts(prefix string) *pb.RouteChange {
	pieces := []*pb.RoutePiece{newPiece(prefix, 0)}
	for index := range longCutCount {
		pieces = append(pieces, newPiece(formatLongCut(prefix, index), 0))
	}
	return f.newChange([]string{prefix}, pieces...)
}

func TestRoutesOfOneGroupAreLimitedFromClusterVersion3(t *testing.T) {
	f := newFixture(t, 2)
	f.change("", newPiece("", 0), newPiece("a", 0), newPiece("b", 0), newPiece("c", 0), newPiece("d", 2))
	f.updateHandoff("d", pb.HandoffUpdate_FINISH)
	old, err := catalog.Restore(f.Capture()())
	require.NoError(t, err)
	require.NoError(t, f.updateSettings(&pb.SettingsUpdate{ClusterVersion: new(version.Cluster3)}))
	_, err = f.apply(newChanges(true, f.newLongCuts("a"), f.newLongCuts("b")))
	require.ErrorIs(t, err, catalog.ErrConflict)
	require.ErrorContains(t, err, "the routes of group 1 would take")
	f.mustApply(newChanges(false, f.newLongCuts("a"), f.newLongCuts("b"), f.newLongCuts("d")))
	require.Equal(t, 5+2*longCutCount, f.Routes().Len(), "only the second change is rejected")

	f.State = old
	f.mustApply(newChanges(true, f.newLongCuts("a"), f.newLongCuts("b")))
	require.NoError(t, f.updateSettings(&pb.SettingsUpdate{ClusterVersion: new(version.Cluster3)}))
	_, err = f.apply(newChanges(true, f.newChange([]string{"d"}, newPiece("d", 1))))
	require.ErrorIs(t, err, catalog.ErrConflict)
	f.change("c", newPiece("c", 2))
	f.mustApply(newChanges(true, f.newChange([]string{"a", formatLongCut("a", 0)}, newPiece("a", 0))))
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
