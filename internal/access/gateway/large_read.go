package gateway

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// readWindowLength is the number of operations that a large read runs at a time.
	readWindowLength = 1024
	// firstValueLimit is the size above which the first get of a key returns only the size of its value.
	firstValueLimit = targetValueBytes / readWindowLength
	// After maxChangeCount attempts in which a key has changed, a read locks all keys, if it can.
	maxChangeCount = 2
)

var errKeysKeepChanging = fmt.Errorf("%w: others kept writing the keys", dispatch.ErrTimeout)

// operationSender is the part of a [dispatch.Caller] that a large read uses.
type operationSender interface {
	Submit(operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64) error
}

// largeRead runs the gets of a batch that exceeds a transaction, on a goroutine of its own, at one instant.
//
// It reads all keys. Each attempt then locks some of them, reads again those whose revision the lock does not confirm,
// and releases the locks. The instant is the time at which it held them all. Afterwards it checks that the other keys
// still have the revisions that they had before. A key that has changed is locked in the next attempt. An absent key
// has no revision, and may have existed between two reads. Its [wire.Absence] rules that out, and without one it is
// locked.
//
// Only a read whose keys exceed maxLockBytes can lack the locks that it needs. It then has no single instant.
type largeRead struct {
	batch   *batch
	server  *Server
	sender  operationSender
	role    transport.Role
	records []*readRecord
	// The first read of the keys extends deadline up to maxDeadline, by the time in which the cluster answers promptly.
	deadline, maxDeadline time.Duration
	// birth is that of the locks. Later attempts keep it, and so gain priority.
	birth int64
}

// readRecord is a distinct key of a large read. Its operation has the latest result.
type readRecord struct {
	*batchOperation
	hasChanged bool
	absence    wire.Absence
	// isValueMissing is set while the result is that of a lock. hasChanged is then set too.
	isValueMissing bool
	// withheldSize is the size of a value that has to be read again, or 0.
	withheldSize int
}

// newLargeRead returns the read of b, which has only gets and owns their keys.
func newLargeRead(b *batch, deadline time.Duration) *largeRead {
	c := b.connection
	r := &largeRead{
		batch: b, server: c.server, sender: c.getCaller(c.role), role: c.role, birth: max(c.engine.GetClusterTime(), 1),
		deadline: deadline, maxDeadline: max(deadline, c.getMaxDeadline()),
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
		if failure, isFailure := errors.AsType[*dispatch.Error](err); isFailure {
			err = failure.Cause // A lock changes no record, so it has no unknown outcome.
		}
		r.batch.transaction.err = &dispatch.Error{Cause: err}
	}
	for _, record := range r.records {
		record.isFinished.Store(true)
	}
	r.batch.finishOperation()
}

func (r *largeRead) readSnapshot() error {
	if err := r.fetchRecords(r.records); err != nil {
		return err
	}
	r.maxDeadline = r.deadline
	for changeCount := 0; r.server.platform.Monotonic() < r.deadline; {
		startTime := r.server.platform.Monotonic()
		locked, unlocked := r.selectLockedRecords(changeCount >= maxChangeCount)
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
		isLastAttempt := changeCount > maxChangeCount || r.deadline-now < 2*(now-startTime)
		if isLastAttempt && measureLocks(r.records) > maxLockBytes {
			return nil
		}
	}
	return errKeysKeepChanging
}

// selectLockedRecords selects the first that fits in maxLockBytes of: all records if prefersAll is set, those that need
// a lock, the changed ones, and none.
func (r *largeRead) selectLockedRecords(prefersAll bool) (locked, unlocked []*readRecord) {
	for _, isSelected := range []func(*readRecord) bool{
		func(record *readRecord) bool { return prefersAll || record.needsLock() },
		(*readRecord).needsLock,
		func(record *readRecord) bool { return record.hasChanged },
	} {
		locked = slices.DeleteFunc(slices.Clone(r.records), func(record *readRecord) bool { return !isSelected(record) })
		if measureLocks(locked) <= maxLockBytes {
			return locked, slices.DeleteFunc(slices.Clone(r.records), isSelected)
		}
	}
	return nil, r.records
}

// checkRevisions reports whether records are unchanged, and had not expired at instant. It marks the others.
func (r *largeRead) checkRevisions(records []*readRecord, instant int64) (isUnchanged bool, err error) {
	isUnchanged = true
	err = r.runOperations(records, newMetadataGet, func(record *readRecord, result *wire.Result) error {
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
	get.RequestAbsence()
	return get
}

func (r *readRecord) needsLock() bool {
	return r.hasChanged || !r.result.Found && r.absence.Sequence == 0
}

func (r *readRecord) hasExpired(instant int64) bool {
	return r.result.ExpiresAt != 0 && r.result.ExpiresAt <= instant
}

// fetchRecords reads records. It first learns the sizes of the large values, and reserves memory for all of them.
func (r *largeRead) fetchRecords(records []*readRecord) error {
	limit := firstValueLimit
	if r.server.budget.IsShort() {
		limit = smallValueSize
	}
	var withheld []*readRecord
	withheldBytes := 0
	for window := range slices.Chunk(records, readWindowLength) {
		size := len(window) * limit * int(countIf(returnsValue(&window[0].request)))
		if err := r.reserveMemory(size); err != nil {
			return err
		}
		err := r.fetchValues(window, limit)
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
		if err := r.fetchValues(withheld[:count], 0); err != nil {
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
func (r *largeRead) fetchValues(records []*readRecord, limit int) error {
	newGet := func(record *readRecord) wire.Operation {
		get := wire.Operation{Opcode: wire.OpGet, Flags: record.request.Flags & wire.FlagOmitValues, Key: record.request.Key}
		get.Limit = uint32(limit)
		get.RequestAbsence()
		return get
	}
	return r.runOperations(records, newGet, func(record *readRecord, result *wire.Result) error {
		record.withheldSize = 0
		if result.Status == wire.StatusValueTooLarge {
			size, _ := binary.Uvarint(result.Value)
			record.withheldSize = max(int(size), 1)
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

// runOperations runs an operation for each of records, and returns the first error, after which it starts no more.
// handleResult runs on the engine's executor, while the caller waits.
func (r *largeRead) runOperations(
	records []*readRecord, newOperation func(*readRecord) wire.Operation,
	handleResult func(*readRecord, *wire.Result) error,
) error {
	clock := r.server.platform
	for window := range slices.Chunk(records, readWindowLength) {
		startTime := clock.Monotonic()
		var pending sync.WaitGroup
		var failure, refusal error
		callback := func(index uint64, result *wire.Result, err error) {
			if err == nil {
				err = handleResult(window[index], result)
			}
			failure = cmp.Or(failure, err)
			pending.Done()
		}
		for index := 0; index < len(window) && refusal == nil; index++ {
			operation := newOperation(window[index])
			pending.Add(1)
			refusal = r.submitOperation(&operation, r.deadline, callback, uint64(index))
			if refusal != nil {
				pending.Done()
			}
		}
		pending.Wait()
		if err := cmp.Or(failure, refusal); err != nil {
			return err
		}
		if elapsed := clock.Monotonic() - startTime; elapsed < r.server.getSlowAge() {
			r.deadline = min(r.deadline+elapsed, r.maxDeadline)
		}
	}
	return nil
}

func (r *largeRead) submitOperation(
	operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64,
) error {
	for {
		err := r.sender.Submit(operation, deadline, callback, token)
		if err == nil || !r.server.canRetrySubmission(err, deadline) {
			return err
		}
		time.Sleep(pollInterval)
	}
}
