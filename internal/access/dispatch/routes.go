package dispatch

import (
	"bytes"
	"slices"
	"sort"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// routeCache holds the newest route seen for each key.
type routeCache struct {
	// Invariant: disjoint, not empty, in key order. There may be gaps.
	queues []*routeQueue
}

// search returns the index of the first route that ends after key.
func (r *routeCache) search(key []byte) int {
	return sort.Search(len(r.queues), func(index int) bool { return keyspace.IsBeforeEnd(key, r.queues[index].route.End) })
}

// find returns the queue of the route that contains key, or nil.
func (r *routeCache) find(key []byte) *routeQueue {
	if index := r.search(key); index < len(r.queues) && bytes.Compare(r.queues[index].route.Start, key) <= 0 {
		return r.queues[index]
	}
	return nil
}

// merge stores route for those of its keys that have no route or an older one. It returns the
// queues that it removed.
func (r *routeCache) merge(route keyspace.Route) (removed []*routeQueue) {
	first := r.search(route.Start)
	end := first
	var older, current []keyspace.Route
	kept := map[string]*routeQueue{} // By start key.
	for ; end < len(r.queues) && r.queues[end].route.Overlaps(route.Span); end++ {
		q := r.queues[end]
		switch {
		case route.IsNewerThan(q.route):
			older, removed = append(older, q.route), append(removed, q)
		case q.route.Covers(route.Span):
			return nil
		default:
			current, kept[string(q.route.Start)] = append(current, q.route), q
		}
	}
	var merged []*routeQueue
	for piece := range keyspace.NewTable(slices.Concat(older, []keyspace.Route{route}, current)...).All() {
		q := kept[string(piece.Start)]
		if q == nil {
			q = newRouteQueue(piece, removed)
		}
		merged = append(merged, q)
	}
	r.queues = slices.Replace(r.queues, first, end, merged...)
	return removed
}

// learnRoutes merges set into the cache, and moves the waiting calls to their new routes.
func (e *Engine) learnRoutes(set *pb.RouteSet) {
	for _, addresses := range set.GetGroups() {
		if len(addresses.GetAddresses()) > 0 {
			e.getGroup(keyspace.GroupID(addresses.GetGroup())).setAddresses(addresses.GetAddresses())
		}
	}
	var removed []*routeQueue
	for _, route := range pb.DecodeRoutes(set.GetRoutes()) {
		if !route.IsEmpty() {
			removed = append(removed, e.routes.merge(route)...)
		}
	}
	for _, q := range append(removed, &e.resolver.unrouted) {
		for _, list := range []*callList{&q.retried, &q.counted, &q.uncounted} {
			for range list.count {
				c := list.first
				list.remove(c)
				e.routeCall(c)
			}
		}
	}
}
