package gateway

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
)

// minFlushSize replaces outputFlushSize while memory is short. Every connection may hold replies of this size.
const minFlushSize = 4 << 10

// getFlushSize returns the bytes of replies that move towards the socket before a connection builds more.
func (s *Server) getFlushSize() int {
	if s.budget.IsShort() {
		return minFlushSize
	}
	return outputFlushSize
}

// reserveReply follows each element of a reply that can be far larger than its command, and that begins at replyStart
// of the scope's writer. It reports whether the budget has capacity for the reply so far. Otherwise it has refused the
// command, or the whole atomic scope, of which nothing has been submitted.
//
// It does not wait, because the replies that wait would hold the memory that each of them needs.
func (c *scope) reserveReply(replyStart int) bool {
	if c.run != nil {
		return c.run.canContinue()
	}
	connection := c.connection
	literals := c.reply()
	if len(literals.Buffer)-replyStart >= largeValueSize {
		growth := max(connection.getBufferBytes()-connection.chargedBytes, 0)
		if growth > 0 && !c.server.budget.Reserve(growth, budget.Large) {
			literals.Buffer = bytes.Clone(literals.Buffer[:replyStart])
			connection.settleMemory()
			c.replyNotApplied(errNoMemory)
			return false
		}
		connection.chargedBytes += growth
	}
	return true
}
