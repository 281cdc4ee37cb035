package coordinator

import (
	"encoding/binary"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestOneGroupTakesOneOperation(t *testing.T) {
	for description, transaction := range map[string]Transaction{
		"commit a2: a2 a1": newPuts("a2 a1"), "multi_get a2: a2 a1": newGets("a2 a1"),
	} {
		s := newScript(t)
		require.NoError(t, s.submit(transaction))
		require.Zero(t, s.accept(description)[0].body.ID)
		s.requireValues("a2 a1")
	}
}

func TestTransactionsBeyondTheLimitsAreRefused(t *testing.T) {
	newLarge := func(count, valueSize int) (transaction Transaction) {
		value := make([]byte, valueSize)
		for index := range count {
			put := wire.Operation{Opcode: wire.OpPut, Key: []byte(strconv.Itoa(index)), Value: value}
			transaction.Operations = append(transaction.Operations, put)
		}
		return transaction
	}
	withOwnKey := newPuts("a")
	withOwnKey.Operations[0].IdempotencyKey = []byte("id")
	for message, transaction := range map[string]Transaction{
		"has 0 operations":                   {},
		"has 1025 operations":                newLarge(1025, 0),
		"has 129 keys, the limit is 128":     newLarge(129, 0),
		"has 4194308 bytes":                  newLarge(4, wire.MaxValueSize),
		"the limit is 1048576 (operation 0)": newLarge(1, wire.MaxValueSize+1),
		"operation 0 has an idempotency key": withOwnKey,
	} {
		err := newScript(t).submit(transaction)
		require.ErrorContains(t, err, message)
		require.ErrorIs(t, err, wire.ErrInvalidOperation)
		require.ErrorIs(t, err, dispatch.ErrNotApplied)
	}
}

func TestMemoryIsBounded(t *testing.T) {
	s := newScript(t)
	s.coordinator.config.MaxPendingBytes = 1
	require.NoError(t, s.submit(newPuts("a")))
	require.Positive(t, s.coordinator.GetPendingBytes())
	require.ErrorIs(t, s.submit(newPuts("a")), dispatch.ErrOverloaded)
	s.accept("commit a: a")
}

func TestTheGroupWithMostKeysCommitsWithoutLocks(t *testing.T) {
	s := newScript(t)
	transaction := newPuts("order s1 check s2 order s3")
	transaction.Operations[0].Expiry = 60
	transaction.Operations[2].Opcode = wire.OpGet
	s.start(transaction)
	prepares := s.accept("prepare order: order order", "prepare check: check")
	commit := s.accept("commit s1: s1 s2 s3")[0]
	s.requireValues("order s1 check s2 order s3")
	require.EqualValues(t, commitTime+60, s.outcome.Results[0].ExpiresAt)
	require.Equal(t, wire.AppendBytes(nil, []byte("order")), commit.body.Participants)
	for _, prepare := range prepares {
		require.Equal(t, commit.body.ID, prepare.body.ID)
		require.Equal(t, "s1", string(prepare.body.Anchor))
	}

	finishes := s.expect("finish order", "discard check")
	require.EqualValues(t, commitTime, finishes[0].body.CommitTime)
	finishes[1].succeed()
	s.expect()
	finishes[0].succeed()
	require.Equal(t, commit.body.ID, s.accept("forget s1")[0].body.ID)
}

func TestTheCommitRecordStaysAfterAFailedFinish(t *testing.T) {
	s := newScript(t)
	s.start(newPuts("a b"))
	s.accept("prepare b: b")
	s.accept("commit a: a")
	s.expect("finish b")[0].fail(dispatch.ErrTimeout, true)
	s.requireValues("a b")
}

func TestACutThroughTheCommitAddsParticipants(t *testing.T) {
	s := newScript(t)
	s.start(newPuts("a1 a2 b"))
	first := s.accept("prepare b: b")[0]
	s.expect("commit a1: a1 a2")[0].answer(wire.StatusNotOwned, wire.Result{Sequence: 1})
	second := s.accept("prepare a2: a2")[0]
	require.Equal(t, first.body.ID, second.body.ID)
	s.accept("commit a1: a1")
	s.requireValues("a1 a2 b")
	s.accept("finish b", "finish a2")
	s.accept("forget a1")
}

func TestAFailedStepDiscardsTheIntents(t *testing.T) {
	current := wire.Result{Sequence: 2, Found: true, Revision: 7, Value: []byte("current")}
	s := newScript(t)
	s.start(newPuts("a b c d"))
	prepares := s.expect("prepare b: b", "prepare c: c", "prepare d: d")
	prepares[0].succeed()
	prepares[1].answer(wire.StatusConditionFailed, current)
	prepares[2].answer(wire.StatusConflict)
	s.accept("discard b")
	current.Status = wire.StatusConditionFailed
	expected := Outcome{Status: wire.StatusConditionFailed, Time: commitTime, FailedIndex: 2, Failure: current}
	require.Equal(t, expected, s.outcome)

	s = newScript(t)
	s.start(newPuts("a b"))
	s.accept("prepare b: b")
	s.expect("commit a: a")[0].answer(wire.StatusOutOfBounds, wire.Result{Sequence: 0})
	s.accept("discard b")
	require.Equal(t, wire.StatusOutOfBounds, s.outcome.Status)
	require.Zero(t, s.outcome.FailedIndex)
}

func TestAPrepareWithoutAnAnswerIsNotApplied(t *testing.T) {
	s := newScript(t)
	s.start(newPuts("a b c"))
	prepares := s.expect("prepare b: b", "prepare c: c")
	prepares[0].fail(dispatch.ErrTimeout, true)
	prepares[1].fail(dispatch.ErrOverloaded, false)
	s.accept("discard b")
	s.requireErrors(dispatch.ErrNotApplied, dispatch.ErrTimeout)
	require.NotErrorIs(t, s.err, dispatch.ErrUnknownOutcome)
}

func TestACommitWithoutAnAnswerKeepsItsIntents(t *testing.T) {
	for _, cause := range []error{dispatch.ErrTimeout, dispatch.ErrResultExpired} {
		s := newScript(t)
		s.start(newPuts("a b"))
		s.accept("prepare b: b")
		s.expect("commit a: a")[0].fail(cause, true)
		s.world.RunFor(time.Second)
		s.expect("resolve a")[0].fail(dispatch.ErrTimeout, true)
		s.expect()
		s.requireErrors(dispatch.ErrUnknownOutcome, cause)
	}
}

func TestARefusedCommitIsNotApplied(t *testing.T) {
	s := newScript(t)
	s.start(newPuts("a b"))
	s.accept("prepare b: b")
	s.expect("commit a: a")[0].fail(dispatch.ErrDiskFull, false)
	s.accept("discard b")
	s.requireErrors(dispatch.ErrNotApplied, dispatch.ErrDiskFull)

	s = newScript(t)
	s.start(newPuts("a b"))
	s.refusal = errOverloadedRefusal
	s.accept("prepare b: b")
	s.requireErrors(dispatch.ErrNotApplied, dispatch.ErrOverloaded)
	s.refusal = nil
	s.world.RunFor(2 * resubmissionDelay)
	s.accept("discard b")
}

func TestAConflictKeepsTheStartTimeAndAnAbortRenewsIt(t *testing.T) {
	s := newScript(t)
	s.start(newIdempotentPuts("a b"))
	s.clusterTime++
	first := s.expect("prepare b: b")[0]
	first.answer(wire.StatusConflict)
	s.world.RunFor(maxBackoff)
	s.answerLookup()
	second := s.accept("prepare b: b")[0]
	require.Equal(t, first.body.ID.StartTime, second.body.ID.StartTime)
	require.NotEqual(t, first.body.ID, second.body.ID)

	s.expect("commit a: a")[0].answer(wire.StatusAborted)
	require.Equal(t, second.body.ID, s.accept("discard b")[0].body.ID)
	s.world.RunFor(maxBackoff)
	require.Equal(t, s.clusterTime, s.accept("prepare b: b")[0].body.ID.StartTime)
	s.accept("commit a: a")
	s.requireValues("a b")
	s.accept("finish b")
	s.accept("forget a")
}

func TestConflictsEndAtTheDeadline(t *testing.T) {
	s := newScript(t)
	s.start(newIdempotentPuts("a b"))
	attemptCount := 0
	lookupCount := 0
	for ; s.callbackCount == 0; attemptCount++ {
		hasEvent := func() bool {
			if slices.ContainsFunc(s.requests, (*request).isLookup) {
				s.answerLookup()
				lookupCount++
			}
			return len(s.requests)+s.callbackCount > 0
		}
		require.True(t, s.world.RunUntil(hasEvent, maxBackoff+time.Millisecond))
		if s.callbackCount == 0 {
			s.expect("prepare b: b")[0].answer(wire.StatusConflict)
		}
	}
	s.requireErrors(dispatch.ErrNotApplied, dispatch.ErrTimeout, ErrConflict)
	require.InDelta(t, testTimeout, s.process.Monotonic(), float64(minBackoff))
	require.Less(t, attemptCount, 100)
	require.Equal(t, 1, lookupCount)
}

func TestAContendedKeyBecomesTheAnchor(t *testing.T) {
	s := newScript(t)
	s.start(newPuts("order1 order2 stock"))
	s.expect("prepare stock: stock")[0].answer(wire.StatusConflict)
	s.world.RunFor(maxBackoff)
	for range 2 {
		s.accept("prepare order1: order1", "prepare order2: order2")
		s.accept("commit stock: stock")
		s.requireValues("order1 order2 stock")
		s.accept("finish order1", "finish order2")
		s.accept("forget stock")
		s.callbackCount = 0
		s.start(newPuts("order1 order2 stock"))
	}
	for _, prepare := range s.expect("prepare order1: order1", "prepare order2: order2") {
		prepare.fail(dispatch.ErrClosed, false)
	}
}

func TestAnIdempotentTransactionHasOneAnchorAndFingerprint(t *testing.T) {
	transaction := newIdempotentPuts("a b1 b2")
	transaction.FirstAttempt.Age = 100
	oneGroup := newScript(t)
	require.NoError(t, oneGroup.submit(transaction))
	whole := oneGroup.accept("commit a: a b1 b2")[0]

	s := newScript(t)
	s.start(transaction)
	s.world.RunFor(time.Second)
	s.answerLookup()
	s.accept("prepare b1: b1", "prepare b2: b2")
	commit := s.accept("commit a: a")[0]
	require.Equal(t, wire.HashSteps(whole.body.Steps), whole.body.Fingerprint)
	require.Equal(t, whole.body.Fingerprint, commit.body.Fingerprint)
	require.Equal(t, "id", string(commit.IdempotencyKey))
	require.EqualValues(t, 1100, commit.AttemptAge)
	s.requireValues("a b1 b2")
	s.accept("finish b1", "finish b2")
	s.accept("forget a")
}

func answerAsRepeat(commit *request) {
	commit.answerWith(wire.StatusOK, wire.TransactionResult{IsRepeat: true, Time: commitTime},
		wire.Result{Sequence: 0, Value: []byte("first")}, wire.Result{Sequence: 1, Value: []byte("call")})
}

func TestARepeatDiscardsItsIntents(t *testing.T) {
	s := newScript(t)
	s.start(newIdempotentPuts("a b"))
	s.accept("prepare b: b")
	answerAsRepeat(s.expect("commit a: a")[0])
	s.accept("discard b")
	s.requireValues("first call")
}

func TestTheIdempotencyKeyIsLookedUpAfterAFailedPrepare(t *testing.T) {
	s := newScript(t)
	s.start(newIdempotentPuts("a b"))
	s.expect("prepare b: b")[0].answer(wire.StatusConditionFailed, wire.Result{Sequence: 1})
	require.Zero(t, s.callbackCount)
	commit := s.expect("commit a")[0]
	require.True(t, commit.body.HasFailed)
	answerAsRepeat(commit)
	s.requireValues("first call")
}

// The record may have expired by the time of the vote, so no commit may follow that.
func TestARepeatIsAnsweredWhileItsPrepareIsSlow(t *testing.T) {
	for _, status := range []wire.Status{wire.StatusOK, wire.StatusConditionFailed, wire.StatusConflict} {
		s := newScript(t)
		s.start(newIdempotentPuts("a b"))
		prepare := s.expect("prepare b: b")[0]
		s.world.RunFor(time.Second)
		answerAsRepeat(s.expect("look_up_record a")[0])
		s.requireValues("first call")
		prepare.answer(status, wire.Result{Sequence: 1})
		if status == wire.StatusOK {
			s.accept("discard b")
		}
		s.world.RunFor(testTimeout)
	}
}

// A gateway runs the transactions of a pipeline that share a key one at a time, so their delays would add up.
// startStalledRepeat returns the unanswered prepare of a repeat that its record has answered.
func startStalledRepeat(s *script) *request {
	s.start(newIdempotentPuts("a b"))
	s.world.RunFor(time.Second)
	requests := s.expect("prepare b: b", "look_up_record a")
	answerAsRepeat(requests[1])
	s.requireValues("first call")
	s.callbackCount = 0
	return requests[0]
}

func TestANewTransactionFollowsItsLookupDuringAnOutage(t *testing.T) {
	for _, endLookup := range []func(*request){
		func(lookup *request) { lookup.answer(wire.StatusAborted) },
		func(lookup *request) { lookup.fail(dispatch.ErrResultExpired, true) },
	} {
		s := newScript(t)
		prepare := startStalledRepeat(s)
		s.start(newIdempotentPuts("a c"))
		endLookup(s.expect("look_up_record a")[0])
		s.accept("prepare c: c")
		s.accept("commit a: a")
		s.requireValues("a c")
		s.accept("finish c")
		s.accept("forget a")
		prepare.fail(dispatch.ErrTimeout, false)
	}
}

func TestALookupThatUsesTheTimeoutEndsItsTransaction(t *testing.T) {
	s := newScript(t)
	prepare := startStalledRepeat(s)
	s.start(newIdempotentPuts("b c"))
	lookup := s.expect("look_up_record b")[0]
	s.world.RunFor(testTimeout)
	prepare.fail(dispatch.ErrTimeout, false)
	lookup.fail(dispatch.ErrTimeout, true)
	s.requireErrors(dispatch.ErrNotApplied, dispatch.ErrTimeout)
}

func TestOnlyTheFirstRepeatOfAnOutageDelaysItsLookup(t *testing.T) {
	s := newScript(t)
	prepare := startStalledRepeat(s)
	pendingBytes := s.coordinator.GetPendingBytes()
	for range 2 {
		s.callbackCount = 0
		s.start(newIdempotentPuts("a b"))
		s.world.RunFor(time.Millisecond)
		answerAsRepeat(s.expect("look_up_record a")[0])
		s.requireValues("first call")
		require.Equal(t, pendingBytes, s.coordinator.GetPendingBytes())
	}
	prepare.fail(dispatch.ErrTimeout, false)

	s.callbackCount = 0
	s.start(newIdempotentPuts("a b"))
	s.world.RunFor(100 * time.Millisecond)
	s.accept("prepare b: b")
	answerAsRepeat(s.expect("commit a: a")[0])
	s.accept("discard b")
}

func TestALookupIsIgnoredOnceTheCommitIsSent(t *testing.T) {
	s := newScript(t)
	s.start(newIdempotentPuts("a b"))
	s.world.RunFor(time.Second)
	requests := s.expect("prepare b: b", "look_up_record a")
	requests[0].succeed()
	answerAsRepeat(requests[1])
	s.accept("commit a: a")
	s.requireValues("a b")
	s.accept("finish b")
	s.accept("forget a")
}

func TestTheIdempotencyKeyIsLookedUpAfterARefusedPrepare(t *testing.T) {
	for _, hasRecord := range []bool{true, false} {
		s := newScript(t)
		s.start(newIdempotentPuts("a b"))
		s.expect("prepare b: b")[0].fail(dispatch.ErrOverloaded, false)
		if lookup := s.expect("look_up_record a")[0]; hasRecord {
			answerAsRepeat(lookup)
			s.requireValues("first call")
		} else {
			lookup.fail(dispatch.ErrTimeout, true)
			s.requireErrors(dispatch.ErrNotApplied, dispatch.ErrOverloaded)
		}
		s.world.RunFor(testTimeout)
	}
}

func TestTheIdempotencyKeyIsLookedUpIfTheValuesAreTooLarge(t *testing.T) {
	transaction := newIdempotentPuts("a bbb")
	transaction.Limit = 2
	s := newScript(t)
	s.start(transaction)
	s.accept("prepare bbb: bbb")
	requests := s.expect("discard bbb", "commit a")
	requests[0].succeed()
	answerAsRepeat(requests[1])
	s.requireValues("first call")
}

func TestTheValuesOfAllGroupsShareTheLimit(t *testing.T) {
	transaction := newPuts("a1 a2 bbb ccc")
	transaction.Limit = 8
	s := newScript(t)
	s.start(transaction)
	s.accept("prepare bbb: bbb", "prepare ccc: ccc")
	commit := s.expect("commit a1: a1 a2")[0]
	require.EqualValues(t, 2, commit.Limit)
	commit.callback(0, &wire.Result{Status: wire.StatusValueTooLarge, Value: binary.AppendUvarint(nil, 4)}, nil)
	s.accept("discard bbb", "discard ccc")
	require.Equal(t, wire.StatusValueTooLarge, s.outcome.Status)
	require.Equal(t, binary.AppendUvarint(nil, 10), s.outcome.Failure.Value)

	transaction.Limit = 5
	s = newScript(t)
	s.start(transaction)
	s.accept("prepare bbb: bbb", "prepare ccc: ccc")
	s.accept("discard bbb", "discard ccc")
	require.Equal(t, binary.AppendUvarint(nil, 6), s.outcome.Failure.Value)
}

func TestCloseWaitsUntilTheLocksAreReleased(t *testing.T) {
	s := newScript(t)
	s.start(newPuts("a b"))
	isClosed := false
	s.coordinator.Close(func() { isClosed = true })
	require.ErrorIs(t, s.submit(newPuts("a")), dispatch.ErrClosed)
	s.accept("prepare b: b")
	s.accept("commit a: a")
	s.accept("finish b")
	require.False(t, isClosed)
	s.accept("forget a")
	require.True(t, isClosed)
}

func TestCloseDoesNotWaitForASilentGroup(t *testing.T) {
	s := newScript(t)
	s.start(newPuts("a b"))
	isClosed := false
	s.coordinator.Close(func() { isClosed = true })
	s.world.RunFor(timing.ResolveDelay + time.Millisecond)
	require.True(t, isClosed)
	s.expect("prepare b: b")[0].fail(dispatch.ErrClosed, false)
	s.requireErrors(dispatch.ErrNotApplied, dispatch.ErrClosed)
}

func TestCloseEndsATransactionInItsBackoff(t *testing.T) {
	s := newScript(t)
	s.start(newPuts("a b"))
	s.expect("prepare b: b")[0].answer(wire.StatusConflict)
	isClosed := false
	s.coordinator.Close(func() { isClosed = true })
	require.True(t, s.world.RunUntil(func() bool { return isClosed }, maxBackoff))
	s.requireErrors(dispatch.ErrNotApplied, dispatch.ErrClosed)
}

func TestAFailureThatMayBeStoredHasAnUnknownOutcome(t *testing.T) {
	s := newScript(t)
	s.start(newIdempotentPuts("a b"))
	s.expect("prepare b: b")[0].answer(wire.StatusConditionFailed, wire.Result{Sequence: 1})
	s.expect("commit a")[0].fail(dispatch.ErrTimeout, true)
	s.requireErrors(dispatch.ErrUnknownOutcome, dispatch.ErrTimeout)
}

func TestPreparesWaitForTheQuotaOfEarlierOnes(t *testing.T) {
	s := newScript(t)
	s.maxRequestCount = 2
	s.start(newIdempotentPuts("a b c d"))
	s.maxRequestCount = 0
	s.accept("prepare b: b", "prepare c: c")
	s.accept("prepare d: d")
	s.accept("commit a: a")
	s.requireValues("a b c d")
	s.accept("finish b", "finish c", "finish d")
	s.accept("forget a")
}

func TestTooLargeRewriteIsInvalid(t *testing.T) {
	s := newScript(t)
	require.NoError(t, s.submit(newTransaction(wire.OpExpire, "a")))
	s.expect("commit a: a")[0].callback(0, &wire.Result{Status: wire.StatusValueTooLarge, Found: true}, nil)
	s.requireErrors(dispatch.ErrNotApplied, wire.ErrInvalidOperation)

	s = newScript(t)
	s.start(newTransaction(wire.OpExpire, "a b"))
	prepared := wire.Result{Status: wire.StatusOK, Revision: wire.MaxRewrittenSize + 1}
	prepared.Value = (&wire.TransactionResult{}).Append(nil)
	s.expect("prepare b: b")[0].callback(0, &prepared, nil)
	s.expect("commit a: a")[0].answer(wire.StatusAborted)
	s.accept("discard b")
	s.requireErrors(dispatch.ErrNotApplied, wire.ErrInvalidOperation)
}

func TestCommitCarriesTheTimeBoundsOfItsCaller(t *testing.T) {
	bounded := newPuts("a1 a2")
	bounded.TimeBounds = wire.TimeBounds{Min: 1, End: commitTime + 5}
	s := newScript(t)
	require.NoError(t, s.submit(bounded))
	require.Equal(t, bounded.TimeBounds, s.accept("commit a1: a1 a2")[0].TimeBounds)

	s = newScript(t)
	bounded.Operations = newPuts("a b").Operations
	s.start(bounded)
	s.accept("prepare b: b")
	commit := s.expect("commit a: a")[0]
	require.Equal(t, wire.TimeBounds{Min: commitTime, End: commitTime + 5}, commit.TimeBounds)
	commit.answerWith(wire.StatusConflict, wire.TransactionResult{Time: commitTime + 5})
	s.accept("discard b")
	require.Equal(t, wire.StatusConflict, s.outcome.Status, "no further attempt is within the bounds")
}
