package engine

import (
	"errors"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

const (
	// CheckpointInterval bounds the log that a replica replays after a restart, and so the time for that. A
	// replay can be slower than the first application, because its records are not cached.
	CheckpointInterval = 10 * time.Second
	// A small hot set is written back once its log is logSizeRatio times its size. The log then stays
	// short and soon overwrites its own files, which costs the disk half as much as new blocks.
	logSizeRatio          = 8
	minCheckpointLogBytes = 32 << 20
	// maxReplayReadCount bounds the blocks that a replay reads from a cold disk, between two checkpoints. At most as
	// many follow during a write-back. An operation that reads one takes at least minOperationBytes of the log, which
	// tells those reads from the ones of gets.
	maxReplayReadCount = 24 << 10
	minOperationBytes  = 32
)

// checkpoint is the state at one log index, on its way to the disk.
type checkpoint struct {
	position     statemachine.Position
	layer        *cache.Layer
	addedTables  []*lsm.Table
	encodedState []byte
	rule         RemovalRule
	// logBytes is the size of the entries since the previous checkpoint.
	logBytes    int
	isLayerFull bool
	// lastBlobBatch is nil, or must be written first. With includesBlobs it is the only batch, and is ingested with the
	// records.
	lastBlobBatch *BlobBatch
	includesBlobs bool
	deletedBlobs  []keyspace.Span
	// pinID is not 0 if the checkpoint becomes a pin. isBlockingApply is set while a marker waits for
	// its end. The engine's mutex guards both.
	pinID           PinID
	isBlockingApply bool
}

// DurablePosition returns that of the last checkpoint. It never blocks.
func (e *Engine) DurablePosition() statemachine.Position { return *e.durablePosition.Load() }

// RequestCheckpoint starts a checkpoint, unless one is in progress or the last has the current state.
func (e *Engine) RequestCheckpoint() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.owner.GetPosition().Index > e.DurablePosition().Index {
		e.startCheckpoint()
	}
}

// startDueCheckpoint starts a checkpoint if the last one is about CheckpointInterval old.
func (e *Engine) startDueCheckpoint() {
	e.mutex.RLock()
	isDue := e.config.Platform.Monotonic() >= e.checkpointDeadline
	e.mutex.RUnlock()
	if isDue {
		e.RequestCheckpoint()
	}
}

// maintainCache enforces the cache's budget after a change. The caller holds the mutex.
func (e *Engine) maintainCache() {
	size := e.getActiveSize()
	isLogLong := float64(e.logBytes) >= e.logSizeFactor*float64(max(minCheckpointLogBytes, logSizeRatio*size))
	hasDelayedDeletes := e.delaysDeletes.Load() && e.logBytes >= minDeleteAllowance/2
	isReplaySlow := e.getReplayShare() >= e.logSizeFactor
	if size >= e.layerLimit || isLogLong || isReplaySlow || hasDelayedDeletes || e.isCheckpointDue {
		e.startCheckpoint()
	}
	e.startBlobBatch()
	e.cache.Trim()
	e.isCacheFull.Store(e.getActiveSize() >= e.layerLimit)
}

// getReplayShare returns the reads of the entries since the last checkpoint began, relative to maxReplayReadCount. The
// caller holds the mutex.
func (e *Engine) getReplayShare() float64 {
	return float64(min(int(e.lookupCount.Load()-e.checkpointLookupCount), e.logBytes/minOperationBytes)) /
		maxReplayReadCount
}

// startCheckpoint freezes the cache, unless a checkpoint is in progress. The caller holds the mutex.
func (e *Engine) startCheckpoint() { e.startCheckpointFrom(e.DurablePosition().Index + 1) }

// startCheckpointFrom is startCheckpoint, and writes one only if the owner has applied minIndex.
func (e *Engine) startCheckpointFrom(minIndex uint64) {
	if e.checkpoint != nil || e.failure.Load() != nil {
		return
	}
	layer := e.cache.Freeze()
	e.committedLayerSize = e.cache.ActiveSize()
	logBytes := e.logBytes
	e.scheduleCheckpoint()
	if e.owner.GetPosition().Index < minIndex {
		return // Only reads have filled the layer.
	}
	started := &checkpoint{
		position: e.owner.GetPosition(), layer: layer, addedTables: e.addedTables,
		rule: e.owner.GetRemovalRule(), logBytes: logBytes,
		isLayerFull: layer.Size() >= e.layerLimit,
	}
	e.addedTables = nil
	e.freezeBlobs(started)
	started.encodedState = e.owner.EncodeMetadata()
	e.checkpoint = started
	e.startWriteBack(started)
}

// scheduleCheckpoint sets the log size and the time at which the next checkpoint starts. Both are random, so that
// replicas, and nodes that share a disk, write theirs at different times.
func (e *Engine) scheduleCheckpoint() {
	fraction := float64(e.config.Platform.Random()%1024) / 1024
	e.logBytes = 0
	e.isCheckpointDue = false
	e.checkpointLookupCount = e.lookupCount.Load()
	e.logSizeFactor = 0.75 + fraction/2
	advance := maintenanceInterval + time.Duration(fraction*float64(CheckpointInterval/10))
	e.checkpointDeadline = e.config.Platform.Monotonic() + CheckpointInterval - advance
}

// endWriteBack repeats the write-back of c after a failure. Until it succeeds, the cache keeps the
// records and the log keeps their entries.
func (e *Engine) endWriteBack(c *checkpoint, err error) {
	if errors.Is(err, ErrClosed) || e.failure.Load() != nil {
		return
	}
	if wasFailing := e.isWriteBackFailing.Swap(err != nil); err != nil {
		if !wasFailing {
			e.config.Logger.Error("checkpoint failed; writes are refused until it succeeds", "index", c.position.Index, "error",
				err)
		}
		if durable.IsOutOfSpace(err) {
			e.removeQuarantine()
		}
		e.background.After(maintenanceInterval, func() { e.startWriteBack(c) })
	}
}

// changeDisk runs change as the only writer of the database.
func (e *Engine) changeDisk(change func() error) error {
	if err := e.BeginUse(); err != nil {
		return err
	}
	defer e.EndUse()
	e.diskMutex.Lock()
	defer e.diskMutex.Unlock()
	return e.checkCorruption(change())
}

func (e *Engine) finishCheckpoint(c *checkpoint) {
	position := c.position // A pointer into c would keep its layer in memory.
	if previous := e.DurablePosition(); invariants.Enabled && position.Index < previous.Index {
		invariants.Fail("checkpoint at index %d follows one at index %d", position.Index, previous.Index)
	}
	e.durableRule.Store(new(c.rule))
	e.omitDeletedBlobs(c.deletedBlobs)
	e.requestFileRemoval()
	e.compactor.request()
	if e.checkpointCount.Add(1) == 1 {
		e.removeQuarantine()
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.durablePosition.Store(&position)
	e.cache.MarkClean(c.layer)
	if c.lastBlobBatch != nil && c.includesBlobs {
		e.markBlobBatchWritten()
	}
	e.epoch++
	e.checkpoint = nil
	e.resizeCache()
	e.maintainCache()
}
