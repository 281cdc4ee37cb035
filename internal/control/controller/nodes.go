package controller

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// maxHealthyLag is the lag in entries above which a replica degrades its group.
	maxHealthyLag = 5000
	// A node is short of disk if it has less than both of these free.
	minFreeDiskRatio = 0.1
	minFreeDiskBytes = 16 << 30
)

// errRetiredCopy is the refusal of a node whose name is in use, and whose replica must not vote meanwhile.
var errRetiredCopy = errors.New("the node has a retired replica")

// nodeState is a node's latest heartbeat in this term.
type nodeState struct {
	heartbeat  *pb.RegisterNodeRequest
	receivedAt time.Duration
	// failedStartCount counts the consecutive starts of the replica that ended before it had recovered.
	failedStartCount int
	// movingUntil is when the last registration of the replica from a new address expires.
	movingUntil time.Duration
	// failingSince is when the group's leader began to report the replica as failing, or 0.
	failingSince time.Duration
	// avoidedUntil keeps a process whose replica has failed from being selected as a spare.
	avoidedUntil time.Duration
}

func (l *leader) recordMove(name string) {
	node := l.nodes[name]
	node.movingUntil = l.now() + timing.MaxHeartbeatAge
	l.nodes[name] = node
}

func (l *leader) isNodeUp(name string) bool {
	node := l.nodes[name]
	return node.heartbeat != nil && l.now()-node.receivedAt <= timing.MaxHeartbeatAge
}

// isNodeUnresponsive reports whether a node has missed its heartbeats, which a new leader cannot yet tell.
func (l *leader) isNodeUnresponsive(name string) bool {
	return l.now()-max(l.nodes[name].receivedAt, l.startedAt) > timing.MaxHeartbeatAge
}

// isAwaitingHeartbeats reports whether some node is not yet known to be up or down in this term.
func (l *leader) isAwaitingHeartbeats() bool {
	for _, node := range l.view.ListNodes() {
		if !l.isNodeUp(node.Name) && !l.isNodeUnresponsive(node.Name) {
			return true
		}
	}
	return false
}

