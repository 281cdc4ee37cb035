package membership

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// DemotingVoterCount is the size of the groups that demote a silent voter. A restarted replica must
// hear from every other voter before it votes, which would stop a group of three that has one down. A
// group of five keeps its quorum without that replica.
const DemotingVoterCount = 3

// Situation is what a leader knows when it selects the next configuration.
type Situation struct {
	// Current is the last configuration in the leader's log, which is committed and applied.
	Current *pb.Membership
	// Desired holds the members that should vote. If it is empty, no member is added or removed.
	Desired []*pb.Member
	// ReadyIDs holds the leader and the members that are healthy and have caught up.
	ReadyIDs []uint64
	// HeardIDs holds the members from which some voter has recently had an answer, and SilentIDs those
	// from which none has for that long. A member that is in neither keeps its role.
	HeardIDs, SilentIDs []uint64
	// HasDeclaration is true while the leader's quorum consists of the survivors of a declared loss.
	HasDeclaration bool
}

// PlanNext returns the configuration to propose next, or nil.
//
// Every change of the voters passes through a joint configuration. With a single entry, a leader could
// apply it before any follower knows that it is committed, commit a write under it, and, restored from
// an old disk, elect a follower that lacks the write.
func (s Situation) PlanNext() *pb.Membership {
	current := s.Current
	switch {
	case IsJoint(current):
		return leaveJoint(current)
	case current.DemotedId != 0 && slices.Contains(s.HeardIDs, current.DemotedId):
		return Derive(current, current.Members, Roles{Voters: ListFullMembers(current), OutgoingVoters: current.Voters})
	case s.HasDeclaration:
		return nil
	}
	if next := s.planDemotion(); next != nil {
		return next
	}
	return s.planReplacement()
}

// leaveJoint removes the outgoing voters that have no other role.
func leaveJoint(current *pb.Membership) *pb.Membership {
	remaining := slices.DeleteFunc(slices.Clone(current.Members), func(member *pb.Member) bool {
		id := member.ReplicaId
		return IsVoter(current, id) && !slices.Contains(current.Voters, id) && id != current.DemotedId
	})
	return Derive(current, remaining, Roles{Voters: current.Voters, DemotedID: current.DemotedId})
}

func (s Situation) isReady(id uint64) bool { return slices.Contains(s.ReadyIDs, id) }

// planDemotion requires that both other voters are ready, because every commit then needs both.
func (s Situation) planDemotion() *pb.Membership {
	current := s.Current
	if len(current.Voters) != DemotingVoterCount {
		return nil
	}
	for index, id := range current.Voters {
		others := slices.Delete(slices.Clone(current.Voters), index, index+1)
		if slices.Contains(s.SilentIDs, id) && s.isReady(others[0]) && s.isReady(others[1]) {
			return Derive(current, current.Members, Roles{
				Voters: others, OutgoingVoters: current.Voters, DemotedID: id,
			})
		}
	}
	return nil
}

// planReplacement updates addresses, adds learners, and swaps the voters once the learners are ready.
func (s Situation) planReplacement() *pb.Membership {
	current := s.Current
	desired := slices.DeleteFunc(slices.Clone(s.Desired), func(member *pb.Member) bool {
		return slices.Contains(current.RemovedIds, member.ReplicaId)
	})
	if len(desired) == 0 {
		return nil
	}
	// A list that names a removed replica predates the last change, so it removes nobody.
	isStale := len(desired) < len(s.Desired)
	members := slices.Clone(desired)
	for _, member := range current.Members {
		if FindMember(desired, member.ReplicaId) == nil && (isStale || !member.Learner) {
			members = append(members, member)
		}
	}
	next := Derive(current, members, Roles{Voters: current.Voters, DemotedID: current.DemotedId})
	if !slices.EqualFunc(next.Members, current.Members, func(a, b *pb.Member) bool { return proto.Equal(a, b) }) {
		return next
	}

	voters := ListIDs(desired)
	fullMembers := ListFullMembers(current)
	if isStale {
		voters = mergeIDs(voters, fullMembers)
	}
	// A group that grows after a forced recovery does not wait for a silent learner.
	if !isStale && slices.Equal(voters, mergeIDs(voters, fullMembers)) {
		voters = slices.DeleteFunc(voters, func(id uint64) bool {
			return !slices.Contains(fullMembers, id) && slices.Contains(s.SilentIDs, id)
		})
		// As a fourth voter, the demoted member would make every quorum need the other three. It becomes a learner.
		if len(voters) == DemotingVoterCount+1 {
			voters = slices.DeleteFunc(voters, func(id uint64) bool { return id == current.DemotedId })
		}
	}
	isCatchingUp := func(id uint64) bool { return !slices.Contains(fullMembers, id) && !s.isReady(id) }
	areReady := IsMajority(voters, s.isReady) && !slices.ContainsFunc(voters, isCatchingUp)
	if slices.Equal(voters, fullMembers) || !areReady {
		return nil
	}
	members = slices.DeleteFunc(members, func(member *pb.Member) bool {
		return member.ReplicaId == current.DemotedId && !isStale && FindMember(desired, member.ReplicaId) == nil
	})
	return Derive(current, members, Roles{Voters: voters, OutgoingVoters: current.Voters})
}
