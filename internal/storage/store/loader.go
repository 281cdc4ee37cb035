package store

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
)

const (
	// maxLoadBytes bounds the records that one round reads from the disk, apart from the last.
	maxLoadBytes = 1 << 20
)

type miss struct {
	key     []byte
	encoded []byte // The operation that needs key.
}

// loader reads the records that the cache lacks without holding the engine's mutex, and then caches
// them. It reads in key order, because Pebble reopens a table whenever a seek leaves it.
//
// A round is begin, lookUp and openDisk under one shared lock of the mutex, and then loadMisses.
type loader struct {
	engine *engine
	record cache.Record

	cache         *cache.Cache
	evictionCount uint64
	disk          diskReader

	misses   []miss
	missKeys []byte
	// fills is the records that were not in the cache's active layer.
	fills recordBuffer
	// searchCount is the blocks that the last round read.
	searchCount int
}

func (l *loader) begin() {
	l.cache = l.engine.cache
	l.evictionCount = l.cache.EvictionCount()
	l.misses = l.misses[:0]
	l.missKeys = l.missKeys[:0]
	l.fills.reset()
}

// lookUp sets l.record to the operation's record and returns true, or notes a miss.
func (l *loader) lookUp(operation *decodedOperation) bool {
	source := l.cache.Get(operation.dataKey, &l.record)
	switch source {
	case cache.Miss:
		start := len(l.missKeys)
		l.missKeys = append(l.missKeys, operation.dataKey.Bytes...)
		l.misses = append(l.misses, miss{l.missKeys[start:], operation.encoded})
	case cache.OlderLayer:
		l.fills.add(operation.dataKey.Bytes, &cache.Record{}) // fillCache copies it within the cache.
	}
	return source != cache.Miss
}

// openDisk fixes the version of the database that has the state of the misses.
func (l *loader) openDisk() (err error) {
	if len(l.misses) > 0 {
		l.disk, err = l.engine.database.newPointReader()
	}
	return err
}

// loadMisses passes the record of each miss to visit. It returns the encoded operations that it
// left out because of maxLoadBytes. It does nothing if the round did not reach openDisk.
func (l *loader) loadMisses(visit func(encoded []byte, record *cache.Record)) (unloaded []byte, err error) {
	return l.load(visit, false)
}

// loadAllMisses is loadMisses for operations that must see one state. Those beyond maxLoadBytes are not cached.
func (l *loader) loadAllMisses(visit func(encoded []byte, record *cache.Record)) error {
	_, err := l.load(visit, true)
	return err
}

func (l *loader) load(visit func(encoded []byte, record *cache.Record), loadsAll bool) (unloaded []byte, err error) {
	defer func() { l.cache = nil }() // A snapshot may replace the cache while the loader is idle.
	slices.SortFunc(l.misses, func(a, b miss) int { return bytes.Compare(a.key, b.key) })
	for index := 0; index < len(l.misses) && l.disk.Iterator != nil && err == nil; index++ {
		if index%prefetchCount == 0 {
			l.prefetchFilters(l.misses[index:min(index+prefetchCount, len(l.misses))])
		}
		miss := &l.misses[index]
		isFull := index > 0 && len(l.fills.bytes) >= maxLoadBytes
		if isFull && !loadsAll {
			unloaded = append(unloaded, miss.encoded...)
			continue
		}
		err = l.disk.getRecord(miss.key, &l.record)
		if err == nil && !isFull {
			l.fills.add(miss.key, &l.record)
		}
		if err == nil {
			visit(miss.encoded, &l.record)
		}
	}
	l.searchCount = l.disk.lookups.SearchCount()
	l.engine.lookupCount.Add(uint64(l.searchCount))
	err = errors.Join(err, l.disk.close())
	if err == nil && len(l.fills.records) > 0 {
		l.fillCache()
	}
	return unloaded, err
}

// prefetchFilters lets the lookups of misses wait for memory at the same time.
func (l *loader) prefetchFilters(misses []miss) {
	var keys [prefetchCount][]byte
	for index := range misses {
		keys[index] = misses[index].key
	}
	l.disk.lookups.Screen(keys[:len(misses)], nil)
}

// fillCache puts l.fills into the active layer. Without an eviction since begin, a key that
// misses also missed then, and has not been written in between.
func (l *loader) fillCache() {
	e := l.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.cache != l.cache || e.cache.EvictionCount() != l.evictionCount {
		return
	}
	for index := 0; index < len(l.fills.records) && e.canFillCache(); index++ {
		fill := &l.fills.records[index]
		key := cache.NewKey(fill.key)
		switch e.cache.Get(key, &l.record) {
		case cache.Miss:
			e.cache.Fill(key, &fill.Record)
		case cache.OlderLayer:
			e.cache.Fill(key, &l.record)
		}
	}
	e.maintainCache()
}

// canFillCache reports whether there is room for a clean record. During a checkpoint the active
// layer cannot be replaced, and a full one makes the node shed writes.
func (e *engine) canFillCache() bool {
	if e.checkpoint != nil {
		return e.cache.ActiveSize() < e.layerLimit/2
	}
	return e.cache.ActiveSize() < e.layerLimit
}

// prefetchKeys yields keys, each after the prefetch of its [prefetchBuffer]. The caller holds the mutex.
func (e *engine) prefetchKeys(keys []cache.Key) iter.Seq[cache.Key] {
	return func(yield func(cache.Key) bool) {
		for index, key := range keys {
			if index%prefetchCount == 0 {
				e.cache.Prefetch(keys[index:min(index+prefetchCount, len(keys))])
			}
			if !yield(key) {
				return
			}
		}
	}
}
