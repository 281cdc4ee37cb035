package engine

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
)

// recordOverhead is what a record counts toward a size limit, beyond its key and value.
const recordOverhead = 8

const maxBulkChangeBytes = 1 << 20

type keyedRecord struct {
	key []byte
	Record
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

func (b *recordBuffer) add(key []byte, record *Record) {
	keyStart := len(b.bytes)
	valueStart := len(b.bytes) + len(key)
	b.bytes = append(append(b.bytes, key...), record.Value...)
	copied := keyedRecord{key: b.bytes[keyStart:valueStart], Record: *record}
	copied.Value = b.bytes[valueStart:]
	b.records = append(b.records, copied)
}

// ViewOptions selects the records of a [View].
type ViewOptions struct {
	// Span is bounded, and within [layout.RecordKeys]. The view keeps its slices.
	Span keyspace.Span
	// MaxCount is the live records that the caller expects to read. The view may end after so many.
	MaxCount int
	// MaxBytes ends the view. It has at least one record.
	MaxBytes int
	// LogTime decides which records count as live. The view has the expired ones too.
	LogTime int64
	// UsesEstimate lets the view end where the disk alone is likely to hold twice the requested records, which need not
	// be at a stored key. Sparse changes would otherwise be copied far beyond the end of the page.
	UsesEstimate bool
	// IsScan makes deleted keys count toward MaxBytes, and the engine merge the tables that slow down such views. How
	// many deleted keys there are differs between replicas.
	IsScan bool
	// IsBulk reads cold tables ahead and past the page cache, as a merge does. The view then also ends after
	// maxBulkChangeBytes of cached records, which are copied under the mutex.
	IsBulk bool
}

// View is the first records of a span of storage keys at one entry. It is opened under the
// mutex and read without it, so that reading the disk never delays the log.
type View struct {
	engine       *Engine
	options      ViewOptions
	estimatedEnd []byte
	// work is what VisitRecords has passed.
	work viewWork
	// changes is the records of the dirty layers in key order, including deletions.
	changes recordBuffer
	// changesEnd is the first key for which changes is incomplete, or nil.
	changesEnd   []byte
	deletedSpans [2]keyspace.Intervals // By dirty layer.
	iterators    [2]cache.Iterator
	disk         diskReader
	stored       rangeReader
}

// viewWork counts the records that a read of a view has passed.
type viewWork struct {
	// visitedCount includes deleted and expired records. storedDeadCount is those of them that the disk holds.
	visitedCount, storedDeadCount int
}

// OpenView captures the records of options. The caller holds the mutex, and closes the view.
func (e *Engine) OpenView(options ViewOptions) (*View, error) {
	if err := e.Err(); err != nil {
		return nil, err
	}
	v := e.views.Get().(*View)
	v.options = options
	v.captureChanges()
	return v, nil
}

// Close releases the view, which may be nil. It invalidates the result of VisitRecords.
func (v *View) Close() {
	if v == nil {
		return
	}
	_ = v.disk.close() // VisitRecords returned the error, if it mattered.
	v.changes.reset()
	*v = View{engine: v.engine, changes: v.changes, estimatedEnd: v.estimatedEnd[:0], iterators: v.iterators}
	v.engine.views.Put(v)
}

// CountVisited returns the records that VisitRecords has passed, including deleted and expired ones.
func (v *View) CountVisited() int { return v.work.visitedCount }

// captureChanges copies enough of the span's changes for the view's limits.
func (v *View) captureChanges() {
	e := v.engine
	span := v.options.Span
	maxCount := v.options.MaxCount
	maxBytes := v.options.MaxBytes
	v.options.MaxBytes = max(maxBytes, 1)
	if span.IsEmpty() {
		return
	}
	v.disk = e.database.newPointReader()
	if layers := e.cache.GetDirtyLayers(); len(layers) > 0 {
		if v.options.UsesEstimate {
			v.estimatedEnd = v.disk.lookups.EstimateEnd(v.estimatedEnd, span.Start, lookup.Extent{
				RecordCount: 2 * maxCount, ByteCount: 2 * maxBytes,
			})
			if keyspace.CompareEnds(v.estimatedEnd, span.End) < 0 {
				v.changesEnd = v.estimatedEnd
			}
		}
		v.copyChanges(layers, maxCount)
	}
	disk := v.disk
	if v.options.IsBulk {
		disk.lookups = nil
		disk.ReadInBulk()
	}
	v.stored = newRangeReader(disk, v.getCapturedSpan(), lookup.Extent{RecordCount: maxCount, ByteCount: maxBytes})
}

func (v *View) getCapturedSpan() keyspace.Span {
	return v.options.Span.Intersect(keyspace.Span{End: v.changesEnd})
}

// IsAtEstimate reports whether resumeKey, a result of VisitRecords, is the estimated end.
func (v *View) IsAtEstimate(resumeKey []byte) bool {
	return resumeKey != nil && bytes.Equal(resumeKey, v.estimatedEnd)
}

// copyChanges merges layers, which is newest first. Their clean records are current too, and
// count towards the limits: skipping them could visit a whole layer to find a few dirty ones.
func (v *View) copyChanges(layers []*cache.Layer, maxCount int) {
	var heads [2]keyedRecord
	for index, layer := range layers {
		v.deletedSpans[index] = layer.DeletedSpans()
		v.iterators[index].Seek(layer, v.getCapturedSpan(), maxCount)
		defer v.iterators[index].Close()
		heads[index].key = v.iterators[index].Next(&heads[index].Record)
	}
	maxBytes := v.options.MaxBytes
	if v.options.IsBulk {
		maxBytes = min(maxBytes, maxBulkChangeBytes)
	}
	for liveCount := 0; heads[0].key != nil || heads[1].key != nil; {
		order := keyspace.CompareEnds(heads[0].key, heads[1].key)
		head := &heads[max(order, 0)]
		if liveCount >= maxCount || len(v.changes.bytes)+recordOverhead*len(v.changes.records) >= maxBytes {
			v.changesEnd = bytes.Clone(head.key)
			return
		}
		if order <= 0 || !layers[0].IsDeleted(head.key) {
			v.changes.add(head.key, &head.Record)
			if head.Present && !head.IsExpired(v.options.LogTime) {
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

// VisitRecords calls visit for the stored records in key order, expired ones included, until it
// returns false or the view's bytes are exhausted. resumeKey is the first storage key that it did
// not reach, or nil if the span has no more.
func (v *View) VisitRecords(visit func(key []byte, record *Record) bool) (resumeKey []byte, err error) {
	if v.options.Span.IsEmpty() {
		return nil, nil
	}
	resumeKey, err = v.mergeRecords(visit)
	if v.options.IsScan {
		v.engine.chargeScan(v.options.Span.Start, v.disk)
		v.engine.compactor.scanWaste.addScan(v.options.Span.Start, v.stored.countTables(), v.work.storedDeadCount)
	}
	if err != nil {
		return nil, v.engine.checkCorruption(err)
	}
	return resumeKey, v.engine.checkCorruption(v.disk.close())
}

func (v *View) mergeRecords(visit func(key []byte, record *Record) bool) (resumeKey []byte, err error) {
	changes := v.changes.records
	remainingBytes := v.options.MaxBytes
	var stored keyedRecord
	for stored.key = v.skipDeletedSpans(v.stored.seek(v.options.Span.Start)); len(changes) > 0 || stored.key != nil; {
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
		if next.Present || v.options.IsScan {
			if remainingBytes <= 0 {
				return bytes.Clone(next.key), nil
			}
			remainingBytes -= len(next.key) + len(next.Value) + recordOverhead
		}
		v.work.visitedCount++
		if order > 0 && (!next.Present || next.IsExpired(v.options.LogTime)) {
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
func (v *View) skipDeletedSpans(key []byte) []byte {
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
