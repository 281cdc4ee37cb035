package client

import (
	"fmt"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// Option modifies a write, an operation of a transaction or a whole transaction. An operation takes at most
// one condition and one expiry option. An option that does not suit it makes it fail with [ErrInvalidArgument].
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
	// readOnly stands for the Get and the Check of a transaction, and transactionOnly for the whole.
	readOnly        opcodeSet = 1 << wire.OpGet
	transactionOnly opcodeSet = 1
)

type optionKind uint8

const (
	kindCondition optionKind = 1 << iota
	kindExpiry
)

// applyOptions modifies operation by options, each of which must suit target.
func applyOptions(operation *wire.Operation, target opcodeSet, options []Option) error {
	var kinds optionKind
	for _, option := range options {
		problem := option.problem
		switch {
		case option.opcodes&target == 0:
			problem = "it does not suit this operation"
		case kinds&option.kind != 0:
			problem = "a write takes at most one condition and one expiry option"
		}
		if problem != "" {
			return newInvalidError("option %s: %s", option.name, problem)
		}
		kinds |= option.kind
		option.apply(operation)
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
	return Option{name: name, opcodes: anyWrite | readOnly, kind: kindCondition,
		apply: func(o *wire.Operation) {
			o.Condition = condition
			o.ExpectedRevision = revision
			o.ExpectedValue = value
		}}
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
	return newTTL("WithTTL", putOnly|incrementOnly, ttl, 0)
}

// WithInitialTTL is like [WithTTL] for an Increment, but applies only if the key has no expiry yet. The counter
// thus ends ttl after its first increment, as that of a rate limit does.
func WithInitialTTL(ttl time.Duration) Option {
	return newTTL("WithInitialTTL", incrementOnly, ttl, wire.ExpiryIfNone)
}

func newTTL(name string, opcodes opcodeSet, ttl time.Duration, condition wire.ExpiryCondition) Option {
	option := Option{name: name, opcodes: opcodes, kind: kindExpiry, apply: func(o *wire.Operation) {
		o.Expiry = (ttl - 1).Milliseconds() + 1
		o.ExpiryCondition = condition
	}}
	if ttl <= 0 {
		option.problem = fmt.Sprintf("ttl %s is not positive", ttl)
	}
	return option
}

// prependTTL returns the options of an Expire.
func prependTTL(ttl time.Duration, options []Option) []Option {
	return append([]Option{newTTL("WithTTL", expireOnly, ttl, 0)}, options...)
}

// WithExpiry makes the key of a Put or Increment expire when the cluster's clock reaches expiresAt.
func WithExpiry(expiresAt time.Time) Option {
	option := Option{name: "WithExpiry", opcodes: putOnly | incrementOnly, kind: kindExpiry}
	option.apply = func(o *wire.Operation) {
		o.Expiry = expiresAt.UnixMilli()
		o.Flags |= wire.FlagAbsoluteExpiry
	}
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
// [WithFirstAttempt], or a later repeat may apply again. For a transaction, the key is that of its first operation.
func WithIdempotencyKey(idempotencyKey string) Option {
	option := Option{name: "WithIdempotencyKey", opcodes: anyWrite | transactionOnly, apply: func(o *wire.Operation) {
		o.IdempotencyKey = []byte(idempotencyKey)
	}}
	if idempotencyKey == "" {
		option.problem = "idempotencyKey is empty"
	}
	return option
}

// WithFirstAttempt states when the first write with this idempotency key began, by this machine's clock.
// A repeat that comes after the retention then fails with [ErrRetentionExceeded] instead of applying
// again. Store startTime with the idempotency key, and pass it to every attempt. A startTime that is over 15
// seconds in the future counts as older than the retention.
func WithFirstAttempt(startTime time.Time) Option {
	option := Option{name: "WithFirstAttempt", opcodes: anyWrite | transactionOnly, apply: func(o *wire.Operation) {
		o.SetAttemptAge(getAttemptAge(startTime, time.Now()))
	}}
	if startTime.IsZero() {
		option.problem = "startTime is the zero time"
	}
	return option
}

// WithFencingToken is for the restore and import commands of this module. Other programs cannot name its argument.
// A failed condition then returns no value.
func WithFencingToken(token wire.FencingToken) Option {
	return Option{name: "WithFencingToken", opcodes: putOnly, apply: func(o *wire.Operation) {
		o.Fence = token
		o.Flags |= wire.FlagOmitValues
	}}
}

// maxStartTimeLead is how far a start time from another machine's clock may be ahead. A record outlives its
// retention by more.
const maxStartTimeLead = 15 * time.Second

// getAttemptAge returns the highest age that the clocks permit. The monotonic clock omits a suspension of the machine.
// A startTime in the future shows that the wall clock has stepped back, by an unknown amount.
func getAttemptAge(startTime, now time.Time) time.Duration {
	age := max(now.Sub(startTime), now.Round(0).Sub(startTime))
	if age < -maxStartTimeLead {
		return wire.MaxAttemptAge
	}
	return age
}
