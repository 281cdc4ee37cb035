package store

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine"
	"github.com/hollowbrook/hollowbrook/internal/storage/store/layout"
)

func withExpiry(operation wire.Operation, lifetime time.Duration) wire.Operation {
	operation.Expiry = lifetime.Milliseconds()
	return operation
}

func newChain(operations ...wire.Operation) []wire.Operation {
	for index := 1; index < len(operations); index++ {
		operations[index].Flags |= wire.FlagChained
	}
	return operations
}

// putKeys writes the keys key00000 and up, in an order that is not theirs.
func (r *testReplica) putKeys(count int, template wire.Operation) {
	var puts []wire.Operation
	for index := range count {
		template.Key = fmt.Appendf(nil, "key%05d", index*7919%count)
		puts = append(puts, template)
		if len(puts) == 100 || index == count-1 {
			r.commit(r.encodeNew(puts...))
			puts = nil
		}
	}
}

func TestRetriedChainReturnsItsFirstResults(t *testing.T) {
	r := newTestReplica(t, 1)
	entry := r.encodeNew(newChain(newGet("k"), newIncrement("k", 2), newGet("k"))...)
	first := r.commit(entry).Results
	results := decodeResults(t, first)
	require.False(t, results[0].Found)
	require.Equal(t, "2", string(results[2].Value))
	require.Equal(t, first, r.commit(entry).Results)
	require.Equal(t, "2", r.getValue("k"))
}

func TestLateDuplicateNeverApplies(t *testing.T) {
	r := newTestReplica(t, 1)
	entry := r.encodeNew(newIncrement("k", 1))
	r.commit(entry)
	r.write(newPut("other", "")) // Raises the watermark.
	require.Equal(t, wire.StatusUnknown, decodeResults(t, r.commit(entry).Results)[0].Status)
	r.advanceTime(time.Hour)
	r.now = startTime // The clock moves backwards.
	require.Equal(t, wire.StatusSessionExpired, decodeResults(t, r.commit(entry).Results)[0].Status)
	require.Equal(t, "1", r.getValue("k"))
	r.session.StartTime = r.SessionTime(r.now)
	require.Equal(t, "2", string(r.write(newIncrement("k", 1)).Value))
}

func TestRaisedRevision(t *testing.T) {
	r := newTestReplica(t, 1)
	r.commit(EncodeRaiseRevision(1000))
	r.commit(EncodeRaiseRevision(5))
	require.EqualValues(t, 1001, r.write(newPut("k", "v")).Revision)
}

func TestLargestOperations(t *testing.T) {
	source := newTestReplica(t, 1)
	target := newTestReplica(t, 2)
	put := newPut(strings.Repeat("\x00", wire.MaxKeySize), strings.Repeat("v", wire.MaxValueSize))
	source.write(put)
	put.Flags = wire.FlagReturnPrevious
	put.Expiry = math.MaxInt64
	put.IdempotencyKey = make([]byte, wire.MaxIdempotencyKeySize)
	first := source.write(put)
	require.EqualValues(t, math.MaxInt64, first.ExpiresAt)
	source.writeCheckpoint()
	moveSpan(source, target, keyspace.Span{}, 2)
	require.Equal(t, first, target.write(put))
}

func TestReadOfDueKeyWaitsForLogTime(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(withExpiry(newPut("k", "v"), time.Second))
	reads := []wire.Operation{newGet("k"), newScan(keyspace.Span{}, 10)}
	require.Len(t, decodeResults(t, r.readAt(r.now+999, reads...).Results), 2)
	require.Equal(t, Outcome{Deferred: encodeOperations(reads...)}, r.readAt(r.now+1000, reads...))
	r.advanceTime(time.Second)
	r.now = startTime
	r.commit(nil)
	require.False(t, r.read(newGet("k")).Found, "a slower clock must not bring the key back")
}

func TestLargeReadsAreReturnedInParts(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, 1, func(config *Config) { config.MemoryBudget = 64 << 20 })
	r.putKeys(20, newPut("", strings.Repeat("v", 300<<10)))
	var gets []wire.Operation
	for index := range 20 {
		gets = append(gets, wire.Operation{
			Sequence: uint64(index), Opcode: wire.OpGet, Key: fmt.Appendf(nil, "key%05d", index),
		})
	}
	for range 2 { // From the cache, then from the disk.
		var outcome Outcome
		remaining, err := r.Read(encodeOperations(gets...), 0, &outcome)
		require.NoError(t, err)
		require.NotEmpty(t, remaining)
		sequences := map[uint64]int{}
		for _, result := range decodeResults(t, r.readAt(0, gets...).Results) {
			sequences[result.Sequence]++
			require.Len(t, result.Value, 300<<10)
			require.Equal(t, 1, sequences[result.Sequence])
		}
		require.Len(t, sequences, 20)
		r.writeCheckpoint()
		r.crash(0)
	}
}

