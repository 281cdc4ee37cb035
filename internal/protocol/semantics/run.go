package semantics

import (
	"math"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// UncommittedRevision is the revision of a record that a commit in flight will write. Its ExpiresAt is not known.
const UncommittedRevision = math.MaxUint64 - 1

// RecordSource gives an [Interpreter] the records of a leader. They may be stale: the commit verifies them.
type RecordSource interface {
	// ReadRecord returns the record of key, whose value is valid until the next call, or else why there is none.
	ReadRecord(key []byte) (record Record, refusal wire.RunOutcome)
	// IsOwned reports whether the group can commit a step on key.
	IsOwned(key []byte) bool
	// GetClusterVersion returns the one that the group's log has recorded.
	GetClusterVersion() uint32
	// IsInFeed reports whether a step on key with [wire.Options.OmitsWrites] would fail.
	IsInFeed(key []byte) bool
}

// Effects is the evaluation of a program.
type Effects struct {
	Outcome wire.RunOutcome
	// Steps and Replies accompany wire.RunCommitted. A step is a get, a put or a delete, and only a key in a feed has
	// several. One that expects UncommittedRevision cannot be verified, so the program must be evaluated again after
	// that commit.
	Steps   []wire.Operation
	Replies []byte
	// Cost is the work of the evaluation, in puts of 128 bytes.
	Cost float64
}

// Interpreter evaluates the programs of [wire.Run].
type Interpreter interface {
	// Evaluate takes a few milliseconds at most, whatever program is. Its result is valid until the next call.
	Evaluate(program []byte, records RecordSource) Effects
}
