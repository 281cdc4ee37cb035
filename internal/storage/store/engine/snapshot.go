package engine

import (
	"errors"
	"fmt"
	"io"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// SnapshotFormat is the first byte of a snapshot.
type SnapshotFormat byte

// The formats.
const (
	// RecordSnapshot is the format of release 0.3.0, for as long as a replica may run that.
	RecordSnapshot SnapshotFormat = iota + 1
	// TableSnapshot copies the files. See journal/design/rebuild-by-files.md.
	TableSnapshot
)

// snapshotReader streams one checkpoint. It keeps the tables of that version on the disk until it has passed them.
type snapshotReader struct {
	engine   *Engine
	position statemachine.Position
	encoder  io.ReadCloser // Nil after release.
}

// OpenSnapshot returns a stream of the last checkpoint, or [statemachine.ErrBusy] if the caller must try again.
func (e *Engine) OpenSnapshot(format SnapshotFormat) (statemachine.SnapshotReader, error) {
	if err := e.BeginUse(); err != nil {
		return nil, err
	}
	defer e.EndUse()
	version := e.database.Acquire()
	defer version.Release()
	position, err := e.readPosition(version.NewIterator(layout.AllKeys))
	if errors.Is(err, errNoMetadata) {
		e.RequestCheckpoint()
		return nil, statemachine.ErrBusy
	} else if err != nil {
		return nil, e.checkCorruption(err)
	}
	snapshot := &snapshotReader{engine: e, position: position}
	if format == RecordSnapshot {
		snapshot.encoder = newRecordEncoder(version)
	} else {
		snapshot.encoder = newTableEncoder(version)
	}
	e.snapshotCount.Add(1)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.snapshots[snapshot] = struct{}{}
	return snapshot, nil
}

// GetSnapshotSize returns the approximate size of a [TableSnapshot], which bounds that of the other. It never blocks.
func (e *Engine) GetSnapshotSize() int64 {
	version := e.database.Acquire()
	defer version.Release()
	_, size := version.MeasureFiles()
	return size
}

var errNoMetadata = errors.New("the tables have no metadata")

// readPosition returns that of the metadata in pairs, and closes them.
func (e *Engine) readPosition(pairs *lsm.Iterator) (position statemachine.Position, err error) {
	disk := diskReader{Iterator: pairs}
	metadata, err := disk.readMetadata()
	if metadata != nil {
		position, err = e.owner.DecodePosition(metadata)
	} else if err == nil {
		err = errNoMetadata
	}
	return position, errors.Join(err, disk.close())
}

func (r *snapshotReader) Position() statemachine.Position { return r.position }

func (r *snapshotReader) Read(output []byte) (int, error) {
	if err := r.engine.BeginUse(); err != nil {
		return 0, err
	}
	defer r.engine.EndUse()
	count, err := r.encoder.Read(output)
	return count, r.engine.checkCorruption(classifyError(err))
}

func (r *snapshotReader) Close() error {
	e := r.engine
	e.useMutex.RLock()
	defer e.useMutex.RUnlock()
	e.mutex.Lock()
	delete(e.snapshots, r)
	e.mutex.Unlock()
	return r.release()
}

func (r *snapshotReader) release() error {
	encoder := r.encoder
	if encoder == nil {
		return nil
	}
	r.encoder = nil
	r.engine.snapshotCount.Add(-1)
	return encoder.Close()
}

// snapshotDecoder stages the tables of one format in the database's directory, from which a start removes them.
type snapshotDecoder interface {
	// Write takes the bytes after the format.
	io.Writer
	// finish verifies and syncs the tables, and returns an iterator over them.
	finish() (*lsm.Iterator, error)
	// install makes them the database's contents, in one change of its manifest.
	install() error
	// removeTables removes them, unless install has been called.
	removeTables()
}

// snapshotWriter stages a snapshot of either format.
type snapshotWriter struct {
	engine     *Engine
	position   statemachine.Position
	decoder    snapshotDecoder // Nil before the first byte.
	isFinished bool
}

// BeginRestore returns the receiver of a snapshot at position, whose installation replaces all records.
func (e *Engine) BeginRestore(position statemachine.Position) (statemachine.SnapshotWriter, error) {
	return &snapshotWriter{engine: e, position: position}, nil
}

func (w *snapshotWriter) Write(data []byte) (int, error) {
	rest := data
	if len(data) == 0 {
		return 0, nil
	} else if w.decoder == nil {
		switch SnapshotFormat(data[0]) {
		case RecordSnapshot:
			w.decoder = newRecordDecoder(w.engine)
		case TableSnapshot:
			w.decoder = &tableDecoder{engine: w.engine}
		default:
			return 0, fmt.Errorf("snapshot has format version %d, this build reads up to %d", data[0], TableSnapshot)
		}
		rest = data[1:]
	}
	if _, err := w.decoder.Write(rest); err != nil {
		if durable.IsOutOfSpace(err) {
			w.engine.removeQuarantine()
		}
		return 0, err
	}
	return len(data), nil
}

var errIncompleteSnapshot = fmt.Errorf("snapshot is incomplete: %w", wire.ErrMalformed)

func (w *snapshotWriter) Finish() error {
	if w.decoder == nil {
		return errIncompleteSnapshot
	}
	pairs, err := w.decoder.finish()
	if err != nil {
		return err
	}
	position, err := w.engine.readPosition(pairs)
	if err != nil {
		return fmt.Errorf("snapshot metadata: %w", err)
	}
	if position.ID() != w.position.ID() {
		return fmt.Errorf("snapshot is at index %d of term %d, expected index %d of term %d",
			position.Index, position.Term, w.position.Index, w.position.Term)
	}
	w.isFinished = true
	return nil
}

func (w *snapshotWriter) Install() error {
	if !w.isFinished {
		return errors.New("snapshot was not finished before its installation")
	}
	if err := w.engine.installTables(w.decoder); err != nil {
		return err
	}
	w.engine.requestFileRemoval()
	w.engine.removeQuarantine()
	w.engine.compactor.request()
	w.engine.owner.NotifyInstallation()
	return nil
}

func (w *snapshotWriter) Abort() {
	if w.decoder != nil {
		w.decoder.removeTables()
	}
}

func (e *Engine) installTables(decoder snapshotDecoder) error {
	if err := e.BeginUse(); err != nil {
		return err
	}
	defer e.EndUse()
	e.diskMutex.Lock()
	defer e.diskMutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	err := decoder.install()
	if err == nil {
		err = e.loadCheckpoint()
	}
	if err != nil {
		return e.fail(fmt.Errorf("install snapshot: %w", classifyError(err)))
	}
	return nil
}
