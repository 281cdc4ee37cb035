package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
)

func getMarkerPath(config Config) string {
	return config.FS.PathJoin(config.getDatabaseDirectory(), "CORRUPT")
}

func getQuarantineDirectory(config Config) string {
	return config.FS.PathJoin(config.Directory, "corrupt")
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
	marker, markerErr := e.config.FS.Create(getMarkerPath(e.config), vfs.WriteCategoryUnspecified)
	if markerErr == nil {
		markerErr = errors.Join(marker.Close(), durable.SyncDirectory(e.config.FS, e.config.getDatabaseDirectory()))
	}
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
	quarantine := getQuarantineDirectory(config)
	config.Logger.Error("store starts empty", "error", cause, "damaged_files", quarantine)
	if err := config.FS.RemoveAll(quarantine); err != nil {
		return err
	}
	if err := config.FS.Rename(config.getDatabaseDirectory(), quarantine); err != nil {
		return errors.Join(cause, err)
	}
	return durable.SyncDirectory(config.FS, config.Directory)
}

// removeQuarantine removes the damaged files of an earlier run, once the database holds the group's state.
func (e *engine) removeQuarantine() {
	if err := e.config.FS.RemoveAll(getQuarantineDirectory(e.config)); err != nil {
		e.config.Logger.Warn("damaged files were not removed", "error", err)
	}
}
