package controller

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// errRetiredCopy is the refusal of a node whose name is in use, and whose replica must not vote meanwhile.
var errRetiredCopy = errors.New("the node has a retired replica")

// registrar answers the nodes' heartbeats: it records them, and assigns, stops or discards their replicas.
type registrar struct {
	*catalogTerm
	losses      *lossMonitor
	proposer    *proposer
	groups      *groupMonitor
	nodes       *nodeMonitor
	versions    *versionRaiser
	userService *userService
}

func (r *registrar) registerNode(request *pb.RegisterNodeRequest, reply func(*pb.NodeAssignment, error)) {
	var errOutdated error
	if request.ClusterId == r.view.ClusterID() && !r.losses.hasDroppedGroups([]uint32{request.Group}) {
		errOutdated = r.losses.observeValues(issuedValues{incarnation: request.Incarnation, replicaID: request.ReplicaId})
	}
	// A deposed leader must not give a wiped node a retired ID, confirm a replaced voter to a restarted one, tell a node
	// to create a group that is active, or stop a replica that it does not know yet.
	assign := func(err error) {
		if err != nil || errOutdated != nil {
			reply(nil, cmp.Or(errOutdated, err))
			return
		}
		assignment, err := r.newAssignment(request)
		if err == nil {
			assignment.Users = r.userService.exchangeUsers(request)
		}
		reply(assignment, err)
	}
	err := r.checkRegistration(request)
	isRemoved := err == nil && r.view.CheckNotRemoved(request.Node.Name) != nil
	if isRemoved && request.ReplicaId != 0 || errors.Is(err, errRetiredCopy) {
		r.confirmTerm(assign) // The node erases or stops its replica before it is refused.
		return
	}
	if err == nil {
		err = r.view.CheckNotRemoved(request.Node.Name)
	}
	if err != nil {
		reply(nil, cmp.Or(errOutdated, err))
		return
	}
	finish := func(err error) {
		if err == nil {
			r.nodes.recordHeartbeat(request)
			r.renewErasedMember(request)
		}
		assign(err)
	}
	request.Node.DownSinceMs = r.view.GetNode(request.Node.Name).GetDownSinceMs() // updateLiveness clears it.
	request.Node.UnlistedGroup = r.getUnlistedGroup(request)
	switch member, record := r.view.FindReplica(request.Node.Name); {
	case !proto.Equal(r.view.GetNode(request.Node.Name), request.Node):
		command := &pb.CatalogCommand{Action: &pb.CatalogCommand_RegisterNode{RegisterNode: request.Node}}
		r.proposer.propose(command, func(_ *pb.CommandResult, err error) { finish(err) })
	case record.GetState() == pb.GroupRecord_CREATING, member != nil && !request.Recovered,
		member.GetReplicaId() != request.ReplicaId && !request.IsStopped:
		r.confirmTerm(finish)
	default:
		finish(nil)
	}
}

// renewErasedMember gives a member a new replica ID if its node has erased the listed one for good. A recovery lists
// such an ID if the catalog has lost the removal of its group.
func (r *registrar) renewErasedMember(request *pb.RegisterNodeRequest) {
	name := request.Node.Name
	member, record := r.view.FindReplica(name)
	isErased := member != nil && request.ReplicaId == 0 && member.ReplicaId <= request.RetiredReplicaId
	if isErased && record.State != pb.GroupRecord_CREATING && findReplicaID(record.Members, member.ReplicaId) >= 0 {
		r.proposer.proposeOnce(proposalKey{purpose: "renew erased replica", group: keyspace.GroupID(record.Id), node: name},
			planning.NewReplaceCommand(name, name))
	}
}

