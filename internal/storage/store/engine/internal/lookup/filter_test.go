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
	t.Parallel()
	checkFilters(t, FilterPolicy{}, 1.11, 0.003)
	checkFilters(t, FilterPolicy{IsWide: true}, 1.71, 0.0005)
}

// checkFilters permits maxExcess false positives beyond those of the columns and their deviation, up to 0.3%.
func checkFilters(t *testing.T, policy FilterPolicy, maxBytesPerKey, maxExcess float64) {
	const probeCount = 50_000
	format := policy.getFormat()
	for _, keyCount := range []int{1, 2, 58, 59, 64, 1000, 100_000} {
		writer := policy.NewWriter(pebble.TableFilter)
		for number := range keyCount + keyCount/100 { // A table may have several versions of a key.
			writer.AddKey(formatNumber(number % keyCount))
		}
		data := writer.Finish(nil)
		require.LessOrEqual(t, len(data), int(float64(keyCount)*maxBytesPerKey)+2*format.columnCount*filterWordSize)
		require.True(t, policy.MayContain(pebble.TableFilter, data, formatNumber(0)))
		stored := format.newFilter(data)
		for columnCount := format.columnCount; columnCount >= minColumnCount; columnCount-- {
			stored = stored.copyColumns(columnCount)
			matchCounts := [2]int{}
			for number := range keyCount + probeCount {
				if hash := hashKey(formatNumber(number)); stored.locate(hash).matches(getCoefficients(hash)) {
					matchCounts[min(number/keyCount, 1)]++
				}
			}
			require.Equal(t, keyCount, matchCounts[0])
			expected := math.Pow(2, -float64(columnCount))
			require.Less(t, float64(matchCounts[1])/probeCount, expected+min(maxExcess+4*math.Sqrt(expected/probeCount), 0.003))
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
