package engine

import (
	"bytes"
	"cmp"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	// A table takes the inverse of tableSizeDivisor of the store, within these bounds. That limits the open files, and
	// the work of each change of the database.
	minTableSize     = 8 << 20
	maxTableSize     = 64 << 20
	tableSizeDivisor = 1 << 9
	// defaultBlockSize is what a cold lookup reads.
	defaultBlockSize = 4 << 10
	// A block can hold minKeysPerBlock keys. The index has an entry for each block, which is as long as the common
	// prefix of the adjacent keys, so the index of smaller blocks could exceed the data.
	minKeysPerBlock = 16
	// A table ends after maxOversizedKeyBytes of keys that are over twice too long for its blocks.
	maxOversizedKeyBytes = 256 << 10
	// minSeparatePairCount keeps expiring and permanent records that alternate from ending many tables.
	minSeparatePairCount = 4
	// A writer ends a limited number of tables at changes of the lifetime, because any layout may have any number of
	// those. The limit of a merge isolates one prefix, and leaves fewer than freeFileCount tables, so that no further
	// merge is due.
	maxMergeLifetimeCuts      = 2
	maxCheckpointLifetimeCuts = 8
)

// getTableSize returns the size of the tables that a merge writes.
func (e *Engine) getTableSize() int {
	return int(min(max(e.database.lookupIndex.GetTableSizes().Total/tableSizeDivisor, minTableSize), maxTableSize))
}

// tableWriter writes ascending storage keys into tables that do not overlap. After an
// error it ignores further keys, and finish returns the error.
type tableWriter struct {
	engine  *Engine
	maxSize int
	// maxCount is 0, or limits the tables of a writer of one namespace.
	maxCount     int
	pacer        *pacer
	createFile   func(path string) (vfs.File, error)
	filterPolicy lookup.FilterPolicy
	// remainingLifetimeCuts is the tables that may still end at a change of the lifetime.
	remainingLifetimeCuts int
	// isCold keeps the next tables out of the page cache.
	isCold bool
	// tables is the finished ones.
	tables []*lsm.Table
	// unsynced is the file of the last of those, or nil. Its sync takes no time once the next table has been written.
	unsynced *tableFile
	err      error

	// The remaining fields describe the open table. encoder is nil between tables.
	encoder                  *tableMemory
	file                     *lsm.File
	output                   *tableFile
	size                     int
	firstKey, lastKey        []byte
	pairCount, expiringCount int
	// oversizedKeyBytes is the keys that are too long for blockSize.
	blockSize, oversizedKeyBytes int
}

// tableMemory is the memory that one table needs while it is written.
type tableMemory struct {
	lsm.FileWriter
	filter lookup.FilterWriter
}

var tableMemories = sync.Pool{New: func() any { return &tableMemory{} }}

// newTableWriter returns a writer that does not pause until its pacer is replaced.
func (e *Engine) newTableWriter(maxSize int) *tableWriter {
	return &tableWriter{
		engine: e, maxSize: maxSize, remainingLifetimeCuts: maxMergeLifetimeCuts,
		pacer:      e.newPacer(func() float64 { return 1 }),
		createFile: func(path string) (vfs.File, error) { return e.config.FS.Create(path, vfs.WriteCategoryUnspecified) },
	}
}

func (w *tableWriter) set(key, value []byte) {
	w.setExpiring(key, value, getStoredExpiry(key, value))
}

// setExpiring is set for a caller that knows the expiry in value.
func (w *tableWriter) setExpiring(key, value []byte, expiresAt int64) {
	if w.prepareKey(key, len(value), expiresAt) {
		w.encoder.Set(key, value, expiresAt)
		w.err = w.encoder.Err()
	}
}

func (w *tableWriter) delete(key []byte) {
	if w.prepareKey(key, 0, 0) {
		w.encoder.Delete(key)
		w.err = w.encoder.Err()
	}
}

// prepareKey opens the table that key belongs in. Namespaces get separate tables, so that the
// metadata does not make a table overlap all the data after its first key.
func (w *tableWriter) prepareKey(key []byte, valueSize int, expiresAt int64) bool {
	if w.engine.isClosed.Load() {
		w.err = ErrClosed
	}
	if w.err == nil && w.encoder != nil && w.shouldEndTable(key, expiresAt != 0) {
		w.err = w.closeTable()
	}
	if w.err == nil && w.encoder == nil {
		w.err = w.openTable(key)
	}
	if w.err != nil {
		return false
	}
	w.encoder.filter.AddKey(key)
	if w.isOversized(key) {
		w.oversizedKeyBytes += len(key)
	}
	w.size += len(key) + valueSize
	w.pairCount++
	if expiresAt != 0 {
		w.expiringCount++
	}
	w.lastKey = append(w.lastKey[:0], key...)
	return true
}

