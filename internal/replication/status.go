package replication

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/wire/pb"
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
	// Suspect is true from the start until the replica has caught up in a new term.
	Suspect bool
	// WaitReason says what a suspect replica is waiting for.
	WaitReason string
	// Members is ordered by replica ID. It is empty until an empty replica has caught up.
	Members []MemberStatus
	// ChangingMembers is true while the voters are being swapped.
	ChangingMembers bool
	// RemovedIDs holds the replica IDs that can never be members again.
	RemovedIDs []uint64

	FirstIndex, LastIndex, CommitIndex, AppliedIndex uint64
	LogBytes                                         int64
	// AppendLatency and ApplyLatency are moving averages of the time to sync and to apply a batch,
	// or the age of the batch in progress if that is greater.
	AppendLatency, ApplyLatency time.Duration
	// LogError is the error of the last log write. The write is repeated until it succeeds.
	LogError error

	// Counters since the start.
	ElectionCount, SyncCount, SentFrameCount, SentSnapshotCount, InstalledSnapshotCount uint64
}

// MemberStatus describes one member. Only a leader knows more than Member about its peers.
type MemberStatus struct {
	Member *pb.Member
	// Reachable is true if the member was heard within the last second.
	Reachable bool
	Suspect   bool
	// Stalled is true if the member's log or state machine makes no progress.
	Stalled           bool
	ReceivingSnapshot bool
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
