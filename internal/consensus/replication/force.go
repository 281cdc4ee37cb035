package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// forceQueryTimeout is how long a forced recovery waits for the members to answer.
	forceQueryTimeout = time.Second
	// forcedTermGap puts the recovered group above any term that the unresponsive members can have.
	forcedTermGap = 1 << 16
)

// ForceRecover restarts a group that has no leader from this replica's log, and permanently removes
// the members that do not answer. Acknowledged entries may be lost. It fails if the group has a
// leader or a reachable member has a newer log. With dryRun it only reports. done is not called if
// the replica stops first.
func (r *Replica) ForceRecover(dryRun bool, done func(RecoveryReport, error)) {
	r.submit(func() {
		previous := map[uint64]*pb.PeerReport{}
		for _, peer := range r.peers {
			previous[peer.id] = peer.reports.latest
		}
		r.advanceRecovery()
		r.schedule(forceQueryTimeout, func() {
			report, err := r.planForcedRecovery(previous)
			if err == nil && !dryRun {
				r.forceRecovery(report)
			}
			r.config.ApplyExecutor.Submit(func() { done(report, err) })
		})
	})
}

// planForcedRecovery keeps the members whose latest reply differs from the one in previous.
func (r *Replica) planForcedRecovery(previous map[uint64]*pb.PeerReport) (RecoveryReport, error) {
	report := RecoveryReport{LastIndex: r.lastIndex, LastTerm: r.lastTerm}
	members := r.listKnownMembers()
	switch {
	case findMember(members, r.id) == nil:
		return report, fmt.Errorf("replica %d is not a member of group %d", r.id, r.config.Group)
	case r.leaderID != 0:
		return report, fmt.Errorf("group %d has a leader, replica %d, and needs no recovery", r.config.Group, r.leaderID)
	case r.isStalled():
		return report, errors.New("the disk of this replica is full or stalled")
	}
	for _, member := range members {
		reply := r.getReports(member.ReplicaId).latest
		switch {
		case member.ReplicaId == r.id:
		case reply == previous[member.ReplicaId]:
			report.Removed = append(report.Removed, member)
			continue
		case reply.GetLeader():
			return report, fmt.Errorf("group %d has a leader, %s, and needs no recovery", r.config.Group, member.Name)
		case entryID{r.lastIndex, r.lastTerm}.isBefore(getReportedLog(reply)):
			return report, fmt.Errorf("%s has a newer log (index %d, term %d) than this replica (index %d, term %d): force the recovery there",
				member.Name, reply.LastIndex, reply.LastTerm, r.lastIndex, r.lastTerm)
		}
		report.Kept = append(report.Kept, member)
	}
	report.Warning = fmt.Sprintf("the group continues from log index %d of term %d; any later write is lost, even if it was acknowledged", r.lastIndex, r.lastTerm)
	if r.lastIndex == 0 {
		report.Warning = "the group continues empty; all its data is lost"
	}
	for _, member := range report.Removed {
		report.Warning += fmt.Sprintf("; %s did not answer, and erases its data if it returns", member.Name)
	}
	return report, nil
}

// listKnownMembers returns the committed members, or the configured ones if nobody has any data.
func (r *Replica) listKnownMembers() []*pb.Member {
	if r.newestMembership.Index > 0 {
		return r.newestMembership.Members
	}
	return r.config.Members
}

// forceRecovery commits the whole log and a configuration in which only this replica votes, as if a
// leader had sent it. The other kept members become learners, and voters once they have caught up.
func (r *Replica) forceRecovery(report RecoveryReport) {
	r.logger.Warn("forcing a recovery", "effect", report.Warning)
	if r.node == nil {
		r.join()
	}
	previous := &pb.Membership{Group: r.config.Group, Members: r.listKnownMembers(), RemovedIds: r.newestMembership.RemovedIds}
	membership := deriveMembership(previous, report.Kept, []uint64{r.id}, nil)
	membership.Forced = len(previous.Members) > 1 || r.newestMembership.Forced
	term := max(r.term, r.getHighestPeerTerm()) + forcedTermGap
	entry := newRaftEntry(r.lastIndex+1, term, uint8(raftpb.EntryConfChangeV2), encodeMembershipEntry(membership))
	_ = r.node.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(raft.LocalAppendThread), Term: &term,
		Index: new(r.lastIndex), LogTerm: new(r.lastTerm), Entries: []*raftpb.Entry{entry}, Commit: entry.Index,
	})
	_ = r.node.ForgetLeader() // Only proposals fail.
	r.reconfiguration.desired, r.election.preVoteCount = slices.Clone(report.Kept), 0
}
