package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/scancache"
)

// stateOwner is the state machine, as the engine sees it. Its metadata is stored with each checkpoint.
type stateOwner interface {
	// The engine holds its mutex for these four calls.
	getPosition() statemachine.Position
	getRemovalRule() removalRule
	encodeMetadata() []byte
	// loadMetadata replaces the state. encoded is nil for an empty database.
	loadMetadata(encoded []byte) error

	// decodePosition validates encoded metadata.
	decodePosition(encoded []byte) (statemachine.Position, error)
	// notifyOwnership follows the installation of a snapshot, with no lock held.
	notifyOwnership()
}

// engine keeps the records of a state machine in caches and in Pebble, and does all background work.
//
// Locks are taken in the order useMutex, diskMutex, mutex, and then the database's ingestionMutex and readerMutex.
type engine struct {
	config   Config
	owner    stateOwner
	database *database
	// background runs the timers, writeBackPool the parts of a checkpoint, and sorter the cache's sorts.
	background, writeBackPool, sorter platform.Executor
	views                             sync.Pool
	readAhead                         *readAheadFS
	warmer                            warmer
	pins                              pinSet
	reclaimer                         reclaimer
	manifests                         manifestSpace
	// inheritedSublevels is the lowest depth of level 0 since the start. It belongs to background.
	inheritedSublevels int

	// useMutex is shared by everything that uses the database, and held exclusively by close.
	useMutex sync.RWMutex

	// diskMutex is held to change the database.
	diskMutex sync.Mutex
	// diskWaiterCount is the callers that wait for diskMutex.
	diskWaiterCount atomic.Int32
	// durableRule and durablePosition are those of the last checkpoint. They change under diskMutex.
	durableRule     atomic.Pointer[removalRule]
	durablePosition atomic.Pointer[statemachine.Position]

	// mutex is held exclusively for a whole entry, so readers see the state between entries.
	mutex sync.RWMutex
	cache *cache.Cache
	scans *scancache.Cache
	// layerLimit is the size of the active layer at which a checkpoint starts.
	layerLimit int
	// checkpoint is the one that is being written, or nil.
	checkpoint *checkpoint
	// tableCuts is where the full tables of the last checkpoint end, in ascending order.
	tableCuts [][]byte
	// logBytes is the size of the entries applied since the last checkpoint began.
	logBytes int
	// writableBytes is that of diskSpace, less the entries since its measurement.
	writableBytes atomic.Int64
	// unreclaimedBytes is the entries on a critical disk whose garbage the reclaimer has yet to examine.
	unreclaimedBytes int64
	// logSizeFactor and checkpointDeadline, a monotonic time, are set by scheduleCheckpoint.
	logSizeFactor      float64
	checkpointDeadline time.Duration
	snapshots          map[*snapshotReader]struct{}

	// failure, once set, is returned by every call.
	failure              atomic.Pointer[error]
	isOpen               atomic.Bool // start has run.
	isClosed             atomic.Bool
	isCacheFull          atomic.Bool
	isCompactionBehind   atomic.Bool
	isCompactionDeferred atomic.Bool
	diskSpace            atomic.Pointer[diskSpace]
	isDiskLow            atomic.Bool
	isDiskCritical       atomic.Bool
	delaysDeletes        atomic.Bool
	isWriteBackFailing   atomic.Bool
	level0Sublevels      atomic.Int32
	// burstEndTime is a monotonic time, until which the cache is expected to fill again.
	burstEndTime              atomic.Int64
	stagedTableCount          atomic.Uint64
	checkpointCount           atomic.Uint64
	removedExpiredCount       atomic.Uint64
	lookupCount, writtenCount atomic.Uint64 // See [Store.CountWork].
}

// openEngine loads the last checkpoint into owner. If the files are corrupt, it starts empty.
func openEngine(config Config, owner stateOwner) (*engine, error) {
	readAhead := newReadAheadFS(config.FS, config.Platform)
	config.FS = readAhead
	e, err := openFiles(config, owner)
	if errors.Is(err, ErrCorrupt) {
		err = quarantineDatabase(config, err)
		if err == nil {
			e, err = openFiles(config, owner)
		}
	}
	if err != nil {
		readAhead.workers.Close()
		return nil, err
	}
	e.readAhead = readAhead
	return e, nil
}

