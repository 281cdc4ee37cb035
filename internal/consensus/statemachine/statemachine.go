// Package statemachine is the contract between a replicated log and the state that its entries build.
package statemachine

import (
	"errors"
	"io"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// ErrBusy is returned by a [StateMachine] that cannot make progress until background work ends.
// The call must have had no effect. The replica repeats it a little later.
var ErrBusy = errors.New("state machine is busy")

// ForcedTermGap is the least by which a forced recovery raises the term. It puts the group above any term
// that its missing members can have, and shows a state machine that committed entries may have been lost.
const ForcedTermGap = wire.ForcedTermGap

// EntryID identifies an entry, and the log that ends with it.
type EntryID struct{ Index, Term uint64 }

// IsBefore reports whether the log that ends with e is less up to date than the one of other.
func (e EntryID) IsBefore(other EntryID) bool {
	if e.Term != other.Term {
		return e.Term < other.Term
	}
	return e.Index < other.Index
}

// Position identifies the last entry that a state includes. A state machine stores it atomically
// with each checkpoint. The zero value is the position of an empty state.
type Position struct {
	Index uint64
	Term  uint64
	// Membership is the encoded configuration at Index. It is opaque and immutable.
	Membership []byte
}

// ID returns the ID of the entry at p.
func (p Position) ID() EntryID { return EntryID{Index: p.Index, Term: p.Term} }

// Entry is one committed log entry.
type Entry struct {
	Position
	// Time is the leader's cluster time at the proposal, in Unix milliseconds. It may be lower than
	// that of an earlier entry, and is 0 for the entries that the replica adds by itself.
	Time int64
	// Data is the proposal's data, and empty for the entries that the replica adds by itself. It is
	// immutable and may be retained.
	Data []byte
	// AttachmentPaths is the synced files of the proposal's attachments. They never change, and a state machine that
	// keeps one must link or copy it.
	AttachmentPaths []string
	// Tag is the proposal's tag on the replica that proposed the entry, and nil elsewhere.
	Tag Tag
}

// Tag is how a proposer learns its proposal's outcome. Exactly one of two things happens on the apply
// executor: the state machine receives the tag in [Entry.Tag], or Fail is called.
type Tag interface {
	// Fail reports that the proposal will not reach the state machine with this tag. err matches
	// replication.ErrDropped (and its cause) or replication.ErrUnknownOutcome.
	Fail(err error)
}

// StateMachine is the replicated state. Methods run on the replica's apply executor unless stated otherwise.
//
// The state may be older or newer than the log. A state machine that finds its files corrupt
// deletes them and starts empty; the replica then restores it from the log or from a peer.
type StateMachine interface {
	// DurablePosition returns the position of the latest checkpoint that survives a power loss. The
	// log is truncated up to it. At Open the state must be at this position. It is called from any
	// executor and must not block.
	DurablePosition() Position
	// Apply applies the next entry. It is called for every index. Any error but ErrBusy stops the
	// replica.
	Apply(entry Entry) error
	// RequestCheckpoint asks that DurablePosition advance to the last applied entry soon. It is
	// repeated while the log is too long, also while a checkpoint is in progress.
	RequestCheckpoint()
	// OpenSnapshot returns a stable view at DurablePosition or later. After an error, such as
	// ErrBusy, it is called again later.
	OpenSnapshot() (SnapshotReader, error)
	// BeginRestore starts staging a peer's snapshot, without changing the state. It runs on the
	// snapshot executor, concurrently with Apply. At most one restore is open at a time.
	BeginRestore(position Position) (SnapshotWriter, error)
}

// Preloader is a [StateMachine] that can prepare for entries before it applies them.
type Preloader interface {
	// Preload announces the [Entry.Data] of an entry that may be applied soon, or never. It is called from any executor,
	// also repeatedly for one entry, and must not block. After false, the following entries need no announcement now.
	Preload(id EntryID, data []byte) (isAccepted bool)
}

// SnapshotReader streams a snapshot. Its methods run on the snapshot executor and may block on disk.
type SnapshotReader interface {
	io.ReadCloser
	// Position returns the position of the snapshot.
	Position() Position
}

// SnapshotWriter stages the bytes of a [SnapshotReader], divided at arbitrary offsets. Its methods
// may block on disk. All but Install run on the snapshot executor.
type SnapshotWriter interface {
	io.Writer
	// Finish is called after the last Write. It validates and syncs the staged data.
	Finish() error
	// Install replaces the whole state with the staged one, atomically and durably, so that
	// DurablePosition returns the snapshot's position. It runs on the apply executor. Any error
	// but ErrBusy stops the replica.
	Install() error
	// Abort discards the staged data. It is called unless Install succeeded.
	Abort()
}
