package engine

import (
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// The manual advises 4 GiB for a node with 60 GB, of which the store gets half.
func TestIndexOfTheLargestReplicaFitsTheAdvisedMemory(t *testing.T) {
	t.Parallel()
	const keyCount, replicaBytes, advisedBudget = 200_000, 60e9, 2 << 30
	r := newTestReplica(t, func(config *Config) { config.MemoryBudget = defaultMemoryBudget })
	r.putInOrder(0, keyCount, newPut("", strings.Repeat("v", 128)))
	r.writeCheckpoint()
	r.crash()
	for number := 0; number < keyCount; number += 1000 {
		require.NotEmpty(t, r.getValue(formatOrderedKey(number)))
	}
	_, size := r.measureTables()
	indexShare := float64(r.GetStats().Tables.MemoryBytes) / float64(size)
	require.Greater(t, indexShare, 0.01)
	require.Less(t, indexShare*replicaBytes, float64(getMaxIndexSize(advisedBudget)))
}

func TestIndexTakesItsMemoryFromTheCache(t *testing.T) {
	t.Parallel()
	const budget, keyCount = 2 << 20, 200_000
	r := newTestReplica(t, func(config *Config) { config.MemoryBudget = budget })
	initialLimit := r.layerLimit
	r.putInOrder(0, keyCount, newPut("", strings.Repeat("v", 300)))
	r.writeCheckpoint()
	for number := 0; number < keyCount; number += 100 {
		require.NotEmpty(t, r.getValue(formatOrderedKey(number)))
	}
	r.runBackground()
	stats := r.GetStats()
	require.Less(t, r.layerLimit, initialLimit)
	require.Greater(t, stats.Tables.MemoryBytes, getRetainedIndexSize(budget))
	require.Less(t, int64(stats.CacheBytes)+stats.Tables.MemoryBytes, int64(budget))
}

func TestClosedStoreReleasesItsCache(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	r.putInOrder(0, 1000, newPut("", "v"))
	require.NotEmpty(t, r.getValue(formatOrderedKey(0)))
	filledCache := weak.Make(r.cache)
	require.NoError(t, r.Close())
	runtime.GC()
	runtime.GC() // A sync.Pool keeps its readers for one more collection.
	require.True(t, filledCache.Value() == nil, "the cache is reachable after Close")
}

func TestEmptyLayerShedsNoWritesAfterItsLimitHasShrunk(t *testing.T) {
	r := newTestReplica(t)
	r.putInOrder(0, 10_000, newPut("", "v"))
	r.runBackground()
	r.RequestCheckpoint()
	r.world.RunFor(time.Millisecond)
	e := r.Engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	require.Nil(t, e.checkpoint)
	e.layerLimit = e.cache.ActiveSize() // The lookup index has taken the memory.
	e.maintainCache()
	require.False(t, r.IsOverloaded())
}

func TestRecordsAndSizesAreRightWhileTheIndexExceedsItsBudget(t *testing.T) {
	t.Parallel()
	const keyCount = 10_000
	r := newTestReplica(t, func(config *Config) { config.MemoryBudget = minMemoryBudget })
	r.compactor.executor.Close() // Each of many small tables then takes memory.
	r.putInOrder(0, keyCount, newPut("", strings.Repeat("o", 1000)))
	for number := 0; number < keyCount; number += 100 {
		r.commit(newPut(formatOrderedKey(number), "new"))
	}
	r.writeCheckpoint()
	r.crash()
	r.compactor.executor.Close()
	for number := 0; number < keyCount; number += 50 {
		require.Equal(t, number%100 == 0, r.getValue(formatOrderedKey(number)) == "new")
		require.NotEmpty(t, r.getValue(formatOrderedKey(number+1)))
	}
	require.Positive(t, r.GetStats().Tables.UnloadedCount)
	for first := 0; first < keyCount; first += 1000 {
		size, err := r.EstimateSize(layout.Data.MapSpan(newSpan(formatOrderedKey(first+10), formatOrderedKey(first+990))))
		require.NoError(t, err)
		require.InEpsilon(t, 1_000_000, size, 0.1)
	}
}
