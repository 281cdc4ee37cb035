package datapath

import "github.com/hollowbrook/hollowbrook/internal/protocol/wire"

const (
	// minCountedResultSize is above the results of a batch of writes that return no values.
	minCountedResultSize = 16 << 10
	// maxUnreadResultSize is the size of a session's results in one entry from which its client must read them before
	// its unserved operations run.
	maxUnreadResultSize = 1 << 20
)

// sessionResultSizes is the flow control of write results, which may be the only copies of their values. The store
// leaves the rest of an entry unserved once it has read a bounded size of values. If the leader dispatched that rest
// again, one request could cause any amount of results. A refusal follows the results on each hop, so the client's
// resend shows that it has read them.
type sessionResultSizes map[wire.SessionID]int

func (s *sessionResultSizes) addResults(session wire.SessionID, size int) {
	if size < minCountedResultSize {
		return
	}
	if *s == nil {
		*s = sessionResultSizes{}
	}
	(*s)[session] += size
}

func (s *sessionResultSizes) getUnservedCause(session wire.SessionID) unservedCause {
	if (*s)[session] >= maxUnreadResultSize {
		return causeUnreadResults
	}
	return causeNotOwned
}

// returnsPreviousValue reports whether an operation of the chain has [wire.FlagReturnPrevious].
func (c *operationChain) returnsPreviousValue() (returnsValue bool) {
	c.visitOperations(func(operation *wire.Operation) {
		returnsValue = returnsValue || operation.Flags&wire.FlagReturnPrevious != 0
	})
	return returnsValue
}
