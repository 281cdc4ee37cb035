package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
)

func disableInvariants(b *testing.B) {
	wasEnabled := invariants.Enabled
	invariants.Enabled = false
	b.Cleanup(func() { invariants.Enabled = wasEnabled })
}

// BenchmarkWithoutCache is the rejected design: one Pebble batch per entry, through the memtable.
// It does no decoding and no deduplication.
func BenchmarkWithoutCache(b *testing.B) {
	for _, keyCount := range []int{1, 200_000, 10_000_000} {
		b.Run(fmt.Sprintf("keys=%d", keyCount), func(b *testing.B) {
			options := newTestReplica(b, withLargeBudget).newPebbleOptions(func(error) {})
			options.FS = vfs.Default
			options.CacheSize = GetBlockCacheSize(256 << 20)
			options.MemTableSize = 64 << 20
			db, err := pebble.Open(b.TempDir(), options)
			require.NoError(b, err)
			const batchSize = 256
			key := append(make([]byte, 0, 32), "event/0042/"...)
			value := make([]byte, 128)
			for batch, index := db.NewBatch(), 1; index <= b.N && err == nil; index++ {
				err = batch.Set(binary.BigEndian.AppendUint64(key, uint64(rand.IntN(keyCount))), value, nil)
				if err == nil && index%batchSize == 0 {
					err = batch.Commit(pebble.NoSync)
					batch.Reset()
				}
			}
			require.NoError(b, errors.Join(err, db.Close()))
		})
	}
}

// BenchmarkAgedReplica writes b.N checkpoints of time-ordered keys on a disk in memory, and then reports
// what one more checkpoint and a get cost. A year is -benchtime 1051200x.
func BenchmarkAgedReplica(b *testing.B) {
	const measuredCount = 1000
	disableInvariants(b)
	r := newTestReplica(b, func(config *Config) { config.MemoryBudget = defaultMemoryBudget })
	r.ageReplica(0, b.N)
	start := time.Now()
	r.ageReplica(b.N, measuredCount)
	b.ReportMetric(float64(time.Since(start).Microseconds())/measuredCount, "µs/checkpoint")
	for range 2 { // The first round loads the tables.
		start = time.Now()
		for range 100 * measuredCount {
			require.NotEmpty(b, r.getValue(formatOrderedKey(rand.IntN(keysPerCheckpoint*b.N))))
		}
	}
	b.ReportMetric(float64(time.Since(start).Microseconds())/measuredCount/100, "µs/get")
	count, size := r.measureTables()
	b.ReportMetric(float64(count), "tables")
	b.ReportMetric(float64(size>>20), "MiB")
	b.ReportMetric(float64(r.database.Metrics().Total().TableBytesIngested)/float64(size), "writes/byte")
}
