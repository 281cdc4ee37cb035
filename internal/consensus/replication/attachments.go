package replication

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/attachment"
	"github.com/hollowbrook/hollowbrook/internal/consensus/wal"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// This file keeps the invariant of package attachment: the replica has the files of every entry in its log.

const (
	// attachmentMarker in the last byte of an entry's time, which no time uses, says that the descriptors of
	// attachments precede the proposal's data.
	attachmentMarker = 0x80
	// attachmentTypeFlag in the type of a stored entry says the same, so that a start reads no other entry.
	attachmentTypeFlag = 0x80
)

// ErrMissingAttachment drops a proposal whose files this replica does not have.
var ErrMissingAttachment = errors.New("an attachment of the proposal is not staged on this replica")

// entryContents is the decoded data of a normal entry.
type entryContents struct {
	time        int64
	attachments []attachment.Descriptor
	data        []byte
}

func appendEntryContents(buffer []byte, contents entryContents) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(contents.time))
	if len(contents.attachments) > 0 {
		buffer[len(buffer)-1] = attachmentMarker
		buffer = wire.AppendBytes(buffer, attachment.Encode(contents.attachments...))
	}
	return append(buffer, contents.data...)
}

func hasAttachments(entry *raftpb.Entry) bool {
	data := entry.GetData()
	return entry.GetType() == raftpb.EntryNormal && len(data) >= entryTimeSize && data[entryTimeSize-1] == attachmentMarker
}

// decodeEntryContents returns zeros for an entry that Raft has added. It cannot fail for an entry that the log has
// accepted.
func decodeEntryContents(entry *raftpb.Entry) (contents entryContents, err error) {
	data := entry.GetData()
	if entry.GetType() != raftpb.EntryNormal || len(data) < entryTimeSize {
		return contents, nil
	}
	contents.time = int64(binary.LittleEndian.Uint64(data))
	contents.data = data[entryTimeSize:]
	if !hasAttachments(entry) {
		return contents, nil
	}
	reader := wire.NewReader(contents.data)
	contents.time &= 1<<56 - 1
	contents.attachments, err = attachment.Decode(reader.Bytes())
	contents.data = reader.Rest()
	return contents, errors.Join(err, reader.Err())
}

func (c *core) listAttachmentPaths(contents entryContents) (paths []string) {
	for _, descriptor := range contents.attachments {
		paths = append(paths, c.config.Attachments.GetPath(descriptor))
	}
	return paths
}

// retainAttachments reports whether the log may store entry.
func (c *core) retainAttachments(entry attachment.Entry) bool {
	return len(entry.Descriptors) == 0 || c.config.Attachments != nil && c.config.Attachments.Retain(entry)
}

// admitAttachments ends message, an append from leader, before the first entry whose files this follower lacks, and
// fetches those. It reports whether Raft may see the rest. A message that would only be acknowledged is dropped, so
// that the leader repeats it after its next heartbeat instead of at once.
func (r *Replica) admitAttachments(leader *peer, message *raftpb.Message) bool {
	entries := message.GetEntries()
	if message.GetTerm() < r.raft.Term || message.GetIndex() < r.raft.CommitIndex { // Raft ignores the entries.
		return true
	}
	count := len(entries)
	for offset, entry := range entries {
		if !hasAttachments(entry) {
			continue
		}
		contents, err := decodeEntryContents(entry)
		if err != nil || r.config.Attachments == nil {
			return false
		}
		files := attachment.Entry{Index: entry.GetIndex(), Descriptors: contents.attachments}
		if !r.retainAttachments(files) {
			count = min(count, offset)
			r.config.Attachments.FetchMissing(files, leader.getAddress(), !r.peers.isSelfRedundant())
		}
	}
	message.Entries = entries[:count]
	return count > 0 || len(entries) == 0 || message.GetIndex() > r.raft.Last.Index
}

// loadAttachments returns an error that matches [wal.ErrDamaged] if log lacks a file. An empty state machine may have
// found one damaged, and would find that again in each replay.
func (c *core) loadAttachments(log *wal.Log) error {
	var entries []attachment.Entry
	for offset, info := range log.ListEntries() {
		if info.Type&attachmentTypeFlag == 0 {
			continue
		}
		stored, err := log.ReadEntry(log.State().BaseIndex + 1 + uint64(offset))
		if err != nil {
			return err
		}
		contents, err := decodeEntryContents(&raftpb.Entry{Data: stored.Data})
		if err != nil || c.config.Attachments == nil {
			return fmt.Errorf("%w: entry %d has attachments that this replica cannot use", wal.ErrDamaged, stored.Index)
		}
		entries = append(entries, attachment.Entry{Index: stored.Index, Descriptors: contents.attachments})
	}
	if c.config.Attachments == nil {
		return nil
	}
	err := c.config.Attachments.Load(entries, c.applied.Index == 0 && log.State().BaseIndex == 0)
	if errors.Is(err, attachment.ErrDamaged) {
		return fmt.Errorf("%w: %w", wal.ErrDamaged, err)
	}
	return err
}

// openCompleteLog is [wal.Open] for a log that has its attachments.
func (c *core) openCompleteLog(options wal.Options) (*wal.Log, error) {
	log, err := wal.Open(options)
	if err != nil {
		return nil, err
	}
	if err := c.loadAttachments(log); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

// getRetainedBytesAfter returns the size of the entries after index, with their attachments.
func (l *logRetention) getRetainedBytesAfter(index uint64) int64 {
	if l.config.Attachments == nil {
		return l.storage.getBytesAfter(index)
	}
	return l.storage.getBytesAfter(index) + l.config.Attachments.GetBytesAfter(index)
}

func (l *logRetention) releaseAttachments() {
	if l.config.Attachments != nil {
		l.config.Attachments.Release(l.writer.durable.BaseIndex)
	}
}

// ListCurrentPeers is [attachment.Config.ListCurrentPeers] for the replica of s.
func (s *Status) ListCurrentPeers() (addresses []string, isQuorum bool) {
	for _, m := range s.Members {
		isCurrent := m.Reachable && !m.Stalled && (!m.Suspect || m.Lag == 0)
		if m.Member.GetReplicaId() != s.LeaderID && !m.Member.GetLearner() && isCurrent {
			addresses = append(addresses, m.Member.GetAddress())
		}
	}
	return addresses, s.IsLeader && 2*(1+len(addresses)) > s.VoterCount
}
