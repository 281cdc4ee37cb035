package engine

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
)

// rangeReader reads a span of a [diskReader] in key order. It uses the lookup index until that
// cannot answer, and Pebble's iterator from then on. Closing the diskReader returns its error.
//
// It may yield deleted keys, so that its caller can bound the work.
type rangeReader struct {
	disk diskReader
	span keyspace.Span
	// indexed is nil while Pebble's iterator is in use.
	indexed   *lookup.Iterator
	isDeleted bool
}

// newRangeReader returns a reader of span, of which the caller expects to read extent.
func newRangeReader(disk diskReader, span keyspace.Span, extent lookup.Extent) rangeReader {
	r := rangeReader{disk: disk, span: span}
	if disk.lookups == nil {
		disk.SetBounds(span.Start, span.End)
	} else {
		r.indexed = disk.lookups.NewIterator(span.End, extent)
	}
	return r
}

// skipExpiredTables omits some tables whose records have all expired at logTime, and estimates those records. It
// must precede the first seek.
func (r *rangeReader) skipExpiredTables(logTime int64) (skippedCount int) {
	if r.indexed == nil {
		return 0
	}
	return r.indexed.SkipExpiredRuns(r.span.Start, logTime)
}

// seek returns the first key that is not below key, or nil. It is valid until the reader moves.
func (r *rangeReader) seek(key []byte) []byte {
	if r.indexed != nil {
		return r.resolveResult(r.indexed.SeekGE(key))
	}
	return r.getPebbleKey(r.disk.SeekGE(key))
}

// next returns the next key, or nil. It is valid until the reader moves.
func (r *rangeReader) next() []byte {
	if r.indexed != nil {
		return r.resolveResult(r.indexed.Next())
	}
	return r.getPebbleKey(r.disk.Next())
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
		r.disk.SetBounds(r.span.Start, r.span.End)
		return r.seek(position)
	}
}

func (r *rangeReader) getPebbleKey(isValid bool) []byte {
	if !isValid {
		return nil
	}
	return r.disk.Key()
}

// getValue returns the value at the reader's position, unless its key is deleted.
func (r *rangeReader) getValue() (value []byte, isPresent bool, err error) {
	if r.indexed != nil {
		return r.indexed.Value(), !r.isDeleted, nil
	}
	value, err = r.disk.ValueAndErr()
	return value, err == nil, classifyError(err)
}

// readRecord overwrites record with the one at the reader's position, which is absent if it is deleted.
func (r *rangeReader) readRecord(record *Record) error {
	value, isPresent, err := r.getValue()
	if !isPresent {
		*record = Record{}
		return err
	}
	return decodeRecordValue(value, record)
}

// countTables returns the number of tables that the reader is known to have read.
func (r *rangeReader) countTables() int {
	if r.indexed == nil {
		return 0
	}
	return r.indexed.OpenedCount()
}
