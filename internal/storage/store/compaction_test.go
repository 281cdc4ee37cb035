package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// A compaction that Open started, or that Close did not cancel, would delay a restart by its whole duration.
func TestRestartWaitsForNoCompaction(t *testing.T) {
	t.Parallel()
	var writeCount atomic.Int32
	started := make(chan struct{}, 1)
	var r *testReplica
	r = newTestReplica(t, 1, withLargeBudget, injectBeforeWrites(func(operation errorfs.Op) error {
		name := strings.TrimPrefix(operation.Path, "store/pebble/")
		switch {
		case operation.Kind == errorfs.OpRename && strings.HasPrefix(name, "temporary"):
			time.Sleep(300 * time.Millisecond) // Pebble's own scheduler starts a compaction during a slow start.
		case operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(name, ".sst") && name != operation.Path:
			if writeCount.Add(1) == 1 {
				started <- struct{}{}
				for !r.engine.isClosed.Load() {
					time.Sleep(time.Millisecond)
				}
			}
		}
		return nil
	}))
	r.engine.reclaimer.executor.Close()
	const keyCount = 2000
	r.putInOrder(0, keyCount, newPut("", strings.Repeat("v", 1000)))
	for len(started) == 0 {
		r.putInOrder(0, 1, newPut("", "first"))
		r.putInOrder(keyCount, 1, newPut("", "last"))
		r.writeCheckpoint()
		require.Less(t, len(r.log), 10_000)
	}
	require.NoError(t, r.Close())
	require.LessOrEqual(t, writeCount.Load(), int32(2), "the compaction has 16 buffers to write")
	closedCount := writeCount.Load()
	r.open()
	require.Equal(t, closedCount, writeCount.Load())
	require.Len(t, r.scanAll(), keyCount+1)
}

func TestRestartReplaysAtMostTheLogOfOneInterval(t *testing.T) {
	const maxReplayedSeconds = 11
	r := newTestReplica(t, 1)
	for range 100 {
		r.write(newIncrement("k", 1))
		r.world.RunFor(time.Second)
		require.LessOrEqual(t, len(r.log)-int(r.DurablePosition().Index), maxReplayedSeconds)
	}
}

func TestTimedCheckpointCountsFromThePreviousOne(t *testing.T) {
	r := newTestReplica(t, 1)
	const roundCount = 5
	for range roundCount {
		r.write(newIncrement("k", 1))
		r.world.RunFor(checkpointInterval * 3 / 4)
		r.RequestCheckpoint()
		r.world.RunFor(time.Millisecond)
		r.write(newIncrement("k", 1))
	}
	require.EqualValues(t, roundCount, r.GetStats().CheckpointCount)
}

// One counter gets idempotency records at a high rate, beside often rewritten keys.
func TestBurstOfNewKeysIsNotCompactedAndKeepsItsAnswers(t *testing.T) {
	t.Parallel()
	const batchSize, batchCount = 500, 400
	r := newTestReplica(t, 1, func(config *Config) { config.MemoryBudget = 4 << 20 })
	incrementBatch := func(batch int) {
		var increments []wire.Operation
		for index := range batchSize {
			increments = append(increments, newIdempotentIncrement(1, fmt.Sprint(batch, "/", index), 0))
		}
		r.commit(r.encodeNew(increments...))
	}
	maxDepth := 0
	for batch := range batchCount {
		incrementBatch(batch)
		r.putInOrder(0, 100, newPut("", strings.Repeat("v", 100)))
		r.world.RunFor(maintenanceInterval / 4)
		maxDepth = max(maxDepth, r.engine.database.lookupIndex.GetLevel0Depth().Total)
	}
	require.Greater(t, maxDepth, compactionSublevels)
	require.Zero(t, r.engine.database.Metrics().Total().TableBytesCompacted)
	for batch := 0; batch < batchCount; batch += 10 {
		incrementBatch(batch)
	}
	require.Equal(t, fmt.Sprint(batchSize*batchCount), r.getValue("stock"))
}
