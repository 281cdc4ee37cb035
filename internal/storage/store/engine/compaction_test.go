package engine

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
)

// A compaction that Open started, or that Close did not cancel, would delay a restart by its whole duration.
func TestRestartWaitsForNoCompaction(t *testing.T) {
	t.Parallel()
	var writeCount atomic.Int32
	started := make(chan struct{}, 1)
	var r *testReplica
	r = newTestReplica(t, withLargeBudget, injectBeforeWrites(func(operation errorfs.Op) error {
		name := strings.TrimPrefix(operation.Path, "store/pebble/")
		switch {
		case operation.Kind == errorfs.OpRename && strings.HasPrefix(name, "temporary"):
			time.Sleep(300 * time.Millisecond) // Pebble's own scheduler starts a compaction during a slow start.
		case operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(name, ".sst") && name != operation.Path:
			if writeCount.Add(1) == 1 {
				started <- struct{}{}
				for !r.isClosed.Load() {
					time.Sleep(time.Millisecond)
				}
			}
		}
		return nil
	}))
	r.reclaimer.executor.Close()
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

func TestCompactionWaitsForTheWeightedDepthOnlyDuringABurst(t *testing.T) {
	r := newTestReplica(t)
	r.putInOrder(0, r.layerLimit/100_000+1, newPut("", strings.Repeat("v", 100_000))) // It fills the cache.
	for depth, expected := range map[lookup.Level0Depth]bool{
		{Total: 3, Weighted: 1}:    true, // Pebble starts none in level 0, and the other levels must not wait.
		{Total: 19, Weighted: 19}:  true,
		{Total: 80, Weighted: 19}:  false,
		{Total: 100, Weighted: 20}: true,
	} {
		r.setBacklog(depth, levelSizes{})
		require.Equal(t, expected, r.canStartCompaction(), "%+v", depth)
	}
	r.world.RunFor(CheckpointInterval)
	r.setBacklog(lookup.Level0Depth{Total: 80, Weighted: 19}, levelSizes{})
	require.True(t, r.canStartCompaction())
}

func TestOverwrittenKeysAreMergedOnlyBesideMoreNewKeys(t *testing.T) {
	const deepRunBits = 1<<minDeepRunCount - 1
	for _, newKeySize := range []float64{0, 1 << 20, 1 << 30} {
		plan := planReclamation([]region{
			{span: newSpan("da", "db"), size: 1 << 24, runBits: deepRunBits},
			{span: newSpan("db", "dc"), size: newKeySize, runBits: deepRunBits, newKeyRunBits: deepRunBits},
		}, nil, nil, planPolicy{})
		if newKeySize < 1<<24 {
			require.Empty(t, plan.regions)
		} else {
			require.Len(t, plan.regions, 1)
			require.Equal(t, newSpan("da", "db"), plan.regions[0].span)
		}
	}
}
