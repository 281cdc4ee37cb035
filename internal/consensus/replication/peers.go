package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	maxPeerCount = 4 * maxMemberCount
	// reachableTicks is the time without a message after which a peer counts as unreachable.
	reachableTicks = 8
	redialInterval = 40 * time.Millisecond
	// maxRetainedBufferSize is the largest encoding buffer that is kept for reuse.
	maxRetainedBufferSize = 4 << 20
)

// lane selects one of a peer's connections, so that heartbeats never wait behind entries.
type lane int

const (
	laneControl lane = iota
	laneAppend
	laneCount
)

// responseTimeoutTicks is when an unanswered connection is replaced: after a partition, TCP's
// retransmission backoff would keep it unresponsive for much longer.
var responseTimeoutTicks = [laneCount]int64{laneControl: 20, laneAppend: 50}

// The sources of a peer's address, in the order in which they are tried.
const (
	addressAnnounced  = iota // By the peer.
	addressHinted            // By this replica's caller.
	addressReplicated        // By the membership.
	addressSourceCount
)

// link is the pair of connections of one lane. Requests use the connection that this replica
// dialed, and responses the one that the peer dialed.
type link struct {
	dialed, accepted transport.Conn
	wasAnswered      bool  // A frame has arrived on dialed.
	waitingSinceTick int64 // The tick after the oldest unanswered request, or 0.
	nextDialTime     time.Duration
}

type peer struct {
	id            uint64
	addresses     [addressSourceCount]string
	addressSource int
	links         [laneCount]link

	wasHeard         bool
	lastHeardTick    int64
	lastResponseTick int64 // Of a response to this replica as leader.
	flags            uint8
	appliedIndex     uint64
	wallOffset       time.Duration // The peer's wall clock minus Platform.Monotonic.

	// isLagging is true if, at the leader's last tick, the peer lacked the tickCommitIndex of the tick before.
	isLagging       bool
	tickCommitIndex uint64
	// isRedundant is the result of Replica.isRedundant at the leader's last tick.
	isRedundant bool

	// sentEnd is the last index of the last append message, and that message's term.
	sentEnd         entryID
	deferredAppend  *raftpb.Message
	skipsReadRounds bool
	snapshot        *outgoingSnapshot
	// catchUpIndex is the index of the last snapshot sent, until the peer has caught up from there.
	catchUpIndex uint64
	// needsSnapshot is true once this replica, as leader, has stopped keeping its log for the peer.
	needsSnapshot bool
	reports       peerReports
}

func (p *peer) getAddress() string {
	for offset := range addressSourceCount {
		if address := p.addresses[(p.addressSource+offset)%addressSourceCount]; address != "" {
			return address
		}
	}
	return ""
}

func (r *Replica) findPeerIndex(id uint64) (int, bool) {
	return slices.BinarySearchFunc(r.peers, id, func(p *peer, id uint64) int { return cmp.Compare(p.id, id) })
}

func (r *Replica) getPeer(id uint64) *peer {
	if index, found := r.findPeerIndex(id); found {
		return r.peers[index]
	}
	return nil
}

// getOrAddPeer returns nil for this replica, a removed one, and non-members beyond maxPeerCount.
func (r *Replica) getOrAddPeer(id uint64) *peer {
	index, found := r.findPeerIndex(id)
	if !found {
		isMember := findMember(r.newestMembership.Members, id) != nil
		if id == r.id || !isValidReplicaID(id) || r.isRemoved(id) || len(r.peers) >= maxPeerCount && !isMember {
			return nil
		}
		r.peers = slices.Insert(r.peers, index, &peer{id: id})
	}
	return r.peers[index]
}

// UpdateAddresses tells the replica where else to look for members. It changes no configuration.
func (r *Replica) UpdateAddresses(members []*pb.Member) {
	r.submit(func() { r.addAddressHints(members) })
}

func (r *Replica) addAddressHints(members []*pb.Member) {
	for _, member := range members {
		if peer := r.getOrAddPeer(member.GetReplicaId()); peer != nil && peer.addresses[addressHinted] != member.GetAddress() {
			peer.addresses[addressHinted], peer.addressSource = member.GetAddress(), addressHinted
		}
	}
}

// forgetRemovedPeers disconnects removed peers. They notice, query a member and learn the reason.
func (r *Replica) forgetRemovedPeers() {
	for _, peer := range r.peers {
		if r.isRemoved(peer.id) {
			r.disconnectPeer(peer)
		}
	}
	r.peers = slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool { return r.isRemoved(p.id) })
}

func (r *Replica) disconnectPeer(peer *peer) {
	r.closeOutgoingSnapshot(peer)
	for _, link := range peer.links {
		for _, conn := range []transport.Conn{link.dialed, link.accepted} {
			if conn != nil {
				conn.Close()
			}
		}
	}
}

func (r *Replica) isReachable(id uint64) bool {
	peer := r.getPeer(id)
	return peer != nil && peer.wasHeard && r.tickCount-peer.lastHeardTick <= reachableTicks
}

// isHealthy reports whether a peer could lead, as far as its last frame shows.
func (r *Replica) isHealthy(id uint64) bool {
	return r.isReachable(id) && r.getPeer(id).flags&(flagSuspect|flagStalled) == 0 &&
		r.getPeer(id).links[laneControl].wasAnswered
}

