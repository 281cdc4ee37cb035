package lookup

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func formatNumber(number int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(number)) }

func TestFilterOfAnyWidthHasEveryKeyAndFewOthers(t *testing.T) {
	const probeCount = 50_000
	for _, keyCount := range []int{1, 2, 58, 59, 64, 1000, 100_000} {
		writer := FilterPolicy{}.NewWriter(pebble.TableFilter)
		for number := range keyCount + keyCount/100 { // A table may have several versions of a key.
			writer.AddKey(formatNumber(number % keyCount))
		}
		data := writer.Finish(nil)
		require.LessOrEqual(t, len(data), keyCount*111/100+128)
		require.True(t, FilterPolicy{}.MayContain(pebble.TableFilter, data, formatNumber(0)))
		stored := newFilter(data)
		for columnCount := storedColumnCount; columnCount >= minColumnCount; columnCount-- {
			stored = stored.copyColumns(columnCount)
			matchCounts := [2]int{}
			for number := range keyCount + probeCount {
				if hash := hashKey(formatNumber(number)); stored.locate(hash).matches(getCoefficients(hash)) {
					matchCounts[min(number/keyCount, 1)]++
				}
			}
			require.Equal(t, keyCount, matchCounts[0])
			require.Less(t, float64(matchCounts[1])/probeCount, math.Pow(2, -float64(columnCount))+0.003)
		}
	}
}

func BenchmarkFilterWriter(b *testing.B) {
	const keyCount = 100_000
	writer := FilterPolicy{}.NewWriter(pebble.TableFilter)
	key := formatNumber(0)
	for index := range b.N {
		binary.BigEndian.PutUint64(key, rand.Uint64())
		writer.AddKey(key)
		if index%keyCount == keyCount-1 {
			writer.Finish(nil)
		}
	}
}
