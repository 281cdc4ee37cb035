package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	maxPeerCount = 4 * membership.MaxMemberCount
	// reachableTicks is the time without a message after which a peer counts as unreachable.
	reachableTicks = 8
	// demotionTicks is the time without an answer to any other voter after which a voter is demoted.
	demotionTicks = 50
	// stoppedTicks replaces it for a voter whose host refuses connections. That process has ended, and after its
	// start it needs both other voters anyway, and gets its vote back within a few syncs.
	stoppedTicks = 5
)

// The sources of a peer's address, in the order in which they are tried.
const (
	addressAnnounced  = iota // By the peer.
	addressHinted            // By this replica's caller.
	addressReplicated        // By the membership.
	addressSourceCount
)

// peer is what a replica knows about another one. Each group of fields is written by one part.
type peer struct {
	id            uint64
	addresses     [addressSourceCount]string
	addressSource int
	// hintedName is the node's name according to this replica's caller.
	hintedName string

	// network writes these.
	links         [laneCount]link
	hasContact    bool
	lastHeardTick int64
	// starvationMemoryEndTick follows the last frame that announced ImpairmentNetwork by starvationMemoryTicks.
	starvationMemoryEndTick int64
	// hasDisconnected is true if the peer has closed an answered control connection, and answered none since.
	// isRefusing is true if a dial has been refused since the last frame.
	hasDisconnected, isRefusing bool
	// answerEndTick is the tick after the last frame on a connection that this replica dialed, or 0.
	answerEndTick int64
	// flags, appliedIndex and state are from the peer's last frame that had them.
	flags        uint8
	appliedIndex uint64
	state        senderState
	wallOffset   time.Duration // The peer's wall clock minus Platform.Monotonic.
	roundTrip    roundTripMeter
	distance     distanceMeter
	// The last append message had the entries after sentIndex up to the index of sentEnd, and the term of sentEnd.
	sentIndex      uint64
	sentEnd        statemachine.EntryID
	deferredAppend *raftpb.Message

	// leader writes these.
	lastResponseTick int64 // Of a response to this replica as leader.
	// isLagging is true if, at the last tick, the peer lacked the tickCommitIndex of the tick before, or had applied
	// far less than its tickAppliedIndex. As a leader it would hand over again at once.
	isLagging                         bool
	tickCommitIndex, tickAppliedIndex uint64
	lag                               lagMeter
	// isRedundant is true if, at the last tick, the other healthy voters were a quorum.
	isRedundant bool

	// linkProber writes this.
	linkProbe linkProbe

	// readQueue writes this.
	skipsReadRounds bool

	// snapshotSender and logRetention write these.
	snapshot *outgoingSnapshot
	// delegation is the last request for a snapshot to the peer, until it has caught up. servedRequest is the last one
	// that this replica has obeyed.
	delegation    *delegation
	servedRequest requestID
	// failedTransferCount is the number of snapshots since the last success that have sent data and failed.
	failedTransferCount int
	// catchUpIndex is the index of the last snapshot sent, until the peer has caught up from there.
	catchUpIndex uint64
	// needsSnapshot is true once this replica, as leader, has stopped keeping its log for the peer.
	needsSnapshot bool
	// divergedLog is the peer's reported log when it last needed a snapshot from this replica, while disqualified.
	divergedLog statemachine.EntryID

	// holderRegistry writes this: when another process last took over the peer's ID.
	holderChangeTime time.Duration

	// recoverer writes these. lastReply is the peer's last reply that admitted this start.
	lastReply  *pb.PeerReport
	hasRefused bool
	// lastQuery is the peer's last query, which arrived at lastQueryTick.
	lastQuery     *pb.PeerReport
	lastQueryTick int64
}

func (p *peer) getAddress() string {
	for offset := range addressSourceCount {
		if address := p.addresses[(p.addressSource+offset)%addressSourceCount]; address != "" {
			return address
		}
	}
	return ""
}

func (p *peer) preferAddress(source int, address string) {
	p.addresses[source] = address
	p.addressSource = source
}

// peerSet holds the other members, and the replicas that claim to be members.
type peerSet struct {
	*core
	all    []*peer // Ordered by ID.
	prober delayProber
}

func (s *peerSet) findIndex(id uint64) (int, bool) {
	return slices.BinarySearchFunc(s.all, id, func(p *peer, id uint64) int { return cmp.Compare(p.id, id) })
}

