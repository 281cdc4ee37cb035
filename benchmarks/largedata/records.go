//go:build linux

package main

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
)

const (
	keySize    = len("user/") + 36
	valueSize  = 129
	recordSize = keySize + valueSize
)

// appendKey appends the key of record number. The keys ascend with number, and are spread evenly over all UUIDs.
func appendKey(key []byte, number, recordCount int) []byte {
	var random rand.PCG
	random.Seed(uint64(number), math.MaxUint64)
	stride := math.MaxUint64 / uint64(recordCount)
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], uint64(number)*stride+random.Uint64()%stride)
	binary.BigEndian.PutUint64(id[8:], random.Uint64())
	key = hex.AppendEncode(append(key, "user/"...), id[:4])
	for _, group := range [...][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		key = hex.AppendEncode(append(key, '-'), group)
	}
	return key
}

// appendValue appends the random value that record number has at version.
func appendValue(value []byte, number int, version uint8) []byte {
	var random rand.PCG
	random.Seed(uint64(number), uint64(version))
	end := len(value) + valueSize
	for len(value) < end {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value[:end]
}
