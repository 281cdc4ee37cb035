package lsm

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// EstimateSize returns the bytes of the blocks that overlap span, with their part of the indexes and filters. It reads
// two index blocks of each table that has keys outside span.
func (v *Version) EstimateSize(span keyspace.Span) (total int64, err error) {
	for _, t := range v.FindTables(span) {
		size, err := t.estimateSize(span)
		if err != nil {
			return 0, err
		}
		total += size
	}
	return total, nil
}

func (t *Table) estimateSize(span keyspace.Span) (size int64, err error) {
	if span.Covers(t.Span) {
		return t.Size, nil
	}
	span = span.Intersect(t.Span)
	err = t.File.use(func(f *openFile, x *fileIndex) error {
		start := x.dataSize
		end := x.dataSize
		err := f.visitDataBlocks(span.Start, func(_ []byte, handle block.Handle) bool {
			start = handle.Offset
			return false
		})
		if err != nil {
			return err
		}
		err = f.visitDataBlocks(span.End, func(_ []byte, handle block.Handle) bool {
			end = getBlockEnd(handle)
			return false
		})
		size = int64(float64(end-start) / float64(max(x.dataSize, 1)) * float64(f.Size))
		return err
	})
	return min(size, t.Size), err
}

// SampleKeys calls visit for parts of the tables within span, in no particular order, with a key at or before the start
// of each part and its size. A part is a whole table of up to maxSize, or else a block. key is valid during the call.
func (v *Version) SampleKeys(span keyspace.Span, maxSize int64, visit func(key []byte, size int64)) error {
	for _, t := range v.FindTables(span) {
		part := t.Span.Intersect(span)
		if t.Size <= maxSize && span.Covers(t.Span) {
			visit(part.Start, t.Size)
			continue
		}
		start := bytes.Clone(part.Start)
		err := t.File.use(func(f *openFile, _ *fileIndex) error {
			return f.visitDataBlocks(part.Start, func(separator []byte, handle block.Handle) bool {
				visit(start, int64(handle.Length))
				start = append(append(start[:0], separator...), 0)
				return part.Contains(start)
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}
