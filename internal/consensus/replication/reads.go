package replication

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
)

// maxReadCount bounds the read barriers that wait.
const maxReadCount = 1 << 18

type readCallback struct {
	done func(term uint64, err error)
	// skipsApply is true if done needs only the term, and so does not wait for the state machine.
	skipsApply bool
}

// readRound is one ReadIndex request and the barriers that arrived before it started.
type readRound struct {
	context     []byte
	term, index uint64
	callbacks   []readCallback
}

// readQueue confirms read barriers, in quorum rounds that the roundPacer spaces.
type readQueue struct {
	*core
	peers *peerSet
	// count covers the inbox too. Any goroutine may use it.
	count atomic.Int64

	waiting    []readCallback
	inFlight   []*readRound // Oldest first, which is the order in which Raft confirms them.
	confirmed  []*readRound // Waiting for the state machine, in index order.
	roundCount uint64
	pacer      roundPacer
}

func (q *readQueue) completeReads(callbacks []readCallback, term uint64, err error) {
	if len(callbacks) == 0 {
		return
	}
	q.count.Add(-int64(len(callbacks)))
	q.config.ApplyExecutor.Submit(func() {
		for _, callback := range callbacks {
			callback.done(term, err)
		}
	})
}

// startRound starts the next round if one is due.
func (q *readQueue) startRound() {
	// A new leader's commit index is current only once an entry of its term is committed.
	if len(q.waiting) == 0 || !q.isEstablishedLeader() || !q.pacer.canStartRound(q.core, len(q.inFlight)) {
		return
	}
	q.pacer.lastStartTime = q.now()
	q.roundCount++
	context := binary.LittleEndian.AppendUint64(nil, q.roundCount)
	q.inFlight = append(q.inFlight, &readRound{context: context, term: q.raft.Term, callbacks: q.waiting})
	q.waiting = nil
	q.selectPeers()
	q.raft.ReadIndex(context)
	q.processReady()
	for _, peer := range q.peers.all {
		peer.skipsReadRounds = false
	}
}

// selectPeers leaves out learners, and lagging voters if a quorum remains: each heartbeat response
// from a lagging follower makes Raft read and send its next entries again.
func (q *readQueue) selectPeers() {
	replicating := make([]uint64, 0, membership.MaxMemberCount)
	q.raft.VisitProgress(func(id uint64, progress tracker.Progress) {
		isConnected := id == q.id || q.peers.isConnected(id)
		if progress.State == tracker.StateReplicate && !progress.IsLearner && isConnected {
			replicating = append(replicating, id)
		}
	})
	hasQuorum := membership.IsQuorum(q.membership, func(id uint64) bool { return slices.Contains(replicating, id) })
	for _, peer := range q.peers.all {
		peer.skipsReadRounds = hasQuorum && !slices.Contains(replicating, peer.id)
	}
}

// repeatRound abandons the rounds in flight, and queues their barriers for the next one. That is needed
// whenever a round may never be confirmed, or only by the next tick's heartbeats: Raft forgets it at a
// change of term or role, and confirms it only on a heartbeat response, not on a change of configuration.
func (q *readQueue) repeatRound() {
	for _, round := range slices.Backward(q.inFlight) {
		q.waiting = append(round.callbacks, q.waiting...)
	}
	q.inFlight = nil
}

func (q *readQueue) confirmRound(state raft.ReadState) {
	if len(q.inFlight) == 0 || !bytes.Equal(q.inFlight[0].context, state.RequestCtx) {
		return
	}
	round := q.inFlight[0]
	if invariants.Enabled && (round.term != q.raft.Term || !q.isEstablishedLeader()) {
		invariants.Fail("a read of term %d is confirmed to a %s of term %d", round.term, q.raft.Role, q.raft.Term)
	}
	q.inFlight = slices.Delete(q.inFlight, 0, 1)
	round.index = state.Index
	for _, callback := range round.callbacks {
		if callback.skipsApply {
			q.count.Add(-1)
			callback.done(round.term, nil)
		}
	}
	round.callbacks = slices.DeleteFunc(round.callbacks, func(callback readCallback) bool {
		return callback.skipsApply
	})
	q.confirmed = append(q.confirmed, round)
	q.releaseApplied()
}

// releaseApplied completes the confirmed rounds whose index the state machine has reached.
func (q *readQueue) releaseApplied() {
	count := 0
	for ; count < len(q.confirmed) && q.confirmed[count].index <= q.applied.Index; count++ {
		q.completeReads(q.confirmed[count].callbacks, q.confirmed[count].term, nil)
	}
	q.confirmed = slices.Delete(q.confirmed, 0, count)
}

func (q *readQueue) failAll() {
	q.repeatRound()
	for _, round := range q.confirmed {
		q.completeReads(round.callbacks, 0, ErrNotLeader)
	}
	q.completeReads(q.waiting, 0, ErrNotLeader)
	q.confirmed = nil
	q.waiting = nil
}
