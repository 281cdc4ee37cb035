package lsm

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
)

// Layout is the positions of the blocks of a file.
type Layout struct {
	// DataBlocks is in key order.
	DataBlocks []block.Handle
	// PairCount includes deletions and older versions.
	PairCount int

	separators []byte
	// separatorOffsets has the start of each separator, and the end of the last.
	separatorOffsets []int
}

// GetSeparator returns a key that those of the data block at index do not exceed, and that precedes the next block's.
func (l *Layout) GetSeparator(index int) []byte {
	return l.separators[l.separatorOffsets[index]:l.separatorOffsets[index+1]]
}

func (l *Layout) reset() {
	*l = Layout{
		DataBlocks: l.DataBlocks[:0], separators: l.separators[:0], separatorOffsets: append(l.separatorOffsets[:0], 0),
	}
}

// addDataBlock takes l.separators, to which the caller has appended that of the block.
func (l *Layout) addDataBlock(separators []byte, handle block.Handle) {
	l.separators = separators
	l.separatorOffsets = append(l.separatorOffsets, len(separators))
	l.DataBlocks = append(l.DataBlocks, handle)
}

// IndexReader reads and verifies the blocks of a file other than its data. It takes nothing from memory.
type IndexReader struct {
	// NamedBlocks has the filter, among others.
	NamedBlocks map[string]block.Handle
	// DeletedSpans is the range deletions. Only an [Iterator] knows which pairs they hide.
	DeletedSpans keyspace.Intervals
	// PairCount is that of the [Layout].
	PairCount int

	file       openFile
	partitions []indexEntry
	stream     blockio.Stream
	layout     Layout
}

// indexReaders keeps the buffers of a start, which would otherwise spend most of its time on their garbage.
var indexReaders = sync.Pool{New: func() any { return &IndexReader{} }}

// NewIndexReader reads the end of the file through handle, which stays open. The caller releases the result.
func (f *File) NewIndexReader(handle vfs.File) (*IndexReader, error) {
	r := indexReaders.Get().(*IndexReader)
	r.file = openFile{File: f, handle: handle, memory: r.file.memory}
	x, err := r.file.readIndex()
	if err != nil {
		return nil, err
	}
	f.index.CompareAndSwap(nil, x)
	r.NamedBlocks = x.namedBlocks
	r.PairCount = int(x.pairCount) - len(x.rangeDeletions)
	r.partitions = x.partitions
	for _, deletion := range x.rangeDeletions {
		r.DeletedSpans = r.DeletedSpans.Add(deletion.span)
	}
	return r, nil
}

// Release invalidates the results of r, apart from its fields.
func (r *IndexReader) Release() {
	*r = IndexReader{file: openFile{memory: r.file.memory}, stream: r.stream, layout: r.layout}
	indexReaders.Put(r)
}

// BufferBlocks reads the blocks from first to last in one call, and past the page cache if that lacks them.
func (r *IndexReader) BufferBlocks(first, last block.Handle) error {
	f := &r.file
	start := first.Offset
	end := getBlockEnd(last)
	switch {
	case f.isBuffered(first) && f.isBuffered(last):
		return nil
	case start > end || end > uint64(f.Size) || !blockio.IsCold(f.handle, int64(start)):
		return f.fillBuffer(start, end)
	}
	r.stream.SetFile(f.handle)
	defer r.stream.SetFile(nil)
	return f.loadExtent(&r.stream, start, end)
}

// ReadBlock returns the contents of a block, which are valid until the next read.
func (r *IndexReader) ReadBlock(handle block.Handle) ([]byte, error) { return r.file.readBlock(handle) }

// ReadLayout decodes the index of the data blocks.
func (r *IndexReader) ReadLayout() (*Layout, error) {
	l := &r.layout
	l.reset()
	l.PairCount = r.PairCount
	err := r.BufferBlocks(r.partitions[0].handle, r.partitions[len(r.partitions)-1].handle)
	for index := 0; index < len(r.partitions) && err == nil; index++ {
		err = r.file.visitIndexBlock(r.partitions[index].handle, nil, func(separator []byte, data block.Handle) bool {
			l.addDataBlock(append(l.separators, separator...), data)
			return true
		})
	}
	return l, err
}
