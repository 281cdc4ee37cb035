package lsm

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A version travels to another database as a layout and the bytes of its files. The layout has the sizes of the files,
// and then the tables, oldest first. It has no file numbers and no sequence numbers, which belong to one directory.
// Each file begins with one of the following bytes.
const (
	// FileOmitted replaces the contents of a file; see [Export.OmitFiles].
	FileOmitted = iota
	FileIncluded
)

// The flags of a table in a layout.
const (
	flagCut = 1 << iota
	// flagNewGeneration marks a table of level 0 that is newer than the previous one.
	flagNewGeneration
)

// Export reads the files of a version, one after the other, as a [FileReader] does. It keeps each file on the disk only
// until it has passed it. The newest come first, because merges replace those soonest.
type Export struct {
	// Layout is the argument of [DB.NewImport].
	Layout []byte

	db    *DB
	files []*File
	// spans has those of the tables of each file. isClaimed is set by the one who then owns the file's reference.
	spans     [][]keyspace.Span
	isClaimed []atomic.Bool
	// passedCount files have been read or omitted. reader is open on the next if isOpen.
	passedCount int
	reader      FileReader
	isOpen      bool
}

// NewExport returns an export of v, which the caller closes. It never blocks.
func (v *Version) NewExport() *Export {
	x := &Export{db: v.db, files: v.listFiles()}
	x.spans = listSpansByFile(x.files, v.tables)
	x.isClaimed = make([]atomic.Bool, len(x.files))
	x.Layout = binary.AppendUvarint(nil, uint64(len(x.files)))
	fileIndexes := make(map[*File]int, len(x.files))
	for index, file := range x.files {
		file.referenceCount.Add(1)
		fileIndexes[file] = index
		x.Layout = binary.AppendUvarint(x.Layout, uint64(file.Size))
	}
	var previous *Table
	for _, t := range slices.Backward(v.tables) {
		var flags byte
		if t.isCut() {
			flags |= flagCut
		}
		if t.level == 0 && (previous == nil || previous.level != 0 ||
			previous.lastSequence != t.lastSequence || previous.firstSequence != t.firstSequence) {
			flags |= flagNewGeneration
		}
		x.Layout = binary.AppendUvarint(append(x.Layout, flags, byte(t.level)), uint64(fileIndexes[t.File]))
		x.Layout = binary.AppendUvarint(x.Layout, uint64(t.Size))
		x.Layout = wire.AppendBytes(wire.AppendBytes(x.Layout, t.Span.Start), t.Span.End)
		previous = t
	}
	return x
}

// listSpansByFile returns the spans of tables, by the index of their file in files.
func listSpansByFile(files []*File, tables []*Table) (spans [][]keyspace.Span) {
	byFile := make(map[*File][]keyspace.Span, len(files))
	for _, t := range tables {
		byFile[t.File] = append(byFile[t.File], t.Span)
	}
	for _, file := range files {
		spans = append(spans, byFile[file])
	}
	return spans
}

// OmitFiles releases the unread files whose tables all lie within one of spans. It may overlap any other call, and
// never blocks on the disk.
func (x *Export) OmitFiles(spans []keyspace.Span) {
	isNeeded := func(table keyspace.Span) bool {
		return !slices.ContainsFunc(spans, func(span keyspace.Span) bool { return span.Covers(table) })
	}
	for index, tables := range x.spans {
		if !slices.ContainsFunc(tables, isNeeded) && !x.isClaimed[index].Swap(true) {
			x.db.releaseFile(x.files[index])
		}
	}
}

// Read implements [io.Reader]. No call may follow an error.
func (x *Export) Read(output []byte) (int, error) {
	if x.isOpen {
		if count, err := x.reader.Read(output); err != io.EOF { //nolint:errorlint // A wrapped one is damage.
			return count, err
		}
		x.releaseFile()
	}
	switch {
	case x.passedCount == len(x.files):
		return 0, io.EOF
	case len(output) == 0:
		return 0, nil
	case x.isClaimed[x.passedCount].Swap(true):
		x.passedCount++
		output[0] = FileOmitted
		return 1, nil
	}
	if err := x.reader.open(x.files[x.passedCount]); err != nil {
		x.releaseFile()
		return 0, err
	}
	x.isOpen = true
	output[0] = FileIncluded
	return 1, nil
}

