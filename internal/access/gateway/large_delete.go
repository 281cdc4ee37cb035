package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// deleteOverhead is about the memory of a large delete for each key, without two copies of its bytes.
	deleteOverhead = 64
	// The wait before another attempt is uniform up to a bound that doubles between these limits.
	minDeleteBackoff, maxDeleteBackoff = 8 * time.Millisecond, 128 * time.Millisecond
	// The wait for other large commands does not count towards the timeout. It may take one timeout for each
	// keysPerTimeout keys, and maxTimeoutCount at most.
	keysPerTimeout, maxTimeoutCount = 512, 20
	// maxDeleteCount is the number of attempts that a gateway runs at a time.
	maxDeleteCount = 16
	// maxRecordAge is the highest age of the record under firstKey at which a commit at another anchor may apply. That
	// record must last for the commit's retention, and outlives its own by 30 s, of which the rest is for the commit.
	maxRecordAge = 20 * time.Second
)

var (
	errPartialDelete  = errors.New("some keys may have been deleted, and the others may remain")
	errDeleteConflict = fmt.Errorf("%w: %w", dispatch.ErrTimeout, coordinator.ErrConflict)
	errDeleteTooOld   = errors.New("an earlier call with this IDEMPOTENT ID may have applied, and its result has expired")
	errNoDeleteSpace  = errors.New("a group lacks the disk space for a DEL of this size; delete fewer keys, or one")
)

// deleteGate keeps a backlog of large deletes where it holds no lock. In the queue of an overloaded group, they would
// lose their locks and start again.
type deleteGate struct {
	slots *semaphore.Weighted
	// progressTime is the monotonic time of the last prepare that has succeeded.
	progressTime atomic.Int64
}

// largeDelete runs a DEL that exceeds a transaction as a bulk transaction. Its instant is the time at which it holds
// all locks. Before cluster version 3, it deletes each key by itself.
//
// With IDEMPOTENT, a record under firstKey covers a digest of the arguments, so a repeat with others fails there. The
// commit stores that record. If firstKey is too long for an anchor, the record precedes the commit, which then has the
// digest as its idempotency key. The Found of a record's result is set if its call was atomic.
type largeDelete struct {
	largeCommand
	// keys depends only on the arguments, and is as for [bulkAttempt].
	keys                             [][]byte
	firstKey, idempotencyKey, digest []byte
	initialDeadline, lookupDeadline  time.Duration
	// firstCallTime is the log time at which an earlier attempt has stored the record under firstKey, or 0.
	firstCallTime int64
}

// runLargeDelete deletes keys after all earlier commands of the connection, and before all later ones.
func (c *scope) runLargeDelete(keys [][]byte) {
	origin := c.connection
	clock := c.server.platform
	origin.pipeline.finishBatches()
	origin.writer.writeOutput()
	size := 0
	for _, key := range keys {
		size += deleteOverhead + 2*len(key)
	}
	if !origin.waitForMemory(size, getLevel(size)) {
		c.replyNotApplied(errNoMemory)
		return
	}
	defer c.server.budget.Add(-size)
	startTime := clock.Monotonic()
	d := newLargeDelete(origin, keys, c.idempotencyKey, origin.backlog.getDeadline(startTime))
	deletedCount, err := d.deleteKeys()
	now := clock.Monotonic()
	stallTime := d.stallTime // Only that counts towards the timeout of the later commands.
	if err != nil {
		stallTime = min(now-startTime, c.server.config.Timeout)
	}
	origin.arrivals.advance(now-stallTime, false)
	origin.arrivals.advance(now, true)
	if err != nil {
		c.replyError(c.server.metrics.recordFailure(err))
	} else {
		c.reply().WriteInteger(deletedCount)
	}
}

