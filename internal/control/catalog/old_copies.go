package catalog

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// oldCopySet is the handoffs whose sources keep their copies until an operator discards them. It is immutable.
type oldCopySet struct {
	// handoffs is lowest generation first.
	handoffs []keyspace.Route
	// sources is in ascending order, and spans has each one's copies, which are disjoint, in key order.
	// The scheduler looks up every route, and there may be as many copies as routes.
	sources []keyspace.GroupID
	spans   map[keyspace.GroupID][]keyspace.Span
}

func newOldCopySet(handoffs []keyspace.Route) oldCopySet {
	spans := map[keyspace.GroupID][]keyspace.Span{}
	for _, handoff := range handoffs {
		spans[handoff.SourceGroup] = append(spans[handoff.SourceGroup], handoff.Span)
	}
	for _, copies := range spans {
		slices.SortFunc(copies, func(a, b keyspace.Span) int { return bytes.Compare(a.Start, b.Start) })
	}
	return oldCopySet{handoffs: handoffs, sources: slices.Sorted(maps.Keys(spans)), spans: spans}
}

// ListRetainingGroups returns the groups with an old copy of keys of span. They cannot receive those keys.
func (v *View) ListRetainingGroups(span keyspace.Span) (groups []keyspace.GroupID) {
	for _, source := range v.recovery.oldCopies.sources {
		copies := v.recovery.oldCopies.spans[source]
		index := sort.Search(len(copies), func(index int) bool { return keyspace.IsBeforeEnd(span.Start, copies[index].End) })
		if index < len(copies) && copies[index].Overlaps(span) {
			groups = append(groups, source)
		}
	}
	return groups
}
