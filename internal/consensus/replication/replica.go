package replication

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// shutdownTimeout bounds the wait for another replica to take over.
	shutdownTimeout      = time.Second
	shutdownPollInterval = 2 * time.Millisecond
)

// Replica is one member of a group. Its methods are safe for concurrent use and never block.
// Callbacks run on Config.ApplyExecutor.
type Replica struct {
	*core

	// The parts. Each refers only to earlier ones.
	peers         *peerSet
	holders       *holderRegistry
	reach         *reachMonitor
	starvation    *starvationMeter
	network       *network
	linkProber    *linkProber
	clock         groupClock
	catchUp       *catchUpLimiter
	sender        *snapshotSender
	receiver      *snapshotReceiver
	proposals     *proposalQueue
	reads         *readQueue
	inbox         *inbox
	applier       *applier
	writer        *logWriter
	retention     *logRetention
	health        *health
	reconfigurer  *reconfigurer
	campaigner    *campaigner
	leader        *leader
	recoverer     *recoverer
	leaderMonitor *leaderMonitor
	space         *spaceMonitor
	reporter      *statusReporter
}

// Start joins the group. No callback runs before it.
func (r *Replica) Start() {
	r.config.Mux.Register(transport.KindRaft, transport.RoleNode, connectionHandler{r})
	r.submit(r.recoverer.advance)
	platform.Repeat(r.executor, timing.RaftTick, func() { r.runTask(r.tick) })
}

// Status returns the latest status without locking or allocating.
func (r *Replica) Status() *Status { return r.reporter.status.Load() }

// Now returns the cluster time in Unix milliseconds.
func (r *Replica) Now() int64 { return r.config.Clock.Now() }

// Propose queues one entry, ahead of those of Config.Source unless it is background work. Proposals are
// appended in call order, and wait during a leadership transfer.
func (r *Replica) Propose(proposal Proposal) { r.inbox.addProposal(proposal) }

// NotifyProposal reports that Config.Source has a proposal. Repeated calls are cheap.
func (r *Replica) NotifyProposal() { r.proposals.notifySource() }

// ReadBarrier calls done once a quorum round that started after this call has confirmed that this
// replica led in term, and the state machine has applied all that was committed before the call.
// Concurrent calls share a round. err matches ErrNotLeader or ErrOverloaded.
func (r *Replica) ReadBarrier(done func(term uint64, err error)) {
	r.inbox.addRead(readCallback{done: done})
}

// ConfirmTerm is ReadBarrier without the wait for the state machine. done must not block. Successful calls
// complete in order.
func (r *Replica) ConfirmTerm(done func(term uint64, err error)) {
	r.inbox.addRead(readCallback{done: done, skipsApply: true})
}

// TransferLeadership asks a leader to hand over to the voter replicaID, or to the best one if replicaID
// is 0. It does nothing unless that voter is healthy, no more impaired than this replica and, if it
// is named, does not lag.
func (r *Replica) TransferLeadership(replicaID uint64) {
	r.submit(func() { r.leader.startTransfer(replicaID) })
}

// AnnounceCommits makes a leader send its commit index now, instead of with its next entry or heartbeat.
func (r *Replica) AnnounceCommits() { r.submit(r.network.sendDeferredAppends) }

// CheckLeader tells a follower that a caller has turned to it, as callers do when the leader is silent. In a quiet
// group it then probes the leader without waiting for the next heartbeat. Repeated calls are cheap.
func (r *Replica) CheckLeader() { r.leaderMonitor.requestCheck() }

// Disqualify makes the replica give up its leadership, serve no request and send no snapshot, because its state
// machine is wrong. It still stores entries and votes, and sends its log if no other replica can be elected without
// that. [Status.CanRebuild] says when it may be erased.
func (r *Replica) Disqualify() {
	r.submit(func() {
		r.isDisqualified = true
		for _, peer := range r.peers.all {
			r.sender.close(peer)
		}
		r.leader.startTransfer(0)
	})
}

// UpdateAddresses tells the replica where else to look for members. It changes no configuration.
func (r *Replica) UpdateAddresses(members []*pb.Member) {
	r.submit(func() { r.peers.addAddressHints(members) })
}

