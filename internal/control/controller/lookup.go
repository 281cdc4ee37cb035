package controller

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/users"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	defaultLookupLimit = 64
	maxLookupLimit     = 1024
	maxLookupKeyCount  = 256
	maxLookupBytes     = 256 << 10
)

// routeSnapshot is an immutable copy of what lookups need.
type routeSnapshot struct {
	clusterID      uint64
	clusterVersion uint32
	version        uint64
	table          keyspace.Table
	users          *pb.UserTable
	feeds          []*pb.Feed
	removedFeeds   []*pb.RemovedFeed
	// term is that of this node's leadership at the time, or 0.
	term      uint64
	addresses map[keyspace.GroupID]*pb.GroupAddresses
	// leaseEndTime is 0, or the monotonic time until which a gateway may have a lease of the previous cluster version.
	leaseEndTime time.Duration
}

// publishRoutes makes the applied state visible to lookups. groupsChanged also refreshes addresses.
func (c *Controller) publishRoutes(groupsChanged bool) {
	c.publishRoutesAfter(c.routes.Load(), groupsChanged)
}

// publishCheckpoint is publishRoutes for a state that does not follow from the published one by a log entry.
func (c *Controller) publishCheckpoint() { c.publishRoutesAfter(nil, true) }

func (c *Controller) publishRoutesAfter(previous *routeSnapshot, groupsChanged bool) {
	view := c.View()
	snapshot := &routeSnapshot{
		clusterID:      view.ClusterID(),
		clusterVersion: view.Settings().GetClusterVersion(),
		version:        view.Version(),
		table:          view.Routes(),
		users:          view.Users(),
		feeds:          view.Settings().GetFeeds(),
		removedFeeds:   view.Settings().GetRemovedFeeds(),
	}
	if c.leader != nil {
		snapshot.term = c.leader.term
	}
	snapshot.leaseEndTime = getLeaseEndTime(previous, snapshot.clusterVersion, c.config.Platform.Monotonic())
	if previous != nil && !groupsChanged {
		snapshot.addresses = previous.addresses
	} else {
		snapshot.addresses = map[keyspace.GroupID]*pb.GroupAddresses{}
		for _, record := range view.ListAllGroups() {
			replicas := catalog.ListReplicas(record)
			if c.leader != nil {
				leaderID := c.leader.groups.getGroup(keyspace.GroupID(record.Id)).report.GetLeaderReplicaId()
				if index := findReplicaID(replicas, leaderID); index > 0 {
					replicas[0], replicas[index] = replicas[index], replicas[0]
				}
			}
			snapshot.addresses[keyspace.GroupID(record.Id)] = &pb.GroupAddresses{
				Group: record.Id, Addresses: listAddresses(replicas),
			}
		}
	}
	c.routes.Store(snapshot)
}

func findReplicaID(members []*pb.Member, replicaID uint64) int {
	return slices.IndexFunc(members, func(member *pb.Member) bool { return member.ReplicaId == replicaID })
}

func (s *routeSnapshot) getCatalogAddresses() []string {
	return s.addresses[keyspace.CatalogGroup].GetAddresses()
}

// newRouteSet returns routes with the addresses of their groups.
func (s *routeSnapshot) newRouteSet(routes []keyspace.Route) *pb.RouteSet {
	ids := make([]keyspace.GroupID, 0, 2*len(routes))
	for _, route := range routes {
		ids = append(ids, route.Group, route.ServingGroup())
	}
	slices.Sort(ids)
	set := &pb.RouteSet{Routes: pb.NewRoutes(routes)}
	for _, id := range slices.Compact(ids) {
		set.Groups = append(set.Groups, s.addresses[id])
	}
	return set
}

// routePage collects routes until their keys reach a size.
type routePage struct {
	routes         []keyspace.Route
	remainingBytes int
}

// add appends route and reports whether another fits.
func (p *routePage) add(route keyspace.Route) bool {
	const routeOverhead = 24
	p.routes = append(p.routes, route)
	p.remainingBytes -= len(route.Start) + len(route.End) + routeOverhead
	return p.remainingBytes > 0
}

