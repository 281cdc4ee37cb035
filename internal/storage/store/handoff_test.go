package store

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/ownership"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

func TestRetryAcrossMovesAppliesOnce(t *testing.T) {
	a := newTestReplica(t, 1)
	b := newTestReplica(t, 2)
	entry := a.encodeNew(newIncrement("k", 1))
	first := a.commit(entry).Results
	moveSpan(a, b, newSpan("k", "l"), 2)
	require.Equal(t, first, b.commit(entry).Results)
	moveSpan(b, a, newSpan("k", "l"), 3)
	require.Equal(t, first, a.commit(entry).Results)
	require.Equal(t, "1", a.getValue("k"))
}

func TestReleasedSpanIsNotServed(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.write(newPut("k", "old"))
	handoff := prepareHandoff(source, target, newSpan("k", "l"), 2)
	_, err := source.Export(2, handoff.route.Span, nil, 100)
	require.ErrorIs(t, err, ErrNotReleased)
	handoff.release()
	for _, replica := range []*testReplica{source, target} {
		outcome := replica.commit(replica.encodeNew(newPut("k", "new")))
		require.Empty(t, outcome.Results)
		require.NotEmpty(t, outcome.Unserved)
		reads := []wire.Operation{newGet("k"), newScan(newSpan("k", ""), 1)}
		require.Equal(t, Outcome{Unserved: encodeOperations(reads...)}, replica.readAt(0, reads...))
	}
	records, resumeKey := decodePage(t, source.read(newScan(keyspace.Span{}, 10)))
	require.Empty(t, records)
	require.Equal(t, "k", string(resumeKey))
	_, err = source.Export(1, handoff.route.Span, nil, 100)
	require.ErrorIs(t, err, ErrNotReleased)
	handoff.finish()
	_, err = source.Export(2, handoff.route.Span, nil, 100)
	require.ErrorIs(t, err, ErrNotReleased)
}

func TestImportSkipsBlindPutsEvenAfterTheyExpire(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	for _, key := range []string{"cached", "chained", "expired", "stored"} {
		source.write(newPut(key, "old"))
	}
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.transferOwnership()
	target.write(newPut("stored", "new"))
	target.write(withExpiry(newPut("expired", "new"), time.Second))
	target.advanceTime(time.Minute)
	target.writeCheckpoint()
	target.advanceTime(time.Minute)
	target.writeCheckpoint()
	target.crash(0)
	target.write(newPut("cached", "new"))
	require.Empty(t, target.commit(target.encodeNew(newChain(newPut("chained", "a"), newPut("chained", "b"))...)).Results)
	handoff.importAll(1 << 20)
	for key, expected := range map[string]string{"cached": "new", "chained": "old", "expired": "", "stored": "new"} {
		require.Equal(t, expected, target.getValue(key), key)
	}
	target.advanceTime(2 * time.Minute)
	target.writeCheckpoint()
	target.runBackground()
	require.Equal(t, 3, target.countStoredKeys(layout.DataPrefix))
}

func TestFetchedKeysAreServedAndNeverImportedAgain(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.write(newPut("deleted", "old"))
	source.write(newPut("stored", "old"))
	source.writeCheckpoint()
	source.crash(0)
	source.write(newPut("counter", "1"))
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.transferOwnership()

	chain := newChain(newIncrement("counter", 1), newIncrement("counter", 1))
	chain[1].IdempotencyKey = []byte("second")
	_, isTruncated := handoff.fetch(1, chain...)
	require.True(t, isTruncated)
	require.Equal(t, "1", target.getValue("counter"))
	require.Empty(t, target.commit(target.encodeNew(chain...)).Results, "the chain lacks its idempotency record")
	operations := []wire.Operation{newGet("absent"), newGet("deleted"), newGet("stored"), newIncrement("new", 1)}
	operations = append(operations, chain...)
	recordCount, isTruncated := handoff.fetch(1<<20, operations...)
	require.False(t, isTruncated)
	require.Equal(t, 3, recordCount, "only the get needs a tombstone")
	require.Len(t, decodeResults(t, target.commit(encodeFetchedEntry(target.session, 2, chain...)).Results), 2)
	deletion := wire.Operation{Opcode: wire.OpDelete, Key: []byte("deleted")}
	require.True(t, target.write(deletion).Found)
	target.writeCheckpoint()
	target.crash(0)
	require.False(t, target.write(deletion).Found)

	for range 2 {
		for key, expected := range map[string]string{"absent": "", "counter": "3", "deleted": "", "stored": "old"} {
			require.Equal(t, expected, target.getValue(key), key)
		}
		handoff.importAll(1 << 20)
	}
	target.advanceTime(2 * time.Minute)
	target.writeCheckpoint()
	target.runBackground()
	require.Equal(t, 2, target.countStoredKeys(layout.DataPrefix))

	for _, key := range []string{"", "m"} {
		_, err := source.Fetch(2, keyspace.Span{}, append(wire.AppendBytes(nil, []byte(key)), 0), 100)
		require.ErrorIs(t, err, wire.ErrMalformed)
	}
	handoff.finish()
	_, err := source.Fetch(2, keyspace.Span{}, nil, 100)
	require.ErrorIs(t, err, ErrNotReleased)
}

