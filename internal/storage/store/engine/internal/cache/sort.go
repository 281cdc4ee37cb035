package cache

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

const (
	// A sort item is 6 bytes of a key and, in the low bits, the index of its node.
	sortIndexBits = 16
	sortIndexMask = 1<<sortIndexBits - 1
	// Below minAbbreviatedCount, comparing the keys themselves is faster.
	minAbbreviatedCount = 16
	// Below minRadixCount, comparing the items is faster than counting their bytes.
	minRadixCount = 128
	// Keys that are prefixes of each other would tie again and again.
	maxSortDepth = 4
)

// sorter is the reusable memory of sorts.
type sorter struct {
	items, movedItems, abbreviations []uint64
	unsorted                         []reference
	// depth is the sorts whose ties this one orders.
	depth int
}

// sortNodes orders the nodes of a, at most 1<<sortIndexBits, by key. It sorts integers made from the bytes after
// the keys' common prefix, so that a comparison reads no node, and then sorts the ties. It returns that prefix.
// abbreviations is nil, or receives those of a [sortedRun].
func (s *sorter) sortNodes(a *arena, addresses []reference, abbreviations []uint64) (prefix []byte) {
	if len(addresses) < minAbbreviatedCount && abbreviations == nil {
		a.sortByComparison(addresses)
		return nil
	}
	prefix = a.getKey(addresses[0])
	for _, address := range addresses {
		if key := a.getKey(address); !bytes.HasPrefix(key, prefix) {
			prefix = prefix[:keyspace.MeasureCommonPrefix(prefix, key)]
		}
	}
	s.items = s.items[:0]
	s.abbreviations = s.abbreviations[:0]
	for index, address := range addresses {
		abbreviation := keyspace.Abbreviate(a.getKey(address)[len(prefix):])
		s.abbreviations = append(s.abbreviations, abbreviation)
		s.items = append(s.items, abbreviation&^sortIndexMask|uint64(index))
	}
	s.sortItems()
	s.unsorted = append(s.unsorted[:0], addresses...)
	for index, item := range s.items {
		addresses[index] = s.unsorted[item&sortIndexMask]
	}
	for index := range abbreviations {
		abbreviations[index] = s.abbreviations[s.items[index]&sortIndexMask]
	}
	s.sortTies(a, addresses, abbreviations)
	return prefix
}

// sortTies orders the nodes whose items are equal apart from their indexes.
func (s *sorter) sortTies(a *arena, addresses []reference, abbreviations []uint64) {
	tieSorter := sorter{depth: s.depth + 1}
	for start, end := 0, 1; start < len(s.items); start, end = end, end+1 {
		for end < len(s.items) && s.items[end]>>sortIndexBits == s.items[start]>>sortIndexBits {
			end++
		}
		ties := addresses[start:end]
		switch {
		case len(ties) == 1:
			continue
		case s.depth == maxSortDepth:
			a.sortByComparison(ties)
		default:
			tieSorter.sortNodes(a, ties, nil)
		}
		if abbreviations != nil {
			slices.Sort(abbreviations[start:end])
		}
	}
}

// sortItems orders s.items, apart from their indexes. It counts one byte at a time, the least significant first.
func (s *sorter) sortItems() {
	if len(s.items) < minRadixCount {
		slices.Sort(s.items)
		return
	}
	var differences uint64
	for _, item := range s.items {
		differences |= item ^ s.items[0]
	}
	s.movedItems = slices.Grow(s.movedItems[:0], len(s.items))[:len(s.items)]
	for shift := uint(sortIndexBits); shift < 64; shift += 8 {
		if uint8(differences>>shift) == 0 {
			continue
		}
		items := s.items
		moved := s.movedItems
		var offsets [256]uint32
		for _, item := range items {
			offsets[uint8(item>>shift)]++
		}
		var offset uint32
		for value, count := range &offsets {
			offsets[value] = offset
			offset += count
		}
		for _, item := range items {
			moved[offsets[uint8(item>>shift)]] = item
			offsets[uint8(item>>shift)]++
		}
		s.items = moved
		s.movedItems = items
	}
}

func (a *arena) sortByComparison(addresses []reference) {
	slices.SortFunc(addresses, func(x, y reference) int { return bytes.Compare(a.getKey(x), a.getKey(y)) })
}
