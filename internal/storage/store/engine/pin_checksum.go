package engine

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const checksumPrefix = "checksum-"

var errWrongPinState = errors.New("the pin does not have the state of its marker")

// readChecksumName returns a file name that holds the hash of the metadata of disk, and closes disk.
func readChecksumName(disk diskReader) (string, error) {
	metadata, err := disk.readMetadata()
	name := fmt.Sprintf("%s%016x", checksumPrefix, xxhash.Sum64(metadata))
	return name, errors.Join(err, disk.close())
}

// writePinChecksum creates an empty file in directory whose name identifies the state at the marker. The caller
// holds diskMutex.
func (e *Engine) writePinChecksum(directory string) error {
	disk, err := e.database.newReader(layout.AllKeys)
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
func (e *Engine) verifyPin(directory string, database *pebble.DB) error {
	fs := e.config.FS
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, checksumPrefix) }) {
		return verifyManifests(fs, directory, names) // Release 0.1.0 has made the pin.
	}
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	name, err := readChecksumName(diskReader{Iterator: iterator})
	if err != nil {
		return err
	}
	if !slices.Contains(names, name) {
		return errWrongPinState
	}
	return nil
}

// verifyManifests fails unless each manifest among names, the files of directory, consists of whole records.
func verifyManifests(fs vfs.FS, directory string, names []string) error {
	for _, name := range names {
		if !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		file, err := fs.Open(fs.PathJoin(directory, name))
		if err != nil {
			return err
		}
		for records := record.NewReader(file, 0); err == nil; {
			var contents io.Reader
			contents, err = records.Next()
			if err == nil {
				_, err = io.Copy(io.Discard, contents)
			}
		}
		_ = file.Close() // Nothing was written.
		if !errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: read %s: %w", errWrongPinState, name, err)
		}
	}
	return nil
}
