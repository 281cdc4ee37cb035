package store

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/lookup"
)

// recordOverhead is what a record counts toward a size limit, beyond its key and value.
const recordOverhead = 8

type keyedRecord struct {
	key []byte
	cache.Record
}

// recordBuffer holds copies of records in reusable memory.
type recordBuffer struct {
	records []keyedRecord
	bytes   []byte
}

func (b *recordBuffer) reset() {
	clear(b.records)
	b.records = b.records[:0]
	b.bytes = b.bytes[:0]
}

func (b *recordBuffer) add(key []byte, record *cache.Record) {
	keyStart := len(b.bytes)
	valueStart := len(b.bytes) + len(key)
	b.bytes = append(append(b.bytes, key...), record.Value...)
	copied := keyedRecord{key: b.bytes[keyStart:valueStart], Record: *record}
	copied.Value = b.bytes[valueStart:]
	b.records = append(b.records, copied)
}

// view is the first records of a span of storage keys at one log index. It is captured under the
// engine's mutex and read without it, so that reading the disk never delays the log.
type view struct {
	engine   *engine
	span     keyspace.Span
	maxBytes int
	logTime  int64
	// usesEstimate lets capture stop where the disk alone is likely to hold twice the requested
	// records. Sparse changes would otherwise be copied far beyond the end of the page.
	usesEstimate bool
	estimatedEnd []byte
	// countsDeletions makes deleted keys count toward maxBytes. How many there are differs between replicas.
	countsDeletions bool
	// work is what visitRecords has passed.
	work viewWork
	// changes is the records of the dirty layers in key order, including deletions.
	changes recordBuffer
	// changesEnd is the first key for which changes is incomplete, or nil.
	changesEnd   []byte
	deletedSpans [2]keyspace.Intervals // By dirty layer.
	iterators    [2]cache.Iterator
	disk         diskReader
	stored       rangeReader
	// buffer is reusable memory for the caller's encoding of the records.
	buffer []byte
	// bucketKey, buckets and expiry serve the fetch of an idempotency record.
	bucketKey bucketKey
	buckets   []int64
	expiry    expiryRule
}

// viewWork counts the records that a read of a view has passed.
type viewWork struct {
	// visitedCount includes deleted and expired records. storedDeadCount is those of them that the disk holds.
	visitedCount, storedDeadCount int
	tableCount                    int
}

func (e *engine) getView() *view { return e.views.Get().(*view) }

func (e *engine) releaseView(v *view) {
	_ = v.disk.close() // visitRecords returned the error, if it mattered.
	v.changes.reset()
	*v = view{engine: e, changes: v.changes, buffer: v.buffer, estimatedEnd: v.estimatedEnd[:0], iterators: v.iterators}
	e.views.Put(v)
}

// capture copies enough of span's changes for maxCount records or maxBytes. The caller holds the mutex.
func (v *view) capture(span keyspace.Span, maxCount, maxBytes int, logTime int64) (err error) {
	e := v.engine
	if err := e.failure.Load(); err != nil {
		return *err
	}
	v.span = span
	v.maxBytes = max(maxBytes, 1)
	v.logTime = logTime
	if span.IsEmpty() {
		return nil
	}
	v.disk, err = e.database.newPointReader()
	if err != nil {
		return err
	}
	if layers := e.cache.GetDirtyLayers(); len(layers) > 0 {
		if v.usesEstimate {
			v.estimatedEnd = v.disk.lookups.EstimateEnd(v.estimatedEnd, span.Start, lookup.Extent{
				RecordCount: 2 * maxCount, ByteCount: 2 * maxBytes,
			})
			if keyspace.CompareEnds(v.estimatedEnd, span.End) < 0 {
				v.changesEnd = v.estimatedEnd
			}
		}
		v.copyChanges(layers, maxCount, logTime)
	}
	v.stored = newRangeReader(v.disk, v.getCapturedSpan(), lookup.Extent{RecordCount: maxCount, ByteCount: maxBytes})
	return nil
}

func (v *view) getCapturedSpan() keyspace.Span {
	return v.span.Intersect(keyspace.Span{End: v.changesEnd})
}

