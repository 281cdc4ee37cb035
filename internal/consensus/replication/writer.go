package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/raftadapter"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/consensus/wal"
)

const (
	maxWriteBytes = 8 << 20
	// A follower ignores append messages while its write queue exceeds either of these.
	maxQueuedWriteCount = 4 * raftadapter.MaxInflightCount
	maxQueuedWriteBytes = 4 * raftadapter.MaxInflightBytes
	writeRetryInterval  = 100 * time.Millisecond
)

// logWriter orders Raft's storage messages. All that queue during one sync share the next.
type logWriter struct {
	*core
	latencyMeter
	logExecutor platform.Executor
	applier     *applier
	receiver    *snapshotReceiver
	// sendMessage sends a response that has waited for the disk.
	sendMessage func(*raftpb.Message)
	// setApplied reports the position of a snapshot once it is installed and the log continues it.
	setApplied func(statemachine.Position)

	queue       []*raftpb.Message
	queuedBytes int
	// durable is the state after the last completed batch. Its commit index may not be on disk.
	durable wal.State
	err     error
	// unsyncedMembership is the index of the active configuration, until the commit index on disk
	// has reached it, and otherwise 0. A group that restarted without that knowledge would wait for
	// the replicas that the configuration removed or demoted.
	unsyncedMembership uint64
}

// writeGroup is a run of storage messages that is written as one batch.
type writeGroup struct {
	batch     wal.Batch
	entries   []*raftpb.Entry
	responses []*raftpb.Message
	// hasStart is true if the group holds the state in which Raft started.
	hasStart bool
}

// commitsMembership reports whether writing group clears unsyncedMembership.
func (w *logWriter) commitsMembership(group *writeGroup) bool {
	return w.unsyncedMembership != 0 && group.batch.State.Commit >= w.unsyncedMembership
}

func (w *logWriter) isFull() bool {
	return len(w.queue) >= maxQueuedWriteCount || w.queuedBytes >= maxQueuedWriteBytes
}

func (w *logWriter) enqueue(message *raftpb.Message) {
	w.queue = append(w.queue, message)
	w.applier.announceAppend(message.GetEntries())
	for _, entry := range message.GetEntries() {
		w.queuedBytes += len(entry.GetData())
	}
	w.advance()
}

// advance starts the next write, if the writer is idle and something has changed. Afterwards the writer
// is busy or its queue is empty.
func (w *logWriter) advance() {
	for !w.isBusy {
		group := w.takeGroup()
		unchanged := w.durable
		unchanged.Commit = group.batch.State.Commit
		switch {
		case group.batch.Reset:
			// The snapshot is installed after the entries that are already queued.
			w.start(w.now(), w.tickCount)
			w.applier.enqueue(&applyJob{install: w.receiver.incoming.install, done: func() { w.write(group) }})
		case len(group.entries) > 0 || group.batch.State != unchanged || w.commitsMembership(group):
			w.start(w.now(), w.tickCount)
			w.write(group)
		default:
			w.completeWrite(group)
			if len(w.queue) == 0 {
				return
			}
		}
	}
}

// takeGroup merges the first messages of the queue. A snapshot starts a group of its own.
func (w *logWriter) takeGroup() *writeGroup {
	group := &writeGroup{batch: wal.Batch{State: w.durable}}
	state := &group.batch.State
	state.BaseIndex = w.storage.base.Index
	state.BaseTerm = w.storage.base.Term
	state.Incomplete = w.recovery.IsIncomplete()
	count := 0
	size := 0
	for _, message := range w.queue {
		if size >= maxWriteBytes || (count > 0 && message.GetSnapshot() != nil) {
			break
		}
		size += group.addMessage(message)
		count++
	}
	w.queue = slices.Delete(w.queue, 0, count)
	w.queuedBytes -= size
	for _, entry := range group.entries {
		group.batch.Entries = append(group.batch.Entries, newLogEntry(entry))
	}
	return group
}

