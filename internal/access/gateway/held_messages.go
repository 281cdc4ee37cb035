package gateway

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A message often tells its receivers to read what was just written, so it applies after the earlier commands of its
// connection. A batch holds its messages back until those have finished, and then submits them together.

// channelHashMask gives a channel another chain than the key with its name, which a message does not change.
const channelHashMask = 0x9e3779b97f4a7c15

// hasOtherCommands reports whether b has an operation that is no message.
func (b *batch) hasOtherCommands() bool { return !b.isPlain() || b.messageCount < len(b.operations) }

// hasUnfinishedCommands reports whether a submitted command other than PUBLISH may not have applied yet.
func (p *pipeline) hasUnfinishedCommands() bool {
	return slices.ContainsFunc(p.queue, (*batch).hasOtherCommands)
}

// holdChain replaces the submission of the chain that starts at first, if that has messages which may have to wait.
func (b *batch) holdChain(first int) (isHeld bool) {
	isMessage := b.operations[first].request.Opcode == wire.OpPublish
	if !isMessage || !b.hasOtherCommands() && !b.connection.pipeline.hasUnfinishedCommands() {
		return false
	}
	for s := range b.iterateChain(first) {
		s.isHeld = true
		s.isRepeatable = true
		b.heldCount++
	}
	return true
}

// releaseDueMessages calls releaseMessages for the first batch of the queue, once that has finished or is slow. It
// reports whether it has submitted any.
func (p *pipeline) releaseDueMessages() (hasSubmitted bool) {
	if len(p.queue) == 0 || p.queue[0].heldCount == 0 {
		return false
	}
	b := p.queue[0]
	isDue := b.pendingCount.Load() == 0 || b.getAge() >= firstPollInterval
	return isDue && b.releaseMessages(p.server.platform.Monotonic())
}

// releaseMessages submits the held messages that follow no unfinished operation of b. No earlier batch may have
// another unfinished command.
func (b *batch) releaseMessages(now time.Duration) (hasSubmitted bool) {
	c := b.connection
	end := 0
	for ; end < len(b.operations); end++ {
		s := &b.operations[b.operations[end].source]
		isAbandoned := c.writer.isBroken && s.isDeferrable
		if !s.isHeld && !s.isFinished.Load() && !isAbandoned {
			break
		}
	}
	var refusal error
	if now > c.server.getStartLimit(b.deadline) {
		refusal = errExpired
	}
	for first := range end {
		if !b.operations[first].isHeld {
			continue
		}
		for s := range b.iterateChain(first) {
			s.isHeld = false
			b.heldCount--
			if s.next >= end { // The rest becomes a chain of its own, which follows the end of this one.
				s.next = 0
			}
		}
		b.submitChain(first, b.deadline, refusal)
		hasSubmitted = true
	}
	return hasSubmitted
}
