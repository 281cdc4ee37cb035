package store

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

func injectBeforeWrites(inject func(operation errorfs.Op) error) func(*Config) {
	return func(config *Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return inject(operation)
			}
			return nil
		}))
	}
}

// readLivePairs returns the contents of the disk without the expired records, which go at any later time.
func (r *testReplica) readLivePairs() map[string]string {
	disk, err := r.engine.database.newReader(layout.AllKeys)
	require.NoError(r.t, err)
	pairs := map[string]string{}
	for isValid := disk.First(); isValid; isValid = disk.Next() {
		if expiresAt := getStoredExpiry(disk.Key(), disk.Value()); expiresAt == 0 || expiresAt > r.LogTime() {
			pairs[string(disk.Key())] = string(disk.Value())
		}
	}
	require.NoError(r.t, disk.close())
	return pairs
}

// requireAtomicChange runs change, cuts the power before each of its writes and after the last, and
// requires that each disk opens with the whole state from before or from after.
func requireAtomicChange(t *testing.T, change func(r *testReplica)) {
	var mutex sync.Mutex
	var recorded *vfs.MemFS
	var crashedDisks []*vfs.MemFS
	r := newTestReplica(t, 1, injectBeforeWrites(func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if recorded != nil {
			crashedDisks = append(crashedDisks, cloneCrashed(recorded, 0), cloneCrashed(recorded, uint64(3*len(crashedDisks)+1)))
		}
		return nil
	}))
	r.putKeys(300, withExpiry(newPut("", "old"), time.Hour))
	r.writeCheckpoint()
	states := map[uint64]map[string]string{}
	recordState := func(disk *vfs.MemFS) {
		states[r.DurablePosition().Index] = r.readLivePairs()
		mutex.Lock()
		defer mutex.Unlock()
		recorded = disk
	}
	recordState(r.disk)
	change(r)
	recordState(nil)
	finalIndex := r.DurablePosition().Index
	require.Len(t, states, 2)
	require.Greater(t, len(crashedDisks), 20)
	for _, disk := range append(crashedDisks, cloneCrashed(r.disk, 0)) {
		r.restartOn(disk)
		require.Equal(t, states[r.DurablePosition().Index], r.readLivePairs())
	}
	require.Equal(t, finalIndex, r.DurablePosition().Index, "a reported position must survive a power loss")
}

func TestCheckpointIsAtomic(t *testing.T) {
	requireAtomicChange(t, func(r *testReplica) {
		r.putKeys(100, withExpiry(newPut("", "new"), time.Hour))
		moveSpan(r, newTestReplica(t, 2), newSpan("key00200", ""), 2)
		r.writeCheckpoint()
	})
}

func newSnapshotSource(t testingT) *testReplica {
	source := newTestReplica(t, 1)
	source.putKeys(50, newPut("", "snapshot"))
	for range 10 {
		source.advanceTime(time.Second)
	}
	source.writeCheckpoint()
	return source
}

func TestSnapshotInstallationIsAtomic(t *testing.T) {
	position, data := newSnapshotSource(t).readSnapshot()
	requireAtomicChange(t, func(r *testReplica) {
		r.write(newPut("unwritten", "v"))
		r.RequestCheckpoint() // Must not be written over the snapshot.
		writer, err := r.stageSnapshot(position, data, 1)
		require.NoError(t, err)
		require.NoError(t, writer.Install())
		r.runBackground()
		_, installed := r.readSnapshot()
		require.Equal(t, data, installed)
		require.Len(t, r.scanAll(), 50)
	})
}

func TestOpenSnapshotSurvivesLaterChanges(t *testing.T) {
	r := newTestReplica(t, 1)
	_, err := r.OpenSnapshot()
	require.ErrorIs(t, err, statemachine.ErrBusy)
	r.putKeys(1000, newPut("", "old"))
	r.writeCheckpoint()
	_, expected := r.readSnapshot()
	snapshot, err := r.OpenSnapshot()
	require.NoError(t, err)
	position, data := newSnapshotSource(t).readSnapshot()
	writer, err := r.stageSnapshot(position, data, 100)
	require.NoError(t, err)
	require.NoError(t, writer.Install()) // An excise removes data from a pebble.Snapshot.
	actual, err := io.ReadAll(snapshot)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NoError(t, r.Close())
	_, err = snapshot.Read(actual)
	require.ErrorIs(t, err, ErrClosed)
	require.NoError(t, snapshot.Close())
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	position, data := newSnapshotSource(t).readSnapshot()
	r := newTestReplica(t, 1)
	for expected, damaged := range map[string][]byte{
		"incomplete":       data[:len(data)-1],
		"checksum":         bytes.Replace(data, []byte("snapshot"), []byte("snapshoT"), 1),
		"format version 2": append([]byte{2}, data[1:]...),
	} {
		_, err := r.stageSnapshot(position, damaged, 100)
		require.ErrorContains(t, err, expected)
	}
	_, err := r.stageSnapshot(statemachine.Position{Index: 1}, data, 100)
	require.ErrorContains(t, err, "expected index 1")
	_, err = newTestReplica(t, 2).stageSnapshot(position, data, 100)
	require.ErrorContains(t, err, "belongs to group 1")
	staged, err := r.disk.List(r.engine.database.stagingDirectory)
	require.NoError(t, err)
	require.Empty(t, staged)
}