func newLargeDelete(c *connection, keys [][]byte, idempotencyKey []byte, deadline time.Duration) *largeDelete {
	keys, _ = cloneArguments(keys) // The release of the locks may outlast the command.
	d := &largeDelete{largeCommand: newLargeCommand(c, deadline), firstKey: keys[0], idempotencyKey: idempotencyKey}
	d.initialDeadline = deadline
	d.lookupDeadline, _ = c.getLookupDeadline(deadline)
	d.promptLatency = c.server.config.Timeout / 2
	if idempotencyKey != nil {
		hash := sha256.New()
		hash.Write(wire.AppendBytes(nil, idempotencyKey))
		for _, key := range keys {
			hash.Write(wire.AppendBytes(nil, key))
		}
		d.digest = hash.Sum(nil)
	}
	slices.SortFunc(keys, bytes.Compare)
	d.keys = slices.CompactFunc(keys, bytes.Equal)
	if idempotencyKey != nil && getBulkSize(d.keys, d.firstKey) <= wire.MaxBulkSize {
		index, _ := slices.BinarySearchFunc(d.keys, d.firstKey, bytes.Compare)
		d.keys[0], d.keys[index] = d.keys[index], d.keys[0]
	} else {
		moveShortestToFront(d.keys, func(key []byte) []byte { return key })
	}
	return d
}

// getBulkSize returns the size of the intents of keys, without values.
func getBulkSize(keys [][]byte, anchor []byte) (size int) {
	for _, key := range keys {
		size += wire.IntentOverhead + len(key) + len(anchor)
	}
	return size
}

// hasTime reports whether a write that starts now would probably get its result. A shutdown ends the extensions
// of the deadline, as for a backlog.
func (d *largeDelete) hasTime() bool {
	s := d.server
	deadline := d.deadline
	if s.draining.Load() {
		deadline = min(deadline, max(d.initialDeadline, time.Duration(s.drainStart.Load())+drainRunTimeout))
	}
	return deadline-s.platform.Monotonic() >= s.config.Timeout/16
}

// deleteKeys returns the number of keys that existed, or a [dispatch.Error].
func (d *largeDelete) deleteKeys() (deletedCount int64, err error) {
	clock := d.server.platform
	waitTimeout := d.server.config.Timeout * time.Duration(min(len(d.keys)/keysPerTimeout, maxTimeoutCount))
	waitDeadline := min(d.deadline+waitTimeout, d.maxDeadline)
	if !d.hasTime() {
		return d.refuseUnlessRecorded()
	}
	deletedCount, found, err := d.findRecordedCount()
	if found {
		return deletedCount, nil
	}
	if errors.Is(err, dispatch.ErrResultExpired) { // Every attempt would find the same placeholder of a restore.
		return 0, &dispatch.Error{Cause: dispatch.ErrResultExpired, Unknown: true}
	}
	lastErr := cmp.Or(err, dispatch.ErrTimeout)
	for backoff := minDeleteBackoff; d.hasTime(); backoff = min(2*backoff, maxDeleteBackoff) {
		hasSlot, waitTime := d.acquireSlot()
		d.deadline = min(d.deadline+waitTime, d.maxDeadline)
		waitDeadline = min(waitDeadline+waitTime, d.maxDeadline)
		startTime := clock.Monotonic()
		startDeadline := d.deadline
		deletedCount, err = d.runAttempt()
		if hasSlot {
			d.server.deleteGate.slots.Release(1)
		}
		switch {
		case errors.Is(err, errBulkUnsupported):
			return d.deleteEachKey()
		case !errors.Is(err, errLockLost):
			return deletedCount, err
		}
		time.Sleep(min(time.Duration(clock.Random()%uint64(backoff)), d.deadline-clock.Monotonic()))
		lastErr = errDeleteConflict
		if errors.Is(err, errBulkConflict) {
			lastErr = errBulkConflict
			d.deadline = max(startDeadline, min(startDeadline+clock.Monotonic()-startTime, waitDeadline))
		} else if backoff > minDeleteBackoff { // Only the first failed attempt keeps its extension, so that they end.
			d.deadline = startDeadline
		}
	}
	return 0, newNotAppliedError(lastErr)
}

// refuseUnlessRecorded is deleteKeys for a command that has expired.
func (d *largeDelete) refuseUnlessRecorded() (deletedCount int64, err error) {
	d.deadline = d.lookupDeadline
	if d.server.platform.Monotonic() < d.deadline {
		if recordedCount, found, _ := d.findRecordedCount(); found {
			return recordedCount, nil
		}
	}
	return 0, errExpired
}

