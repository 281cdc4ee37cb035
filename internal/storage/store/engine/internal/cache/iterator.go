package cache

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// maxBatchSize is the most nodes that an iterator loads together. A checkpoint pauses often, and the nodes that it
// has not written by then leave the CPU's cache.
const maxBatchSize = 256

// A run that has supplied most of a batch offers loadGrowthFactor times as many nodes to the next. Ascending keys make
// runs that do not interleave, and each batch visits all of them.
const loadGrowthFactor = 8

// cursor is a position in one run.
type cursor struct {
	rest []reference
	// loadedCount is the nodes at the start of rest that have been loaded.
	loadedCount int
	// takenCount is the nodes that the last batch has taken.
	takenCount int
}

// runSearch is a binary search whose result lies in [start, start+size].
type runSearch struct {
	abbreviation uint64
	start, size  int
}

// Iterator yields a layer's records in key order. It is valid until the layer changes or is
// evicted. The zero Iterator is ready for Seek, which reuses its memory.
//
// It loads the next nodes of all runs together, and sorts those that precede every other. A heap of the runs
// would wait for memory more often, and compare whole keys.
type Iterator struct {
	layer   *Layer
	end     []byte
	cursors []cursor
	// loadCount is the nodes of each run that a batch considers. It is at least 2, so that one precedes the limit.
	loadCount int
	// maxLoadCount bounds that of the one run that has supplied most of the last batch.
	maxLoadCount int
	// batch is in key order, and its nodes from batchIndex on are yet to be yielded.
	batch        []reference
	batchIndex   int
	visitedCount int
	searches     []runSearch
	sorter       sorter
}

// NewIterator returns an iterator that is positioned before span, for reading all of it.
func (s *Layer) NewIterator(span keyspace.Span) *Iterator {
	iterator := &Iterator{}
	iterator.Seek(s, span, math.MaxInt)
	return iterator
}

// Seek positions the iterator before span of s. The caller expects to read expectedCount records.
func (i *Iterator) Seek(s *Layer, span keyspace.Span, expectedCount int) {
	runs := s.getRuns()
	i.layer = s
	i.end = span.End
	i.visitedCount = 0
	i.maxLoadCount = min(expectedCount, maxBatchSize)
	i.loadCount = i.maxLoadCount/max(len(runs), 1) + 2
	i.batch = i.batch[:0]
	i.batchIndex = 0
	i.cursors = i.cursors[:0]
	i.searchAbbreviations(runs, span.Start)
	for index := range runs {
		run := &runs[index]
		start := i.searches[index].start
		if start < len(run.addresses) && run.abbreviations[start] == i.searches[index].abbreviation {
			start = s.searchRun(*run, span.Start)
		}
		// The abbreviations spare a short span the nodes beyond its end.
		end := len(run.addresses)
		if len(span.End) > 0 {
			firstBatch := run.abbreviations[start:min(start+i.loadCount, end)]
			endAbbreviation := run.abbreviateBound(span.End)
			if count := slices.IndexFunc(firstBatch, func(a uint64) bool { return a > endAbbreviation }); count >= 0 {
				end = start + count
			}
		}
		if start < end {
			i.cursors = append(i.cursors, cursor{rest: run.addresses[start:end]})
		}
	}
}

// Close drops the references to the layer.
func (i *Iterator) Close() {
	clear(i.cursors[:cap(i.cursors)])
	i.layer = nil
	i.end = nil
	i.cursors = i.cursors[:0]
	i.batch = i.batch[:0]
}

// abbreviateBound returns a value that no lower key of the run exceeds in its abbreviation, and that
// exceeds the abbreviation of no higher key.
func (r *sortedRun) abbreviateBound(key []byte) uint64 {
	if suffix, hasPrefix := bytes.CutPrefix(key, r.prefix); hasPrefix {
		return keyspace.Abbreviate(suffix)
	}
	return uint64(max(bytes.Compare(key, r.prefix), 0)) * math.MaxUint64
}