// isAtEstimate reports whether resumeKey, a result of visitRecords, is the estimated end.
func (v *view) isAtEstimate(resumeKey []byte) bool {
	return resumeKey != nil && bytes.Equal(resumeKey, v.estimatedEnd)
}

// copyChanges merges layers, which is newest first. Their clean records are current too, and
// count towards the limits: skipping them could visit a whole layer to find a few dirty ones.
func (v *view) copyChanges(layers []*cache.Layer, maxCount int, logTime int64) {
	var heads [2]keyedRecord
	for index, layer := range layers {
		v.deletedSpans[index] = layer.DeletedSpans()
		v.iterators[index].Seek(layer, v.getCapturedSpan(), maxCount)
		defer v.iterators[index].Close()
		heads[index].key = v.iterators[index].Next(&heads[index].Record)
	}
	for liveCount := 0; heads[0].key != nil || heads[1].key != nil; {
		order := keyspace.CompareEnds(heads[0].key, heads[1].key)
		head := &heads[max(order, 0)]
		if liveCount >= maxCount || len(v.changes.bytes)+recordOverhead*len(v.changes.records) >= v.maxBytes {
			v.changesEnd = bytes.Clone(head.key)
			return
		}
		if order <= 0 || !layers[0].IsDeleted(head.key) {
			v.changes.add(head.key, &head.Record)
			if head.Present && !isExpired(&head.Record, logTime) {
				liveCount++
			}
		}
		if order <= 0 {
			heads[0].key = v.iterators[0].Next(&heads[0].Record)
		}
		if order >= 0 {
			heads[1].key = v.iterators[1].Next(&heads[1].Record)
		}
	}
}

// visitRecords calls visit for the stored records in key order, expired ones included, until it
// returns false or the view's bytes are exhausted. resumeKey is the first storage key that it did
// not reach, or nil if the span has no more.
func (v *view) visitRecords(visit func(key []byte, record *cache.Record) bool) (resumeKey []byte, err error) {
	if v.span.IsEmpty() {
		return nil, nil
	}
	resumeKey, err = v.mergeRecords(visit)
	v.work.tableCount = v.stored.countTables()
	if err != nil {
		return nil, err
	}
	return resumeKey, v.disk.close()
}

func (v *view) mergeRecords(visit func(key []byte, record *cache.Record) bool) (resumeKey []byte, err error) {
	changes := v.changes.records
	remainingBytes := v.maxBytes
	var stored keyedRecord
	for stored.key = v.skipDeletedSpans(v.stored.seek(v.span.Start)); len(changes) > 0 || stored.key != nil; {
		next := &stored
		order := 1
		if len(changes) > 0 {
			order = keyspace.CompareEnds(changes[0].key, stored.key)
		}
		if order <= 0 {
			next = &changes[0]
			changes = changes[1:]
		} else if err := v.stored.readRecord(&stored.Record); err != nil {
			return nil, err
		}
		if next.Present || v.countsDeletions {
			if remainingBytes <= 0 {
				return bytes.Clone(next.key), nil
			}
			remainingBytes -= len(next.key) + len(next.Value) + recordOverhead
		}
		v.work.visitedCount++
		if order > 0 && (!next.Present || isExpired(&next.Record, v.logTime)) {
			v.work.storedDeadCount++
		}
		if next.Present && !visit(next.key, &next.Record) {
			remainingBytes = 0
		}
		if order >= 0 {
			stored.key = v.skipDeletedSpans(v.stored.next())
		}
	}
	return v.changesEnd, nil
}

// skipDeletedSpans returns the first key on the disk from key, the reader's position, that no deleted
// span hides, or nil.
func (v *view) skipDeletedSpans(key []byte) []byte {
	for key != nil && len(v.deletedSpans[0])+len(v.deletedSpans[1]) > 0 {
		deleted, isDeleted := v.deletedSpans[0].Find(key)
		if !isDeleted {
			deleted, isDeleted = v.deletedSpans[1].Find(key)
		}
		if !isDeleted {
			break
		}
		key = v.stored.seek(deleted.End)
	}
	return key
}
