package engine

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

var (
	// ErrCorrupt reports damaged files. The engine then refuses all work, and the next [Open] starts
	// empty, so that the replica is rebuilt from its group.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrClosed reports a call after [Engine.Close].
	ErrClosed = errors.New("store is closed")
)

// Config describes an engine. Only Blobs, OnCorruption and IsOverloaded may be nil.
type Config struct {
	Platform platform.Platform
	FS       vfs.FS
	// Directory belongs to the engine alone. It is created if it does not exist.
	Directory string
	// MemoryBudget bounds the engine's caches and the owner's, in bytes.
	MemoryBudget int64
	// Mutex guards the cached records and the owner's state, so that they change together.
	Mutex  *sync.RWMutex
	Logger *slog.Logger
	Blobs  BlobSource
	// OnCorruption runs once, on any goroutine, and must not block or call the engine.
	OnCorruption func(error)
	// IsOverloaded reports whether clients need the time of the merges. It must not block.
	IsOverloaded func() bool
}

func (c Config) getDatabaseDirectory() string { return c.FS.PathJoin(c.Directory, "pebble") }

// Owner is the state machine, as the engine sees it. Its metadata is stored with each checkpoint. The engine holds
// [Config.Mutex] for all calls but the last two.
type Owner interface {
	// GetPosition returns that of the last entry.
	GetPosition() statemachine.Position
	// GetRemovalRule returns the rule of the state after that entry.
	GetRemovalRule() RemovalRule
	// EncodeMetadata returns that state, apart from its records.
	EncodeMetadata() []byte
	// LoadMetadata replaces the state. encoded is nil for an empty database. An error that wraps [ErrCorrupt] makes
	// [Open] start empty.
	LoadMetadata(encoded []byte) error
	// GetCacheSize returns the bytes of the owner's own cache, which the engine takes from its write-back cache.
	GetCacheSize() int
	// MaintainCache is called periodically with the bytes that the owner's cache may use.
	MaintainCache(budget int)
	// ReleaseResources closes the owner's views and frees its cache, during [Engine.Close].
	ReleaseResources()

	// DecodePosition validates encoded metadata.
	DecodePosition(encoded []byte) (statemachine.Position, error)
	// NotifyInstallation follows the installation of a snapshot.
	NotifyInstallation()
}

// RemovalRule says which expired records the engine may drop, once the checkpoint of the rule's state is being written.
// It is immutable.
type RemovalRule interface {
	// CanRemove decides about the record of a storage key. expiresAt is not 0.
	CanRemove(key []byte, expiresAt int64) bool
	// GetRemovalTime returns 0, or a time such that CanRemove holds for all records of span that expire by then.
	GetRemovalTime(span keyspace.Span) int64
}

func canRemove(rule RemovalRule, key []byte, expiresAt int64) bool {
	return expiresAt != 0 && rule.CanRemove(key, expiresAt)
}

