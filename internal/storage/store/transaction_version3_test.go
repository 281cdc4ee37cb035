package store

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func newTransactionReplica(t *testing.T, group keyspace.GroupID) *testReplica {
	r := newTestReplica(t, group)
	r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: version.Cluster3, IdempotencyRetention: time.Hour}))
	return r
}

func TestRevisionOfAFailedStepIsNotUsedAgain(t *testing.T) {
	for isReused, r := range map[bool]*testReplica{true: newTestReplica(t, 1), false: newTransactionReplica(t, 1)} {
		_, steps := decodeSteps(t, r.write(newCommit(newPut("k", "staged"), newInsert("k", "fails"))))
		require.Equal(t, isReused, r.write(newPut("k", "other")).Revision == steps[0].Revision)
	}
}

func TestTooLargeResultIsTheOutcomeOfItsIdempotencyKey(t *testing.T) {
	r := newTransactionReplica(t, 1)
	r.write(newPut("large", strings.Repeat("v", wire.MaxValueSize)))
	commit := newCommit(newIncrement("n", 1), newGet("large"), newGet("large"))
	commit.IdempotencyKey = []byte("id")
	r.requireStatus(wire.StatusValueTooLarge, commit)

	insert := newCommit(newInsert("large", "1"))
	insert.IdempotencyKey = []byte("id")
	insert.Limit = 100
	r.requireStatus(wire.StatusValueTooLarge, insert)
	insert.Limit = wire.MaxValueSize
	r.requireStatus(wire.StatusConditionFailed, insert)

	r.write(newStepDelete("large"))
	r.requireStatus(wire.StatusValueTooLarge, commit)
	require.Empty(t, r.getValue("n"))
}

func TestCommittedAttemptIsNoRepeatOfItself(t *testing.T) {
	r := newTransactionReplica(t, 1)
	for _, number := range []uint64{1, 1, 2} {
		commit := newDecision(newID(number), "z", newIncrement("n", 1))
		commit.IdempotencyKey = []byte("id")
		header, _ := decodeSteps(t, r.requireStatus(wire.StatusOK, commit))
		require.Equal(t, number == 2, header.IsRepeat)
	}
	require.Equal(t, "1", r.getValue("n"))
}

func TestCommitNeedsAnInstantAtWhichNoKeyThatItSawHasExpired(t *testing.T) {
	r := newTransactionReplica(t, 1)
	expiresAt := r.write(withTTL(newPut("a", "held"), 40)).ExpiresAt
	r.write(withTTL(newPut("z", "held"), 40))
	require.Equal(t, expiresAt, r.write(newPrepare(newID(1), newGet("z"))).ExpiresAt)
	commit := newCommit(newGet("a"), newPut("b", "1"))
	for _, bounds := range []wire.TimeBounds{{Min: expiresAt}, {End: r.now}} {
		commit.TimeBounds = bounds
		r.requireStatus(wire.StatusConflict, commit)
		require.Empty(t, r.getValue("b"))
	}
	commit.TimeBounds = wire.TimeBounds{Min: expiresAt - 1, End: expiresAt}
	r.requireStatus(wire.StatusOK, commit)

	extend := wire.Operation{Opcode: wire.OpExpire, Key: []byte("a")}
	extend.ExpiryCondition = wire.ExpiryIfLater
	extend.Flags = wire.FlagOptional
	require.Equal(t, r.now+11, r.write(newPrepare(newID(2), withTTL(extend, 30))).ExpiresAt)
}

func TestAbortsOfFutureStartTimesRefuseNoCurrentTransaction(t *testing.T) {
	r := newTransactionReplica(t, 1)
	resolves := make([]wire.Operation, 20_000)
	for index := range resolves {
		resolves[index] = newResolve(wire.TransactionID{StartTime: r.now + 55_000, Random: uint64(index)})
	}
	r.commit(r.encodeNew(resolves...))
	r.requireStatus(wire.StatusOK, newDecision(newID(1), "z"))
	r.requireStatus(wire.StatusAborted, newDecision(wire.TransactionID{StartTime: r.now + 55_000}, "z"))
	require.Zero(t, r.resolve(wire.TransactionID{StartTime: r.now + time.Hour.Milliseconds()}))
}

func newWatchedCommit(key string, revision uint64) wire.Operation {
	check := newGet(key)
	check.Condition = wire.ConditionRevision
	check.ExpectedRevision = revision
	return newCommit(check)
}

func TestWatchOfAnAbsentKeyEndsWithAWriteAndSurvivesMovesAndRestarts(t *testing.T) {
	source := newTransactionReplica(t, 1)
	target := newTransactionReplica(t, 2)
	commit := newWatchedCommit("k", source.write(wire.NewWatch([]byte("k"))).Revision)
	source.write(newStepDelete("k"))
	moveSpan(source, target, keyspace.Span{}, 2)
	target.writeCheckpoint()
	target.crash(0)
	target.write(wire.NewWatch([]byte("k")))
	target.requireStatus(wire.StatusOK, commit)

	target.write(newCommit(newPut("k", "1"), newStepDelete("k")))
	target.requireStatus(wire.StatusConditionFailed, commit)
	target.write(wire.NewWatch([]byte("k")))
	target.requireStatus(wire.StatusConditionFailed, commit)
	target.requireStatus(wire.StatusOK, newWatchedCommit("k", 0))
}

