package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const stagedTableCount = 32

// stageLongKeys returns stagedTableCount finished tables of one key, each of which takes 8 KiB of the manifest.
func (r *testReplica) stageLongKeys(first int) *tableWriter {
	writer := r.newTableWriter(nil, 1)
	for number := first; number < first+stagedTableCount; number++ {
		key := fmt.Sprintf("%06d", number) + strings.Repeat("k", wire.MaxKeySize-6)
		writer.set(newDataKey(key), appendRecordValue(nil, &Record{Revision: 1}))
	}
	_, err := writer.finish()
	require.NoError(r.t, err)
	return writer
}

func TestNextManifestStartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(1 << 30)
	r := newTestReplica(t, disk.mount)
	r.writeCheckpoint()
	firstManifest, _ := r.findFile("MANIFEST")
	tableCount := 0
	for ; ; tableCount += stagedTableCount {
		disk.setFreeBytes(2 << 20)
		writer := r.stageLongKeys(tableCount)
		disk.setFreeBytes(0)
		if err := r.ingestTables(writer); err != nil {
			require.True(t, durable.IsOutOfSpace(err), "unexpected error: %v", err)
			break
		}
		require.Less(t, tableCount, 2*maxManifestSize/(8<<10))
	}
	require.GreaterOrEqual(t, getFileSize(t, r.disk, firstManifest), maxManifestSize)
	require.False(t, r.canStartCompaction(), "the manifest after the next has no space")
	require.Equal(t, tableCount, r.countStoredKeys())

	disk.setFreeBytes(1 << 30)
	require.NoError(t, r.ingestTables(r.stageLongKeys(tableCount)))
	r.crash()
	require.Equal(t, tableCount+stagedTableCount, r.countStoredKeys())
}

func TestManifestWaitsForSpaceThatCannotBeAllocated(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(1 << 30)
	disk.ignoresAllocation = true
	r := newTestReplica(t, disk.mount)
	r.writeCheckpoint()
	writer := r.stageLongKeys(0)
	disk.setFreeBytes(0)
	result := make(chan error)
	go func() { result <- r.ingestTables(writer) }()
	require.Eventually(t, func() bool { return disk.failureCount.Load() > 2 }, time.Minute, time.Millisecond)
	require.True(t, r.GetDiskStatus().IsFull)
	disk.setFreeBytes(1 << 20)
	require.NoError(t, <-result)
	r.crash()
	require.Equal(t, stagedTableCount, r.countStoredKeys())
}

func TestRestartUsesTheSpaceOfTheSpareManifest(t *testing.T) {
	disk := newSmallDisk(1 << 30)
	r := newTestReplica(t, disk.mount)
	r.commit(newPut("k", "v"))
	r.writeCheckpoint()
	require.NoError(t, r.Close())
	disk.setFreeBytes(minStartBytes)
	r.open()
	require.Equal(t, "v", r.getValue("k"))
}

func TestRepeatedRestartsNeedNoMoreSpaceThanTheFirst(t *testing.T) {
	disk := newSmallDisk(1 << 30)
	r := newTestReplica(t, disk.mount)
	r.commit(newPut("k", "v"))
	r.writeCheckpoint()
	for range 4 {
		require.NoError(t, r.Close())
		disk.setFreeBytes(minStartBytes)
		r.open()
		require.Equal(t, "v", r.getValue("k"))
	}
}

func TestStoreStartsWithoutFreeSpace(t *testing.T) {
	disk := newSmallDisk(1 << 30)
	r := newTestReplica(t, disk.mount)
	r.commit(newPut("k", "v"))
	r.writeCheckpoint()
	for range 2 {
		require.NoError(t, r.Close())
		disk.setFreeBytes(0)
		r.open()
		require.Equal(t, "v", r.getValue("k"))
		require.False(t, r.canStartCompaction(), "the next manifest has no space")
	}
	disk.setFreeBytes(1 << 30)
	r.commit(newPut("k", "w"))
	r.writeCheckpoint()
	r.crash()
	require.Equal(t, "w", r.getValue("k"))
}
