package combiner

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A delegated round that also uses other groups runs twice. The gateway runs it on a recent value of the anchor, and
// prepares its steps on those groups. The leader runs it on the current value and on the prepared records, in place of
// the commit. That applies only if the steps are the same. So the anchor is never locked, and its leader does no work
// for the other keys.

// maxPreparedValueSize bounds each value that such a round loads.
const maxPreparedValueSize = 2 << 10

// plainLoader is the [Transactor] of loads that are no snapshot, because the commit verifies each record anyway.
type plainLoader struct{ leaders LeaderStore }

func (l plainLoader) Transact(gets []wire.Operation, _ wire.TimeBounds, deadline time.Duration) (Outcome, error) {
	gets = slices.Clone(gets)
	for index := range gets {
		gets[index].Flags &^= wire.FlagWatch
		gets[index].Limit = maxPreparedValueSize
	}
	results, err := l.leaders.RunOperations(gets, deadline)
	if err == nil && slices.ContainsFunc(results, func(r wire.Result) bool { return r.Status != wire.StatusOK }) {
		err = errDeclined
	}
	return Outcome{Status: wire.StatusOK, Time: pastExpiry, Results: results}, err
}

func (r *delegatedRound) runWithPrepares() {
	if r.moveToRacedQueue() {
		return
	}
	v := &r.view
	v.isSpeculative = true
	defer func() { v.isSpeculative = false }()
	r.lockRacedKeys()
	transact := r.leaders.TransactThrough
	if r.locks != nil {
		defer r.locks.Release()
		transact = r.locks.TransactThrough
	}
	if r.calls.count == 0 {
		return
	}
	r.assumeBlindKeys()
	first := r.jobs[0].Job
	jobCount := r.runJobs(plainLoader{r.leaders}, r.calls.count)
	v.isSpeculative = false
	if r.locks == nil && len(r.jobs) > 0 && r.moveToRacedQueue() { // A key may have become raced during the load.
		return
	}
	if len(r.jobs) == 0 || r.jobs[0].Job != first || r.jobs[0].isDeclined {
		return // It has ended, has left the queue, or runs again in the gateway.
	}
	digests := r.calls.digests
	r.collectCalls(jobCount, false)
	if slices.ContainsFunc(r.jobs[:jobCount], func(job queuedJob) bool { return job.isLoneRead }) &&
		r.calls.count == jobCount {
		jobCount = r.finishLoneReads(jobCount)
		if jobCount == 0 {
			return
		}
		r.collectCalls(jobCount, false)
	}
	switch {
	case r.calls.count < jobCount: // A script has been suspended meanwhile.
		return
	case jobCount == 0 || !r.hasWriter() || !v.hasCapacityFor(r.anchor):
		r.calls.digests = digests
		r.declineRound(minSuspension)
		return
	case r.replaceAnchor():
		return
	}
	deadline, canStart := r.getCommitDeadline(jobCount)
	if !canStart {
		return
	}
	anchor := v.getEntry(r.anchor)
	v.used = slices.Insert(slices.DeleteFunc(v.used, func(e *entry) bool { return e == anchor }), 0, anchor)
	sender := &runSender{round: r, keepsCommit: r.needsNoRun(anchor)}
	if !r.verifyBlindKeys(jobCount, sender.keepsCommit) {
		r.failedRunCount++
		return
	}
	listOperations := v.listOperations
	if sender.keepsCommit {
		listOperations = v.listIncrements
	}
	operations := listOperations()
	outcome, err := transact(operations, sender.wrap, deadline)
	if err == nil && v.recordFeed(&outcome) {
		return
	} else if err == nil && outcome.Status == wire.StatusOK {
		r.shiftReplies(jobCount, operations, outcome.Results)
	}
	isOnOneGroup := err == nil && !sender.hasSent && (outcome.Status == wire.StatusOK || outcome.FailedIndex == 0)
	if isOnOneGroup {
		r.isOnOneGroup = outcome.Status != wire.StatusOK
		r.combiner.recordGroups(r.anchor, jobCount)
	} else if sender.hasSent {
		r.combiner.recordGroups(r.anchor, 0)
	}
	switch {
	case err == nil && outcome.Status == wire.StatusOK && isOnOneGroup: // That was an ordinary commit.
		r.recordCommit(jobCount)
		return
	case err == nil && outcome.Status == wire.StatusOK:
		v.growRounds()
		r.hasLostRace = false
		if sender.keepsCommit {
			r.combiner.Counters.CounterJobs.Add(uint64(jobCount))
			r.recordDelegatedCommit(jobCount)
			return
		}
	case err == nil && sender.keepsCommit && outcome.FailedIndex == 0:
		r.requireRuns(outOfBoundsPause)
	case err == nil && outcome.FailedIndex > 0:
		key := v.used[outcome.FailedIndex].key
		listsKey := func(job queuedJob) bool { return containsKey(job.ListKeys(), key) }
		// Concurrent rounds all lose on a second hot key, and on a key that they compute from the anchor's value.
		isListed := slices.ContainsFunc(r.jobs[:jobCount], listsKey)
		mayRecur := bytes.Equal(key, v.lastConflictKey) || !isListed
		hasFailedCommit := sender.keepsCommit && sender.hasSent && outcome.Status != wire.StatusConflict
		switch isRepeated := r.combiner.recordRace(key); {
		case hasFailedCommit && (isRepeated || !isListed): // A run reads the keys of its group.
			r.requireRuns(contentionMemory)
		case isRepeated && containsKey(r.jobs[0].ListKeys(), key) && !containsKey(r.lockedKeys, key):
			r.combiner.markRacedKey(key)
		case mayRecur && !r.spendCredit():
			r.declineRound(minLastingSuspension)
			return
		case !isRepeated: // Only one of the jobs has lost a race, so the gateway is no better.
			r.failedRunCount = 0
			r.combiner.shrinkLanes(r.anchor, len(v.used))
		}
		if r.locks != nil && !r.hasLostRace { // Each round takes a turn at the locks, so one lost race must not shorten it.
			v.lastConflictKey = nil
		}
		r.hasLostRace = r.locks != nil
		v.recordConflict(key)
		r.moveJobsToLanes()
	case err == nil && (sender.reply.Outcome == wire.RunDeclined || sender.reply.Outcome == wire.RunSpansGroups):
		if !r.spendCredit() {
			r.declineRound(minLastingSuspension)
			return
		}
		sender.reply.Outcome = wire.RunDiverged // A prepared value may depend on a race, and a leader may be preempted.
		fallthrough
	case err == nil && sender.reply.Outcome == wire.RunDiverged:
		if jobCount > 1 { // The job that has diverged is unknown.
			r.failedRunCount = 0
			r.combiner.shrinkLanes(r.anchor, len(v.used))
			v.targetKeyCount = len(v.used) / 2
			r.moveJobsToLanes()
		}
	}
	r.finishRun(jobCount, &sender.reply, err)
}

