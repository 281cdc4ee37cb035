package lookup

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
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

// probe is a table whose bounds contain the key of a lookup.
type probe struct {
	file     *file
	metadata *metadata
	runIndex int
	// line is the key's part of the filter, or nil if only Pebble can decide.
	line *[filterLineSize]byte
}

// Reader reads one version of the database. It is not safe for concurrent use.
type Reader struct {
	index *Index
	runs  []run
	// lastBlocks is the block that Get last read in each run, so ascending keys share reads.
	lastBlocks []loadedBlock
	largeBlock loadedBlock
	// probes is the tables of the keys from probedStart up to probedEnd, unless probedStart is empty.
	probes                 []probe
	probedStart, probedEnd []byte
	iterator               Iterator
	// searchCount is the blocks that Get has searched.
	searchCount int
	// candidate is a buffer of EstimateEnd.
	candidate []byte
}

// NewReader returns a reader of the contents at the last Refresh. It never blocks. Without such a
// listing it returns nil, which is a valid reader that knows no key.
func (x *Index) NewReader() *Reader {
	runs := x.runs.Load()
	if runs == nil {
		return nil
	}
	reader := x.readers.Get().(*Reader)
	reader.index = x
	reader.runs = *runs
	reader.searchCount = 0
	if len(reader.lastBlocks) < len(*runs) {
		reader.lastBlocks = make([]loadedBlock, len(*runs))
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
			r.searchCount++ // Pebble searches at least one.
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
		index := run.search(key)
		if index == len(run) {
			continue
		}
		t := run[index]
		bound := t.start
		if bytes.Compare(t.start, key) <= 0 {
			bound = t.end
			r.probes = append(r.probes, probe{file: t.file, metadata: t.file.getMetadata(), runIndex: runIndex})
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
	r.searchCount++
	blocks := p.metadata.blocks
	index := blocks.findBlock(key)
	handle, last := blocks.getHandle(index), &r.lastBlocks[p.runIndex]
	if handle.Length > maxRetainedBlockSize {
		last = &r.largeBlock
	}
	if last.file != p.file || last.index != index {
		last.file = nil
		if !p.file.read(handle, &last.buffer) || initPairs(&last.pairs, last.buffer, handle) != nil {
			return nil, Unknown, true
		}
		last.file = p.file
		last.index = index
	}
	pair := last.pairs.SeekGE(key, 0) // The newest version of a key comes first.
	if pair == nil || !bytes.Equal(pair.K.UserKey, key) {
		return nil, Absent, false
	}
	switch result = classifyKind(pair.Kind()); result {
	case Found:
		return pair.InPlaceValue(), Found, true
	case Deleted:
		return nil, Absent, true
	default:
		return nil, Unknown, true
	}
}

// SearchCount returns the number of blocks that Get has searched.
func (r *Reader) SearchCount() int {
	if r == nil {
		return 0
	}
	return r.searchCount
}

// Close releases the reader.
func (r *Reader) Close() {
	if r != nil {
		r.iterator.release()
		for index := range r.runs {
			r.lastBlocks[index].file = nil
		}
		clear(r.probes[:cap(r.probes)])
		r.runs = nil
		r.largeBlock.file = nil
		r.probedStart = r.probedStart[:0]
		r.index.readers.Put(r)
	}
}
