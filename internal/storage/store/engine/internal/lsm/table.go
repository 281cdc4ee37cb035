package lsm

import (
	"bytes"
	"cmp"
	"fmt"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// bottomLevel has the oldest tables, apart from importLevel. They do not overlap. All others that this package adds are
// in level 0.
const bottomLevel = 6

// File is one sstable.
type File struct {
	Number uint64
	Size   int64

	fs   vfs.FS
	path string
	// referenceCount is the file's tables in all versions that have not been released.
	referenceCount atomic.Int32
	// index is nil until the file is first read.
	index atomic.Pointer[fileIndex]
}

func newFile(fs vfs.FS, directory string, number uint64, size int64) *File {
	return &File{Number: number, Size: size, fs: fs, path: fs.PathJoin(directory, formatFileName(number))}
}

func formatFileName(number uint64) string { return fmt.Sprintf("%06d.sst", number) }

// Name returns the file's name within its directory.
func (f *File) Name() string { return formatFileName(f.Number) }

// Path returns the file's path.
func (f *File) Path() string { return f.path }

// Table is the pairs of a file within a span. It is immutable. After a cut, several tables share one file.
type Table struct {
	// Number is that of the file, unless the table has been cut.
	Number uint64
	File   *File
	// Span is bounded. The table need not have a key at either bound.
	Span keyspace.Span
	// Size estimates the table's bytes in the file.
	Size int64

	// A table is newer than one in a higher level, and within level 0 newer than one with a lower lastSequence. The two
	// sequences differ only in a table that a compaction of Pebble has written.
	level                       int
	firstSequence, lastSequence uint64
}

// NewTable returns the table of a file from [DB.NewFile] that has been written and synced, with keys in span.
func NewTable(file *File, size int64, span keyspace.Span) *Table {
	file.Size = size
	return &Table{Number: file.Number, File: file, Span: span, Size: size}
}

// IsInLevel0 reports whether the table counts toward the depth that tiered merges bound.
func (t *Table) IsInLevel0() bool { return t.level == 0 }

// BlocksTiers reports whether neither the table nor any older one can be part of a [Tier]. Pebble orders the pairs of
// its own outputs by their sequence numbers, which the output of a tier must not overtake.
func (t *Table) BlocksTiers() bool { return t.level == 0 && t.firstSequence != t.lastSequence }

func (t *Table) isCut() bool { return t.Number != t.File.Number }

func (t *Table) withAge(level int, sequence uint64) *Table {
	changed := *t
	changed.level = level
	changed.firstSequence = sequence
	changed.lastSequence = sequence
	return &changed
}

// compareAges orders tables from the newest to the oldest, and those of one age by their keys.
func compareAges(a, b *Table) int {
	order := cmp.Compare(a.level, b.level)
	if order == 0 && a.level == 0 {
		order = cmp.Or(cmp.Compare(b.lastSequence, a.lastSequence), cmp.Compare(b.firstSequence, a.firstSequence))
	}
	if order != 0 {
		return order
	}
	return bytes.Compare(a.Span.Start, b.Span.Start)
}

// Run is ordered, disjoint tables.
type Run []*Table

// search returns the index of the first table that ends after key.
func (r Run) search(key []byte) int {
	return sort.Search(len(r), func(index int) bool { return bytes.Compare(r[index].Span.End, key) > 0 })
}

// findOverlapping returns the tables that overlap span.
func (r Run) findOverlapping(span keyspace.Span) Run {
	r = r[r.search(span.Start):]
	return r[:sort.Search(len(r), func(index int) bool { return !keyspace.IsBeforeEnd(r[index].Span.Start, span.End) })]
}

func (r Run) overlaps(span keyspace.Span) bool {
	index := r.search(span.Start)
	return index < len(r) && keyspace.IsBeforeEnd(r[index].Span.Start, span.End)
}
