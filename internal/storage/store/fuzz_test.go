package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// Whatever an entry applies must survive a checkpoint and a restart.
func FuzzApply(f *testing.F) {
	source := newTestReplica(f, 1)
	target := newTestReplica(f, 2)
	source.commit(source.encodeNew(newPut("k", "1"), newIncrement("k", 1)))
	source.commit(EncodeRaiseRevision(9))
	source.commit(source.encodeNew(
		newCommit(newInsert("a", "1"), newIncrement("k", 1)), newPrepare(newID(1), withTTL(newPut("l", "1"), 9)),
		newPrepare(newID(1), newGet("m")), newDecision(newID(1), "l"), newFinish(newID(1), "m", 0), newResolve(newID(2)),
	))
	moveSpan(source, target, newSpan("k", ""), 2)
	for _, entry := range append(source.log, target.log...) {
		f.Add(entry.Data)
	}
	f.Add(appendEntryHeader(nil, kindMarker))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := newTestReplica(t, 1)
		entry := r.newEntry(data)
		if r.Apply(entry) != nil {
			require.Error(t, r.Apply(r.newEntry(nil)))
			return
		}
		r.log = append(r.log, entry)
		expected := r.state.encode()
		r.writeCheckpoint()
		r.crash(0)
		require.Equal(t, expected, r.state.encode())
	})
}

func newSnapshotSource(t testingT) *testReplica {
	source := newTestReplica(t, 1)
	source.putKeys(50, newPut("", "snapshot"))
	for range 10 {
		source.advanceTime(time.Second)
	}
	source.writeCheckpoint()
	return source
}

func FuzzHandoffData(f *testing.F) {
	source := newSnapshotSource(f)
	releaseRecord := prepareHandoff(source, newTestReplica(f, 2), keyspace.Span{}, 2).release()
	chunk, err := source.Export(2, keyspace.Span{}, nil, 100)
	require.NoError(f, err)
	f.Add(releaseRecord, chunk.Data)
	f.Fuzz(func(t *testing.T, releaseRecord, data []byte) {
		target := newTestReplica(t, 2)
		handoff := prepareHandoff(source, target, keyspace.Span{}, 2)
		isAccepted := handoff.acquire(releaseRecord) == nil && handoff.importChunk(nil, Chunk{Data: data}) == nil
		target.writeCheckpoint()
		target.crash(0)
		require.Equal(t, isAccepted, target.Ownership().Find(nil).CanServe(nil))
	})
}

func FuzzSnapshot(f *testing.F) {
	position, valid := newSnapshotSource(f).readSnapshot()
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		r := newTestReplica(t, 1)
		if writer, err := r.stageSnapshot(position, data, 50); err == nil {
			require.NoError(t, writer.Install())
			require.Len(t, r.scanAll(), 50)
		}
	})
}

func FuzzIdempotencyKeyOrder(f *testing.F) {
	f.Add([]byte("a"), []byte("\xff"), []byte("a\x00"), []byte(""))
	f.Add([]byte("\x00\x01"), []byte("\x00\x01"), []byte("\x00"), []byte("\x00\xff"))
	f.Fuzz(func(t *testing.T, key, idempotencyKey, start, end []byte) {
		span := keyspace.Span{Start: start, End: end}
		storageKey := appendIdempotencyKey(nil, key, idempotencyKey)
		require.Equal(t, string(key), string(layout.GetUserKey(storageKey)))
		require.Equal(t, span.Contains(key), idempotencyNamespace.MapSpan(span).Contains(storageKey))
	})
}
