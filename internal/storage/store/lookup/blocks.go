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
	// prefix begins all separators but the last, which stands for every key after the others.
	prefix []byte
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

// newBlockIndex returns an index to which the caller adds the blocks of separators, which is not empty.
func newBlockIndex(separators [][]byte, pairCount int) *blockIndex {
	x := &blockIndex{pairCount: pairCount, entries: make([]blockEntry, 0, len(separators))}
	if count := len(separators); count > 1 {
		x.prefix = bytes.Clone(separators[0][:keyspace.MeasureCommonPrefix(separators[0], separators[count-2])])
	}
	return x
}

// splitKey divides what follows the prefix of key. Abbreviations, then suffixes, then lengths
// compare as the keys do.
func (x *blockIndex) splitKey(key []byte) (abbreviation uint64, suffix []byte) {
	rest := key[len(x.prefix):]
	return keyspace.Abbreviate(rest), rest[min(len(rest), keyspace.AbbreviationSize):]
}

func (x *blockIndex) addBlock(separator []byte, handle block.Handle) {
	if len(x.entries) == cap(x.entries)-1 {
		separator = x.prefix // It is never compared.
	}
	abbreviation, suffix := x.splitKey(separator)
	x.suffixes = append(x.suffixes, suffix...)
	x.entries = append(x.entries, blockEntry{
		abbreviation: abbreviation, suffixEnd: uint32(len(x.suffixes)), separatorSize: uint32(len(separator)),
		offset: uint32(handle.Offset), length: uint32(handle.Length),
	})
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

// findBlock returns the index of the first block whose separator is not below key, or that of the last block.
func (x *blockIndex) findBlock(key []byte) int {
	lastIndex := len(x.entries) - 1
	if !bytes.HasPrefix(key, x.prefix) {
		return max(bytes.Compare(key, x.prefix), 0) * lastIndex
	}
	abbreviation, suffix := x.splitKey(key)
	return sort.Search(lastIndex, func(index int) bool {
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
	if x.pairCount == 0 {
		return buffer
	}
	byteCount := int(x.entries[blockCount-1].offset+x.entries[blockCount-1].length) + 1
	// start may be the last key of its block, so the extent is counted from the next one.
	index := x.findBlock(start) + 1 + min(
		min(extent.RecordCount, x.pairCount)*blockCount/x.pairCount,
		min(extent.ByteCount, byteCount)*blockCount/byteCount)
	if index >= blockCount-1 {
		return buffer
	}
	size := len(buffer) + int(x.entries[index].separatorSize)
	buffer = binary.BigEndian.AppendUint64(append(buffer, x.prefix...), x.entries[index].abbreviation)
	return append(buffer, x.getSuffix(index)...)[:size]
}

func (x *blockIndex) getSize() int {
	return cap(x.entries)*int(unsafe.Sizeof(blockEntry{})) + cap(x.suffixes)
}
