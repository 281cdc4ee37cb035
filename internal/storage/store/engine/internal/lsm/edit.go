package lsm

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A record of the manifest is an edit: a sequence of these tags, each with its fields. They are the ones that Pebble
// writes for a database without a write-ahead log, range keys or blob files.
const (
	tagComparer         = 1
	tagLogNumber        = 2
	tagNextFileNumber   = 3
	tagLastSequence     = 4
	tagDeletedTable     = 6
	tagNewTable         = 100
	tagNewTableExtended = 103
	// These declare the file of cut tables, and its end.
	tagNewSharedFile     = 105
	tagDeletedSharedFile = 106
)

// The fields that follow tagNewTableExtended.
const (
	fieldEnd             = 1
	fieldNeedsCompaction = 2
	fieldCreationTime    = 6
	fieldSharedFile      = 66
)

// A bound of a table is a key and a trailer, which has a sequence number above the kind of its pair.
const (
	trailerSize = 8
	// exclusiveTrailer marks an upper bound that the table does not include.
	exclusiveTrailer = (1<<56-1)<<8 | uint64(pebble.InternalKeyKindRangeDelete)
	// minSequence is the highest sequence number that Pebble reserves.
	minSequence = 9
)

// counters is the part of the manifest that is not tables.
type counters struct {
	nextFileNumber, lastSequence uint64
}

// encodeEdit returns the record that changes the tables of before into those of after.
func encodeEdit(before, after []*Table, c counters) []byte {
	var edit []byte
	if len(before) == 0 {
		edit = wire.AppendBytes(append(edit, tagComparer), []byte(pebble.DefaultComparer.Name))
	}
	edit = binary.AppendUvarint(append(edit, tagNextFileNumber), c.nextFileNumber)
	edit = binary.AppendUvarint(append(edit, tagLastSequence), c.lastSequence)
	sharedBefore := listSharedFiles(before)
	sharedAfter := listSharedFiles(after)
	for _, file := range subtract(sharedBefore, sharedAfter) {
		edit = binary.AppendUvarint(append(edit, tagDeletedSharedFile), file.Number)
	}
	for _, file := range subtract(sharedAfter, sharedBefore) {
		edit = binary.AppendUvarint(append(edit, tagNewSharedFile), file.Number)
		edit = binary.AppendUvarint(edit, uint64(file.Size))
	}
	for _, t := range subtract(before, after) {
		edit = binary.AppendUvarint(append(edit, tagDeletedTable, byte(t.level)), t.Number)
	}
	for _, t := range subtract(after, before) {
		edit = appendTable(edit, t)
	}
	return edit
}

// listSharedFiles returns the files of the cut tables. It may repeat one.
func listSharedFiles(tables []*Table) (files []*File) {
	for _, t := range tables {
		if t.isCut() {
			files = append(files, t.File)
		}
	}
	return files
}

// subtract returns the distinct elements of all that are not in excluded.
func subtract[T comparable](all, excluded []T) (remaining []T) {
	isExcluded := make(map[T]bool, len(excluded))
	for _, element := range excluded {
		isExcluded[element] = true
	}
	for _, element := range all {
		if !isExcluded[element] {
			isExcluded[element] = true
			remaining = append(remaining, element)
		}
	}
	return remaining
}

func appendTable(edit []byte, t *Table) []byte {
	edit = binary.AppendUvarint(append(edit, tagNewTableExtended, byte(t.level)), t.Number)
	edit = binary.AppendUvarint(edit, uint64(t.Size))
	// No pair of the first key sorts before this trailer.
	edit = appendBound(edit, t.Span.Start, t.lastSequence<<8|uint64(pebble.InternalKeyKindSetWithDelete))
	edit = appendBound(edit, t.Span.End, exclusiveTrailer)
	edit = binary.AppendUvarint(binary.AppendUvarint(edit, t.firstSequence), t.lastSequence)
	if t.isCut() {
		edit = binary.AppendUvarint(append(edit, fieldSharedFile), t.File.Number)
	}
	return append(edit, fieldEnd)
}

