package datapath

import (
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	// minCountedResultSize is above the results of a batch of writes that return no values.
	minCountedResultSize = 16 << 10
	// maxUnreadResultSize is the size of a connection's results in one entry from which its peer must read them
	// before its unserved operations run.
	maxUnreadResultSize = 1 << 20
)

// connResultSizes is the flow control of write results, which may be the only copies of their values. The store
// leaves the rest of an entry unserved once it has read a bounded size of values. If the leader dispatched that rest
// again, one request could cause any amount of results. A refusal follows the results on each hop, so the client's
// resend shows that it has read them. The sessions of a connection count together, because they share a gateway's
// memory.
type connResultSizes map[transport.Conn]int

func (s *connResultSizes) addResults(conn transport.Conn, size int) {
	if size < minCountedResultSize {
		return
	}
	if *s == nil {
		*s = connResultSizes{}
	}
	(*s)[conn] += size
}

func (s *connResultSizes) getUnservedCause(conn transport.Conn) unservedCause {
	if (*s)[conn] >= maxUnreadResultSize {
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