// addMessage returns the size of the entries in message. They may replace earlier ones of the group.
func (g *writeGroup) addMessage(message *raftpb.Message) (size int) {
	state := &g.batch.State
	g.hasStart = g.hasStart || message.GetType() != raftpb.MsgStorageAppend
	if metadata := message.GetSnapshot().GetMetadata(); metadata != nil {
		g.batch.Reset = true
		state.BaseIndex = metadata.GetIndex()
		state.BaseTerm = metadata.GetTerm()
	}
	if message.GetTerm() != 0 {
		state.Term = message.GetTerm()
		state.Vote = message.GetVote()
		state.Commit = message.GetCommit()
	}
	for _, entry := range message.GetEntries() {
		for len(g.entries) > 0 && g.entries[len(g.entries)-1].GetIndex() >= entry.GetIndex() {
			g.entries = g.entries[:len(g.entries)-1]
		}
		g.entries = append(g.entries, entry)
		size += len(entry.GetData())
	}
	g.responses = append(g.responses, message.GetResponses()...)
	return size
}

// write repeats the write until it succeeds, so a full disk recovers when space returns.
func (w *logWriter) write(group *writeGroup) {
	log := w.storage.log
	w.offload(w.logExecutor, func() error { return log.Write(group.batch) }, func(err error) {
		if (err == nil) != (w.err == nil) {
			w.logger.Warn("log writes changed state", "failing", err != nil, "error", err)
			w.statusChanged = true
		}
		w.err = err
		if err != nil {
			w.schedule(writeRetryInterval, func() { w.write(group) })
			return
		}
		w.finish(w.now())
		w.counters.SyncCount++
		if w.commitsMembership(group) {
			w.unsyncedMembership = 0
			w.statusChanged = true
		}
		w.completeWrite(group)
		w.advance()
	})
}

func (w *logWriter) completeWrite(group *writeGroup) {
	if invariants.Enabled {
		w.checkWrite(group)
	}
	state := group.batch.State
	w.durable = state
	if group.batch.Reset {
		w.storage.reset(statemachine.EntryID{Index: state.BaseIndex, Term: state.BaseTerm})
	}
	w.storage.appendEntries(group.entries)
	w.storage.evictEntries(w.applied.Index, w.raft.CommitIndex, w.config.Limits.CacheBytes)
	for index, response := range group.responses {
		switch {
		case response.GetTo() == w.id:
			w.raft.StepResponse(response)
		case !isSuperseded(response, group.responses[index+1:]):
			w.sendMessage(response)
		}
	}
	if group.batch.Reset {
		w.setApplied(w.receiver.finishInstallation()) // This comes last, because it may start the next write.
	}
}

// checkWrite asserts that group revokes no term, vote or applied entry.
func (w *logWriter) checkWrite(group *writeGroup) {
	state := group.batch.State
	// A start records the replica's own ID, only so that it grants no further vote in that term.
	isStartVote := group.hasStart && state.Vote == w.id
	changesVote := state.Term == w.durable.Term && w.durable.Vote != 0 && state.Vote != w.durable.Vote && !isStartVote
	if state.Term < w.durable.Term || changesVote {
		invariants.Fail("log state %+v follows %+v", state, w.durable)
	}
	if len(group.entries) > 0 && group.entries[0].GetIndex() <= w.applied.Index {
		invariants.Fail("entry %d is written, but %d is applied", group.entries[0].GetIndex(), w.applied.Index)
	}
}

// isSuperseded reports whether one of later acknowledges all that response does.
func isSuperseded(response *raftpb.Message, later []*raftpb.Message) bool {
	isAcknowledgement := func(message *raftpb.Message) bool {
		hasSameReceiver := message.GetTerm() == response.GetTerm() && message.GetTo() == response.GetTo()
		return message.GetType() == raftpb.MsgAppResp && !message.GetReject() && hasSameReceiver
	}
	return isAcknowledgement(response) && slices.ContainsFunc(later, func(other *raftpb.Message) bool {
		return isAcknowledgement(other) && other.GetIndex() >= response.GetIndex()
	})
}
