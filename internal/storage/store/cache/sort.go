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
)

// sortNodes orders at most 1<<sortIndexBits nodes by key. It sorts integers made from the bytes
// after the keys' common prefix, so that a comparison reads no node, and then sorts the ties.
func (s *Layer) sortNodes(addresses []reference) {
	if len(addresses) < minAbbreviatedCount {
		s.sortByComparison(addresses)
		return
	}
	items := s.abbreviateKeys(addresses)
	unsorted := slices.Clone(addresses)
	slices.Sort(items)
	for index, item := range items {
		addresses[index] = unsorted[item&sortIndexMask]
	}
	for start, end := 0, 1; start < len(items); start, end = end, end+1 {
		for end < len(items) && items[end]>>sortIndexBits == items[start]>>sortIndexBits {
			end++
		}
		if ties := addresses[start:end]; len(ties) > len(addresses)*7/8 {
			s.sortByComparison(ties) // Keys that are prefixes of each other would recurse too deeply.
		} else if len(ties) > 1 {
			s.sortNodes(ties)
		}
	}
}

func (s *Layer) sortByComparison(addresses []reference) {
	slices.SortFunc(addresses, func(a, b reference) int { return bytes.Compare(s.getKey(a), s.getKey(b)) })
}

func (s *Layer) abbreviateKeys(addresses []reference) []uint64 {
	prefix := s.getKey(addresses[0])
	for _, address := range addresses {
		if key := s.getKey(address); !bytes.HasPrefix(key, prefix) {
			prefix = prefix[:keyspace.MeasureCommonPrefix(prefix, key)]
		}
	}
	items := make([]uint64, len(addresses))
	for index, address := range addresses {
		items[index] = keyspace.Abbreviate(s.getKey(address)[len(prefix):])&^sortIndexMask | uint64(index)
	}
	return items
}
