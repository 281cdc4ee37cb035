package scenario

import (
	"encoding/binary"
	"encoding/hex"
)

// UUID is the 128 bits of a UUID, most significant half first.
type UUID [2]uint64

// deriveUUID returns the UUID of a key index. It depends on nothing else, so datasets with one
// template and different counts share their keys.
func deriveUUID(index int64) UUID {
	high := mixBits(uint64(index))
	return UUID{high, mixBits(high)}
}

// mixBits is the SplitMix64 step, a bijection whose outputs for consecutive inputs are uncorrelated.
func mixBits(bits uint64) uint64 {
	bits += 0x9e3779b97f4a7c15
	bits = (bits ^ bits>>30) * 0xbf58476d1ce4e5b9
	bits = (bits ^ bits>>27) * 0x94d049bb133111eb
	return bits ^ bits>>31
}

// Append appends the 36-byte text form to buffer, with the version and variant bits of a random UUID.
func (u UUID) Append(buffer []byte) []byte {
	var raw [16]byte
	binary.BigEndian.PutUint64(raw[:8], u[0])
	binary.BigEndian.PutUint64(raw[8:], u[1])
	raw[6] = raw[6]&0x0f | 0x40
	raw[8] = raw[8]&0x3f | 0x80
	start := 0
	for _, end := range [...]int{4, 6, 8, 10} {
		buffer = append(hex.AppendEncode(buffer, raw[start:end]), '-')
		start = end
	}
	return hex.AppendEncode(buffer, raw[start:])
}
