package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
)

const (
	// A replica is stalled once one log write or one batch of entries has taken this many ticks.
	writeStallTicks, applyStallTicks = 10, 50
	// A leader hands over once its syncs have taken slowSyncLatency, and a follower's log has been
	// ahead of its own, in slowDiskTicks more ticks than not.
	slowSyncLatency, slowDiskTicks = 40 * time.Millisecond, 10
	// firstCommitTicks is how long a new leader tries to commit in its term before it renews the term.
	firstCommitTicks = 3
	// handoverTimeout bounds how long requests wait for a transfer or a new term.
	handoverTimeout = timing.HandoverTimeout
	// minRenewalInterval keeps a crash-looping replica from starving its group.
	minRenewalInterval = 200 * time.Millisecond
)

// transfer is a handover of leadership. It ends when any leader is known in a later term.
type transfer struct {
	target   uint64
	deadline time.Duration
	// retryTime is the earliest next transfer after one that timed out.
	retryTime time.Duration
}

func (r *Replica) isLogStalled() bool {
	return r.writer.err != nil || r.writer.isBusyFor(writeStallTicks, r.tickCount)
}

func (r *Replica) isStalled() bool {
	return r.isDisqualified || r.isLogStalled() || r.applier.isBusyFor(applyStallTicks, r.tickCount)
}

func (r *Replica) tickLeader() {
	r.expireHandover()
	isResponsive := func(id uint64) bool {
		peer := r.getPeer(id)
		return id == r.id || peer != nil && r.tickCount-max(peer.lastResponseTick, r.election.lastContactTick) <= contactTimeoutTicks
	}
	if !isQuorum(r.membership, isResponsive) {
		r.logger.Warn("stepping down: no quorum responds", "term", r.term)
		r.stepDown()
		return
	}
	if r.isDisqualified && r.transfer.target == 0 {
		r.stepDown()
		return
	}
	if clock := r.config.Clock; clock.IsRoot() {
		clock.FollowWallTime(r.getMedianWallTime())
	}
	r.stepLocal(raftpb.MsgBeat, 0)
	r.markLaggingReplicas()
	for _, peer := range r.peers {
		peer.isRedundant = r.isRedundant(peer.id)
	}
	isSlow := r.hasApplyBacklog() || r.election.slowDiskTickCount == slowDiskTicks
	if r.isStalled() || isSlow || r.impairment != ImpairmentNone {
		r.startTransfer(0)
	}
	r.reconcileMembers()
}

// markLaggingReplicas measures lag in time, which shows a slow disk at any write rate.
func (r *Replica) markLaggingReplicas() {
	progress, step := r.collectProgress(), -1
	for _, peer := range r.peers {
		peer.isLagging, peer.tickCommitIndex = progress[peer.id].Match < peer.tickCommitIndex, r.commitIndex
		if r.writer.average >= slowSyncLatency && progress[peer.id].Match > r.storage.getLastIndex() {
			step = 1
		}
	}
	r.election.slowDiskTickCount = min(max(r.election.slowDiskTickCount+step, 0), slowDiskTicks)
}

// stepDown ends this leadership without a new term, unless this replica is the only voter. Raft's
// first quorum check marks every peer inactive, and the second one fails.
func (r *Replica) stepDown() {
	r.stepLocal(raftpb.MsgCheckQuorum, 0)
	r.stepLocal(raftpb.MsgCheckQuorum, 0)
	r.processReady()
}

// TransferLeadership asks a leader to hand over to the voter replicaID, or to the best one if
// replicaID is 0. It does nothing unless that voter is healthy and, if it is named, does not lag.
func (r *Replica) TransferLeadership(replicaID uint64) {
	r.submit(func() { r.startTransfer(replicaID) })
}

