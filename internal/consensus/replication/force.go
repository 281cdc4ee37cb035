package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// forceQueryTimeout is how long a forced recovery waits for the members to answer.
const forceQueryTimeout = time.Second

// RecoveryReport describes the effect of [Replica.ForceRecover].
type RecoveryReport struct {
	// LastIndex and LastTerm identify the last entry that is kept. Later entries are lost.
	LastIndex, LastTerm uint64
	// Kept holds the members that answered. Removed holds those that did not.
	Kept, Removed []*pb.Member
	// Warning states what may be lost, for the operator.
	Warning string
}

// ForceRecover restarts a group that has no leader from this replica's log, and permanently removes
// the members that do not answer. Acknowledged entries may be lost. It fails if the group has a
// leader or a reachable member has a newer log. With dryRun it only reports. done is not called if
// the replica stops first.
func (r *Replica) ForceRecover(dryRun bool, done func(RecoveryReport, error)) {
	r.submit(func() {
		previous := map[uint64]*pb.PeerReport{}
		for _, peer := range r.peers.all {
			previous[peer.id] = peer.lastReply
		}
		r.recoverer.advance()
		r.schedule(forceQueryTimeout, func() {
			report, err := r.recoverer.planForcedRecovery(previous)
			if err == nil && !dryRun {
				r.recoverer.forceRecovery(report)
			}
			r.config.ApplyExecutor.Submit(func() { done(report, err) })
		})
	})
}

// planForcedRecovery keeps the members whose latest reply differs from the one in previous.
func (r *recoverer) planForcedRecovery(previous map[uint64]*pb.PeerReport) (RecoveryReport, error) {
	group := r.config.Group
	last := r.raft.Last
	report := RecoveryReport{LastIndex: last.Index, LastTerm: last.Term}
	members := r.listKnownMembers()
	switch {
	case membership.FindMember(members, r.id) == nil:
		return report, fmt.Errorf("replica %d is not a member of group %d", r.id, group)
	case r.raft.LeaderID != 0:
		return report, fmt.Errorf("group %d has a leader, replica %d, and needs no recovery", group, r.raft.LeaderID)
	case r.peers.isSuperseded():
		return report, fmt.Errorf("another data directory runs replica %d of group %d", r.id, group)
	case r.isDisqualified:
		return report, errors.New("the other replicas have outvoted this one's data; stop it to recover from an older log")
	case r.health.isStalled():
		return report, errors.New("the disk of this replica is full or stalled")
	}
	for _, member := range members {
		var reply *pb.PeerReport
		if peer := r.peers.find(member.ReplicaId); peer != nil {
			reply = peer.lastReply
		}
		switch {
		case member.ReplicaId == r.id:
		case reply == previous[member.ReplicaId]:
			report.Removed = append(report.Removed, member)
			continue
		case reply.GetLeader():
			return report, fmt.Errorf("group %d has a leader, %s, and needs no recovery", group, member.Name)
		case last.IsBefore(getReportedLog(reply)):
			return report, fmt.Errorf("%s has a newer log (index %d, term %d) than this replica (index %d, term %d): "+
				"force the recovery there", member.Name, reply.LastIndex, reply.LastTerm, last.Index, last.Term)
		}
		report.Kept = append(report.Kept, member)
	}
	report.Warning = report.describeLoss()
	for _, id := range r.recovery.ListUnknownSuccessors(r.newestMembership) {
		report.Warning += fmt.Sprintf("; replica %d has joined after this log, and may have later writes", id)
	}
	return report, nil
}

func (r RecoveryReport) describeLoss() string {
	warning := fmt.Sprintf("the group continues from log index %d of term %d; "+
		"any later write is lost, even if it was acknowledged", r.LastIndex, r.LastTerm)
	if r.LastIndex == 0 {
		warning = "the group continues empty; all its data is lost"
	}
	for _, member := range r.Removed {
		warning += fmt.Sprintf("; %s did not answer, and erases its data if it returns", member.Name)
	}
	return warning
}

// listKnownMembers returns the committed members, or the configured ones if nobody has any data.
func (r *recoverer) listKnownMembers() []*pb.Member {
	if r.newestMembership.Index > 0 {
		return r.newestMembership.Members
	}
	return r.config.Members
}

// forceRecovery commits the whole log and a configuration in which only this replica votes. The other
// kept members become learners, and voters once they have caught up.
func (r *recoverer) forceRecovery(report RecoveryReport) {
	r.logger.Warn("forcing a recovery", "effect", report.Warning)
	if !r.raft.IsStarted() {
		r.join()
	}
	newest := r.newestMembership
	previous := &pb.Membership{Group: r.config.Group, Members: r.listKnownMembers(), RemovedIds: newest.RemovedIds}
	previous.AbandonedIds = slices.Concat(newest.AbandonedIds, r.recovery.ListUnknownSuccessors(newest))
	forced := membership.Derive(previous, report.Kept, membership.Roles{Voters: []uint64{r.id}})
	forced.Forced = len(previous.Members) > 1 || newest.Forced
	term := max(r.raft.Term, r.recovery.GetHighestTerm(newest)) + statemachine.ForcedTermGap
	r.raft.ForceConfiguration(term, membership.EncodeEntry(forced))
	r.reconfigurer.desired = slices.Clone(report.Kept)
	r.campaigner.election.ResetBackoff()
}
