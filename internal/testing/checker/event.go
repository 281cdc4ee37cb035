package checker

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const forever = time.Duration(math.MaxInt64)

// Value identifies a value's bytes. The zero Value means that they are not known.
type Value struct {
	// Number is the counter if IsNumber, and otherwise a hash.
	Number            int64
	IsNumber, IsKnown bool
}

// NewValue returns the identity of value.
func NewValue(value []byte) Value {
	var buffer [20]byte
	if len(value) > 0 && len(value) <= len(buffer) && (value[0] == '-' || value[0]-'0' <= 9) {
		if number, err := strconv.ParseInt(string(value), 10, 64); err == nil &&
			string(strconv.AppendInt(buffer[:0], number, 10)) == string(value) {
			return newNumber(number)
		}
	}
	return Value{Number: int64(xxhash.Sum64(value)), IsKnown: true}
}

func newNumber(number int64) Value { return Value{Number: number, IsNumber: true, IsKnown: true} }

// contradicts reports whether both values are known and differ.
func (v Value) contradicts(other Value) bool { return v.IsKnown && other.IsKnown && v != other }

func (v Value) String() string {
	switch {
	case !v.IsKnown:
		return "?"
	case v.IsNumber:
		return strconv.FormatInt(v.Number, 10)
	}
	return fmt.Sprintf("#%08x", uint32(v.Number))
}

// Event is one operation on one key, as its client saw it. It holds no pointer.
type Event struct {
	// Call and Return are on one clock, and enclose every attempt of the operation.
	Call, Return time.Duration

	// Input is the value of a put, or the delta of an increment.
	Input Value
	// Expected is the value, or as a number the revision, that the condition names.
	Expected               Value
	LowerBound, UpperBound int64
	// TTL is negative for an absolute expiry, whose time is not checked.
	TTL time.Duration

	Output   Value
	Revision uint64

	Opcode          wire.Opcode
	Flags           wire.Flags
	Condition       wire.Condition
	ExpiryCondition wire.ExpiryCondition
	// Status is wire.StatusUnknown for a write that may have applied, or may still apply.
	Status    wire.Status
	Found     bool
	HasExpiry bool
	// IsInitial marks a read that precedes every other event, and so defines the pre-existing record.
	IsInitial bool
	// IsUnique says that no other write of the key has the value of this put.
	IsUnique bool
	// isApplied marks an unknown outcome of a transaction that is known to have committed by Return.
	isApplied bool
}

// NewEvent returns the event of operation, which is not a scan, with an unknown outcome.
func NewEvent(operation *wire.Operation, call time.Duration) Event {
	event := Event{
		Call: call, Return: forever, Status: wire.StatusUnknown, Opcode: operation.Opcode, Flags: operation.Flags,
		Condition: operation.Condition, ExpiryCondition: operation.ExpiryCondition,
		LowerBound: math.MinInt64, UpperBound: math.MaxInt64, TTL: time.Duration(operation.Expiry) * time.Millisecond,
	}
	if operation.Flags&wire.FlagAbsoluteExpiry != 0 && operation.Expiry != 0 {
		event.TTL = -1
	}
	switch operation.Opcode {
	case wire.OpPut:
		event.Input = NewValue(operation.Value)
	case wire.OpIncrement:
		event.Input = newNumber(operation.Delta)
	}
	switch operation.Condition {
	case wire.ConditionValue:
		event.Expected = NewValue(operation.ExpectedValue)
	case wire.ConditionRevision:
		event.Expected = newNumber(int64(operation.ExpectedRevision))
	}
	if operation.HasLowerBound {
		event.LowerBound = operation.LowerBound
	}
	if operation.HasUpperBound {
		event.UpperBound = operation.UpperBound
	}
	return event
}

// Complete sets the outcome of e from result, which arrived at the given time.
func (e *Event) Complete(result *wire.Result, returned time.Duration) {
	e.Return = returned
	e.Status = result.Status
	e.Found = result.Found
	e.Revision = result.Revision
	e.HasExpiry = result.ExpiresAt != 0
	hasValue := false
	switch e.Status {
	case wire.StatusOK:
		readsValue := e.Opcode == wire.OpGet && e.Flags&wire.FlagOmitValues == 0 || e.Flags&wire.FlagReturnPrevious != 0
		hasValue = e.Opcode == wire.OpIncrement || e.Found && readsValue
	case wire.StatusConditionFailed:
		hasValue = e.Found && e.Flags&wire.FlagOmitValues == 0
	case wire.StatusOutOfBounds, wire.StatusOverflow:
		hasValue = e.Found
	}
	if hasValue {
		e.Output = NewValue(result.Value)
	}
}

func (e *Event) isUnknown() bool { return e.Status == wire.StatusUnknown }

