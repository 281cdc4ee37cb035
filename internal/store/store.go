// Package store is the replicated state machine of a storage group.
package store

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hollowbrook/hollowbrook/internal/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/platform"
)

// Config describes one replica's store.
type Config struct {
	Platform platform.Platform
	FS       vfs.FS
	// Directory belongs to the store alone. It is created if it does not exist.
	Directory string
	Group     keyspace.GroupID
	// MemoryBudget bounds the store's caches, in bytes.
	MemoryBudget int64
	// Logger may be nil.
	Logger *slog.Logger
}

// Outcome is what became of some operations. Its slices are reused by the next call.
type Outcome struct {
	// Results is a sequence of encoded [wire.Result] records.
	Results []byte
	// Unserved is the encoded operations that did not run because the group does not own their key
	// or has not imported it. A chain is unserved as a whole. The caller holds or redirects them.
	Unserved []byte
	// Deferred is the encoded reads that met a key which is due by the caller's clock but not by
	// log time. The caller commits an entry, which may be empty, and reads them again.
	Deferred []byte
}

// Responder receives the outcomes of an entry that this replica proposed.
type Responder interface {
	// Respond runs on the apply executor, at least once per batch and in batch order, while the
	// store is locked: it must copy what it keeps, and must not call Read or Export.
	Respond(batchIndex int, outcome *Outcome)
}

// Store is one replica's data.
type Store struct{}

// Open opens the store at its last checkpoint.
func Open(Config) (*Store, error) { return nil, errors.ErrUnsupported }

// Read runs encoded gets and scans and overwrites outcome. now is the quorum clock in Unix
// milliseconds. It stops once the results are large, and returns the operations that remain.
// It is safe for concurrent use and may block on the disk.
func (s *Store) Read(operations []byte, now int64, outcome *Outcome) (remaining []byte, err error) {
	return nil, errors.ErrUnsupported
}

// SessionTime returns a birth that the group accepts for a new session, given the quorum clock.
func (s *Store) SessionTime(now int64) int64 { return now }

// IsOverloaded reports whether write-back is behind. The caller then sheds writes. It is one atomic load.
func (s *Store) IsOverloaded() bool { return false }

// IsDiskFull reports whether the disk is nearly full or write-back is failing. It is one atomic load.
func (s *Store) IsDiskFull() bool { return false }

// NeedsEntry reports whether expired records await removal and log time is too old to allow it.
// An idle leader polls it every few seconds and commits an empty entry.
func (s *Store) NeedsEntry(now int64) bool { return false }

// EstimateSize returns the approximate bytes of span. It may block on the disk.
func (s *Store) EstimateSize(keyspace.Span) (uint64, error) { return 0, errors.ErrUnsupported }

// FindMidpoint returns a key inside span, other than its start, that divides its bytes about
// evenly, or nil if there is none. It may block on the disk.
func (s *Store) FindMidpoint(keyspace.Span) ([]byte, error) { return nil, errors.ErrUnsupported }
