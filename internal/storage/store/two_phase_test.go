package store

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/transactions"
)

const anchorKey = "anchor"

// newID returns an ID that is newer for a higher number.
func newID(number uint64) wire.TransactionID {
	return wire.TransactionID{StartTime: startTime, Random: number}
}

func newPrepare(id wire.TransactionID, steps ...wire.Operation) wire.Operation {
	header := wire.Transaction{ID: id, Anchor: []byte(anchorKey)}
	return newTransactional(wire.OpPrepare, string(steps[0].Key), header, steps...)
}

func newDecision(id wire.TransactionID, participant string, steps ...wire.Operation) wire.Operation {
	header := wire.Transaction{ID: id, Participants: wire.AppendBytes(nil, []byte(participant))}
	return newTransactional(wire.OpCommit, anchorKey, header, steps...)
}

func newFinish(id wire.TransactionID, key string, commitTime int64) wire.Operation {
	return newTransactional(wire.OpFinish, key, wire.Transaction{ID: id, CommitTime: commitTime})
}

func newResolve(id wire.TransactionID) wire.Operation {
	return newTransactional(wire.OpResolve, anchorKey, wire.Transaction{ID: id})
}

func (r *testReplica) applyRoutes(routes ...keyspace.Route) {
	update := &pb.RouteUpdate{Version: uint64(routes[0].Generation), Routes: pb.NewRoutes(routes)}
	r.commitOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Update{Update: update}})
}

func (r *testReplica) requireStatus(expected wire.Status, operation wire.Operation) wire.Result {
	r.t.Helper()
	result := r.write(operation)
	require.Equal(r.t, expected, result.Status)
	return result
}

func (r *testReplica) resolve(id wire.TransactionID) (commitTime int64) {
	header, _ := decodeSteps(r.t, r.requireStatus(wire.StatusOK, newResolve(id)))
	return header.Time
}

// requireLocked requires that operations, one operation or chain, wait for the intent of key.
func (r *testReplica) requireLocked(key string, operations ...wire.Operation) {
	r.t.Helper()
	var outcome Outcome
	if operations[0].Opcode.IsWrite() {
		outcome = r.commit(r.encodeNew(operations...)).Outcome
	} else {
		outcome = r.readAt(0, operations...)
	}
	require.Empty(r.t, outcome.Results)
	require.Equal(r.t, []LockedOperations{{Key: []byte(key), Operations: encodeOperations(operations...)}}, outcome.Locked)
}

func TestIntentIsInvisibleUntilItsFinish(t *testing.T) {
	r := newTestReplica(t, 1)
	for _, key := range []string{"a", "k", "z"} {
		r.write(newPut(key, "old"))
	}
	require.Len(t, r.scanAll(), 3) // This fills the scan cache.
	_, steps := decodeSteps(t, r.requireStatus(wire.StatusOK, newPrepare(newID(1), newPut("k", "new"))))

	r.requireLocked("k", newGet("k"))
	r.requireLocked("k", newMultiGet("a", "k"))
	r.requireLocked("k", newPut("k", "blind"))
	r.requireLocked("k", newChain(newPut("k", "1"), newIncrement("k", 1), newGet("k"))...)
	r.requireLocked("k", newCommit(newPut("a", "1"), newGet("k")))
	records, resumeKey := decodePage(t, r.read(newScan(keyspace.Span{}, 10)))
	require.Len(t, records, 1)
	require.Equal(t, "k", string(resumeKey))
	r.requireLocked("k", newScan(newSpan("k", ""), 10))
	require.Equal(t, "old", r.getValue("a"))

	r.write(newFinish(newID(2), "k", r.now))
	r.requireLocked("k", newGet("k"))
	r.write(newFinish(newID(1), "k", r.now))
	require.Equal(t, wire.Record{Key: []byte("k"), Value: []byte("new"), Revision: steps[0].Revision}, r.scanAll()[1])
	require.Greater(t, r.write(newPut("k", "later")).Revision, steps[0].Revision)
	r.write(newFinish(newID(1), "k", r.now))
	require.Equal(t, "later", r.getValue("k"), "a repeated finish has no effect")

	r.write(newPrepare(newID(3), newStepDelete("k")))
	r.write(newFinish(newID(3), "k", 0))
	require.Equal(t, "later", r.getValue("k"))
	r.requireStatus(wire.StatusConditionFailed, newPrepare(newID(4), newInsert("k", "1")))
	require.Zero(t, r.GetTransactionStats().Size)
}

