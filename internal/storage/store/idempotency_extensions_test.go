package store

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func TestStepOfLogTimeAgesNoIdempotencyRecord(t *testing.T) {
	r := newReplicaWithRetention(t, 1, wire.DefaultIdempotencyRetention)
	order := newIdempotentIncrement(1, "order", 0)
	r.write(order)
	for range 2 {
		r.stepTime(24 * time.Hour)
		r.writeCheckpoint()
		r.crash(0)
		r.advanceTime(5 * time.Minute)
		require.Equal(t, "1", string(r.write(order).Value))
	}
	r.advanceTime(2 * time.Minute)
	require.Empty(t, r.state.idempotency.extensions)
	require.Empty(t, r.state.idempotency.expiries)
	require.Equal(t, "2", string(r.write(order).Value))
}

// The record has had a retention of a minute, so a repeat must be refused although the step hides its true age.
func TestStepOfLogTimeHidesNoForgottenRecord(t *testing.T) {
	for _, timeBeforeStep := range []time.Duration{0, 5 * time.Minute} {
		r := newReplicaWithRetention(t, 1, time.Minute)
		r.write(newIdempotentIncrement(1, "order", 0))
		r.commit(EncodeSettings(Settings{Revision: 2, IdempotencyRetention: time.Hour}))
		r.advanceTime(timeBeforeStep)
		r.stepTime(24 * time.Hour)
		r.advanceTime(5*time.Minute - timeBeforeStep)
		require.Equal(t, wire.StatusRetentionExceeded, r.write(newIdempotentIncrement(1, "order", 5*time.Minute)).Status)
		require.Equal(t, "2", string(r.write(newIdempotentIncrement(1, "next order", time.Minute)).Value))
	}
}

func TestStepOfLogTimeExpiresRecordsBeforeClusterVersion3(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(newIdempotentIncrement(1, "order", 0))
	r.stepTime(time.Hour)
	require.Equal(t, "2", string(r.write(newIdempotentIncrement(1, "order", 0)).Value))
}

func TestRecordSurvivesAnyNumberOfSteps(t *testing.T) {
	r := newReplicaWithRetention(t, 1, time.Minute)
	for index := range 300 {
		r.write(newIdempotentIncrement(1, strconv.Itoa(index), 0))
		r.stepTime(time.Hour)
	}
	require.Equal(t, "1", string(r.write(newIdempotentIncrement(1, "0", 0)).Value))
	require.Len(t, r.state.idempotency.extensions, 1)
}

func TestRecordsSurviveManyMovesAfterAnOutage(t *testing.T) {
	t.Parallel()
	source := newReplicaWithRetention(t, 1, time.Minute)
	target := newReplicaWithRetention(t, 2, time.Minute)
	orders := make([]wire.Operation, 400)
	for index := range orders {
		orders[index] = newIdempotentIncrement(1, "order", 0)
		orders[index].Key = []byte(strconv.Itoa(index))
		source.write(orders[index])
	}
	source.stepTime(time.Hour)
	target.stepTime(time.Hour)
	for index, order := range orders {
		moveSpan(source, target, keyspace.KeySpan(order.Key), keyspace.Generation(index+2))
	}
	for _, order := range orders {
		require.Equal(t, "1", string(target.write(order).Value))
	}
}

// newReplicaCreatedAtVersion3 returns the owner of all keys, which has had cluster version 3 before its first route.
func newReplicaCreatedAtVersion3(t *testing.T, retention time.Duration) *testReplica {
	r := newReplicaWithRetention(t, 2, retention)
	r.applyRoute(keyspace.Route{Generation: 1, Group: 2})
	return r
}

func TestRecordKeepsTheRetentionOfItsWrite(t *testing.T) {
	r := newReplicaCreatedAtVersion3(t, time.Second)
	order := newIdempotentIncrement(1, "order", 0)
	r.write(order)
	r.commit(EncodeSettings(Settings{Revision: 2, IdempotencyRetention: time.Hour}))
	r.advanceTime(36 * time.Second)
	require.Equal(t, "2", string(r.write(order).Value))
}

// The step is a reboot under fast clocks in the first history, where "order" has applied and must be refused. It is an
// outage in the second, at whose start the first attempt of "order" was lost. The states and the requests are equal.
func TestOutageAfterARaisedRetentionRefusesNoLaterFirstAttempt(t *testing.T) {
	var states [][]byte
	var statuses []wire.Status
	for _, earlierOrder := range []string{"order", "other"} {
		r := newReplicaCreatedAtVersion3(t, 5*time.Second)
		r.write(newIdempotentIncrement(1, earlierOrder, 0))
		r.advanceTime(20 * time.Minute)
		r.commit(EncodeSettings(Settings{Revision: 2, IdempotencyRetention: 24 * time.Hour}))
		r.stepTime(20 * time.Minute)
		r.writeCheckpoint()
		require.Zero(t, r.countStoredKeys(layout.IdempotencyPrefix))
		states = append(states, r.state.encode())
		statuses = append(statuses, r.write(newIdempotentIncrement(1, "order", 20*time.Minute)).Status)
	}
	require.Equal(t, states[0], states[1])
	require.Equal(t, wire.StatusRetentionExceeded, statuses[0])
	var violation error
	if statuses[1] != wire.StatusOK {
		violation = fmt.Errorf("the write has status %s", statuses[1])
	}
	knownbug.ExpectFailure(t, "outage-refuses-within-retention", "retention_exceeded", violation)
}

// importKey imports a chunk that covers only key.
func (h *testHandoff) importKey(key string, hasUnconfirmedOrigin bool) {
	chunk, err := h.exportChunk(keyspace.KeySpan([]byte(key)), nil, 1<<20)
	require.NoError(h.target.t, err)
	command := &pb.ImportCommand{
		Generation: uint64(h.route.Generation), Interval: pb.NewSpan(chunk.Covered), Data: chunk.Data,
		HasUnconfirmedOrigin: hasUnconfirmedOrigin,
	}
	tag := h.target.commitOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: command}})
	require.NoError(h.target.t, tag.rejection)
}

// repeatAfterOriginOutage returns the result of a repeat of the first increment after an outage of a superseded move's
// source. Every 10 s of the outage it calls transferKey with a key that the second source has imported.
func repeatAfterOriginOutage(t *testing.T, transferKey func(handoff *testHandoff, key string)) string {
	origin := newReplicaWithRetention(t, 1, 30*time.Second)
	source := newReplicaWithRetention(t, 2, 30*time.Second)
	target := newReplicaWithRetention(t, 3, 30*time.Second)
	keys := []string{"b", "c", "d", "e", "f", "g", "h", "i"}
	for _, key := range keys {
		origin.write(newPut(key, "value"))
	}
	order := newIdempotentIncrement(1, "order", 0)
	origin.write(order)
	first := prepareHandoff(origin, source, newSpan("a", "z"), 2)
	first.transferOwnership()
	first.importResults(1 << 20)
	for _, key := range keys {
		first.importKey(key, false)
	}
	second := prepareHandoff(source, target, first.route.Span, 3)
	second.origin = first
	source.applyRoute(second.route)
	second.transferOwnership()
	for _, key := range keys {
		source.advanceTime(10 * time.Second)
		target.advanceTime(10 * time.Second)
		transferKey(second, key)
	}
	origin.stepTime(80 * time.Second)
	second.importAll(1 << 20)
	return string(target.write(order).Value)
}

func TestFetchesFromASecondSourceAgeNoRecord(t *testing.T) {
	require.Equal(t, "1", repeatAfterOriginOutage(t, func(handoff *testHandoff, key string) {
		handoff.fetch(1<<20, wire.Operation{Opcode: wire.OpGet, Key: []byte(key)})
	}))
}

func TestChunksFromASecondSourceAgeNoRecord(t *testing.T) {
	require.Equal(t, "1", repeatAfterOriginOutage(t, func(handoff *testHandoff, key string) {
		handoff.importKey(key, true)
	}))
}

func TestBackupHoldsExtendedIdempotencyRecords(t *testing.T) {
	r := newReplicaWithRetention(t, 1, time.Minute)
	order := newIdempotentIncrement(1, "order", 0)
	r.write(order)
	r.stepTime(time.Hour)
	r.commitMarker(1)
	r.writeCheckpoint()
	records := r.readPinned(1, pb.Section_SECTION_IDEMPOTENCY)
	restored := newReplicaWithRetention(t, 1, time.Minute)
	restored.stepTime(time.Hour)
	require.NoError(t, restored.commit(EncodeRestoreIdempotency(records)).rejection)
	require.Equal(t, "1", string(restored.write(order).Value))
	require.Empty(t, restored.getValue("stock"))
}

// Two keys move between two groups, whose log times step at any point of a move. A repeat within the retention of real
// time must get its first result. Each group has a second replica that removes no expired record, and must agree.
func TestRecordsSurviveStepsOfLogTimeDuringMoves(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	const retention = time.Minute
	type order struct {
		operation wire.Operation
		keyIndex  int
		time      time.Duration
		result    string
	}
	spans := []keyspace.Span{newSpan("a", "b"), newSpan("b", "c")}
	rapid.Check(t, func(t *rapid.T) {
		groups := []*testReplica{newTestReplica(t, 1), newTestReplica(t, 2)}
		for _, group := range groups {
			settings := Settings{Revision: 1, ClusterVersion: version.Cluster3, IdempotencyRetention: retention}
			group.commit(EncodeSettings(settings))
		}
		var owners [2]int
		var orders []order
		var realTime time.Duration
		generation := keyspace.Generation(1)
		stepClocks := func(t *rapid.T) {
			step := rapid.SampledFrom([]time.Duration{0, 20 * time.Second, time.Hour}).Draw(t, "step")
			for _, group := range groups {
				group.stepTime(step)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"step the clocks": stepClocks,
			"let time pass": func(t *rapid.T) {
				const duration = 25 * time.Second
				realTime += duration
				for _, group := range groups {
					if rapid.Bool().Draw(t, "is down") {
						group.stepTime(duration)
					} else {
						group.advanceTime(duration)
					}
				}
			},
			"write": func(t *rapid.T) {
				added := order{keyIndex: rapid.IntRange(0, 1).Draw(t, "key"), time: realTime}
				added.operation = newIdempotentIncrement(1, strconv.Itoa(len(orders)), retention/2)
				added.operation.Key = spans[added.keyIndex].Start
				result := groups[owners[added.keyIndex]].write(added.operation)
				require.Equal(t, wire.StatusOK, result.Status)
				added.result = string(result.Value)
				orders = append(orders, added)
			},
			"restart": func(t *rapid.T) {
				group := groups[rapid.IntRange(0, 1).Draw(t, "group")]
				group.writeCheckpoint()
				group.crash(0)
			},
			"move": func(t *rapid.T) {
				keyIndex := rapid.IntRange(0, 1).Draw(t, "key")
				generation++
				handoff := prepareHandoff(groups[owners[keyIndex]], groups[1-owners[keyIndex]], spans[keyIndex], generation)
				owners[keyIndex] = 1 - owners[keyIndex]
				releaseRecord := handoff.release()
				stepClocks(t)
				require.NoError(t, handoff.acquire(releaseRecord))
				stepClocks(t)
				handoff.importResults(1 << 20)
				for _, repeated := range orders {
					if repeated.keyIndex == keyIndex && realTime-repeated.time < retention {
						handoff.fetch(1<<20, repeated.operation)
						require.Equal(t, repeated.result, string(handoff.target.write(repeated.operation).Value))
					}
				}
				handoff.importAll(1 << 20)
				handoff.finish()
			},
			"": func(t *rapid.T) {
				for _, repeated := range orders {
					age := realTime - repeated.time
					repeated.operation.SetAttemptAge(age)
					result := groups[owners[repeated.keyIndex]].write(repeated.operation)
					if age < retention || result.Status != wire.StatusRetentionExceeded {
						require.Equal(t, repeated.result, string(result.Value))
					}
				}
			},
		})
		for _, group := range groups {
			follower := newTestReplica(t, group.config.Group)
			for _, entry := range group.log[len(follower.log):] {
				follower.applyEntry(entry)
			}
			require.Equal(t, group.state.encode(), follower.state.encode()) // The sessions hold the results.
		}
	})
}

// Each move from a group after its outage leaves an extension with its bounds. The target could not acquire a span
// whose release record exceeds a log entry, so the source keeps the span until they have ended.
func TestReleaseWaitsForOversizedExtensions(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	first := newReplicaWithRetention(t, 1, time.Minute)
	second := newReplicaWithRetention(t, 2, time.Minute)
	whole := newSpan("a", "z")
	moveSpan(first, second, whole, 2)
	generation := keyspace.Generation(3)
	moveKeys := func(source, target *testReplica) {
		for index := range 300 {
			moveSpan(source, target, keyspace.KeySpan(fmt.Appendf(nil, "k%04000d", index)), generation)
			generation++
		}
	}
	moveKeys(second, first)
	order := newIdempotentIncrement(1, "order", 0)
	second.write(order)
	otherOrder := order
	otherOrder.Key = whole.End
	first.write(otherOrder)
	first.stepTime(17 * time.Second)
	second.advanceTime(17 * time.Second)
	moveKeys(first, second)

	handoff := prepareHandoff(second, first, whole, generation)
	recordSize := len(handoff.release())
	require.Zero(t, recordSize)
	require.Equal(t, "1", string(second.write(order).Value))
	second.advanceTime(2 * time.Minute)
	handoff.transferOwnership()
	handoff.importAll(1 << 20)
	require.Equal(t, "1", first.getValue("stock"))
}
