package dispatch

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawKey returns keys that share long prefixes, and differ at and around the boundaries of heads.
func drawKey(t *rapid.T) []byte {
	parts := []string{"\x00", "a", "\xff", "abcdef", "abcdefg", "\x00\x00\x00\x00\x00\x00\x00"}
	return []byte(strings.Join(rapid.SliceOfN(rapid.SampledFrom(parts), 0, 6).Draw(t, "parts"), ""))
}

func TestKeyIndexAgreesWithBinarySearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfN(rapid.Custom(drawKey), 1, 200).Draw(t, "keys")
		slices.SortFunc(keys, bytes.Compare)
		keys = slices.CompactFunc(keys, bytes.Equal)
		index := newKeyIndex(slices.Clone(keys), 0)
		for _, key := range append(rapid.SliceOfN(rapid.Custom(drawKey), 30, 30).Draw(t, "others"), keys...) {
			expected := sort.Search(len(keys), func(index int) bool { return bytes.Compare(keys[index], key) > 0 })
			require.Equal(t, expected, index.countUpTo(key), "key %q", key)
		}
	})
}

// BenchmarkFindRoute measures the search of 50,000 routes, whose keys start with one of ten prefixes.
func BenchmarkFindRoute(b *testing.B) {
	const routeCount, keysPerRoute = 50_000, 40
	for _, prefixSize := range []int{5, 200} {
		formatKey := func(index int) string {
			return fmt.Sprintf("%d/%s/%09d", index*10/(routeCount*keysPerRoute), strings.Repeat("p", prefixSize), index)
		}
		var cache routeCache
		for index := range routeCount - 1 {
			cache.merge(newRoute(formatKey(index*keysPerRoute), formatKey((index+1)*keysPerRoute), 1, 1))
		}
		cache.merge(newRoute("", "", 1, 1))
		keys := make([][]byte, 1<<12)
		for index := range keys {
			keys[index] = []byte(formatKey(index * 7919 * 61 % ((routeCount - 1) * keysPerRoute)))
		}
		b.Run(fmt.Sprintf("prefix=%d", prefixSize), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				if cache.find(keys[index%len(keys)]) == nil {
					b.Fatalf("key %q has no route", keys[index%len(keys)])
				}
			}
		})
	}
}
