package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// A snapshot is a version byte, then each storage key and its value with length prefixes, in key
// order. The last pair has an empty key, and the checksum of all earlier pairs as its value.
const (
	snapshotVersion = 1
	// maxSnapshotPairSize only stops a damaged stream. The metadata record, which is the largest, has the group's
	// routes, sessions and transactions, and an acquired span may take each beyond its own limit.
	maxSnapshotPairSize = 1 << 30
	// snapshotReleaseBytes is how much of a snapshot is read between two releases of the tables that it has passed.
	snapshotReleaseBytes = 4 << 20
)

// snapshotReader streams one checkpoint. It keeps the tables of that version on the disk until it has passed them.
type snapshotReader struct {
	engine   *Engine
	position statemachine.Position
	disk     diskReader // Closed after release.
	// iteratedBytes is what disk has returned since it last released tables.
	iteratedBytes int
	checksum      *xxhash.Digest
	buffer        bytes.Buffer
	isAtEnd       bool
}

// OpenSnapshot returns a stream of the last checkpoint, or [statemachine.ErrBusy] if the caller must try again.
func (e *Engine) OpenSnapshot() (statemachine.SnapshotReader, error) {
	if err := e.BeginUse(); err != nil {
		return nil, err
	}
	defer e.EndUse()
	snapshot := &snapshotReader{engine: e, disk: e.database.newReader(layout.AllKeys), checksum: xxhash.New()}
	e.snapshotCount.Add(1)
	if err := snapshot.readPosition(); err != nil {
		return nil, e.checkCorruption(errors.Join(err, snapshot.release()))
	}
	snapshot.buffer.WriteByte(snapshotVersion)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.snapshots[snapshot] = struct{}{}
	return snapshot, nil
}

// readPosition sets position, and leaves disk at the first key.
func (r *snapshotReader) readPosition() error {
	metadata, err := r.disk.readMetadata()
	if err != nil {
		return err
	}
	if metadata == nil {
		r.engine.RequestCheckpoint()
		return statemachine.ErrBusy
	}
	r.position, err = r.engine.owner.DecodePosition(metadata)
	r.disk.First()
	return err
}

func (r *snapshotReader) Position() statemachine.Position { return r.position }

func (r *snapshotReader) Read(output []byte) (int, error) {
	if err := r.engine.BeginUse(); err != nil {
		return 0, err
	}
	defer r.engine.EndUse()
	if r.iteratedBytes >= snapshotReleaseBytes && r.disk.Valid() {
		r.disk.ReleasePassedTables()
		r.iteratedBytes = 0
	}
	for !r.isAtEnd && r.buffer.Len() < len(output) {
		if err := r.bufferPair(); err != nil {
			return 0, r.engine.checkCorruption(classifyError(err))
		}
	}
	if r.buffer.Len() == 0 && r.isAtEnd {
		return 0, io.EOF
	}
	return r.buffer.Read(output)
}

func (r *snapshotReader) bufferPair() (err error) {
	var key, value []byte
	if r.disk.Valid() {
		key = r.disk.Key()
		value = r.disk.Value()
	} else {
		err = r.disk.Error()
		value = r.checksum.Sum(nil)
		r.isAtEnd = err == nil
	}
	if err != nil {
		return err
	}
	r.buffer.Grow(len(key) + len(value) + 2*binary.MaxVarintLen64) // The pair is then built in place.
	pair := wire.AppendBytes(wire.AppendBytes(r.buffer.AvailableBuffer(), key), value)
	_, _ = r.checksum.Write(pair) // Never fails.
	r.buffer.Write(pair)
	r.iteratedBytes += len(pair)
	r.disk.Next()
	return nil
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
	if r.disk.Iterator == nil {
		return nil
	}
	r.engine.snapshotCount.Add(-1)
	return r.disk.close()
}

// snapshotWriter stages a snapshot as sstables.
type snapshotWriter struct {
	engine   *Engine
	position statemachine.Position
	tables   *tableWriter
	checksum *xxhash.Digest
	// pending is the bytes that do not yet form a pair.
	pending []byte

	hasVersion, hasState, hasChecksum, isFinished bool
}

