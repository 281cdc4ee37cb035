package catalog

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
)

const (
	// MaxGroupRouteBytes bounds the routes that name one group. They must fit in one directive and one log entry of
	// that group, whose replicas also encode them for each checkpoint.
	MaxGroupRouteBytes = 8 << 20
	// routeOverhead exceeds the encoding of a route apart from its bounds.
	routeOverhead = 64
)

func measureRoute(route keyspace.Route) int { return routeOverhead + len(route.Start) + len(route.End) }

func measureRoutes(routes []keyspace.Route) (size int) {
	for _, route := range routes {
		size += measureRoute(route)
	}
	return size
}

// listGroupRoutes returns the routes that name the group, in no order.
func (v *View) listGroupRoutes(id keyspace.GroupID) (routes []keyspace.Route) {
	for route := range iterateRoutes(&v.getGroup(id).routes) {
		routes = append(routes, route.Route)
	}
	for route := range iterateRoutes(&v.getGroup(id).handoffs) {
		if route.Group != id {
			routes = append(routes, route.Route)
		}
	}
	return routes
}

// groupRouteBytes is the size of the routes of each group that the changes of one command have named so far.
type groupRouteBytes map[keyspace.GroupID]int

// addChange counts the replacement of routes by pieces, unless that takes a group beyond [MaxGroupRouteBytes]. A
// change that enlarges no group is never refused, so a group above the limit can merge its routes or give them away.
func (b groupRouteBytes) addChange(s *State, replaced, pieces []*RouteInfo) error {
	if s.Settings().GetClusterVersion() < version.Cluster3 {
		return nil
	}
	growth := groupRouteBytes{}
	growth.addRoutes(replaced, -1)
	growth.addRoutes(pieces, 1)
	for _, piece := range pieces {
		for _, id := range [...]keyspace.GroupID{piece.Group, piece.ServingGroup()} {
			if _, isMeasured := b[id]; !isMeasured {
				b[id] = measureRoutes(s.listGroupRoutes(id))
			}
			if growth[id] > 0 && b[id]+growth[id] > MaxGroupRouteBytes {
				return Errorf(ErrConflict, "the routes of group %d would take %d bytes, the limit is %d; "+
					"use fewer or shorter cuts, or merge or move some routes first", id, b[id]+growth[id], MaxGroupRouteBytes)
			}
		}
	}
	for _, piece := range pieces {
		for _, id := range [...]keyspace.GroupID{piece.Group, piece.ServingGroup()} {
			b[id] += growth[id]
			growth[id] = 0
		}
	}
	return nil
}

// addRoutes adds sign times the size of each of routes to the groups that it names.
func (b groupRouteBytes) addRoutes(routes []*RouteInfo, sign int) {
	for _, route := range routes {
		b[route.Group] += sign * measureRoute(route.Route)
		if route.IsMoving() {
			b[route.SourceGroup] += sign * measureRoute(route.Route)
		}
	}
}
