package ownership

import (
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// Phase is a group's relation to a span.
type Phase uint8

// The phases. Their values are part of the disk format.
const (
	// Absent: the group stores nothing. The route, unless its generation is 0, says where to ask.
	Absent Phase = iota
	// Prepared: the group is the target of a handoff and holds requests until Acquire.
	Prepared
	// Importing: the group owns the span and serves the imported intervals.
	Importing
	// Owned: the group serves the span. Only here may a replica remove expired records.
	Owned
	// Released: the group keeps the data, unchanged, for the target to import.
	Released
)

func (p Phase) String() string {
	if p > Released {
		return fmt.Sprintf("phase(%d)", uint8(p))
	}
	return [...]string{"absent", "prepared", "importing", "owned", "released"}[p]
}

// SpanState is a span whose keys all have the same state.
type SpanState struct {
	// Route is the latest route that the group has applied, reduced to the keys of this span.
	// Its generation is the highest handoff ID of these keys.
	keyspace.Route
	Phase Phase
	// Cancelled is set in phases Owned and Importing if the group has refused to release the route.
	Cancelled bool
	// MayBeReleased is set in those phases while release 0.2.0 waits for the route's target, because a forced log may
	// have lost the Release. This release treats the group as forced.
	MayBeReleased bool
	// Origin is the handoff whose source has the state of the keys outside Imported that have no record here. It
	// is set in phase Importing, and in phase Released if the group released the span before its import ended.
	// It equals Route until a later route supersedes that handoff.
	Origin keyspace.Route
	// Imported is the part that needs nothing from Origin. It is the whole span only if LacksResults.
	Imported keyspace.Intervals
	// LacksResults is set in phase Importing until the source's results and older sessions have been imported.
	LacksResults bool
	// Rank is set in phase Released if a plan has released the copy. It is the copy's age for later plans, which its
	// new generation no longer shows.
	Rank uint64
}

// IsAcquired reports whether the group owns the span's keys, imported or not.
func (g *SpanState) IsAcquired() bool { return g.Phase == Owned || g.Phase == Importing }

// HasOrigin reports whether some of the span's state is still at the source of Origin.
func (g *SpanState) HasOrigin() bool { return g.Origin.IsMoving() }

// CanServe reports whether the group owns key, which must be in the span, and needs nothing of it
// from another group.
func (g *SpanState) CanServe(key []byte) bool {
	return g.Phase == Owned || g.Phase == Importing && g.Imported.Contains(key)
}

// LimitScan returns the longest prefix of span that g can serve. span.Start must be in
// g's span. The result is valid only if ok is true.
func (g *SpanState) LimitScan(span keyspace.Span) (prefix keyspace.Span, ok bool) {
	if g.Phase == Importing {
		interval, found := g.Imported.Find(span.Start)
		return span.Intersect(interval), found
	}
	return span.Intersect(g.Span), g.Phase == Owned
}

// Access is the treatment of an operation that arrives at the leader.
type Access uint8

// The treatments.
const (
	// Serve admits the operation.
	Serve Access = iota
	// Wait holds the operation until the state changes. Its records need a fetch, or a scan's interval a pull.
	Wait
	// Redirect answers wire.StatusRedirect with the routes of a [RedirectSet].
	Redirect
	// Retry answers wire.StatusRetry: the client knows a route that the group has not applied.
	Retry
)

// CheckArrival returns the treatment of an operation on key, which must be in the span, from a
// client whose route has generation.
func (g *SpanState) CheckArrival(key []byte, generation keyspace.Generation) Access {
	switch {
	case generation < g.Generation:
		return Redirect
	case g.CanServe(key):
		return Serve
	case g.Phase == Importing, g.Phase == Prepared && generation == g.Generation:
		return Wait
	case generation == g.Generation:
		return Redirect
	default:
		return Retry
	}
}

// getClientRoute returns the route for a redirect from group: without its source from the fence on.
func (g *SpanState) getClientRoute(group keyspace.GroupID) keyspace.Route {
	route := g.Route
	if g.Phase == Released || g.IsAcquired() && route.Group == group {
		route.SourceGroup = 0
	}
	return route
}

// limitTo returns the state of a part of the span.
func (g *SpanState) limitTo(span keyspace.Span) *SpanState {
	part := *g
	part.Span = span
	part.Imported = nil
	for _, interval := range g.Imported {
		if interval.Overlaps(span) {
			part.Imported = append(part.Imported, interval.Intersect(span))
		}
	}
	part.endImportIfComplete()
	return &part
}

// endImportIfComplete makes an importing span owned once nothing of it remains to be imported.
func (g *SpanState) endImportIfComplete() {
	if g.Phase == Importing && !g.LacksResults && len(g.Imported) > 0 && g.Imported[0].Covers(g.Span) {
		g.Phase = Owned
		g.Origin = keyspace.Route{}
		g.Imported = nil
	}
}
