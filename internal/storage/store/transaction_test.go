package store

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func newTransactional(opcode wire.Opcode, key string, header wire.Transaction, steps ...wire.Operation) wire.Operation {
	for index, step := range steps {
		step.Sequence = uint64(index)
		header.Steps = step.Append(header.Steps)
	}
	return wire.Operation{Opcode: opcode, Key: []byte(key), Value: header.Append(nil)}
}

// newCommit returns a transaction of one phase, whose anchor is the key of its first step.
func newCommit(steps ...wire.Operation) wire.Operation {
	return newTransactional(wire.OpCommit, string(steps[0].Key), wire.Transaction{}, steps...)
}

func newMultiGet(keys ...string) wire.Operation {
	var steps []wire.Operation
	for _, key := range keys {
		steps = append(steps, newGet(key))
	}
	return newTransactional(wire.OpMultiGet, keys[0], wire.Transaction{}, steps...)
}

func newInsert(key, value string) wire.Operation {
	operation := newPut(key, value)
	operation.Condition = wire.ConditionAbsent
	return operation
}

func newStepDelete(key string) wire.Operation {
	return wire.Operation{Opcode: wire.OpDelete, Key: []byte(key)}
}

func withTTL(operation wire.Operation, milliseconds int64) wire.Operation {
	operation.Expiry = milliseconds
	return operation
}

// decodeSteps returns the header and the step results of a transactional result.
func decodeSteps(t testingT, result wire.Result) (header wire.TransactionResult, steps []wire.Result) {
	t.Helper()
	require.NoError(t, header.Decode(result.Value), "status %s", result.Status)
	return header, decodeResults(t, header.Steps)
}

func listStepValues(t testingT, result wire.Result) (values []string) {
	t.Helper()
	require.Equal(t, wire.StatusOK, result.Status)
	_, steps := decodeSteps(t, result)
	values = make([]string, len(steps))
	for _, step := range steps {
		values[step.Sequence] = string(step.Value)
	}
	return values
}

func listStepIndexes(t testingT, result wire.Result, expected wire.Status) (indexes []uint64) {
	t.Helper()
	require.Equal(t, expected, result.Status)
	_, steps := decodeSteps(t, result)
	for _, step := range steps {
		indexes = append(indexes, step.Sequence)
	}
	return indexes
}

func TestCommitChangesAllKeysOrNone(t *testing.T) {
	r := newTestReplica(t, 1)
	taken := r.write(newPut("c", "taken"))
	result := r.write(newCommit(newInsert("a", "1"), newIncrement("b", 1), newInsert("c", "1"), newInsert("d", "4")))
	require.Equal(t, wire.StatusConditionFailed, result.Status)
	_, steps := decodeSteps(t, result)
	require.Equal(t, []wire.Result{
		{Sequence: 2, Status: wire.StatusConditionFailed, Found: true, Revision: taken.Revision, Value: []byte("taken")},
	}, steps)
	require.Len(t, r.scanAll(), 1)

	result = r.write(newCommit(withTTL(newInsert("a", "1"), 500), newIncrement("b", 7), newStepDelete("c"), newGet("d")))
	_, steps = decodeSteps(t, result)
	require.Equal(t, []wire.Result{
		{Sequence: 0, Status: wire.StatusOK, Revision: taken.Revision + 1, ExpiresAt: r.now + 500},
		{Sequence: 1, Status: wire.StatusOK, Revision: taken.Revision + 2, Value: []byte("7")},
		{Sequence: 2, Status: wire.StatusOK, Found: true, Revision: taken.Revision},
		{Sequence: 3, Status: wire.StatusOK},
	}, steps)
	require.Equal(t, []string{"1", "7", ""}, listStepValues(t, r.read(newMultiGet("a", "b", "c"))))
}

