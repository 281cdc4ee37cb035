package store

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

func getMarkerPath(config Config) string {
	return config.FS.PathJoin(config.getDatabaseDirectory(), "CORRUPT")
}

func getQuarantineDirectory(config Config) string {
	return config.FS.PathJoin(config.Directory, "corrupt")
}

// getOutvotedMarkerPath names the marker of intact files that the other replicas contradict.
func getOutvotedMarkerPath(config Config) string {
	return config.FS.PathJoin(config.getDatabaseDirectory(), "OUTVOTED")
}

// getOutvotedDirectory names the copy of such files, which only an operator removes.
func getOutvotedDirectory(config Config) string {
	return config.FS.PathJoin(config.Directory, "outvoted")
}

// writeMarker durably creates the empty file at path, in the database's directory.
func writeMarker(config Config, path string) error {
	marker, err := config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), durable.SyncDirectory(config.FS, config.getDatabaseDirectory()))
}

// MarkOutvoted makes [Store.IsOutvoted] true across restarts, until the records are discarded. It blocks on the disk.
func (s *Store) MarkOutvoted() error { return writeMarker(s.config, getOutvotedMarkerPath(s.config)) }

// IsOutvoted reports whether the other replicas have contradicted the store's records. It blocks on the disk.
func (s *Store) IsOutvoted() bool {
	_, err := s.config.FS.Stat(getOutvotedMarkerPath(s.config))
	return err == nil
}

// discardOutvoted is [Store.Discard].
func (e *engine) discardOutvoted(cause error) error {
	if err := writeMarker(e.config, getOutvotedMarkerPath(e.config)); err != nil {
		return err
	}
	e.reportCorruption(cause)
	return nil
}

// checkCorruption reports err if it means corruption, and returns it.
func (e *engine) checkCorruption(err error) error {
	if errors.Is(err, ErrCorrupt) {
		e.reportCorruption(err)
	}
	return err
}

// reportCorruption stops the store and leaves a marker for the next Open. If the marker is lost,
// the damage is found again when it is next read.
func (e *engine) reportCorruption(err error) {
	if !errors.Is(err, ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if !e.failure.CompareAndSwap(nil, &err) {
		return
	}
	markerErr := writeMarker(e.config, getMarkerPath(e.config))
	e.config.Logger.Error("store is corrupt and is rebuilt at the next start", "error", errors.Join(err, markerErr))
	if e.config.OnCorruption != nil && e.isOpen.Load() {
		e.config.OnCorruption(err)
	}
}

func checkCorruptionMarker(config Config) error {
	if _, err := config.FS.Stat(getMarkerPath(config)); err == nil {
		return fmt.Errorf("%w: the previous run found damaged files", ErrCorrupt)
	}
	return nil
}

// quarantineDatabase renames the database's directory. The files may be the last copy of some data,
// so they stay until a snapshot, or a checkpoint of the replayed log, has replaced them.
func quarantineDatabase(config Config, cause error) error {
	quarantine, err := selectQuarantineDirectory(config)
	if err == nil {
		err = removeOutvotedPins(config)
	}
	if err != nil {
		return errors.Join(cause, err)
	}
	config.Logger.Error("store starts empty", "error", cause, "damaged_files", quarantine)
	if err := config.FS.RemoveAll(getQuarantineDirectory(config)); err != nil {
		return err
	}
	if err := config.FS.Rename(config.getDatabaseDirectory(), quarantine); err != nil {
		return errors.Join(cause, err)
	}
	return durable.SyncDirectory(config.FS, config.Directory)
}

// removeOutvotedPins removes the pins of an outvoted database, which hold its wrong records with valid checksums.
func removeOutvotedPins(config Config) error {
	if _, err := config.FS.Stat(getOutvotedMarkerPath(config)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(config.FS.RemoveAll(getPinRoot(config)), durable.SyncDirectory(config.FS, config.Directory))
}

// selectQuarantineDirectory keeps outvoted files beyond the rebuild, because the other replicas may be the wrong ones.
// It keeps only the first such copy, so that a repeated divergence cannot fill the disk.
func selectQuarantineDirectory(config Config) (string, error) {
	if _, err := config.FS.Stat(getOutvotedMarkerPath(config)); errors.Is(err, fs.ErrNotExist) {
		return getQuarantineDirectory(config), nil
	}
	_, err := config.FS.Stat(getOutvotedDirectory(config))
	if errors.Is(err, fs.ErrNotExist) {
		return getOutvotedDirectory(config), nil
	}
	return getQuarantineDirectory(config), err
}

// removeQuarantine removes the damaged files of an earlier run, once the database holds the group's state.
func (e *engine) removeQuarantine() {
	if err := e.config.FS.RemoveAll(getQuarantineDirectory(e.config)); err != nil {
		e.config.Logger.Warn("damaged files were not removed", "error", err)
	}
}
