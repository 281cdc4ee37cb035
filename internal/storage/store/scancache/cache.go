// Package scancache holds the spans that are scanned often, as the encoded records that a scan returns.
//
// A scan of the store merges the write-back cache's runs and several tables, and passes dead records. A
// scan of this cache copies adjacent bytes. The price is that each write to a cached span updates a page, so
// the cache is in use only while scans are frequent relative to writes.
//
// The caller holds a reader-writer lock. [Cache.Scan] and [Cache.CanAdd] need it shared, and all other
// methods exclusively.
package scancache

import (
	"bytes"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// MinScanCount is the scans within one tick from which the cache takes spans. Fewer cost little anyway.
	MinScanCount = 200
	// writesPerScan is about the writes to pages that take the time which one cached scan saves.
	writesPerScan = 16
	// maxIdleTicks is the ticks after which a page that has not paid for itself goes.
	maxIdleTicks = 10
)

// Cache is ordered, disjoint pages. The zero value is empty and has no budget.
type Cache struct {
	budget, size int
	pages        []*page
	// starts has the start of each page, so that a search reads no page.
	starts [][]byte
	// tick counts the calls of Maintain, and lastUsefulTick is the last one in which scans were frequent.
	tick, lastUsefulTick uint32
	// scanCount and writeCount are those of the current tick. wasUseful describes the previous one.
	scanCount  atomic.Int64
	writeCount int64
	wasUseful  bool
	encoded    []byte
}

// Size returns the bytes of memory that the cache uses.
func (c *Cache) Size() int { return c.size }

// findPage returns the index of the last page that does not start after key, or -1.
func (c *Cache) findPage(key []byte) int {
	// Each step of a plain binary search would wait for memory twice. The keys that the next
	// prefetchedStepCount steps may compare are loaded together instead.
	const prefetchedStepCount = 4
	index := -1
	for shift := bits.Len(uint(len(c.starts))) - 1; shift >= 0; shift-- {
		if shift%prefetchedStepCount == prefetchedStepCount-1 {
			stride := 1 << (shift + 1 - prefetchedStepCount)
			c.prefetchStarts(index+stride, min(index+2<<shift, len(c.starts)), stride)
		}
		if next := index + 1<<shift; next < len(c.starts) && bytes.Compare(c.starts[next], key) <= 0 {
			index = next
		}
	}
	return index
}

// prefetchStarts loads starts from first up to last into the CPU's cache. The result keeps the compiler from
// removing the loads.
//
//go:noinline
func (c *Cache) prefetchStarts(first, last, stride int) (sum byte) {
	for index := first; index < last; index += stride {
		if start := c.starts[index]; len(start) > 0 {
			sum += start[len(start)-1]
		}
	}
	return sum
}

// replacePages replaces the pages from first up to last.
func (c *Cache) replacePages(first, last int, added ...*page) {
	starts := make([][]byte, len(added))
	for _, p := range c.pages[first:last] {
		c.size -= p.getSize()
	}
	for index, p := range added {
		c.size += p.getSize()
		starts[index] = p.span.Start
	}
	c.pages = slices.Replace(c.pages, first, last, added...)
	c.starts = slices.Replace(c.starts, first, last, starts...)
	for index := max(first, 1); invariants.Enabled && index <= min(first+len(added), len(c.pages)-1); index++ {
		if previous := c.pages[index-1].span; keyspace.IsBeforeEnd(c.starts[index], previous.End) {
			invariants.Fail("page %s does not precede page %s", previous, c.pages[index].span)
		}
	}
}

func (c *Cache) isUseful() bool {
	scanCount := c.scanCount.Load()
	return scanCount >= MinScanCount && scanCount*writesPerScan >= c.writeCount
}

// CanAdd reports whether the caller should add the spans that scans miss. A full cache takes none until
// pages become idle, so scans of more data than it holds do not spend their time on replacing it.
func (c *Cache) CanAdd() bool { return c.size < c.budget && (c.wasUseful || c.isUseful()) }

// Add caches span, whose current records are the encoded [wire.Record] values of records. It does nothing
// if a part of span is cached. The cache keeps span's slices.
func (c *Cache) Add(span keyspace.Span, records []byte) {
	index := c.findPage(span.Start) + 1
	overlapsPrevious := index > 0 && c.pages[index-1].span.Contains(span.Start)
	if overlapsPrevious || index < len(c.pages) && span.Contains(c.starts[index]) {
		return
	}
	whole := page{span: span, data: records}
	whole.lastUse.Store(c.tick)
	var record wire.Record
	for end := 0; end < len(records); {
		size, err := record.Decode(records[end:])
		if err != nil {
			return
		}
		end += size
		whole.slots = append(whole.slots, slot{expiresAt: record.ExpiresAt, end: uint32(end)})
	}
	first := index
	if index > 0 && len(c.pages[index-1].slots) == 0 && bytes.Equal(c.pages[index-1].span.End, span.Start) {
		first-- // A long run of dead records becomes one page.
		whole.span.Start = c.starts[first]
	}
	c.replacePages(first, index, whole.split(nil)...)
}

// Put must be called for each change of a record, with nil if it is deleted. It keeps no slice.
func (c *Cache) Put(key []byte, record *wire.Record, logTime int64) {
	c.writeCount++
	if len(c.pages) == 0 {
		return
	}
	index := c.findPage(key)
	if index < 0 || !c.pages[index].span.Contains(key) {
		return
	}
	p := c.pages[index]
	c.size -= p.getSize()
	if record == nil {
		p.setRecord(key, nil, 0)
	} else {
		c.encoded = record.Append(c.encoded[:0])
		p.removeExpired(logTime) // Each would cost every scan of the page a separate copy.
		p.setRecord(key, c.encoded, record.ExpiresAt)
	}
	c.size += p.getSize()
	switch {
	case c.size > addSlack(c.budget):
		c.replacePages(index, index+1)
	case len(p.data) > maxPageBytes && len(p.slots) > 1:
		c.replacePages(index, index+1, p.split(nil)...)
	}
}

// DeleteSpan removes the pages that overlap span.
func (c *Cache) DeleteSpan(span keyspace.Span) {
	c.removePages(func(p *page) bool { return p.span.Overlaps(span) })
}

func (c *Cache) removePages(shouldRemove func(*page) bool) {
	c.pages = slices.DeleteFunc(c.pages, func(p *page) bool {
		isRemoved := shouldRemove(p)
		if isRemoved {
			c.size -= p.getSize()
		}
		return isRemoved
	})
	if len(c.pages) < len(c.starts) {
		clear(c.starts)
		c.starts = c.starts[:len(c.pages)]
		for index, p := range c.pages {
			c.starts[index] = p.span.Start
		}
	}
}

// Maintain ends a tick, sets the budget in bytes, and removes idle pages. It should be called about twice a second.
func (c *Cache) Maintain(budget int) {
	c.budget = budget
	c.wasUseful = c.isUseful()
	if c.wasUseful {
		c.lastUsefulTick = c.tick
	}
	c.scanCount.Store(0)
	c.writeCount = 0
	c.tick++
	isUnused := c.tick-c.lastUsefulTick > maxIdleTicks
	if isUnused || c.size >= budget {
		c.removePages(func(p *page) bool {
			return isUnused || c.tick-p.lastUse.Load() > maxIdleTicks || c.size > addSlack(budget)
		})
	}
}
