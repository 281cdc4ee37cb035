package coordinator

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// BulkDeleteOverhead is about the memory of a bulk delete for each key, without two copies of its bytes.
	BulkDeleteOverhead = 128
	// maxDeleteBackoff replaces maxBackoff.
	maxDeleteBackoff = 128 * time.Millisecond
	// The wait for other bulk transactions does not count towards the timeout. It may take one timeout for each
	// keysPerTimeout keys, and maxTimeoutCount at most.
	keysPerTimeout  = 512
	maxTimeoutCount = 20
)

var errNoDeleteSpace = errors.New("a group lacks the disk space for a DEL of this size; delete fewer keys, or one")

// BulkDelete is the deletion of up to wire.MaxBulkKeyCount keys, of wire.MaxTransactionSize in all, at one instant.
type BulkDelete struct {
	BulkRequest
	// Keys may repeat. The coordinator owns and reorders them, and IdempotencyKey, also after the outcome.
	Keys [][]byte
	// IdempotencyKey and FirstAttempt are as for one operation on the first key.
	IdempotencyKey []byte
	FirstAttempt   FirstAttempt
	// LookupDeadline replaces Deadline for the answer from an idempotency record, if the call has no time to run.
	LookupDeadline time.Duration
}

// BulkDeleteOutcome is the end of a [BulkDelete].
type BulkDeleteOutcome struct {
	// Err is nil, or a [*dispatch.Error].
	Err error
	// Status accompanies no error. It is wire.StatusOK, wire.StatusIdempotencyMismatch or wire.StatusRetentionExceeded.
	Status wire.Status
	// DeletedCount is the number of keys that existed.
	DeletedCount int64
	// StallTime is how long the call has waited for groups that were more than busy.
	StallTime time.Duration
}

// bulkDelete runs a [BulkDelete] as a bulk transaction. Its instant is the time at which it holds all locks.
type bulkDelete struct {
	bulkCall
	// keys depends only on the arguments, and is as for [bulkAttempt].
	keys [][]byte
	// records is nil without an idempotency key.
	records         *deleteRecords
	done            func(BulkDeleteOutcome)
	initialDeadline time.Duration
	// waitDeadline bounds the extensions of the deadline by waits for other bulk transactions.
	waitDeadline time.Duration
	failureCount int
	// lastErr is why the call has not applied yet.
	lastErr error
}

// DeleteBulk starts request, and runs done on Config.Executor. It needs Config.BulkLimits. It applies wholly or not at
// all, and at most once.
func (c *Coordinator) DeleteBulk(request BulkDelete, done func(BulkDeleteOutcome)) {
	d := &bulkDelete{
		bulkCall:        c.newBulkCall(request.BulkRequest, c.config.BulkLimits.config.Timeout/2),
		done:            done,
		initialDeadline: request.Deadline,
		lastErr:         dispatch.ErrTimeout,
	}
	if len(request.IdempotencyKey) > 0 {
		d.records = newDeleteRecords(&d.bulkCall, &request)
	}
	slices.SortFunc(request.Keys, bytes.Compare)
	d.keys = slices.CompactFunc(request.Keys, bytes.Equal)
	if d.records != nil {
		d.records.selectAnchor(d.keys)
	} else {
		moveShortestToFront(d.keys, func(key []byte) []byte { return key })
	}
	timeoutCount := time.Duration(min(len(d.keys)/keysPerTimeout, maxTimeoutCount))
	d.waitDeadline = min(d.Deadline+timeoutCount*d.getTimeout(), d.MaxDeadline)
	c.executor.Submit(func() { d.start(request.LookupDeadline) })
}

