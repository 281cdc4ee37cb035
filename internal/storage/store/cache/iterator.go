package cache

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// maxPrefetchCount is the most nodes of one run that an iterator loads together.
const maxPrefetchCount = 16

// cursor is a position in one run.
type cursor struct {
	node node
	key  []byte
	rest []reference
	// prefetchedCount is the nodes at the start of rest that have been loaded.
	prefetchedCount int
}

// runSearch is a binary search whose result lies in [start, start+size].
type runSearch struct {
	abbreviation uint64
	start, size  int
}

// Iterator yields a layer's records in key order. It is valid until the layer changes or is
// evicted. The zero Iterator is ready for Seek, which reuses its memory.
type Iterator struct {
	layer *Layer
	end   []byte
	// heap is a binary min-heap by key. container/heap would double the cost of a step.
	heap          []cursor
	prefetchCount int
	visitedCount  int
	searches      []runSearch
	firstNodes    []reference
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
	i.prefetchCount = min(expectedCount/max(len(runs), 1), maxPrefetchCount-2) + 2
	i.searchAbbreviations(runs, span.Start)
	// The first nodes of all runs are loaded together, and only then compared.
	cursors := i.heap[:0]
	firstNodes := i.firstNodes[:0]
	for index := range runs {
		run := &runs[index]
		start := i.searches[index].start
		if start < len(run.addresses) && run.abbreviations[start] == i.searches[index].abbreviation {
			start = s.searchRun(*run, span.Start)
		}
		c := cursor{rest: run.addresses[start:]}
		endAbbreviation := uint64(math.MaxUint64)
		if len(span.End) > 0 {
			endAbbreviation = run.abbreviateBound(span.End)
		}
		for ; c.prefetchedCount < min(i.prefetchCount, len(c.rest)); c.prefetchedCount++ {
			if run.abbreviations[start+c.prefetchedCount] > endAbbreviation {
				c.rest = c.rest[:c.prefetchedCount]
				break
			}
		}
		if len(c.rest) > 0 {
			cursors = append(cursors, c)
			firstNodes = append(firstNodes, c.rest[:c.prefetchedCount]...)
		}
	}
	s.arena.prefetchNodes(firstNodes)
	i.heap = cursors[:0]
	i.firstNodes = firstNodes
	for _, c := range cursors {
		if i.advanceCursor(&c) {
			i.heap = append(i.heap, c)
		}
	}
	for index := len(i.heap)/2 - 1; index >= 0; index-- {
		i.siftDown(index)
	}
}

// Close drops the references to the layer.
func (i *Iterator) Close() {
	clear(i.heap[:cap(i.heap)])
	i.layer = nil
	i.end = nil
	i.heap = i.heap[:0]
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

func (i *Iterator) advanceCursor(c *cursor) bool {
	if len(c.rest) == 0 {
		return false
	}
	if c.prefetchedCount == 0 {
		c.prefetchedCount = min(i.prefetchCount, len(c.rest))
		i.layer.arena.prefetchNodes(c.rest[:c.prefetchedCount])
	}
	c.node = i.layer.arena.getBytes(c.rest[0])
	c.rest = c.rest[1:]
	c.key = c.node.getKey()
	c.prefetchedCount--
	return keyspace.IsBeforeEnd(c.key, i.end)
}

// takeNode returns the next node, or nil at the end.
func (i *Iterator) takeNode() node {
	if len(i.heap) == 0 {
		return nil
	}
	n := i.heap[0].node
	i.visitedCount++
	if !i.advanceCursor(&i.heap[0]) {
		last := len(i.heap) - 1
		i.heap[0], i.heap = i.heap[last], i.heap[:last]
	}
	i.siftDown(0)
	return n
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

func (i *Iterator) siftDown(index int) {
	heap := i.heap
	for child := 2*index + 1; child < len(heap); index, child = child, 2*child+1 {
		if child+1 < len(heap) && bytes.Compare(heap[child+1].key, heap[child].key) < 0 {
			child++
		}
		if bytes.Compare(heap[index].key, heap[child].key) < 0 {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
	}
}
