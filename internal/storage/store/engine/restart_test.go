package engine

import (
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

func TestStartLoadsTheIndexesOfAllTables(t *testing.T) {
	r := newTestReplica(t)
	r.putKeys(5000, newPut("", strings.Repeat("v", 1000)))
	r.writeCheckpoint()
	r.crash()
	loadedBytes := r.GetStats().Tables.MemoryBytes
	require.Positive(t, loadedBytes)
	require.Len(t, r.scanAll(), 5000)
	require.Equal(t, loadedBytes, r.GetStats().Tables.MemoryBytes)
}

func TestCheckpointBoundsTheDiskReadsOfAReplay(t *testing.T) {
	const readCount = 2 * maxReplayReadCount
	r := newTestReplica(t, withLargeBudget)
	r.lookupCount.Add(readCount)
	r.commit(newPut("k", "v"))
	require.Nil(t, r.checkpoint, "a replay does not repeat the reads of gets")
	r.commitEntry(testEntry{size: readCount * minOperationBytes})
	require.NotNil(t, r.checkpoint)
}

func TestRestartReplaysAtMostTheLogOfOneInterval(t *testing.T) {
	const maxReplayedSeconds = 11
	r := newTestReplica(t)
	for range 100 {
		r.commit(newIncrement())
		r.world.RunFor(time.Second)
		require.LessOrEqual(t, len(r.log)-int(r.DurablePosition().Index), maxReplayedSeconds)
	}
}

func TestTimedCheckpointCountsFromThePreviousOne(t *testing.T) {
	r := newTestReplica(t)
	const roundCount = 5
	for range roundCount {
		r.commit(newIncrement())
		r.world.RunFor(CheckpointInterval * 3 / 4)
		r.RequestCheckpoint()
		r.world.RunFor(time.Millisecond)
		r.commit(newIncrement())
	}
	require.EqualValues(t, roundCount, r.GetStats().CheckpointCount)
}

// A merge that Close did not cancel would delay a restart by its whole duration.
func TestCloseCancelsAMerge(t *testing.T) {
	const keyCount = 5000
	var r *testReplica
	var isMerging bool
	writeCount := 0
	r = newTestReplica(t, withLargeBudget, injectBeforeWrites(func(operation errorfs.Op) error {
		if isMerging && operation.Kind == errorfs.OpFileWrite {
			writeCount++
			r.isClosed.Store(true)
		}
		return nil
	}))
	r.putInOrder(0, keyCount, newPut("", strings.Repeat("v", 1000)))
	r.writeCheckpoint()
	isMerging = true
	_, err := r.compactor.rewriteSpan(layout.RecordKeys, math.MaxInt64)
	require.ErrorIs(t, err, ErrClosed)
	require.LessOrEqual(t, writeCount, 2, "the merge has 20 buffers to write")
	r.isClosed.Store(false)
	r.crash()
	require.Len(t, r.scanAll(), keyCount)
}

// An export holds a use while it fetches records, which begins another.
func TestNestedUseDoesNotDeadlockWithClose(t *testing.T) {
	r := newTestReplica(t)
	require.NoError(t, r.BeginUse())
	closeResults := make(chan error, 1)
	go func() { closeResults <- r.Close() }()
	for r.useMutex.TryRLock() { // It fails once Close waits for the lock.
		r.useMutex.RUnlock()
		runtime.Gosched()
	}
	require.ErrorIs(t, r.BeginUse(), ErrClosed)
	r.EndUse()
	require.NoError(t, <-closeResults)
}
