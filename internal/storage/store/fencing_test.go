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
