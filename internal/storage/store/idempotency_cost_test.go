package store

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// A new idempotency key is looked up in each live bucket, so a group's capacity falls until its first bucket expires.
func TestCostOfAnIdempotentWriteGrowsDuringTheFirstRetention(t *testing.T) {
	t.Parallel()
	const entryCount, writesPerEntry = 20, 200
	r := newTestReplica(t, 1)
	var lookupCounts [bucketsPerRetention]uint64
	keyCount := 0
	for bucket := range lookupCounts {
		startCount, _ := r.CountWork()
		for range entryCount {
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
	var violation error
	if lookupCounts[bucketsPerRetention-1] > 3*lookupCounts[1] {
		violation = fmt.Errorf("equal numbers of writes search more blocks in each bucket: %v", lookupCounts)
	}
	knownbug.ExpectFailure(t, "idempotent-counter-slows-down", "search more blocks", violation)
}
