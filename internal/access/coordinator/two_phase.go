package coordinator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The wait before another attempt is uniform up to a bound that doubles between these limits. Contenders
// that return sooner hold locks that they then give up, which starves the others: see journal/design/coordinator.md.
const minBackoff, maxBackoff = 4 * time.Millisecond, 512 * time.Millisecond

// minAttemptTime is the least time before the deadline at which another attempt starts.
const minAttemptTime = 20 * time.Millisecond

// twoPhaseCommit is a call whose keys are on several groups. It makes one attempt at a time.
type twoPhaseCommit struct {
	*call
	plan
	contention
	// id is that of the current attempt.
	id           wire.TransactionID
	failureCount int
	// minStartTime is 0, or the time of the response that has refused the last ID. It exceeds that group's floor.
	minStartTime int64
	// startTime is that of the current attempt. abortedDuration is that of the last one that leaders have aborted, or 0.
	startTime, abortedDuration time.Duration
	ticket                     ticket
	// commitSendTime is that of the current attempt's last commit.
	commitSendTime time.Duration
	// commitStamp is 0 until an attempt has committed.
	commitStamp wire.Stamp
	// carriedForgets has those of the commit in flight. mayDeferForget is set once its result has invited the same.
	carriedForgets []deferredForget
	mayDeferForget bool
	// prepares has a vote for each participant that the current attempt has tried to prepare.
	prepares poll
	// preparedResults has the results of the prepared steps, once all votes are for the commit.
	preparedResults []byte
	// isRewriteTooLarge is set if the intents may exceed a group's table, so that another attempt would fail too.
	isRewriteTooLarge bool
	// lookup is nil without an idempotency key, and before the first attempt.
	lookup *delayedLookup
}

// startTwoPhaseCommit continues c. With hasBegun, it does not wait at a gate.
func startTwoPhaseCommit(c *call, steps []step, hasBegun bool) {
	t := &twoPhaseCommit{call: c, plan: plan{steps: steps}, prepares: poll{call: c}}
	t.prepares.setOptions = t.setPrepareOptions
	t.ticket.skipsQueue = hasBegun
	if c.replacesLocks() {
		t.id = c.reservation.id
	} else if c.reservation != nil {
		t.id.StartTime = c.reservation.id.StartTime + 1 // It waits for no transaction that may wait for the reservation.
	}
	t.planAttempt()
}

// planAttempt selects the anchor of the next attempt, and passes that to its gates.
func (t *twoPhaseCommit) planAttempt() {
	if !t.planAroundHotKeys() {
		t.planLocks()
	}
	t.ticket.holder = t
	t.ticket.weight = 1
	t.ticket.takesLocks = true
	t.ticket.setGroups(t.steps)
	now := t.coordinator.config.Platform.Monotonic()
	t.coordinator.admit(&t.ticket, now, getLastStartTime(t.deadline, now))
}

// planLocks sets t.plan to one without loans and pending records.
func (t *twoPhaseCommit) planLocks() {
	anchor := &t.steps[0] // An idempotency record is under the first key.
	if !t.isIdempotent() && t.lock == nil && t.commitSender == nil && (t.reservation == nil || t.isReadOnly) {
		anchor = t.coordinator.contendedKeys.selectAnchor(t.steps)
	}
	t.plan = newPlan(t.steps, anchor)
	for index := 0; t.lock != nil && index < len(t.steps); index++ {
		t.addParticipant(&t.steps[index])
	}
}

func (t *twoPhaseCommit) startAdmitted(loadWeight int) {
	t.loadWeight = loadWeight
	if t.isIdempotent() && t.lookup == nil && t.coordinator.stalledRepeatCount.Load() > 0 {
		t.lookUpBeforePreparing()
	} else {
		t.prepareAttempt()
	}
}

func (t *twoPhaseCommit) prepareAttempt() {
	c := t.coordinator
	if t.id.StartTime == 0 {
		t.id.StartTime = max(c.getStartTime(), t.minStartTime)
		t.minStartTime = 0 // The refusing group may be too far ahead of the others.
	}
	if !t.replacesLocks() {
		t.id.Random = c.config.Platform.Random()
	}
	t.startTime = c.config.Platform.Monotonic()
	t.resolveTime = 0
	// On a slow link or machine, leaders would abort every attempt of a large transaction as abandoned.
	if delay := min(2*t.abortedDuration, t.deadline-t.startTime, timing.MaxResolveDelay); delay > timing.ResolveDelay {
		t.resolveTime = max(c.config.Submitter.GetClusterTime()+delay.Milliseconds(), 0)
	}
	if t.isIdempotent() && t.lookup == nil {
		t.scheduleLookup()
	}
	t.prepareParticipants()
}

// prepareParticipants prepares the participants that have no vote yet, in parallel.
func (t *twoPhaseCommit) prepareParticipants() {
	voteCount := len(t.participants)
	holdsNoLock := t.lock != nil && voteCount == 1
	if len(t.prepares.votes) == 0 && t.borrowsFirst() {
		voteCount = 1
		holdsNoLock = true
	}
	t.prepares.requestVotes(wire.OpPrepare, voteCount, func(index int) ([]byte, wire.Transaction) {
		prepared := &t.participants[index]
		body := wire.Transaction{ID: t.id, Anchor: t.anchor, HoldsNoLock: holdsNoLock, Steps: prepared.steps}
		if prepared.mayBorrow {
			body.Loans = t.refusedLoans
		}
		if prepared.hasPendingRecord {
			body.Fingerprint = t.fingerprint
		}
		return prepared.key, body
	}, t.handleVotes)
}

func (t *twoPhaseCommit) handleVotes() {
	found, hasObjection := t.prepares.findObjection()
	if !hasObjection && len(t.prepares.votes) < len(t.participants) {
		t.prepareParticipants()
		return
	}
	if t.lock == nil { // Such a call waits for its keys, whatever the load.
		t.prepares.recordLatencies(&t.ticket, prepareRound, func(index int) uint64 { return t.participants[index].group })
	}
	if found.err == nil && found.retryStatus == 0 { // A commit follows, which reads the record itself.
		t.lookup.cancelReport()
	}
	if t.lookup != nil && t.lookup.state.Load() == lookupReported {
		t.coordinator.stalledRepeatCount.Add(-1)
		t.endAttempt(0)
		t.releaseMemory()
		return
	}
	t.isRewriteTooLarge = t.prepares.rewrittenSize.Load() > wire.MaxRewrittenSize
	if !hasObjection && t.lock != nil {
		t.reportLocks()
		return
	} else if !hasObjection {
		t.commit()
		return
	}
	advice := t.learnFromConflicts()
	lockedIndex := slices.IndexFunc(t.prepares.votes, func(v vote) bool { return v.status == wire.StatusConflict })
	t.endAttempt(0)
	switch {
	case found.retryStatus == wire.StatusConflict && t.commitSender != nil:
		t.reportLockedKey(t.participants[lockedIndex].firstStep)
	case found.retryStatus != 0:
		t.retryAfterAdvice(found.retryStatus, advice)
	case errors.Is(found.err, dispatch.ErrOutdatedGateway):
		t.retryWithoutLoans()
	case found.err != nil && t.isRewriteTooLarge:
		t.reportNotApplied(errRewriteTooLarge)
	default:
		t.reportFailure(found)
	}
}

// reportLockedKey ends t, which has yielded to the lock on the key of locked.
func (t *twoPhaseCommit) reportLockedKey(locked *step) {
	index := slices.IndexFunc(t.steps, func(s step) bool { return bytes.Equal(s.key, locked.key) })
	t.outcome = Outcome{Status: wire.StatusConflict, FailedIndex: index}
	t.releaseMemory()
	t.callback(t.token, &t.outcome, nil)
}

// reportFailure ends t with found, which has kept it from sending its commit. An earlier call with the same
// idempotency key may have applied, and even be the cause. So the anchor's group answers with the result of that call.
// Without one, it stores a failed step or a large value as the result.
func (t *twoPhaseCommit) reportFailure(found objection) {
	if !t.isIdempotent() {
		t.reportObjection(found)
		return
	}
	if found.err != nil {
		t.lookUpRecord(func(recorded *wire.Result, _ error) {
			if recorded == nil {
				t.reportObjection(found)
			} else {
				t.reportResult(recorded, nil)
			}
		})
		return
	}
	t.anchor = t.steps[0].key
	t.defersRecord = false
	body := wire.Transaction{Fingerprint: t.fingerprint, HasFailed: true}
	if found.failed != nil {
		body.PreparedResults = found.failed.getSteps()
	} else {
		body.PreparedResults = newTooLargeResult(found.excessSize).Append(nil)
	}
	t.submitCommit(body.Append(nil), t.limit, wire.TimeBounds{}, func(_ uint64, result *wire.Result, err error) {
		if err != nil {
			t.reportError(err) // With an unknown outcome, the failure may yet be stored under the idempotency key.
		} else {
			t.reportResult(result, nil)
		}
	})
}

