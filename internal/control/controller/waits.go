package controller

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxFailedStartCount is the number of consecutive starts without a recovery from which a replica counts as down.
const maxFailedStartCount = 3

// spareAvoidancePeriod is how long a process whose replica has failed is not selected as a spare.
const spareAvoidancePeriod = 10 * time.Minute

// recordHeartbeat also counts the starts of the node's replica that ended before it had recovered.
func (n *nodeMonitor) recordHeartbeat(heartbeat *pb.RegisterNodeRequest) {
	previous := n.states[heartbeat.Node.Name]
	previous.recordRebuild(n.now(), heartbeat)
	state := nodeState{
		heartbeat: heartbeat, receivedAt: n.now(), receivedRunTime: n.getRunTime(), rebuildRate: previous.rebuildRate,
	}
	if heartbeat.StartId == previous.heartbeat.GetStartId() && n.isNodeUp(heartbeat.Node.Name) {
		state.failingSince = previous.failingSince
		state.avoidedUntil = previous.avoidedUntil
	}
	isSameReplica := heartbeat.ReplicaId != 0 && heartbeat.ReplicaId == previous.heartbeat.GetReplicaId()
	if isSameReplica && !heartbeat.Recovered && !previous.heartbeat.Recovered {
		state.failedStartCount = previous.failedStartCount
		if heartbeat.StartId != previous.heartbeat.StartId {
			state.failedStartCount++
		}
	}
	n.states[heartbeat.Node.Name] = state
}

// isRestarting reports whether a node's replica is in a restart loop. It sends heartbeats, but is as
// useless to its group as one that is down.
func (n *nodeMonitor) isRestarting(name string) bool {
	return n.states[name].failedStartCount >= maxFailedStartCount
}

// isFailing reports whether the leader of a node's group gets no answer from its replica, or finds it stalled,
// while a majority works. Such a node may send heartbeats.
func (n *nodeMonitor) isFailing(name string) bool {
	member, record := n.view.FindReplica(name)
	if member == nil {
		return false
	}
	isFaulty := func(report *pb.ReplicaReport) bool { return !report.Reachable || report.Stalled }
	reports := n.groups.getRecentReport(keyspace.GroupID(record.Id)).GetReplicas()
	report := n.groups.findReplicaReport(record, member)
	return report != nil && isFaulty(report) &&
		2*len(slices.DeleteFunc(slices.Clone(reports), isFaulty)) > len(record.Members)
}

// trackFailure records how long the replica of a node has been failing, and reports whether it is.
func (n *nodeMonitor) trackFailure(name string) bool {
	node := n.states[name]
	isFailing := n.isFailing(name)
	switch {
	case !isFailing:
		node.failingSince = 0
	case node.failingSince == 0:
		node.failingSince = n.now()
	case node.receivedAt-node.failingSince > timing.MaxHeartbeatAge:
		node.avoidedUntil = n.now() + spareAvoidancePeriod
	}
	n.states[name] = node
	return isFailing
}

// hasFailed reports whether the replica of a node has been failing for as long as a node may be unresponsive.
func (n *nodeMonitor) hasFailed(name string) bool {
	since := n.states[name].failingSince
	return since != 0 && n.now()-since > timing.MaxHeartbeatAge
}

// isNodeDown reports whether a node is unresponsive, is in a restart loop or has a failed replica.
func (n *nodeMonitor) isNodeDown(name string) bool {
	return n.isNodeUnresponsive(name) || n.isRestarting(name) || n.hasFailed(name)
}

// findWaitReason returns what a group without a leader waits for, according to one of its replicas, or "". It
// prefers one that a declaration would help, because a replica that is cut off advises a forced recovery.
func (n *nodeMonitor) findWaitReason(record *pb.GroupRecord) (firstReason string) {
	if n.groups.findLeader(record) != nil {
		return ""
	}
	for _, member := range catalog.ListReplicas(record) {
		if !n.isNodeUp(member.Name) {
			continue
		}
		reason := n.states[member.Name].heartbeat.GetWaitReason()
		if strings.Contains(reason, replication.DeclareLostCommand) {
			return reason
		}
		firstReason = cmp.Or(firstReason, reason)
	}
	return firstReason
}
