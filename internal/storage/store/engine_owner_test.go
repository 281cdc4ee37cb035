package store

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

func TestOpenRefusesOtherGroupsAndVersions(t *testing.T) {
	r := newTestReplica(t, 1)
	r.writeCheckpoint()
	config := r.Store.config
	config.FS = cloneCrashed(r.disk, 0)
	config.Group = 2
	_, err := Open(config)
	require.ErrorContains(t, err, "belongs to group 1")

	_, err = decodeState([]byte{formatVersion + 1})
	require.ErrorContains(t, err, "format version 3")
	require.NotErrorIs(t, err, ErrCorrupt, "the engine would start empty")
	require.ErrorContains(t, r.Apply(r.newEntry([]byte{formatVersion + 1})), "format version 3")
}

func TestSnapshotOfAnotherGroupIsRefused(t *testing.T) {
	source := newTestReplica(t, 1)
	source.writeCheckpoint()
	position, data := source.readSnapshot()
	_, err := newTestReplica(t, 2).stageSnapshot(position, data, 100)
	require.ErrorContains(t, err, "belongs to group 1")
}

func TestExpiredRecordsOfAMovingSpanAreKept(t *testing.T) {
	source := newTestReplica(t, 1)
	source.write(withExpiry(newPut("key", "v"), time.Minute))
	prepareHandoff(source, newTestReplica(t, 2), newSpan("k", "l"), 2).release()
	source.advanceTime(2 * time.Minute)
	source.writeCheckpoint()
	require.Equal(t, 1, source.countStoredKeys(layout.DataPrefix), "the target's clock may be behind")

	rule := engineOwner{source.Store}.GetRemovalRule()
	require.False(t, rule.CanRemove([]byte("dkey"), startTime))
	require.True(t, rule.CanRemove([]byte("dother"), startTime))
	require.Zero(t, rule.GetRemovalTime(layout.Data.MapSpan(keyspace.Span{})))
	require.Equal(t, source.now, rule.GetRemovalTime(layout.Data.MapSpan(newSpan("l", ""))))
}

func TestScanCountsDeletedRecords(t *testing.T) {
	t.Parallel()
	const deletedCount = 3 * maxScanBytes / 16
	r := newTestReplica(t, 1, func(config *Config) { config.MemoryBudget = 128 << 20 })
	r.putKeys(deletedCount, newPut("", "v"))
	r.putKeys(deletedCount, wire.Operation{Opcode: wire.OpDelete})
	var outcome Outcome
	var pageCount, visitedCount int
	for span := (keyspace.Span{}); pageCount == 0 || len(span.Start) > 0; pageCount++ {
		_, err := r.Read(encodeOperations(newScan(span, 1)), 0, &outcome)
		require.NoError(t, err)
		visitedCount += outcome.Scans[0].VisitedCount
		_, resumeKey := decodePage(t, decodeResults(t, outcome.Results)[0])
		span.Start = bytes.Clone(resumeKey)
	}
	require.GreaterOrEqual(t, pageCount, 3)
	require.GreaterOrEqual(t, visitedCount, deletedCount)
}

func TestExpiredBucketsOfOneKeyAreRemovedAndLiveOnesStay(t *testing.T) {
	t.Parallel()
	const recordCount = 3 << 10 // A merge tries to skip a bucket at each 1,024th record.
	r := newTestReplica(t, 1, func(config *Config) { config.MemoryBudget = 64 << 20 })
	incrementAll := func(prefix string) {
		var increments []wire.Operation
		for index := range recordCount {
			increments = append(increments, newIdempotentIncrement(1, fmt.Sprint(prefix, index), 0))
		}
		r.commit(r.encodeNew(increments...))
	}
	for _, prefix := range []string{"first", "second", "third"} {
		incrementAll(prefix)
		r.writeCheckpoint()
		r.advanceTime(2 * time.Minute)
	}
	r.advanceTime(wire.DefaultIdempotencyRetention - 2*time.Minute)
	r.writeCheckpoint()
	require.Equal(t, recordCount, r.countStoredKeys(layout.IdempotencyPrefix))
	r.crash(0)
	incrementAll("third")
	require.Equal(t, fmt.Sprint(3*recordCount), r.getValue("stock"))
}

func TestExpiryIndexOfVersion1IsRemoved(t *testing.T) {
	r := openVersion1Replica(t)
	require.Positive(t, r.countStoredKeys(layout.ExpiryIndexPrefix))
	r.runBackground()
	require.Zero(t, r.countStoredKeys(layout.ExpiryIndexPrefix))
	r.advanceTime(time.Hour)
	r.writeCheckpoint()
	require.Equal(t, 2, r.countStoredKeys(layout.DataPrefix))
}

// Counters only rise. A stale fill of the cache would lose an increment or make a read go backwards.
func TestReadsBesideApplyAndWriteBack(t *testing.T) {
	t.Parallel()
	const keyCount, roundCount = 10_000, 3
	r := newTestReplica(t, 1, func(config *Config) {
		config.Platform = platform.New()
		config.MemoryBudget = MinMemoryBudget
	})
	var finishedRounds atomic.Int64
	var readers errgroup.Group
	for readerIndex := range 3 {
		readers.Go(func() error {
			for index := readerIndex; finishedRounds.Load() < roundCount; index += 37 {
				minimum := finishedRounds.Load()
				key := "key0" + strconv.Itoa(1000+index%2000)
				value := r.getValue(key)
				if records, _ := decodePage(t, r.read(newScan(newSpan(key, key+"0"), 1))); readerIndex == 0 && len(records) > 0 {
					value = string(records[0].Value)
				}
				if counter, _ := strconv.ParseInt(value, 10, 64); counter < minimum {
					return errors.New(key + " is stale: " + value)
				}
			}
			return nil
		})
	}
	for range roundCount {
		r.putKeys(keyCount, wire.Operation{Opcode: wire.OpIncrement, Options: wire.Options{Delta: 1}})
		finishedRounds.Add(1)
	}
	require.NoError(t, readers.Wait())
	records := r.scanAll()
	require.Len(t, records, keyCount)
	for _, record := range records {
		require.Equal(t, strconv.Itoa(roundCount), string(record.Value))
	}
	require.NotZero(t, r.GetStats().EvictionCount)
}
