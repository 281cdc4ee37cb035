package scheduler_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/catalog"
	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// fillGroupWithRoutes cuts the route of key directly after it, until its group cannot hold another long cut.
func fillGroupWithRoutes(c *cluster, key []byte) {
	const maxCutsPerCommand, maxRouteBytes = 1000, 2*wire.MaxKeySize + 64
	for cutCount := 0; ; {
		route, _ := c.catalog.FindRoute(fmt.Appendf(nil, "%s~", key))
		count := (catalog.MaxGroupRouteBytes - c.catalog.GetGroupRouteBytes(route.Group)) / maxRouteBytes
		if count == 0 {
			c.publishRoutes()
			c.run(3 * time.Second)
			return
		}
		change := &pb.RouteChange{
			Replaced: []*pb.RouteReference{route.Reference()}, Pieces: []*pb.RoutePiece{{Start: route.Start}},
		}
		for range min(count, maxCutsPerCommand) {
			cutCount++
			start := fmt.Appendf(nil, "%s/%-*s", key, wire.MaxKeySize-len(key)-1, fmt.Sprintf("%05d", cutCount))
			change.Pieces = append(change.Pieces, &pb.RoutePiece{Start: start})
		}
		command := &pb.ChangeRoutes{Atomic: true, Changes: []*pb.RouteChange{change}}
		c.apply(&pb.CatalogCommand{Action: &pb.CatalogCommand_ChangeRoutes{ChangeRoutes: command}})
	}
}

func TestGroupAtTheRouteLimitIsNoTarget(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.setPaused(true)
	require.NoError(t, planning.CheckDrainedRouteBytes(&c.catalog.View, 2))
	fillGroupWithRoutes(c, formatKey(0))
	require.Empty(t, planning.PlanDrain(&c.catalog.View, 2, c.newPlacement(nil)))
	groups, err := c.newPlacement(nil).PlaceHot(1)
	require.NoError(t, err)
	require.Equal(t, []keyspace.GroupID{2}, groups)
	_, err = c.newPlacement(nil).PlaceHot(2)
	require.ErrorContains(t, err, "at the route limit")
	require.ErrorContains(t, planning.CheckDrainedRouteBytes(&c.catalog.View, 2), "route limit")
}

func TestDrainOfAGroupAtTheRouteLimitBeginsWithoutACut(t *testing.T) {
	t.Parallel()
	c := newBusyCluster(t, newUniform(0.62, 0, 100_000))
	fillGroupWithRoutes(c, formatKey(100_000))
	changes := planning.PlanDrain(&c.catalog.View, 1, c.newPlacement(nil))
	require.NotEmpty(t, changes)
	for _, change := range changes {
		require.Len(t, change.Pieces, 1)
	}
}