func (t *twoPhaseCommit) commit() {
	t.preparedResults = t.prepares.joinResults()
	valueSize := t.prepares.valueSize.Load()
	body := wire.Transaction{ID: t.id, Participants: t.encodeWrittenKeys(), Fingerprint: t.fingerprint}
	t.collectLoans()
	body.Loans = t.loans
	body.KeepsResult = t.defersRecord
	limit := t.limit
	if t.keepsSmallResult() {
		limit = min(limit, wire.MaxKeptResultSize)
	}
	if t.isIdempotent() {
		body.PreparedResults = t.preparedResults
	} else {
		limit = max(limit-uint32(valueSize), 1) // 0 would be no limit.
	}
	capacity := maxHeaderSize + len(body.Participants) + len(body.Loans) + len(body.PreparedResults) + len(t.encodedSteps)
	if capacity < wire.MaxTransactionSize { // Otherwise they might take the commit beyond its limit.
		t.carryForgets(&body)
		capacity += len(body.ForgottenIDs)
	}
	value := t.appendCommitSteps(body.Append(make([]byte, 0, capacity)))
	if len(value) > wire.MaxEncodedTransactionSize {
		t.endAttempt(0)
		t.reportFailure(objection{excessSize: valueSize})
		return
	}
	t.commitSendTime = t.coordinator.config.Platform.Monotonic()
	bounds := t.prepares.getTimeBounds()
	bounds.Intersect(t.timeBounds)
	t.submitCommit(value, limit, bounds, t.handleCommitResult)
}

func (t *twoPhaseCommit) submitCommit(value []byte, limit uint32, bounds wire.TimeBounds, callback dispatch.Callback) {
	if !t.isReadOnly {
		t.reservation.Release()
	}
	commit := t.newOperation(wire.OpCommit, t.anchor, value, limit)
	commit.TimeBounds = bounds
	if err := cmp.Or(t.commitSender, t.sender).Submit(commit, t.deadline, callback, 0); err != nil {
		callback(0, nil, err)
	}
}

func (t *twoPhaseCommit) handleCommitResult(_ uint64, result *wire.Result, err error) {
	t.ticket.recordRound(t.anchorGroup, commitRound, t.coordinator.config.Platform.Monotonic()-t.commitSendTime, err)
	t.endCarriedForgets(err == nil)
	switch {
	case errors.Is(err, dispatch.ErrUnknownOutcome) && !t.isReadOnly:
		t.resolveAttempt()
		t.reportError(err)
	case errors.Is(err, dispatch.ErrResultExpired):
		t.endAttempt(0)
		t.retry(wire.StatusAborted)
	case errors.Is(err, dispatch.ErrOutdatedGateway):
		t.coordinator.stopCarryingForgets()
		t.endAttempt(0)
		t.retryWithoutLoans()
	case err != nil:
		t.endAttempt(0)
		t.reportNotApplied(err)
	case result.Status == wire.StatusConflict && !t.hasPassedTimeBounds(result), result.Status == wire.StatusAborted:
		var advice wire.Advice
		if result.Status == wire.StatusAborted {
			t.refusedLoans = t.loans
		} else {
			advice = t.learnFromCommitConflict(result)
		}
		t.endAttempt(0)
		t.retryAfterAdvice(result.Status, advice)
	case result.Status == wire.StatusNotOwned:
		if err := t.addRefusedSteps(result); err != nil {
			t.endAttempt(0)
			t.reportNotApplied(err)
			return
		}
		if t.markHotSteps() {
			t.markLoans(len(t.prepares.votes))
		}
		t.prepareParticipants()
	case result.Status == wire.StatusOK:
		t.handleCommitted(result)
	case result.Status == wire.StatusValueTooLarge && t.keepsSmallResult():
		t.hasLargeResult = true
		t.endAttempt(0)
		t.planAttempt()
	case result.Status.IsStepFailure() && t.defersRecord:
		t.endAttempt(0)
		t.reportFailure(objection{failed: &vote{status: result.Status, result: result.Value}})
	case result.Status == wire.StatusValueTooLarge && !result.Found && !t.isIdempotent():
		size, _ := binary.Uvarint(result.Value)
		excess := objection{excessSize: int64(uint32(size)) + t.prepares.valueSize.Load()}
		t.endAttempt(0)
		t.reportObjection(excess)
	default:
		t.endAttempt(0)
		t.reportResult(result, nil)
	}
}