// releaseFile passes the next file, which Read has claimed.
func (x *Export) releaseFile() {
	_ = x.reader.Close() // Never fails.
	x.isOpen = false
	x.db.releaseFile(x.files[x.passedCount])
	x.passedCount++
}

// Close implements [io.Closer]. It never fails.
func (x *Export) Close() error {
	if x.isOpen {
		x.releaseFile()
	}
	x.OmitFiles([]keyspace.Span{{}})
	return nil
}

// Import is the tables of an [Export] in their new database.
type Import struct {
	// Files is in the order of the export. The caller writes and syncs them, and they are its to remove until it calls
	// [DB.Install].
	Files []*File
	// tables has the numbers of their generations, from 1 on, in place of sequences.
	tables          []*Table
	generationCount uint64
}

// NewImport decodes layout, whose tables must lie within allKeys. An error wraps [wire.ErrMalformed].
func (d *DB) NewImport(layout []byte, allKeys keyspace.Span) (*Import, error) {
	const maxFileSize = math.MaxInt64 >> 20 // No sum of them overflows.
	reader := wire.NewReader(bytes.Clone(layout))
	m := &Import{}
	for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
		file := d.NewFile()
		file.Size = int64(min(reader.Uvarint(), maxFileSize))
		m.Files = append(m.Files, file)
	}
	for len(reader.Rest()) > 0 && reader.Err() == nil {
		flags := reader.Byte()
		t := &Table{level: int(reader.Byte())}
		fileIndex := reader.Uvarint()
		t.Size = int64(min(reader.Uvarint(), maxFileSize))
		t.Span = keyspace.Span{Start: reader.Bytes(), End: reader.Bytes()}
		if fileIndex >= uint64(len(m.Files)) || t.level > importLevel || t.Span.IsEmpty() || !allKeys.Covers(t.Span) {
			return nil, fmt.Errorf("table %d has level %d, file %d of %d, or bounds out of range: %w",
				len(m.tables), t.level, fileIndex, len(m.Files), wire.ErrMalformed)
		}
		t.File = m.Files[fileIndex]
		t.Number = t.File.Number
		if flags&flagCut != 0 {
			t.Number = d.takeNumber()
		}
		if flags&flagNewGeneration != 0 {
			m.generationCount++
		}
		m.tables = append(m.tables, t.withAge(t.level, m.generationCount))
	}
	if _, size := (&Version{tables: m.tables}).MeasureFiles(); reader.Err() != nil || size != m.MeasureFiles() {
		return nil, fmt.Errorf("layout is truncated, or has a file without a table: %w", wire.ErrMalformed)
	}
	return m, nil
}

// MeasureFiles returns the total size of the files.
func (m *Import) MeasureFiles() (size int64) {
	for _, file := range m.Files {
		size += file.Size
	}
	return size
}

// ListSpans returns the spans of the tables of each of Files.
func (m *Import) ListSpans() [][]keyspace.Span { return listSpansByFile(m.Files, m.tables) }

// CutImport deletes the pairs of spans from m, and removes the files that have no others. Those need not exist, and all
// others must be complete.
func (d *DB) CutImport(m *Import, spans keyspace.Intervals) {
	for _, span := range spans {
		m.tables = d.cutTables(m.tables, span, func(*Table) bool { return true })
	}
	remaining := (&Version{tables: m.tables}).listFiles()
	for _, file := range subtract(m.Files, remaining) {
		_ = d.fs.Remove(file.path) // The next start removes what remains.
	}
	m.Files = remaining
}

// NewIterator returns an iterator over span, once the files are complete.
func (m *Import) NewIterator(span keyspace.Span) *Iterator {
	tables := slices.DeleteFunc(slices.Clone(m.tables), func(t *Table) bool { return !t.Span.Overlaps(span) })
	slices.SortFunc(tables, compareAges)
	return (&Version{runs: packRuns(tables)}).NewIterator(span)
}

// Install replaces all tables with those of m. Their sequences follow all earlier ones, so no unfinished [Tier] has
// them. They no longer match those within files that Pebble has written, so Pebble must not open the directory again.
func (d *DB) Install(m *Import) error {
	var next, added []*Table
	for _, t := range m.tables {
		if t.level == 0 {
			t = t.withAge(0, d.lastSequence+t.lastSequence)
		}
		next = append(next, t)
	}
	d.lastSequence += m.generationCount
	for _, file := range m.Files {
		added = append(added, &Table{File: file})
	}
	return d.commit(next, added)
}
