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
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// listTransactionParts returns the commands that import what the release record of h omits.
func (h *testHandoff) listTransactionParts() (parts []*pb.OwnershipCommand) {
	for cursor := []byte(nil); len(parts) == 0 || cursor != nil; {
		chunk, err := h.source.ExportTransactions(h.route.Generation, h.route.Span, cursor, 4<<20)
		require.NoError(h.source.t, err)
		require.Less(h.source.t, len(chunk.Data), 6<<20)
		cursor = chunk.Cursor
		parts = append(parts, &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Import{Import: &pb.ImportCommand{
			Generation: uint64(h.route.Generation), Interval: pb.NewSpan(h.route.Span), Data: chunk.Data, IsTransactions: true,
		}}})
	}
	return parts
}

func TestIntentsOfTwoFullTablesMoveInParts(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const intentCount = 11
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: version.Cluster3, IdempotencyRetention: time.Hour}))
	moveSpan(source, target, newSpan("m", ""), 2)
	value := strings.Repeat("v", wire.MaxValueSize)
	for index := range intentCount {
		source.requireStatus(wire.StatusOK, newPrepare(newID(1), newPut("a"+strconv.Itoa(index), value)))
		target.requireStatus(wire.StatusOK, newPrepare(newID(1), newPut("z"+strconv.Itoa(index), value)))
	}
	source.requireStatus(wire.StatusOK, newDecision(newID(1), "z0", newPut(anchorKey, "v")))
	moveSpan(target, source, newSpan("m", ""), 3)
	handoff := prepareHandoff(source, target, keyspace.Span{}, 4)
	releaseRecord := handoff.release()
	require.True(t, OmitsTransactions(releaseRecord))
	require.Less(t, len(releaseRecord), 1<<20)
	require.NotEmpty(t, source.commit(source.encodeNew(newFinish(newID(1), "a0", 0))).Unserved, "the span is frozen")

	parts := handoff.listTransactionParts()
	importParts := func(parts ...*pb.OwnershipCommand) {
		for _, part := range parts {
			require.NoError(t, target.commitOwnership(part).rejection)
		}
	}
	importParts(parts[0], parts[1], parts[1])
	require.ErrorContains(t, handoff.acquire(releaseRecord), "omits 23 intents and commit records")
	require.NotEmpty(t, target.commit(target.encodeNew(newFinish(newID(1), "a0", 0))).Unserved)
	importParts(parts...) // A new leader starts again.
	target.writeCheckpoint()
	target.crash(0)
	require.NoError(t, handoff.acquire(releaseRecord))
	require.Equal(t, 2*intentCount, target.GetTransactionStats().IntentCount)
	commitTime := target.resolve(newID(1))
	require.NotZero(t, commitTime)

	target.requireStatus(wire.StatusOK, newFinish(newID(1), "a0", commitTime))
	importParts(parts[0]) // It is late.
	require.Equal(t, 2*intentCount-1, target.GetTransactionStats().IntentCount)
	require.Equal(t, value, target.getValue("a0"))
}

// A forced recovery of the source can lose the Release, after which the source cancels the handoff.
func TestAbortDiscardsImportedTransactions(t *testing.T) {
	t.Parallel()
	const intentCount = 15
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.commit(EncodeSettings(Settings{Revision: 1, ClusterVersion: version.Cluster3, IdempotencyRetention: time.Hour}))
	moveSpan(source, target, newSpan("m", ""), 2)
	value := strings.Repeat("v", wire.MaxValueSize)
	for index := range intentCount {
		source.requireStatus(wire.StatusOK, newPrepare(newID(1), newPut("a"+strconv.Itoa(index), value)))
	}
	source.requireStatus(wire.StatusOK, newDecision(newID(1), "a0", newPut(anchorKey, "v")))
	target.requireStatus(wire.StatusOK, newPrepare(newID(2), newPut("y", "v")))
	handoff := prepareHandoff(source, target, newSpan("", "m"), 3)
	handoff.release()
	parts := handoff.listTransactionParts()
	abort := &pb.OwnershipCommand{Step: &pb.OwnershipCommand_Abort{Abort: pb.NewRoute(handoff.route)}}
	for _, command := range append(parts, abort, parts[0]) { // The last part is late.
		require.NoError(t, target.commitOwnership(command).rejection)
	}

	target.requireStatus(wire.StatusOK, newPrepare(newID(2), newPut("z", value)))
	require.Equal(t, 2, target.GetTransactionStats().IntentCount)
	require.Zero(t, target.GetTransactionStats().CommitCount)
}

func TestAbortAfterAcquireDiscardsNoTransaction(t *testing.T) {
	t.Parallel()
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.requireStatus(wire.StatusOK, newPrepare(newID(1), newPut("z", "v")))
	handoff := prepareHandoff(source, target, newSpan("m", ""), 2)
	handoff.transferOwnership()
	target.commitOwnership(&pb.OwnershipCommand{Step: &pb.OwnershipCommand_Abort{Abort: pb.NewRoute(handoff.route)}})
	require.Equal(t, 1, target.GetTransactionStats().IntentCount)
}
