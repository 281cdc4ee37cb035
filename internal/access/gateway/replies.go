package gateway

import (
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	errorSyntax     = "ERR syntax error"
	errorNotInteger = "ERR value is not an integer or out of range"
)

// The codes of the replies without a result. Clients resend by themselves after TRYAGAIN, LOADING and
// their relatives, go-redis even the whole pipeline, so the gateway uses none of those.
const (
	codeNotApplied = "ERR"
	codeUnknown    = "UNKNOWN"
)

// writeFailure writes the error reply for an operation that has no result.
func (c *connection) writeFailure(err error) { c.output.WriteError(c.recordFailure(err)) }

// replyNotApplied answers a command that the gateway refuses for cause.
func (c *connection) replyNotApplied(cause error) {
	c.replyError(c.recordFailure(&dispatch.Error{Cause: cause}))
}

// recordFailure counts err, a [dispatch.Error], and returns its reply.
func (c *connection) recordFailure(err error) string {
	code := codeNotApplied
	if errors.Is(err, dispatch.ErrUnknownOutcome) {
		code = codeUnknown
	}
	c.server.metrics.failures.WithLabelValues(code).Inc()
	return code + " " + err.Error()
}

// newReply returns a replyFunc that calls writeResult unless the operation failed.
func newReply(writeResult func(output *resp.Writer, s *batchOperation)) replyFunc {
	return func(c *connection, s *batchOperation) {
		if s.err != nil {
			c.writeFailure(s.err)
		} else {
			writeResult(&c.output.Writer, s)
		}
	}
}

func countIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}

// wasApplied reports whether the operation ran on an existing key.
func (s *batchOperation) wasApplied() bool { return s.result.Status == wire.StatusOK && s.result.Found }

func replyValue(c *connection, s *batchOperation) {
	switch {
	case s.err != nil:
		c.writeFailure(s.err)
	case !s.result.Found:
		c.output.WriteNull()
	default:
		c.output.writeValue(s.result.Value)
	}
}

// replyArrayElement adds a value to the reply of MGET, whose keys may be in several batches. If one
// key fails, the whole reply is its error: clients read an error within an array as a value.
func (c *connection) replyArrayElement(s *batchOperation, elementCount int) {
	array := &c.output.array
	if array.remainingCount == 0 {
		c.beginArray(elementCount)
	}
	array.remainingCount--
	switch {
	case array.hasFailed:
	case s.err != nil:
		c.failArray(s.err)
	case len(c.output.chunks) > 0 && !c.server.budget.HasRoom(0, budget.Large):
		c.failArray(&dispatch.Error{Cause: errNoMemory})
	default:
		replyValue(c, s)
	}
}

var (
	replySet = newReply(func(output *resp.Writer, s *batchOperation) {
		if s.result.Status == wire.StatusOK {
			output.WriteStatus("OK")
		} else {
			output.WriteNull()
		}
	})
	replySetIfAbsent = newReply(func(output *resp.Writer, s *batchOperation) {
		output.WriteInteger(countIf(s.result.Status == wire.StatusOK))
	})
	replyApplied = newReply(func(output *resp.Writer, s *batchOperation) { output.WriteInteger(countIf(s.wasApplied())) })
	replyLength  = newReply(func(output *resp.Writer, s *batchOperation) {
		output.WriteInteger(int64(len(s.result.Value)))
	})
	replyType = newReply(func(output *resp.Writer, s *batchOperation) {
		if s.result.Found {
			output.WriteStatus("string")
		} else {
			output.WriteStatus("none")
		}
	})
	replyCounter = newReply(func(output *resp.Writer, s *batchOperation) {
		switch counter, _ := resp.ParseInteger(s.result.Value); s.result.Status {
		case wire.StatusOK:
			output.WriteInteger(counter)
		case wire.StatusOverflow:
			output.WriteError("ERR increment or decrement would overflow")
		default:
			output.WriteError(errorNotInteger)
		}
	})
	replyBoundedCounter = newReply(func(output *resp.Writer, s *batchOperation) {
		if s.result.Status == wire.StatusNotInteger {
			output.WriteError(errorNotInteger)
			return
		}
		counter, _ := resp.ParseInteger(s.result.Value)
		output.WriteArrayHeader(2)
		output.WriteInteger(counter)
		output.WriteInteger(s.request.Delta * countIf(s.result.Status == wire.StatusOK))
	})
)

// newExpiryReply returns the reply of the TTL family.
func newExpiryReply(format expiryFormat) replyFunc {
	return newReply(func(output *resp.Writer, s *batchOperation) {
		expiry := s.result.ExpiresAt
		if !s.result.Found || expiry == 0 {
			output.WriteInteger(countIf(s.result.Found) - 2)
			return
		}
		if !format.isAbsolute {
			expiry = max(expiry-s.clusterTime, 0)
		}
		output.WriteInteger(int64((uint64(expiry) + uint64(format.unit/2)) / uint64(format.unit)))
	})
}

// keyCounter combines the results of DEL or EXISTS, whose keys may be in several batches.
type keyCounter struct {
	foundCount int64
	err        error
}

func addToKeyCount(c *connection, s *batchOperation) {
	total := &c.keyCounter
	if s.err == nil {
		total.foundCount += countIf(s.result.Found)
	} else if total.err == nil || errors.Is(s.err, dispatch.ErrUnknownOutcome) {
		total.err = s.err
	}
}

var errPartialDelete = errors.New("some keys were deleted, and the others may remain")

// replyKeyCount is the reply of the command's last key.
func replyKeyCount(c *connection, s *batchOperation) {
	addToKeyCount(c, s)
	switch total := c.keyCounter; {
	case total.err == nil:
		c.output.WriteInteger(total.foundCount)
	case total.foundCount > 0 && s.request.Opcode.IsWrite():
		c.writeFailure(&dispatch.Error{Cause: errPartialDelete, Unknown: true})
	default:
		c.writeFailure(total.err)
	}
	c.keyCounter = keyCounter{}
}
