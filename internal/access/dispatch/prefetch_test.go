package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

// The cache has gaps, and its index is missing, stale, current, or rebuilt in the middle of the calls.
func TestAssignedRoutesAgreeWithALinearSearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const keyCount = 400
		var cache routeCache
		var routeFinder prefetcher
		for generation := range rapid.IntRange(1, 200).Draw(t, "routeCount") {
			start := rapid.IntRange(0, keyCount).Draw(t, "start")
			end := start + rapid.IntRange(1, 8).Draw(t, "length")
			cache.merge(newRoute(formatRouteKey(start), formatRouteKey(end), keyspace.Generation(generation+1), 1))
			var calls []*call
			for _, index := range rapid.SliceOfN(rapid.IntRange(0, keyCount), 0, prefetchSize).Draw(t, "keys") {
				operation := wire.Operation{Opcode: wire.OpGet, Key: []byte(formatRouteKey(index))}
				calls = append(calls, &call{encoded: operation.Append(nil)})
			}
			routeFinder.assignRoutes(&cache, calls)
			for _, c := range calls {
				var expected *cachedRoute
				for _, route := range cache.routes {
					if route.Contains(c.getKey()) {
						expected = route
					}
				}
				require.Same(t, expected, c.route, "key %s", c.getKey())
			}
		}
	})
}
