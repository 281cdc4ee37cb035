// Package store is the replicated state machine of a storage group.
//
// It guarantees, for the same log on every replica:
//
//   - An operation runs only while the group owns its key and has imported the records that it depends
//     on. That is checked when a write is applied and when a read is executed.
//   - A write applies at most once per session and sequence, and once per idempotency key within
//     [Settings.IdempotencyRetention], also after its key has moved to another group.
//   - A key's revisions strictly increase, across deletes and moves.
//   - Only log time expires a key, and log time never decreases, also across a move.
//   - After a crash the state is exactly that of one checkpoint, and the log supplies the rest.
//
// Writes go to a write-back cache. A checkpoint freezes the cache at one log index, and a background
// executor ingests it into Pebble together with the metadata. See journal/cache-and-checkpoints.md.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/lookup"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/scancache"
)

// Bounds of [Config.MemoryBudget].
const (
	DefaultMemoryBudget = 300 << 20
	MinMemoryBudget     = 1 << 20
)

var (
	// ErrCorrupt reports damaged files. The store then refuses all work, and the next [Open] starts
	// empty, so that the replica is rebuilt from its group.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrClosed reports a call after [Store.Close].
	ErrClosed = errors.New("store is closed")
)

// Config describes one replica's store.
type Config struct {
	Platform platform.Platform
	FS       vfs.FS
	// Directory belongs to the store alone. It is created if it does not exist.
	Directory string
	Group     keyspace.GroupID
	// MemoryBudget bounds the store's caches, in bytes. The default is DefaultMemoryBudget.
	MemoryBudget int64
	// Logger may be nil.
	Logger *slog.Logger
	// OnOwnershipChange, if set, runs on the apply executor after [Store.Ownership] has changed.
	OnOwnershipChange func(*ownership.State)
	// OnCorruption, if set, runs once, on any goroutine, and must not block or call the store. The
	// process should then restart.
	OnCorruption func(error)
	// OnScrubRound, if set, runs while the store is locked, once [Store.ComputeDigest] has a round to read.
	OnScrubRound func()
}

func (c Config) getDatabaseDirectory() string { return c.FS.PathJoin(c.Directory, "pebble") }

// Outcome is what became of some operations. Its slices are reused by the next call.
type Outcome struct {
	// Results is a sequence of encoded [wire.Result] records.
	Results []byte
	// Unserved is the encoded operations that did not run because the group does not own their key
	// or has not imported it, or because their entry has read too much. A chain is unserved as a
	// whole. The caller dispatches them again.
	Unserved []byte
	// Deferred is the encoded reads that met a key which is due by the caller's clock but not by
	// log time. The caller commits an entry, which may be empty, and reads them again.
	Deferred []byte
	// Scans has one element for each scan among Results, in their order.
	Scans []ScanWork
}

// ScanWork is what one scan has cost.
type ScanWork struct {
	Sequence uint64
	// VisitedCount is the records that the scan has passed, including deleted and expired ones.
	VisitedCount int
}

func (o *Outcome) reset() {
	*o = Outcome{Results: o.Results[:0], Unserved: o.Unserved[:0], Deferred: o.Deferred[:0], Scans: o.Scans[:0]}
}

// Responder is a proposal's tag that receives the outcomes of the entry's operations.
type Responder interface {
	// Respond runs on the apply executor, at least once per batch and in batch order, after the
	// store is unlocked. It must copy what it keeps.
	Respond(batchIndex int, outcome *Outcome)
}

// Completer is a proposal's tag that is told when its entry, of any kind, has been applied.
type Completer interface {
	// Complete runs on the apply executor after the store is unlocked. releaseRecord is set if the
	// entry's effect was [ownership.ActionRelease]. err is set if an ownership command had no
	// effect because its release record or data is malformed.
	Complete(releaseRecord []byte, err error)
}

