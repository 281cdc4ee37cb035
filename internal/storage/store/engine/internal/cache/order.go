package cache

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// maxRunSize keeps a sort or a merge to about two milliseconds.
const maxRunSize = 16 << 10

// order is a layer's nodes as sorted runs and an unsorted tail. An overwrite costs nothing. A
// reader sorts the tail early, and the short runs that result are merged.
type order struct {
	// mutex serializes readers, which sort the tail. A writer of the cache excludes all readers.
	mutex sync.Mutex
	runs  []sortedRun // Immutable, like each run.
	// pending yields the runs that were passed to submitSort. Each sorts at its first call.
	pending []func() sortedRun
	tail    []reference
	// submitSort, if set, runs a task on another core.
	submitSort func(task func())
}

// sortedRun is nodes in key order. It is not empty.
type sortedRun struct {
	addresses []reference
	// abbreviations has the bytes of each key that follow prefix, so that a search reads few nodes.
	abbreviations []uint64
	prefix        []byte
}

var sorterPool = sync.Pool{New: func() any { return &sorter{} }}

// newSortedRun sorts addresses, which it keeps.
func (a *arena) newSortedRun(addresses []reference) sortedRun {
	s, _ := sorterPool.Get().(*sorter)
	defer sorterPool.Put(s)
	run := sortedRun{addresses: addresses, abbreviations: make([]uint64, len(addresses))}
	run.prefix = s.sortNodes(a, addresses, run.abbreviations)
	return run
}

func (s *Layer) addToOrder(address reference) {
	o := &s.order
	o.tail = append(o.tail, address)
	switch {
	case len(o.tail) < maxRunSize:
	case o.submitSort == nil:
		s.getRuns()
	default:
		// A sort reads only keys and existing chunks, which later writes do not change.
		view := &arena{chunks: s.arena.chunks}
		addresses := o.tail
		getRun := sync.OnceValue(func() sortedRun { return view.newSortedRun(addresses) })
		o.pending = append(o.pending, getRun)
		o.tail = make([]reference, 0, maxRunSize)
		o.submitSort(func() { getRun() })
	}
}

// finishSorts moves the pending runs to runs. The caller excludes other readers.
func (o *order) finishSorts() {
	for _, getRun := range o.pending {
		o.runs = append(slices.Clip(o.runs), getRun())
	}
	o.pending = nil
}

// getRuns returns sorted runs that together hold every node.
func (s *Layer) getRuns() []sortedRun {
	o := &s.order
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.finishSorts()
	if len(o.tail) == 0 {
		return o.runs
	}
	addresses := slices.Clone(o.tail)
	runs := o.runs
	for len(runs) > 0 {
		previous := runs[len(runs)-1].addresses
		if len(previous) >= 2*len(addresses) || len(previous)+len(addresses) > maxRunSize {
			break
		}
		addresses = append(addresses, previous...)
		runs = runs[:len(runs)-1]
	}
	o.runs = append(slices.Clip(runs), s.arena.newSortedRun(addresses))
	o.tail = o.tail[:0]
	return o.runs
}

// clipRun returns the part of run that is in span.
func (s *Layer) clipRun(run sortedRun, span keyspace.Span) []reference {
	start := s.searchRun(run, span.Start)
	end := len(run.addresses)
	if len(span.End) != 0 {
		end = max(start, s.searchRun(run, span.End))
	}
	return run.addresses[start:end]
}

// searchRun returns the number of keys in run that precede key.
func (s *Layer) searchRun(run sortedRun, key []byte) int {
	suffix, hasPrefix := bytes.CutPrefix(key, run.prefix)
	if !hasPrefix {
		return max(bytes.Compare(key, run.prefix), 0) * len(run.addresses)
	}
	abbreviation := keyspace.Abbreviate(suffix)
	return sort.Search(len(run.addresses), func(index int) bool {
		if run.abbreviations[index] != abbreviation {
			return run.abbreviations[index] > abbreviation
		}
		return bytes.Compare(s.arena.getKey(run.addresses[index]), key) >= 0
	})
}

// CountNodes returns the nodes, clean or dirty, in span.
func (s *Layer) CountNodes(span keyspace.Span) (count int) {
	for _, run := range s.getRuns() {
		count += len(s.clipRun(run, span))
	}
	return count
}

// SampleKeys calls visit for a bounded sample of the dirty records in span, in no particular order.
// size is the approximate bytes of the records that the key stands for.
func (s *Layer) SampleKeys(span keyspace.Span, visit func(key []byte, size uint64)) {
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
