package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/election"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/raftadapter"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

// confirmationTimeout is how long a catalog that has supplied the cluster time may take to confirm a member.
const confirmationTimeout = time.Second

// logTransferDelayTicks is how long a disqualified replica leaves an election to the others.
const logTransferDelayTicks = 20

// campaigner runs the decisions of package election.
type campaigner struct {
	*core
	election *election.State
	health   *health
	writer   *logWriter
	clock    groupClock
	peers    *peerSet

	// isConfirmed is set by [Replica.ConfirmMembership].
	isConfirmed bool
	// leaderlessTickCount is the number of ticks since a leader was last known.
	leaderlessTickCount int64
	// abstentionEndTick is when this replica may campaign again after a forced transfer, unless a leader is known sooner.
	abstentionEndTick int64
	// timer starts the campaign that is due at timerDeadline.
	timer         platform.Timer
	timerDeadline time.Duration
}

func (c *campaigner) getTiming() election.Timing {
	return election.Timing{Now: c.now(), SyncLatency: min(c.writer.average, election.MaxSyncLatency)}
}

// updateTimer follows each call that may change the election's deadline.
func (c *campaigner) updateTimer() {
	deadline := c.election.Deadline()
	if deadline == c.timerDeadline {
		return
	}
	if c.timer != nil {
		c.timer.Stop()
	}
	c.timerDeadline = deadline
	if deadline != 0 {
		c.timer = c.schedule(deadline-c.now(), c.campaign)
	}
}

func (c *campaigner) handleRoleChange() {
	if c.raft.LeaderID != 0 {
		c.election.RecordLeader(c.raft.LeaderID)
		c.leaderlessTickCount = 0
		c.abstentionEndTick = 0
	} else {
		isDegradedCandidate := election.IsFarBehind(c.applied.Index, c.raft.CommitIndex) ||
			c.health.getAnnouncedImpairment() != ImpairmentNone
		c.election.RecordNoLeader(c.now(), membership.ListVoters(c.membership), isDegradedCandidate)
	}
	c.updateTimer()
}

func (c *campaigner) handleVote() {
	c.election.RecordVote(c.getTiming())
	c.updateTimer()
}

func (c *campaigner) campaign() {
	c.election.RecordCampaign(c.getTiming())
	c.updateTimer()
	c.commitNewestMembership()
	if c.canCampaign() {
		c.raft.Campaign()
	}
}

// commitNewestMembership tells Raft that a peer has reported a configuration entry as committed.
// Otherwise the only replica with a sufficient log might not know that it is a voter, or might wait
// for the vote of a removed one.
func (c *campaigner) commitNewestMembership() {
	// While a write is pending, Raft's unstable entries may have replaced those of the storage.
	if c.raft.LeaderID != 0 || c.writer.isBusy {
		return
	}
	if id := membership.GetEntryID(c.newestMembership); id.Index > c.raft.CommitIndex && c.storage.contains(id) {
		c.raft.CommitTo(id.Index)
	}
}

func (c *campaigner) canCampaign() bool {
	isEligible := membership.IsVoter(c.membership, c.id) && !c.isRemoved(c.id)
	canLead := !c.shuttingDown && !c.health.isStorageStalled() && !c.clock.awaitsSource() &&
		c.tickCount >= c.abstentionEndTick
	return isEligible && canLead && (!c.isDisqualified || c.needsLogTransfer()) && c.canVoteFor(c.raft.Last)
}

// needsLogTransfer reports whether a voter may be unelectable because it lacks entries that this replica's log can
// supply. A disqualified replica then leads, only to send those.
func (c *campaigner) needsLogTransfer() bool {
	return c.leaderlessTickCount >= logTransferDelayTicks && slices.ContainsFunc(c.peers.all, func(peer *peer) bool {
		log := getReportedLog(peer.lastReply)
		canLead := membership.IsVoter(c.membership, peer.id) && c.peers.isConnected(peer.id) && peer.flags&flagStalled == 0
		return canLead && log.IsBefore(c.raft.Last) && !c.peers.isBeyondLog(peer)
	})
}

func (c *campaigner) canVoteFor(log statemachine.EntryID) bool {
	return c.recovery.CanVoteFor(c.newestMembership, log) && !c.awaitsConfirmation()
}

// awaitsConfirmation reports whether the catalog may yet tell this restarted replica that a voter has been replaced,
// which old copies of disks cannot show. It waits at most confirmationTimeout for the cluster time, and as long again
// for the answer.
func (c *campaigner) awaitsConfirmation() bool {
	clock := c.config.Clock
	isStarting := !clock.IsRoot() && !clock.IsSet() && !c.clock.hasRunFor(confirmationTimeout)
	return c.recovery.IsSuspect() && !c.isConfirmed && (isStarting || clock.HasJoinedCatalogWithin(confirmationTimeout))
}

// admitVoteRequest reports whether Raft may see request, which it then evaluates by its own rule.
func (c *campaigner) admitVoteRequest(candidate *peer, request *raftpb.Message) bool {
	isPreVote := request.GetType() == raftpb.MsgPreVote
	if isPreVote && request.GetTerm() <= c.raft.Term {
		return true // The rejection tells the candidate this replica's term.
	}
	if request.GetFrom() == c.raft.LeaderID && request.GetTerm() > c.raft.Term {
		c.forgetLeader("it has stepped down")
		c.processReady()
	}
	log := statemachine.EntryID{Index: request.GetIndex(), Term: request.GetLogTerm()}
	if !c.canVoteFor(log) {
		return false
	}
	if raftadapter.IsTransferRequest(request) && request.GetTerm() > c.raft.Term {
		c.election.RecordTransfer(c.now())
		c.updateTimer()
	}
	if !isPreVote || c.raft.LeaderID != 0 {
		return true
	}
	// A pre-vote for term t is granted only with t-1 on disk. No candidate can then be more than
	// one term ahead of a majority, which the choice of a start term relies on.
	if request.GetTerm()-1 > c.raft.Term {
		c.raft.AdoptTerm(request.GetTerm() - 1)
	}
	voter := election.Voter{
		Contender: election.Contender{
			ID: c.id, Log: c.raft.Last, AppliedIndex: c.applied.Index, Impairment: uint8(c.health.getAnnouncedImpairment()),
		},
		CanCampaign: c.canCampaign(), IsPreCandidate: c.raft.Role == raft.StatePreCandidate,
	}
	contender := election.Contender{
		ID: candidate.id, Log: log, AppliedIndex: candidate.appliedIndex, Impairment: uint8(candidate.state.impairment),
	}
	verdict := c.election.EvaluatePreVote(c.getTiming(), voter, contender)
	c.updateTimer()
	if verdict == election.IgnoreAndCampaign {
		c.campaign()
	}
	return verdict == election.Admit
}

func (c *campaigner) tickFollower() {
	if c.raft.LeaderID == 0 {
		c.leaderlessTickCount++
	}
}
