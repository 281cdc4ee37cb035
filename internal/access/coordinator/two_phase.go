package coordinator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The wait before another attempt is uniform up to a bound that doubles between these limits.
const minBackoff, maxBackoff = time.Millisecond, 32 * time.Millisecond

// twoPhaseCommit is a call whose keys are on several groups. It makes one attempt at a time.
type twoPhaseCommit struct {
	*call
	plan
	// id is that of the current attempt.
	id           wire.TransactionID
	failureCount int
	// votes has an element for each participant that the current attempt has tried to prepare.
	votes []vote
	// awaitedCount is the number of votes that are missing, and valueSize the size of the values in the others.
	awaitedCount  atomic.Int32
	valueSize     atomic.Int64
	hasFailedVote atomic.Bool
	// preparedResults has the results of the prepared steps, once all votes are for the commit.
	preparedResults []byte
}

// vote is the outcome of one OpPrepare.
type vote struct {
	// status is 0 with err.
	status wire.Status
	err    error
	// result is the encoded [wire.TransactionResult], if there is one and the values are within the limit.
	result []byte
}

func (v *vote) mayHaveIntent() bool {
	return v.status == wire.StatusOK || errors.Is(v.err, dispatch.ErrUnknownOutcome)
}

// startTwoPhaseCommit continues c after refusal has answered it as a whole.
func startTwoPhaseCommit(c *call, refusal *wire.Result) {
	divided, err := newPlan(c.encodedSteps, len(c.results), refusal, c.isIdempotent())
	if err != nil {
		c.reportNotApplied(err)
		return
	}
	t := &twoPhaseCommit{call: c, plan: divided}
	const bytesPerStep = unsafe.Sizeof(step{}) + unsafe.Sizeof(participant{}) + unsafe.Sizeof(vote{})
	c.addMemory(int(unsafe.Sizeof(*t)) + len(c.results)*int(bytesPerStep))
	t.startAttempt()
}

func (t *twoPhaseCommit) startAttempt() {
	c := t.coordinator
	if !c.incrementIfOpen(&c.lockHolderCount) {
		t.reportError(errClosedRefusal)
		return
	}
	if t.id.Birth == 0 {
		t.id.Birth = max(c.config.Submitter.GetClusterTime(), 1)
	}
	t.id.Random = c.config.Platform.Random()
	t.votes = nil
	t.valueSize.Store(0)
	t.prepareParticipants()
}

// prepareParticipants prepares the participants that have no vote yet, in parallel.
func (t *twoPhaseCommit) prepareParticipants() {
	firstIndex := len(t.votes)
	t.votes = append(t.votes, make([]vote, len(t.participants)-firstIndex)...)
	// The extra count keeps the last vote from continuing the attempt during this loop.
	t.awaitedCount.Store(int32(len(t.participants)-firstIndex) + 1)
	handleVote := t.handleVote
	body := wire.Transaction{ID: t.id, Anchor: t.anchor, HoldsNoLock: len(t.participants) == 1}
	var value []byte
	for index := firstIndex; index < len(t.participants); index++ {
		body.Steps = t.participants[index].steps
		value = body.Append(slices.Grow(value[:0], maxHeaderSize+len(body.Anchor)+len(body.Steps)))
		t.operation = wire.Operation{Opcode: wire.OpPrepare, Key: t.participants[index].key, Value: value}
		if t.limit < wire.MaxTransactionSize {
			t.operation.Limit = t.limit
		}
		if err := t.sender.Submit(&t.operation, t.deadline, handleVote, uint64(index)); err != nil {
			handleVote(uint64(index), nil, err)
		}
	}
	t.countVote()
}

// maxHeaderSize exceeds the encoded size of a [wire.Transaction] without its byte strings.
const maxHeaderSize = 48