func (w *tableWriter) shouldEndTable(key []byte, isExpiring bool) bool {
	if len(w.tables)+1 == w.maxCount {
		return false
	}
	hasOversizedKeys := w.isOversized(key) && w.oversizedKeyBytes >= maxOversizedKeyBytes
	if w.size >= w.maxSize || key[0] != w.lastKey[0] || hasOversizedKeys {
		return true
	}
	if w.remainingLifetimeCuts == 0 || !w.startsOtherLifetime(key, isExpiring) {
		return false
	}
	w.remainingLifetimeCuts--
	return true
}

// startsOtherLifetime reports whether key begins expiring records after permanent ones, or the reverse, under another
// prefix. A table with both could not be dropped as a whole, and neither could any newer one that overlaps it.
func (w *tableWriter) startsOtherLifetime(key []byte, isExpiring bool) bool {
	isFirstOfItsKind := isExpiring && w.expiringCount == 0 || !isExpiring && w.expiringCount == w.pairCount
	return isFirstOfItsKind && w.pairCount >= minSeparatePairCount &&
		keyspace.MeasureCommonPrefix(w.lastKey, key) < keyspace.MeasureCommonPrefix(w.firstKey, w.lastKey)
}

func (w *tableWriter) isOversized(key []byte) bool { return minKeysPerBlock*len(key) > 2*w.blockSize }

func (w *tableWriter) openTable(firstKey []byte) error {
	w.file = w.engine.database.NewFile()
	file, err := w.createFile(w.file.Path())
	if err != nil {
		return err
	}
	w.output = newTableFile(file, w.pacer, w.isCold)
	w.size = 0
	w.pairCount = 0
	w.expiringCount = 0
	w.firstKey = bytes.Clone(firstKey)
	minBlockSize := minKeysPerBlock * len(firstKey)
	w.blockSize = max(cmp.Or(layout.FindNamespace(firstKey).BlockSize, defaultBlockSize), minBlockSize)
	w.oversizedKeyBytes = 0
	w.encoder = tableMemories.Get().(*tableMemory)
	w.encoder.Reset(w.output, w.blockSize, max(defaultBlockSize, minBlockSize))
	w.encoder.filter.Policy = w.filterPolicy
	w.encoder.filter.Policy.IsWide = layout.FindNamespace(firstKey).HasWideFilters
	return nil
}

func (w *tableWriter) closeTable() error {
	encoder := w.encoder
	namedBlocks := lookup.EncodeIndex(encoder.EndData(), &encoder.filter)
	dataErr := w.output.endData()
	size, err := encoder.Finish(namedBlocks...)
	err = errors.Join(dataErr, err, w.output.finish(), w.unsynced.syncAndClose())
	encoder.Reset(nil, 0, 0)
	encoder.filter.Policy.Summary = nil
	tableMemories.Put(encoder)
	w.unsynced = w.output
	w.encoder = nil
	span := keyspace.Span{Start: w.firstKey, End: keyspace.NextKey(w.lastKey)}
	w.tables = append(w.tables, lsm.NewTable(w.file, size, span))
	return err
}

// finish syncs the last table.
func (w *tableWriter) finish() error {
	if w.err == nil && w.encoder != nil {
		w.err = w.closeTable()
	}
	w.err = errors.Join(w.err, w.unsynced.syncAndClose())
	w.unsynced = nil
	return w.err
}

// takeTables returns the finished tables for a change of the database, which takes over their files.
func (w *tableWriter) takeTables() []*lsm.Table {
	tables := w.tables
	w.tables = nil
	return tables
}

// removeTables removes the files that have not been taken.
func (w *tableWriter) removeTables() {
	if w.encoder != nil {
		_ = w.closeTable() // The files are discarded.
	}
	_ = w.unsynced.syncAndClose()
	w.unsynced = nil
	for _, table := range w.takeTables() {
		_ = w.engine.config.FS.Remove(table.File.Path()) // The next start removes what remains.
	}
}
