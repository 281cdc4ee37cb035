package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func newExclusiveLock(id wire.TransactionID) wire.Operation {
	prepare := newPrepare(id, newGet("k"))
	prepare.IsExclusive = true
	return prepare
}

func newCommitUnderLock(id wire.TransactionID, step wire.Operation) wire.Operation {
	return newTransactional(wire.OpCommit, string(step.Key), wire.Transaction{ID: id}, step)
}

func TestExclusiveLockBlocksReadsUntilItsCommitAcrossAMoveAndARestart(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	source.write(newPut("k", "old"))
	source.requireStatus(wire.StatusOK, newExclusiveLock(newID(1)))
	moveSpan(source, target, keyspace.Span{}, 2)
	target.writeCheckpoint()
	target.crash(0)

	target.requireLocked("k", newGet("k"))
	target.requireLocked("k", newMultiGet("k"))
	target.requireLocked("k", newScan(newSpan("k", ""), 1))
	target.requireLocked("k", newPut("k", "other"))
	target.requireStatus(wire.StatusConflict, newPrepare(newID(2), newGet("k")))
	target.requireStatus(wire.StatusConditionFailed, newCommitUnderLock(newID(1), newInsert("k", "new")))
	target.requireLocked("k", newGet("k"))
	target.requireStatus(wire.StatusOK, newCommitUnderLock(newID(1), newPut("k", "new")))
	require.Equal(t, "new", target.getValue("k"))
	require.Zero(t, target.GetTransactionStats().IntentCount)
}

func TestExclusiveLockWaitsForSharedOnes(t *testing.T) {
	r := newTestReplica(t, 1)
	r.requireStatus(wire.StatusOK, newPrepare(newID(1), newGet("k")))
	r.requireStatus(wire.StatusConflict, newExclusiveLock(newID(2)))
	r.requireStatus(wire.StatusConflict, newCommitUnderLock(newID(1), newPut("k", "new")))
}

func TestPrepareReplacesTheExclusiveLockOfItsID(t *testing.T) {
	r := newTestReplica(t, 1)
	r.requireStatus(wire.StatusOK, newExclusiveLock(newID(1)))
	r.requireStatus(wire.StatusOK, newPrepare(newID(1), newPut("k", "new")))
	r.requireLocked("k", newGet("k"))
	r.write(newFinish(newID(1), "k", r.now))
	require.Equal(t, "new", r.getValue("k"))
}

func TestAbandonedExclusiveLockChangesNothing(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(newPut("k", "old"))
	r.requireStatus(wire.StatusOK, newExclusiveLock(newID(1)))
	require.Zero(t, r.resolve(newID(1)))
	r.write(newFinish(newID(1), "k", r.now))
	r.requireStatus(wire.StatusAborted, newCommitUnderLock(newID(1), newPut("k", "new")))
	require.Equal(t, "old", r.getValue("k"))
}