func TestFullDiskLosesNothingAndBoundsMemory(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	r := newTestReplica(t, 1, injectBeforeWrites(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	isFull.Store(true)
	keyCount := 0
	for ; ; keyCount++ {
		entry := r.newEntry(r.encodeNew(newPut(strconv.Itoa(keyCount), string(make([]byte, 50<<10)))))
		if err := r.Apply(entry); err != nil {
			require.ErrorIs(t, err, statemachine.ErrBusy)
			break
		}
		r.log = append(r.log, entry)
		require.LessOrEqual(t, r.engine.cache.Size(), int(getMaxCacheSize(r.config.MemoryBudget)))
	}
	r.runBackground()
	require.True(t, r.IsDiskFull())
	require.True(t, r.IsOverloaded())
	require.Zero(t, r.DurablePosition().Index)
	require.Len(t, r.scanAll(), keyCount)
	isFull.Store(false)
	r.writeCheckpoint()
	require.False(t, r.IsDiskFull() || r.IsOverloaded())
	r.crash(0)
	require.Len(t, r.scanAll(), keyCount)
}

func TestLowDiskSpaceIsReportedEarly(t *testing.T) {
	r := newTestReplica(t, 1)
	for availableBytes, expected := range map[uint64]bool{100 << 20: true, 1 << 30: false} {
		r.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: 100 << 30})
		r.runBackground()
		require.Equal(t, expected, r.IsDiskFull())
	}
}

// Records that no checkpoint can write would also keep every later deletion from reaching the disk.
func TestSmallDiskKeepsSpaceForUnwrittenRecords(t *testing.T) {
	r := newTestReplica(t, 1)
	const totalBytes = 100 << 20
	const valueSize = 50 << 10
	r.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: totalBytes/10 + 5*valueSize, TotalBytes: totalBytes})
	r.engine.checkDiskSpace()
	r.write(newPut("first", string(make([]byte, valueSize))))
	require.False(t, r.IsDiskFull())
	for index := range 5 {
		r.write(newPut(strconv.Itoa(index), string(make([]byte, valueSize))))
	}
	require.True(t, r.IsDiskFull(), "before the next measurement")
	r.engine.checkDiskSpace()
	require.True(t, r.IsDiskFull(), "after the next measurement")

	r.writeCheckpoint()
	r.engine.checkDiskSpace()
	require.False(t, r.IsDiskFull(), "the same free space suffices once the records are written")
}

func TestOpenRefusesADiskWithoutSpaceForTheManifest(t *testing.T) {
	r := newTestReplica(t, 1)
	require.NoError(t, r.Close())
	r.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 4096, TotalBytes: 100 << 30})
	r.config.Platform = r.world.NewProcess("restarted", transport.RoleNode)
	_, err := Open(r.config)
	require.ErrorContains(t, err, "the disk has 4096 bytes free")
}

// findFile returns the path of a file whose name begins with text or that contains it, and text's offset.
func (r *testReplica) findFile(text string) (path string, offset int) {
	names, err := r.disk.List(r.config.getDatabaseDirectory())
	require.NoError(r.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		path = r.disk.PathJoin(r.config.getDatabaseDirectory(), name)
		contents, err := r.disk.UnsafeGetFileDataBuffer(path)
		offset = bytes.Index(contents, []byte(text))
		if err == nil && (offset >= 0 || strings.HasPrefix(name, text)) {
			return path, offset
		}
	}
	require.FailNow(r.t, "no file contains "+text)
	return "", 0
}

