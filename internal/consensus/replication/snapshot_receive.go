package replication

import (
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// incomingSnapshot is staged by the state machine, and installed only once Raft has accepted it.
type incomingSnapshot struct {
	conn             transport.Conn
	senderID         uint64
	startTerm        uint64 // The receiver's.
	position         statemachine.Position
	membership       *pb.Membership
	progress         SnapshotProgress
	queuedCount      int
	receivedLast     bool
	lastProgressTick int64
	// isInstalling is true once Raft has accepted the snapshot. It cannot be aborted afterwards.
	isInstalling bool

	// These belong to the snapshot executor, and to the apply executor during the installation.
	writer statemachine.SnapshotWriter
	chunks bulk.Receiver
}

// snapshotReceiver stages one snapshot at a time.
type snapshotReceiver struct {
	*core
	network  *network
	incoming *incomingSnapshot
	// lacksLog is true from the installation of a snapshot until the log has reached a leader's commit index.
	lacksLog bool
	// hasLackedSpace is true from a snapshot that did not fit on the disk until the log advances.
	hasLackedSpace bool
}

// isReceiving reports whether a snapshot is making progress.
func (r *snapshotReceiver) isReceiving() bool {
	s := r.incoming
	return s != nil && (s.receivedLast || r.tickCount-s.lastProgressTick <= responseTimeoutTicks[laneAppend])
}

// getRebuildIndex returns the index after which the other replicas should keep their logs, or 0.
func (r *snapshotReceiver) getRebuildIndex() uint64 {
	switch {
	case r.incoming != nil:
		return r.incoming.position.Index
	case r.lacksLog:
		return r.storage.LastIndex()
	default:
		return 0
	}
}

func (r *snapshotReceiver) handleChunk(conn transport.Conn, senderID uint64, chunk *pb.SnapshotChunk) {
	if chunk.Index != 0 {
		r.start(conn, senderID, chunk)
		return
	}
	s := r.incoming
	if s == nil || s.conn != conn || s.receivedLast || s.queuedCount > bulk.MaxWindow {
		conn.Close()
		return
	}
	s.receivedLast = chunk.Last
	s.progress.ReceivedBytes += uint64(len(chunk.Data))
	r.stage(s, chunk.Last, func() error {
		defer bulk.ReleaseData(chunk.Data)
		return s.writeChunk(chunk)
	})
}

func (r *snapshotReceiver) start(conn transport.Conn, senderID uint64, first *pb.SnapshotChunk) {
	position := statemachine.Position{Index: first.Index, Term: first.Term, Membership: first.Membership}
	isRequested := first.LeaderTerm == r.raft.Term && r.raft.LeaderID != 0 && !r.isLeader()
	decoded, err := membership.Decode(position.Membership)
	isFromLeader := err == nil && decoded.Group == r.config.Group && (senderID == r.raft.LeaderID || isRequested)
	isValid := position.Index <= maxCounter && position.Term > 0 && position.Term <= r.raft.Term
	isInstalling := r.incoming != nil && r.incoming.isInstalling
	hasOtherSender := r.isReceiving() && r.incoming.senderID != senderID
	if !isFromLeader || !isValid || isInstalling || hasOtherSender {
		conn.Close()
		return
	}
	r.abort()
	r.logger.Info("receiving a snapshot", "peer", senderID, "index", position.Index)
	s := &incomingSnapshot{conn: conn, senderID: senderID, startTerm: r.raft.Term, position: position, membership: decoded}
	s.progress.TotalBytes = first.TotalBytes
	r.incoming = s
	r.stage(s, false, func() error {
		writer, err := r.config.StateMachine.BeginRestore(position)
		if err == nil {
			s.writer = writer
			s.chunks.Output = writer
		}
		return err
	})
}

// stage runs work for one frame, and acknowledges the frame.
func (r *snapshotReceiver) stage(s *incomingSnapshot, isLast bool, work func() error) {
	s.queuedCount++
	s.lastProgressTick = r.tickCount
	r.offload(r.snapshotExecutor, work, func(err error) {
		s.queuedCount--
		if r.incoming != s {
			return
		}
		if err != nil {
			r.logger.Warn("receiving a snapshot failed", "error", err)
			r.hasLackedSpace = durable.IsOutOfSpace(err)
			r.abort()
			return
		}
		if isLast {
			r.offerSnapshot(s)
		} else {
			r.acknowledgeChunk(s)
		}
	})
}

func (r *snapshotReceiver) acknowledgeChunk(s *incomingSnapshot) {
	r.network.sendFrame(s.conn, s.senderID, frame{frameType: frameSnapshotAcknowledgement, maxWindow: bulk.MaxWindow})
}

// offerSnapshot hands a staged snapshot to Raft, as soon as this replica follows any leader.
func (r *snapshotReceiver) offerSnapshot(s *incomingSnapshot) {
	switch {
	case r.incoming != s:
		return
	case r.raft.LeaderID == 0:
		r.schedule(timing.RaftTick, func() { r.offerSnapshot(s) })
		return
	case !r.isLeader():
		r.raft.OfferSnapshot(s.position.ID(), s.membership)
		r.processReady()
	}
	if s.isInstalling {
		r.acknowledgeChunk(s)
	} else {
		r.abort()
	}
}

// startInstallation records that Raft has accepted the snapshot, and returns its configuration.
func (r *snapshotReceiver) startInstallation() *pb.Membership {
	r.incoming.isInstalling = true
	return r.incoming.membership
}

// finishInstallation returns the position of the snapshot.
func (r *snapshotReceiver) finishInstallation() statemachine.Position {
	position := r.incoming.position
	r.logger.Info("installed a snapshot", "index", position.Index, "term", position.Term)
	r.incoming = nil
	r.lacksLog = true
	r.counters.InstalledSnapshotCount++
	return position
}

func (r *snapshotReceiver) abort() {
	if s := r.incoming; s != nil && !s.isInstalling {
		r.incoming = nil
		s.conn.Close()
		r.snapshotExecutor.Submit(s.abortWriter)
	}
}

// handleRoleChange ends a snapshot from before a forced recovery, whose log may lack entries that the snapshot has.
func (r *snapshotReceiver) handleRoleChange() {
	if s := r.incoming; s != nil && r.raft.Term >= s.startTerm+statemachine.ForcedTermGap/2 {
		r.abort()
	}
}

func (r *snapshotReceiver) handleClose(conn transport.Conn) {
	if r.incoming != nil && r.incoming.conn == conn {
		r.abort()
	}
}

func (r *snapshotReceiver) tick() {
	if r.storage.LastIndex() >= r.leaderCommitIndex {
		r.lacksLog = false
	}
	if r.incoming != nil && r.tickCount-r.incoming.lastProgressTick > snapshotTimeoutTicks {
		r.abort()
	}
}

// writeChunk runs on the snapshot executor.
func (s *incomingSnapshot) writeChunk(chunk *pb.SnapshotChunk) (err error) {
	if s.writer == nil {
		return fmt.Errorf("chunk of %d bytes follows a failed chunk", len(chunk.Data))
	}
	defer func() {
		if err != nil {
			s.abortWriter()
		}
	}()
	if err := s.chunks.WriteChunk(bulk.Chunk{Data: chunk.Data, Checksum: chunk.Checksum}); err != nil || !chunk.Last {
		return err
	}
	return s.writer.Finish()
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
