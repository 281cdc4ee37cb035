package replication

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

const (
	snapshotChunkBytes = 256 << 10
	// snapshotWindow is the number of chunks that may be unacknowledged.
	snapshotWindow = catchUpWindowBytes / snapshotChunkBytes
	// After a chunk, the sender pauses snapshotPauseFactor times as long as the chunk took to read,
	// which on a busy leader includes the wait for the processor. It pauses only while it has sent
	// minSnapshotToLogRatio times what the log has grown, so the log stays smaller than the state.
	snapshotPauseFactor, minSnapshotToLogRatio = 4, 2
	maxSnapshotPause                           = 100 * time.Millisecond
	// snapshotTimeoutTicks is when either side aborts a snapshot that makes no progress.
	snapshotTimeoutTicks = 600
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// outgoingSnapshot streams the state machine to one peer. It continues across the terms of one
// leader, because each restart of another follower starts a new term.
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
	reader   SnapshotReader
	buffer   []byte
	checksum uint32
}

func (r *Replica) startOutgoingSnapshot(peer *peer) {
	if peer.snapshot != nil {
		return
	}
	s := &outgoingSnapshot{index: r.storage.base.index, announcedIndex: r.applied.Index, lastProgressTick: r.tickCount}
	peer.snapshot = s
	var position Position
	r.offload(r.config.ApplyExecutor, func() error {
		reader, err := r.config.StateMachine.OpenSnapshot()
		if err == nil {
			s.reader, position = reader, reader.Position()
		}
		return err
	}, func(err error) {
		if peer.snapshot != s {
			return
		}
		if err == nil {
			err = r.sendSnapshotPosition(peer, position)
		}
		if err != nil {
			r.finishOutgoingSnapshot(peer, err)
		}
	})
}

func (r *Replica) sendSnapshotPosition(peer *peer, position Position) error {
	// Raft ignores a snapshot from before the receiver became a member.
	if membership, err := decodeMembership(position.Membership); err != nil || findMember(membership.Members, peer.id) == nil {
		r.requestCheckpoint()
		return ErrBusy
	}
	r.logger.Info("sending a snapshot", "peer", peer.id, "index", position.Index)
	s := peer.snapshot
	s.index, s.conn = min(position.Index, s.announcedIndex), r.config.Network.Dial(peer.getAddress(), connectionHandler{r})
	r.sendSnapshotChunk(peer, &pb.SnapshotChunk{Index: position.Index, Term: position.Term, Membership: position.Membership})
	return nil
}

func (r *Replica) sendSnapshotChunk(peer *peer, chunk *pb.SnapshotChunk) {
	s := peer.snapshot
	s.unacknowledgedCount, s.sentLast = s.unacknowledgedCount+1, chunk.Last
	r.sendFrame(s.conn, peer.id, frame{frameType: frameSnapshotChunk, chunk: chunk})
}

func (r *Replica) handleSnapshotAcknowledgement(conn transport.Conn, peer *peer) {
	s := peer.snapshot
	if s == nil || s.conn != conn {
		return
	}
	s.unacknowledgedCount, s.lastProgressTick = s.unacknowledgedCount-1, r.tickCount
	if s.sentLast && s.unacknowledgedCount == 0 {
		r.finishOutgoingSnapshot(peer, nil)
	} else {
		r.advanceOutgoingSnapshot(peer, s)
	}
}

// advanceOutgoingSnapshot reads the next chunk when the window and the rate limit permit.
func (r *Replica) advanceOutgoingSnapshot(peer *peer, s *outgoingSnapshot) {
	if peer.snapshot != s || s.isReading || s.sentLast || s.unacknowledgedCount >= snapshotWindow {
		return
	}
	s.isReading = true
	now, bytesPerSecond := r.now(), r.config.Limits.SnapshotBytesPerSecond
	if now < s.nextReadTime {
		r.schedule(s.nextReadTime-now, func() {
			s.isReading = false
			r.advanceOutgoingSnapshot(peer, s)
		})
		return
	}
	size := min(snapshotChunkBytes, bytesPerSecond)
	s.nextReadTime = now + time.Duration(size*int64(time.Second)/bytesPerSecond)
	chunk := &pb.SnapshotChunk{}
	r.offload(r.snapshotExecutor, func() error { return s.readChunk(chunk, size) }, func(err error) {
		s.isReading = false
		switch {
		case peer.snapshot != s:
		case err != nil:
			r.finishOutgoingSnapshot(peer, err)
		default:
			if s.sentBytes += size; s.sentBytes > minSnapshotToLogRatio*r.storage.getBytesAfter(s.announcedIndex) {
				s.nextReadTime = max(s.nextReadTime, r.now()+min(snapshotPauseFactor*(r.now()-now), maxSnapshotPause))
			}
			r.sendSnapshotChunk(peer, chunk)
			r.advanceOutgoingSnapshot(peer, s)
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
		chunk.Data, chunk.Last = s.buffer[:len(chunk.Data)+count], errors.Is(err, io.EOF)
		if err != nil && !chunk.Last {
			return fmt.Errorf("read the snapshot: %w", err)
		}
	}
	s.checksum = crc32.Update(s.checksum, castagnoli, chunk.Data)
	chunk.Checksum = s.checksum
	return nil
}

// finishOutgoingSnapshot tells Raft the result, without which it would never resume the peer.
func (r *Replica) finishOutgoingSnapshot(peer *peer, err error) {
	result := raft.SnapshotFailure
	if err == nil {
		result, peer.catchUpIndex = raft.SnapshotFinish, peer.snapshot.index
	} else if !errors.Is(err, ErrBusy) {
		r.logger.Warn("sending a snapshot failed", "peer", peer.id, "error", err)
	}
	r.closeOutgoingSnapshot(peer)
	// Raft retries after the next heartbeat response, and read rounds make those frequent.
	r.schedule(tickInterval, func() {
		if peer.snapshot == nil {
			r.node.ReportSnapshot(peer.id, result)
		}
	})
}

func (r *Replica) closeOutgoingSnapshot(peer *peer) {
	s := peer.snapshot
	if s == nil {
		return
	}
	peer.snapshot = nil
	if s.conn != nil {
		s.conn.Close()
	}
	r.config.ApplyExecutor.Submit(func() { // After a pending OpenSnapshot.
		r.snapshotExecutor.Submit(func() {
			if s.reader != nil {
				_ = s.reader.Close() // Nothing was written.
			}
		})
	})
}

func (r *Replica) expireSnapshots() {
	progress := r.collectProgress()
	for _, peer := range r.peers {
		switch s := peer.snapshot; {
		case s == nil:
		case progress[peer.id].State == tracker.StateReplicate:
			r.closeOutgoingSnapshot(peer) // The peer has caught up by other means.
		case r.tickCount-s.lastProgressTick > snapshotTimeoutTicks || r.tickCount-peer.lastHeardTick > responseTimeoutTicks[laneAppend]:
			r.finishOutgoingSnapshot(peer, errors.New("timed out"))
		case s.index < r.storage.base.index:
			r.finishOutgoingSnapshot(peer, fmt.Errorf("the log after index %d was truncated: it outgrew the free disk space or the state", s.index))
		}
	}
	if r.incoming != nil && r.tickCount-r.incoming.lastProgressTick > snapshotTimeoutTicks {
		r.abortIncomingSnapshot()
	}
}
