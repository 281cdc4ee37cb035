package replication

import (
	"slices"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/recovery"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// periodicQueryTicks is how often a replica without a leader asks for the newest membership, and one that is
// being rebuilt reports its position.
const periodicQueryTicks = 5

// recoverer exchanges the queries and replies of package recovery, and starts Raft.
type recoverer struct {
	*core
	peers        *peerSet
	network      *network
	health       *health
	receiver     *snapshotReceiver
	writer       *logWriter
	reconfigurer *reconfigurer
	campaigner   *campaigner
	leader       *leader
	retention    *logRetention
	linkProber   *linkProber

	// nonce distinguishes the replies to this start from those to an earlier one.
	nonce uint64
}

func getReportedLog(report *pb.PeerReport) statemachine.EntryID {
	return statemachine.EntryID{Index: report.GetLastIndex(), Term: report.GetLastTerm()}
}

func (r *recoverer) newReport(nonce uint64) *pb.PeerReport {
	return &pb.PeerReport{
		Nonce: nonce, Address: r.config.Address, Term: r.raft.Term, LastIndex: r.raft.Last.Index,
		LastTerm: r.raft.Last.Term, DirectoryId: r.config.Holders.DirectoryID,
		Incomplete: r.recovery.IsIncomplete(), Joined: r.raft.IsStarted(), Leader: r.isLeader(),
		RebuildIndex: r.receiver.getRebuildIndex(), ReceivesSnapshot: r.receiver.isReceiving(),
		StateBytes: uint64(r.retention.disk.minStateBytes), AwaitsCatalog: r.campaigner.awaitsConfirmation(),
	}
}

func (r *recoverer) sendQuery(peer *peer) {
	r.network.sendRequest(peer, laneControl, frame{frameType: frameQuery, report: r.newReport(r.nonce)})
}

// queryProgress is commitMonitor.sendQuery.
func (r *recoverer) queryProgress(follower *peer, requestsProbe bool) {
	report := r.newReport(r.nonce)
	report.RequestsLinkProbe = requestsProbe
	r.network.sendRequest(follower, laneControl, frame{frameType: frameQuery, report: report})
}

func (r *recoverer) requestSnapshot(follower *peer, request *pb.SnapshotRequest) {
	report := r.newReport(r.nonce)
	report.SnapshotRequest = request
	r.network.sendRequest(follower, laneControl, frame{frameType: frameQuery, report: report})
}

// sendReply includes the newest configuration. Without it, a replica that was restored to a disk from
// before a promotion would not ask the promoted voter, which may hold the only copy of a write.
func (r *recoverer) sendReply(conn transport.Conn, to, nonce uint64, admission pb.PeerReport_Admission) {
	r.reconfigurer.recordLoggedMembership()
	report := r.newReport(nonce)
	report.Admission = admission
	if r.isLeader() {
		report.PaceSignal = uint32(r.config.Pacer.GetSignal())
	}
	report.LinkProbeUs = uint64(r.linkProber.getQuorumDuration().Microseconds())
	report.SyncLatencyUs = uint64(r.writer.getLatency(r.now()).Microseconds())
	report.ListedIds = r.recovery.GetListedIDs()
	if r.newestMembership.Index > 0 {
		report.Membership = r.newestMembership
		report.IsConfirmed = r.recovery.IsConfirmed(r.newestMembership)
	}
	r.network.sendFrame(conn, to, frame{frameType: frameReply, report: report})
}

func (r *recoverer) tick() {
	isDue := r.tickCount%periodicQueryTicks == 0
	queriesPeriodically := r.raft.LeaderID == 0 || r.receiver.getRebuildIndex() != 0
	if r.recovery.IsSuspect() || (isDue && queriesPeriodically) || r.health.reach.isProbing() {
		r.advance()
	} else {
		r.queryUnansweredMembers()
		if isDue {
			r.queryCallers()
		}
	}
	r.queryDisconnectedPeers()
	r.tryEndDeclaration()
	r.restartIfDeclarationBlocks()
}

// queryUnansweredMembers lets each member record this process as the holder of its ID, and the reverse. Two
// followers exchange nothing else, and one with an outdated record would refuse the other at its next start.
func (r *recoverer) queryUnansweredMembers() {
	for _, member := range r.newestMembership.Members {
		if peer := r.peers.find(member.ReplicaId); peer != nil && peer.lastReply == nil && !r.isRemoved(r.id) {
			r.sendQuery(peer)
		}
	}
}

// queryDisconnectedPeers finds out whether a peer that this replica still reports as heard has stopped.
func (r *recoverer) queryDisconnectedPeers() {
	for _, peer := range r.peers.all {
		if peer.hasDisconnected && !peer.isRefusing && r.peers.hasAnsweredWithin(peer.id, demotionTicks) {
			r.sendQuery(peer)
		}
	}
}

// queryCallers finds out whether the peers that query this replica also answer it.
func (r *recoverer) queryCallers() {
	for _, peer := range r.peers.all {
		isCalling := peer.lastQuery != nil && r.tickCount-peer.lastQueryTick <= periodicQueryTicks
		if isCalling && !r.peers.hasAnsweredWithin(peer.id, demotionTicks/2) {
			r.sendQuery(peer)
		}
	}
}

// advance joins if possible, and queries every peer.
func (r *recoverer) advance() {
	r.reconfigurer.recordLoggedMembership()
	r.tryJoin()
	if !r.isRemoved(r.id) {
		for _, peer := range r.peers.all {
			r.sendQuery(peer)
		}
	}
}

func (r *recoverer) handleQuery(peer *peer, query *pb.PeerReport) {
	peer.lastQuery = query
	peer.lastQueryTick = r.tickCount
	if query.Address != "" && query.Address != peer.getAddress() {
		peer.preferAddress(addressAnnounced, query.Address)
	}
	needsAnswer := r.recovery.IsSuspect() && peer.lastReply == nil || r.isLeader() && peer.id == r.membership.DemotedId
	hasJustStarted := needsAnswer && peer.links[laneControl].dialed == nil
	isJustConfirmed := r.recovery.IsSuspect() && peer.lastReply.GetAwaitsCatalog() && !query.AwaitsCatalog
	if hasJustStarted || isJustConfirmed {
		r.sendQuery(peer)
	}
	if query.RequestsLinkProbe && peer.id == r.raft.LeaderID {
		r.linkProber.startProbes(r.newReport(r.nonce))
	}
	if query.Joined && membership.FindMember(r.membership.Members, peer.id) != nil {
		r.leader.renewTerm(query.Term)
	}
}

func (r *recoverer) handleReply(peer *peer, report *pb.PeerReport) {
	knownMembership := r.newestMembership
	if report.GetMembership().GetGroup() == r.config.Group {
		r.reconfigurer.recordCommittedMembership(report.Membership)
	}
	if report.Nonce != r.nonce {
		return
	}
	peer.hasRefused = report.Admission == pb.PeerReport_REFUSED
	// If the other voter is rolled back, only the catalog keeps an empty node at the former address from this ID.
	awaitsListing := report.Admission == pb.PeerReport_UNSTORED && r.recovery.RequiresCatalog() &&
		!r.campaigner.isConfirmed
	if awaitsListing || !r.peers.isAdmittedBy(report) {
		return
	}
	peer.lastReply = report
	r.config.Pacer.ObserveSignal(bulk.Signal(report.PaceSignal))
	if !report.AwaitsCatalog { // Otherwise the peer may be about to learn that it, or another voter, is retired.
		reply := recovery.Reply{
			Term: report.Term, Log: getReportedLog(report), IsIncomplete: report.Incomplete,
			IsSuspect: peer.flags&flagSuspect != 0, ListedIDs: report.ListedIds,
		}
		if report.IsConfirmed {
			reply.ConfirmedIndex = report.GetMembership().GetIndex()
		}
		r.recovery.RecordReply(peer.id, reply)
	}
	if r.raft.IsStarted() {
		r.leader.advancePromotion()
		return
	}
	r.tryJoin()
	if r.raft.IsStarted() || r.newestMembership != knownMembership {
		r.advance()
	}
}

func (r *recoverer) tryJoin() {
	if !r.raft.IsStarted() && r.recovery.CanJoin(r.newestMembership) {
		r.join()
	}
}

func (r *recoverer) join() {
	term := r.recovery.Join(r.newestMembership, r.raft.Term, r.raft.Last)
	r.logger.Info("joining as a suspect", "start_term", term, "last_index", r.raft.Last.Index,
		"incomplete", r.recovery.IsIncomplete())
	write, err := r.raft.Start(term, r.applied.Index, r.membership)
	if err != nil {
		panic(fatalError{err})
	}
	r.writer.enqueue(write)
	r.campaigner.handleRoleChange()
}

// confirmMembership is [Replica.ConfirmMembership]. Its queries tell the peers that this replica's replies now count.
func (r *recoverer) confirmMembership(stayingIDs, departingIDs []uint64) {
	wasWaiting := r.campaigner.awaitsConfirmation()
	r.campaigner.isConfirmed = true
	r.recovery.RecordConfirmedIDs(stayingIDs)
	r.recovery.RecordListedIDs(slices.Concat(stayingIDs, departingIDs))
	if wasWaiting {
		r.advance()
	}
}

// handleApplied follows each advance of the state machine.
func (r *recoverer) handleApplied() {
	if !r.recovery.RecordApplied(r.applied.Term) {
		return
	}
	r.logger.Info("caught up", "term", r.applied.Term, "applied_index", r.applied.Index)
	r.statusChanged = true
	r.writer.advance() // It stores that the replica is complete.
	if leader := r.peers.find(r.raft.LeaderID); leader != nil {
		r.sendQuery(leader) // Its header tells the leader at once.
	}
}
