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

// countUpTo returns the number of keys that are at most key.
func (x *keyIndex) countUpTo(key []byte) int {
	for {
		if len(x.prefix) > 0 {
			switch bytes.Compare(key[:min(len(key), len(x.prefix))], x.prefix) {
			case -1:
				return int(x.start)
			case 1:
				return int(x.end)
			}
			key = key[len(x.prefix):]
		}
		head := getHead(key)
		if head < x.levels[0][0] {
			return int(x.start)
		}
		index, floor := x.findFloor(head)
		switch {
		case floor == head && byte(head) > headSize:
			x = x.children[index]
			key = key[headSize:]
		case x.ends == nil:
			return int(x.start) + index + 1
		default:
			return int(x.ends[index])
		}
	}
}

// findFloor returns the last of the node's heads that is at most head, which the first one is. It does not
// branch on the values, because half of such branches would be mispredicted.
func (x *keyIndex) findFloor(head uint64) (index int, floor uint64) {
	for _, level := range x.levels {
		block := level[index*blockSize : min((index+1)*blockSize, len(level))]
		offset := len(block) - 1
		for _, value := range block {
			_, isGreater := bits.Sub64(head, value, 0)
			offset -= int(isGreater)
		}
		index = index*blockSize + offset
		floor = block[offset]
	}
	return index, floor
}
