package engine

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
)

// rangeReader reads a span of a [diskReader] in key order. It uses the lookup index until that
// cannot answer, and the tables' iterator from then on. Closing the diskReader returns its error.
//
// It may yield deleted keys, so that its caller can bound the work.
type rangeReader struct {
	disk diskReader
	span keyspace.Span
	// indexed is nil while the tables' iterator is in use.
	indexed   *lookup.Iterator
	isDeleted bool
}

// newRangeReader returns a reader of span, of which the caller expects to read extent.
func newRangeReader(disk diskReader, span keyspace.Span, extent lookup.Extent) rangeReader {
	r := rangeReader{disk: disk, span: span}
	if disk.lookups == nil {
		disk.SetSpan(span)
	} else {
		r.indexed = disk.lookups.NewIterator(span.End, extent)
	}
	return r
}

// seek returns the first key that is not below key, or nil. It is valid until the reader moves.
func (r *rangeReader) seek(key []byte) []byte {
	if r.indexed != nil {
		return r.resolveResult(r.indexed.SeekGE(key))
	}
	return r.getIteratorKey(r.disk.SeekGE(key))
}

// next returns the next key, or nil. It is valid until the reader moves.
func (r *rangeReader) next() []byte {
	if r.indexed != nil {
		return r.resolveResult(r.indexed.Next())
	}
	return r.getIteratorKey(r.disk.Next())
}

func (r *rangeReader) resolveResult(result lookup.Result) []byte {
	r.isDeleted = result == lookup.Deleted
	switch result {
	case lookup.Found, lookup.Deleted:
		return r.indexed.Key()
	case lookup.Absent:
		return nil
	default:
		position := bytes.Clone(r.indexed.Position())
		r.indexed = nil
		r.disk.SetSpan(r.span)
		return r.seek(position)
	}
}

func (r *rangeReader) getIteratorKey(isValid bool) []byte {
	if !isValid {
		return nil
	}
	return r.disk.Key()
}

// readRecord overwrites record with the one at the reader's position, which is absent if it is deleted.
func (r *rangeReader) readRecord(record *Record) error {
	switch {
	case r.indexed == nil:
		return decodeRecordValue(r.disk.Value(), record)
	case r.isDeleted:
		*record = Record{}
		return nil
	default:
		return decodeRecordValue(r.indexed.Value(), record)
	}
}

// countTables returns the number of tables that the reader is known to have read.
func (r *rangeReader) countTables() int {
	if r.indexed == nil {
		return 0
	}
	return r.indexed.OpenedCount()
}