func (r *Replica) startTransfer(requestedID uint64) {
	if !r.isLeader() || r.transfer.target != 0 || r.now() < r.transfer.retryTime {
		return
	}
	progress := r.collectProgress()
	candidates := slices.DeleteFunc(slices.Clone(r.membership.Voters), func(id uint64) bool {
		match := progress[id].Match
		// When all disks are slow alike, a transfer would gain nothing.
		isAsSlow := r.writer.err == nil && r.isLogStalled() && match <= r.storage.getLastIndex() && r.lastIndex > r.storage.getLastIndex()
		return !r.isHealthy(id) || requestedID != 0 && (id != requestedID || r.getPeer(id).isLagging) ||
			isAsSlow || r.storage.getBytesAfter(match) > maxInflightBytes
	})
	// An impaired voter leads only if this replica cannot.
	isImpaired := func(id uint64) bool { return r.getPeer(id).flags&flagImpaired != 0 }
	unimpaired := slices.DeleteFunc(slices.Clone(candidates), isImpaired)
	mustLeave := r.shuttingDown || r.isStalled() || r.hasApplyBacklog() || !slices.Contains(r.membership.Voters, r.id)
	if len(unimpaired) > 0 || !mustLeave && r.isEstablishedLeader() {
		candidates = unimpaired
	}
	if len(candidates) == 0 {
		return
	}
	highestAppliedIndex := uint64(0)
	for _, id := range candidates {
		highestAppliedIndex = max(highestAppliedIndex, r.getPeer(id).appliedIndex)
	}
	candidates = slices.DeleteFunc(candidates, func(id uint64) bool { return isFarBehind(r.getPeer(id).appliedIndex, highestAppliedIndex) })
	target := candidates[0]
	for _, id := range candidates {
		if progress[id].Match > progress[target].Match {
			target = id
		}
	}
	r.logger.Info("transferring leadership", "target", target, "term", r.term, "stalled", r.isStalled(),
		"impairment", r.impairment)
	r.transfer = transfer{target: target, deadline: r.now() + handoverTimeout}
	r.node.TransferLeader(target)
}

// handOverReplay starts a transfer if this replica was elected while it replays its log, and peer can
// serve sooner. Raft elects it whenever its log is one entry longer. See journal/failover.md.
func (r *Replica) handOverReplay(peer *peer) {
	if r.isLeader() && !r.isEstablishedLeader() && isFarBehind(r.applied.Index, peer.appliedIndex) {
		r.processReady() // The peer's message may have ended this leadership.
		r.startTransfer(peer.id)
	}
}

func (r *Replica) expireHandover() {
	now := r.now()
	if r.election.isRenewing && now >= r.election.renewalDeadline {
		r.election.isRenewing = false
	}
	if r.transfer.target != 0 && now >= r.transfer.deadline {
		r.logger.Warn("leadership transfer timed out", "target", r.transfer.target)
		r.transfer = transfer{retryTime: now + 2*handoverTimeout}
		if r.isLeader() {
			r.node.TransferLeader(r.id) // A transfer to the leader itself aborts the current one.
		}
	}
}

// renewTerm makes a leader win requiredTerm or a later one, for a restarted replica that has voided
// its acknowledgements of earlier terms.
func (r *Replica) renewTerm(requiredTerm uint64) {
	e, now := &r.election, r.now()
	// A leader whose other follower is being rebuilt can commit nothing until this replica returns.
	isReady := r.isEstablishedLeader() || r.isLeader() && r.tickCount-e.lastContactTick > firstCommitTicks
	if !isReady || requiredTerm <= r.term || r.transfer.target != 0 || r.isStalled() || now < e.nextRenewalTime {
		return
	}
	r.logger.Info("moving to a new term for a restarted replica", "term", r.term, "required_term", requiredTerm)
	syncLatency := r.getSyncLatency()
	e.isRenewing, e.renewalDeadline, e.nextRenewalTime = true, now+handoverTimeout+4*syncLatency, now+minRenewalInterval+40*syncLatency
	r.stepDown()
	if !r.isLeader() && requiredTerm == r.term+1 {
		r.stepLocal(raftpb.MsgTimeoutNow, 0) // A majority has this term on disk, so no pre-vote is needed.
		return
	}
	r.adoptTerm(max(requiredTerm-1, r.term+1))
	r.processReady()
	r.campaign()
}