func TestExpiredRecordsLeaveTheDisk(t *testing.T) {
	r := newTestReplica(t, 1)
	hold := withExpiry(newPut("", "v"), time.Minute)
	hold.IdempotencyKey = []byte("request")
	r.putKeys(3000, hold)
	r.writeCheckpoint()
	r.write(newPut("key00007", "sold"))
	r.writeCheckpoint()
	require.Equal(t, 3000, r.countStoredKeys(layout.IdempotencyPrefix))
	require.False(t, r.NeedsEntry(r.now+1000))
	require.True(t, r.NeedsEntry(r.now+120_000))
	r.advanceTime(time.Hour)
	r.world.RunFor(2 * engine.CheckpointInterval)
	require.Equal(t, 1, r.countStoredKeys(layout.DataPrefix))
	require.Zero(t, r.countStoredKeys(layout.IdempotencyPrefix))
	require.Equal(t, "sold", r.getValue("key00007"))
}

func TestColdConditionalWritesSeeTheDisk(t *testing.T) {
	r := newTestReplica(t, 1)
	r.putKeys(1000, newPut("", "10"))
	r.writeCheckpoint()
	r.crash(0)
	r.putKeys(1000, newIncrement("", 1))
	require.True(t, r.preloader.isActive())
	records := r.scanAll()
	require.Len(t, records, 1000)
	for _, record := range records {
		require.Equal(t, "11", string(record.Value))
	}
}

func TestSizeAndMidpoint(t *testing.T) {
	r := newTestReplica(t, 1, func(config *Config) { config.MemoryBudget = 64 << 20 })
	r.putKeys(20_000, newPut("", strings.Repeat("v", 192)))
	for range 2 { // From the cache, then from the disk.
		span := newSpan("key10000", "")
		size, err := r.EstimateSize(span)
		require.NoError(t, err)
		require.InEpsilon(t, 2_000_000, size, 0.15)
		midpoint, err := r.FindMidpoint(span)
		require.NoError(t, err)
		require.True(t, newSpan("key14500", "key15500").Contains(midpoint), "midpoint %q", midpoint)
		for _, span := range []keyspace.Span{newSpan("key00005", "key00006"), newSpan("x", ""), newSpan("b", "a")} {
			midpoint, err = r.FindMidpoint(span)
			require.NoError(t, err)
			require.Nil(t, midpoint)
		}
		r.writeCheckpoint()
	}
}

func TestHotOperationsDoNotAllocate(t *testing.T) {
	r := newTestReplica(t, 1)
	var entries [][]byte
	for range 101 {
		var operations []wire.Operation
		for index := range 100 {
			operations = append(operations, newPut(strconv.Itoa(index), "value"), newIncrement("counter", 1))
		}
		entries = append(entries, r.encodeNew(operations...))
	}
	allocations := testing.AllocsPerRun(100, func() {
		if err := r.Apply(r.newEntry(entries[0])); err != nil {
			t.Error(err)
		}
		entries = entries[1:]
	})
	require.LessOrEqual(t, allocations, 2.0, "per entry of 200 operations")
	require.Equal(t, "10100", r.getValue("counter"))
}

func TestSlowDiskReadDoesNotCacheAnOverwrittenRecord(t *testing.T) {
	r := newTestReplica(t, 1)
	r.write(newPut("k", "old"))
	r.writeCheckpoint()
	r.crash(0)
	slowReader := r.newReader()
	slowReader.outcome = &Outcome{}
	_, err := slowReader.readCache(encodeOperations(newGet("k")))
	require.NoError(t, err)
	r.write(newPut("k", "new"))
	for r.GetStats().EvictionCount == 0 {
		r.writeCheckpoint()
		r.write(newPut("other", ""))
	}
	var loaded string
	_, err = slowReader.loader.LoadSome(func(_ []byte, record *engine.Record) { loaded = string(record.Value) })
	require.NoError(t, err)
	require.Equal(t, "old", loaded, "the read takes effect when it looks at the cache")
	require.Equal(t, "new", r.getValue("k"))
}

func TestEntryStopsAfterReadingManyLargeValues(t *testing.T) {
	r := newTestReplica(t, 1)
	var renewals []wire.Operation
	for index := range 12 {
		put := newPut(strconv.Itoa(index), strings.Repeat("v", wire.MaxValueSize))
		r.write(put)
		renewals = append(renewals, wire.Operation{
			Opcode: wire.OpExpire, Key: put.Key, Options: wire.Options{Expiry: 60_000},
		})
	}
	r.writeCheckpoint()
	outcome := r.commit(r.encodeNew(renewals...))
	const servedCount = maxEntryReadBytes / wire.MaxValueSize
	require.Len(t, decodeResults(t, outcome.Results), servedCount)
	require.Equal(t, encodeOperations(renewals[servedCount:]...), outcome.Unserved)
	require.Len(t, decodeResults(t, r.commit(encodeEntry(r.session, 0, renewals[servedCount:]...)).Results),
		len(renewals)-servedCount)
}
