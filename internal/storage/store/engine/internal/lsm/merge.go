package lsm

import (
	"bytes"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// Merge is the tables of consecutive ages within a span. Its caller writes what [Merge.NewIterator] yields, and passes
// that to [DB.Replace]. At most one is open at a time. It is valid until its version is released.
type Merge struct {
	Span keyspace.Span
	// IsBottom is set if no older table overlaps Span. The output then needs no deletions.
	IsBottom bool

	version *Version
	runs    []Run
	// readRunCount is the runs that the iterator reads.
	readRunCount int
	// sequence is that of the output, unless IsBottom.
	sequence uint64
}

// NewMerge returns the merge of all tables within span, which is bounded.
func (v *Version) NewMerge(span keyspace.Span) *Merge {
	m := &Merge{Span: span, IsBottom: true, version: v}
	for _, run := range v.runs {
		if inputs := run.findOverlapping(span); len(inputs) > 0 {
			m.runs = append(m.runs, inputs)
		}
	}
	m.readRunCount = len(m.runs)
	return m
}

// NewTierMerge returns the next step of tier, which reads about maxBytes, or nil if tier is finished.
func (v *Version) NewTierMerge(tier *Tier, maxBytes int64) *Merge {
	span := tier.Remaining
	inputs := slices.DeleteFunc(v.FindTables(span), func(t *Table) bool { return !tier.contains(t) })
	needed := slices.DeleteFunc(slices.Clone(inputs), tier.isExempt)
	if len(needed) == 0 {
		return nil
	}
	first := slices.MinFunc(needed, func(a, b *Table) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
	span = span.Intersect(keyspace.Span{Start: first.Span.Start})
	inputs = slices.DeleteFunc(inputs, func(t *Table) bool { return !t.Span.Overlaps(span) })
	slices.SortFunc(inputs, func(a, b *Table) int { return bytes.Compare(a.Span.End, b.Span.End) })
	for _, t := range inputs {
		span.End = t.Span.End
		maxBytes -= t.Size
		if maxBytes <= 0 {
			break
		}
	}
	span = span.Intersect(tier.Remaining) // A table may reach beyond it, where inputs lacks the tier's other tables.
	inputs = slices.DeleteFunc(inputs, func(t *Table) bool { return !t.Span.Overlaps(span) })
	slices.SortFunc(inputs, compareAges)
	m := &Merge{Span: span, version: v, runs: packRuns(inputs), sequence: tier.lastSequence}
	m.readRunCount = len(m.runs)
	m.IsBottom = !slices.ContainsFunc(v.FindTables(span), tier.isNewerThan)
	return m
}

// NewIterator returns an iterator over the inputs that also yields deletions.
func (m *Merge) NewIterator() *Iterator {
	i := m.version.NewIterator(m.Span)
	i.runs = m.runs[:m.readRunCount]
	i.yieldsDeletions = true
	i.ReadInBulk()
	return i
}

// ReadInBulk precedes the first seek of an iterator that reads megabytes. Cold tables then bypass the page cache.
func (i *Iterator) ReadInBulk() {
	i.firstReadSize = maxReadAheadSize
	i.usage = &pageCacheUsage{}
}
