package engine

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// putInOrder writes count copies of template, under the keys of [formatOrderedKey] from first on.
func (r *testReplica) putInOrder(first, count int, template wire.Operation) {
	var operations []wire.Operation
	for number := first; number < first+count; number++ {
		template.Key = []byte(formatOrderedKey(number))
		operations = append(operations, template)
		if len(operations) == 200 || number == first+count-1 {
			r.commit(operations...)
			operations = nil
		}
	}
}

func formatOrderedKey(number int) string { return fmt.Sprintf("order/%09d", number) }

// measureTables returns the number and the total size of the files of the database's current version.
func (r *testReplica) measureTables() (count int, size uint64) {
	version := r.database.Acquire()
	defer version.Release()
	count, byteCount := version.MeasureFiles()
	return count, uint64(byteCount)
}

func (r *testReplica) countWrittenBytes() uint64 {
	stats := r.GetStats()
	return stats.IngestedBytes + stats.CompactedBytes
}

func withLargeBudget(config *Config) { config.MemoryBudget = 64 << 20 }

const keysPerCheckpoint = 3

// ageReplica writes count checkpoints from number first on, whose keys are in the order of their times.
func (r *testReplica) ageReplica(first, count int) {
	for number := first; number < first+count; number++ {
		r.advanceTime(30 * time.Second)
		r.putInOrder(keysPerCheckpoint*number, keysPerCheckpoint, newPut("", strings.Repeat("v", 128)))
		r.RequestCheckpoint()
		r.world.RunFor(time.Millisecond)
		clear(r.log[len(r.log)-2:])
	}
}

func TestTablesOfTimeOrderedKeysAreMerged(t *testing.T) {
	t.Parallel()
	const checkpointCount = 300
	r := newTestReplica(t)
	r.ageReplica(0, checkpointCount)
	count, _ := r.measureTables()
	require.LessOrEqual(t, count, 4*(freeFileCount+1))
	require.Len(t, r.scanAll(), keysPerCheckpoint*checkpointCount)
}

func TestManySmallTablesOfAnEarlierRunAreMerged(t *testing.T) {
	t.Parallel()
	const tableCount = 2 * maxRegionFileCount
	r := newTestReplica(t)
	r.writeCheckpoint()
	for number := range tableCount {
		r.ingestPair(newDataKey(formatOrderedKey(number)), appendRecordValue(nil, &Record{Revision: 1}))
	}
	r.crash()
	r.runBackground()
	count, _ := r.measureTables()
	require.LessOrEqual(t, count, freeFileCount+1)
	require.Len(t, r.scanAll(), tableCount)
}

func TestSpaceOfDeletedKeysReturnsOnAnIdleGroup(t *testing.T) {
	t.Parallel()
	for valueSize, keyCount := range map[int]int{1000: 40_000, 500_000: 100} {
		r := newTestReplica(t, withLargeBudget)
		r.putInOrder(0, keyCount, newPut("", strings.Repeat("v", valueSize)))
		r.writeCheckpoint()
		for first := 1; first < keyCount; first += 10 { // An entry stops after reading 8 MiB.
			r.putInOrder(first, 10, wire.Operation{Opcode: wire.OpDelete})
		}
		r.writeCheckpoint()
		_, size := r.measureTables()
		require.Less(t, int(size), valueSize+10_000)
		require.Len(t, r.scanAll(), 1)
	}
}

func TestSizeFollowsTheLiveDataWhileAscendingKeysExpire(t *testing.T) {
	t.Parallel()
	const keysPerStep, valueSize, liveStepCount = 1000, 2000, 4
	r := newTestReplica(t, withLargeBudget)
	for step := range 30 {
		put := withExpiry(newPut("", strings.Repeat("v", valueSize)), liveStepCount*time.Minute)
		r.putInOrder(step*keysPerStep, keysPerStep, put)
		r.writeCheckpoint()
		_, size := r.measureTables()
		require.Less(t, int(size), (liveStepCount+1)*keysPerStep*valueSize, "step %d", step)
		r.advanceTime(time.Minute)
	}
	require.InEpsilon(t, (30-liveStepCount)*keysPerStep, r.GetStats().RemovedExpiredCount, 0.01)
}

