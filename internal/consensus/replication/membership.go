package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// maxMemberCount bounds the voters and learners of a group.
const maxMemberCount = 16

// A *pb.Membership is immutable once it has been proposed or decoded. The one of an empty replica
// has index 0 and no members.

func findMember(members []*pb.Member, id uint64) *pb.Member {
	for _, member := range members {
		if member.GetReplicaId() == id {
			return member
		}
	}
	return nil
}

func listIDs(members []*pb.Member) []uint64 {
	ids := make([]uint64, len(members))
	for index, member := range members {
		ids[index] = member.GetReplicaId()
	}
	slices.Sort(ids)
	return ids
}

func isVoter(membership *pb.Membership, id uint64) bool {
	return slices.Contains(membership.Voters, id) || slices.Contains(membership.OutgoingVoters, id)
}

func isJoint(membership *pb.Membership) bool { return len(membership.OutgoingVoters) > 0 }

// listVoters returns the incoming and outgoing voters in order.
func listVoters(membership *pb.Membership) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(membership.Voters, membership.OutgoingVoters))))
}

// listWitnesses returns the members that a suspect must query before it votes. The sole voter of a
// forced recovery is no majority of its group's disks: its disk may be a copy from before the
// promotion of the learners.
func listWitnesses(membership *pb.Membership) []uint64 {
	if membership.Forced {
		return listIDs(membership.Members)
	}
	return listVoters(membership)
}

func isMajority(ids []uint64, condition func(id uint64) bool) bool {
	count := 0
	for _, id := range ids {
		if condition(id) {
			count++
		}
	}
	return 2*count > len(ids)
}

// isQuorum reports whether the voters that meet condition could commit an entry.
func isQuorum(membership *pb.Membership, condition func(id uint64) bool) bool {
	return isMajority(membership.Voters, condition) && (!isJoint(membership) || isMajority(membership.OutgoingVoters, condition))
}

// deriveMembership returns the successor of previous that has members and the given voters. The
// previous members that are not in members are removed permanently.
func deriveMembership(previous *pb.Membership, members []*pb.Member, voters, outgoingVoters []uint64) *pb.Membership {
	next := &pb.Membership{Group: previous.Group, Voters: voters, OutgoingVoters: outgoingVoters, RemovedIds: slices.Clone(previous.RemovedIds)}
	next.Forced = previous.Forced && len(listVoters(next)) == 1
	for _, member := range members {
		copied := proto.CloneOf(member)
		copied.Learner = !isVoter(next, copied.ReplicaId)
		next.Members = append(next.Members, copied)
	}
	slices.SortFunc(next.Members, func(a, b *pb.Member) int { return cmp.Compare(a.ReplicaId, b.ReplicaId) })
	for _, member := range previous.Members {
		if findMember(members, member.ReplicaId) == nil {
			next.RemovedIds = append(next.RemovedIds, member.ReplicaId)
		}
	}
	return next
}

func isStrictlyAscending(ids []uint64) bool {
	return slices.IsSorted(ids) && len(slices.Compact(slices.Clone(ids))) == len(ids)
}

func validateMembership(membership *pb.Membership) error {
	ids := listIDs(membership.Members)
	if len(membership.Voters) == 0 || len(ids) > maxMemberCount {
		return fmt.Errorf("a group needs a voter and at most %d members, but has %d voters and %d members", maxMemberCount, len(membership.Voters), len(ids))
	}
	if !isStrictlyAscending(ids) || !isStrictlyAscending(membership.Voters) || !isStrictlyAscending(membership.OutgoingVoters) {
		return fmt.Errorf("replica IDs %v are not distinct", ids)
	}
	for _, id := range slices.Concat(ids, membership.Voters, membership.OutgoingVoters) {
		if !isValidReplicaID(id) || !slices.Contains(ids, id) {
			return fmt.Errorf("replica ID %d is not valid", id)
		}
	}
	return nil
}

func decodeMembership(encoded []byte) (*pb.Membership, error) {
	membership := &pb.Membership{}
	if err := proto.Unmarshal(encoded, membership); err != nil {
		return nil, fmt.Errorf("decode membership: %w", err)
	}
	return membership, validateMembership(membership)
}

// encodeMembershipEntry wraps membership in the message that Raft expects in a configuration entry.
func encodeMembershipEntry(membership *pb.Membership) []byte {
	return appendProto(nil, &raftpb.ConfChangeV2{Context: appendProto(nil, membership)})
}

func decodeMembershipEntry(entry *raftpb.Entry) (*pb.Membership, error) {
	change := &raftpb.ConfChangeV2{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, errors.Join(fmt.Errorf("decode configuration entry %d", entry.GetIndex()), err)
	}
	membership, err := decodeMembership(change.GetContext())
	if err != nil {
		return nil, fmt.Errorf("configuration entry %d: %w", entry.GetIndex(), err)
	}
	membership.Index, membership.Term = entry.GetIndex(), entry.GetTerm()
	return membership, nil
}

func newConfState(membership *pb.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: slices.Clone(membership.Voters), VotersOutgoing: slices.Clone(membership.OutgoingVoters)}
	for _, member := range membership.Members {
		if !isVoter(membership, member.ReplicaId) {
			state.Learners = append(state.Learners, member.ReplicaId)
		}
	}
	return raftpb.EnsureConfState(state)
}

// listConfChanges returns Raft changes that lead from any configuration to any other. Those that a
// leader proposes take one effective change; the first entry and a forced recovery take several.
func listConfChanges(previous, next *pb.Membership) []*raftpb.ConfChangeV2 {
	var changes []*raftpb.ConfChangeV2
	if isJoint(previous) {
		changes = append(changes, &raftpb.ConfChangeV2{})
	}
	baseVoters := next.Voters
	if isJoint(next) {
		baseVoters = next.OutgoingVoters
	}
	for _, change := range listSingleChanges(baseVoters, listIDs(next.Members), listIDs(previous.Members)) {
		changes = append(changes, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{change}})
	}
	if isJoint(next) {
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
	add := func(changeType raftpb.ConfChangeType, ids []uint64) {
		for _, id := range ids {
			if !slices.Contains(covered, id) {
				changes, covered = append(changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: &id}), append(covered, id)
			}
		}
	}
	add(raftpb.ConfChangeAddNode, voters)
	add(raftpb.ConfChangeAddLearnerNode, members)
	add(raftpb.ConfChangeRemoveNode, candidates)
	return changes
}