// hasPassedTimeBounds reports whether conflict shows that no further attempt is within the caller's bounds.
func (t *twoPhaseCommit) hasPassedTimeBounds(conflict *wire.Result) bool {
	var decoded wire.TransactionResult
	return t.timeBounds.End != 0 && decoded.Decode(conflict.Value) == nil && decoded.Time >= t.timeBounds.End
}

// handleCommitted submits the finishes before the callback runs, so that they precede the caller's next operation.
func (t *twoPhaseCommit) handleCommitted(result *wire.Result) {
	if commitTime, err := decodeCommitTime(result); err != nil {
		t.abandonAttempt()
	} else {
		t.commitStamp = result.GetCommitStamp()
		t.mayDeferForget = result.Found && t.commitSender == nil
		t.copyEffects(result)
		t.endAttempt(commitTime)
	}
	if t.isIdempotent() {
		t.reportResult(result, nil)
	} else {
		t.reportResult(result, t.preparedResults)
	}
}

// decodeCommitTime returns the CommitTime for the finishes after result, the success of a commit. That is 0 if an
// earlier call has committed instead.
func decodeCommitTime(result *wire.Result) (int64, error) {
	var decoded wire.TransactionResult
	switch err := decoded.Decode(result.Value); {
	case err != nil || decoded.Time <= 0:
		return 0, &dispatch.Error{Cause: wire.ErrMalformed, Unknown: true}
	case decoded.IsRepeat:
		return 0, nil
	default:
		return decoded.Time, nil
	}
}

// endAttempt writes the intents of the attempt with commitTime, or discards them if that is 0.
func (t *twoPhaseCommit) endAttempt(commitTime int64) {
	t.coordinator.releaseSlots(&t.ticket)
	startCleanup(t, commitTime)
	t.prepares.reset()
}

// resolveAttempt ends the intents of an attempt that may have committed. One of them can keep a hot key's loan open,
// for which a read waits, and behind that all later transactions.
func (t *twoPhaseCommit) resolveAttempt() {
	t.coordinator.releaseSlots(&t.ticket)
	newCleanup(t).resolve()
	t.prepares.reset()
}

// abandonAttempt leaves the intents to the leaders, because the attempt may have committed.
func (t *twoPhaseCommit) abandonAttempt() {
	t.coordinator.releaseSlots(&t.ticket)
	t.prepares.reset()
	t.coordinator.addLockHolders(-1)
}

// retry starts another attempt after a backoff. status has ended the last one.
func (t *twoPhaseCommit) retry(status wire.Status) {
	t.releaseReservation() // Its writers must not wait for the backoff.
	c := t.coordinator
	if status == wire.StatusAborted && t.isRewriteTooLarge {
		t.reportNotApplied(errRewriteTooLarge)
		return
	}
	if t.replacesLocks() {
		t.reportLostLocks()
		return
	}
	if status == wire.StatusAborted {
		t.id.StartTime = 0 // The groups may have refused it. Otherwise it keeps the transaction's priority.
		t.minStartTime = c.getStartTime()
		t.abortedDuration = c.config.Platform.Monotonic() - t.startTime
	}
	timeLeft := t.deadline - c.config.Platform.Monotonic()
	delay := max(timeLeft, 0)
	next := func() { t.reportNotApplied(errConflictTimeout) }
	if spareTime := timeLeft - minAttemptTime; spareTime >= minBackoff {
		delay = c.drawBackoff(t.failureCount, min(maxBackoff, max(spareTime/2, minBackoff)))
		next = t.planAttempt
	}
	t.failureCount++
	isScheduled := c.waitAndRun(delay, next)
	if !isScheduled {
		t.reportError(errClosedRefusal)
	}
}
