package store

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/platform"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// announceEntry preloads data as the entry that is distance ahead of the log's last, as if the disk had been slow.
func (r *testReplica) announceEntry(data []byte, distance int) (isAccepted bool) {
	r.preloader.diskCredit.Store(maxPreloadCredit)
	entry := r.newEntry(data)
	return r.Preload(statemachine.EntryID{Index: uint64(len(r.log) + distance), Term: entry.Term}, data)
}

func (r *testReplica) countSearches() uint64 {
	searchCount, _ := r.CountWork()
	return searchCount
}

// newColdReplica has 1,000 counters at 10 and the idempotency record "first", none of which is cached.
func newColdReplica(t *testing.T) *testReplica {
	r := newTestReplica(t, 1)
	r.putKeys(1000, newPut("", "10"))
	r.write(newIdempotentIncrement(1, "first", 0))
	r.writeCheckpoint()
	r.crash(0)
	return r
}

func TestAnnouncedEntrySearchesNoBlockWhenItIsApplied(t *testing.T) {
	for name, operation := range map[string]wire.Operation{
		"single key":         newIncrement("key00007", 1),
		"transaction":        newCommit(newIncrement("key00007", 1), newIncrement("key00900", 1)),
		"idempotency record": newIdempotentIncrement(1, "first", 0),
	} {
		for _, isLayerFull := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", isLayerFull), func(t *testing.T) {
				r := newColdReplica(t)
				if isLayerFull { // During a checkpoint, the cache then takes no clean record.
					r.write(newPut("frozen", ""))
					r.RequestCheckpoint()
					for index := range 3 {
						r.write(newPut(strconv.Itoa(index), strings.Repeat("v", wire.MaxValueSize)))
					}
				}
				data := r.encodeNew(operation)
				require.True(t, r.announceEntry(data, 1))
				r.preloader.runTask(r.preloader.openTask)
				searchCount := r.countSearches()
				require.Positive(t, searchCount)
				require.Equal(t, wire.StatusOK, decodeResults(t, r.commit(data).Results)[0].Status)
				require.Equal(t, searchCount, r.countSearches())
				require.Zero(t, r.preloader.queuedBytes)
			})
		}
	}
}

func TestEntryWithAStampFloorIsPreloaded(t *testing.T) {
	r := newColdReplica(t)
	var floor EntryBuilder
	floor.ReserveStampFloor()
	floor.RaiseStampFloor(1)
	require.True(t, r.announceEntry(append(floor.buffer, r.encodeNew(newIncrement("key00007", 1))...), 1))
	r.preloader.runTask(r.preloader.openTask)
	require.EqualValues(t, 1, r.countSearches())
}

func TestFirstLargeColdEntryIsPreloaded(t *testing.T) {
	r := newColdReplica(t)
	r.preloader.searchCredit.Store(0)
	var puts []wire.Operation
	for index := range 1000 {
		puts = append(puts, newInsert(fmt.Sprintf("key%05d", index), strings.Repeat("v", minSampledBytes/1000)))
	}
	r.preloader.prepareEntry(new(r.newEntry(r.encodeNew(puts[:100]...))))
	require.Zero(t, r.countSearches(), "a small entry")
	r.preloader.prepareEntry(new(r.newEntry(r.encodeNew(puts...))))
	require.EqualValues(t, len(puts), r.countSearches())
}

func TestEntriesBehindAReleaseReadNoRecordOfItsSpan(t *testing.T) {
	r := newColdReplica(t)
	moved := prepareHandoff(r, newTestReplica(t, 2), newSpan("key00500", "z"), 2)
	release, err := EncodeOwnershipCommand(&pb.OwnershipCommand{
		Step: &pb.OwnershipCommand_Release{Release: &pb.ReleaseRequest{Route: pb.NewRoute(moved.route)}},
	})
	require.NoError(t, err)
	data := r.encodeNew(newIncrement("key00007", 1), newIncrement("key00900", 1))
	require.True(t, r.announceEntry(release, 1))
	require.False(t, r.announceEntry(data, 2))
	require.NotEmpty(t, r.commit(release).releaseRecord)
	require.True(t, r.announceEntry(data, 1))
	require.NotEmpty(t, r.commit(data).Unserved)
	require.EqualValues(t, 1, r.countSearches())
}

