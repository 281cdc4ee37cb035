package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const (
	// contactTimeoutTicks is when a follower times out on its leader: after 500 to 600 ms. A leader
	// times out on its quorum one tick later.
	contactTimeoutTicks = timing.LeaderContactTicks
	// rankDelay separates the first campaigns of the voters.
	rankDelay = 15 * time.Millisecond
	// A replica with more unapplied entries would replay before it serves as leader. It campaigns last,
	// and hands over if it wins nevertheless.
	maxCandidateApplyLag = 32
	// contestedPreVoteCount is the number of rounds in which a voter refuses pre-votes to the candidates
	// that it outranks. It grants them afterwards, because it may be unable to reach a quorum itself.
	contestedPreVoteCount = 3
	// Pre-vote rounds change nothing, so they are repeated quickly at first.
	minPreVoteInterval, maxPreVoteInterval = 20 * time.Millisecond, 300 * time.Millisecond
	// A vote waits twice as long for its result each time that it has had none.
	minVoteTimeout, maxVoteTimeout = 60 * time.Millisecond, 2 * time.Second
)

type election struct {
	lastLeaderID    uint64
	lastContactTick int64 // Of the last message from the leader, or the start of this leadership.
	// leaderChangeTick is when the current leader became known.
	leaderChangeTick int64
	// timer is the next campaign. It runs whenever no leader is known.
	timer    platform.Timer
	deadline time.Duration
	// The rounds since a leader was last known.
	preVoteCount, voteCount int
	// slowDiskTickCount rises to slowDiskTicks while this leader's disk is slower than a follower's.
	slowDiskTickCount int

	// isRenewing is true while a leader moves to a new term. Requests wait meanwhile.
	isRenewing                       bool
	renewalDeadline, nextRenewalTime time.Duration
}

func (r *Replica) isLeader() bool { return r.role == raft.StateLeader }

// isEstablishedLeader reports whether the leader has applied an entry of its term.
func (r *Replica) isEstablishedLeader() bool { return r.isLeader() && r.applied.Term == r.term }

func isFarBehind(index, otherIndex uint64) bool { return otherIndex > index+maxCandidateApplyLag }

// handleRoleChange follows each change of term, role or leader.
func (r *Replica) handleRoleChange() {
	e := &r.election
	r.restartReadRound()
	if r.leaderID == 0 {
		if e.timer == nil {
			others := slices.DeleteFunc(listVoters(r.membership), func(id uint64) bool { return id == e.lastLeaderID })
			rank := slices.Index(others, r.id)
			if rank < 0 || isFarBehind(r.applied.Index, r.commitIndex) || r.impairment != ImpairmentNone {
				rank = len(others)
			}
			r.postponeCampaign(time.Duration(rank)*rankDelay + r.addJitter(2*time.Millisecond))
		}
		return
	}
	if e.timer != nil {
		e.timer.Stop()
	}
	e.timer, e.preVoteCount, e.voteCount, e.isRenewing = nil, 0, 0, e.isRenewing && r.isLeader()
	e.lastLeaderID, e.lastContactTick, e.leaderChangeTick, e.slowDiskTickCount = r.leaderID, r.tickCount, r.tickCount, 0
	r.transfer, r.reconfiguration.proposedIndex, r.proposals.lastLeaderTick = transfer{}, 0, r.tickCount
	if r.isLeader() {
		r.counters.ElectionCount++
		r.startClock()
		for _, peer := range r.peers {
			// These were measured in an earlier term.
			peer.isLagging = false
			peer.isRedundant = false
		}
		return
	}
	r.reconfiguration.desired = nil
	for _, peer := range r.peers {
		r.closeOutgoingSnapshot(peer)
	}
}

// addJitter returns between 1 and 1.5 times delay.
func (r *Replica) addJitter(delay time.Duration) time.Duration {
	return delay + time.Duration(r.config.Platform.Random()%uint64(delay/2+1))
}

// postponeCampaign makes the next campaign start no earlier than after delay.
func (r *Replica) postponeCampaign(delay time.Duration) {
	e, deadline := &r.election, r.now()+delay
	if e.timer != nil {
		if deadline <= e.deadline {
			return
		}
		e.timer.Stop()
	}
	e.timer, e.deadline = r.schedule(delay, r.campaign), deadline
}

