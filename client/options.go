package client

import (
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/option"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Option modifies a write, an operation of a transaction or a whole transaction. An operation takes at most
// one condition and one expiry option. An option that does not suit it makes it fail with [ErrInvalidArgument].
type Option option.Opaque

func newOption(definition option.Definition) Option { return Option(option.New(definition)) }

// applyOptions modifies operation by options, each of which must suit target.
func applyOptions(operation *wire.Operation, target option.TargetSet, options []Option) error {
	var kinds option.Kind
	for _, given := range options {
		definition := option.Opaque(given).GetDefinition()
		problem := definition.Problem
		switch {
		case definition.Targets&target == 0:
			problem = "it does not suit this operation"
		case kinds&definition.Kind != 0:
			problem = "a write takes at most one condition and one expiry option"
		}
		if problem != "" {
			return newInvalidError("option %s: %s", definition.Name, problem)
		}
		kinds |= definition.Kind
		definition.Apply(operation)
	}
	if operation.HasLowerBound && operation.HasUpperBound && operation.LowerBound > operation.UpperBound {
		return newInvalidError("lower bound %d exceeds upper bound %d", operation.LowerBound, operation.UpperBound)
	}
	if operation.AttemptAge != 0 && len(operation.IdempotencyKey) == 0 {
		return newInvalidError("option WithFirstAttempt needs WithIdempotencyKey")
	}
	return nil
}

func newInvalidError(format string, values ...any) error {
	return &dispatch.Error{Cause: fmt.Errorf("%w: %s", ErrInvalidArgument, fmt.Sprintf(format, values...))}
}

func newCondition(name string, condition wire.Condition, revision uint64, value []byte) Option {
	return newOption(option.Definition{Name: name, Targets: option.AnyWrite | option.Read, Kind: option.KindCondition,
		Apply: func(o *wire.Operation) {
			o.Condition = condition
			o.ExpectedRevision = revision
			o.ExpectedValue = value
		}})
}

// IfAbsent makes an operation apply only if the key does not exist.
func IfAbsent() Option { return newCondition("IfAbsent", wire.ConditionAbsent, 0, nil) }

// IfPresent makes an operation apply only if the key exists.
func IfPresent() Option { return newCondition("IfPresent", wire.ConditionPresent, 0, nil) }

// IfRevision makes an operation apply only if the key has revision. Revision 0
// stands for an absent key.
func IfRevision(revision uint64) Option {
	return newCondition("IfRevision", wire.ConditionRevision, revision, nil)
}

// IfValue makes an operation apply only if the key exists and has value.
func IfValue(value []byte) Option { return newCondition("IfValue", wire.ConditionValue, 0, value) }

// WithTTL makes the key of a Put or Increment expire after ttl, which must be positive. It is rounded up to
// whole milliseconds, and measured on the cluster's clock.
func WithTTL(ttl time.Duration) Option {
	return newTTL("WithTTL", option.Put|option.Increment, ttl, 0)
}

// WithInitialTTL is like [WithTTL] for an Increment, but applies only if the key has no expiry yet. The counter
// thus ends ttl after its first increment, as that of a rate limit does.
func WithInitialTTL(ttl time.Duration) Option {
	return newTTL("WithInitialTTL", option.Increment, ttl, wire.ExpiryIfNone)
}

func newTTL(name string, opcodes option.TargetSet, ttl time.Duration, condition wire.ExpiryCondition) Option {
	definition := option.Definition{Name: name, Targets: opcodes, Kind: option.KindExpiry}
	definition.Apply = func(o *wire.Operation) {
		o.Expiry = (ttl - 1).Milliseconds() + 1
		o.ExpiryCondition = condition
	}
	if ttl <= 0 {
		definition.Problem = fmt.Sprintf("ttl %s is not positive", ttl)
	}
	return newOption(definition)
}

// prependTTL returns the options of an Expire.
func prependTTL(ttl time.Duration, options []Option) []Option {
	return append([]Option{newTTL("WithTTL", option.Expire, ttl, 0)}, options...)
}

// WithExpiry makes the key of a Put or Increment expire when the cluster's clock reaches expiresAt.
func WithExpiry(expiresAt time.Time) Option {
	definition := option.Definition{Name: "WithExpiry", Targets: option.Put | option.Increment, Kind: option.KindExpiry}
	definition.Apply = func(o *wire.Operation) {
		o.Expiry = expiresAt.UnixMilli()
		o.Flags |= wire.FlagAbsoluteExpiry
	}
	if expiresAt.UnixMilli() <= 0 {
		definition.Problem = fmt.Sprintf("expiresAt %s is not after the Unix epoch", expiresAt)
	}
	return newOption(definition)
}

// KeepTTL makes a Put keep the key's expiry.
func KeepTTL() Option {
	return newOption(option.Definition{
		Name: "KeepTTL", Targets: option.Put, Kind: option.KindExpiry,
		Apply: func(o *wire.Operation) { o.Flags |= wire.FlagKeepExpiry },
	})
}

// ReturnPrevious makes a Put or Delete return the value that it replaced.
func ReturnPrevious() Option {
	return newOption(option.Definition{
		Name: "ReturnPrevious", Targets: option.Put | option.Delete,
		Apply: func(o *wire.Operation) { o.Flags |= wire.FlagReturnPrevious },
	})
}

// WithLowerBound makes an Increment fail with [ErrOutOfBounds] if the sum is less than bound.
func WithLowerBound(bound int64) Option {
	apply := func(o *wire.Operation) {
		o.HasLowerBound = true
		o.LowerBound = bound
	}
	return newOption(option.Definition{Name: "WithLowerBound", Targets: option.Increment, Apply: apply})
}

// WithUpperBound makes an Increment fail with [ErrOutOfBounds] if the sum is greater than bound.
func WithUpperBound(bound int64) Option {
	apply := func(o *wire.Operation) {
		o.HasUpperBound = true
		o.UpperBound = bound
	}
	return newOption(option.Definition{Name: "WithUpperBound", Targets: option.Increment, Apply: apply})
}

// WithIdempotencyKey makes a write safe to repeat. For the cluster's idempotency retention, 10 minutes
// by default, a write to the same key with the same idempotencyKey, from any client, has no effect. It
// returns the first write's result, or [ErrIdempotencyMismatch] if its arguments differ. Add
// [WithFirstAttempt], or a later repeat may apply again. For a transaction, the key is that of its first operation.
func WithIdempotencyKey(idempotencyKey string) Option {
	definition := option.Definition{Name: "WithIdempotencyKey", Targets: option.AnyWrite | option.Transaction}
	definition.Apply = func(o *wire.Operation) { o.IdempotencyKey = []byte(idempotencyKey) }
	if idempotencyKey == "" {
		definition.Problem = "idempotencyKey is empty"
	}
	return newOption(definition)
}

// WithFirstAttempt states when the first write with this idempotency key began. Store startTime with the idempotency
// key, and pass it to every attempt. A repeat then gets the first result or [ErrRetentionExceeded], and never applies
// again, however late it comes and whatever happens to this machine's clock.
//
// A write is also refused with that error if startTime is over 15 seconds in the future by this machine's clock, or is
// older than the retention by that clock or by those of the other callers.
func WithFirstAttempt(startTime time.Time) Option {
	definition := option.Definition{Name: "WithFirstAttempt", Targets: option.AnyWrite | option.Transaction}
	definition.Apply = func(o *wire.Operation) {
		// The monotonic clock omits a suspension of the machine, and the wall clock may have stepped back.
		now := time.Now()
		o.SetFirstAttempt(startTime.UnixMilli(), max(now.Sub(startTime), now.Round(0).Sub(startTime)))
	}
	if startTime.IsZero() {
		definition.Problem = "startTime is the zero time"
	}
	return newOption(definition)
}
