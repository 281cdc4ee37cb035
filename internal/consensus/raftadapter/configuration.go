package raftadapter

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// SetConfiguration makes Raft use next. Raft takes one change at a time, and a leader commits under
// each. So on a leader, next must differ in at most one voter, or enter or leave a joint configuration.
func (n *Node) SetConfiguration(next *pb.Membership) {
	for _, change := range listConfChanges(n.configuration, next) {
		n.raw.ApplyConfChange(change)
	}
	n.configuration = next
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
