package lookup

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
)

// MaxKeyCount is the most keys that one call of [Reader.GetMany] looks up.
const MaxKeyCount = blockio.MaxBatchCount

// Cost is the work of lookups.
type Cost struct {
	// SearchCount is the blocks that were searched, or left to the caller.
	SearchCount int
	// DiskReadCount is the reads of those blocks that the page cache could not serve.
	DiskReadCount int
}

// Add adds other to c.
func (c *Cost) Add(other Cost) {
	c.SearchCount += other.SearchCount
	c.DiskReadCount += other.DiskReadCount
}

// Answer is the outcome of one lookup.
type Answer struct {
	Result Result
	// Value is nil unless Result is [Found].
	Value []byte
	Cost  Cost
}

// search is a lookup in progress.
type search struct {
	Answer
	key  []byte
	hash uint64
	// keyIndex is the index of key among those of GetMany.
	keyIndex int
	// candidates is the tables that are yet to be searched, newest first.
	candidates []candidate
	// isInDeletedSpan is set after a table with a range deletion of key. The caller decides which versions that hides.
	isInDeletedSpan bool
	// The search waits for the block with blockIndex of its first candidate, which the read with readIndex brings.
	blockIndex int
	readIndex  int
}

// Get looks up key. The value is valid until the next call.
func (r *Reader) Get(key []byte) ([]byte, Result) {
	if r == nil {
		return nil, Unknown
	}
	hash := hashKey(key)
	if k := r.screened.find(key, hash, false); k != nil && !k.mayExist {
		return nil, Absent
	}
	r.loadCandidates(key, hash)
	s := &r.singleSearch
	*s = search{key: key, hash: hash, candidates: r.candidates}
	r.advanceSearch(s, nil)
	r.cost.Add(s.Cost)
	return s.Value, s.Result
}

// GetMany looks up the first of keys, with their disk reads in flight at the same time, and returns how many. It
// takes at least one, and no further one once their values and blocks have maxBytes. Ascending keys share reads.
//
// It passes each answer to visit, in any order. The answer is valid until visit returns, which must not use r.
func (r *Reader) GetMany(keys [][]byte, maxBytes int, visit func(keyIndex int, answer *Answer)) (count int) {
	keys = keys[:min(len(keys), MaxKeyCount)]
	if r == nil {
		for index := range keys {
			visit(index, &Answer{Result: Unknown})
		}
		return len(keys)
	}
	r.beginSearches(keys)
	finishSearch := func(s *search) {
		maxBytes -= len(s.Value)
		r.cost.Add(s.Cost)
		visit(s.keyIndex, &s.Answer)
	}
	batch := &r.batch
	if len(keys) == 1 {
		batch = nil // A lone read costs about as much through the page cache, which it fills.
	}
	for ; count < len(keys) && (count == 0 || r.batch.Size() < maxBytes); count++ {
		if s := &r.searches[count]; r.advanceSearch(s, batch) {
			finishSearch(s)
		}
	}
	for len(r.waiting) > 0 { // Only a false positive of a filter needs another round.
		for _, s := range r.finishReads(finishSearch) {
			if r.advanceSearch(s, &r.batch) {
				finishSearch(s)
			}
		}
	}
	clear(r.searches)
	return count
}

// beginSearches sets r.searches to those of keys. The probes of all their filters wait for memory together.
func (r *Reader) beginSearches(keys [][]byte) {
	r.searches = slices.Grow(r.searches[:0], len(keys))[:len(keys)]
	r.candidates = r.candidates[:0]
	var ends [MaxKeyCount]int
	for index, key := range keys {
		hash := hashKey(key)
		r.searches[index] = search{key: key, hash: hash, keyIndex: index}
		r.addCandidates(r.findInterval(key), hash, r.version.findAbsence(hash), anyBucket)
		ends[index] = len(r.candidates)
	}
	locateRows(r.candidates)
	start := 0
	for index, end := range ends[:len(keys)] {
		r.searches[index].candidates = r.candidates[start:end]
		start = end
	}
	r.prefetchBlockIndexes()
}

// indexProbe is a binary search among the abbreviations of blocks, whose result lies in [start, start+size].
type indexProbe struct {
	blocks       *blockIndex
	abbreviation uint64
	start, size  int
}

// prefetchBlockIndexes skips the candidates of each search that its filters exclude, and loads into the CPU's cache
// what it needs of the next one's index. The steps of all searches alternate, so their misses overlap. The result keeps
// the compiler from removing the loads.
//
//go:noinline
func (r *Reader) prefetchBlockIndexes() (sum uint32) {
	var memory [MaxKeyCount]indexProbe
	probes := memory[:0]
	maxSize := 0
	for index := range r.searches {
		s := &r.searches[index]
		if s.skipExcluded() && s.candidates[0].metadata != nil {
			x := s.candidates[0].metadata.blocks
			abbreviation := keyspace.Abbreviate(s.key[min(len(x.prefix), len(s.key)):])
			probes = append(probes, indexProbe{blocks: x, abbreviation: abbreviation, size: len(x.abbreviations)})
			maxSize = max(maxSize, len(x.abbreviations))
		}
	}
	for range bits.Len(uint(maxSize)) {
		for index := range probes {
			if p := &probes[index]; p.size > 0 {
				half := p.size / 2
				_, isBelow := bits.Sub64(p.blocks.abbreviations[p.start+half], p.abbreviation, 0)
				p.start += (p.size - half) & -int(isBelow)
				p.size = half
			}
		}
	}
	for index := range probes {
		sum += probes[index].blocks.offsets[probes[index].start]
	}
	return sum
}