func TestWaitingWriteAppliesOnceLater(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(newPrepare(newID(1), newGet("n")))
	entry := r.encodeNew(newCommit(newIncrement("n", 1)), newIncrement("n", 1))
	require.Len(t, r.commit(entry).Locked, 2)
	r.commit(encodeEntry(r.session, 0, newFinish(newID(1), "n", 0)))
	r.commit(entry)
	r.commit(entry)
	require.Equal(t, "2", r.getValue("n"))
}

func TestOnlyOlderTransactionsWaitForALock(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(newPrepare(newID(5), newPut("k", "1")))
	r.requireLocked("k", newPrepare(newID(4), newPut("k", "2")))
	r.requireLocked("k", newDecision(newID(4), "other", newGet("k")))
	r.requireStatus(wire.StatusConflict, newPrepare(newID(6), newGet("k")))
	r.requireStatus(wire.StatusConflict, newDecision(newID(6), "other", newPut("k", "2")))
	only := wire.Transaction{ID: newID(6), HoldsNoLock: true}
	r.requireLocked("k", newTransactional(wire.OpPrepare, "k", only, newPut("k", "2")))
	require.Zero(t, r.GetTransactionStats().CommitCount)
}

func TestYieldingPrepareIsStillDeduplicated(t *testing.T) {
	r := newTestReplica(t, 1)
	prepare := newPrepare(newID(1), newGet("k"))
	prepare.Sequence = 7
	first := r.commit(encodeEntry(r.session, 0, prepare)).Results
	prepare.Flags = wire.FlagYields
	require.Equal(t, first, r.commit(encodeEntry(r.session, 0, prepare)).Results)
	prepare.Sequence++
	require.Equal(t, wire.StatusConflict, decodeResults(t, r.commit(encodeEntry(r.session, 0, prepare)).Results)[0].Status)
}

func TestSharedLockAdmitsReadsUntilItsKeyIsDue(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(withTTL(newPut("k", "held"), 100))
	r.requireStatus(wire.StatusOK, newPrepare(newID(2), newGet("k")))
	r.requireStatus(wire.StatusOK, newPrepare(newID(3), newGet("k")))
	require.Equal(t, "held", r.getValue("k"))
	require.Len(t, r.scanAll(), 1)
	r.write(newFinish(newID(2), "k", 0))
	r.requireLocked("k", newPut("k", "other"))

	// The transaction has seen the key and may still commit, so no read may see it as expired before that.
	r.advanceTime(100 * time.Millisecond)
	r.requireLocked("k", newGet("k"))
	r.requireLocked("k", newScan(newSpan("k", ""), 1))
	r.requireLocked("k", newCommit(newGet("k")))
	r.write(newFinish(newID(3), "k", r.now))
	require.False(t, r.read(newGet("k")).Found)
}

func TestAllKeysOfATransactionGetOneExpiry(t *testing.T) {
	anchor := newTestReplica(t, 1)
	other := newTestReplica(t, 2)
	moveSpan(anchor, other, newSpan("m", ""), 2)
	other.advanceTime(30 * time.Millisecond)
	kept := other.write(withTTL(newPut("n", "1"), 5000)).ExpiresAt
	_, prepared := decodeSteps(t, other.write(newPrepare(newID(1), withTTL(newPut("z", "1"), 1000), newIncrement("z", 1))))
	other.write(newPrepare(newID(1), newIncrement("n", 1)))
	anchor.advanceTime(7 * time.Millisecond)
	header, steps := decodeSteps(t, anchor.write(newDecision(newID(1), "z", withTTL(newPut("a", "1"), 1000))))
	other.write(newFinish(newID(1), "z", header.Time))
	other.write(newFinish(newID(1), "n", header.Time))

	require.Equal(t, anchor.now+1000, steps[0].ExpiresAt)
	require.Equal(t, steps[0].ExpiresAt, other.read(newGet("z")).ExpiresAt)
	require.Equal(t, steps[0].ExpiresAt, wire.ResolveExpiry(prepared[1].ExpiresAt, header.Time))
	require.Equal(t, kept, other.read(newGet("n")).ExpiresAt)
}

