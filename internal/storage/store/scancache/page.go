package scancache

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// maxPageBytes trades the bytes that a write moves against the pages that a scan visits.
const maxPageBytes = 8 << 10

// slot locates one record of a page.
type slot struct {
	expiresAt int64
	// end is the offset in the page's data after the record.
	end uint32
	// abbreviation is the first bytes of the key after the page's prefix, so that a search reads few records.
	abbreviation uint32
}

func (s slot) isExpired(time int64) bool { return s.expiresAt != 0 && s.expiresAt <= time }

// page is every current record of a span, apart from some that have expired.
type page struct {
	span keyspace.Span
	// prefixSize is the bytes that all keys of span have in common.
	prefixSize int
	// data is the encoded [wire.Record] values in key order.
	data  []byte
	slots []slot
	// lastUse is the cache's tick at the last scan.
	lastUse atomic.Uint32
}

func (p *page) getSize() int {
	keySize := len(p.span.Start) + len(p.span.End)
	return int(unsafe.Sizeof(*p)) + keySize + cap(p.data) + cap(p.slots)*int(unsafe.Sizeof(slot{}))
}

// getOffset returns the offset of the record at index, which may be the number of records.
func (p *page) getOffset(index int) int {
	if index == 0 {
		return 0
	}
	return int(p.slots[index-1].end)
}

func (p *page) getKey(index int) []byte {
	encoded := p.data[p.getOffset(index):]
	size, start := binary.Uvarint(encoded)
	return encoded[start : start+int(size)]
}

// abbreviate returns an integer that does not decrease with key, which is in the page's span.
func (p *page) abbreviate(key []byte) uint32 {
	return uint32(keyspace.Abbreviate(key[p.prefixSize:]) >> 32)
}

// search returns the index of the first record that is not below key, which is in the page's span.
func (p *page) search(key []byte) int {
	abbreviation := uint64(p.abbreviate(key))
	// The slots are rarely in the CPU's cache. The misses of a count overlap, and those of a binary search do not.
	var belowCount, aboveCount uint64
	for index := range p.slots {
		difference := uint64(p.slots[index].abbreviation) - abbreviation
		belowCount += difference >> 63
		aboveCount += -difference >> 63
	}
	first := int(belowCount)
	tieCount := len(p.slots) - first - int(aboveCount)
	return first + sort.Search(tieCount, func(index int) bool { return bytes.Compare(p.getKey(first+index), key) >= 0 })
}

// setRecord replaces the record of key with encoded, or removes it if encoded is empty.
func (p *page) setRecord(key, encoded []byte, expiresAt int64) {
	index := p.search(key)
	start := p.getOffset(index)
	if index == len(p.slots) || !bytes.Equal(p.getKey(index), key) {
		p.slots = slices.Insert(p.slots, index, slot{end: uint32(start), abbreviation: p.abbreviate(key)})
	}
	end := p.getOffset(index + 1)
	growth := len(encoded) - (end - start)
	if size := len(p.data) + growth; size > cap(p.data) {
		p.data = append(make([]byte, 0, addSlack(size)), p.data...) // Doubling would waste half of the budget.
	}
	p.data = slices.Replace(p.data, start, end, encoded...)
	for later := index; later < len(p.slots) && growth != 0; later++ {
		p.slots[later].end += uint32(growth)
	}
	p.slots[index].expiresAt = expiresAt
	if len(encoded) == 0 {
		p.slots = slices.Delete(p.slots, index, index+1)
	}
}

func addSlack(size int) int { return size + size/8 }

// removeExpired removes the records that have expired at logTime.
func (p *page) removeExpired(logTime int64) {
	first := slices.IndexFunc(p.slots, func(s slot) bool { return s.isExpired(logTime) })
	if first < 0 {
		return
	}
	// The live records from runStart on are moved together, by removedSize.
	kept := p.slots[:first]
	start := p.getOffset(first)
	runStart := start
	removedSize := 0
	for _, s := range p.slots[first:] {
		end := int(s.end)
		if s.isExpired(logTime) {
			copy(p.data[runStart-removedSize:], p.data[runStart:start])
			removedSize += end - start
			runStart = end
		} else {
			s.end -= uint32(removedSize)
			kept = append(kept, s)
		}
		start = end
	}
	copy(p.data[runStart-removedSize:], p.data[runStart:])
	p.slots = kept
	p.data = p.data[:len(p.data)-removedSize]
}

// split appends copies of the page's parts to parts. Each is within maxPageBytes, or is one record. It does
// not use the page's abbreviations.
func (p *page) split(parts []*page) []*page {
	targetSize := len(p.data) / (len(p.data)/(maxPageBytes*3/4) + 1)
	span := p.span
	for first := 0; ; {
		offset := p.getOffset(first)
		last := min(first+1, len(p.slots))
		for last < len(p.slots) && p.getOffset(last)-offset < targetSize && p.getOffset(last+1)-offset <= maxPageBytes {
			last++
		}
		if last == len(p.slots) {
			return append(parts, p.copyPart(span, first, last))
		}
		cut := bytes.Clone(p.getKey(last))
		parts = append(parts, p.copyPart(keyspace.Span{Start: span.Start, End: cut}, first, last))
		span.Start = cut
		first = last
	}
}

// copyPart returns a page of span, with the records from first up to last.
func (p *page) copyPart(span keyspace.Span, first, last int) *page {
	offset := p.getOffset(first)
	data := p.data[offset:p.getOffset(last)]
	part := &page{
		span: span, prefixSize: keyspace.MeasureCommonPrefix(span.Start, span.End),
		data: append(make([]byte, 0, addSlack(len(data))), data...), slots: slices.Clone(p.slots[first:last]),
	}
	part.lastUse.Store(p.lastUse.Load())
	for index := range part.slots {
		part.slots[index].end -= uint32(offset)
		part.slots[index].abbreviation = part.abbreviate(p.getKey(first + index))
	}
	return part
}
