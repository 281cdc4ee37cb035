package combiner

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A queue delegates a round of scripts to the leader of one key, the anchor, if other gateways contend for that key, or
// if a script keeps computing keys. The leader runs them on its own records, and commits their effects; see [wire.Run].
// All state of this file only selects where a round runs. See journal/design/scripts-at-the-leader.md.

const (
	// contentionMemory is how long a key counts as contended. A round in the gateway then finds out again.
	contentionMemory = 10 * time.Second
	// minContendedClaimCount is the number of jobs on a key from which one conflict shows contention.
	minContendedClaimCount = 4
	// minOneGroupJobCount is the number of scripts in a row with all keys on one group that end spansGroups.
	minOneGroupJobCount = 16
	// maxComputedLoadCount is the number of loads of unlisted keys that a job gets in the gateway.
	maxComputedLoadCount = 1
	// maxFailedRunCount is the number of failed runs in a row that count as a refusal.
	maxFailedRunCount = 8
	// Each commit earns its anchor one credit, and [delegatedRound.spendCredit] costs failureCredit.
	failureCredit = 4
	initialCredit = 2 * failureCredit
	maxCredit     = 8 * failureCredit
	// After a refusal, a script stays in the gateway for a time that doubles between these limits.
	minSuspension = 2 * time.Millisecond
	maxSuspension = 10 * time.Second
	// minLastingSuspension applies once an anchor has no credit.
	minLastingSuspension = 2 * time.Second
	// maxHintCount bounds each of the contended keys and the suspended scripts.
	maxHintCount = 256
)

// ScriptJob is a [Job] that may be able to run at a leader.
type ScriptJob interface {
	// DescribeCall sets call to what Run would run now, and reports whether that is one script.
	DescribeCall(call *Call) bool
	// SetReply replaces the effect of Run on the job, once a leader has committed its call.
	SetReply(reply []byte)
}

// LeaderStore is a cluster whose leaders evaluate runs.
type LeaderStore interface {
	// RunOperations runs independent operations, and waits for all their results. An error is a [*dispatch.Error].
	RunOperations(operations []wire.Operation, deadline time.Duration) ([]wire.Result, error)
	// TransactThrough is [Transactor.Transact] with the first key as the anchor. If that takes two phases, the commit is
	// submitted to wrap of the sender that would have taken it.
	TransactThrough(operations []wire.Operation, wrap func(Sender) Sender, deadline time.Duration) (Outcome, error)
}

// Sender submits operations, as a [dispatch.Caller] does.
type Sender interface {
	Submit(operation *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64) error
}

// contention is the state of a contended key.
type contention struct {
	endTime time.Duration
	// spansGroups is set if its scripts also use keys of other groups.
	spansGroups bool
	// oneGroupJobCount is the number of its scripts in a row that did not.
	oneGroupJobCount int
	// hasLanes is set while its leader runs them; see lanes.go.
	hasLanes bool
	// laneKeyCount is the number of keys up to which a new lane collects requests.
	laneKeyCount float64
	// credit is at most maxCredit.
	credit int
	// otherSharedKeys has those that replace this one if the scripts turn out to write them instead.
	otherSharedKeys []string
	// loadedRevision is that of the key in the last evaluated round. Until runEndTime, each round needs a run.
	loadedRevision uint64
	runEndTime     time.Duration
	blindKeys      blindKeys
}

func newContention(now time.Duration) contention {
	return contention{endTime: now + contentionMemory, laneKeyCount: wire.MaxTransactionKeyCount, credit: initialCredit}
}

// suspension keeps a script in the gateway.
type suspension struct {
	endTime  time.Duration
	duration time.Duration
}

// setHint adds an element to hints, which it empties if it is full. The caller holds the mutex.
func setHint[Hint any](hints map[string]Hint, key string, hint Hint) {
	if len(hints) >= maxHintCount {
		clear(hints)
	}
	hints[key] = hint
}

// updateContention runs update, under the mutex, on the state of key if it has one.
func (c *Combiner) updateContention(key []byte, update func(state *contention)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state, isFound := c.contentions[string(key)]; isFound {
		update(&state)
		c.contentions[string(key)] = state
	}
}

