package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// importLevel has tables from other databases, which do not overlap and are older than all others. Pebble cannot open a
// directory with this level.
const importLevel = bottomLevel + 1

// AcquireWithPending is [DB.Acquire] with the tables of [DB.AddPending] that are not durable yet.
func (d *DB) AcquireWithPending() *Version {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	version := d.current
	if d.withPending != nil {
		version = d.withPending
	}
	version.referenceCount.Add(1)
	return version
}

// LinkTable returns the table of a new link to the synced, non-empty file at path. Its keys must be in allKeys. The
// link is the caller's to remove until the table is passed to [DB.AddPending].
func (d *DB) LinkTable(path string, allKeys keyspace.Span) (*Table, error) {
	info, err := d.fs.Stat(path)
	if err != nil {
		return nil, err
	}
	t := NewTable(d.NewFile(), info.Size(), allKeys).withAge(importLevel, 0)
	err = vfs.LinkOrCopy(d.fs, path, t.File.path)
	if err == nil {
		t.Span, err = t.readBounds()
	}
	if err != nil {
		d.discardFiles([]*Table{t})
		return nil, err
	}
	return t, nil
}

// readBounds returns the smallest span with all keys of t. It reads its first and its last two blocks.
func (t *Table) readBounds() (span keyspace.Span, err error) {
	var previousSeparator, lastSeparator []byte
	err = t.File.use(func(f *openFile, x *fileIndex) error {
		last := x.partitions[len(x.partitions)-1]
		if len(x.partitions) > 1 {
			lastSeparator = x.partitions[len(x.partitions)-2].separator
		}
		return f.visitIndexBlock(last.handle, nil, func(separator []byte, _ block.Handle) bool {
			previousSeparator, lastSeparator = lastSeparator, bytes.Clone(separator)
			return true
		})
	})
	if err != nil {
		return span, err
	}
	pairs := NewTableIterator([]*Table{t}, t.Span)
	if !pairs.First() {
		return span, errors.Join(pairs.Close(), fmt.Errorf("%w: %s has no pair", ErrCorrupt, t.File.path))
	}
	span.Start = bytes.Clone(pairs.Key())
	for isValid := pairs.SeekGE(previousSeparator); isValid; isValid = pairs.Next() {
		span.End = append(append(span.End[:0], pairs.Key()...), 0)
	}
	return span, pairs.Close()
}

// NewTableIterator returns an iterator over span of tables, which are ordered and disjoint, and need be in no version.
func NewTableIterator(tables []*Table, span keyspace.Span) *Iterator {
	return (&Version{runs: []Run{tables}}).NewIterator(span)
}

// CutTables returns the parts of tables within spans.
func (d *DB) CutTables(tables []*Table, spans keyspace.Intervals) (parts []*Table) {
	for _, t := range tables {
		for _, span := range spans {
			if span.Covers(t.Span) {
				parts = append(parts, t)
			} else if span.Overlaps(t.Span) {
				parts = append(parts, d.newPart(t, span.Intersect(t.Span)))
			}
		}
	}
	return parts
}

// AcceptsPending reports whether span has neither an imported table nor a range deletion, which would hide one.
func (v *Version) AcceptsPending(span keyspace.Span) (bool, error) {
	for _, t := range v.FindTables(span) {
		x, err := t.File.loadIndex()
		if err != nil || t.level == importLevel || len(x.rangeDeletions) > 0 {
			return false, err
		}
	}
	return true, nil
}

// NewDeletionIterator is [Version.NewIterator] for an iterator that also yields deletions.
func (v *Version) NewDeletionIterator(span keyspace.Span) *Iterator {
	i := v.NewIterator(span)
	i.yieldsDeletions = true
	return i
}

// AddPending adds tables of [DB.LinkTable], or parts of them, as the oldest. Only [DB.AcquireWithPending] has them
// until they are passed to [DB.IngestWithPending]. It takes over their files, never blocks on the disk, and may overlap
// a change.
func (d *DB) AddPending(tables []*Table) {
	_, size := (&Version{tables: tables}).MeasureFiles()
	d.diskBytes.Add(size)
	d.publish(nil, func(pending []*Table) []*Table { return append(pending, tables...) })
}

// DropPending removes all pending tables, and reports whether there were any.
func (d *DB) DropPending() (hasDropped bool) {
	d.publish(nil, func(pending []*Table) []*Table {
		hasDropped = len(pending) > 0
		return nil
	})
	return hasDropped
}

// publish makes version the current one, unless it is nil, and updates the pending tables.
func (d *DB) publish(version *Version, updatePending func([]*Table) []*Table) {
	var replaced []*Version
	d.mutex.Lock()
	if version != nil {
		replaced = append(replaced, d.current)
		d.current = version
	}
	if d.withPending != nil {
		replaced = append(replaced, d.withPending)
		d.withPending = nil
	}
	d.pending = updatePending(d.pending)
	if len(d.pending) > 0 {
		d.withPending = newVersion(d, slices.Concat(d.current.tables, d.pending))
	}
	d.mutex.Unlock()
	for _, previous := range replaced {
		previous.Release()
	}
}
