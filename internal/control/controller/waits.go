package controller

import (
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxFailedStartCount is the number of consecutive starts without a recovery from which a replica counts as down.
const maxFailedStartCount = 3

// recordHeartbeat also counts the starts of the node's replica that ended before it had recovered.
func (l *leader) recordHeartbeat(heartbeat *pb.RegisterNodeRequest) {
	previous := l.nodes[heartbeat.Node.Name]
	state := nodeState{heartbeat: heartbeat, receivedAt: l.now()}
	isSameReplica := heartbeat.ReplicaId != 0 && heartbeat.ReplicaId == previous.heartbeat.GetReplicaId()
	if isSameReplica && !heartbeat.Recovered && !previous.heartbeat.Recovered {
		state.failedStartCount = previous.failedStartCount
		if heartbeat.StartId != previous.heartbeat.StartId {
			state.failedStartCount++
		}
	}
	l.nodes[heartbeat.Node.Name] = state
}

// isRestarting reports whether a node's replica is in a restart loop. It sends heartbeats, but is as
// useless to its group as one that is down.
func (l *leader) isRestarting(name string) bool {
	return l.nodes[name].failedStartCount >= maxFailedStartCount
}

// isNodeDown reports whether a node is unresponsive or in a restart loop.
func (l *leader) isNodeDown(name string) bool {
	return l.isNodeUnresponsive(name) || l.isRestarting(name)
}

// findWaitReason returns what a group without a leader waits for, according to one of its replicas, or "".
func (l *leader) findWaitReason(record *pb.GroupRecord) string {
	if l.findLeader(record) != nil {
		return ""
	}
	for _, member := range catalog.ListReplicas(record) {
		if reason := l.nodes[member.Name].heartbeat.GetWaitReason(); reason != "" && l.isNodeUp(member.Name) {
			return reason
		}
	}
	return ""
}

// listMemberHosts returns the hosts of a group's members by name.
func (l *leader) listMemberHosts(record *pb.GroupRecord) map[string]string {
	hosts := map[string]string{}
	for _, member := range catalog.ListReplicas(record) {
		hosts[member.Name] = l.view.GetNode(member.Name).GetHost()
	}
	return hosts
}
