package capture

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// piece is a span whose keys all have their state in the same pins.
type piece struct {
	keyspace.Span
	owner *group
	// source has the state of the keys of which owner has no record. It is nil if owner is complete: an
	// imported interval keeps no tombstones, so the source's copy would bring deleted keys back.
	source *group
}

// selectCopies returns pieces that contain every key exactly once, in key order. It fails if a group
// that took no part in the barrier has the state of some key.
func selectCopies(groups []*group) ([]piece, error) {
	groupsByID := map[keyspace.GroupID]*group{}
	var acquired, released []keyspace.Route
	for _, g := range groups {
		groupsByID[g.id] = g
		for _, span := range g.description.GetSpans() {
			route := span.GetRoute().Decode()
			switch span.GetState() {
			case pb.PinnedSpan_COMPLETE:
				acquired = append(acquired, keyspace.Route{Span: route.Span, Group: g.id})
			case pb.PinnedSpan_PARTIAL:
				acquired = append(acquired, route)
			case pb.PinnedSpan_RELEASED:
				released = append(released, route)
			default:
				return nil, fmt.Errorf("group %d has %s in the unknown state %d", g.id, route, span.GetState())
			}
		}
	}
	owners := keyspace.NewTable(acquired...)
	sources := keyspace.NewTable(released...)
	for _, route := range released {
		// Between Release and Acquire, the source's copy is the state. Only the target can show that.
		if _, isAcquired := owners.Find(route.Start); !isAcquired && groupsByID[route.Group] != nil {
			acquired = append(acquired, keyspace.Route{Span: route.Span, Group: route.SourceGroup})
		}
	}
	slices.SortFunc(acquired, func(a, b keyspace.Route) int { return bytes.Compare(a.Start, b.Start) })
	if err := keyspace.CheckCoverage(slices.Values(acquired)); err != nil {
		return nil, fmt.Errorf("the ownership at the markers is incomplete: %w", err)
	}
	var pieces []piece
	for _, route := range acquired {
		next := piece{Span: route.Span, owner: groupsByID[route.Group]}
		if route.IsMoving() {
			source, found := sources.Find(route.Start)
			if !found || source.Generation != route.Generation || !source.Covers(route.Span) {
				return nil, fmt.Errorf("no marker has the source's copy of %s", route)
			}
			next.source = groupsByID[source.SourceGroup]
		}
		pieces = append(pieces, next)
	}
	return pieces, nil
}
