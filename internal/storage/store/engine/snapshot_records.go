package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// A [RecordSnapshot] continues with each storage key and its value with length prefixes, in key
// order. The last pair has an empty key, and the checksum of all earlier pairs as its value.
const (
	// maxSnapshotPairSize only stops a damaged stream. The metadata record, which is the largest, has the group's
	// routes, sessions and transactions, and an acquired span may take each beyond its own limit.
	maxSnapshotPairSize = 1 << 30
	// snapshotReleaseBytes is how much of a snapshot is read between two releases of the tables that it has passed.
	snapshotReleaseBytes = 4 << 20
)

type recordEncoder struct {
	disk diskReader
	// iteratedBytes is what disk has returned since it last released tables.
	iteratedBytes int
	checksum      *xxhash.Digest
	buffer        bytes.Buffer
	isAtEnd       bool
}

func newRecordEncoder(version *lsm.Version) *recordEncoder {
	r := &recordEncoder{disk: diskReader{Iterator: version.NewIterator(layout.AllKeys)}, checksum: xxhash.New()}
	r.buffer.WriteByte(byte(RecordSnapshot))
	r.disk.First()
	return r
}

func (r *recordEncoder) Read(output []byte) (int, error) {
	if r.iteratedBytes >= snapshotReleaseBytes && r.disk.Valid() {
		r.disk.ReleasePassedTables()
		r.iteratedBytes = 0
	}
	for !r.isAtEnd && r.buffer.Len() < len(output) {
		if err := r.bufferPair(); err != nil {
			return 0, err
		}
	}
	if r.buffer.Len() == 0 && r.isAtEnd {
		return 0, io.EOF
	}
	return r.buffer.Read(output)
}

func (r *recordEncoder) bufferPair() (err error) {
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

func (r *recordEncoder) Close() error { return r.disk.close() }

type recordDecoder struct {
	*tableWriter
	checksum *xxhash.Digest
	// pending is the bytes that do not yet form a pair.
	pending     []byte
	hasChecksum bool
}

func newRecordDecoder(e *Engine) *recordDecoder {
	return &recordDecoder{tableWriter: e.newTableWriter(maxTableSize), checksum: xxhash.New()}
}

func (w *recordDecoder) Write(data []byte) (size int, err error) {
	w.pending = append(w.pending, data...)
	rest := w.pending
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

func (w *recordDecoder) writePair(key, value []byte) error {
	switch {
	case w.hasChecksum:
		return fmt.Errorf("snapshot continues after its checksum: %w", wire.ErrMalformed)
	case len(key) == 0:
		if len(value) != 8 || binary.BigEndian.Uint64(value) != w.checksum.Sum64() {
			return fmt.Errorf("snapshot has checksum %x, expected %016x: %w", value, w.checksum.Sum64(), wire.ErrMalformed)
		}
		w.hasChecksum = true
		return nil
	case bytes.Compare(key, w.lastKey) <= 0 || !layout.AllKeys.Contains(key):
		return fmt.Errorf("a snapshot key of %d bytes is out of order: %w", len(key), wire.ErrMalformed)
	}
	w.set(key, value)
	return w.err
}

func (w *recordDecoder) finish() (*lsm.Iterator, error) {
	if !w.hasChecksum || len(w.pending) > 0 {
		return nil, errIncompleteSnapshot
	}
	if err := w.tableWriter.finish(); err != nil {
		return nil, err
	}
	return lsm.NewTableIterator(w.tables, layout.AllKeys), nil
}

func (w *recordDecoder) install() error {
	return w.engine.database.ingest(w.takeTables(), []keyspace.Span{layout.AllKeys}, nil)
}