// start looks up the result of an earlier call. A repeat that first took its locks would wait for the outage of any of
// its groups, during which the record can expire.
func (d *bulkDelete) start(lookupDeadline time.Duration) {
	if d.records == nil {
		d.admitAttempt()
		return
	}
	hasTime := d.hasTime()
	if hasTime {
		lookupDeadline = d.Deadline
	}
	d.records.findResult(lookupDeadline, func(recorded *wire.Result, err error) {
		switch {
		case recorded != nil:
			d.reportResult(recorded)
		case errors.Is(err, dispatch.ErrResultExpired): // Every attempt would find the same placeholder of a restore.
			d.report(BulkDeleteOutcome{Err: errResultExpired})
		case !hasTime:
			d.reportNotApplied(dispatch.ErrTimeout)
		default:
			d.lastErr = cmp.Or(err, d.lastErr)
			d.admitAttempt()
		}
	})
}

// hasTime reports whether a write that starts now would probably get its result. A shutdown ends the extensions
// of the deadline.
func (d *bulkDelete) hasTime() bool {
	deadline := d.Deadline
	if getShutdownDeadline := d.limits.config.GetShutdownDeadline; getShutdownDeadline != nil {
		deadline = min(deadline, max(d.initialDeadline, cmp.Or(getShutdownDeadline(), deadline)))
	}
	return deadline-d.now() >= d.getTimeout()/16
}

// admitAttempt waits for a slot for as long as the running attempts make progress, and extends the deadline by that
// time. Otherwise they are waiting for a stalled group, and the attempt runs without a slot.
func (d *bulkDelete) admitAttempt() {
	if !d.hasTime() {
		d.reportNotApplied(d.lastErr)
		return
	}
	startTime := d.now()
	getProgressTime := func() time.Duration { return max(startTime, time.Duration(d.limits.deleteProgressTime.Load())) }
	getDeadline := func() time.Duration { return min(getProgressTime()+d.limits.config.StallThreshold, d.MaxDeadline) }
	d.acquire(&d.limits.deleteSlots, 1, getDeadline, func(hasSlot bool) {
		waitTime := getProgressTime() - startTime
		d.Deadline = min(d.Deadline+waitTime, d.MaxDeadline)
		d.waitDeadline = min(d.waitDeadline+waitTime, d.MaxDeadline)
		attemptStartTime := d.now()
		startDeadline := d.Deadline
		d.runAttempt(func(result *wire.Result, err error) {
			if hasSlot {
				d.limits.deleteSlots.release(1)
			}
			switch {
			case err == nil:
				d.reportResult(result)
			case errors.Is(err, errLockLost):
				d.retry(err, attemptStartTime, startDeadline)
			case errors.Is(err, dispatch.ErrUnknownOutcome):
				d.report(BulkDeleteOutcome{Err: err})
			default:
				d.reportNotApplied(err)
			}
		})
	})
}

// retry follows an attempt that has lost its locks with cause. It began at startTime, with startDeadline.
func (d *bulkDelete) retry(cause error, startTime, startDeadline time.Duration) {
	d.failureCount++
	delay := d.coordinator.drawBackoff(d.failureCount, maxDeleteBackoff)
	d.continueAfter(min(delay, d.Deadline-d.now()), func() {
		d.lastErr = errConflictTimeout
		if errors.Is(cause, errBulkConflict) {
			d.lastErr = errBulkConflict
			d.Deadline = max(startDeadline, min(startDeadline+d.now()-startTime, d.waitDeadline))
		} else if d.failureCount > 1 { // Only the first failed attempt keeps its extension, so that they end.
			d.Deadline = startDeadline
		}
		d.admitAttempt()
	}, d.reportNotApplied)
}

