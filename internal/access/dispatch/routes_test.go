package dispatch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

func formatRouteKey(index int) string { return fmt.Sprintf("%06d", index) }

func TestChangedRouteDoesNotSlowTheSearchOfOthers(t *testing.T) {
	const routeCount = 1000
	var cache routeCache
	moveRoute := func(index int, group keyspace.GroupID) {
		cache.merge(newRoute(formatRouteKey(index), formatRouteKey(index+1), keyspace.Generation(group), group))
	}
	findGroup := func(index int) keyspace.GroupID { return cache.find([]byte(formatRouteKey(index))).Group }
	for index := range routeCount {
		moveRoute(index, 1)
	}
	cache.buildIndex()
	firstIndex := cache.index

	moveRoute(0, 2)
	for index := 1; index < routeCount; index++ {
		require.EqualValues(t, 1, findGroup(index))
	}
	require.Zero(t, cache.slowFindCount)
	require.Same(t, firstIndex, cache.index)

	for range 4 * routeCount {
		require.Same(t, firstIndex, cache.index)
		require.EqualValues(t, 2, findGroup(0))
	}
	require.NotSame(t, firstIndex, cache.index, "the searches of the changed route have paid for a new index")
	require.Zero(t, cache.slowFindCount)
}

func TestIndexThatLacksMostRoutesIsRebuiltAfterFewSearches(t *testing.T) {
	const routeCount = 1000
	var cache routeCache
	for index := range routeCount {
		if index == routeCount/2 {
			cache.buildIndex()
		}
		cache.merge(newRoute(formatRouteKey(index), formatRouteKey(index+1), 1, 1))
	}
	firstIndex := cache.index
	for range routeCount/8 + 1 {
		require.NotNil(t, cache.find([]byte(formatRouteKey(routeCount-1))))
	}
	require.NotSame(t, firstIndex, cache.index)
	require.Zero(t, cache.slowFindCount)
}

func TestServingGroupsFollowTheRoutes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var cache routeCache
	for range 500 {
		start := random.IntN(100)
		end := start + 1 + random.IntN(10)
		generation := keyspace.Generation(1 + random.IntN(1000))
		route := newRoute(formatRouteKey(start), formatRouteKey(end), generation, keyspace.GroupID(1+random.IntN(5)))
		route.SourceGroup = keyspace.GroupID(random.IntN(2) * 6)
		cache.merge(route)
		require.Len(t, cache.servingGroups, len(cache.routes))
		for index, cached := range cache.routes {
			require.Equal(t, cached.ServingGroup(), cache.servingGroups[index])
		}
	}
}

// BenchmarkFullRouteCache measures the memory of a cache that holds every route, and the time to fill and index it. The
// routes arrive in the pages of lookups, in key order or at random.
func BenchmarkFullRouteCache(b *testing.B) {
	const routesPerLookup = 64
	formatKey := func(index int) string { return fmt.Sprintf("event/%08d/seat/", index) }
	for _, routeCount := range []int{50_000, 250_000} {
		for _, order := range []string{"sorted", "random"} {
			b.Run(fmt.Sprintf("routes=%d/%s", routeCount, order), func(b *testing.B) {
				pages := rand.New(rand.NewPCG(1, 2)).Perm((routeCount + routesPerLookup - 1) / routesPerLookup)
				if order == "sorted" {
					slices.Sort(pages)
				}
				initialHeapBytes := suite.MeasureHeapBytes()
				var cache routeCache
				for b.Loop() {
					cache = routeCache{}
					for _, page := range pages {
						for index := page * routesPerLookup; index < min((page+1)*routesPerLookup, routeCount); index++ {
							cache.merge(newRoute(formatKey(index), formatKey(index+1), 1, 1))
						}
					}
					cache.buildIndex()
				}
				b.ReportMetric(float64(suite.MeasureHeapBytes()-initialHeapBytes)/(1<<20), "heap-MiB")
				require.Len(b, cache.routes, routeCount)
			})
		}
	}
}
