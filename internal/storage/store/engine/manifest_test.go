package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/smalldisk"
)

const stagedTableCount = 32

// stageLongKeys returns stagedTableCount finished tables of one key, each of which takes 8 KiB of the manifest.
func (r *testReplica) stageLongKeys(first int) *tableWriter {
	writer := r.newTableWriter(1)
	for number := first; number < first+stagedTableCount; number++ {
		key := fmt.Sprintf("%06d", number) + strings.Repeat("k", wire.MaxKeySize-6)
		writer.set(newDataKey(key), appendRecordValue(nil, &Record{Revision: 1}))
	}
	require.NoError(r.t, writer.finish())
	return writer
}

func TestChangeThatTheManifestHasNoSpaceForLosesNothing(t *testing.T) {
	t.Parallel()
	for _, ignoresAllocation := range []bool{false, true} {
		disk := smalldisk.New(1 << 30)
		disk.IgnoresAllocation = ignoresAllocation
		r := newTestReplica(t, mountDisk(disk))
		r.writeCheckpoint()
		tableCount := 0
		for ; ; tableCount += stagedTableCount {
			disk.SetFreeBytes(2 << 20)
			writer := r.stageLongKeys(tableCount)
			disk.SetFreeBytes(0)
			if err := r.database.ingest(writer.takeTables(), nil, nil); err != nil {
				require.True(t, durable.IsOutOfSpace(err), "unexpected error: %v", err)
				break
			}
			require.Less(t, tableCount, 1000)
		}
		require.Equal(t, ignoresAllocation, tableCount == 0)
		require.Equal(t, tableCount, r.countStoredKeys())

		disk.SetFreeBytes(1 << 30)
		require.NoError(t, r.database.ingest(r.stageLongKeys(tableCount).takeTables(), nil, nil))
		r.crash()
		require.Equal(t, tableCount+stagedTableCount, r.countStoredKeys())
	}
}

func TestExpiredTablesFreeADiskWithoutFreeSpace(t *testing.T) {
	disk := smalldisk.New(1 << 30)
	r := newTestReplica(t, mountDisk(disk))
	r.compactor.executor.Close()
	r.putInOrder(0, 5000, withExpiry(newPut("", strings.Repeat("v", 1000)), time.Minute))
	r.writeCheckpoint()
	r.advanceTime(time.Hour)
	r.writeCheckpoint()
	r.resizeBallast(0)
	disk.SetFreeBytes(0)
	r.checkDiskSpace()
	r.compactor.run()
	require.Greater(t, disk.Capacity-disk.UsedBytes, int64(5000*1000))
}

func TestStoreStartsWithoutFreeSpace(t *testing.T) {
	disk := smalldisk.New(1 << 30)
	r := newTestReplica(t, mountDisk(disk))
	r.commit(newPut("k", "v"))
	r.writeCheckpoint()
	for range 2 {
		require.NoError(t, r.Close())
		disk.SetFreeBytes(0)
		r.open()
		require.Equal(t, "v", r.getValue("k"))
	}
	disk.SetFreeBytes(1 << 30)
	r.commit(newPut("k", "w"))
	r.writeCheckpoint()
	r.crash()
	require.Equal(t, "w", r.getValue("k"))
}
