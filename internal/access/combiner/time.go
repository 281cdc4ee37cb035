package combiner

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/semantics"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Most rounds do not depend on the time: their TTLs stay durations, which the store counts from the commit. A round
// that does has one instant: the time of its first load, or a later one (see instant.go). All of its TTLs then count
// from that, and the store refuses a commit that comes much later. The gateway's wall clock has no part in either.

const (
	// initialCommitDelay is how much later than its instant and its run time a round may commit. Each refusal doubles
	// that, so that a slow network still commits.
	initialCommitDelay = 250 * time.Millisecond
	maxDoublingCount   = 16
)

// expiryOrigin is where the ExpiresAt of a pending record is from.
type expiryOrigin uint8

const (
	expiryStored   expiryOrigin = iota // The stored record, for which the commit verifies that it has not expired.
	expiryRelative                     // A TTL. ExpiresAt is a duration.
	expiryAbsolute                     // A Unix time, which may have passed.
)

// Time returns the round's instant in Unix milliseconds. It is meaningless if [View.Err] is set afterwards.
func (v *View) Time() int64 {
	switch {
	case v.isSpeculative:
		v.Fail(errDeclined)
	case len(v.direct.operations) > 0:
		v.Fail(errFollowsDirectStep)
	case v.err == nil && !v.hasLoaded:
		v.missingKey = nil
		v.err = errNotLoaded
	}
	v.isTimeUsed = true
	return v.time
}

// GetExpiryOrigin returns the time from which the remaining TTL of key counts, or 0 if isAbsolute is set. It must
// follow an operation on key whose ExpiresAt becomes a part of a reply, and may end the run like [View.Time].
func (v *View) GetExpiryOrigin(key []byte, isAbsolute bool) int64 {
	if isRelative := v.getEntry(key).expiryOrigin == expiryRelative; isRelative == isAbsolute {
		v.Time()
	}
	if isAbsolute {
		return 0
	}
	return v.time
}

// UseExpiry must follow an operation on key whose ExpiresAt, even if that is 0, affects the outcome of the job.
func (v *View) UseExpiry(key []byte) {
	if e := v.getEntry(key); v.err == nil && !e.isExpirySet {
		e.isExpiryRead = true
	}
}

// MoveRecord gives target the value and the expiry of source, which exists, and deletes source.
func (v *View) MoveRecord(source, target []byte) {
	record := v.GetRecord(source)
	if v.err != nil {
		return
	}
	v.UseExpiry(source)
	put := wire.Operation{Opcode: wire.OpPut, Key: target, Value: record.Value}
	if e := v.getEntry(source); e.expiryOrigin == expiryRelative {
		put.Expiry = e.pending.ExpiresAt
	} else {
		put.Expiry = record.ExpiresAt
		put.Flags = wire.FlagAbsoluteExpiry
	}
	v.Apply(&put)
	v.Apply(&wire.Operation{Opcode: wire.OpDelete, Key: source})
}

// getCurrentRecord returns the record of e on which operation runs at v.time. It may end the run like [View.Time].
func (v *View) getCurrentRecord(e *entry, operation *wire.Operation) semantics.Record {
	current := e.stored
	if e.isWritten {
		current = e.pending
	}
	if current.ExpiresAt == 0 || operation.IsBlindPut() {
		return current
	}
	isCompared := operation.ExpiryCondition&(wire.ExpiryIfLater|wire.ExpiryIfEarlier) != 0
	isAbsolute := operation.Flags&wire.FlagAbsoluteExpiry != 0
	if e.expiryOrigin == expiryAbsolute || isCompared && isAbsolute == (e.expiryOrigin == expiryRelative) {
		v.Time()
	}
	switch e.expiryOrigin {
	case expiryRelative:
		current.ExpiresAt = wire.AddExpiry(v.time, current.ExpiresAt)
	case expiryAbsolute:
		current.ExpiresAt = v.postponeExpiry(current.ExpiresAt)
		if current.IsExpired(v.time) {
			return semantics.Record{}
		}
	}
	return current
}

// postponeExpiry returns about what the store makes of the absolute expiry expiresAt. After a step back of the cluster
// time, the store's time is ahead, and it postpones an expiry that lies between the two.
func (v *View) postponeExpiry(expiresAt int64) int64 {
	if expiresAt > v.time || v.getTimeLead == nil {
		return expiresAt
	}
	lead := v.getTimeLead()
	if expiresAt <= v.time-lead.Milliseconds() {
		return expiresAt
	}
	return v.time + min(lead, timing.MaxStartTimeLead).Milliseconds()
}

// getTimeBounds returns the instants at which the round may commit.
func (v *View) getTimeBounds() wire.TimeBounds {
	if !v.isTimeUsed {
		return wire.TimeBounds{}
	}
	delay := v.clock.Monotonic() - v.instantTime + initialCommitDelay<<min(v.lateCommitCount, maxDoublingCount)
	return wire.TimeBounds{Min: v.time, End: v.time + delay.Milliseconds()}
}
