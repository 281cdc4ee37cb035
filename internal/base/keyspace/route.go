package keyspace

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/tidwall/btree"
)

// GroupID identifies a replica group. Storage groups count from 1.
type GroupID uint32

// CatalogGroup is the ID of the catalog's group. In a [Route] it means "no group".
const CatalogGroup GroupID = 0

// LargeRouteBytes is the size from which a group reports a route's middle key, and the scheduler cuts there.
const LargeRouteBytes = 256 << 20

// RouteID identifies a route. IDs are never reused.
type RouteID uint64

// Generation is the catalog version that created a route, and the ID of its handoff.
type Generation uint64

// Route assigns a span to a group.
type Route struct {
	Span
	ID         RouteID
	Generation Generation
	Group      GroupID
	// SourceGroup is non-zero while the span moves from SourceGroup to Group.
	SourceGroup GroupID
}

// IsMoving reports whether r has an unfinished handoff.
func (r Route) IsMoving() bool { return r.SourceGroup != 0 }

// ServingGroup returns the group that a client sends to: the source of a moving route, until its
// redirect clears SourceGroup.
func (r Route) ServingGroup() GroupID {
	if r.IsMoving() {
		return r.SourceGroup
	}
	return r.Group
}

// IsNewerThan reports whether r supersedes other for the keys that they share.
func (r Route) IsNewerThan(other Route) bool {
	if r.Generation != other.Generation {
		return r.Generation > other.Generation
	}
	return other.IsMoving() && !r.IsMoving()
}

// String omits the span: its bounds are users' keys, and errors that name a route reach the logs.
func (r Route) String() string {
	return fmt.Sprintf("route %d generation %d group %d source %d", r.ID, r.Generation, r.Group, r.SourceGroup)
}

// Table is an immutable, ordered set of disjoint routes, possibly with gaps. An update takes
// O(log n) per route and shares memory with its input. Reads are safe for concurrent use, also with
// an update; updates of one table must not be concurrent. The zero Table is empty.
type Table struct {
	tree *btree.Map[string, *Route] // By Start.
}

// NewTable returns a table of routes. Where they overlap, the later one replaces the earlier.
func NewTable(routes ...Route) Table { return Table{}.Replace(routes...) }

// Len returns the number of routes.
func (t Table) Len() int {
	if t.tree == nil {
		return 0
	}
	return t.tree.Len()
}

// Find returns the route that contains key.
func (t Table) Find(key []byte) (Route, bool) {
	if route := t.findFloor(key); route != nil && IsBeforeEnd(key, route.End) {
		return *route, true
	}
	return Route{}, false
}

// findFloor returns the last route that starts at or before key, or nil.
func (t Table) findFloor(key []byte) (floor *Route) {
	if t.tree != nil {
		t.tree.Descend(string(key), func(_ string, route *Route) bool {
			floor = route
			return false
		})
	}
	return floor
}

// All iterates over the routes in key order.
func (t Table) All() iter.Seq[Route] { return t.Overlapping(Span{}) }

// Overlapping iterates in key order over the routes that share a key with span.
func (t Table) Overlapping(span Span) iter.Seq[Route] {
	return func(yield func(Route) bool) {
		if t.tree == nil || span.IsEmpty() {
			return
		}
		start := span.Start
		if first, found := t.Find(start); found {
			start = first.Start
		}
		t.tree.Ascend(string(start), func(_ string, route *Route) bool {
			return IsBeforeEnd(route.Start, span.End) && yield(*route)
		})
	}
}

// Replace returns a table in which routes replace whatever overlaps them. A route that is
// overlapped in part keeps its other keys.
func (t Table) Replace(routes ...Route) Table {
	next := Table{tree: btree.NewMap[string, *Route](0)}
	if t.tree != nil {
		next.tree = t.tree.Copy()
	}
	for _, route := range routes {
		next.overwrite(route)
	}
	return next
}

func (t Table) overwrite(route Route) {
	var overlapped []Route
	for existing := range t.Overlapping(route.Span) {
		overlapped = append(overlapped, existing)
	}
	for _, existing := range overlapped {
		t.tree.Delete(string(existing.Start))
		left := existing
		right := existing
		if bytes.Compare(existing.Start, route.Start) < 0 {
			left.End = route.Start
			t.tree.Set(string(left.Start), &left)
		}
		if CompareEnds(route.End, existing.End) < 0 {
			right.Start = route.End
			t.tree.Set(string(right.Start), &right)
		}
	}
	t.tree.Set(string(route.Start), &route)
}

// CheckCoverage returns an error unless routes, in the given order, contain every key exactly once.
func CheckCoverage(routes iter.Seq[Route]) error {
	var next []byte
	complete := false
	for route := range routes {
		if complete || route.IsEmpty() || !bytes.Equal(route.Start, next) {
			return fmt.Errorf("%s is empty or does not start at the previous route's end %q", route, next)
		}
		next = route.End
		complete = len(route.End) == 0
	}
	if !complete {
		return fmt.Errorf("no route contains the keys from %q on", next)
	}
	return nil
}
