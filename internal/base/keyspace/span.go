// Package keyspace defines keys, spans, routes and the immutable route table.
package keyspace

import (
	"bytes"
	"fmt"
	"strconv"
	"unicode/utf8"
)

// Span is the keys in [Start, End). An empty End is unbounded, so the zero Span holds every key.
// The byte slices are never modified.
type Span struct {
	Start, End []byte
}

// Contains reports whether key is in s.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(key, s.Start) >= 0 && IsBeforeEnd(key, s.End)
}

// Covers reports whether every key of other is in s.
func (s Span) Covers(other Span) bool {
	return bytes.Compare(s.Start, other.Start) <= 0 && CompareEnds(other.End, s.End) <= 0
}

// Overlaps reports whether s and other share a key.
func (s Span) Overlaps(other Span) bool { return !s.Intersect(other).IsEmpty() }

// Intersect returns the keys that are in both s and other. The result may be empty.
func (s Span) Intersect(other Span) Span {
	if bytes.Compare(other.Start, s.Start) > 0 {
		s.Start = other.Start
	}
	if CompareEnds(other.End, s.End) < 0 {
		s.End = other.End
	}
	return s
}

// IsEmpty reports whether s holds no key.
func (s Span) IsEmpty() bool { return !IsBeforeEnd(s.Start, s.End) }

// Equal reports whether s and other have the same bounds.
func (s Span) Equal(other Span) bool {
	return bytes.Equal(s.Start, other.Start) && bytes.Equal(s.End, other.End)
}

func (s Span) String() string {
	if len(s.End) == 0 {
		return fmt.Sprintf("[%q, +inf)", s.Start)
	}
	return fmt.Sprintf("[%q, %q)", s.Start, s.End)
}

// IsBeforeEnd reports whether key precedes the exclusive bound end, which is unbounded if empty.
func IsBeforeEnd(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }

// CompareEnds orders two exclusive bounds. An empty bound follows every other.
func CompareEnds(a, b []byte) int {
	if len(a) == 0 || len(b) == 0 {
		return min(len(b), 1) - min(len(a), 1)
	}
	return bytes.Compare(a, b)
}

// NextKey returns the smallest key that follows key, in new memory.
func NextKey(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// PrefixSpan returns the span of the keys that begin with prefix.
func PrefixSpan(prefix []byte) Span {
	end := bytes.Clone(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return Span{Start: prefix, End: end}
}

// FormatKey returns key as printable text, with Go escapes for control characters, backslashes
// and invalid UTF-8. [ParseKey] reverses it.
func FormatKey(key []byte) string { return string(AppendFormattedKey(make([]byte, 0, len(key)), key)) }

// AppendFormattedKey appends the result of [FormatKey] to text.
func AppendFormattedKey(text, key []byte) []byte {
	const hexDigits = "0123456789abcdef"
	for len(key) > 0 {
		character, size := utf8.DecodeRune(key)
		isInvalid := character == utf8.RuneError && size == 1
		hasShortEscape := character >= '\a' && character <= '\r'
		switch {
		case character >= ' ' && character <= '~' && character != '\\':
			text = append(text, key[0])
		case isInvalid || character < ' ' && !hasShortEscape:
			text = append(text, '\\', 'x', hexDigits[key[0]>>4], hexDigits[key[0]&0xf])
		default:
			var memory [16]byte
			quoted := strconv.AppendQuoteRune(memory[:0], character)
			text = append(text, quoted[1:len(quoted)-1]...)
		}
		key = key[size:]
	}
	return text
}

// ParseKey decodes the escapes that [FormatKey] writes.
func ParseKey(text string) ([]byte, error) {
	key := []byte{}
	for rest := text; rest != ""; {
		if rest[0] != '\\' {
			key = append(key, rest[0])
			rest = rest[1:]
			continue
		}
		character, isMultibyte, tail, err := strconv.UnquoteChar(rest, '"')
		switch {
		case err != nil:
			return nil, fmt.Errorf("invalid escape sequence at byte %d", len(text)-len(rest))
		case isMultibyte:
			key = utf8.AppendRune(key, character)
		default:
			key = append(key, byte(character))
		}
		rest = tail
	}
	return key, nil
}
