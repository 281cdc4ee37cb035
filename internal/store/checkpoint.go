package store

import (
	"errors"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/platform"
	"github.com/hollowbrook/hollowbrook/internal/replication"
	"github.com/hollowbrook/hollowbrook/internal/store/cache"
)

const (
	// checkpointInterval bounds what a lightly loaded replica replays after a restart.
	checkpointInterval  = 30 * time.Second
	maintenanceInterval = 500 * time.Millisecond
	// Writes are refused below minFreeDiskBytes plus the cache's budget, or below a tenth of a small
	// disk, so that the cache can still be written back.
	minFreeDiskBytes = 256 << 20
	// A small hot set is written back once its log is logSizeRatio times its size. The log then stays
	// short and soon overwrites its own files, which costs the disk half as much as new blocks.
	logSizeRatio          = 8
	minCheckpointLogBytes = 32 << 20
	// A checkpoint is paced to end before any of these: the time, the further log, and the part of
	// the next segment.
	checkpointDuration     = 2 * time.Second
	checkpointLogGrowth    = 128 << 20
	checkpointSegmentShare = 0.8
	// Compaction starts at compactionSublevels, and stops pausing at urgentSublevels.
	compactionSublevels = 8
	urgentSublevels     = 20
	// Compaction is behind when level 0 exceeds both of these.
	maxLevel0Sublevels = 24
	maxLevel0Bytes     = 512 << 20
)

// checkpoint is the state at one log index, on its way to the disk.
type checkpoint struct {
	position     replication.Position
	segment      *cache.Segment
	encodedState []byte
	rule         removalRule
	// logBytes is the size of the entries since the previous checkpoint.
	logBytes int
}

// DurablePosition implements [replication.StateMachine].
func (s *Store) DurablePosition() replication.Position { return *s.durablePosition.Load() }

// RequestCheckpoint implements [replication.StateMachine]. It may be called from any executor.
func (s *Store) RequestCheckpoint() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state.position.Index > s.DurablePosition().Index {
		s.startCheckpoint()
	}
}

// maintainCache enforces the cache's budget after a change. The caller holds the mutex.
func (s *Store) maintainCache() {
	size := s.cache.ActiveSize()
	if size >= s.segmentLimit || float64(s.logBytes) >= s.logSizeFactor*float64(max(minCheckpointLogBytes, logSizeRatio*size)) {
		s.startCheckpoint()
	}
	s.cache.Trim()
	s.isCacheFull.Store(s.cache.ActiveSize() >= s.segmentLimit)
}

// startCheckpoint freezes the cache, unless a checkpoint is in progress. The caller holds the mutex.
func (s *Store) startCheckpoint() {
	if s.checkpoint != nil || s.failure.Load() != nil {
		return
	}
	segment, logBytes := s.cache.Freeze(), s.logBytes
	s.resetLogBytes()
	if s.state.position.Index == s.DurablePosition().Index {
		return // Only reads have filled the segment.
	}
	started := &checkpoint{
		position: s.state.position, segment: segment, encodedState: s.state.encode(),
		rule: removalRule{s.state.logTime, s.state.ownership}, logBytes: logBytes,
	}
	s.checkpoint = started
	s.background.Submit(func() { s.runCheckpoint(started) })
}

func (s *Store) resetLogBytes() {
	s.logBytes, s.logSizeFactor = 0, 0.75+float64(s.config.Platform.Random()%1024)/2048
}

// getCheckpointShare returns the part of the time that c needs, given the part that it has written.
func (s *Store) getCheckpointShare(c *checkpoint, progress float64, elapsed time.Duration) float64 {
	const gain = 8 // A checkpoint that is an eighth behind its schedule does not pause.
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	expectedProgress := max(
		float64(elapsed)/float64(checkpointDuration),
		float64(s.logBytes)/float64(min(checkpointLogGrowth, c.logBytes/2+minCheckpointLogBytes)),
		float64(s.cache.ActiveSize())/(checkpointSegmentShare*float64(s.segmentLimit)))
	return gain * (expectedProgress - progress)
}

// getCompactionShare returns the part of the time that a compaction needs.
func (s *Store) getCompactionShare() float64 {
	return max(2*minShare, float64(s.level0Sublevels.Load()-compactionSublevels)/(urgentSublevels-compactionSublevels))
}

