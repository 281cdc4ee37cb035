package lookup

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

const (
	filterPolicyName = "hollowbrook.SplitBlockBloom"
	filterBlockName  = "fullfilter." + filterPolicyName
	// A line is one cache line. A key sets one bit in each of its words.
	filterLineSize = 64
	filterWordSize = 8
)

// FilterPolicy is the split block Bloom filter of tables, with this many bits for each key. 10 bits give 1%
// false positives, and 14 give 0.2%.
//
// Unlike Pebble's own filter, it lets a lookup hash its key once for all tables and load their lines
// together, and it has one answer for all buckets of an idempotency record.
type FilterPolicy int

// Name implements [pebble.FilterPolicy]. The name is stored in each table.
func (FilterPolicy) Name() string { return filterPolicyName }

// MayContain implements [pebble.FilterPolicy].
func (FilterPolicy) MayContain(_ pebble.FilterType, data, key []byte) bool {
	probe := newFilterProbe(hashKey(key))
	return probe.matches(filter(data).getLine(probe.hash))
}

// NewWriter implements [pebble.FilterPolicy].
func (p FilterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter {
	return &filterWriter{bitsPerKey: int(p)}
}

type filterWriter struct {
	bitsPerKey int
	summary    *Summary
	// hashes is in chunks, so that it is not copied as it grows.
	hashes [][]uint64
}

func (w *filterWriter) AddKey(key []byte) {
	const chunkSize = 2 << 10
	if len(w.hashes) == 0 || len(w.hashes[len(w.hashes)-1]) == chunkSize {
		w.hashes = append(w.hashes, make([]uint64, 0, chunkSize))
	}
	last := &w.hashes[len(w.hashes)-1]
	*last = append(*last, hashKey(key))
}

func (w *filterWriter) Finish(buffer []byte) []byte {
	keyCount := 0
	for _, chunk := range w.hashes {
		keyCount += len(chunk)
	}
	lines := make(filter, (keyCount*w.bitsPerKey/8/filterLineSize+1)*filterLineSize)
	for _, chunk := range w.hashes {
		if w.summary != nil {
			w.summary.addHashes(chunk)
		}
		for _, hash := range chunk {
			probe := newFilterProbe(hash)
			line := lines.getLine(hash)
			for index, mask := range &probe.masks {
				word := line[index*filterWordSize:]
				binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
			}
		}
	}
	w.hashes = nil
	return append(buffer, lines...)
}

// hashKey is part of the table format.
func hashKey(key []byte) uint64 {
	prefix, digest := layout.SplitBucketKey(key)
	if digest == nil {
		return xxhash.Sum64(key)
	}
	return xxhash.Sum64(prefix) ^ binary.LittleEndian.Uint64(digest)
}

// filter is a whole number of lines. It is empty for a table with another kind of filter.
type filter []byte

type filterLine [filterLineSize]byte

// fullLine matches every key.
var fullLine = func() (line filterLine) {
	for index := range line {
		line[index] = 0xff
	}
	return line
}()

// getLine returns the only bits that decide about the key with hash.
func (f filter) getLine(hash uint64) *filterLine {
	if len(f) < filterLineSize {
		return &fullLine
	}
	index, _ := bits.Mul64(hash, uint64(len(f)/filterLineSize))
	return (*filterLine)(f[index*filterLineSize:])
}

// filterProbe is the bits that a key sets in its line of any filter.
type filterProbe struct {
	hash  uint64
	masks [filterLineSize / filterWordSize]uint64
}

func newFilterProbe(hash uint64) (probe filterProbe) {
	probe.hash = hash
	// The line depends on the high bits of hash, and the masks on the low ones. They overlap only in a filter
	// of over 4 MiB.
	for index := range probe.masks {
		probe.masks[index] = 1 << (hash % 64)
		hash /= 64
	}
	return probe
}

func (p *filterProbe) matches(line *filterLine) bool {
	word := binary.LittleEndian.Uint64
	missing := p.masks[0]&^word(line[0:]) | p.masks[1]&^word(line[8:]) |
		p.masks[2]&^word(line[16:]) | p.masks[3]&^word(line[24:]) |
		p.masks[4]&^word(line[32:]) | p.masks[5]&^word(line[40:]) |
		p.masks[6]&^word(line[48:]) | p.masks[7]&^word(line[56:])
	return missing == 0
}
