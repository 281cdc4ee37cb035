package lookup

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// maxRetainedBlockSize is the largest block that a reader keeps for each run.
const maxRetainedBlockSize = 16 << 10

// loadedBlock is the verified block at index of table, unless table is nil.
type loadedBlock struct {
	table  *table
	index  int
	buffer []byte
	pairs  rowblk.Iter
}

// probe is a table whose bounds contain the key of a lookup.
type probe struct {
	table    *table
	metadata *metadata
	runIndex int
	// line is the key's part of the filter, or nil if only Pebble can decide.
	line *[filterLineSize]byte
}

// Reader reads one version of the database. It is not safe for concurrent use.
type Reader struct {
	index *Index
	runs  [][]*table
	// lastBlocks is the block that Get last read in each run, so ascending keys share reads.
	lastBlocks []loadedBlock
	largeBlock loadedBlock
	// probes is the tables of the keys from probedStart up to probedEnd, unless probedStart is empty.
	probes                 []probe
	probedStart, probedEnd []byte
	iterator               Iterator
	// candidate is a buffer of EstimateEnd.
	candidate []byte
}

// NewReader returns a reader of db's current contents. It returns nil while the index is off, which
// is a valid reader that knows no key.
func (x *Index) NewReader(db *pebble.DB) *Reader {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.listTables(db); !x.isListed {
		return nil
	}
	reader := x.readers.Get().(*Reader)
	reader.index, reader.runs = x, x.runs
	if len(reader.lastBlocks) < len(x.runs) {
		reader.lastBlocks = make([]loadedBlock, len(x.runs))
	}
	return reader
}

// Get returns key's value, which is valid until the next call.
func (r *Reader) Get(key []byte) ([]byte, Result) {
	if r == nil {
		return nil, Unknown
	}
	if len(r.probedStart) == 0 || bytes.Compare(key, r.probedStart) < 0 || !keyspace.IsBeforeEnd(key, r.probedEnd) {
		r.selectTables(key)
	}
	hash, probes := hashKey(key), r.probes
	for index := range probes {
		p := &probes[index]
		if p.line = nil; p.metadata != nil && !p.metadata.deletedSpans.Contains(key) {
			p.line = p.metadata.filter.getLine(hash)
		}
	}
	prefetchLines(probes)
	for index := range probes {
		if p := &probes[index]; p.line == nil {
			return nil, Unknown
		} else if p.metadata.filter.mayContain(p.line, hash) {
			if value, result, isFinal := r.searchTable(p, key); isFinal {
				return value, result
			}
		}
	}
	return nil, Absent
}

// selectTables sets probes to the tables whose bounds contain key.
func (r *Reader) selectTables(key []byte) {
	r.probes, r.probedStart, r.probedEnd = r.probes[:0], append(r.probedStart[:0], key...), nil
	for runIndex, run := range r.runs {
		index := searchRun(run, key)
		if index == len(run) {
			continue
		}
		t := run[index]
		bound := t.smallest
		if bytes.Compare(t.smallest, key) <= 0 {
			bound, r.probes = t.largest, append(r.probes, probe{table: t, metadata: t.getMetadata(), runIndex: runIndex})
		}
		if keyspace.IsBeforeEnd(bound, r.probedEnd) {
			r.probedEnd = bound
		}
	}
}

// prefetchLines makes the cache misses of all filters overlap. The result keeps the compiler from
// removing the loads.
//
//go:noinline
func prefetchLines(probes []probe) (sum byte) {
	for index := range probes {
		if line := probes[index].line; line != nil {
			sum += line[0] + line[filterLineSize-1]
		}
	}
	return sum
}

// searchTable looks for key in the block of p's table. Unless isFinal, older tables decide.
func (r *Reader) searchTable(p *probe, key []byte) (value []byte, result Result, isFinal bool) {
	blocks := p.metadata.blocks
	index := blocks.findBlock(key)
	if index == len(blocks.entries) {
		return nil, Absent, false
	}
	handle, last := blocks.getHandle(index), &r.lastBlocks[p.runIndex]
	if handle.Length > maxRetainedBlockSize {
		last = &r.largeBlock
	}
	if last.table != p.table || last.index != index {
		if last.table = nil; !p.table.read(handle, &last.buffer) || initPairs(&last.pairs, last.buffer, handle) != nil {
			return nil, Unknown, true
		}
		last.table, last.index = p.table, index
	}
	pair := last.pairs.SeekGE(key, 0) // The newest version of a key comes first.
	if pair == nil || !bytes.Equal(pair.K.UserKey, key) {
		return nil, Absent, false
	}
	if result = classifyKind(pair.Kind()); result == Found {
		value = pair.InPlaceValue()
	}
	return value, result, true
}

// Close releases the reader.
func (r *Reader) Close() {
	if r != nil {
		r.iterator.release()
		for index := range r.runs {
			r.lastBlocks[index].table = nil
		}
		clear(r.probes[:cap(r.probes)])
		r.runs, r.largeBlock.table, r.probedStart = nil, nil, r.probedStart[:0]
		r.index.readers.Put(r)
	}
}
