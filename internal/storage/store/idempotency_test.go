package store

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func newIdempotentIncrement(delta int64, idempotencyKey string, attemptAge time.Duration) wire.Operation {
	increment := newIncrement("stock", delta)
	increment.IdempotencyKey = []byte(idempotencyKey)
	increment.AttemptAge = uint32(attemptAge.Milliseconds())
	return increment
}

func TestOtherArgumentsUnderOneIdempotencyKeyAreRefused(t *testing.T) {
	r := newTestReplica(t, 1)
	first := r.write(newIdempotentIncrement(-1, "order", 0))
	for name, change := range map[string]func(*wire.Operation){
		"delta":            func(o *wire.Operation) { o.Delta = -4 },
		"opcode":           func(o *wire.Operation) { o.Opcode = wire.OpDelete },
		"value":            func(o *wire.Operation) { o.Value = []byte("v") },
		"flags":            func(o *wire.Operation) { o.Flags = wire.FlagReturnPrevious },
		"condition":        func(o *wire.Operation) { o.Condition = wire.ConditionPresent },
		"expiry":           func(o *wire.Operation) { o.Expiry = 5 },
		"expiry condition": func(o *wire.Operation) { o.ExpiryCondition = wire.ExpiryIfSet },
		"lower bound of 0": func(o *wire.Operation) { o.HasLowerBound = true },
		"upper bound of 0": func(o *wire.Operation) { o.HasUpperBound = true },
	} {
		operation := newIdempotentIncrement(-1, "order", 0)
		change(&operation)
		require.Equal(t, wire.Result{Status: wire.StatusIdempotencyMismatch}, r.write(operation), name)
	}
	retry := newIdempotentIncrement(-1, "order", time.Second)
	retry.Flags = wire.FlagCounted
	retry.Generation = 1
	require.Equal(t, first, r.write(retry))
	require.Equal(t, "-1", r.getValue("stock"))
}

// requireRetriesHaveNoEffect repeats a write that first ran at startTime, until it is far beyond any retention.
// Each attempt is applied delay after the client has measured its age.
func requireRetriesHaveNoEffect(t *testing.T, r *testReplica, delay time.Duration) (lastAnsweredAge time.Duration) {
	t.Helper()
	for r.now-startTime < (2 * time.Hour).Milliseconds() {
		r.advanceTime(7 * time.Second)
		age := time.Duration(r.now-startTime) * time.Millisecond
		result := r.write(newIdempotentIncrement(1, "order", max(age-delay, time.Millisecond)))
		if result.Status != wire.StatusRetentionExceeded {
			require.Equal(t, "1", string(result.Value), "at age %s", age)
			lastAnsweredAge = age
		}
	}
	require.Equal(t, "1", r.getValue("stock"))
	require.Equal(t, "2", string(r.write(newIdempotentIncrement(1, "next order", time.Millisecond)).Value))
	return lastAnsweredAge
}

func TestRetryBeyondTheRetentionIsRefused(t *testing.T) {
	for _, retention := range []time.Duration{wire.MinIdempotencyRetention, wire.DefaultIdempotencyRetention, time.Hour} {
		r := newTestReplica(t, 1)
		r.commit(EncodeSettings(Settings{Revision: 1, IdempotencyRetention: retention}))
		r.write(newIdempotentIncrement(1, "order", 0))
		lastAnsweredAge := requireRetriesHaveNoEffect(t, r, maxAttemptDelay)
		require.GreaterOrEqual(t, lastAnsweredAge, retention)
		require.Less(t, lastAnsweredAge, (retention+maxAttemptDelay)*11/10)
	}
}

func TestRaisedRetentionDoesNotCoverEarlierWrites(t *testing.T) {
	raise := EncodeSettings(Settings{Revision: 1, IdempotencyRetention: time.Hour})
	for _, delay := range []time.Duration{time.Minute, 20 * time.Minute} {
		for _, encode := range []func(*testReplica, ...wire.Operation) []byte{
			(*testReplica).encodeNew, (*testReplica).encodeVersion1,
		} {
			r := newTestReplica(t, 1)
			r.commit(encode(r, newIdempotentIncrement(1, "order", 0)))
			r.advanceTime(delay)
			r.commit(raise)
			requireRetriesHaveNoEffect(t, r, 0)
		}
	}
}

func TestRaisedRetentionRefusesNoNewWrite(t *testing.T) {
	r := newTestReplica(t, 1)
	r.commit(EncodeSettings(Settings{Revision: 1, IdempotencyRetention: wire.MinIdempotencyRetention}))
	r.commit(EncodeSettings(Settings{Revision: 2, IdempotencyRetention: wire.DefaultIdempotencyRetention}))
	r.commit(EncodeSettings(Settings{Revision: 3, IdempotencyRetention: time.Hour}))
	for index := range 1000 {
		require.Equal(t, wire.StatusOK, r.write(newIdempotentIncrement(1, strconv.Itoa(index), time.Millisecond)).Status)
		r.advanceTime(time.Second)
	}
}

func TestLongerRetentionOfATargetDoesNotCoverMovedWrites(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	target.now -= time.Hour.Milliseconds()
	target.commit(EncodeSettings(Settings{Revision: 1, IdempotencyRetention: time.Hour}))
	target.now = source.now
	source.write(newIdempotentIncrement(1, "order", 0))
	moveSpan(source, target, keyspace.Span{}, 2)
	requireRetriesHaveNoEffect(t, target, maxAttemptDelay)
}

func TestVersion1RecordMatchesAnyArgumentsAndMoves(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.commit(source.encodeVersion1(newIdempotentIncrement(1, "order", 0)))
	source.writeCheckpoint()
	source.crash(0)
	retry := newIdempotentIncrement(5, "order", 0)
	require.Equal(t, "1", string(source.write(retry).Value))
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.transferOwnership()
	handoff.fetch(1<<20, retry)
	require.Equal(t, "1", string(target.write(retry).Value))
	handoff.importAll(1 << 20)
	require.Equal(t, "1", string(target.write(retry).Value))
	target.advanceTime(version1Retention)
	require.Equal(t, "6", string(target.write(retry).Value))
}
