package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
)

const (
	// maxLoadBytes bounds the records that one round reads from the disk, apart from the last.
	maxLoadBytes = 1 << 20
	// minPreloadMissCount is the blocks read for one entry from which the next entry is preloaded.
	minPreloadMissCount  = 8
	maxOperationsPerMiss = 16
)

type miss struct {
	key     []byte
	encoded []byte // The operation that needs key.
}

// loader reads the records that the cache lacks without holding the store's mutex, and then caches
// them. It reads in key order, because Pebble reopens a table whenever a seek leaves it.
//
// A round is begin, lookUp and openDisk under one shared lock of the mutex, and then loadMisses.
type loader struct {
	store  *Store
	record cache.Record

	cache         *cache.Cache
	evictionCount uint64
	disk          diskReader

	misses   []miss
	missKeys []byte
	// fills is the records that were not in the cache's active segment.
	fills recordBuffer
	// searchCount is the blocks that the last round read.
	searchCount int
}

func (l *loader) begin() {
	l.cache, l.evictionCount = l.store.cache, l.store.cache.EvictionCount()
	l.misses, l.missKeys = l.misses[:0], l.missKeys[:0]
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
	case cache.OlderSegment:
		l.fills.add(operation.dataKey.Bytes, &cache.Record{}) // fillCache copies it within the cache.
	}
	return source != cache.Miss
}

// openDisk fixes the version of the database that has the state of the misses.
func (l *loader) openDisk() (err error) {
	if len(l.misses) > 0 {
		l.disk, err = l.store.database.newPointReader()
	}
	return err
}

// loadMisses passes the record of each miss to visit. It returns the encoded operations that it
// left out because of maxLoadBytes. It does nothing if the round did not reach openDisk.
func (l *loader) loadMisses(visit func(encoded []byte, record *cache.Record)) (unloaded []byte, err error) {
	defer func() { l.cache = nil }() // A snapshot may replace the cache while the loader is idle.
	slices.SortFunc(l.misses, func(a, b miss) int { return bytes.Compare(a.key, b.key) })
	for index := 0; index < len(l.misses) && l.disk.Iterator != nil && err == nil; index++ {
		miss := &l.misses[index]
		if index > 0 && len(l.fills.bytes) >= maxLoadBytes {
			unloaded = append(unloaded, miss.encoded...)
		} else if err = l.disk.getRecord(miss.key, &l.record); err == nil {
			l.fills.add(miss.key, &l.record)
			visit(miss.encoded, &l.record)
		}
	}
	l.searchCount = l.disk.lookups.SearchCount()
	l.store.lookupCount.Add(uint64(l.searchCount))
	if err = errors.Join(err, l.disk.close()); err == nil && len(l.fills.records) > 0 {
		l.fillCache()
	}
	return unloaded, err
}

// fillCache puts l.fills into the active segment. Without an eviction since begin, a key that
// misses also missed then, and has not been written in between.
func (l *loader) fillCache() {
	s := l.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cache != l.cache || s.cache.EvictionCount() != l.evictionCount {
		return
	}
	for index := 0; index < len(l.fills.records) && s.canFillCache(); index++ {
		fill := &l.fills.records[index]
		key := cache.NewKey(fill.key)
		switch s.cache.Get(key, &l.record) {
		case cache.Miss:
			s.cache.Fill(key, &fill.Record)
		case cache.OlderSegment:
			s.cache.Fill(key, &l.record)
		}
	}
	s.maintainCache()
}

// canFillCache reports whether there is room for a clean record. During a checkpoint the active
// segment cannot be replaced, and a full one makes the node shed writes.
func (s *Store) canFillCache() bool {
	if s.checkpoint != nil {
		return s.cache.ActiveSize() < s.segmentLimit/2
	}
	return s.cache.ActiveSize() < s.segmentLimit
}

// preloadRecords caches the records that entry will read, if the previous entry read the disk.
// It only saves time, so it leaves every error for the application of the entry to find.
func (a *applier) preloadRecords(entry []byte) {
	// Filters answer for new keys, apart from false positives in proportion to the entry's size.
	isCold := a.missCount >= minPreloadMissCount && a.missCount*maxOperationsPerMiss >= a.operationCount
	a.missCount = 0
	a.operationCount = 0
	if !isCold {
		return
	}
	if version, kind, body, err := decodeEntryHeader(entry); err == nil && kind == kindOperations {
		a.findMisses(body, version)
		_, _ = a.loader.loadMisses(func([]byte, *cache.Record) {})
		a.missCount = a.loader.searchCount
	}
}

func (a *applier) findMisses(body []byte, version byte) {
	a.store.mutex.RLock()
	defer a.store.mutex.RUnlock()
	a.loader.begin()
	for len(body) > 0 {
		var batch batch
		batch, body, _ = decodeBatch(body, version)
		for rest := batch.operations; len(rest) > 0; {
			operations, err := a.window.decode(rest, a.store.cache)
			if err != nil {
				return
			}
			for index := range operations {
				operation := &operations[index]
				if rest = rest[len(operation.encoded):]; !operation.IsBlindPut() {
					a.loader.lookUp(operation)
				}
			}
		}
	}
	_ = a.loader.openDisk()
}
