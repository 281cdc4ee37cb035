package wire

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A read of many keys needs no lock if it learns that none has changed since its get. So a replica lists the hashes of
// its recent writes. A leader can also pause the writes of a span, which only makes such an instant likely.
const (
	// Readers pause writes at the multiples of WritePauseInterval of the cluster's time, so all share one pause.
	WritePauseInterval = 100 * time.Millisecond
	MaxWritePause      = 30 * time.Millisecond

	// WriteHashSize is the size of an element of [WriteList.Hashes].
	WriteHashSize = 4
)

// HashWrittenKey returns the hash that stands for key in a [WriteList].
func HashWrittenKey(key []byte) uint32 { return uint32(xxhash.Sum64(key)) }

// The size of a [KeyFilter] that excludes any key is a power of two within these bounds.
const (
	minKeyFilterSize = 8 << 10
	maxKeyFilterSize = 512 << 10
	// keyFilterBytesPerKey lets at most 0.4% of the other keys pass.
	keyFilterBytesPerKey = 4
)

// KeyFilter is a Bloom filter with two bits for a [HashWrittenKey]. An empty one contains all keys.
type KeyFilter []byte

// NewKeyFilter returns a filter without keys, with a size for keyCount.
func NewKeyFilter(keyCount int) KeyFilter {
	size := min(max(keyCount*keyFilterBytesPerKey, minKeyFilterSize), maxKeyFilterSize)
	return make(KeyFilter, 1<<bits.Len(uint(size-1)))
}

func (f KeyFilter) isValid() bool {
	return len(f) == 0 || len(f) >= minKeyFilterSize && len(f) <= maxKeyFilterSize && bits.OnesCount(uint(len(f))) == 1
}

// getBitIndexes uses the low bits of two numbers, so that a repetition of f contains the same keys.
func (f KeyFilter) getBitIndexes(hash uint32) [2]uint32 {
	mask := uint32(len(f)*8 - 1)
	return [2]uint32{hash & mask, bits.RotateLeft32(hash, 16) & mask}
}

// AddHash adds the keys with hash to f, a result of [NewKeyFilter].
func (f KeyFilter) AddHash(hash uint32) {
	for _, bit := range f.getBitIndexes(hash) {
		f[bit/8] |= 1 << (bit % 8)
	}
}

// MayContain is true for each added key.
func (f KeyFilter) MayContain(key []byte) bool {
	indexes := f.getBitIndexes(HashWrittenKey(key))
	hasBit := func(bit uint32) bool { return f[bit/8]&(1<<(bit%8)) != 0 }
	return len(f) == 0 || hasBit(indexes[0]) && hasBit(indexes[1])
}

// Merge returns the union of f and other, with the larger of their sizes. It may use the memory of f.
func (f KeyFilter) Merge(other KeyFilter) KeyFilter {
	if len(f) == 0 || len(other) == 0 {
		return nil
	}
	if len(f) < len(other) {
		f = bytes.Repeat(f, len(other)/len(f))
	}
	for index := 0; index < len(f); index += 8 {
		word := binary.LittleEndian.Uint64(other[index&(len(other)-1):])
		binary.LittleEndian.PutUint64(f[index:], binary.LittleEndian.Uint64(f[index:])|word)
	}
	return f
}

// WritePosition is a state of one replica. Locks count as writes.
type WritePosition struct {
	// Log is not 0. It changes whenever keys may change without being listed, as when they move to another group.
	Log uint64
	// Sequence is the number of the last write.
	Sequence uint64
}

// Append appends the encoded position to buffer.
func (p WritePosition) Append(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, p.Log), p.Sequence)
}

func (r *Reader) readWritePosition() WritePosition {
	return WritePosition{Log: r.Fixed64(), Sequence: r.Fixed64()}
}

// CutWritePosition divides the Value of the successful result of a get with [Options.ReturnsPosition].
func CutWritePosition(encoded []byte) (position WritePosition, value []byte, err error) {
	reader := NewReader(encoded)
	position = reader.readWritePosition()
	return position, reader.Rest(), reader.Err()
}

// WriteQuery is the Value of a get with [Options.ListsWrites]. The key of that get is the reader's first on the group.
type WriteQuery struct {
	// Since is the position after which writes are listed, or zero.
	Since WritePosition
	// Reader, unless it is 0, joins a pause if PauseTime is set, and otherwise leaves it. A pause ends with its last
	// reader. It holds the writes of the keys from that of the get up to LastKey, apart from those of two-phase commits
	// with a start time before PauseTime, whose locks would otherwise stay.
	Reader    uint64
	PauseTime int64
	// LastKey is the reader's last key on the group.
	LastKey []byte
	// Keys limits a pause to the reader's keys.
	Keys KeyFilter
}

// Append appends the encoded query to buffer.
func (q *WriteQuery) Append(buffer []byte) []byte {
	buffer = binary.AppendVarint(binary.AppendUvarint(q.Since.Append(buffer), q.Reader), q.PauseTime)
	return AppendBytes(AppendBytes(buffer, q.LastKey), q.Keys)
}

// Decode overwrites q with the query in encoded, which it aliases.
func (q *WriteQuery) Decode(encoded []byte) error {
	reader := NewReader(encoded)
	q.Since = reader.readWritePosition()
	q.Reader = reader.Uvarint()
	q.PauseTime = reader.Varint()
	q.LastKey = reader.Bytes()
	q.Keys = reader.Bytes()
	if !q.Keys.isValid() {
		return ErrMalformed
	}
	return reader.Err()
}

// WriteList is the Value of the result of a [WriteQuery].
type WriteList struct {
	// IsComplete is false if the replica has another log, no longer has all writes since the query's position, or has
	// since deleted or loaded a span with keys from that of the get up to LastKey.
	IsComplete bool
	// Time is the replica's log time, in Unix milliseconds.
	Time int64
	// Hashes has the little-endian [HashWrittenKey] of each write after the query's position, in order.
	Hashes []byte
}

// Append appends the encoded list to buffer. The hashes come last, so a caller may append them to the result.
func (l *WriteList) Append(buffer []byte) []byte {
	return append(binary.AppendVarint(append(buffer, bitIf(l.IsComplete, 1)), l.Time), l.Hashes...)
}

// Decode overwrites l with the list in encoded, which it aliases.
func (l *WriteList) Decode(encoded []byte) error {
	reader := NewReader(encoded)
	l.IsComplete = reader.Byte() != 0
	l.Time = reader.Varint()
	l.Hashes = reader.Rest()
	if len(l.Hashes)%WriteHashSize != 0 {
		return ErrMalformed
	}
	return reader.Err()
}

func (o *Operation) validateWriteListing() error {
	var query WriteQuery
	switch {
	case o.Opcode != OpGet || o.Flags&^(FlagCounted|FlagOmitValues) != 0 || o.ReturnsPosition && o.ListsWrites:
		return newInvalidError("opcode %d with flags %d returns a position or lists writes, which needs a plain get",
			int64(o.Opcode), int64(o.Flags))
	case o.ListsWrites && (query.Decode(o.Value) != nil || len(query.LastKey) > MaxKeySize):
		return newInvalidError("the query for writes has %d bytes, and is malformed", int64(len(o.Value)))
	}
	return nil
}
