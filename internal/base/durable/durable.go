// Package durable holds the file operations whose effect must survive a power loss.
package durable

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteFile creates or truncates the file at path, and syncs contents. The file's name is durable only
// after [SyncDirectory].
func WriteFile(fs vfs.FS, path string, contents []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(contents)) // A vfs.File may modify its input.
	return errors.Join(err, file.Sync(), file.Close())
}

// SyncDirectory makes earlier creations, renames and removals in the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func writeAndSyncFile(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}
