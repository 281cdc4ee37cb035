package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// reconfigurer activates the configurations in the log, and on a leader proposes the next one.
type reconfigurer struct {
	*core
	peers  *peerSet
	reads  *readQueue
	writer *logWriter
	sender *snapshotSender

	// logged is the last configuration that was handed to the state machine, and encoded is its stored form.
	// It equals core.membership, except while the survivors of a declaration act as the voters.
	logged  *pb.Membership
	encoded []byte

	// desired is cleared when another replica leads: a stale list would undo that leader's changes.
	desired []*pb.Member
	// proposedIndex is the index of the last configuration entry of this term.
	proposedIndex uint64
	// caughtUpIndex is the commit index of the previous tick. A member that has it is caught up.
	caughtUpIndex uint64
}

func (r *reconfigurer) handleNewLeader() {
	r.proposedIndex = 0
	if !r.isLeader() {
		r.desired = nil
	}
}

// proposeNext proposes the next configuration, if one is due and the last one is applied.
func (r *reconfigurer) proposeNext() {
	if r.proposedIndex > r.applied.Index {
		return
	}
	next := r.describeSituation().PlanNext()
	if next == nil || membership.Validate(next) != nil {
		return
	}
	if r.raft.Propose(&raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: membership.EncodeEntry(next)}) {
		r.proposedIndex = r.raft.Last.Index + 1
	}
}

func (r *reconfigurer) describeSituation() membership.Situation {
	situation := membership.Situation{
		Current: r.logged, Desired: r.desired, ReadyIDs: []uint64{r.id}, HeardIDs: []uint64{r.id},
		HasDeclaration: r.recovery.HasDeclaration(),
	}
	progress := r.raft.CollectProgress()
	for _, peer := range r.peers.all {
		if r.peers.isHealthy(peer.id) && progress[peer.id].Match >= r.caughtUpIndex {
			situation.ReadyIDs = append(situation.ReadyIDs, peer.id)
		}
		switch {
		case r.isHeard(peer.id):
			situation.HeardIDs = append(situation.HeardIDs, peer.id)
		case r.tickCount > demotionTicks || r.peers.hasStopped(peer.id):
			situation.SilentIDs = append(situation.SilentIDs, peer.id)
		}
	}
	return situation
}

// isHeard reports whether this leader or a voter has had an answer from id within demotionTicks. A member
// that only the other voter hears keeps its vote: those two would serve if this leader failed.
func (r *reconfigurer) isHeard(id uint64) bool {
	isListedBy := func(voter uint64) bool {
		return r.peers.isReachable(voter) && slices.Contains(r.peers.find(voter).state.heardIDs[:], id)
	}
	return r.hasRecentAnswer(id) && !r.peers.hasStopped(id) || slices.ContainsFunc(r.membership.Voters, isListedBy)
}

// hasRecentAnswer lets any frame count for a voter while the leader is new, because followers request nothing.
func (r *reconfigurer) hasRecentAnswer(id uint64) bool {
	if r.tickCount-r.leaderChangeTick <= demotionTicks && membership.IsVoter(r.logged, id) {
		return r.peers.hasContactWithin(id, demotionTicks)
	}
	return r.peers.hasAnsweredWithin(id, demotionTicks)
}

func mustDecodeMembership(entry *raftpb.Entry) *pb.Membership {
	decoded, err := membership.DecodeEntry(entry)
	if err != nil {
		panic(fatalError{err})
	}
	return decoded
}

// applyEntry activates a configuration that is committed and durable.
func (r *reconfigurer) applyEntry(entry *raftpb.Entry) {
	next := mustDecodeMembership(entry)
	r.activate(next)
	r.writer.unsyncedMembership = next.Index
	r.writer.advance()
}

// activate makes logged the last configuration before the next entry of the state machine.
func (r *reconfigurer) activate(logged *pb.Membership) {
	r.logged = logged
	r.encoded = membership.Encode(logged)
	r.updateActingMembership()
	r.logger.Info("activated a configuration", "index", logged.Index, "members", membership.ListIDs(logged.Members),
		"voters", logged.Voters, "outgoing_voters", logged.OutgoingVoters, "demoted", logged.DemotedId)
	r.recordCommittedMembership(logged)
}

// updateActingMembership follows each change of logged or of a declaration.
func (r *reconfigurer) updateActingMembership() {
	r.membership = r.recovery.GetActingMembership(r.logged)
	r.overridesQuorum = r.recovery.OverridesQuorum(r.logged)
	r.statusChanged = true
	if r.raft.IsStarted() {
		r.raft.SetConfiguration(r.membership)
		r.reads.repeatRound()
	}
}

// recordCommittedMembership records a committed configuration, which may be ahead of this replica's log.
func (r *reconfigurer) recordCommittedMembership(committed *pb.Membership) {
	isNewer := membership.GetEntryID(r.newestMembership).IsBefore(membership.GetEntryID(committed))
	if committed.GetIndex() == 0 || !isNewer {
		return
	}
	r.newestMembership = committed
	r.statusChanged = true
	for _, member := range committed.Members {
		if peer := r.peers.findOrAdd(member.ReplicaId); peer != nil {
			peer.addresses[addressReplicated] = member.Address
		}
	}
	// A removed peer notices the disconnection, queries a member and learns the reason.
	for _, peer := range r.peers.takeRemoved() {
		r.sender.close(peer)
		peer.closeLinks()
	}
}

// recordLoggedMembership finds a committed configuration that is still waiting to be applied.
func (r *reconfigurer) recordLoggedMembership() {
	knownIndex := max(r.applied.Index, r.storage.base.Index, r.newestMembership.Index)
	for index := r.writer.durable.Commit; index > knownIndex; index-- {
		if r.storage.isConfiguration(index) {
			r.recordCommittedMembership(mustDecodeMembership(r.storage.ReadEntry(index)))
			return
		}
	}
}

// hasPendingEntry reports whether the log has a configuration after the active one.
func (r *reconfigurer) hasPendingEntry() bool {
	for index := r.storage.LastIndex(); index > max(r.applied.Index, r.storage.base.Index); index-- {
		if r.storage.isConfiguration(index) {
			return true
		}
	}
	return r.proposedIndex > r.applied.Index
}