// findRecordedCount returns the result of an earlier atomic call with the same IDEMPOTENT ID and keys. A repeat that
// first took its locks would wait for the outage of any of its groups, during which the record can expire.
func (d *largeDelete) findRecordedCount() (deletedCount int64, found bool, err error) {
	if d.digest == nil {
		return 0, false, nil
	}
	result, err := d.runOperation(wire.NewRecordLookup(d.keys[0], d.getCommitIdempotencyKey(), d.getFingerprint()))
	if err != nil || result.Status != wire.StatusOK {
		return 0, false, err
	}
	_, summary, err := decodeSingleStep(&result)
	return int64(summary.Revision), err == nil && summary.Found, err
}

// acquireSlot waits at the gate for as long as the running attempts make progress. Otherwise they are waiting for a
// stalled group, and d runs without a slot. waitTime excludes that stall.
func (d *largeDelete) acquireSlot() (hasSlot bool, waitTime time.Duration) {
	gate := &d.server.deleteGate
	clock := d.server.platform
	startTime := clock.Monotonic()
	getProgressTime := func() time.Duration { return max(startTime, time.Duration(gate.progressTime.Load())) }
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		defer cancel()
		for ctx.Err() == nil && clock.Monotonic() < min(getProgressTime()+d.server.getSlowAge(), d.maxDeadline) {
			time.Sleep(firstPollInterval)
		}
	}()
	return gate.slots.Acquire(ctx, 1) == nil, getProgressTime() - startTime
}

func (d *largeDelete) runAttempt() (deletedCount int64, err error) {
	if !d.hasTime() {
		return 0, newNotAppliedError(dispatch.ErrTimeout)
	}
	attempt := startBulkAttempt(&d.largeCommand, d.keys)
	attempt.canContinue = d.hasTime
	commit, err := d.prepareCommit(attempt)
	if errors.Is(err, dispatch.ErrResultExpired) {
		err = errLockLost
	} else if errors.Is(err, dispatch.ErrDiskFull) && attempt.preparedCount < len(d.keys) {
		err = errNoDeleteSpace
	}
	if err != nil {
		attempt.release(0, func() {})
		return 0, newNotAppliedError(err)
	}
	var header wire.TransactionResult
	var summary wire.Result
	switch result, commitErr := d.runOperation(commit); {
	case commitErr != nil:
		err = commitErr
	case result.Status == wire.StatusRetentionExceeded:
		attempt.release(0, func() {})
		return 0, &dispatch.Error{Cause: errDeleteTooOld, Unknown: true}
	case result.Status == wire.StatusIdempotencyMismatch:
		err = errIdempotencyMismatch
	case result.Status != wire.StatusOK:
		err = newNotAppliedError(attempt.checkStatus(&result))
	default:
		header, summary, err = decodeSingleStep(&result)
		if err != nil || header.Time <= 0 {
			err = &dispatch.Error{Cause: wire.ErrMalformed, Unknown: true}
		} else if !summary.Found {
			err = newNotAppliedError(errBulkUnsupported)
		}
	}
	if err != nil && !errors.Is(err, dispatch.ErrNotApplied) {
		attempt.abandon()
		return 0, err
	}
	commitTime := header.Time
	if header.IsRepeat {
		commitTime = 0
	}
	attempt.release(commitTime, func() {})
	return int64(summary.Revision), err
}

