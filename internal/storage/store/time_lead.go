package store

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
)

// After the cluster time has stepped back, the log time is ahead and stands still. A caller's absolute expiry between
// the two is not due, but a record that had it would count as expired. This file postpones such expiries.

// getTimeLead returns the milliseconds by which the log time is ahead of the entry's cluster time. It is 0 without
// [version.TimeLead].
func (a *applier) getTimeLead() int64 {
	s := &a.store.state
	if a.entryTime == 0 || !s.settings.Enables(version.TimeLead) {
		return 0
	}
	return s.logTime - a.entryTime
}

// postponeExpiry returns what a record stores for the absolute expiry expiresAt. The result also exceeds the log times
// of the other groups, which have stopped a little earlier or later: the key may move there, or share a transaction.
func (a *applier) postponeExpiry(expiresAt int64) int64 {
	if expiresAt <= a.entryTime {
		return expiresAt
	}
	if lead := a.getTimeLead(); lead > 0 {
		return max(expiresAt, a.store.state.logTime+min(lead, timing.MaxStartTimeLead.Milliseconds()))
	}
	return expiresAt
}

// getStoredExpiry returns the Expiry with which operation is evaluated.
func (a *applier) getStoredExpiry(operation *wire.Operation) int64 {
	if !operation.Flags.Has(wire.FlagAbsoluteExpiry) {
		return operation.Expiry
	}
	return a.postponeExpiry(operation.Expiry)
}

// postponeRestoredRecord moves an idempotency record that only the log time finds expired into the current bucket. It
// returns the record's storage key.
func (a *applier) postponeRestoredRecord(storageKey []byte, record *engine.Record) []byte {
	s := &a.store.state
	if !record.IsExpired(s.logTime) || a.postponeExpiry(record.ExpiresAt) == record.ExpiresAt {
		return storageKey
	}
	record.ExpiresAt = s.getRecordExpiry(0)
	if isRequestKey(storageKey) {
		return storageKey
	}
	return bucketKey(bytes.Clone(storageKey)).selectBucket(record.ExpiresAt)
}
