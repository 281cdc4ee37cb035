package scenario

import (
	"bytes"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// maxComparedKeyCount bounds the time and memory of [Dataset.SharesKeys].
const maxComparedKeyCount = 1 << 22

// SharesKeys reports whether d and other have a key in common. It assumes so for datasets of over maxComparedKeyCount
// keys whose spans overlap, and whose templates differ only in numbers.
func (d *Dataset) SharesKeys(other *Dataset) bool {
	switch {
	case d == other:
		return true
	case !d.Span().Overlaps(other.Span()) || !bytes.Equal(d.getTextWithoutDigits(), other.getTextWithoutDigits()):
		return false
	case d.KeyCount()+other.KeyCount() > maxComparedKeyCount:
		return true
	case d.KeyCount() > other.KeyCount():
		return other.SharesKeys(d)
	}
	hashes := make(map[uint64]bool, d.KeyCount())
	var key []byte
	for position := range d.KeyCount() {
		key = d.AppendKeyAt(key[:0], position)
		hashes[xxhash.Sum64(key)] = true
	}
	for position := range other.KeyCount() {
		key = other.AppendKeyAt(key[:0], position)
		if hashes[xxhash.Sum64(key)] {
			return true
		}
	}
	return false
}

// getTextWithoutDigits returns what remains of every key of d without its hexadecimal digits.
func (d *Dataset) getTextWithoutDigits() []byte {
	return bytes.Map(func(character rune) rune {
		if strings.ContainsRune("0123456789abcdef", character) {
			return -1
		}
		return character
	}, d.AppendKey(nil, 0, 0))
}
