package replication

import (
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Leadership is a replica's view of its group's leader. It may be stale: only a read barrier or the
// term of an applied entry proves leadership.
type Leadership struct {
	Term uint64
	// IsLeader is true once this replica leads in Term and has applied every entry of earlier
	// terms. Term can rise while IsLeader stays true.
	IsLeader bool
	// LeaderID is 0 and LeaderAddress is empty while no leader is known.
	LeaderID      uint64
	LeaderAddress string
	// Removed is true once the group has removed this replica. Its ID never becomes a member again.
	Removed bool
}

// Status is an immutable description of a replica, at most 100 ms old.
type Status struct {
	Leadership
	Group uint32
	// Suspect is true from the start until the replica has caught up in a new term, while it is far
	// behind its leader, and from its demotion until it votes again.
	Suspect bool
	Wait    Wait
	// Superseded is true while the group refuses the replica, because another data directory runs its ID.
	Superseded bool
	// Stalled is true if the log or the state machine makes no progress.
	Stalled bool
	// Impairment says why the replica should not lead.
	Impairment Impairment
	// QuorumLacksDiskSpace is true on a leader that cannot commit without a follower whose disk is impaired.
	// QuorumDelaysDeletes is true if it then needs one that delays deletes or is stalled, and IsQuorumDiskExhausted
	// likewise for an exhausted disk.
	QuorumLacksDiskSpace, QuorumDelaysDeletes, IsQuorumDiskExhausted bool
	// OthersHaveDiskSpace is true on a leader whose other voters are a quorum of healthy replicas with unimpaired disks.
	// If its own disk is full, it hands over to one of them.
	OthersHaveDiskSpace bool
	// FollowerWriteRate is, on a leader, the bytes per second of writes that the other voters sustain, or 0 for no limit.
	FollowerWriteRate int64
	// CanRebuild is true if the other voters are healthy and a quorum, so that erasing this replica
	// neither stops its group nor loses the only copy of an entry.
	CanRebuild bool
	// WallOffset is the median of the reachable voters' wall clocks minus Platform.Monotonic.
	WallOffset time.Duration
	// LastEntryTime is the time of the last entry in Unix milliseconds. It is set only during a wait for
	// [AcceptClockCommand], and until the clock is set.
	LastEntryTime int64
	// Members is ordered by replica ID. It is empty until an empty replica has a message from a member.
	Members []MemberStatus
	// ChangingMembers is true while the voters are being swapped.
	ChangingMembers bool
	// NeedsFormerMembers is true until no tolerated fault could make the group wait for a replica that has left.
	// Only a leader hears from enough voters to tell.
	NeedsFormerMembers bool
	// VoterCount includes the outgoing voters.
	VoterCount int
	// Forced is true from a forced recovery until the group has a second voter.
	Forced bool
	// RemovedIDs holds the replica IDs that can never be members again. It is empty while a fault
	// could still make the group forget the latest removal.
	RemovedIDs []uint64

	FirstIndex, LastIndex, CommitIndex, AppliedIndex uint64
	// IsEmpty is true if the replica has neither log entries nor applied state.
	IsEmpty  bool
	LogBytes int64
	// AppendLatency and ApplyLatency are moving averages of the time to sync and to apply a batch,
	// or the age of the batch in progress if that is greater.
	AppendLatency, ApplyLatency time.Duration
	// NetworkDelay is the round trip from this leader to a quorum without queueing, or 0 on a fast network.
	NetworkDelay time.Duration
	// Snapshot is zero unless the replica receives or installs one.
	Snapshot SnapshotProgress
	// LogError is the error of the last log write. The write is repeated until it succeeds.
	LogError error
	Counters
}

// SnapshotProgress describes an incoming snapshot. TotalBytes is approximate, and 0 if it is unknown.
type SnapshotProgress struct{ ReceivedBytes, TotalBytes uint64 }

// Counters count a replica's events since its start.
type Counters struct {
	// ElectionCount is the number of terms that this replica has won.
	ElectionCount                                     uint64
	SyncCount, SentFrameCount, InstalledSnapshotCount uint64
	// LeaderProbeCount is the number of times that this replica has probed a silent leader.
	LeaderProbeCount uint64
}

// MemberStatus describes one member. Only a leader knows more than Member about its peers.
type MemberStatus struct {
	Member *pb.Member
	// Reachable is true if the member answered within the last second.
	Reachable bool
	// Suspect is true while the member is catching up after a start or a lag (see [lagMeter]), or is demoted and does
	// not vote again yet.
	Suspect bool
	// Stalled is true if the member's log or state machine makes no progress.
	Stalled bool
	// Lag is the number of committed entries that the member has not acknowledged.
	Lag uint64
}

// statusReporter publishes the status, and tells the observer of each change of leadership.
type statusReporter struct {
	*core
	peers   *peerSet
	clock   groupClock
	applier *applier
	writer  *logWriter
	health  *health
	leader  *leader
	waits   *waitReporter

	status     atomic.Pointer[Status]
	leadership Leadership // As last reported to the observer.
}

func (s *statusReporter) describeLeadership() Leadership {
	leadership := Leadership{Term: s.raft.Term, Removed: s.isRemoved(s.id)}
	if s.isEstablishedLeader() && !s.isDisqualified {
		leadership.IsLeader = true
		leadership.LeaderID = s.id
		leadership.LeaderAddress = s.config.Address
	} else if peer := s.peers.find(s.raft.LeaderID); peer != nil {
		leadership.LeaderID = peer.id
		leadership.LeaderAddress = peer.getAddress()
	}
	return leadership
}

// publishChanges updates the status, and then tells the observer of a change of leadership.
func (s *statusReporter) publishChanges() {
	next := s.describeLeadership()
	// Requests wait through a renewal or a transfer, so callers are notified only of its result.
	awaitsResult := s.leader.isRenewing || (s.leader.isTransferring() && !s.isLeader())
	isChanged := next != s.leadership && (!awaitsResult || s.isDisqualified)
	if isChanged {
		s.leadership = next
	}
	if isChanged || s.statusChanged {
		s.publishStatus()
	}
	if isChanged {
		s.notifyObserver(next)
	}
}

func (s *statusReporter) notifyObserver(leadership Leadership) {
	if leadership.LeaderID != 0 {
		s.logger.Info("leader changed", "leader", leadership.LeaderID, "term", leadership.Term)
	}
	s.config.ApplyExecutor.Submit(func() { s.config.Observer.HandleLeadership(leadership) })
}

func (s *statusReporter) publishStatus() {
	now := s.now()
	status := &Status{
		Leadership:      s.leadership,
		Group:           s.config.Group,
		Suspect:         s.isCatchingUp() || membership.AwaitsVote(s.newestMembership, s.id),
		Wait:            s.waits.describeWait(),
		Impairment:      s.health.impairment,
		CanRebuild:      s.peers.isSelfRedundant(),
		WallOffset:      time.Duration(s.clock.getMedianWallTime())*time.Millisecond - now,
		Members:         s.describeMembers(),
		ChangingMembers: membership.IsJoint(s.newestMembership),
		VoterCount:      len(membership.ListVoters(s.newestMembership)),
		Forced:          s.newestMembership.Forced,
		Superseded:      s.peers.isSuperseded(),
		Stalled:         s.health.isStalled(),
		FirstIndex:      s.storage.base.Index + 1,
		LastIndex:       s.raft.Last.Index,
		CommitIndex:     s.raft.CommitIndex,
		AppliedIndex:    s.applied.Index,
		IsEmpty:         max(s.storage.LastIndex(), s.raft.Last.Index, s.applied.Index) == 0,
		LogBytes:        s.storage.getBytesAfter(0),
		AppendLatency:   s.writer.getLatency(now),
		ApplyLatency:    s.applier.getLatency(now),
		NetworkDelay:    s.networkDelay,
		LogError:        s.writer.err,
		Counters:        s.counters,
	}
	if status.Wait.Command == AcceptClockCommand || !s.config.Clock.IsSet() {
		status.LastEntryTime = s.clock.findLastEntryTime()
	}
	status.QuorumLacksDiskSpace = s.needsFollowerWith(flagLowDisk)
	status.OthersHaveDiskSpace = s.leadership.IsLeader && membership.IsQuorum(s.newestMembership, func(id uint64) bool {
		peer := s.peers.find(id)
		return peer != nil && s.peers.isHealthy(id) && peer.flags&flagLowDisk == 0 && peer.state.impairment < ImpairmentDisk
	})
	status.QuorumDelaysDeletes = status.QuorumLacksDiskSpace && s.needsFollowerWith(flagDelaysDeletes|flagStalled)
	status.IsQuorumDiskExhausted = status.QuorumLacksDiskSpace && s.needsFollowerWith(flagExhaustedDisk|flagStalled)
	if incoming := s.writer.receiver.incoming; incoming != nil {
		status.Snapshot = incoming.progress
	}
	status.FollowerWriteRate = s.getFollowerWriteRate()
	isStored := membership.IsQuorum(s.newestMembership, s.hasStoredMembership)
	status.NeedsFormerMembers = status.ChangingMembers || !isStored
	if isStored {
		status.RemovedIDs = s.newestMembership.RemovedIds
	}
	s.status.Store(status)
	s.statusChanged = false
}

// needsFollowerWith reports whether this replica leads, and every quorum has a follower with one of flags.
func (s *statusReporter) needsFollowerWith(flags uint8) bool {
	return s.leadership.IsLeader && !membership.IsQuorum(s.newestMembership, func(id uint64) bool {
		peer := s.peers.find(id)
		return peer == nil || peer.flags&flags == 0
	})
}

// hasStoredMembership reports whether the member id knows, also after a restart, that the newest configuration
// is committed. A member that does not would wait for the voters of the previous one.
func (s *statusReporter) hasStoredMembership(id uint64) bool {
	if peer := s.peers.find(id); peer != nil {
		return peer.appliedIndex >= s.newestMembership.Index && peer.flags&flagUnsyncedMembership == 0
	}
	return s.applied.Index >= s.newestMembership.Index && s.writer.unsyncedMembership == 0
}

func (s *statusReporter) describeMembers() (members []MemberStatus) {
	progress := s.raft.CollectProgress()
	for _, member := range s.newestMembership.Members {
		described := MemberStatus{
			Member: member, Reachable: true, Suspect: s.isCatchingUp(), Stalled: s.health.isStalled(),
		}
		if peer := s.peers.find(member.ReplicaId); peer != nil {
			described.Reachable = s.peers.isReachable(peer.id)
			described.Suspect = peer.flags&flagSuspect != 0
			described.Stalled = peer.flags&flagStalled != 0
			if s.isLeader() {
				isNewLeader := s.tickCount-s.leaderChangeTick <= 1
				described.Reachable = described.Reachable && (isNewLeader || s.peers.hasAnsweredWithin(peer.id, reachableTicks))
				described.Lag = s.raft.CommitIndex - min(progress[peer.id].Match, s.raft.CommitIndex)
				// The survivors of a declaration change the voters without it. Until it has stored that change, it
				// would not ask the new voter for the entries that another disk has lost.
				lacksMembership := max(progress[peer.id].Match, peer.appliedIndex) < s.newestMembership.Index
				described.Suspect = described.Suspect || described.Reachable && (lacksMembership || peer.lag.isBehind)
			}
		}
		described.Suspect = described.Suspect || membership.AwaitsVote(s.newestMembership, member.ReplicaId)
		members = append(members, described)
	}
	return members
}
