package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func newFencedPut(job, epoch uint64) wire.Operation {
	put := newPut("key", "restored")
	put.Fence = wire.FencingToken{Job: job, Epoch: epoch}
	return put
}

func TestFenceSurvivesMovesRestartsAndManyImports(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	source := newReplicaWithRetention(t, 1, time.Hour)
	target := newReplicaWithRetention(t, 2, time.Hour)
	source.requireStatus(wire.StatusOK, newFencedPut(wire.RestoreJob, 1))
	resumed := newFencedPut(wire.RestoreJob, 2)
	resumed.Condition = wire.ConditionAbsent
	source.requireStatus(wire.StatusConditionFailed, resumed)
	for job := uint64(2); job <= 2000; job++ {
		source.requireStatus(wire.StatusOK, newFencedPut(job, 10+job))
	}
	source.write(newStepDelete("key"))
	moveSpan(source, target, keyspace.Span{}, 2)
	target.advanceTime(365 * 24 * time.Hour)
	target.writeCheckpoint()
	target.crash(0)

	target.requireStatus(wire.StatusFenced, newFencedPut(wire.RestoreJob, 1))
	target.requireStatus(wire.StatusFenced, newFencedPut(2000, 2009))
	require.Empty(t, target.scanAll())
	target.requireStatus(wire.StatusOK, newFencedPut(2000, 2010))
	require.Less(t, len(target.state.fences.Append(nil)), 1100*4)
}

func TestRestoreBoundsOfAnEarlierRunShortenNoRetention(t *testing.T) {
	r := newReplicaWithRetention(t, 1, time.Hour)
	r.commit(EncodeRestoreBounds(1, time.Minute, 2))
	r.advanceTime(30 * time.Minute)
	r.commit(EncodeRestoreBounds(1, time.Minute, 1))
	r.requireStatus(wire.StatusOK, newIdempotentIncrement(1, "order", 20*time.Minute))
	r.requireStatus(wire.StatusFenced, newFencedPut(wire.RestoreJob, 1))
}

func TestExclusiveRestoreRefusesOtherWritesUntilALaterEpoch(t *testing.T) {
	source := newStampedReplica(t, 1)
	target := newStampedReplica(t, 2)
	source.commit(EncodeExclusiveRestoreBounds(1, time.Minute, 2))
	source.commit(EncodeRestoreBounds(1, time.Minute, 1))
	moveSpan(source, target, keyspace.Span{}, 2)
	target.writeCheckpoint()
	target.crash(0)
	for _, refused := range []wire.Operation{newPut("key", "stray"), newStepDelete("key"), newFencedPut(7, 1)} {
		result := target.write(refused)
		require.True(t, result.IsRestoreRefusal(), "%v has status %v", refused.Opcode, result.Status)
	}
	require.Empty(t, target.scanAll())
	require.Zero(t, target.state.fences.GetMaxImportEpoch())
	target.requireStatus(wire.StatusOK, newFencedPut(wire.RestoreJob, 2))

	target.commit(EncodeRestoreBounds(1, time.Minute, 3))
	target.commit(EncodeExclusiveRestoreBounds(1, time.Minute, 2))
	target.requireStatus(wire.StatusOK, newPut("key", "promoted"))
}