func TestWatchPassesOnlySharedLocks(t *testing.T) {
	r := newTransactionReplica(t, 1)
	r.requireStatus(wire.StatusOK, newPrepare(newID(1), newGet("shared")))
	r.requireStatus(wire.StatusOK, newPrepare(newID(1), newPut("exclusive", "1")))
	require.NotZero(t, r.write(wire.NewWatch([]byte("shared"))).Revision)
	r.requireLocked("shared", newChain(wire.NewWatch([]byte("shared")), newPut("shared", "1"))...)
	r.requireLocked("exclusive", wire.NewWatch([]byte("exclusive")))
}

func TestReadRoleTakesNoCapacityFromWriters(t *testing.T) {
	t.Parallel()
	r := newTransactionReplica(t, 1)
	commit := newWatchedCommit("0", r.write(wire.NewWatch([]byte("0"))).Revision)
	padding := strings.Repeat("k", wire.MaxKeySize-8)
	for index := range 4200 {
		key := padding + strconv.Itoa(index)
		for _, operation := range []wire.Operation{wire.NewWatch([]byte(key)), newPrepare(newID(1), newGet(key))} {
			operation.MarkReadRole()
			r.write(operation)
		}
	}
	r.requireStatus(wire.StatusOK, commit)
	r.requireStatus(wire.StatusOK, newPrepare(newID(2), newPut(padding, padding)))
}

func TestGuardsEvictOnlyGuards(t *testing.T) {
	source := newTransactionReplica(t, 1)
	target := newTransactionReplica(t, 2)
	newGuard := func(key string) wire.Operation {
		guard := wire.NewWatch([]byte(key))
		guard.Flags |= wire.FlagGuard
		return guard
	}
	guarded := newWatchedCommit("guarded", source.write(newGuard("guarded")).Revision)
	watchedFirst := newWatchedCommit("a", source.write(wire.NewWatch([]byte("a"))).Revision)
	watchedLast := newWatchedCommit("b", source.write(newGuard("b")).Revision)
	source.write(newGuard("a"))
	source.write(wire.NewWatch([]byte("b")))
	moveSpan(source, target, keyspace.Span{}, 2)
	target.writeCheckpoint()
	target.crash(0)
	target.requireStatus(wire.StatusOK, guarded)

	padding := strings.Repeat("k", wire.MaxKeySize-8)
	for index := range 1100 {
		target.write(newGuard(padding + strconv.Itoa(index)))
	}
	target.requireStatus(wire.StatusConditionFailed, guarded)
	target.requireStatus(wire.StatusOK, watchedFirst)
	target.requireStatus(wire.StatusOK, watchedLast)
}

func TestReadRoleOpensNoSession(t *testing.T) {
	r := newTransactionReplica(t, 1)
	r.write(newPut("k", "1"))
	sessionCount := r.state.sessions.Len()
	for _, operation := range []wire.Operation{
		newPrepare(newID(1), newGet("k")), newPrepare(newID(1), newGet("k")), wire.NewWatch([]byte("absent")),
		newTransactional(wire.OpCommit, anchorKey, wire.Transaction{ID: newID(1)}, newGet(anchorKey)),
		newFinish(newID(1), "k", 0),
	} {
		require.False(t, operation.NeedsWriteRole())
		if operation.NeedsReadRoleMark() {
			operation.MarkReadRole()
		}
		r.session.Random++
		r.requireStatus(wire.StatusOK, operation)
	}
	require.Equal(t, sessionCount, r.state.sessions.Len())
	r.requireStatus(wire.StatusOK, newPut("k", "2"))
	require.Equal(t, sessionCount+1, r.state.sessions.Len())
}

func TestWatchMissesNoWriteOnAnotherGroupAfterItsKeyHasReturned(t *testing.T) {
	source := newTransactionReplica(t, 1)
	target := newTransactionReplica(t, 2)
	commit := newWatchedCommit("k", source.write(wire.NewWatch([]byte("k"))).Revision)
	moveSpan(source, target, keyspace.Span{}, 2)
	target.write(newCommit(newPut("k", "1"), newStepDelete("k")))
	moveSpan(target, source, keyspace.Span{}, 3)
	source.requireStatus(wire.StatusConditionFailed, commit)
}

func TestResultsReportTheSizeOfRewrittenValues(t *testing.T) {
	r := newTransactionReplica(t, 1)
	var steps []wire.Operation
	for index := range wire.MaxRewrittenSize/wire.MaxValueSize + 1 {
		key := strconv.Itoa(index)
		r.write(newPut(key, strings.Repeat("v", wire.MaxValueSize)))
		steps = append(steps, wire.Operation{Opcode: wire.OpExpire, Key: []byte(key), Options: wire.Options{Expiry: 1000}})
	}
	require.True(t, r.requireStatus(wire.StatusValueTooLarge, newCommit(steps...)).Found)
	require.EqualValues(t, wire.MaxValueSize, r.requireStatus(wire.StatusOK, newPrepare(newID(1), steps[0])).Revision)
}