// runCheckpoint writes c, and repeats after a failure. Until it succeeds, the cache keeps the
// records and the log keeps their entries.
func (s *Store) runCheckpoint(c *checkpoint) {
	err := s.changeDisk(func() error {
		s.mutex.RLock()
		isCurrent := s.checkpoint == c // A snapshot may have replaced the state.
		s.mutex.RUnlock()
		if !isCurrent {
			return nil
		}
		if err := s.writeCheckpoint(c); err != nil {
			return err
		}
		s.finishCheckpoint(c)
		return nil
	})
	if errors.Is(err, ErrClosed) || s.failure.Load() != nil {
		return
	}
	if wasFailing := s.isWriteBackFailing.Swap(err != nil); err != nil {
		if !wasFailing {
			s.config.Logger.Error("checkpoint failed; writes are refused until it succeeds", "index", c.position.Index, "error", err)
		}
		s.background.After(maintenanceInterval, func() { s.runCheckpoint(c) })
	}
}

// changeDisk runs change as the only writer of the database.
func (s *Store) changeDisk(change func() error) error {
	if err := s.beginUse(); err != nil {
		return err
	}
	defer s.endUse()
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	return s.checkCorruption(change())
}

func (s *Store) writeCheckpoint(c *checkpoint) error {
	writer, expiries := s.newTableWriter(c.segment.DeletedSpans(), maxTableSize), expiryIndexBuilder{}
	defer writer.removeTables()
	writer.previousCuts = s.tableCuts
	var record cache.Record
	var value []byte
	iterator, start := c.segment.NewIterator(keyspace.Span{}), s.config.Platform.Monotonic()
	writer.pacer = s.newPacer(func() float64 {
		return s.getCheckpointShare(c, iterator.GetProgress(), s.config.Platform.Monotonic()-start)
	})
	for key := iterator.Next(&record); key != nil && writer.err == nil; key = iterator.Next(&record) {
		if !record.Present || c.rule.canRemove(key, &record) {
			writer.delete(key)
			continue
		}
		value = appendRecordValue(value[:0], &record)
		writer.set(key, value)
		if record.ExpiresAt != 0 {
			expiries.add(key, record.ExpiresAt, c.rule.logTime)
		}
	}
	writer.set(metadataKey, c.encodedState)
	s.tableCuts = writer.cuts
	expiries.writeTo(writer)
	return s.ingestTables(writer)
}

func (s *Store) finishCheckpoint(c *checkpoint) {
	position := c.position // A pointer into c would keep its segment in memory.
	s.durableRule = c.rule
	s.checkpointCount.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durablePosition.Store(&position)
	s.cache.MarkClean(c.segment)
	s.checkpoint = nil
	s.maintainCache()
}

func (s *Store) startMaintenance() {
	s.background = s.config.Platform.NewExecutor("store-background")
	s.checkDiskSpace()
	platform.Repeat(s.background, checkpointInterval, s.RequestCheckpoint)
	platform.Repeat(s.background, maintenanceInterval, func() {
		s.checkDiskSpace()
		err := s.changeDisk(func() error {
			s.checkCompaction()
			if s.earliestDueTime.Load() > s.durableRule.logTime || s.isWriteBackFailing.Load() || s.IsOverloaded() {
				return nil
			}
			return s.sweepExpired()
		})
		if err != nil && !errors.Is(err, ErrClosed) && s.failure.Load() == nil {
			s.config.Logger.Warn("removal of expired records failed", "error", err)
		}
	})
}

func (s *Store) checkDiskSpace() {
	// A file system that reports no usage is found full only by a failed checkpoint.
	if usage, err := s.config.FS.GetDiskUsage(s.config.Directory); err == nil {
		s.isDiskLow.Store(usage.AvailBytes < min(minFreeDiskBytes+uint64(s.cacheBudget), usage.TotalBytes/10))
	}
}

func (s *Store) checkCompaction() {
	metrics := s.database.Metrics()
	s.database.lookupIndex.Maintain(s.database.DB, metrics.Table.Local.LiveSize)
	s.database.skipsLastFilters.Store(metrics.Levels[len(metrics.Levels)-1].TablesSize > maxFilteredSizeRatio*GetBlockCacheSize(s.config.MemoryBudget))
	level := metrics.Levels[0]
	s.level0Sublevels.Store(level.Sublevels)
	s.isCompactionBehind.Store(level.Sublevels > maxLevel0Sublevels && level.TablesSize > maxLevel0Bytes)
}
