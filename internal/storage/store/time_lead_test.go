package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/version"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// newSteppedReplica returns a replica whose cluster time has stepped back by an hour.
func newSteppedReplica(t *testing.T, group keyspace.GroupID) *testReplica {
	r := newTestReplica(t, group)
	r.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: version.MaxCluster, IdempotencyRetention: time.Minute}))
	r.stepTime(time.Hour)
	r.now -= time.Hour.Milliseconds()
	return r
}

func TestExpiryAfterTheClusterTimeDeletesNoKey(t *testing.T) {
	expiresAt := startTime + 10*time.Minute.Milliseconds()
	put := withAbsoluteExpiry(newPut("key", "1"), expiresAt)
	idempotentPut := put
	idempotentPut.IdempotencyKey = []byte("request")
	for name, operation := range map[string]wire.Operation{
		"put":            put,
		"idempotent put": idempotentPut,
		"expire":         withAbsoluteExpiry(wire.Operation{Opcode: wire.OpExpire, Key: []byte("key")}, expiresAt),
		"increment":      withAbsoluteExpiry(newIncrement("key", 0), expiresAt),
		"transaction":    newCommit(put, newIncrement("key", 0)),
	} {
		t.Run(name, func(t *testing.T) {
			r := newSteppedReplica(t, 1)
			r.write(newPut("key", "1"))
			for range 2 {
				require.Equal(t, wire.StatusOK, r.write(operation).Status)
				require.Equal(t, "1", r.getValue("key"))
			}
			// The groups' log times stop up to an idle interval apart.
			target := newSteppedReplica(t, 2)
			target.stepTime(time.Hour + maxIdleLogTimeLag)
			moveSpan(r, target, keyspace.Span{}, 2)
			require.Equal(t, "1", target.getValue("key"))
			target.stepTime(time.Minute)
			require.Empty(t, target.getValue("key"))
		})
	}
}

func TestExpiryBeforeTheClusterTimeDeletesItsKey(t *testing.T) {
	r := newSteppedReplica(t, 1)
	r.write(withAbsoluteExpiry(newPut("key", "1"), r.now))
	require.Empty(t, r.getValue("key"))
}

func TestRestoreKeepsRecordsThatExpireAfterTheClusterTime(t *testing.T) {
	source := newStampedReplica(t, 1)
	increment := newIdempotentIncrement(1, "request", 0)
	source.write(increment)
	source.commitMarker(1)
	source.writeCheckpoint()
	page, err := source.ReadPin(1, pb.Section_SECTION_IDEMPOTENCY, keyspace.Span{}, nil, 1<<20, nil, nil)
	require.NoError(t, err)

	r := newSteppedReplica(t, 1)
	r.write(newPut(string(increment.Key), "1"))
	require.NoError(t, r.commit(append(appendEntryHeader(nil, kindRestoreIdempotency), page.GetRecords()...)).rejection)
	require.Equal(t, "1", string(r.write(increment).Value))

	load, err := EncodeTableLoad(&pb.TableLoad{Span: pb.NewSpan(newSpan("x", "y")), Job: wire.RestoreJob, Revision: 100})
	require.NoError(t, err)
	var result pb.TableLoadResult
	require.NoError(t, proto.Unmarshal(r.commit(load).releaseRecord, &result))
	require.Equal(t, pb.TableLoadResult_NEEDS_PUTS, result.Outcome)
}

func TestAbortedIDsNeverFillTheTableWhileTheLogTimeIsAhead(t *testing.T) {
	const batchSize, batchCount = 1024, 130
	r := newSteppedReplica(t, 1)
	newID := func(number int) wire.TransactionID {
		return wire.TransactionID{StartTime: r.SessionTime(r.now), Random: uint64(number)}
	}
	newCommitOf := func(id wire.TransactionID) wire.Operation {
		return newTransactional(wire.OpCommit, "key", wire.Transaction{ID: id}, newPut("key", "1"))
	}
	firstID := newID(0)
	for batch := range batchCount {
		var resolves []wire.Operation
		for index := range batchSize {
			header := wire.Transaction{ID: newID(batch*batchSize + index)}
			resolves = append(resolves, newTransactional(wire.OpResolve, "key", header))
		}
		for _, result := range decodeResults(t, r.commit(r.encodeNew(resolves...)).Results) {
			require.Equal(t, wire.StatusOK, result.Status)
		}
	}
	require.Equal(t, wire.StatusAborted, r.write(newCommitOf(firstID)).Status)
	require.Equal(t, wire.StatusOK, r.write(newCommitOf(newID(batchSize*batchCount))).Status)
}