func (c *Controller) lookupRoutes(
	login *users.Login, request *pb.LookupRoutesRequest, reply func(*pb.LookupRoutesResponse, error),
) {
	c.metrics.lookups.Inc()
	snapshot := c.routes.Load()
	replica := c.process.GetOpenedReplica()
	switch {
	case len(request.ExtraKeys) > maxLookupKeyCount:
		reply(nil, rpc.Errorf(rpc.CodeInvalidArgument, "the lookup has %d extra keys, the limit is %d",
			len(request.ExtraKeys), maxLookupKeyCount))
	case snapshot == nil || replica == nil || replica.Status().Suspect || replica.Status().Removed:
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "catalog node %s is recovering, or waits for \"hollowbrook init\"",
			c.config.Name))
	case snapshot.version == 0:
		reply(nil, rpc.Errorf(rpc.CodeUnavailable, "the cluster has no storage group yet; see \"hollowbrook group add\""))
	default:
		response := snapshot.lookUp(request, login.Prefixes)
		response.GatewayAddresses = c.gateways.listAddresses(c.config.Platform.Monotonic())
		if c.clock.IsSet() {
			response.ClusterTimeMs = c.clock.Now()
		}
		reply(response, nil)
	}
}

// findVisibleRoute returns the route of key for a user with prefixes. Bounds are keys, so it has none outside those.
// The keys between two prefixes have one route of generation 0, to a group of the user, which denies them. Any real
// route replaces that one in a client whose user gains a prefix.
func (s *routeSnapshot) findVisibleRoute(key []byte, prefixes users.Prefixes) keyspace.Route {
	span, isPermitted := prefixes.FindEnclosingSpan(key)
	if !isPermitted {
		route, _ := s.table.Find(prefixes[0])
		return keyspace.Route{Span: span, Group: route.Group}
	}
	route, _ := s.table.Find(key)
	route.Span = route.Intersect(span)
	return route
}

// iterateVisibleRoutes yields the results of findVisibleRoute, from that of start to the last one.
func (s *routeSnapshot) iterateVisibleRoutes(start []byte, prefixes users.Prefixes) iter.Seq[keyspace.Route] {
	if !prefixes.IsLimited() {
		return s.table.Overlapping(keyspace.Span{Start: start})
	}
	return func(yield func(keyspace.Route) bool) {
		route := s.findVisibleRoute(start, prefixes)
		for yield(route) && len(route.End) > 0 {
			route = s.findVisibleRoute(route.End, prefixes)
		}
	}
}

// listClippedKeys returns a key of each visible route that a bound of prefixes may have clipped. Every lookup has those
// routes, so that a client needs the catalog for no key that a whole route would have covered.
func (s *routeSnapshot) listClippedKeys(prefixes users.Prefixes) (keys [][]byte) {
	for _, prefix := range prefixes {
		span := keyspace.PrefixSpan(prefix)
		keys = append(keys, span.Start, span.End)
		if last, _ := s.table.Find(span.End); last.Overlaps(span) {
			keys = append(keys, last.Intersect(span).Start)
		}
	}
	if prefixes.IsLimited() {
		keys = append(keys, nil)
	}
	return keys
}

func (s *routeSnapshot) lookUp(request *pb.LookupRoutesRequest, prefixes users.Prefixes) *pb.LookupRoutesResponse {
	limit := int(min(cmp.Or(request.Limit, defaultLookupLimit), maxLookupLimit))
	page := routePage{remainingBytes: maxLookupBytes}
	for route := range s.iterateVisibleRoutes(request.Start, prefixes) {
		if !page.add(route) || len(page.routes) == limit || keyspace.CompareEnds(route.End, request.End) >= 0 {
			break
		}
	}
	adjacentCount := len(page.routes)
	adjacentSpan := keyspace.Span{Start: page.routes[0].Start, End: page.routes[adjacentCount-1].End}
	extraStarts := make(map[string]bool, len(request.ExtraKeys))
	for _, key := range slices.Concat(request.ExtraKeys, s.listClippedKeys(prefixes)) {
		route := s.findVisibleRoute(key, prefixes)
		if page.remainingBytes > 0 && !adjacentSpan.Covers(route.Span) && !extraStarts[string(route.Start)] {
			extraStarts[string(route.Start)] = true
			page.add(route)
		}
	}
	set := s.newRouteSet(page.routes)
	extraRoutes := set.Routes[adjacentCount:]
	set.Routes = set.Routes[:adjacentCount]
	return &pb.LookupRoutesResponse{
		Routes: set, ExtraRoutes: extraRoutes, Version: s.version, ClusterId: s.clusterID,
		CatalogAddresses: s.getCatalogAddresses(), ClusterVersion: s.clusterVersion,
	}
}
