package durable

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsOutOfSpace reports whether err means that the disk or the user's quota is full.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// MeasureDisk returns the usage of the file system of path. isMeasured is false after an error, and for a file system
// without a size, such as ramfs, which reports 0 bytes.
func MeasureDisk(fs vfs.FS, path string) (usage vfs.DiskUsage, isMeasured bool) {
	usage, err := fs.GetDiskUsage(path)
	return usage, err == nil && usage.TotalBytes+usage.AvailBytes > 0
}
