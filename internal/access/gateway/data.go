package gateway

import (
	"math"

	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// getMetadata reads a key's existence and expiry.
var getMetadata = wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagOmitValues}

// newKeyHandler returns the handler of a command that runs template on its only argument.
func newKeyHandler(template wire.Operation, reply replyFunc) handler {
	return func(c *connection, arguments [][]byte) {
		operation := template
		operation.Key = arguments[1]
		c.queueOperation(&operation, reply)
	}
}

// checkKeys replies with an error, and returns false, if a key is too long.
func (c *connection) checkKeys(keys [][]byte) bool {
	for _, key := range keys {
		if err := (&wire.Operation{Opcode: wire.OpGet, Key: key}).Validate(); err != nil {
			c.replyNotApplied(err)
			return false
		}
	}
	return true
}

func runMultiGet(c *connection, arguments [][]byte) {
	keys := arguments[1:]
	if !c.checkKeys(keys) {
		return
	}
	keyCount := len(keys)
	reply := func(c *connection, s *batchOperation) { c.replyArrayElement(s, keyCount) }
	for _, key := range keys {
		c.queueOperation(&wire.Operation{Opcode: wire.OpGet, Key: key}, reply)
	}
}

// newKeyCountHandler returns the handler of a command that counts the keys that opcode finds.
func newKeyCountHandler(opcode wire.Opcode) handler {
	return func(c *connection, arguments [][]byte) {
		keys := arguments[1:]
		if !c.checkKeys(keys) {
			return
		}
		for index, key := range keys {
			reply := addToKeyCount
			if index == len(keys)-1 {
				reply = replyKeyCount
			}
			c.queueOperation(&wire.Operation{Opcode: opcode, Flags: wire.FlagOmitValues, Key: key}, reply)
		}
	}
}

func newPut(key, value []byte) wire.Operation {
	return wire.Operation{Opcode: wire.OpPut, Flags: wire.FlagOmitValues, Key: key, Value: value}
}

func runSet(c *connection, arguments [][]byte) {
	operation := newPut(arguments[1], arguments[2])
	reply := replySet
	var expiry expiryOption
	var buffer keyword
	for options := arguments[3:]; len(options) > 0; {
		condition := wire.ConditionNone
		size := 1
		switch name := buffer.fold(options[0]); {
		case string(name) == "nx":
			condition = wire.ConditionAbsent
		case string(name) == "xx":
			condition = wire.ConditionPresent
		case string(name) == "ifeq" && len(options) > 1 && operation.Condition == wire.ConditionNone:
			condition = wire.ConditionValue
			operation.ExpectedValue = options[1]
			size = 2
		case string(name) == "get":
			operation.Flags = wire.FlagReturnPrevious
			reply = replyValue
		default:
			size = expiry.parse(options, "keepttl")
		}
		if condition != wire.ConditionNone && operation.Condition == wire.ConditionNone {
			operation.Condition = condition
		}
		if size == 0 || condition != wire.ConditionNone && condition != operation.Condition {
			c.replyError(errorSyntax)
			return
		}
		options = options[size:]
	}
	if expiry.isKeyword {
		operation.Flags |= wire.FlagKeepExpiry
	}
	if expiry.format.unit == 0 || c.setPositiveExpiry(&operation, arguments[0], expiry.format, expiry.amount) {
		c.queueOperation(&operation, reply)
	}
}

func runSetIfAbsent(c *connection, arguments [][]byte) {
	operation := newPut(arguments[1], arguments[2])
	operation.Condition = wire.ConditionAbsent
	c.queueOperation(&operation, replySetIfAbsent)
}

func runGetSet(c *connection, arguments [][]byte) {
	c.queueOperation(&wire.Operation{
		Opcode: wire.OpPut, Flags: wire.FlagReturnPrevious, Key: arguments[1], Value: arguments[2],
	}, replyValue)
}

func runDeleteExtended(c *connection, arguments [][]byte) {
	switch {
	case len(arguments) == 2:
		c.queueOperation(&wire.Operation{Opcode: wire.OpDelete, Flags: wire.FlagOmitValues, Key: arguments[1]}, replyApplied)
	case len(arguments) != 4:
		c.replyArityError("delex")
	case getName(arguments[2]) != "ifeq":
		c.replyError("ERR Invalid condition. Only IFEQ is supported")
	default:
		runDeleteIfEqual(c, arguments)
	}
}

func runDeleteIfEqual(c *connection, arguments [][]byte) {
	c.queueOperation(&wire.Operation{
		Opcode: wire.OpDelete, Flags: wire.FlagOmitValues, Key: arguments[1],
		Options: wire.Options{Condition: wire.ConditionValue, ExpectedValue: arguments[len(arguments)-1]},
	}, replyApplied)
}

// newIncrement returns an increment. Its flag omits only a value that is not the counter.
func newIncrement(key []byte, delta int64) wire.Operation {
	return wire.Operation{
		Opcode: wire.OpIncrement, Flags: wire.FlagOmitValues, Key: key, Options: wire.Options{Delta: delta},
	}
}

// newIncrementHandler returns the handler of a command that adds sign times its amount, or sign.
func newIncrementHandler(sign int64) handler {
	return func(c *connection, arguments [][]byte) {
		amount := int64(1)
		isValid := true
		if len(arguments) == 3 {
			amount, isValid = resp.ParseInteger(arguments[2])
		}
		switch {
		case !isValid:
			c.replyError(errorNotInteger)
		case sign < 0 && amount == math.MinInt64:
			c.replyError("ERR decrement would overflow")
		default:
			operation := newIncrement(arguments[1], sign*amount)
			c.queueOperation(&operation, replyCounter)
		}
	}
}

func runBoundedIncrement(c *connection, arguments [][]byte) {
	operation := newIncrement(arguments[1], 1)
	hasDelta := false
	var buffer keyword
	for options := arguments[2:]; len(options) > 0; options = options[2:] {
		var isSet *bool
		var target *int64
		switch string(buffer.fold(options[0])) {
		case "byint":
			isSet = &hasDelta
			target = &operation.Delta
		case "lbound":
			isSet = &operation.HasLowerBound
			target = &operation.LowerBound
		case "ubound":
			isSet = &operation.HasUpperBound
			target = &operation.UpperBound
		}
		if isSet == nil || *isSet || len(options) < 2 {
			c.replyError(errorSyntax)
			return
		}
		*target, *isSet = resp.ParseInteger(options[1])
		if !*isSet {
			c.replyError(errorNotInteger)
			return
		}
	}
	if operation.HasLowerBound && operation.HasUpperBound && operation.LowerBound > operation.UpperBound {
		c.replyError("ERR LBOUND can't be greater than UBOUND")
		return
	}
	c.queueOperation(&operation, replyBoundedCounter)
}
