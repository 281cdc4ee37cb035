package scancache

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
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

// Result is the outcome of a scan. Its slices other than Records are valid until the cache changes.
type Result struct {
	Status Status
	// Records is encoded [wire.Record] values.
	Records []byte
	// ResumeKey is where a complete scan continues, or nil at the end of its span.
	ResumeKey []byte
	// Gap is the span that an incomplete scan has missed, up to the next page.
	Gap          keyspace.Span
	VisitedCount int
}

// Scan appends the records of request to buffer.
func (c *Cache) Scan(request *Request, buffer []byte) Result {
	c.scanCount.Add(1)
	s := scan{Request: *request, result: Result{Records: buffer}}
	position := s.Span.Start
	index := c.findPage(position)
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
	return s.result
}

// scan is a scan in progress. Limit and MaxBytes are what remains.
type scan struct {
	Request
	result Result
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
		switch {
		case current.isExpired(s.LogTime):
			s.appendRecords(p.data[runStart:offset])
			runStart = current.end
		case current.isExpired(s.Now):
			s.result.Status = Due
			return false
		default:
			s.Limit--
		}
		s.MaxBytes -= current.end - offset
		offset = current.end
	}
	s.appendRecords(p.data[runStart:offset])
	s.result.VisitedCount += index - first
	if index < last {
		s.result.ResumeKey = p.getKey(index)
	}
	return index == last
}

func (s *scan) appendRecords(encoded []byte) {
	if !s.OmitsValues {
		s.result.Records = append(s.result.Records, encoded...)
		return
	}
	var record wire.Record
	for len(encoded) > 0 {
		size, _ := record.Decode(encoded) // The cache has encoded or decoded it.
		record.Value = nil
		s.result.Records = record.Append(s.result.Records)
		encoded = encoded[size:]
	}
}
