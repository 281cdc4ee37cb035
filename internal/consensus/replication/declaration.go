package replication

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
)

// The flags of a Raft request. They describe its sender. The frame's header has no free bit, so they are sent in
// RejectHint, which Raft reads only in responses.
const (
	requestFlagHasDeclaration = 1 << iota
	// requestFlagOverridesQuorum is set while the survivors are no quorum of the sender's logged configuration.
	requestFlagOverridesQuorum
	// requestFlagHasDigest is set in the vote requests of a group with over three voters. The bits from
	// requestDigestShift on are then the digest of the declaration on which the election relies, or 0.
	requestFlagHasDigest
)

const requestDigestShift = 8

// errDeclaredMemberRuns stops a replica that can end its declaration only by a restart.
var errDeclaredMemberRuns = errors.New("a member that was declared lost runs, so this empty replica must join again")

// DeclareLost states that the disks of the members called names are gone for good, so that this replica
// does not wait for them. It loses no write, unless another disk of the group has lost data too. Each
// surviving member must be told, and again after a restart. Repeat the call until done reports that the
// group has a leader and no longer depends on the declaration. The declaration also ends when the member
// answers, or when a leader has none.
//
// It fails, without an effect, if one of those members answers or they are no minority.
// done is not called if the replica stops first.
func (r *Replica) DeclareLost(names []string, done func(isSettled bool, err error)) {
	r.submit(func() {
		isSettled, err := r.recoverer.declareLost(names)
		r.config.ApplyExecutor.Submit(func() { done(isSettled, err) })
	})
}

func (r *recoverer) declareLost(names []string) (isSettled bool, err error) {
	if r.isRemoved(r.id) {
		return true, nil
	}
	var lostIDs []uint64
	for _, member := range r.newestMembership.Members {
		if !slices.Contains(names, member.Name) || member.Learner {
			continue
		}
		if r.isRunning(member.ReplicaId) {
			return false, fmt.Errorf("%s is running", member.Name)
		}
		lostIDs = append(lostIDs, member.ReplicaId)
	}
	for _, id := range r.recovery.ListAwaitedSuccessors(r.newestMembership) {
		if peer := r.peers.find(id); peer != nil && slices.Contains(names, peer.hintedName) {
			r.recovery.WaiveSuccessor(id)
		}
	}
	if demotedID := r.newestMembership.DemotedId; slices.Contains(lostIDs, demotedID) {
		r.recovery.WaiveDemotedMember(demotedID)
	}
	// A member that is no voter blocks nothing else, and neither does any while there is a leader.
	lostIDs = slices.DeleteFunc(lostIDs, func(id uint64) bool {
		return !membership.IsVoter(r.newestMembership, id) && !membership.IsVoter(r.reconfigurer.logged, id)
	})
	if r.raft.LeaderID != 0 {
		// Until the lost voter is demoted, a restart would need the declaration again.
		awaitsDemotion := len(lostIDs) > 0 &&
			len(membership.ListVoters(r.newestMembership)) == membership.DemotingVoterCount
		isFullMember := slices.Contains(membership.ListFullMembers(r.newestMembership), r.id)
		awaitsRecovery := isFullMember && r.recovery.IsSuspect()
		hasRecovered := !r.recovery.HasDeclaration() && !awaitsRecovery
		if hasRecovered && awaitsDemotion && r.isDisqualified && !r.isLeader() { // A demotion needs two healthy voters.
			return false, fmt.Errorf("group %d serves, but has an outvoted replica, and so needs this command after each "+
				"restart until \"hollowbrook node replace %s\" has finished", r.config.Group, r.listMemberNames(lostIDs)[0])
		}
		return hasRecovered && !awaitsDemotion, nil
	}
	lostIDs = slices.DeleteFunc(lostIDs, r.recovery.IsLost)
	if len(lostIDs) == 0 {
		return false, nil
	}
	if !r.recovery.CanDeclareLost(r.newestMembership, lostIDs) {
		return false, fmt.Errorf("the lost replicas of group %d would not be a minority with %s; \"%s\" says what remains",
			r.config.Group, strings.Join(r.listMemberNames(lostIDs), " and "), r.formatForceCommand())
	}
	r.logger.Warn("an operator has declared replicas lost", "replicas", lostIDs)
	for _, id := range lostIDs {
		r.recovery.DeclareLost(id)
	}
	r.reconfigurer.updateActingMembership()
	r.advance()
	if r.raft.IsStarted() {
		r.campaigner.election.ResetBackoff()
		r.campaigner.campaign()
	}
	return false, nil
}

func (r *recoverer) isRunning(id uint64) bool {
	isLeading := id == r.raft.LeaderID && r.peers.isReachable(id)
	return id == r.id || isLeading || r.peers.hasAnsweredWithin(id, reachableTicks)
}

