package replication

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// This file passes each event on the Raft executor to the parts that it concerns: ticks, frames, closed
// connections and Raft's output.

// executeTask is core.runTask.
func (r *Replica) executeTask(task func()) {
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
	r.dispatchReady()
	r.applier.advance()         // A postponed replay resumes.
	r.reporter.publishChanges() // First, so that a caller whose request is dropped knows the new leader.
	r.advanceRequests()
}

// advanceRequests starts, holds or fails the waiting proposals and reads.
func (r *Replica) advanceRequests() {
	if !r.leader.holdsRequests() {
		r.proposals.dropWaiting(ErrNotLeader)
		r.reads.failAll()
		return
	}
	if r.writer.err != nil {
		r.proposals.dropWaiting(fmt.Errorf("%w: %w", ErrLogUnwritable, r.writer.err))
	} else if r.leader.canPropose() && !r.peers.advanceProbe(r.proposals.countUncommitted() > 0) {
		r.proposals.appendWaiting()
	}
	r.reads.startRound()
}

func (r *Replica) tick() {
	r.tickCount++
	r.statusChanged = true
	r.health.tick()
	r.network.closeUnresponsiveConnections()
	r.sender.tick()
	r.receiver.tick()
	r.proposals.tick()
	r.holders.saveChanges()
	r.recoverer.tick()
	r.reporter.waits.tick()
	if !r.raft.IsStarted() {
		return
	}
	r.catchUp.tick()
	r.retention.tick(r.leader.isRenewing)
	r.leader.expireHandover()
	if r.isLeader() {
		r.network.dropAcknowledgedAppends()
		r.network.sendDeferredAppends()
		r.leader.tick()
	} else {
		r.clock.tickFollower()
		r.campaigner.tickFollower()
		r.space.tick()
		r.recoverer.exchangeRates()
	}
}

// connectionHandler decodes frames on their connection's goroutine.
type connectionHandler struct{ replica *Replica }

func (h connectionHandler) HandleFrame(conn transport.Conn, kind transport.Kind, payload []byte) error {
	r := h.replica
	if kind != transport.KindRaft || r.stopped.Load() {
		return errors.New("no replica serves this frame")
	}
	f, err := decodeFrame(payload)
	if err != nil {
		return err
	}
	if f.group != r.config.Group || f.to != r.id {
		return fmt.Errorf("frame for replica %d of group %d reached replica %d of group %d",
			f.to, f.group, r.id, r.config.Group)
	}
	r.runOrSubmit(func() { r.handleFrame(conn, f) })
	return nil
}

func (h connectionHandler) HandleClose(conn transport.Conn, cause error) {
	h.replica.submit(func() { h.replica.handleClose(conn, cause) })
}

func (r *Replica) handleFrame(conn transport.Conn, f *frame) {
	peer := r.peers.findOrAdd(f.from)
	if peer == nil {
		if f.frameType == frameQuery || f.frameType == frameMessage {
			r.recoverer.sendReply(conn, f.from, f.report.GetNonce(), pb.PeerReport_ADMITTED) // Tells a removed replica.
		}
		return
	}
	if f.report != nil && !r.admitSender(conn, peer, f) {
		return
	}
	r.network.recordFrame(conn, peer, f)
	r.leaderMonitor.recordFrame(f)
	r.recoverer.revokeStaleDeclaration(f)
	if f.hasSenderState() {
		r.clock.observePeer(peer)
	}
	switch f.frameType {
	case frameMessage:
		r.handleMessage(peer, f.message)
	case frameQuery:
		r.recoverer.sendReply(conn, peer.id, f.report.Nonce, r.holders.getAdmission(peer))
		r.recoverer.handleQuery(peer, f.report)
		r.sender.handleRequest(peer, f.report)
	case frameReply:
		if conn == peer.links[laneProbe].dialed {
			r.linkProber.recordReply(peer)
		}
		r.recoverer.handleReply(peer, f.report)
	case frameSnapshotChunk:
		r.receiver.handleChunk(conn, peer.id, f.chunk)
	case frameSnapshotAcknowledgement:
		r.sender.handleAcknowledgement(conn, peer, int(f.maxWindow))
	}
}

// admitSender reports whether a query or reply is from the process that runs the ID of peer.
func (r *Replica) admitSender(conn transport.Conn, peer *peer, f *frame) bool {
	admission := r.holders.classifySender(peer, f)
	switch {
	case admission == pb.PeerReport_ADMITTED:
		return true
	case f.frameType == frameQuery:
		r.recoverer.sendReply(conn, peer.id, f.report.Nonce, admission)
	case admission == pb.PeerReport_REFUSED:
		conn.Close() // The next dial tries another address.
	}
	return false
}

func (r *Replica) handleClose(conn transport.Conn, cause error) {
	r.receiver.handleClose(conn)
	for _, peer := range r.peers.all {
		r.sender.handleClose(peer, conn)
		hasLostRequest := r.network.handleClose(peer, conn, cause)
		if hasLostRequest {
			r.reads.repeatRound() // The round may have left out the voter that is needed now.
		}
	}
}

