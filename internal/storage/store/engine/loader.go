package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
)

// maxLoadBytes bounds the records that a loader holds, apart from the last.
const maxLoadBytes = 1 << 20

type miss struct {
	key      []byte
	tag      []byte
	isLoaded bool
}

// Loader is a [Reader] that collects the misses of many keys, reads them with their disk reads in flight at the same
// time, and then caches them. It reads in key order, so that the keys of one block share a read.
//
// A round is Begin, LookUp and EndLookUps under one shared lock of the mutex, and then LoadSome, LoadAll or Preload
// without it.
type Loader struct {
	Reader
	record Record

	// cacheGeneration and stamp are those at Begin.
	cacheGeneration uint64
	stamp           cache.Stamp

	misses   []miss
	missKeys []byte
	// bucketKeys stand for a miss in each of buckets in which a table may have them.
	bucketKeys      [][]byte
	buckets         []int64
	selectedBuckets []int64
	// fills is the records from the disk, and promotions the keys that were cached outside the active layer.
	fills      recordBuffer
	promotions recordBuffer
	// hasSearched says for each of fills whether its lookup has searched a block. Only those are worth staging.
	hasSearched []bool
	batchKeys   [MaxBatchCount][]byte
	// cost is that of the last round.
	cost Cost
}

// NewLoader returns a loader, which keeps its buffers between rounds.
func (e *Engine) NewLoader(purpose Purpose) Loader {
	return Loader{Reader: Reader{engine: e, purpose: purpose}}
}

// Begin starts a round.
func (l *Loader) Begin() {
	l.cacheGeneration = l.engine.cacheGeneration
	l.stamp = l.engine.cache.GetStamp()
	l.misses = l.misses[:0]
	l.missKeys = l.missKeys[:0]
	l.bucketKeys = l.bucketKeys[:0]
	l.fills.reset()
	l.promotions.reset()
}

func (l *Loader) copyKey(key []byte) []byte {
	start := len(l.missKeys)
	l.missKeys = append(l.missKeys, key...)
	return l.missKeys[start:]
}

// LookUp overwrites record with key's and returns true, or notes a miss with tag, which it keeps for the round.
func (l *Loader) LookUp(key Key, tag []byte, record *Record) bool {
	source := l.GetCached(key, record)
	switch source {
	case cache.Miss:
		l.misses = append(l.misses, miss{key: l.copyKey(key.Bytes), tag: tag})
	case cache.OlderLayer:
		l.promotions.add(key.Bytes, &Record{})
	}
	return source != cache.Miss
}

// LookUpBuckets notes key, a bucket key, for a Preload of its records in buckets. Those ascend, and are the same for
// all keys of a round.
func (l *Loader) LookUpBuckets(key Key, buckets []int64) {
	if len(buckets) > 0 && !l.MayHaveChanged(key) {
		l.bucketKeys = append(l.bucketKeys, l.copyKey(key.Bytes))
		l.buckets = append(l.buckets[:0], buckets...)
	}
}

// EndLookUps fixes the version of the disk that has the state of the misses.
func (l *Loader) EndLookUps() error {
	if len(l.misses) == 0 && len(l.bucketKeys) == 0 {
		return nil
	}
	return l.OpenDisk()
}

// LoadSome passes the tag and the record of each miss to visit. It returns the concatenated tags of those that it left
// out because of their size. It visits none if the round did not reach EndLookUps.
func (l *Loader) LoadSome(visit func(tag []byte, record *Record)) (unloaded []byte, err error) {
	remaining, err := l.loadMisses(l.sortMisses(), visit)
	for _, left := range remaining {
		unloaded = append(unloaded, left.tag...)
	}
	return unloaded, l.endRound(err, false)
}

// LoadAll is LoadSome for keys that must be read in one round. It leaves out none.
func (l *Loader) LoadAll(visit func(tag []byte, record *Record)) error {
	remaining, err := l.loadMisses(l.sortMisses(), visit)
	for len(remaining) > 0 && err == nil {
		l.fillCache(false)
		remaining, err = l.loadMisses(remaining, visit)
	}
	return l.endRound(err, false)
}

// Preload caches the records of the misses, up to about maxBytes, for a reader or an entry that needs them next. Unlike
// the other calls, it does so even if the active layer is full. They stay until [Engine.CountDiscards] changes.
func (l *Loader) Preload(maxBytes int) error {
	l.expandBucketKeys()
	ignoreRecord := func([]byte, *Record) {}
	remaining, err := l.loadMisses(l.sortMisses(), ignoreRecord)
	for size := maxLoadBytes; len(remaining) > 0 && err == nil && size < maxBytes; size += maxLoadBytes {
		l.fillCache(true)
		remaining, err = l.loadMisses(remaining, ignoreRecord)
	}
	return l.endRound(err, true)
}

// GetRoundCost returns that of the last round.
func (l *Loader) GetRoundCost() Cost { return l.cost }

