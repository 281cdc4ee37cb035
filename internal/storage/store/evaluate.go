package store

import (
	"bytes"
	"math"
	"strconv"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/cache"
)

// evaluation computes an operation's result and effect from its key's record. It does no I/O.
type evaluation struct {
	result wire.Result
	// next is the key's new record, if the operation changes it.
	next    cache.Record
	counter [len("-9223372036854775808")]byte
}

// describeRecord sets the fields of result that a get returns.
func describeRecord(result *wire.Result, record *cache.Record, flags wire.Flags) {
	result.Found = record.Present
	result.Revision = record.Revision
	result.ExpiresAt = record.ExpiresAt
	result.Value = record.Value
	if flags&wire.FlagOmitValues != 0 {
		result.Value = nil
	}
}

// evaluate sets e.result, and sets e.next if it returns true. current has not expired at logTime.
// A new record gets revision.
func (e *evaluation) evaluate(
	operation *wire.Operation, current *cache.Record, logTime int64, revision uint64,
) (isChanged bool) {
	e.result.Sequence = operation.Sequence
	e.result.Status = wire.StatusOK
	describeRecord(&e.result, current, operation.Flags)
	if !operation.Opcode.IsWrite() {
		return false
	}
	if !isConditionMet(operation, current) {
		e.result.Status = wire.StatusConditionFailed
		return false
	}
	e.next = cache.Record{Present: true, Revision: revision, ExpiresAt: current.ExpiresAt, Value: current.Value}
	switch operation.Opcode {
	case wire.OpPut:
		e.next.Value = operation.Value
		isChanged = true
		if operation.Expiry != 0 || operation.Flags&wire.FlagKeepExpiry == 0 {
			e.next.ExpiresAt = resolveExpiry(operation, logTime)
		}
	case wire.OpDelete:
		e.next = cache.Record{}
		isChanged = current.Present
	case wire.OpIncrement:
		isChanged = e.evaluateIncrement(operation, current)
	case wire.OpExpire:
		e.next.ExpiresAt = resolveExpiry(operation, logTime)
		isChanged = current.Present
		if isChanged && !isExpiryConditionMet(operation.ExpiryCondition, current.ExpiresAt, e.next.ExpiresAt) {
			e.result.Status = wire.StatusConditionFailed
			isChanged = false
		}
	}
	if isChanged {
		e.describeChange(operation, current, logTime)
	}
	return isChanged
}

func (e *evaluation) describeChange(operation *wire.Operation, previous *cache.Record, logTime int64) {
	e.result.Revision = e.next.Revision
	e.result.ExpiresAt = e.next.ExpiresAt
	e.result.Value = nil
	if isExpired(&e.next, logTime) {
		e.result.Revision = 0
		e.result.ExpiresAt = 0
	} else if !e.next.Present {
		e.result.Revision = previous.Revision
	}
	if operation.Flags&wire.FlagReturnPrevious != 0 {
		e.result.Value = previous.Value
	} else if operation.Opcode == wire.OpIncrement {
		e.result.Value = e.next.Value
	}
}

func isConditionMet(operation *wire.Operation, current *cache.Record) bool {
	switch operation.Condition {
	case wire.ConditionAbsent:
		return !current.Present
	case wire.ConditionPresent:
		return current.Present
	case wire.ConditionRevision:
		return current.Revision == operation.ExpectedRevision
	case wire.ConditionValue:
		return current.Present && bytes.Equal(current.Value, operation.ExpectedValue)
	default:
		return true
	}
}

// resolveExpiry returns the operation's expiry as a Unix time, or 0.
func resolveExpiry(operation *wire.Operation, logTime int64) int64 {
	if operation.Expiry == 0 || operation.Flags&wire.FlagAbsoluteExpiry != 0 {
		return operation.Expiry
	}
	return logTime + min(operation.Expiry, math.MaxInt64-logTime)
}

func isExpiryConditionMet(condition wire.ExpiryCondition, current, next int64) bool {
	// Subtracting 1 without a sign orders "no expiry" after every time.
	currentOrder := uint64(current) - 1
	nextOrder := uint64(next) - 1
	holds := func(part wire.ExpiryCondition, isTrue bool) bool { return condition&part == 0 || isTrue }
	return holds(wire.ExpiryIfNone, current == 0) && holds(wire.ExpiryIfSet, current != 0) &&
		holds(wire.ExpiryIfLater, nextOrder > currentOrder) && holds(wire.ExpiryIfEarlier, nextOrder < currentOrder)
}

func (e *evaluation) evaluateIncrement(operation *wire.Operation, current *cache.Record) (isChanged bool) {
	var counter int64
	if current.Present {
		var isInteger bool
		counter, isInteger = parseCounter(current.Value)
		if !isInteger {
			e.result.Status = wire.StatusNotInteger
			e.result.Value = nil
			return false
		}
	}
	sum := counter + operation.Delta
	switch {
	case (sum < counter) != (operation.Delta < 0):
		e.result.Status = wire.StatusOverflow
	case operation.HasLowerBound && sum < operation.LowerBound, operation.HasUpperBound && sum > operation.UpperBound:
		e.result.Status = wire.StatusOutOfBounds
	default:
		e.next.Value = strconv.AppendInt(e.counter[:0], sum, 10)
		return true
	}
	e.result.Value = strconv.AppendInt(e.counter[:0], counter, 10)
	return false
}

// parseCounter accepts only what strconv.FormatInt produces.
func parseCounter(text []byte) (counter int64, isInteger bool) {
	digits := text
	limit := uint64(math.MaxInt64)
	if len(text) > 0 && text[0] == '-' {
		digits = text[1:]
		limit++
	}
	if len(digits) == 0 || len(digits) > 19 || digits[0] == '0' && len(text) > 1 {
		return 0, false
	}
	var magnitude uint64
	for _, digit := range digits {
		digit -= '0'
		if digit > 9 {
			return 0, false
		}
		magnitude = 10*magnitude + uint64(digit)
	}
	if len(digits) < len(text) {
		return -int64(magnitude), magnitude <= limit
	}
	return int64(magnitude), magnitude <= limit
}
