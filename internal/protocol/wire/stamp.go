package wire

import (
	"sync/atomic"
	"time"
)

// Stamp orders the writes of all groups. Each log entry has one, which exceeds that of the previous entry, those of its
// requests, and [GetTimeStamp] of its log time. Each response has its group's stamp, and each request the highest that
// its process has received. So a write's stamp exceeds that of every write that its sender has observed.
// The zero value is no stamp.
type Stamp uint64

// MinStamp is the stamp of a sender that has not received any.
const MinStamp Stamp = 1

const (
	stampsPerMillisecond = 1000
	// maxStampLead keeps stamps from overflowing. It is relative to the time: a fixed bound would refuse every sender
	// once one request had reached it.
	maxStampLead = 1 << 61
	// MaxReadRoleStampLead is how far ahead of the time the read role may raise a stamp.
	MaxReadRoleStampLead = time.Minute
)

// GetTimeStamp returns the lowest stamp of an entry whose log time is unixMilliseconds.
func GetTimeStamp(unixMilliseconds int64) Stamp {
	return Stamp(min(max(unixMilliseconds, 0), maxStampLead/stampsPerMillisecond)) * stampsPerMillisecond
}

// GetTime returns the latest log time that an entry with s can have, in Unix milliseconds.
func (s Stamp) GetTime() int64 { return int64(s / stampsPerMillisecond) } //nolint:gosec // It has under 55 bits.

// Limit returns the stamp that a server takes from a request with s at now, in Unix milliseconds. It refuses the
// request unless isAccepted.
func (s Stamp) Limit(now int64, canWrite bool) (limited Stamp, isAccepted bool) {
	if !canWrite {
		return min(s, GetTimeStamp(now+MaxReadRoleStampLead.Milliseconds())), true
	}
	return s, s <= GetTimeStamp(now)+maxStampLead
}

// StampTracker holds the highest stamp that a process has received. It is safe for concurrent use.
type StampTracker struct{ highest atomic.Uint64 }

// Get returns the highest observed stamp, or 0.
func (t *StampTracker) Get() Stamp { return Stamp(t.highest.Load()) }

// Observe raises the result of Get to stamp.
func (t *StampTracker) Observe(stamp Stamp) {
	for highest := t.highest.Load(); highest < uint64(stamp); highest = t.highest.Load() {
		t.highest.CompareAndSwap(highest, uint64(stamp))
	}
}

// GetCommitStamp returns the [Transaction.CommitStamp] for the finishes after r, the success of an OpCommit or an
// OpResolve. It is 0 without a commit record, and before cluster version 4.
func (r *Result) GetCommitStamp() Stamp { return Stamp(r.Revision) }

// SetCommitStamp sets the result of GetCommitStamp.
func (r *Result) SetCommitStamp(stamp Stamp) { r.Revision = uint64(stamp) }

// RemoveCommitStamp makes o, a valid OpFinish, decodable by protocol version 3.
func (o *Operation) RemoveCommitStamp() {
	transaction := o.GetTransaction()
	transaction.CommitStamp = 0
	o.Value = transaction.Append(nil)
}

// NewStampRefusal returns the answer to an operation that needs a request with a stamp. Release 0.2.0 takes it for a
// plain [StatusPermissionDenied].
func NewStampRefusal(sequence uint64) Result {
	return Result{Sequence: sequence, Status: StatusPermissionDenied, Found: true}
}

// IsStampRefusal reports whether r is from [NewStampRefusal].
func (r *Result) IsStampRefusal() bool { return r.Status == StatusPermissionDenied && r.Found }
