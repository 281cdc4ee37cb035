package lookup

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

// blockIndex finds the data block of a key. Its search reads one array, unless abbreviations tie.
//
// The keys of a block do not exceed its separator. A separator is the prefix, an abbreviation without its trailing
// zeros, and a suffix. The last block needs none, because it stands for every key after the others.
type blockIndex struct {
	prefix        []byte
	abbreviations []uint64
	// suffixEnds has the end of each suffix in suffixes. It is nil if all are empty, as they mostly are.
	suffixEnds []uint32
	suffixes   []byte
	// offsets has the start of each block, and the end of the last one's trailer.
	offsets []uint32
	// pairCount is the point keys of all blocks, including deletions and older versions.
	pairCount int
}

func newBlockIndex(layout *lsm.Layout) (*blockIndex, error) {
	handles := layout.DataBlocks
	if len(handles) == 0 {
		return nil, errUnsupported
	}
	x := &blockIndex{pairCount: layout.PairCount, offsets: make([]uint32, len(handles)+1)}
	x.offsets[0] = uint32(handles[0].Offset)
	for index, handle := range handles {
		if handle.Offset != uint64(x.offsets[index]) {
			return nil, errUnsupported
		}
		x.offsets[index+1] = uint32(handle.Offset + handle.Length + block.TrailerLen)
	}
	separatorCount := len(handles) - 1
	if separatorCount > 0 {
		first := layout.GetSeparator(0)
		x.prefix = bytes.Clone(first[:keyspace.MeasureCommonPrefix(first, layout.GetSeparator(separatorCount-1))])
	}
	x.abbreviations = make([]uint64, separatorCount)
	suffixEnds := make([]uint32, separatorCount)
	var suffixes []byte
	for index := range separatorCount {
		abbreviation, suffix := x.splitKey(layout.GetSeparator(index))
		suffixes = append(suffixes, suffix...)
		x.abbreviations[index] = abbreviation
		suffixEnds[index] = uint32(len(suffixes))
	}
	if len(suffixes) > 0 {
		x.suffixEnds = suffixEnds
		x.suffixes = bytes.Clone(suffixes)
	}
	return x, nil
}

// measureAbbreviation returns the bytes of abbreviation without its trailing zeros.
func measureAbbreviation(abbreviation uint64) int {
	return keyspace.AbbreviationSize - bits.TrailingZeros64(abbreviation)/8
}

// splitKey divides what follows the prefix of key. Abbreviations, and then suffixes, compare as the keys do.
func (x *blockIndex) splitKey(key []byte) (abbreviation uint64, suffix []byte) {
	rest := key[len(x.prefix):]
	abbreviation = keyspace.Abbreviate(rest)
	return abbreviation, rest[measureAbbreviation(abbreviation):]
}

func (x *blockIndex) getSuffix(index int) []byte {
	if x.suffixEnds == nil {
		return nil
	}
	var start uint32
	if index > 0 {
		start = x.suffixEnds[index-1]
	}
	return x.suffixes[start:x.suffixEnds[index]]
}

func (x *blockIndex) getHandle(index int) block.Handle { return x.getExtent(index, index+1) }

// getExtent returns the blocks from first up to last, without the trailer of the last one.
func (x *blockIndex) getExtent(first, last int) block.Handle {
	size := x.offsets[last] - x.offsets[first] - block.TrailerLen
	return block.Handle{Offset: uint64(x.offsets[first]), Length: uint64(size)}
}

// findBlock returns the index of the first block whose separator is not below key, or that of the last block.
func (x *blockIndex) findBlock(key []byte) int {
	if !bytes.HasPrefix(key, x.prefix) {
		return max(bytes.Compare(key, x.prefix), 0) * len(x.abbreviations)
	}
	abbreviation, suffix := x.splitKey(key)
	first := countBelow(x.abbreviations, abbreviation)
	if first == len(x.abbreviations) || x.abbreviations[first] != abbreviation {
		return first
	}
	return first + sort.Search(len(x.abbreviations)-first, func(index int) bool {
		return x.abbreviations[first+index] != abbreviation || bytes.Compare(x.getSuffix(first+index), suffix) >= 0
	})
}

// countBelow returns how many of the ascending values are below target. Each step compares several without a
// branch, so that their cache misses overlap.
func countBelow(values []uint64, target uint64) (count int) {
	const shiftPerStep = 3
	end := len(values)
	for stride := 1 << (bits.Len(uint(end)) / shiftPerStep * shiftPerStep); stride > 0; stride >>= shiftPerStep {
		var belowCount uint64
		for index := count + stride - 1; index < end; index += stride {
			_, isBelow := bits.Sub64(values[index], target, 0)
			belowCount += isBelow
		}
		count += int(belowCount) * stride
		end = min(count+stride-1, end)
	}
	return count
}

// estimateEnd appends the separator of the block in which extent is likely to end if it begins at
// start. It appends nothing if the table ends before that.
func (x *blockIndex) estimateEnd(buffer, start []byte, extent Extent) []byte {
	blockCount := len(x.offsets) - 1
	if x.pairCount == 0 {
		return buffer
	}
	byteCount := int(x.offsets[blockCount])
	// start may be the last key of its block, so the extent is counted from the next one.
	index := x.findBlock(start) + 1 + min(
		min(extent.RecordCount, x.pairCount)*blockCount/x.pairCount,
		min(extent.ByteCount, byteCount)*blockCount/byteCount)
	if index >= blockCount-1 {
		return buffer
	}
	size := len(buffer) + len(x.prefix) + measureAbbreviation(x.abbreviations[index])
	buffer = binary.BigEndian.AppendUint64(append(buffer, x.prefix...), x.abbreviations[index])
	return append(buffer[:size], x.getSuffix(index)...)
}

// estimateShare returns the part of the bytes that the blocks which overlap span have. span is bounded.
func (x *blockIndex) estimateShare(span keyspace.Span) float64 {
	size := x.offsets[x.findBlock(span.End)+1] - x.offsets[x.findBlock(span.Start)]
	return float64(size) / float64(x.offsets[len(x.offsets)-1])
}

func (x *blockIndex) getSize() int {
	return 8*cap(x.abbreviations) + 4*(cap(x.offsets)+cap(x.suffixEnds)) + cap(x.suffixes)
}
