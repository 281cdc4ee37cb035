package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func newBulkPrepare(number uint64, size int, step wire.Operation) wire.Operation {
	prepare := newPrepare(newID(number), step)
	prepare.BulkSize = size
	return prepare
}

func TestPrimaryIntentDefersOnlyBulkResolvesFromVersion3(t *testing.T) {
	for hasVersion3, r := range map[bool]*testReplica{false: newTestReplica(t, 1), true: newTransactionReplica(t, 1)} {
		deletion := newStepDelete(anchorKey)
		require.Equal(t, hasVersion3, r.requireStatus(wire.StatusOK, newBulkPrepare(1, 1000, deletion)).Found)
		require.Equal(t, hasVersion3, r.requireStatus(wire.StatusConflict, newBulkPrepare(2, 1000, deletion)).Found)
		resolve := newResolve(newID(1))
		resolve.Flags |= wire.FlagBulk
		require.Equal(t, hasVersion3, r.write(resolve).Status == wire.StatusConflict)
		require.Zero(t, r.resolve(newID(1)))
		r.requireStatus(wire.StatusAborted, newDecision(newID(1), anchorKey))
		r.write(newFinish(newID(1), anchorKey, 0))
		r.requireStatus(wire.StatusOK, resolve)
	}
}

// Eight gateways each lock 2.5 MiB.
func TestLocksOfLargeReadsRefuseNoWriter(t *testing.T) {
	t.Parallel()
	const size = 2560 << 10
	r := newTransactionReplica(t, 1)
	for number := range uint64(8) {
		var prepares []wire.Operation
		for index := range size / (wire.IntentOverhead + wire.MaxKeySize + len(anchorKey)) {
			prepares = append(prepares, newBulkPrepare(number, size, newGet(fmt.Sprintf("%0*d", wire.MaxKeySize, index))))
		}
		r.commit(r.encodeNew(prepares...))
	}
	r.requireStatus(wire.StatusOK, newPrepare(newID(8), newPut("key", string(make([]byte, 2*wire.MaxKeySize)))))
	require.True(t, r.requireStatus(wire.StatusConflict, newBulkPrepare(9, 2*size, newGet("other"))).Found)
}
