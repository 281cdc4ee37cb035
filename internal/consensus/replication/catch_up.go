package replication

import (
	"go.etcd.io/raft/v3/tracker"

	"github.com/hollowbrook/hollowbrook/internal/consensus/election"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/raftadapter"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
)

const (
	// maxCatchUpBytes bounds the old data in flight to one follower. What exceeds the capacity of the
	// leader's link queues there, ahead of the entries and responses that clients wait for.
	maxCatchUpBytes = 1 << 20
	// logPriorityTicks bounds how long after a change of leader a follower postpones its replay. A longer
	// catch-up is probably limited by the network, and then overlaps with the replay at no cost.
	logPriorityTicks = 10
	// A replica beyond either of these is still catching up.
	maxApplyBacklogBytes = 4 * MaxProposalSize
	maxMissingEntryCount = 4 * raftadapter.MaxInflightCount
)

// hasApplyBacklog reports whether this replica would replay for seconds before it could serve. After
// a rebuild, its log catches up long before its state machine does.
func (c *core) hasApplyBacklog() bool {
	return c.storage.EndBytes(c.raft.CommitIndex)-c.storage.EndBytes(c.applied.Index) > maxApplyBacklogBytes
}

// isCatchingUp reports whether the replica is suspect or far behind. A rebuilt one stops being suspect
// at the first entry after its start, long before the entries that were written during the copy.
func (c *core) isCatchingUp() bool {
	lacksEntries := !c.isLeader() && c.leaderCommitIndex > c.raft.Last.Index+maxMissingEntryCount
	return c.recovery.IsSuspect() || c.hasApplyBacklog() || lacksEntries
}

// postponesReplay reports whether this follower leaves its core to the entries that it lacks. Its group
// tolerates another failure as soon as its log is complete, whatever it has applied.
func (c *core) postponesReplay() bool {
	isFollowing := !c.isLeader() && c.raft.LeaderID != 0
	return isFollowing && election.IsFarBehind(c.raft.Last.Index, c.leaderCommitIndex) &&
		c.tickCount-c.leaderChangeTick < logPriorityTicks
}

// catchUpLimiter gives a follower that is catching up a low limit of bytes in flight, unless commits wait for it.
type catchUpLimiter struct {
	*core
	// growthBytes were appended during the last tick, at whose end the log had endBytes. The limit
	// includes them, so that the follower catches up at any write rate.
	growthBytes, endBytes int64
}

func (l *catchUpLimiter) tick() {
	endBytes := l.storage.EndBytes(l.raft.Last.Index)
	l.growthBytes = max(endBytes-l.endBytes, 0)
	l.endBytes = endBytes
}

// hasCurrentQuorum reports whether this leader can commit without the followers that are catching up.
func (l *catchUpLimiter) hasCurrentQuorum() bool {
	progress := l.raft.CollectProgress()
	return membership.IsQuorum(l.membership, func(id uint64) bool {
		isCurrent := progress[id].State == tracker.StateReplicate && progress[id].Match >= l.raft.CommitIndex
		return id == l.id || isCurrent
	})
}

// limitEntries is raftadapter.Config.LimitEntries. Raft reads applied entries only for a follower that is
// catching up.
func (l *catchUpLimiter) limitEntries(index uint64, maxBytes int64) int64 {
	if index > l.applied.Index || !l.hasCurrentQuorum() {
		return maxBytes
	}
	inflightBytes := int64(-1)
	l.raft.VisitProgress(func(_ uint64, follower tracker.Progress) {
		if follower.Next != index {
			return
		}
		size := int64(0)
		if follower.State == tracker.StateReplicate {
			size = l.storage.EndBytes(index-1) - l.storage.EndBytes(follower.Match)
		}
		if inflightBytes < 0 || size < inflightBytes { // Raft may be asking for either of two followers.
			inflightBytes = size
		}
	})
	if inflightBytes >= maxCatchUpBytes+l.growthBytes {
		return -1
	}
	return min(maxBytes, bulk.MaxChunkSize)
}
