package replication

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	// A snapshot follows the pacer only while it has sent minSnapshotToLogRatio times what the log has grown, so the
	// log stays smaller than the state.
	minSnapshotToLogRatio = 2
	// snapshotTimeoutTicks is when either side aborts a snapshot that makes no progress.
	snapshotTimeoutTicks = 600
	// maxSnapshotBackoffShift bounds the doublings of the wait after a failed transfer, which starts at one tick.
	maxSnapshotBackoffShift = 6
)

// outgoingSnapshot streams the state machine to one peer. It holds only committed state, so it continues
// when another replica leads.
type outgoingSnapshot struct {
	// The log after index is retained. It is a lower bound of the snapshot's index, and of
	// announcedIndex, from which Raft continues.
	index, announcedIndex uint64
	conn                  transport.Conn // Nil until the snapshot is open.
	chunks                *bulk.Sender   // Nil until the peer has accepted the position.
	lastProgressTick      int64

	// request is the leader's, for a checkpoint from minIndex on, or zero.
	request  requestID
	minIndex uint64

	// reader belongs to the snapshot executor once the snapshot is open.
	reader statemachine.SnapshotReader
}

// snapshotSender streams snapshots to the followers that the log cannot serve.
type snapshotSender struct {
	*core
	peers        *peerSet
	network      *network
	retention    *logRetention
	sendRequest  func(*peer, *pb.SnapshotRequest)
	requestCount uint64
}

func (n *snapshotSender) start(peer *peer) {
	if peer.snapshot != nil {
		return
	}
	if n.isDisqualified {
		peer.divergedLog = getReportedLog(peer.lastReply)
		n.reportResult(peer, raft.SnapshotFailure, timing.RaftTick)
		return
	}
	if peer.lastQuery.GetReceivesSnapshot() && n.tickCount-peer.lastQueryTick <= reachableTicks {
		n.recordIncomingSnapshot(peer) // An earlier leader or a follower is still sending one.
	} else if !n.delegateSnapshot(peer) {
		n.openSnapshot(peer, &outgoingSnapshot{})
		return
	}
	n.reportResult(peer, raft.SnapshotFailure, timing.RaftTick)
}

func (n *snapshotSender) openSnapshot(peer *peer, s *outgoingSnapshot) {
	s.index = n.storage.base.Index
	s.announcedIndex = n.applied.Index
	s.lastProgressTick = n.tickCount
	peer.snapshot = s
	var position statemachine.Position
	var size int64
	n.offload(n.config.ApplyExecutor, func() error {
		reader, err := n.config.StateMachine.OpenSnapshot()
		if err == nil {
			s.reader = reader
			position = reader.Position()
			size = n.config.getStateSize()
		}
		return err
	}, func(err error) {
		if peer.snapshot != s {
			return
		}
		if err == nil {
			err = n.sendPosition(peer, position, size)
		}
		if err != nil {
			n.finish(peer, err)
		}
	})
}

func (n *snapshotSender) sendPosition(peer *peer, position statemachine.Position, size int64) error {
	// Raft ignores a snapshot from before the receiver became a member.
	decoded, err := membership.Decode(position.Membership)
	s := peer.snapshot
	if err != nil || membership.FindMember(decoded.Members, peer.id) == nil || position.Index < s.minIndex {
		n.requestCheckpoint()
		return statemachine.ErrBusy
	}
	n.logger.Info("sending a snapshot", "peer", peer.id, "index", position.Index)
	peer.servedRequest = s.request
	s.index = min(position.Index, s.announcedIndex)
	s.conn = n.network.dial(peer)
	s.lastProgressTick = n.tickCount
	n.sendChunk(peer, &pb.SnapshotChunk{
		Index: position.Index, Term: position.Term, Membership: position.Membership, TotalBytes: uint64(size),
		LeaderTerm: s.request.term,
	})
	return nil
}

func (n *snapshotSender) sendChunk(peer *peer, chunk *pb.SnapshotChunk) {
	n.network.sendFrame(peer.snapshot.conn, peer.id, frame{frameType: frameSnapshotChunk, chunk: chunk})
}

func (n *snapshotSender) handleAcknowledgement(conn transport.Conn, peer *peer, maxWindow int) {
	s := peer.snapshot
	if s == nil || s.conn != conn {
		return
	}
	s.lastProgressTick = n.tickCount
	if s.chunks == nil {
		n.startChunks(peer, s)
	} else if s.chunks.Acknowledge(maxWindow) {
		n.finish(peer, nil)
	}
}

