package dispatch

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// cachedRoute is a route with the engine's state for it. The fields that every call reads come first.
type cachedRoute struct {
	// group is the serving group. It is set when the first call is routed.
	group *group
	// queue is nil unless calls have had to wait.
	queue                        *routeQueue
	inFlightCount, inFlightBytes int32
	// usedSlotCount is the part of the queue's in-flight limit in use after the last send. Unlike inFlightCount, it
	// does not fall with the successes that precede a refusal in one response.
	usedSlotCount int32
	// isReplaced is set once the route has left the cache, and isStale while it waits for a lookup.
	isReplaced, isStale bool
	keyspace.Route
	// busyTime is when the calls in flight last exceeded the engine's startLimit, or 0.
	busyTime time.Duration
}

// routeCache holds the newest route seen for each key.
type routeCache struct {
	// Invariant: disjoint, not empty, in key order. There may be gaps.
	routes []*cachedRoute
	// servingGroups has that of each of routes. A scan of it reads no route.
	servingGroups []keyspace.GroupID
	// index has the starts of indexedRoutes, or is nil. Those are routes as of the last buildIndex, so a change
	// slows only the searches of its own keys, until slowFindCount pays for a new index.
	index         *keyIndex
	indexedRoutes []*cachedRoute
	hasGaps       bool
	isIndexStale  bool
	slowFindCount int
}

const (
	// routesPerSlowFind is about the number of routes that are indexed in the time of one search without an index.
	routesPerSlowFind = 8
	// While the index covers most routes, the slow searches are mostly those of a hot route's new pieces. They miss no CPU
	// cache, so hotFindsPerRoute of them take the time of indexing one route.
	hotFindsPerRoute = 4
)

// search returns the index of the first route that ends after key.
func (r *routeCache) search(key []byte) int {
	return sort.Search(len(r.routes), func(index int) bool { return keyspace.IsBeforeEnd(key, r.routes[index].End) })
}

// find returns the route that contains key, or nil.
func (r *routeCache) find(key []byte) *cachedRoute {
	if r.index == nil {
		return r.findWithoutIndex(key)
	}
	return r.confirmCandidate(r.getCandidate(r.index.countUpTo(key)), key)
}

// getCandidate returns the last of the first count indexed routes, or nil.
func (r *routeCache) getCandidate(count int) *cachedRoute {
	if count == 0 {
		return nil
	}
	return r.indexedRoutes[count-1]
}

// confirmCandidate is find, given the last indexed route that starts at or before key, or nil.
func (r *routeCache) confirmCandidate(candidate *cachedRoute, key []byte) *cachedRoute {
	isCurrent := candidate != nil && !candidate.isReplaced
	if isCurrent && (!r.hasGaps || keyspace.IsBeforeEnd(key, candidate.End)) {
		return candidate
	}
	return r.findWithoutIndex(key)
}

func (r *routeCache) findWithoutIndex(key []byte) *cachedRoute {
	r.slowFindCount++
	if r.isIndexStale && r.isIndexDue() {
		r.buildIndex()
	}
	if index := r.search(key); index < len(r.routes) && bytes.Compare(r.routes[index].Start, key) <= 0 {
		return r.routes[index]
	}
	return nil
}

func (r *routeCache) isIndexDue() bool {
	if 2*len(r.indexedRoutes) > len(r.routes) {
		return r.slowFindCount >= hotFindsPerRoute*len(r.routes)
	}
	return r.slowFindCount*routesPerSlowFind > len(r.routes)
}

func (r *routeCache) buildIndex() {
	starts := make([][]byte, len(r.routes))
	r.hasGaps = len(r.routes[len(r.routes)-1].End) > 0
	for index, route := range r.routes {
		starts[index] = route.Start
		r.hasGaps = r.hasGaps || index > 0 && !bytes.Equal(r.routes[index-1].End, route.Start)
	}
	r.index = newKeyIndex(starts, 0)
	r.indexedRoutes = slices.Clone(r.routes)
	r.isIndexStale = false
	r.slowFindCount = 0
}

// merge stores route for those of its keys that have no route or an older one. It returns the
// routes that it replaced.
func (r *routeCache) merge(route keyspace.Route) (replaced []*cachedRoute) {
	first := r.search(route.Start)
	end := first
	var older, current []keyspace.Route
	kept := map[string]*cachedRoute{} // By start key.
	for ; end < len(r.routes) && r.routes[end].Overlaps(route.Span); end++ {
		cached := r.routes[end]
		switch {
		// Generation 0 stands for keys outside the user's prefixes. It follows a group of the user, which denies them.
		case route.IsNewerThan(cached.Route), cached.Generation == 0 && route.Group != cached.Group:
			older = append(older, cached.Route)
			replaced = append(replaced, cached)
		case cached.Covers(route.Span):
			return nil
		default:
			current = append(current, cached.Route)
			kept[string(cached.Start)] = cached
		}
	}
	var merged []*cachedRoute
	var servingGroups []keyspace.GroupID
	for piece := range keyspace.NewTable(slices.Concat(older, []keyspace.Route{route}, current)...).All() {
		cached := kept[string(piece.Start)]
		if cached == nil {
			cached = &cachedRoute{Route: piece}
			cached.inheritInFlightLimit(replaced)
		}
		merged = append(merged, cached)
		servingGroups = append(servingGroups, cached.ServingGroup())
	}
	r.routes = slices.Replace(r.routes, first, end, merged...)
	r.servingGroups = slices.Replace(r.servingGroups, first, end, servingGroups...)
	r.isIndexStale = true
	for _, cached := range replaced {
		cached.isReplaced = true
	}
	return replaced
}

// applyRoutes merges set into the cache, and moves the waiting calls to their new routes. It returns the
// routes that it replaced.
func (e *Engine) applyRoutes(set *pb.RouteSet) (replaced []*cachedRoute) {
	for _, addresses := range set.GetGroups() {
		if len(addresses.GetAddresses()) > 0 {
			e.getGroup(keyspace.GroupID(addresses.GetGroup())).setAddresses(addresses.GetAddresses())
		}
	}
	for _, route := range pb.DecodeRoutes(set.GetRoutes()) {
		if !route.IsEmpty() {
			replaced = append(replaced, e.routes.merge(route)...)
		}
	}
	e.silence.forgetReplacedRoutes(replaced)
	var waiting []*call
	for _, route := range replaced {
		e.limitPieces(route)
		if route.queue != nil {
			waiting = route.queue.backlog.takeCalls(waiting)
		}
	}
	for _, c := range e.resolver.unrouted.backlog.takeCalls(waiting) {
		e.routeCall(c)
	}
	return replaced
}