// Store is one replica's data. It implements [replication.StateMachine]; all other methods are safe
// for concurrent use. Locks are taken in the order useMutex, diskMutex, mutex.
type Store struct {
	config                            Config
	database                          *database
	background, writeBackPool, sorter platform.Executor
	readers, views                    sync.Pool
	readAhead                         *readAheadFS
	warmer                            warmer

	// useMutex is shared by everything that uses the database, and held exclusively by Close.
	useMutex sync.RWMutex

	// diskMutex is held to change the database.
	diskMutex sync.Mutex
	// diskWaiterCount is the callers that wait for diskMutex.
	diskWaiterCount atomic.Int32
	// durableRule is that of the last checkpoint. It changes under diskMutex.
	durableRule atomic.Pointer[removalRule]
	reclaimer   reclaimer

	// mutex is held exclusively for a whole entry, so readers see the state between entries.
	mutex   sync.RWMutex
	state   state
	cache   *cache.Cache
	scans   *scancache.Cache
	applier applier
	// segmentLimit is the size of the active segment at which a checkpoint starts.
	segmentLimit int
	// checkpoint is the one that is being written, or nil.
	checkpoint *checkpoint
	// tableCuts is where the full tables of the last checkpoint end, in ascending order.
	tableCuts [][]byte
	// logBytes is the size of the entries applied since the last checkpoint began.
	logBytes int
	// logSizeFactor is random, so that nodes which share a disk write their checkpoints at different times.
	logSizeFactor float64
	snapshots     map[*snapshotReader]struct{}

	pins pinSet

	// Copies for the methods that never block.
	ownership       atomic.Pointer[ownership.State]
	settings        atomic.Pointer[Settings]
	durablePosition atomic.Pointer[replication.Position]
	logTime         atomic.Int64
	sessionFloor    atomic.Int64

	// pendingCapture is the scrub round that awaits its digest, or nil.
	pendingCapture atomic.Pointer[capture]

	// failure, once set, is returned by every call.
	failure                   atomic.Pointer[error]
	isOpen                    atomic.Bool // Open has succeeded.
	isClosed                  atomic.Bool
	isCacheFull               atomic.Bool
	isCompactionBehind        atomic.Bool
	isDiskLow                 atomic.Bool
	isWriteBackFailing        atomic.Bool
	level0Sublevels           atomic.Int32
	stagedTableCount          atomic.Uint64
	checkpointCount           atomic.Uint64
	removedExpiredCount       atomic.Uint64
	lookupCount, writtenCount atomic.Uint64 // See [Store.CountWork].
}

var _ replication.StateMachine = (*Store)(nil)

// Open opens the store at its last checkpoint. If the files are corrupt, it starts empty.
func Open(config Config) (*Store, error) {
	config.MemoryBudget = cmp.Or(config.MemoryBudget, DefaultMemoryBudget)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.MemoryBudget < MinMemoryBudget {
		return nil, fmt.Errorf("store memory budget of %d bytes is below the minimum of %d", config.MemoryBudget, MinMemoryBudget)
	}
	readAhead := newReadAheadFS(config.FS, config.Platform)
	config.FS = readAhead
	s, err := openStore(config)
	if errors.Is(err, ErrCorrupt) {
		if err = quarantineDatabase(config, err); err == nil {
			s, err = openStore(config)
		}
	}
	if err != nil {
		readAhead.workers.Close()
		return nil, fmt.Errorf("open store in %s: %w", config.Directory, err)
	}
	s.readAhead = readAhead
	s.isOpen.Store(true)
	s.startMaintenance()
	return s, nil
}

func openStore(config Config) (*Store, error) {
	if err := checkCorruptionMarker(config); err != nil {
		return nil, err
	}
	s := &Store{config: config, snapshots: map[*snapshotReader]struct{}{}}
	s.applier.store = s
	s.applier.loader.store = s
	s.reclaimer.store = s
	s.readers.New = func() any { return &reader{loader: loader{store: s}} }
	s.views.New = func() any { return &view{} }
	var err error
	if s.database, err = s.openDatabase(); err != nil {
		return nil, err
	}
	err = errors.Join(s.loadState(), s.pins.load(s))
	if failure := s.failure.Load(); failure != nil { // Pebble reads tables in the background.
		err = *failure
	}
	if err != nil {
		return nil, errors.Join(err, s.database.Close())
	}
	return s, nil
}

// loadState replaces everything in memory with the database's checkpoint.
func (s *Store) loadState() error {
	disk, err := s.database.newReader(allStorageKeys)
	if err != nil {
		return err
	}
	loaded, found, err := disk.readState()
	if err = errors.Join(err, disk.close()); err != nil {
		return err
	}
	if !found {
		loaded = newState(s.config.Group)
	}
	if err := s.checkGroup(&loaded); err != nil {
		return err
	}
	s.state = loaded
	s.cache = cache.New(0)
	s.scans = &scancache.Cache{}
	s.checkpoint = nil
	s.resizeCache()
	if s.config.Platform.CoreCount() > 1 {
		s.cache.SortConcurrently(func(task func()) { s.sorter.Submit(task) })
	}
	s.resetLogBytes()
	s.durableRule.Store(&removalRule{loaded.logTime, loaded.ownership})
	s.durablePosition.Store(&loaded.position)
	s.isCacheFull.Store(false)
	s.isWriteBackFailing.Store(false)
	s.publishState()
	return nil
}

func (s *Store) checkGroup(loaded *state) error {
	if group := loaded.ownership.Group(); group != s.config.Group {
		return fmt.Errorf("data belongs to group %d, expected group %d", group, s.config.Group)
	}
	return nil
}

func (s *Store) publishState() {
	s.ownership.Store(s.state.ownership)
	s.settings.Store(s.state.settings)
	s.logTime.Store(s.state.logTime)
	s.sessionFloor.Store(s.state.sessions.Floor())
}

// beginUse keeps the database open until endUse, unless it returns an error.
func (s *Store) beginUse() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	s.useMutex.RLock()
	if s.isClosed.Load() {
		s.useMutex.RUnlock()
		return ErrClosed
	}
	return nil
}

