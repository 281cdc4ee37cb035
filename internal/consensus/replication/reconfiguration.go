package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// reconfiguration is a leader's progress towards the desired members.
type reconfiguration struct {
	// desired is cleared when another replica leads: a stale list would undo that leader's changes.
	desired []*pb.Member
	// proposedIndex is the index of the last configuration entry of this term.
	proposedIndex uint64
	// caughtUpIndex is the commit index of the previous tick. A learner that has it is caught up.
	caughtUpIndex uint64
}

// SetDesiredMembers makes a leader move the group towards the voters members: it updates addresses,
// adds learners, waits until they have caught up, and swaps the voters atomically. Other replicas
// only use the addresses, so repeat the call on each new leader until Status shows the result.
// A list that names a removed replica is stale, and removes nobody.
func (r *Replica) SetDesiredMembers(members []*pb.Member) {
	desired := deriveMembership(&pb.Membership{}, members, listIDs(members), nil)
	if err := validateMembership(desired); err != nil {
		r.logger.Warn("ignoring desired members", "error", err)
		return
	}
	r.submit(func() {
		r.addAddressHints(desired.Members)
		if r.leaderID == 0 || r.isLeader() {
			r.reconfiguration.desired = desired.Members
		}
	})
}

// reconcileMembers proposes the next configuration, if one is due.
func (r *Replica) reconcileMembers() {
	state := &r.reconfiguration
	defer func() { state.caughtUpIndex = r.commitIndex }()
	if !r.isEstablishedLeader() || r.transfer.target != 0 || state.proposedIndex > r.applied.Index {
		return
	}
	if isJoint(r.membership) && !slices.Contains(r.membership.Voters, r.id) {
		r.startTransfer(0) // The next leader leaves the joint configuration.
		return
	}
	next := r.planMembership()
	if next == nil || validateMembership(next) != nil {
		return
	}
	entry := &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: encodeMembershipEntry(next)}
	if r.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &r.id, Entries: []*raftpb.Entry{entry}}) == nil {
		state.proposedIndex = r.lastIndex + 1
	}
}

// planMembership returns the next configuration, or nil.
func (r *Replica) planMembership() *pb.Membership {
	current := r.membership
	if isJoint(current) {
		remaining := slices.DeleteFunc(slices.Clone(current.Members), func(member *pb.Member) bool {
			return isVoter(current, member.ReplicaId) && !slices.Contains(current.Voters, member.ReplicaId)
		})
		return deriveMembership(current, remaining, current.Voters, nil)
	}
	desired := slices.DeleteFunc(slices.Clone(r.reconfiguration.desired), func(member *pb.Member) bool { return r.isRemoved(member.ReplicaId) })
	if len(desired) == 0 {
		return nil
	}
	isStale := len(desired) < len(r.reconfiguration.desired)
	members, voters := slices.Clone(desired), listIDs(desired)
	for _, member := range current.Members {
		if findMember(desired, member.ReplicaId) == nil && (isStale || !member.Learner) {
			members = append(members, member)
		}
	}
	if isStale {
		voters = listVoters(&pb.Membership{Voters: voters, OutgoingVoters: current.Voters})
	}
	next := deriveMembership(current, members, current.Voters, nil)
	if !slices.EqualFunc(next.Members, current.Members, func(a, b *pb.Member) bool { return proto.Equal(a, b) }) {
		return next
	}
	if slices.Equal(voters, current.Voters) || !r.areVotersReady(voters) {
		return nil
	}
	return deriveMembership(current, members, voters, current.Voters)
}

// areVotersReady reports whether each learner among voters, and a majority of voters, is caught up.
func (r *Replica) areVotersReady(voters []uint64) bool {
	progress := r.collectProgress()
	isReady := func(id uint64) bool {
		return id == r.id || r.isHealthy(id) && progress[id].Match >= r.reconfiguration.caughtUpIndex
	}
	return isMajority(voters, isReady) && !slices.ContainsFunc(voters, func(id uint64) bool { return !isVoter(r.membership, id) && !isReady(id) })
}

// applyMembershipEntry activates a configuration that is committed and durable.
func (r *Replica) applyMembershipEntry(entry *raftpb.Entry) {
	next, err := decodeMembershipEntry(entry)
	if err != nil {
		panic(fatalError{err})
	}
	for _, change := range listConfChanges(r.membership, next) {
		r.node.ApplyConfChange(change)
	}
	r.setMembership(next)
	r.repeatReadRound()
	r.writer.unsyncedMembership = next.Index
	r.advanceWriter()
}

func (r *Replica) setMembership(membership *pb.Membership) {
	r.membership, r.encodedMembership, r.statusChanged = membership, appendProto(nil, membership), true
	r.logger.Info("activated a configuration", "index", membership.Index, "members", listIDs(membership.Members),
		"voters", membership.Voters, "outgoing_voters", membership.OutgoingVoters)
	r.learnMembership(membership)
}

// learnMembership records a committed configuration, which may be ahead of this replica's log.
func (r *Replica) learnMembership(membership *pb.Membership) {
	if membership.GetIndex() == 0 || !r.newestMembershipID().isBefore(entryID{membership.Index, membership.Term}) {
		return
	}
	r.newestMembership, r.statusChanged = membership, true
	for _, member := range membership.Members {
		if peer := r.getOrAddPeer(member.ReplicaId); peer != nil {
			peer.addresses[addressReplicated] = member.Address
		}
	}
	r.forgetRemovedPeers()
}

func (r *Replica) newestMembershipID() entryID {
	return entryID{r.newestMembership.Index, r.newestMembership.Term}
}

func (r *Replica) isRemoved(id uint64) bool {
	return slices.Contains(r.newestMembership.RemovedIds, id)
}

// learnLoggedMembership finds a committed configuration that is still waiting to be applied.
func (r *Replica) learnLoggedMembership() {
	for index := r.writer.durable.Commit; index > max(r.applied.Index, r.storage.base.index, r.newestMembership.Index); index-- {
		if raftpb.EntryType(r.storage.kinds.Get(index).entryType) != raftpb.EntryConfChangeV2 {
			continue
		}
		membership, err := decodeMembershipEntry(r.storage.readEntry(index))
		if err != nil {
			panic(fatalError{err})
		}
		r.learnMembership(membership)
	}
}
