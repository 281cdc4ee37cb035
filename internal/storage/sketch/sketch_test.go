package sketch_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/storage/sketch"
)

func TestBoundsHoldForEveryStream(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity := rapid.IntRange(1, 8).Draw(t, "capacity")
		counted := sketch.New(capacity)
		exact := map[string]float64{}
		total := 0.0
		for range rapid.IntRange(1, 300).Draw(t, "length") {
			key := fmt.Sprint(rapid.IntRange(0, 20).Draw(t, "key"))
			weight := float64(rapid.IntRange(1, 50).Draw(t, "weight"))
			counted.Add(key, weight)
			exact[key] += weight
			total += weight
		}
		entries := counted.Entries(0)
		require.LessOrEqual(t, len(entries), capacity)
		for _, entry := range entries {
			require.LessOrEqual(t, entry.LowerBound(), exact[string(entry.Key)])
			require.GreaterOrEqual(t, entry.Count, exact[string(entry.Key)])
			require.LessOrEqual(t, entry.Error, total/float64(capacity))
			delete(exact, string(entry.Key))
		}
		for key, weight := range exact {
			require.LessOrEqual(t, weight, total/float64(capacity), "key %s is not tracked", key)
		}
	})
}

func TestNewcomerInheritsTheEvictedCountAsError(t *testing.T) {
	counted := sketch.New(2)
	counted.Add("a", 10)
	counted.Add("b", 7)
	counted.Add("c", 1)
	require.Equal(t, []sketch.Entry{{Key: []byte("a"), Count: 10}, {Key: []byte("c"), Count: 8, Error: 7}},
		counted.Entries(0))
	require.Len(t, counted.Entries(9), 1)
}
