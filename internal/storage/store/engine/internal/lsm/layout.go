package lsm

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// Layout is the positions of all blocks of a file. It is valid until Release.
type Layout struct {
	// DataBlocks is in key order.
	DataBlocks []block.Handle
	// NamedBlocks has the filter, among others.
	NamedBlocks map[string]block.Handle
	// DeletedSpans is the range deletions. Only an [Iterator] knows which pairs they hide.
	DeletedSpans keyspace.Intervals
	// PairCount includes deletions and older versions.
	PairCount int

	separators []byte
	// separatorOffsets has the start of each separator, and the end of the last.
	separatorOffsets []int
	buffer           []byte
}

// layouts keeps the buffers of a start, which would otherwise spend most of its time on their garbage.
var layouts = sync.Pool{New: func() any { return &Layout{} }}

// GetSeparator returns a key that those of the data block at index do not exceed, and that precedes the next block's.
func (l *Layout) GetSeparator(index int) []byte {
	return l.separators[l.separatorOffsets[index]:l.separatorOffsets[index+1]]
}

// Release lets another layout use the memory of the blocks and their separators.
func (l *Layout) Release() {
	*l = Layout{
		DataBlocks:       l.DataBlocks[:0],
		separators:       l.separators[:0],
		separatorOffsets: l.separatorOffsets[:0],
		buffer:           l.buffer[:0],
	}
	layouts.Put(l)
}

// ReadLayout reads and verifies the file's index through handle, which it leaves open. It takes nothing from memory,
// and mostly needs two reads.
func (f *File) ReadLayout(handle vfs.File) (*Layout, error) {
	l := layouts.Get().(*Layout)
	opened := openFile{File: f, handle: handle, buffer: l.buffer}
	x, err := opened.readIndex()
	if err != nil {
		return nil, err
	}
	f.index.CompareAndSwap(nil, x)
	l.NamedBlocks = x.namedBlocks
	l.PairCount = int(x.pairCount) - len(x.rangeDeletions)
	for _, deletion := range x.rangeDeletions {
		l.DeletedSpans = l.DeletedSpans.Add(deletion.span)
	}
	if count := len(x.partitions); count > 1 {
		err = opened.fillBuffer(x.partitions[0].handle.Offset, getBlockEnd(x.partitions[count-1].handle))
	}
	l.separatorOffsets = append(l.separatorOffsets, 0)
	for index := 0; index < len(x.partitions) && err == nil; index++ {
		err = opened.visitIndexBlock(x.partitions[index].handle, nil, func(separator []byte, data block.Handle) bool {
			l.separators = append(l.separators, separator...)
			l.separatorOffsets = append(l.separatorOffsets, len(l.separators))
			l.DataBlocks = append(l.DataBlocks, data)
			return true
		})
	}
	l.buffer = opened.buffer
	return l, err
}