func (r *registrar) checkRegistration(request *pb.RegisterNodeRequest) error {
	if err := catalog.CheckNode(request.Node); err != nil {
		return err
	}
	name := request.Node.Name
	if request.ClusterId != 0 && request.ClusterId != r.view.ClusterID() {
		return rpc.Errorf(rpc.CodeConflict, "node %q belongs to cluster %016x, but this is cluster %016x", name,
			request.ClusterId, r.view.ClusterID())
	}
	member, record := r.view.FindReplica(name)
	hasReplica := member != nil && request.ReplicaId == member.ReplicaId
	if hasReplica && request.Superseded {
		return rpc.Errorf(rpc.CodeConflict, "another data directory runs replica %d of node %q; stop this process",
			request.ReplicaId, name)
	}
	// The group admits one process for each ID, so one that has recovered replaces one that has not.
	isAdmitted := hasReplica && request.Recovered && !r.nodes.states[name].heartbeat.GetRecovered()
	if known := r.view.GetNode(name); known != nil && known.Address != request.Node.Address &&
		!r.nodes.isNodeUnresponsive(name) && !isAdmitted {
		if member == nil && request.ReplicaId != 0 && r.isReplicaRetired(request) {
			return errRetiredCopy
		}
		if hasReplica {
			r.nodes.recordMove(name)
		}
		return rpc.Errorf(rpc.CodeConflict, "a node named %q may still run at %s; stop it, or give this one another --name",
			name, known.Address)
	}
	if request.ReplicaId == 0 && r.now() < r.nodes.states[name].movingUntil {
		return rpc.Errorf(rpc.CodeConflict, "node %q runs with its data at another address; stop this process", name)
	}
	// A timeout does not prove that the member has stopped. A retired replica shows that the node has moved.
	mayHaveMoved := hasReplica || request.ReplicaId != 0 && (r.isReplicaRetired(request) || r.losses.isCatalogForced())
	if member != nil && member.Address != request.Node.Address && !mayHaveMoved {
		return rpc.Errorf(rpc.CodeConflict,
			"%q is a member of %s at %s, and this node lacks its data; give this node another --name, then run "+
				"\"hollowbrook node replace\"",
			name, describeGroup(record), member.Address)
	}
	if current := r.versions.getRequiredClusterVersion(); request.MaxClusterVersion < current {
		return rpc.Errorf(rpc.CodeConflict, "node %q supports cluster version %d, but the cluster has version %d; upgrade it",
			name, request.MaxClusterVersion, current)
	}
	return nil
}

func (r *registrar) newAssignment(request *pb.RegisterNodeRequest) (*pb.NodeAssignment, error) {
	assignment := &pb.NodeAssignment{
		ClusterId:        r.view.ClusterID(),
		CatalogAddresses: listAddresses(catalog.ListReplicas(r.view.GetGroup(keyspace.CatalogGroup))),
	}
	assignment.ClusterVersion = r.versions.getRequiredClusterVersion()
	member, record := r.view.FindReplica(request.Node.Name)
	assignment.Incarnation = r.view.GetLatestIncarnation()
	isUnlisted := request.ReplicaId != 0 && request.ReplicaId != member.GetReplicaId()
	switch {
	case !request.Node.Catalog && r.losses.isCatalogForced():
		assignment.IsProvisional = true
		if !isUnlisted && request.ReplicaId != 0 {
			assignment.Members = catalog.ListReplicas(record)
		}
	case isUnlisted && (request.IsEmpty || r.isReplicaRetired(request)):
		assignment.Discard = true
	case isUnlisted && version.PlannedRecovery.IsEnabled(r.view.Settings().GetClusterVersion()):
		assignment.Stop = true
	case isUnlisted:
		return nil, rpc.Errorf(rpc.CodeConflict, "the catalog does not list replica %d on node %q", request.ReplicaId,
			request.Node.Name)
	case member != nil:
		assignment.ReplicaId = member.ReplicaId
		assignment.Group = record.Id
		assignment.Members = catalog.ListReplicas(record)
		assignment.DepartingIds = membership.ListIDs(record.Departing)
		if request.Node.Catalog {
			assignment.MemberHosts = r.listMemberHosts(record)
		} else {
			assignment.UserRelayAddresses = r.listUserRelayAddresses(record, member)
		}
		assignment.Create = record.State == pb.GroupRecord_CREATING
		assignment.WarmSpans = r.listWarmSpans(keyspace.GroupID(record.Id))
	}
	return assignment, nil
}

