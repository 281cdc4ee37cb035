package dispatch

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// divideRefusedChain submits the gets and deletes of c again, as one chain, if they were refused only because its other
// operations need disk space. It answers for all operations of c then, and leaves none to [Engine.failCall].
//
// The refused operations are reported last, because a caller may start its next chain on the key once the last
// operation of this one has an outcome.
func (c *call) divideRefusedChain() {
	if c.isForwarded() || c.openAttempts > 0 || int(c.unansweredCount) < len(c.operations) {
		return
	}
	var admissible []wire.Operation
	var admissibleTokens, refusedTokens []uint64
	start := int32(0)
	for index, state := range c.operations {
		var operation wire.Operation
		if _, err := operation.Decode(c.encoded[start:state.end]); err != nil {
			return
		}
		start = state.end
		if operation.Opcode.IsGetOrDelete() {
			operation.Flags &^= wire.FlagChained | wire.FlagCounted
			admissible = append(admissible, operation)
			admissibleTokens = append(admissibleTokens, c.token+uint64(index))
		} else {
			refusedTokens = append(refusedTokens, c.token+uint64(index))
		}
	}
	if len(admissible) == 0 || len(refusedTokens) == 0 {
		return
	}
	callback := c.callback
	pendingCount := len(admissible)
	reportOutcome := func(index uint64, result *wire.Result, err error) {
		callback(admissibleTokens[index], result, err)
		pendingCount--
		if pendingCount == 0 {
			for _, token := range refusedTokens {
				callback(token, nil, &Error{Cause: ErrDiskFull})
			}
		}
	}
	if c.caller.SubmitChain(admissible, c.deadline, reportOutcome, 0) == nil {
		for index := range c.operations {
			c.operations[index].isAnswered = true
		}
	}
}
