package cache

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// EvictSpanDeletions evicts the clean layers whose deleted spans overlap span, with all older ones. It reports whether
// no such deletion remains. It invalidates aliased values.
func (c *Cache) EvictSpanDeletions(span keyspace.Span) bool {
	hasDeletion := func(layer *Layer) bool { return slices.ContainsFunc(layer.deletedSpans, span.Overlaps) }
	if slices.ContainsFunc(c.GetDirtyLayers(), hasDeletion) {
		return false
	}
	for slices.ContainsFunc(c.older, hasDeletion) {
		c.evictOldestLayer()
	}
	return true
}

// IsInDeletedSpan reports whether a deleted span of some layer contains key.
func (c *Cache) IsInDeletedSpan(key []byte) bool {
	return c.active.IsDeleted(key) || slices.ContainsFunc(c.older, func(layer *Layer) bool { return layer.IsDeleted(key) })
}

// HasActiveDeletion reports whether a deleted span of the active layer overlaps span.
func (c *Cache) HasActiveDeletion(span keyspace.Span) bool {
	return slices.ContainsFunc(c.active.deletedSpans, span.Overlaps)
}

// VisitCached calls visit for each record of span in each layer, whether it is current or not, and drops the staged
// records. visit must not change the cache.
func (c *Cache) VisitCached(span keyspace.Span, visit func(key []byte, record *Record)) {
	for _, part := range c.staging {
		c.pool.addChunks(part.arena.chunks)
		c.stagingDropCount++
	}
	c.staging = nil
	var record Record
	for _, layer := range append([]*Layer{c.active}, c.older...) {
		iterator := layer.NewIterator(span)
		for key := iterator.Next(&record); key != nil; key = iterator.Next(&record) {
			visit(key, &record)
		}
	}
}