func TestStepsSeeEarlierStepsAndMayBeOptional(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(newPut("stored", "text"))
	r.writeCheckpoint()
	r.crash(0) // The values come from the disk, whose buffers the next read overwrites.
	optional := newIncrement("stored", 1)
	optional.Flags = wire.FlagOptional
	expire := wire.Operation{Opcode: wire.OpExpire, Key: []byte("stored"), Options: wire.Options{Expiry: 9}}
	result := r.write(newCommit(
		expire, newIncrement("n", 2), newIncrement("m", 30), newIncrement("n", 3), optional, newGet("stored"), newGet("m"),
	))
	require.Equal(t, []string{"", "2", "30", "5", "", "text", "30"}, listStepValues(t, result))
	_, steps := decodeSteps(t, result)
	require.Equal(t, wire.StatusNotInteger, steps[4].Status)
	require.Equal(t, r.now+9, r.read(newGet("stored")).ExpiresAt)
	require.Equal(t, []string{"5", "30", "text"}, listStepValues(t, r.read(newMultiGet("n", "m", "stored"))))
}

func TestConditionOfAGetIsACheck(t *testing.T) {
	r := newTestReplica(t, 1)
	check := newGet("absent")
	check.Condition = wire.ConditionPresent
	result := r.write(newCommit(newPut("a", "1"), check))
	require.Equal(t, []uint64{1}, listStepIndexes(t, result, wire.StatusConditionFailed))
	require.Empty(t, r.scanAll())

	r.write(newPut("cached", "1"))
	cached := newGet("cached")
	cached.Condition = wire.ConditionAbsent
	check.Key = []byte("uncached")
	result = r.read(newTransactional(wire.OpMultiGet, "a", wire.Transaction{}, check, cached))
	require.Equal(t, []uint64{0}, listStepIndexes(t, result, wire.StatusConditionFailed), "the miss is read last")
}

func TestIncrementSetsAnExpiryFromVersion2(t *testing.T) {
	r := newTestReplica(t, 1)
	increment := withTTL(newIncrement("n", 1), 100)
	require.Zero(t, decodeResults(t, r.commit(r.encodeVersion1(increment)).Results)[0].ExpiresAt)
	increment.ExpiryCondition = wire.ExpiryIfNone
	require.Equal(t, r.now+100, r.write(increment).ExpiresAt)
	result := r.write(withTTL(increment, 200))
	require.Equal(t, "3", string(result.Value))
	require.Equal(t, r.now+100, result.ExpiresAt, "the key has an expiry already")

	bounded := withTTL(newIncrement("n", 1), 300)
	bounded.HasUpperBound = true
	require.Equal(t, wire.StatusOutOfBounds, r.write(bounded).Status)
	require.Equal(t, r.now+100, r.write(newIncrement("n", 1)).ExpiresAt)
	require.Equal(t, r.now+300, r.write(withTTL(newIncrement("n", 1), 300)).ExpiresAt)
}

func TestResultsBeyondTheLimitChangeNothing(t *testing.T) {
	r := newTestReplica(t, 1)
	steps := []wire.Operation{newPut("written", "1")}
	var keys []string
	var expires []wire.Operation
	for index := range 9 {
		keys = append(keys, strconv.Itoa(index))
		r.write(newPut(keys[index], strings.Repeat("v", wire.MaxValueSize)))
		steps = append(steps, newGet(keys[index]))
		expires = append(expires, wire.Operation{Opcode: wire.OpExpire, Key: []byte(keys[index])})
	}
	r.writeCheckpoint()
	r.crash(0)
	require.Len(t, listStepValues(t, r.read(newMultiGet(keys[:4]...))), 4)
	require.Equal(t, wire.StatusValueTooLarge, r.read(newMultiGet(keys[:5]...)).Status)
	require.Equal(t, wire.StatusValueTooLarge, r.write(newCommit(steps[:6]...)).Status)
	require.Equal(t, wire.StatusValueTooLarge, r.write(newCommit(expires...)).Status)
	limited := newCommit(steps[:2]...)
	limited.Limit = wire.MaxValueSize - 1
	require.Equal(t, wire.StatusValueTooLarge, r.write(limited).Status)
	idempotent := newCommit(steps[:2]...)
	idempotent.IdempotencyKey = []byte("its record would exceed what a handoff copies")
	require.Equal(t, wire.StatusValueTooLarge, r.write(idempotent).Status)
	require.False(t, r.read(newGet("written")).Found)
}

func TestResultsOfOneEntryAreBounded(t *testing.T) {
	r := newTestReplica(t, 1)
	steps := slices.Repeat([]wire.Operation{newGet("k")}, 1000)
	steps[0] = newPut("k", strings.Repeat("v", 4000))
	outcome := r.commit(r.encodeNew(slices.Repeat([]wire.Operation{newCommit(steps...)}, 10)...))
	require.Less(t, len(outcome.Results), maxEntryReadBytes+wire.MaxEncodedTransactionSize)
	require.NotEmpty(t, outcome.Unserved)
}

