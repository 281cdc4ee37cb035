package replication

import (
	"cmp"
	"errors"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
)

const (
	redialInterval = 40 * time.Millisecond
	// maxRetainedBufferSize is the largest encoding buffer that is kept for reuse.
	maxRetainedBufferSize = 4 << 20
	// transferTicks is how long a frame counts as in transit after its last progress.
	transferTicks = 5
)

// lane selects one of a peer's connections, so that heartbeats never wait behind entries.
type lane int

const (
	laneControl lane = iota
	laneAppend
	laneProbe // For linkProber.
	laneCount
)

func getLane(message *raftpb.Message) lane {
	if message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgAppResp {
		return laneAppend
	}
	return laneControl
}

// responseTimeoutTicks is when an unanswered connection is replaced: after a partition, TCP's
// retransmission backoff would keep it unresponsive for much longer.
var responseTimeoutTicks = [laneCount]int64{laneControl: 20, laneAppend: 50, laneProbe: 20}

// link is the pair of connections of one lane. Requests use the connection that this replica
// dialed, and responses the one that the peer dialed.
type link struct {
	dialed, accepted transport.Conn
	wasAnswered      bool  // A frame has arrived on dialed.
	waitingSinceTick int64 // The tick after the oldest unanswered request, or 0.
	nextDialTime     time.Duration
	// progress shows a slow frame that is advancing on dialed, which counts as a response. It does so until
	// transferEndTick.
	progress        transport.ProgressWatch
	transferEndTick int64
}

// network sends frames to peers, and keeps their connections.
type network struct {
	*core
	peers   *peerSet
	handler transport.Handler
	// describeSender fills the fields that depend on this replica's health.
	describeSender func(*frame)

	// outgoing is the frame that is being sent, and buffer its encoding.
	outgoing frame
	buffer   []byte
}

func (n *network) dial(peer *peer) transport.Conn {
	return n.config.Network.Dial(peer.getAddress(), n.handler)
}

// sendFrame completes the header of body, and sends it unless conn is nil.
func (n *network) sendFrame(conn transport.Conn, to uint64, body frame) bool {
	if conn == nil {
		return false
	}
	n.outgoing = body
	f := &n.outgoing
	f.group = n.config.Group
	f.from = n.id
	f.to = to
	f.appliedIndex = n.applied.Index
	n.describeSender(f)
	if peer := n.peers.find(to); peer != nil {
		f.sender.echoTime = peer.state.sendTime
		if peer.isRedundant && n.isLeader() {
			f.flags |= flagReceiverRedundant
		}
	}
	if f.hasSenderState() {
		f.sender.clock = n.config.Clock.Read()
		f.sender.wallTime = n.config.Clock.EstimateWallTime()
		f.sender.sendTime = n.now()
		f.sender.heardIDs = n.peers.listHeardIDs()
	}
	encoded := appendFrame(n.buffer[:0], f)
	n.outgoing = frame{}
	if cap(encoded) <= maxRetainedBufferSize {
		n.buffer = encoded
	}
	n.counters.SentFrameCount++
	return conn.Send(transport.KindRaft, encoded)
}

func (n *network) sendRequest(peer *peer, lane lane, f frame) bool {
	link := &peer.links[lane]
	if link.dialed == nil && peer.getAddress() != "" && n.now() >= link.nextDialTime {
		link.dialed = n.dial(peer)
	}
	if link.dialed != nil && link.waitingSinceTick == 0 {
		link.waitingSinceTick = n.tickCount + 1
	}
	return n.sendFrame(link.dialed, peer.id, f)
}

// sendMessage sends a message of Raft, unless a later one is likely to make it unnecessary.
func (n *network) sendMessage(peer *peer, message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		if peer.skipsReadRounds {
			return
		}
	case raftpb.MsgApp:
		entryCount := uint64(len(message.GetEntries()))
		end := statemachine.EntryID{Index: message.GetIndex() + entryCount, Term: message.GetTerm()}
		// A new commit index waits for the next entry or tick, except the first one of a term, for which
		// restarted replicas wait.
		if entryCount == 0 && end == peer.sentEnd && n.isEstablishedLeader() {
			peer.deferredAppend = message
			return
		}
		// Raft repeats a probing append at each heartbeat response. The copies would queue behind a slow original.
		isRepeat := end.Term == peer.sentEnd.Term && message.GetIndex() == peer.sentIndex &&
			min(end.Index, peer.sentEnd.Index) > peer.sentIndex
		if isRepeat && n.isTransferring(&peer.links[laneAppend]) {
			return
		}
		peer.sentIndex = message.GetIndex()
		peer.sentEnd = end
		peer.deferredAppend = nil
	}
	n.transmitMessage(peer, message)
}

// isTransferring reports whether an unanswered request of link is still leaving this process or arriving at the peer.
func (n *network) isTransferring(link *link) bool {
	return link.waitingSinceTick != 0 && (link.dialed.QueuedBytes() > 0 || n.tickCount < link.transferEndTick)
}

// sendDeferredAppends sends the appends without entries that no later append has replaced.
func (n *network) sendDeferredAppends() {
	for _, peer := range n.peers.all {
		if message := peer.deferredAppend; message != nil && n.isLeader() && message.GetTerm() == n.raft.Term {
			n.transmitMessage(peer, message)
		}
		peer.deferredAppend = nil
	}
}