// spendCredit follows a failure that the scripts may cause each time. It reports whether the anchor's rounds commit
// often enough to take it for chance.
func (r *delegatedRound) spendCredit() (hasCredit bool) {
	r.combiner.updateContention(r.anchor, func(state *contention) {
		hasCredit = state.credit >= failureCredit
		if hasCredit {
			state.credit -= failureCredit
		}
	})
	return hasCredit
}

// discardLoneRead removes the last run from the round if it has only read one record that no earlier job has written,
// and reports whether it did.
func (v *View) discardLoneRead() bool {
	if len(v.undoLog) != 1 || v.undoLog[0].entry.isWritten || v.undoLog[0].entry.isAssumed {
		return false
	}
	if record := v.undoLog[0]; !record.previous.isUsed() {
		record.entry.change = record.previous
		v.used = v.used[:len(v.used)-1]
		v.commitBytes -= len(record.entry.key)
	}
	return true
}

// finishLoneReads ends those of the first jobCount jobs that have isLoneRead, and returns the number of the others.
// Each takes effect at the load of its key, which began after it had arrived.
func (r *delegatedRound) finishLoneReads(jobCount int) int {
	remaining := slices.DeleteFunc(r.jobs[:jobCount], func(job queuedJob) bool {
		if job.isLoneRead {
			r.combiner.Counters.Jobs.Add(1)
			r.finishJob(job, nil)
		}
		return job.isLoneRead
	})
	r.jobs = slices.Delete(r.jobs, len(remaining), jobCount)
	return len(remaining)
}

