package store

import (
	"errors"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
)

const (
	// maxIdleLogTimeLag is how far the log time of an idle group may lag. Only log time expires a record.
	maxIdleLogTimeLag = 10 * time.Second
	// checkpointInterval bounds the log that a replica replays after a restart, and so the time for that. A
	// replay can be slower than the first application, because its records are not cached.
	checkpointInterval = 10 * time.Second
	// A small hot set is written back once its log is logSizeRatio times its size. The log then stays
	// short and soon overwrites its own files, which costs the disk half as much as new blocks.
	logSizeRatio          = 8
	minCheckpointLogBytes = 32 << 20
)

// checkpoint is the state at one log index, on its way to the disk.
type checkpoint struct {
	position     replication.Position
	segment      *cache.Segment
	encodedState []byte
	rule         removalRule
	// logBytes is the size of the entries since the previous checkpoint.
	logBytes      int
	previousCuts  [][]byte
	isSegmentFull bool
	// pinID is not 0 if the checkpoint becomes a pin. isBlockingApply is set while a marker waits for
	// its end. The store's mutex guards both.
	pinID           PinID
	isBlockingApply bool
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

// NeedsEntry reports whether log time is so old that expired records may await their removal. An idle
// leader polls it every few seconds and commits an empty entry.
func (s *Store) NeedsEntry(now int64) bool {
	return now-s.logTime.Load() >= maxIdleLogTimeLag.Milliseconds()
}

// maintainCache enforces the cache's budget after a change. The caller holds the mutex.
func (s *Store) maintainCache() {
	size := s.cache.ActiveSize()
	isLogLong := float64(s.logBytes) >= s.logSizeFactor*float64(max(minCheckpointLogBytes, logSizeRatio*size))
	if size >= s.segmentLimit || isLogLong {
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
		rule: removalRule{s.state.logTime, s.state.ownership}, logBytes: logBytes, previousCuts: s.tableCuts,
		isSegmentFull: segment.Size() >= s.segmentLimit,
	}
	s.checkpoint = started
	s.startWriteBack(started)
}

func (s *Store) resetLogBytes() {
	s.logBytes, s.logSizeFactor = 0, 0.75+float64(s.config.Platform.Random()%1024)/2048
}

// endWriteBack repeats the write-back of c after a failure. Until it succeeds, the cache keeps the
// records and the log keeps their entries.
func (s *Store) endWriteBack(c *checkpoint, err error) {
	if errors.Is(err, ErrClosed) || s.failure.Load() != nil {
		return
	}
	if wasFailing := s.isWriteBackFailing.Swap(err != nil); err != nil {
		if !wasFailing {
			s.config.Logger.Error("checkpoint failed; writes are refused until it succeeds", "index", c.position.Index, "error", err)
		}
		s.background.After(maintenanceInterval, func() { s.startWriteBack(c) })
	}
}

// changeDisk runs change as the only writer of the database.
func (s *Store) changeDisk(change func() error) error {
	if err := s.beginUse(); err != nil {
		return err
	}
	defer s.endUse()
	s.lockDisk()
	defer s.diskMutex.Unlock()
	return s.checkCorruption(change())
}

// lockDisk takes diskMutex. The reclaimer, which holds it for long, ends its step early for a waiter.
func (s *Store) lockDisk() {
	s.diskWaiterCount.Add(1)
	defer s.diskWaiterCount.Add(-1)
	s.diskMutex.Lock()
}

// ingestTables adds writer's tables to the database, atomically and durably. The caller holds diskMutex.
func (s *Store) ingestTables(writer *tableWriter) error {
	paths, err := writer.finish()
	if err != nil {
		return err
	}
	return s.database.ingest(paths, writer.summary)
}

func (s *Store) finishCheckpoint(c *checkpoint, cuts [][]byte) {
	position := c.position // A pointer into c would keep its segment in memory.
	s.durableRule.Store(new(c.rule))
	s.reclaimer.request()
	if s.checkpointCount.Add(1) == 1 {
		s.removeQuarantine()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durablePosition.Store(&position)
	s.cache.MarkClean(c.segment)
	s.checkpoint = nil
	s.tableCuts = cuts
	s.resizeCache()
	s.maintainCache()
}
