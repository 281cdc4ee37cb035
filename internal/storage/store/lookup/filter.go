package lookup

import "encoding/binary"

const (
	filterBlockName   = "fullfilter.rocksdb.BuiltinBloomFilter"
	filterLineSize    = 64
	filterTrailerSize = 5
)

// filter is a table's bloom filter, in the format that Pebble shares with RocksDB. Pebble's own
// reader hashes the key and decodes the trailer for each table, and cannot load a line in advance.
type filter struct {
	lines      []byte
	lineCount  uint32
	probeCount int
}

func decodeFilter(name string, data []byte) (filter, error) {
	if name != filterBlockName {
		return filter{}, errUnsupported
	}
	size := len(data) - filterTrailerSize
	if size <= 0 { // The table has no point keys.
		return filter{lines: make([]byte, filterLineSize), lineCount: 1, probeCount: 1}, nil
	}
	f := filter{lines: data[:size], lineCount: binary.LittleEndian.Uint32(data[size+1:]), probeCount: int(data[size])}
	if int(f.lineCount)*filterLineSize != size {
		return filter{}, errUnsupported
	}
	return f, nil
}

// hashKey is the hash function of the filter format.
func hashKey(key []byte) uint32 {
	const seed, multiplier = 0xbc9f1d34, 0xc6a4a793
	hash := seed ^ uint32(len(key))*multiplier
	for ; len(key) >= 4; key = key[4:] {
		hash = (hash + binary.LittleEndian.Uint32(key)) * multiplier
		hash ^= hash >> 16
	}
	if len(key) == 0 {
		return hash
	}
	for index, character := range key {
		hash += uint32(int8(character)) << (8 * index) // The format extends the sign.
	}
	hash *= multiplier
	return hash ^ hash>>24
}

// getLine returns the only bits that decide about the key with hash.
func (f *filter) getLine(hash uint32) *[filterLineSize]byte {
	return (*[filterLineSize]byte)(f.lines[hash%f.lineCount*filterLineSize:])
}

// mayContain reports whether line, a result of getLine, has all bits of hash.
func (f *filter) mayContain(line *[filterLineSize]byte, hash uint32) bool {
	isSet, delta := byte(1), hash>>17|hash<<15
	for range f.probeCount {
		isSet &= line[hash/8%filterLineSize] >> (hash % 8)
		hash += delta
	}
	return isSet != 0
}
