package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// supersede replaces the route of key, and says that its target has acquired it.
func (f *fixture) supersede(key string, pieces ...*pb.RoutePiece) error {
	change := f.newChange(nil, pieces...)
	change.Replaced = append(change.Replaced, f.findRoute(key).ReferenceAcquired())
	_, err := f.apply(newChanges(true, change))
	return err
}

func TestSupersededHandoffStaysUntilItsSourceHasDeleted(t *testing.T) {
	f := newFixture(t, 3)
	f.change("", newPiece("", 2))
	handoff := f.findRoute("")
	version := f.Version()
	require.ErrorIs(t, f.supersede("", newPiece("", 0), newPiece("m", 1)), catalog.ErrStaleRoute)
	require.NoError(t, f.supersede("", newPiece("", 0), newPiece("f", 0), newPiece("m", 3)))
	require.False(t, f.findRoute("").IsMoving())
	require.EqualValues(t, 2, f.findRoute("m").SourceGroup)

	var err error
	f.State, err = catalog.Restore(proto.CloneOf(f.Capture()()))
	require.NoError(t, err)
	require.Len(t, f.ListHandoffs(), 2)
	require.Equal(t, 1, f.CountGroupHandoffs(1))
	outcomes, err := f.GetHandoffOutcomes(version)
	require.NoError(t, err)
	require.Len(t, outcomes.Pending, 1)
	require.ErrorIs(t, f.supersede("f", newPiece("f", 1)), catalog.ErrStaleRoute)
	merge := newChanges(true, f.newChange([]string{"", "f"}, newPiece("", 0)))
	_, err = f.apply(merge)
	require.ErrorIs(t, err, catalog.ErrStaleRoute)

	f.mustApply(newUpdates(&pb.HandoffUpdate{Kind: pb.HandoffUpdate_FINISH, Route: handoff.Reference()}))
	require.Zero(t, f.CountGroupHandoffs(1))
	outcomes, err = f.GetHandoffOutcomes(version)
	require.NoError(t, err)
	require.Len(t, outcomes.Finished, 1)
	f.mustApply(merge)
	f.change("", newPiece("", 1))
}

func TestRefusedSplitSupersedesNoHandoff(t *testing.T) {
	// Entries of cluster version 2 replay with their original effect.
	for clusterVersion, expectedCount := range map[uint32]int{2: 2, 3: 1} {
		f := newFixture(t, 2)
		f.mustApply(&pb.CatalogCommand{Action: &pb.CatalogCommand_UpdateSettings{
			UpdateSettings: &pb.SettingsUpdate{ClusterVersion: &clusterVersion},
		}})
		f.change("", newPiece("", 2), newPiece("m", 0))
		valid := f.newChange(nil, newPiece("", 0), newPiece("f", 0))
		valid.Replaced = append(valid.Replaced, f.findRoute("").ReferenceAcquired())
		_, err := f.apply(newChanges(true, valid, f.newChange([]string{"m"}, newPiece("m", 0), newPiece("a", 0))))
		require.ErrorIs(t, err, catalog.ErrInvalid)
		require.Len(t, f.ListHandoffs(), expectedCount)
	}
}

func TestKeyHasAtMostThreeOrigins(t *testing.T) {
	f := newFixture(t, 6)
	for group := uint32(2); group <= 5; group++ {
		require.NoError(t, f.supersede("", newPiece("", group)))
	}
	require.Equal(t, []keyspace.GroupID{1, 2, 3}, f.ListOrigins(keyspace.Span{}))
	require.ErrorIs(t, f.supersede("", newPiece("", 6)), catalog.ErrStaleRoute)
}
