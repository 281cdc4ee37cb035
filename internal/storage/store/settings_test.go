package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

func newReplicaWithRetention(t *testing.T, group keyspace.GroupID, retention time.Duration) *testReplica {
	r := newTestReplica(t, group)
	r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: version.Cluster3, IdempotencyRetention: retention}))
	return r
}

func TestAcquireAppliesTheSettingsOfTheSource(t *testing.T) {
	source := newReplicaWithRetention(t, 1, time.Hour)
	target := newTestReplica(t, 2)
	prepareHandoff(source, target, keyspace.Span{}, 2).transferOwnership()
	require.Equal(t, source.Settings(), target.Settings())
}

func TestNewGroupAcceptsAttemptsFromBeforeItsCreation(t *testing.T) {
	target := newReplicaWithRetention(t, 2, time.Hour)
	target.applyRoute(keyspace.Route{Generation: 1, Group: 2})
	target.advanceTime(15 * time.Minute)
	require.Equal(t, wire.StatusOK, target.write(newIdempotentIncrement(1, "order", 16*time.Minute)).Status)
}

func TestDelayedRepeatDoesNotApplyAfterItsRecordExpires(t *testing.T) {
	for _, age := range []time.Duration{0, time.Millisecond} {
		r := newReplicaWithRetention(t, 1, 10*time.Second)
		r.write(newIdempotentIncrement(1, "order", age))
		delayed := r.encodeNew(newIdempotentIncrement(1, "order", age))
		r.advanceTime(50 * time.Second)
		r.commit(delayed)
		require.Equal(t, "2", string(r.write(newIdempotentIncrement(1, "next order", age)).Value))
	}
}

// The client of a final refusal sends the write again in a new session, so no attempt in the old one may apply.
func TestFinalRefusalHoldsForAnEarlierAttemptWithALowerAge(t *testing.T) {
	r := newReplicaWithRetention(t, 1, 10*time.Second)
	r.write(newIdempotentIncrement(1, "first order", 0))
	r.advanceTime(3 * time.Second)
	session := wire.SessionID{StartTime: r.now, Random: 77}
	r.advanceTime(47 * time.Second)
	for _, age := range []time.Duration{5 * time.Second, time.Millisecond} {
		attempt := newIdempotentIncrement(1, "second order", age)
		attempt.Sequence = 1
		result := decodeResults(t, r.commit(encodeFetchedEntry(session, 0, attempt)).Results)[0]
		require.Equal(t, wire.StatusSessionExpired, result.Status)
		require.True(t, result.Found)
		r.writeCheckpoint()
		r.crash(0)
	}
	require.Equal(t, "1", r.getValue("stock"))
}

func TestSessionsWithFutureStartTimesDoNotRaiseTheFloorAboveCurrentOnes(t *testing.T) {
	r := newReplicaWithRetention(t, 1, time.Hour)
	var builder EntryBuilder
	put := newPut("key", "future")
	put.Sequence = 1
	for index := range uint64(101_000) {
		builder.BeginBatch(wire.SessionID{StartTime: r.now + 55_000, Random: index}, 1)
		builder.AppendOperations(put.Append(nil))
	}
	r.commit(builder.Bytes())
	require.Equal(t, wire.StatusOK, r.write(newPut("key", "current")).Status)
}

// In the first history, the caller's clock has stepped back by 15 minutes since the order applied. In the second, the
// first attempt of the order was lost five minutes ago, so it must apply. Without a time, both look alike.
func TestRepeatWithOnlyAnAgeAfterAClockStepBackEqualsAValidRetry(t *testing.T) {
	var states [][]byte
	for _, earlierOrder := range []string{"order", "other"} {
		r := newReplicaWithRetention(t, 1, wire.DefaultIdempotencyRetention)
		r.write(newIdempotentIncrement(1, earlierOrder, time.Millisecond))
		r.advanceTime(20 * time.Minute)
		r.writeCheckpoint()
		require.Zero(t, r.countStoredKeys(layout.IdempotencyPrefix))
		states = append(states, r.state.encode())
		if earlierOrder == "other" {
			require.Equal(t, "2", string(r.write(newIdempotentIncrement(1, "order", 5*time.Minute)).Value))
		}
	}
	require.Equal(t, states[0], states[1])
}

// A client sends a refused chain again in a new session, where nothing would deduplicate a part that had applied.
func TestSessionThatIsTooOldForOneOperationRefusesItsWholeChain(t *testing.T) {
	for index := range 3 {
		r := newReplicaWithRetention(t, 1, 5*time.Second)
		r.write(newIdempotentIncrement(1, "first order", 0))
		chain := []wire.Operation{newIncrement("stock", 1), newIncrement("stock", 1), newIncrement("stock", 1)}
		chain[index].IdempotencyKey = []byte("second order")
		delayed := r.encodeNew(newChain(chain...)...)
		r.advanceTime(50 * time.Second)
		for _, result := range decodeResults(t, r.commit(delayed).Results) {
			require.Equal(t, wire.StatusSessionExpired, result.Status)
		}
		repeated := r.encodeNew(chain...)
		for range 2 { // The session is too old again at the second time, but has the results.
			require.Equal(t, "4", string(decodeResults(t, r.commit(repeated).Results)[2].Value))
			r.advanceTime(50 * time.Second)
		}
	}
}
