package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/wal"
)

const (
	maxWriteBytes = 8 << 20
	// A follower ignores append messages while its write queue exceeds either of these.
	maxQueuedWriteCount = 4 * maxInflightCount
	maxQueuedWriteBytes = 4 * maxInflightBytes
	writeRetryInterval  = 100 * time.Millisecond
)

// latencyMeter measures a stage that handles one batch at a time.
type latencyMeter struct {
	isBusy    bool
	startTime time.Duration
	startTick int64
	average   time.Duration
}

func (m *latencyMeter) start(now time.Duration, tick int64) {
	m.isBusy, m.startTime, m.startTick = true, now, tick
}

func (m *latencyMeter) finish(now time.Duration) {
	m.isBusy, m.average = false, m.average+(now-m.startTime-m.average)/8
}

func (m *latencyMeter) getLatency(now time.Duration) time.Duration {
	if m.isBusy {
		return max(m.average, now-m.startTime)
	}
	return m.average
}

func (m *latencyMeter) isBusyFor(tickCount, currentTick int64) bool {
	return m.isBusy && currentTick-m.startTick > tickCount
}

// logWriter orders Raft's storage messages. All that queue during one sync share the next.
type logWriter struct {
	latencyMeter
	executor    platform.Executor
	queue       []*raftpb.Message
	queuedBytes int
	// durable is the state after the last completed batch. Its commit index may not be on disk.
	durable wal.State
	err     error
	// unsyncedMembership is the index of the active configuration, until the commit index on disk
	// has reached it, and otherwise 0. A group that restarted without that knowledge would wait for
	// the replicas that the configuration removed.
	unsyncedMembership uint64
}

// commitsMembership reports whether writing group clears unsyncedMembership.
func (w *logWriter) commitsMembership(group *writeGroup) bool {
	return w.unsyncedMembership != 0 && group.batch.State.Commit >= w.unsyncedMembership
}

func (w *logWriter) isFull() bool {
	return len(w.queue) >= maxQueuedWriteCount || w.queuedBytes >= maxQueuedWriteBytes
}

// writeGroup is a run of storage messages that is written as one batch.
type writeGroup struct {
	batch     wal.Batch
	entries   []*raftpb.Entry
	responses []*raftpb.Message
}

func countBytes(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.GetData())
	}
	return size
}

func (r *Replica) enqueueWrite(message *raftpb.Message) {
	r.writer.queue = append(r.writer.queue, message)
	r.writer.queuedBytes += countBytes(message.GetEntries())
	r.advanceWriter()
}

// advanceWriter starts the next write, if the writer is idle and something has changed.
func (r *Replica) advanceWriter() {
	for w := &r.writer; !w.isBusy; {
		group := r.takeWriteGroup()
		unchanged := w.durable
		unchanged.Commit = group.batch.State.Commit
		switch {
		case group.batch.Reset:
			w.start(r.now(), r.tickCount)
			r.enqueueInstall(func() { r.writeGroup(group) })
		case len(group.entries) > 0 || group.batch.State != unchanged || w.commitsMembership(group):
			w.start(r.now(), r.tickCount)
			r.writeGroup(group)
		default:
			r.completeWrite(group)
			if len(w.queue) == 0 {
				return
			}
		}
	}
}

// takeWriteGroup merges the first messages of the queue. A snapshot starts a group of its own.
func (r *Replica) takeWriteGroup() *writeGroup {
	w, group := &r.writer, &writeGroup{}
	state := w.durable
	state.BaseIndex, state.BaseTerm, state.Incomplete = r.storage.base.index, r.storage.base.term, r.recovery.incomplete
	count, size := 0, 0
	for ; count < len(w.queue) && size < maxWriteBytes && (count == 0 || w.queue[count].GetSnapshot() == nil); count++ {
		message := w.queue[count]
		if metadata := message.GetSnapshot().GetMetadata(); metadata != nil {
			group.batch.Reset, state.BaseIndex, state.BaseTerm = true, metadata.GetIndex(), metadata.GetTerm()
		}
		if message.GetTerm() != 0 {
			state.Term, state.Vote, state.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
		}
		for _, entry := range message.GetEntries() {
			for len(group.entries) > 0 && group.entries[len(group.entries)-1].GetIndex() >= entry.GetIndex() {
				group.entries = group.entries[:len(group.entries)-1]
			}
			group.entries, size = append(group.entries, entry), size+len(entry.GetData())
		}
		group.responses = append(group.responses, message.GetResponses()...)
	}
	w.queue, w.queuedBytes = slices.Delete(w.queue, 0, count), w.queuedBytes-size
	group.batch.State = state
	for _, entry := range group.entries {
		group.batch.Entries = append(group.batch.Entries, newLogEntry(entry))
	}
	return group
}

// writeGroup repeats the write until it succeeds, so a full disk recovers when space returns.
func (r *Replica) writeGroup(group *writeGroup) {
	w := &r.writer
	r.offload(w.executor, func() error { return r.storage.log.Write(group.batch) }, func(err error) {
		if (err == nil) != (w.err == nil) {
			r.logger.Warn("log writes changed state", "failing", err != nil, "error", err)
			r.statusChanged = true
		}
		if w.err = err; err != nil {
			r.schedule(writeRetryInterval, func() { r.writeGroup(group) })
			return
		}
		w.finish(r.now())
		r.counters.SyncCount++
		if w.commitsMembership(group) {
			w.unsyncedMembership, r.statusChanged = 0, true
		}
		r.completeWrite(group)
		r.advanceWriter()
	})
}

func (r *Replica) completeWrite(group *writeGroup) {
	r.writer.durable = group.batch.State
	if group.batch.Reset {
		r.storage.reset(entryID{group.batch.State.BaseIndex, group.batch.State.BaseTerm})
		defer r.completeIncomingSnapshot() // It may start the next write.
	}
	r.storage.appendEntries(group.entries)
	r.storage.evictEntries(r.applied.Index, r.config.Limits.CacheBytes)
	for index, response := range group.responses {
		switch {
		case response.GetTo() == r.id:
			_ = r.node.Step(response) // Fails only if this replica is no longer a member.
		case !isSuperseded(response, group.responses[index+1:]):
			r.sendMessage(response)
		}
	}
}

// isSuperseded reports whether one of later acknowledges all that response does.
func isSuperseded(response *raftpb.Message, later []*raftpb.Message) bool {
	isAcknowledgement := func(message *raftpb.Message) bool {
		return message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetTerm() == response.GetTerm() && message.GetTo() == response.GetTo()
	}
	return isAcknowledgement(response) && slices.ContainsFunc(later, func(other *raftpb.Message) bool {
		return isAcknowledgement(other) && other.GetIndex() >= response.GetIndex()
	})
}

func (r *Replica) requestCheckpoint() {
	if !r.applier.isRequestingCheckpoint {
		r.applier.isRequestingCheckpoint = true
		r.offload(r.config.ApplyExecutor, func() error {
			r.config.StateMachine.RequestCheckpoint()
			return nil
		}, func(error) { r.applier.isRequestingCheckpoint = false })
	}
}
