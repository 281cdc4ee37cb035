package dispatch

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// headSize is the number of key bytes in a head.
	headSize = 7
	// blockSize is the number of heads in a cache line.
	blockSize = 8
)

// keyIndex searches a fixed list of distinct keys in ascending order. It is a trie whose nodes are flat
// arrays of integers, so a search follows few pointers, whatever prefixes the keys share.
type keyIndex struct {
	// prefix is common to all keys of this node, after the bytes that its ancestors have consumed.
	prefix []byte
	// levels ends with the distinct heads that follow prefix, in ascending order. Each earlier level has
	// every blockSize-th value of the next, so a search reads one cache line of each.
	levels [][]uint64
	// The node covers the keys from index start to end of the whole list. ends[i] is the index after the last
	// key with head i. It is nil if each head has one key.
	start, end int32
	ends       []int32
	// children[i] searches the keys with head i, if they continue after it.
	children []*keyIndex
}

// getHead returns the first headSize bytes of key, padded with zeros, and then its length up to headSize+1.
// Heads are ordered like their keys. Keys with equal heads are equal, unless both continue.
func getHead(key []byte) uint64 {
	if len(key) > headSize {
		return binary.BigEndian.Uint64(key)&^0xff | (headSize + 1)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:]) | uint64(len(key))
}

// newKeyIndex indexes keys, which are not empty and have start keys before them. It overwrites keys.
func newKeyIndex(keys [][]byte, start int) *keyIndex {
	first := keys[0]
	last := keys[len(keys)-1]
	prefixSize := 0
	for prefixSize < min(len(first), len(last)) && first[prefixSize] == last[prefixSize] {
		prefixSize++
	}
	node := &keyIndex{prefix: bytes.Clone(first[:prefixSize]), start: int32(start), end: int32(start + len(keys))}
	var heads []uint64
	for runStart := 0; runStart < len(keys); {
		head := getHead(keys[runStart][prefixSize:])
		runEnd := runStart + 1
		for runEnd < len(keys) && getHead(keys[runEnd][prefixSize:]) == head {
			runEnd++
		}
		var child *keyIndex
		if run := keys[runStart:runEnd]; byte(head) > headSize {
			for index := range run {
				run[index] = run[index][prefixSize+headSize:]
			}
			child = newKeyIndex(run, start+runStart)
		}
		heads = append(heads, head)
		node.ends = append(node.ends, int32(start+runEnd))
		node.children = append(node.children, child)
		runStart = runEnd
	}
	if len(heads) == len(keys) {
		node.ends = nil
	}
	node.levels = [][]uint64{heads}
	for len(node.levels[0]) > blockSize {
		var level []uint64
		for block := range slices.Chunk(node.levels[0], blockSize) {
			level = append(level, block[0])
		}
		node.levels = slices.Insert(node.levels, 0, level)
	}
	return node
}

// keySearch counts the keys of an index that are at most one key. It advances by one cache line at a time, so
// that the misses of several searches can overlap.
type keySearch struct {
	// node is nil once count is the result.
	node *keyIndex
	// rest is the key after the node's prefix, and head its head.
	rest []byte
	head uint64
	// block is the next one to read, in node.levels[level].
	level, block int
	count        int
}

// enterNode continues the search in node, for key without the bytes that the node's ancestors have consumed.
func (s *keySearch) enterNode(node *keyIndex, key []byte) {
	s.node = nil
	s.count = int(node.start)
	if len(node.prefix) > 0 {
		switch bytes.Compare(key[:min(len(key), len(node.prefix))], node.prefix) {
		case -1:
			return
		case 1:
			s.count = int(node.end)
			return
		}
	}
	s.rest = key[len(node.prefix):]
	s.head = getHead(s.rest)
	if s.head >= node.levels[0][0] {
		s.node = node
		s.level = 0
		s.block = 0
	}
}

// readBlock finds the last value of the block that is at most head, which the first one is. It does not
// branch on the values, because half of such branches would be mispredicted.
func (s *keySearch) readBlock() {
	node := s.node
	level := node.levels[s.level]
	end := min((s.block+1)*blockSize, len(level))
	index := end - 1
	for _, value := range level[s.block*blockSize : end] {
		_, isGreater := bits.Sub64(s.head, value, 0)
		index -= int(isGreater)
	}
	s.block = index
	s.level++
	switch {
	case s.level < len(node.levels):
	case level[index] == s.head && byte(s.head) > headSize:
		s.enterNode(node.children[index], s.rest[headSize:])
	case node.ends == nil:
		s.node = nil
		s.count += index + 1
	default:
		s.node = nil
		s.count = int(node.ends[index])
	}
}

// finishSearches advances searches in turn until all have their results.
func finishSearches(searches []keySearch) {
	for hasMore := true; hasMore; {
		hasMore = false
		for index := range searches {
			if search := &searches[index]; search.node != nil {
				search.readBlock()
				hasMore = true
			}
		}
	}
}

// countUpTo returns the number of keys that are at most key.
func (x *keyIndex) countUpTo(key []byte) int {
	var search keySearch
	search.enterNode(x, key)
	for search.node != nil {
		search.readBlock()
	}
	return search.count
}
