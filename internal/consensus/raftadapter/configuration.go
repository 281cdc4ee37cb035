package raftadapter

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// SetConfiguration makes Raft use next. Raft takes one change at a time, and a leader commits under each. So a leader
// steps down first if those changes pass through a third quorum, unless it is the only voter.
func (n *Node) SetConfiguration(next *pb.Membership) {
	previous := n.configuration
	n.configuration = next
	if newConfState(previous).Equivalent(newConfState(next)) == nil {
		return
	}
	if !isSingleStep(previous, next) && n.raw.BasicStatus().RaftState == raft.StateLeader {
		n.StepDown()
	}
	for _, change := range listConfChanges(previous, next) {
		n.raw.ApplyConfChange(change)
	}
}

// isSingleStep reports whether at most one of the changes from previous to next affects the voters.
func isSingleStep(previous, next *pb.Membership) bool {
	switch {
	case membership.IsJoint(previous):
		return !membership.IsJoint(next) && countDifferences(previous.Voters, next.Voters) == 0
	case membership.IsJoint(next):
		return countDifferences(previous.Voters, next.OutgoingVoters) == 0
	}
	return countDifferences(previous.Voters, next.Voters) <= 1
}

// countDifferences returns the number of IDs that only one of first and second has.
func countDifferences(first, second []uint64) (count int) {
	for _, id := range slices.Concat(first, second) {
		if !slices.Contains(first, id) || !slices.Contains(second, id) {
			count++
		}
	}
	return count
}

func newConfState(configuration *pb.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{
		Voters: slices.Clone(configuration.Voters), VotersOutgoing: slices.Clone(configuration.OutgoingVoters),
	}
	for _, member := range configuration.Members {
		if !membership.IsVoter(configuration, member.ReplicaId) {
			state.Learners = append(state.Learners, member.ReplicaId)
		}
	}
	return raftpb.EnsureConfState(state)
}

// listConfChanges returns Raft changes that lead from any configuration to any other.
func listConfChanges(previous, next *pb.Membership) []*raftpb.ConfChangeV2 {
	var changes []*raftpb.ConfChangeV2
	if membership.IsJoint(previous) {
		changes = append(changes, &raftpb.ConfChangeV2{})
	}
	baseVoters := next.Voters
	if membership.IsJoint(next) {
		baseVoters = next.OutgoingVoters
	}
	members := membership.ListIDs(next.Members)
	for _, change := range listSingleChanges(baseVoters, members, membership.ListIDs(previous.Members)) {
		changes = append(changes, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{change}})
	}
	if membership.IsJoint(next) {
		changes = append(changes, &raftpb.ConfChangeV2{
			Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
			Changes:    listSingleChanges(next.Voters, nil, next.OutgoingVoters),
		})
	}
	return changes
}

// listSingleChanges makes voters vote, the rest of members learn, and the rest of candidates leave.
func listSingleChanges(voters, members, candidates []uint64) []*raftpb.ConfChangeSingle {
	var changes []*raftpb.ConfChangeSingle
	var covered []uint64
	addChanges := func(changeType raftpb.ConfChangeType, ids []uint64) {
		for _, id := range ids {
			if !slices.Contains(covered, id) {
				changes = append(changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: &id})
				covered = append(covered, id)
			}
		}
	}
	addChanges(raftpb.ConfChangeAddNode, voters)
	addChanges(raftpb.ConfChangeAddLearnerNode, members)
	addChanges(raftpb.ConfChangeRemoveNode, candidates)
	return changes
}