// recordGroups notes a round of a contended key that had oneGroupJobCount jobs on one group, or 0 if it spans groups.
func (c *Combiner) recordGroups(key []byte, oneGroupJobCount int) {
	c.updateContention(key, func(state *contention) {
		state.oneGroupJobCount += oneGroupJobCount
		if oneGroupJobCount == 0 {
			state.oneGroupJobCount = 0
		}
		state.spansGroups = state.oneGroupJobCount < minOneGroupJobCount
	})
}

// findContention returns the first of keys that is contended, if isFound.
func (c *Combiner) findContention(keys ...[]byte) (key []byte, state contention, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		state, isFound := c.contentions[string(key)]
		if isFound && c.platform.Monotonic() < state.endTime {
			return key, state, true
		}
	}
	return nil, contention{}, false
}

func (c *Combiner) isSuspended(digest string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.platform.Monotonic() < c.suspensions[digest].endTime
}

func (c *Combiner) suspendScript(digest string, minDuration time.Duration) {
	c.Counters.DeclinedRuns.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.platform.Monotonic()
	if last := c.suspensions[digest]; now >= last.endTime || last.duration < minDuration {
		duration := min(max(2*last.duration, minDuration), maxSuspension)
		setHint(c.suspensions, digest, suspension{endTime: now + duration, duration: duration})
	}
}

// shortenSuspension follows a commit at a leader. A script that suits none may commit there by chance.
func (c *Combiner) shortenSuspension(digest string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := c.suspensions[digest]
	if c.platform.Monotonic() < last.endTime {
		return
	}
	last.duration -= last.duration / 4
	if last.duration < minSuspension {
		delete(c.suspensions, digest)
	} else {
		c.suspensions[digest] = last
	}
}

// describeCall reports whether job may run at a leader now, and then sets call.
func (q *queue) describeCall(job *queuedJob, call *Call, checkedDigests []string) bool {
	script, isScript := job.Job.(ScriptJob)
	return isScript && job.request.Leaders != nil && !job.isDeclined && script.DescribeCall(call) &&
		(slices.Contains(checkedDigests, call.Digest) || !q.combiner.isSuspended(call.Digest))
}

// hasBecomeContended reports whether a leader should run the evaluated round, because a key has become contended during
// its load. Its commit would probably fail.
func (q *queue) hasBecomeContended() bool {
	if !q.view.hasWrite() || q.view.isTimeUsed {
		return false
	}
	_, _, isContended := q.combiner.findContention(q.jobs[0].ListKeys()...)
	var call Call
	if !isContended || !q.describeCall(&q.jobs[0], &call, nil) {
		return false
	}
	q.combiner.mutex.Lock()
	defer q.combiner.mutex.Unlock()
	return q.combiner.suspensions[call.Digest] == suspension{}
}

// recordContention follows a conflict of a round in the gateway. One is enough for a key on which others wait, because
// each further round on several groups would lock it.
func (q *queue) recordContention(previousKey []byte) {
	key := q.view.lastConflictKey
	isRepeated := q.conflictCount >= maxConflictCount && bytes.Equal(key, previousKey)
	if key != nil && (isRepeated || q.combiner.countClaims(key) >= minContendedClaimCount) {
		q.combiner.startContention(key)
	}
}

// countClaims returns the number of unfinished jobs that use key, in the queue that owns it.
func (c *Combiner) countClaims(key []byte) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if owner := c.owners[string(key)]; owner != nil {
		return owner.claimCount
	}
	return 0
}

func (c *Combiner) startContention(key []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := c.platform.Monotonic(); now >= c.contentions[string(key)].endTime {
		setHint(c.contentions, string(key), newContention(now))
	}
}

// expectsReads reports whether the round's scripts probably write nothing, and their keys rarely change.
func (r *delegatedRound) expectsReads() bool {
	c := r.combiner
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return r.endTime == 0 && r.failedRunCount == 0 && !c.hasWriter(r.calls.digests)
}