// handleVote may run for several participants at once.
func (t *twoPhaseCommit) handleVote(index uint64, result *wire.Result, err error) {
	defer t.countVote()
	received := &t.votes[index]
	if err != nil {
		received.err = err
		return
	}
	received.status = result.Status
	var size int64
	switch {
	case result.Status == wire.StatusValueTooLarge:
		reportedSize, _ := binary.Uvarint(result.Value)
		t.valueSize.Add(max(int64(uint32(reportedSize)), int64(t.limit)+1))
		return
	case result.Status == wire.StatusOK:
		size, received.err = t.measureValues(result.Value)
		if t.valueSize.Add(size) > int64(t.limit) {
			return
		}
	case !result.Status.IsStepFailure():
		return
	case t.hasFailedVote.Swap(true):
		return // One failure decides, and each may hold a large value.
	}
	received.result = bytes.Clone(result.Value)
	t.coordinator.pendingBytes.Add(int64(len(received.result)))
}

// measureValues returns the size of the values in an encoded [wire.TransactionResult].
func (t *twoPhaseCommit) measureValues(encoded []byte) (size int64, err error) {
	var decoded wire.TransactionResult
	if err := decoded.Decode(encoded); err != nil {
		return 0, err
	}
	err = visitResults(decoded.Steps, len(t.results), func(_ int, result wire.Result) { size += int64(len(result.Value)) })
	return size, err
}

func (t *twoPhaseCommit) countVote() {
	if t.awaitedCount.Add(-1) == 0 {
		t.decide()
	}
}

// decide continues the attempt once all votes are in.
func (t *twoPhaseCommit) decide() {
	var failed *vote
	var err error
	var retryStatus wire.Status
	for index := range t.votes {
		switch v := &t.votes[index]; {
		case v.status.IsStepFailure() && v.result != nil:
			failed = v
		case errors.Is(v.err, dispatch.ErrResultExpired), v.status == wire.StatusAborted:
			retryStatus = wire.StatusAborted
		case v.err != nil:
			err = cmp.Or(err, v.err)
		case v.status != wire.StatusOK:
			retryStatus = cmp.Or(retryStatus, v.status)
		}
	}
	valueSize := t.valueSize.Load()
	if failed == nil && err == nil && retryStatus == 0 && valueSize <= int64(t.limit) {
		t.commit()
		return
	}
	t.endAttempt(0)
	switch {
	case failed != nil:
		t.reportFailedVote(failed)
	case valueSize > int64(t.limit):
		t.reportTooLarge(valueSize)
	case err != nil:
		t.reportNotApplied(err)
	default:
		t.retry(retryStatus)
	}
}

// getSteps returns the results of the steps in a vote that has a result.
func (v *vote) getSteps() []byte {
	var decoded wire.TransactionResult
	_ = decoded.Decode(v.result) // Whoever decodes the steps finds them missing.
	return decoded.Steps
}

// reportFailedVote reports the failed step of a prepare. With an idempotency key an earlier call may be its cause,
// so the anchor's group answers: with the result of that call, or else with this failure, which it then stores.
func (t *twoPhaseCommit) reportFailedVote(failed *vote) {
	if !t.isIdempotent() {
		t.reportResult(&wire.Result{Status: failed.status, Value: failed.result}, nil)
		return
	}
	body := wire.Transaction{Fingerprint: t.fingerprint, PreparedResults: failed.getSteps(), HasFailed: true}
	handleResult := func(_ uint64, result *wire.Result, err error) {
		if err != nil {
			t.reportNotApplied(err)
		} else {
			t.reportResult(result, nil)
		}
	}
	if err := t.sender.Submit(t.newCommit(t.anchor, body.Append(nil), t.limit), t.deadline, handleResult, 0); err != nil {
		t.reportError(err)
	}
}

func (t *twoPhaseCommit) reportTooLarge(size int64) {
	t.reportResult(&wire.Result{Status: wire.StatusValueTooLarge, Value: binary.AppendUvarint(nil, uint64(size))}, nil)
}