func (r *recoverer) tryEndDeclaration() {
	hasCurrentEntry := r.raft.LeaderID != 0 && r.applied.Term == r.raft.Term
	if !r.recovery.HasDeclaration() || !hasCurrentEntry || r.reconfigurer.hasPendingEntry() {
		return
	}
	if r.recovery.EndDeclaration(r.reconfigurer.logged) {
		r.logger.Info("the group no longer depends on the declaration")
		r.reconfigurer.updateActingMembership()
	}
}

// restartIfDeclarationBlocks stops a replica that cannot vote and may not revoke its declaration, once a declared
// member runs. Its next start has no declaration, and so takes that member's term and log into account.
func (r *recoverer) restartIfDeclarationBlocks() {
	if !r.recovery.HasDeclaration() || !r.recovery.IsIncomplete() || !r.raft.IsStarted() || r.raft.LeaderID != 0 {
		return
	}
	hasReturned := func(id uint64) bool { return r.recovery.IsLost(id) && r.isRunning(id) }
	if slices.ContainsFunc(membership.ListFullMembers(r.newestMembership), hasReturned) &&
		r.recovery.HasLostQuorum(r.newestMembership) {
		panic(fatalError{errDeclaredMemberRuns})
	}
}

// setRequestFlags describes this replica's declaration in request.
func (s *peerSet) setRequestFlags(request *raftpb.Message) {
	var flags uint64
	if s.recovery.HasDeclaration() {
		flags |= requestFlagHasDeclaration
	}
	if s.overridesQuorum {
		flags |= requestFlagOverridesQuorum
	}
	isVoteRequest := request.GetType() == raftpb.MsgPreVote || request.GetType() == raftpb.MsgVote
	if isVoteRequest && s.comparesDeclarations() {
		flags |= requestFlagHasDigest
		if s.needsVoteOfSuspect() {
			flags |= uint64(s.recovery.GetDeclarationDigest()) << requestDigestShift
		}
	}
	if flags != 0 {
		request.RejectHint = new(flags)
	}
}

// comparesDeclarations reports whether vote requests have requestFlagHasDigest.
func (c *core) comparesDeclarations() bool {
	return max(len(c.newestMembership.Voters), len(c.newestMembership.OutgoingVoters)) > membership.DemotingVoterCount
}

// needsVoteOfSuspect reports whether this replica is suspect, or reaches no quorum of voters that are not.
func (s *peerSet) needsVoteOfSuspect() bool {
	return s.recovery.IsSuspect() ||
		!membership.IsQuorum(s.membership, func(id uint64) bool { return id == s.id || s.isHealthy(id) })
}

// acceptsDeclarationOf reports whether this replica may vote for the sender of request. If a suspect's vote relies on
// a declaration, every vote of that election must come from a replica with the same one. A quorum has revoked it
// once the declared member is a voter again, but a minority may have missed that.
func (r *recoverer) acceptsDeclarationOf(request *raftpb.Message) bool {
	digest := uint32(request.GetRejectHint() >> requestDigestShift)
	return request.GetRejectHint()&requestFlagHasDigest == 0 || digest == r.recovery.GetDeclarationDigest() ||
		digest == 0 && !r.recovery.IsSuspect()
}

// acceptsQuorumOf reports whether this replica may vote for the sender of request. A candidate that overrides its
// quorum needs a voter that does too: alone, it may have missed that the declared member is a voter again.
func (r *recoverer) acceptsQuorumOf(request *raftpb.Message) bool {
	return request.GetRejectHint()&requestFlagOverridesQuorum == 0 || r.overridesQuorum ||
		r.recovery.OverridesQuorum(r.newestMembership)
}

// revokeStaleDeclaration ends a declaration that f shows to be obsolete, before Raft sees f. Once the declared member
// is a voter again another disk may fail, and the member would then not ask for the entries that the survivors have
// committed without it. See journal/bugs/replication/voting-stale-declaration-loses-writes.md.
func (r *recoverer) revokeStaleDeclaration(f *frame) {
	if !r.recovery.HasDeclaration() {
		return
	}
	isFromLeader := f.message.GetTerm() >= r.raft.Term &&
		(f.message.GetType() == raftpb.MsgApp || f.message.GetType() == raftpb.MsgHeartbeat)
	isUnneeded := isFromLeader && f.message.GetRejectHint()&requestFlagHasDeclaration == 0
	if !r.recovery.RevokeDeclaration(func(id uint64) bool { return isUnneeded || id == f.from && r.isRunning(id) }) {
		return
	}
	r.logger.Info("revoked a declaration: the declared replica runs, or the leader has no declaration", "peer", f.from)
	if r.isLeader() && r.overridesQuorum {
		r.leader.stepDown() // A leader's configuration must not change by two voters.
	}
	r.reconfigurer.updateActingMembership()
}
