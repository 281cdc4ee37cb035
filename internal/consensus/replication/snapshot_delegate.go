package replication

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// delegationTicks is how long a leader waits for a follower's snapshot to begin, which may need a checkpoint.
const delegationTicks = 50

// delegation is a leader's request that a follower send a snapshot in its place, because that serves no clients. The
// follower has applied an entry of the leader's term, so its state is a prefix of the leader's. Once it has begun,
// the copy is like one of an earlier leader. After any failure, the leader sends the next one itself.
type delegation struct {
	request   *pb.SnapshotRequest
	term      uint64
	startTick int64
	hasBegun  bool
}

// delegateSnapshot reports whether another follower is expected to send the snapshot that receiver needs.
func (n *snapshotSender) delegateSnapshot(receiver *peer) bool {
	sender := n.selectDelegate(receiver)
	if sender == nil {
		return false
	}
	d := receiver.delegation
	if d == nil || d.term != n.raft.Term {
		n.requestCount++
		request := &pb.SnapshotRequest{Id: n.requestCount, ReceiverId: receiver.id, MinIndex: n.storage.base.Index}
		d = &delegation{request: request, term: n.raft.Term, startTick: n.tickCount}
		receiver.delegation = d
		receiver.catchUpIndex = request.MinIndex
	}
	if d.hasBegun || n.tickCount-d.startTick > delegationTicks {
		return false
	}
	n.sendRequest(sender, d.request)
	return true
}

// selectDelegate returns nil if no follower is fit, or the state is so small that a failed request would cost more.
func (n *snapshotSender) selectDelegate(receiver *peer) *peer {
	canDelegate := n.config.CanDelegateSnapshots
	if canDelegate == nil || !canDelegate() || n.retention.disk.stateBytes <= n.config.Limits.RetainedBytes {
		return nil
	}
	index := slices.IndexFunc(n.peers.all, func(p *peer) bool {
		isCurrent := p.appliedIndex >= n.storage.base.Index
		isImpaired := p.flags&flagLowDisk != 0 || p.state.impairment != ImpairmentNone
		return p != receiver && isCurrent && n.peers.isHealthy(p.id) && !isImpaired
	})
	if index < 0 {
		return nil
	}
	return n.peers.all[index]
}

// recordIncomingSnapshot follows a report of receiver that another replica is sending it a snapshot.
func (n *snapshotSender) recordIncomingSnapshot(receiver *peer) {
	if d := receiver.delegation; d != nil {
		d.hasBegun = true
		receiver.catchUpIndex = max(receiver.catchUpIndex, receiver.lastQuery.GetRebuildIndex())
	}
}

// requestID identifies a [pb.SnapshotRequest] among those of all leaders.
type requestID struct{ term, id uint64 }

// handleRequest starts the snapshot that a query requests. The leader repeats that, and each request is served once.
func (n *snapshotSender) handleRequest(leader *peer, query *pb.PeerReport) {
	request := query.GetSnapshotRequest()
	receiver := n.peers.find(request.GetReceiverId())
	isCurrent := leader.id == n.raft.LeaderID && query.Term == n.raft.Term && n.applied.Term == n.raft.Term
	if receiver == nil || !isCurrent || n.isDisqualified || receiver.snapshot != nil {
		return
	}
	if id := (requestID{term: query.Term, id: request.Id}); id != receiver.servedRequest {
		n.openSnapshot(receiver, &outgoingSnapshot{request: id, minIndex: request.MinIndex})
	}
}
