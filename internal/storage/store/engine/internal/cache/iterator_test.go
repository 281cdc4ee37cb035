package cache

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

// keyOrders returns the key of each write, as a number.
var keyOrders = map[string]func(index uint64) uint64{
	"ascending":  func(index uint64) uint64 { return index },
	"descending": func(index uint64) uint64 { return ^index },
	"4 stripes":  func(index uint64) uint64 { return index%4<<32 | index },
	"64 stripes": func(index uint64) uint64 { return index%64<<32 | index },
	"random":     func(index uint64) uint64 { return index * 0x9e3779b97f4a7c15 },
}

func newOrderedLayer(runCount int, getKey func(index uint64) uint64) (layer *Layer, keys []uint64) {
	c := New(MaxLayerSize)
	for index := range uint64(runCount * maxRunSize) {
		keys = append(keys, getKey(index))
		c.Put(NewKey(binary.BigEndian.AppendUint64([]byte("d"), getKey(index))), &Record{Present: true})
	}
	slices.Sort(keys)
	return c.Freeze(), keys
}

// Each batch visits all runs, so small batches make a checkpoint quadratic in the size of its layer.
func TestIteratorFillsLargeBatchesFromRunsThatDoNotInterleave(t *testing.T) {
	const runCount = 8
	for _, name := range []string{"ascending", "descending", "4 stripes"} {
		layer, expectedKeys := newOrderedLayer(runCount, keyOrders[name])
		iterator := layer.NewIterator(keyspace.Span{})
		var keys []uint64
		var record Record
		batchCount := 0
		for key := iterator.Next(&record); key != nil; key = iterator.Next(&record) {
			keys = append(keys, binary.BigEndian.Uint64(key[1:]))
			if iterator.batchIndex == 1 {
				batchCount++
			}
		}
		require.True(t, slices.Equal(expectedKeys, keys), name)
		require.Greater(t, len(keys)/batchCount, maxBatchSize*3/4, name)
	}
}

// BenchmarkLargeLayerIteration has the runs of a node with 4 GiB of memory.
func BenchmarkLargeLayerIteration(b *testing.B) {
	const runCount = 160
	for name, getKey := range keyOrders {
		b.Run(name, func(b *testing.B) {
			layer, keys := newOrderedLayer(runCount, getKey)
			var record Record
			for b.Loop() {
				for iterator := layer.NewIterator(keyspace.Span{}); iterator.Next(&record) != nil; {
					continue
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(keys)), "ns/record")
		})
	}
}
