package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/cache"
)

const (
	// maxLoadBytes bounds the records that one round reads from the disk, apart from the last.
	maxLoadBytes = 1 << 20
)

type miss struct {
	key []byte
	tag []byte
}

// Loader is a [Reader] that collects the misses of many keys, reads them together, and then caches them. It reads in
// key order, because Pebble reopens a table whenever a seek leaves it.
//
// A round is Begin, LookUp and EndLookUps under one shared lock of the mutex, and then LoadSome or LoadAll without it.
type Loader struct {
	Reader
	record Record

	cacheGeneration uint64
	evictionCount   uint64

	misses   []miss
	missKeys []byte
	// fills is the records that were not in the cache's active layer.
	fills recordBuffer
	// searchCount is the blocks that the last round read.
	searchCount int
}

// NewLoader returns a loader, which keeps its buffers between rounds.
func (e *Engine) NewLoader() Loader { return Loader{Reader: e.NewReader()} }

// Begin starts a round.
func (l *Loader) Begin() {
	l.cacheGeneration = l.engine.cacheGeneration
	l.evictionCount = l.engine.cache.EvictionCount()
	l.misses = l.misses[:0]
	l.missKeys = l.missKeys[:0]
	l.fills.reset()
}

// LookUp overwrites record with key's and returns true, or notes a miss with tag, which it keeps for the round.
func (l *Loader) LookUp(key Key, tag []byte, record *Record) bool {
	source := l.GetCached(key, record)
	switch source {
	case cache.Miss:
		start := len(l.missKeys)
		l.missKeys = append(l.missKeys, key.Bytes...)
		l.misses = append(l.misses, miss{l.missKeys[start:], tag})
	case cache.OlderLayer:
		l.fills.add(key.Bytes, &Record{}) // fillCache copies it within the cache.
	}
	return source != cache.Miss
}

// EndLookUps fixes the version of the disk that has the state of the misses.
func (l *Loader) EndLookUps() error {
	if len(l.misses) == 0 {
		return nil
	}
	return l.OpenDisk()
}

// LoadSome passes the tag and the record of each miss to visit. It returns the concatenated tags of those that it left
// out because of their size. It visits none if the round did not reach EndLookUps.
func (l *Loader) LoadSome(visit func(tag []byte, record *Record)) (unloaded []byte, err error) {
	return l.load(visit, false)
}

// LoadAll is LoadSome for keys that must be read in one round. It leaves out none, but may cache only some.
func (l *Loader) LoadAll(visit func(tag []byte, record *Record)) error {
	_, err := l.load(visit, true)
	return err
}

// CountLoadedBlocks returns the blocks that the last round has searched.
func (l *Loader) CountLoadedBlocks() int { return l.searchCount }

func (l *Loader) load(visit func(tag []byte, record *Record), loadsAll bool) (unloaded []byte, err error) {
	slices.SortFunc(l.misses, func(a, b miss) int { return bytes.Compare(a.key, b.key) })
	for index := 0; index < len(l.misses) && l.disk.Iterator != nil && err == nil; index++ {
		if index%PrefetchCount == 0 {
			l.prefetchFilters(l.misses[index:min(index+PrefetchCount, len(l.misses))])
		}
		miss := &l.misses[index]
		isFull := index > 0 && len(l.fills.bytes) >= maxLoadBytes
		if isFull && !loadsAll {
			unloaded = append(unloaded, miss.tag...)
			continue
		}
		err = l.GetStored(miss.key, &l.record)
		if err == nil && !isFull {
			l.fills.add(miss.key, &l.record)
		}
		if err == nil {
			visit(miss.tag, &l.record)
		}
	}
	l.searchCount = l.CountSearches()
	l.ChargeSearches()
	err = errors.Join(err, l.Close())
	if err == nil && len(l.fills.records) > 0 {
		l.fillCache()
	}
	return unloaded, err
}

// prefetchFilters lets the lookups of misses wait for memory at the same time.
func (l *Loader) prefetchFilters(misses []miss) {
	var keys [PrefetchCount][]byte
	for index := range misses {
		keys[index] = misses[index].key
	}
	l.PrefetchStored(keys[:len(misses)], nil)
}

// fillCache puts l.fills into the active layer. Without an eviction since Begin, a key that
// misses also missed then, and has not been written in between.
func (l *Loader) fillCache() {
	e := l.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.cacheGeneration != l.cacheGeneration || e.cache.EvictionCount() != l.evictionCount {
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

// canFillCache reports whether the cache has the capacity for a clean record. During a checkpoint the active
// layer cannot be replaced, and a full one makes the node shed writes.
func (e *Engine) canFillCache() bool {
	if e.checkpoint != nil {
		return e.cache.ActiveSize() < e.layerLimit/2
	}
	return e.cache.ActiveSize() < e.layerLimit
}
