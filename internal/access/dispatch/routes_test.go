package dispatch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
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

	for range routeCount {
		require.EqualValues(t, 2, findGroup(0))
	}
	require.NotSame(t, firstIndex, cache.index, "the searches of the changed route have paid for a new index")
	require.Zero(t, cache.slowFindCount)
}
