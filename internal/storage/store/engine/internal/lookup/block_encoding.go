package lookup

import (
	"bytes"
	"encoding/binary"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

// blockIndexName is the block that holds a [blockIndex]: the number of separators, the prefix and the suffixes, and
// then the little-endian abbreviations, offsets and, with any suffix, suffix ends. It is a third of Pebble's index of
// the same blocks, and a start only copies it.
const blockIndexName = "hollowbrook.Blocks"

// EncodeIndex returns the named blocks of a file with layout, whose keys filter has received. It empties filter.
func EncodeIndex(layout *lsm.Layout, filter *FilterWriter) []lsm.NamedBlock {
	blocks := []lsm.NamedBlock{{Name: filterBlockPrefix + filter.Policy.Name(), Contents: filter.Finish(nil)}}
	if x, err := newBlockIndex(layout); err == nil {
		blocks = append(blocks, lsm.NamedBlock{Name: blockIndexName, Contents: x.encode()})
	}
	return blocks
}

func (x *blockIndex) encode() []byte {
	encoded := make([]byte, 0, x.getSize()+len(x.prefix)+4*binary.MaxVarintLen64)
	encoded = binary.AppendUvarint(encoded, uint64(len(x.abbreviations)))
	encoded = wire.AppendBytes(wire.AppendBytes(encoded, x.prefix), x.suffixes)
	for _, abbreviation := range x.abbreviations {
		encoded = binary.LittleEndian.AppendUint64(encoded, abbreviation)
	}
	for _, numbers := range [...][]uint32{x.offsets, x.suffixEnds} {
		for _, number := range numbers {
			encoded = binary.LittleEndian.AppendUint32(encoded, number)
		}
	}
	return encoded
}

// readBlockIndex falls back on Pebble's index for a file of an earlier release.
func readBlockIndex(reader *lsm.IndexReader) (*blockIndex, error) {
	if handle, exists := reader.NamedBlocks[blockIndexName]; exists {
		encoded, err := reader.ReadBlock(handle)
		if err != nil {
			return nil, err
		}
		return decodeBlockIndex(encoded, reader.PairCount)
	}
	layout, err := reader.ReadLayout()
	if err != nil {
		return nil, err
	}
	return newBlockIndex(layout)
}

func decodeBlockIndex(encoded []byte, pairCount int) (*blockIndex, error) {
	reader := wire.NewReader(encoded)
	count := int(reader.Uint32())
	x := &blockIndex{pairCount: pairCount, prefix: bytes.Clone(reader.Bytes()), suffixes: bytes.Clone(reader.Bytes())}
	rest := reader.Rest()
	suffixCount := count * min(len(x.suffixes), 1)
	if reader.Err() != nil || len(rest) != 8*count+4*(count+2+suffixCount) {
		return nil, errUnsupported
	}
	x.abbreviations = make([]uint64, count)
	for index := range x.abbreviations {
		x.abbreviations[index] = binary.LittleEndian.Uint64(rest[8*index:])
	}
	rest = rest[8*count:]
	numbers := make([]uint32, len(rest)/4)
	for index := range numbers {
		numbers[index] = binary.LittleEndian.Uint32(rest[4*index:])
	}
	x.offsets = numbers[: count+2 : count+2]
	if suffixCount > 0 {
		x.suffixEnds = numbers[count+2:]
	}
	return x, nil
}
