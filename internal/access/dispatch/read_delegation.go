package dispatch

import (
	"bytes"
	"errors"
	"sync/atomic"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A repeated read is delegated if its own engine would hold it, and for hotResultAge after a result of at least
// minDelegatedSize. A rarer read would seldom find an equal one. hotResultAge exceeds the longest hold.
const (
	minDelegatedSize = 1 << 10
	hotResultAge     = 100 * time.Millisecond
)

// readDelegation lets the engines of one process share the requests of hot reads.
//
// Each such read has one owner among them. The others submit their merged requests to it as ordinary reads, at the end
// of the task that created them. Further waiters join such a request until the owner closes it, which precedes the
// send, so the reads stay linearizable. Only the owner holds requests: a second hold would add a round trip.
type readDelegation struct {
	// engines is the same in each of them, and empty for a lone engine.
	engines []*Engine
	// caller submits the requests of the other engines.
	caller *Caller
	// largeResults has the last large result of a repeated read, at the index of its bucket.
	largeResults [1 << readBucketBits]largeResult
	// unsent has the calls of the current task's requests, and pending those that their owners have.
	unsent, pending callList
}

type largeResult struct {
	hash uint64
	size int
	time time.Duration
}

// delegatedRequest is what an engine shares with the owner of one of its requests.
type delegatedRequest struct {
	// readCount is the number of equal reads that the engine had in flight.
	readCount int
	// minDeadline and maxDeadline are those of the waiters at the time of the delegation.
	minDeadline, maxDeadline time.Duration
	// isClosed is set by the owner before it can send the request.
	isClosed atomic.Bool
}

// delegatedOutcome is an owner's answer to request, unless that has another delegated by now.
type delegatedOutcome struct {
	request   *mergedRequest
	delegated *delegatedRequest
	outcome   sharedOutcome
}

// ShareHotReads makes engines send one request for the equal reads of all of them, if those are frequent. The engines
// must have one Config.Stamps and one role, and must not have been used.
func ShareHotReads(engines []*Engine) {
	for _, e := range engines {
		e.delegation.engines = engines
		e.delegation.caller = e.NewCaller(nil)
	}
}

// recordResultSize notes that read has had a result of size bytes.
func (e *Engine) recordResultSize(read *repeatedRead, size int) {
	read.resultSize = size
	if size >= minDelegatedSize {
		e.delegation.largeResults[e.merger.getBucketIndex(read.hash)] = largeResult{hash: read.hash, size: size, time: e.now}
	}
}

// findOwner returns the engine that sends the requests of read, which may be e. It restores the size of a hot result.
func (e *Engine) findOwner(read *repeatedRead) *Engine {
	d := &e.delegation
	if len(d.engines) <= 1 {
		return e
	}
	last := &d.largeResults[e.merger.getBucketIndex(read.hash)]
	if last.hash == read.hash && e.now-last.time <= hotResultAge {
		read.resultSize = last.size
	} else if !read.shouldHold(read.readCount) {
		return e
	}
	return d.engines[(read.hash*d.engines[0].merger.multiplier>>32)%uint64(len(d.engines))]
}

// delegateRequests submits the requests of the current task to their owners. e itself sends those that are refused.
func (e *Engine) delegateRequests() {
	d := &e.delegation
	for c := d.unsent.first; c != nil; c = d.unsent.first {
		d.unsent.unlink(c)
		request := c.merged
		owner := request.owner
		e.counters.delegatedReads.Add(1)
		delegated := &delegatedRequest{
			readCount: request.read.readCount, minDeadline: request.minDeadline, maxDeadline: c.deadline,
		}
		answer := delegatedOutcome{request: request, delegated: delegated}
		clone := c.cloneRead(owner.delegation.caller)
		clone.delegated = delegated
		clone.callback = func(_ uint64, result *wire.Result, err error) {
			answer.outcome = owner.retainOutcome(result, err)
			e.inbox.addDelegatedOutcome(answer)
		}
		if owner.inbox.submitCall(clone) != nil {
			e.routeCall(c)
			continue
		}
		request.delegated = delegated
		d.pending.link(c)
	}
}

// admitDelegation leaves the request of another engine open while c, which stands for it here, is held. It runs
// in the task that admits c, before any send.
func (e *Engine) admitDelegation(c *call) {
	if request := c.merged; request != nil && request.call.list == &e.merger.held {
		request.heldDelegations = append(request.heldDelegations, c.delegated)
		return
	}
	c.delegated.isClosed.Store(true)
}

func (r *mergedRequest) closeHeldDelegations() {
	for _, delegated := range r.heldDelegations {
		delegated.isClosed.Store(true)
	}
	r.heldDelegations = nil
}

// retainOutcome returns the arguments of the current callback in a form that outlasts it. The waiters of one request
// share one copy of the value.
func (e *Engine) retainOutcome(result *wire.Result, err error) sharedOutcome {
	if err != nil {
		return sharedOutcome{err: err}
	}
	if c := e.answeredCall; c.isWaiter() {
		c.merged.outcome.retainValue()
		return c.merged.outcome
	}
	outcome := e.newOutcome(e.answeredCall, result, nil)
	outcome.retainValue()
	return outcome
}

func (o *sharedOutcome) retainValue() {
	if !o.isRetained {
		o.result.Value = bytes.Clone(o.result.Value)
		o.isRetained = true
	}
}

func (e *Engine) handleDelegatedOutcome(answer *delegatedOutcome) {
	request := answer.request
	c := request.call
	if c == nil || request.delegated != answer.delegated { // The request has expired.
		return
	}
	// The owner does not know the deadlines of the waiters that have joined since the delegation.
	if err := answer.outcome.err; errors.Is(err, ErrClosed) || err != nil && c.deadline > answer.delegated.maxDeadline {
		request.delegated = nil
		e.requeueCall(c)
		return
	}
	e.finishMergedRequest(request, answer.outcome)
	e.finishCall(c)
}
