package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/raftadapter"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/consensus/wal"
)

// entryOverheadBytes is added to each entry's size, so that byte limits also bound entry counts.
const entryOverheadBytes = 256

type entryKind struct {
	term      uint64
	entryType raftpb.EntryType
}

// logStorage is the Raft executor's view of the durable log.
type logStorage struct {
	log       *wal.Log
	base      statemachine.EntryID // The entry before the first.
	baseBytes int64
	// endBytes has one element for each retained entry, of which a rebuild can need millions.
	endBytes []int64
	kinds    wal.Runs[entryKind]
	// cachedEntries is the last entries of the log, which are in memory.
	cachedEntries []*raftpb.Entry
}

var _ raftadapter.Log = (*logStorage)(nil)

func (s *logStorage) BaseIndex() uint64 { return s.base.Index }
func (s *logStorage) LastIndex() uint64 { return s.base.Index + uint64(len(s.endBytes)) }

func (s *logStorage) Term(index uint64) uint64 {
	if index == s.base.Index {
		return s.base.Term
	}
	return s.kinds.Get(index).term
}

func (s *logStorage) contains(id statemachine.EntryID) bool {
	return id.Index >= s.base.Index && id.Index <= s.LastIndex() && s.Term(id.Index) == id.Term
}

func (s *logStorage) isConfiguration(index uint64) bool {
	return s.kinds.Get(index).entryType == raftpb.EntryConfChangeV2
}

// EndBytes also accepts an index outside the log, and takes the nearest one.
func (s *logStorage) EndBytes(index uint64) int64 {
	index = min(index, s.LastIndex())
	if index <= s.base.Index {
		return s.baseBytes
	}
	return s.endBytes[index-s.base.Index-1]
}

// getBytesAfter returns the size of the entries after index.
func (s *logStorage) getBytesAfter(index uint64) int64 {
	return s.EndBytes(s.LastIndex()) - s.EndBytes(index)
}

// getEvictedIndex returns the last index whose entry is not in memory.
func (s *logStorage) getEvictedIndex() uint64 { return s.LastIndex() - uint64(len(s.cachedEntries)) }

// appendInfo records an entry without caching it. The caller keeps cachedEntries a suffix of the log.
func (s *logStorage) appendInfo(info wal.EntryInfo) {
	s.endBytes = append(s.endBytes, s.EndBytes(s.LastIndex())+int64(info.Size)+entryOverheadBytes)
	s.kinds.SetFrom(s.LastIndex(), entryKind{info.Term, raftpb.EntryType(info.Type &^ attachmentTypeFlag)})
}

// appendEntries records durable entries, which may replace a suffix.
func (s *logStorage) appendEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		previousIndex := entry.GetIndex() - 1
		keptCount := previousIndex - min(s.getEvictedIndex(), previousIndex)
		clear(s.cachedEntries[keptCount:])
		s.cachedEntries = append(s.cachedEntries[:keptCount], entry)
		s.endBytes = s.endBytes[:previousIndex-s.base.Index]
		s.appendInfo(newLogEntry(entry).Info())
	}
}

func (s *logStorage) reset(base statemachine.EntryID) {
	*s = logStorage{log: s.log, base: base, baseBytes: s.baseBytes}
}

// truncate drops the entries up to index.
func (s *logStorage) truncate(index uint64) {
	s.evictThrough(index)
	s.baseBytes = s.EndBytes(index)
	s.endBytes = s.endBytes[index-s.base.Index:]
	s.base = statemachine.EntryID{Index: index, Term: s.kinds.Get(index).term}
	s.kinds.DropBefore(index + 1)
}

// evictThrough drops the entries up to index from memory.
func (s *logStorage) evictThrough(index uint64) {
	count := index - min(s.getEvictedIndex(), index)
	clear(s.cachedEntries[:count])
	s.cachedEntries = s.cachedEntries[count:]
}

// evictEntries keeps cacheBytes of the entries up to appliedIndex in memory, and multiples of that of those up to
// commitIndex, and of all. A follower that applies too slowly reads its backlog from the log: the garbage collector's
// work for a fuller heap would slow it further.
func (s *logStorage) evictEntries(appliedIndex, commitIndex uint64, cacheBytes int64) {
	const committedFactor, totalFactor = 2, 8
	index := s.getEvictedIndex()
	for ; index < s.LastIndex(); index++ {
		appliedBytes := s.EndBytes(appliedIndex) - s.EndBytes(index)
		committedBytes := s.EndBytes(commitIndex) - s.EndBytes(index)
		if appliedBytes <= cacheBytes && committedBytes <= committedFactor*cacheBytes &&
			s.getBytesAfter(index) <= totalFactor*cacheBytes {
			break
		}
	}
	s.evictThrough(index)
}

func (s *logStorage) PeekEntry(index uint64) *raftpb.Entry {
	if evictedIndex := s.getEvictedIndex(); index > evictedIndex {
		return s.cachedEntries[index-evictedIndex-1]
	}
	kind := s.kinds.Get(index)
	return raftadapter.NewEntry(index, kind.term, kind.entryType, nil)
}

func (s *logStorage) ReadEntry(index uint64) *raftpb.Entry {
	if index > s.getEvictedIndex() {
		return s.PeekEntry(index)
	}
	entry, err := s.log.ReadEntry(index)
	if err != nil {
		panic(fatalError{err})
	}
	return raftadapter.NewEntry(entry.Index, entry.Term, raftpb.EntryType(entry.Type&^attachmentTypeFlag), entry.Data)
}

func newLogEntry(entry *raftpb.Entry) wal.Entry {
	stored := wal.Entry{
		Index: entry.GetIndex(), Term: entry.GetTerm(), Type: uint8(entry.GetType()), Data: entry.GetData(),
	}
	if hasAttachments(entry) {
		stored.Type |= attachmentTypeFlag
	}
	return stored
}
