package lookup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

// fileOverhead is charged for each loaded file, for its descriptor, its bounds and its samples.
const fileOverhead = 4 << 10

var (
	errUnsupported = errors.New("table has a feature that the index cannot read")
	errChecksum    = errors.New("block fails its checksum")
)

// file is one sstable. It is loaded by the first lookup in one of its tables.
type file struct {
	index  *Index
	source *lsm.File
	// metadata is nil unless the file is loaded.
	metadata atomic.Pointer[metadata]
	// summary has all keys of the file, unless it is nil. The index's mutex guards it.
	summary *Summary
	// lastUse is the index's tick at the last lookup.
	lastUse atomic.Uint32
	// falsePositiveCount is the recent blocks that were read in vain. It may lose concurrent additions.
	falsePositiveCount atomic.Uint32
	// isUnusable is set once the file is closed, or has failed to load.
	isUnusable atomic.Bool

	// mutex is shared by reads of handle, and held exclusively to load and to unload.
	mutex  sync.RWMutex
	handle vfs.File // Nil unless the file is loaded.
}

// metadata is the part of a file that stays in memory. It is immutable.
type metadata struct {
	filter filter
	// filterFormat is that of the block of filterHandle. It is nil for a table of format version 1.
	filterFormat *filterFormat
	filterHandle block.Handle
	// deletedSpans is the range deletions. An [lsm.Iterator] decides which versions they hide.
	deletedSpans keyspace.Intervals
	blocks       *blockIndex
}

func (m *metadata) getSize() int64 {
	return int64(cap(m.filter.stripes) + m.blocks.getSize() + fileOverhead)
}

// getMetadata loads the file. It returns nil if only an [lsm.Iterator] can read it now.
func (f *file) getMetadata() *metadata {
	if tick := f.index.tick.Load(); f.lastUse.Load() != tick {
		f.lastUse.Store(tick)
	}
	if m := f.metadata.Load(); m != nil || f.isUnusable.Load() {
		return m
	}
	if !f.index.isBelow(f.index.config.Budget, f.index.config.MaxFileCount) {
		f.index.unloadedCount.Add(1)
		return nil
	}
	return f.load()
}

// readOutcome is the result of [file.readInto].
type readOutcome uint8

const (
	readFailed readOutcome = iota
	readFromMemory
	readFromDisk
	readQueued
)

// readInto fills buffer with the bytes at offset. If batch is not nil, it may queue the read there instead.
func (f *file) readInto(buffer []byte, offset int64, batch *blockio.Batch) readOutcome {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	var count int
	var isFromDisk bool
	switch handle, canQueue := f.handle.(*blockio.File); {
	case f.handle == nil:
	case !canQueue:
		count, _ = f.handle.ReadAt(buffer, offset) // The caller's own read reports the error.
	case batch == nil:
		count, isFromDisk, _ = handle.ReadExtent(buffer, offset)
	case batch.Read(handle, buffer, offset):
		return readFromMemory
	default:
		return readQueued
	}
	switch {
	case count < len(buffer):
		return readFailed
	case isFromDisk:
		return readFromDisk
	default:
		return readFromMemory
	}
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
		return Deleted
	default:
		return Unknown
	}
}

// resizeBuffer gives buffer the size of extent with its block trailer, and returns it.
func resizeBuffer(buffer *[]byte, extent block.Handle) []byte {
	size := int(extent.Length) + block.TrailerLen
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	return *buffer
}

// readExtent overwrites buffer with the bytes of extent and the block trailer that follows them.
func readExtent(handle vfs.File, extent block.Handle, buffer *[]byte) error {
	size := len(resizeBuffer(buffer, extent))
	if count, err := handle.ReadAt(*buffer, int64(extent.Offset)); count < size {
		return fmt.Errorf("read %d of %d bytes at offset %d: %w", count, size, extent.Offset, err)
	}
	return nil
}

// prefetchExtent starts the disk read of a later readExtent, so that those of several extents overlap.
func prefetchExtent(handle vfs.File, extent block.Handle) {
	_ = handle.Prefetch(int64(extent.Offset), int64(extent.Length)+block.TrailerLen) // It is only a hint.
}