func TestCorruptionStopsTheStoreAndTheNextStartIsEmpty(t *testing.T) {
	var reportCount atomic.Int32
	r := newTestReplica(t, 1, func(config *Config) { config.OnCorruption = func(error) { reportCount.Add(1) } })
	r.write(newPut("k", "precious"))
	r.writeCheckpoint()
	path, offset := r.findFile("precious")
	r.crash(0)
	contents, err := r.disk.UnsafeGetFileDataBuffer(path)
	require.NoError(t, err)
	contents[offset] ^= 1
	_, err = r.Read(encodeOperations(newGet("k")), 0, &Outcome{})
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, r.Apply(r.newEntry(nil)), ErrCorrupt)
	require.EqualValues(t, 1, reportCount.Load())
	r.crash(0)
	require.Zero(t, r.DurablePosition().Index)
	r.replayLog()
	require.Equal(t, "precious", r.getValue("k"))
}

func TestDamageFoundAtOpenStartsEmpty(t *testing.T) {
	for name, damage := range map[string]func(disk *vfs.MemFS, path string) error{
		"removed": (*vfs.MemFS).Remove,
		"truncated": func(disk *vfs.MemFS, path string) error {
			file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
			return errors.Join(err, file.Close())
		},
		"overwritten": func(disk *vfs.MemFS, path string) error {
			contents, err := disk.UnsafeGetFileDataBuffer(path)
			copy(contents[min(10, len(contents)):], "damage")
			return err
		},
	} {
		for _, text := range []string{"members", "MANIFEST", "OPTIONS", "marker.manifest", "marker.format"} {
			t.Run(name+"/"+text, func(t *testing.T) {
				r := newTestReplica(t, 1)
				r.write(newPut("k", "v"))
				r.writeCheckpoint()
				path, _ := r.findFile(text)
				disk := cloneCrashed(r.disk, 0)
				require.NoError(t, damage(disk, path))
				r.restartOn(disk)
				r.replayLog()
				require.Equal(t, "v", r.getValue("k"))
			})
		}
	}
}

func TestOpenRefusesOtherGroupsAndVersions(t *testing.T) {
	r := newTestReplica(t, 1)
	r.writeCheckpoint()
	config := r.Store.config
	config.FS = cloneCrashed(r.disk, 0)
	config.Group = 2
	_, err := Open(config)
	require.ErrorContains(t, err, "belongs to group 1")
	writer := r.engine.newTableWriter(nil, maxTableSize)
	writer.set(layout.MetadataKey, []byte{formatVersion + 1})
	require.NoError(t, r.engine.ingestTables(writer))
	config.FS = cloneCrashed(r.disk, 0)
	config.Group = 1
	_, err = Open(config)
	require.ErrorContains(t, err, "format version 3")
	require.ErrorContains(t, r.Apply(r.newEntry([]byte{formatVersion + 1})), "format version 3")
}

// Counters only rise. A stale fill of the cache would lose an increment or make a read go backwards.
func TestReadsBesideApplyAndWriteBack(t *testing.T) {
	t.Parallel()
	const keyCount, roundCount = 10_000, 3
	r := newTestReplica(t, 1, func(config *Config) {
		config.Platform = platform.New()
		config.MemoryBudget = MinMemoryBudget
	})
	var finishedRounds atomic.Int64
	var readers errgroup.Group
	for readerIndex := range 3 {
		readers.Go(func() error {
			for index := readerIndex; finishedRounds.Load() < roundCount; index += 37 {
				minimum := finishedRounds.Load()
				key := "key0" + strconv.Itoa(1000+index%2000)
				value := r.getValue(key)
				if records, _ := decodePage(t, r.read(newScan(newSpan(key, key+"0"), 1))); readerIndex == 0 && len(records) > 0 {
					value = string(records[0].Value)
				}
				if counter, _ := strconv.ParseInt(value, 10, 64); counter < minimum {
					return errors.New(key + " is stale: " + value)
				}
			}
			return nil
		})
	}
	for range roundCount {
		r.putKeys(keyCount, wire.Operation{Opcode: wire.OpIncrement, Options: wire.Options{Delta: 1}})
		finishedRounds.Add(1)
	}
	require.NoError(t, readers.Wait())
	records := r.scanAll()
	require.Len(t, records, keyCount)
	for _, record := range records {
		require.Equal(t, strconv.Itoa(roundCount), string(record.Value))
	}
	r.engine.mutex.RLock() // Maintenance trims the cache.
	defer r.engine.mutex.RUnlock()
	require.NotZero(t, r.engine.cache.EvictionCount())
}
