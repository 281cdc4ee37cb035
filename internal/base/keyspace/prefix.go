package keyspace

import (
	"encoding/binary"
	"math/bits"
)

// MeasureCommonPrefix returns the number of leading bytes that a and b share.
func MeasureCommonPrefix(a, b []byte) (size int) {
	maxSize := min(len(a), len(b))
	for ; size+8 <= maxSize; size += 8 {
		if difference := binary.LittleEndian.Uint64(a[size:]) ^ binary.LittleEndian.Uint64(b[size:]); difference != 0 {
			return size + bits.TrailingZeros64(difference)/8
		}
	}
	for size < maxSize && a[size] == b[size] {
		size++
	}
	return size
}

// AbbreviationSize is the bytes of a key that [Abbreviate] reads.
const AbbreviationSize = 8

// Abbreviate returns the first bytes of key, padded with zeros. Of two keys, the one with the lower
// abbreviation is the lower.
func Abbreviate(key []byte) uint64 {
	if len(key) >= AbbreviationSize {
		return binary.BigEndian.Uint64(key)
	}
	var padded [AbbreviationSize]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}
