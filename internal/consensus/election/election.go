// Package election decides when a replica campaigns and which pre-votes it grants, as a pure state
// machine. It affects only how soon a group has a leader, and which: Raft keeps each election safe.
//
// The caller reports each change of leader, each campaign and each vote, asks [State.EvaluatePreVote] before
// it passes on a pre-vote request, and campaigns at [State.Deadline]. See journal/design/failover.md.
package election

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

const (
	// RankDelay separates the first campaigns of the voters.
	RankDelay = 15 * time.Millisecond
	// MaxApplyLag is the number of unapplied entries above which a replica would replay before it
	// serves as leader. It campaigns last, and hands over if it wins nevertheless.
	MaxApplyLag = 32

	firstCampaignDelay = 2 * time.Millisecond
	// contestedPreVoteCount is the number of rounds in which a voter refuses pre-votes to the candidates
	// that it outranks. It grants them afterwards, because it may be unable to reach a quorum itself.
	contestedPreVoteCount = 3
	// Pre-vote rounds change nothing, so they are repeated quickly at first.
	minPreVoteInterval = 20 * time.Millisecond
	maxPreVoteInterval = 300 * time.Millisecond
	maxPreVoteCount    = 100
	// A vote waits twice as long for its result each time that it has had none.
	minVoteTimeout  = 60 * time.Millisecond
	maxVoteTimeout  = 2 * time.Second
	maxVoteCount    = 10
	transferTimeout = 4 * minVoteTimeout
)

// MaxSyncLatency bounds the time of a log write that timeouts allow for.
const MaxSyncLatency = maxVoteTimeout / 2

// IsFarBehind reports whether a replica at index would replay noticeably longer than one at otherIndex.
func IsFarBehind(index, otherIndex uint64) bool { return otherIndex > index+MaxApplyLag }

// Timing is the time of an event, and the expected duration of a log write then.
type Timing struct{ Now, SyncLatency time.Duration }

// Contender describes a replica that may lead.
type Contender struct {
	ID           uint64
	Log          statemachine.EntryID
	AppliedIndex uint64
	// Impairment is 0, or ranks why the replica would hand over at once. A higher value is worse.
	Impairment uint8
}

// Voter describes the replica that evaluates a pre-vote.
type Voter struct {
	Contender
	CanCampaign, IsPreCandidate bool
}

// Verdict is the answer to a pre-vote request.
type Verdict int

const (
	// Admit passes the request to Raft.
	Admit Verdict = iota
	// Ignore drops it, because this replica is the better candidate and has campaigned already.
	Ignore
	// IgnoreAndCampaign drops it, and the caller campaigns at once.
	IgnoreAndCampaign
)

// State is one replica's part in the elections of its group.
type State struct {
	id           uint64
	drawRandom   func() uint64
	lastLeaderID uint64
	// deadline is the time of the next campaign. It is 0 exactly while a leader is known.
	deadline time.Duration
	// The rounds since a leader was last known.
	preVoteCount, voteCount int
}

// New returns the state of the replica id. drawRandom returns uniformly distributed values.
func New(id uint64, drawRandom func() uint64) *State { return &State{id: id, drawRandom: drawRandom} }

// Deadline returns the time of the next campaign, or 0 if none is due.
func (s *State) Deadline() time.Duration { return s.deadline }

// LastLeaderID returns the last leader that the replica has known, or 0.
func (s *State) LastLeaderID() uint64 { return s.lastLeaderID }

// RoundCount returns the number of campaigns since a leader was last known.
func (s *State) RoundCount() int { return s.preVoteCount }

// RecordLeader ends the election. A replica that has won keeps its vote timeout until [State.RecordCommit].
// Otherwise voters that each time out before a winner's first message would depose each other forever.
func (s *State) RecordLeader(leaderID uint64) {
	s.lastLeaderID = leaderID
	s.deadline = 0
	s.preVoteCount = 0
	if leaderID != s.id {
		s.voteCount = 0
	}
}

// RecordCommit records that this replica leads, and has committed an entry of its term.
func (s *State) RecordCommit() { s.voteCount = 0 }

// RecordNoLeader begins an election, unless one is in progress. The voters campaign in the order of
// their IDs. The last leader follows them, and so does this replica if isDegradedCandidate.
func (s *State) RecordNoLeader(now time.Duration, voters []uint64, isDegradedCandidate bool) {
	if s.deadline != 0 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == s.lastLeaderID })
	rank := slices.Index(others, s.id)
	if rank < 0 || isDegradedCandidate {
		rank = len(others)
	}
	delay := firstCampaignDelay
	if s.voteCount > 0 { // Another replica has probably won, and its first message is on the way.
		delay = s.getVoteTimeout()
	}
	s.postponeCampaign(now+time.Duration(rank)*RankDelay, delay)
}

// RecordCampaign schedules the round after the one that starts now.
func (s *State) RecordCampaign(timing Timing) {
	interval := min(minPreVoteInterval*time.Duration(2+s.preVoteCount)/2, maxPreVoteInterval)
	s.preVoteCount = min(s.preVoteCount+1, maxPreVoteCount)
	s.deadline = 0
	s.postponeCampaign(timing.Now, interval+2*timing.SyncLatency)
}

// ResetBackoff makes the next rounds follow each other quickly again, because they can now succeed.
func (s *State) ResetBackoff() { s.preVoteCount = 0 }

// RecordVote waits for the result of a vote for this replica or another.
func (s *State) RecordVote(timing Timing) {
	s.postponeCampaign(timing.Now, s.getVoteTimeout()+4*timing.SyncLatency)
	s.voteCount = min(s.voteCount+1, maxVoteCount)
}

// RecordTransfer waits for the successor that a leader has chosen, and that now requests this replica's vote.
// No other candidate splits that vote, so an early campaign could only depose the successor.
func (s *State) RecordTransfer(now time.Duration) { s.postponeCampaign(now, transferTimeout) }

func (s *State) getVoteTimeout() time.Duration {
	return min(minVoteTimeout<<s.voteCount, maxVoteTimeout)
}

// EvaluatePreVote answers a request that arrives while no leader is known.
func (s *State) EvaluatePreVote(timing Timing, voter Voter, candidate Contender) Verdict {
	isContested := s.voteCount == 0 && s.preVoteCount <= contestedPreVoteCount
	if isContested && voter.outranks(candidate) {
		if s.preVoteCount == 0 {
			return IgnoreAndCampaign
		}
		return Ignore
	}
	if !candidate.Log.IsBefore(voter.Log) {
		s.postponeCampaign(timing.Now, minPreVoteInterval+2*timing.SyncLatency)
	}
	return Admit
}

// outranks reports whether v should lead instead of candidate. Two pre-candidates that granted each
// other's requests would split the vote, so the lower ID breaks a tie.
func (v Voter) outranks(candidate Contender) bool {
	switch {
	case !v.CanCampaign:
		return false
	case candidate.Log != v.Log:
		return candidate.Log.IsBefore(v.Log)
	case IsFarBehind(candidate.AppliedIndex, v.AppliedIndex):
		return true
	case IsFarBehind(v.AppliedIndex, candidate.AppliedIndex):
		return false
	case candidate.Impairment != v.Impairment:
		return v.Impairment < candidate.Impairment
	default:
		return v.IsPreCandidate && v.ID < candidate.ID
	}
}

// postponeCampaign makes the next campaign start no earlier than 1 to 1.5 times delay after start.
func (s *State) postponeCampaign(start, delay time.Duration) {
	jitter := time.Duration(s.drawRandom() % uint64(delay/2+1))
	s.deadline = max(s.deadline, start+delay+jitter)
}
