package raftadapter

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// SetConfiguration makes Raft use next. Raft takes one change at a time, and a leader commits under each. So a leader
// steps down first if it would commit an entry on the way that has no quorum in the previous configuration or in next.
func (n *Node) SetConfiguration(next *pb.Membership) {
	previous := n.configuration
	n.configuration = next
	if newConfState(previous).Equivalent(newConfState(next)) == nil {
		return
	}
	if n.wouldCommitInBetween(previous, next) {
		n.StepDown()
	}
	for _, change := range listConfChanges(previous, next) {
		n.raw.ApplyConfChange(change)
	}
}

// wouldCommitInBetween reports whether the node leads, and has an uncommitted entry whose holders are a majority only
// of voters that lie between previous and next.
func (n *Node) wouldCommitInBetween(previous, next *pb.Membership) bool {
	status := n.raw.Status() // Only a leader's has the progress.
	for _, progress := range status.Progress {
		isHolder := func(id uint64) bool { return status.Progress[id].Match >= progress.Match }
		if progress.Match <= status.GetCommit() || membership.IsQuorum(previous, isHolder) ||
			membership.IsQuorum(next, isHolder) {
			continue
		}
		for _, voters := range listIntermediateVoters(previous, next) {
			if membership.IsMajority(voters, isHolder) {
				return true
			}
		}
	}
	return false
}

// listIntermediateVoters returns the voters of each configuration that is not joint, from previous to next.
func listIntermediateVoters(previous, next *pb.Membership) (sets [][]uint64) {
	voters := previous.Voters
	sets = append(sets, voters)
	for _, change := range listBaseChanges(previous, next) {
		voters = slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == change.GetNodeId() })
		if change.GetType() == raftpb.ConfChangeAddNode {
			voters = append(voters, change.GetNodeId())
		}
		sets = append(sets, voters)
	}
	return sets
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
	for _, change := range listBaseChanges(previous, next) {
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

// listBaseChanges leads from the incoming voters of previous to next, or to its outgoing voters if it is joint.
func listBaseChanges(previous, next *pb.Membership) []*raftpb.ConfChangeSingle {
	baseVoters := next.Voters
	if membership.IsJoint(next) {
		baseVoters = next.OutgoingVoters
	}
	return listSingleChanges(baseVoters, membership.ListIDs(next.Members), membership.ListIDs(previous.Members))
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
