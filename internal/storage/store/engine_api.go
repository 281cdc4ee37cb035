package store

import (
	"bytes"
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// The methods of this file are the engine's part of the store's interface.

// DurablePosition implements [statemachine.StateMachine].
func (s *Store) DurablePosition() statemachine.Position {
	return s.engine.DurablePosition()
}

// RequestCheckpoint implements [statemachine.StateMachine]. It may be called from any executor.
func (s *Store) RequestCheckpoint() {
	s.engine.RequestCheckpoint()
}

// PinID identifies a [Marker] and the pins that replicas make at it.
type PinID = engine.PinID

// ErrNoPin reports that the replica has not made the pin yet, never will, or has removed it.
var ErrNoPin = engine.ErrNoPin

// ReleasePin removes the pin id, or keeps the replica from making it. It never blocks on the disk.
func (s *Store) ReleasePin(id PinID) {
	s.engine.ReleasePin(id)
}

// EstimateSize returns the approximate bytes of span. It differs between replicas, so it must not
// decide replicated state. It may block on the disk.
func (s *Store) EstimateSize(span keyspace.Span) (size uint64, err error) {
	return s.engine.EstimateSize(listStorageSpans(span)...)
}

// EstimateMaxSize is [Store.EstimateSize], except that it takes every cached change for a new key.
func (s *Store) EstimateMaxSize(span keyspace.Span) (size uint64, err error) {
	return s.engine.EstimateMaxSize(listStorageSpans(span)...)
}

// FindMidpoint returns a key inside span, other than its start, that divides its bytes about
// evenly, or nil if there is none. It may block on the disk.
func (s *Store) FindMidpoint(span keyspace.Span) ([]byte, error) {
	// The largest namespace decides, so each side gets a large part of the bytes.
	midpoint, err := s.engine.FindMidpoint(listStorageSpans(span)...)
	if midpoint == nil {
		return nil, err
	}
	key := layout.GetUserKey(midpoint)
	if bytes.Equal(key, span.Start) { // The first key's attached records are half of the bytes.
		key = keyspace.NextKey(key)
	}
	if !span.Contains(key) {
		return nil, nil
	}
	return key, nil
}

// listStorageSpans returns the storage keys of span's records, by namespace.
func listStorageSpans(span keyspace.Span) (storageSpans []keyspace.Span) {
	for _, namespace := range layout.RecordNamespaces {
		storageSpans = append(storageSpans, namespace.MapSpan(span))
	}
	return storageSpans
}

// OpenSnapshot implements [statemachine.StateMachine]. The snapshot is the last checkpoint.
func (s *Store) OpenSnapshot() (statemachine.SnapshotReader, error) {
	if !version.TableSnapshots.IsEnabled(s.Settings().ClusterVersion) {
		return s.engine.OpenSnapshot(engine.RecordSnapshot)
	}
	return s.engine.OpenSnapshot(engine.TableSnapshot)
}

// GetSnapshotSize is [engine.Engine.GetSnapshotSize].
func (s *Store) GetSnapshotSize() int64 { return s.engine.GetSnapshotSize() }

// GetMinSnapshotSize is [engine.Engine.GetMinSnapshotSize], except that a [engine.RecordSnapshot] omits no events.
func (s *Store) GetMinSnapshotSize() int64 {
	if !version.TableSnapshots.IsEnabled(s.Settings().ClusterVersion) {
		return s.engine.GetSnapshotSize()
	}
	return s.engine.GetMinSnapshotSize()
}

// BeginRestore implements [statemachine.StateMachine].
func (s *Store) BeginRestore(position statemachine.Position) (statemachine.SnapshotWriter, error) {
	return s.engine.BeginRestore(position)
}

// KeepWarm reads the tables of spans into the page cache, the first spans first, unless it has recently read
// the same ones. The caller repeats it for as long as the spans expect a sale. It does not block.
func (s *Store) KeepWarm(spans []keyspace.Span) {
	storageSpans := make([]keyspace.Span, len(spans))
	for index, span := range spans {
		storageSpans[index] = layout.Data.MapSpan(span)
	}
	s.engine.KeepWarm(storageSpans)
}

// Discard treats the store as corrupt: it refuses all further work, calls Config.OnCorruption, and is
// empty after the next [Open]. That keeps the last checkpoint in the subdirectory "outvoted", unless it exists.
// After an error, the store continues unchanged.
func (s *Store) Discard(cause error) error { return s.engine.Discard(cause) }

// IsOverloaded reports whether write-back, compaction or the reclamation of disk space is behind.
// The caller then sheds writes. It never blocks.
func (s *Store) IsOverloaded() bool { return s.engine.IsOverloaded() }

// ShedsWrites is [engine.Engine.ShedsWrites].
func (s *Store) ShedsWrites(admittedBytes int) bool { return s.engine.ShedsWrites(admittedBytes) }

// GetMaxWriteRate is [engine.Engine.GetMaxWriteRate].
func (s *Store) GetMaxWriteRate() int64 { return s.engine.GetMaxWriteRate() }

// SetFollowerWriteRate is [engine.Engine.SetFollowerWriteRate].
func (s *Store) SetFollowerWriteRate(bytesPerSecond int64) {
	s.engine.SetFollowerWriteRate(bytesPerSecond)
}

// IsDiskFull reports whether the disk is nearly full or write-back is failing. It never blocks.
func (s *Store) IsDiskFull() bool { return s.engine.GetDiskStatus().IsFull }

// GetWritableBytes returns the free disk space beyond the reserves. It is negative while
// [Store.IsDiskFull]. It never blocks.
func (s *Store) GetWritableBytes() int64 { return s.engine.GetDiskStatus().WritableBytes }

// GetRewritableBytes returns the free disk space beyond the reserve of the log. It never blocks.
func (s *Store) GetRewritableBytes() int64 { return s.engine.GetDiskStatus().RewritableBytes }

// IsDiskExhausted reports whether only the reserve of the log is free. It never blocks.
func (s *Store) IsDiskExhausted() bool { return s.engine.GetDiskStatus().IsExhausted }

// GetMaxDataBytes returns an upper bound of the size of all records. It never blocks.
func (s *Store) GetMaxDataBytes() uint64 { return s.engine.GetMaxDataBytes() }

// DelaysDeletes reports whether deletes must wait until the disk space of earlier ones is reclaimed. It never blocks.
func (s *Store) DelaysDeletes() bool { return s.engine.GetDiskStatus().DelaysDeletes }

// CountWork returns the blocks that client operations have searched in tables, and the records that
// checkpoints have written because the cache was full. It never blocks.
func (s *Store) CountWork() (lookupCount, writtenCount uint64) { return s.engine.CountWork() }

// MarkOutvoted makes [Store.IsOutvoted] true across restarts, until the records are discarded. It blocks on the disk.
func (s *Store) MarkOutvoted() error { return s.engine.MarkOutvoted() }

// IsOutvoted reports whether the other replicas have contradicted the store's records. It blocks on the disk.
func (s *Store) IsOutvoted() bool { return s.engine.IsOutvoted() }

// GetMaxStateSize is [engine.Engine.GetMaxStateSize].
func (s *Store) GetMaxStateSize() int64 { return s.engine.GetMaxStateSize() }

// CloseAndErase is [Store.Close] and then [engine.Erase]. It erases also if the former returns an error, as it does on
// a full disk. The files are closed in any case.
func (s *Store) CloseAndErase() error {
	return errors.Join(s.Close(), engine.Erase(s.config.FS, s.config.Directory))
}

// Stats describes a store, for metrics.
type Stats struct {
	engine.Stats
	SessionCount int
}

// GetStats returns the store's statistics, or zeros once it is closed or has failed.
func (s *Store) GetStats() Stats {
	stats := Stats{Stats: s.engine.GetStats()}
	if s.engine.BeginUse() != nil {
		return Stats{}
	}
	defer s.engine.EndUse()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	stats.SessionCount = s.state.sessions.Len()
	return stats
}
