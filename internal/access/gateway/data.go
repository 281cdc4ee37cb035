package gateway

import (
	"math"
	"slices"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/access/coordinator"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// getMetadata reads a key's existence and expiry.
var getMetadata = wire.Operation{Opcode: wire.OpGet, Flags: wire.FlagOmitValues}

// newKeyHandler returns the handler of a command that runs template on its only argument.
func newKeyHandler(template wire.Operation, reply replyFunc) handler {
	return func(c *scope, arguments [][]byte) {
		operation := template
		operation.Key = arguments[1]
		c.queueOperation(&operation, reply)
	}
}

// checkKeys replies with an error, and returns false, if a key is too long.
func (c *scope) checkKeys(keys [][]byte) bool {
	for _, key := range keys {
		if err := (&wire.Operation{Opcode: wire.OpGet, Key: key}).Validate(); err != nil {
			c.replyNotApplied(err)
			return false
		}
	}
	return true
}

// queueKeys calls queue with keys, or a copy of them, for operations with opcode. Those apply at one instant. More
// deletes than a transaction has capacity for run as a [coordinator.BulkDelete] instead.
func (c *scope) queueKeys(opcode wire.Opcode, keys [][]byte, queue func(keys [][]byte)) {
	switch {
	case len(keys) == 1 || c.isAtomic():
		queue(keys)
	case len(keys) <= wire.MaxTransactionKeyCount:
		c.queueAtomically(keys, 1, queue)
	case opcode == wire.OpGet:
		c.queueLargeRead(keys, queue)
	default:
		c.runLargeDelete(keys)
	}
}

// queueLargeRead calls queue with a copy of keys, and makes its gets a [coordinator.BulkRead].
func (c *scope) queueLargeRead(keys [][]byte, queue func(keys [][]byte)) {
	keys, ownedBytes := cloneArguments(keys)
	recordBytes := len(keys) * (int(unsafe.Sizeof(coordinator.BulkGet{})) + 4*int(unsafe.Sizeof(&coordinator.BulkGet{})))
	size := ownedBytes + recordBytes + len(keys)*int(unsafe.Sizeof(batchOperation{}))
	if !c.connection.waitForMemory(size, getLevel(ownedBytes)) {
		c.replyNotApplied(errNoMemory)
		return
	}
	defer c.server.budget.Add(-size)
	c.queueTransaction(keys, ownedBytes+recordBytes, false, func() {
		b := c.connection.pipeline.batch
		b.transaction.isLargeRead = true
		b.operations = slices.Grow(b.operations, len(keys))
		queue(keys)
	})
	c.connection.settleMemory()
}

func runMultiGet(c *scope, arguments [][]byte) {
	keys := arguments[1:]
	if !c.checkKeys(keys) {
		return
	}
	isWholeScope := !c.isAtomic()
	if isWholeScope && len(keys) == 1 {
		c.queueOperation(&wire.Operation{Opcode: wire.OpGet, Key: keys[0]}, replyArrayOfValue)
		return
	}
	c.queueKeys(wire.OpGet, keys, func(keys [][]byte) {
		if isWholeScope {
			c.connection.pipeline.batch.transaction.isDivisible = true
		}
		c.reply().WriteArrayHeader(len(keys))
		for _, key := range keys {
			c.queueOperation(&wire.Operation{Opcode: wire.OpGet, Key: key}, replyValue)
		}
	})
}

// newKeyCountHandler returns the handler of a command that counts the keys that opcode finds.
func newKeyCountHandler(opcode wire.Opcode) handler {
	return func(c *scope, arguments [][]byte) {
		keys := arguments[1:]
		if !c.checkKeys(keys) {
			return
		}
		c.queueKeys(opcode, keys, func(keys [][]byte) { c.queueKeyCount(opcode, keys) })
	}
}

// queueKeyCount queues opcode for each of keys, and one reply that counts those that it finds.
func (c *scope) queueKeyCount(opcode wire.Opcode, keys [][]byte) {
	for index, key := range keys {
		reply := addToKeyCount
		if index == len(keys)-1 {
			reply = replyKeyCount
		}
		c.queueOperation(&wire.Operation{Opcode: opcode, Flags: wire.FlagOmitValues, Key: key}, reply)
	}
}

func runMultiSet(c *scope, arguments [][]byte) {
	if len(arguments)%2 == 0 {
		c.replyArityError("mset")
		return
	}
	c.queueAtomically(arguments[1:], 2, func(pairs [][]byte) {
		c.queuePuts(pairs)
		c.reply().WriteStatus("OK")
	})
}

// queuePuts queues a put without a reply for each key and value of pairs. The scope must be atomic.
func (c *scope) queuePuts(pairs [][]byte) {
	for pair := range slices.Chunk(pairs, 2) {
		operation := newPut(pair[0], pair[1])
		c.queueOperation(&operation, replyNothing)
	}
}

func runGetRange(c *scope, arguments [][]byte) {
	first, isFirstValid := resp.ParseInteger(arguments[2])
	last, isLastValid := resp.ParseInteger(arguments[3])
	if !isFirstValid || !isLastValid {
		c.replyError(errorNotInteger)
		return
	}
	c.queueOperation(&wire.Operation{Opcode: wire.OpGet, Key: arguments[1]}, newRangeReply(first, last))
}

func newPut(key, value []byte) wire.Operation {
	return wire.Operation{Opcode: wire.OpPut, Flags: wire.FlagOmitValues, Key: key, Value: value}
}

func runSet(c *scope, arguments [][]byte) {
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

func runSetIfAbsent(c *scope, arguments [][]byte) {
	operation := newPut(arguments[1], arguments[2])
	operation.Condition = wire.ConditionAbsent
	c.queueOperation(&operation, replySetIfAbsent)
}

func runGetSet(c *scope, arguments [][]byte) {
	c.queueOperation(&wire.Operation{
		Opcode: wire.OpPut, Flags: wire.FlagReturnPrevious, Key: arguments[1], Value: arguments[2],
	}, replyValue)
}

func runDeleteExtended(c *scope, arguments [][]byte) {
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

func runDeleteIfEqual(c *scope, arguments [][]byte) {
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
	return func(c *scope, arguments [][]byte) {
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

func runBoundedIncrement(c *scope, arguments [][]byte) {
	operation := newIncrement(arguments[1], 1)
	var expiry expiryOption
	hasDelta := false
	var buffer keyword
	for options := arguments[2:]; len(options) > 0; {
		var isSet *bool
		var target *int64
		size := 2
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
		case "enx":
			operation.ExpiryCondition = wire.ExpiryIfNone
			size = 1
		default:
			size = expiry.parse(options, "enx")
		}
		if size == 0 || size > len(options) || isSet != nil && *isSet {
			c.replyError(errorSyntax)
			return
		}
		if isSet != nil {
			*target, *isSet = resp.ParseInteger(options[1])
			if !*isSet {
				c.replyError(errorNotInteger)
				return
			}
		}
		options = options[size:]
	}
	switch hasExpiry := expiry.format.unit != 0; {
	case operation.HasLowerBound && operation.HasUpperBound && operation.LowerBound > operation.UpperBound:
		c.replyError("ERR LBOUND can't be greater than UBOUND")
	case operation.ExpiryCondition != 0 && !hasExpiry:
		c.replyError("ERR ENX flag requires an expiration")
	case !hasExpiry || c.setPositiveExpiry(&operation, arguments[0], expiry.format, expiry.amount):
		c.queueOperation(&operation, replyBoundedCounter)
	}
}