func TestCommitChecksTheOwnershipOfEveryKey(t *testing.T) {
	source := newTestReplica(t, 1)
	prepareHandoff(source, newTestReplica(t, 2), newSpan("m", "t"), 2).transferOwnership()
	result := source.write(newCommit(newPut("a", "1"), newPut("m", "1"), newPut("z", "1"), newGet("n")))
	require.Equal(t, []uint64{1, 3}, listStepIndexes(t, result, wire.StatusNotOwned))
	require.False(t, source.read(newGet("a")).Found)
	require.Equal(t, []uint64{1}, listStepIndexes(t, source.read(newMultiGet("a", "m", "z")), wire.StatusNotOwned))
	require.NotEmpty(t, source.readAt(0, newMultiGet("m", "a")).Unserved)
}

// A coordinator regroups after StatusNotOwned, so that status must never hide or precede an attempt that applies.
func TestRefusalOfACutTransactionHoldsForAllAttempts(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	applied := source.encodeNew(newCommit(newIncrement("a", 1), newIncrement("z", 1)))
	first := source.commit(applied).Results
	moveSpan(source, target, newSpan("", "m"), 2)
	require.Equal(t, first, target.commit(applied).Results, "the answer was lost, and the anchor has moved alone")

	refused := source.encodeNew(newCommit(newIncrement("a", 1), newIncrement("z", 1)))
	require.Equal(t, wire.StatusNotOwned, decodeResults(t, target.commit(refused).Results)[0].Status)
	moveSpan(target, source, newSpan("", "m"), 3)
	require.Equal(t, wire.StatusNotOwned, decodeResults(t, source.commit(refused).Results)[0].Status)
	require.Equal(t, []string{"1", "1"}, listStepValues(t, source.read(newMultiGet("a", "z"))))
}

func TestCommitFetchesEveryKeyOfAnImportingSpan(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.write(newPut("a", "1"))
	source.write(newPut("c", "taken"))
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.transferOwnership()
	covered, _ := handoff.importFrom(nil, 1)
	require.True(t, covered.Contains([]byte("a")) && !covered.Contains([]byte("c")))

	hold := newCommit(newIncrement("a", 1), newInsert("d", "1"), newInsert("c", "1"))
	require.NotEmpty(t, target.commit(target.encodeNew(hold)).Unserved, "only the anchor is imported")
	multiGet := newMultiGet("a", "c", "e")
	require.NotEmpty(t, target.readAt(0, multiGet).Unserved)
	handoff.fetch(1<<20, hold, multiGet)
	hold.Sequence = 100
	result := decodeResults(t, target.commit(encodeFetchedEntry(target.session, 2, hold)).Results)[0]
	require.Equal(t, []uint64{2}, listStepIndexes(t, result, wire.StatusConditionFailed))
	require.Equal(t, []string{"1", "taken", ""}, listStepValues(t, target.read(multiGet)))

	target.write(newCommit(newPut("a", "2"), newStepDelete("c")))
	handoff.importAll(1 << 20)
	require.False(t, target.read(newGet("c")).Found, "the import must not restore a deleted key")
}

// Pieces of one change have the same generation, but a fetch covers only one.
func TestFetchOfOneSpanSaysNothingAboutAnother(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.write(newPut("z", "taken"))
	routes := []keyspace.Route{
		{Span: newSpan("", "m"), ID: 1, Generation: 2, Group: 2, SourceGroup: 1},
		{Span: newSpan("m", ""), ID: 2, Generation: 2, Group: 2, SourceGroup: 1},
	}
	target.applyRoutes(routes...)
	left := &testHandoff{source: source, target: target, route: routes[0]}
	left.transferOwnership()
	(&testHandoff{source: source, target: target, route: routes[1]}).transferOwnership()
	hold := newCommit(newInsert("a", "1"), newPut("y", "blind"), newInsert("z", "1"))
	left.fetch(1<<20, hold)
	result := decodeResults(t, target.commit(encodeFetchedEntry(target.session, 2, hold)).Results)[0]
	require.Equal(t, []uint64{2}, listStepIndexes(t, result, wire.StatusNotOwned))
	left.fetch(1<<20, newMultiGet("a", "z"))
	require.Equal(t, []uint64{1}, listStepIndexes(t, target.read(newMultiGet("a", "z")), wire.StatusNotOwned))
}

