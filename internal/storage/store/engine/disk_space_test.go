package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/testing/smalldisk"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestSpaceOfOverwrittenValuesReturnsOnAnIdleGroup(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize = 120, 100_000
	for _, newValueSize := range []int{valueSize, 10} {
		r := newTestReplica(t, withLargeBudget)
		r.putInOrder(0, keyCount, newPut("", strings.Repeat("o", valueSize)))
		r.writeCheckpoint()
		r.putInOrder(0, keyCount, newPut("", strings.Repeat("n", newValueSize)))
		r.writeCheckpoint()
		_, size := r.measureTables()
		require.Less(t, int(size), keyCount*(newValueSize+valueSize/8))
		require.Equal(t, strings.Repeat("n", newValueSize), r.getValue(formatOrderedKey(keyCount/2)))
	}
}

func TestSpaceOfLargeValuesBetweenSmallRecordsReturns(t *testing.T) {
	t.Parallel()
	const userCount, fieldCount, largeSize = 30, 400, 400_000
	for _, removal := range []wire.Operation{{Opcode: wire.OpDelete}, newPut("", "none")} {
		r := newTestReplica(t, withLargeBudget)
		for user := range userCount {
			r.putInOrder(user*(fieldCount+1), fieldCount, newPut("", strings.Repeat("v", 100)))
			r.putInOrder(user*(fieldCount+1)+fieldCount, 1, newPut("", strings.Repeat("v", largeSize)))
		}
		r.writeCheckpoint()
		for user := range userCount {
			r.putInOrder(user*(fieldCount+1)+fieldCount, 1, removal)
		}
		r.writeCheckpoint()
		_, size := r.measureTables()
		require.Less(t, int(size), 2*userCount*fieldCount*100, "opcode %d", removal.Opcode)
	}
}

func TestMaxSizeCountsNewKeysInTheCacheBesideThoseOnTheDisk(t *testing.T) {
	const keyCount, valueSize = 1000, 1000
	r := newTestReplica(t)
	r.putInOrder(0, keyCount, newPut("", strings.Repeat("v", valueSize)))
	r.writeCheckpoint()
	r.putInOrder(keyCount, keyCount, newPut("", strings.Repeat("v", valueSize)))
	size, err := r.EstimateMaxSize(layout.RecordKeys)
	require.NoError(t, err)
	require.InEpsilon(t, 2*keyCount*valueSize, size, 0.2)
}

const scatteredBatchSize = 100

// commitScattered applies template to scatteredBatchSize keys from number first on, which lie all over one range.
func (r *testReplica) commitScattered(first int, template wire.Operation) {
	operations := make([]wire.Operation, scatteredBatchSize)
	for index := range operations {
		operations[index] = template
		operations[index].Key = fmt.Appendf(nil, "session/%016x/%0900d", uint64(first+index)*0x9e3779b97f4a7c15, 0)
	}
	r.commit(operations...)
	clear(r.log[len(r.log)-1:])
}

func TestOverlappingTablesOfDistinctKeysAreNoGarbage(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, withLargeBudget)
	r.compactor.executor.Close()
	for step := range 10 {
		r.commitScattered(step*scatteredBatchSize, newPut("", "v"))
		r.writeCheckpoint()
	}
	for _, sample := range r.database.lookupIndex.Survey(getStoredExpiry, func() bool { return true }) {
		require.False(t, sample.IsOverwritten && layout.FindNamespace(sample.Key).HoldsRecords(), "key %q", sample.Key)
	}
}

// fillDisk writes scattered keys until the store refuses writes although it has no work left.
func (r *testReplica) fillDisk(puts ...wire.Operation) (keyCount int) {
	for ; ; keyCount += scatteredBatchSize {
		for range 3 {
			if r.GetDiskStatus().IsFull {
				r.writeCheckpoint()
			}
		}
		if r.GetDiskStatus().IsFull {
			return keyCount
		}
		r.commitScattered(keyCount, puts[keyCount/scatteredBatchSize%len(puts)])
		r.world.RunFor(100 * time.Millisecond)
	}
}

func withSmallBudget(config *Config) { config.MemoryBudget = 8 << 20 }

func TestDeletesOfScatteredKeysFreeALowDisk(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	disk := smalldisk.New(100 << 20)
	disk.UsedBytes = 35 << 20
	r := newTestReplica(t, mountDisk(disk), withSmallBudget)
	keyCount := r.fillDisk(newPut("", strings.Repeat("v", 200)))
	for first := 0; first < keyCount; first += scatteredBatchSize {
		for waitCount := 0; r.GetDiskStatus().DelaysDeletes; waitCount++ {
			require.Less(t, waitCount, 100, "deletes stay delayed after %d of %d keys", first, keyCount)
			r.runBackground()
		}
		r.commitScattered(first, wire.Operation{Opcode: wire.OpDelete})
		r.world.RunFor(100 * time.Millisecond)
	}
	r.writeCheckpoint()
	r.runBackground()
	require.False(t, r.GetDiskStatus().IsFull)
	require.Zero(t, disk.FailureCount.Load(), "the disk was completely full")
	require.Empty(t, r.scanAll())
}

func TestExpiryOfScatteredKeysFreesALowDisk(t *testing.T) {
	t.Parallel()
	disk := smalldisk.New(64 << 20)
	r := newTestReplica(t, mountDisk(disk), withSmallBudget)
	put := newPut("", strings.Repeat("v", 5000))
	keyCount := r.fillDisk(put, withExpiry(put, time.Hour))
	r.advanceTime(2 * time.Hour)
	for waitCount := 0; waitCount == 0 || r.GetDiskStatus().IsFull; waitCount++ {
		require.Less(t, waitCount, 100, "the disk stays low")
		r.writeCheckpoint()
	}
	require.Zero(t, disk.FailureCount.Load(), "the disk was completely full")
	require.InDelta(t, keyCount/2, len(r.scanAll()), scatteredBatchSize/2)
}

func TestCriticalDiskAdmitsDeletesInPortions(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	r.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 8 << 20, TotalBytes: 1 << 30})
	r.runBackground()
	require.True(t, r.diskSpace.Load().lacksCompactionSpace)
	for range 3 {
		batchCount := 0
		for ; !r.GetDiskStatus().DelaysDeletes; batchCount++ {
			r.commitScattered(0, wire.Operation{Opcode: wire.OpDelete})
			require.LessOrEqual(t, batchCount, (8<<20)/deleteAllowanceDivisor/(scatteredBatchSize*900))
		}
		require.Greater(t, batchCount, 2, "deletes are the only way out, even if the compactor has freed nothing")
		r.runBackground()
	}
}

// mountDisk returns an option of newTestReplica.
func mountDisk(disk *smalldisk.Disk) func(*Config) {
	return func(config *Config) { config.FS = disk.Mount(config.FS) }
}

// statfs succeeds with 0 blocks on ramfs, and on a tmpfs without a limit.
func TestFileSystemWithoutASizeIsNotFull(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, func(config *Config) { config.FS = unsizedFileSystem{config.FS} })
	r.checkDiskSpace()
	r.commit(newPut("key", "value"))
	require.False(t, r.GetDiskStatus().IsFull)
}

type unsizedFileSystem struct{ vfs.FS }

func (unsizedFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }
