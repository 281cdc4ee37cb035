package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/smalldisk"
)

func TestErasedStoreStartsEmptyAfterAPowerLoss(t *testing.T) {
	r := newTestReplica(t)
	r.commit(newPut("k", "v"))
	r.writeCheckpoint()
	require.NoError(t, r.Close())
	require.NoError(t, Erase(r.config.FS, r.config.Directory))
	r.disk = cloneCrashed(r.disk, 1)
	r.open()
	require.Zero(t, r.DurablePosition().Index)
	require.Zero(t, r.countStoredKeys())
}

func TestStartUsesTheSpaceOfAnInterruptedSnapshot(t *testing.T) {
	disk := smalldisk.New(1 << 30)
	r := newTestReplica(t, mountDisk(disk))
	require.NoError(t, r.Close())
	table, err := disk.Create(disk.PathJoin(r.config.getDatabaseDirectory(), "000100.sst"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, table.Preallocate(0, 10<<20))
	require.NoError(t, table.Close())
	disk.SetFreeBytes(0)
	r.open()
	require.Greater(t, disk.Capacity-disk.UsedBytes, int64(5<<20))
}

func TestStoreIsErasedWithoutFreeSpace(t *testing.T) {
	disk := smalldisk.New(1 << 30)
	r := newTestReplica(t, mountDisk(disk))
	r.commit(newPut("k", "v"))
	r.writeCheckpoint()
	disk.SetFreeBytes(0)
	require.NoError(t, r.Close())
	require.NoError(t, Erase(r.config.FS, r.config.Directory))
	disk.SetFreeBytes(1 << 30)
	r.open()
	require.Zero(t, r.DurablePosition().Index)
}
