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
	end int
}

func (s slot) isExpired(time int64) bool { return s.expiresAt != 0 && s.expiresAt <= time }

// page is every current record of a span, apart from some that have expired.
type page struct {
	span keyspace.Span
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
	return p.slots[index-1].end
}

func (p *page) getKey(index int) []byte {
	encoded := p.data[p.getOffset(index):]
	size, start := binary.Uvarint(encoded)
	return encoded[start : start+int(size)]
}

// prefetchKeys makes the cache misses of a search overlap. The result keeps the compiler from removing the loads.
//
//go:noinline
func (p *page) prefetchKeys() (sum byte) {
	const stride = 2 // The last step of the search may still miss.
	for index := stride; index < len(p.slots); index += stride {
		sum += p.data[p.slots[index-1].end]
	}
	return sum
}

// search returns the index of the first record that is not below key.
func (p *page) search(key []byte) int {
	p.prefetchKeys()
	return sort.Search(len(p.slots), func(index int) bool { return bytes.Compare(p.getKey(index), key) >= 0 })
}

// setRecord replaces the record of key with encoded, or removes it if encoded is empty.
func (p *page) setRecord(key, encoded []byte, expiresAt int64) {
	index := p.search(key)
	start := p.getOffset(index)
	if index == len(p.slots) || !bytes.Equal(p.getKey(index), key) {
		p.slots = slices.Insert(p.slots, index, slot{end: start})
	}
	end := p.slots[index].end
	growth := len(encoded) - (end - start)
	if size := len(p.data) + growth; size > cap(p.data) {
		p.data = append(make([]byte, 0, addSlack(size)), p.data...) // Doubling would waste half of the budget.
	}
	p.data = slices.Replace(p.data, start, end, encoded...)
	for later := index; later < len(p.slots) && growth != 0; later++ {
		p.slots[later].end += growth
	}
	p.slots[index].expiresAt = expiresAt
	if len(encoded) == 0 {
		p.slots = slices.Delete(p.slots, index, index+1)
	}
}

func addSlack(size int) int { return size + size/8 }

// removeExpired removes the records that have expired at logTime.
func (p *page) removeExpired(logTime int64) {
	kept := p.slots[:0]
	start := 0
	size := 0
	for _, s := range p.slots {
		if !s.isExpired(logTime) {
			if size != start {
				copy(p.data[size:], p.data[start:s.end])
			}
			size += s.end - start
			kept = append(kept, slot{expiresAt: s.expiresAt, end: size})
		}
		start = s.end
	}
	p.slots = kept
	p.data = p.data[:size]
}

// split appends copies of the page's parts to parts. Each is within maxPageBytes, or is one record.
func (p *page) split(parts []*page) []*page {
	targetSize := len(p.data) / (len(p.data)/(maxPageBytes*3/4) + 1)
	start := p.span.Start
	for first := 0; ; {
		offset := p.getOffset(first)
		last := min(first+1, len(p.slots))
		for last < len(p.slots) && p.slots[last-1].end-offset < targetSize && p.slots[last].end-offset <= maxPageBytes {
			last++
		}
		data := p.data[offset:p.getOffset(last)]
		part := &page{span: keyspace.Span{Start: start, End: p.span.End}, slots: slices.Clone(p.slots[first:last])}
		part.data = append(make([]byte, 0, addSlack(len(data))), data...)
		part.lastUse.Store(p.lastUse.Load())
		for index := range part.slots {
			part.slots[index].end -= offset
		}
		parts = append(parts, part)
		if last == len(p.slots) {
			return parts
		}
		start = bytes.Clone(p.getKey(last))
		part.span.End = start
		first = last
	}
}
