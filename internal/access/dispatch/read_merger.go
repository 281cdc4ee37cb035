package dispatch

import (
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const (
	readBucketBits = 11
	// maxBucketLength bounds a search, whatever keys a client chooses.
	maxBucketLength = 4

	// A read weighs 1, and 1 more for each bytesPerReadWeight of its operation and result. While equal reads of
	// minHoldWeight are in flight, the next request is held until they are answered, or until getHoldEnd. So a few
	// callers wait for nothing, and any number of them cost the leader a bounded rate of requests.
	bytesPerReadWeight = 1 << 10
	minHoldWeight      = 8
	// A result of roundTripHoldSize is held for a whole round trip, and a smaller one for its share of that.
	roundTripHoldSize = 4 << 10
	// holdInterval is the resolution of getHoldEnd, and the earliest end of a hold by time.
	holdInterval = 5 * time.Millisecond

	// Waiters take at most 1/waiterMemoryDivisor of the engine's memory, because they are in no flow to evict from.
	waiterMemoryDivisor = 4
	maxFreeReadCount    = 256
)

// readMerger lets equal gets, multi-gets and scans share one request.
//
// A read joins only a request that has no sequence, and so no attempt whose result the engine would accept. The leader
// therefore runs the request after each of its waiters began, and before any of them ends: merged reads are
// linearizable. A request that was sent may have run before a write that the new read has to see.
type readMerger struct {
	buckets [1 << readBucketBits]readBucket
	// multiplier is random and odd, so that no client can choose the bucket of a key.
	multiplier uint64
	// held has the calls of the held requests, in the order of their holdCheckTime.
	held callList
	// sharedCaller is the caller of the requests with several waiters. It never departs, and goes first in a backlog.
	sharedCaller *Caller
	waiterBytes  int
	fanOut       fanOut
	freeReads    []*repeatedRead
	freeRequests []*mergedRequest
}

// readBucket detects repetitions. A read that is not repeated only overwrites lastHash.
type readBucket struct {
	lastHash uint64
	first    *repeatedRead
}

// repeatedRead is the state of one operation while it has unfinished requests.
type repeatedRead struct {
	hash    uint64
	encoded []byte
	next    *repeatedRead
	// latest is the last request, or nil if that has finished.
	latest *mergedRequest
	// requestCount is the number of unfinished requests, and readCount the sum of their readCount.
	requestCount, readCount int
	// resultSize is that of the last result's value.
	resultSize int
}

// mergedRequest is a call of the engine itself, and the reads that wait for its outcome. Its deadline is their latest.
type mergedRequest struct {
	read *repeatedRead
	// call is nil once it has an outcome.
	call    *call
	waiters callList
	// joinCount includes the waiters that have expired. readCount also includes the reads that the waiters from other
	// engines stand for.
	joinCount, readCount int
	// minDeadline is the earliest deadline of the waiters.
	minDeadline, holdCheckTime time.Duration
	// heldDelegations belong to waiters from other engines. It is empty unless the request is held.
	heldDelegations []*delegatedRequest
	// passesBacklog is set until the next attempt.
	passesBacklog bool
	// owner is the engine that sends the request. delegated is nil until another engine has accepted it.
	owner     *Engine
	delegated *delegatedRequest
	callback  Callback
	outcome   sharedOutcome
}

func (c *call) isMergeable() bool {
	opcode := c.getOpcode()
	isRead := opcode == wire.OpGet || opcode == wire.OpMultiGet || opcode == wire.OpScan
	return isRead && len(c.operations) == 1 && c.route != nil
}

func (c *call) isWaiter() bool { return c.merged != nil && c.merged.call != c }

// cloneRead returns a call of caller with the operation and the deadline of c, and no callback.
func (c *call) cloneRead(caller *Caller) *call {
	clone := newCall(caller, c.deadline, len(c.encoded))
	clone.encoded = append(clone.encoded, c.encoded...)
	clone.endOperation(c.getOpcode())
	return clone
}

func (m *readMerger) getBucketIndex(hash uint64) uint64 {
	return hash * m.multiplier >> (64 - readBucketBits)
}

func (m *readMerger) getBucket(hash uint64) *readBucket { return &m.buckets[m.getBucketIndex(hash)] }

// findRepeatedRead returns the state of the operation encoded, or nil unless that has occurred recently.
func (m *readMerger) findRepeatedRead(encoded []byte) *repeatedRead {
	hash := wire.HashArguments(encoded)
	bucket := m.getBucket(hash)
	length := 0
	for read := bucket.first; read != nil; read = read.next {
		if read.hash == hash && wire.HasEqualArguments(read.encoded, encoded) {
			return read
		}
		length++
	}
	if bucket.lastHash != hash || length >= maxBucketLength {
		bucket.lastHash = hash
		return nil
	}
	read := takeFree(&m.freeReads)
	*read = repeatedRead{hash: hash, encoded: append(read.encoded[:0], encoded...), next: bucket.first}
	bucket.first = read
	return read
}

func (m *readMerger) removeRead(read *repeatedRead) {
	link := &m.getBucket(read.hash).first
	for *link != read {
		link = &(*link).next
	}
	*link = read.next
	read.next = nil
	if cap(read.encoded) <= maxRecycledCallSize && len(m.freeReads) < maxFreeReadCount {
		m.freeReads = append(m.freeReads, read)
	}
}

// takeFree removes the last of free, or returns a new value.
func takeFree[T any](free *[]*T) *T {
	last := len(*free) - 1
	if last < 0 {
		return new(T)
	}
	taken := (*free)[last]
	*free = slices.Delete(*free, last, last+1)
	return taken
}

// shouldHold reports whether a request should wait, while inFlightCount equal reads are in earlier ones.
func (r *repeatedRead) shouldHold(inFlightCount int) bool {
	return inFlightCount*(1+(len(r.encoded)+r.resultSize)/bytesPerReadWeight) >= minHoldWeight
}

// getHoldEnd follows the group's latency. With a fixed hold, a leader whose link is saturated by the results would
// receive requests at the same rate, and its queue would grow without bound. Each waiter keeps time for two attempts.
func (r *mergedRequest) getHoldEnd() time.Duration {
	latency := r.call.route.group.latency
	holdTime := latency * time.Duration(min(r.read.resultSize, roundTripHoldSize)) / roundTripHoldSize
	return min(r.call.submitTime+holdTime, r.minDeadline-2*latency)
}

// canAddWaiter reports whether every attempt whose result can end r has yet to be sent, and whether the engine that
// holds r would allow for the deadline of c.
func (r *mergedRequest) canAddWaiter(c *call) bool {
	if r.delegated != nil {
		return c.deadline >= r.delegated.minDeadline && !r.delegated.isClosed.Load()
	}
	return r.call.session == nil
}

// mergeRead makes c, which is tracked and in no list, a waiter if it is a repeated read, and reports whether it did.
func (e *Engine) mergeRead(c *call) bool {
	m := &e.merger
	if !c.isMergeable() || m.waiterBytes > e.maxPendingBytes/waiterMemoryDivisor {
		return false
	}
	read := m.findRepeatedRead(c.encoded)
	if read == nil {
		return false
	}
	if read.latest == nil || !read.latest.canAddWaiter(c) {
		e.startMergedRequest(read, c)
	}
	request := read.latest
	c.merged = request
	request.waiters.link(c)
	request.joinCount++
	readCount := 1
	deadline := c.deadline
	if c.delegated != nil {
		readCount = c.delegated.readCount
		deadline = c.delegated.minDeadline
	}
	request.minDeadline = min(request.minDeadline, deadline)
	request.readCount += readCount
	read.readCount += readCount
	m.waiterBytes += int(c.size)
	if c.deadline > request.call.deadline {
		e.deadlines.setDeadline(request.call, c.deadline)
	}
	if count := request.joinCount; count > 1 && count&(count-1) == 0 {
		e.promoteRequest(request)
	}
	return true
}

func (e *Engine) startMergedRequest(read *repeatedRead, first *call) {
	m := &e.merger
	request := takeFree(&m.freeRequests)
	if request.callback == nil {
		request.callback = func(_ uint64, result *wire.Result, err error) {
			e.finishMergedRequest(request, e.newOutcome(request.call, result, err))
		}
	}
	c := first.cloneRead(first.caller)
	c.callback = request.callback
	c.submitTime = e.now
	c.route = first.route
	c.merged = request
	*request = mergedRequest{
		read: read, call: c, minDeadline: c.deadline, owner: e.findOwner(read), callback: request.callback,
	}
	read.latest = request
	read.requestCount++
	e.trackCall(c)
	if request.owner == e && !read.shouldHold(read.readCount) {
		e.queueOnRoute(c, c.route)
		return
	}
	c.route.group = e.getGroup(c.route.ServingGroup())
	if request.owner != e {
		e.delegation.unsent.link(c)
		return
	}
	e.holdRequest(c)
	e.scheduleTimer(request.holdCheckTime)
}

func (e *Engine) holdRequest(c *call) {
	c.merged.holdCheckTime = e.now + holdInterval
	e.merger.held.link(c)
}

// promoteRequest follows each doubling of the waiters of request, and gives it an attempt past the backlog of its
// route. That backlog may be one of writes, which a leader sheds separately, and one attempt serves all waiters.
func (e *Engine) promoteRequest(request *mergedRequest) {
	c := request.call
	c.caller = e.merger.sharedCaller
	request.passesBacklog = true
	if c.list.flow != nil {
		c.list.remove(c)
		e.routeCall(c)
	}
}

func (e *Engine) releaseRequest(c *call) {
	e.merger.held.unlink(c)
	c.merged.closeHeldDelegations()
	e.routeCall(c)
}

// releaseOverdueRequests ends the holds that would pass their getHoldEnd before the next check.
func (e *Engine) releaseOverdueRequests() {
	held := &e.merger.held
	for c := held.first; c != nil && c.merged.holdCheckTime <= e.now; c = held.first {
		if e.now+holdInterval > c.merged.getHoldEnd() {
			e.releaseRequest(c)
			continue
		}
		held.unlink(c)
		e.holdRequest(c)
	}
	if held.first != nil {
		e.scheduleTimer(held.first.merged.holdCheckTime)
	}
}

// finishMergedRequest handles the outcome of the call of request.
func (e *Engine) finishMergedRequest(request *mergedRequest, outcome sharedOutcome) {
	m := &e.merger
	read := request.read
	read.requestCount--
	read.readCount -= request.readCount
	request.closeHeldDelegations()
	e.counters.mergedReads.Add(uint64(request.joinCount - 1))
	if outcome.err == nil {
		e.recordResultSize(read, len(outcome.result.Value))
	}
	switch latest := read.latest; {
	case read.requestCount == 0:
		m.removeRead(read)
	case latest == request:
		read.latest = nil
	case latest != nil && latest.call.list == &m.held && !read.shouldHold(read.readCount-latest.readCount):
		e.releaseRequest(latest.call)
	}
	request.outcome = outcome
	request.call.merged = nil
	request.call = nil
	request.read = nil
	e.startFanOut(request)
}
