package controller

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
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
		return member != nil || node.Catalog != forCatalog || !isUsable || l.keepsUnlistedReplica(node.Name)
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