// skipExcluded drops the first candidates whose filters lack the key, and reports whether one remains.
func (s *search) skipExcluded() bool {
	coefficients := getCoefficients(s.hash)
	for ; len(s.candidates) > 0; s.candidates = s.candidates[1:] {
		c := &s.candidates[0]
		if c.metadata != nil && len(c.metadata.deletedSpans) > 0 {
			s.isInDeletedSpan = s.isInDeletedSpan || c.metadata.deletedSpans.Contains(s.key)
		}
		if c.rows.matches(coefficients) {
			return true
		}
	}
	return false
}

// advanceSearch searches the tables of s until it has the answer, and then returns true. With a batch, it adds s to
// r.waiting instead of waiting for the disk.
func (r *Reader) advanceSearch(s *search, batch *blockio.Batch) (isDone bool) {
	for ; s.skipExcluded(); s.candidates = s.candidates[1:] {
		c := &s.candidates[0]
		s.Cost.SearchCount++
		if c.metadata == nil || s.isInDeletedSpan {
			s.Result = Unknown
			return true
		}
		s.blockIndex = c.metadata.blocks.findBlock(s.key)
		pairs, isQueued := r.loadBlock(s, batch)
		if isQueued {
			r.waiting = append(r.waiting, s)
			return false
		}
		if s.searchBlock(pairs) {
			return true
		}
	}
	s.Result = Absent
	return true
}

// loadBlock returns the block that s needs, or nil if that is queued in batch or cannot be read.
func (r *Reader) loadBlock(s *search, batch *blockio.Batch) (pairs *rowblk.Iter, isQueued bool) {
	c := &s.candidates[0]
	handle := c.metadata.blocks.getHandle(s.blockIndex)
	last := &r.lastBlocks[c.runIndex]
	if handle.Length > maxRetainedBlockSize {
		last = &r.largeBlock
	}
	if last.file == c.file && last.index == s.blockIndex {
		return &last.pairs, false
	}
	if count := len(r.waiting); count > 0 {
		if previous := r.waiting[count-1]; previous.candidates[0].file == c.file && previous.blockIndex == s.blockIndex {
			s.readIndex = previous.readIndex
			return nil, true
		}
	}
	last.file = nil
	s.readIndex = r.batch.Len()
	outcome := c.file.readInto(resizeBuffer(&last.buffer, handle), int64(handle.Offset), batch)
	if outcome == readFromDisk {
		s.Cost.DiskReadCount++
	}
	if outcome == readQueued || outcome == readFailed || initPairs(&last.pairs, last.buffer, handle) != nil {
		return nil, outcome == readQueued
	}
	last.file = c.file
	last.index = s.blockIndex
	return &last.pairs, false
}

// finishReads waits for the blocks of r.waiting, and empties that. It passes the searches that have their answer to
// finishSearch, and returns the others, which are valid until its next call.
func (r *Reader) finishReads(finishSearch func(*search)) (unfinished []*search) {
	r.batch.Wait()
	unfinished = r.unfinished[:0]
	var pairs *rowblk.Iter
	for index, s := range r.waiting {
		if index == 0 || s.readIndex != r.waiting[index-1].readIndex {
			data, isFromDisk := r.batch.GetResult(s.readIndex)
			if isFromDisk {
				s.Cost.DiskReadCount++
			}
			pairs = &r.batchPairs
			if data == nil || initPairs(pairs, data, s.candidates[0].metadata.blocks.getHandle(s.blockIndex)) != nil {
				pairs = nil
			}
		}
		if s.searchBlock(pairs) {
			finishSearch(s)
		} else {
			s.candidates = s.candidates[1:]
			unfinished = append(unfinished, s)
		}
	}
	r.batch.Reset()
	r.waiting = r.waiting[:0]
	r.unfinished = unfinished
	return unfinished
}

// searchBlock looks for the key in pairs, the block of its first candidate, which is nil if it could not be read.
// Unless isDone, older tables decide.
func (s *search) searchBlock(pairs *rowblk.Iter) (isDone bool) {
	if pairs == nil {
		s.Result = Unknown
		return true
	}
	pair := pairs.SeekGE(s.key, 0) // The newest version of a key comes first.
	if pair == nil || !bytes.Equal(pair.K.UserKey, s.key) {
		s.candidates[0].file.falsePositiveCount.Add(1)
		return false
	}
	s.Result = classifyKind(pair.Kind())
	switch s.Result {
	case Found:
		s.Value = pair.InPlaceValue()
	case Deleted:
		s.Result = Absent
	}
	return true
}
