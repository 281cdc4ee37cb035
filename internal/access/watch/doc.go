// Package watch reads feeds. It guarantees:
//
//   - A [Stream] delivers each write of its span whose stamp follows its cursor, once, in stamp order. A batch holds
//     all writes of the span up to its cursor, so it holds whole transactions.
//   - A snapshot is the cut at its cursor, and that holds every write acknowledged before the call.
//   - A [Mirror] delivers a snapshot, and then each changed key's latest state. It reports an expiry only once no write
//     can renew the record.
//   - Memory is bounded. A consumer that is too slow stops the reads, and finally gets [ErrCursorExpired].
//
// All state belongs to the executor of a [Config], on which all methods must be called and all callbacks run.
// docs/internals/feeds.md describes the protocol.
package watch

import (
	"errors"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The causes with which reading ends, besides those of package dispatch.
var (
	ErrNoFeed           = errors.New("no feed contains the span")
	ErrCursorExpired    = errors.New("the cursor has expired")
	ErrSnapshotTooLarge = errors.New("the snapshot exceeds 64 MiB")
)

// RemovedFeedError is [ErrNoFeed] for a span that has had a feed.
type RemovedFeedError struct {
	// Age is the time since the removal.
	Age time.Duration
}

func (*RemovedFeedError) Error() string { return ErrNoFeed.Error() }
func (*RemovedFeedError) Unwrap() error { return ErrNoFeed }

// Config is the environment of streams, snapshots and mirrors.
type Config struct {
	Platform platform.Platform
	// Executor is serial, and also that of Source.
	Executor platform.Executor
	Source   Source
	// Submitter runs the scans of snapshots.
	Submitter dispatch.Submitter
	// Stamps is that of Submitter. It observes each delivered event, which later writes thus follow.
	Stamps *wire.StampTracker
	// Timeout bounds the wait for the catalog's first answer, and each step of a snapshot.
	Timeout time.Duration
	// Budget is nil, or counts the records of running snapshots and the undelivered events of streams. One that exceeds
	// it fails with [dispatch.ErrOverloaded].
	Budget *budget.Budget
}