func (r *Replica) handleMessage(peer *peer, message *raftpb.Message) {
	if !r.raft.IsStarted() || r.isRemoved(r.id) || !r.admitMessage(peer, message) {
		return
	}
	isStepped := r.raft.StepPeerMessage(message)
	if isStepped && message.GetType() != raftpb.MsgTimeoutNow {
		r.leader.handOverReplay(peer)
	}
}

// admitMessage records what message shows about peer, and reports whether Raft may see it.
func (r *Replica) admitMessage(peer *peer, message *raftpb.Message) bool {
	messageType := message.GetType()
	isStale := message.GetTerm() < r.raft.Term
	// A suspect's term is ahead on purpose. Its queries ask the leader for a new term, whereas
	// Raft's own response would depose the leader at once, after every start.
	if isStale && r.recovery.IsSuspect() && messageType != raftpb.MsgPreVote {
		return false
	}
	switch messageType {
	case raftpb.MsgHeartbeat:
		if !isStale {
			r.leaderMonitor.recordMessage()
		}
	case raftpb.MsgApp:
		if !isStale {
			r.leaderMonitor.recordMessage()
			r.leaderCommitIndex = message.GetCommit()
		}
		return !r.writer.isFull() && r.health.admitEntries(message.GetEntries()) && r.admitAttachments(peer, message)
	case raftpb.MsgHeartbeatResp:
		if message.GetTerm() == r.raft.Term {
			peer.lastResponseTick = r.tickCount
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return r.recoverer.acceptsQuorumOf(message) && r.recoverer.acceptsDeclarationOf(message) &&
			r.campaigner.admitVoteRequest(peer, message)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		// The candidate's own vote may have relied on a declaration that it has revoked since.
		hasOwnVote := r.recovery.CanVoteFor(r.newestMembership, r.raft.Last)
		return message.GetReject() || hasOwnVote
	case raftpb.MsgTimeoutNow:
		return r.campaigner.canCampaign()
	}
	return true
}

// dispatchReady is core.processReady.
func (r *Replica) dispatchReady() {
	for ready, found := r.raft.TakeReady(); found; ready, found = r.raft.TakeReady() {
		if ready.HasSnapshot {
			r.reconfigurer.activate(r.receiver.startInstallation())
		}
		if ready.HasRoleChanged {
			r.handleRoleChange()
		}
		r.health.commits.latency.observeLog()
		if ready.HasVoted {
			r.campaigner.handleVote()
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				r.writer.enqueue(message)
			case raftpb.MsgStorageApply:
				r.enqueueEntries(message)
			default:
				r.sendMessage(message)
			}
		}
		for _, state := range ready.ReadStates {
			r.reads.confirmRound(state)
		}
	}
}

// handleRoleChange follows each change of term, role or leader.
func (r *Replica) handleRoleChange() {
	r.reads.repeatRound()
	r.health.handleRoleChange()
	r.campaigner.handleRoleChange()
	r.leaderMonitor.handleRoleChange()
	r.receiver.handleRoleChange()
	if r.raft.LeaderID == 0 {
		return
	}
	r.leaderChangeTick = r.tickCount
	r.proposals.lastLeaderTick = r.tickCount
	r.leader.handleNewLeader()
	r.reconfigurer.handleNewLeader()
}

func (r *Replica) sendMessage(message *raftpb.Message) {
	switch peer := r.peers.find(message.GetTo()); {
	case peer == nil:
	case message.GetType() == raftpb.MsgSnap:
		r.sender.start(peer)
	default:
		r.network.sendMessage(peer, message)
	}
}

// enqueueEntries hands committed entries to the state machine. Their configurations take effect at once.
func (r *Replica) enqueueEntries(message *raftpb.Message) {
	entries := make([]statemachine.Entry, len(message.GetEntries()))
	for index, source := range message.GetEntries() {
		entry := &entries[index]
		if source.GetType() == raftpb.EntryConfChangeV2 {
			r.reconfigurer.applyEntry(source)
			r.network.sendDeferredAppends() // A configuration takes effect on a follower when it learns of the commit.
		}
		contents, _ := decodeEntryContents(source)
		entry.Time = contents.time
		entry.Data = contents.data
		entry.AttachmentPaths = r.listAttachmentPaths(contents)
		entry.Index = source.GetIndex()
		entry.Term = source.GetTerm()
		entry.Membership = r.reconfigurer.encoded
	}
	last := entries[len(entries)-1].Position
	r.applier.enqueue(&applyJob{entries: entries, done: func() {
		for _, response := range message.GetResponses() {
			r.raft.StepResponse(response)
		}
		r.setApplied(last)
	}})
}

func (r *Replica) setApplied(position statemachine.Position) {
	if invariants.Enabled && (position.Index < r.applied.Index || position.Term < r.applied.Term) {
		invariants.Fail("applied entry %+v follows %+v", position.ID(), r.applied.ID())
	}
	r.applied = position
	if r.isEstablishedLeader() {
		r.leader.isRenewing = false
		r.campaigner.election.RecordCommit()
	}
	r.storage.evictEntries(position.Index, r.raft.CommitIndex, r.config.Limits.CacheBytes)
	r.recoverer.handleApplied()
	r.leader.advancePromotion()
}

// handleJobEnd tells the observer and the readers of a job of the applier before the next one starts.
func (r *Replica) handleJobEnd() {
	r.reporter.publishChanges()
	r.reads.releaseApplied()
}
