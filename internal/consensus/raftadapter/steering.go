package raftadapter

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// Each method in this file does what Raft has no call for, with a message that no peer has sent.

// stepLocal steps a message of this node. With a term above its own it makes Raft adopt that term.
func (n *Node) stepLocal(messageType raftpb.MessageType, term uint64) {
	n.step(&raftpb.Message{Type: &messageType, From: new(localSender), Term: &term})
}

// AdoptTerm makes the node a follower without a leader or a vote in term, which exceeds its own.
func (n *Node) AdoptTerm(term uint64) { n.stepLocal(raftpb.MsgAppResp, term) }

// SendHeartbeats makes a leader send a heartbeat to each member.
func (n *Node) SendHeartbeats() { n.stepLocal(raftpb.MsgBeat, 0) }

// StepDown ends a leadership without a new term, unless the node is the only voter. Raft's first
// quorum check marks every peer inactive, and the second one fails.
func (n *Node) StepDown() {
	n.stepLocal(raftpb.MsgCheckQuorum, 0)
	n.stepLocal(raftpb.MsgCheckQuorum, 0)
}

// AbortTransfer makes a leader accept proposals again.
func (n *Node) AbortTransfer() { n.raw.TransferLeader(n.storage.ID) }

// Campaign starts a pre-vote round, unless the node is no voter or has a committed configuration to apply.
func (n *Node) Campaign() {
	n.storage.isCampaigning = true
	_ = n.raw.Campaign() // Only proposals fail.
	n.storage.isCampaigning = false
}

// CampaignWithoutPreVote makes a follower request votes for the next term, which the voters grant
// although they know a leader.
func (n *Node) CampaignWithoutPreVote() { n.stepLocal(raftpb.MsgTimeoutNow, 0) }

// NewCampaignRequest returns the message that ends a leader's transfer to id, which Raft sends only once id has the
// whole log. The receiver requests votes as in CampaignWithoutPreVote, and gets them by the ordinary rule.
func (n *Node) NewCampaignRequest(id uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(n.storage.ID), To: &id, Term: new(n.Term)}
}

// CommitTo raises the commit index of a node that knows no leader, and makes it a follower. Raft does not
// check the entry's term. The caller must know that the entry at index is committed, and have no write
// pending: an unstable entry could have replaced it.
func (n *Node) CommitTo(index uint64) {
	n.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(localSender), Term: new(n.Term), Commit: &index})
	n.ForgetLeader()
}

// ForceConfiguration appends a configuration entry with data in term, which exceeds the node's own, and
// commits it with the whole log, as if a leader had sent it.
func (n *Node) ForceConfiguration(term uint64, data []byte) {
	entry := NewEntry(n.Last.Index+1, term, raftpb.EntryConfChangeV2, data)
	n.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(localSender), Term: &term, Index: new(n.Last.Index),
		LogTerm: new(n.Last.Term), Entries: []*raftpb.Entry{entry}, Commit: entry.Index,
	})
	n.ForgetLeader()
}

// OfferSnapshot offers a follower the snapshot at id, which its leader has sent outside Raft. The next
// [Ready] shows whether Raft has accepted it.
func (n *Node) OfferSnapshot(id statemachine.EntryID, configuration *pb.Membership) {
	metadata := &raftpb.SnapshotMetadata{Index: &id.Index, Term: &id.Term, ConfState: newConfState(configuration)}
	n.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(n.LeaderID), Term: new(n.Term),
		Snapshot: &raftpb.Snapshot{Metadata: metadata},
	})
	n.offeredConfiguration = configuration
}