func (r *Replica) sendFrame(conn transport.Conn, to uint64, f frame) bool {
	if conn == nil {
		return false
	}
	f.group = r.config.Group
	f.from = r.id
	f.to = to
	f.appliedIndex = r.applied.Index
	if f.hasSenderState() {
		f.sender = senderState{clock: r.config.Clock.Read(), wallTime: r.config.Platform.WallTime().UnixMilli()}
	}
	if r.impairment != ImpairmentNone {
		f.flags |= flagImpaired
	}
	if peer := r.getPeer(to); peer != nil && peer.isRedundant && r.isLeader() {
		f.flags |= flagReceiverRedundant
	}
	if r.isCatchingUp() {
		f.flags |= flagSuspect
	}
	if r.shuttingDown || r.isStalled() {
		f.flags |= flagStalled
	}
	encoded := appendFrame(r.sendBuffer[:0], &f)
	if cap(encoded) <= maxRetainedBufferSize {
		r.sendBuffer = encoded
	}
	r.counters.SentFrameCount++
	return conn.Send(transport.KindRaft, encoded)
}

func (r *Replica) sendRequest(peer *peer, lane lane, f frame) bool {
	link := &peer.links[lane]
	if address := peer.getAddress(); link.dialed == nil && address != "" && r.now() >= link.nextDialTime {
		link.dialed = r.config.Network.Dial(address, connectionHandler{r})
	}
	if link.dialed != nil && link.waitingSinceTick == 0 {
		link.waitingSinceTick = r.tickCount + 1
	}
	return r.sendFrame(link.dialed, peer.id, f)
}

func getLane(message *raftpb.Message) lane {
	if message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgAppResp {
		return laneAppend
	}
	return laneControl
}

func (r *Replica) transmitMessage(peer *peer, message *raftpb.Message) {
	lane, f := getLane(message), frame{frameType: frameMessage, message: message}
	if raft.IsResponseMsg(message.GetType()) {
		r.sendFrame(cmp.Or(peer.links[lane].accepted, peer.links[laneControl].accepted), peer.id, f)
	} else if !r.sendRequest(peer, lane, f) && lane == laneAppend {
		r.node.ReportUnreachable(peer.id)
	}
}

func (r *Replica) closeUnresponsiveConnections() {
	for _, peer := range r.peers {
		for lane := range peer.links {
			link := &peer.links[lane]
			if link.waitingSinceTick != 0 && r.tickCount-link.waitingSinceTick >= responseTimeoutTicks[lane] {
				link.dialed.Close()
			}
		}
	}
}

// connectionHandler decodes frames on their connection's goroutine.
type connectionHandler struct{ replica *Replica }

func (h connectionHandler) HandleFrame(conn transport.Conn, kind transport.Kind, payload []byte) error {
	r := h.replica
	if kind != transport.KindRaft || r.stopped.Load() {
		return errors.New("no replica serves this frame")
	}
	f, err := decodeFrame(payload)
	if err != nil {
		return err
	}
	if f.group != r.config.Group || f.to != r.id {
		return fmt.Errorf("frame for replica %d of group %d reached replica %d of group %d", f.to, f.group, r.id, r.config.Group)
	}
	r.submit(func() { r.handleFrame(conn, f) })
	return nil
}

func (h connectionHandler) HandleClose(conn transport.Conn, _ error) {
	h.replica.submit(func() { h.replica.handleClose(conn) })
}

func (r *Replica) handleFrame(conn transport.Conn, f *frame) {
	peer := r.getOrAddPeer(f.from)
	if peer == nil {
		if f.frameType == frameQuery || f.frameType == frameMessage {
			r.sendReply(conn, f.from, f.report.GetNonce()) // Tells a removed replica.
		}
		return
	}
	peer.wasHeard, peer.lastHeardTick, peer.flags, peer.appliedIndex = true, r.tickCount, f.flags, f.appliedIndex
	if f.hasSenderState() {
		r.observeClock(peer, &f.sender)
	}
	for lane := range peer.links {
		link := &peer.links[lane]
		link.nextDialTime = 0
		if link.dialed == conn {
			link.wasAnswered, link.waitingSinceTick = true, 0
		}
	}
	switch f.frameType {
	case frameMessage:
		if !raft.IsResponseMsg(f.message.GetType()) {
			peer.links[getLane(f.message)].accepted = conn
		}
		r.stepPeerMessage(peer, f.message)
	case frameQuery:
		r.handleQuery(conn, peer, f.report)
	case frameReply:
		r.handleReply(peer, f)
	case frameSnapshotChunk:
		r.handleSnapshotChunk(conn, peer.id, f.chunk)
	case frameSnapshotAcknowledgement:
		r.handleSnapshotAcknowledgement(conn, peer)
	}
}

func (r *Replica) handleClose(conn transport.Conn) {
	if r.incoming != nil && r.incoming.conn == conn {
		r.abortIncomingSnapshot()
	}
	for _, peer := range r.peers {
		if peer.snapshot != nil && peer.snapshot.conn == conn {
			r.finishOutgoingSnapshot(peer, errors.New("the connection closed"))
		}
		for lane := range laneCount {
			switch link := &peer.links[lane]; conn {
			case link.dialed:
				r.handleDialedClose(peer, lane)
			case link.accepted:
				link.accepted = nil
				// An append that arrives after the control connection closed restores the leader, so
				// the close of the append connection counts again.
				if peer.id == r.leaderID && peer.links[laneControl].accepted == nil {
					r.forgetLeader("its connection closed")
				}
			}
		}
	}
}

func (r *Replica) handleDialedClose(peer *peer, lane lane) {
	if lane == laneControl && !peer.links[lane].wasAnswered {
		peer.addressSource = (peer.addressSource + 1) % addressSourceCount
	}
	if lane == laneControl && peer.links[lane].wasAnswered {
		r.repeatReadRound() // The round may have left out the voter that is needed now.
	}
	peer.links[lane] = link{accepted: peer.links[lane].accepted, nextDialTime: r.now() + redialInterval}
	if lane == laneAppend && r.node != nil {
		r.node.ReportUnreachable(peer.id)
	}
}
