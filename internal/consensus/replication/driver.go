package replication

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	maxMessageBytes  = 1 << 20
	maxInflightBytes = 16 << 20
	maxInflightCount = 256
	// maxApplyingBytes bounds the entries handed to the apply executor.
	maxApplyingBytes = 4 << 20
	// commitDelay is how long a new commit index waits for an append message that can carry it.
	commitDelay = 10 * time.Millisecond
)

// startRaft creates the Raft node, which is never ticked: its election timeout is not seeded.
func (r *Replica) startRaft(term, vote uint64) {
	r.storage.hardState = &raftpb.HardState{Term: &term, Vote: &vote, Commit: new(r.commitIndex)}
	r.storage.confState = newConfState(r.membership)
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.id, ElectionTick: 2, HeartbeatTick: 1, Storage: &r.storage, Applied: r.applied.Index,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, ReadOnlyOption: raft.ReadOnlySafe,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
		// reconcileMembers proposes one change at a time, and proposalQueue bounds uncommitted entries.
		DisableConfChangeValidation: true,
		MaxSizePerMsg:               maxMessageBytes, MaxCommittedSizePerReady: maxApplyingBytes,
		MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes,
		Logger: raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(r.logger.Handler(), slog.LevelError)}, r.logger},
	})
	if err != nil {
		panic(fatalError{err})
	}
	r.node, r.term, r.vote = node, term, vote
	// Raft takes its initial state as durable. This write precedes every one that has responses.
	r.enqueueWrite(&raftpb.Message{Term: &term, Vote: &vote, Commit: new(r.commitIndex)})
	r.handleRoleChange()
}

// raftLogger lowers Raft's notices and warnings to the debug level. The replica logs their causes.
type raftLogger struct {
	*raft.DefaultLogger
	logger *slog.Logger
}

func (l raftLogger) Infof(format string, arguments ...any) {
	if l.logger.Enabled(context.Background(), slog.LevelDebug) {
		l.logger.Debug(fmt.Sprintf(format, arguments...))
	}
}

func (l raftLogger) Warningf(format string, arguments ...any) { l.Infof(format, arguments...) }

// stepLocal steps a message of this replica. With a term other than 0 it makes Raft adopt that term.
func (r *Replica) stepLocal(messageType raftpb.MessageType, term uint64) {
	_ = r.node.Step(&raftpb.Message{Type: &messageType, From: new(raft.LocalAppendThread), Term: &term}) // Only proposals fail.
}

// adoptTerm makes the replica a follower without a leader in term, which exceeds its own.
func (r *Replica) adoptTerm(term uint64) { r.stepLocal(raftpb.MsgAppResp, term) }

func (r *Replica) stepPeerMessage(peer *peer, message *raftpb.Message) {
	if r.node == nil || r.isRemoved(r.id) {
		return
	}
	// A suspect's term is ahead on purpose. Its queries ask the leader for a new term, whereas
	// Raft's own response would depose the leader at once, after every start.
	if r.recovery.suspect && message.GetTerm() < r.term && message.GetType() != raftpb.MsgPreVote {
		return
	}
	switch {
	case !r.admitMessage(peer, message):
	case message.GetType() == raftpb.MsgTimeoutNow:
		r.storage.runCampaignStep(func() error { return r.node.Step(message) })
	default:
		_ = r.node.Step(message) // Fails only for a response from a replica that is not a member.
		r.handOverReplay(peer)
	}
}

// admitMessage applies the checks that depend on the replica's state.
func (r *Replica) admitMessage(peer *peer, message *raftpb.Message) bool {
	isCurrent := message.GetTerm() == r.term
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if message.GetTerm() >= r.term {
			r.election.lastContactTick = r.tickCount
		}
		if message.GetType() == raftpb.MsgHeartbeat {
			return message.GetCommit() <= r.lastIndex
		}
		if message.GetTerm() >= r.term {
			r.leaderCommitIndex = message.GetCommit()
		}
		return !r.writer.isFull()
	case raftpb.MsgAppResp:
		// Index 0 answers a message of an earlier term. Raft would take it for an empty log, and
		// start a snapshot.
		return !isCurrent || message.GetIndex() <= r.lastIndex && (message.GetIndex() > 0 || message.GetReject())
	case raftpb.MsgHeartbeatResp:
		if isCurrent {
			peer.lastResponseTick = r.tickCount
		}
		return !isCurrent || decodeReadContext(message) <= r.reads.sentContext
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return r.admitVoteRequest(peer, message)
	case raftpb.MsgPreVoteResp:
		return message.GetReject() || message.GetTerm() == r.term+1 // Raft would count a stale grant.
	case raftpb.MsgTimeoutNow:
		return r.canCampaign()
	default:
		return true
	}
}

