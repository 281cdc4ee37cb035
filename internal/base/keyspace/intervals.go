package keyspace

import (
	"bytes"
	"slices"
	"sort"
)

// Intervals is an immutable set of keys: non-empty spans in key order that neither overlap nor touch.
type Intervals []Span

// findFirstEndingAfter returns the index of the first interval that contains or follows key.
func (v Intervals) findFirstEndingAfter(key []byte) int {
	return sort.Search(len(v), func(index int) bool { return IsBeforeEnd(key, v[index].End) })
}

// Find returns the interval that contains key.
func (v Intervals) Find(key []byte) (Span, bool) {
	if index := v.findFirstEndingAfter(key); index < len(v) && bytes.Compare(v[index].Start, key) <= 0 {
		return v[index], true
	}
	return Span{}, false
}

// Contains reports whether key is in the set.
func (v Intervals) Contains(key []byte) bool {
	_, found := v.Find(key)
	return found
}

// Add returns the union of the set and span, which must not be empty.
func (v Intervals) Add(span Span) Intervals {
	first := sort.Search(len(v), func(index int) bool {
		return len(v[index].End) == 0 || bytes.Compare(v[index].End, span.Start) >= 0
	})
	end := first
	for ; end < len(v) && (len(span.End) == 0 || bytes.Compare(v[end].Start, span.End) <= 0); end++ {
		if bytes.Compare(v[end].Start, span.Start) < 0 {
			span.Start = v[end].Start
		}
		if CompareEnds(v[end].End, span.End) > 0 {
			span.End = v[end].End
		}
	}
	return slices.Concat(v[:first], Intervals{span}, v[end:])
}

// FindFirstGap returns the first interval of span that is outside the set.
func (v Intervals) FindFirstGap(span Span) (gap Span, found bool) {
	index := v.findFirstEndingAfter(span.Start)
	if index < len(v) && bytes.Compare(v[index].Start, span.Start) <= 0 {
		if len(v[index].End) == 0 {
			return Span{}, false
		}
		span.Start = v[index].End
		index++
	}
	if index < len(v) && IsBeforeEnd(v[index].Start, span.End) {
		span.End = v[index].Start
	}
	return span, !span.IsEmpty()
}

// FindGaps returns the keys of span that are outside the set.
func (v Intervals) FindGaps(span Span) (gaps Intervals) {
	for _, interval := range v[v.findFirstEndingAfter(span.Start):] {
		if !IsBeforeEnd(interval.Start, span.End) {
			break
		}
		if bytes.Compare(span.Start, interval.Start) < 0 {
			gaps = append(gaps, Span{Start: span.Start, End: interval.Start})
		}
		if len(interval.End) == 0 {
			return gaps
		}
		span.Start = interval.End
	}
	if !span.IsEmpty() {
		gaps = append(gaps, span)
	}
	return gaps
}
