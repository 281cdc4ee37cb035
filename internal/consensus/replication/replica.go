package replication

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// tickInterval is the period of heartbeats. Timeouts that detect an unresponsive peer count ticks, not
// time: a process that was paused or starved does not report its peers as unresponsive.
const tickInterval = timing.RaftTick

// shutdownTimeout bounds the wait for another replica to take over.
const shutdownTimeout = time.Second

// Replica is one member of a group. Its methods are safe for concurrent use and never block.
// Callbacks run on Config.ApplyExecutor.
type Replica struct {
	config           Config
	id               uint64
	logger           *slog.Logger
	executor         platform.Executor
	snapshotExecutor platform.Executor

	inbox   inbox
	status  atomic.Pointer[Status]
	stopped atomic.Bool

	// The remaining fields belong to executor.

	node    *raft.RawNode // Nil until the replica has chosen its start term.
	storage logStorage
	// Raft's state as of the last Ready, which is current at the start of each task.
	role                             raft.StateType
	term, vote, leaderID             uint64
	lastIndex, lastTerm, commitIndex uint64
	applied                          Position

	// leaderCommitIndex is from the last append message. Unlike commitIndex, it may exceed lastIndex.
	leaderCommitIndex uint64

	// membership is active in Raft. newestMembership is the newest known to be committed.
	membership, newestMembership *pb.Membership
	encodedMembership            []byte

	peers           []*peer // Ordered by ID.
	sendBuffer      []byte
	tickCount       int64
	writer          logWriter
	applier         applier
	proposals       proposalQueue
	pause           proposalPause
	reads           readQueue
	election        election
	transfer        transfer
	recovery        recovery
	reconfiguration reconfiguration
	incoming        *incomingSnapshot
	disk            diskState
	growth          logGrowth

	deferredAppendTimer platform.Timer
	leadership          Leadership // As last reported to the observer.
	statusChanged       bool
	counters            Counters
	shuttingDown        bool
	impairment          Impairment
	isDisqualified      bool
}

// Start joins the group. No callback runs before it.
func (r *Replica) Start() {
	r.config.Mux.Register(transport.KindRaft, transport.RoleNode, connectionHandler{r})
	r.submit(r.advanceRecovery)
	platform.Repeat(r.executor, tickInterval, func() { r.runTask(r.tick) })
}

// submit runs task on the Raft executor, unless the replica stops first.
func (r *Replica) submit(task func()) { r.executor.Submit(func() { r.runTask(task) }) }

func (r *Replica) schedule(delay time.Duration, task func()) platform.Timer {
	return r.executor.After(delay, func() { r.runTask(task) })
}

// offload runs work on executor, and then done on the Raft executor.
func (r *Replica) offload(executor platform.Executor, work func() error, done func(error)) {
	executor.Submit(func() {
		if !r.stopped.Load() {
			err := work()
			r.submit(func() { done(err) })
		}
	})
}

// runTask runs task and then all the work that it has enabled.
func (r *Replica) runTask(task func()) {
	if r.stopped.Load() {
		return
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case fatalError:
			r.fail(cause.err)
		default:
			panic(cause)
		}
	}()
	task()
	if r.stopped.Load() {
		return
	}
	r.processReady()
	r.advanceApplier() // A postponed replay resumes.
	r.publishChanges() // First, so that a caller whose request is dropped knows the new leader.
	r.advanceProposals()
	r.advanceReads()
}

func (r *Replica) tick() {
	r.tickCount++
	r.statusChanged = true
	r.updateImpairment()
	r.closeUnresponsiveConnections()
	r.expireSnapshots()
	r.expireProposals()
	if r.recovery.suspect || r.leaderID == 0 && r.tickCount%leaderlessQueryTicks == 0 {
		r.advanceRecovery()
	}
	if r.node == nil {
		return
	}
	r.measureLogGrowth()
	r.truncateLog()
	if r.isLeader() {
		r.tickLeader()
	} else {
		r.tickFollower()
	}
}

func (r *Replica) now() time.Duration { return r.config.Platform.Monotonic() }

// Shutdown hands over leadership, reports the outcome of every proposal, closes the log and calls
// done. The state machine is not called afterwards. Call it once, also after a failure.
func (r *Replica) Shutdown(done func()) {
	r.executor.Submit(func() {
		r.shuttingDown = true
		r.continueShutdown(r.now()+shutdownTimeout, done)
	})
}

func (r *Replica) continueShutdown(deadline time.Duration, done func()) {
	const pollInterval = 2 * time.Millisecond
	r.runTask(func() { r.startTransfer(0) })
	isHandingOver := r.transfer.target != 0 || r.election.isRenewing || r.isLeader() && !r.isEstablishedLeader() ||
		r.leaderID == 0 && r.election.lastLeaderID == r.id || len(r.proposals.pending) > 0 || r.applier.current != nil
	if isHandingOver && !r.stopped.Load() && r.now() < deadline {
		r.executor.After(pollInterval, func() { r.continueShutdown(deadline, done) })
		return
	}
	r.stop()
	r.executor.Close()
	// Each executor finishes its running task before the next step releases what that task uses.
	r.config.ApplyExecutor.Submit(func() {
		r.snapshotExecutor.Submit(func() {
			r.snapshotExecutor.Close()
			r.writer.executor.Submit(func() {
				r.writer.executor.Close()
				if err := r.storage.log.Close(); err != nil {
					r.logger.Warn("closing the log failed", "error", err)
				}
				r.config.ApplyExecutor.Submit(done)
			})
		})
	})
}

// fail stops the replica after an error that it cannot recover from.
func (r *Replica) fail(err error) {
	err = fmt.Errorf("replica %d of group %d stopped: %w", r.id, r.config.Group, err)
	r.logger.Error("replica failed", "error", err)
	r.stop()
	r.config.ApplyExecutor.Submit(func() { r.config.Observer.HandleFailure(err) })
}

// stop leaves the group and completes every outstanding request.
func (r *Replica) stop() {
	if r.stopped.Swap(true) {
		return
	}
	r.role, r.leaderID, r.election.isRenewing, r.transfer, r.statusChanged = raft.StateFollower, 0, false, transfer{}, true
	r.publishChanges()
	r.inbox.close()
	r.drainInbox()
	r.dropQueuedProposals(ErrNotLeader)
	r.abandonProposals()
	r.failReads()
	job, incoming := r.applier.current, r.incoming
	r.config.ApplyExecutor.Submit(func() {
		if job != nil {
			job.abandon(r.config.Observer)
		}
		if incoming != nil { // After a running Install.
			r.snapshotExecutor.Submit(incoming.abortWriter)
		}
	})
	if incoming != nil {
		incoming.conn.Close()
	}
	for _, peer := range r.peers {
		r.disconnectPeer(peer)
	}
}
