package coordinator

import (
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// expiryPollInterval separates the gets of a key that is due by the time of another group.
const expiryPollInterval = time.Millisecond

// measureLocks returns a bound of the size of the locks on gets, whose anchor is the shortest key.
func measureLocks(gets []*BulkGet) (size int) {
	for _, get := range gets {
		size += getIntentSize(get.Key, get.Key)
	}
	return size
}

// readUnderLocks gives gets the results that they have at one instant, and passes a log time of that instant to done,
// which is at least minInstant. It reorders gets.
func (r *bulkRead) readUnderLocks(gets []*BulkGet, minInstant int64, done func(instant int64, err error)) {
	if len(gets) == 0 {
		done(minInstant, nil)
		return
	}
	size := min(measureLocks(gets), maxReadLockBytes)
	// An attempt that starts just before its deadline would only delay the others.
	lastStartTime := r.Deadline - (r.Deadline-r.now())/4
	r.acquire(r.lockQuota, size, func() time.Duration { return lastStartTime }, func(isAcquired bool) {
		if !isAcquired {
			done(0, dispatch.ErrOverloaded)
			return
		}
		moveShortestToFront(gets, func(get *BulkGet) []byte { return get.Key })
		keys := make([][]byte, len(gets))
		for index, get := range gets {
			keys[index] = get.Key
		}
		locks := r.startAttempt(keys, false)
		locks.instant = minInstant
		locks.handleEnd = func() { r.lockQuota.release(size) }
		finish := func(err error) { done(locks.instant, err) }
		r.readLockedKeys(locks, gets, func(err error) {
			if errors.Is(err, dispatch.ErrResultExpired) {
				err = errLockLost
			}
			next := onSuccess(finish, func() { r.removeExpiredValues(gets, locks.instant, finish) })
			locks.release(0, func() { next(err) })
		})
	})
}

// readLockedKeys takes locks, and reads those of gets that have changed.
func (r *bulkRead) readLockedKeys(locks *bulkAttempt, gets []*BulkGet, done func(error)) {
	var outdated []*BulkGet
	compareRevision := func(index int, step *wire.Result, _ int64) {
		get := gets[index]
		get.lockedRevision = step.Revision
		if step.Revision != get.Result.Revision {
			r.setResult(get, step)
			get.hasChanged = true
			get.isValueMissing = step.Found && !get.OmitsValue
		}
		if get.isValueMissing {
			outdated = append(outdated, get)
		}
	}
	locks.prepareKeys(wire.OpGet, compareRevision, func(err error) {
		switch {
		case errors.Is(err, dispatch.ErrDiskFull) && measureLocks(gets) > maxReadLockBytes:
			r.maxLockBytes = maxReadLockBytes // So few locks need no disk space.
			done(errLockLost)
		case err != nil:
			done(err)
		default:
			outdated = slices.DeleteFunc(outdated, func(get *BulkGet) bool { return get.hasExpired(locks.instant) })
			r.fetchValues(outdated, true, onSuccess(done, func() { r.confirmLocks(locks, outdated, done) }))
		}
	})
}

// confirmLocks fails unless all locks have held while fetched were read.
func (r *bulkRead) confirmLocks(locks *bulkAttempt, fetched []*BulkGet, done func(error)) {
	// The lock of such a key has ended, or it has expired and the replica does not return it.
	if slices.ContainsFunc(fetched, func(get *BulkGet) bool { return !get.Result.Found }) {
		done(errLockLost)
		return
	}
	// A leader that discards a lock aborts its ID first, so the commit shows that all locks have held.
	commit := locks.newOperation(wire.OpCommit, locks.getAnchor(), wire.Transaction{})
	r.runOperation(commit, func(result *wire.Result, err error) {
		if err == nil {
			err = locks.checkStatus(result)
		}
		done(err)
	})
}

// removeExpiredValues makes those of gets absent that have expired at instant, at which they were locked. It waits
// until their own groups have let the same revisions expire, so that no later read finds them.
func (r *bulkRead) removeExpiredValues(gets []*BulkGet, instant int64, done func(error)) {
	gets = slices.DeleteFunc(slices.Clone(gets), func(get *BulkGet) bool { return !get.hasExpired(instant) })
	if len(gets) == 0 {
		done(nil)
		return
	}
	checkResult := func(get *BulkGet, result *wire.Result) error {
		if wire.DecodeAbsence(result).ExpiredRevision == get.Result.Revision {
			r.setResult(get, &wire.Result{})
		} else if result.Revision != get.Result.Revision {
			return errLockLost // A write may have saved it.
		}
		return nil
	}
	runWindows(&r.bulkCall, gets, newMetadataGet, checkResult, onSuccess(done, func() {
		r.continueAfter(expiryPollInterval, func() { r.removeExpiredValues(gets, instant, done) }, done)
	}))
}
