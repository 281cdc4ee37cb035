package replication

import (
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// incomingSnapshot is staged by the state machine, and installed only once Raft has accepted it.
type incomingSnapshot struct {
	conn             transport.Conn
	senderID         uint64
	position         Position
	membership       *pb.Membership
	queuedCount      int
	receivedLast     bool
	lastProgressTick int64
	// isInstalling is true once Raft has accepted the snapshot. It cannot be aborted afterwards.
	isInstalling bool

	// These belong to the snapshot executor, and to the apply executor during the installation.
	writer   SnapshotWriter
	checksum uint32
}

func (r *Replica) handleSnapshotChunk(conn transport.Conn, senderID uint64, chunk *pb.SnapshotChunk) {
	if chunk.Index != 0 {
		r.startIncomingSnapshot(conn, senderID, Position{Index: chunk.Index, Term: chunk.Term, Membership: chunk.Membership})
		return
	}
	s := r.incoming
	if s == nil || s.conn != conn || s.receivedLast || s.queuedCount > snapshotWindow {
		conn.Close()
		return
	}
	s.receivedLast = chunk.Last
	r.stageSnapshot(s, chunk.Last, func() error { return s.writeChunk(chunk) })
}

func (r *Replica) startIncomingSnapshot(conn transport.Conn, senderID uint64, position Position) {
	membership, err := decodeMembership(position.Membership)
	if err != nil || membership.Group != r.config.Group || senderID != r.leaderID || position.Index > maxCounter ||
		position.Term == 0 || position.Term > r.term || r.incoming != nil && r.incoming.isInstalling {
		conn.Close()
		return
	}
	r.abortIncomingSnapshot()
	r.logger.Info("receiving a snapshot", "peer", senderID, "index", position.Index)
	s := &incomingSnapshot{conn: conn, senderID: senderID, position: position, membership: membership}
	r.incoming = s
	r.stageSnapshot(s, false, func() error {
		writer, err := r.config.StateMachine.BeginRestore(position)
		if err == nil {
			s.writer = writer
		}
		return err
	})
}

// stageSnapshot runs work for one frame, and acknowledges the frame.
func (r *Replica) stageSnapshot(s *incomingSnapshot, isLast bool, work func() error) {
	s.queuedCount, s.lastProgressTick = s.queuedCount+1, r.tickCount
	r.offload(r.snapshotExecutor, work, func(err error) {
		s.queuedCount--
		switch {
		case r.incoming != s:
		case err != nil:
			r.logger.Warn("receiving a snapshot failed", "error", err)
			r.abortIncomingSnapshot()
		case isLast && !r.offerSnapshot(s):
			r.abortIncomingSnapshot()
		default:
			r.sendFrame(s.conn, s.senderID, frame{frameType: frameSnapshotAcknowledgement})
		}
	})
}

// offerSnapshot reports whether Raft accepted the staged snapshot.
func (r *Replica) offerSnapshot(s *incomingSnapshot) bool {
	if r.leaderID == s.senderID {
		_ = r.node.Step(&raftpb.Message{ // Only proposals fail.
			Type: raftpb.MsgSnap.Enum(), From: &s.senderID, Term: new(r.term),
			Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
				Index: &s.position.Index, Term: &s.position.Term, ConfState: newConfState(s.membership),
			}},
		})
		r.processReady()
	}
	return s.isInstalling
}

// writeChunk runs on the snapshot executor.
func (s *incomingSnapshot) writeChunk(chunk *pb.SnapshotChunk) error {
	if s.writer == nil {
		return errors.New("an earlier chunk failed")
	}
	var err error
	if s.checksum = crc32.Update(s.checksum, castagnoli, chunk.Data); s.checksum != chunk.Checksum {
		err = errors.New("a chunk fails its checksum")
	} else if _, err = s.writer.Write(chunk.Data); err == nil && chunk.Last {
		err = s.writer.Finish()
	}
	if err != nil {
		s.abortWriter()
	}
	return err
}

func (s *incomingSnapshot) abortWriter() {
	if s.writer != nil {
		s.writer.Abort()
		s.writer = nil
	}
}

// install runs on the apply executor. The log is reset afterwards; a crash in between leaves a state
// machine that is ahead of its log, which Open repairs.
func (s *incomingSnapshot) install() error {
	if err := s.writer.Install(); err != nil {
		return fmt.Errorf("install the snapshot at index %d: %w", s.position.Index, err)
	}
	s.writer = nil
	return nil
}

func (r *Replica) abortIncomingSnapshot() {
	if s := r.incoming; s != nil && !s.isInstalling {
		r.incoming = nil
		s.conn.Close()
		r.snapshotExecutor.Submit(s.abortWriter)
	}
}

func (r *Replica) completeIncomingSnapshot() {
	position := r.incoming.position
	r.logger.Info("installed a snapshot", "index", position.Index, "term", position.Term)
	r.incoming = nil
	r.counters.InstalledSnapshotCount++
	r.setApplied(position)
}