func decodeReadContext(heartbeat *raftpb.Message) uint64 {
	if len(heartbeat.GetContext()) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(heartbeat.GetContext())
}

// processReady hands Raft's output to the network, the log writer and the applier.
func (r *Replica) processReady() {
	for r.node != nil && r.node.HasReady() {
		ready := r.node.Ready()
		r.recordReady(&ready)
		var voteRequests []*raftpb.Message
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgVote:
				// A candidate whose term is not durable could win that term twice.
				voteRequests = append(voteRequests, message)
			case raftpb.MsgStorageAppend:
				message.Responses = append(message.Responses, voteRequests...)
				r.enqueueWrite(message)
			case raftpb.MsgStorageApply:
				r.enqueueApply(message)
			default:
				r.sendMessage(message)
			}
		}
		for _, state := range ready.ReadStates {
			r.confirmReadRound(state)
		}
	}
}

func (r *Replica) recordReady(ready *raft.Ready) {
	if !raft.IsEmptySnap(ready.Snapshot) {
		r.lastIndex, r.lastTerm = ready.Snapshot.GetMetadata().GetIndex(), ready.Snapshot.GetMetadata().GetTerm()
		r.incoming.isInstalling = true
		r.setMembership(r.incoming.membership)
	}
	if count := len(ready.Entries); count > 0 {
		r.lastIndex, r.lastTerm = ready.Entries[count-1].GetIndex(), ready.Entries[count-1].GetTerm()
	}
	termChanged, voteChanged := false, false
	if state := ready.HardState; state != nil {
		termChanged, voteChanged = state.GetTerm() != r.term, state.GetVote() != r.vote
		r.term, r.vote, r.commitIndex = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	if ready.SoftState != nil {
		r.role, r.leaderID = ready.RaftState, ready.Lead
	}
	if termChanged || ready.SoftState != nil {
		r.handleRoleChange()
	}
	if (termChanged || voteChanged) && r.vote != 0 && r.leaderID == 0 {
		r.awaitElectionResult()
	}
}

func (r *Replica) sendMessage(message *raftpb.Message) {
	peer := r.getPeer(message.GetTo())
	if peer == nil {
		return
	}
	switch message.GetType() {
	case raftpb.MsgSnap:
		r.startOutgoingSnapshot(peer)
		return
	case raftpb.MsgHeartbeat:
		r.reads.sentContext = max(r.reads.sentContext, decodeReadContext(message))
		if peer.skipsReadRounds {
			return
		}
	case raftpb.MsgApp:
		end := entryID{message.GetIndex() + uint64(len(message.GetEntries())), message.GetTerm()}
		if len(message.GetEntries()) == 0 && end == peer.sentEnd {
			r.deferAppend(peer, message)
			return
		}
		peer.sentEnd, peer.deferredAppend = end, nil
	}
	r.transmitMessage(peer, message)
}

// deferAppend holds a message that carries only a commit index. Under load the next entry replaces
// it, which halves the frames per commit.
func (r *Replica) deferAppend(peer *peer, message *raftpb.Message) {
	peer.deferredAppend = message
	if r.deferredAppendTimer != nil {
		return
	}
	r.deferredAppendTimer = r.schedule(commitDelay, func() {
		r.deferredAppendTimer = nil
		for _, peer := range r.peers {
			if message := peer.deferredAppend; message != nil && r.isLeader() && message.GetTerm() == r.term {
				r.transmitMessage(peer, message)
			}
			peer.deferredAppend = nil
		}
	})
}

// collectProgress returns a leader's view of each member.
func (r *Replica) collectProgress() map[uint64]tracker.Progress {
	progress := map[uint64]tracker.Progress{}
	if r.isLeader() {
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, member tracker.Progress) { progress[id] = member })
	}
	return progress
}
