package client

import (
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Option modifies a write. A write takes at most one condition and one expiry option. An option
// that does not suit the write makes it fail with [ErrInvalidArgument].
type Option struct {
	name    string
	opcodes opcodeSet
	// kind is shared by the options that exclude each other.
	kind optionKind
	// problem describes an invalid argument.
	problem string
	apply   func(*wire.Operation)
}

type opcodeSet uint8

const (
	putOnly       opcodeSet = 1 << wire.OpPut
	deleteOnly    opcodeSet = 1 << wire.OpDelete
	incrementOnly opcodeSet = 1 << wire.OpIncrement
	expireOnly    opcodeSet = 1 << wire.OpExpire
	anyWrite                = putOnly | deleteOnly | incrementOnly | expireOnly
)

type optionKind uint8

const (
	kindCondition optionKind = 1 << iota
	kindExpiry
)

func applyOptions(operation wire.Operation, options []Option) (wire.Operation, error) {
	var kinds optionKind
	for _, option := range options {
		problem := option.problem
		switch {
		case option.opcodes&(1<<operation.Opcode) == 0:
			problem = "it does not suit this operation"
		case kinds&option.kind != 0:
			problem = "a write takes at most one condition and one expiry option"
		}
		if problem != "" {
			return operation, fmt.Errorf("%w: option %s: %s", ErrInvalidArgument, option.name, problem)
		}
		kinds |= option.kind
		option.apply(&operation)
	}
	if operation.HasLowerBound && operation.HasUpperBound && operation.LowerBound > operation.UpperBound {
		return operation, fmt.Errorf("%w: lower bound %d exceeds upper bound %d", ErrInvalidArgument, operation.LowerBound,
			operation.UpperBound)
	}
	if operation.AttemptAge != 0 && len(operation.IdempotencyKey) == 0 {
		return operation, fmt.Errorf("%w: option WithFirstAttempt needs WithIdempotencyKey", ErrInvalidArgument)
	}
	return operation, nil
}

func newCondition(name string, condition wire.Condition, revision uint64, value []byte) Option {
	return Option{name: name, opcodes: putOnly | deleteOnly | expireOnly, kind: kindCondition,
		apply: func(o *wire.Operation) {
			o.Condition = condition
			o.ExpectedRevision = revision
			o.ExpectedValue = value
		}}
}

// IfAbsent makes a Put apply only if the key does not exist.
func IfAbsent() Option { return newCondition("IfAbsent", wire.ConditionAbsent, 0, nil) }

// IfPresent makes a Put, Delete, Expire or Persist apply only if the key exists.
func IfPresent() Option { return newCondition("IfPresent", wire.ConditionPresent, 0, nil) }

// IfRevision makes a Put, Delete, Expire or Persist apply only if the key has revision. Revision 0
// stands for an absent key.
func IfRevision(revision uint64) Option {
	return newCondition("IfRevision", wire.ConditionRevision, revision, nil)
}

// IfValue makes a Put, Delete, Expire or Persist apply only if the key exists and has value.
func IfValue(value []byte) Option { return newCondition("IfValue", wire.ConditionValue, 0, value) }

// WithTTL makes the key of a Put expire after ttl, which must be positive. It is rounded up to
// whole milliseconds, and measured on the cluster's clock.
func WithTTL(ttl time.Duration) Option {
	option := Option{name: "WithTTL", opcodes: putOnly, kind: kindExpiry, apply: func(o *wire.Operation) {
		o.Expiry = (ttl - 1).Milliseconds() + 1
	}}
	if ttl <= 0 {
		option.problem = fmt.Sprintf("ttl %s is not positive", ttl)
	}
	return option
}

// WithExpiry makes the key of a Put expire when the cluster's clock reaches expiresAt.
func WithExpiry(expiresAt time.Time) Option {
	option := Option{name: "WithExpiry", opcodes: putOnly, kind: kindExpiry, apply: func(o *wire.Operation) {
		o.Expiry = expiresAt.UnixMilli()
		o.Flags |= wire.FlagAbsoluteExpiry
	}}
	if expiresAt.UnixMilli() <= 0 {
		option.problem = fmt.Sprintf("expiresAt %s is not after the Unix epoch", expiresAt)
	}
	return option
}

// KeepTTL makes a Put keep the key's expiry.
func KeepTTL() Option {
	return Option{
		name: "KeepTTL", opcodes: putOnly, kind: kindExpiry,
		apply: func(o *wire.Operation) { o.Flags |= wire.FlagKeepExpiry },
	}
}

// ReturnPrevious makes a Put or Delete return the value that it replaced.
func ReturnPrevious() Option {
	return Option{
		name: "ReturnPrevious", opcodes: putOnly | deleteOnly,
		apply: func(o *wire.Operation) { o.Flags |= wire.FlagReturnPrevious },
	}
}

// WithLowerBound makes an Increment fail with [ErrOutOfBounds] if the sum is less than bound.
func WithLowerBound(bound int64) Option {
	return Option{name: "WithLowerBound", opcodes: incrementOnly, apply: func(o *wire.Operation) {
		o.HasLowerBound = true
		o.LowerBound = bound
	}}
}

// WithUpperBound makes an Increment fail with [ErrOutOfBounds] if the sum is greater than bound.
func WithUpperBound(bound int64) Option {
	return Option{name: "WithUpperBound", opcodes: incrementOnly, apply: func(o *wire.Operation) {
		o.HasUpperBound = true
		o.UpperBound = bound
	}}
}

// WithIdempotencyKey makes a write safe to repeat. For the cluster's idempotency retention, 10 minutes
// by default, a write to the same key with the same idempotencyKey, from any client, has no effect. It
// returns the first write's result, or [ErrIdempotencyMismatch] if its arguments differ. Add
// [WithFirstAttempt], or a later repeat applies again.
func WithIdempotencyKey(idempotencyKey string) Option {
	option := Option{name: "WithIdempotencyKey", opcodes: anyWrite, apply: func(o *wire.Operation) {
		o.IdempotencyKey = []byte(idempotencyKey)
	}}
	if idempotencyKey == "" {
		option.problem = "idempotencyKey is empty"
	}
	return option
}

// WithFirstAttempt states when the first write with this idempotency key began, by this machine's clock.
// A repeat that comes after the retention then fails with [ErrRetentionExceeded] instead of applying
// again. Store startTime with the idempotency key, and pass it to every attempt.
func WithFirstAttempt(startTime time.Time) Option {
	option := Option{name: "WithFirstAttempt", opcodes: anyWrite, apply: func(o *wire.Operation) {
		o.SetAttemptAge(time.Since(startTime))
	}}
	if startTime.IsZero() {
		option.problem = "startTime is the zero time"
	}
	return option
}