// searchAbbreviations sets the start of each search to the number of abbreviations in its run that are
// below key's. The searches advance together and without branches, so their cache misses overlap.
func (i *Iterator) searchAbbreviations(runs []sortedRun, key []byte) {
	searches := i.searches[:0]
	maxSize := 0
	for index := range runs {
		run := &runs[index]
		searches = append(searches, runSearch{abbreviation: run.abbreviateBound(key), size: len(run.addresses)})
		maxSize = max(maxSize, len(run.addresses))
	}
	for range bits.Len(uint(maxSize)) {
		for index := range searches {
			if search := &searches[index]; search.size > 0 {
				half := search.size / 2
				_, isBelow := bits.Sub64(runs[index].abbreviations[search.start+half], search.abbreviation, 0)
				search.start += (search.size - half) & -int(isBelow)
				search.size = half
			}
		}
	}
	i.searches = searches
}

// loadNodes loads the first nodes of each cursor, and returns the lowest key after which a run has more.
func (i *Iterator) loadNodes() (limit []byte) {
	a := &i.layer.arena
	for index := range i.cursors {
		c := &i.cursors[index]
		count := i.loadCount
		if 2*c.takenCount > len(i.batch) {
			count = max(count, min(loadGrowthFactor*c.takenCount, i.maxLoadCount))
		}
		count = min(count, len(c.rest))
		a.prefetchNodes(c.rest[min(c.loadedCount, count):count])
		c.loadedCount = count
	}
	for _, c := range i.cursors {
		if key := a.getKey(c.rest[c.loadedCount-1]); c.loadedCount < len(c.rest) && keyspace.IsBeforeEnd(key, limit) {
			limit = key
		}
	}
	return limit
}

// fillBatch replaces the batch. That is empty only at the end.
func (i *Iterator) fillBatch() {
	a := &i.layer.arena
	limit := i.loadNodes()
	isLast := limit == nil || !keyspace.IsBeforeEnd(limit, i.end)
	if isLast {
		limit = i.end
	}
	i.batch = i.batch[:0]
	i.batchIndex = 0
	for index := range i.cursors {
		c := &i.cursors[index]
		isBeyondLimit := func(offset int) bool { return !keyspace.IsBeforeEnd(a.getKey(c.rest[offset]), limit) }
		c.takenCount = 0
		if isBeyondLimit(0) {
			continue
		}
		c.takenCount = sort.Search(c.loadedCount, isBeyondLimit)
		i.batch = append(i.batch, c.rest[:c.takenCount]...)
		c.rest = c.rest[c.takenCount:]
		c.loadedCount -= c.takenCount
	}
	i.cursors = slices.DeleteFunc(i.cursors, func(c cursor) bool { return isLast || len(c.rest) == 0 })
	i.sorter.sortNodes(a, i.batch, nil)
}

// takeNode returns the next node, or nil at the end.
func (i *Iterator) takeNode() node {
	if i.batchIndex >= len(i.batch) {
		i.fillBatch()
		if len(i.batch) == 0 {
			return nil
		}
	}
	i.batchIndex++
	i.visitedCount++
	return i.layer.arena.getBytes(i.batch[i.batchIndex-1])
}

// Next overwrites record with the next record, clean or dirty, and returns its key, or nil at the
// end. Both alias the layer.
func (i *Iterator) Next(record *Record) (key []byte) {
	n := i.takeNode()
	if n == nil {
		return nil
	}
	i.layer.arena.readNode(n, record)
	return n.getKey()
}

// NextDirty is [Iterator.Next] without the clean records.
func (i *Iterator) NextDirty(record *Record) (key []byte) {
	for n := i.takeNode(); n != nil; n = i.takeNode() {
		if n[stateOffset]&stateDirty != 0 {
			i.layer.arena.readNode(n, record)
			return n.getKey()
		}
	}
	return nil
}

// VisitedCount returns the nodes, clean or dirty, that the iterator has passed.
func (i *Iterator) VisitedCount() int { return i.visitedCount }
