package lookup

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/blockio"
)

// checkBatch requires that GetMany answers some random keys once each, with the results and the searches of Get.
func (d *testDatabase) checkBatch() (maxSearchCount int) {
	reader := d.index.NewReader()
	defer reader.Close()
	keys := make([][]byte, 1+d.random.IntN(2*MaxKeyCount))
	for index := range keys {
		keys[index] = []byte(d.generateKey())
	}
	slices.SortFunc(keys[:d.random.IntN(len(keys))], bytes.Compare)
	answers := map[int]Answer{}
	count := reader.GetMany(keys, 1<<d.random.IntN(24), func(index int, answer *Answer) {
		require.NotContains(d.t, answers, index)
		answers[index] = Answer{Result: answer.Result, Value: bytes.Clone(answer.Value), Cost: answer.Cost}
	})
	require.Positive(d.t, count)
	require.Len(d.t, answers, count)
	for index, key := range keys[:count] {
		previousCount := reader.GetCost().SearchCount
		value, result := reader.Get(key)
		cost := Cost{SearchCount: reader.GetCost().SearchCount - previousCount}
		require.Equal(d.t, Answer{Result: result, Value: value, Cost: cost}, answers[index], "key %q", key)
		if result != Unknown {
			require.Equal(d.t, d.expected[string(key)], string(value), "key %q", key)
		}
		maxSearchCount = max(maxSearchCount, cost.SearchCount)
	}
	return maxSearchCount
}

func TestBatchesMatchSingleLookups(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		d := newTestDatabase(t, seed, 32<<20)
		disk := blockio.NewDisk(blockio.Config{})
		d.index.config.WrapFile = func(_ string, file vfs.File) vfs.File { return disk.NewFile(file, nil) }
		maxSearchCount := 0
		for step := range 30 {
			d.ingestChanges(seed == 1 && step%10 == 5)
			for range 5 {
				maxSearchCount = max(maxSearchCount, d.checkBatch())
			}
		}
		require.Greater(t, maxSearchCount, 1, "a false positive")
	}
}
