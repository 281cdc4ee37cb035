package cache

// Each of the two parts of the staging area takes the inverse of stagingDivisor of the budget.
const (
	stagingDivisor = 32
	// stagedRecordOverhead is the memory of a stagedRecord in its map.
	stagedRecordOverhead = 128
)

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

type stagedRecord struct {
	key    []byte
	record Record
	stamp  Stamp
}

// stagingPart holds records from the disk for a moment, below all layers. It keeps one key of each hash.
type stagingPart struct {
	records map[uint32]stagedRecord
	bytes   []byte
	// lastStamp is the highest of records.
	lastStamp Stamp
}

func (p *stagingPart) getSize() int { return len(p.bytes) + len(p.records)*stagedRecordOverhead }

// Stage keeps a copy of record until a few further megabytes have been staged, without growing the active layer.
// record is the state of key, which misses the cache, on a version of the disk that has stamp.
func (c *Cache) Stage(key Key, record *Record, stamp Stamp) {
	part := &c.staging[0]
	if part.getSize() >= c.budget/stagingDivisor {
		c.staging[0], c.staging[1] = c.staging[1], c.staging[0]
		clear(part.records)
		part.bytes = part.bytes[:0]
		c.rotationCount++
	}
	if part.records == nil {
		part.records = map[uint32]stagedRecord{}
	}
	keyStart := len(part.bytes)
	valueStart := keyStart + len(key.Bytes)
	part.bytes = append(append(part.bytes, key.Bytes...), record.Value...)
	staged := stagedRecord{key: part.bytes[keyStart:valueStart], record: *record, stamp: stamp}
	if record.Present {
		staged.record.Value = part.bytes[valueStart:len(part.bytes):len(part.bytes)]
	}
	part.records[key.hash] = staged
	part.lastStamp = max(part.lastStamp, stamp)
}

// getStaged overwrites record with that of key, which no layer has, and reports whether it is staged.
func (c *Cache) getStaged(key Key, record *Record) bool {
	for index := range c.staging {
		part := &c.staging[index]
		if len(part.records) == 0 {
			continue
		}
		staged, isFound := part.records[key.hash]
		if isFound && c.HasLayer(staged.stamp) && string(staged.key) == string(key.Bytes) {
			*record = staged.record
			return true
		}
	}
	return false
}

// trimStaging frees the parts whose records have all become invalid.
func (c *Cache) trimStaging() {
	for index := range c.staging {
		if !c.HasLayer(c.staging[index].lastStamp) {
			c.staging[index] = stagingPart{}
		}
	}
}

// CountDiscards returns a number that grows whenever records leave the cache.
func (c *Cache) CountDiscards() uint64 { return c.evictionCount + c.rotationCount }
