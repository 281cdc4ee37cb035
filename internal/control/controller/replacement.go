package controller

import (
	"fmt"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxConcurrentReplacements bounds the snapshots that automatic replacement starts.
const maxConcurrentReplacements = 8

// replaceReplicas replaces the replicas that stay down, are on a drained host or break a placement rule.
// It starts at most one replacement, so that two never select the same spare.
func (m *maintainer) replaceReplicas() {
	records := m.view.ListAllGroups()
	placement := m.newPlacement()
	canStart := m.countCopyingGroups(records) < maxConcurrentReplacements
	spares := map[bool][]*pb.NodeRecord{false: m.registrar.listSpares(false), true: m.registrar.listSpares(true)}
	replacementErrors := map[string]string{}
	placementViolations := map[uint32]string{}
	for _, record := range records {
		isCatalog := keyspace.GroupID(record.Id) == keyspace.CatalogGroup
		misplaced, violation := placement.FindMisplaced(m.listMemberNodes(record), spares[isCatalog])
		if violation != nil {
			placementViolations[record.Id] = violation.Error()
		}
		for _, member := range record.Members {
			node := m.view.GetNode(member.Name)
			purpose := m.findReplacementPurpose(record, member, node == misplaced)
			if purpose == "" {
				continue
			}
			command, err := placement.PlanReplacement(m.view, node.Name, spares[isCatalog])
			if err != nil {
				replacementErrors[node.Name] = err.Error()
				if m.replacementErrors[node.Name] != err.Error() {
					m.config.Logger.Warn("cannot "+purpose, "group", record.Id, "node", node.Name, "error", err)
				}
			} else if canStart {
				canStart = false
				m.proposeOnce(proposalKey{purpose: purpose}, command)
			}
		}
	}
	m.replacementErrors = replacementErrors
	m.placementViolations = placementViolations
}

// fillVacancies adds a spare to one of the groups that a recovery has left with too few members.
func (m *maintainer) fillVacancies() {
	for _, record := range m.view.ListGroups() {
		if len(record.Members) >= catalog.GroupSize {
			continue
		}
		command := m.newPlacement().PlanAddition(record.Id, m.listMemberNodes(record), m.registrar.listSpares(false))
		if command != nil {
			m.proposeOnce(proposalKey{purpose: "add a member"}, command)
		} else {
			m.placementViolations[record.Id] = fmt.Sprintf("group %d has %d of %d members; start a spare on another host",
				record.Id, len(record.Members), catalog.GroupSize)
		}
	}
}

// countCopyingGroups omits the learners that copy nothing: those without a leader, and those that have caught up
// and wait for another replacement.
func (m *maintainer) countCopyingGroups(records []*pb.GroupRecord) (count int) {
	for _, record := range records {
		isCopying := func(member *pb.Member) bool {
			report := m.groups.findReplicaReport(record, member)
			hasCaughtUp := report != nil && !report.Suspect && report.LagEntries <= maxHealthyLag
			return m.nodes.getReplicaState(record, member) == documents.ReplicaLearner && !hasCaughtUp
		}
		if m.groups.findLeader(record) != nil && slices.ContainsFunc(record.Members, isCopying) {
			count++
		}
	}
	return count
}

// findReplacementPurpose says why member should be replaced now, or returns "".
func (m *maintainer) findReplacementPurpose(record *pb.GroupRecord, member *pb.Member, isMisplaced bool) string {
	isCatalog := keyspace.GroupID(record.Id) == keyspace.CatalogGroup
	if m.groups.findLeader(record) == nil || !isCatalog && m.recoverer.isAwaited() {
		return ""
	}
	node := m.view.GetNode(member.Name)
	delayMs := m.view.Settings().GetReplacementDelayMs()
	isAutomatic := delayMs > 0
	// Both the catalog and the group's leader must have lost contact with the replica, unless it keeps restarting.
	isDown := m.nodes.isNodeDown(node.Name) && m.nodes.getReplicaState(record, member) == documents.ReplicaDown
	isOverdue := node.DownSinceMs != 0 && m.replica.Now()-node.DownSinceMs >= delayMs
	// A replica that works keeps its role while the group needs it to tolerate another fault.
	isNeeded := isReplacing(record) || slices.ContainsFunc(record.Members, func(other *pb.Member) bool {
		return other != member && !m.nodes.isReplicaHealthy(record, other)
	})
	switch {
	case isAutomatic && isDown && isOverdue:
		return "replace a replica that stayed down"
	case isNeeded:
		return ""
	case m.view.IsHostDrained(node.Host):
		return "replace a replica on a drained host"
	case isAutomatic && isMisplaced:
		return "replace a replica that breaks a placement rule"
	}
	return ""
}

func (m *maintainer) listMemberNodes(record *pb.GroupRecord) []*pb.NodeRecord {
	nodes := make([]*pb.NodeRecord, len(record.Members))
	for index, member := range record.Members {
		nodes[index] = m.view.GetNode(member.Name)
	}
	return nodes
}