// BeginRestore returns the receiver of a snapshot at position, whose installation replaces all records.
func (e *Engine) BeginRestore(position statemachine.Position) (statemachine.SnapshotWriter, error) {
	return &snapshotWriter{
		engine: e, position: position, tables: e.newTableWriter(maxTableSize), checksum: xxhash.New(),
	}, nil
}

func (w *snapshotWriter) Write(data []byte) (size int, err error) {
	w.pending = append(w.pending, data...)
	rest := w.pending
	if !w.hasVersion && len(rest) > 0 {
		if rest[0] != snapshotVersion {
			return 0, fmt.Errorf("snapshot has format version %d, this build reads version %d", rest[0], snapshotVersion)
		}
		rest = rest[1:]
		w.hasVersion = true
	}
	for len(rest) > 0 {
		reader := wire.NewReader(rest)
		key := reader.Bytes()
		value := reader.Bytes()
		if reader.Err() != nil {
			break
		}
		if err := w.writePair(key, value); err != nil {
			return 0, err
		}
		_, _ = w.checksum.Write(rest[:reader.Offset()]) // Never fails.
		rest = reader.Rest()
	}
	if len(rest) > maxSnapshotPairSize {
		return 0, fmt.Errorf("snapshot has a record of over %d bytes: %w", maxSnapshotPairSize, wire.ErrMalformed)
	}
	w.pending = w.pending[:copy(w.pending, rest)]
	return len(data), nil
}

func (w *snapshotWriter) writePair(key, value []byte) error {
	switch {
	case w.hasChecksum:
		return fmt.Errorf("snapshot continues after its checksum: %w", wire.ErrMalformed)
	case len(key) == 0:
		if len(value) != 8 || binary.BigEndian.Uint64(value) != w.checksum.Sum64() {
			return fmt.Errorf("snapshot has checksum %x, expected %016x: %w", value, w.checksum.Sum64(), wire.ErrMalformed)
		}
		w.hasChecksum = true
		return nil
	case bytes.Compare(key, w.tables.lastKey) <= 0 || !layout.AllKeys.Contains(key):
		return fmt.Errorf("a snapshot key of %d bytes is out of order: %w", len(key), wire.ErrMalformed)
	case bytes.Equal(key, layout.MetadataKey):
		if err := w.checkState(value); err != nil {
			return err
		}
	}
	w.tables.set(key, value)
	return w.tables.err
}

func (w *snapshotWriter) checkState(encoded []byte) error {
	position, err := w.engine.owner.DecodePosition(encoded)
	if err != nil {
		return fmt.Errorf("snapshot metadata: %w", err)
	}
	if position.Index != w.position.Index || position.Term != w.position.Term {
		return fmt.Errorf("snapshot is at index %d of term %d, expected index %d of term %d",
			position.Index, position.Term, w.position.Index, w.position.Term)
	}
	w.hasState = true
	return nil
}

func (w *snapshotWriter) Finish() error {
	if !w.hasState || !w.hasChecksum || len(w.pending) > 0 {
		return fmt.Errorf("snapshot is incomplete: %w", wire.ErrMalformed)
	}
	err := w.tables.finish()
	w.isFinished = err == nil
	return err
}

func (w *snapshotWriter) Install() error {
	if !w.isFinished {
		return errors.New("snapshot was not finished before its installation")
	}
	if err := w.engine.installTables(w.tables); err != nil {
		return err
	}
	w.engine.requestFileRemoval()
	w.engine.removeQuarantine()
	w.engine.compactor.request()
	w.engine.owner.NotifyInstallation()
	return nil
}

func (w *snapshotWriter) Abort() { w.tables.removeTables() }

// installTables replaces the database's contents in one change of its manifest.
func (e *Engine) installTables(writer *tableWriter) error {
	if err := e.BeginUse(); err != nil {
		return err
	}
	defer e.EndUse()
	e.diskMutex.Lock()
	defer e.diskMutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	err := e.database.ingest(writer.takeTables(), []keyspace.Span{layout.AllKeys}, nil)
	if err == nil {
		err = e.loadCheckpoint()
	}
	if err != nil {
		return e.fail(fmt.Errorf("install snapshot: %w", classifyError(err)))
	}
	return nil
}
