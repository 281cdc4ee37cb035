package lookup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// tableOverhead is charged for each loaded table, so that the budget also bounds the open files.
const tableOverhead = 32 << 10

var (
	errUnsupported  = errors.New("table has a feature that only Pebble reads")
	errChecksum     = errors.New("block fails its checksum")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// table is one sstable. It is loaded by the first lookup within its bounds.
type table struct {
	index *Index
	name  string
	// smallest and largest are inclusive.
	smallest, largest []byte
	loadOnce          sync.Once

	// metadata is nil unless the table is loaded.
	metadata atomic.Pointer[metadata]

	// mutex is shared by reads of the file, and held exclusively to load and to close.
	mutex    sync.RWMutex
	isUsable bool
	file     vfs.File // Nil unless the table is loaded.
	// release returns the table's memory to the budget.
	release func()
}

// metadata is the part of a table that stays in memory. It is immutable.
type metadata struct {
	filter filter
	// deletedSpans is the range deletions. Pebble decides which versions they hide.
	deletedSpans keyspace.Intervals
	blocks       *blockIndex
}

func newTable(index *Index, info *pebble.SSTableInfo) *table {
	return &table{
		index: index, name: info.BackingSSTNum.String() + ".sst", isUsable: !info.Virtual && info.Size <= math.MaxUint32,
		smallest: bytes.Clone(info.Smallest.UserKey), largest: bytes.Clone(info.Largest.UserKey),
	}
}

// getMetadata loads the table. It returns nil if only Pebble can read it.
func (t *table) getMetadata() *metadata {
	t.loadOnce.Do(t.load)
	return t.metadata.Load()
}

// read is [readExtent] for a table that may have been closed. It reports whether it succeeded.
func (t *table) read(extent block.Handle, buffer *[]byte) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.file != nil && readExtent(t.file, extent, buffer) == nil
}

// initPairs verifies the data block of handle, with which data begins, and makes pairs its iterator.
func initPairs(pairs *rowblk.Iter, data []byte, handle block.Handle) error {
	data, err := verifyBlock(data, handle)
	if err != nil {
		return err
	}
	comparer := pebble.DefaultComparer
	err = pairs.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, data, block.NoTransforms)
	pairs.SetHasValuePrefix(true)
	return err
}

// classifyKind returns the result for a key whose newest version is of kind.
func classifyKind(kind pebble.InternalKeyKind) Result {
	switch kind {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		return Found
	case pebble.InternalKeyKindDelete:
		return Absent
	default:
		return Unknown
	}
}

// readExtent overwrites buffer with the bytes of extent and the block trailer that follows them.
func readExtent(file vfs.File, extent block.Handle, buffer *[]byte) error {
	size := int(extent.Length) + block.TrailerLen
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	if count, err := file.ReadAt(*buffer, int64(extent.Offset)); count < size {
		return fmt.Errorf("read %d of %d bytes at offset %d: %w", count, size, extent.Offset, err)
	}
	return nil
}

// verifyBlock returns the contents of the block of handle, with which data begins.
func verifyBlock(data []byte, handle block.Handle) ([]byte, error) {
	if block.CompressionIndicator(data[handle.Length]) != block.NoCompressionIndicator {
		return nil, errUnsupported
	}
	if !HasValidChecksum(data[:handle.Length+block.TrailerLen]) {
		return nil, errChecksum
	}
	return data[:handle.Length], nil
}

// HasValidChecksum reports whether data is an intact block with its trailer. Unlike Pebble's function, it is
// as fast for a damaged block.
func HasValidChecksum(data []byte) bool {
	const checksumSize, maskDelta = 4, 0xa282ead8
	size := len(data) - checksumSize
	checksum := crc32.Checksum(data[:size], castagnoliTable)
	return bits.RotateLeft32(checksum, -15)+maskDelta == binary.LittleEndian.Uint32(data[size:])
}

// readBlock returns the verified contents of a block, in the memory of buffer.
func readBlock(file vfs.File, handle block.Handle, buffer *[]byte) ([]byte, error) {
	if err := readExtent(file, handle, buffer); err != nil {
		return nil, err
	}
	return verifyBlock(*buffer, handle)
}

// load leaves the table unloaded after any error. Pebble then reads it, and reports damage.
func (t *table) load() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	x := t.index
	if !t.isUsable || x.usedBytes.Load() >= x.config.Budget {
		return
	}
	file, err := x.config.FS.Open(x.config.FS.PathJoin(x.config.Directory, t.name), vfs.RandomReadsOption)
	if err != nil {
		return
	}
	loaded, err := t.readMetadata(file)
	if err != nil {
		_ = file.Close() // It was only read.
		return
	}
	t.metadata.Store(loaded)
	size := cap(loaded.filter.lines) + loaded.blocks.getSize() + tableOverhead
	x.usedBytes.Add(int64(size))
	releaseCache := x.config.BlockCache.Reserve(size)
	t.file, t.release = file, func() {
		releaseCache()
		x.usedBytes.Add(-int64(size))
	}
}

func (t *table) readMetadata(file vfs.File) (*metadata, error) {
	m := &metadata{}
	layout, pairCount, err := m.readLayout(file)
	if err != nil {
		return nil, err
	}
	if layout.Format != sstable.TableFormatPebblev4 || len(layout.Filter) != 1 || layout.Filter[0].Name != filterBlockName {
		return nil, errUnsupported
	}
	var filterBuffer, buffer []byte
	data, err := readBlock(file, layout.Filter[0].Handle, &filterBuffer)
	if err == nil {
		m.filter, err = decodeFilter(data)
	}
	if err != nil {
		return nil, err
	}
	m.blocks = newBlockIndex(t.smallest, t.largest, len(layout.Data), pairCount)
	var iterator rowblk.IndexIter
	for _, indexHandle := range layout.Index {
		data, err := readBlock(file, indexHandle, &buffer)
		if err == nil {
			err = iterator.Init(pebble.DefaultComparer, data, block.NoTransforms)
		}
		if err != nil {
			return nil, err
		}
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			m.blocks.addBlock(iterator.Separator(), layout.Data[len(m.blocks.entries)].Handle)
		}
	}
	return m, nil
}

// borrowedFile is a file that its user cannot close.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

// readLayout also sets deletedSpans.
func (m *metadata) readLayout(file vfs.File) (layout *sstable.Layout, pairCount int, err error) {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return nil, 0, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return nil, 0, err
	}
	layout, err = reader.Layout()
	properties, propertiesErr := reader.ReadPropertiesBlock(context.Background(), nil)
	return layout, int(properties.NumEntries - properties.NumRangeDeletions), errors.Join(err, propertiesErr, m.readDeletedSpans(reader), reader.Close())
}

func (m *metadata) readDeletedSpans(reader *sstable.Reader) error {
	iterator, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if iterator == nil {
		return err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		m.deletedSpans = m.deletedSpans.Add(keyspace.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	}
	return err
}

func (t *table) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.file != nil {
		_ = t.file.Close() // It was only read.
		t.release()
	}
	t.isUsable, t.file = false, nil
	t.metadata.Store(nil)
}