// find returns the peer with id, or nil.
func (s *peerSet) find(id uint64) *peer {
	if index, found := s.findIndex(id); found {
		return s.all[index]
	}
	return nil
}

// findOrAdd returns nil for this replica, a removed one, and non-members beyond maxPeerCount.
func (s *peerSet) findOrAdd(id uint64) *peer {
	index, found := s.findIndex(id)
	if !found {
		hasCapacity := len(s.all) < maxPeerCount || membership.FindMember(s.newestMembership.Members, id) != nil
		if id == s.id || !membership.IsValidID(id) || s.isRemoved(id) || !hasCapacity {
			return nil
		}
		added := &peer{id: id}
		added.addresses[addressAnnounced] = s.config.Holders.Saved[id].Address // A follower does not announce it again.
		s.all = slices.Insert(s.all, index, added)
	}
	return s.all[index]
}

// takeRemoved deletes and returns the peers that the group has removed. A caller that is iterating
// over all keeps its old slice.
func (s *peerSet) takeRemoved() (removed []*peer) {
	var remaining []*peer
	for _, peer := range s.all {
		if s.isRemoved(peer.id) {
			removed = append(removed, peer)
		} else {
			remaining = append(remaining, peer)
		}
	}
	s.all = remaining
	return removed
}

func (s *peerSet) addAddressHints(members []*pb.Member) {
	for _, member := range members {
		peer := s.findOrAdd(member.GetReplicaId())
		if peer == nil {
			continue
		}
		peer.hintedName = member.GetName()
		if peer.addresses[addressHinted] != member.GetAddress() {
			peer.preferAddress(addressHinted, member.GetAddress())
		}
	}
}

func (s *peerSet) hasContactWithin(id uint64, tickCount int64) bool {
	peer := s.find(id)
	return peer != nil && peer.hasContact && s.tickCount-peer.lastHeardTick <= tickCount
}

func (s *peerSet) isReachable(id uint64) bool { return s.hasContactWithin(id, reachableTicks) }

// hasAnsweredWithin is false for a peer that sends frames but accepts no connection.
func (s *peerSet) hasAnsweredWithin(id uint64, tickCount int64) bool {
	peer := s.find(id)
	return peer != nil && peer.answerEndTick != 0 && s.tickCount-peer.answerEndTick < tickCount
}

// hasStopped reports whether the peer's process has probably ended. A wrong guess only demotes it sooner.
func (s *peerSet) hasStopped(id uint64) bool {
	peer := s.find(id)
	return peer != nil && peer.isRefusing && peer.hasContact && !s.hasContactWithin(id, stoppedTicks)
}

// isConnected reports whether a request to the peer would probably be answered.
func (s *peerSet) isConnected(id uint64) bool {
	return s.isReachable(id) && s.find(id).links[laneControl].wasAnswered
}

// isHealthy reports whether a peer could lead, as far as its last frame shows.
func (s *peerSet) isHealthy(id uint64) bool {
	return s.isConnected(id) && s.find(id).flags&(flagSuspect|flagStalled) == 0
}

func (s *peerSet) hasHealthyVoter(condition func(*peer) bool) bool {
	return slices.ContainsFunc(s.membership.Voters, func(id uint64) bool {
		return s.isHealthy(id) && condition(s.find(id))
	})
}

// isBeyondLog reports whether the entries of this replica's log cannot bring peer up to date. A log that has diverged
// before their start may look sufficient until a leader has tried.
func (s *peerSet) isBeyondLog(peer *peer) bool {
	log := getReportedLog(peer.lastReply)
	base := s.storage.base
	return peer.appliedIndex < base.Index && (log.Index < base.Index || log.Term < base.Term || log == peer.divergedLog)
}

// isSelfRedundant reports whether this replica follows a leader that does not need it; see flagReceiverRedundant.
func (s *peerSet) isSelfRedundant() bool {
	return s.isReachable(s.raft.LeaderID) && s.find(s.raft.LeaderID).flags&flagReceiverRedundant != 0
}

// listHeardIDs returns senderState.heardIDs.
func (s *peerSet) listHeardIDs() (ids [membership.DemotingVoterCount - 1]uint64) {
	count := 0
	for _, member := range s.newestMembership.Members {
		isHeard := s.hasAnsweredWithin(member.ReplicaId, demotionTicks) && !s.hasStopped(member.ReplicaId)
		if count < len(ids) && !member.Learner && isHeard {
			ids[count] = member.ReplicaId
			count++
		}
	}
	return ids
}