// runAttempt passes the result that decides the call to done. Only the failure of the commit has an unknown outcome.
func (d *bulkDelete) runAttempt(done func(*wire.Result, error)) {
	if !d.hasTime() {
		done(nil, dispatch.ErrTimeout)
		return
	}
	attempt := d.startAttempt(d.keys, true)
	attempt.canContinue = d.hasTime
	fail := func(err error) {
		if errors.Is(err, dispatch.ErrResultExpired) && attempt.preparedCount < len(d.keys) {
			err = errLockLost
		} else if errors.Is(err, dispatch.ErrDiskFull) && attempt.preparedCount < len(d.keys) {
			err = errNoDeleteSpace
		}
		attempt.release(0, func() { done(nil, newNotAppliedError(err)) })
	}
	var expiries []int64
	countKey := func(_ int, step *wire.Result, expiresAt int64) {
		d.limits.deleteProgressTime.Store(int64(d.now()))
		if step.Found {
			expiries = append(expiries, expiresAt)
		}
	}
	attempt.prepareKeys(wire.OpDelete, countKey, onSuccess(fail, func() {
		// A key that has expired under its lock is deleted all the same. So the commit has no bound from the expiries,
		// which would fail it whenever one of many keys expires.
		hasExpired := func(expiresAt int64) bool { return expiresAt != 0 && expiresAt <= attempt.instant }
		deletedCount := len(slices.DeleteFunc(expiries, hasExpired))
		d.records.claimFirstKey(func(refusal *wire.Result, err error) {
			switch {
			case err != nil:
				fail(err)
			case refusal != nil:
				attempt.release(0, func() { done(refusal, nil) })
			case !d.hasTime():
				fail(dispatch.ErrTimeout)
			default:
				d.commit(attempt, deletedCount, done)
			}
		})
	}))
}

func (d *bulkDelete) commit(attempt *bulkAttempt, deletedCount int, done func(*wire.Result, error)) {
	body := wire.Transaction{PreparedResults: encodeDeletedCount(deletedCount), Fingerprint: d.records.getFingerprint()}
	for _, key := range d.keys {
		body.Participants = wire.AppendBytes(body.Participants, key)
	}
	commit := attempt.newOperation(wire.OpCommit, attempt.getAnchor(), body)
	commit.Flags = wire.FlagBulk
	d.records.annotateCommit(&commit, attempt.instant)
	d.runOperation(commit, func(result *wire.Result, err error) {
		commitTime := int64(0)
		switch {
		case err != nil:
		case result.Status == wire.StatusOK:
			commitTime, err = decodeCommitTime(result)
			attempt.commitStamp = result.GetCommitStamp()
			d.records.copyResult(result)
		case result.Status != wire.StatusRetentionExceeded && result.Status != wire.StatusIdempotencyMismatch:
			err = attempt.checkStatus(result)
		}
		if errors.Is(err, dispatch.ErrUnknownOutcome) {
			attempt.abandon()
			done(nil, err)
		} else {
			attempt.release(commitTime, func() { done(result, err) })
		}
	})
}

// encodeDeletedCount returns the one prepared result of the commit, which an idempotency record stores. Its Revision is
// the count. Found is set to tell it from that of release 0.1.0, which deleted each key by itself.
func encodeDeletedCount(count int) []byte {
	return (&wire.Result{Status: wire.StatusOK, Found: true, Revision: uint64(count)}).Append(nil)
}

// reportResult reports the result of a commit or of its idempotency record.
func (d *bulkDelete) reportResult(result *wire.Result) {
	if result.Status == wire.StatusIdempotencyMismatch && d.records != nil {
		d.reportMismatch()
	} else if result.Status != wire.StatusOK {
		d.report(BulkDeleteOutcome{Status: result.Status})
	} else if _, summary, err := decodeSingleStep(result); err != nil || !summary.Found {
		d.report(BulkDeleteOutcome{Err: errResultExpired})
	} else {
		d.report(BulkDeleteOutcome{Status: wire.StatusOK, DeletedCount: int64(summary.Revision)})
	}
}

// reportNotApplied reports that no key was deleted, because of cause.
func (d *bulkDelete) reportNotApplied(cause error) {
	failure := newNotAppliedError(cause)
	// The idempotency key may be bound to these arguments, which only an unknown outcome permits.
	failure.Unknown = d.records != nil && d.records.mayHaveClaim
	d.report(BulkDeleteOutcome{Err: failure})
}

func (d *bulkDelete) report(outcome BulkDeleteOutcome) {
	outcome.StallTime = d.stallTime
	d.done(outcome)
}
