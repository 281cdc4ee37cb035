package cache

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/hollowbrook/hollowbrook/internal/keyspace"
)

const (
	// maxRunSize keeps a sort or a merge to about two milliseconds.
	maxRunSize = 16 << 10
	// prefetchCount is the nodes of one run that an iterator loads together.
	prefetchCount = 16
	// firstPrefetchCount is the nodes of each run that a short scan is likely to read.
	firstPrefetchCount = 3
)

// order is a segment's nodes as sorted runs and an unsorted tail. An overwrite costs nothing. A
// reader sorts the tail early, and the short runs that result are merged.
type order struct {
	// mutex serializes readers, which sort the tail. A writer of the cache excludes all readers.
	mutex sync.Mutex
	runs  []sortedRun // Immutable, like each run.
	tail  []reference
}

// sortedRun is nodes in key order. It is not empty.
type sortedRun struct {
	addresses []reference
	// abbreviations has the bytes of each key that follow prefix, so that a search reads few nodes.
	abbreviations []uint64
	prefix        []byte
}

func (s *Segment) newSortedRun(addresses []reference) sortedRun {
	first := s.getKey(addresses[0])
	prefix := first[:keyspace.MeasureCommonPrefix(first, s.getKey(addresses[len(addresses)-1]))]
	abbreviations := make([]uint64, len(addresses))
	for index, address := range addresses {
		abbreviations[index] = keyspace.Abbreviate(s.getKey(address)[len(prefix):])
	}
	return sortedRun{addresses, abbreviations, prefix}
}

func (s *Segment) getKey(address reference) []byte { return node(s.arena.getBytes(address)).getKey() }

func (s *Segment) addToOrder(address reference) {
	s.order.tail = append(s.order.tail, address)
	if len(s.order.tail) >= maxRunSize {
		s.getRuns()
	}
}

// getRuns returns sorted runs that together hold every node.
func (s *Segment) getRuns() []sortedRun {
	o := &s.order
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.tail) == 0 {
		return o.runs
	}
	run, runs := slices.Clone(o.tail), o.runs
	s.sortNodes(run)
	for len(runs) > 0 {
		previous := runs[len(runs)-1].addresses
		if len(previous) >= 2*len(run) || len(previous)+len(run) > maxRunSize {
			break
		}
		run, runs = s.mergeRuns(previous, run), runs[:len(runs)-1]
	}
	o.runs, o.tail = append(slices.Clip(runs), s.newSortedRun(run)), o.tail[:0]
	return o.runs
}

func (s *Segment) mergeRuns(a, b []reference) []reference {
	merged := make([]reference, 0, len(a)+len(b))
	if bytes.Compare(s.getKey(a[len(a)-1]), s.getKey(b[0])) > 0 {
		for len(a) > 0 && len(b) > 0 {
			if bytes.Compare(s.getKey(a[0]), s.getKey(b[0])) > 0 {
				a, b = b, a
			}
			merged, a = append(merged, a[0]), a[1:]
		}
	}
	return append(append(merged, a...), b...)
}

// clipRun returns the part of run that is in span.
func (s *Segment) clipRun(run sortedRun, span keyspace.Span) []reference {
	start, end := s.searchRun(run, span.Start), len(run.addresses)
	if len(span.End) != 0 {
		end = max(start, s.searchRun(run, span.End))
	}
	return run.addresses[start:end]
}

// searchRun returns the number of keys in run that precede key.
func (s *Segment) searchRun(run sortedRun, key []byte) int {
	suffix, hasPrefix := bytes.CutPrefix(key, run.prefix)
	if !hasPrefix {
		return max(bytes.Compare(key, run.prefix), 0) * len(run.addresses)
	}
	abbreviation := keyspace.Abbreviate(suffix)
	return sort.Search(len(run.addresses), func(index int) bool {
		if run.abbreviations[index] != abbreviation {
			return run.abbreviations[index] > abbreviation
		}
		return bytes.Compare(s.getKey(run.addresses[index]), key) >= 0
	})
}

// CountNodes returns the nodes, clean or dirty, in span.
func (s *Segment) CountNodes(span keyspace.Span) (count int) {
	for _, run := range s.getRuns() {
		count += len(s.clipRun(run, span))
	}
	return count
}

// cursor is a position in one run.
type cursor struct {
	node node
	key  []byte
	rest []reference
}

// Iterator yields a segment's dirty records in key order.
type Iterator struct {
	segment *Segment
	end     []byte
	// heap is a binary min-heap by key. container/heap would double the cost of a step.
	heap         []cursor
	visitedCount int
}

// NewIterator returns an iterator that is positioned before span. It is valid until the segment
// changes or is evicted.
func (s *Segment) NewIterator(span keyspace.Span) *Iterator {
	runs := s.getRuns()
	// The first nodes of all runs are loaded together, and only then compared.
	cursors, firstNodes := make([]cursor, len(runs)), make([]reference, 0, 128)
	for index, run := range runs {
		rest := run.addresses[s.searchRun(run, span.Start):]
		cursors[index].rest, firstNodes = rest, append(firstNodes, rest[:min(firstPrefetchCount, len(rest))]...)
	}
	s.arena.prefetchNodes(firstNodes)
	iterator := &Iterator{segment: s, end: span.End, heap: cursors[:0]}
	for _, c := range cursors {
		if iterator.advanceCursor(&c) {
			iterator.heap = append(iterator.heap, c)
		}
	}
	for index := len(iterator.heap)/2 - 1; index >= 0; index-- {
		iterator.siftDown(index)
	}
	return iterator
}

func (i *Iterator) advanceCursor(c *cursor) bool {
	if len(c.rest) == 0 {
		return false
	}
	c.node, c.rest = i.segment.arena.getBytes(c.rest[0]), c.rest[1:]
	c.key = c.node.getKey()
	return keyspace.IsBeforeEnd(c.key, i.end)
}

// Next overwrites record with the next dirty record and returns its key, or nil at the end. Both
// alias the segment.
func (i *Iterator) Next(record *Record) (key []byte) {
	for len(i.heap) > 0 {
		n := i.heap[0].node
		i.visitedCount++
		if rest := i.heap[0].rest; len(rest)%prefetchCount == 0 {
			i.segment.arena.prefetchNodes(rest[:min(prefetchCount, len(rest))])
		}
		if !i.advanceCursor(&i.heap[0]) {
			last := len(i.heap) - 1
			i.heap[0], i.heap = i.heap[last], i.heap[:last]
		}
		i.siftDown(0)
		if n[stateOffset]&stateDirty != 0 {
			i.segment.arena.readNode(n, record)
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

// SampleKeys calls visit for a bounded sample of the dirty records in span, in no particular order.
// size is the approximate bytes of the records that the key stands for.
func (s *Segment) SampleKeys(span keyspace.Span, visit func(key []byte, size uint64)) {
	const samplesPerRun = 32
	for _, run := range s.getRuns() {
		addresses := s.clipRun(run, span)
		for stratum := range slices.Chunk(addresses, len(addresses)/samplesPerRun+1) {
			if n := node(s.arena.getBytes(stratum[len(stratum)/2])); n[stateOffset] == stateDirty|statePresent {
				visit(n.getKey(), uint64(len(stratum)*(n.getKeySize()+n.getUint32(valueSizeOffset))))
			}
		}
	}
}
