package ownership

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"

	"google.golang.org/protobuf/proto"
)

const (
	// maxRedirectNeighbors bounds the routes that a redirect adds on each side of a key.
	maxRedirectNeighbors = 64
	// The released pieces of a cut are another [Neighborhood] each time 1/releaseStepCount more of it is released.
	releaseStepCount = 4
)

// RedirectSet collects the routes for the redirected operations of one recipient. The zero value is empty.
//
// A gateway's frame has hundreds of requests of one operation, and after a cut all of them are redirected
// to the same hundred routes. So each route is encoded once for a state, and sent once until Reset.
type RedirectSet struct {
	// Prefixes are those of the recipient's user, if it has any. Bounds are keys, so Encode clips the routes to them.
	Prefixes [][]byte

	state *State
	// isIncluded marks the indexes in state of the routes since Reset, and pending those since Encode.
	isIncluded []bool
	pending    []int
	// These cache the parts of an encoded pb.RouteSet, whose concatenation is one too.
	encodedRoutes [][]byte
	encodedGroups map[keyspace.GroupID][]byte

	groups  []keyspace.GroupID
	encoded []byte
}

// Neighborhood identifies some adjacent routes, all of which are the neighbors of each.
type Neighborhood struct {
	staleGeneration, generation keyspace.Generation
	blockIndex, releaseStep     int
}

// Add includes the route of key. If needsNeighbors agrees, it also includes the adjacent routes that are newer than
// generation: the other pieces of the route that the client used. For a client that knows them, it includes those that
// are released. A call with another state than the last one resets the set.
func (r *RedirectSet) Add(
	state *State, key []byte, generation keyspace.Generation, needsNeighbors func(Neighborhood) bool,
) {
	spans := state.spanStates
	if state != r.state {
		r.Reset()
		r.state = state
		r.encodedRoutes = append(r.encodedRoutes[:0], make([][]byte, len(spans))...)
		r.encodedGroups = map[keyspace.GroupID][]byte{}
	}
	if len(r.isIncluded) == 0 {
		r.isIncluded = append(r.isIncluded, make([]bool, len(spans))...)
	}
	center := state.FindIndex(key)
	if r.isIncluded[center] {
		return
	}
	r.includeIndex(center)
	neighborhood := Neighborhood{generation, spans[center].Generation, center / maxRedirectNeighbors, 0}
	if generation == spans[center].Generation {
		r.includeReleasedPieces(center, neighborhood, needsNeighbors)
		return
	}
	if !needsNeighbors(neighborhood) {
		return
	}
	for _, direction := range [...]int{-1, 1} {
		for distance := 1; distance <= maxRedirectNeighbors; distance++ {
			index := center + direction*distance
			if index < 0 || index == len(spans) || spans[index].Generation <= generation {
				break
			}
			r.includeIndex(index)
		}
	}
}

// includeReleasedPieces saves a client one redirect for each piece, all of which the overloaded source would answer.
func (r *RedirectSet) includeReleasedPieces(
	center int, neighborhood Neighborhood, needsNeighbors func(Neighborhood) bool,
) {
	spans := r.state.spanStates
	start := center
	for start > max(center-maxRedirectNeighbors, 0) && spans[start-1].Generation == neighborhood.generation {
		start--
	}
	end := start
	releasedCount := 0
	for ; end < min(center+1+maxRedirectNeighbors, len(spans)) && spans[end].Generation == neighborhood.generation; end++ {
		if spans[end].Phase == Released {
			releasedCount++
		}
	}
	neighborhood.releaseStep = releaseStepCount * releasedCount / (end - start)
	if releasedCount <= 1 || !needsNeighbors(neighborhood) {
		return
	}
	for index := start; index < end; index++ {
		if spans[index].Phase == Released {
			r.includeIndex(index)
		}
	}
}

func (r *RedirectSet) includeIndex(index int) {
	if !r.isIncluded[index] && r.state.spanStates[index].Generation != 0 {
		r.pending = append(r.pending, index)
	}
	r.isIncluded[index] = true
}

// Reset empties the set, for another recipient or frame.
func (r *RedirectSet) Reset() {
	r.isIncluded = r.isIncluded[:0]
	r.pending = r.pending[:0]
}

// Encode returns the value of wire.Response.Routes: the routes that were added since the last call, and
// their groups' addresses. It is empty if there is none, and valid until the next call.
func (r *RedirectSet) Encode() []byte {
	r.encoded = r.encoded[:0]
	r.groups = r.groups[:0]
	var prefixSpans []keyspace.Span
	if len(r.pending) > 0 {
		for _, prefix := range r.Prefixes {
			prefixSpans = append(prefixSpans, keyspace.PrefixSpan(prefix))
		}
	}
	slices.Sort(r.pending)
	for _, index := range r.pending {
		route := r.state.spanStates[index].getClientRoute(r.state.group)
		if len(r.Prefixes) == 0 {
			r.appendRoute(index, route)
		}
		for _, prefixSpan := range prefixSpans {
			if prefixSpan.Covers(route.Span) {
				r.appendRoute(index, route)
			} else if prefixSpan.Overlaps(route.Span) {
				clipped := route
				clipped.Span = route.Intersect(prefixSpan)
				r.encoded = append(r.encoded, marshalRoute(clipped)...)
			}
		}
		r.groups = append(r.groups, route.Group, route.SourceGroup)
	}
	r.pending = r.pending[:0]
	slices.Sort(r.groups)
	for _, group := range slices.Compact(r.groups) {
		addresses, found := r.encodedGroups[group]
		if !found {
			addresses = marshalRouteSet(&pb.RouteSet{Groups: r.state.encodeAddresses([]keyspace.GroupID{group})})
			r.encodedGroups[group] = addresses
		}
		r.encoded = append(r.encoded, addresses...)
	}
	return r.encoded
}

// appendRoute adds route, which is the whole span at index in the state, to the result of Encode.
func (r *RedirectSet) appendRoute(index int, route keyspace.Route) {
	if r.encodedRoutes[index] == nil {
		r.encodedRoutes[index] = marshalRoute(route)
	}
	r.encoded = append(r.encoded, r.encodedRoutes[index]...)
}

func marshalRoute(route keyspace.Route) []byte {
	return marshalRouteSet(&pb.RouteSet{Routes: []*pb.Route{pb.NewRoute(route)}})
}

func marshalRouteSet(set *pb.RouteSet) []byte {
	encoded, _ := proto.Marshal(set) // It fails only for an address that is not UTF-8, and each came from a message.
	return encoded
}