// Engine keeps the records of a state machine in caches and in tables, and does all background work.
//
// Locks are taken in the order useMutex, diskMutex, mutex.
type Engine struct {
	config   Config
	owner    Owner
	database *database
	// background runs the timers, writeBackPool the parts of a checkpoint, and sorter the cache's sorts. remover
	// deletes files, with pauses.
	background, writeBackPool, sorter, remover platform.Executor
	// blobWriter writes blobBatches, which the mutex guards, in order.
	blobWriter  platform.Executor
	blobBatches []*BlobBatch
	views       sync.Pool
	readAhead   *readAhead
	warmer      warmer
	ballast     ballast
	pins        pinSet
	compactor   compactor
	throttle    writeThrottle
	// exemptPressure is the part of the pressure at the start that slows no write. It belongs to background.
	exemptPressure float64

	// useMutex is shared by everything that uses the database, and held exclusively by Close.
	useMutex sync.RWMutex

	// diskMutex is held to change the database.
	diskMutex sync.Mutex
	// durableRule and durablePosition are those of the last checkpoint. They change under diskMutex.
	durableRule     atomic.Pointer[RemovalRule]
	durablePosition atomic.Pointer[statemachine.Position]

	// mutex is [Config.Mutex].
	mutex *sync.RWMutex
	cache *cache.Cache
	// cacheGeneration counts the replacements of cache and the added tables. epoch also counts the finished checkpoints
	// and the span deletions.
	cacheGeneration uint64
	epoch           Epoch
	// layerLimit is the size of the active layer at which a checkpoint starts.
	layerLimit int
	// addedTables is those of [Writer.CopyTables] since the last checkpoint began.
	addedTables []*lsm.Table
	// isCheckpointDue is set from [Writer.PrepareCopy] until the next checkpoint begins.
	isCheckpointDue bool
	// checkpoint is the one that is being written, or nil.
	checkpoint *checkpoint
	// logBytes is the size of the entries applied since the last checkpoint began.
	logBytes int
	// checkpointLookupCount is lookupCount when the last checkpoint began.
	checkpointLookupCount uint64
	// committedLayerSize is the size of the active layer after the last entry, or at its start.
	committedLayerSize int
	// entryValueBytes is the size of the values that the current entry has stored. A new expiry stores a whole value.
	entryValueBytes int
	// writableBytes is that of diskSpace, less the entries since its measurement.
	writableBytes atomic.Int64
	// incomingBytes is what the staged snapshot has yet to write.
	incomingBytes atomic.Int64
	// unreclaimedBytes is the entries on a critical disk whose garbage the compactor has yet to examine.
	unreclaimedBytes int64
	// logSizeFactor and checkpointDeadline, a monotonic time, are set by scheduleCheckpoint.
	logSizeFactor      float64
	checkpointDeadline time.Duration
	snapshots          map[*snapshotReader]struct{}

	// failure, once set, is returned by every call.
	failure                   atomic.Pointer[error]
	isOpen                    atomic.Bool // Start has run.
	isClosed                  atomic.Bool
	isCacheFull               atomic.Bool
	diskSpace                 atomic.Pointer[diskSpace]
	isDiskLow                 atomic.Bool
	isDiskCritical            atomic.Bool
	delaysDeletes             atomic.Bool
	isWriteBackFailing        atomic.Bool
	isRemovalRequested        atomic.Bool
	snapshotCount             atomic.Int32
	checkpointCount           atomic.Uint64
	removedExpiredCount       atomic.Uint64
	lookupCount, writtenCount atomic.Uint64 // See [Engine.CountWork].
	// observeLookup is nil before [Engine.ObserveLookups].
	observeLookup atomic.Pointer[LookupObserver]
	// disk reads the blocks of lookups. diskReadCount is that of [Engine.MeasureDisk].
	disk          *blockio.Disk
	diskReadCount atomic.Uint64
}

// Open loads the last checkpoint into owner. If the files are corrupt, it starts empty.
func Open(config Config, owner Owner) (*Engine, error) {
	readAhead := newReadAhead(config)
	e, err := openFiles(config, owner, readAhead)
	if errors.Is(err, ErrCorrupt) {
		err = quarantineDatabase(config, err)
		if err == nil {
			e, err = openFiles(config, owner, readAhead)
		}
	}
	if err != nil {
		readAhead.workers.Close()
		return nil, err
	}
	return e, nil
}

