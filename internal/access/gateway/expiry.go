package gateway

import (
	"math"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// expiryFormat is the meaning of a number that describes an expiry.
type expiryFormat struct {
	// unit is in milliseconds.
	unit       int64
	isAbsolute bool
}

var (
	seconds          = expiryFormat{1000, false}
	milliseconds     = expiryFormat{1, false}
	unixSeconds      = expiryFormat{1000, true}
	unixMilliseconds = expiryFormat{1, true}

	expiryFormats = map[string]expiryFormat{
		"ex": seconds, "px": milliseconds, "exat": unixSeconds, "pxat": unixMilliseconds,
	}

	clearExpiry = wire.Operation{
		Opcode: wire.OpExpire, Flags: wire.FlagOmitValues, Options: wire.Options{ExpiryCondition: wire.ExpiryIfSet},
	}

	expiryConditions = map[string]wire.ExpiryCondition{
		"nx": wire.ExpiryIfNone, "xx": wire.ExpiryIfSet, "gt": wire.ExpiryIfLater, "lt": wire.ExpiryIfEarlier,
	}
)

// expiryOption is the expiry option of SET or GETEX. It may be repeated, but not combined with another.
type expiryOption struct {
	format expiryFormat
	amount []byte
	// isKeyword is set for the option that has no amount.
	isKeyword bool
}

// parse consumes the option at the start of options, and returns its number of words, or 0 if it is invalid.
func (o *expiryOption) parse(options [][]byte, keywordName string) int {
	var buffer keyword
	name := buffer.fold(options[0])
	if string(name) == keywordName && o.format.unit == 0 {
		o.isKeyword = true
		return 1
	}
	format, isKnown := expiryFormats[string(name)]
	if !isKnown || len(options) < 2 || o.isKeyword || o.format.unit != 0 && o.format != format {
		return 0
	}
	o.format = format
	o.amount = options[1]
	return 2
}

// setExpiry sets the expiry of operation to amount, or replies with an error and returns false.
func (c *scope) setExpiry(
	operation *wire.Operation, commandName []byte, format expiryFormat, amount []byte, minimum int64,
) bool {
	number, isValid := resp.ParseInteger(amount)
	maximum := int64(math.MaxInt64)
	if !format.isAbsolute && number > math.MaxInt32 {
		maximum -= time.Now().UnixMilli()
	}
	switch {
	case !isValid:
		c.replyError(errorNotInteger)
		return false
	case number < minimum || number > maximum/format.unit:
		c.replyError("ERR invalid expire time in '" + getName(commandName) + "' command")
		return false
	}
	// Expiry 0 means none, so the first millisecond of the epoch stands for every past time.
	operation.Expiry = max(number*format.unit, 1)
	if format.isAbsolute || number <= 0 {
		operation.Flags |= wire.FlagAbsoluteExpiry
	}
	return true
}

func (c *scope) setPositiveExpiry(
	operation *wire.Operation, commandName []byte, format expiryFormat, amount []byte,
) bool {
	return c.setExpiry(operation, commandName, format, amount, 1)
}

func newSetExpiringHandler(format expiryFormat) handler {
	return func(c *scope, arguments [][]byte) {
		if operation := newPut(arguments[1], arguments[3]); c.setPositiveExpiry(&operation, arguments[0], format,
			arguments[2]) {
			c.queueOperation(&operation, replySet)
		}
	}
}

func runGetExpiring(c *scope, arguments [][]byte) {
	operation := wire.Operation{Opcode: wire.OpGet, Key: arguments[1]}
	var expiry expiryOption
	for options := arguments[2:]; len(options) > 0; {
		size := expiry.parse(options, "persist")
		if size == 0 {
			c.replyError(errorSyntax)
			return
		}
		operation.Opcode = wire.OpExpire
		operation.Flags = wire.FlagReturnPrevious
		options = options[size:]
	}
	// An idempotency record covers the condition, and those of release 0.1.0 lack it.
	isIdempotent := c.idempotencyKey != nil || c.isInTransaction && c.connection.pipeline.batch.transaction.isIdempotent
	if expiry.isKeyword && !isIdempotent {
		operation.ExpiryCondition = wire.ExpiryIfSet
	}
	if operation.Opcode == wire.OpGet && c.idempotencyKey != nil && !c.isAtomic() { // Only a write has a record.
		operation.Opcode = wire.OpExpire
		operation.Flags = wire.FlagReturnPrevious
		operation.ExpiryCondition = wire.ExpiryIfNone | wire.ExpiryIfSet // It never holds.
	}
	if expiry.format.unit == 0 || c.setPositiveExpiry(&operation, arguments[0], expiry.format, expiry.amount) {
		c.queueOperation(&operation, replyValue)
	}
}

func newExpireHandler(format expiryFormat) handler {
	return func(c *scope, arguments [][]byte) {
		var conditions wire.ExpiryCondition
		for _, option := range arguments[3:] {
			condition, isKnown := expiryConditions[getName(option)]
			if !isKnown {
				c.replyError("ERR Unsupported option " + truncateArgument(option))
				return
			}
			conditions |= condition
		}
		operation := wire.Operation{
			Opcode: wire.OpExpire, Flags: wire.FlagOmitValues, Key: arguments[1],
			Options: wire.Options{ExpiryCondition: conditions},
		}
		switch {
		case conditions&wire.ExpiryIfNone != 0 && conditions != wire.ExpiryIfNone:
			c.replyError("ERR NX and XX, GT or LT options at the same time are not compatible")
		case conditions&wire.ExpiryIfLater != 0 && conditions&wire.ExpiryIfEarlier != 0:
			c.replyError("ERR GT and LT options at the same time are not compatible")
		case c.setExpiry(&operation, arguments[0], format, arguments[2], math.MinInt64/format.unit):
			c.queueOperation(&operation, replyApplied)
		}
	}
}

// getExpiryOrigin returns the time from which the reply to s counts the expiry in its result.
func (s *batchOperation) getExpiryOrigin(format expiryFormat) int64 {
	switch {
	case s.view != nil:
		return s.view.GetExpiryOrigin(s.request.Key, format.isAbsolute)
	case format.isAbsolute:
		return 0
	default:
		return s.clusterTime
	}
}
