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
	v := &r.view
	first := r.jobs[0].Job
	v.isSpeculative = true
	jobCount := r.runJobs(plainLoader{r.leaders}, r.calls.count)
	v.isSpeculative = false
	if len(r.jobs) == 0 || r.jobs[0].Job != first {
		return // It has ended, or has left the queue.
	}
	digests := r.calls.digests
	r.collectCalls(jobCount, false)
	anchorIndex := slices.IndexFunc(v.used, func(e *entry) bool { return bytes.Equal(e.key, r.anchor) })
	if jobCount == 0 || r.calls.count < jobCount || anchorIndex < 0 || !v.hasWrite() {
		r.calls.digests = digests
		r.declineRound()
		return
	}
	deadline, canStart := r.getCommitDeadline(jobCount)
	if !canStart {
		return
	}
	v.used[0], v.used[anchorIndex] = v.used[anchorIndex], v.used[0]
	sender := &runSender{round: r}
	outcome, err := r.leaders.TransactThrough(v.listOperations(), sender.wrap, deadline)
	isOnOneGroup := err == nil && !sender.hasSent && (outcome.Status == wire.StatusOK || outcome.FailedIndex == 0)
	if isOnOneGroup {
		r.combiner.setContention(r.anchor, contention{endTime: r.endTime})
	}
	switch {
	case err == nil && outcome.Status == wire.StatusOK && isOnOneGroup: // That was an ordinary commit.
		r.recordCommit(jobCount)
		return
	case err == nil && outcome.Status == wire.StatusOK:
		v.growRounds()
	case err == nil && outcome.Status == wire.StatusConditionFailed && outcome.FailedIndex != 0:
		v.recordConflict(v.used[outcome.FailedIndex].key)
	}
	r.finishRun(jobCount, &sender.reply, err)
}

// runSender submits a run in place of each commit of a transaction. It is used only until that has its outcome.
type runSender struct {
	round   *delegatedRound
	sender  Sender
	hasSent bool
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
	s.reply = wire.RunReply{}
	transaction := commit.GetTransaction()
	isPrepared := slices.Repeat([]bool{true}, len(r.view.used))
	var successes []byte
	var step wire.Operation
	for transaction.NextStep(&step) {
		isPrepared[step.Sequence] = false
		successes = (&wire.Result{Sequence: step.Sequence, Status: wire.StatusOK}).Append(successes)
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
