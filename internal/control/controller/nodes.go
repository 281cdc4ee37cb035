package controller

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// maxHealthyLag is the lag in entries above which a replica degrades its group.
	maxHealthyLag = 5000
	// A node is short of disk if it has less free than minFreeDiskRatio, and than the bytes for its role.
	minFreeDiskRatio = 0.1
	// minSpareFreeBytes is for a spare, which receives a whole replica.
	minSpareFreeBytes = 16 << 30
	// minTargetFreeBytes is for a replica that receives routes. Each handoff also checks that its route fits. It must not
	// exceed the limit of [documents.Node.IsDiskLow], or a sale could lack targets without a warning.
	minTargetFreeBytes = 4 << 30
	// maxRoundInterval is the longest time between two rounds of a leader whose process has not stalled.
	maxRoundInterval = timing.HeartbeatInterval / 4
)

// nodeMonitor derives the health of nodes and replicas from this term's heartbeats and reports.
type nodeMonitor struct {
	*catalogTerm
	proposer *proposer
	groups   *groupMonitor

	states map[string]nodeState
	// lastRoundAge is the age of the term at its latest round, and lastRoundRunTime its run time then.
	lastRoundAge, lastRoundRunTime time.Duration
}

// getRunTime returns the age of the term without the stalls of this process, during which it receives no heartbeats.
func (n *nodeMonitor) getRunTime() time.Duration {
	return n.lastRoundRunTime + min(n.now()-n.startedAt-n.lastRoundAge, maxRoundInterval)
}

func (n *nodeMonitor) recordRound() {
	n.lastRoundRunTime = n.getRunTime()
	n.lastRoundAge = n.now() - n.startedAt
}

// nodeState is a node's latest heartbeat in this term.
type nodeState struct {
	heartbeat  *pb.RegisterNodeRequest
	receivedAt time.Duration
	// receivedRunTime is the term's run time at receivedAt.
	receivedRunTime time.Duration
	// failedStartCount counts the consecutive starts of the replica that ended before it had recovered.
	failedStartCount int
	// movingUntil is when the last registration of the replica from a new address expires.
	movingUntil time.Duration
	// failingSince is when the group's leader began to report the replica as failing, or 0.
	failingSince time.Duration
	// avoidedUntil keeps a process whose replica has failed from being selected as a spare.
	avoidedUntil time.Duration
	rebuildRate  rateMeter
}

func (n *nodeMonitor) recordMove(name string) {
	node := n.states[name]
	node.movingUntil = n.now() + timing.MaxHeartbeatAge
	n.states[name] = node
}

func (n *nodeMonitor) isNodeUp(name string) bool {
	node := n.states[name]
	return node.heartbeat != nil && n.now()-node.receivedAt <= timing.MaxHeartbeatAge
}

// isNodeUnresponsive reports whether a node has missed its heartbeats, which a leader cannot tell if it is new or has
// just stalled.
func (n *nodeMonitor) isNodeUnresponsive(name string) bool {
	return n.getRunTime()-n.states[name].receivedRunTime > timing.MaxHeartbeatAge
}

// isAwaitingHeartbeats reports whether some node is not yet known to be up or down in this term.
func (n *nodeMonitor) isAwaitingHeartbeats() bool {
	for _, node := range n.view.ListNodes() {
		if !n.isNodeUp(node.Name) && !n.isNodeUnresponsive(node.Name) {
			return true
		}
	}
	return false
}

// updateLiveness commits which nodes have become unresponsive or have returned. One command covers
// all of them, because a zone fails at once.
func (n *nodeMonitor) updateLiveness() {
	update := &pb.UpdateLiveness{DownSinceMs: n.replica.Now() - timing.MaxHeartbeatAge.Milliseconds()}
	for _, node := range n.view.ListNodes() {
		isFailing := n.trackFailure(node.Name)
		if node.DownSinceMs == 0 && n.isNodeDown(node.Name) {
			update.DownNodes = append(update.DownNodes, node.Name)
		} else if node.DownSinceMs != 0 && n.isNodeUp(node.Name) && !n.isRestarting(node.Name) && !isFailing {
			update.UpNodes = append(update.UpNodes, node.Name)
		}
	}
	key := proposalKey{purpose: "update the liveness of nodes"}
	if len(update.DownNodes)+len(update.UpNodes) > 0 && !n.proposer.isPending(key) {
		n.config.Logger.Info("the liveness of nodes has changed", "down", update.DownNodes, "up", update.UpNodes)
		n.proposer.countCommit()
		n.proposer.proposeOnce(key, &pb.CatalogCommand{Action: &pb.CatalogCommand_UpdateLiveness{UpdateLiveness: update}})
	}
}

func (n *nodeMonitor) isShortOfDisk(name string, minFreeBytes float64) bool {
	heartbeat := n.states[name].heartbeat
	return float64(heartbeat.GetDiskFreeBytes()) < min(minFreeDiskRatio*float64(heartbeat.GetDiskTotalBytes()),
		minFreeBytes)
}

// getReplicaState prefers the view of the group's leader to the node's own heartbeat.
func (n *nodeMonitor) getReplicaState(record *pb.GroupRecord, member *pb.Member) documents.ReplicaState {
	isUp := n.isNodeUp(member.Name)
	isLearner := member.Learner
	isSuspect := !n.states[member.Name].heartbeat.GetRecovered()
	if report := n.groups.findReplicaReport(record, member); report != nil {
		isUp = report.Reachable && !n.hasFailed(member.Name)
		isLearner = report.Learner
		isSuspect = report.Suspect
	}
	switch {
	case !isUp || n.isRestarting(member.Name):
		return documents.ReplicaDown
	case isLearner:
		return documents.ReplicaLearner
	case isSuspect:
		return documents.ReplicaRecovering
	}
	return documents.ReplicaVoter
}

// isReplicaHealthy reports whether the group's leader knows member as a voter that keeps up.
func (n *nodeMonitor) isReplicaHealthy(record *pb.GroupRecord, member *pb.Member) bool {
	report := n.groups.findReplicaReport(record, member)
	return report.GetReachable() && !report.Learner && !report.Suspect && !report.Stalled &&
		report.LagEntries <= maxHealthyLag
}

func (n *nodeMonitor) checkHealth(record *pb.GroupRecord) (isDegraded, isShortOfDisk bool) {
	isShortOfDisk = n.now() < n.groups.getGroup(keyspace.GroupID(record.Id)).shortOfDiskUntil
	for _, member := range record.Members {
		isDegraded = isDegraded || !n.isReplicaHealthy(record, member)
		isShortOfDisk = isShortOfDisk || n.isShortOfDisk(member.Name, minTargetFreeBytes)
	}
	return isDegraded, isShortOfDisk
}
