package gateway

import (
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	errorSyntax     = "ERR syntax error"
	errorNotInteger = "ERR value is not an integer or out of range"
)

// writeFailure writes the error reply for an operation that has no result.
func (c *connection) writeFailure(err error) {
	code := "ERR"
	switch {
	case errors.Is(err, dispatch.ErrUnknownOutcome):
		code = "UNKNOWN"
	case errors.Is(err, dispatch.ErrTimeout), errors.Is(err, dispatch.ErrOverloaded):
		code = "TRYAGAIN"
	case errors.Is(err, dispatch.ErrPermissionDenied):
		code = "NOPERM"
	}
	c.server.metrics.failures.WithLabelValues(code).Inc()
	c.output.WriteError(code + " " + err.Error())
}

// newReply returns a replyFunc that calls writeResult unless the operation failed.
func newReply(writeResult func(output *resp.Writer, s *step)) replyFunc {
	return func(c *connection, s *step) {
		if s.err != nil {
			c.writeFailure(s.err)
		} else {
			writeResult(&c.output, s)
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
func (s *step) wasApplied() bool { return s.result.Status == wire.StatusOK && s.result.Found }

var (
	replyValue = newReply(func(output *resp.Writer, s *step) {
		if s.result.Found {
			output.WriteBulk(s.result.Value)
		} else {
			output.WriteNull()
		}
	})
	replySet = newReply(func(output *resp.Writer, s *step) {
		if s.result.Status == wire.StatusOK {
			output.WriteStatus("OK")
		} else {
			output.WriteNull()
		}
	})
	replySetIfAbsent = newReply(func(output *resp.Writer, s *step) { output.WriteInteger(countIf(s.result.Status == wire.StatusOK)) })
	replyApplied     = newReply(func(output *resp.Writer, s *step) { output.WriteInteger(countIf(s.wasApplied())) })
	replyLength      = newReply(func(output *resp.Writer, s *step) { output.WriteInteger(int64(len(s.result.Value))) })
	replyType        = newReply(func(output *resp.Writer, s *step) {
		if s.result.Found {
			output.WriteStatus("string")
		} else {
			output.WriteStatus("none")
		}
	})
	replyCounter = newReply(func(output *resp.Writer, s *step) {
		switch counter, _ := resp.ParseInteger(s.result.Value); s.result.Status {
		case wire.StatusOK:
			output.WriteInteger(counter)
		case wire.StatusOverflow:
			output.WriteError("ERR increment or decrement would overflow")
		default:
			output.WriteError(errorNotInteger)
		}
	})
	replyBoundedCounter = newReply(func(output *resp.Writer, s *step) {
		if s.result.Status == wire.StatusNotInteger {
			output.WriteError(errorNotInteger)
			return
		}
		counter, _ := resp.ParseInteger(s.result.Value)
		output.WriteArrayHeader(2)
		output.WriteInteger(counter)
		output.WriteInteger(s.operation.Delta * countIf(s.result.Status == wire.StatusOK))
	})
)

// newExpiryReply returns the reply of the TTL family.
func newExpiryReply(format expiryFormat) replyFunc {
	return newReply(func(output *resp.Writer, s *step) {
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

// tally combines the results of DEL or EXISTS, whose keys may be in several batches.
type tally struct {
	foundCount int64
	err        error
}

func addToTally(c *connection, s *step) {
	total := &c.batch.tally
	if s.err == nil {
		total.foundCount += countIf(s.result.Found)
	} else if total.err == nil || errors.Is(s.err, dispatch.ErrUnknownOutcome) {
		total.err = s.err
	}
}

var errPartialDelete = errors.New("some keys were deleted, and the others may remain")

// replyTally is the reply of the command's last key.
func replyTally(c *connection, s *step) {
	addToTally(c, s)
	switch total := c.batch.tally; {
	case total.err == nil:
		c.output.WriteInteger(total.foundCount)
	case total.foundCount > 0 && s.operation.Opcode.IsWrite():
		c.writeFailure(&dispatch.Error{Cause: errPartialDelete, Unknown: true})
	default:
		c.writeFailure(total.err)
	}
	c.batch.tally = tally{}
}
