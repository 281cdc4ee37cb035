// Package membership holds the pure functions on a group's configuration: quorums, encoding, and the
// sequence of configurations by which a leader replaces, demotes and promotes members.
//
// A *pb.Membership is immutable once it has been proposed or decoded. The one of an empty replica has
// index 0 and no members.
package membership

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// MaxMemberCount bounds the voters and learners of a group.
const MaxMemberCount = 16

// IsValidID reports whether a replica may have id.
func IsValidID(id uint64) bool { return id != raft.None && !raft.IsLocalMsgTarget(id) }

// GetEntryID returns the ID of the entry that holds m.
func GetEntryID(m *pb.Membership) statemachine.EntryID {
	return statemachine.EntryID{Index: m.GetIndex(), Term: m.GetTerm()}
}

// FindMember returns the member with id, or nil.
func FindMember(members []*pb.Member, id uint64) *pb.Member {
	for _, member := range members {
		if member.GetReplicaId() == id {
			return member
		}
	}
	return nil
}

// ListIDs returns the IDs of members in order.
func ListIDs(members []*pb.Member) []uint64 {
	ids := make([]uint64, len(members))
	for index, member := range members {
		ids[index] = member.GetReplicaId()
	}
	slices.Sort(ids)
	return ids
}

// IsVoter reports whether id is an incoming or an outgoing voter.
func IsVoter(m *pb.Membership, id uint64) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.OutgoingVoters, id)
}

// IsJoint reports whether m has outgoing voters.
func IsJoint(m *pb.Membership) bool { return len(m.OutgoingVoters) > 0 }

func mergeIDs(lists ...[]uint64) []uint64 {
	ids := slices.Concat(lists...)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// ListVoters returns the incoming and outgoing voters in order.
func ListVoters(m *pb.Membership) []uint64 { return mergeIDs(m.Voters, m.OutgoingVoters) }

// ListFullMembers returns the voters and the demoted member in order.
func ListFullMembers(m *pb.Membership) []uint64 {
	if m.DemotedId == 0 {
		return ListVoters(m)
	}
	return mergeIDs(m.Voters, m.OutgoingVoters, []uint64{m.DemotedId})
}

// AwaitsVote reports whether id is demoted, or is becoming a voter. Until then, the group cannot do without
// any other voter in its place.
func AwaitsVote(m *pb.Membership, id uint64) bool {
	isIncoming := IsJoint(m) && slices.Contains(m.Voters, id) && !slices.Contains(m.OutgoingVoters, id)
	return isIncoming || id == m.DemotedId
}

// IsMajority reports whether more than half of ids meet condition.
func IsMajority(ids []uint64, condition func(id uint64) bool) bool {
	count := 0
	for _, id := range ids {
		if condition(id) {
			count++
		}
	}
	return 2*count > len(ids)
}

// IsQuorum reports whether the voters that meet condition could commit an entry.
func IsQuorum(m *pb.Membership, condition func(id uint64) bool) bool {
	return IsMajority(m.Voters, condition) && (!IsJoint(m) || IsMajority(m.OutgoingVoters, condition))
}

// IsAnyMajority reports whether a majority of the incoming or of the outgoing voters meets condition.
// If not, the other voters include one of every quorum.
func IsAnyMajority(m *pb.Membership, condition func(id uint64) bool) bool {
	return IsMajority(m.Voters, condition) || IsMajority(m.OutgoingVoters, condition)
}

// Roles assigns the members of a configuration their votes. The others are learners.
type Roles struct {
	Voters, OutgoingVoters []uint64
	DemotedID              uint64
}

// New returns the first configuration of group, in which all members vote.
func New(group uint32, members []*pb.Member) *pb.Membership {
	return Derive(&pb.Membership{Group: group}, members, Roles{Voters: ListIDs(members)})
}

// Derive returns the successor of previous that has members and roles. The previous members that are
// not in members are removed permanently.
func Derive(previous *pb.Membership, members []*pb.Member, roles Roles) *pb.Membership {
	next := &pb.Membership{
		Group: previous.Group, Voters: roles.Voters, OutgoingVoters: roles.OutgoingVoters, DemotedId: roles.DemotedID,
		RemovedIds: slices.Clone(previous.RemovedIds),
	}
	next.AbandonedIds = slices.DeleteFunc(slices.Clone(previous.AbandonedIds), func(id uint64) bool {
		return FindMember(members, id) != nil
	})
	next.Forced = previous.Forced && len(ListVoters(next)) == 1
	for _, member := range members {
		copied := proto.CloneOf(member)
		copied.Learner = !IsVoter(next, copied.ReplicaId) && copied.ReplicaId != roles.DemotedID
		next.Members = append(next.Members, copied)
	}
	slices.SortFunc(next.Members, func(a, b *pb.Member) int { return cmp.Compare(a.ReplicaId, b.ReplicaId) })
	for _, member := range previous.Members {
		if FindMember(members, member.ReplicaId) == nil {
			next.RemovedIds = append(next.RemovedIds, member.ReplicaId)
		}
	}
	return next
}

func isStrictlyAscending(ids []uint64) bool { return slices.Equal(ids, mergeIDs(ids)) }

// Validate returns an error unless Raft can run with m.
func Validate(m *pb.Membership) error {
	ids := ListIDs(m.Members)
	if len(m.Voters) == 0 || len(ids) > MaxMemberCount {
		return fmt.Errorf("a group needs a voter and at most %d members, but has %d voters and %d members",
			MaxMemberCount, len(m.Voters), len(ids))
	}
	if !isStrictlyAscending(ids) || !isStrictlyAscending(m.Voters) || !isStrictlyAscending(m.OutgoingVoters) {
		return fmt.Errorf("replica IDs %v are not distinct", ids)
	}
	for _, id := range slices.Concat(ids, ListFullMembers(m)) {
		if !IsValidID(id) || !slices.Contains(ids, id) {
			return fmt.Errorf("replica ID %d is not valid", id)
		}
	}
	if slices.Contains(m.Voters, m.DemotedId) {
		return fmt.Errorf("replica %d is both a voter and demoted", m.DemotedId)
	}
	return nil
}

func mustMarshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}

// Encode returns the form of m that a state machine stores with its position.
func Encode(m *pb.Membership) []byte { return mustMarshal(m) }

// Decode reverses [Encode] and validates the result.
func Decode(encoded []byte) (*pb.Membership, error) {
	m := &pb.Membership{}
	if err := proto.Unmarshal(encoded, m); err != nil {
		return nil, fmt.Errorf("decode membership: %w", err)
	}
	return m, Validate(m)
}

// EncodeEntry wraps m in the message that Raft expects in a configuration entry.
func EncodeEntry(m *pb.Membership) []byte {
	return mustMarshal(&raftpb.ConfChangeV2{Context: Encode(m)})
}

// DecodeEntry returns the configuration in entry, with the entry's index and term.
func DecodeEntry(entry *raftpb.Entry) (*pb.Membership, error) {
	change := &raftpb.ConfChangeV2{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, fmt.Errorf("decode configuration entry %d: %w", entry.GetIndex(), err)
	}
	m, err := Decode(change.GetContext())
	if err != nil {
		return nil, fmt.Errorf("configuration entry %d: %w", entry.GetIndex(), err)
	}
	m.Index = entry.GetIndex()
	m.Term = entry.GetTerm()
	return m, nil
}
