package lsm

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// The format of Pebble's record log. A record is one chunk in each block that it touches. The header of a chunk has the
// checksum of its type and payload, the payload's size, and the type.
const (
	recordBlockSize = 32 << 10
	chunkHeaderSize = 7
	fullChunkType   = 1
	firstChunkType  = 2
	checksumDelta   = 0xa282ead8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// hasLaterRecord reports whether another record begins after the one that follows intactSize bytes of manifest. Each
// record is synced before the next is written, so that one is then no torn write. Its size may be damaged, so every
// offset is tried.
func hasLaterRecord(manifest []byte, intactSize int) bool {
	start := intactSize
	if freeSize := recordBlockSize - start%recordBlockSize; freeSize < chunkHeaderSize {
		start += freeSize
	}
	for offset := start + 1; offset+chunkHeaderSize <= len(manifest); offset++ {
		blockEnd := min(offset+recordBlockSize-offset%recordBlockSize, len(manifest))
		if beginsRecord(manifest[offset:blockEnd]) {
			return true
		}
	}
	return false
}

// beginsRecord reports whether data begins with the intact first chunk of a record.
func beginsRecord(data []byte) bool {
	const typeOffset = chunkHeaderSize - 1
	if len(data) < chunkHeaderSize || data[typeOffset] != fullChunkType && data[typeOffset] != firstChunkType {
		return false
	}
	end := chunkHeaderSize + int(binary.LittleEndian.Uint16(data[4:]))
	if end > len(data) {
		return false
	}
	checksum := bits.RotateLeft32(crc32.Checksum(data[typeOffset:end], checksumTable), -15) + checksumDelta
	return checksum == binary.LittleEndian.Uint32(data)
}
