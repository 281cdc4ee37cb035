package cache

import "slices"

// Each of the two parts of the staging area takes the inverse of stagingDivisor of the budget.
const stagingDivisor = 32

// Stamp is the number of a layer, counted from the cache's first. A read takes that of the oldest layer that is dirty
// or active when it fixes its version of the disk. Each change that this version lacks is in that layer or a newer
// one. So until that layer is evicted, a key that misses the cache has the state that the read has found.
type Stamp uint64

// GetStamp returns that of the current version of the disk.
func (c *Cache) GetStamp() Stamp {
	stamp := Stamp(c.evictionCount) + Stamp(len(c.older))
	if len(c.older) > 0 && c.older[0].isDirty {
		stamp--
	}
	return stamp
}

// HasLayer reports whether the layer of stamp, and so each newer one, is still cached.
func (c *Cache) HasLayer(stamp Stamp) bool { return stamp >= Stamp(c.evictionCount) }

// stagingPart holds records from the disk for a moment, below all layers. It ends with the layer of firstStamp.
type stagingPart struct {
	*Layer
	// firstStamp and lastStamp are the lowest and the highest of its records.
	firstStamp Stamp
	lastStamp  Stamp
}

// Stage keeps a copy of record until a few further megabytes have been staged, without growing the active layer.
// record is the state of key, which misses the cache, on a version of the disk that has stamp. The cache has the layer
// of stamp.
func (c *Cache) Stage(key Key, record *Record, stamp Stamp) {
	if len(c.staging) == 0 || stamp > c.staging[0].lastStamp || c.staging[0].Size() >= c.budget/stagingDivisor+chunkSize {
		part := stagingPart{Layer: newLayer(&c.pool, 0), firstStamp: stamp, lastStamp: stamp}
		part.isUnordered = true
		c.staging = slices.Insert(c.staging, 0, part)
		c.trimStaging()
	}
	part := &c.staging[0]
	part.firstStamp = min(part.firstStamp, stamp)
	part.setRecord(key, record, 0)
}

// getStaged overwrites record with that of key, which no layer has, and reports whether it is staged.
func (c *Cache) getStaged(key Key, record *Record) bool {
	for _, part := range c.staging {
		if n, _ := part.findNode(key); n != nil {
			part.arena.readNode(n, record)
			return true
		}
	}
	return false
}

// trimStaging keeps the two newest parts, unless a record of theirs may be stale.
func (c *Cache) trimStaging() {
	for index, part := range slices.Backward(c.staging) {
		if index >= 2 || !c.HasLayer(part.firstStamp) {
			c.staging = slices.Delete(c.staging, index, index+1)
			c.pool.addChunks(part.arena.chunks)
			c.stagingDropCount++
		}
	}
}

func (c *Cache) getStagingSize() (size int) {
	for _, part := range c.staging {
		size += part.Size()
	}
	return size
}

// CountDiscards returns a number that grows whenever records leave the cache.
func (c *Cache) CountDiscards() uint64 { return c.evictionCount + c.stagingDropCount }