// Where most stored records are deleted in the cache, a chunk ends at its estimated end, between two keys.
func TestShortChunksCoverEveryRecord(t *testing.T) {
	const keyCount, maxBytes = 3000, 4 << 10
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.putKeys(keyCount, newPut("", string(make([]byte, 100))))
	source.writeCheckpoint()
	source.crash(0)
	for index := range keyCount {
		if key := fmt.Sprintf("key%05d", index); index%20 != 0 {
			require.True(t, source.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte(key)}).Found)
		}
	}
	expected := source.scanAll()
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.transferOwnership()
	chunk, err := source.Export(2, keyspace.Span{}, nil, maxBytes)
	require.NoError(t, err)
	require.Less(t, len(chunk.Data), maxBytes/2)
	handoff.importAll(maxBytes)
	require.Len(t, expected, keyCount/20)
	require.Equal(t, expected, target.scanAll())
}

func TestSourceClockDoesNotExpireReleasedRecords(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.write(withExpiry(newPut("hold", "v"), time.Minute))
	source.writeCheckpoint()
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	handoff.transferOwnership()
	source.advanceTime(time.Hour)
	source.writeCheckpoint()
	source.runBackground()
	handoff.importAll(1 << 20)
	require.Equal(t, "v", target.getValue("hold"))
}

func TestLogTimeMovesWithTheSpan(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.write(withExpiry(newPut("hold", "v"), time.Minute))
	source.advanceTime(2 * time.Minute)
	moveSpan(source, target, keyspace.Span{}, 2)
	require.False(t, target.read(newGet("hold")).Found)
}

func TestIdempotencyRecordsOfOneKeyMoveInBoundedChunks(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	increment := newIncrement("counter", 1)
	for index := range 500 {
		increment.IdempotencyKey = []byte(strconv.Itoa(index))
		source.write(increment)
	}
	handoff := prepareHandoff(source, target, newSpan("counter", ""), 2)
	handoff.transferOwnership()
	_, chunkCount := handoff.importFrom(handoff.route.Start, 1000)
	require.Greater(t, chunkCount, 10)
	for index := range 500 {
		increment.IdempotencyKey = []byte(strconv.Itoa(index))
		require.Equal(t, strconv.Itoa(index+1), string(target.write(increment).Value))
	}
	require.Equal(t, "500", target.getValue("counter"))
}

// A deletion that spans several sstables of one checkpoint must not remove that checkpoint's keys.
func TestSpanReturnsBeforeItsDeletionIsWritten(t *testing.T) {
	t.Parallel()
	large := func(config *Config) { config.MemoryBudget = 128 << 20 }
	a := newTestReplica(t, 1, large)
	b := newTestReplica(t, 2, large)
	a.putKeys(100, newPut("", string(make([]byte, 200<<10))))
	a.writeCheckpoint()
	moveSpan(a, b, keyspace.Span{}, 2)
	for _, key := range []string{"key00001", "key00050", "key00099"} {
		b.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte(key)})
	}
	moveSpan(b, a, keyspace.Span{}, 3)
	a.writeCheckpoint()
	b.writeCheckpoint()
	require.Equal(t, 97, a.countStoredKeys(layout.DataPrefix))
	require.Zero(t, b.countStoredKeys(layout.DataPrefix))
}

func TestMalformedHandoffDataHasNoEffect(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
	before := target.Ownership()
	require.ErrorContains(t, handoff.acquire([]byte{9}), "format version 9")
	require.Same(t, before, target.Ownership())
	handoff.transferOwnership()
	before = target.Ownership()
	require.ErrorIs(t, handoff.importChunk(nil, Chunk{
		Data: (&wire.Record{Key: layout.MetadataKey}).Append([]byte{exportVersion}),
	}), wire.ErrMalformed)
	require.Same(t, before, target.Ownership())
}

func TestFailedConditionKeepsItsValueOutsideTheReleaseRecord(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	value := strings.Repeat("v", 10_000)
	source.write(newPut("seat", value))
	hold := newPut("seat", "other")
	hold.Condition = wire.ConditionAbsent
	entry := source.encodeNew(hold)
	expected := decodeResults(t, source.commit(entry).Results)
	require.Equal(t, value, string(expected[0].Value))
	source.session.Random++
	source.write(wire.Operation{Opcode: wire.OpDelete, Key: []byte("seat")})

	handoff := prepareHandoff(source, target, newSpan("s", "t"), 2)
	releaseRecord := handoff.release()
	require.Less(t, len(releaseRecord), 200)
	require.NoError(t, handoff.acquire(releaseRecord))
	handoff.importFrom(handoff.route.Start, 1<<20)
	target.writeCheckpoint()
	target.crash(0)
	require.Equal(t, wire.StatusRetry, decodeResults(t, target.commit(entry).Results)[0].Status)
	require.Equal(t, ownership.Importing, target.Ownership().Find(hold.Key).Phase, "the source must keep the results")

	handoff.importResults(1)
	require.Equal(t, expected, decodeResults(t, target.commit(entry).Results))
	require.Equal(t, ownership.Owned, target.Ownership().Find(hold.Key).Phase)
}

func TestOldSessionWaitsForItsStateOutsideTheReleaseRecord(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	answered := source.encodeNew(newPut("k", "first"))
	source.commit(answered)
	source.write(newPut("k", "second"))
	source.advanceTime(2 * time.Minute)
	handoff := prepareHandoff(source, target, newSpan("k", "l"), 2)
	handoff.transferOwnership()
	handoff.importFrom(handoff.route.Start, 1<<20)
	require.Equal(t, wire.StatusRetry, decodeResults(t, target.commit(answered).Results)[0].Status)
	handoff.importResults(1)
	require.Equal(t, wire.StatusUnknown, decodeResults(t, target.commit(answered).Results)[0].Status)
	require.Equal(t, "second", target.getValue("k"))
}