func TestLiveDataIsNotRewritten(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize = 60_000, 1000
	r := newTestReplica(t, func(config *Config) { config.MemoryBudget = defaultMemoryBudget })
	r.putInOrder(0, keyCount, withExpiry(newPut("", strings.Repeat("v", valueSize)), time.Hour))
	r.writeCheckpoint()
	r.putInOrder(0, keyCount/10, wire.Operation{Opcode: wire.OpDelete})
	r.writeCheckpoint()
	require.Less(t, int(r.countWrittenBytes()), keyCount*valueSize*17/10)
	settledBytes := r.countWrittenBytes()
	for range 20 {
		r.advanceTime(time.Minute)
		r.writeCheckpoint()
	}
	require.Less(t, int(r.countWrittenBytes()-settledBytes), 50_000)
}

func TestFinishedBucketsOfOneKeyAreMerged(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, func(config *Config) { config.MemoryBudget = defaultMemoryBudget })
	const retention = 10 * time.Minute
	getBucketPrefix := func() []byte {
		prefix := []byte{layout.IdempotencyPrefix, 'k', 0, layout.BucketTerminator}
		return binary.BigEndian.AppendUint64(prefix, uint64(r.now+retention.Milliseconds()))
	}
	writeBucket := func() {
		// Large results fill several regions with few records.
		record := Record{Present: true, Value: make([]byte, 20_000), ExpiresAt: r.now + retention.Milliseconds()}
		for range maxFanIn - 1 {
			for range 350 {
				digest := sha256.Sum256(fmt.Append(nil, len(r.log)))
				key := NewKey(append(getBucketPrefix(), digest[:layout.DigestSize]...))
				r.commitEntry(testEntry{size: len(record.Value), apply: func(writer *Writer) error {
					writer.Put(key, &record)
					return nil
				}})
			}
			r.writeCheckpoint()
		}
	}
	firstBucket := append(getBucketPrefix(), 0x10)
	countTables := func() int {
		version := r.database.Acquire()
		defer version.Release()
		return len(version.FindTables(keyspace.Span{Start: firstBucket, End: keyspace.NextKey(firstBucket)}))
	}
	writeBucket()
	require.Equal(t, maxFanIn-1, countTables())
	r.advanceTime(2 * time.Minute)
	writeBucket()
	require.LessOrEqual(t, countTables(), 2)
}

func TestRewriteIsAtomic(t *testing.T) {
	requireAtomicChange(t, func(r *testReplica) {
		r.now += 2 * time.Hour.Milliseconds()
		r.commit(newPut("kept", "v"))
		r.writeCheckpoint()
		require.Equal(t, 1, r.countStoredKeys())
	})
}

func TestRewriteEndsAtItsOutputLimitAndLosesNothing(t *testing.T) {
	const keyCount = 5000
	r := newTestReplica(t, withLargeBudget)
	r.putInOrder(0, keyCount, newPut("", strings.Repeat("v", 1000)))
	r.writeCheckpoint()
	span := layout.Data.MapSpan(keyspace.Span{})
	end, err := r.compactor.rewriteSpan(span, 1<<20)
	require.NoError(t, err)
	require.True(t, span.Contains(end))
	for range 2 {
		require.Len(t, r.scanAll(), keyCount)
		r.crash()
	}
}

