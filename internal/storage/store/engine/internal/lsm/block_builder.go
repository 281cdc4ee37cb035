package lsm

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// dataRestartInterval is the entries of a data block from one whole key to the next.
const dataRestartInterval = 16

// blockBuilder encodes a block in Pebble's row format. An entry is three sizes, the part of its key that the previous
// key lacks, and its value. The block ends with the offsets of the entries that have their whole key.
type blockBuilder struct {
	buffer     []byte
	restarts   []uint32
	entryCount int
}

// getSize returns that of the finished block.
func (b *blockBuilder) getSize() int { return len(b.buffer) + 4*len(b.restarts) + 4 }

// beginEntry appends the sizes of an entry, and its key from sharedSize on. The caller appends trailerSize further
// bytes of the key, and the value.
func (b *blockBuilder) beginEntry(key []byte, sharedSize, trailerSize, valueSize int) []byte {
	b.entryCount++
	buffer := binary.AppendUvarint(b.buffer, uint64(sharedSize))
	buffer = binary.AppendUvarint(buffer, uint64(len(key)-sharedSize+trailerSize))
	return append(binary.AppendUvarint(buffer, uint64(valueSize)), key[sharedSize:]...)
}

func (b *blockBuilder) addRestart() { b.restarts = append(b.restarts, uint32(len(b.buffer))) }

// addPair adds a pair with sequence number 0 to a data block, whose last key is previousKey.
func (b *blockBuilder) addPair(previousKey, key []byte, kind pebble.InternalKeyKind, value []byte) {
	sharedSize := 0
	if b.entryCount%dataRestartInterval == 0 {
		b.addRestart()
	} else {
		sharedSize = keyspace.MeasureCommonPrefix(previousKey, key)
	}
	if kind != pebble.InternalKeyKindSet {
		b.buffer = binary.LittleEndian.AppendUint64(b.beginEntry(key, sharedSize, trailerSize, 0), uint64(kind))
		return
	}
	const inPlacePrefix = 0 // The first byte of a value says where that is stored.
	buffer := binary.LittleEndian.AppendUint64(b.beginEntry(key, sharedSize, trailerSize, 1+len(value)), uint64(kind))
	b.buffer = append(append(buffer, inPlacePrefix), value...)
}

// addSeparator adds an entry to an index block.
func (b *blockBuilder) addSeparator(separator, encodedHandle []byte) {
	b.addRestart()
	// The lowest trailer of a key sorts after all pairs of that key.
	buffer := binary.LittleEndian.AppendUint64(b.beginEntry(separator, 0, trailerSize, len(encodedHandle)), 0)
	buffer = append(buffer, encodedHandle...)
	b.buffer = buffer
}

// addName adds an entry to a block whose keys are names, which have no trailer.
func (b *blockBuilder) addName(name string, value []byte) {
	b.addRestart()
	b.buffer = append(b.beginEntry([]byte(name), 0, 0, len(value)), value...)
}

// finish returns the block, which is valid until the next entry, and empties the builder.
func (b *blockBuilder) finish() []byte {
	contents := b.buffer
	for _, offset := range b.restarts {
		contents = binary.LittleEndian.AppendUint32(contents, offset)
	}
	contents = binary.LittleEndian.AppendUint32(contents, uint32(len(b.restarts)))
	*b = blockBuilder{buffer: contents[:0], restarts: b.restarts[:0]}
	return contents
}
