package engine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

// rewriteRecords rewrites all records once, after a checkpoint.
func (r *testReplica) rewriteRecords() {
	r.writeCheckpoint()
	_, err := r.compactor.rewriteSpan(layout.Data.MapSpan(keyspace.Span{}), math.MaxInt64)
	require.NoError(r.t, err)
}

func TestRewriteDoesNotReadTheOldestTablesOnceTheyHaveExpired(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize = 1000, 2000
	var readCount atomic.Int32
	r := newTestReplica(t, withLargeBudget, func(config *Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Offset == 0 {
				readCount.Add(1)
			}
			return nil
		}))
	})
	r.compactor.executor.Close()
	for range 5 {
		r.putInOrder(0, keyCount, withExpiry(newPut("", strings.Repeat("v", valueSize)), time.Minute))
		r.writeCheckpoint()
	}
	r.putInOrder(1, 1, newPut("", "live"))
	r.advanceTime(2 * time.Minute)
	r.writeCheckpoint()
	readCount.Store(0)
	r.rewriteRecords()
	require.Less(t, readCount.Load(), int32(5), "reads of a table's first block")
	require.Equal(t, 1, r.countStoredKeys())
	require.Equal(t, "live", r.getValue(formatOrderedKey(1)))
}

// The tables are oldest first. Only the permanent key may survive.
func TestSkippedTablesRevealAndLoseNoRecord(t *testing.T) {
	expiring := func(key string) wire.Operation { return withExpiry(newPut(key, "expiring"), time.Minute) }
	deletion := wire.Operation{Opcode: wire.OpDelete, Key: []byte("a")}
	permanent := newPut("permanent", "v")
	for name, tables := range map[string][][]wire.Operation{
		"above an older version": {{newPut("a", "old"), permanent}, {expiring("a"), expiring("z")}},
		"with a permanent key":   {{expiring("a"), permanent, expiring("z")}},
		"with a later expiry":    {{expiring("a"), withExpiry(permanent, time.Hour), expiring("z")}},
		"around a deletion": {
			{expiring("a"), expiring("z")}, {newPut("a", "old"), permanent}, {deletion, expiring("z")},
		},
	} {
		r := newTestReplica(t, withLargeBudget)
		r.compactor.executor.Close()
		for _, operations := range tables {
			r.commit(operations...)
			r.writeCheckpoint()
		}
		r.advanceTime(2 * time.Minute)
		r.rewriteRecords()
		r.crash()
		require.Equal(t, []string{string(permanent.Key)}, r.scanAll(), name)
	}
}

func TestExpiredTablesThatTheRuleRetainsAreKept(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	r.compactor.executor.Close()
	r.commit(withExpiry(newPut("key", "v"), time.Minute))
	r.writeCheckpoint()
	r.owner.retainedSpan = layout.Data.MapSpan(newSpan("k", "l"))
	r.advanceTime(2 * time.Minute)
	r.rewriteRecords()
	require.Equal(t, 1, r.countStoredKeys())
}

func TestExpiredTableStaysWhileTheRuleRetainsOneOfItsRecords(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	r.compactor.executor.Close()
	r.putInOrder(0, 3, withExpiry(newPut("", "v"), time.Minute))
	r.writeCheckpoint()
	r.owner.retainedSpan = layout.Data.MapSpan(newSpan(formatOrderedKey(1), formatOrderedKey(2)))
	r.advanceTime(2 * time.Minute)
	r.writeCheckpoint()
	require.NoError(t, r.compactor.dropExpiredTables())
	require.Equal(t, 3, r.countStoredKeys())
}

func TestRecordsOfAShortLifetimeAreWrittenOnce(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize, liveCheckpointCount = 200, 10_000, 2 * maxFanIn
	r := newTestReplica(t, withLargeBudget)
	put := withExpiry(newPut("", strings.Repeat("v", valueSize)), liveCheckpointCount*time.Second)
	for number := range 3 * liveCheckpointCount {
		r.advanceTime(time.Second)
		r.writeSparseCheckpoint(number, keyCount, put)
	}
	stats := r.GetStats()
	require.Zero(t, stats.CompactedBytes)
	require.EqualValues(t, 2*liveCheckpointCount*keyCount, stats.RemovedExpiredCount)
	require.Len(t, r.scanAll(), liveCheckpointCount*keyCount)
}

func TestExpiredTableStaysWhileItHidesALiveRecord(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	r.compactor.executor.Close()
	r.commit(newPut("key", "old"))
	r.writeCheckpoint()
	r.commit(withExpiry(newPut("key", "new"), time.Minute))
	r.writeCheckpoint()
	r.advanceTime(time.Hour)
	r.writeCheckpoint()
	require.NoError(t, r.compactor.dropExpiredTables())
	r.crash()
	require.Empty(t, r.scanAll())
}

func TestHoldsBesidePermanentKeysAreDroppedAsWholeTables(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	for number := range 3 {
		var puts []wire.Operation
		for index := range 100 {
			suffix := fmt.Sprintf("/%03d/%d", index, number)
			puts = append(puts, newPut("event"+suffix, "v"), newPut("user"+suffix, "v"))
			puts = append(puts, withExpiry(newPut("hold"+suffix, "v"), time.Minute))
		}
		r.commit(puts...)
		r.writeCheckpoint()
	}
	r.advanceTime(time.Hour)
	r.writeCheckpoint()
	require.Equal(t, 600, r.countStoredKeys())
	require.Zero(t, r.GetStats().CompactedBytes)
}

func TestAlternatingLifetimesEndNoTable(t *testing.T) {
	r := newTestReplica(t, withLargeBudget)
	random := rand.New(rand.NewPCG(1, 0))
	puts := make([]wire.Operation, 10_000)
	for index := range puts {
		puts[index] = withExpiry(newPut(fmt.Sprint(random.Uint64()), "v"), time.Duration(random.IntN(2))*time.Hour)
	}
	r.commit(puts...)
	r.writeCheckpoint()
	count, _ := r.measureTables()
	require.LessOrEqual(t, count, 3)
}
