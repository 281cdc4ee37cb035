package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// restartWithFlippedBits restarts r on a copy of disk in which mask is flipped at offset of a file.
func (r *testReplica) restartWithFlippedBits(disk *vfs.MemFS, path string, offset int, mask byte) {
	damaged := cloneCrashed(disk, 0)
	contents, err := damaged.UnsafeGetFileDataBuffer(path)
	require.NoError(r.t, err)
	contents[offset] ^= mask
	r.restartOn(damaged)
}

func getFileSize(t *testing.T, disk *vfs.MemFS, path string) int {
	info, err := disk.Stat(path)
	require.NoError(t, err)
	return int(info.Size())
}

func TestDamagedFooterGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	const footerSize = 53
	r := newTestReplica(t)
	r.putKeys(500, newPut("", "precious"))
	r.writeCheckpoint()
	path, _ := r.findFile("precious")
	disk := cloneCrashed(r.disk, 0)
	size := getFileSize(t, disk, path)
	for offset := size - footerSize; offset < size; offset++ {
		for _, mask := range []byte{1, 2, 4, 5, 6, 7, 8, 16, 32, 64, 128} {
			r.restartWithFlippedBits(disk, path, offset, mask)
			if r.DurablePosition().Index == 0 {
				continue
			}
			for _, key := range []string{"key00000", "key00333"} {
				value, err := r.tryGet(key)
				if errors.Is(err, ErrCorrupt) {
					break
				}
				require.NoError(t, err, "mask %d at %d bytes from the end", mask, size-offset)
				require.Equal(t, "precious", value, "mask %d at %d bytes from the end", mask, size-offset)
			}
		}
	}
}

func TestDamagedManifestBlocksNoStart(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	r.commit(newPut("k", "v"))
	r.writeCheckpoint()
	path, _ := r.findFile("MANIFEST")
	disk := cloneCrashed(r.disk, 0)
	for offset := range getFileSize(t, disk, path) {
		r.restartWithFlippedBits(disk, path, offset, 1)
		r.replayLog()
		require.Equal(t, "v", r.getValue("k"))
	}
}

func TestLargeDamagedBlockIsReported(t *testing.T) {
	r := newTestReplica(t)
	r.commit(newPut("k", strings.Repeat("precious", wire.MaxValueSize/8)))
	r.writeCheckpoint()
	path, offset := r.findFile("precious")
	r.restartWithFlippedBits(r.disk, path, offset+wire.MaxValueSize/2, 1)
	_, err := r.tryGet("k")
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, "at offset 0 fails its checksum")
}

// restartWithReadErrors fails reads of the start of a file with EIO, while the result is positive. Each
// failure decrements it.
func (r *testReplica) restartWithReadErrors(path string, count int32) *atomic.Int32 {
	var remainingCount atomic.Int32
	remainingCount.Store(count)
	require.NoError(r.t, r.Close())
	r.config.FS = errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isRead := operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileRead
		if isRead && operation.Path == path && operation.Offset == 0 && remainingCount.Add(-1) >= 0 {
			return &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
		}
		return nil
	}))
	r.open()
	return &remainingCount
}

func TestRepeatedReadErrorIsCorruption(t *testing.T) {
	for name, readTable := range map[string]func(r *testReplica){
		"get":   func(r *testReplica) { _, _ = r.tryGet("k") },
		"write": func(r *testReplica) { _ = r.tryApply(r.newEntry(newIncrement())) },
		"compaction": func(r *testReplica) {
			for r.failure.Load() == nil && r.tryApply(r.newEntry(newPut("k", "precious"))) == nil {
				r.log = append(r.log, r.newEntry())
				r.RequestCheckpoint()
				r.runBackground()
				require.Less(t, len(r.log), 10_000)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			reports := make(chan error, 1)
			r := newTestReplica(t, func(config *Config) { config.OnCorruption = func(err error) { reports <- err } })
			r.commit(newPut("k", "precious"))
			r.writeCheckpoint()
			path, _ := r.findFile("precious")
			r.restartWithReadErrors(path, 0).Store(1 << 30)
			readTable(r)
			require.ErrorIs(t, <-reports, syscall.EIO)
			r.crash()
			require.Zero(t, r.DurablePosition().Index)
		})
	}
}

