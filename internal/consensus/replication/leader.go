package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/election"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/raftadapter"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const (
	// A leader hands over once its syncs have taken slowSyncLatency, and a follower's log has been
	// ahead of its own, in slowDiskTicks more ticks than not.
	slowSyncLatency = 40 * time.Millisecond
	slowDiskTicks   = 10
	// Syncs of moderateSyncLatency suffice once a follower has been ahead at moderateDiskTicks consecutive
	// ticks, which jitter between equal disks does not give.
	moderateSyncLatency = 10 * time.Millisecond
	moderateDiskTicks   = 30
	// firstCommitTicks is how long a new leader tries to commit in its term before it renews the term.
	firstCommitTicks = 3
	// maxUnansweredHeartbeats is the number of heartbeats that a leader sends on a fast network without hearing a quorum.
	maxUnansweredHeartbeats = 1
	// logTransferTicks bounds the term of a replica that is elected although it is disqualified.
	logTransferTicks = 100
	// abstentionTicks bounds the time after a forced transfer in which this replica does not campaign.
	abstentionTicks = 30
	// minRenewalInterval keeps a crash-looping replica from starving its group.
	minRenewalInterval = 200 * time.Millisecond
)

// transfer is a handover of leadership. It ends when any leader is known in a later term.
type transfer struct {
	target   uint64
	deadline time.Duration
	// retryTime is the earliest next transfer after one that timed out.
	retryTime time.Duration
	// isForced is true once the target has been told to campaign without the leader's last entries.
	isForced bool
}

// leader keeps a leadership, renews its term and hands it over.
type leader struct {
	*core
	peers        *peerSet
	health       *health
	writer       *logWriter
	clock        groupClock
	campaigner   *campaigner
	reconfigurer *reconfigurer
	sendMessage  func(*raftpb.Message)

	transfer transfer
	// isRenewing is true while a leader moves to a new term. Requests wait meanwhile.
	isRenewing                       bool
	renewalDeadline, nextRenewalTime time.Duration
	// slowDiskTickCount rises to slowDiskTicks while this leader's disk is slower than a follower's.
	slowDiskTickCount int
	// moderateDiskTickCount is the number of consecutive ticks for moderateDiskTicks.
	moderateDiskTickCount int
	// logTransferEndTick is 0 unless this replica has been elected while it was disqualified.
	logTransferEndTick int64
	// starvationHoldEndTick ends the time after a starved leader in which this one does not hand over for starvation.
	// The cause may follow the leadership, as a CPU quota does.
	starvationHoldEndTick int64
	// queriedStarvedTime is the last starvationMeter.starvedTime after which heartbeats were sent.
	queriedStarvedTime time.Duration
	// previousLeaderID is the last replica that has led, or 0.
	previousLeaderID uint64
}

func (l *leader) isTransferring() bool { return l.transfer.target != 0 }

// holdsRequests reports whether this replica leads, or will soon know who does. Otherwise requests fail.
func (l *leader) holdsRequests() bool {
	return !l.isDisqualified && (l.isLeader() || l.isRenewing || l.isTransferring())
}

// canPropose reports whether proposals may enter the log. A leader that renews its term has proposed
// every earlier entry itself, so it need not wait for an entry of the new term.
func (l *leader) canPropose() bool {
	knowsEarlierEntries := l.isEstablishedLeader() || (l.isLeader() && l.isRenewing)
	return knowsEarlierEntries && !l.isTransferring()
}

// handleNewLeader follows the election of any replica.
func (l *leader) handleNewLeader() {
	l.isRenewing = l.isRenewing && l.isLeader()
	l.transfer = transfer{}
	l.slowDiskTickCount = 0
	l.moderateDiskTickCount = 0
	l.recordPredecessor()
	if !l.isLeader() {
		return
	}
	l.counters.ElectionCount++
	if l.isDisqualified {
		l.logTransferEndTick = l.tickCount + logTransferTicks
	}
	l.clock.startLeading()
	for _, peer := range l.peers.all {
		// These were measured in an earlier term.
		peer.isLagging = false
		peer.lag = lagMeter{}
		peer.isRedundant = false
	}
}

func (l *leader) recordPredecessor() {
	wasStarved := l.previousLeaderID == l.id && l.tickCount < l.health.starvation.memoryEndTick
	if previous := l.peers.find(l.previousLeaderID); previous != nil {
		wasStarved = l.tickCount < previous.starvationMemoryEndTick
	}
	if wasStarved && l.previousLeaderID != l.raft.LeaderID {
		l.starvationHoldEndTick = l.tickCount + minAvoidanceTicks
	}
	l.previousLeaderID = l.raft.LeaderID
}

