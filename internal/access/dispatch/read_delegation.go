package dispatch

import (
	"bytes"
	"errors"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A repeated read is delegated for hotResultAge after a result of at least minDelegatedSize. A smaller result costs the
// leader less than a delegation costs the gateway, and a rarer read would seldom find an equal one.
const (
	minDelegatedSize = 1 << 10
	hotResultAge     = 20 * time.Millisecond
)

// readDelegation lets the engines of one process share the requests of hot reads with large results.
//
// Each such read has one owner among them. The others submit their merged requests to it as ordinary reads, at the end
// of the task that created them. No waiter joins afterwards, and the owner merges by the same rule, so the reads stay
// linearizable. Only the owner holds requests: a second hold would add a round trip.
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

// delegatedOutcome is an owner's answer to request, unless that has another delegationID by now.
type delegatedOutcome struct {
	request      *mergedRequest
	delegationID uint64
	outcome      sharedOutcome
}

// ShareHotReads makes engines send one request for the equal reads of all of them, if those are frequent and have large
// results. The engines must have one Config.Stamps and one role, and must not have been used.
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
	if last.hash != read.hash || e.now-last.time > hotResultAge {
		return e
	}
	read.resultSize = last.size
	return d.engines[(read.hash*d.engines[0].merger.multiplier>>32)%uint64(len(d.engines))]
}

// delegateRequests submits the requests of the current task to their owners. e itself sends those that are refused.
func (e *Engine) delegateRequests() {
	d := &e.delegation
	for c := d.unsent.first; c != nil; c = d.unsent.first {
		d.unsent.unlink(c)
		request := c.merged
		owner := request.owner
		delegationID := e.counters.delegatedReads.Add(1)
		answer := delegatedOutcome{request: request, delegationID: delegationID}
		delegated := c.cloneRead(owner.delegation.caller)
		delegated.callback = func(_ uint64, result *wire.Result, err error) {
			answer.outcome = owner.retainOutcome(result, err)
			e.inbox.addDelegatedOutcome(answer)
		}
		if owner.inbox.submitCall(delegated) != nil {
			e.routeCall(c)
			continue
		}
		request.delegationID = delegationID
		request.read.latest = nil
		d.pending.link(c)
	}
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
	if c == nil || request.delegationID != answer.delegationID { // The request has expired.
		return
	}
	if errors.Is(answer.outcome.err, ErrClosed) {
		request.delegationID = 0
		e.requeueCall(c)
		return
	}
	e.finishMergedRequest(request, answer.outcome)
	e.finishCall(c)
}
