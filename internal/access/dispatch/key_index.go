package dispatch

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// headSize is the number of key bytes in a head.
const headSize = 7

// keyIndex searches a fixed list of distinct keys in ascending order. It is a trie whose nodes are flat
// arrays of integers, so a search follows few pointers, whatever prefixes the keys share.
type keyIndex struct {
	// prefix is common to all keys of this node, after the bytes that its ancestors have consumed.
	prefix []byte
	// heads has the distinct heads that follow prefix, in ascending order. ends[i] is the number of keys in
	// the whole list up to the last one with heads[i], and start the number before this node.
	heads []uint64
	ends  []int32
	start int32
	// children[i] searches the keys with heads[i], if they continue after it. It is nil if no key does.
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
	first, last := keys[0], keys[len(keys)-1]
	prefixSize := 0
	for prefixSize < min(len(first), len(last)) && first[prefixSize] == last[prefixSize] {
		prefixSize++
	}
	node := &keyIndex{prefix: bytes.Clone(first[:prefixSize]), start: int32(start)}
	for runStart := 0; runStart < len(keys); {
		head, runEnd := getHead(keys[runStart][prefixSize:]), runStart+1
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
		node.heads = append(node.heads, head)
		node.ends = append(node.ends, int32(start+runEnd))
		node.children = append(node.children, child)
		runStart = runEnd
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
				return int(x.ends[len(x.ends)-1])
			}
			key = key[len(x.prefix):]
		}
		head := getHead(key)
		if head < x.heads[0] {
			return int(x.start)
		}
		index := findFloor(x.heads, head)
		if x.heads[index] != head || byte(head) <= headSize {
			return int(x.ends[index])
		}
		x = x.children[index]
		key = key[headSize:]
	}
}

// findFloor returns the last index of heads whose value is at most head, which heads[0] is. Its steps do not
// branch on the values, because half of such branches would be mispredicted.
func findFloor(heads []uint64, head uint64) int {
	index := 0
	for length := len(heads); length > 1; {
		half := length / 2
		_, isGreater := bits.Sub64(head, heads[index+half], 0)
		index += half & int(isGreater-1)
		length -= half
	}
	return index
}
