package lookup

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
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

// Reader reads one version of the database. It is not safe for concurrent use.
type Reader struct {
	index   *Index
	version *version
	// lastBlocks is the block that Get last read in each run, so ascending keys share reads.
	lastBlocks []loadedBlock
	largeBlock loadedBlock
	// interval is that of the last key.
	interval   int
	candidates []candidate
	// screened is the keys of the last call of Screen, and single the last key that was not among them.
	screened, single screening
	bucketIndexes    bucketIndexCache
	iterator         Iterator
	// searchCount is the blocks that Get has searched.
	searchCount int
	// estimate is a buffer of EstimateEnd.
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
	reader.screened.reset(nil, nil)
	return reader
}

// Get returns key's value, which is valid until the next call.
func (r *Reader) Get(key []byte) ([]byte, Result) {
	if r == nil {
		return nil, Unknown
	}
	hash := hashKey(key)
	if k := r.screened.find(key, hash, false); k != nil && !k.mayExist {
		return nil, Absent
	}
	r.loadCandidates(key, hash)
	coefficients := getCoefficients(hash)
	// Pebble decides which versions a range deletion hides.
	isInDeletedSpan := false
	for index := range r.candidates {
		c := &r.candidates[index]
		if c.metadata != nil && len(c.metadata.deletedSpans) > 0 {
			isInDeletedSpan = isInDeletedSpan || c.metadata.deletedSpans.Contains(key)
		}
		if !c.rows.matches(coefficients) {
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

// isAbsent reports whether key certainly has no value.
func (x *Index) isAbsent(key []byte) bool {
	reader := x.NewReader()
	defer reader.Close()
	_, result := reader.Get(key)
	return result == Absent || result == Deleted
}

// MayContain is false if no table has key. It reads no block.
func (r *Reader) MayContain(key []byte) bool {
	if r == nil {
		return true
	}
	hash := hashKey(key)
	if k := r.screened.find(key, hash, false); k != nil {
		return k.mayExist
	}
	r.loadCandidates(key, hash)
	return slices.ContainsFunc(r.candidates, func(c candidate) bool { return c.rows.matches(getCoefficients(hash)) })
}

// loadCandidates sets candidates to the tables of key.
func (r *Reader) loadCandidates(key []byte, hash uint64) {
	r.candidates = r.candidates[:0]
	r.addCandidates(r.findInterval(key), hash, r.version.findAbsence(hash), anyBucket)
	locateRows(r.candidates)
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
		c.file.falsePositiveCount.Add(1)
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