func (l *leader) registerNode(request *pb.RegisterNodeRequest, reply func(*pb.NodeAssignment, error)) {
	err := l.checkRegistration(request)
	isRemoved := err == nil && l.view.CheckNotRemoved(request.Node.Name) != nil
	if isRemoved && request.ReplicaId != 0 || errors.Is(err, errRetiredCopy) {
		reply(l.newAssignment(request)) // The node erases its replica before it is refused.
		return
	}
	if err == nil {
		err = l.view.CheckNotRemoved(request.Node.Name)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	finish := func(err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		l.recordHeartbeat(request)
		reply(l.newAssignment(request))
	}
	request.Node.DownSinceMs = l.view.GetNode(request.Node.Name).GetDownSinceMs() // updateLiveness clears it.
	request.Node.UnlistedGroup = l.getUnlistedGroup(request)
	switch member, record := l.view.FindReplica(request.Node.Name); {
	case !proto.Equal(l.view.GetNode(request.Node.Name), request.Node):
		command := &pb.CatalogCommand{Action: &pb.CatalogCommand_RegisterNode{RegisterNode: request.Node}}
		l.propose(command, func(_ *pb.CommandResult, err error) { finish(err) })
	case record.GetState() == pb.GroupRecord_CREATING, member != nil && !request.Recovered:
		// A deposed leader must not give a wiped node a retired ID, confirm a replaced voter to a restarted one, or tell
		// a node to create a group that is active.
		l.confirmTerm(finish)
	default:
		finish(nil)
	}
}

func (l *leader) checkRegistration(request *pb.RegisterNodeRequest) error {
	if err := catalog.CheckNode(request.Node); err != nil {
		return err
	}
	name := request.Node.Name
	if request.ClusterId != 0 && request.ClusterId != l.view.ClusterID() {
		return rpc.Errorf(rpc.CodeConflict, "node %q belongs to cluster %016x, but this is cluster %016x", name,
			request.ClusterId, l.view.ClusterID())
	}
	member, record := l.view.FindReplica(name)
	hasReplica := member != nil && request.ReplicaId == member.ReplicaId
	if hasReplica && request.Superseded {
		return rpc.Errorf(rpc.CodeConflict, "another data directory runs replica %d of node %q; stop this process",
			request.ReplicaId, name)
	}
	// The group admits one process for each ID, so one that has recovered replaces one that has not.
	isAdmitted := hasReplica && request.Recovered && !l.nodes[name].heartbeat.GetRecovered()
	if known := l.view.GetNode(name); known != nil && known.Address != request.Node.Address &&
		!l.isNodeUnresponsive(name) && !isAdmitted {
		if member == nil && request.ReplicaId != 0 && l.isReplicaRetired(request) {
			return errRetiredCopy
		}
		if hasReplica {
			l.recordMove(name)
		}
		return rpc.Errorf(rpc.CodeConflict, "a node named %q may still run at %s; stop it, or give this one another --name",
			name, known.Address)
	}
	if request.ReplicaId == 0 && l.now() < l.nodes[name].movingUntil {
		return rpc.Errorf(rpc.CodeConflict, "node %q runs with its data at another address; stop this process", name)
	}
	// A timeout does not prove that the member has stopped. A retired replica shows that the node has moved.
	if member != nil && member.Address != request.Node.Address && !hasReplica && !l.isReplicaRetired(request) {
		return rpc.Errorf(rpc.CodeConflict,
			"%q is a member of %s at %s, and this node lacks its data; give this node another --name, then run "+
				"\"hollowbrook node replace\"",
			name, describeGroup(record), member.Address)
	}
	if current := l.getRequiredClusterVersion(); request.MaxClusterVersion < current {
		return rpc.Errorf(rpc.CodeConflict, "node %q supports cluster version %d, but the cluster has version %d; upgrade it",
			name, request.MaxClusterVersion, current)
	}
	return nil
}

func (l *leader) newAssignment(request *pb.RegisterNodeRequest) (*pb.NodeAssignment, error) {
	assignment := &pb.NodeAssignment{
		ClusterId:        l.view.ClusterID(),
		CatalogAddresses: listAddresses(catalog.ListReplicas(l.view.GetGroup(keyspace.CatalogGroup))),
	}
	assignment.ClusterVersion = l.getRequiredClusterVersion()
	member, record := l.view.FindReplica(request.Node.Name)
	switch {
	case request.ReplicaId != 0 && request.ReplicaId != member.GetReplicaId():
		if !l.isReplicaRetired(request) && !l.isReplicaAbandoned(request) {
			return nil, rpc.Errorf(rpc.CodeConflict, "the catalog does not list replica %d on node %q", request.ReplicaId,
				request.Node.Name)
		}
		assignment.Discard = true
	case member != nil:
		assignment.ReplicaId = member.ReplicaId
		assignment.Group = record.Id
		assignment.Members = catalog.ListReplicas(record)
		assignment.DepartingIds = membership.ListIDs(record.Departing)
		if request.Node.Catalog {
			assignment.MemberHosts = l.listMemberHosts(record)
		}
		assignment.Create = record.State == pb.GroupRecord_CREATING
		assignment.WarmSpans = l.listWarmSpans(keyspace.GroupID(record.Id))
	}
	return assignment, nil
}

// updateLiveness commits which nodes have become unresponsive or have returned. One command covers
// all of them, because a zone fails at once.
func (l *leader) updateLiveness() {
	update := &pb.UpdateLiveness{DownSinceMs: l.replica.Now() - timing.MaxHeartbeatAge.Milliseconds()}
	for _, node := range l.view.ListNodes() {
		isFailing := l.trackFailure(node.Name)
		if node.DownSinceMs == 0 && l.isNodeDown(node.Name) {
			update.DownNodes = append(update.DownNodes, node.Name)
		} else if node.DownSinceMs != 0 && l.isNodeUp(node.Name) && !l.isRestarting(node.Name) && !isFailing {
			update.UpNodes = append(update.UpNodes, node.Name)
		}
	}
	key := proposalKey{purpose: "update the liveness of nodes"}
	if len(update.DownNodes)+len(update.UpNodes) > 0 && !l.pendingProposals[key] {
		l.config.Logger.Info("the liveness of nodes has changed", "down", update.DownNodes, "up", update.UpNodes)
		l.countCommit()
		l.proposeOnce(key, &pb.CatalogCommand{Action: &pb.CatalogCommand_UpdateLiveness{UpdateLiveness: update}})
	}
}

// listSpares returns the running, empty catalog nodes or storage nodes that belong to no group.
func (l *leader) listSpares(forCatalog bool) []*pb.NodeRecord {
	return slices.DeleteFunc(l.view.ListNodes(), func(node *pb.NodeRecord) bool {
		member, _ := l.view.FindReplica(node.Name)
		isUsable := l.isNodeUp(node.Name) && !l.isShortOfDisk(node.Name) && !l.view.IsHostDrained(node.Host) &&
			l.now() >= l.nodes[node.Name].avoidedUntil
		return member != nil || node.Catalog != forCatalog || !isUsable || l.hasUnlistedReplica(node.Name)
	})
}

func (l *leader) isShortOfDisk(name string) bool {
	heartbeat := l.nodes[name].heartbeat
	return float64(heartbeat.GetDiskFreeBytes()) < min(minFreeDiskRatio*float64(heartbeat.GetDiskTotalBytes()),
		minFreeDiskBytes)
}

// findReplicaReport returns what the group's leader last said about a replica, or nil.
func (l *leader) findReplicaReport(record *pb.GroupRecord, member *pb.Member) *pb.ReplicaReport {
	for _, replica := range l.getRecentReport(keyspace.GroupID(record.Id)).GetReplicas() {
		if replica.GetReplicaId() == member.ReplicaId {
			return replica
		}
	}
	return nil
}

// getReplicaState prefers the view of the group's leader to the node's own heartbeat.
func (l *leader) getReplicaState(record *pb.GroupRecord, member *pb.Member) documents.ReplicaState {
	isUp := l.isNodeUp(member.Name)
	isLearner := member.Learner
	isSuspect := !l.nodes[member.Name].heartbeat.GetRecovered()
	if report := l.findReplicaReport(record, member); report != nil {
		isUp = report.Reachable && !l.hasFailed(member.Name)
		isLearner = report.Learner
		isSuspect = report.Suspect
	}
	switch {
	case !isUp || l.isRestarting(member.Name):
		return documents.ReplicaDown
	case isLearner:
		return documents.ReplicaLearner
	case isSuspect:
		return documents.ReplicaRecovering
	}
	return documents.ReplicaVoter
}

// isReplicaHealthy reports whether the group's leader knows member as a voter that keeps up.
func (l *leader) isReplicaHealthy(record *pb.GroupRecord, member *pb.Member) bool {
	report := l.findReplicaReport(record, member)
	return report.GetReachable() && !report.Learner && !report.Suspect && !report.Stalled &&
		report.LagEntries <= maxHealthyLag
}

func (l *leader) checkHealth(record *pb.GroupRecord) (isDegraded, isShortOfDisk bool) {
	isShortOfDisk = l.now() < l.getGroup(keyspace.GroupID(record.Id)).shortOfDiskUntil
	for _, member := range record.Members {
		isDegraded = isDegraded || !l.isReplicaHealthy(record, member)
		isShortOfDisk = isShortOfDisk || l.isShortOfDisk(member.Name)
	}
	return isDegraded, isShortOfDisk
}
