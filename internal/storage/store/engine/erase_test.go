package engine

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
	disk := newSmallDisk(1 << 30)
	r := newTestReplica(t, disk.mount)
	require.NoError(t, r.Close())
	table, err := disk.Create(disk.PathJoin(r.config.getStagingDirectory(), "1.sst"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, table.Preallocate(0, 2*minStartBytes))
	require.NoError(t, table.Close())
	disk.setFreeBytes(0)
	r.open()
}

func TestStoreIsErasedWithoutFreeSpace(t *testing.T) {
	disk := newSmallDisk(1 << 30)
	r := newTestReplica(t, disk.mount)
	r.commit(newPut("k", "v"))
	r.writeCheckpoint()
	disk.setFreeBytes(0)
	require.ErrorIs(t, errors.Join(r.Close(), Erase(r.config.FS, r.config.Directory)), syscall.ENOSPC)
	disk.setFreeBytes(1 << 30)
	r.open()
	require.Zero(t, r.DurablePosition().Index)
}
