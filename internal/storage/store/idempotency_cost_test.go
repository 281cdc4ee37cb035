package store

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

const entriesPerBucket, writesPerEntry = 20, 200

// A new idempotency key is looked up in each live bucket, so a group's capacity falls until its first bucket expires.
func TestCostOfAnIdempotentWriteGrowsDuringTheFirstRetention(t *testing.T) {
	t.Parallel()
	lookupCounts := countBlockSearchesOfEachBucket(t)
	var violation error
	if lookupCounts[bucketsPerRetention-1] > 3*lookupCounts[1] {
		violation = fmt.Errorf("equal numbers of writes search more blocks in each bucket: %v", lookupCounts)
	}
	knownbug.ExpectFailure(t, "idempotent-counter-slows-down", "search more blocks", violation)
}

// The false positives of all live buckets together must stay below the share of disk reads from which entries are
// preloaded, which probes every filter twice.
func TestFewIdempotentWritesSearchABlockThroughoutTheRetention(t *testing.T) {
	t.Parallel()
	lookupCounts := countBlockSearchesOfEachBucket(t)
	const maxLookupCount = entriesPerBucket * writesPerEntry / operationsPerDiskRead
	require.Less(t, slices.Max(lookupCounts[:]), uint64(maxLookupCount), lookupCounts)
}

func countBlockSearchesOfEachBucket(t *testing.T) (lookupCounts [bucketsPerRetention]uint64) {
	r := newTestReplica(t, 1)
	keyCount := 0
	for bucket := range lookupCounts {
		startCount, _ := r.CountWork()
		for range entriesPerBucket {
			operations := make([]wire.Operation, writesPerEntry)
			for index := range operations {
				keyCount++
				operations[index] = newIdempotentIncrement(1, strconv.Itoa(keyCount), 0)
			}
			r.commit(r.encodeNew(operations...))
		}
		endCount, _ := r.CountWork()
		lookupCounts[bucket] = endCount - startCount
		r.writeCheckpoint()
		r.advanceTime(time.Duration(getBucketWidth(r.Settings().IdempotencyRetention)) * time.Millisecond)
	}
	return lookupCounts
}
