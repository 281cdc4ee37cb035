package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lookup"
)

// setPressure gives r a backlog of pressure times its limit, until the next maintenance.
func (r *testReplica) setPressure(pressure float64) {
	backlog := int64(pressure * float64(r.getBacklogLimit(levelSizes{})))
	r.setBacklog(lookup.Level0Depth{}, levelSizes{lowerExcess: backlog})
}

func TestThrottledRateHalvesWithEachStepOfPressure(t *testing.T) {
	const entrySize, duration = 16 << 10, 10 * time.Second
	for pressure, expectedRate := range map[float64]float64{
		1: maxThrottledRate, 2: maxThrottledRate / 8, 3: maxThrottledRate / 64, 1000: minThrottledRate,
	} {
		var throttle writeThrottle
		throttle.setPressure(pressure, 1)
		var now, lastWriteTime time.Duration
		getTime := func() time.Duration { return now }
		writtenBytes := 0
		for ; now < duration; now += 5 * time.Millisecond {
			for ; !throttle.isExhausted(0, getTime); writtenBytes += entrySize {
				throttle.chargeBytes(entrySize, getTime)
				lastWriteTime = now
			}
			require.Less(t, now-lastWriteTime, 100*time.Millisecond, "pressure %v", pressure)
		}
		require.InEpsilon(t, expectedRate, float64(writtenBytes)/duration.Seconds(), 0.01, "pressure %v", pressure)
	}
}

func TestBacklogSlowsWritesWithoutStoppingThem(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	put := newPut("", strings.Repeat("v", 500_000))
	r.setPressure(0.9)
	r.putInOrder(0, 4, put)
	require.False(t, r.IsOverloaded())
	r.setPressure(1000)
	require.False(t, r.IsOverloaded())
	r.putInOrder(4, 4, put)
	require.True(t, r.IsOverloaded())
	readyTime := time.Duration(r.throttle.readyTime.Load())
	require.InEpsilon(t, getTransferTime(4*len(put.Value), minThrottledRate), readyTime-r.Engine.config.Platform.Monotonic(), 0.01)
	require.False(t, r.throttle.isExhausted(0, func() time.Duration { return readyTime }))
}

func TestWritesOfOneKeyAreNotThrottled(t *testing.T) {
	r := newTestReplica(t)
	r.commit(newPut("k", strings.Repeat("v", 1000)))
	r.setPressure(1000)
	for range 1000 {
		r.commit(newPut("k", strings.Repeat("v", 1000)))
	}
	require.False(t, r.IsOverloaded())
}

func TestManySmallCheckpointsAreNoBacklog(t *testing.T) {
	r := newTestReplica(t)
	r.setBacklog(lookup.Level0Depth{Total: 200, Weighted: 200}, levelSizes{total: 1 << 30, level0: 10 << 20})
	require.Zero(t, r.GetMaxWriteRate())
}

func TestBacklogFromBeforeARestartSlowsNoWrites(t *testing.T) {
	r := newTestReplica(t)
	r.inheritedBacklog = 5 * r.getBacklogLimit(levelSizes{})
	isThrottled := func(pressure float64) bool {
		r.setPressure(pressure)
		return r.GetMaxWriteRate() != 0
	}
	require.False(t, isThrottled(5.5))
	require.True(t, isThrottled(6))
	require.False(t, isThrottled(0))
	require.True(t, isThrottled(1))
}

func TestCompactionIsNeitherDeferredNorPacedWhileWritesAreThrottled(t *testing.T) {
	r := newTestReplica(t)
	r.reclaimer.replacesCompaction.Store(true)
	r.setPressure(0.5)
	require.False(t, r.canStartCompaction())
	r.setPressure(1)
	require.True(t, r.canStartCompaction())
	require.GreaterOrEqual(t, r.getCompactionShare(), 1.0)
}

func TestOverwrittenVersionsAreLeftToBusyCompactions(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize = 120, 100_000
	r := newTestReplica(t, withLargeBudget)
	r.setPressure(0.5)
	for range 2 {
		r.putInOrder(0, keyCount, newPut("", strings.Repeat("v", valueSize)))
		r.writeCheckpoint()
	}
	_, size := r.measureTables()
	require.Greater(t, int(size), 2*keyCount*valueSize)
	require.True(t, r.canStartCompaction())
	r.world.RunFor(compactionIdleTime)
	_, size = r.measureTables()
	require.Less(t, int(size), keyCount*valueSize*9/8)
}

func TestOverwrittenVersionsDeferNoCompaction(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, withLargeBudget)
	r.reclaimer.executor.Close() // The test makes the plan, and nothing carries it out.
	for range 3 {
		r.putInOrder(0, 120, newPut("", strings.Repeat("v", 100_000)))
		r.writeCheckpoint()
	}
	require.NoError(t, r.reclaimer.makePlan())
	require.Greater(t, r.reclaimer.getPressure(), minGarbageShare)
	require.True(t, r.canStartCompaction())
}

func TestExpiredAndDeletedRecordsGoBesideBusyCompactions(t *testing.T) {
	t.Parallel()
	const keyCount = 5000
	r := newTestReplica(t, withLargeBudget)
	put := newPut("", strings.Repeat("v", 1000))
	r.putInOrder(0, keyCount, put)
	r.putInOrder(keyCount, keyCount, withExpiry(put, time.Minute))
	r.writeCheckpoint()
	r.setPressure(0.5)
	r.putInOrder(0, keyCount, wire.Operation{Opcode: wire.OpDelete})
	r.advanceTime(time.Hour)
	r.writeCheckpoint()
	require.True(t, r.isCompacting())
	require.Zero(t, r.countStoredKeys())
	_, size := r.measureTables()
	require.Less(t, int(size), 10_000)
}

// Overwrites all over a large store repeat no key of the recent checkpoints, just as new keys do.
func TestOnlyTablesOfKeysThatTheStoreLacksWeighLess(t *testing.T) {
	t.Parallel()
	const checkpointCount, keyCount = lookup.NewKeyTablesPerSublevel, 2000
	for _, isOverwriting := range []bool{false, true} {
		r := newTestReplica(t, withLargeBudget)
		r.reclaimer.executor.Close()
		writeKeys := func(remainder int, suffix string) {
			puts := make([]wire.Operation, keyCount)
			for index := range puts {
				puts[index] = newPut(fmt.Sprintf("%09d%s", index*checkpointCount+remainder, suffix), "v")
			}
			r.commit(puts...)
		}
		for remainder := range checkpointCount {
			writeKeys(remainder, "")
		}
		r.writeCheckpoint()
		r.crash()
		r.reclaimer.executor.Close()
		for remainder := range checkpointCount {
			writeKeys(remainder, map[bool]string{false: "new"}[isOverwriting])
			r.layerLimit = r.cache.ActiveSize() // Only a full layer can weigh less.
			r.RequestCheckpoint()
			r.runBackground()
		}
		var newKeySampleCount int
		for _, sample := range r.database.lookupIndex.Survey(getStoredExpiry, false, func() bool { return true }) {
			if sample.HasNewKeys {
				newKeySampleCount++
			}
		}
		require.Equal(t, isOverwriting, newKeySampleCount == 0)
	}
}
