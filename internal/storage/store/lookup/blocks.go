package lookup

import (
	"bytes"
	"encoding/binary"
	"sort"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// blockIndex finds the data block of a key. Its search reads one array, unless abbreviations tie.
type blockIndex struct {
	// largest is the table's last key. All its keys share the first prefixSize bytes.
	largest    []byte
	prefixSize int
	// pairCount is the point keys of all blocks, including deletions and older versions.
	pairCount int
	entries   []blockEntry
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

func newBlockIndex(smallest, largest []byte, blockCount, pairCount int) *blockIndex {
	return &blockIndex{
		largest: largest, prefixSize: keyspace.MeasureCommonPrefix(smallest, largest),
		pairCount: pairCount, entries: make([]blockEntry, 0, blockCount),
	}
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

func (x *blockIndex) getSuffix(index int) []byte {
	var start uint32
	if index > 0 {
		start = x.entries[index-1].suffixEnd
	}
	return x.suffixes[start:x.entries[index].suffixEnd]
}

func (x *blockIndex) getHandle(index int) block.Handle {
	return block.Handle{Offset: uint64(x.entries[index].offset), Length: uint64(x.entries[index].length)}
}

// findBlock returns the index of the first block whose separator is not below key, or the number of blocks.
func (x *blockIndex) findBlock(key []byte) int {
	if prefix := x.largest[:x.prefixSize]; !bytes.HasPrefix(key, prefix) {
		return max(bytes.Compare(key, prefix), 0) * len(x.entries)
	}
	abbreviation, suffix := x.splitKey(key)
	return sort.Search(len(x.entries), func(index int) bool {
		entry := &x.entries[index]
		if entry.abbreviation != abbreviation {
			return entry.abbreviation > abbreviation
		}
		order := bytes.Compare(x.getSuffix(index), suffix)
		return order > 0 || order == 0 && int(entry.separatorSize) >= len(key)
	})
}

// estimateEnd appends the separator of the block in which extent is likely to end if it begins at
// start. It appends nothing if the table ends before that.
func (x *blockIndex) estimateEnd(buffer, start []byte, extent Extent) []byte {
	blockCount := len(x.entries)
	if blockCount == 0 || x.pairCount == 0 {
		return buffer
	}
	byteCount := int(x.entries[blockCount-1].offset+x.entries[blockCount-1].length) + 1
	// start may be the last key of its block, so the extent is counted from the next one.
	index := x.findBlock(start) + 1 + min(
		min(extent.RecordCount, x.pairCount)*blockCount/x.pairCount,
		min(extent.ByteCount, byteCount)*blockCount/byteCount)
	if index >= blockCount {
		return buffer
	}
	size := len(buffer) + int(x.entries[index].separatorSize)
	buffer = binary.BigEndian.AppendUint64(append(buffer, x.largest[:x.prefixSize]...), x.entries[index].abbreviation)
	return append(buffer, x.getSuffix(index)...)[:size]
}

func (x *blockIndex) getSize() int {
	return cap(x.entries)*int(unsafe.Sizeof(blockEntry{})) + cap(x.suffixes)
}
