package durable

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsDamaged reports whether err, if it repeats, means that a file's blocks or metadata are damaged. The kernel returns
// EIO for an unreadable sector, and for a checksum mismatch on btrfs, ZFS and dm-integrity.
func IsDamaged(err error) bool {
	return err != nil && slices.ContainsFunc(damageErrors, func(code syscall.Errno) bool { return errors.Is(err, code) })
}

// unremovableSuffix precedes a number in the name of a directory that [RemoveDirectory] has left.
const unremovableSuffix = ".unremovable-"

// RemoveDirectory frees the name path. A file with a damaged inode cannot be removed, so the remainder of the directory
// is renamed, and stays until the file system is repaired.
func RemoveDirectory(fs vfs.FS, path string) error {
	err := fs.RemoveAll(path)
	if !IsDamaged(err) {
		return err
	} else if strings.Contains(fs.PathBase(path), unremovableSuffix) {
		return nil
	}
	names, listErr := fs.List(fs.PathDir(path))
	if listErr != nil {
		return errors.Join(err, listErr)
	}
	number := 1
	for slices.Contains(names, fs.PathBase(path)+unremovableSuffix+strconv.Itoa(number)) {
		number++
	}
	return fs.Rename(path, path+unremovableSuffix+strconv.Itoa(number))
}
