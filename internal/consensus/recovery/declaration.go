package recovery

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// DeclareLost records an operator's statement that the disk of the member id is gone. The member may in
// fact still run. The declaration is never stored: after a restart this replica's own disk may be an old
// one, and the lost member may have been rebuilt and hold the only other copy of a write.
func (s *State) DeclareLost(id uint64) {
	if id != s.id && !s.IsLost(id) {
		s.lostIDs = append(s.lostIDs, id)
	}
}

// CanDeclareLost reports whether ids and the members that are already declared lost are a minority of m.
func (s *State) CanDeclareLost(m *pb.Membership, ids []uint64) bool {
	isLost := func(id uint64) bool { return s.IsLost(id) || slices.Contains(ids, id) }
	return !membership.IsMajority(membership.ListFullMembers(m), isLost) && !membership.IsAnyMajority(m, isLost)
}

// IsLost reports whether a declaration names the member id.
func (s *State) IsLost(id uint64) bool { return slices.Contains(s.lostIDs, id) }

// HasDeclaration reports whether a declaration is in effect.
func (s *State) HasDeclaration() bool { return len(s.lostIDs) > 0 }

// GetDeclarationDigest identifies the set of members that are declared lost. It is 0 only if there is none.
func (s *State) GetDeclarationDigest() (digest uint32) {
	for _, id := range slices.Sorted(slices.Values(s.lostIDs)) {
		digest = max(crc32.Update(digest, crc32.IEEETable, binary.LittleEndian.AppendUint64(nil, id)), 1)
	}
	return digest
}

// listSurvivors returns the two other members if m is a group of three that has lost one, or nil.
func (s *State) listSurvivors(m *pb.Membership) []uint64 {
	// The sole voter of a forced recovery has committed entries that no other member has.
	hasSoleVoter := len(m.Voters) == 1 || len(m.OutgoingVoters) == 1
	if !s.HasDeclaration() || hasSoleVoter {
		return nil
	}
	members := membership.ListFullMembers(m)
	memberCount := len(members)
	survivors := slices.DeleteFunc(members, s.IsLost)
	if memberCount != membership.DemotingVoterCount || len(survivors) != memberCount-1 {
		return nil
	}
	return survivors
}

// GetActingMembership returns the configuration that Raft must use while applied is the last one that
// the replica has applied. The two survivors of a declaration act as the voters, also if one of them is
// demoted: they include a member of every quorum of every configuration of the three.
//
// A swap of one of two voters has four members. The surviving outgoing voter then acts for both: it is in every quorum
// of the preceding configuration, and the incoming voters' majority meets every quorum of the next.
func (s *State) GetActingMembership(applied *pb.Membership) *pb.Membership {
	roles := membership.Roles{Voters: s.listSurvivors(applied)}
	if roles.Voters == nil {
		outgoing := slices.DeleteFunc(slices.Clone(applied.OutgoingVoters), s.IsLost)
		if len(applied.OutgoingVoters) != 2 || len(outgoing) != 1 {
			return applied
		}
		roles = membership.Roles{Voters: applied.Voters, OutgoingVoters: outgoing}
	}
	acting := membership.Derive(applied, applied.Members, roles)
	acting.Index = applied.Index
	acting.Term = applied.Term
	return acting
}

// OverridesQuorum reports whether the survivors of a declaration are no quorum of m, so that they could commit only
// under [State.GetActingMembership].
func (s *State) OverridesQuorum(m *pb.Membership) bool {
	return s.HasDeclaration() && !membership.IsQuorum(m, func(id uint64) bool { return !s.IsLost(id) })
}

// RevokeDeclaration ends the declaration of each member that meets condition, and reports whether there was one. An
// incomplete replica that has joined keeps it until it has recovered: its start term may ignore that member's term.
func (s *State) RevokeDeclaration(condition func(id uint64) bool) bool {
	if s.isIncomplete && s.startTerm != 0 {
		return false
	}
	lostCount := len(s.lostIDs)
	s.lostIDs = slices.DeleteFunc(s.lostIDs, condition)
	return len(s.lostIDs) < lostCount
}

// EndDeclaration ends the declaration if the group no longer needs it, and reports whether it did. The
// caller must have applied an entry of its leader's term, and every configuration in its log.
func (s *State) EndDeclaration(applied *pb.Membership) bool {
	isSurvivor := func(id uint64) bool { return !s.IsLost(id) }
	if !s.HasDeclaration() || s.isSuspect || membership.IsJoint(applied) || !membership.IsQuorum(applied, isSurvivor) {
		return false
	}
	s.lostIDs = nil
	return true
}