func TestSnapshotStaysWholeWhileGarbageIsRemoved(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, withLargeBudget)
	r.putInOrder(0, 3*snapshotReleaseBytes/1000, withExpiry(newPut("", strings.Repeat("v", 1000)), time.Minute))
	r.writeCheckpoint()
	_, expected := r.readSnapshot()
	snapshot, err := r.OpenSnapshot(RecordSnapshot)
	require.NoError(t, err)
	r.advanceTime(time.Hour)
	r.writeCheckpoint()
	require.Zero(t, r.countStoredKeys())
	var actual bytes.Buffer
	_, err = io.Copy(struct{ io.Writer }{&actual}, snapshot) // In reads of 32 KiB.
	require.NoError(t, errors.Join(err, snapshot.Close()))
	require.True(t, bytes.Equal(expected, actual.Bytes()), "the snapshot has changed")
}

func TestWritesAreThrottledOnlyWhileMuchGarbageKeepsGrowing(t *testing.T) {
	r := newTestReplica(t, func(config *Config) { config.MemoryBudget = minMemoryBudget })
	r.compactor.executor.Close() // The test makes the plans, and nothing carries them out.
	addGarbage := func(step int) {
		r.putInOrder(step*3000, 3000, withExpiry(newPut("", strings.Repeat("v", 1000)), time.Second))
		r.writeCheckpoint()
		r.advanceTime(time.Minute)
		r.writeCheckpoint()
		require.NoError(t, r.compactor.makePlan())
	}
	isThrottled := func() bool {
		r.runBackground()
		return r.GetMaxWriteRate() != 0
	}
	addGarbage(0)
	for range minGrowthCount {
		require.NoError(t, r.compactor.makePlan())
		require.False(t, isThrottled(), "records that expire together shed no writes")
	}
	for step := range minGrowthCount {
		require.False(t, isThrottled())
		addGarbage(1 + step)
	}
	require.True(t, isThrottled())
	r.compactor.run()
	require.False(t, isThrottled())
	require.Zero(t, r.countStoredKeys())
}

func TestScanCountsDeletedRecordsAndMakesThemGo(t *testing.T) {
	t.Parallel()
	const deletedCount = 3 * scanPageBytes / 24
	r := newTestReplica(t, withLargeBudget)
	r.runBackground()
	r.compactor.isRequested.Store(true) // No request starts it.
	r.putInOrder(0, deletedCount+1, newPut("", "v"))
	r.writeCheckpoint()
	r.putInOrder(0, deletedCount, wire.Operation{Opcode: wire.OpDelete})
	scan := func() (pageCount, visitedCount int) {
		for span := layout.Data.MapSpan(keyspace.Span{}); span.Start != nil; pageCount++ {
			var count int
			_, span.Start, count = r.scanPage(span, 1)
			visitedCount += count
		}
		return pageCount, visitedCount
	}
	for range 2 { // From the cache, then from the disk.
		pageCount, visitedCount := scan()
		require.GreaterOrEqual(t, pageCount, 3)
		require.Greater(t, visitedCount, deletedCount)
		r.writeCheckpoint()
	}
	r.compactor.isRequested.Store(false)
	r.runBackground() // No checkpoint is needed.
	pageCount, visitedCount := scan()
	require.Equal(t, [2]int{1, 1}, [2]int{pageCount, visitedCount})
}

func TestOverlappingTablesThatAreScannedOftenAreMerged(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	for range 3 {
		r.putInOrder(0, 1000, newPut("", "v"))
		r.writeCheckpoint()
	}
	count, _ := r.measureTables()
	for range scanWasteUnit / extraTableWaste {
		r.scanPage(layout.Data.MapSpan(keyspace.Span{}), 1)
	}
	r.runBackground()
	mergedCount, _ := r.measureTables()
	require.Equal(t, count-2, mergedCount)
}

func TestRecordsThatExpireBeforeTheirCheckpointAreCounted(t *testing.T) {
	r := newTestReplica(t)
	r.putKeys(10, withExpiry(newPut("", "v"), time.Second))
	r.commit(wire.Operation{Opcode: wire.OpDelete, Key: []byte("key00003")})
	r.advanceTime(time.Minute)
	r.writeCheckpoint()
	require.EqualValues(t, 9, r.GetStats().RemovedExpiredCount)
}

