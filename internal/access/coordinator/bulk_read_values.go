package coordinator

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// windowValueBytes is about the most values that a window of gets returns.
	windowValueBytes = 4 << 20
	// firstValueLimit is the size above which the first get of a key returns only the size of its value.
	// lowMemoryValueLimit replaces it while the budget is short.
	firstValueLimit     = windowValueBytes / windowLength
	lowMemoryValueLimit = 1 << 10
)

// ErrNoMemory is the cause of a failure for which the budget has no capacity.
var ErrNoMemory = fmt.Errorf("%w: the gateway has no memory for this command; see --memory-mib", dispatch.ErrOverloaded)

// fetchValues reads gets. It first learns the sizes of the large values, and reserves memory for all of them.
func (r *bulkRead) fetchValues(gets []*BulkGet, holdsLocks bool, done func(error)) {
	limit := firstValueLimit
	if r.limits.config.Budget.IsShort() {
		limit = lowMemoryValueLimit
	}
	r.fetchSmallValues(gets, limit, holdsLocks, onSuccess(done, func() {
		var withheld []*BulkGet
		withheldBytes := 0
		for _, get := range gets {
			if get.withheldSize > 0 {
				withheld = append(withheld, get)
				withheldBytes += get.withheldSize
			}
		}
		r.reserveMemory(withheldBytes, onSuccess(done, func() {
			r.fetchLargeValues(withheld, withheldBytes, holdsLocks, done)
		}))
	}))
}

// fetchSmallValues reads gets, and only the size of a value above limit.
func (r *bulkRead) fetchSmallValues(gets []*BulkGet, limit int, holdsLocks bool, done func(error)) {
	if len(gets) == 0 {
		done(nil)
		return
	}
	count := min(len(gets), windowLength)
	size := count * limit
	if gets[0].OmitsValue {
		size = 0
	}
	r.reserveMemory(size, onSuccess(done, func() {
		r.runGets(gets[:count], limit, holdsLocks, func(err error) {
			r.limits.config.Budget.Add(-size)
			if err != nil {
				done(err)
			} else {
				r.fetchSmallValues(gets[count:], limit, holdsLocks, done)
			}
		})
	}))
}

// fetchLargeValues reads gets, for whose withheld values the budget counts reservedBytes, and releases those.
func (r *bulkRead) fetchLargeValues(gets []*BulkGet, reservedBytes int, holdsLocks bool, done func(error)) {
	if len(gets) == 0 {
		done(nil)
		return
	}
	var count, size int
	for ; count < len(gets) && size < windowValueBytes; count++ {
		size += gets[count].withheldSize
	}
	r.runGets(gets[:count], 0, holdsLocks, func(err error) {
		if err != nil {
			r.limits.config.Budget.Add(-reservedBytes)
			done(err)
			return
		}
		r.limits.config.Budget.Add(-size)
		r.fetchLargeValues(gets[count:], reservedBytes-size, holdsLocks, done)
	})
}

// reserveMemory waits for size bytes, unless they could never fit beside the values that r has.
func (r *bulkRead) reserveMemory(size int, done func(error)) {
	memory := r.limits.config.Budget
	// Large reads that hold much would wait for each other. One that fails frees its memory.
	mayFitLater := r.valueBytes < windowValueBytes && size <= memory.Limit()/8*int(budget.Large)
	switch {
	case size == 0 || memory.Reserve(size, budget.Large):
		done(nil)
	case mayFitLater && r.canWait():
		r.continueAfter(resubmissionDelay, func() { r.reserveMemory(size, done) }, done)
	default:
		done(ErrNoMemory)
	}
}

// runGets reads gets. limit is 0, or the size above which a value is withheld.
func (r *bulkRead) runGets(gets []*BulkGet, limit int, holdsLocks bool, done func(error)) {
	newGet := func(get *BulkGet) wire.Operation {
		operation := wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagReturnAbsence, Key: get.Key}
		operation.Limit = uint32(limit)
		if holdsLocks {
			operation.Flags = wire.FlagLockHolder
		} else if r.tracksChanges {
			operation.Flags = 0
			operation.ReturnsPosition = true
		}
		if get.OmitsValue {
			operation.Flags |= wire.FlagOmitValues
		}
		return operation
	}
	storeResult := func(get *BulkGet, result *wire.Result) error {
		get.withheldSize = 0
		switch {
		case result.Status == wire.StatusValueTooLarge:
			size, _ := binary.Uvarint(result.Value)
			get.withheldSize = max(int(size), 1)
			result = &wire.Result{}
		case holdsLocks && result.Revision != get.lockedRevision:
			result = &wire.Result{}
		case r.tracksChanges:
			return r.setTrackedResult(get, *result)
		}
		r.setResult(get, result)
		return nil
	}
	runWindows(&r.bulkCall, gets, newGet, storeResult, done)
}

func (r *bulkRead) setTrackedResult(get *BulkGet, result wire.Result) (err error) {
	get.position, result.Value, err = wire.CutWritePosition(result.Value)
	r.setResult(get, &result)
	return err
}

func (r *bulkRead) setResult(get *BulkGet, result *wire.Result) {
	get.absence = wire.DecodeAbsence(result)
	get.isValueMissing = false
	if !result.Found {
		result = &wire.Result{Status: wire.StatusOK}
	}
	growth := len(result.Value) - len(get.Result.Value)
	r.limits.config.Budget.Add(growth)
	r.valueBytes += growth
	get.Result = *result
	get.Result.Value = bytes.Clone(result.Value)
}
