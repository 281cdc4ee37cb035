package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// A [TableSnapshot] continues with the layout of an [lsm.Export] and its length prefix, the files, and the CRC-32C of
// all that. The sender verifies each block, so it stops at its own damage.

const (
	// maxLayoutSize only stops a damaged stream. A table takes its two bounds.
	maxLayoutSize = 1 << 30
	// A snapshot of up to maxWarmBudgetCount memory budgets may fit in the page cache, and is written through it.
	maxWarmBudgetCount = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type tableEncoder struct {
	*lsm.Export
	// pending is the start or the end of the snapshot.
	pending  bytes.Buffer
	checksum uint32
	isAtEnd  bool
}

func newTableEncoder(version *lsm.Version) *tableEncoder {
	r := &tableEncoder{Export: version.NewExport()}
	r.pending.Write(wire.AppendBytes([]byte{byte(TableSnapshot)}, r.Layout))
	r.checksum = crc32.Checksum(r.pending.Bytes()[1:], castagnoli)
	return r
}

func (r *tableEncoder) Read(output []byte) (int, error) {
	if r.pending.Len() > 0 || r.isAtEnd {
		return r.pending.Read(output)
	}
	count, err := r.Export.Read(output)
	r.checksum = crc32.Update(r.checksum, castagnoli, output[:count])
	if err != io.EOF { //nolint:errorlint // A wrapped one is damage.
		return count, err
	}
	r.isAtEnd = true
	r.pending.Write(binary.LittleEndian.AppendUint32(nil, r.checksum))
	return r.pending.Read(output)
}

type tableDecoder struct {
	engine *Engine
	// pending is a part of the layout, or of the checksum.
	pending  []byte
	checksum uint32
	// tables is nil until the layout is complete, and after the installation.
	tables *lsm.Import
	isCold bool
	// createdCount files have begun. remainingSize bytes of the last are yet to come, for output unless that is nil.
	createdCount  int
	remainingSize int64
	output        *tableFile
	// spans has those of the tables of each file. The files of isOmitted are not stored, and deletedBlobs is the keys
	// that the snapshot loses with them.
	spans        [][]keyspace.Span
	isOmitted    []bool
	deletedBlobs keyspace.Intervals
	// unsynced is as in [tableWriter].
	unsynced *tableFile
}

func (w *tableDecoder) Write(data []byte) (size int, err error) {
	rest := data
	if w.tables == nil {
		rest, err = w.writeLayout(data)
	}
	for len(rest) > 0 && err == nil && !w.hasAllFiles() {
		rest, err = w.writeFile(rest)
	}
	if err != nil {
		return 0, err
	}
	if len(rest) > 0 && len(w.pending)+len(rest) > crc32.Size {
		return 0, fmt.Errorf("snapshot continues after its checksum: %w", wire.ErrMalformed)
	}
	w.pending = append(w.pending, rest...)
	return len(data), nil
}

func (w *tableDecoder) hasAllFiles() bool {
	return w.tables != nil && w.createdCount == len(w.spans) && w.remainingSize == 0
}

// writeLayout returns the part of data that follows the layout.
func (w *tableDecoder) writeLayout(data []byte) (rest []byte, err error) {
	w.pending = append(w.pending, data...)
	reader := wire.NewReader(w.pending)
	encoded := reader.Bytes()
	if reader.Err() != nil && len(w.pending) <= maxLayoutSize {
		return nil, nil
	} else if reader.Err() != nil {
		return nil, fmt.Errorf("snapshot has a layout of over %d bytes: %w", maxLayoutSize, wire.ErrMalformed)
	}
	w.checksum = crc32.Checksum(w.pending[:reader.Offset()], castagnoli)
	w.pending = nil
	w.tables, err = w.engine.database.NewImport(encoded, layout.AllKeys)
	if err != nil {
		return nil, err
	}
	w.spans = w.tables.ListSpans()
	w.isOmitted = make([]bool, len(w.spans))
	w.isCold = w.tables.MeasureFiles() > maxWarmBudgetCount*w.engine.config.MemoryBudget
	return reader.Rest(), w.reserveSpace()
}

// beginFile follows the first byte of the next file.
func (w *tableDecoder) beginFile(marker byte) error {
	index := w.createdCount
	w.createdCount++
	if marker == lsm.FileOmitted && hasOnlyBlobs(w.spans[index]) {
		w.omitFile(index)
		return nil
	} else if marker != lsm.FileIncluded {
		return fmt.Errorf("file %d of the snapshot begins with %d: %w", index, marker, wire.ErrMalformed)
	}
	w.remainingSize = w.tables.Files[index].Size
	if w.isOmitted[index] {
		return nil
	}
	file, err := w.engine.config.FS.Create(w.tables.Files[index].Path(), vfs.WriteCategoryUnspecified)
	if err == nil {
		w.output = newTableFile(file, w.engine.newPacer(func() float64 { return 1 }), w.isCold)
	}
	return err
}

// writeFile returns the part of data that follows the current file.
func (w *tableDecoder) writeFile(data []byte) (rest []byte, err error) {
	if w.remainingSize == 0 {
		w.checksum = crc32.Update(w.checksum, castagnoli, data[:1])
		if err := w.beginFile(data[0]); err != nil {
			return nil, err
		}
		data = data[1:]
	}
	size := min(int64(len(data)), w.remainingSize)
	w.remainingSize -= size
	w.checksum = crc32.Update(w.checksum, castagnoli, data[:size])
	if w.output == nil {
		return data[size:], nil
	}
	w.engine.incomingBytes.Add(-size)
	_, err = w.output.Write(data[:size])
	if err == nil && w.remainingSize == 0 {
		err = errors.Join(w.output.endData(), w.output.finish(), w.unsynced.syncAndClose())
		w.unsynced = w.output
		w.output = nil
	}
	return data[size:], err
}

func (w *tableDecoder) finish() (*lsm.Iterator, error) {
	if !w.hasAllFiles() || len(w.pending) < crc32.Size {
		return nil, errIncompleteSnapshot
	}
	if actual := binary.LittleEndian.Uint32(w.pending); actual != w.checksum {
		return nil, fmt.Errorf("snapshot has checksum %08x, expected %08x: %w", actual, w.checksum, wire.ErrMalformed)
	}
	if err := w.closeFiles(); err != nil {
		return nil, err
	}
	w.engine.database.CutImport(w.tables, w.deletedBlobs)
	return w.tables.NewIterator(layout.AllKeys), nil
}

func (w *tableDecoder) closeFiles() error {
	w.engine.incomingBytes.Store(0)
	err := w.unsynced.syncAndClose()
	if w.output != nil {
		err = errors.Join(err, w.output.endData(), w.output.syncAndClose())
	}
	w.output = nil
	w.unsynced = nil
	return err
}

func (w *tableDecoder) install() error {
	d := w.engine.database
	tables := w.tables
	w.tables = nil
	if err := d.Install(tables); err != nil {
		return err
	}
	d.ingestedBytes.Add(uint64(tables.MeasureFiles()))
	d.refreshIndex(nil)
	return nil
}

func (w *tableDecoder) removeTables() {
	_ = w.closeFiles() // The files are discarded.
	if w.tables != nil {
		for _, file := range w.tables.Files[:min(w.createdCount, len(w.tables.Files))] {
			_ = w.engine.config.FS.Remove(file.Path()) // The next start removes what remains.
		}
	}
}
