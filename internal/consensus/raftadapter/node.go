// Package raftadapter is the only code that drives etcd/raft, and holds all that Hollowbrook assumes
// about that library beyond its documentation.
//
// The library is never ticked, because its election timeout has no seed, and it assumes that a disk never
// forgets. So [Node] steers it with messages that no peer has sent. contract_test.go checks each such
// use against the bare library: an upgrade that changes one fails there.
package raftadapter

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The limits of replication to one follower, and of the entries that wait for the state machine.
const (
	MaxMessageBytes  = 1 << 20
	MaxInflightBytes = 16 << 20
	MaxInflightCount = 256
	maxApplyingBytes = 4 << 20
)

const (
	readContextSize = 8
	// transferContext is Raft's mark on a vote request that ignores the current leader.
	transferContext = "CampaignTransfer"
	// localSender is the sender of the messages that Node makes up. No replica has this ID, so Raft's
	// responses to them reach nobody.
	localSender = raft.LocalAppendThread
)

// Config describes a node.
type Config struct {
	ID     uint64
	Log    Log
	Logger *slog.Logger
	// GetSnapshotID returns a position at which a snapshot could be taken.
	GetSnapshotID func() statemachine.EntryID
	// LimitEntries returns how many of maxBytes Raft may now read from index on. If that is negative,
	// Raft gets no entry, and continues at the follower's next response. It may read the progress.
	LimitEntries func(index uint64, maxBytes int64) int64
}

// State is Raft's state as of the last [Node.TakeReady].
type State struct {
	Role                 raft.StateType
	Term, Vote, LeaderID uint64
	// Last is the last entry, which may not be durable yet.
	Last        statemachine.EntryID
	CommitIndex uint64
}

// Node is one replica's Raft state machine, with asynchronous storage writes. It is not safe for
// concurrent use. Before [Node.Start], only State and IsStarted are valid.
type Node struct {
	State
	storage storage
	raw     *raft.RawNode
	// configuration is the one that Raft uses. offeredConfiguration is that of the last offered snapshot.
	configuration, offeredConfiguration *pb.Membership
	// readContext is the highest heartbeat context of this leadership. Raft panics on a higher response.
	readContext uint64
}

// New returns a node that has not started, with the term and commit index of its disk.
func New(config Config, storedTerm, commitIndex uint64) *Node {
	last := statemachine.EntryID{Index: config.Log.LastIndex()}
	last.Term = config.Log.Term(last.Index)
	return &Node{State: State{Term: storedTerm, Last: last, CommitIndex: commitIndex}, storage: storage{Config: config}}
}

// IsStarted reports whether Start has been called.
func (n *Node) IsStarted() bool { return n.raw != nil }

// Start begins as a follower that has voted for itself in term, so that it grants no vote in it. Raft
// takes that state as durable. The caller must therefore write the result before any other message.
func (n *Node) Start(term, appliedIndex uint64, configuration *pb.Membership) (write *raftpb.Message, err error) {
	id := n.storage.ID
	n.storage.hardState = &raftpb.HardState{Term: &term, Vote: &id, Commit: new(n.CommitIndex)}
	n.storage.confState = newConfState(configuration)
	n.raw, err = raft.NewRawNode(&raft.Config{
		ID: id, ElectionTick: 2, HeartbeatTick: 1, Storage: &n.storage, Applied: appliedIndex,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, ReadOnlyOption: raft.ReadOnlySafe,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
		// The caller proposes one configuration at a time, and bounds the uncommitted entries.
		DisableConfChangeValidation: true,

		MaxSizePerMsg: MaxMessageBytes, MaxCommittedSizePerReady: maxApplyingBytes,
		MaxInflightMsgs: MaxInflightCount, MaxInflightBytes: MaxInflightBytes,
		Logger: newLogger(n.storage.Logger),
	})
	if err != nil {
		return nil, err
	}
	n.Term = term
	n.Vote = id
	n.configuration = configuration
	return &raftpb.Message{Term: &term, Vote: &id, Commit: new(n.CommitIndex)}, nil
}

// Ready is a batch of Raft's output.
type Ready struct {
	// Messages are for peers, or of the types MsgStorageAppend and MsgStorageApply, whose responses the
	// caller delivers once it has done their work.
	Messages   []*raftpb.Message
	ReadStates []raft.ReadState
	// HasSnapshot is true if Raft has accepted the offered snapshot.
	HasSnapshot bool
	// HasRoleChanged is true if the term, the role or the leader has changed.
	HasRoleChanged bool
	// HasVoted is true if the node has voted in an election that has no result yet.
	HasVoted bool
}

// TakeReady updates State and returns the pending output, or false if there is none.
func (n *Node) TakeReady() (Ready, bool) {
	if n.raw == nil || !n.raw.HasReady() {
		return Ready{}, false
	}
	source := n.raw.Ready()
	previous := n.State
	ready := Ready{ReadStates: source.ReadStates, HasSnapshot: !raft.IsEmptySnap(source.Snapshot)}
	if ready.HasSnapshot {
		n.configuration = n.offeredConfiguration
		metadata := source.Snapshot.GetMetadata()
		n.Last = statemachine.EntryID{Index: metadata.GetIndex(), Term: metadata.GetTerm()}
	}
	if count := len(source.Entries); count > 0 {
		last := source.Entries[count-1]
		n.Last = statemachine.EntryID{Index: last.GetIndex(), Term: last.GetTerm()}
	}
	if state := source.HardState; state != nil {
		n.Term = state.GetTerm()
		n.Vote = state.GetVote()
		n.CommitIndex = state.GetCommit()
	}
	if source.SoftState != nil {
		n.Role = source.RaftState
		n.LeaderID = source.Lead
	}
	ready.HasRoleChanged = n.Term != previous.Term || source.SoftState != nil
	isNewVote := n.Term != previous.Term || n.Vote != previous.Vote
	ready.HasVoted = isNewVote && n.Vote != 0 && n.LeaderID == 0
	if ready.HasRoleChanged {
		n.readContext = 0
	}
	ready.Messages = n.orderMessages(source.Messages)
	return ready, true
}