// listUserRelayAddresses returns a node of the next group after record, and one of a distant group, so that the users
// reach every group in few steps. The members of record get different nodes.
func (r *registrar) listUserRelayAddresses(record *pb.GroupRecord, member *pb.Member) (addresses []string) {
	groups := r.view.ListGroups()
	groupIndex := slices.IndexFunc(groups, func(group *pb.GroupRecord) bool { return group.Id == record.Id })
	if groupIndex < 0 || len(groups) < 2 {
		return nil
	}
	memberIndex := max(slices.Index(listAddresses(catalog.ListReplicas(record)), member.Address), 0)
	for _, offset := range slices.Compact([]int{1, len(groups) / 2}) {
		if relays := catalog.ListReplicas(groups[(groupIndex+offset)%len(groups)]); len(relays) > 0 {
			addresses = append(addresses, relays[memberIndex%len(relays)].Address)
		}
	}
	return addresses
}

// isReplicaRetired reports whether the replica of request has left its group for good, so that the group has its data.
// A true result is also correct in every later state.
func (r *registrar) isReplicaRetired(request *pb.RegisterNodeRequest) bool {
	id := keyspace.GroupID(request.Group)
	if !request.Node.Catalog && r.losses.isCatalogForced() {
		return false
	}
	if group := r.groups.states[id]; r.view.GetGroup(id) != nil && group != nil &&
		slices.Contains(group.report.GetRemovedReplicaIds(), request.ReplicaId) {
		member, _ := r.view.FindReplica(request.Node.Name)
		return member.GetReplicaId() != request.ReplicaId
	}
	if request.Node.Catalog {
		return r.view.IsReplicaRetired(request.ReplicaId)
	}
	return r.view.IsStorageReplicaRetired(id, request.ReplicaId, request.Node.Name)
}

// keepsUnlistedReplica reports whether a node that is no member has a replica that it will not erase.
func (r *registrar) keepsUnlistedReplica(name string) bool {
	heartbeat := r.nodes.states[name].heartbeat
	return heartbeat.GetReplicaId() != 0 && !heartbeat.IsEmpty && !r.isReplicaRetired(heartbeat)
}

// getUnlistedGroup returns [pb.NodeRecord.UnlistedGroup].
func (r *registrar) getUnlistedGroup(request *pb.RegisterNodeRequest) uint32 {
	if !r.losses.isCatalogForced() { // IsReplicaRetired reads every group, which is too slow for each heartbeat.
		return 0
	}
	member, record := r.view.FindReplica(request.Node.Name)
	isListed := member != nil && record.Id == request.Group
	// The log has retired such an ID before its force, unless an earlier release has issued the ID twice. If its group
	// still exists, a force of that group may have kept the replica.
	isRetired := r.view.IsReplicaRetired(request.ReplicaId) && !r.view.Settings().GetMayHaveReissuedVersions() &&
		r.view.IsForced() && r.view.GetGroup(keyspace.GroupID(request.Group)) == nil
	isDropped := r.losses.hasDroppedGroups([]uint32{request.Group})
	if isListed || isRetired || isDropped || request.IsStopped {
		return 0
	}
	return request.Group
}

// listSpares returns the running, empty catalog nodes or storage nodes that belong to no group.
func (r *registrar) listSpares(forCatalog bool) []*pb.NodeRecord {
	return slices.DeleteFunc(r.view.ListNodes(), func(node *pb.NodeRecord) bool {
		member, _ := r.view.FindReplica(node.Name)
		isUsable := r.nodes.isNodeUp(node.Name) && !r.nodes.isShortOfDisk(node.Name, minSpareFreeBytes) &&
			!r.view.IsHostDrained(node.Host) && r.now() >= r.nodes.states[node.Name].avoidedUntil
		return member != nil || node.Catalog != forCatalog || !isUsable || r.keepsUnlistedReplica(node.Name)
	})
}

// listMemberHosts returns the hosts of a group's members by name.
func (r *registrar) listMemberHosts(record *pb.GroupRecord) map[string]string {
	hosts := map[string]string{}
	for _, member := range catalog.ListReplicas(record) {
		hosts[member.Name] = r.view.GetNode(member.Name).GetHost()
	}
	return hosts
}
