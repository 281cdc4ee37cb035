package controller

import (
	"cmp"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxWarmSpanCount bounds an assignment, which every node gets each second.
const maxWarmSpanCount = 16

// listWarmSpans returns the pinned routes of group. Those whose pins end first have the nearest sales.
func (r *registrar) listWarmSpans(group keyspace.GroupID) (spans []*pb.Span) {
	now := r.replica.Now()
	var pinned []catalog.RouteInfo
	for route := range r.view.GroupRoutes(group) {
		if route.PinnedUntilMs > now && route.Group == group && !route.IsMoving() {
			pinned = append(pinned, route)
		}
	}
	slices.SortStableFunc(pinned, func(a, b catalog.RouteInfo) int {
		return cmp.Compare(a.PinnedUntilMs, b.PinnedUntilMs)
	})
	for _, route := range pinned[:min(len(pinned), maxWarmSpanCount)] {
		spans = append(spans, pb.NewSpan(route.Span))
	}
	return spans
}
