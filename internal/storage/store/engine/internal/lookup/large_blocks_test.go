package lookup

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/storage/store/engine/internal/lsm"
)

// ingestMixedValues adds a table with random keys, of which one in largeShare has a value of largeSize bytes.
func (d *testDatabase) ingestMixedValues(keyCount, largeShare, largeSize int) {
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = d.generateKey()
	}
	slices.Sort(keys)
	d.ingestTable(func(writer *sstable.Writer) {
		for _, key := range slices.Compact(keys) {
			if d.random.IntN(8) == 0 {
				delete(d.expected, key)
				require.NoError(d.t, writer.Delete([]byte(key)))
				continue
			}
			d.expected[key] = d.generateKey()
			if d.random.IntN(largeShare) == 0 {
				d.expected[key] += strings.Repeat("v", largeSize)
			}
			require.NoError(d.t, writer.Set([]byte(key), []byte(d.expected[key])))
		}
	})
}

func TestIteratorBoundsTheBuffersOfLargeBlocks(t *testing.T) {
	t.Parallel()
	const largeSize = 400 << 10
	for _, largeShare := range []int{1, 4} {
		t.Run(fmt.Sprint("one value in ", largeShare), func(t *testing.T) {
			t.Parallel()
			d := newTestDatabase(t, uint64(largeShare), 32<<20)
			d.options.Levels[0].BlockSize = 4 << 10 // Small pairs then share the block of a large one.
			const tableCount = 12
			for range tableCount {
				d.ingestMixedValues(6*largeShare, largeShare, largeSize)
			}
			d.exciseBetween("a\x00", "aa")
			reader := d.index.NewReader()
			iterator := reader.NewIterator(nil, Extent{RecordCount: 1, ByteCount: 1 << 20})
			var keys []string
			for result := iterator.SeekGE(nil); result != Absent; result = iterator.Next() {
				require.NotEqual(t, Unknown, result)
				bufferBytes := 0
				for index := range iterator.cursors {
					if c := &iterator.cursors[index]; c.hasLargeBuffer() {
						bufferBytes += cap(c.buffer)
					}
				}
				require.LessOrEqual(t, bufferBytes, lsm.MaxLargeBufferBytes+largeSize/2)
				if result == Found {
					keys = append(keys, string(iterator.Key()))
					require.True(t, d.expected[string(iterator.Key())] == string(iterator.Value()), "key %q", iterator.Key())
				}
			}
			require.Equal(t, slices.Sorted(maps.Keys(d.expected)), keys)
			require.LessOrEqual(t, iterator.OpenedCount(), 2*tableCount, "a table that is opened again counts once")
			reader.Close()
			require.Zero(t, d.checkRanges(d.index.NewReader()))
		})
	}
}