func openFiles(config Config, owner Owner, readAhead *readAhead) (*Engine, error) {
	if err := checkCorruptionMarker(config); err != nil {
		return nil, err
	}
	e := &Engine{config: config, owner: owner, mutex: config.Mutex, snapshots: map[*snapshotReader]struct{}{}}
	e.diskSpace.Store(&unmeasuredDisk)
	e.writableBytes.Store(unmeasuredDisk.writableBytes)
	e.readAhead = readAhead
	e.disk = e.newDisk()
	e.compactor.engine = e
	e.views.New = func() any { return &View{engine: e} }
	var err error
	e.database, err = e.openDatabase()
	if err != nil {
		return nil, err
	}
	e.database.refreshIndex(nil) // The replica then neither replays nor leads with a cold index.
	err = e.loadCheckpoint()
	if err == nil {
		e.checkDiskSpace() // The margins of the pins depend on it.
	}
	err = errors.Join(err, e.pins.load(e))
	if failure := e.failure.Load(); failure != nil { // Loading an index reports damage only there.
		err = *failure
	}
	if err != nil {
		e.database.Close()
		return nil, err
	}
	return e, nil
}

// Start begins the background work.
func (e *Engine) Start() {
	e.isOpen.Store(true)
	e.startMaintenance()
}

// loadCheckpoint replaces everything in memory with the database's checkpoint.
func (e *Engine) loadCheckpoint() error {
	if e.database.DropPending() {
		e.database.listTables(nil)
	}
	disk := e.database.newReader(layout.AllKeys)
	metadata, err := disk.readMetadata()
	if err == nil {
		err = e.owner.LoadMetadata(metadata)
	}
	err = errors.Join(err, disk.close())
	if err == nil {
		err = e.skipMissingBlobs()
	}
	if err != nil {
		return err
	}
	e.resetCache()
	e.resizeCache()
	if e.config.Platform.CoreCount() > 1 {
		e.cache.SortConcurrently(func(task func()) { e.sorter.Submit(task) })
	}
	e.scheduleCheckpoint()
	e.durableRule.Store(new(e.owner.GetRemovalRule()))
	e.durablePosition.Store(new(e.owner.GetPosition()))
	e.isCacheFull.Store(false)
	e.isWriteBackFailing.Store(false)
	return nil
}

func (e *Engine) resetCache() {
	e.cache = cache.New(0)
	e.cacheGeneration++
	e.epoch++
	e.checkpoint = nil
	e.addedTables = nil
	e.blobBatches = nil
}

// Err returns the failure that has stopped the engine, or nil. A read must check it while it holds the mutex: the
// failed entry may have applied in part.
func (e *Engine) Err() error {
	if err := e.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// BeginUse keeps the database open until EndUse, unless it returns an error.
func (e *Engine) BeginUse() error {
	if err := e.Err(); err != nil {
		return err
	}
	if !e.useMutex.TryRLock() { // Only Close waits for the lock, and a nested use must not wait behind it.
		return ErrClosed
	}
	if e.isClosed.Load() {
		e.useMutex.RUnlock()
		return ErrClosed
	}
	return nil
}

// EndUse ends a successful [Engine.BeginUse].
func (e *Engine) EndUse() { e.useMutex.RUnlock() }

// Close waits for the calls in progress and closes the files. It writes no checkpoint.
func (e *Engine) Close() error {
	if e.isClosed.Swap(true) {
		return nil
	}
	e.background.Close()
	e.writeBackPool.Close()
	e.sorter.Close()
	e.blobWriter.Close()
	e.remover.Close()
	e.compactor.executor.Close()
	e.readAhead.workers.Close()
	e.useMutex.Lock()
	defer e.useMutex.Unlock()
	for snapshot := range e.snapshots {
		_ = snapshot.release() // Its next Read fails with ErrClosed.
	}
	e.pins.close()
	e.releaseCaches()
	e.database.Close()
	return nil
}

// releaseCaches frees the cached records. A node that becomes a spare still references its closed store, through
// the handlers that refuse late frames.
func (e *Engine) releaseCaches() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.owner.ReleaseResources()
	e.resetCache()
}

// fail stops the engine after a change that may have happened in part. That state must be neither
// read nor written back. The caller holds the mutex.
func (e *Engine) fail(err error) error {
	e.failure.CompareAndSwap(nil, new(e.checkCorruption(err)))
	return err
}

func (e *Engine) isDiskFull() bool { return e.isDiskLow.Load() || e.isWriteBackFailing.Load() }
