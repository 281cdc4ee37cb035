package gateway

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// firstValueLimit is the size above which the first get of a key returns only the size of its value.
	firstValueLimit = targetValueBytes / windowLength
	// After maxChangeCount attempts in which a key has changed, a read locks all keys, if it can.
	maxChangeCount = 2
	// It does so earlier if it lacks the time for lockCostFactor more attempts, about the cost of those locks.
	lockCostFactor = 8
)

var errKeysKeepChanging = fmt.Errorf("%w: others kept writing the keys", dispatch.ErrTimeout)

// largeRead runs the gets of a batch that exceeds a transaction, on a goroutine of its own, at one instant.
//
// It reads all keys. Each attempt then locks some of them, reads again those whose revision the lock does not confirm,
// and releases the locks. The instant is the time at which it held them all. Afterwards it checks that the other keys
// still have the revisions that they had before. A key that has changed is locked in the next attempt. An absent key
// has no revision, and may have existed between two reads. Its [wire.Absence] rules that out, and without one it is
// locked.
//
// If the keys that need a lock exceed maxLockBytes, it reads them again instead. Without an instant, it fails.
type largeRead struct {
	largeCommand
	batch   *batch
	role    transport.Role
	records []*readRecord
	// maxLockBytes bounds the size of the locks of one attempt.
	maxLockBytes int
}

// readRecord is a distinct key of a large read. Its operation has the latest result.
type readRecord struct {
	*batchOperation
	hasChanged bool
	absence    wire.Absence
	// isValueMissing is set while the result is that of a lock. hasChanged is then set too.
	isValueMissing bool
	// lockedRevision is the revision that its last lock has seen.
	lockedRevision uint64
	// withheldSize is the size of a value that has to be read again, or 0.
	withheldSize int
}

// newLargeRead returns the read of b, which has only gets and owns their keys.
func newLargeRead(b *batch, deadline time.Duration) *largeRead {
	c := b.connection
	r := &largeRead{largeCommand: newLargeCommand(c, deadline), batch: b, role: c.role, maxLockBytes: wire.MaxBulkSize}
	if c.role < transport.RoleWrite {
		r.maxLockBytes = maxLockBytes
	}
	for index := range b.operations {
		if s := &b.operations[index]; s.source == index {
			r.records = append(r.records, &readRecord{batchOperation: s})
		}
	}
	return r
}

// finishBatch publishes the results, or err.
func (r *largeRead) finishBatch(err error) {
	if err != nil {
		r.batch.transaction.err = newNotAppliedError(err)
	}
	for _, record := range r.records {
		record.isFinished.Store(true)
	}
	r.batch.finishOperation()
}

func (r *largeRead) readSnapshot() error {
	if err := r.fetchRecords(r.records, false); err != nil {
		return err
	}
	r.maxDeadline = r.deadline
	prefersAll := false
	for changeCount := 0; r.server.platform.Monotonic() < r.deadline; {
		startTime := r.server.platform.Monotonic()
		locked, unlocked := r.selectLockedRecords(prefersAll)
		if measureLocks(locked) > r.maxLockBytes {
			if err := r.refetchRecords(locked); err != nil {
				return err
			}
			continue
		}
		instant := int64(0)
		for _, record := range unlocked {
			instant = max(instant, record.absence.Time)
		}
		instant, err := r.readUnderLocks(locked, instant)
		if errors.Is(err, errLockLost) {
			time.Sleep(time.Duration(r.server.platform.Random() % uint64(pollInterval)))
			continue
		} else if err != nil {
			return err
		}
		isUnchanged, err := r.checkRevisions(unlocked, instant)
		if err != nil || isUnchanged {
			return err
		}
		changeCount++
		now := r.server.platform.Monotonic()
		prefersAll = changeCount >= maxChangeCount || r.deadline-now < lockCostFactor*(now-startTime)
	}
	return errKeysKeepChanging
}

// selectLockedRecords selects all records if prefersAll is set and they can be locked, or else those that need a lock.
func (r *largeRead) selectLockedRecords(prefersAll bool) (locked, unlocked []*readRecord) {
	if prefersAll && measureLocks(r.records) <= r.maxLockBytes {
		return slices.Clone(r.records), nil
	}
	for _, record := range r.records {
		if record.needsLock() {
			locked = append(locked, record)
		} else {
			unlocked = append(unlocked, record)
		}
	}
	return locked, unlocked
}

// refetchRecords reads records as if for the first time.
func (r *largeRead) refetchRecords(records []*readRecord) error {
	for _, record := range records {
		record.hasChanged = false
	}
	return r.fetchRecords(records, false)
}

