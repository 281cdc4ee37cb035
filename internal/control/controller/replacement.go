package controller

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxConcurrentReplacements bounds the snapshots that automatic replacement starts.
const maxConcurrentReplacements = 8

// replaceReplicas replaces the replicas that stay down, are on a drained host or break a placement rule.
// It starts at most one replacement, so that two never select the same spare.
func (l *leader) replaceReplicas() {
	records := l.view.ListAllGroups()
	placement := l.newPlacement()
	canStart := l.countCopyingGroups(records) < maxConcurrentReplacements
	spares := map[bool][]*pb.NodeRecord{false: l.listSpares(false), true: l.listSpares(true)}
	replacementErrors := map[string]string{}
	placementViolations := map[uint32]string{}
	for _, record := range records {
		misplaced, violation := placement.FindMisplaced(l.listMemberNodes(record))
		if violation != nil {
			placementViolations[record.Id] = violation.Error()
		}
		for _, member := range record.Members {
			node := l.view.GetNode(member.Name)
			purpose := l.findReplacementPurpose(record, member, node == misplaced)
			if purpose == "" {
				continue
			}
			command, err := placement.PlanReplacement(l.view, node.Name, spares[node.Catalog])
			if err != nil {
				replacementErrors[node.Name] = err.Error()
				if l.replacementErrors[node.Name] != err.Error() {
					l.config.Logger.Warn("cannot "+purpose, "group", record.Id, "node", node.Name, "error", err)
				}
			} else if canStart {
				canStart = false
				l.proposeOnce(proposalKey{purpose: purpose}, command)
			}
		}
	}
	l.replacementErrors = replacementErrors
	l.placementViolations = placementViolations
}

func (l *leader) countCopyingGroups(records []*pb.GroupRecord) (count int) {
	for _, record := range records {
		isCopying := func(member *pb.Member) bool { return l.getReplicaState(record, member) == documents.ReplicaLearner }
		if slices.ContainsFunc(record.Members, isCopying) {
			count++
		}
	}
	return count
}

// findReplacementPurpose says why member should be replaced now, or returns "".
func (l *leader) findReplacementPurpose(record *pb.GroupRecord, member *pb.Member, isMisplaced bool) string {
	if l.findLeader(record) == nil {
		return ""
	}
	node := l.view.GetNode(member.Name)
	delayMs := l.view.Settings().GetReplacementDelayMs()
	isAutomatic := delayMs > 0
	// Both the catalog and the group's leader must have lost contact with the replica, unless it keeps restarting.
	isDown := l.isNodeDown(node.Name) && l.getReplicaState(record, member) == documents.ReplicaDown
	isOverdue := node.DownSinceMs != 0 && l.replica.Now()-node.DownSinceMs >= delayMs
	// A replica that works keeps its role while the group needs it to tolerate another fault.
	isNeeded := isReplacing(record) || slices.ContainsFunc(record.Members, func(other *pb.Member) bool {
		return other != member && !l.isReplicaHealthy(record, other)
	})
	switch {
	case isAutomatic && isDown && isOverdue:
		return "replace a replica that stayed down"
	case isNeeded:
		return ""
	case l.view.IsHostDrained(node.Host):
		return "replace a replica on a drained host"
	case isAutomatic && isMisplaced:
		return "replace a replica that breaks a placement rule"
	}
	return ""
}

func (l *leader) listMemberNodes(record *pb.GroupRecord) []*pb.NodeRecord {
	nodes := make([]*pb.NodeRecord, len(record.Members))
	for index, member := range record.Members {
		nodes[index] = l.view.GetNode(member.Name)
	}
	return nodes
}
