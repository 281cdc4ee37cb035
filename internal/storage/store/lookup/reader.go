package lookup

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// maxRetainedBlockSize is the largest block that a reader keeps for each run.
const maxRetainedBlockSize = 16 << 10

// loadedBlock is the verified block at index of file, unless file is nil.
type loadedBlock struct {
	file   *file
	index  int
	buffer []byte
	pairs  rowblk.Iter
}

// candidate is a table whose bounds contain the key of a lookup.
type candidate struct {
	member
	// metadata is nil if only Pebble can read the table.
	metadata *metadata
	line     *filterLine
	// bucketIndex is used by SelectBuckets.
	bucketIndex int
}

// Reader reads one version of the database. It is not safe for concurrent use.
type Reader struct {
	index   *Index
	version *version
	// lastBlocks is the block that Get last read in each run, so ascending keys share reads.
	lastBlocks []loadedBlock
	largeBlock loadedBlock
	// interval is that of the last key.
	interval int
	// absence is the result of findAbsence for the last key.
	absence    uint8
	candidates []candidate
	// bucketIndexes describes the last buckets that had their own tables, in indexedVersion.
	bucketIndexes  []prefixIndex
	indexedVersion uint64
	iterator       Iterator
	// searchCount is the blocks that Get has searched.
	searchCount int
	// hashes is a buffer of Prefetch, and estimate one of EstimateEnd.
	hashes   []uint64
	estimate []byte
}

// NewReader returns a reader of the contents at the last Refresh. It never blocks. Without such a
// listing it returns nil, which is a valid reader that knows no key.
func (x *Index) NewReader() *Reader {
	v := x.version.Load()
	if v == nil {
		return nil
	}
	reader := x.readers.Get().(*Reader)
	reader.index = x
	reader.version = v
	reader.interval = 0
	reader.searchCount = 0
	if len(reader.lastBlocks) < len(v.runs) {
		reader.lastBlocks = make([]loadedBlock, len(v.runs))
	}
	if reader.indexedVersion != v.number {
		reader.indexedVersion = v.number
		reader.bucketIndexes = reader.bucketIndexes[:0]
	}
	return reader
}

// Get returns key's value, which is valid until the next call.
func (r *Reader) Get(key []byte) ([]byte, Result) {
	if r == nil {
		return nil, Unknown
	}
	probe := r.loadCandidates(key)
	// Pebble decides which versions a range deletion hides.
	isInDeletedSpan := false
	for index := range r.candidates {
		c := &r.candidates[index]
		if c.metadata != nil && len(c.metadata.deletedSpans) > 0 {
			isInDeletedSpan = isInDeletedSpan || c.metadata.deletedSpans.Contains(key)
		}
		if !probe.matches(c.line) {
			continue
		}
		r.searchCount++
		if c.metadata == nil || isInDeletedSpan {
			return nil, Unknown
		}
		if value, result, isFinal := r.searchTable(c, key); isFinal {
			return value, result
		}
	}
	return nil, Absent
}

// MayContain is false if no table has key. It reads no block.
func (r *Reader) MayContain(key []byte) bool {
	if r == nil {
		return true
	}
	probe := r.loadCandidates(key)
	return slices.ContainsFunc(r.candidates, func(c candidate) bool { return probe.matches(c.line) })
}

// loadCandidates sets candidates to the tables of key.
func (r *Reader) loadCandidates(key []byte) filterProbe {
	if !r.version.isInInterval(key, r.interval) {
		r.interval = r.version.findInterval(key)
	}
	hash := hashKey(key)
	r.candidates = r.candidates[:0]
	r.absence = r.version.findAbsence(hash)
	r.addCandidates(r.interval, hash, 0)
	prefetchLines(r.candidates)
	return newFilterProbe(hash)
}

func (r *Reader) addCandidates(interval int, hash uint64, bucketIndex int) {
	for _, m := range r.version.getMembers(interval) {
		if m.summaryBit&r.absence != 0 {
			continue
		}
		c := candidate{member: m, metadata: m.file.getMetadata(), line: &fullLine, bucketIndex: bucketIndex}
		if c.metadata != nil {
			c.line = c.metadata.filter.getLine(hash)
		}
		r.candidates = append(r.candidates, c)
	}
}