// tick runs only on a leader.
func (l *leader) tick() {
	if !membership.IsQuorum(l.membership, l.isResponsive) {
		l.logger.Warn("stepping down: no quorum responds", "term", l.raft.Term)
		l.stepDown()
		return
	}
	if l.isDisqualified && !l.isTransferring() && l.tickCount >= l.logTransferEndTick {
		l.stepDown()
		return
	}
	l.clock.tickLeader()
	if membership.IsQuorum(l.membership, l.isHeardRecently) {
		l.raft.SendHeartbeats()
	}
	l.measureFollowers()
	isSlow := l.hasApplyBacklog() || l.slowDiskTickCount == slowDiskTicks || l.moderateDiskTickCount >= moderateDiskTicks
	switch {
	case l.health.isStalled() || l.health.commits.delay.isBlocked || isSlow || l.blocksDeletes():
		l.startTransfer(0)
	case l.health.isImpaired():
		l.transferToLessImpaired(l.health.impairment)
	}
	if l.isEstablishedLeader() && !l.isTransferring() && !l.isDisqualified {
		if l.isOutgoingVoter() {
			l.startTransfer(0) // The next leader leaves the joint configuration.
		} else {
			l.reconfigurer.proposeNext()
		}
	}
	l.reconfigurer.caughtUpIndex = l.raft.CommitIndex
}

func (l *leader) transferToLessImpaired(impairment Impairment) {
	if successor := l.selectSuccessor(0); successor != nil && successor.state.impairment < impairment {
		l.startTransfer(0)
	}
}

// handleStarvation does not wait for a tick, which a starved process runs late. An older state of the successor would
// not show that their common host has stalled, so it asks for a new one first.
func (l *leader) handleStarvation() {
	meter := l.health.starvation
	if !l.isEstablishedLeader() || l.tickCount < l.starvationHoldEndTick || meter.starvedTime == 0 {
		return
	}
	if l.queriedStarvedTime != meter.starvedTime {
		l.queriedStarvedTime = meter.starvedTime
		l.raft.SendHeartbeats()
	}
	// Two meters on one host differ by what their samples miss, so the successor's deficit may have ended just before.
	successor := l.selectSuccessor(0)
	if successor != nil && successor.state.echoTime >= meter.starvedTime &&
		l.tickCount >= successor.starvationMemoryEndTick {
		l.transferToLessImpaired(l.health.getAnnouncedImpairment())
	}
}

// blocksDeletes reports whether this leader has no space to reclaim its deletes, while a quorum of others accepts more.
func (l *leader) blocksDeletes() bool {
	acceptsDeletes := func(id uint64) bool {
		return id != l.id && l.peers.isHealthy(id) && l.peers.find(id).flags&(flagDelaysDeletes|flagExhaustedDisk) == 0
	}
	return l.config.isDiskExhausted() && l.config.delaysDeletes() && membership.IsQuorum(l.membership, acceptsDeletes)
}

// advancePromotion takes the next step of a promotion without waiting for a tick. Until its end the group cannot
// do without either other voter.
func (l *leader) advancePromotion() {
	logged := l.reconfigurer.logged
	isPromoting := len(logged.OutgoingVoters) == membership.DemotingVoterCount-1 ||
		!membership.IsJoint(logged) && logged.DemotedId != 0 && l.reconfigurer.isHeard(logged.DemotedId)
	if isPromoting && l.isEstablishedLeader() && !l.isTransferring() && !l.isOutgoingVoter() {
		l.reconfigurer.proposeNext()
	}
}

func (l *leader) isOutgoingVoter() bool { return !slices.Contains(l.membership.Voters, l.id) }

func (l *leader) isResponsive(id uint64) bool {
	if peer := l.peers.find(id); peer != nil {
		return l.tickCount-max(peer.lastResponseTick, l.leaderChangeTick) <= timing.QuorumTimeoutTicks
	}
	return id == l.id
}

