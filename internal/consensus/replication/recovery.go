package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// leaderlessQueryTicks is how often a replica without a leader asks for the newest membership.
const leaderlessQueryTicks = 5

// recovery is the state of the rule that every start is suspect (journal/recovery.md). The disk may
// have forgotten votes and acknowledgements, so the replica replaces them with upper bounds:
//
//   - It joins in a term above every term in which it can have acknowledged an entry, and counts
//     that term as voted in. Earlier votes and acknowledgements are then void.
//   - It votes only for a log at least as new as those that all other voters have reported since
//     the start. Every entry that it can have helped to commit is in one of those.
//
// Once it has applied an entry of its start term or later, its own log is such a bound again.
type recovery struct {
	suspect bool
	// incomplete is true while the replica is known to have lost data. It survives restarts.
	incomplete bool
	nonce      uint64
	startTerm  uint64 // 0 until the replica has joined.
}

// peerReports is what a peer has replied since this replica started.
type peerReports struct {
	latest *pb.PeerReport
	// isTrusted is true if the peer was not suspect when it sent latest.
	isTrusted bool
	// floor is the reply with the oldest log, preferring complete ones. Any reply is a valid bound,
	// and the oldest excludes the fewest candidates.
	floor *pb.PeerReport
}

func getReportedLog(report *pb.PeerReport) entryID {
	return entryID{report.GetLastIndex(), report.GetLastTerm()}
}

func (r *Replica) newReport(nonce uint64) *pb.PeerReport {
	return &pb.PeerReport{
		Nonce: nonce, Address: r.config.Address, Term: r.term, LastIndex: r.lastIndex, LastTerm: r.lastTerm,
		Incomplete: r.recovery.incomplete, Joined: r.node != nil, Leader: r.isLeader(),
	}
}

func (r *Replica) sendQuery(peer *peer) {
	r.sendRequest(peer, laneControl, frame{frameType: frameQuery, report: r.newReport(r.recovery.nonce)})
}

func (r *Replica) sendReply(conn transport.Conn, to, nonce uint64) {
	r.learnLoggedMembership()
	report := r.newReport(nonce)
	if r.newestMembership.Index > 0 {
		report.Membership = r.newestMembership
	}
	r.sendFrame(conn, to, frame{frameType: frameReply, report: report})
}

// advanceRecovery joins if possible, and queries every peer.
func (r *Replica) advanceRecovery() {
	r.learnLoggedMembership()
	r.tryJoin()
	if !r.isRemoved(r.id) {
		for _, peer := range r.peers {
			r.sendQuery(peer)
		}
	}
}

func (r *Replica) handleQuery(conn transport.Conn, peer *peer, query *pb.PeerReport) {
	if query.Address != "" && query.Address != peer.getAddress() {
		peer.addresses[addressAnnounced], peer.addressSource = query.Address, addressAnnounced
	}
	r.sendReply(conn, peer.id, query.Nonce)
	if r.recovery.suspect && peer.reports.latest == nil && peer.links[laneControl].dialed == nil {
		r.sendQuery(peer) // The peer has just started.
	}
	if query.Joined && findMember(r.membership.Members, peer.id) != nil {
		r.renewTerm(query.Term)
	}
}

func (r *Replica) handleReply(peer *peer, f *frame) {
	report, knownMembership := f.report, r.newestMembership
	if report.GetMembership().GetGroup() == r.config.Group {
		r.learnMembership(report.Membership)
	}
	if report.Nonce != r.recovery.nonce {
		return
	}
	reports := &peer.reports
	reports.latest, reports.isTrusted = report, f.flags&flagSuspect == 0
	if floor := reports.floor; floor == nil || floor.Incomplete && !report.Incomplete || getReportedLog(report).isBefore(getReportedLog(floor)) {
		reports.floor = report
	}
	if r.node == nil && (r.tryJoin() || r.newestMembership != knownMembership) {
		r.advanceRecovery()
	}
}

// commitNewestMembership tells Raft that a peer has reported a configuration entry as committed.
// Otherwise the only replica with a sufficient log might not know that it is a voter, or might wait
// for the vote of a removed one.
func (r *Replica) commitNewestMembership() {
	// While a write is pending, Raft's unstable entries may have replaced those of r.storage.
	if r.leaderID != 0 || r.writer.isBusy {
		return
	}
	if id := r.newestMembershipID(); id.index > r.commitIndex && id.index <= r.lastIndex && r.storage.contains(id) {
		_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(raft.LocalAppendThread), Term: new(r.term), Commit: &id.index})
		_ = r.node.ForgetLeader() // Only proposals fail.
	}
}