func (n *snapshotSender) startChunks(peer *peer, s *outgoingSnapshot) {
	s.chunks = bulk.StartSender(bulk.SenderConfig{
		Platform: n.config.Platform, Pacer: n.config.Pacer, Input: s.reader, MaxRate: n.config.Limits.SnapshotBytesPerSecond,
		Offload:  func(work func() error, done func(error)) { n.offload(n.snapshotExecutor, work, done) },
		Schedule: n.schedule,
		Send: func(chunk bulk.Chunk) {
			n.sendChunk(peer, &pb.SnapshotChunk{Data: chunk.Data, Checksum: chunk.Checksum, Last: chunk.IsLast})
		},
		Fail: func(err error) { n.finish(peer, err) },
		IsUrgent: func() bool {
			return s.chunks.SentBytes() < minSnapshotToLogRatio*n.storage.getBytesAfter(s.announcedIndex)
		},
	})
}

func (n *snapshotSender) handleClose(peer *peer, conn transport.Conn) {
	if peer.snapshot != nil && peer.snapshot.conn == conn {
		n.finish(peer, errors.New("the connection closed"))
	}
}

// finish tells Raft the result, without which it would never resume the peer.
func (n *snapshotSender) finish(peer *peer, err error) {
	result := raft.SnapshotFailure
	if err == nil {
		result = raft.SnapshotFinish
		peer.catchUpIndex = peer.snapshot.index
		peer.failedTransferCount = 0
	} else if !errors.Is(err, statemachine.ErrBusy) {
		n.logger.Warn("sending a snapshot failed", "peer", peer.id, "error", err)
	}
	delay := timing.RaftTick
	if err != nil && peer.snapshot.chunks.SentBytes() > 0 { // The state may not fit on the peer's disk.
		delay <<= min(peer.failedTransferCount, maxSnapshotBackoffShift)
		peer.failedTransferCount++
		peer.delegation = nil
	}
	n.close(peer)
	n.reportResult(peer, result, delay)
}

// reportResult waits first: Raft retries after the next heartbeat response, and read rounds make those frequent.
func (n *snapshotSender) reportResult(peer *peer, result raft.SnapshotStatus, delay time.Duration) {
	failedCount := peer.failedTransferCount
	n.schedule(delay, func() {
		if peer.snapshot == nil && peer.failedTransferCount == failedCount { // Else a later transfer reports.
			n.raft.ReportSnapshot(peer.id, result)
		}
	})
}

func (n *snapshotSender) close(peer *peer) {
	s := peer.snapshot
	if s == nil {
		return
	}
	peer.snapshot = nil
	if s.conn != nil {
		s.conn.Close()
	}
	if s.chunks != nil {
		s.chunks.Stop()
	}
	n.config.ApplyExecutor.Submit(func() { // After a pending OpenSnapshot.
		n.snapshotExecutor.Submit(func() {
			if s.reader != nil {
				_ = s.reader.Close() // Nothing was written.
			}
		})
	})
}

// tick ends the snapshots that are no longer needed, or cannot succeed.
func (n *snapshotSender) tick() {
	progress := n.raft.CollectProgress()
	for _, peer := range n.peers.all {
		isSilent := n.tickCount-peer.lastHeardTick > responseTimeoutTicks[laneAppend]
		if progress[peer.id].State == tracker.StateReplicate {
			peer.delegation = nil
		}
		switch s := peer.snapshot; {
		case s == nil:
		case progress[peer.id].State == tracker.StateReplicate:
			n.close(peer) // The peer has caught up by other means.
		case isSilent || n.tickCount-s.lastProgressTick > snapshotTimeoutTicks:
			n.finish(peer, fmt.Errorf("timed out %d ticks after the last progress and %d after the last message",
				n.tickCount-s.lastProgressTick, n.tickCount-peer.lastHeardTick))
		case s.conn != nil && peer.lastQueryTick > s.lastProgressTick+reachableTicks && peer.lastQuery.GetRebuildIndex() == 0:
			// After a power loss, nothing closes a connection on which the sender only waits.
			n.finish(peer, errors.New("the peer reports that it receives no snapshot"))
		case s.index < n.storage.base.Index:
			n.finish(peer,
				fmt.Errorf("the log after index %d was truncated: it outgrew the free disk space or the state",
					s.index))
		}
	}
}