// CountDiscards returns a number that changes whenever records leave the cache. The caller holds the mutex.
func (e *Engine) CountDiscards() uint64 { return e.cacheGeneration<<48 + e.cache.CountDiscards() }

// expandBucketKeys adds a miss for each bucket in which a table may have one of l.bucketKeys.
func (l *Loader) expandBucketKeys() {
	if !l.isDiskOpen() {
		return
	}
	for keys := range slices.Chunk(l.bucketKeys, PrefetchCount) {
		l.PrefetchStored(keys, l.buckets)
		for _, key := range keys {
			l.selectedBuckets = l.SelectBuckets(l.selectedBuckets[:0], key, l.buckets)
			for _, bucket := range l.selectedBuckets {
				lookup.SetBucket(key, bucket)
				l.misses = append(l.misses, miss{key: l.copyKey(key)})
			}
		}
	}
}

// sortMisses returns the misses that the round can load.
func (l *Loader) sortMisses() []miss {
	if !l.isDiskOpen() {
		return nil
	}
	l.engine.readAhead.recordRound(len(l.misses))
	slices.SortFunc(l.misses, func(a, b miss) int { return bytes.Compare(a.key, b.key) })
	return l.misses
}

// loadMisses visits the first of misses and adds them to l.fills, until that is full. It returns the others.
func (l *Loader) loadMisses(misses []miss, visit func(tag []byte, record *Record)) (remaining []miss, err error) {
	l.hasSearched = l.hasSearched[:len(l.fills.records)]
	searchCount := l.CountSearches()
	acceptRecord := func(index int, record *Record) {
		l.hasSearched = append(l.hasSearched, l.CountSearches() > searchCount)
		searchCount = l.CountSearches()
		loaded := &misses[index]
		loaded.isLoaded = true
		l.fills.add(loaded.key, record)
		visit(loaded.tag, record)
	}
	for len(misses) > 0 && len(l.fills.bytes) < maxLoadBytes {
		keys := l.batchKeys[:min(len(misses), len(l.batchKeys))]
		for index := range keys {
			keys[index] = misses[index].key
		}
		count, err := l.GetManyStored(keys, maxLoadBytes-len(l.fills.bytes), acceptRecord)
		for index := 0; index < count && err == nil && len(l.fills.bytes) < maxLoadBytes; index++ {
			if !misses[index].isLoaded {
				err = l.GetStored(keys[index], &l.record)
				if err == nil {
					acceptRecord(index, &l.record)
				}
			}
		}
		if err != nil {
			return nil, err
		}
		unloaded := slices.DeleteFunc(misses[:count], func(m miss) bool { return m.isLoaded })
		misses = misses[count-len(unloaded):]
		copy(misses, unloaded)
	}
	return misses, nil
}

// endRound releases the disk, and calls fillCache unless the round has failed.
func (l *Loader) endRound(err error, mayStage bool) error {
	l.cost = l.GetCost()
	l.ChargeSearches()
	err = errors.Join(err, l.Close())
	if err == nil {
		l.fillCache(mayStage)
	}
	return err
}

// fillCache moves l.fills and l.promotions into the active layer, while that has capacity. If mayStage, it stages
// the other fills.
func (l *Loader) fillCache(mayStage bool) {
	if len(l.fills.records) == 0 && len(l.promotions.records) == 0 {
		return
	}
	defer l.fills.reset()
	defer l.promotions.reset()
	e := l.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.cacheGeneration != l.cacheGeneration || !e.cache.HasLayer(l.stamp) {
		return // A key that misses may have been written since Begin.
	}
	for index := 0; index < len(l.promotions.records) && e.canFillCache(); index++ {
		key := cache.NewKey(l.promotions.records[index].key)
		if e.cache.Get(key, &l.record) == cache.OlderLayer {
			e.cache.Fill(key, &l.record)
		}
	}
	var keys [PrefetchCount]Key
	for index := 0; index < len(l.fills.records) && (mayStage || e.canFillCache()); index++ {
		if index%PrefetchCount == 0 {
			for offset, fill := range l.fills.records[index:min(index+PrefetchCount, len(l.fills.records))] {
				keys[offset] = cache.NewKey(fill.key)
			}
			e.cache.Prefetch(keys[:min(PrefetchCount, len(l.fills.records)-index)])
		}
		fill := &l.fills.records[index]
		switch key := keys[index%PrefetchCount]; {
		case e.cache.Get(key, &l.record) != cache.Miss:
		case e.canFillCache():
			e.cache.Fill(key, &fill.Record)
		case l.hasSearched[index]:
			e.cache.Stage(key, &fill.Record, l.stamp)
		}
	}
	e.maintainCache()
}

// canFillCache reports whether the cache has the capacity for a clean record. During a checkpoint the active
// layer cannot be replaced, and a full one makes the node shed writes.
func (e *Engine) canFillCache() bool {
	if e.checkpoint != nil {
		return e.cache.ActiveSize() < e.layerLimit/2
	}
	return e.cache.ActiveSize() < e.layerLimit
}
