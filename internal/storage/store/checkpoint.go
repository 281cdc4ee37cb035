package store

import (
	"errors"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
)

const (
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
	position     statemachine.Position
	layer        *cache.Layer
	encodedState []byte
	rule         removalRule
	// logBytes is the size of the entries since the previous checkpoint.
	logBytes     int
	previousCuts [][]byte
	isLayerFull  bool
	// pinID is not 0 if the checkpoint becomes a pin. isBlockingApply is set while a marker waits for
	// its end. The engine's mutex guards both.
	pinID           PinID
	isBlockingApply bool
}

// getDurablePosition is [Store.DurablePosition].
func (e *engine) getDurablePosition() statemachine.Position { return *e.durablePosition.Load() }

// requestCheckpoint is [Store.RequestCheckpoint].
func (e *engine) requestCheckpoint() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.owner.getPosition().Index > e.getDurablePosition().Index {
		e.startCheckpoint()
	}
}

// startDueCheckpoint starts a checkpoint if the last one is about checkpointInterval old.
func (e *engine) startDueCheckpoint() {
	e.mutex.RLock()
	isDue := e.config.Platform.Monotonic() >= e.checkpointDeadline
	e.mutex.RUnlock()
	if isDue {
		e.requestCheckpoint()
	}
}

// maintainCache enforces the cache's budget after a change. The caller holds the mutex.
func (e *engine) maintainCache() {
	size := e.cache.ActiveSize()
	isLogLong := float64(e.logBytes) >= e.logSizeFactor*float64(max(minCheckpointLogBytes, logSizeRatio*size))
	hasDelayedDeletes := e.delaysDeletes.Load() && e.logBytes >= minDeleteAllowance/2
	if size >= e.layerLimit || isLogLong || hasDelayedDeletes {
		e.startCheckpoint()
	}
	e.cache.Trim()
	e.isCacheFull.Store(e.cache.ActiveSize() >= e.layerLimit)
}

// startCheckpoint freezes the cache, unless a checkpoint is in progress. The caller holds the mutex.
func (e *engine) startCheckpoint() {
	if e.checkpoint != nil || e.failure.Load() != nil {
		return
	}
	layer := e.cache.Freeze()
	logBytes := e.logBytes
	e.scheduleCheckpoint()
	if e.owner.getPosition().Index == e.getDurablePosition().Index {
		return // Only reads have filled the layer.
	}
	started := &checkpoint{
		position: e.owner.getPosition(), layer: layer, encodedState: e.owner.encodeMetadata(),
		rule: e.owner.getRemovalRule(), logBytes: logBytes, previousCuts: e.tableCuts,
		isLayerFull: layer.Size() >= e.layerLimit,
	}
	if started.isLayerFull {
		e.burstEndTime.Store(int64(e.config.Platform.Monotonic() + checkpointInterval))
	}
	e.checkpoint = started
	e.startWriteBack(started)
}

// scheduleCheckpoint sets the log size and the time at which the next checkpoint starts. Both are random, so that
// replicas, and nodes that share a disk, write theirs at different times.
func (e *engine) scheduleCheckpoint() {
	fraction := float64(e.config.Platform.Random()%1024) / 1024
	e.logBytes = 0
	e.logSizeFactor = 0.75 + fraction/2
	advance := maintenanceInterval + time.Duration(fraction*float64(checkpointInterval/10))
	e.checkpointDeadline = e.config.Platform.Monotonic() + checkpointInterval - advance
}

// endWriteBack repeats the write-back of c after a failure. Until it succeeds, the cache keeps the
// records and the log keeps their entries.
func (e *engine) endWriteBack(c *checkpoint, err error) {
	if errors.Is(err, ErrClosed) || e.failure.Load() != nil {
		return
	}
	if wasFailing := e.isWriteBackFailing.Swap(err != nil); err != nil {
		if !wasFailing {
			e.config.Logger.Error("checkpoint failed; writes are refused until it succeeds", "index", c.position.Index, "error",
				err)
		}
		e.background.After(maintenanceInterval, func() { e.startWriteBack(c) })
	}
}

// changeDisk runs change as the only writer of the database.
func (e *engine) changeDisk(change func() error) error {
	if err := e.beginUse(); err != nil {
		return err
	}
	defer e.endUse()
	e.lockDisk()
	defer e.diskMutex.Unlock()
	return e.checkCorruption(change())
}

// lockDisk takes diskMutex. The reclaimer, which holds it for long, ends its step early for a waiter.
func (e *engine) lockDisk() {
	e.diskWaiterCount.Add(1)
	defer e.diskWaiterCount.Add(-1)
	e.diskMutex.Lock()
}

// ingestTables adds writer's tables to the database, atomically and durably. The caller holds diskMutex.
func (e *engine) ingestTables(writer *tableWriter) error {
	paths, err := writer.finish()
	if err != nil {
		return err
	}
	return e.database.ingest(paths, writer.filterPolicy.Summary)
}

func (e *engine) finishCheckpoint(c *checkpoint, cuts [][]byte) {
	position := c.position // A pointer into c would keep its layer in memory.
	if durable := e.getDurablePosition(); invariants.Enabled && position.Index <= durable.Index {
		invariants.Fail("checkpoint at index %d follows one at index %d", position.Index, durable.Index)
	}
	e.durableRule.Store(new(c.rule))
	e.reclaimer.request()
	if e.checkpointCount.Add(1) == 1 {
		e.removeQuarantine()
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.durablePosition.Store(&position)
	e.cache.MarkClean(c.layer)
	e.checkpoint = nil
	e.tableCuts = cuts
	e.resizeCache()
	e.maintainCache()
}
