// Package semantics defines what an operation does to the record of its key. The store applies log entries
// with it, and the gateway runs the commands of scripts with it.
package semantics

import (
	"bytes"
	"math"
	"strconv"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// MaxCounterSize is the size of the longest value that an increment stores.
const MaxCounterSize = len("-9223372036854775808")

// Record is the state of one key.
type Record struct {
	Value     []byte
	Revision  uint64
	ExpiresAt int64
	Present   bool
	Type      wire.RecordType
}

// IsExpired reports whether the record has expired at time, in Unix milliseconds.
func (r *Record) IsExpired(time int64) bool { return r.ExpiresAt != 0 && r.ExpiresAt <= time }

// Evaluation computes an operation's result and effect from its key's record. It does no I/O.
type Evaluation struct {
	Result wire.Result
	// Next is the key's new record, if the operation changes it.
	Next    Record
	counter [MaxCounterSize]byte
}

// DescribeRecord sets the fields of result that a get returns.
func DescribeRecord(result *wire.Result, record *Record, flags wire.Flags) {
	result.Found = record.Present
	result.Revision = record.Revision
	result.ExpiresAt = record.ExpiresAt
	result.Value = record.Value
	if flags&wire.FlagOmitValues != 0 {
		result.Value = nil
	}
}

// Evaluate sets e.Result, and sets e.Next if it returns true. current has not expired at logTime.
// A new record gets revision.
func (e *Evaluation) Evaluate(
	operation *wire.Operation, current *Record, logTime int64, revision uint64,
) (isChanged bool) {
	e.Result.Sequence = operation.Sequence
	e.Result.Status = wire.StatusOK
	DescribeRecord(&e.Result, current, operation.Flags)
	if !operation.Opcode.IsWrite() {
		return false
	}
	if !IsConditionMet(operation, current) {
		e.Result.Status = wire.StatusConditionFailed
		return false
	}
	// A composite literal would be built on the stack, and its copy would wait for the stores of its single bytes.
	e.Next.Present = true
	e.Next.Type = wire.RecordString
	e.Next.Revision = revision
	e.Next.ExpiresAt = current.ExpiresAt
	e.Next.Value = current.Value
	switch operation.Opcode {
	case wire.OpPut:
		e.Next.Value = operation.Value
		isChanged = true
	case wire.OpDelete:
		e.Next = Record{}
		isChanged = current.Present
	case wire.OpIncrement:
		isChanged = e.evaluateIncrement(operation, current)
	case wire.OpWatch:
		if current.Present {
			e.Result.Status = wire.StatusConditionFailed
		}
	case wire.OpExpire:
		e.Next.Type = current.Type
		isChanged = current.Present
		if isChanged && !SetsExpiry(operation, current, logTime) {
			e.Result.Status = wire.StatusConditionFailed
			isChanged = false
		}
	}
	if !isChanged {
		return false
	}
	hasExpiry := operation.Expiry != 0 || current.ExpiresAt != 0
	if hasExpiry && SetsExpiry(operation, current, logTime) {
		e.Next.ExpiresAt = resolveExpiry(operation, logTime)
	}
	e.describeChange(operation, current, logTime)
	return true
}

// SetsExpiry reports whether operation, if it changes current, replaces the expiry with its own Expiry.
func SetsExpiry(operation *wire.Operation, current *Record, logTime int64) bool {
	if operation.Opcode == wire.OpPut {
		return operation.Expiry != 0 || operation.Flags&wire.FlagKeepExpiry == 0
	}
	return meetsExpiryCondition(operation, current, logTime)
}

func meetsExpiryCondition(operation *wire.Operation, current *Record, logTime int64) bool {
	hasExpiry := operation.Opcode == wire.OpExpire || operation.Opcode == wire.OpIncrement && operation.Expiry != 0
	return hasExpiry &&
		isExpiryConditionMet(operation.ExpiryCondition, current.ExpiresAt, resolveExpiry(operation, logTime))
}

func (e *Evaluation) describeChange(operation *wire.Operation, previous *Record, logTime int64) {
	e.Result.Revision = e.Next.Revision
	e.Result.ExpiresAt = e.Next.ExpiresAt
	e.Result.Value = nil
	if e.Next.IsExpired(logTime) {
		e.Result.Revision = 0
		e.Result.ExpiresAt = 0
	} else if !e.Next.Present {
		e.Result.Revision = previous.Revision
	}
	if operation.Flags&wire.FlagReturnPrevious != 0 {
		e.Result.Value = previous.Value
	} else if operation.Opcode == wire.OpIncrement {
		e.Result.Value = e.Next.Value
	}
}

// IsConditionMet reports whether current satisfies the Condition of operation.
func IsConditionMet(operation *wire.Operation, current *Record) bool {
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
	return wire.AddExpiry(logTime, operation.Expiry)
}

func isExpiryConditionMet(condition wire.ExpiryCondition, current, next int64) bool {
	// Subtracting 1 without a sign orders "no expiry" after every time.
	currentOrder := uint64(current) - 1
	nextOrder := uint64(next) - 1
	holds := func(part wire.ExpiryCondition, isTrue bool) bool { return condition&part == 0 || isTrue }
	return holds(wire.ExpiryIfNone, current == 0) && holds(wire.ExpiryIfSet, current != 0) &&
		holds(wire.ExpiryIfLater, nextOrder > currentOrder) && holds(wire.ExpiryIfEarlier, nextOrder < currentOrder)
}

func (e *Evaluation) evaluateIncrement(operation *wire.Operation, current *Record) (isChanged bool) {
	var counter int64
	if current.Present {
		var isInteger bool
		counter, isInteger = parseCounter(current.Value)
		if !isInteger {
			e.Result.Status = wire.StatusNotInteger
			e.Result.Value = nil
			return false
		}
	}
	sum := counter + operation.Delta
	switch {
	case (sum < counter) != (operation.Delta < 0):
		e.Result.Status = wire.StatusOverflow
	case operation.HasLowerBound && sum < operation.LowerBound, operation.HasUpperBound && sum > operation.UpperBound:
		e.Result.Status = wire.StatusOutOfBounds
	default:
		e.Next.Value = strconv.AppendInt(e.counter[:0], sum, 10)
		return true
	}
	e.Result.Value = strconv.AppendInt(e.counter[:0], counter, 10)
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

// GetComparisonEnd returns the first time after logTime at which the ExpiryCondition of operation compares its
// relative Expiry differently with the fixed expiry expiresAt, or 0 if there is none.
func GetComparisonEnd(operation *wire.Operation, expiresAt, logTime int64) int64 {
	isRelative := operation.Expiry != 0 && operation.Flags&wire.FlagAbsoluteExpiry == 0
	if !isRelative || operation.ExpiryCondition&(wire.ExpiryIfLater|wire.ExpiryIfEarlier) == 0 {
		return 0
	}
	end := expiresAt - operation.Expiry
	if operation.ExpiryCondition&wire.ExpiryIfLater != 0 {
		end++
	}
	if end <= logTime {
		return 0
	}
	return end
}
