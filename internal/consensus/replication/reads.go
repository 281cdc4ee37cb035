package replication

import (
	"bytes"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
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

type readQueue struct {
	waiting    []readCallback
	inFlight   *readRound
	confirmed  []*readRound // Waiting for the state machine, in index order.
	roundCount uint64
	// sentContext is the highest heartbeat context of this term. Raft panics on a higher response.
	sentContext uint64
}

// ReadBarrier calls done once a quorum round that started after this call has confirmed that this
// replica led in term, and the state machine has applied all that was committed before the call.
// Concurrent calls share a round. err matches ErrNotLeader or ErrOverloaded.
func (r *Replica) ReadBarrier(done func(term uint64, err error)) { r.addRead(readCallback{done: done}) }

// ConfirmTerm is ReadBarrier without the wait for the state machine. done must not block. Successful calls
// complete in order.
func (r *Replica) ConfirmTerm(done func(term uint64, err error)) {
	r.addRead(readCallback{done: done, skipsApply: true})
}

func (r *Replica) addRead(done readCallback) {
	cause := ErrNotLeader
	if r.inbox.readCount.Add(1) > maxReadCount {
		cause = ErrOverloaded
	} else if r.addRequest(func() { r.inbox.reads = append(r.inbox.reads, done) }) {
		return
	}
	r.completeReads([]readCallback{done}, 0, cause)
}

func (r *Replica) completeReads(callbacks []readCallback, term uint64, err error) {
	if len(callbacks) == 0 {
		return
	}
	r.inbox.readCount.Add(-int64(len(callbacks)))
	r.config.ApplyExecutor.Submit(func() {
		for _, callback := range callbacks {
			callback.done(term, err)
		}
	})
}

// advanceReads starts the next round once the previous one has been confirmed.
func (r *Replica) advanceReads() {
	q := &r.reads
	if !r.isLeader() && !r.election.isRenewing && r.transfer.target == 0 {
		r.failReads()
		return
	}
	// A new leader's commit index is current only once an entry of its term is committed.
	if q.inFlight != nil || len(q.waiting) == 0 || !r.isEstablishedLeader() {
		return
	}
	q.roundCount++
	q.inFlight = &readRound{context: binary.LittleEndian.AppendUint64(nil, q.roundCount), term: r.term, callbacks: q.waiting}
	q.waiting = nil
	r.selectReadPeers()
	r.node.ReadIndex(q.inFlight.context)
	r.processReady()
	for _, peer := range r.peers {
		peer.skipsReadRounds = false
	}
}

// selectReadPeers leaves out learners, and lagging voters if a quorum remains: each heartbeat
// response from a lagging follower makes Raft read and send its next entries again.
func (r *Replica) selectReadPeers() {
	replicating := make([]uint64, 0, maxMemberCount)
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isConnected := id == r.id || r.isReachable(id) && r.getPeer(id).links[laneControl].wasAnswered
		if progress.State == tracker.StateReplicate && !progress.IsLearner && isConnected {
			replicating = append(replicating, id)
		}
	})
	hasQuorum := isQuorum(r.membership, func(id uint64) bool { return slices.Contains(replicating, id) })
	for _, peer := range r.peers {
		peer.skipsReadRounds = hasQuorum && !slices.Contains(replicating, peer.id)
	}
}

// restartReadRound handles a change of term or role, at which Raft forgets its read requests.
func (r *Replica) restartReadRound() {
	r.repeatReadRound()
	r.reads.sentContext = 0
}

// repeatReadRound abandons the round in flight, and queues its barriers for the next one. A change of
// configuration needs that: Raft confirms a round only on a heartbeat response, and the remaining
// voters may have sent theirs already.
func (r *Replica) repeatReadRound() {
	if q := &r.reads; q.inFlight != nil {
		q.waiting = append(q.inFlight.callbacks, q.waiting...)
		q.inFlight = nil
	}
}

func (r *Replica) confirmReadRound(state raft.ReadState) {
	if q := &r.reads; q.inFlight != nil && bytes.Equal(q.inFlight.context, state.RequestCtx) {
		q.inFlight.index = state.Index
		q.inFlight.callbacks = slices.DeleteFunc(q.inFlight.callbacks, func(callback readCallback) bool {
			if callback.skipsApply {
				r.inbox.readCount.Add(-1)
				callback.done(q.inFlight.term, nil)
			}
			return callback.skipsApply
		})
		q.confirmed, q.inFlight = append(q.confirmed, q.inFlight), nil
		r.releaseReads()
	}
}

func (r *Replica) releaseReads() {
	q, count := &r.reads, 0
	for ; count < len(q.confirmed) && q.confirmed[count].index <= r.applied.Index; count++ {
		r.completeReads(q.confirmed[count].callbacks, q.confirmed[count].term, nil)
	}
	q.confirmed = slices.Delete(q.confirmed, 0, count)
}

func (r *Replica) failReads() {
	r.restartReadRound()
	for _, round := range r.reads.confirmed {
		r.completeReads(round.callbacks, 0, ErrNotLeader)
	}
	r.completeReads(r.reads.waiting, 0, ErrNotLeader)
	r.reads.confirmed, r.reads.waiting = nil, nil
}
