package raftadapter

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Log is the durable log. Its methods get only indexes from BaseIndex to LastIndex, and its entries
// follow BaseIndex.
type Log interface {
	BaseIndex() uint64
	LastIndex() uint64
	Term(index uint64) uint64
	// EndBytes returns the size of the entry at index and of all before it, from an arbitrary origin.
	EndBytes(index uint64) int64
	// ReadEntry may block on disk.
	ReadEntry(index uint64) *raftpb.Entry
	// PeekEntry does not block, and may omit the entry's data.
	PeekEntry(index uint64) *raftpb.Entry
}

// NewEntry returns an entry in the form that Raft creates.
func NewEntry(index, term uint64, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	if len(data) == 0 {
		data = nil
	}
	return &raftpb.Entry{Index: &index, Term: &term, Type: &entryType, Data: data}
}

// storage presents Config.Log to Raft. It returns Raft's errors unwrapped: Raft compares them with ==,
// and panics on any other.
type storage struct {
	Config
	hardState *raftpb.HardState
	confState *raftpb.ConfState
	// isCampaigning is true during a step that starts a campaign. Raft then searches all unapplied entries
	// for a configuration change, which needs only their types. Reading their data would block for hundreds
	// of milliseconds during a replay. Raft neither sends nor applies entries in such a step.
	isCampaigning bool
}

var _ raft.Storage = (*storage)(nil)

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.confState, nil
}

func (s *storage) FirstIndex() (uint64, error) { return s.Log.BaseIndex() + 1, nil }
func (s *storage) LastIndex() (uint64, error)  { return s.Log.LastIndex(), nil }

func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.Log.BaseIndex():
		return 0, raft.ErrCompacted
	case index > s.Log.LastIndex():
		return 0, raft.ErrUnavailable
	default:
		return s.Log.Term(index), nil
	}
}

// Entries may return no entry, although raft.Storage promises one. See Config.LimitEntries.
func (s *storage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= s.Log.BaseIndex() {
		return nil, raft.ErrCompacted
	}
	if high > s.Log.LastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	limit := s.LimitEntries(low, int64(min(maxSize, math.MaxInt64)))
	if limit < 0 {
		return nil, nil
	}
	var entries []*raftpb.Entry
	startBytes := s.Log.EndBytes(low - 1)
	for index := low; index < high; index++ {
		switch {
		case index > low && s.Log.EndBytes(index)-startBytes > limit:
			return entries, nil
		case s.isCampaigning:
			entries = append(entries, s.Log.PeekEntry(index))
		default:
			entries = append(entries, s.Log.ReadEntry(index))
		}
	}
	return entries, nil
}

// Snapshot returns a position only. The data is streamed separately, at whichever position the
// state machine then offers.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	id := s.GetSnapshotID()
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &id.Index, Term: &id.Term}}, nil
}
