package engine

import (
	"bytes"
	"errors"
	"fmt"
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

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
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
	disk := r.database.newReader(layout.AllKeys)
	pairs := map[string]string{}
	for isValid := disk.First(); isValid; isValid = disk.Next() {
		if expiresAt := getStoredExpiry(disk.Key(), disk.Value()); expiresAt == 0 || expiresAt > r.owner.time {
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
	r := newTestReplica(t, injectBeforeWrites(func(errorfs.Op) error {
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
		r.deleteSpan(newSpan("key00200", ""))
		r.writeCheckpoint()
	})
}

func newSnapshotSource(t testingT) *testReplica {
	source := newTestReplica(t)
	source.putKeys(50, newPut("", "snapshot"))
	for range 10 {
		source.advanceTime(time.Second)
	}
	source.writeCheckpoint()
	return source
}

var snapshotFormats = []SnapshotFormat{RecordSnapshot, TableSnapshot}

func runForEachSnapshotFormat(t *testing.T, run func(t *testing.T, format SnapshotFormat)) {
	for _, format := range snapshotFormats {
		t.Run(fmt.Sprint("format=", format), func(t *testing.T) { run(t, format) })
	}
}

func TestSnapshotInstallationIsAtomic(t *testing.T) {
	runForEachSnapshotFormat(t, func(t *testing.T, format SnapshotFormat) {
		source := newSnapshotSource(t)
		position, data := source.readSnapshotAs(format)
		_, expected := source.readSnapshot()
		requireAtomicChange(t, func(r *testReplica) {
			r.commit(newPut("unwritten", "v"))
			r.RequestCheckpoint() // Must not be written over the snapshot.
			writer, err := r.stageSnapshot(position, data, 1)
			require.NoError(t, err)
			require.NoError(t, writer.Install())
			r.runBackground()
			_, installed := r.readSnapshot()
			require.Equal(t, expected, installed)
			require.Len(t, r.scanAll(), 50)
		})
	})
}

func TestOpenSnapshotSurvivesLaterChanges(t *testing.T) {
	runForEachSnapshotFormat(t, func(t *testing.T, format SnapshotFormat) {
		r := newTestReplica(t)
		_, err := r.OpenSnapshot(format)
		require.ErrorIs(t, err, statemachine.ErrBusy)
		r.putKeys(1000, newPut("", "old"))
		r.writeCheckpoint()
		_, expected := r.readSnapshotAs(format)
		snapshot, err := r.OpenSnapshot(format)
		require.NoError(t, err)
		position, data := newSnapshotSource(t).readSnapshotAs(format)
		writer, err := r.stageSnapshot(position, data, 100)
		require.NoError(t, err)
		require.NoError(t, writer.Install())
		r.runBackground()
		actual, err := io.ReadAll(snapshot)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.NoError(t, r.Close())
		_, err = snapshot.Read(actual)
		require.ErrorIs(t, err, ErrClosed)
		require.NoError(t, snapshot.Close())
	})
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	t.Parallel()
	runForEachSnapshotFormat(t, func(t *testing.T, format SnapshotFormat) {
		position, data := newSnapshotSource(t).readSnapshotAs(format)
		r := newTestReplica(t)
		for expected, damaged := range map[string][]byte{
			"incomplete":         data[:len(data)-1],
			"checksum":           bytes.Replace(data, []byte("snapshot"), []byte("snapshoT"), 1),
			"format version 3":   append([]byte{3}, data[1:]...),
			"after its checksum": append(bytes.Clone(data), 1, 'k', 0),
		} {
			_, err := r.stageSnapshot(position, damaged, 100)
			require.ErrorContains(t, err, expected)
		}
		for offset := range data {
			damaged := bytes.Clone(data)
			damaged[offset] ^= 1 << (offset % 8)
			_, err := r.stageSnapshot(position, damaged, 1000)
			require.Error(t, err, "offset %d", offset)
		}
		_, err := r.stageSnapshot(statemachine.Position{Index: 1}, data, 100)
		require.ErrorContains(t, err, "expected index 1")
		r.requireNoTables()
		require.NoError(t, r.Err())
	})
}

func (r *testReplica) requireNoTables() {
	names, err := r.disk.List(r.config.getDatabaseDirectory())
	require.NoError(r.t, err)
	require.NotContains(r.t, strings.Join(names, " "), ".sst")
}

func TestFullDiskLosesNothingAndBoundsMemory(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	r := newTestReplica(t, injectBeforeWrites(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	isFull.Store(true)
	keyCount := 0
	for ; ; keyCount++ {
		entry := r.newEntry(newPut(strconv.Itoa(keyCount), string(make([]byte, 50<<10))))
		if err := r.tryApply(entry); err != nil {
			require.ErrorIs(t, err, statemachine.ErrBusy)
			break
		}
		r.log = append(r.log, entry)
		require.LessOrEqual(t, r.cache.Size(), int(getMaxCacheSize(r.config.MemoryBudget)))
	}
	r.runBackground()
	require.True(t, r.GetDiskStatus().IsFull)
	require.True(t, r.IsOverloaded())
	require.Zero(t, r.DurablePosition().Index)
	require.Len(t, r.scanAll(), keyCount)
	isFull.Store(false)
	r.writeCheckpoint()
	require.False(t, r.GetDiskStatus().IsFull || r.IsOverloaded())
	r.crash()
	require.Len(t, r.scanAll(), keyCount)
}

func TestLowDiskSpaceIsReportedEarly(t *testing.T) {
	r := newTestReplica(t)
	for availableBytes, expected := range map[uint64]bool{100 << 20: true, 1 << 30: false} {
		r.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: 100 << 30})
		r.runBackground()
		require.Equal(t, expected, r.GetDiskStatus().IsFull)
	}
}

// Records that no checkpoint can write would also keep every later deletion from reaching the disk.
func TestSmallDiskKeepsSpaceForUnwrittenRecords(t *testing.T) {
	r := newTestReplica(t)
	const totalBytes = 100 << 20
	const valueSize = 50 << 10
	r.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: totalBytes/10 + 5*valueSize, TotalBytes: totalBytes})
	r.checkDiskSpace()
	r.commit(newPut("first", string(make([]byte, valueSize))))
	require.False(t, r.GetDiskStatus().IsFull)
	for index := range 5 {
		r.commit(newPut(strconv.Itoa(index), string(make([]byte, valueSize))))
	}
	require.True(t, r.GetDiskStatus().IsFull, "before the next measurement")
	r.checkDiskSpace()
	require.True(t, r.GetDiskStatus().IsFull, "after the next measurement")

	r.writeCheckpoint()
	r.checkDiskSpace()
	require.False(t, r.GetDiskStatus().IsFull, "the same free space suffices once the records are written")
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
	r := newTestReplica(t, func(config *Config) { config.OnCorruption = func(error) { reportCount.Add(1) } })
	r.commit(newPut("k", "precious"))
	r.writeCheckpoint()
	path, offset := r.findFile("precious")
	r.crash()
	contents, err := r.disk.UnsafeGetFileDataBuffer(path)
	require.NoError(t, err)
	contents[offset] ^= 1
	_, err = r.tryGet("k")
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, r.tryApply(r.newEntry()), ErrCorrupt)
	require.EqualValues(t, 1, reportCount.Load())
	r.crash()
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
		for _, text := range []string{metadataPrefix, "MANIFEST", "marker.manifest", "marker.format"} {
			t.Run(name+"/"+text, func(t *testing.T) {
				r := newTestReplica(t)
				r.commit(newPut("k", "v"))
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

func TestMetadataThatTheOwnerRefusesIsNotDiscarded(t *testing.T) {
	r := newTestReplica(t)
	r.ingestPair(layout.MetadataKey, []byte("foreign"))
	require.NoError(t, r.Close())
	for range 2 {
		require.ErrorIs(t, r.tryOpen(), errForeignMetadata)
	}
}
