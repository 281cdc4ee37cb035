package gateway

import (
	"github.com/hollowbrook/hollowbrook/internal/access/budget"
	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
)

func (p *pipeline) hasFinishedBatch() bool {
	return len(p.queue) > 0 && p.queue[0].pendingCount.Load() == 0
}

// collectReplies moves the replies of the finished batches at the front of the queue to the output.
func (p *pipeline) collectReplies() {
	for p.releaseDueMessages(); p.hasFinishedBatch(); {
		b := p.queue[0]
		switch t := b.transaction; {
		case p.releaseDueMessages():
		case t != nil && len(t.earlierParts) > 0 && (t.isTooLarge || t.err != nil):
			b.splitParts()
		case t != nil && t.isTooLarge:
			b.repeatTransaction()
		case b.writeReplies():
			p.retireFirstBatch()
		case len(b.jobs) > 0:
			b.repeatPostponedJobs()
		default:
			b.repeatDeferredOperations()
		}
	}
}

func (p *pipeline) retireFirstBatch() {
	b := p.queue[0]
	p.queue[0] = nil
	if len(p.queue) == 1 {
		p.queue = p.queue[:0]
	} else {
		p.queue = p.queue[1:]
	}
	p.retireBatch(b)
}

// hasEarlyReply reports whether the next reply is ready, and is not the last of its batch. That one must follow
// checkBacklog.
func (p *pipeline) hasEarlyReply() bool {
	if !p.mayHaveEarlyReply() {
		return false
	}
	b := p.queue[0]
	return b.operations[b.operations[b.replyIndex].source].isFinished.Load()
}

func (p *pipeline) mayHaveEarlyReply() bool {
	if len(p.queue) == 0 || p.connection.writer.isBroken {
		return false
	}
	b := p.queue[0]
	return b.transaction == nil && b.replyIndex < len(b.operations)-1
}

// collectEarlyReplies moves the finished replies at the start of an unfinished batch to the output.
func (p *pipeline) collectEarlyReplies() {
	for p.hasEarlyReply() {
		p.queue[0].writeNextReply()
	}
}

// writeReplies moves the replies of b to the output. It returns false at a deferred operation or a postponed job.
func (b *batch) writeReplies() (isComplete bool) {
	c := b.connection
	if b.transaction != nil && b.transaction.err != nil {
		b.writeTransactionFailure()
	}
	for b.replyIndex < len(b.operations) && !c.writer.isBroken {
		source := &b.operations[b.operations[b.replyIndex].source]
		isPostponed := len(b.jobs) > 0 && !source.isFinished.Load()
		if isPostponed || source.deferredSize.Load() > 0 {
			return false
		}
		b.writeNextReply()
		yieldPeriodically(b.replyIndex)
	}
	if c.writer.isBroken && b.findDeferredChain() >= 0 { // Later writes of its key must not apply without it.
		return false
	}
	if end := len(b.literals.Buffer); end > b.literalStart {
		c.writer.limitOutput()
		b.writeLiterals(end)
	}
	return true
}

// writeLiterals moves the literal replies before end to the output. It does not copy large ones, so reset must not
// reuse their buffer.
func (b *batch) writeLiterals(end int) {
	o := &b.connection.output
	literals := b.literals.Buffer[b.literalStart:end]
	b.literalStart = end
	o.writeEncoded(literals)
	if len(literals) >= largeValueSize {
		o.chunkBytes += len(literals)
	}
}

func (b *batch) writeNextReply() {
	c := b.connection
	s := &b.operations[b.replyIndex]
	source := &b.operations[s.source]
	b.hasFailure = b.hasFailure || source.err != nil
	c.writer.limitOutput()
	b.writeLiterals(s.literalEnd)
	s.reply(&c.output, source)
	b.releaseValue(source)
	b.replyIndex++
}

// releaseValue follows each reply from the result of s. After the last, the output owns a large value.
func (b *batch) releaseValue(s *batchOperation) {
	c := b.connection
	size := len(s.result.Value)
	b.largestValueSize = max(b.largestValueSize, size)
	s.sharedCount--
	if s.sharedCount < 0 && size >= largeValueSize {
		s.result.Value = nil
		b.addValueBytes(-size)
		c.chargedBytes += size
		c.output.chunkBytes += size
	} else if len(b.jobs) > 0 { // It frees space for the replies of postponed jobs.
		b.releaseValueBytes(cap(s.result.Value))
		s.result.Value = nil
	}
}

// findDeferredChain returns the index at which the first deferred chain starts, or -1.
func (b *batch) findDeferredChain() int {
	for index := range b.operations {
		if b.operations[index].isDeferredChain() {
			return index
		}
	}
	return -1
}

// repeatDeferredOperations frees the output, and submits the next deferred gets and chains of b with memory reserved
// for their values.
func (b *batch) repeatDeferredOperations() {
	c := b.connection
	c.writer.writeOutput()
	first := b.operations[b.replyIndex].source
	if b.operations[first].deferredSize.Load() == 0 { // No reply is written any more.
		first = b.findDeferredChain()
	}
	indexes := []int{first}
	var refusal error
	if size := int(b.operations[first].deferredSize.Load()); c.waitForMemory(size, getLevel(size)) {
		for index := first + 1; index < len(b.operations); index++ {
			s := &b.operations[index]
			deferredSize := int(s.deferredSize.Load())
			if deferredSize == 0 {
				continue
			}
			isReserved := size < targetValueBytes && c.server.budget.Reserve(deferredSize, budget.Optional) ||
				s.isDeferredChain() && c.server.reserveLargestValues(deferredSize)
			if !isReserved {
				break
			}
			size += deferredSize
			indexes = append(indexes, index)
		}
		for _, index := range indexes {
			if s := &b.operations[index]; s.isDeferrable {
				b.addValueBytes(int(s.deferredSize.Load()))
				b.reservedBytes += int(s.deferredSize.Load())
			}
		}
	} else {
		refusal = &dispatch.Error{Cause: errNoMemory}
	}
	b.submitTime = c.server.platform.Monotonic()
	b.pendingCount.Store(1)
	for _, index := range indexes {
		s := &b.operations[index]
		if s.isDeferredChain() {
			b.repeatChain(index, b.submitTime, refusal)
			continue
		}
		s.deferredSize.Store(0)
		s.isDeferrable = false
		s.request.Limit = 0
		b.submitChain(index, c.backlog.getRepeatDeadline(b.submitTime, s.remainingTimeout), refusal)
	}
	b.pendingCount.Add(-1)
}