// verifyBlock returns the contents of the block of handle, with which data begins.
func verifyBlock(data []byte, handle block.Handle) ([]byte, error) {
	if !lsm.HasValidChecksum(data[:handle.Length+block.TrailerLen]) {
		return nil, fmt.Errorf("offset %d: %w", handle.Offset, errChecksum)
	}
	if block.CompressionIndicator(data[handle.Length]) != block.NoCompressionIndicator {
		return nil, errUnsupported
	}
	return data[:handle.Length], nil
}

// readBlock returns the verified contents of a block, in the memory of buffer.
func readBlock(handle vfs.File, extent block.Handle, buffer *[]byte) ([]byte, error) {
	if err := readExtent(handle, extent, buffer); err != nil {
		return nil, err
	}
	return verifyBlock(*buffer, extent)
}

func (f *file) open() (vfs.File, error) {
	return f.index.config.FS.Open(f.source.Path(), vfs.RandomReadsOption)
}

// load leaves the file unloaded after any error. An [lsm.Iterator] then reports the damage.
func (f *file) load() *metadata {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.handle != nil || f.isUnusable.Load() {
		return f.metadata.Load()
	}
	handle, err := f.open()
	if err != nil {
		f.isUnusable.Store(errors.Is(err, fs.ErrNotExist)) // A lack of descriptors passes.
		return nil
	}
	loaded, err := f.readMetadata(handle, true)
	if err != nil {
		f.isUnusable.Store(true)
		_ = handle.Close() // It was only read.
		return nil
	}
	if wrapFile := f.index.config.WrapFile; wrapFile != nil {
		handle = wrapFile(f.source.Path(), handle)
	}
	f.handle = handle
	f.metadata.Store(loaded)
	f.index.usedBytes.Add(loaded.getSize())
	f.index.loadedCount.Add(1)
	return loaded
}

func (f *file) unload() {
	f.mutex.Lock()
	handle := f.handle
	f.handle = nil
	loaded := f.metadata.Swap(nil)
	f.mutex.Unlock()
	if handle != nil {
		f.index.usedBytes.Add(-loaded.getSize())
		f.index.loadedCount.Add(-1)
		_ = handle.Close() // It was only read.
	}
}

func (f *file) close() {
	f.isUnusable.Store(true)
	f.unload()
}

// borrowMetadata returns the file's metadata without loading the file. If it is not loaded, that is readMetadata.
func (f *file) borrowMetadata(handle vfs.File, includesFilter bool) (*metadata, error) {
	if loaded := f.metadata.Load(); loaded != nil {
		return loaded, nil
	}
	return f.readMetadata(handle, includesFilter)
}

// readMetadata leaves out the filter, unless includesFilter. A file of [EncodeIndex] mostly needs two reads.
func (f *file) readMetadata(handle vfs.File, includesFilter bool) (*metadata, error) {
	if f.source.Size > math.MaxUint32 {
		return nil, errUnsupported
	}
	reader, err := f.source.NewIndexReader(handle)
	if err != nil {
		return nil, err
	}
	defer reader.Release()
	m := &metadata{deletedSpans: reader.DeletedSpans}
	for _, format := range [...]*filterFormat{ordinaryFormat, wideFormat} {
		if filterHandle, exists := reader.NamedBlocks[filterBlockPrefix+format.name]; exists {
			m.filterFormat = format
			m.filterHandle = filterHandle
		}
	}
	if includesFilter && m.filterFormat != nil {
		last := cmp.Or(reader.NamedBlocks[blockIndexName], m.filterHandle)
		if err := reader.BufferBlocks(m.filterHandle, last); err != nil {
			return nil, err
		}
		stored, err := reader.ReadBlock(m.filterHandle)
		if err != nil {
			return nil, err
		}
		m.filter = m.filterFormat.newFilter(bytes.Clone(stored))
	}
	m.blocks, err = readBlockIndex(reader)
	return m, err
}

func (m *metadata) readFilter(handle vfs.File) (filter, error) {
	var buffer []byte
	stored, err := readBlock(handle, m.filterHandle, &buffer)
	return m.filterFormat.newFilter(stored), err
}