// hasWriter needs the mutex.
func (c *Combiner) hasWriter(digests []string) bool {
	return slices.ContainsFunc(digests, func(digest string) bool { return c.writers[digest] })
}

// recordWriters needs the mutex.
func (c *Combiner) recordWriters(digests []string) {
	for _, digest := range digests {
		setHint(c.writers, digest, true)
	}
}

// anchorMissingKey reports whether the job at index, which lacks a key, has got that key as its anchor.
func (q *queue) anchorMissingKey(index int) bool {
	job := &q.jobs[index]
	key := q.view.missingKey
	if key == nil || q.view.isSpeculative || q.view.locks.Locks != nil || containsKey(job.ListKeys(), key) {
		return false
	}
	job.computedLoadCount++
	_, _, isContended := q.combiner.findContention(key)
	var call Call
	if (isContended || job.computedLoadCount > maxComputedLoadCount) && !job.isStalled && q.describeCall(job, &call, nil) {
		job.anchor = key
		return true
	}
	return false
}

// delegatedRound is the first jobs of a queue, which a leader is to run.
type delegatedRound struct {
	*queue
	leaders LeaderStore
	anchor  []byte
	contention
	calls        callEncoder
	mustNotWrite bool
	// locks is nil, or has lockedKeys.
	locks      Locks
	lockedKeys [][]byte
}

// delegateRound reports whether it has taken the place of a round in the gateway.
func (q *queue) delegateRound() bool {
	first := &q.jobs[0]
	if first.request.Leaders == nil {
		return false
	}
	r := delegatedRound{queue: q, leaders: first.request.Leaders}
	var isContended bool
	r.anchor, r.contention, isContended = q.combiner.findContention(first.ListKeys()...)
	if !isContended && first.anchor == nil {
		return false
	} else if !isContended {
		r.anchor = first.anchor
		_, r.contention, _ = q.combiner.findContention(r.anchor)
	}
	r.anchor = bytes.Clone(r.anchor)
	r.collectCalls(len(q.jobs), true)
	if r.calls.count == 0 {
		return false
	}
	if isContended && !q.isLane {
		q.combiner.openLanes(r.anchor, r.calls.digests[0])
		q.moveJobsToLanes()
		r.collectCalls(r.calls.count, false)
		if r.calls.count == 0 {
			return false
		}
	}
	q.conflictCount = 0
	q.lastLockedKeys = nil
	q.view.forgetRecords()
	if r.spansGroups && !q.isOnOneGroup {
		r.runWithPrepares()
		q.view.forgetRecords()
	} else {
		q.isOnOneGroup = false
		r.spansGroups = false
		r.runOnOneGroup()
	}
	return true
}

// collectCalls encodes the first jobs, at most maxCount, as far as they probably use the anchor.
func (r *delegatedRound) collectCalls(maxCount int, canPostpone bool) {
	r.calls = callEncoder{encoded: r.calls.encoded[:0]}
	now := r.combiner.platform.Monotonic()
	var call Call
	for index := 0; index < min(maxCount, len(r.jobs)); index = r.calls.count {
		job := &r.jobs[index]
		if canPostpone && job.hasTurnEnded(r.jobs[len(r.jobs)-1].request, now) {
			r.postponeJobs(index)
			continue
		}
		if index > 0 && job.isStalled || !r.describeCall(job, &call, r.calls.digests) {
			return
		}
		computesAnchor := bytes.Equal(job.anchor, r.anchor) ||
			index > 0 && r.jobs[0].anchor != nil && call.Digest == r.calls.digests[0]
		if !computesAnchor && !containsKey(job.ListKeys(), r.anchor) || !r.calls.addCall(&call) {
			job.isDeclined = index == 0
			return
		}
		job.mayWrite = !call.IsReadOnly
	}
}

