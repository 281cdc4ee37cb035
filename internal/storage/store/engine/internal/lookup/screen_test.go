package lookup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"
)

func TestScreeningDoesNotOutliveItsVersion(t *testing.T) {
	d := newTestDatabase(t, 1, 32<<20)
	key := []byte("key")
	d.refreshIndex()
	reader := d.index.NewReader()
	reader.Screen([][]byte{key}, nil)
	reader.Close()
	d.ingestTable(func(writer *sstable.Writer) { require.NoError(t, writer.Set(key, nil)) })
	reader = d.index.NewReader()
	defer reader.Close()
	_, result := reader.Get(key)
	require.Equal(t, Found, result)
}

func TestCountBelowMatchesABinarySearch(t *testing.T) {
	var values []uint64
	for size := range uint64(600) {
		for target := range size/2 + 2 {
			expected, _ := slices.BinarySearch(values, target)
			if count := countBelow(values, target); count != expected {
				t.Fatalf("%d of %d values are below %d, expected %d", count, size, target, expected)
			}
		}
		values = append(values, size/2)
	}
}

func TestSummaryOfFewRemainingTablesIsDropped(t *testing.T) {
	d := newTestDatabase(t, 1, 32<<20)
	for range summaryIngestionCount {
		d.summary = d.index.ReserveSummary(minSummaryKeyCount)
		d.ingestTable(func(writer *sstable.Writer) {
			for number := range 100 {
				require.NoError(t, writer.Set(fmt.Appendf(nil, "%03d", number), make([]byte, 100)))
			}
		})
	}
	require.Len(t, d.index.version.Load().summaries, 1)
	d.exciseBetween("001", "999")
	require.Positive(t, d.index.GetTableSizes().Level0Depth)
	require.Zero(t, d.index.GetStats().MemoryBytes)
	reader := d.index.NewReader()
	defer reader.Close()
	_, result := reader.Get([]byte("000"))
	require.Equal(t, Found, result)
}
