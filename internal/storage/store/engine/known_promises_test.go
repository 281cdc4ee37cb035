package engine

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// statfs succeeds with 0 blocks on ramfs, and on a tmpfs without a limit.
func TestFileSystemWithoutASizeIsNotFull(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, func(config *Config) { config.FS = unsizedFileSystem{config.FS} })
	r.checkDiskSpace()
	r.commit(newPut("key", "value"))
	var violation error
	if r.GetDiskStatus().IsFull {
		violation = errors.New("the disk counts as full")
	}
	knownbug.ExpectFailure(t, "zero-size-file-system-refuses-writes", "full", violation)
}

type unsizedFileSystem struct{ vfs.FS }

func (unsizedFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }
