package store

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// newReplicaWithHorizon returns the owner of all keys, which has had version.FirstAttemptTime before its first route.
func newReplicaWithHorizon(t *testing.T, retention time.Duration) *testReplica {
	r := newTestReplica(t, 2)
	r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: version.Cluster4, IdempotencyRetention: retention}))
	r.applyRoute(keyspace.Route{Generation: 1, Group: 2})
	return r
}

func newTimedIncrement(idempotencyKey string, firstAttemptTime int64, age time.Duration) wire.Operation {
	increment := newIdempotentIncrement(1, idempotencyKey, 0)
	increment.SetFirstAttempt(firstAttemptTime, age)
	return increment
}

// The caller's clock is wrong by offset at the first attempt. Each repeat has the age that a later step gives it.
func TestRepeatAfterAClockStepBack(t *testing.T) {
	for _, offset := range []time.Duration{-5 * time.Minute, 0, 15 * time.Minute, time.Hour} {
		r := newReplicaWithHorizon(t, wire.DefaultIdempotencyRetention)
		order := newTimedIncrement("order", r.now+offset.Milliseconds(), 0)
		r.requireStatus(wire.StatusOK, order)
		const minuteCount = 100
		for minute := range minuteCount {
			r.advanceTime(time.Minute)
			if result := r.write(order); result.Status != wire.StatusRetentionExceeded {
				require.Equal(t, "1", string(result.Value), "offset %s, minute %d", offset, minute)
			}
			const lostAttemptAge = wire.DefaultIdempotencyRetention - time.Second
			r.requireStatus(wire.StatusOK,
				newTimedIncrement(strconv.Itoa(minute), r.now-lostAttemptAge.Milliseconds(), lostAttemptAge))
			if minute%25 == 0 {
				r.writeCheckpoint()
				r.crash(0)
			}
		}
		r.requireStatus(wire.StatusRetentionExceeded, order)
		require.Equal(t, strconv.Itoa(1+minuteCount), r.getValue("stock"))
	}
}

func TestRepeatWithARoundedTimeIsRefused(t *testing.T) {
	r := newReplicaWithHorizon(t, time.Minute)
	firstAttemptTime := r.now
	r.requireStatus(wire.StatusOK, newTimedIncrement("order", firstAttemptTime, 0))
	r.advanceTime(time.Hour)
	r.requireStatus(wire.StatusRetentionExceeded, newTimedIncrement("order", firstAttemptTime+999, 0))
}

// The log time is a day ahead of all callers, or a day behind them.
func TestWrongLogTimeRefusesNoNewWrite(t *testing.T) {
	for _, offset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		r := newReplicaWithHorizon(t, time.Minute)
		for index := range 1000 {
			r.requireStatus(wire.StatusOK, newTimedIncrement(strconv.Itoa(index), r.now+offset.Milliseconds(), 0))
			r.advanceTime(5 * time.Second)
		}
		require.LessOrEqual(t, len(r.state.idempotency.expiries), bucketsPerRetention+2)
	}
}

func TestFirstAttemptBeyondTheLongestRetentionIsRefused(t *testing.T) {
	r := newReplicaWithHorizon(t, time.Minute)
	for _, firstAttemptTime := range []int64{r.now + (maxAttemptTimeLead + time.Minute).Milliseconds(), 1<<63 - 1} {
		r.requireStatus(wire.StatusRetentionExceeded, newTimedIncrement("order", firstAttemptTime, 0))
	}
}

func TestRaisedRetentionRefusesNoLaterFirstAttempt(t *testing.T) {
	r := newReplicaWithHorizon(t, 10*time.Second)
	r.requireStatus(wire.StatusOK, newTimedIncrement("earlier", r.now, 0))
	r.commit(EncodeSettings(Settings{Revision: 2, IdempotencyRetention: time.Hour}))
	r.advanceTime(18 * time.Second)
	firstAttemptTime := r.now
	r.advanceTime(50 * time.Minute)
	r.requireStatus(wire.StatusOK, newTimedIncrement("order", firstAttemptTime, 50*time.Minute))
}

// The first attempt reaches its group with only an age, as that of a client or a gateway of release 0.2.0 does. Its
// time comes from a machine whose clock is ahead, which that release permits.
func TestRepeatOfAFirstAttemptWithoutItsTimeAfterARaise(t *testing.T) {
	const lead = 10 * time.Second
	for _, clusterVersion := range []uint32{version.Cluster3, version.Cluster4} {
		r := newTestReplica(t, 2)
		r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: clusterVersion, IdempotencyRetention: time.Minute}))
		r.applyRoute(keyspace.Route{Generation: 1, Group: 2})
		firstAttemptTime := r.now + lead.Milliseconds()
		first := newTimedIncrement("order", firstAttemptTime, -lead)
		first.FirstAttemptTime = 0
		r.requireStatus(wire.StatusOK, first)
		r.commit(EncodeSettings(Settings{Revision: 2, ClusterVersion: version.Cluster4, IdempotencyRetention: time.Hour}))
		for range 200 {
			r.advanceTime(time.Second)
			r.write(newTimedIncrement("order", firstAttemptTime, time.Duration(r.now-firstAttemptTime)*time.Millisecond))
		}
		require.Equal(t, "1", r.getValue("stock"), "cluster version %d", clusterVersion)
	}
}

// In the first history, the order applies under cluster version 3, which stores no time, and the caller's clock then
// steps back by 15 minutes. In the second, another order applies, and this one is lost 15 minutes later.
// The group has the same state in both, and gets the same request, which must apply in the second.
func TestRepeatAfterAnUpgradeAndAClockStepBackEqualsAValidRetry(t *testing.T) {
	const step = 15 * time.Minute
	var states [][]byte
	for _, earlierOrder := range []string{"order", "other"} {
		r := newTestReplica(t, 2)
		r.commit(EncodeSettings(Settings{
			Revision: 1, ClusterVersion: version.Cluster3, IdempotencyRetention: wire.DefaultIdempotencyRetention,
		}))
		r.applyRoute(keyspace.Route{Generation: 1, Group: 2})
		firstAttemptTime := r.now + step.Milliseconds()
		r.requireStatus(wire.StatusOK, newIdempotentIncrement(1, earlierOrder, time.Millisecond))
		r.commit(EncodeSettings(Settings{
			Revision: 2, ClusterVersion: version.Cluster4, IdempotencyRetention: wire.DefaultIdempotencyRetention,
		}))
		const age = 5 * time.Minute
		r.advanceTime(step + age)
		r.writeCheckpoint()
		require.Zero(t, r.countStoredKeys(layout.IdempotencyPrefix))
		states = append(states, r.state.encode())
		require.Equal(t, "2", string(r.write(newTimedIncrement("order", firstAttemptTime, age)).Value))
	}
	require.Equal(t, states[0], states[1])
}

func TestFirstAttemptJustAfterARestoreHasTheNewRetention(t *testing.T) {
	r := newReplicaWithHorizon(t, time.Hour)
	restoreTime := r.now
	r.commit(EncodeRestoreBounds(1, time.Minute, 1))
	r.advanceTime(5 * time.Minute)
	r.requireStatus(wire.StatusOK, newTimedIncrement("later", restoreTime+18_000, 5*time.Minute-18*time.Second))
	r.requireStatus(wire.StatusRetentionExceeded, newTimedIncrement("earlier", restoreTime-1, 0))
}

func TestRestoredRecordOfAFastClockIsNeverRepeated(t *testing.T) {
	source := newReplicaWithHorizon(t, time.Minute)
	order := newTimedIncrement("order", source.now+(20*time.Minute).Milliseconds(), 0)
	source.requireStatus(wire.StatusOK, order)
	source.commitMarker(1)
	source.writeCheckpoint()
	target := newReplicaWithHorizon(t, time.Minute)
	target.commit(EncodeRestoreBounds(1, time.Minute, 1))
	target.commit(EncodeRestoreIdempotency(source.readPinned(1, pb.Section_SECTION_IDEMPOTENCY)))
	require.Equal(t, "1", string(target.write(order).Value))
	target.advanceTime(time.Hour)
	target.requireStatus(wire.StatusRetentionExceeded, order)
}

// The chain waits for a lock for many retentions. A gateway looks up the record after each timeout.
func TestLookupKeepsTheRecordOfARepeatInALockedChain(t *testing.T) {
	for clusterVersion, expected := range map[uint32]string{version.Cluster3: "2", version.Cluster4: "1"} {
		r := newTestReplica(t, 1)
		r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: clusterVersion, IdempotencyRetention: time.Minute}))
		r.requireStatus(wire.StatusOK, newIncrementChain("old")[0])
		id := wire.TransactionID{StartTime: r.now, Random: 1}
		r.requireStatus(wire.StatusOK, newPrepare(id, newIncrement("n", 1)))
		for range 10 {
			r.advanceTime(50 * time.Second)
			r.requireLocked("n", newIncrementChain("old", "new")...)
			r.write(wire.NewRecordRenewal([]byte("n"), []byte("old")))
		}
		r.write(newFinish(id, "n", 0))
		require.Equal(t, expected, string(r.write(newIncrementChain("old")[0]).Value))
	}
}

func TestHorizonIsTheLatestTimeOfAnExpiredRecord(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var horizon attemptHorizon
	var steps []horizonStep
	for logTime := range int64(500) {
		step := horizonStep{dueTime: logTime + 1 + random.Int64N(30), attemptTime: 1 + logTime + random.Int64N(30)}
		steps = append(steps, step)
		horizon.addStep(step)
		require.NoError(t, horizon.decode(horizon.append(nil)))
		horizon.trim(logTime)
		expected := int64(0)
		for _, step := range steps {
			if step.dueTime <= logTime {
				expected = max(expected, step.attemptTime)
			}
		}
		require.Equal(t, expected, horizon.forgottenTime)
	}
}
