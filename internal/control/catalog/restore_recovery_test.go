package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// A run that has lost the reply to its BeginRestore continues at its epoch, or at the next.
func TestRecoveryEndsTheRunOfARestore(t *testing.T) {
	for _, isStandby := range []bool{false, true} {
		f := newFixture(t, 1)
		require.NoError(t, f.updateSettings(&pb.SettingsUpdate{ClusterVersion: new(version.MaxCluster)}))
		require.NoError(t, f.updateSettings(&pb.SettingsUpdate{BeginRestore: "backup"}))
		if isStandby {
			require.NoError(t, f.updateSettings(&pb.SettingsUpdate{Standby: &pb.StandbyProgress{AppliedStamp: 1, GoalStamp: 1}}))
		}
		epoch := f.Settings().RestoreEpoch
		require.NoError(t, f.beginRecovery(&pb.BeginRecovery{Incarnation: 100}))
		f.stageRoute(100)
		require.NoError(t, f.commitPlan(100, &pb.GroupRecord{Id: 1}))
		require.Zero(t, f.Settings().Standby.GetAppliedStamp())
		for _, expected := range []uint64{epoch, epoch + 1} {
			finish := &pb.SettingsUpdate{FinishRestore: "backup", ExpectedRestoreEpoch: &expected}
			require.ErrorIs(t, f.updateSettings(finish), catalog.ErrConflict)
		}
	}
}