func TestIntentLocksItsKeyFromAcquire(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.write(newPut("deleted", "old"))
	source.write(newPrepare(newID(1), newPut("k", "new")))
	source.write(newPrepare(newID(1), newStepDelete("deleted")))
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.release()
	require.NotEmpty(t, source.commit(source.encodeNew(newFinish(newID(1), "k", source.now))).Unserved)
	handoff.transferOwnership() // This takes a later release record.

	target.requireLocked("deleted", newGet("deleted"))
	target.requireLocked("k", newPut("k", "a blind put needs no import"))
	target.write(newFinish(newID(1), "k", source.now))
	target.write(newFinish(newID(1), "deleted", source.now))
	require.Equal(t, "new", target.getValue("k"))
	handoff.importAll(1 << 20)
	require.Len(t, target.scanAll(), 1)
	require.Greater(t, target.write(newPut("other", "1")).Revision, target.read(newGet("k")).Revision)
	handoff.finish()
	require.Zero(t, source.GetTransactionStats().Size)
}

func TestOnlyTheIntentsAndCommitRecordsOfTheSpanMove(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.write(newPrepare(newID(1), newPut("k", "1")))
	source.write(newDecision(newID(1), "k"))
	moveSpan(source, target, newSpan("m", ""), 2)
	require.Zero(t, target.GetTransactionStats().Size)
	require.Equal(t, 1, source.GetTransactionStats().IntentCount)
	require.Equal(t, source.now, source.resolve(newID(1)))
}

func TestCommitRecordOutlivesSessionsMovesAndRestarts(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	commitTime := source.now
	source.requireStatus(wire.StatusOK, newDecision(newID(1), "z"))
	source.write(newPrepare(newID(2), withTTL(newPut("k", "1"), 7)))
	source.advanceTime(24 * time.Hour)
	moveSpan(source, target, newSpan("", "m"), 2)
	target.advanceTime(48 * time.Hour)
	target.writeCheckpoint()
	target.crash(0)
	require.Equal(t, commitTime, target.resolve(newID(1)))
	target.write(newFinish(newID(2), "k", target.now))
	require.Equal(t, target.now+7, target.read(newGet("k")).ExpiresAt)

	target.write(newTransactional(wire.OpForget, anchorKey, wire.Transaction{ID: newID(1)}))
	require.Zero(t, target.GetTransactionStats().Size)
}

func TestResolvePreventsALaterCommitAfterMovesAndRestarts(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	require.Zero(t, source.resolve(newID(1)))
	source.requireStatus(wire.StatusAborted, newDecision(newID(1), "z", newPut("a", "1")))
	moveSpan(source, target, newSpan("", "m"), 2)
	target.writeCheckpoint()
	target.crash(0)
	target.requireStatus(wire.StatusAborted, newDecision(newID(1), "z", newPut("a", "1")))
	reader := newTransactional(wire.OpCommit, anchorKey, wire.Transaction{ID: newID(1)}, newGet("a"))
	target.requireStatus(wire.StatusAborted, reader) // Its shared locks are gone.
	target.requireStatus(wire.StatusOK, newDecision(newID(2), "z"))

	target.advanceTime(timing.SessionRetention)
	target.resolve(wire.TransactionID{StartTime: target.now})
	require.Equal(t, 1, target.GetTransactionStats().AbortCount)
	target.requireStatus(wire.StatusAborted, newDecision(newID(1), "z", newPut("a", "1")))
	require.Empty(t, target.read(newGet("a")).Value)
}

