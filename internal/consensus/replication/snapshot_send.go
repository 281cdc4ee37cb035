package replication

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	snapshotChunkBytes = 256 << 10
	// maxUnacknowledgedChunkCount is the number of chunks that may be unacknowledged.
	maxUnacknowledgedChunkCount = maxCatchUpBytes / snapshotChunkBytes
	// After a chunk, the sender pauses snapshotPauseFactor times as long as the chunk took to read,
	// which on a busy leader includes the wait for the CPU. It pauses only while it has sent
	// minSnapshotToLogRatio times what the log has grown, so the log stays smaller than the state.
	snapshotPauseFactor   = 4
	minSnapshotToLogRatio = 2
	maxSnapshotPause      = 100 * time.Millisecond
	// snapshotTimeoutTicks is when either side aborts a snapshot that makes no progress.
	snapshotTimeoutTicks = 600
	// maxSnapshotBackoffShift bounds the doublings of the wait after a failed transfer, which starts at one tick.
	maxSnapshotBackoffShift = 6
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// outgoingSnapshot streams the state machine to one peer. It holds only committed state, so it continues
// when another replica leads.
type outgoingSnapshot struct {
	// The log after index is retained. It is a lower bound of the snapshot's index, and of
	// announcedIndex, from which Raft continues.
	index, announcedIndex uint64
	conn                  transport.Conn // Nil until the snapshot is open.
	unacknowledgedCount   int
	sentBytes             int64
	isReading, sentLast   bool
	nextReadTime          time.Duration
	lastProgressTick      int64

	// These belong to the snapshot executor once the snapshot is open.
	reader   statemachine.SnapshotReader
	buffer   []byte
	checksum uint32
}

// snapshotSender streams snapshots to the followers that the log cannot serve.
type snapshotSender struct {
	*core
	peers   *peerSet
	network *network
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
		n.reportResult(peer, raft.SnapshotFailure, timing.RaftTick) // An earlier leader is still sending one.
		return
	}
	s := &outgoingSnapshot{index: n.storage.base.Index, announcedIndex: n.applied.Index, lastProgressTick: n.tickCount}
	peer.snapshot = s
	var position statemachine.Position
	n.offload(n.config.ApplyExecutor, func() error {
		reader, err := n.config.StateMachine.OpenSnapshot()
		if err == nil {
			s.reader = reader
			position = reader.Position()
		}
		return err
	}, func(err error) {
		if peer.snapshot != s {
			return
		}
		if err == nil {
			err = n.sendPosition(peer, position)
		}
		if err != nil {
			n.finish(peer, err)
		}
	})
}

func (n *snapshotSender) sendPosition(peer *peer, position statemachine.Position) error {
	// Raft ignores a snapshot from before the receiver became a member.
	decoded, err := membership.Decode(position.Membership)
	if err != nil || membership.FindMember(decoded.Members, peer.id) == nil {
		n.requestCheckpoint()
		return statemachine.ErrBusy
	}
	n.logger.Info("sending a snapshot", "peer", peer.id, "index", position.Index)
	s := peer.snapshot
	s.index = min(position.Index, s.announcedIndex)
	s.conn = n.network.dial(peer)
	n.sendChunk(peer, &pb.SnapshotChunk{Index: position.Index, Term: position.Term, Membership: position.Membership})
	return nil
}

func (n *snapshotSender) sendChunk(peer *peer, chunk *pb.SnapshotChunk) {
	s := peer.snapshot
	s.unacknowledgedCount++
	s.sentLast = chunk.Last
	n.network.sendFrame(s.conn, peer.id, frame{frameType: frameSnapshotChunk, chunk: chunk})
}

func (n *snapshotSender) handleAcknowledgement(conn transport.Conn, peer *peer) {
	s := peer.snapshot
	if s == nil || s.conn != conn {
		return
	}
	s.unacknowledgedCount--
	s.lastProgressTick = n.tickCount
	if s.sentLast && s.unacknowledgedCount == 0 {
		n.finish(peer, nil)
	} else {
		n.advance(peer, s)
	}
}

func (n *snapshotSender) handleClose(peer *peer, conn transport.Conn) {
	if peer.snapshot != nil && peer.snapshot.conn == conn {
		n.finish(peer, errors.New("the connection closed"))
	}
}

// advance reads the next chunk when maxUnacknowledgedChunkCount and the rate limit permit.
func (n *snapshotSender) advance(peer *peer, s *outgoingSnapshot) {
	if peer.snapshot != s || s.isReading || s.sentLast || s.unacknowledgedCount >= maxUnacknowledgedChunkCount {
		return
	}
	s.isReading = true
	startTime := n.now()
	if startTime < s.nextReadTime {
		n.schedule(s.nextReadTime-startTime, func() {
			s.isReading = false
			n.advance(peer, s)
		})
		return
	}
	bytesPerSecond := n.config.Limits.SnapshotBytesPerSecond
	size := min(snapshotChunkBytes, bytesPerSecond)
	s.nextReadTime = startTime + time.Duration(size*int64(time.Second)/bytesPerSecond)
	chunk := &pb.SnapshotChunk{}
	n.offload(n.snapshotExecutor, func() error { return s.readChunk(chunk, size) }, func(err error) {
		s.isReading = false
		switch {
		case peer.snapshot != s:
		case err != nil:
			n.finish(peer, err)
		default:
			s.sentBytes += size
			if s.sentBytes > minSnapshotToLogRatio*n.storage.getBytesAfter(s.announcedIndex) {
				pause := min(snapshotPauseFactor*(n.now()-startTime), maxSnapshotPause)
				s.nextReadTime = max(s.nextReadTime, n.now()+pause)
			}
			n.sendChunk(peer, chunk)
			n.advance(peer, s)
		}
	})
}

// readChunk runs on the snapshot executor.
func (s *outgoingSnapshot) readChunk(chunk *pb.SnapshotChunk, size int64) error {
	if s.buffer == nil {
		s.buffer = make([]byte, size)
	}
	// Not io.ReadFull, which would report a reader's own io.ErrUnexpectedEOF as the end.
	for len(chunk.Data) < len(s.buffer) && !chunk.Last {
		count, err := s.reader.Read(s.buffer[len(chunk.Data):])
		chunk.Data = s.buffer[:len(chunk.Data)+count]
		chunk.Last = errors.Is(err, io.EOF)
		if err != nil && !chunk.Last {
			return fmt.Errorf("read the snapshot: %w", err)
		}
	}
	s.checksum = crc32.Update(s.checksum, castagnoli, chunk.Data)
	chunk.Checksum = s.checksum
	return nil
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
	if err != nil && peer.snapshot.sentBytes > 0 { // The state may not fit on the peer's disk.
		delay <<= min(peer.failedTransferCount, maxSnapshotBackoffShift)
		peer.failedTransferCount++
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
		switch s := peer.snapshot; {
		case s == nil:
		case progress[peer.id].State == tracker.StateReplicate:
			n.close(peer) // The peer has caught up by other means.
		case isSilent || n.tickCount-s.lastProgressTick > snapshotTimeoutTicks:
			n.finish(peer, fmt.Errorf("timed out %d ticks after the last progress and %d after the last message",
				n.tickCount-s.lastProgressTick, n.tickCount-peer.lastHeardTick))
		case s.index < n.storage.base.Index:
			n.finish(peer,
				fmt.Errorf("the log after index %d was truncated: it outgrew the free disk space or the state",
					s.index))
		}
	}
}
