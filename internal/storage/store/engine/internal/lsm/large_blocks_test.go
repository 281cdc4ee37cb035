package lsm

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
)

func TestIteratorBoundsTheBuffersOfLargeBlocks(t *testing.T) {
	t.Parallel()
	const largeSize = 400 << 10
	for _, largeShare := range []int{1, 4} {
		m := newModel(t, uint64(largeShare))
		var runs []Run
		for index := range 12 {
			changes := contents{}
			for range 6 * largeShare {
				value := strings.Repeat(fmt.Sprint(index), m.random.IntN(4))
				if m.random.IntN(largeShare) == 0 {
					value = strings.Repeat(value, largeSize/max(len(value), 1))
				}
				changes[m.generateKey()] = value
			}
			var deletedSpans []keyspace.Span
			if index%4 == 1 {
				deletedSpans = append(deletedSpans, m.generateSpan())
			}
			path := fmt.Sprint(index, ".sst")
			size := m.writeFile(path, slices.Sorted(maps.Keys(changes)), changes, deletedSpans)
			runs = slices.Insert(runs, 0, Run{{File: &File{Size: size, fs: m.disk, path: path}, Span: allKeys}})
			m.expected = m.expected.apply(deletedSpans, changes)
		}
		for _, span := range []keyspace.Span{allKeys, m.generateSpan(), m.generateSpan()} {
			iterator := &Iterator{runs: runs, span: span}
			received := contents{}
			for isValid := iterator.First(); isValid; isValid = iterator.Next() {
				require.NotContains(t, received, string(iterator.Key()))
				received[string(iterator.Key())] = string(iterator.Value())
				bufferBytes := cap(iterator.spareMemory)
				for index := range iterator.cursors {
					bufferBytes += cap(iterator.cursors[index].file.memory)
				}
				require.LessOrEqual(t, bufferBytes, 2*MaxLargeBufferBytes)
			}
			require.NoError(t, iterator.Error())
			require.LessOrEqual(t, len(iterator.deletions), 3, "a table that is opened again adds no range deletion")
			iterator.closeCursors()
			expected := maps.Clone(m.expected)
			maps.DeleteFunc(expected, func(key, _ string) bool { return !span.Contains([]byte(key)) })
			require.True(t, maps.Equal(expected, received), "one large value in %d, span %s", largeShare, span)
		}
		m.db.Close()
	}
}
