package gateway

import (
	"cmp"
	"errors"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/access/resp"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	errorSyntax     = "ERR syntax error"
	errorNoSuchKey  = "ERR no such key"
	errorNotInteger = "ERR value is not an integer or out of range"
)

// The codes of the replies without a result. Clients resend by themselves after TRYAGAIN, LOADING and
// their relatives, go-redis even the whole pipeline, so the gateway uses none of those.
const (
	codeNotApplied = "ERR"
	codeUnknown    = "UNKNOWN"
)

// writeFailure writes the error reply for an operation that has no result.
func (o *output) writeFailure(err error) { o.WriteError(o.metrics.recordFailure(err)) }

// recordFailure counts err, a [dispatch.Error], and returns its reply.
func (m *metrics) recordFailure(err error) string {
	code := codeNotApplied
	if errors.Is(err, dispatch.ErrUnknownOutcome) {
		code = codeUnknown
	}
	m.failures.WithLabelValues(code).Inc()
	return code + " " + err.Error()
}

// newReply returns a replyFunc that calls writeResult unless the operation failed.
func newReply(writeResult func(output *resp.Writer, s *batchOperation)) replyFunc {
	return func(o *output, s *batchOperation) {
		if s.err != nil {
			o.writeFailure(s.err)
		} else {
			writeResult(&o.Writer, s)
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

func replyValue(o *output, s *batchOperation) {
	switch {
	case s.err != nil:
		o.writeFailure(s.err)
	case !s.result.Found:
		o.missCount++
		o.WriteNull()
	default:
		o.hitCount++
		o.writeValue(s.result.Value)
	}
}

// replyNothing is the reply of a transaction's step whose result the client does not see.
func replyNothing(*output, *batchOperation) {}

// replyArrayOfValue is the reply of an MGET of one key. Clients would read an error within an array as a value.
func replyArrayOfValue(o *output, s *batchOperation) {
	if s.err == nil {
		o.WriteArrayHeader(1)
	}
	replyValue(o, s)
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

// newRangeReply returns the reply of GETRANGE. A negative offset counts from the end of the value.
func newRangeReply(first, last int64) replyFunc {
	return newReply(func(output *resp.Writer, s *batchOperation) {
		size := int64(len(s.result.Value))
		resolveOffset := func(offset int64) int64 { return max(offset+size*countIf(offset < 0), 0) }
		end := min(resolveOffset(last), size-1) + 1
		if first < 0 && first > last {
			end = 0
		}
		output.WriteBulk(s.result.Value[min(resolveOffset(first), end):end])
	})
}

// newExpiryReply returns the reply of the TTL family.
func newExpiryReply(format expiryFormat) replyFunc {
	return newReply(func(output *resp.Writer, s *batchOperation) {
		expiry := s.result.ExpiresAt
		if s.view != nil {
			s.view.UseExpiry(s.request.Key)
		}
		if !s.result.Found || expiry == 0 {
			output.WriteInteger(countIf(s.result.Found) - 2)
			return
		}
		expiry = max(expiry-s.getExpiryOrigin(format), 0)
		output.WriteInteger(int64((uint64(expiry) + uint64(format.unit/2)) / uint64(format.unit)))
	})
}

// keyCounter combines the results of DEL or EXISTS.
type keyCounter struct {
	foundCount int64
	err        error
}

func addToKeyCount(o *output, s *batchOperation) {
	o.keyCounter.foundCount += countIf(s.result.Found)
	o.keyCounter.err = cmp.Or(o.keyCounter.err, s.err)
}

// replyKeyCount is the reply of the command's last key.
func replyKeyCount(o *output, s *batchOperation) {
	addToKeyCount(o, s)
	if total := o.keyCounter; total.err == nil {
		o.WriteInteger(total.foundCount)
	} else {
		o.writeFailure(total.err)
	}
	o.keyCounter = keyCounter{}
}
