package lsm

import (
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// Layout is the positions of all blocks of a file.
type Layout struct {
	// DataBlocks is in key order. The keys of each do not exceed its element of Separators.
	DataBlocks []block.Handle
	Separators [][]byte
	// NamedBlocks has the filter, among others.
	NamedBlocks map[string]block.Handle
	// DeletedSpans is the range deletions. Only an [Iterator] knows which pairs they hide.
	DeletedSpans keyspace.Intervals
	// PairCount includes deletions and older versions.
	PairCount int
}

// ReadLayout reads and verifies the file's index through handle, which it leaves open. It takes nothing from memory,
// and mostly needs two reads.
func (f *File) ReadLayout(handle vfs.File) (*Layout, error) {
	opened := openFile{File: f, handle: handle}
	x, err := opened.readIndex()
	if err != nil {
		return nil, err
	}
	f.index.CompareAndSwap(nil, x)
	layout := &Layout{NamedBlocks: x.namedBlocks, PairCount: int(x.pairCount) - len(x.rangeDeletions)}
	for _, deletion := range x.rangeDeletions {
		layout.DeletedSpans = layout.DeletedSpans.Add(deletion.span)
	}
	if count := len(x.partitions); count > 1 {
		err = opened.fillBuffer(x.partitions[0].handle.Offset, getBlockEnd(x.partitions[count-1].handle))
	}
	var separators []byte
	for index := 0; index < len(x.partitions) && err == nil; index++ {
		err = opened.visitIndexBlock(x.partitions[index].handle, nil, func(separator []byte, data block.Handle) bool {
			start := len(separators)
			separators = append(separators, separator...)
			layout.Separators = append(layout.Separators, separators[start:])
			layout.DataBlocks = append(layout.DataBlocks, data)
			return true
		})
	}
	return layout, err
}