func TestMidpointOfManyTables(t *testing.T) {
	const keyCount = 8000
	r := newTestReplica(t, func(config *Config) { config.MemoryBudget = minMemoryBudget })
	r.compactor.executor.Close() // It would merge the small tables.
	for number := 0; number < keyCount; number += 100 {
		puts := make([]wire.Operation, 100)
		for index := range puts {
			puts[index] = newPut(formatOrderedKey(number+index), strings.Repeat("v", 100))
		}
		r.commit(puts...)
	}
	r.writeCheckpoint()
	span := layout.Data.MapSpan(newSpan(formatOrderedKey(2000), ""))
	midpoint, err := r.FindMidpoint(span)
	require.NoError(t, err)
	middleKeys := layout.Data.MapSpan(newSpan(formatOrderedKey(4500), formatOrderedKey(5500)))
	require.True(t, middleKeys.Contains(midpoint), "midpoint %q", midpoint)
}

func TestReaderThatOpensDuringARewriteSeesTheRecords(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	r := newTestReplica(t)
	r.commit(newPut("k", "v"))
	r.writeCheckpoint()
	var isDone atomic.Bool
	var readers errgroup.Group
	for range 2 {
		readers.Go(func() error {
			for !isDone.Load() {
				var err error
				disk := r.database.newReader(layout.AllKeys)
				if !disk.Find([]byte("dk")) {
					err = errors.New("the record is missing")
				}
				err = errors.Join(err, disk.close())
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	for range 500 {
		_, err := r.compactor.rewriteSpan(layout.Data.MapSpan(keyspace.Span{}), math.MaxInt64)
		require.NoError(t, err)
	}
	isDone.Store(true)
	require.NoError(t, readers.Wait())
}

func TestSpaceOfManyShortDeletedSpansReturns(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize = 4000, 10_000
	r := newTestReplica(t, func(config *Config) { config.MemoryBudget = defaultMemoryBudget })
	r.putInOrder(0, keyCount, newPut("", strings.Repeat("v", valueSize)))
	r.writeCheckpoint()
	for first := 0; first < keyCount; first += 200 {
		r.deleteSpan(newSpan(formatOrderedKey(first), formatOrderedKey(first+80)))
	}
	r.writeCheckpoint()
	_, size := r.measureTables()
	require.Less(t, int(size), keyCount*valueSize*7/10)
	require.Equal(t, keyCount*6/10, r.countStoredKeys())
}

// A lack of descriptors or of memory is no damage, so the engine continues.
func TestRewriteThatCannotReadATableLosesNothing(t *testing.T) {
	const tableCount, keyCount = 3, 400
	var readsUntilError atomic.Int32
	r := newTestReplica(t, withLargeBudget, func(config *Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRead := operation.Kind == errorfs.OpOpen || operation.Kind == errorfs.OpFileReadAt
			if isRead && strings.HasSuffix(operation.Path, ".sst") && readsUntilError.Add(-1) == 0 {
				return syscall.ENOMEM
			}
			return nil
		}))
	})
	r.compactor.executor.Close()
	for number := range tableCount {
		r.writeSparseCheckpoint(number, keyCount, newPut("", strings.Repeat("v", 1000)))
	}
	for failedRead := int32(1); ; failedRead++ {
		readsUntilError.Store(failedRead)
		_, err := r.compactor.rewriteSpan(layout.Data.MapSpan(keyspace.Span{}), math.MaxInt64)
		readsUntilError.Store(0)
		require.Equal(t, tableCount*keyCount, r.countStoredKeys(), "after a failure of read %d", failedRead)
		if err == nil {
			require.Greater(t, failedRead, int32(2*tableCount))
			return
		}
		require.ErrorIs(t, err, syscall.ENOMEM)
	}
}
