// Package cache is a write-back cache of ordered records that the garbage collector does not scan.
//
// The cache is a short list of layers. Writes go to the newest, in place. [Cache.Freeze] makes
// that layer immutable in constant time, so that a checkpoint can write it without a lock. Once
// written, it serves reads until it is evicted as a whole, oldest first. A record that is read from
// an older layer should be filled into the newest, which keeps a hot set cached.
//
// The caller holds a reader-writer lock: methods that change the cache need it exclusively. Keys
// are not empty and have less than 64 KiB.
package cache

import (
	"hash/maphash"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// maxLayerCount bounds the hash tables that a miss probes.
const maxLayerCount = 4

// Record is the state of a key. The zero Record is an absent key.
type Record = semantics.Record

// hashSeed affects only the order of slots, which is never observed.
var hashSeed = maphash.MakeSeed()

// Key is a key with its hash.
type Key struct {
	Bytes []byte
	hash  uint32 // Never 0.
}

// NewKey returns the Key of key, which it aliases. The buckets of an idempotency record share one hash.
func NewKey(key []byte) Key {
	prefix, digest := layout.SplitBucketKey(key)
	hash := maphash.Bytes(hashSeed, prefix)
	if digest != nil {
		hash += maphash.Bytes(hashSeed, digest)
	}
	return Key{key, uint32(hash) | 1<<31}
}

// Source says where a lookup found its answer.
type Source uint8

// The sources.
const (
	Miss Source = iota // The disk has the key's current state.
	ActiveLayer
	OlderLayer
)

// Cache is the layers in front of one database.
type Cache struct {
	budget int
	pool   chunkPool
	active *Layer
	// older is newest first. Invariant: only older[0] can be dirty.
	older []*Layer
	// olderSize is the bytes of older.
	olderSize     int
	evictionCount uint64
	// staging is newest first. stagingDropCount counts the parts that have left it.
	staging          []stagingPart
	stagingDropCount uint64
}

// New returns an empty cache that evicts clean layers to stay within budget bytes.
func New(budget int) *Cache {
	c := &Cache{budget: budget}
	c.active = newLayer(&c.pool, 0)
	return c
}

// SetBudget changes the budget. The next Trim enforces it.
func (c *Cache) SetBudget(budget int) { c.budget = budget }

// SortConcurrently passes the sorting of new keys to submit, which runs a task later or never. Writes
// then do not wait for it. Without this call, it happens while the keys are in the CPU's cache.
func (c *Cache) SortConcurrently(submit func(task func())) { c.active.order.submitSort = submit }

// Prefetch loads the memory that lookups of keys will read into the CPU's cache. The result
// has no meaning: it keeps the compiler from removing the loads.
//
//go:noinline
func (c *Cache) Prefetch(keys []Key) (sum uint64) {
	sum = c.active.prefetchSlots(keys)
	for _, layer := range c.older {
		sum += layer.prefetchSlots(keys)
	}
	for _, part := range c.staging {
		sum += part.prefetchSlots(keys)
	}
	return sum + c.active.prefetchNodes(keys)
}

// Get overwrites record with key's state, unless it returns [Miss]. The value aliases the cache.
func (c *Cache) Get(key Key, record *Record) Source {
	layer := c.active
	source := ActiveLayer
	for index := 0; ; index++ {
		if n, _ := layer.findNode(key); n != nil {
			layer.arena.readNode(n, record)
			return source
		}
		if layer.IsDeleted(key.Bytes) {
			*record = Record{}
			return ActiveLayer // There is no record to promote.
		}
		if index == len(c.older) {
			if c.getStaged(key, record) {
				return OlderLayer
			}
			return Miss
		}
		layer = c.older[index]
		source = OlderLayer
	}
}

// MayHaveChanged is false if the disk has the current record, if there is one, of every key with key's hash.
// A span deletion may still hide that record.
func (c *Cache) MayHaveChanged(key Key) bool {
	return c.active.hasHash(key.hash) || len(c.older) > 0 && c.older[0].isDirty && c.older[0].hasHash(key.hash)
}

// Put stores a copy of record as dirty.
func (c *Cache) Put(key Key, record *Record) {
	c.active.isDirty = true
	c.active.setRecord(key, record, stateDirty)
}

// Fill stores a copy of record as clean. record must be key's current state, and the active layer
// must not have key.
func (c *Cache) Fill(key Key, record *Record) { c.active.setRecord(key, record, 0) }

// DeleteSpan makes every key of span absent. The cache keeps span's slices.
func (c *Cache) DeleteSpan(span keyspace.Span) { c.active.deleteSpan(span) }

// Freeze starts a new active layer and returns the previous one, which no longer changes. It must be
// marked clean before the next call. Instead of a clean one, which may be evicted while the caller
// reads it, Freeze returns an empty layer.
func (c *Cache) Freeze() *Layer {
	frozen := c.active
	if invariants.Enabled && len(c.older) > 0 && c.older[0].isDirty {
		invariants.Fail("a layer is frozen while the previous one, with %d records, is dirty", c.older[0].NodeCount())
	}
	if frozen.arena.nodeCount == 0 && !frozen.isDirty {
		// The slots were sized for the previous layer, and may alone exceed a limit that has shrunk since.
		frozen.slots = make([]uint64, minSlotCount)
		return newLayer(&c.pool, 0) // An idle group keeps its read cache.
	}
	c.active = newLayer(&c.pool, frozen.arena.nodeCount)
	c.active.order.submitSort = frozen.order.submitSort
	c.older = slices.Insert(c.older, 0, frozen)
	c.olderSize += frozen.Size()
	c.Trim()
	if !frozen.isDirty {
		return newLayer(&c.pool, 0)
	}
	return frozen
}

// MarkClean notes that the disk has the frozen layer's changes.
func (c *Cache) MarkClean(frozen *Layer) { frozen.isDirty = false }

// GetDirtyLayers returns the layers with changes that the disk may lack, newest first.
func (c *Cache) GetDirtyLayers() []*Layer {
	var layers []*Layer
	if c.active.isDirty {
		layers = append(layers, c.active)
	}
	if len(c.older) > 0 && c.older[0].isDirty {
		layers = append(layers, c.older[0])
	}
	return layers
}

// Trim evicts clean layers while the cache exceeds its budget. It invalidates aliased values.
func (c *Cache) Trim() {
	for last := len(c.older) - 1; last >= 0 && !c.older[last].isDirty; last-- {
		if c.ActiveSize()+c.olderSize <= c.budget && len(c.older) < maxLayerCount {
			break
		}
		c.evictOldestLayer()
	}
	for len(c.pool.chunks) > 0 && c.Size() > c.budget {
		c.pool.getChunk()
	}
}

func (c *Cache) evictOldestLayer() {
	last := len(c.older) - 1
	evicted := c.older[last]
	c.older[last] = nil
	c.older = c.older[:last]
	c.olderSize -= evicted.Size()
	c.evictionCount++
	c.trimStaging()
	evicted.order.finishSorts() // No sort may read a chunk that is reused.
	c.pool.addChunks(evicted.arena.chunks)
}

// EvictionCount returns how many layers have been evicted.
func (c *Cache) EvictionCount() uint64 { return c.evictionCount }

// ActiveSize returns the bytes of the active layer.
func (c *Cache) ActiveSize() int { return c.active.Size() }

// Size returns the bytes of the whole cache.
func (c *Cache) Size() int {
	return c.ActiveSize() + c.olderSize + len(c.pool.chunks)*chunkSize + c.getStagingSize()
}