func TestAbortOfAStartTimeInTheFutureOutlastsIt(t *testing.T) {
	r := newTestReplica(t, 1)
	id := wire.TransactionID{StartTime: r.now + timing.MaxStartTimeLead.Milliseconds() + 1}
	r.requireStatus(wire.StatusAborted, newPrepare(id, newPut("k", "1")))
	require.Zero(t, r.resolve(id))
	r.advanceTime(time.Millisecond)
	r.requireStatus(wire.StatusAborted, newDecision(id, "k"))
}

func TestResentCommitGetsItsResultAfterItsRecordIsForgotten(t *testing.T) {
	r := newTestReplica(t, 1)
	entry := r.encodeNew(newDecision(newID(1), "z", newIncrement("n", 1)))
	first := r.commit(entry).Results
	forget := newTransactional(wire.OpForget, anchorKey, wire.Transaction{ID: newID(1)})
	r.commit(encodeEntry(wire.SessionID{}, 0, forget, newResolve(newID(1)))) // A cleanup needs no valid session.
	require.Equal(t, transactions.Size{AbortCount: 1}, r.GetTransactionStats().Size)
	require.Equal(t, first, r.commit(entry).Results)
}

func TestFullTableRefusesNewWorkAndKeepsTheOld(t *testing.T) {
	r := newTestReplica(t, 1, func(config *Config) { config.MemoryBudget = 64 << 20 })
	value := strings.Repeat("v", wire.MaxValueSize)
	count := 0
	for ; r.write(newPrepare(newID(1), newPut(strconv.Itoa(count), value))).Status == wire.StatusOK; count++ {
		require.Less(t, count, 100)
	}
	refused := r.encodeNew(newPrepare(newID(1), newPut("refused", value)))
	require.Equal(t, wire.StatusOverloaded, decodeResults(t, r.commit(refused).Results)[0].Status)
	require.Equal(t, count, r.GetTransactionStats().IntentCount)
	r.commit(encodeEntry(r.session, 0, newFinish(newID(1), "0", r.now)))
	require.Len(t, r.getValue("0"), len(value))
	require.Equal(t, wire.StatusOK, decodeResults(t, r.commit(refused).Results)[0].Status)

	participant := strings.Repeat("p", wire.MaxKeySize)
	count = 0
	for r.write(newDecision(newID(uint64(count)), participant, newIncrement("n", 1))).Status == wire.StatusOK {
		count++
		require.Less(t, count, 10_000)
	}
	require.Equal(t, strconv.Itoa(count), r.getValue("n"))
	require.Equal(t, r.now, r.resolve(newID(0)))
}

// A released span is frozen, so one whose record fits in no log entry would never be served again.
func TestSpanWithTheIntentsOfTwoFullTablesWaitsToMoveBeforeClusterVersion3(t *testing.T) {
	t.Parallel()
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	moveSpan(source, target, newSpan("m", ""), 2)
	value := strings.Repeat("v", wire.MaxValueSize)
	const intentCount = 15
	for index := range intentCount {
		source.requireStatus(wire.StatusOK, newPrepare(newID(1), newPut("a"+strconv.Itoa(index), value)))
		target.requireStatus(wire.StatusOK, newPrepare(newID(1), newPut("z"+strconv.Itoa(index), value)))
	}
	moveSpan(target, source, newSpan("m", ""), 3)
	handoff := prepareHandoff(source, target, keyspace.Span{}, 4)
	require.Nil(t, handoff.release())
	for index := range intentCount {
		source.requireStatus(wire.StatusOK, newFinish(newID(1), "a"+strconv.Itoa(index), 0))
	}
	handoff.transferOwnership()
	require.Equal(t, intentCount, target.GetTransactionStats().IntentCount)
}

func TestDigestCoversTransactions(t *testing.T) {
	computeHash := func(prepare wire.Operation) uint64 {
		r := newTestReplica(t, 1)
		r.write(prepare)
		r.commit(EncodeScrubRound(1, keyspace.Span{}))
		digest, err := r.ComputeDigest()
		require.NoError(t, err)
		return digest.GetHash()
	}
	first := computeHash(newPrepare(newID(1), newPut("k", "1")))
	require.Equal(t, first, computeHash(newPrepare(newID(1), newPut("k", "1"))))
	require.NotEqual(t, first, computeHash(newPrepare(newID(1), newPut("k", "2"))))
}
