package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/invariants"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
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

// BenchmarkOpen reports the time in which a start loads the indexes of 1 GB of records of 170 bytes, from memory.
func BenchmarkOpen(b *testing.B) {
	const keyCount = 1_000_000
	disableInvariants(b)
	r := newTestReplica(b, func(config *Config) { config.MemoryBudget = defaultMemoryBudget })
	for range keyCount / 1000 {
		puts := make([]wire.Operation, 1000)
		for index := range puts {
			puts[index] = newPut(fmt.Sprintf("user/%016x%020x", rand.Uint64(), rand.Uint64()), strings.Repeat("v", 129))
		}
		r.commit(puts...)
		clear(r.log[len(r.log)-1:])
	}
	r.writeCheckpoint()
	_, size := r.measureTables()
	for b.Loop() {
		r.restartOn(r.disk)
	}
	b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N)/(float64(size)/1e9), "ms/GB")
}
