package store

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/lookup"
)

// sampledRangeInterval is how many reads of overlapping tables there are for each one that goes
// through Pebble, whose read sampling then compacts the tables that are scanned often.
const sampledRangeInterval = 16

// rangeReader reads a span of a [diskReader] in key order. It uses the lookup index until that
// cannot answer, and Pebble's iterator from then on. Closing the diskReader returns its error.
type rangeReader struct {
	disk diskReader
	span keyspace.Span
	// indexed is nil while Pebble's iterator is in use.
	indexed *lookup.Iterator
}

// newRangeReader returns a reader of span, of which the caller expects to read extent.
func (d *database) newRangeReader(disk diskReader, span keyspace.Span, extent lookup.Extent) rangeReader {
	r := rangeReader{disk: disk, span: span}
	if disk.lookups == nil || disk.lookups.CountTables(span.Start) > 1 && d.overlappedRangeCount.Add(1)%sampledRangeInterval == 0 {
		disk.SetBounds(span.Start, span.End)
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
	switch result {
	case lookup.Found:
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

// readRecord overwrites record with the one at the reader's position.
func (r *rangeReader) readRecord(record *cache.Record) error {
	if r.indexed != nil {
		return decodeRecordValue(r.indexed.Value(), record)
	}
	return r.disk.readRecord(record)
}
