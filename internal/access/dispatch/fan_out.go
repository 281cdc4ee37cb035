package dispatch

import (
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The waiters of one task receive about maxFanOutBytes, so that a large value with many waiters delays no other
// operation. Each counts as fanOutOverhead more than its value.
const (
	maxFanOutBytes = maxUnprocessedFrameBytes
	fanOutOverhead = 512
)

// sharedOutcome is the outcome of a [mergedRequest], with the stages of its result.
type sharedOutcome struct {
	result                wire.Result
	err                   error
	sendTime, receiveTime time.Duration
	stages                wire.NodeStages
	// isRetained is set if the value is immutable, and valid after the current task.
	isRetained bool
}

// newOutcome returns the outcome of c from the arguments of its callback.
func (e *Engine) newOutcome(c *call, result *wire.Result, err error) sharedOutcome {
	outcome := sharedOutcome{err: err, sendTime: c.sendTime, receiveTime: e.receiveTime, stages: e.response.Stages}
	if err == nil {
		outcome.result = *result
	}
	return outcome
}

// getOwnedBytes returns the memory of a pending request's value. Delegated requests share theirs, and own none.
func (r *mergedRequest) getOwnedBytes() int64 {
	if r.delegated != nil {
		return 0
	}
	return int64(len(r.outcome.result.Value))
}

// fanOut passes the outcomes of merged requests to their waiters.
type fanOut struct {
	// taskBytes is what the current task has passed.
	taskBytes int
	// pending has the requests whose remaining waiters a scheduled task serves, in turn. Their values are
	// retained, and inbox.byteCount includes those that they own.
	pending fifo[*mergedRequest]
	// result is the copy of a result that the current waiter receives.
	result wire.Result
}

// startFanOut passes the outcome of request, whose value may be valid only during this call, to its waiters.
func (e *Engine) startFanOut(request *mergedRequest) {
	isDeferred := request.outcome.isRetained && e.merger.fanOut.taskBytes >= maxFanOutBytes
	if !isDeferred && e.notifyWaiters(request) {
		return
	}
	request.outcome.retainValue()
	e.inbox.byteCount.Add(request.getOwnedBytes())
	pending := &e.merger.fanOut.pending
	pending.pushBack(request)
	if pending.getLength() == 1 {
		e.executor.Submit(func() { e.runTask(e.continueFanOut) })
	}
}

func (e *Engine) continueFanOut() {
	pending := &e.merger.fanOut.pending
	for pending.getLength() > 0 && e.merger.fanOut.taskBytes < maxFanOutBytes {
		request := pending.popFront()
		if size := request.getOwnedBytes(); e.notifyWaiters(request) {
			e.inbox.byteCount.Add(-size)
		} else {
			pending.pushBack(request)
		}
	}
	if pending.getLength() > 0 {
		e.executor.Submit(func() { e.runTask(e.continueFanOut) })
	}
}

// notifyWaiters passes the outcome of request to at least one waiter, and to further ones while the task has capacity.
// A failure goes to all, because an eviction needs their memory. If none remains, it recycles request and returns true.
func (e *Engine) notifyWaiters(request *mergedRequest) (isDone bool) {
	f := &e.merger.fanOut
	outcome := &request.outcome
	e.receiveTime = outcome.receiveTime
	e.response.Stages = outcome.stages
	for c := request.waiters.first; c != nil; c = request.waiters.first {
		if outcome.err != nil {
			e.reportOutcome(c, 0, nil, outcome.err)
		} else {
			f.result = outcome.result
			f.result.Sequence = c.sequence
			c.sendTime = max(outcome.sendTime, c.submitTime)
			e.answeredCall = c
			e.reportOutcome(c, 0, &f.result, nil)
			if c.isSampled {
				e.recordStages()
			}
		}
		e.finishCall(c)
		f.taskBytes += len(outcome.result.Value) + fanOutOverhead
		if f.taskBytes >= maxFanOutBytes && outcome.err == nil {
			break
		}
	}
	f.result.Value = nil
	if request.waiters.count > 0 {
		return false
	}
	request.outcome = sharedOutcome{}
	if len(e.merger.freeRequests) < maxFreeReadCount {
		e.merger.freeRequests = append(e.merger.freeRequests, request)
	}
	return true
}
