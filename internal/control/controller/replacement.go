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

// placementProblems is the result of the last search for replicas to replace. It outlasts a term.
type placementProblems struct {
	// replacementErrors holds, by node name, why a replica that should be replaced is not.
	replacementErrors map[string]string
	// placementViolations holds, by group ID, the placement rule that the group's members break.
	placementViolations map[uint32]string
}

// replacer gives spares to the groups whose members are down, misplaced or too few.
type replacer struct {
	*catalogTerm
	losses    *lossMonitor
	proposer  *proposer
	groups    *groupMonitor
	nodes     *nodeMonitor
	registrar *registrar
	problems  *placementProblems
}

// replaceReplicas replaces the replicas that stay down, are on a drained host or break a placement rule.
// It starts at most one replacement, so that two never select the same spare.
func (r *replacer) replaceReplicas() {
	records := r.view.ListAllGroups()
	placement := r.newPlacement()
	canStart := r.countCopyingGroups(records) < maxConcurrentReplacements
	spares := map[bool][]*pb.NodeRecord{false: r.registrar.listSpares(false), true: r.registrar.listSpares(true)}
	replacementErrors := map[string]string{}
	placementViolations := map[uint32]string{}
	for _, record := range records {
		isCatalog := keyspace.GroupID(record.Id) == keyspace.CatalogGroup
		misplaced, violation := placement.FindMisplaced(r.listMemberNodes(record), spares[isCatalog])
		if violation != nil {
			placementViolations[record.Id] = violation.Error()
		}
		for _, member := range record.Members {
			node := r.view.GetNode(member.Name)
			purpose := r.findReplacementPurpose(record, member, node == misplaced)
			if purpose == "" {
				continue
			}
			command, err := placement.PlanReplacement(r.view, node.Name, spares[isCatalog])
			if err != nil {
				replacementErrors[node.Name] = err.Error()
				if r.problems.replacementErrors[node.Name] != err.Error() {
					r.config.Logger.Warn("cannot "+purpose, "group", record.Id, "node", node.Name, "error", err)
				}
			} else if canStart {
				canStart = false
				r.proposer.proposeOnce(proposalKey{purpose: purpose}, command)
			}
		}
	}
	r.problems.replacementErrors = replacementErrors
	r.problems.placementViolations = placementViolations
}

// fillVacancies adds a spare to one of the groups that a recovery has left with too few members.
func (r *replacer) fillVacancies() {
	for _, record := range r.view.ListGroups() {
		if len(record.Members) >= catalog.GroupSize {
			continue
		}
		command := r.newPlacement().PlanAddition(record.Id, r.listMemberNodes(record), r.registrar.listSpares(false))
		if command != nil {
			r.proposer.proposeOnce(proposalKey{purpose: "add a member"}, command)
		} else {
			r.problems.placementViolations[record.Id] = fmt.Sprintf(
				"group %d has %d of %d members; start a spare on another host", record.Id, len(record.Members), catalog.GroupSize)
		}
	}
}

// countCopyingGroups omits the learners that copy nothing: those without a leader, and those that have caught up
// and wait for another replacement.
func (r *replacer) countCopyingGroups(records []*pb.GroupRecord) (count int) {
	for _, record := range records {
		isCopying := func(member *pb.Member) bool {
			report := r.groups.findReplicaReport(record, member)
			hasCaughtUp := report != nil && !report.Suspect && report.LagEntries <= maxHealthyLag
			return r.nodes.getReplicaState(record, member) == documents.ReplicaLearner && !hasCaughtUp
		}
		if r.groups.findLeader(record) != nil && slices.ContainsFunc(record.Members, isCopying) {
			count++
		}
	}
	return count
}

// findReplacementPurpose says why member should be replaced now, or returns "".
func (r *replacer) findReplacementPurpose(record *pb.GroupRecord, member *pb.Member, isMisplaced bool) string {
	isCatalog := keyspace.GroupID(record.Id) == keyspace.CatalogGroup
	if r.groups.findLeader(record) == nil || !isCatalog && r.losses.awaitsRecovery() {
		return ""
	}
	node := r.view.GetNode(member.Name)
	delayMs := r.view.Settings().GetReplacementDelayMs()
	isAutomatic := delayMs > 0
	// Both the catalog and the group's leader must have lost contact with the replica, unless it keeps restarting.
	isDown := r.nodes.isNodeDown(node.Name) && r.nodes.getReplicaState(record, member) == documents.ReplicaDown
	isOverdue := node.DownSinceMs != 0 && r.replica.Now()-node.DownSinceMs >= delayMs
	// A replica that works keeps its role while the group needs it to tolerate another fault.
	isNeeded := isReplacing(record) || slices.ContainsFunc(record.Members, func(other *pb.Member) bool {
		return other != member && !r.nodes.isReplicaHealthy(record, other)
	})
	switch {
	case isAutomatic && isDown && isOverdue:
		return "replace a replica that stayed down"
	case isNeeded:
		return ""
	case r.view.IsHostDrained(node.Host):
		return "replace a replica on a drained host"
	case isAutomatic && isMisplaced:
		return "replace a replica that breaks a placement rule"
	}
	return ""
}
