package lookup

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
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
	// lastBlocks is the block that a lookup last read in each run, so ascending keys share reads.
	lastBlocks []loadedBlock
	largeBlock loadedBlock
	// interval is that of the last key.
	interval   int
	candidates []candidate
	// screened is the keys of the last call of Screen, and single the last key that was not among them.
	screened, single screening
	bucketIndexes    bucketIndexCache
	iterator         Iterator
	cost             Cost
	// singleSearch is that of Get, which would otherwise allocate it.
	singleSearch search
	// searches is those of GetMany. waiting is the ones whose blocks are queued in batch, in the order of those reads.
	searches   []search
	waiting    []*search
	unfinished []*search
	batch      blockio.Batch
	batchPairs rowblk.Iter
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
	reader.cost = Cost{}
	if len(reader.lastBlocks) < len(v.runs) {
		reader.lastBlocks = make([]loadedBlock, len(v.runs))
	}
	reader.screened.reset(nil, nil)
	return reader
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

// readBlocks is [readExtent] for a file that may have been unloaded. It reports whether it succeeded.
func (r *Reader) readBlocks(f *file, extent block.Handle, buffer *[]byte) bool {
	outcome := f.readInto(resizeBuffer(buffer, extent), int64(extent.Offset), nil)
	if outcome == readFromDisk {
		r.cost.DiskReadCount++
	}
	return outcome != readFailed
}

// GetCost returns that of the reader's lookups.
func (r *Reader) GetCost() Cost {
	if r == nil {
		return Cost{}
	}
	return r.cost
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
	r.singleSearch = search{}
	r.largeBlock.file = nil
	r.index.readers.Put(r)
}
