package catalog

import (
	"maps"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
)

const (
	// MaxGroupRouteBytes bounds the routes that name one group. After a forced recovery the group needs them in one
	// frame of 64 MiB. Each checkpoint and snapshot holds an encoded copy in memory.
	MaxGroupRouteBytes = 56 << 20
	// maxClusterRouteBytes bounds all routes and superseded handoffs. They share a snapshot of 2 GiB with 512 MiB of
	// history and 30,000 decisions, whose spans take up to 235 MiB.
	maxClusterRouteBytes = 768 << 20
	// A step of a route update cannot divide the routes of one version, nor the pieces of superseded handoffs. Both
	// must fit in one log entry of 32 MiB. Its directive also lists the handoffs, twice if they are being cancelled.
	maxVersionRouteBytes, maxHandoffRouteBytes = 16 << 20, 15 << 20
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

// GetGroupRouteBytes returns the size of the routes that name the group, as [MaxGroupRouteBytes] counts it.
func (v *View) GetGroupRouteBytes(id keyspace.GroupID) int { return v.getGroup(id).routeBytes }

// measureCluster returns the size that maxClusterRouteBytes limits.
func (v *View) measureCluster() int {
	size := v.routeBytes
	for _, handoff := range v.superseded {
		size += measureRoute(handoff.Route)
	}
	return size
}

// commandRouteBytes has the sizes that the accepted changes of one command lead to.
type commandRouteBytes struct {
	cluster int
	groups  groupRouteBytes
}

// addChange is [groupRouteBytes.addChange] with the cluster's limit, which refuses no merge and no move of a settled
// route.
func (b *commandRouteBytes) addChange(s *State, replaced, pieces []*RouteInfo) error {
	if s.Settings().GetClusterVersion() < version.Cluster3 {
		return nil
	}
	next := b.cluster
	for _, route := range replaced {
		if !route.IsMoving() { // A moving route stays as a superseded handoff.
			next -= measureRoute(route.Route)
		}
	}
	for _, piece := range pieces {
		next += measureRoute(piece.Route)
	}
	if next > max(b.cluster, maxClusterRouteBytes) {
		return Errorf(ErrConflict, "the routes of all groups would take %d bytes, the limit is %d; "+
			"use fewer or shorter cuts, or merge some routes first", next, maxClusterRouteBytes)
	}
	if err := b.groups.addChange(s, replaced, pieces); err != nil {
		return err
	}
	b.cluster = next
	return nil
}

// routeBytes holds the three limited sizes of one group.
type routeBytes struct{ total, version, handoffs int }

// measureGroup returns the sizes of the group before the next version.
func (v *View) measureGroup(id keyspace.GroupID) routeBytes {
	size := routeBytes{total: v.GetGroupRouteBytes(id)}
	for handoff := range v.GroupHandoffs(id) {
		size.handoffs += measureRoute(handoff.Route)
		if handoff.IsSuperseded && handoff.Group == id {
			size.handoffs += measureRoutes(slices.Collect(v.table.Overlapping(handoff.Span)))
		}
	}
	return size
}

// groupRouteBytes has the sizes of each group that the changes of one command have named so far.
type groupRouteBytes map[keyspace.GroupID]routeBytes

// addChange counts the replacement of routes by pieces, unless that takes a size of a group beyond its limit. A size
// that does not grow refuses nothing, so a group above [MaxGroupRouteBytes] can merge its routes or give them away.
func (b groupRouteBytes) addChange(s *State, replaced, pieces []*RouteInfo) error {
	growths := s.measureGrowth(replaced, pieces)
	for _, id := range slices.Sorted(maps.Keys(growths)) {
		if _, isMeasured := b[id]; !isMeasured {
			b[id] = s.measureGroup(id)
		}
		if err := b[id].checkGrowth(id, growths[id]); err != nil {
			return err
		}
	}
	for id, growth := range growths {
		b[id] = b[id].add(growth)
	}
	return nil
}

// measureGrowth returns what the replacement of routes by pieces adds to the sizes of each group that they name.
func (v *View) measureGrowth(replaced, pieces []*RouteInfo) groupRouteBytes {
	growths := groupRouteBytes{}
	addGrowth := func(route *RouteInfo, growth routeBytes) {
		growths[route.Group] = growths[route.Group].add(growth)
		if route.IsMoving() {
			growths[route.SourceGroup] = growths[route.SourceGroup].add(growth)
		}
	}
	for _, route := range replaced {
		addGrowth(route, routeBytes{total: -measureRoute(route.Route)})
	}
	for _, piece := range pieces {
		growth := routeBytes{total: measureRoute(piece.Route), version: measureRoute(piece.Route)}
		if piece.IsMoving() {
			growth.handoffs = growth.total
		}
		addGrowth(piece, growth)
	}
	// Only a change of one route can cut a span that is being imported.
	for _, handoff := range slices.Concat(v.superseded, replaced[:1]) {
		if handoff.IsMoving() && handoff.Overlaps(replaced[0].Span) {
			for _, piece := range pieces {
				growths[handoff.Group] = growths[handoff.Group].add(routeBytes{handoffs: measureRoute(piece.Route)})
			}
		}
	}
	return growths
}

func (b routeBytes) add(other routeBytes) routeBytes {
	return routeBytes{b.total + other.total, b.version + other.version, b.handoffs + other.handoffs}
}

func (b routeBytes) checkGrowth(id keyspace.GroupID, growth routeBytes) error {
	switch next := b.add(growth); {
	case growth.total > 0 && next.total > MaxGroupRouteBytes:
		return Errorf(ErrConflict, "the routes of group %d would take %d bytes, the limit is %d; "+
			"use fewer or shorter cuts, or merge or move some routes first", id, next.total, MaxGroupRouteBytes)
	case next.version > maxVersionRouteBytes:
		return Errorf(ErrConflict, "one command would give group %d new routes of %d bytes, the limit is %d; "+
			"divide the cuts among several commands", id, next.version, maxVersionRouteBytes)
	case growth.handoffs > 0 && next.handoffs > maxHandoffRouteBytes:
		return Errorf(ErrConflict, "the routes in unfinished handoffs of group %d would take %d bytes, the limit is %d; "+
			"move fewer routes at once, or wait until handoffs have ended", id, next.handoffs, maxHandoffRouteBytes)
	}
	return nil
}
