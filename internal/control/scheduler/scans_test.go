package scheduler_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// newScans returns scans with limit that start at one of startCount keys, stride apart, and return length keys.
func newScans(t *testing.T, startCount, stride, length int, limit uint32) traffic {
	return traffic{
		load: 2, opcode: wire.OpScan, size: limit,
		drawKey: func(random *rand.Rand) []byte { return formatKey(stride * random.IntN(startCount)) },
		findLastKey: func(start []byte) []byte {
			index, err := strconv.Atoi(string(start[bytes.LastIndexByte(start, '/')+1:]))
			require.NoError(t, err)
			return formatKey(index + length - 1)
		},
	}
}

func TestDisjointScansAreSpread(t *testing.T) {
	t.Parallel()
	for name, scans := range map[string]traffic{
		"sections":             newScans(t, 20, 50, 50, 50),
		"short of their limit": newScans(t, 200, 10, 10, 200),
	} {
		c := newCluster(t, 6)
		c.traffic = []traffic{scans}
		c.run(3 * time.Second)
		require.Less(t, slices.Max(c.measureLoads()), 0.8, "%s: %v", name, c.listSkipReasons())
	}
}

func TestServedScansThatOverlapCauseNoCut(t *testing.T) {
	t.Parallel()
	for _, startCount := range []int{1, 100} {
		c := newCluster(t, 6)
		c.traffic = []traffic{newScans(t, startCount, 1, 100, 100)}
		c.run(5 * time.Second)
		require.Empty(t, c.changes)
		require.Contains(t, c.listSkipReasons(), scheduler.SkipScansSpanCut)
	}
}
