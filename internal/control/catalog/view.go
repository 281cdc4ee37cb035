// Package catalog is the deterministic state machine of the catalog group: routes and their
// history, handoffs, nodes, groups and the decision log. It contains no policy and performs no I/O.
//
// It guarantees that:
//   - at every version, each key belongs to exactly one route, and a version never changes;
//   - a route change applies completely or not at all, and at most once;
//   - a command whose term differs from its log entry's term has no effect;
//   - a moving route does not change until its target has acquired it, and its handoff stays listed until it has ended;
//   - from the start of a recovery, only its plan changes the routes, the storage groups and their settings.
//
// A [State] is not safe for concurrent use. The messages that it returns are immutable.
package catalog

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// RouteInfo is a route with its scheduling state. Times are Unix milliseconds of catalog time.
type RouteInfo struct {
	keyspace.Route
	// ChangedAtMs is when the route got its generation. Cooldowns count from it.
	ChangedAtMs int64
	// BusyAtMs is when a scheduler last recorded that the route has load, or 0.
	BusyAtMs int64
	// PinnedUntilMs is the time before which the scheduler does not merge the route.
	PinnedUntilMs int64
	// ManualStart marks a route whose start is an operator's cut.
	ManualStart bool
	// Urgent marks a handoff that relieves overload.
	Urgent bool
	// Cancelling marks a handoff that its source has been asked to cancel.
	Cancelling bool
	// IsSuperseded marks an unfinished handoff whose route has been replaced.
	IsSuperseded bool
}

// Reference returns the condition under which a change applies to r.
func (r RouteInfo) Reference() *pb.RouteReference {
	return &pb.RouteReference{Id: uint64(r.ID), Generation: uint64(r.Generation)}
}

// ReferenceAcquired is like Reference for a route whose target has reported Acquire, if it moves.
func (r RouteInfo) ReferenceAcquired() *pb.RouteReference {
	reference := r.Reference()
	reference.IsAcquired = r.IsMoving()
	return reference
}

// routeSet orders routes by start key. A stored RouteInfo is never modified.
type routeSet = btree.Map[string, *RouteInfo]

// group is a group's record with the indexes derived from the routes.
type group struct {
	record *pb.GroupRecord
	// routeVersion is the latest version that changed a route which names the group.
	routeVersion uint64
	routes       routeSet // The routes whose Group is this group.
	handoffs     routeSet // The moving routes whose Group or SourceGroup is this group.
	// routeBytes is the size of the routes that name the group, as [MaxGroupRouteBytes] counts it.
	routeBytes int
}

// View is the read-only part of a [State]. It always shows the state's latest command.
type View struct {
	clusterID uint64
	settings  *pb.ClusterSettings
	version   uint64
	// lineage has the issuers of the versions since the last recovery.
	lineage    *pb.Lineage
	timeMs     int64
	bytesMoved uint64
	table      keyspace.Table
	routes     map[keyspace.RouteID]*RouteInfo
	routeBytes int // The sum of measureRoute over routes.
	// superseded is oldest first. The limits of a group's handoffs count it, so it stays short.
	superseded []*RouteInfo
	groups     map[keyspace.GroupID]*group
	groupIDs   []keyspace.GroupID // The keys of groups, sorted.
	nodes      map[string]*pb.NodeRecord
	// nodeGroups holds the group of every node that is a member or a departing member.
	nodeGroups map[string]keyspace.GroupID
	// removedNodes holds the names that may not register, and drainedHosts the hosts that must become empty.
	removedNodes, drainedHosts map[string]bool
	// history holds the deltas of consecutive versions, up to and including version. It may be empty.
	history       []*pb.VersionDelta
	decisions     decisionLog
	requests      map[uint64]*pb.CommandResult
	lastReplicaID uint64
	// unissuedReplicaIDs is the ranges of [State.reserveEarlierReplicaIDs] in ascending order. It is immutable.
	unissuedReplicaIDs []*pb.ReplicaIDRange
	// A forced recovery sets these. skippedReplicaIDs is immutable.
	skippedReplicaIDs []*pb.ReplicaIDRange
	minNextVersion    uint64
	recovery          recoveryState
	users             *pb.UserTable
}

// ClusterID returns the cluster's ID, or 0 before initialization.
func (v *View) ClusterID() uint64 { return v.clusterID }

// Version returns the version of the routes. It is 0 until the first group is active.
func (v *View) Version() uint64 { return v.version }

