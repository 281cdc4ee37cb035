package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

func TestMidpointCountsIdempotencyRecords(t *testing.T) {
	r := newTestReplica(t, 1, func(config *Config) { config.MemoryBudget = 64 << 20 })
	r.putKeys(100, newPut("", "v"))
	for index := range 5000 {
		increment := newIncrement("stock", 1)
		increment.IdempotencyKey = fmt.Appendf(nil, "request/%08d", index)
		r.write(increment)
	}
	for range 2 { // From the cache, then from the disk.
		for _, test := range []struct {
			span     keyspace.Span
			expected string
		}{{newSpan("", ""), "stock"}, {newSpan("stock", ""), "stock\x00"}, {newSpan("stock", "stock\x00"), ""}} {
			midpoint, err := r.FindMidpoint(test.span)
			require.NoError(t, err)
			require.Equal(t, test.expected, string(midpoint))
		}
		r.writeCheckpoint()
	}
}
