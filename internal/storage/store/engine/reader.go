package engine

import "github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/cache"

// PrefetchCount is about the number of loads from memory that a core can have in flight.
const PrefetchCount = 32

// Source says where [Reader.GetCached] has found its answer.
type Source = cache.Source

// Miss is the [Source] of a key whose state is on the disk.
const Miss = cache.Miss

// Reader reads single records at one entry, in two steps: first from memory, while the caller holds the mutex, and then
// the misses from the disk, for which it need not. It may be used again after Close.
type Reader struct {
	engine *Engine
	disk   diskReader
}

// NewReader returns a reader.
func (e *Engine) NewReader() Reader { return Reader{engine: e} }

// Prefetch lets the next lookups of about [PrefetchCount] keys wait for memory at the same time. The caller holds the
// mutex.
func (r *Reader) Prefetch(keys []Key) { r.engine.cache.Prefetch(keys) }

// GetCached overwrites record with key's, unless it returns [Miss]. The caller holds the mutex, and the value is valid
// until it releases that or writes key.
func (r *Reader) GetCached(key Key, record *Record) Source { return r.engine.cache.Get(key, record) }

// MayHaveChanged is false if the disk has the current record, if there is one, of key in every bucket. A span deletion
// may still hide that record. The caller holds the mutex.
func (r *Reader) MayHaveChanged(key Key) bool { return r.engine.cache.MayHaveChanged(key) }

// OpenDisk fixes the version of the disk that has the misses, unless one is open. The caller has held the mutex since
// those misses. The calls below need it.
func (r *Reader) OpenDisk() (err error) {
	if r.disk.Iterator == nil {
		r.disk, err = r.engine.database.newPointReader()
	}
	return r.engine.checkCorruption(err)
}

// PrefetchStored lets the next calls of GetStored, and of SelectBuckets with buckets, wait for memory at the same time.
func (r *Reader) PrefetchStored(keys [][]byte, buckets []int64) { r.disk.lookups.Screen(keys, buckets) }

// SelectBuckets appends those of buckets, which ascend, in which the disk may have key. key is a bucket key, whose
// bucket it overwrites. It reads no block.
func (r *Reader) SelectBuckets(selected []int64, key []byte, buckets []int64) []int64 {
	return r.disk.lookups.SelectBuckets(selected, key, buckets)
}

// GetStored overwrites record with that of key, which has missed. The value is valid until r is used again.
func (r *Reader) GetStored(key []byte, record *Record) error {
	previousCount := r.CountSearches()
	err := r.disk.getRecord(key, record)
	if observe := r.engine.observeLookup.Load(); observe != nil && r.CountSearches() > previousCount {
		(*observe)(key, r.CountSearches()-previousCount)
	}
	return r.engine.checkCorruption(err)
}

// ObserveLookups makes every [Reader.GetStored] that searches blocks call observe, which must not block.
func (e *Engine) ObserveLookups(observe func(key []byte, searchCount int)) {
	e.observeLookup.Store(&observe)
}

// CountSearches returns the blocks that have been searched since OpenDisk, or 0.
func (r *Reader) CountSearches() int { return r.disk.lookups.SearchCount() }

// ChargeSearches adds those blocks to [Engine.CountWork].
func (r *Reader) ChargeSearches() { r.engine.lookupCount.Add(uint64(r.CountSearches())) }

// Close releases the version of the disk, if one is open, and returns the error that stopped a read of it.
func (r *Reader) Close() error { return r.engine.checkCorruption(r.disk.close()) }