func (t *twoPhaseCommit) commit() {
	t.preparedResults = t.preparedResults[:0]
	for index := range t.votes {
		t.preparedResults = append(t.preparedResults, t.votes[index].getSteps()...)
	}
	body := wire.Transaction{ID: t.id, Participants: t.encodeWrittenKeys(), Fingerprint: t.fingerprint}
	limit := t.limit
	if t.isIdempotent() {
		body.PreparedResults = t.preparedResults
	} else {
		limit = max(limit-uint32(t.valueSize.Load()), 1) // 0 would be no limit.
	}
	capacity := maxHeaderSize + len(body.PreparedResults) + len(t.encodedSteps)
	value := t.appendCommitSteps(body.Append(make([]byte, 0, capacity)))
	if len(value) > wire.MaxEncodedTransactionSize {
		t.endAttempt(0)
		t.reportTooLarge(t.valueSize.Load())
		return
	}
	if err := t.sender.Submit(t.newCommit(t.anchor, value, limit), t.deadline, t.handleCommitResult, 0); err != nil {
		t.handleCommitResult(0, nil, err)
	}
}

func (t *twoPhaseCommit) handleCommitResult(_ uint64, result *wire.Result, err error) {
	switch {
	case errors.Is(err, dispatch.ErrUnknownOutcome) && !t.isReadOnly:
		t.abandonAttempt()
		t.reportError(err)
	case errors.Is(err, dispatch.ErrResultExpired):
		t.endAttempt(0)
		t.retry(wire.StatusAborted)
	case err != nil:
		t.endAttempt(0)
		t.reportNotApplied(err)
	case result.Status == wire.StatusConflict, result.Status == wire.StatusAborted:
		t.endAttempt(0)
		t.retry(result.Status)
	case result.Status == wire.StatusNotOwned:
		if err := t.addRefusedSteps(result); err != nil {
			t.endAttempt(0)
			t.reportNotApplied(err)
			return
		}
		t.prepareParticipants()
	case result.Status == wire.StatusOK:
		t.handleCommitted(result)
	default:
		t.endAttempt(0)
		t.reportResult(result, nil)
	}
}

// handleCommitted submits the finishes before the callback runs, so that they precede the caller's next operation.
func (t *twoPhaseCommit) handleCommitted(result *wire.Result) {
	var decoded wire.TransactionResult
	switch err := decoded.Decode(result.Value); {
	case err != nil || decoded.Time <= 0:
		t.abandonAttempt()
	case decoded.IsRepeat:
		t.endAttempt(0)
	default:
		t.endAttempt(decoded.Time)
	}
	if t.isIdempotent() {
		t.reportResult(result, nil)
	} else {
		t.reportResult(result, t.preparedResults)
	}
}

// endAttempt writes the intents of the attempt with commitTime, or discards them if that is 0.
func (t *twoPhaseCommit) endAttempt(commitTime int64) {
	t.releaseVotes()
	startCleanup(t, commitTime)
}

// abandonAttempt leaves the intents to the leaders, because the attempt may have committed.
func (t *twoPhaseCommit) abandonAttempt() {
	t.releaseVotes()
	t.coordinator.updateCounts(func() { t.coordinator.lockHolderCount-- })
}

func (t *twoPhaseCommit) releaseVotes() {
	size := 0
	for index := range t.votes {
		size += len(t.votes[index].result)
	}
	t.coordinator.pendingBytes.Add(-int64(size))
}

// retry starts another attempt after a backoff. status has ended the last one.
func (t *twoPhaseCommit) retry(status wire.Status) {
	c := t.coordinator
	if status == wire.StatusAborted {
		t.id.Birth = 0 // The groups may have refused it. Otherwise it keeps the transaction's priority.
	}
	bound := min(minBackoff<<min(t.failureCount, 16), maxBackoff)
	delay := time.Duration(c.config.Platform.Random() % uint64(bound))
	t.failureCount++
	switch {
	case c.config.Platform.Monotonic()+bound >= t.deadline:
		t.reportNotApplied(fmt.Errorf("%w: %w", dispatch.ErrTimeout, ErrConflict))
	case c.incrementIfOpen(&c.backoffCount):
		c.executor.After(delay, func() {
			t.startAttempt()
			c.updateCounts(func() { c.backoffCount-- })
		})
	default:
		t.reportError(errClosedRefusal)
	}
}
