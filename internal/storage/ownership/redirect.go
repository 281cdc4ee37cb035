package ownership

import (
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"

	"google.golang.org/protobuf/proto"
)

// maxRedirectNeighbors bounds the routes that a redirect adds on each side of a key.
const maxRedirectNeighbors = 64

// RedirectSet collects the routes for the redirected operations of one response. The zero value
// is empty.
type RedirectSet struct {
	state    *State
	included []bool // By segment index.
}

// Add includes the route of key, and the adjacent routes that are newer than generation: the other
// pieces of the route that the client used. All calls before a Reset use the first call's state.
func (r *RedirectSet) Add(state *State, key []byte, generation keyspace.Generation) {
	if r.state == nil {
		r.state, r.included = state, append(r.included[:0], make([]bool, len(state.segments))...)
	}
	segments, center := r.state.segments, r.state.FindIndex(key)
	if r.included[center] {
		return
	}
	r.included[center] = true
	for _, direction := range [...]int{-1, 1} {
		for distance := 1; distance <= maxRedirectNeighbors; distance++ {
			index := center + direction*distance
			if index < 0 || index == len(segments) || segments[index].Generation <= generation {
				break
			}
			r.included[index] = true
		}
	}
}

// Reset empties the set.
func (r *RedirectSet) Reset() { r.state = nil }

// Encode returns the value of wire.Response.Routes, or nil if the set is empty.
func (r *RedirectSet) Encode() []byte {
	if r.state == nil {
		return nil
	}
	var routeSet pb.RouteSet
	groups := map[keyspace.GroupID]struct{}{}
	for index, segment := range r.state.segments {
		if r.included[index] && segment.Generation != 0 {
			route := segment.getClientRoute(r.state.group)
			routeSet.Routes = append(routeSet.Routes, pb.NewRoute(route))
			groups[route.Group], groups[route.SourceGroup] = struct{}{}, struct{}{}
		}
	}
	routeSet.Groups = r.state.encodeAddresses(slices.Sorted(maps.Keys(groups)))
	// Marshal fails only for an address that is not UTF-8, and each was decoded from a message.
	encoded, _ := proto.Marshal(&routeSet)
	return encoded
}