// prepareCommit locks the keys and returns the commit. The Revision of its one prepared result is the number of keys
// that exist, so that a repeat gets the first reply.
func (d *largeDelete) prepareCommit(attempt *bulkAttempt) (commit wire.Operation, err error) {
	var expiries []int64
	instant, err := attempt.prepareKeys(wire.OpDelete, true, func(_ int, step *wire.Result, expiresAt int64) {
		d.server.deleteGate.progressTime.Store(int64(d.server.platform.Monotonic()))
		if step.Found {
			expiries = append(expiries, expiresAt)
		}
	})
	if err != nil {
		return commit, err
	}
	isAtomic := true
	if !d.isAnchorFirstKey() {
		isAtomic, err = d.recordArguments(true)
	}
	switch {
	case err != nil:
		return commit, err
	case !isAtomic:
		return commit, errBulkUnsupported
	case !d.hasTime():
		return commit, dispatch.ErrTimeout
	}
	// A key that has expired under its lock is deleted all the same. So the commit needs no time bounds, which would
	// fail it whenever one of many keys expires.
	expiries = slices.DeleteFunc(expiries, func(expiresAt int64) bool { return expiresAt != 0 && expiresAt <= instant })
	summary := wire.Result{Status: wire.StatusOK, Found: true, Revision: uint64(len(expiries))}
	body := wire.Transaction{PreparedResults: summary.Append(nil), Fingerprint: d.getFingerprint()}
	for _, key := range d.keys {
		body.Participants = wire.AppendBytes(body.Participants, key)
	}
	commit = attempt.newOperation(wire.OpCommit, d.keys[0], body)
	commit.IdempotencyKey = d.getCommitIdempotencyKey()
	// An outage may have prolonged only the record under firstKey.
	if d.firstCallTime != 0 {
		age := time.Duration(d.engine.GetClusterTime()-d.firstCallTime) * time.Millisecond
		if age > maxRecordAge {
			age = wire.MaxAttemptAge // The anchor returns a recorded result, or refuses the commit.
		}
		commit.SetAttemptAge(age)
	}
	commit.Flags |= wire.FlagBulk
	return commit, nil
}

func (d *largeDelete) isAnchorFirstKey() bool { return bytes.Equal(d.keys[0], d.firstKey) }

func (d *largeDelete) getCommitIdempotencyKey() []byte {
	if d.isAnchorFirstKey() {
		return d.idempotencyKey
	}
	return d.digest
}

func (d *largeDelete) getFingerprint() uint64 {
	if d.digest == nil {
		return 0
	}
	return binary.LittleEndian.Uint64(d.digest) | 1
}

// recordArguments stores or checks the record under the first key, if the command has IDEMPOTENT. It returns the
// isAtomic of the first call, which a repeat must follow to find that call's other records.
func (d *largeDelete) recordArguments(isAtomic bool) (bool, error) {
	if d.digest == nil {
		return isAtomic, nil
	}
	mode := wire.Result{Status: wire.StatusOK, Found: isAtomic}
	body := wire.Transaction{PreparedResults: mode.Append(nil), Fingerprint: d.getFingerprint()}
	commit := wire.Operation{Opcode: wire.OpCommit, Key: d.firstKey, Value: body.Append(nil)}
	commit.IdempotencyKey = d.idempotencyKey
	result, err := d.runOperation(commit)
	switch {
	case err != nil:
		return false, err
	case result.Status == wire.StatusIdempotencyMismatch:
		return false, errIdempotencyMismatch
	case result.Status != wire.StatusOK:
		return false, fmt.Errorf("the idempotency record has status %s", result.Status)
	}
	header, mode, err := decodeSingleStep(&result)
	if header.IsRepeat {
		d.firstCallTime = header.Time
	}
	return mode.Found, err
}

// deleteEachKey is deleteKeys without atomicity.
func (d *largeDelete) deleteEachKey() (deletedCount int64, err error) {
	if isAtomic, err := d.recordArguments(false); err != nil {
		return 0, newNotAppliedError(err)
	} else if isAtomic {
		return 0, newNotAppliedError(errBulkUnsupported)
	}
	newDelete := func(key []byte) wire.Operation {
		operation := wire.Operation{Opcode: wire.OpDelete, Flags: wire.FlagOmitValues, Key: key}
		operation.IdempotencyKey = d.digest
		return operation
	}
	err = runWindows(&d.largeCommand, d.keys, newDelete, func(_ []byte, result *wire.Result) error {
		deletedCount += countIf(result.Found)
		return nil
	})
	if err != nil {
		return 0, &dispatch.Error{Cause: errPartialDelete, Unknown: true}
	}
	return deletedCount, nil
}
