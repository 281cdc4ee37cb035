package lookup

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"
)

func TestIndexThatIsShortOfMemoryNarrowsItsLeastUsefulFilters(t *testing.T) {
	t.Parallel()
	const tableCount, keyCount = 8, 20_000
	// The filters need 1.1 bytes a key with all their columns, and the rest about 0.3.
	const budget = tableCount * keyCount * 12 / 10
	d := newTestDatabase(t, 1, budget)
	d.options.Levels[0].BlockSize = 4 << 10
	formatKey := func(table, number int) []byte { return fmt.Appendf(nil, "%d/%06d", table, number) }
	for table := range tableCount {
		d.ingestTable(func(writer *sstable.Writer) {
			for number := range keyCount {
				require.NoError(t, writer.Set(formatKey(table, 2*number), nil))
			}
		})
	}
	// runTicks looks up absent keys of busyTable, and returns the columns of its filter.
	runTicks := func(busyTable int) (columnCount int) {
		for range 2 * falsePositiveHalfLife {
			reader := d.index.NewReader()
			for table := range tableCount {
				reader.Get(formatKey(table, 0))
			}
			for number := range keyCount / 4 {
				reader.Get(formatKey(busyTable, 2*number+1))
			}
			columnCount = reader.version.runs[0][busyTable].file.metadata.Load().filter.columnCount
			reader.Close()
			d.index.Maintain()
		}
		return columnCount
	}
	require.Equal(t, ordinaryFormat.columnCount, runTicks(0))
	reader := d.index.NewReader()
	defer reader.Close()
	require.Less(t, reader.version.runs[0][1].file.metadata.Load().filter.columnCount, ordinaryFormat.columnCount)
	require.Equal(t, ordinaryFormat.columnCount, runTicks(1), "a filter gets its columns back when it needs them")
	require.LessOrEqual(t, d.index.GetStats().MemoryBytes, int64(budget))
	for number := range tableCount * keyCount {
		if _, result := reader.Get(formatKey(number/keyCount, number%keyCount*2)); result != Found {
			t.Fatalf("key %d has result %d", number, result)
		}
	}
}