func openFiles(config Config, owner stateOwner) (*engine, error) {
	if err := checkCorruptionMarker(config); err != nil {
		return nil, err
	}
	e := &engine{config: config, owner: owner, snapshots: map[*snapshotReader]struct{}{}}
	e.diskSpace.Store(&unmeasuredDisk)
	e.writableBytes.Store(unmeasuredDisk.writableBytes)
	e.reclaimer.engine = e
	e.manifests.engine = e
	e.views.New = func() any { return &view{engine: e} }
	var err error
	e.database, err = e.openDatabase()
	if err != nil {
		return nil, err
	}
	err = errors.Join(e.loadCheckpoint(), e.pins.load(e))
	if failure := e.failure.Load(); failure != nil { // Pebble reads tables in the background.
		err = *failure
	}
	if err != nil {
		return nil, errors.Join(err, e.database.Close())
	}
	return e, nil
}

// start begins the background work.
func (e *engine) start() {
	e.isOpen.Store(true)
	e.startMaintenance()
}

// loadCheckpoint replaces everything in memory with the database's checkpoint.
func (e *engine) loadCheckpoint() error {
	disk, err := e.database.newReader(layout.AllKeys)
	if err != nil {
		return err
	}
	metadata, err := disk.readMetadata()
	if err == nil {
		err = e.owner.loadMetadata(metadata)
	}
	err = errors.Join(err, disk.close())
	if err != nil {
		return err
	}
	e.cache = cache.New(0)
	e.scans = &scancache.Cache{}
	e.checkpoint = nil
	e.resizeCache()
	if e.config.Platform.CoreCount() > 1 {
		e.cache.SortConcurrently(func(task func()) { e.sorter.Submit(task) })
	}
	e.scheduleCheckpoint()
	e.durableRule.Store(new(e.owner.getRemovalRule()))
	e.durablePosition.Store(new(e.owner.getPosition()))
	e.isCacheFull.Store(false)
	e.isWriteBackFailing.Store(false)
	return nil
}

// beginUse keeps the database open until endUse, unless it returns an error.
func (e *engine) beginUse() error {
	if err := e.failure.Load(); err != nil {
		return *err
	}
	e.useMutex.RLock()
	if e.isClosed.Load() {
		e.useMutex.RUnlock()
		return ErrClosed
	}
	return nil
}

func (e *engine) endUse() { e.useMutex.RUnlock() }

// close waits for the calls in progress, and then runs releaseViews and closes the files.
func (e *engine) close(releaseViews func()) error {
	if e.isClosed.Swap(true) {
		return nil
	}
	e.background.Close()
	e.writeBackPool.Close()
	e.sorter.Close()
	e.reclaimer.executor.Close()
	e.readAhead.workers.Close()
	e.useMutex.Lock()
	defer e.useMutex.Unlock()
	for snapshot := range e.snapshots {
		_ = snapshot.release() // Its next Read fails with ErrClosed.
	}
	releaseViews()
	e.pins.close()
	e.releaseCaches()
	return e.database.Close()
}

// releaseCaches frees the cached records. A node that becomes a spare still references its closed store, through
// the handlers that refuse late frames.
func (e *engine) releaseCaches() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.cache = cache.New(0)
	e.scans = &scancache.Cache{}
	e.checkpoint = nil
}

// hasRoom reports whether the cache can take another entry. The caller holds the mutex.
func (e *engine) hasRoom() bool {
	return e.checkpoint == nil || e.cache.ActiveSize() < e.layerLimit+e.layerLimit/4
}

// finishEntry follows the changes of an entry of size bytes. It pins that state, unless pinID is 0. The
// caller holds the mutex.
func (e *engine) finishEntry(size int, pinID PinID) {
	e.logBytes += size
	e.chargeDiskSpace(size)
	e.startPin(pinID)
	e.maintainCache()
}

// fail stops the engine after a change that may have happened in part. That state must be neither
// read nor written back. The caller holds the mutex.
func (e *engine) fail(err error) error {
	e.failure.CompareAndSwap(nil, new(e.checkCorruption(err)))
	return err
}

func (e *engine) isOverloaded() bool {
	return e.isCacheFull.Load() || e.isCompactionBehind.Load() || e.reclaimer.isBehind.Load()
}

func (e *engine) isDiskFull() bool { return e.isDiskLow.Load() || e.isWriteBackFailing.Load() }