func (v *View) hasCapacityFor(key []byte) bool {
	return len(v.used) < wire.MaxTransactionKeyCount || v.getEntry(key).isUsed()
}

// hasWriter reports whether a script of the evaluated round writes, or has written before. Others need no log.
func (r *delegatedRound) hasWriter() bool {
	c := r.combiner
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r.view.hasWrite() {
		c.recordWriters(r.calls.digests)
	}
	return c.hasWriter(r.calls.digests)
}

// replaceAnchor passes the contention of an anchor that the evaluated round does not write to another shared key that
// it writes, and reports whether it did.
func (r *delegatedRound) replaceAnchor() bool {
	isWritten := func(key string) bool { return r.view.entries[key] != nil && r.view.entries[key].isWritten }
	index := slices.IndexFunc(r.otherSharedKeys, isWritten)
	if index < 0 || isWritten(string(r.anchor)) {
		return false
	}
	c := r.combiner
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state, isFound := c.contentions[string(r.anchor)]; isFound {
		delete(c.contentions, string(r.anchor))
		state.otherSharedKeys = nil
		setHint(c.contentions, r.otherSharedKeys[index], state)
	}
	return true
}

// runSender submits a run in place of each commit of a transaction. It is used only until that has its outcome.
type runSender struct {
	round   *delegatedRound
	sender  Sender
	hasSent bool
	// keepsCommit makes it submit each commit unchanged.
	keepsCommit bool
	// reply is that of the last run.
	reply wire.RunReply
}

func (s *runSender) wrap(sender Sender) Sender {
	s.sender = sender
	return s
}

func (s *runSender) Submit(
	commit *wire.Operation, deadline time.Duration, callback dispatch.Callback, token uint64,
) error {
	r := s.round
	s.hasSent = true
	if s.keepsCommit {
		return s.sender.Submit(commit, deadline, callback, token)
	}
	s.reply = wire.RunReply{}
	transaction := commit.GetTransaction()
	isPrepared := slices.Repeat([]bool{true}, len(r.view.used)+r.view.earlierWriteCount)
	var successes []byte
	var step wire.Operation
	for transaction.NextStep(&step) {
		isPrepared[step.Sequence] = false
		successes = (&wire.Result{Sequence: step.Sequence, Status: wire.StatusOK}).Append(successes)
	}
	for index, e := range r.view.used {
		if isPrepared[index] && containsKey(r.lockedKeys, e.key) { // A key that has joined the anchor needs no lock.
			r.combiner.markRacedKey(e.key)
		}
	}
	run := wire.Run{ID: transaction.ID, Participants: transaction.Participants, TimeBounds: commit.TimeBounds}
	run.Program = append(r.view.appendPreparedKeys(nil, isPrepared), r.calls.encoded...)
	if len(run.Program) > wire.MaxProgramSize {
		run.Program = nil // The leader declines it.
	}
	operation := wire.Operation{Opcode: wire.OpRun, Key: commit.Key, Value: run.Append(nil)}
	return s.sender.Submit(&operation, deadline, func(token uint64, result *wire.Result, err error) {
		if err == nil {
			result, err = s.convertResult(result, successes)
		}
		callback(token, result, err)
	}, token)
}

// convertResult returns the result of the commit for that of its run. successes has a result for each of its steps.
func (s *runSender) convertResult(result *wire.Result, successes []byte) (*wire.Result, error) {
	if result.Status == wire.StatusAborted || result.Status == wire.StatusConflict {
		return result, nil // The coordinator starts another attempt.
	}
	reply, commitTime, err := decodeRunResult(result, s.round.calls.count, true)
	if err != nil {
		return nil, err
	}
	s.reply = reply
	s.reply.Replies = bytes.Clone(reply.Replies)
	converted := *result
	if reply.Outcome == wire.RunCommitted {
		converted.Value = (&wire.TransactionResult{Time: commitTime, Steps: successes}).Append(nil)
	} else { // The coordinator discards the intents.
		failure := wire.Result{Status: wire.StatusConditionFailed}
		converted = wire.Result{Status: failure.Status, Value: failure.Append((&wire.TransactionResult{}).Append(nil))}
	}
	return &converted, nil
}
