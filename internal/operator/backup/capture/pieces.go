package capture

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// piece is a span whose keys all have their state in the same pins.
type piece struct {
	keyspace.Span
	owner *group
	// sources have the state of the keys of which owner has no record, the newest copy first. The list ends at the
	// first complete copy: an imported interval keeps no tombstones, so an older one would bring deleted keys back.
	sources []*group
	// extensions decide the expiry of the idempotency records in all copies. They are empty if there is only one.
	extensions []byte
}

// listHolders returns the groups with a copy of p, the newest first.
func (p piece) listHolders() []*group { return append([]*group{p.owner}, p.sources...) }

// releaseID identifies the copies that one group released at one generation.
type releaseID struct {
	group      keyspace.GroupID
	generation keyspace.Generation
}

// pinnedCopy is a span that one group stores.
type pinnedCopy struct {
	keyspace.Span
	holder     *group
	generation keyspace.Generation
	// origin is the handoff whose source has the keys without a record. It does not move if the copy is complete.
	origin keyspace.Route
	// extensions is [pb.PinnedSpan.IdempotencyExtensions].
	extensions []byte
}

type releasedCopies map[releaseID][]pinnedCopy

// selectCopies returns pieces that contain every key exactly once, in key order. It fails if a group
// that took no part in the barrier has the state of some key.
func selectCopies(groups []*group) ([]piece, error) {
	var owned, allReleased []pinnedCopy
	var prepared []keyspace.Route
	released := releasedCopies{}
	for _, g := range groups {
		for _, span := range g.description.GetSpans() {
			route := span.GetRoute().Decode()
			pinned := pinnedCopy{
				Span: route.Span, holder: g, origin: span.GetOrigin().Decode(), extensions: span.GetIdempotencyExtensions(),
				generation: route.Generation,
			}
			switch span.GetState() {
			case pb.PinnedSpan_COMPLETE, pb.PinnedSpan_PARTIAL:
				owned = append(owned, pinned)
			case pb.PinnedSpan_RELEASED:
				id := releaseID{g.id, route.Generation}
				released[id] = append(released[id], pinned)
				allReleased = append(allReleased, pinned)
			case pb.PinnedSpan_PREPARED:
				prepared = append(prepared, route)
			default:
				return nil, fmt.Errorf("group %d has %s in the unknown state %d", g.id, route, span.GetState())
			}
		}
	}
	for _, route := range prepared {
		// Between Release and Acquire, the source's copy is the state. Only the target can show that.
		owned = append(owned, released.listCopies(route, route.Span)...)
	}
	var pieces []piece
	slices.SortFunc(owned, func(a, b pinnedCopy) int { return bytes.Compare(a.Start, b.Start) })
	for index, newest := range owned {
		// The pieces would not show the overlap with a source that has lost its Release: they omit the target's copy.
		if index > 0 && newest.Overlaps(owned[index-1].Span) {
			return nil, fmt.Errorf("the spans that groups %d and %d own overlap from key %q on; either may have later writes",
				owned[index-1].holder.id, newest.holder.id, newest.Start)
		}
		whole := piece{Span: newest.Span, owner: newest.holder, extensions: newest.extensions}
		pieces = released.appendPieces(pieces, whole, newest.origin)
	}
	if err := checkOwnedAreNewest(owned, allReleased); err != nil {
		return nil, err
	}
	slices.SortFunc(pieces, func(a, b piece) int { return bytes.Compare(a.Start, b.Start) })
	routes := make([]keyspace.Route, len(pieces))
	for index, p := range pieces {
		routes[index] = keyspace.Route{Span: p.Span, Group: p.owner.id}
	}
	if err := keyspace.CheckCoverage(slices.Values(routes)); err != nil {
		return nil, fmt.Errorf("the ownership at the markers is incomplete: %w", err)
	}
	return pieces, nil
}

// checkOwnedAreNewest fails if a forced group of release 0.2.0 has lost both the departure of an owned span and the
// start of its return. owned is in key order, without overlaps.
func checkOwnedAreNewest(owned, released []pinnedCopy) error {
	for _, other := range released {
		index := sort.Search(len(owned), func(index int) bool {
			return len(owned[index].End) == 0 || bytes.Compare(owned[index].End, other.Start) > 0
		})
		for ; index < len(owned) && owned[index].Overlaps(other.Span); index++ {
			if other.generation > owned[index].generation {
				return fmt.Errorf("group %d has released a later copy of %s than group %d owns",
					other.holder.id, other.Span, owned[index].holder.id)
			}
		}
	}
	return nil
}

// listCopies returns the parts of span that the source of handoff has released for it.
func (r releasedCopies) listCopies(handoff keyspace.Route, span keyspace.Span) (copies []pinnedCopy) {
	for _, candidate := range r[releaseID{handoff.SourceGroup, handoff.Generation}] {
		if candidate.Overlaps(span) {
			candidate.Span = candidate.Intersect(span)
			copies = append(copies, candidate)
		}
	}
	return copies
}

// appendPieces appends p with the copies at origin and at their own origins. It omits the keys of a missing copy.
func (r releasedCopies) appendPieces(pieces []piece, p piece, origin keyspace.Route) []piece {
	if !origin.IsMoving() {
		return append(pieces, p)
	}
	for _, older := range r.listCopies(origin, p.Span) {
		part := p
		part.Span = older.Span
		part.sources = append(slices.Clip(p.sources), older.holder)
		pieces = r.appendPieces(pieces, part, older.origin)
	}
	return pieces
}
