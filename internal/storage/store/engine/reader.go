package engine

import (
	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
)

// PrefetchCount is about the number of loads from memory that a core can have in flight.
const PrefetchCount = 32

// MaxBatchCount is the most keys that one call of [Reader.GetManyStored] reads.
const MaxBatchCount = lookup.MaxKeyCount

// Source says where [Reader.GetCached] has found its answer.
type Source = cache.Source

// Miss is the [Source] of a key whose state is on the disk.
const Miss = cache.Miss

// Cost is the work of the lookups of keys that have missed the cache.
type Cost = lookup.Cost

// Purpose says what a record is read for.
type Purpose uint8

// The purposes.
const (
	ForRead Purpose = iota
	ForEntry
)

// LookupObserver receives each lookup or scan that has had a cost. It must not block, or keep key.
type LookupObserver func(key []byte, purpose Purpose, cost Cost)

// Reader reads single records at one entry, in two steps: first from memory, while the caller holds the mutex, and then
// the misses from the disk, for which it need not. It may be used again after Close.
type Reader struct {
	engine  *Engine
	purpose Purpose
	disk    diskReader
}

// NewReader returns a reader.
func (e *Engine) NewReader() Reader { return Reader{engine: e} }

// Prefetch lets the next lookups of about [PrefetchCount] keys wait for memory at the same time. The caller holds the
// mutex.
func (r *Reader) Prefetch(keys []Key) { r.engine.cache.Prefetch(keys) }

// GetCached overwrites record with key's, unless it returns [Miss]. The caller holds the mutex, and the value is valid
// until it releases that or writes key.
func (r *Reader) GetCached(key Key, record *Record) Source { return r.engine.cache.Get(key, record) }

// IsInDeletedSpan reports whether the cache has the deletion of a span with key. It then has every later record of that
// span. The caller holds the mutex.
func (r *Reader) IsInDeletedSpan(key Key) bool { return r.engine.cache.IsInDeletedSpan(key.Bytes) }

// MayHaveChanged is false if the disk has the current record, if there is one, of key in every bucket. A span deletion
// may still hide that record. The caller holds the mutex.
func (r *Reader) MayHaveChanged(key Key) bool { return r.engine.cache.MayHaveChanged(key) }

// OpenDisk fixes the version of the disk that has the misses, unless one is open. The caller has held the mutex since
// those misses. The calls below need it.
func (r *Reader) OpenDisk() error {
	if !r.isDiskOpen() {
		r.disk = r.engine.database.newPointReader()
	}
	return nil
}

func (r *Reader) isDiskOpen() bool { return r.disk.Iterator != nil }

// PrefetchStored lets the next calls of GetStored, and of SelectBuckets with buckets, wait for memory at the same time.
func (r *Reader) PrefetchStored(keys [][]byte, buckets []int64) { r.disk.lookups.Screen(keys, buckets) }

// SelectBuckets appends those of buckets, which ascend, in which the disk may have key. key is a bucket key, whose
// bucket it overwrites. It reads no block.
func (r *Reader) SelectBuckets(selected []int64, key []byte, buckets []int64) []int64 {
	return r.disk.lookups.SelectBuckets(selected, key, buckets)
}

// GetStored overwrites record with that of key, which has missed. The value is valid until r is used again.
func (r *Reader) GetStored(key []byte, record *Record) error {
	previous := r.GetCost()
	err := r.disk.getRecord(key, record)
	total := r.GetCost()
	r.reportLookup(key, Cost{
		SearchCount:   total.SearchCount - previous.SearchCount,
		DiskReadCount: total.DiskReadCount - previous.DiskReadCount,
	})
	return r.engine.checkCorruption(err)
}

// GetManyStored reads the first count of keys, which have missed, with their disk reads in flight at the same time. It
// takes at least one, and no further one at about maxBytes. It passes the records to visit in any order, and each is
// valid until visit returns. It skips the rare keys that only GetStored can read.
func (r *Reader) GetManyStored(
	keys [][]byte, maxBytes int, visit func(keyIndex int, record *Record),
) (count int, err error) {
	var record Record
	count = r.disk.lookups.GetMany(keys, maxBytes, func(index int, answer *lookup.Answer) {
		if answer.Result == lookup.Unknown || err != nil {
			return
		}
		if invariants.Enabled {
			r.disk.checkLookup(keys[index], answer.Value)
		}
		r.reportLookup(keys[index], answer.Cost)
		record = Record{}
		if answer.Result == lookup.Found {
			err = decodeRecordValue(answer.Value, &record)
		}
		if err == nil {
			visit(index, &record)
		}
	})
	return count, r.engine.checkCorruption(err)
}

func (r *Reader) reportLookup(key []byte, cost Cost) {
	if observe := r.engine.observeLookup.Load(); observe != nil && cost != (Cost{}) {
		(*observe)(key, r.purpose, cost)
	}
}

// ObserveLookups sets the observer of all readers.
func (e *Engine) ObserveLookups(observe LookupObserver) { e.observeLookup.Store(&observe) }

// GetCost returns that of the lookups since OpenDisk.
func (r *Reader) GetCost() Cost { return r.disk.lookups.GetCost() }

// CountSearches returns the blocks that those lookups have searched.
func (r *Reader) CountSearches() int { return r.GetCost().SearchCount }

// ChargeSearches adds their cost to [Engine.CountWork] and [Engine.MeasureDisk].
func (r *Reader) ChargeSearches() {
	if cost := r.GetCost(); cost != (Cost{}) {
		r.engine.lookupCount.Add(uint64(cost.SearchCount))
		r.engine.diskReadCount.Add(uint64(cost.DiskReadCount))
	}
}

// chargeScan counts the disk reads of a client's scan, which has begun at the storage key start.
func (e *Engine) chargeScan(start []byte, disk diskReader) {
	r := Reader{engine: e, disk: disk}
	r.reportLookup(start, r.GetCost())
	r.ChargeSearches()
}

// MeasureDisk returns the disk reads that client operations have caused, and how many a second the disk can serve.
func (e *Engine) MeasureDisk() (readCount uint64, maxReadRate float64) {
	return e.diskReadCount.Load(), e.disk.GetMaxReadRate()
}

// CountDiskReads returns the first result of [Engine.MeasureDisk].
func (e *Engine) CountDiskReads() uint64 { return e.diskReadCount.Load() }

// Close releases the version of the disk, if one is open, and returns the error that stopped a read of it.
func (r *Reader) Close() error { return r.engine.checkCorruption(r.disk.close()) }