func (r *Replica) campaign() {
	e := &r.election
	if e.timer != nil {
		e.timer.Stop()
	}
	e.timer = nil
	interval := min(minPreVoteInterval*time.Duration(2+e.preVoteCount)/2, maxPreVoteInterval)
	e.preVoteCount = min(e.preVoteCount+1, 100)
	r.postponeCampaign(r.addJitter(interval + 2*r.getSyncLatency()))
	r.commitNewestMembership()
	if r.canCampaign() {
		r.storage.runCampaignStep(r.node.Campaign)
	}
}

// getSyncLatency returns the expected time of a log write, for election timeouts.
func (r *Replica) getSyncLatency() time.Duration { return min(r.writer.average, maxVoteTimeout/2) }

// awaitElectionResult follows a vote for this replica or another.
func (r *Replica) awaitElectionResult() {
	e := &r.election
	r.postponeCampaign(r.addJitter(min(minVoteTimeout<<e.voteCount, maxVoteTimeout) + 4*r.getSyncLatency()))
	e.voteCount = min(e.voteCount+1, 10)
}

func (r *Replica) canCampaign() bool {
	return isVoter(r.membership, r.id) && !r.isRemoved(r.id) && !r.shuttingDown && !r.isStalled() &&
		!r.awaitsClock() && r.canVoteFor(entryID{r.lastIndex, r.lastTerm})
}

func (r *Replica) admitVoteRequest(candidate *peer, request *raftpb.Message) bool {
	isPreVote, candidateLog := request.GetType() == raftpb.MsgPreVote, entryID{request.GetIndex(), request.GetLogTerm()}
	if isPreVote && request.GetTerm() <= r.term {
		return true // The rejection tells the candidate this replica's term.
	}
	if request.GetFrom() == r.leaderID && request.GetTerm() > r.term {
		r.forgetLeader("it has stepped down")
		r.processReady()
	}
	if !r.canVoteFor(candidateLog) {
		return false
	}
	if isPreVote && r.leaderID == 0 {
		// A pre-vote for term t is granted only with t-1 on disk. No candidate can then be more than
		// one term ahead of a majority, which the choice of a start term relies on.
		if request.GetTerm()-1 > r.term {
			r.adoptTerm(request.GetTerm() - 1)
		}
		if e := &r.election; e.voteCount == 0 && e.preVoteCount <= contestedPreVoteCount && r.outranks(candidate, candidateLog) {
			if e.preVoteCount == 0 {
				r.campaign()
			}
			return false
		}
		if !candidateLog.isBefore(entryID{r.lastIndex, r.lastTerm}) {
			r.postponeCampaign(r.addJitter(minPreVoteInterval + 2*r.getSyncLatency()))
		}
	}
	return true
}

// outranks reports whether this replica should lead instead of candidate. Two pre-candidates that
// granted each other's requests would split the vote, so the lower ID breaks a tie.
func (r *Replica) outranks(candidate *peer, candidateLog entryID) bool {
	switch ownLog := (entryID{r.lastIndex, r.lastTerm}); {
	case !r.canCampaign():
		return false
	case candidateLog != ownLog:
		return candidateLog.isBefore(ownLog)
	case isFarBehind(candidate.appliedIndex, r.applied.Index):
		return true
	default:
		return r.role == raft.StatePreCandidate && r.id < candidate.id && !isFarBehind(r.applied.Index, candidate.appliedIndex)
	}
}

// forgetLeader lets this replica grant votes and campaign. A false alarm does no harm: the other
// voters ignore its pre-vote, and the leader's next message ends the campaign.
func (r *Replica) forgetLeader(reason string) {
	r.logger.Info("lost the leader", "leader", r.leaderID, "term", r.term, "reason", reason)
	_ = r.node.ForgetLeader() // Only proposals fail.
}

func (r *Replica) tickFollower() {
	if r.leaderID != 0 && r.tickCount-r.election.lastContactTick >= contactTimeoutTicks {
		r.forgetLeader("it is unresponsive")
	}
	r.expireHandover()
}