// prefetchLines makes the cache misses of all filters overlap. The result keeps the compiler from
// removing the loads.
//
//go:noinline
//nolint:unparam // See above.
func prefetchLines(candidates []candidate) (sum byte) {
	for index := range candidates {
		sum += candidates[index].line[0]
	}
	return sum
}

// SelectBuckets appends those of buckets, which ascend, in which a table may have key. key is a bucket key,
// whose bucket it overwrites. It reads no block.
func (r *Reader) SelectBuckets(selected []int64, key []byte, buckets []int64) []int64 {
	if r == nil || len(buckets) == 0 {
		return append(selected, buckets...)
	}
	v := r.version
	digestStart := len(key) - layout.DigestSize
	bucketBytes := key[digestStart-layout.BucketSize:]
	setBucket := func(index int) { binary.BigEndian.PutUint64(bucketBytes, uint64(buckets[index])) }
	hash := hashKey(key)
	r.candidates = r.candidates[:0]
	r.absence = v.findAbsence(hash)
	// A key with few records has all its buckets in one interval.
	isInOneInterval := false
	setBucket(0)
	if len(r.bucketIndexes) == 0 || !bytes.HasPrefix(key, r.bucketIndexes[0].prefix) {
		r.interval = v.findInterval(key)
		setBucket(len(buckets) - 1)
		isInOneInterval = v.isInInterval(key, r.interval)
	}
	if isInOneInterval {
		r.addCandidates(r.interval, hash, 0)
	}
	for index := 0; index < len(buckets) && !isInOneInterval; index++ {
		setBucket(index)
		r.addCandidates(r.getBucketIndex(index, key[:digestStart]).findInterval(v, key), hash, index)
	}
	prefetchLines(r.candidates)
	probe := newFilterProbe(hash)
	previousIndex := -1
	for index := range r.candidates {
		c := &r.candidates[index]
		if c.bucketIndex == previousIndex || !probe.matches(c.line) {
			continue
		}
		if isInOneInterval {
			return append(selected, buckets...)
		}
		selected = append(selected, buckets[c.bucketIndex])
		previousIndex = c.bucketIndex
	}
	return selected
}

// getBucketIndex returns bucketIndexes[index], which it makes the index of prefix.
func (r *Reader) getBucketIndex(index int, prefix []byte) *prefixIndex {
	if index == len(r.bucketIndexes) {
		r.bucketIndexes = append(r.bucketIndexes, prefixIndex{})
	}
	x := &r.bucketIndexes[index]
	if !bytes.Equal(x.prefix, prefix) {
		x.reset(r.version, prefix)
	}
	return x
}

// searchTable looks for key in the block of c's table. Unless isFinal, older tables decide.
func (r *Reader) searchTable(c *candidate, key []byte) (value []byte, result Result, isFinal bool) {
	blocks := c.metadata.blocks
	index := blocks.findBlock(key)
	handle := blocks.getHandle(index)
	last := &r.lastBlocks[c.runIndex]
	if handle.Length > maxRetainedBlockSize {
		last = &r.largeBlock
	}
	if last.file != c.file || last.index != index {
		last.file = nil
		if !c.file.read(handle, &last.buffer) || initPairs(&last.pairs, last.buffer, handle) != nil {
			return nil, Unknown, true
		}
		last.file = c.file
		last.index = index
	}
	pair := last.pairs.SeekGE(key, 0) // The newest version of a key comes first.
	if pair == nil || !bytes.Equal(pair.K.UserKey, key) {
		return nil, Absent, false
	}
	result = classifyKind(pair.Kind())
	switch result {
	case Found:
		return pair.InPlaceValue(), Found, true
	case Deleted:
		return nil, Absent, true
	default:
		return nil, Unknown, true
	}
}

// SearchCount returns the number of blocks that Get has searched, or has left to Pebble.
func (r *Reader) SearchCount() int {
	if r == nil {
		return 0
	}
	return r.searchCount
}

// Close releases the reader.
func (r *Reader) Close() {
	if r == nil {
		return
	}
	r.iterator.release()
	for index := range r.version.runs {
		r.lastBlocks[index].file = nil
	}
	clear(r.candidates[:cap(r.candidates)])
	r.version = nil
	r.largeBlock.file = nil
	r.index.readers.Put(r)
}
