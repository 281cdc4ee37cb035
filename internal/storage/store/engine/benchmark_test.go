package engine

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
)

func disableInvariants(b *testing.B) {
	wasEnabled := invariants.Enabled
	invariants.Enabled = false
	b.Cleanup(func() { invariants.Enabled = wasEnabled })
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
	b.ReportMetric(float64(r.countWrittenBytes())/float64(size), "writes/byte")
}
