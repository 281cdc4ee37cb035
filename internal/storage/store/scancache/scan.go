package scancache

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A scan of some dozens of records reads about this much.
const (
	prefetchedPageCount = 3
	prefetchedSlotCount = 64
	slotsPerCacheLine   = 4
)

// Request describes a scan.
type Request struct {
	Span keyspace.Span
	// MaxBytes bounds the records that the scan examines, apart from the last.
	Limit, MaxBytes int
	// Records that have expired at LogTime are absent. One that has expired only at Now ends the scan as Due.
	LogTime, Now int64
	OmitsValues  bool
}

// Status is how a scan has ended.
type Status uint8

// The statuses.
const (
	Complete Status = iota
	Due
	// Incomplete means that the scan reached a span which is not cached.
	Incomplete
)

// Result is the outcome of a scan. Its slices are valid until the cache changes.
type Result struct {
	Status Status
	// RecordParts, concatenated, is encoded [wire.Record] values.
	RecordParts [][]byte
	// ResumeKey is where a complete scan continues, or nil at the end of its span.
	ResumeKey []byte
	// Gap is the span that an incomplete scan has missed, up to the next page.
	Gap          keyspace.Span
	VisitedCount int
	// keyRecords holds the records of a scan that omits values.
	keyRecords []byte
}

// Reset drops the references to the cache's pages, and keeps the memory for the next scan.
func (r *Result) Reset() {
	clear(r.RecordParts)
	*r = Result{RecordParts: r.RecordParts[:0], keyRecords: r.keyRecords[:0]}
}

// Scan overwrites result with the outcome of request.
func (c *Cache) Scan(request *Request, result *Result) {
	c.scanCount.Add(1)
	result.Reset()
	s := scan{Request: *request, result: result}
	position := s.Span.Start
	index := c.findPage(position)
	prefetchPages(c.pages[max(index, 0):min(index+prefetchedPageCount, len(c.pages))])
	if index < 0 || !c.pages[index].span.Contains(position) {
		index++
	}
	for ; keyspace.IsBeforeEnd(position, s.Span.End); index++ {
		if s.Limit == 0 || s.MaxBytes <= 0 {
			s.result.ResumeKey = position
			break
		}
		if index == len(c.pages) || bytes.Compare(c.starts[index], position) > 0 {
			s.result.Status = Incomplete
			s.result.Gap.Start = position
			if index < len(c.pages) {
				s.result.Gap.End = c.starts[index]
			}
			break
		}
		p := c.pages[index]
		if p.lastUse.Load() != c.tick {
			p.lastUse.Store(c.tick)
		}
		if !s.readPage(p) || len(p.span.End) == 0 {
			break
		}
		position = p.span.End
	}
	if s.OmitsValues {
		result.omitValues()
	}
}

// prefetchPages loads the slots of pages into the CPU's cache, with all misses overlapping. The result keeps
// the compiler from removing the loads.
//
//go:noinline
func prefetchPages(pages []*page) (sum int) {
	for _, p := range pages {
		sum += len(p.span.Start) + len(p.slots)
	}
	for _, p := range pages {
		for index := 0; index < min(len(p.slots), prefetchedSlotCount); index += slotsPerCacheLine {
			sum += int(p.slots[index].end)
		}
	}
	return sum
}

// scan is a scan in progress. Limit and MaxBytes are what remains.
type scan struct {
	Request
	result *Result
}

// readPage returns false if the scan ends within p.
func (s *scan) readPage(p *page) bool {
	first := 0
	last := len(p.slots)
	if bytes.Compare(p.span.Start, s.Span.Start) < 0 {
		first = p.search(s.Span.Start)
	}
	if keyspace.CompareEnds(s.Span.End, p.span.End) < 0 {
		last = p.search(s.Span.End)
	}
	s.MaxBytes -= len(p.span.Start) + 1 // Pages without records take time too.
	// Adjacent live records are copied together, from runStart up to offset.
	offset := p.getOffset(first)
	runStart := offset
	index := first
	for ; index < last && s.Limit > 0 && (s.MaxBytes > 0 || index == first); index++ {
		current := p.slots[index]
		end := int(current.end)
		switch {
		case current.isExpired(s.LogTime):
			s.appendRecords(p.data[runStart:offset])
			runStart = end
		case current.isExpired(s.Now):
			s.result.Status = Due
			return false
		default:
			s.Limit--
		}
		s.MaxBytes -= end - offset
		offset = end
	}
	s.appendRecords(p.data[runStart:offset])
	s.result.VisitedCount += index - first
	if index < last {
		s.result.ResumeKey = p.getKey(index)
	}
	return index == last
}

func (s *scan) appendRecords(encoded []byte) {
	if len(encoded) > 0 {
		s.result.RecordParts = append(s.result.RecordParts, encoded)
	}
}

// omitValues replaces RecordParts with a copy of the records that has no values.
func (r *Result) omitValues() {
	var record wire.Record
	for _, encoded := range r.RecordParts {
		for len(encoded) > 0 {
			size, _ := record.Decode(encoded) // The cache has encoded or decoded it.
			record.Value = nil
			r.keyRecords = record.Append(r.keyRecords)
			encoded = encoded[size:]
		}
	}
	clear(r.RecordParts)
	r.RecordParts = append(r.RecordParts[:0], r.keyRecords)
}
