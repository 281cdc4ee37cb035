package store

import (
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/lookup"
)

// The methods of this file are the engine's part of the store's interface.

// DurablePosition implements [statemachine.StateMachine].
func (s *Store) DurablePosition() statemachine.Position {
	return s.engine.getDurablePosition()
}

// RequestCheckpoint implements [statemachine.StateMachine]. It may be called from any executor.
func (s *Store) RequestCheckpoint() {
	s.engine.requestCheckpoint()
}

// ReleasePin removes the pin id, or keeps the replica from making it. It never blocks on the disk.
func (s *Store) ReleasePin(id PinID) {
	s.engine.releasePin(id)
}

// EstimateSize returns the approximate bytes of span. It differs between replicas, so it must not
// decide replicated state. It may block on the disk.
func (s *Store) EstimateSize(span keyspace.Span) (size uint64, err error) {
	return s.engine.estimateSize(span)
}

// EstimateMaxSize is [Store.EstimateSize], except that it takes every cached change for a new key.
func (s *Store) EstimateMaxSize(span keyspace.Span) (size uint64, err error) {
	return s.engine.estimateMaxSize(span)
}

// FindMidpoint returns a key inside span, other than its start, that divides its bytes about
// evenly, or nil if there is none. It may block on the disk.
func (s *Store) FindMidpoint(span keyspace.Span) ([]byte, error) {
	return s.engine.findMidpoint(span)
}

// OpenSnapshot implements [statemachine.StateMachine]. The snapshot is the last checkpoint.
func (s *Store) OpenSnapshot() (statemachine.SnapshotReader, error) {
	return s.engine.openSnapshot()
}

// BeginRestore implements [statemachine.StateMachine].
func (s *Store) BeginRestore(position statemachine.Position) (statemachine.SnapshotWriter, error) {
	return s.engine.beginRestore(position)
}

// KeepWarm reads the tables of spans into the page cache, the first spans first, unless it has recently read
// the same ones. The caller repeats it for as long as the spans expect a sale. It retains spans and does not block.
func (s *Store) KeepWarm(spans []keyspace.Span) {
	s.engine.keepWarm(spans)
}

// Discard treats the store as corrupt: it refuses all further work, calls Config.OnCorruption, and is
// empty after the next [Open]. That keeps the last checkpoint in the subdirectory "outvoted", unless it exists.
// After an error, the store continues unchanged.
func (s *Store) Discard(cause error) error { return s.engine.discardOutvoted(cause) }

// IsOverloaded reports whether write-back, compaction or the reclamation of disk space is behind.
// The caller then sheds writes. It never blocks.
func (s *Store) IsOverloaded() bool { return s.engine.isOverloaded() }

// IsDiskFull reports whether the disk is nearly full or write-back is failing. It never blocks.
func (s *Store) IsDiskFull() bool { return s.engine.isDiskFull() }

// GetWritableBytes returns the free disk space beyond the reserves. It is negative while
// [Store.IsDiskFull]. It never blocks.
func (s *Store) GetWritableBytes() int64 {
	if s.IsDiskFull() {
		return -1
	}
	return s.engine.writableBytes.Load()
}

// IsDiskExhausted reports whether only the reserve of the log is free. It never blocks.
func (s *Store) IsDiskExhausted() bool { return s.engine.diskSpace.Load().rewritableBytes < 0 }

// GetMaxDataBytes returns an upper bound of the size of all records. It never blocks.
func (s *Store) GetMaxDataBytes() uint64 {
	return uint64(s.engine.database.lookupIndex.GetTableSizes().Total + getMaxCacheSize(s.config.MemoryBudget))
}

// DelaysDeletes reports whether deletes must wait until the disk space of earlier ones is reclaimed. It never blocks.
func (s *Store) DelaysDeletes() bool { return s.engine.delaysDeletes.Load() }

// CountWork returns the blocks that client operations have searched in tables, and the records that
// checkpoints have written because the cache was full. It never blocks.
func (s *Store) CountWork() (lookupCount, writtenCount uint64) {
	return s.engine.lookupCount.Load(), s.engine.writtenCount.Load()
}

// Stats describes a store, for metrics.
type Stats struct {
	// LiveTableBytes is the size of the current tables. Unlike DiskBytes, it omits the files that Pebble has yet to
	// delete, so it does not depend on the timing of Pebble's goroutines.
	LiveTableBytes        uint64
	CacheBytes, DiskBytes uint64
	// GarbageBytes estimates the expired and deleted records that await removal.
	GarbageBytes                         uint64
	Tables                               lookup.Stats
	SessionCount                         int
	CheckpointCount, RemovedExpiredCount uint64
}

// GetStats returns the store's statistics, or zeros once it is closed or has failed.
func (s *Store) GetStats() Stats {
	e := s.engine
	if e.beginUse() != nil {
		return Stats{}
	}
	defer e.endUse()
	metrics := e.database.Metrics()
	stats := Stats{
		DiskBytes:           metrics.DiskSpaceUsage(),
		LiveTableBytes:      uint64(metrics.Total().TablesSize),
		GarbageBytes:        e.reclaimer.garbageBytes.Load(),
		Tables:              e.database.lookupIndex.GetStats(),
		CheckpointCount:     e.checkpointCount.Load(),
		RemovedExpiredCount: e.removedExpiredCount.Load(),
	}
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	stats.CacheBytes = uint64(e.cache.Size() + e.scans.Size())
	stats.SessionCount = s.state.sessions.Len()
	return stats
}