func TestTransientReadErrorIsRetried(t *testing.T) {
	for _, text := range []string{"precious", "MANIFEST"} {
		r := newTestReplica(t)
		r.commit(newPut("k", "precious"))
		r.writeCheckpoint()
		path, _ := r.findFile(text)
		remainingCount := r.restartWithReadErrors(path, maxReadAttempts-1)
		require.Equal(t, "precious", r.getValue("k"))
		require.Negative(t, remainingCount.Load())
	}
}

func TestDamagedFilesStayUntilTheLogHasReplacedThem(t *testing.T) {
	r := newTestReplica(t)
	r.commit(newPut("k", "v"))
	r.writeCheckpoint()
	path, _ := r.findFile("MANIFEST")
	r.restartWithReadErrors(path, maxReadAttempts)
	require.Zero(t, r.DurablePosition().Index)
	r.world.RunFor(2 * CheckpointInterval)
	_, err := r.disk.Stat(getQuarantineDirectory(r.config))
	require.NoError(t, err)
	r.replayLog()
	r.writeCheckpoint()
	_, err = r.disk.Stat(getQuarantineDirectory(r.config))
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestOnlyTheFirstOutvotedFilesAreKept(t *testing.T) {
	r := newTestReplica(t)
	var keptNames [2][]string
	for index := range keptNames {
		r.commit(newPut(strings.Repeat("k", index+1), "v"))
		r.writeCheckpoint()
		require.NoError(t, writeMarker(r.config, fmt.Sprintf("%s/copy%d", r.config.getDatabaseDirectory(), index)))
		require.NoError(t, r.Discard(errors.New("outvoted")))
		r.crash()
		r.replayLog()
		r.writeCheckpoint()
		_, err := r.disk.Stat(getQuarantineDirectory(r.config))
		require.ErrorIs(t, err, fs.ErrNotExist)
		keptNames[index], err = r.disk.List(getOutvotedDirectory(r.config))
		require.NoError(t, err)
	}
	require.Contains(t, keptNames[0], "copy0")
	require.ElementsMatch(t, keptNames[0], keptNames[1])
}

// damagedInodeFS fails each access to the files that have one of names, in any directory, as ext4 does for an inode
// whose checksum is wrong.
type damagedInodeFS struct {
	vfs.FS
	names *[]string
}

func (f damagedInodeFS) checkInode(path string) error {
	if slices.Contains(*f.names, f.PathBase(path)) {
		return &fs.PathError{Op: "lookup", Path: path, Err: syscall.EBADMSG}
	}
	return nil
}

func (f damagedInodeFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if _, err := f.Stat(path); err == nil && f.checkInode(path) != nil {
		return nil, f.checkInode(path)
	}
	return f.FS.Open(path, options...)
}

func (f damagedInodeFS) RemoveAll(directory string) error {
	names, _ := f.List(directory) // It may not exist.
	for _, name := range names {
		if err := f.checkInode(name); err != nil {
			return err
		}
	}
	return f.FS.RemoveAll(directory)
}

// The second damage needs the name of the first quarantine, whose file cannot be removed.
func TestDamagedInodeOfATableIsCorruption(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	var damagedNames []string
	r.config.FS = damagedInodeFS{r.disk, &damagedNames}
	for _, value := range []string{"first value", "second value"} {
		r.commit(newPut("k", value))
		r.writeCheckpoint()
		path, _ := r.findFile(value)
		require.NoError(t, r.Close())
		damagedNames = append(damagedNames, r.disk.PathBase(path))
		r.open()
		require.Zero(t, r.DurablePosition().Index)
		for range 20 * len(damagedNames) { // The new database then uses none of those names.
			r.database.NewFile()
		}
		r.replayLog()
		require.Equal(t, value, r.getValue("k"))
	}
}