func (s *Store) endUse() { s.useMutex.RUnlock() }

// Close waits for the calls in progress and closes the files. It writes no checkpoint.
func (s *Store) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	s.background.Close()
	s.writeBackPool.Close()
	s.sorter.Close()
	s.reclaimer.executor.Close()
	s.readAhead.workers.Close()
	s.useMutex.Lock()
	defer s.useMutex.Unlock()
	for snapshot := range s.snapshots {
		_ = snapshot.release() // Its next Read fails with ErrClosed.
	}
	s.releaseCapture(s.pendingCapture.Swap(nil))
	s.pins.close()
	return s.database.Close()
}

// Apply implements [replication.StateMachine]. The entry's tag may be a [Responder], a [Completer]
// or both. Apply returns [replication.ErrBusy] while the cache is at its limit.
func (s *Store) Apply(entry replication.Entry) error {
	previous := s.Ownership()
	if err := s.applyLocked(entry); err != nil {
		return err
	}
	if responder, isResponder := entry.Tag.(Responder); isResponder {
		s.applier.responses.deliver(responder)
	}
	if s.Ownership() != previous {
		s.notifyOwnership()
	}
	if completer, isCompleter := entry.Tag.(Completer); isCompleter {
		completer.Complete(s.applier.releaseRecord, s.applier.rejection)
	}
	return nil
}

func (s *Store) applyLocked(entry replication.Entry) error {
	if err := s.beginUse(); err != nil {
		return err
	}
	defer s.endUse()
	s.applier.preloadRecords(entry.Data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(entry.Data) > 0 && s.cache.ActiveSize() >= s.segmentLimit+s.segmentLimit/4 && s.checkpoint != nil {
		return replication.ErrBusy
	}
	pinID, err := s.getRequestedPin(entry)
	if err != nil {
		return err
	}
	s.state.logTime = max(s.state.logTime, entry.Time)
	if err := s.applier.applyEntry(entry.Data, entry.Tag); err != nil {
		return s.fail(fmt.Errorf("apply entry %d: %w", entry.Index, err))
	}
	s.state.position = entry.Position
	s.logBytes += len(entry.Data)
	s.publishState()
	s.startPin(pinID)
	s.maintainCache()
	return nil
}

// fail stops the store after a change that may have happened in part. That state must be neither
// read nor written back. The caller holds the mutex.
func (s *Store) fail(err error) error {
	s.failure.CompareAndSwap(nil, new(s.checkCorruption(err)))
	return err
}

func (s *Store) notifyOwnership() {
	if s.config.OnOwnershipChange != nil {
		s.config.OnOwnershipChange(s.Ownership())
	}
}

// Ownership returns the applied ownership state. It never blocks.
func (s *Store) Ownership() *ownership.State { return s.ownership.Load() }

// LogTime returns the applied log time in Unix milliseconds. It never blocks.
func (s *Store) LogTime() int64 { return s.logTime.Load() }

// SessionTime returns a birth that the group accepts for a new session, given the quorum clock. It
// never blocks.
func (s *Store) SessionTime(now int64) int64 {
	return max(now, s.logTime.Load(), s.sessionFloor.Load()+1)
}

// IsOverloaded reports whether write-back, compaction or the reclamation of disk space is behind.
// The caller then sheds writes. It never blocks.
func (s *Store) IsOverloaded() bool {
	return s.isCacheFull.Load() || s.isCompactionBehind.Load() || s.reclaimer.isBehind.Load()
}

// IsDiskFull reports whether the disk is nearly full or write-back is failing. It never blocks.
func (s *Store) IsDiskFull() bool { return s.isDiskLow.Load() || s.isWriteBackFailing.Load() }

// CountWork returns the records that client operations have read from tables, and those that checkpoints
// have written because the cache was full. It never blocks.
func (s *Store) CountWork() (lookupCount, writtenCount uint64) {
	return s.lookupCount.Load(), s.writtenCount.Load()
}

// Stats describes a store, for metrics.
type Stats struct {
	CacheBytes, DiskBytes uint64
	// GarbageBytes estimates the expired and deleted records that await removal.
	GarbageBytes                         uint64
	Tables                               lookup.Stats
	SessionCount                         int
	CheckpointCount, RemovedExpiredCount uint64
}

// GetStats returns the store's statistics, or zeros once it is closed or has failed.
func (s *Store) GetStats() Stats {
	if s.beginUse() != nil {
		return Stats{}
	}
	defer s.endUse()
	stats := Stats{
		DiskBytes:       s.database.Metrics().DiskSpaceUsage(),
		GarbageBytes:    s.reclaimer.garbageBytes.Load(),
		Tables:          s.database.lookupIndex.GetStats(),
		CheckpointCount: s.checkpointCount.Load(), RemovedExpiredCount: s.removedExpiredCount.Load(),
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	stats.CacheBytes, stats.SessionCount = uint64(s.cache.Size()+s.scans.Size()), s.state.sessions.Len()
	return stats
}
