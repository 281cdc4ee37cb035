package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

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
	// snapshotTableSize keeps a 60 GB snapshot to about a thousand files.
	snapshotTableSize = 64 << 20
	// snapshotIteratorBytes is how much one iterator reads of a snapshot.
	snapshotIteratorBytes = 4 << 20
)

// snapshotReader streams one checkpoint. An iterator keeps every file of its version on the disk,
// which compactions may rewrite several times during a long copy. So the reader replaces its iterator
// regularly, and view keeps only the records that have been overwritten since.
type snapshotReader struct {
	engine   *Engine
	position statemachine.Position
	view     *pebble.Snapshot // Nil after release.
	disk     diskReader
	// iteratedBytes is what disk has returned.
	iteratedBytes int
	// excisionCount is the database's when view began. After an excision, only disk still has all its data.
	excisionCount uint64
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
	snapshot := &snapshotReader{engine: e, checksum: xxhash.New()}
	err := snapshot.openView()
	if err == nil {
		err = snapshot.readPosition()
	}
	if err != nil {
		return nil, e.checkCorruption(errors.Join(err, snapshot.release()))
	}
	snapshot.buffer.WriteByte(snapshotVersion)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.snapshots[snapshot] = struct{}{}
	return snapshot, nil
}

// openView opens view and disk, or returns [statemachine.ErrBusy] during an ingestion.
func (r *snapshotReader) openView() error {
	d := r.engine.database
	if !d.ingestionMutex.TryLock() {
		return statemachine.ErrBusy
	}
	defer d.ingestionMutex.Unlock()
	r.view = d.NewSnapshot()
	r.excisionCount = d.excisionCount
	d.snapshotCount.Add(1)
	return r.replaceIterator()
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

func (r *snapshotReader) replaceIterator() error {
	if err := r.disk.close(); err != nil {
		return err
	}
	iterator, err := r.view.NewIter(&pebble.IterOptions{LowerBound: layout.AllKeys.Start, UpperBound: layout.AllKeys.End})
	r.disk = diskReader{Iterator: iterator}
	r.iteratedBytes = 0
	return classifyError(err)
}

// releaseObsoleteTables continues at the same key with a new iterator.
func (r *snapshotReader) releaseObsoleteTables() error {
	d := r.engine.database
	d.ingestionMutex.Lock()
	if d.excisionCount != r.excisionCount {
		d.ingestionMutex.Unlock()
		return nil
	}
	key := bytes.Clone(r.disk.Key())
	err := r.replaceIterator()
	d.ingestionMutex.Unlock()
	if err == nil {
		r.disk.SeekGE(key)
	}
	return err
}

func (r *snapshotReader) Position() statemachine.Position { return r.position }

func (r *snapshotReader) Read(output []byte) (int, error) {
	if err := r.engine.BeginUse(); err != nil {
		return 0, err
	}
	defer r.engine.EndUse()
	if r.iteratedBytes >= snapshotIteratorBytes && r.disk.Valid() {
		if err := r.releaseObsoleteTables(); err != nil {
			return 0, r.engine.checkCorruption(err)
		}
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
		value, err = r.disk.ValueAndErr()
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
	if r.view == nil {
		return nil
	}
	err := errors.Join(r.disk.close(), r.view.Close())
	r.view = nil
	r.engine.database.snapshotCount.Add(-1)
	return err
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
		engine: e, position: position, tables: e.newTableWriter(nil, snapshotTableSize), checksum: xxhash.New(),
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
	_, err := w.tables.finish()
	w.isFinished = err == nil
	return err
}

func (w *snapshotWriter) Install() error {
	if !w.isFinished {
		return errors.New("snapshot was not finished before its installation")
	}
	if err := w.engine.installTables(w.tables.paths); err != nil {
		return err
	}
	w.tables.removeTables()
	w.engine.removeQuarantine()
	w.engine.reclaimer.request()
	w.engine.owner.NotifyInstallation()
	return nil
}

func (w *snapshotWriter) Abort() { w.tables.removeTables() }

// installTables replaces the database's contents in one change of its manifest.
func (e *Engine) installTables(paths []string) error {
	if err := e.BeginUse(); err != nil {
		return err
	}
	defer e.EndUse()
	e.lockDisk()
	defer e.diskMutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	err := e.database.replaceSpan(layout.AllKeys, paths)
	if err == nil {
		err = e.loadCheckpoint()
	}
	if err != nil {
		return e.fail(fmt.Errorf("install snapshot: %w", classifyError(err)))
	}
	return nil
}
