package keyspace

import "bytes"

// Separate returns the shortest prefix of high that follows low, which must precede high. Route bounds
// outlive the keys that they were taken from, so they should hold no more of a key than that.
func Separate(low, high []byte) []byte {
	return bytes.Clone(high[:min(MeasureCommonPrefix(low, high)+1, len(high))])
}

// KeySpan returns the span that holds only key.
func KeySpan(key []byte) Span { return Span{Start: key, End: NextKey(key)} }

// IsSingleKey reports whether s is a [KeySpan].
func (s Span) IsSingleKey() bool {
	size := len(s.Start)
	return len(s.End) == size+1 && s.End[size] == 0 && bytes.HasPrefix(s.End, s.Start)
}