// orderMessages moves the vote requests behind the write of their term. Raft would send them at once,
// and a candidate whose term is not durable could win that term twice.
func (n *Node) orderMessages(messages []*raftpb.Message) []*raftpb.Message {
	var voteRequests []*raftpb.Message
	ordered := messages[:0]
	for _, message := range messages {
		switch message.GetType() {
		case raftpb.MsgVote:
			voteRequests = append(voteRequests, message)
			continue
		case raftpb.MsgStorageAppend:
			message.Responses = append(message.Responses, voteRequests...)
		case raftpb.MsgHeartbeat:
			n.readContext = max(n.readContext, decodeReadContext(message))
		}
		ordered = append(ordered, message)
	}
	return ordered
}

func decodeReadContext(heartbeat *raftpb.Message) uint64 {
	if len(heartbeat.GetContext()) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(heartbeat.GetContext())
}

// IsValidPeerMessage reports whether a peer may send a message of messageType with context. Raft
// panics on some others.
func IsValidPeerMessage(messageType raftpb.MessageType, context []byte) bool {
	switch messageType {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return len(context) == 0 || len(context) == readContextSize
	case raftpb.MsgVote:
		return len(context) == 0 || string(context) == transferContext
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
		raftpb.MsgTimeoutNow:
		return len(context) == 0
	default:
		return false
	}
}

// IsTransferRequest reports whether message requests a vote for the successor that a leader has chosen.
func IsTransferRequest(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgVote && string(message.GetContext()) == transferContext
}

// StepPeerMessage steps a message that has passed [IsValidPeerMessage], unless Raft would misread it.
// It reports whether it did.
func (n *Node) StepPeerMessage(message *raftpb.Message) bool {
	if !n.isConsistent(message) {
		return false
	}
	n.storage.isCampaigning = message.GetType() == raftpb.MsgTimeoutNow
	n.step(message)
	n.storage.isCampaigning = false
	return true
}

func (n *Node) isConsistent(message *raftpb.Message) bool {
	isCurrent := message.GetTerm() == n.Term
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		return message.GetCommit() <= n.Last.Index
	case raftpb.MsgAppResp:
		// Index 0 answers a message of an earlier term. Raft would take it for an empty log, and
		// start a snapshot.
		namesEntry := message.GetIndex() > 0 || message.GetReject()
		return !isCurrent || (namesEntry && message.GetIndex() <= n.Last.Index)
	case raftpb.MsgHeartbeatResp:
		return !isCurrent || decodeReadContext(message) <= n.readContext
	case raftpb.MsgPreVoteResp:
		return message.GetReject() || message.GetTerm() == n.Term+1 // Raft would count a stale grant.
	default:
		return true
	}
}

// StepResponse steps a response of a storage message that is addressed to this node.
func (n *Node) StepResponse(response *raftpb.Message) { n.step(response) }

// step drops the error, which Raft returns only for a proposal or for a response from a non-member.
func (n *Node) step(message *raftpb.Message) { _ = n.raw.Step(message) }

// Propose appends entries in one step, so that they share messages and a sync, and reports whether it
// did. Raft copies their data.
func (n *Node) Propose(entries ...*raftpb.Entry) bool {
	return n.raw.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &n.storage.ID, Entries: entries}) == nil
}

// ReadIndex starts a quorum round, whose ReadState has context.
func (n *Node) ReadIndex(context []byte) { n.raw.ReadIndex(context) }

// ForgetLeader lets a follower grant votes.
func (n *Node) ForgetLeader() { _ = n.raw.ForgetLeader() } // Only proposals fail.

// TransferLeadership makes a leader hand over to id. It drops proposals until that ends or is aborted.
func (n *Node) TransferLeadership(id uint64) { n.raw.TransferLeader(id) }

// ReportUnreachable reports that append messages to id may have been lost.
func (n *Node) ReportUnreachable(id uint64) { n.raw.ReportUnreachable(id) }

// ReportSnapshot reports the result of a snapshot to id, without which Raft never resumes that follower.
func (n *Node) ReportSnapshot(id uint64, status raft.SnapshotStatus) {
	n.raw.ReportSnapshot(id, status)
}

// VisitProgress calls visit with a leader's view of each member.
func (n *Node) VisitProgress(visit func(id uint64, progress tracker.Progress)) {
	if n.Role == raft.StateLeader {
		n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { visit(id, progress) })
	}
}

// CollectProgress returns a leader's view of each member.
func (n *Node) CollectProgress() map[uint64]tracker.Progress {
	all := map[uint64]tracker.Progress{}
	n.VisitProgress(func(id uint64, progress tracker.Progress) { all[id] = progress })
	return all
}

// logger lowers Raft's notices and warnings to the debug level. The replica logs their causes.
type logger struct {
	*raft.DefaultLogger
	target *slog.Logger
}

func newLogger(target *slog.Logger) logger {
	return logger{&raft.DefaultLogger{Logger: slog.NewLogLogger(target.Handler(), slog.LevelError)}, target}
}

func (l logger) Infof(format string, arguments ...any) {
	if l.target.Enabled(context.Background(), slog.LevelDebug) {
		l.target.Debug(fmt.Sprintf(format, arguments...))
	}
}

func (l logger) Warningf(format string, arguments ...any) { l.Infof(format, arguments...) }