// isHeardRecently decides on heartbeats. Those of a leader that receives nothing would keep its followers from
// replacing it. Without them they probe it. A leader that does receive then answers, and resumes its heartbeats.
func (l *leader) isHeardRecently(id uint64) bool {
	if peer := l.peers.find(id); peer != nil {
		maxTickCount := maxUnansweredHeartbeats + int64(peer.roundTrip.average/(timing.RaftTick/2))
		return l.tickCount-max(peer.lastHeardTick, l.leaderChangeTick) <= maxTickCount
	}
	return id == l.id
}

// measureFollowers measures lag in time, which shows a slow disk at any write rate.
func (l *leader) measureFollowers() {
	progress := l.raft.CollectProgress()
	hasFasterFollower := false
	for _, peer := range l.peers.all {
		matchIndex := progress[peer.id].Match
		peer.isLagging = matchIndex < peer.tickCommitIndex || election.IsFarBehind(peer.appliedIndex, peer.tickAppliedIndex)
		peer.tickCommitIndex = l.raft.CommitIndex
		peer.tickAppliedIndex = l.applied.Index
		missingBytes := l.storage.EndBytes(l.raft.CommitIndex) - l.storage.EndBytes(matchIndex)
		peer.lag.recordTick(l.tickCount, matchIndex, l.raft.CommitIndex, missingBytes)
		hasFasterFollower = hasFasterFollower || matchIndex > l.storage.LastIndex()
	}
	for _, peer := range l.peers.all {
		peer.isRedundant = l.isRedundant(peer.id)
	}
	isSlow := hasFasterFollower && l.writer.average >= slowSyncLatency
	l.slowDiskTickCount = stepCounter(l.slowDiskTickCount, isSlow, slowDiskTicks)
	l.moderateDiskTickCount++
	if !hasFasterFollower || l.writer.average < moderateSyncLatency {
		l.moderateDiskTickCount = 0
	}
}

// isRedundant reports whether the healthy voters other than id are a quorum. If the disk of id is low, theirs must
// not be: the group then refuses writes, and each replica needs its deletes.
func (l *leader) isRedundant(id uint64) bool {
	hasLowDisk := func(member uint64) bool {
		if member == l.id {
			return l.config.isDiskImpaired()
		}
		peer := l.peers.find(member)
		return peer != nil && peer.flags&flagLowDisk != 0
	}
	return l.isEstablishedLeader() && membership.IsQuorum(l.membership, func(voter uint64) bool {
		if hasLowDisk(id) && hasLowDisk(voter) {
			return false
		}
		if voter == l.id {
			return !l.health.isStalled()
		}
		return voter != id && l.peers.isHealthy(voter) && !l.peers.find(voter).lag.isBehind
	})
}

func (l *leader) stepDown() {
	l.raft.StepDown()
	l.processReady()
}

// startTransfer hands over to the voter requestedID, or to the best one if that is 0.
func (l *leader) startTransfer(requestedID uint64) {
	if !l.isLeader() || l.isTransferring() || l.now() < l.transfer.retryTime {
		return
	}
	target := l.selectSuccessor(requestedID)
	if target == nil {
		return
	}
	l.logger.Info("transferring leadership", "target", target.id, "term", l.raft.Term,
		"stalled", l.health.isStalled(), "starved", l.health.starvation.isStarved,
		"impairment", l.health.impairment.String())
	l.transfer = transfer{target: target.id, deadline: l.now() + timing.HandoverTimeout}
	l.raft.TransferLeadership(target.id)
}

