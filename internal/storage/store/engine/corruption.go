package engine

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

// spareMarkerSuffix names the empty file that becomes a marker. A full disk can rename a file, but may create none.
const spareMarkerSuffix = ".spare"

// createSpareMarkers ignores errors, after which writeMarker creates its file.
func createSpareMarkers(config Config) {
	for _, path := range []string{getMarkerPath(config), getOutvotedMarkerPath(config)} {
		if _, err := config.FS.Stat(path + spareMarkerSuffix); err != nil {
			_ = createEmptyFile(config, path+spareMarkerSuffix)
		}
	}
	_ = durable.SyncDirectory(config.FS, config.getDatabaseDirectory())
}

func createEmptyFile(config Config, path string) error {
	file, err := config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// writeMarker makes the empty file at path, in the database's directory, exist durably.
func writeMarker(config Config, path string) error {
	if _, err := config.FS.Stat(path); err != nil && config.FS.Rename(path+spareMarkerSuffix, path) != nil {
		if err := createEmptyFile(config, path); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(config.FS, config.getDatabaseDirectory())
}

// MarkOutvoted makes [Engine.IsOutvoted] true across restarts, until the records are discarded. It blocks on the disk.
func (e *Engine) MarkOutvoted() error { return writeMarker(e.config, getOutvotedMarkerPath(e.config)) }

// IsOutvoted reports whether the other replicas have contradicted the store's records. It blocks on the disk.
func (e *Engine) IsOutvoted() bool {
	_, err := e.config.FS.Stat(getOutvotedMarkerPath(e.config))
	return err == nil
}

// Discard treats the files as corrupt: the engine refuses all further work, calls Config.OnCorruption, and is
// empty after the next [Open]. That keeps the last checkpoint in the subdirectory "outvoted", unless it exists.
// After an error, the engine continues unchanged.
func (e *Engine) Discard(cause error) error {
	if err := writeMarker(e.config, getOutvotedMarkerPath(e.config)); err != nil {
		return err
	}
	e.reportCorruption(cause)
	return nil
}

// checkCorruption reports err if it means corruption, and returns it.
func (e *Engine) checkCorruption(err error) error {
	if err != nil && errors.Is(err, ErrCorrupt) {
		e.reportCorruption(err)
	}
	return err
}

// reportCorruption stops the store and leaves a marker for the next Open. If the marker is lost,
// the damage is found again when it is next read.
func (e *Engine) reportCorruption(err error) {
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
// so they stay until a snapshot, or a checkpoint of the replayed log, has replaced them or needs their space.
func quarantineDatabase(config Config, cause error) error {
	quarantine, err := selectQuarantineDirectory(config)
	if err == nil {
		err = removeOutvotedPins(config)
	}
	if err != nil {
		return errors.Join(cause, err)
	}
	config.Logger.Error("store starts empty", "error", cause, "damaged_files", quarantine)
	if err := durable.RemoveDirectory(config.FS, getQuarantineDirectory(config)); err != nil {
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
	err := durable.RemoveDirectory(config.FS, getPinRoot(config))
	return errors.Join(err, durable.SyncDirectory(config.FS, config.Directory))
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

// removeQuarantine removes the damaged files of an earlier run, for which the group has supplied a replacement.
func (e *Engine) removeQuarantine() {
	if err := durable.RemoveDirectory(e.config.FS, getQuarantineDirectory(e.config)); err != nil {
		e.config.Logger.Warn("damaged files were not removed", "error", err)
	}
}
