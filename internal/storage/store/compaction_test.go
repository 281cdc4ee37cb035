package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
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