func (r *delegatedRound) runOnOneGroup() {
	jobs := r.jobs[:r.calls.count]
	deadline, canStart := r.getCommitDeadline(len(jobs))
	if !canStart {
		return
	}
	r.mustNotWrite = r.expectsReads()
	header := wire.Run{MustNotWrite: r.mustNotWrite}
	value := append(r.view.appendPreparedKeys(header.Append(nil), nil), r.calls.encoded...)
	results, err := r.leaders.RunOperations([]wire.Operation{{Opcode: wire.OpRun, Key: r.anchor, Value: value}}, deadline)
	var reply wire.RunReply
	if err == nil {
		reply, _, err = decodeRunResult(&results[0], len(jobs), false)
	}
	if err == nil && results[0].Status == wire.StatusNotOwned {
		reply.Outcome = wire.RunSpansGroups
	}
	r.finishRun(len(jobs), &reply, err)
}

// decodeRunResult returns the reply in the result of a run of callCount calls, or the zero value if its commit has
// failed. An error has an unknown outcome.
func decodeRunResult(result *wire.Result, callCount int, needsAllCalls bool) (_ wire.RunReply, time int64, _ error) {
	var reply wire.RunReply
	if result.Status != wire.StatusOK {
		return reply, 0, nil
	}
	var commit wire.TransactionResult
	err := errors.Join(commit.Decode(result.Value), reply.Decode(commit.Steps))
	count := 0
	for range wire.DecodeKeys(reply.Replies) {
		count++
	}
	hasValidCount := count == callCount || count > 0 && count < callCount && !needsAllCalls
	if err != nil || reply.Outcome == wire.RunCommitted && !hasValidCount {
		return wire.RunReply{}, 0, &dispatch.Error{Cause: wire.ErrMalformed, Unknown: true}
	}
	return reply, commit.Time, nil
}

// finishRun handles the outcome of the run of the first jobCount jobs.
func (r *delegatedRound) finishRun(jobCount int, reply *wire.RunReply, err error) {
	c := r.combiner
	switch isContended := r.endTime != 0; {
	case errors.Is(err, dispatch.ErrDiskFull) && errors.Is(err, dispatch.ErrNotApplied): // Reads still work.
		r.declineRound(minSuspension)
	case err != nil:
		for index := range jobCount {
			r.jobs[index].hasWritten = r.jobs[index].mayWrite && !r.mustNotWrite
		}
		r.finishJobs(jobCount, err)
	case reply.Outcome == wire.RunCommitted:
		count := 0
		for encoded := range wire.DecodeKeys(reply.Replies) {
			r.jobs[count].Job.(ScriptJob).SetReply(encoded)
			r.jobs[count].request.hasStarted = true
			count++
		}
		c.Counters.LeaderJobs.Add(uint64(count))
		r.recordDelegatedCommit(count)
	case reply.Outcome == wire.RunWrites:
		c.mutex.Lock()
		c.recordWriters(r.calls.digests)
		c.mutex.Unlock()
		r.failedRunCount++ // The next run may write, even if the hints were emptied.
	case reply.Outcome == wire.RunSpansGroups && isContended && !r.spansGroups:
		c.recordGroups(r.anchor, 0)
	case reply.Outcome == wire.RunSpansGroups || reply.Outcome == wire.RunDeclined:
		r.declineRound(minSuspension)
	default:
		c.Counters.Conflicts.Add(1)
		r.failedRunCount++
		if r.failedRunCount >= maxFailedRunCount {
			r.declineRound(minSuspension)
		}
	}
}

// recordDelegatedCommit ends the first jobCount jobs, which have committed at the anchor.
func (r *delegatedRound) recordDelegatedCommit(jobCount int) {
	c := r.combiner
	r.isBacklogged = jobCount < len(r.jobs)
	r.failedRunCount = 0
	r.hasResponse.Store(true)
	r.recordCommit(jobCount)
	c.shortenSuspension(r.calls.digests[0])
	c.openLanes(r.anchor, r.calls.digests[0])
	c.growLanes(r.anchor)
}

// declineRound leaves the first job to the gateway, and its script for at least minDuration.
func (r *delegatedRound) declineRound(minDuration time.Duration) {
	r.failedRunCount = 0
	r.jobs[0].isDeclined = true
	r.combiner.updateContention(r.anchor, func(state *contention) { state.hasLanes = false })
	r.combiner.suspendScript(r.calls.digests[0], minDuration)
}
