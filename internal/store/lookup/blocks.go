package lookup

import (
	"bytes"
	"sort"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/hollowbrook/hollowbrook/internal/keyspace"
)

// blockIndex finds the data block of a key. Its search reads one array, unless abbreviations tie.
type blockIndex struct {
	// largest is the table's last key. All its keys share the first prefixSize bytes.
	largest    []byte
	prefixSize int
	entries    []blockEntry
	// suffixes holds what follows the prefix and the abbreviation in each separator.
	suffixes []byte
}

// blockEntry describes a block whose keys do not exceed its separator.
type blockEntry struct {
	abbreviation uint64
	// suffixEnd is an offset in suffixes. The suffix starts at the end of the previous one.
	suffixEnd, separatorSize uint32
	offset, length           uint32
}

func newBlockIndex(smallest, largest []byte, blockCount int) blockIndex {
	return blockIndex{largest: largest, prefixSize: keyspace.MeasureCommonPrefix(smallest, largest), entries: make([]blockEntry, 0, blockCount)}
}

// splitKey divides what follows the prefix of key. Abbreviations, then suffixes, then lengths
// compare as the keys do.
func (x *blockIndex) splitKey(key []byte) (abbreviation uint64, suffix []byte) {
	rest := key[x.prefixSize:]
	return keyspace.Abbreviate(rest), rest[min(len(rest), keyspace.AbbreviationSize):]
}

func (x *blockIndex) addBlock(separator []byte, handle block.Handle) {
	// Only the last separator can lack the prefix. It is empty in a table with only range deletions.
	if !bytes.HasPrefix(separator, x.largest[:x.prefixSize]) {
		separator = x.largest
	}
	abbreviation, suffix := x.splitKey(separator)
	x.suffixes = append(x.suffixes, suffix...)
	x.entries = append(x.entries, blockEntry{abbreviation, uint32(len(x.suffixes)), uint32(len(separator)), uint32(handle.Offset), uint32(handle.Length)})
}

// findBlock returns the first block whose separator is not below key, which is within the table's bounds.
func (x *blockIndex) findBlock(key []byte) (handle block.Handle, isFound bool) {
	abbreviation, suffix := x.splitKey(key)
	index := sort.Search(len(x.entries), func(index int) bool {
		entry := &x.entries[index]
		if entry.abbreviation != abbreviation {
			return entry.abbreviation > abbreviation
		}
		var suffixStart uint32
		if index > 0 {
			suffixStart = x.entries[index-1].suffixEnd
		}
		order := bytes.Compare(x.suffixes[suffixStart:entry.suffixEnd], suffix)
		return order > 0 || order == 0 && int(entry.separatorSize) >= len(key)
	})
	if index == len(x.entries) {
		return block.Handle{}, false
	}
	return block.Handle{Offset: uint64(x.entries[index].offset), Length: uint64(x.entries[index].length)}, true
}

func (x *blockIndex) getSize() int {
	return cap(x.entries)*int(unsafe.Sizeof(blockEntry{})) + cap(x.suffixes)
}