func TestMultiGetWaitsForLogTimeLikeAGet(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(withTTL(newPut("b", "1"), 100))
	require.NotEmpty(t, r.readAt(r.now+100, newMultiGet("a", "b")).Deferred)
	r.advanceTime(100 * time.Millisecond)
	require.Equal(t, []string{"", ""}, listStepValues(t, r.read(newMultiGet("a", "b"))))
}

func newIdempotentCommit(header wire.Transaction, steps ...wire.Operation) wire.Operation {
	header.Fingerprint = max(header.Fingerprint, 1)
	operation := newTransactional(wire.OpCommit, "anchor", header, steps...)
	operation.IdempotencyKey = []byte("order")
	return operation
}

func TestRepeatOfACommitGetsTheFirstResultAfterRegrouping(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	steps := []wire.Operation{newIncrement("anchor", 1), newInsert("z", "1")}
	first, firstSteps := decodeSteps(t, source.write(newIdempotentCommit(wire.Transaction{}, steps...)))
	require.False(t, first.IsRepeat)
	handoff := prepareHandoff(source, target, newSpan("", "m"), 2)
	handoff.transferOwnership()

	// The repeat has two phases, and the first call has made its prepare fail.
	failure := wire.Result{Sequence: 1, Status: wire.StatusConditionFailed}
	repeat := newIdempotentCommit(wire.Transaction{PreparedResults: failure.Append(nil), HasFailed: true})
	require.NotEmpty(t, target.commit(target.encodeNew(repeat)).Unserved, "the record is still at the source")
	handoff.fetch(1<<20, repeat)
	result := target.write(repeat)
	require.Equal(t, wire.StatusOK, result.Status)
	header, repeatedSteps := decodeSteps(t, result)
	require.True(t, header.IsRepeat)
	require.Equal(t, firstSteps, repeatedSteps)

	other := newIdempotentCommit(wire.Transaction{Fingerprint: 2})
	require.Equal(t, wire.StatusIdempotencyMismatch, target.write(other).Status)
}

func TestOnlyOutcomesAreStoredUnderAnIdempotencyKey(t *testing.T) {
	r := newTestReplica(t, 1)
	prepareHandoff(r, newTestReplica(t, 2), newSpan("m", ""), 2).transferOwnership()
	require.Equal(t, wire.StatusNotOwned, r.write(newIdempotentCommit(wire.Transaction{}, newPut("z", "1"))).Status)
	expired := wire.Transaction{ID: wire.TransactionID{StartTime: 1}}
	require.Equal(t, wire.StatusAborted, r.write(newIdempotentCommit(expired, newPut("a", "1"))).Status)

	tooLarge := wire.Result{Status: wire.StatusValueTooLarge, Value: []byte{100}}
	oversized := newIdempotentCommit(wire.Transaction{PreparedResults: tooLarge.Append(nil), HasFailed: true})
	require.Equal(t, tooLarge, r.write(oversized))

	failure := wire.Result{Sequence: 1, Status: wire.StatusOutOfBounds}
	failed := newIdempotentCommit(wire.Transaction{PreparedResults: failure.Append(nil), HasFailed: true})
	require.Equal(t, []uint64{1}, listStepIndexes(t, r.write(failed), wire.StatusOutOfBounds))
	result := r.write(newIdempotentCommit(wire.Transaction{}, newPut("a", "1")))
	require.Equal(t, []uint64{1}, listStepIndexes(t, result, wire.StatusOutOfBounds))
	require.False(t, r.read(newGet("a")).Found)
	require.Equal(t, wire.StatusOutOfBounds, r.write(oversized).Status)
}

func TestTruncatedFetchesMakeProgressWithAnEmptyCache(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	keys := []string{"a", "b", "c"}
	for _, key := range keys {
		source.write(newPut(key, strings.Repeat("v", 100)))
	}
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.transferOwnership()
	for range keys {
		handoff.fetch(50, newMultiGet(keys...))
		target.writeCheckpoint()
		target.crash(0)
	}
	require.Empty(t, target.readAt(0, newMultiGet(keys...)).Unserved)
}
