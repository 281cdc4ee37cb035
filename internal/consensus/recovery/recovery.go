// Package recovery is the rule that every start is suspect, as a pure state machine.
//
// A disk may have forgotten votes and acknowledgements, so a starting replica replaces them with upper
// bounds from its peers' replies:
//
//   - It joins in a term above every term in which it can have acknowledged an entry, and counts that
//     term as voted in. Earlier votes and acknowledgements are then void.
//   - It votes only for a log at least as new as those that all other voters have reported since the
//     start. Every entry that it can have helped to commit is in one of those.
//   - If both voters beside a demoted member have restarted, it also needs that member's reply, or the catalog's
//     word that neither voter has been replaced.
//   - It does not vote in a configuration with a voter that the catalog has retired, whichever peer the catalog has
//     told. See journal/design/old-copies.md.
//   - If most voters of a storage group have restarted, it needs the catalog's answer, and while that replaces a voter,
//     the reply of its successor. So does one of two voters, if the demoted member or a learner is silent or suspect.
//
// Once it has applied an entry of its start term or later, its own log is such a bound again.
//
// The caller queries its peers with a nonce, passes each reply to [State.RecordReply], starts Raft in
// the term of [State.Join] once [State.CanJoin], asks [State.CanVoteFor] before each vote and campaign,
// and reports applied entries to [State.RecordApplied]. The parameter newest is always the newest
// configuration that it knows to be committed, from its log or from a reply. See journal/design/recovery.md.
package recovery

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Reply is what a peer has said about itself since this replica started.
type Reply struct {
	Term uint64
	Log  statemachine.EntryID
	// IsIncomplete is true if the peer knows that it has lost data, and IsSuspect if it has not recovered.
	IsIncomplete, IsSuspect bool
	// ListedIDs is the peer's [State.GetListedIDs].
	ListedIDs []uint64
	// ConfirmedIndex is the index of the configuration for which [State.IsConfirmed] is true on the peer, or 0.
	ConfirmedIndex uint64
}

// peerReplies is what remains of one peer's replies.
type peerReplies struct {
	latest Reply
	// floor is the reply with the oldest log, preferring complete ones. Any reply is a valid bound,
	// and the oldest excludes the fewest candidates.
	floor Reply
}

// State is one replica's recovery since its start. None of it is stored, except IsIncomplete.
type State struct {
	id           uint64
	isSuspect    bool
	isIncomplete bool
	startTerm    uint64 // 0 until the replica has joined.
	replies      map[uint64]peerReplies
	// lostIDs holds the members whose disks an operator has declared lost.
	lostIDs []uint64
	// confirmedIDs is the last argument of RecordConfirmedIDs.
	confirmedIDs []uint64
	// listedIDs is the last argument of RecordListedIDs.
	listedIDs []uint64
	// waivedID is the argument of WaiveDemotedMember, or 0.
	waivedID uint64
	// requiresCatalog is the last argument of SetRequiresCatalog.
	requiresCatalog bool
	// waivedSuccessorIDs holds the arguments of WaiveSuccessor.
	waivedSuccessorIDs []uint64
}

// New returns the state of the replica id at its start. isIncomplete is true if it knows of a loss of data.
func New(id uint64, isIncomplete bool) *State {
	return &State{id: id, isSuspect: true, isIncomplete: isIncomplete, replies: map[uint64]peerReplies{}}
}

// IsSuspect reports whether the replica has not yet applied an entry of its start term or later.
func (s *State) IsSuspect() bool { return s.isSuspect }

// IsIncomplete reports whether the replica is known to have lost data. The caller stores this with its log.
func (s *State) IsIncomplete() bool { return s.isIncomplete }

// RecordReply records the reply of the peer id to a query of this start.
func (s *State) RecordReply(id uint64, reply Reply) {
	replies, isKnown := s.replies[id]
	isMoreComplete := replies.floor.IsIncomplete && !reply.IsIncomplete
	if !isKnown || isMoreComplete || reply.Log.IsBefore(replies.floor.Log) {
		replies.floor = reply
	}
	replies.latest = reply
	s.replies[id] = replies
}

// RecordConfirmedIDs records the members that, at some time since this start, the catalog had not begun to replace.
func (s *State) RecordConfirmedIDs(ids []uint64) { s.confirmedIDs = ids }