// canFailAlone reports whether e is a step that can fail although its transaction commits.
func (e *Event) canFailAlone() bool {
	canFail := e.Condition != wire.ConditionNone || e.Opcode == wire.OpIncrement || e.Opcode == wire.OpExpire
	return canFail && e.Flags&wire.FlagOptional != 0
}

// createsRecord reports whether e is known to have written the record with e.Revision.
func (e *Event) createsRecord() bool {
	return e.Status == wire.StatusOK && (e.Opcode == wire.OpPut || e.Opcode == wire.OpIncrement)
}

// requiresAbsent reports whether the condition of e holds only for an absent key.
func (e *Event) requiresAbsent() bool {
	return e.Condition == wire.ConditionAbsent || e.Condition == wire.ConditionRevision && e.Expected.Number == 0
}

// findsAbsent reports whether e found no record, or for an unknown outcome, whether it did if it has applied.
func (e *Event) findsAbsent() bool {
	if e.isUnknown() || e.createsRecord() {
		return e.requiresAbsent()
	}
	return !e.Found
}

// canReplace reports whether e can have changed or removed a record that existed.
func (e *Event) canReplace() bool {
	return e.Opcode.IsWrite() && (e.isUnknown() || e.Status == wire.StatusOK) && !e.findsAbsent()
}

// canRepeatValue reports whether e can give the value of an earlier put a further revision.
func (e *Event) canRepeatValue() bool {
	return e.Opcode == wire.OpExpire || e.Opcode == wire.OpIncrement
}

// canRemoveWithoutRevision reports whether e can have removed a record, or made it expire, without naming the
// revision of either that record or its successor.
func (e *Event) canRemoveWithoutRevision() bool {
	removes := e.Opcode == wire.OpDelete || e.TTL != 0
	return e.canReplace() && (e.Opcode == wire.OpExpire || removes && e.Revision == 0)
}

func (e Event) String() string {
	name := [...]string{"?", "get", "scan", "put", "delete", "increment", "expire"}[e.Opcode]
	if e.Input.IsKnown {
		name += " " + e.Input.String()
	}
	name += [...]string{
		"", " if absent", " if present", " if revision " + e.Expected.String(), " if value " + e.Expected.String(),
	}[e.Condition]
	if e.TTL > 0 {
		name += " ttl " + e.TTL.String()
	}
	if e.isApplied {
		return fmt.Sprintf("{%s in [%.6fs, %.6fs]: committed on another key}", name, e.Call.Seconds(), e.Return.Seconds())
	}
	if e.isUnknown() {
		return fmt.Sprintf("{%s from %.6fs: unknown}", name, e.Call.Seconds())
	}
	return fmt.Sprintf("{%s in [%.6fs, %.6fs]: %s found=%t revision=%d value=%s}", name, e.Call.Seconds(),
		e.Return.Seconds(), e.Status, e.Found, e.Revision, e.Output)
}

// SplitScan calls visit with a read of each of keys, which are sorted, that the scan's page covers:
// a key that the page omits was absent. It returns an error if the page is malformed, unordered,
// outside the scanned span or longer than the limit.
func SplitScan(
	scan *wire.Operation, result *wire.Result, call, returned time.Duration, keys []string,
	visit func(keyIndex int, read Event),
) error {
	var page wire.ScanPage
	if err := page.Decode(result.Value); err != nil {
		return err
	}
	covered := keyspace.Span{Start: scan.Key, End: scan.Value}.Intersect(keyspace.Span{End: page.ResumeKey})
	next, _ := slices.BinarySearch(keys, string(scan.Key))
	absent := Event{Call: call, Return: returned, Opcode: wire.OpGet, Status: wire.StatusOK}
	var record wire.Record
	for count, records := uint32(0), page.Records; len(records) > 0; count++ {
		previous := record.Key
		size, err := record.Decode(records)
		if err != nil {
			return err
		}
		if !covered.Contains(record.Key) || count > 0 && string(record.Key) <= string(previous) || count == scan.Limit {
			return fmt.Errorf("record %d of the scan of %s with limit %d has the key %q after %q", count, covered, scan.Limit,
				record.Key, previous)
		}
		for records = records[size:]; next < len(keys) && keys[next] <= string(record.Key); next++ {
			read := absent
			if keys[next] == string(record.Key) {
				read.Found = true
				read.Revision = record.Revision
				read.HasExpiry = record.ExpiresAt != 0
				if scan.Flags&wire.FlagOmitValues == 0 {
					read.Output = NewValue(record.Value)
				}
			}
			visit(next, read)
		}
	}
	for ; next < len(keys) && (len(covered.End) == 0 || keys[next] < string(covered.End)); next++ {
		visit(next, absent)
	}
	return nil
}
