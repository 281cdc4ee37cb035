package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// maxLockBytes bounds the locks that the large reads of one role hold through a gateway. A larger read holds its locks
	// alone. That needs a bulk transaction, and so the write role and cluster version 3.
	maxLockBytes = wire.MaxSmallReadSize
	lockOverhead = wire.IntentOverhead
)

// measureLocks returns a bound of the size of the locks on records, whose anchor is the shortest key.
func measureLocks(records []*readRecord) (size int) {
	for _, record := range records {
		size += lockOverhead + 2*len(record.request.Key)
	}
	return size
}

// readUnderLocks gives records the results that they have at one instant, and returns a log time of that instant,
// which is at least minInstant. It reorders records.
func (r *largeRead) readUnderLocks(records []*readRecord, minInstant int64) (instant int64, err error) {
	if len(records) == 0 {
		return minInstant, nil
	}
	capacity := r.server.lockCapacity
	if r.role < transport.RoleWrite {
		capacity = r.server.readerLockCapacity
	}
	size := int64(min(measureLocks(records), maxLockBytes))
	// An attempt that starts just before its deadline would only delay the others.
	ctx, cancel := context.WithTimeout(context.Background(), (r.deadline-r.server.platform.Monotonic())/4*3)
	defer cancel()
	if capacity.Acquire(ctx, size) != nil {
		return 0, dispatch.ErrOverloaded
	}
	moveShortestToFront(records, func(record *readRecord) []byte { return record.request.Key })
	keys := make([][]byte, len(records))
	for index, record := range records {
		keys[index] = record.request.Key
	}
	locks := startBulkAttempt(&r.largeCommand, keys)
	instant, err = r.readRecords(locks, records, minInstant)
	locks.release(0, func() { capacity.Release(size) })
	if errors.Is(err, dispatch.ErrResultExpired) {
		return 0, errLockLost
	} else if err != nil {
		return 0, err
	}
	return instant, r.removeExpiredRecords(records, instant)
}

func (r *largeRead) readRecords(locks *bulkAttempt, records []*readRecord, minInstant int64) (int64, error) {
	var outdated []*readRecord
	needsBulk := measureLocks(records) > maxLockBytes
	instant, err := locks.prepareKeys(wire.OpGet, needsBulk, func(index int, step *wire.Result, _ int64) {
		record := records[index]
		record.lockedRevision = step.Revision
		if step.Revision != record.result.Revision {
			r.setResult(record, step)
			record.hasChanged = true
			record.isValueMissing = step.Found && returnsValue(&record.request)
		}
		if record.isValueMissing {
			outdated = append(outdated, record)
		}
	})
	if errors.Is(err, errBulkUnsupported) || needsBulk && errors.Is(err, dispatch.ErrDiskFull) {
		r.maxLockBytes = maxLockBytes
		return 0, errLockLost
	} else if err != nil {
		return 0, err
	}
	instant = max(instant, minInstant)
	outdated = slices.DeleteFunc(outdated, func(record *readRecord) bool { return record.hasExpired(instant) })
	if err := r.fetchRecords(outdated, true); err != nil {
		return 0, err
	}
	for _, record := range outdated {
		if !record.result.Found { // Its lock has ended, or it has expired and the replica does not return it.
			return 0, errLockLost
		}
	}
	// A leader that discards a lock aborts its ID first, so the commit shows that all locks have held.
	result, err := r.runOperation(locks.newOperation(wire.OpCommit, locks.keys[0], wire.Transaction{}))
	if err != nil {
		return 0, err
	}
	return instant, locks.checkStatus(&result)
}

// removeExpiredRecords makes those of records absent that have expired at instant, at which they were locked. It waits
// until their own groups have let the same revisions expire, so that no later read finds them.
func (r *largeRead) removeExpiredRecords(records []*readRecord, instant int64) error {
	for {
		records = slices.DeleteFunc(slices.Clone(records), func(record *readRecord) bool {
			return !record.hasExpired(instant)
		})
		if len(records) == 0 {
			return nil
		}
		err := runWindows(&r.largeCommand, records, newMetadataGet, func(record *readRecord, result *wire.Result) error {
			if wire.DecodeAbsence(result).ExpiredRevision == record.result.Revision {
				r.setResult(record, &wire.Result{})
			} else if result.Revision != record.result.Revision {
				return errLockLost // A write may have saved it.
			}
			return nil
		})
		if err != nil {
			return err
		}
		time.Sleep(time.Millisecond)
	}
}