// RecordListedIDs records the replicas, departing ones too, that the catalog has last listed, even before this start.
func (s *State) RecordListedIDs(ids []uint64) { s.listedIDs = ids }

// GetListedIDs returns the last argument of [State.RecordListedIDs].
func (s *State) GetListedIDs() []uint64 { return s.listedIDs }

// ListRetiredVoters returns the voters of newest that the catalog no longer lists, according to this replica or to a
// reply, unless they are declared lost. Such a voter shows that the group has left newest.
func (s *State) ListRetiredVoters(newest *pb.Membership) []uint64 {
	return slices.DeleteFunc(membership.ListVoters(newest), func(id uint64) bool {
		isRetired := showsRetirement(s.listedIDs, newest, id)
		for _, replies := range s.replies {
			isRetired = isRetired || showsRetirement(replies.latest.ListedIDs, newest, id)
		}
		return !isRetired || s.IsLost(id)
	})
}

// ListUnknownSuccessors returns the replicas that newest lacks, from each list that shows a retirement. A force of
// newest must abandon them: the lists outlive it, and would otherwise keep a restarted replica from voting.
func (s *State) ListUnknownSuccessors(newest *pb.Membership) (ids []uint64) {
	lists := [][]uint64{s.listedIDs}
	for _, replies := range s.replies {
		lists = append(lists, replies.latest.ListedIDs)
	}
	memberIDs := membership.ListIDs(newest.Members)
	for _, listedIDs := range lists {
		if slices.ContainsFunc(memberIDs, func(id uint64) bool { return showsRetirement(listedIDs, newest, id) }) {
			ids = append(ids, listedIDs...)
		}
	}
	ids = slices.DeleteFunc(ids, func(id uint64) bool { return slices.Contains(memberIDs, id) })
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// showsRetirement reports whether the catalog's listedIDs omits the voter id of newest, and is not older than newest.
// A list is older if id may have been issued since, if it names a removed or abandoned replica, or if an operator has
// forced newest.
func showsRetirement(listedIDs []uint64, newest *pb.Membership, id uint64) bool {
	hasSuccessor := slices.ContainsFunc(listedIDs, func(listedID uint64) bool { return listedID > id })
	hasLeft := func(listedID uint64) bool {
		return slices.Contains(newest.RemovedIds, listedID) || slices.Contains(newest.AbandonedIds, listedID)
	}
	return hasSuccessor && !slices.Contains(listedIDs, id) && !slices.ContainsFunc(listedIDs, hasLeft) && !newest.Forced
}

// WaiveDemotedMember records an operator's statement that the disk of the demoted member id is gone. Every commit is on
// both voters, so unlike [State.DeclareLost] it changes no other rule, and one voter may still be empty.
func (s *State) WaiveDemotedMember(id uint64) { s.waivedID = id }

// AwaitsDemotedMember reports whether the two voters of newest may both be old copies, of which one has since been
// replaced. That is only one faulty disk among the current members, so the two must not elect a leader by themselves.
func (s *State) AwaitsDemotedMember(newest *pb.Membership) bool {
	voters := membership.ListVoters(newest)
	_, hasAnswered := s.getReplies(newest.DemotedId)
	if newest.DemotedId == 0 || newest.DemotedId == s.waivedID || len(voters) != 2 || hasAnswered {
		return false
	}
	areSuspect := s.isSuspect
	areConfirmed := true
	for _, id := range voters {
		replies, _ := s.getReplies(id)
		areSuspect = areSuspect && replies.latest.IsSuspect
		areConfirmed = areConfirmed && slices.Contains(s.confirmedIDs, id)
	}
	return areSuspect && !areConfirmed
}

// getReplies returns what counts as the replies of the member id. A lost member counts as an empty
// disk that has answered. Its real replies are void, because they may name entries that no survivor has.
func (s *State) getReplies(id uint64) (replies peerReplies, hasAnswered bool) {
	isLost := slices.Contains(s.lostIDs, id)
	if id == s.id || isLost {
		reply := Reply{IsIncomplete: isLost || s.isIncomplete, IsSuspect: true}
		return peerReplies{latest: reply, floor: reply}, true
	}
	replies, hasAnswered = s.replies[id]
	return replies, hasAnswered
}

// getWitnesses returns a configuration whose voters are the members that a suspect must hear from.
func (s *State) getWitnesses(newest *pb.Membership) *pb.Membership {
	if s.listSurvivors(newest) != nil {
		return &pb.Membership{Voters: membership.ListFullMembers(newest)}
	}
	return newest
}

// listWitnesses adds the learners of a forced recovery's sole voter. That voter is no majority of its
// group's disks: its disk may be a copy from before their promotion.
func (s *State) listWitnesses(newest *pb.Membership) []uint64 {
	if newest.Forced {
		return membership.ListIDs(newest.Members)
	}
	return membership.ListVoters(s.getWitnesses(newest))
}

// ListUnanswered returns the members whose reply a suspect still needs before it votes.
func (s *State) ListUnanswered(newest *pb.Membership) []uint64 {
	return slices.DeleteFunc(s.listWitnesses(newest), func(id uint64) bool {
		_, hasAnswered := s.getReplies(id)
		return hasAnswered
	})
}

// ListAhead returns the members whose reply keeps a suspect from voting for log.
func (s *State) ListAhead(newest *pb.Membership, log statemachine.EntryID) []uint64 {
	return slices.DeleteFunc(s.listWitnesses(newest), func(id uint64) bool {
		replies, _ := s.getReplies(id)
		return !log.IsBefore(replies.floor.Log)
	})
}

// CanJoin reports whether the replies include the term of every past majority: because all voters have
// replied, or because those that have not, or are suspect themselves, are no majority.
func (s *State) CanJoin(newest *pb.Membership) bool {
	if newest.Index == 0 || slices.Contains(newest.RemovedIds, s.id) {
		return false
	}
	isUnknown := func(id uint64) bool {
		replies, hasAnswered := s.getReplies(id)
		return !hasAnswered || replies.latest.IsSuspect
	}
	return len(s.ListUnanswered(newest)) == 0 || !membership.IsAnyMajority(s.getWitnesses(newest), isUnknown)
}

// GetHighestTerm returns the highest term that the replies show. The term of newest counts too: two
// empty voters know no other, and must not confirm the leader that preceded it.
func (s *State) GetHighestTerm(newest *pb.Membership) uint64 {
	term := newest.Term
	for _, id := range s.listWitnesses(newest) {
		replies, _ := s.getReplies(id)
		term = max(term, replies.latest.Term)
	}
	return term
}

// Join returns the start term of a replica with storedTerm and log. Counting the last entry's term
// covers a sole voter, and a leader whose peers lost their terms.
func (s *State) Join(newest *pb.Membership, storedTerm uint64, log statemachine.EntryID) uint64 {
	s.startTerm = max(s.GetHighestTerm(newest)+1, log.Term+1, storedTerm)
	return s.startTerm
}

// HasLostQuorum reports whether a quorum could consist of members that have lost their data. Of two
// voters one may have, because every commit needed the other too.
func (s *State) HasLostQuorum(newest *pb.Membership) bool {
	return membership.IsAnyMajority(s.getWitnesses(newest), func(id uint64) bool {
		replies, _ := s.getReplies(id)
		return replies.floor.IsIncomplete
	})
}

// LacksWitness reports whether one replica is all that a forced recovery has left of its group. No
// member can then tell it whether the group has grown since its disk was written.
func LacksWitness(newest *pb.Membership) bool { return newest.Forced && len(newest.Members) == 1 }

// CanVoteFor reports whether the replica may vote for a candidate with log, which may be its own. Raft
// applies its own rule afterwards.
func (s *State) CanVoteFor(newest *pb.Membership, log statemachine.EntryID) bool {
	if !s.isSuspect {
		return true
	}
	if s.HasLostQuorum(newest) || LacksWitness(newest) || s.AwaitsDemotedMember(newest) ||
		len(s.ListRetiredVoters(newest)) > 0 || s.AwaitsCatalog(newest) || len(s.ListAwaitedSuccessors(newest)) > 0 {
		return false
	}
	for _, id := range s.listWitnesses(newest) {
		replies, hasAnswered := s.getReplies(id)
		if !hasAnswered || log.IsBefore(replies.floor.Log) {
			return false
		}
	}
	return true
}

// RecordApplied records that the replica has applied an entry of term, and reports whether that has
// ended its recovery.
func (s *State) RecordApplied(term uint64) (hasRecovered bool) {
	if !s.isSuspect || s.startTerm == 0 || term < s.startTerm {
		return false
	}
	s.isSuspect = false
	s.isIncomplete = false
	return true
}
