package wire

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A read of many keys needs no lock if it learns that none has changed since its get. So a replica lists the hashes of
// its recent writes. A leader can also pause the writes of its keys, which only makes such an instant likely.
const (
	// Readers pause writes at the multiples of WritePauseInterval of the cluster's time, so all share one pause.
	WritePauseInterval = 100 * time.Millisecond
	MaxWritePause      = 30 * time.Millisecond

	// WriteHashSize is the size of an element of [WriteList.Hashes].
	WriteHashSize = 4
)

// HashWrittenKey returns the hash that stands for key in a [WriteList].
func HashWrittenKey(key []byte) uint32 { return uint32(xxhash.Sum64(key)) }

const (
	keyDigestSize = 8
	// MaxKeySetSize is the size of the longest [KeySet] of a [WriteQuery]. Any part of a set at a multiple of it is a set.
	MaxKeySetSize = MaxValueSize / 2
)

// DigestKey returns the number that stands for key in a [KeySet]. It is a cryptographic hash, so that no user can
// choose a key with the digest of another user's key.
func DigestKey(key []byte) uint64 {
	digest := sha256.Sum256(key)
	return binary.LittleEndian.Uint64(digest[:])
}

// KeySet has the little-endian [DigestKey] of each of its keys, in ascending order. No method modifies it.
type KeySet []byte

// NewKeySet returns the set of digests, which it reorders.
func NewKeySet(digests []uint64) KeySet {
	slices.Sort(digests)
	set := make(KeySet, 0, len(digests)*keyDigestSize)
	for _, digest := range slices.Compact(digests) {
		set = binary.LittleEndian.AppendUint64(set, digest)
	}
	return set
}

// isValid omits the order. A set in another order only lacks some of its keys.
func (s KeySet) isValid() bool { return len(s)%keyDigestSize == 0 && len(s) <= MaxKeySetSize }

// Contains reports whether s has the key with digest.
func (s KeySet) Contains(digest uint64) bool {
	_, found := sort.Find(len(s)/keyDigestSize, func(index int) int {
		return cmp.Compare(digest, binary.LittleEndian.Uint64(s[index*keyDigestSize:]))
	})
	return found
}

// Merge returns the union of s and other, which may be s itself. It never aliases other.
func (s KeySet) Merge(other KeySet) KeySet {
	if bytes.Equal(s, other) {
		return s
	}
	union := make(KeySet, 0, len(s)+len(other))
	for len(s) > 0 && len(other) > 0 {
		left := binary.LittleEndian.Uint64(s)
		right := binary.LittleEndian.Uint64(other)
		union = binary.LittleEndian.AppendUint64(union, min(left, right))
		if left <= right {
			s = s[keyDigestSize:]
		}
		if right <= left {
			other = other[keyDigestSize:]
		}
	}
	return append(append(union, s...), other...)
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
	// reader. It holds the writes of Keys, apart from those of two-phase commits with a start time before PauseTime,
	// whose locks would otherwise stay.
	Reader    uint64
	PauseTime int64
	// LastKey is the reader's last key on the group.
	LastKey []byte
	// Keys lie between the key of the get and LastKey. A reader may join a pause repeatedly, to add further ones.
	Keys KeySet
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