// dropAcknowledgedAppends leaves a commit index to the tick's heartbeat. That suffices if the peer has
// acknowledged every entry. Otherwise the append is Raft's check for lost entries.
func (n *network) dropAcknowledgedAppends() {
	n.raft.VisitProgress(func(id uint64, progress tracker.Progress) {
		if peer := n.peers.find(id); peer != nil && progress.Match >= peer.deferredAppend.GetIndex() {
			peer.deferredAppend = nil
		}
	})
}

func (n *network) transmitMessage(peer *peer, message *raftpb.Message) {
	lane := getLane(message)
	f := frame{frameType: frameMessage, message: message}
	if raft.IsResponseMsg(message.GetType()) {
		n.sendFrame(cmp.Or(peer.links[lane].accepted, peer.links[laneControl].accepted), peer.id, f)
		return
	}
	n.peers.setRequestFlags(message)
	isSent := n.sendRequest(peer, lane, f)
	if !isSent && lane == laneAppend {
		n.raft.ReportUnreachable(peer.id)
	}
}

// recordFrame takes what the header of f says about peer, and what its arrival on conn says about the links.
func (n *network) recordFrame(conn transport.Conn, peer *peer, f *frame) {
	peer.hasContact = true
	peer.lastHeardTick = n.tickCount
	peer.isRefusing = false
	n.statusChanged = n.statusChanged || (peer.flags^f.flags)&(flagLowDisk|flagDelaysDeletes|flagExhaustedDisk) != 0
	peer.flags = f.flags
	peer.appliedIndex = f.appliedIndex
	if f.hasSenderState() {
		// A reply has a connection of its own, and may arrive after a later request.
		isOvertaken := f.frameType == frameReply && peer.links[laneControl].accepted != nil &&
			f.sender.sendTime < peer.state.sendTime
		impairment := peer.state.impairment
		peer.state = f.sender
		if isOvertaken {
			peer.state.impairment = max(impairment, f.sender.impairment)
		}
		if f.sender.impairment == ImpairmentNetwork {
			peer.starvationMemoryEndTick = n.tickCount + starvationMemoryTicks
		}
		peer.wallOffset = time.Duration(f.sender.wallTime)*time.Millisecond - n.now()
	}
	// Only these responses are sent in the task that handles their request.
	if f.frameType == frameReply || f.message.GetType() == raftpb.MsgHeartbeatResp {
		roundTrip := n.now() - f.sender.echoTime
		peer.roundTrip.addSample(roundTrip)
		peer.distance.addSample(f.sender.echoTime, roundTrip, n.tickCount)
		n.peers.updateNetworkDelay()
	}
	for lane := range peer.links {
		link := &peer.links[lane]
		link.nextDialTime = 0
		if link.dialed == conn {
			peer.answerEndTick = n.tickCount + 1
			peer.hasDisconnected = peer.hasDisconnected && lane != int(laneControl)
			link.wasAnswered = true
			link.waitingSinceTick = 0
		}
	}
	if f.frameType == frameMessage && !raft.IsResponseMsg(f.message.GetType()) {
		peer.links[getLane(f.message)].accepted = conn
	}
}

// handleClose forgets conn if it belongs to peer. It reports whether a control request may have been lost.
func (n *network) handleClose(peer *peer, conn transport.Conn, cause error) (hasLostRequest bool) {
	for lane := range laneCount {
		link := &peer.links[lane]
		switch conn {
		case link.dialed:
			hasLostRequest = lane == laneControl && link.wasAnswered
			peer.isRefusing = peer.isRefusing || errors.Is(cause, syscall.ECONNREFUSED)
			peer.hasDisconnected = peer.hasDisconnected || hasLostRequest && !errors.Is(cause, transport.ErrClosed)
			n.handleDialedClose(peer, lane)
		case link.accepted:
			link.accepted = nil
			// An append that arrives after the control connection closed restores the leader, so
			// the close of the append connection counts again.
			if peer.id == n.raft.LeaderID && peer.links[laneControl].accepted == nil {
				n.forgetLeader("its connection closed")
			}
		}
	}
	return hasLostRequest
}

func (n *network) handleDialedClose(peer *peer, lane lane) {
	if lane == laneControl && !peer.links[lane].wasAnswered {
		peer.addressSource = (peer.addressSource + 1) % addressSourceCount
	}
	peer.links[lane] = link{accepted: peer.links[lane].accepted, nextDialTime: n.now() + redialInterval}
	if lane == laneAppend && n.raft.IsStarted() {
		n.raft.ReportUnreachable(peer.id)
	}
}

func (n *network) closeUnresponsiveConnections() {
	for _, peer := range n.peers.all {
		for lane := range peer.links {
			link := &peer.links[lane]
			if link.waitingSinceTick != 0 && link.progress.HasAdvanced(link.dialed) {
				link.waitingSinceTick = n.tickCount
				link.transferEndTick = n.tickCount + transferTicks
			}
			if link.waitingSinceTick != 0 && n.tickCount-link.waitingSinceTick >= responseTimeoutTicks[lane] {
				link.dialed.Close()
			}
		}
	}
}

func (p *peer) closeLinks() {
	for _, link := range p.links {
		for _, conn := range []transport.Conn{link.dialed, link.accepted} {
			if conn != nil {
				conn.Close()
			}
		}
	}
}
