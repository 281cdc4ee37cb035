package store

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

// readChecksumName returns a file name that holds the hash of the metadata of disk, and closes disk.
func readChecksumName(disk diskReader) (string, error) {
	metadata, err := disk.readMetadata()
	name := fmt.Sprintf("checksum-%016x", xxhash.Sum64(metadata))
	return name, errors.Join(err, disk.close())
}

// writePinChecksum creates an empty file in directory whose name identifies the state at the marker. The caller
// holds diskMutex.
func (e *engine) writePinChecksum(directory string) error {
	disk, err := e.database.newReader(allStorageKeys)
	if err != nil {
		return err
	}
	name, err := readChecksumName(disk)
	if err != nil {
		return err
	}
	fs := e.config.FS
	file, err := fs.Create(fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), durable.SyncDirectory(fs, directory))
}

// verifyPin fails unless database, the pin in directory, has the state of its marker. Pebble takes damage at the
// end of a manifest for a torn write, and opens an earlier version.
func (e *engine) verifyPin(directory string, database *pebble.DB) error {
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	name, err := readChecksumName(diskReader{Iterator: iterator})
	if err != nil {
		return err
	}
	if _, err := e.config.FS.Stat(e.config.FS.PathJoin(directory, name)); err != nil {
		return fmt.Errorf("the pin does not have the state of its marker: %w", err)
	}
	return nil
}