// ConfirmMembership states that, since this replica's start, the catalog has listed it, and had not begun to replace
// any of stayingIDs. departingIDs is the other replicas that it has listed.
func (r *Replica) ConfirmMembership(stayingIDs, departingIDs []uint64) {
	r.submit(func() { r.recoverer.confirmMembership(stayingIDs, departingIDs) })
}

// WaiveConfirmation states that the catalog has answered, but cannot confirm members until a forced recovery, which
// needs this group's leader.
func (r *Replica) WaiveConfirmation() {
	r.submit(func() { r.recovery.SetRequiresCatalog(false) })
}

// SetDesiredMembers makes a leader move the group towards the voters members: it updates addresses,
// adds learners, waits until they have caught up, and swaps the voters atomically. Other replicas
// only use the addresses, so repeat the call on each new leader until Status shows the result.
// A list that names a removed replica is stale, and removes nobody.
func (r *Replica) SetDesiredMembers(members []*pb.Member) {
	desired := membership.New(r.config.Group, members)
	if err := membership.Validate(desired); err != nil {
		r.logger.Warn("ignoring desired members", "error", err)
		return
	}
	r.submit(func() {
		r.peers.addAddressHints(desired.Members)
		if r.raft.LeaderID == 0 || r.isLeader() {
			r.reconfigurer.desired = desired.Members
		}
	})
}

// Shutdown hands over leadership, reports the outcome of every proposal, closes the log and calls
// done. The state machine is not called afterwards. Call it once, also after a failure.
func (r *Replica) Shutdown(done func()) {
	r.executor.Submit(func() {
		r.shuttingDown = true
		r.continueShutdown(r.now()+shutdownTimeout, done)
	})
}

func (r *Replica) continueShutdown(deadline time.Duration, done func()) {
	r.runTask(func() { r.leader.startTransfer(0) })
	if !r.canStop() && !r.stopped.Load() && r.now() < deadline {
		r.executor.After(shutdownPollInterval, func() { r.continueShutdown(deadline, done) })
		return
	}
	r.stop()
	r.executor.Close()
	// Each executor finishes its running task before the next step releases what that task uses.
	r.config.ApplyExecutor.Submit(func() {
		r.snapshotExecutor.Submit(func() {
			r.snapshotExecutor.Close()
			r.writer.logExecutor.Submit(func() {
				r.writer.logExecutor.Close()
				if err := r.storage.log.Close(); err != nil {
					r.logger.Warn("closing the log failed", "error", err)
				}
				r.config.ApplyExecutor.Submit(done)
			})
		})
	})
}

// canStop reports whether stopping now would cost the group no election, and no proposal its outcome.
func (r *Replica) canStop() bool {
	isNewLeader := r.isLeader() && !r.isEstablishedLeader()
	awaitsSuccessor := r.raft.LeaderID == 0 && r.campaigner.election.LastLeaderID() == r.id
	isHandingOver := r.leader.isTransferring() || r.leader.isRenewing || isNewLeader || awaitsSuccessor
	return !isHandingOver && len(r.proposals.pending) == 0 && r.applier.current == nil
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
	wasStopped := r.stopped.Swap(true)
	if wasStopped {
		return
	}
	r.raft.Role = raft.StateFollower
	r.raft.LeaderID = 0
	r.leader.isRenewing = false
	r.leader.transfer = transfer{}
	r.statusChanged = true
	r.reporter.publishChanges()
	r.inbox.close()
	r.proposals.dropWaiting(ErrNotLeader)
	r.proposals.abandonPending()
	r.reads.failAll()
	job := r.applier.current
	incoming := r.receiver.incoming
	r.config.ApplyExecutor.Submit(func() {
		if job != nil {
			job.abandon()
		}
		if incoming != nil { // After a running Install.
			r.snapshotExecutor.Submit(incoming.abortWriter)
		}
	})
	if incoming != nil {
		incoming.conn.Close()
	}
	for _, peer := range r.peers.all {
		r.sender.close(peer)
		peer.closeLinks()
	}
}
