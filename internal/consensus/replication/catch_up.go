package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// catchUpWindowBytes bounds the old data in flight to one follower. What exceeds the capacity of the
// leader's link queues there, ahead of the entries and responses that clients wait for.
const catchUpWindowBytes = 1 << 20

// logPriorityTicks bounds how long after a change of leader a follower postpones its replay. A longer
// catch-up is probably limited by the network, and then overlaps with the replay at no cost.
const logPriorityTicks = 10

// A replica beyond either of these is still catching up.
const maxApplyBacklogBytes, maxMissingEntryCount = 4 * MaxProposalSize, 4 * maxInflightCount

// hasApplyBacklog reports whether this replica would replay for seconds before it could serve. After
// a rebuild, its log catches up long before its state machine does.
func (r *Replica) hasApplyBacklog() bool {
	return r.storage.getEndBytes(r.commitIndex)-r.storage.getEndBytes(r.applied.Index) > maxApplyBacklogBytes
}

// isCatchingUp reports whether the replica is suspect or far behind. A rebuilt one stops being suspect
// at the first entry after its start, long before the entries that were written during the copy.
func (r *Replica) isCatchingUp() bool {
	return r.recovery.suspect || r.hasApplyBacklog() || !r.isLeader() && r.leaderCommitIndex > r.lastIndex+maxMissingEntryCount
}

// postponesReplay reports whether this follower leaves its core to the entries that it lacks. Its group
// tolerates another failure as soon as its log is complete, whatever it has applied.
func (r *Replica) postponesReplay() bool {
	return !r.isLeader() && r.leaderID != 0 && isFarBehind(r.lastIndex, r.leaderCommitIndex) &&
		r.tickCount-r.election.leaderChangeTick < logPriorityTicks
}

// hasCurrentQuorum reports whether this leader can commit without the followers that are catching up.
func (r *Replica) hasCurrentQuorum() bool {
	progress := r.collectProgress()
	return isQuorum(r.membership, func(id uint64) bool {
		return id == r.id || progress[id].State == tracker.StateReplicate && progress[id].Match >= r.commitIndex
	})
}

// logGrowth is the bytes that were appended during the last tick.
type logGrowth struct{ bytes, endBytes int64 }

func (r *Replica) measureLogGrowth() {
	endBytes := r.storage.getEndBytes(r.lastIndex)
	r.growth = logGrowth{max(endBytes-r.growth.endBytes, 0), endBytes}
}

// limitCatchUp is logStorage.limitEntries. Raft reads applied entries only for a follower that is catching
// up. Unless commits wait for that follower, it gets a small window. The window includes the log's
// growth, so that the follower catches up at any write rate.
// Raft continues at the follower's next response, as it does when its own window is full.
func (r *Replica) limitCatchUp(index uint64, maxSize int64) int64 {
	if index > r.applied.Index || !r.hasCurrentQuorum() {
		return maxSize
	}
	inflightBytes := int64(-1)
	r.node.WithProgress(func(_ uint64, _ raft.ProgressType, follower tracker.Progress) {
		if follower.Next != index {
			return
		}
		size := int64(0)
		if follower.State == tracker.StateReplicate {
			size = r.storage.getEndBytes(index-1) - r.storage.getEndBytes(follower.Match)
		}
		if inflightBytes < 0 || size < inflightBytes { // Raft may be asking for either of two followers.
			inflightBytes = size
		}
	})
	if inflightBytes >= catchUpWindowBytes+r.growth.bytes {
		return -1
	}
	return min(maxSize, snapshotChunkBytes)
}