// checkRevisions reports whether records are unchanged, and had not expired at instant. It marks the others.
func (r *largeRead) checkRevisions(records []*readRecord, instant int64) (isUnchanged bool, err error) {
	isUnchanged = true
	err = runWindows(&r.largeCommand, records, newMetadataGet, func(record *readRecord, result *wire.Result) error {
		absence := wire.DecodeAbsence(result)
		mayHaveExisted := record.absence.Sequence != 0 && !absence.Continues(record.absence)
		if result.Revision != record.result.Revision || mayHaveExisted || record.hasExpired(instant) {
			record.hasChanged = true
			isUnchanged = false
		}
		return nil
	})
	return isUnchanged, err
}

func newMetadataGet(record *readRecord) wire.Operation {
	get := getMetadata
	get.Key = record.request.Key
	get.Flags |= wire.FlagReturnAbsence
	return get
}

func (r *readRecord) needsLock() bool {
	return r.hasChanged || !r.result.Found && r.absence.Sequence == 0
}

func (r *readRecord) hasExpired(instant int64) bool {
	return r.result.ExpiresAt != 0 && r.result.ExpiresAt <= instant
}

// fetchRecords reads records. It first learns the sizes of the large values, and reserves memory for all of them.
func (r *largeRead) fetchRecords(records []*readRecord, holdsLocks bool) error {
	limit := firstValueLimit
	if r.server.budget.IsShort() {
		limit = smallValueSize
	}
	var withheld []*readRecord
	withheldBytes := 0
	for window := range slices.Chunk(records, windowLength) {
		size := len(window) * limit * int(countIf(returnsValue(&window[0].request)))
		if err := r.reserveMemory(size); err != nil {
			return err
		}
		err := r.fetchValues(window, limit, holdsLocks)
		r.server.budget.Add(-size)
		if err != nil {
			return err
		}
		for _, record := range window {
			if record.withheldSize > 0 {
				withheld = append(withheld, record)
				withheldBytes += record.withheldSize
			}
		}
	}
	if err := r.reserveMemory(withheldBytes); err != nil {
		return err
	}
	defer func() { r.server.budget.Add(-withheldBytes) }()
	for len(withheld) > 0 {
		var count, size int
		for ; count < len(withheld) && size < targetValueBytes; count++ {
			size += withheld[count].withheldSize
		}
		if err := r.fetchValues(withheld[:count], 0, holdsLocks); err != nil {
			return err
		}
		r.server.budget.Add(-size)
		withheldBytes -= size
		withheld = withheld[count:]
	}
	return nil
}

// reserveMemory waits for size bytes, unless they could never fit beside the values that r has.
func (r *largeRead) reserveMemory(size int) error {
	memory := r.server.budget
	heldBytes := int(r.batch.valueBytes.Load())
	for size > 0 && !memory.Reserve(size, budget.Large) {
		// Large reads that hold much would wait for each other. One that fails frees its memory.
		isHopeless := heldBytes >= targetValueBytes || size > memory.Limit()/8*int(budget.Large)
		if isHopeless || !r.server.canRetrySubmission(errNoMemory, r.deadline) {
			return errNoMemory
		}
		time.Sleep(pollInterval)
	}
	return nil
}

// fetchValues reads records. limit is 0, or the size above which a value is withheld.
func (r *largeRead) fetchValues(records []*readRecord, limit int, holdsLocks bool) error {
	newGet := func(record *readRecord) wire.Operation {
		get := wire.Operation{Opcode: wire.OpGet, Flags: record.request.Flags & wire.FlagOmitValues, Key: record.request.Key}
		get.Limit = uint32(limit)
		if holdsLocks {
			get.Flags |= wire.FlagLockHolder
		} else {
			get.Flags |= wire.FlagReturnAbsence
		}
		return get
	}
	return runWindows(&r.largeCommand, records, newGet, func(record *readRecord, result *wire.Result) error {
		record.withheldSize = 0
		if result.Status == wire.StatusValueTooLarge {
			size, _ := binary.Uvarint(result.Value)
			record.withheldSize = max(int(size), 1)
			result = &wire.Result{}
		} else if holdsLocks && result.Revision != record.lockedRevision {
			result = &wire.Result{}
		}
		r.setResult(record, result)
		return nil
	})
}

func (r *largeRead) setResult(record *readRecord, result *wire.Result) {
	record.absence = wire.DecodeAbsence(result)
	record.isValueMissing = false
	if !result.Found {
		result = &wire.Result{Status: wire.StatusOK}
	}
	growth := len(result.Value) - len(record.result.Value)
	r.server.budget.Add(growth)
	r.batch.addValueBytes(growth)
	record.result = *result
	record.result.Value = bytes.Clone(result.Value)
}