func appendBound(edit, key []byte, trailer uint64) []byte {
	edit = binary.AppendUvarint(edit, uint64(len(key)+trailerSize))
	return binary.LittleEndian.AppendUint64(append(edit, key...), trailer)
}

// editDecoder accumulates the edits of a manifest.
type editDecoder struct {
	fs        vfs.FS
	directory string
	counters
	tables map[tableID]*Table
	files  map[uint64]*File
}

// tableID has the level, because one edit deletes and adds a table that changes only that.
type tableID struct {
	level  int
	number uint64
}

func newEditDecoder(fs vfs.FS, directory string) *editDecoder {
	return &editDecoder{fs: fs, directory: directory, tables: map[tableID]*Table{}, files: map[uint64]*File{}}
}

func (d *editDecoder) listTables() []*Table { return slices.Collect(maps.Values(d.tables)) }

func (d *editDecoder) applyEdit(edit []byte) (err error) {
	reader := wire.NewReader(edit)
	for len(reader.Rest()) > 0 && reader.Err() == nil && err == nil {
		switch tag := reader.Uvarint(); tag {
		case tagComparer:
			reader.Bytes()
		case tagLogNumber, tagDeletedSharedFile:
			reader.Uvarint()
		case tagNextFileNumber:
			d.nextFileNumber = reader.Uvarint()
		case tagLastSequence:
			d.lastSequence = reader.Uvarint()
		case tagNewSharedFile:
			d.getFile(reader.Uvarint(), int64(reader.Uvarint()))
		case tagDeletedTable:
			delete(d.tables, tableID{level: int(reader.Uvarint()), number: reader.Uvarint()})
		case tagNewTable, tagNewTableExtended:
			err = d.addTable(&reader, tag == tagNewTableExtended)
		default:
			err = fmt.Errorf("unknown tag %d", tag)
		}
	}
	if err == nil {
		err = reader.Err()
	}
	return err
}

func (d *editDecoder) getFile(number uint64, size int64) *File {
	if d.files[number] == nil {
		d.files[number] = newFile(d.fs, d.directory, number, size)
	}
	return d.files[number]
}

func (d *editDecoder) addTable(reader *wire.Reader, hasFields bool) error {
	t := &Table{level: int(reader.Uvarint()), Number: reader.Uvarint(), Size: int64(reader.Uvarint())}
	first := reader.Bytes()
	last := reader.Bytes()
	t.firstSequence = reader.Uvarint()
	t.lastSequence = reader.Uvarint()
	if min(len(first), len(last)) < trailerSize {
		return fmt.Errorf("table %d has bounds of %d and %d bytes", t.Number, len(first), len(last))
	}
	t.Span.Start = slices.Clone(first[:len(first)-trailerSize])
	t.Span.End = slices.Clone(last[:len(last)-trailerSize])
	if binary.LittleEndian.Uint64(last[len(t.Span.End):]) != exclusiveTrailer {
		t.Span.End = keyspace.NextKey(t.Span.End)
	}
	for hasFields && reader.Err() == nil {
		switch field := reader.Uvarint(); field {
		case fieldEnd:
			hasFields = false
		case fieldNeedsCompaction, fieldCreationTime:
			reader.Bytes()
		case fieldSharedFile:
			number := reader.Uvarint()
			t.File = d.files[number]
			if t.File == nil {
				return fmt.Errorf("table %d is part of the unknown file %d", t.Number, number)
			}
		default:
			return fmt.Errorf("table %d has the unknown field %d", t.Number, field)
		}
	}
	if t.File == nil {
		t.File = d.getFile(t.Number, t.Size)
	}
	d.tables[tableID{level: t.level, number: t.Number}] = t
	return nil
}
