package engine

import "github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"

// DiskStatus says what the free disk space permits.
type DiskStatus struct {
	// IsFull is set if the disk is nearly full or write-back is failing.
	IsFull bool
	// IsExhausted is set if only the reserve of the log is free.
	IsExhausted bool
	// DelaysDeletes is set if deletes must wait until the disk space of earlier ones is reclaimed.
	DelaysDeletes bool
	// WritableBytes is the free space beyond the reserves. It is negative if IsFull.
	WritableBytes int64
	// DeleteReserveBytes is the size of the reserve that only deletes may use.
	DeleteReserveBytes int64
	// RewritableBytes is the free space beyond the reserve of the log.
	RewritableBytes int64
}

// GetDiskStatus returns the current status. It never blocks.
func (e *Engine) GetDiskStatus() DiskStatus {
	space := e.diskSpace.Load()
	status := DiskStatus{
		IsFull:             e.isDiskFull(),
		IsExhausted:        space.rewritableBytes < 0,
		DelaysDeletes:      e.delaysDeletes.Load(),
		WritableBytes:      e.writableBytes.Load(),
		DeleteReserveBytes: space.deleteReserve,
		RewritableBytes:    space.rewritableBytes,
	}
	if status.IsFull {
		status.WritableBytes = -1
	}
	return status
}

// ShedsWrites reports whether a leader that has admitted admittedBytes of writes, which have yet to apply, must refuse
// more: write-back is behind, or writes exceed the rate that the backlog of compaction permits. It never blocks.
func (e *Engine) ShedsWrites(admittedBytes int) bool {
	isThrottled := e.throttle.isExhausted(admittedBytes, e.config.Platform.Monotonic)
	return e.isCacheFull.Load() || isThrottled
}

// IsOverloaded is [Engine.ShedsWrites] without writes in flight.
func (e *Engine) IsOverloaded() bool { return e.ShedsWrites(0) }

// GetMaxDataBytes returns an upper bound of the size of all records. It never blocks.
func (e *Engine) GetMaxDataBytes() uint64 {
	return uint64(e.database.lookupIndex.GetTableSizes().Total + getMaxCacheSize(e.config.MemoryBudget))
}

// GetMaxStateSize returns the space beyond the base reserve that the disk would have after [Erase]. It is 0 for a file
// system that reports no usage.
func (e *Engine) GetMaxStateSize() int64 {
	space := e.diskSpace.Load()
	if space == &unmeasuredDisk {
		return 0
	}
	return space.freeBytes + int64(e.GetStats().DiskBytes) - 2*space.deleteReserve
}

// CountWork returns the blocks that client operations have searched in tables, and the records that
// checkpoints have written because the cache was full. It never blocks.
func (e *Engine) CountWork() (lookupCount, writtenCount uint64) {
	return e.lookupCount.Load(), e.writtenCount.Load()
}

// TableStats describes the tables and their index in memory.
type TableStats = lookup.Stats

// Stats describes an engine, for metrics. Counts are since [Open].
type Stats struct {
	// LiveTableBytes is the size of the current tables. DiskBytes also has the files that await their removal.
	LiveTableBytes uint64
	DiskBytes      uint64
	// CacheBytes includes the owner's cache.
	CacheBytes uint64
	// GarbageBytes estimates the expired, overwritten and deleted records that await removal.
	GarbageBytes uint64
	// IngestedBytes is what checkpoints and snapshots have written, and CompactedBytes what merges have.
	IngestedBytes  uint64
	CompactedBytes uint64
	// Level0Sublevels is the depth of the overlapping tables above the oldest ones.
	Level0Sublevels     int
	Tables              TableStats
	CheckpointCount     uint64
	EvictionCount       uint64
	RemovedExpiredCount uint64
}

// GetStats returns the statistics, or zeros once the engine is closed or has failed.
func (e *Engine) GetStats() Stats {
	if e.BeginUse() != nil {
		return Stats{}
	}
	defer e.EndUse()
	sizes := e.database.lookupIndex.GetTableSizes()
	stats := Stats{
		LiveTableBytes:      uint64(sizes.Total),
		DiskBytes:           uint64(e.database.GetDiskBytes()),
		IngestedBytes:       e.database.ingestedBytes.Load(),
		CompactedBytes:      e.database.compactedBytes.Load(),
		Level0Sublevels:     sizes.Level0Depth,
		Tables:              e.database.lookupIndex.GetStats(),
		CheckpointCount:     e.checkpointCount.Load(),
		RemovedExpiredCount: e.removedExpiredCount.Load(),
	}
	if garbage := e.compactor.garbage.Load(); garbage != nil {
		stats.GarbageBytes = uint64(garbage.totalSize)
	}
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	stats.CacheBytes = uint64(e.cache.Size() + e.owner.GetCacheSize())
	stats.EvictionCount = e.cache.EvictionCount()
	return stats
}
