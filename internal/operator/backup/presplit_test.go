package backup

import (
	"fmt"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

func TestPiecesHaveEqualBytesAndShortBounds(t *testing.T) {
	const recordCount, largeCount = 200_000, 1000
	large := make([]byte, 1<<20)
	newRecord := func(index int) *wire.Record {
		record := &wire.Record{Key: fmt.Appendf(nil, "buyer/%06d@example.com", index)}
		if index < largeCount {
			record.Value = large
		}
		return record
	}
	sample := &keySample{}
	for index := range recordCount {
		sample.addRecord(newRecord(index))
	}
	span := sample.listSpans()[0]
	require.Equal(t, `["buyer/0", "buyer/2")`, span.String())
	cuts := sample.listCuts(span.Start, 4)
	largeCounts := make([]float64, len(cuts))
	for index := range largeCount {
		key := string(newRecord(index).Key)
		largeCounts[sort.Search(len(cuts), func(next int) bool { return string(cuts[next].Key) > key })-1]++
	}
	require.InEpsilonSlice(t, []float64{250, 250, 250, 250}, largeCounts, 0.2)
	for _, cut := range cuts {
		require.NotContains(t, string(cut.Key), "@")
	}
}
