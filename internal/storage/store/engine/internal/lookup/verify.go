package lookup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

// ErrDamaged reports a table that fails a checksum or cannot be decoded.
var ErrDamaged = errors.New("table is damaged")

// FindDamage reads from the files, past all caches, the data blocks of span in every table, and all other blocks
// of the tables that start in span. span is bounded. The result is nil or wraps [ErrDamaged]: any other error, such
// as that of a file which a compaction has just deleted, says nothing about the data.
func (x *Index) FindDamage(span keyspace.Span) error {
	v := x.version.Load()
	if v == nil {
		return nil
	}
	for _, tables := range v.runs {
		for _, t := range tables[tables.search(span.Start):] {
			if bytes.Compare(t.start, span.End) >= 0 {
				break
			}
			if err := classifyDamage(t.verifySpan(span)); err != nil {
				return fmt.Errorf("%s: %w", t.file.source.Name(), err)
			}
		}
	}
	return nil
}

func classifyDamage(err error) error {
	if errors.Is(err, errChecksum) || errors.Is(err, lsm.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}

func (t *table) verifySpan(span keyspace.Span) (err error) {
	handle, err := t.file.open()
	if err != nil {
		return err
	}
	defer func() { _ = handle.Close() }() // It was only read.
	var m *metadata
	if span.Contains(t.start) {
		m, err = t.file.readMetadata(handle, true)
		err = cmp.Or(err, t.file.verifyIndex(handle))
	} else {
		m, err = t.file.borrowMetadata(handle, false)
	}
	if err != nil {
		return err
	}
	span = span.Intersect(keyspace.Span{Start: t.start, End: t.end})
	return m.blocks.verifyBlocks(handle, m.blocks.findBlock(span.Start), m.blocks.findBlock(span.End))
}

// verifyIndex checks Pebble's index of the data blocks, which only iterators need.
func (f *file) verifyIndex(handle vfs.File) error {
	reader, err := f.source.NewIndexReader(handle)
	if err != nil {
		return err
	}
	defer reader.Release()
	_, err = reader.ReadLayout()
	return err
}

// verifyBlocks checks the checksums of the blocks from first to last, inclusive.
func (x *blockIndex) verifyBlocks(handle vfs.File, first, last int) error {
	var buffer []byte
	for index := first; index <= last; index++ {
		if _, err := readBlock(handle, x.getHandle(index), &buffer); err != nil {
			return err
		}
	}
	return nil
}
