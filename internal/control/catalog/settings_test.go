package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func (f *fixture) updateSettings(update *pb.SettingsUpdate) error {
	_, err := f.apply(&pb.CatalogCommand{Action: &pb.CatalogCommand_UpdateSettings{UpdateSettings: update}})
	return err
}

// A checkpoint of format 1 has no revision, so a replica counts only the updates after its own checkpoint.
func TestUpgradeGivesAllReplicasOneHigherRevisionOfTheSettings(t *testing.T) {
	replayed := newFixture(t, 1)
	loaded := newFixture(t, 1)
	for range 4 {
		require.NoError(t, replayed.updateSettings(&pb.SettingsUpdate{SchedulerPaused: new(false)}))
	}
	highestRevision := replayed.Settings().GetRevision()
	for _, f := range []*fixture{replayed, loaded} {
		require.NoError(t, f.updateSettings(&pb.SettingsUpdate{ClusterVersion: new(version.Cluster3)}))
		require.Greater(t, f.Settings().GetRevision(), highestRevision)
	}
	require.Equal(t, replayed.Settings().GetRevision(), loaded.Settings().GetRevision())
}

func TestRestoreInheritsTheShortestRetentionAndKeepsTheCurrentOne(t *testing.T) {
	f := newFixture(t, 1)
	require.NoError(t, f.updateSettings(&pb.SettingsUpdate{ClusterVersion: new(version.Cluster3)}))
	retentionMs := time.Second.Milliseconds()
	require.NoError(t, f.updateSettings(&pb.SettingsUpdate{BeginRestore: "hash", IdempotencyRetentionMs: &retentionMs}))
	require.Equal(t, retentionMs, f.Settings().GetShortestIdempotencyRetentionMs())
	require.Equal(t, wire.DefaultIdempotencyRetention.Milliseconds(), f.Settings().GetIdempotencyRetentionMs())
}

func TestOnlyTheLatestRunFinishesARestore(t *testing.T) {
	f := newFixture(t, 1)
	require.NoError(t, f.updateSettings(&pb.SettingsUpdate{ClusterVersion: new(version.Cluster3)}))
	for epoch := range uint64(2) {
		require.NoError(t, f.updateSettings(&pb.SettingsUpdate{BeginRestore: "hash", ExpectedRestoreEpoch: &epoch}))
	}
	require.Error(t, f.updateSettings(&pb.SettingsUpdate{FinishRestore: "hash", ExpectedRestoreEpoch: new(uint64(1))}))
	require.Equal(t, "hash", f.Settings().GetRestoringBackup())
	require.NoError(t, f.updateSettings(&pb.SettingsUpdate{FinishRestore: "hash", ExpectedRestoreEpoch: new(uint64(2))}))
	require.Error(t, f.updateSettings(&pb.SettingsUpdate{BeginRestore: "hash", ExpectedRestoreEpoch: new(uint64(2))}))
	require.Empty(t, f.Settings().GetRestoringBackup())
}

func TestOnlyARestoreThatBeginsAtVersion4HasPlaceholders(t *testing.T) {
	f := newFixture(t, 1)
	for index, step := range []struct {
		update   *pb.SettingsUpdate
		expected bool
	}{
		{&pb.SettingsUpdate{BeginRestore: "old"}, false},
		{&pb.SettingsUpdate{ClusterVersion: new(version.Cluster4)}, false},
		{&pb.SettingsUpdate{BeginRestore: "old"}, false},
		{&pb.SettingsUpdate{FinishRestore: "old"}, false},
		{&pb.SettingsUpdate{BeginRestore: "new"}, true},
	} {
		require.NoError(t, f.updateSettings(step.update))
		require.Equal(t, step.expected, f.Settings().RestoreHasPlaceholders, "step %d", index)
	}
}
