package dedup

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// maxBoundSize is the prefix by which a keyRange tells keys apart.
const maxBoundSize = 64

// keyRange contains the keys that a session has written. It may contain more, and differs between
// replicas: it is not stored, so a session that is loaded from a checkpoint has every key.
// The zero value is empty.
type keyRange struct {
	// lowest and highest are inclusive, and truncated to maxBoundSize. highest is nil while the range is empty.
	lowest, highest []byte
}

// highestBound is not below any truncated key.
var highestBound = bytes.Repeat([]byte{0xff}, maxBoundSize)

func truncateKey(key []byte) []byte { return key[:min(len(key), maxBoundSize)] }

// newKeyRange returns a range that contains span. It aliases span, so it must not be widened.
func newKeyRange(span keyspace.Span) keyRange {
	r := keyRange{lowest: truncateKey(span.Start), highest: truncateKey(span.End)}
	if len(span.End) == 0 {
		r.highest = highestBound
	}
	return r
}

func (r *keyRange) addKey(key []byte) {
	key = truncateKey(key)
	r.add(keyRange{lowest: key, highest: key})
}

// add copies the bounds of other, which must not be empty, where they widen r.
func (r *keyRange) add(other keyRange) {
	isEmpty := r.highest == nil
	if isEmpty || bytes.Compare(other.lowest, r.lowest) < 0 {
		r.lowest = append(r.lowest[:0], other.lowest...)
	}
	if isEmpty {
		r.highest = make([]byte, 0, len(other.highest))
	}
	if isEmpty || bytes.Compare(other.highest, r.highest) > 0 {
		r.highest = append(r.highest[:0], other.highest...)
	}
}

func (r *keyRange) overlaps(other keyRange) bool {
	return r.highest != nil && bytes.Compare(r.highest, other.lowest) >= 0 && bytes.Compare(r.lowest, other.highest) <= 0
}
