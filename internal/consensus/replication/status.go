package replication

import (
	"time"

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
	// Suspect is true from the start until the replica has caught up in a new term, and while it
	// is far behind its leader.
	Suspect bool
	// WaitReason says what a suspect replica is waiting for.
	WaitReason string
	// Impairment says why the replica should not lead.
	Impairment Impairment
	// CanRebuild is true if the other voters are healthy and a quorum, so that erasing this replica
	// neither stops its group nor loses the only copy of an entry.
	CanRebuild bool
	// WallOffset is the median of the reachable voters' wall clocks minus Platform.Monotonic.
	WallOffset time.Duration
	// Members is ordered by replica ID. It is empty until an empty replica has a message from a member.
	Members []MemberStatus
	// ChangingMembers is true while the voters are being swapped.
	ChangingMembers bool
	// RemovedIDs holds the replica IDs that can never be members again. It is empty while a restart
	// could still forget the latest removal.
	RemovedIDs []uint64

	FirstIndex, LastIndex, CommitIndex, AppliedIndex uint64
	LogBytes                                         int64
	// AppendLatency and ApplyLatency are moving averages of the time to sync and to apply a batch,
	// or the age of the batch in progress if that is greater.
	AppendLatency, ApplyLatency time.Duration
	// LogError is the error of the last log write. The write is repeated until it succeeds.
	LogError error
	Counters
}

// Counters count a replica's events since its start.
type Counters struct {
	// ElectionCount is the number of terms that this replica has won.
	ElectionCount                                     uint64
	SyncCount, SentFrameCount, InstalledSnapshotCount uint64
}

// MemberStatus describes one member. Only a leader knows more than Member about its peers.
type MemberStatus struct {
	Member *pb.Member
	// Reachable is true if the member sent a message within the last second.
	Reachable bool
	Suspect   bool
	// Stalled is true if the member's log or state machine makes no progress.
	Stalled bool
	// Lag is the number of committed entries that the member has not acknowledged.
	Lag uint64
}

// RecoveryReport describes the effect of [Replica.ForceRecover].
type RecoveryReport struct {
	// LastIndex and LastTerm identify the last entry that is kept. Later entries are lost.
	LastIndex, LastTerm uint64
	// Kept holds the members that answered. Removed holds those that did not.
	Kept, Removed []*pb.Member
	// Warning states what may be lost, for the operator.
	Warning string
}

// Status returns the latest status without locking or allocating.
func (r *Replica) Status() *Status { return r.status.Load() }

// publishChanges updates the status, and then tells the observer of a change of leadership.
func (r *Replica) publishChanges() {
	next := Leadership{Term: r.term, IsLeader: r.isEstablishedLeader() && !r.isDisqualified, Removed: r.isRemoved(r.id)}
	if next.IsLeader {
		next.LeaderID, next.LeaderAddress, r.election.isRenewing = r.id, r.config.Address, false
	} else if peer := r.getPeer(r.leaderID); peer != nil {
		next.LeaderID, next.LeaderAddress = peer.id, peer.getAddress()
	}
	// Requests wait through a renewal or a transfer, so callers are notified only of its result.
	isHandingOver := r.election.isRenewing || r.transfer.target != 0 && !r.isLeader()
	isChanged := next != r.leadership && (!isHandingOver || r.isDisqualified)
	if isChanged {
		r.leadership = next
	}
	if isChanged || r.statusChanged {
		r.publishStatus()
	}
	if isChanged {
		if next.LeaderID != 0 {
			r.logger.Info("leader changed", "leader", next.LeaderID, "term", next.Term)
		}
		reported := next
		r.config.ApplyExecutor.Submit(func() { r.config.Observer.HandleLeadership(reported) })
	}
}

func (r *Replica) publishStatus() {
	now, progress := r.now(), r.collectProgress()
	status := &Status{
		Leadership: r.leadership, Suspect: r.isCatchingUp(), WaitReason: r.describeWait(),
		ChangingMembers: isJoint(r.newestMembership),
		FirstIndex:      r.storage.base.index + 1, LastIndex: r.lastIndex, CommitIndex: r.commitIndex, AppliedIndex: r.applied.Index,
		LogBytes: r.storage.getBytesAfter(0), AppendLatency: r.writer.getLatency(now), ApplyLatency: r.applier.getLatency(now),
		LogError: r.writer.err, Counters: r.counters, Impairment: r.impairment, CanRebuild: r.canRebuild(),
		WallOffset: time.Duration(r.getMedianWallTime())*time.Millisecond - now,
	}
	if r.writer.unsyncedMembership == 0 {
		status.RemovedIDs = r.newestMembership.RemovedIds
	}
	for _, member := range r.newestMembership.Members {
		described := MemberStatus{Member: member, Reachable: true, Suspect: r.isCatchingUp(), Stalled: r.isStalled()}
		if peer := r.getPeer(member.ReplicaId); peer != nil {
			described.Reachable = r.isReachable(peer.id)
			described.Suspect, described.Stalled = peer.flags&flagSuspect != 0, peer.flags&flagStalled != 0
			if r.isLeader() {
				described.Lag = r.commitIndex - min(progress[peer.id].Match, r.commitIndex)
			}
		}
		status.Members = append(status.Members, described)
	}
	r.status.Store(status)
	r.statusChanged = false
}
