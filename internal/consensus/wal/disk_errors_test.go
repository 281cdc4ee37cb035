package wal

import (
	"bytes"
	"math"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func newSingleEntryBatch(index uint64) Batch {
	return Batch{State: State{Term: 1}, Entries: []Entry{{Index: index, Term: 1, Data: []byte("data")}}}
}

func TestOnlyAPersistentReadErrorIsDamage(t *testing.T) {
	remainingErrorCount := 0
	options := newOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || remainingErrorCount == 0 {
			return nil
		}
		remainingErrorCount--
		return syscall.EIO
	})))
	log, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, log.Write(newSingleEntryBatch(1)))

	for errorCount, expected := range map[int]error{readAttemptCount - 1: nil, math.MaxInt: ErrDamaged} {
		remainingErrorCount = errorCount
		_, err = log.ReadEntry(1)
		require.ErrorIs(t, err, expected)
		remainingErrorCount = errorCount
		_, err = Open(options)
		require.ErrorIs(t, err, expected)
	}
}

// pageCacheFS models a failed fdatasync on Linux for one file: reads return the data of the last write,
// but no later sync stores it, unless it is written again.
type pageCacheFS struct {
	vfs.FS
	isFailing   bool
	cleanData   []byte
	cleanOffset int64
}

type pageCacheFile struct {
	vfs.File
	fs *pageCacheFS
}

func (fs *pageCacheFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return pageCacheFile{file, fs}, err
}

func (f pageCacheFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.fs.isFailing {
		f.fs.cleanData = bytes.Clone(data)
		f.fs.cleanOffset = offset
		return f.File.WriteAt(make([]byte, len(data)), offset)
	}
	return f.File.WriteAt(data, offset)
}

func (f pageCacheFile) SyncData() error {
	if f.fs.isFailing {
		return syscall.EIO
	}
	return f.File.SyncData()
}

func (f pageCacheFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	for index, value := range f.fs.cleanData {
		if position := f.fs.cleanOffset + int64(index) - offset; position >= 0 && position < int64(size) {
			buffer[position] = value
		}
	}
	return size, err
}

func TestBatchOfAFailedSyncIsDurableAfterOpen(t *testing.T) {
	disk := vfs.NewCrashableMem()
	fs := &pageCacheFS{FS: disk}
	log, err := Open(newOptions(fs))
	require.NoError(t, err)
	require.NoError(t, log.Write(newSingleEntryBatch(1)))
	fs.isFailing = true
	require.ErrorIs(t, log.Write(newSingleEntryBatch(2)), syscall.EIO)
	fs.isFailing = false

	log, err = Open(newOptions(fs))
	require.NoError(t, err)
	require.Len(t, log.ListEntries(), 2, "the page cache holds the second batch")
	log, err = Open(newOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
	require.NoError(t, err)
	require.Len(t, log.ListEntries(), 2)
}

// ext4 returns EBADMSG for each use of an inode whose checksum is wrong, also for its removal.
func TestLogWithADamagedInodeIsErased(t *testing.T) {
	isDamaged := false
	options := newOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isDamaged && (strings.HasSuffix(operation.Path, segmentSuffix) || operation.Kind == errorfs.OpRemoveAll) {
			return syscall.EBADMSG
		}
		return nil
	})))
	for range 2 {
		log, err := Open(options)
		require.NoError(t, err)
		require.Empty(t, log.ListEntries())
		require.NoError(t, log.Write(newSingleEntryBatch(1)))
		isDamaged = true
		_, err = Open(options)
		require.ErrorIs(t, err, ErrDamaged)
		require.NoError(t, Erase(options.FS, options.Directory))
		isDamaged = false
	}
}
