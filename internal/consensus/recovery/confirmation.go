package recovery

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// This file holds the rule for a storage group in which most members are suspect. Their disks cannot show that the
// group has left their configuration, or that a forced recovery has dropped it. See journal/design/old-copies.md.

// SetRequiresCatalog sets whether [State.AwaitsCatalog] and [State.ListAwaitedSuccessors] apply. Initially they do not.
func (s *State) SetRequiresCatalog(requiresCatalog bool) { s.requiresCatalog = requiresCatalog }

// RequiresCatalog returns the last argument of [State.SetRequiresCatalog].
func (s *State) RequiresCatalog() bool { return s.requiresCatalog }

// WaiveSuccessor records an operator's statement that the disk of id, of [State.ListAwaitedSuccessors], is gone.
func (s *State) WaiveSuccessor(id uint64) { s.waivedSuccessorIDs = append(s.waivedSuccessorIDs, id) }

// mayBeObsolete reports whether enough members of newest to have left it may have forgotten that, if those whose latest
// reply meets isExempt have not. That is a majority of the voters, or one of two and the demoted member or a learner,
// who can replace the other after a declaration.
func (s *State) mayBeObsolete(newest *pb.Membership, isExempt func(Reply) bool) bool {
	if !s.requiresCatalog || !s.isSuspect {
		return false
	}
	mayHaveForgotten := func(id uint64) bool {
		replies, _ := s.getReplies(id)
		return replies.latest.IsSuspect && !isExempt(replies.latest)
	}
	if membership.IsAnyMajority(newest, mayHaveForgotten) {
		return true
	}
	voterIDs := membership.ListVoters(newest)
	if len(voterIDs) != 2 || !slices.Contains(voterIDs, s.id) {
		return false
	}
	isUnreliable := func(id uint64) bool {
		_, hasAnswered := s.getReplies(id)
		return !hasAnswered || mayHaveForgotten(id)
	}
	// The other voter may have acknowledged a learner's promotion, without learning that it is committed.
	isUnreliableLearner := func(member *pb.Member) bool { return member.Learner && isUnreliable(member.ReplicaId) }
	return newest.DemotedId != 0 && isUnreliable(newest.DemotedId) ||
		slices.ContainsFunc(newest.Members, isUnreliableLearner)
}

// IsConfirmed reports whether the catalog has answered since this start, and so has each successor of a voter of
// newest. The answer may still show a retired voter.
func (s *State) IsConfirmed(newest *pb.Membership) bool {
	return len(s.confirmedIDs) > 0 && len(s.listSilentSuccessors(newest)) == 0
}

// AwaitsCatalog reports whether this replica may vote only after [State.RecordConfirmedIDs]. Other voters can supply
// the confirmation if every majority has one of them, because a majority has taken part in any change of newest.
func (s *State) AwaitsCatalog(newest *pb.Membership) bool {
	isConfirmed := func(reply Reply) bool { return reply.ConfirmedIndex == newest.Index }
	return len(s.confirmedIDs) == 0 && s.mayBeObsolete(newest, isConfirmed)
}

// ListAwaitedSuccessors returns the replicas whose reply this one needs because the catalog is replacing a voter of
// newest. The group may have finished that replacement, and their replies would then have a later configuration.
func (s *State) ListAwaitedSuccessors(newest *pb.Membership) []uint64 {
	if !s.mayBeObsolete(newest, func(Reply) bool { return false }) {
		return nil
	}
	return s.listSilentSuccessors(newest)
}

func (s *State) listSilentSuccessors(newest *pb.Membership) []uint64 {
	voterIDs := membership.ListVoters(newest)
	isDeparting := func(id uint64) bool { return slices.Contains(s.listedIDs, id) && !slices.Contains(s.confirmedIDs, id) }
	if len(s.confirmedIDs) == 0 || newest.Forced || !slices.ContainsFunc(voterIDs, isDeparting) {
		return nil
	}
	excludedIDs := slices.Concat(voterIDs, newest.RemovedIds, newest.AbandonedIds, s.waivedSuccessorIDs)
	return slices.DeleteFunc(slices.Clone(s.listedIDs), func(id uint64) bool {
		_, hasAnswered := s.getReplies(id)
		return hasAnswered || id == newest.DemotedId || slices.Contains(excludedIDs, id)
	})
}