// BytesMoved returns the bytes that all finished handoffs have imported.
func (v *View) BytesMoved() uint64 { return v.bytesMoved }

// Routes returns the current routes. The table is immutable and safe for concurrent use.
func (v *View) Routes() keyspace.Table { return v.table }

// GetRoute returns the current route with id.
func (v *View) GetRoute(id keyspace.RouteID) (RouteInfo, bool) {
	if route := v.routes[id]; route != nil {
		return *route, true
	}
	return RouteInfo{}, false
}

// FindRoute returns the route that contains key.
func (v *View) FindRoute(key []byte) (RouteInfo, bool) {
	route, _ := v.table.Find(key)
	return v.GetRoute(route.ID)
}

// FindPreviousRoute returns the route that ends where route starts.
func (v *View) FindPreviousRoute(route keyspace.Route) (previous RouteInfo, found bool) {
	for _, candidate := range v.groups {
		candidate.routes.Descend(string(route.Start), func(start string, info *RouteInfo) bool {
			if start == string(route.Start) {
				return true
			}
			if bytes.Equal(info.End, route.Start) {
				previous = *info
				found = true
			}
			return false
		})
	}
	return previous, found
}

// GroupRoutes iterates in key order over the routes that a group owns or is receiving.
func (v *View) GroupRoutes(id keyspace.GroupID) iter.Seq[RouteInfo] {
	return iterateRoutes(&v.getGroup(id).routes)
}

// CountGroupRoutes returns the length of [View.GroupRoutes].
func (v *View) CountGroupRoutes(id keyspace.GroupID) int { return v.getGroup(id).routes.Len() }

// GroupHandoffs iterates over the handoffs to or from a group: the superseded ones, and then the moving routes in
// key order.
func (v *View) GroupHandoffs(id keyspace.GroupID) iter.Seq[RouteInfo] {
	return func(yield func(RouteInfo) bool) {
		for _, handoff := range v.superseded {
			if (handoff.Group == id || handoff.SourceGroup == id) && !yield(*handoff) {
				return
			}
		}
		iterateRoutes(&v.getGroup(id).handoffs)(yield)
	}
}

// CountGroupHandoffs returns the length of [View.GroupHandoffs].
func (v *View) CountGroupHandoffs(id keyspace.GroupID) int {
	count := v.getGroup(id).handoffs.Len()
	for _, handoff := range v.superseded {
		if handoff.Group == id || handoff.SourceGroup == id {
			count++
		}
	}
	return count
}

// ListHandoffs returns the unfinished handoffs, ordered by target group and then as in [View.GroupHandoffs].
func (v *View) ListHandoffs() []RouteInfo {
	var handoffs []RouteInfo
	for _, id := range v.groupIDs {
		for route := range v.GroupHandoffs(id) {
			if route.Group == id {
				handoffs = append(handoffs, route)
			}
		}
	}
	return handoffs
}

// GetGroup returns a group's record, or nil. The catalog's own group has one too.
func (v *View) GetGroup(id keyspace.GroupID) *pb.GroupRecord { return v.getGroup(id).record }

// ListAllGroups returns the catalog's group followed by the storage groups, in ID order.
func (v *View) ListAllGroups() []*pb.GroupRecord {
	records := make([]*pb.GroupRecord, len(v.groupIDs))
	for index, id := range v.groupIDs {
		records[index] = v.groups[id].record
	}
	return records
}

// ListGroups returns the storage groups in ID order. Only ACTIVE ones may receive routes.
func (v *View) ListGroups() []*pb.GroupRecord { return v.ListAllGroups()[min(len(v.groupIDs), 1):] }

// GetNode returns a node's record, or nil.
func (v *View) GetNode(name string) *pb.NodeRecord { return v.nodes[name] }

// ListNodes returns the registered nodes in name order.
func (v *View) ListNodes() []*pb.NodeRecord {
	records := make([]*pb.NodeRecord, 0, len(v.nodes))
	for _, name := range slices.Sorted(maps.Keys(v.nodes)) {
		records = append(records, v.nodes[name])
	}
	return records
}

// getGroup returns an empty group if id is unknown.
func (v *View) getGroup(id keyspace.GroupID) *group {
	if existing := v.groups[id]; existing != nil {
		return existing
	}
	return &group{}
}

func iterateRoutes(routes *routeSet) iter.Seq[RouteInfo] {
	return func(yield func(RouteInfo) bool) {
		routes.Scan(func(_ string, route *RouteInfo) bool { return yield(*route) })
	}
}