// selectSuccessor returns the voter that could serve soonest, or nil if none should lead.
func (l *leader) selectSuccessor(requestedID uint64) (best *peer) {
	progress := l.raft.CollectProgress()
	var candidates []*peer
	for _, id := range l.membership.Voters {
		peer := l.peers.find(id)
		isPermitted := requestedID == 0 || (id == requestedID && peer != nil && !peer.isLagging)
		if isPermitted && l.peers.isHealthy(id) && l.canTakeOver(progress[id].Match) {
			candidates = append(candidates, peer)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	leastImpairment := ImpairmentDisk
	for _, peer := range candidates {
		leastImpairment = min(leastImpairment, peer.state.impairment)
	}
	canServe := l.isEstablishedLeader() && !l.health.isStalled() && !l.hasApplyBacklog() &&
		!l.health.commits.delay.isBlocked
	mayStay := canServe && !l.shuttingDown && !l.isOutgoingVoter()
	if mayStay && leastImpairment > l.health.getAnnouncedImpairment() {
		return nil
	}
	candidates = slices.DeleteFunc(candidates, func(p *peer) bool { return p.state.impairment > leastImpairment })
	highestAppliedIndex := uint64(0)
	for _, peer := range candidates {
		highestAppliedIndex = max(highestAppliedIndex, peer.appliedIndex)
	}
	for _, peer := range candidates {
		hasLongerLog := best == nil || progress[peer.id].Match > progress[best.id].Match
		if hasLongerLog && !election.IsFarBehind(peer.appliedIndex, highestAppliedIndex) {
			best = peer
		}
	}
	return best
}

// canTakeOver reports whether a follower that has acknowledged matchIndex can complete its log in time.
func (l *leader) canTakeOver(matchIndex uint64) bool {
	durableIndex := l.storage.LastIndex()
	isWaitingForDisk := l.writer.err == nil && l.health.isLogStalled() && l.raft.Last.Index > durableIndex
	// When all disks are slow alike, a transfer would gain nothing.
	isAsSlow := isWaitingForDisk && matchIndex <= durableIndex
	canBeForced := l.health.commits.delay.isLate && matchIndex >= l.raft.CommitIndex
	return canBeForced || !isAsSlow && l.storage.getBytesAfter(matchIndex) <= raftadapter.MaxInflightBytes
}

// handOverReplay starts a transfer if this replica was elected while it replays its log, and peer can
// serve sooner. Raft elects it whenever its log is one entry longer.
func (l *leader) handOverReplay(peer *peer) {
	if l.isLeader() && !l.isEstablishedLeader() && election.IsFarBehind(l.applied.Index, peer.appliedIndex) {
		l.processReady() // The peer's message may have ended this leadership.
		l.startTransfer(peer.id)
	}
}

func (l *leader) expireHandover() {
	now := l.now()
	if l.isRenewing && now >= l.renewalDeadline {
		l.isRenewing = false
	}
	if l.isTransferring() && now >= l.transfer.deadline && !l.tryForceTransfer() {
		l.logger.Warn("leadership transfer timed out", "target", l.transfer.target)
		l.transfer = transfer{retryTime: now + 2*timing.HandoverTimeout}
		if l.isLeader() {
			l.raft.AbortTransfer()
		}
	}
}

// tryForceTransfer lets a successor campaign without the entries that this leader's links do not deliver. That is an
// ordinary election, so it loses none that is committed. This replica has the longest log, and would win the next
// round if the successor lost this one, so it abstains.
func (l *leader) tryForceTransfer() bool {
	if !l.isLeader() || l.transfer.isForced || !l.health.commits.delay.isLate {
		return false
	}
	target := l.selectSuccessor(0)
	if target == nil {
		return false
	}
	l.logger.Warn("handing over without the uncommitted entries, which no follower receives in time",
		"target", target.id, "term", l.raft.Term, "commit_index", l.raft.CommitIndex, "last_index", l.raft.Last.Index)
	l.transfer = transfer{target: target.id, deadline: l.now() + timing.HandoverTimeout, isForced: true}
	l.campaigner.abstentionEndTick = l.tickCount + abstentionTicks
	l.sendMessage(l.raft.NewCampaignRequest(target.id))
	return true
}

// renewTerm makes a leader win requiredTerm or a later one, for a restarted replica that has voided
// its acknowledgements of earlier terms.
func (l *leader) renewTerm(requiredTerm uint64) {
	now := l.now()
	// A leader whose other follower is being rebuilt can commit nothing until this replica returns.
	isReady := l.isEstablishedLeader() || (l.isLeader() && l.tickCount-l.leaderChangeTick > firstCommitTicks)
	isBusy := l.isTransferring() || l.health.isStalled() || now < l.nextRenewalTime
	if !isReady || isBusy || requiredTerm <= l.raft.Term {
		return
	}
	l.logger.Info("moving to a new term for a restarted replica", "term", l.raft.Term, "required_term", requiredTerm)
	syncLatency := l.campaigner.getTiming().SyncLatency
	l.isRenewing = true
	l.renewalDeadline = now + timing.HandoverTimeout + 4*syncLatency
	l.nextRenewalTime = now + minRenewalInterval + 40*syncLatency
	l.stepDown()
	if !l.isLeader() && requiredTerm == l.raft.Term+1 {
		l.raft.CampaignWithoutPreVote() // A majority has this term on disk, so no pre-vote is needed.
		return
	}
	l.raft.AdoptTerm(max(requiredTerm-1, l.raft.Term+1))
	l.processReady()
	l.campaigner.campaign()
}
