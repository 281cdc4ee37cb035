package gateway

import (
	"bytes"

	"github.com/hollowbrook/hollowbrook/internal/access/budget"
)

// minFlushSize replaces outputFlushSize while memory is short. Every connection may hold replies of this size.
const minFlushSize = 4 << 10

// maxReplyGrowth bounds the spare capacity of a large reply.
const maxReplyGrowth = 2 << 20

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
	literals := c.reply()
	isLarge := len(literals.Buffer)-replyStart >= largeValueSize
	// The small steps of append would leave four times the reply as garbage, and allocate before they reserve.
	addedCapacity := 0
	if isLarge && cap(literals.Buffer)-len(literals.Buffer) < largeValueSize/2 {
		addedCapacity = min(cap(literals.Buffer), maxReplyGrowth)
	}
	switch connection := c.connection; {
	case c.run != nil:
		if !c.run.canContinue() {
			return false
		} else if addedCapacity == 0 || !c.server.budget.Reserve(addedCapacity, budget.Large) {
			return true // The next element, if there is one, needs less.
		}
		c.run.reservedBytes += addedCapacity
	case isLarge:
		growth := max(connection.getBufferBytes()+addedCapacity-connection.chargedBytes, 0)
		if growth > 0 && !c.server.budget.Reserve(growth, budget.Large) {
			literals.Buffer = bytes.Clone(literals.Buffer[:replyStart])
			connection.settleMemory()
			c.replyNotApplied(errNoMemory)
			return false
		}
		connection.chargedBytes += growth
	}
	if addedCapacity > 0 {
		literals.Buffer = append(make([]byte, 0, cap(literals.Buffer)+addedCapacity), literals.Buffer...)
	}
	return true
}
