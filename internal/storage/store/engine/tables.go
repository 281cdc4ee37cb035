package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	maxTableSize = 8 << 20
	// A block can hold minKeysPerBlock keys. The index has an entry for each block, which is as long as the common
	// prefix of the adjacent keys, so the index of smaller blocks could exceed the data.
	minKeysPerBlock = 16
	// A table ends after maxOversizedKeyBytes of keys that are over twice too long for its blocks.
	maxOversizedKeyBytes = 256 << 10
)

// tableWriter writes ascending storage keys into staged sstables that do not overlap. After an
// error it ignores further keys, and finish returns the error.
type tableWriter struct {
	engine *Engine
	// span bounds the deletions that remain to be written.
	span keyspace.Span
	// deletedSpans is ordered and disjoint. It deletes older keys, not the ones written here.
	deletedSpans []keyspace.Span
	maxSize      int
	// previousCuts is the remaining keys at which the previous checkpoint's tables ended, and cuts is
	// this writer's. Tables with equal bounds form columns in level 0, which compact separately.
	previousCuts, cuts [][]byte
	pacer              *pacer
	filterPolicy       lookup.FilterPolicy
	paths              []string
	err                error

	writer   *sstable.Writer // Nil between tables.
	expiries lookup.ExpiryCollector
	size     int
	lastKey  []byte
	// blockSize is that of the open table, and oversizedKeyBytes is its keys that are too long for it.
	blockSize, oversizedKeyBytes int
}

// newTableWriter returns a writer that does not pause until its pacer is replaced.
func (e *Engine) newTableWriter(deletedSpans []keyspace.Span, maxSize int) *tableWriter {
	return &tableWriter{
		engine: e, deletedSpans: deletedSpans, maxSize: maxSize,
		pacer: e.newPacer(func() float64 { return 1 }),
	}
}

func (w *tableWriter) set(key, value []byte) {
	if w.prepareKey(key, len(value)) {
		w.expiries.AddExpiry(getStoredExpiry(key, value))
		w.err = w.writer.Set(key, value)
	}
}

func (w *tableWriter) delete(key []byte) {
	if w.prepareKey(key, 0) {
		w.expiries.AddExpiry(0)
		w.err = w.writer.Delete(key)
	}
}

// prepareKey opens the table that key belongs in. Namespaces get separate tables, so that the
// metadata does not make a table overlap all the data after its first key.
func (w *tableWriter) prepareKey(key []byte, valueSize int) bool {
	if w.engine.isClosed.Load() {
		w.err = ErrClosed
	}
	if w.err == nil && w.writer != nil && w.shouldEndTable(key) {
		w.err = w.closeTable(bytes.Clone(key))
	}
	if w.err == nil && w.writer == nil {
		w.err = w.openTable(key)
	}
	if w.isOversized(key) {
		w.oversizedKeyBytes += len(key)
	}
	w.size += len(key) + valueSize
	w.lastKey = append(w.lastKey[:0], key...)
	return w.err == nil
}

// shouldEndTable reports whether the open table ends before key, and notes the cut.
func (w *tableWriter) shouldEndTable(key []byte) bool {
	var previousCut []byte
	for len(w.previousCuts) > 0 && bytes.Compare(w.previousCuts[0], key) <= 0 {
		previousCut = w.previousCuts[0]
		w.previousCuts = w.previousCuts[1:]
	}
	switch {
	case previousCut != nil && w.size >= w.maxSize/4:
		w.cuts = append(w.cuts, previousCut)
	case w.size >= 2*w.maxSize, w.size >= w.maxSize && len(w.previousCuts) == 0:
		w.cuts = append(w.cuts, bytes.Clone(key))
	default:
		return key[0] != w.lastKey[0] || w.isOversized(key) && w.oversizedKeyBytes >= maxOversizedKeyBytes
	}
	return true
}

func (w *tableWriter) isOversized(key []byte) bool { return minKeysPerBlock*len(key) > 2*w.blockSize }

func (w *tableWriter) openTable(firstKey []byte) error {
	d := w.engine.database
	path := d.fs.PathJoin(d.stagingDirectory, fmt.Sprintf("%d.sst", w.engine.stagedTableCount.Add(1)))
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.paths = append(w.paths, path)
	w.size = 0
	options := d.tableOptions
	options.FilterPolicy = w.filterPolicy
	w.expiries = lookup.ExpiryCollector{}
	options.BlockPropertyCollectors = []func() sstable.BlockPropertyCollector{
		func() sstable.BlockPropertyCollector { return &w.expiries },
	}
	options.BlockSize = cmp.Or(layout.FindNamespace(firstKey).BlockSize, options.BlockSize)
	options.BlockSize = max(options.BlockSize, minKeysPerBlock*len(firstKey))
	options.IndexBlockSize = max(options.IndexBlockSize, minKeysPerBlock*len(firstKey))
	w.blockSize = options.BlockSize
	w.oversizedKeyBytes = 0
	w.writer = sstable.NewWriter(tableWritable{newTableFile(file, w.pacer)}, options)
	return nil
}

// closeTable adds the deletions before end, which is unbounded if nil, and syncs the open table.
func (w *tableWriter) closeTable(end []byte) (err error) {
	for _, span := range w.deletedSpans {
		span = span.Intersect(keyspace.Span{Start: w.span.Start, End: end})
		if !span.IsEmpty() {
			err = errors.Join(err, w.writer.DeleteRange(span.Start, span.End))
		}
	}
	err = errors.Join(err, w.writer.Close())
	w.writer = nil
	w.span.Start = end
	return err
}

// finish returns the paths of the synced tables.
func (w *tableWriter) finish() ([]string, error) {
	if w.err == nil && w.writer == nil && len(w.deletedSpans) > 0 {
		w.err = w.openTable(w.deletedSpans[0].Start)
	}
	if w.err == nil && w.writer != nil {
		w.err = w.closeTable(w.span.End)
	}
	if len(w.previousCuts) > 0 && w.size >= w.maxSize/4 {
		w.cuts = append(w.cuts, w.previousCuts[0])
	}
	return w.paths, w.err
}

// removeTables removes the staged files, which an ingestion has linked or no longer needs.
func (w *tableWriter) removeTables() {
	if w.writer != nil {
		_ = w.writer.Close() // The file is discarded.
		w.writer = nil
	}
	for _, path := range w.paths {
		_ = w.engine.database.fs.Remove(path) // The next start removes what remains.
	}
	w.paths = nil
}