func (r *Replica) getReports(id uint64) peerReports {
	if peer := r.getPeer(id); peer != nil {
		return peer.reports
	}
	return peerReports{}
}

// listUnresponsiveVoters returns the other voters that have not replied since the start.
func (r *Replica) listUnresponsiveVoters() []uint64 {
	return slices.DeleteFunc(listWitnesses(r.newestMembership), func(id uint64) bool {
		return id == r.id || r.getReports(id).latest != nil
	})
}

// tryJoin starts Raft once the replies include the term of every past majority: because all voters
// have replied, or because those that have not, or are suspect themselves, are no majority.
func (r *Replica) tryJoin() bool {
	membership := r.newestMembership
	if r.node != nil || membership.Index == 0 || r.isRemoved(r.id) {
		return false
	}
	isUnknown := func(id uint64) bool { return !r.getReports(id).isTrusted }
	if len(r.listUnresponsiveVoters()) > 0 && (isMajority(membership.Voters, isUnknown) || isMajority(membership.OutgoingVoters, isUnknown)) {
		return false
	}
	r.join()
	return true
}

func (r *Replica) getHighestPeerTerm() (term uint64) {
	for _, peer := range r.peers {
		if isVoter(r.newestMembership, peer.id) {
			term = max(term, peer.reports.latest.GetTerm())
		}
	}
	return term
}

func (r *Replica) join() {
	// Counting the last entry's term covers a sole voter, and a leader whose peers lost their terms.
	r.recovery.startTerm = max(r.getHighestPeerTerm()+1, r.lastTerm+1, r.term)
	r.logger.Info("joining as a suspect", "start_term", r.recovery.startTerm, "last_index", r.lastIndex, "incomplete", r.recovery.incomplete)
	r.startRaft(r.recovery.startTerm, r.id)
}

func (r *Replica) hasCompleteQuorum() bool {
	return isQuorum(r.newestMembership, func(id uint64) bool {
		if id == r.id {
			return !r.recovery.incomplete
		}
		return !r.getReports(id).floor.GetIncomplete()
	})
}

// lacksWitness reports whether this replica is all that a forced recovery has left of its group. No
// member can then tell it whether the group has grown since its disk was written.
func (r *Replica) lacksWitness() bool {
	return r.newestMembership.Forced && len(r.newestMembership.Members) == 1
}

// canVoteFor applies the suspect rule to a candidate's log. Raft applies its own rule afterwards.
func (r *Replica) canVoteFor(candidateLog entryID) bool {
	if !r.recovery.suspect {
		return true
	}
	return len(r.listUnresponsiveVoters()) == 0 && r.hasCompleteQuorum() && !r.lacksWitness() &&
		!slices.ContainsFunc(listWitnesses(r.newestMembership), func(id uint64) bool {
			return candidateLog.isBefore(getReportedLog(r.getReports(id).floor))
		})
}

func (r *Replica) completeRecovery() {
	if r.recovery.suspect && r.applied.Term >= r.recovery.startTerm {
		r.logger.Info("caught up", "term", r.applied.Term, "applied_index", r.applied.Index)
		r.recovery.suspect, r.recovery.incomplete, r.statusChanged = false, false, true
		r.advanceWriter()
		if leader := r.getPeer(r.leaderID); leader != nil {
			r.sendQuery(leader) // Its header tells the leader at once.
		}
	}
}

func (r *Replica) describeWait() string {
	switch unresponsive := r.listUnresponsiveVoters(); {
	case !r.recovery.suspect:
		return ""
	case r.isRemoved(r.id):
		return "the group has removed this replica"
	case r.leaderID != 0:
		return "catching up with the leader"
	case r.newestMembership.Index == 0:
		return "no reachable member has the group's data"
	case len(unresponsive) > 0:
		return fmt.Sprintf("waiting for replicas %v; if they are gone permanently, force a recovery", unresponsive)
	case r.lacksWitness():
		return "this replica restarted as the only member after a forced recovery; force the recovery again"
	case !r.hasCompleteQuorum():
		return "a majority of the replicas have lost their data; restore their disks or force a recovery"
	default:
		return "waiting for a leader"
	}
}
