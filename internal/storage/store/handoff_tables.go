package store

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// maxPieceBytes bounds the attached records that an export of tables reads at a time, and its [TableChunk.Data].
const maxPieceBytes = 1 << 20

// TableChunk is an exported interval whose import has attachments.
type TableChunk struct {
	// Covered is a prefix of the requested interval. It is nil if the first key needs the cursor of [Store.Export].
	Covered *keyspace.Span
	// Data has the records under request keys, which the target must see one by one. Files has all others.
	Data  []byte
	Files [][]byte
}

// NewTableBuilder is [engine.Engine.NewTableBuilder]. An entry whose attachments are its files may copy them.
func (s *Store) NewTableBuilder(expectedBytes int, getShare func() float64) *engine.TableBuilder {
	return s.engine.NewTableBuilder(expectedBytes, getShare)
}

// DivideSpan returns ascending keys inside span that divide its stored records into parts of up to about maxPartBytes.
// It may block on the disk.
func (s *Store) DivideSpan(span keyspace.Span, maxPartBytes int64) ([][]byte, error) {
	cuts, err := s.engine.DivideSpan(layout.Data.MapSpan(span), maxPartBytes)
	for index, cut := range cuts {
		cuts[index] = layout.GetUserKey(cut)
	}
	return cuts, err
}

// ExportTables is [Store.Export] into table files. It takes the share of the time that getShare returns.
// buffer is [engine.TableBuilder.Buffer], or nil.
func (s *Store) ExportTables(
	generation keyspace.Generation, interval keyspace.Span, maxBytes int, buffer []byte, getShare func() float64,
) (TableChunk, error) {
	if err := s.engine.BeginUse(); err != nil {
		return TableChunk{}, err
	}
	defer s.engine.EndUse()
	storedBytes, err := s.engine.EstimateSize(layout.Data.MapSpan(interval))
	if err != nil {
		return TableChunk{}, err
	}
	x := tableExport{
		TableChunk: TableChunk{Data: []byte{exportVersion}}, store: s, generation: generation, maxBytes: maxBytes,
		builder: s.NewTableBuilder(min(int(storedBytes), maxBytes)*17/16, getShare),
	}
	x.builder.Buffer = buffer
	for rest := interval; !x.isFull(); {
		piece, isEmpty, err := x.addPiece(rest)
		if err != nil {
			return TableChunk{}, err
		} else if isEmpty {
			break
		}
		x.Covered = &keyspace.Span{Start: interval.Start, End: piece.End}
		if piece.Equal(rest) {
			break
		}
		rest.Start = piece.End
	}
	x.Files, err = x.builder.Finish()
	return x.TableChunk, err
}

// tableExport is one call of [Store.ExportTables].
type tableExport struct {
	TableChunk
	store      *Store
	generation keyspace.Generation
	maxBytes   int
	builder    *engine.TableBuilder
}

func (x *tableExport) isFull() bool {
	return x.builder.Size() >= x.maxBytes || len(x.Data) >= maxPieceBytes
}

// addPiece adds all records of a prefix of rest. That is empty if the first key has too many attached records.
func (x *tableExport) addPiece(rest keyspace.Span) (piece keyspace.Span, isEmpty bool, err error) {
	piece = rest
	var attached [][]byte
	for _, namespace := range layout.RecordNamespaces[1:] {
		data, resumeKey, err := x.store.exportRecords(x.generation, piece, namespace.MapSpan(piece), maxPieceBytes)
		if err == nil {
			data, err = x.store.renewRequestKeys(x.generation, piece, data)
		}
		if err != nil || resumeKey != nil && bytes.Equal(layout.GetUserKey(resumeKey), piece.Start) {
			return piece, true, err
		}
		if resumeKey != nil {
			piece.End = layout.GetUserKey(resumeKey)
		}
		attached = append(attached, data)
	}
	piece.End, err = x.addKeyRecords(piece)
	for index := 0; index < len(attached) && err == nil; index++ {
		err = visitExport(attached[index], func(record *wire.Record) error {
			switch {
			case !piece.Contains(layout.GetUserKey(record.Key)):
			case isRequestKey(record.Key):
				x.Data = record.Append(x.Data)
			default:
				x.builder.Add(record.Key, new(newStoredRecord(record)))
			}
			return nil
		})
	}
	return piece, false, err
}

// addKeyRecords adds the records of the keys of span, at least one, until the export is full. It returns their end.
func (x *tableExport) addKeyRecords(span keyspace.Span) (end []byte, err error) {
	for {
		maxBytes := x.maxBytes - x.builder.Size()
		resumeKey, err := x.store.visitReleased(x.generation, span, layout.Data.MapSpan(span), maxBytes, x.builder.Add)
		if err != nil || resumeKey == nil {
			return span.End, err
		}
		span.Start = layout.GetUserKey(resumeKey)
		if x.isFull() {
			return span.Start, nil
		}
	}
}