func TestPreloadedReadsSearchNoBlock(t *testing.T) {
	r := newColdReplica(t)
	reads := []wire.Operation{newGet("key00007"), newMultiGet("key00300", "key00900"), newScan(newSpan("a", "b"), 1)}
	r.PreloadReads(encodeOperations(reads...))
	require.EqualValues(t, 3, r.countSearches())
	require.Len(t, decodeResults(t, r.readAt(0, reads...).Results), len(reads))
	require.EqualValues(t, 3, r.countSearches())
}

func TestPreloadsKeepToTheirBounds(t *testing.T) {
	r := newColdReplica(t)
	data := r.encodeNew(newInsert("key00007", strings.Repeat("v", maxQueuedBytes/2)))
	require.False(t, r.announceEntry(data, maxIndexGap+1), "far ahead")
	for index, isExpected := range []bool{true, true, false} {
		require.Equal(t, isExpected, r.announceEntry(data, 1+index))
	}
	r.termGap++ // The announced entries never commit.
	require.Equal(t, "11", string(r.write(newIncrement("key00008", 1)).Value))
	require.True(t, r.announceEntry(data, 2))
	r.putKeys(2*maxPreloadCredit, newPut("", "cached"))
	require.False(t, r.Preload(r.newEntry(data).ID(), data), "without lookups")
	require.Empty(t, r.preloader.queued)
}

// The workers, checkpoints and readers are real goroutines here, and the files are real.
func TestConcurrentPreloadsLoseNoIncrement(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const keyCount, roundCount, entrySize, lookahead = 20_000, 4, 250, 8
	r := newTestReplica(t, 1, func(config *Config) {
		config.Platform = platform.New()
		config.FS = vfs.Default
		config.Directory = t.TempDir()
		config.MemoryBudget = MinMemoryBudget
	})
	var entries [][]byte
	for first := 0; first < roundCount*keyCount; first += entrySize {
		var increments []wire.Operation
		for index := range entrySize {
			increments = append(increments, newIncrement(strconv.Itoa((first+index)*7919%keyCount), 1))
		}
		entries = append(entries, r.encodeNew(increments...))
	}
	for index, data := range entries {
		for distance, later := range entries[index:min(index+lookahead, len(entries))] {
			r.announceEntry(later, 1+distance)
		}
		expected := strconv.Itoa(1 + index*entrySize/keyCount)
		for _, result := range decodeResults(t, r.commit(data).Results) {
			require.Equal(t, expected, string(result.Value), "entry %d", index)
		}
	}
	require.Positive(t, r.GetStats().EvictionCount)
}

// replaceLayer starts a new layer of the cache, which keeps only the last few.
func (r *testReplica) replaceLayer() {
	r.write(newPut("filler", ""))
	r.writeCheckpoint()
}

// A preload promotes the absence of a request key into the active layer, and leaves the record in an older one.
func TestFetchFindsAnEvictedIdempotencyRecordBehindACachedAbsence(t *testing.T) {
	for layerCount := range 6 {
		source := newTestReplica(t, 1)
		target := newTestReplica(t, 2)
		increment := newIdempotentIncrement(1, "first", 0)
		source.write(increment)
		source.state.idempotency.requestKeyExpiry = source.now + 1000 // As after a move.
		source.isDiskSlow = true
		for range layerCount {
			source.replaceLayer()
			require.Equal(t, "1", string(source.write(increment).Value))
		}
		source.replaceLayer()
		handoff := prepareHandoff(source, target, newSpan("", ""), 2)
		handoff.transferOwnership()
		handoff.fetch(1<<20, increment)
		increment.Sequence = 1
		results := decodeResults(t, target.commit(encodeFetchedEntry(target.session, 2, increment)).Results)
		require.Equal(t, "1", string(results[0].Value), "after %d layers", layerCount)
	}
}
