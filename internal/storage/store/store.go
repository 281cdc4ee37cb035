// Package store is the replicated state machine of a storage group.
//
// It guarantees, for the same log on every replica:
//
//   - An operation runs only while the group owns its key and has imported the records that it depends
//     on. That is checked when a write is applied and when a read is executed.
//   - A write applies at most once per session and sequence, and once per idempotency key within
//     [Settings.IdempotencyRetention], also after its key has moved to another group.
//   - A transaction changes all of its keys or none, and no operation sees a key that it has yet to change.
//   - A key's revisions strictly increase, across deletes and moves.
//   - Only log time expires a key, and log time never decreases, also across a move.
//   - After a crash the state is exactly that of one checkpoint, and the log supplies the rest.
//
// [Store], the applier and the reader decide what entries and reads mean. Package engine keeps the records, and reaches
// the state machine only through engineOwner.
package store

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/feed"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/scancache"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

// Bounds of [Config.MemoryBudget].
const (
	DefaultMemoryBudget = 300 << 20
	MinMemoryBudget     = 1 << 20
)

// maxIdleLogTimeLag is how far the log time of an idle group may lag. Only log time expires a record.
// It must stay below maxObservedStep.
const maxIdleLogTimeLag = 10 * time.Second

var (
	// ErrCorrupt reports damaged files. The store then refuses all work, and the next [Open] starts
	// empty, so that the replica is rebuilt from its group.
	ErrCorrupt = engine.ErrCorrupt
	// ErrClosed reports a call after [Store.Close].
	ErrClosed = engine.ErrClosed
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
	// IsOverloaded is [engine.Config.IsOverloaded].
	IsOverloaded func() bool
}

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
	// Locked is the operations that wait for a transaction. The caller dispatches them again once it has finished.
	Locked []LockedOperations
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
	clear(o.Locked)
	*o = Outcome{
		Results: o.Results[:0], Unserved: o.Unserved[:0], Deferred: o.Deferred[:0], Locked: o.Locked[:0], Scans: o.Scans[:0],
	}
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
	// effect because its release record or data is malformed, or its span cannot move yet.
	Complete(releaseRecord []byte, err error)
}

// Store is one replica's data: the state machine, and the engine that keeps its records. It implements
// [statemachine.StateMachine]; all other methods are safe for concurrent use.
type Store struct {
	config    Config
	engine    *engine.Engine
	readers   sync.Pool
	preloader preloader

	// mutex guards the fields below and the engine's records, so that they change together. An entry holds it throughout.
	mutex    sync.RWMutex
	state    state
	applier  applier
	scans    *scancache.Cache
	removals removalLog
	writes   writeLog
	feeds    *feed.Set

	// Copies of the state for the methods that never block.
	ownership    atomic.Pointer[ownership.State]
	settings     atomic.Pointer[Settings]
	transactions atomic.Pointer[transactions.Table]
	logTime      atomic.Int64
	sessionFloor atomic.Int64
	stamp        atomic.Uint64
	feedStamp    atomic.Uint64

	// pendingCapture is the scrub round that awaits its digest, or nil.
	pendingCapture atomic.Pointer[capture]
}

var (
	_ statemachine.StateMachine = (*Store)(nil)
	_ statemachine.Preloader    = (*Store)(nil)
)

// Open opens the store at its last checkpoint. If the files are corrupt, it starts empty.
func Open(config Config) (*Store, error) {
	config.MemoryBudget = cmp.Or(config.MemoryBudget, DefaultMemoryBudget)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.MemoryBudget < MinMemoryBudget {
		return nil, fmt.Errorf("store memory budget of %d bytes is below the minimum of %d",
			config.MemoryBudget, MinMemoryBudget)
	}
	s := &Store{config: config}
	s.removals.getOrigin = sync.OnceValue(func() uint64 { return config.Platform.Random()>>1 + 1 })
	s.writes.getOrigin = s.removals.getOrigin
	opened, err := engine.Open(engine.Config{
		Platform:     config.Platform,
		FS:           config.FS,
		Directory:    config.Directory,
		MemoryBudget: config.MemoryBudget,
		Mutex:        &s.mutex,
		Logger:       config.Logger,
		Blobs:        chunkSource{s},
		OnCorruption: config.OnCorruption,
		IsOverloaded: config.IsOverloaded,
	}, engineOwner{s})
	if err != nil {
		return nil, fmt.Errorf("open store in %s: %w", config.Directory, err)
	}
	s.engine = opened
	s.applier = applier{store: s, writer: opened.NewWriter()}
	s.applier.transactions.applier = &s.applier
	s.readers.New = func() any { return s.newReader() }
	s.startPreloader()
	opened.Start()
	return s, nil
}

// Close waits for the calls in progress and closes the files. It writes no checkpoint.
func (s *Store) Close() error { return s.engine.Close() }

// Apply implements [statemachine.StateMachine]. The entry's tag may be a [Responder], a [Completer]
// or both. Apply returns [statemachine.ErrBusy] while the cache is at its limit.
func (s *Store) Apply(entry statemachine.Entry) error {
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

func (s *Store) applyLocked(entry statemachine.Entry) error {
	writer := &s.applier.writer
	if err := s.engine.BeginUse(); err != nil {
		return err
	}
	defer s.engine.EndUse()
	var stampFloor wire.Stamp
	stampFloor, entry.Data = splitStampFloor(entry.Data)
	s.applier.entryCost.Add(s.preloader.prepareEntry(&entry))
	tables, err := s.engine.OpenTables(entry.AttachmentPaths)
	if err != nil {
		return err
	}
	defer tables.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applier.tables = tables
	if len(entry.Data) > 0 && !writer.HasCapacity() {
		return statemachine.ErrBusy
	}
	pinID, err := s.getRequestedPin(entry)
	if err != nil {
		return err
	}
	s.state.advanceLogTime(entry.Time)
	s.applier.entryTime = entry.Time
	s.applier.precedingStamp = s.state.stamp
	s.state.advanceStamp(stampFloor)
	s.applier.observeTerm(entry.Term)
	settings := s.state.settings
	if err := s.applier.applyEntry(entry.Data, entry.Tag); err != nil {
		return writer.Fail(fmt.Errorf("apply entry %d: %w", entry.Index, err))
	}
	s.endFeedEntry(settings)
	s.state.position = entry.Position
	s.publishState()
	writer.Commit(len(entry.Data), pinID)
	s.applier.reportLookups(entry.Index)
	return nil
}

func (s *Store) publishState() {
	if invariants.Enabled {
		s.state.checkInvariants()
	}
	s.ownership.Store(s.state.ownership)
	s.settings.Store(s.state.settings)
	s.logTime.Store(s.state.logTime)
	s.stamp.Store(uint64(s.state.stamp))
	s.feedStamp.Store(uint64(s.state.feedStamp))
	s.sessionFloor.Store(max(s.state.sessions.Floor(), s.state.transactions.GetFloor()))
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

// SessionTime returns a start time that the group accepts for a new session or transaction, given the quorum clock.
// It never blocks.
func (s *Store) SessionTime(now int64) int64 {
	return max(now, s.logTime.Load(), s.sessionFloor.Load()+1)
}

// NeedsEntry reports whether log time is so old that expired records may await their removal. An idle
// leader polls it every few seconds and commits an empty entry.
func (s *Store) NeedsEntry(now int64) bool {
	return now-s.logTime.Load() >= maxIdleLogTimeLag.Milliseconds()
}
