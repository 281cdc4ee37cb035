package replication

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/wal"
)

// entryOverheadBytes is added to each entry's size, so that byte limits also bound entry counts.
const entryOverheadBytes = 256

// entryID identifies an entry, and the log that ends with it.
type entryID struct{ index, term uint64 }

// isBefore reports whether the log that ends with e is less up to date than the one of other.
func (e entryID) isBefore(other entryID) bool {
	return e.term < other.term || e.term == other.term && e.index < other.index
}

// fatalError is the panic value that carries an I/O error through Raft's stack.
type fatalError struct{ err error }

// slot is kept for each retained entry, of which a rebuild can need millions.
type slot struct {
	// endBytes is the total size of this entry and all before it, from an arbitrary origin.
	endBytes int64
}

type entryKind struct {
	term      uint64
	entryType uint8
}

// logStorage is the Raft executor's view of the durable log.
type logStorage struct {
	log       *wal.Log
	base      entryID // The entry before slots[0].
	baseBytes int64
	slots     []slot
	kinds     wal.Runs[entryKind]
	// cachedEntries is the last entries of the log, which are in memory.
	cachedEntries []*raftpb.Entry
	// omitsData is true only within runCampaignStep.
	omitsData bool

	hardState *raftpb.HardState
	confState *raftpb.ConfState
	// getSnapshotID returns a position at which a snapshot could be taken.
	getSnapshotID func() entryID
	// limitEntries returns how many of maxSize bytes Raft may now read from index on. If that is
	// negative, it gets no entry.
	limitEntries func(index uint64, maxSize int64) int64
}

var _ raft.Storage = (*logStorage)(nil)

func (s *logStorage) getLastIndex() uint64       { return s.base.index + uint64(len(s.slots)) }
func (s *logStorage) getSlot(index uint64) *slot { return &s.slots[index-s.base.index-1] }

func (s *logStorage) contains(id entryID) bool {
	term, err := s.Term(id.index)
	return err == nil && term == id.term
}

func (s *logStorage) getEndBytes(index uint64) int64 {
	if index = min(index, s.getLastIndex()); index <= s.base.index {
		return s.baseBytes
	}
	return s.getSlot(index).endBytes
}

// getBytesAfter returns the size of the entries after index.
func (s *logStorage) getBytesAfter(index uint64) int64 {
	return s.getEndBytes(s.getLastIndex()) - s.getEndBytes(index)
}

// getEvictedIndex returns the last index whose entry is not in memory.
func (s *logStorage) getEvictedIndex() uint64 { return s.getLastIndex() - uint64(len(s.cachedEntries)) }

// appendSlot records an entry without caching it. The caller keeps cachedEntries a suffix of the log.
func (s *logStorage) appendSlot(info wal.EntryInfo) {
	s.slots = append(s.slots, slot{s.getEndBytes(s.getLastIndex()) + int64(info.Size) + entryOverheadBytes})
	s.kinds.SetFrom(s.getLastIndex(), entryKind{info.Term, info.Type})
}

// appendEntries records durable entries, which may replace a suffix.
func (s *logStorage) appendEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		keptCount := entry.GetIndex() - 1 - min(s.getEvictedIndex(), entry.GetIndex()-1)
		clear(s.cachedEntries[keptCount:])
		s.slots, s.cachedEntries = s.slots[:entry.GetIndex()-s.base.index-1], append(s.cachedEntries[:keptCount], entry)
		s.appendSlot(newLogEntry(entry).Info())
	}
}

func (s *logStorage) reset(base entryID) {
	s.base, s.slots, s.kinds, s.cachedEntries = base, nil, wal.Runs[entryKind]{}, nil
}

// truncate drops the entries up to index.
func (s *logStorage) truncate(index uint64) {
	s.evictThrough(index)
	s.baseBytes, s.slots = s.getEndBytes(index), s.slots[index-s.base.index:]
	s.base = entryID{index, s.kinds.Get(index).term}
	s.kinds.DropBefore(index + 1)
}

// evictThrough drops the entries up to index from memory.
func (s *logStorage) evictThrough(index uint64) {
	count := index - min(s.getEvictedIndex(), index)
	clear(s.cachedEntries[:count])
	s.cachedEntries = s.cachedEntries[count:]
}

// evictEntries keeps cacheBytes of the entries up to appliedIndex in memory, and a multiple of that
// of those that wait for the state machine.
func (s *logStorage) evictEntries(appliedIndex uint64, cacheBytes int64) {
	const unappliedFactor = 8
	index := s.getEvictedIndex()
	for index < s.getLastIndex() && (s.getEndBytes(appliedIndex)-s.getEndBytes(index) > cacheBytes || s.getBytesAfter(index) > unappliedFactor*cacheBytes) {
		index++
	}
	s.evictThrough(index)
}

// runCampaignStep runs a step that starts a campaign. Raft then searches all unapplied entries for a
// configuration change, which needs only their types. Reading their data would block the Raft executor
// for hundreds of milliseconds during a replay. Raft neither sends nor applies entries in such a step.
func (s *logStorage) runCampaignStep(step func() error) {
	s.omitsData = true
	_ = step() // Only proposals fail.
	s.omitsData = false
}

func (s *logStorage) readEntry(index uint64) *raftpb.Entry {
	if evictedIndex := s.getEvictedIndex(); index > evictedIndex {
		return s.cachedEntries[index-evictedIndex-1]
	}
	if s.omitsData {
		kind := s.kinds.Get(index)
		return newRaftEntry(index, kind.term, kind.entryType, nil)
	}
	entry, err := s.log.ReadEntry(index)
	if err != nil {
		panic(fatalError{err})
	}
	return newRaftEntry(entry.Index, entry.Term, entry.Type, entry.Data)
}

func newLogEntry(entry *raftpb.Entry) wal.Entry {
	return wal.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Type: uint8(entry.GetType()), Data: entry.GetData()}
}

func (s *logStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.confState, nil
}

func (s *logStorage) FirstIndex() (uint64, error) { return s.base.index + 1, nil }
func (s *logStorage) LastIndex() (uint64, error)  { return s.getLastIndex(), nil }

func (s *logStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.base.index:
		return 0, raft.ErrCompacted
	case index == s.base.index:
		return s.base.term, nil
	case index > s.getLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return s.kinds.Get(index).term, nil
	}
}

func (s *logStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= s.base.index {
		return nil, raft.ErrCompacted
	}
	if high > s.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	limit := s.limitEntries(low, int64(min(maxSize, math.MaxInt64)))
	for index := low; index < high && limit >= 0 && (index == low || s.getEndBytes(index)-s.getEndBytes(low-1) <= limit); index++ {
		entries = append(entries, s.readEntry(index))
	}
	return entries, nil
}

// Snapshot returns a position only. The data is streamed separately, at whichever position the
// state machine then offers.
func (s *logStorage) Snapshot() (*raftpb.Snapshot, error) {
	id := s.getSnapshotID()
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &id.index, Term: &id.term}}, nil
}
