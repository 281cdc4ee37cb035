package scheduler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func (c *cluster) newPlacement(span *keyspace.Span) scheduler.Placement {
	return c.scheduler.NewPlacement(span, c.getView(), c.getClock())
}

// prepare places the two halves of the 1,000 keys from first on as the command does, and returns their groups.
func (c *cluster) prepare(first int, duration time.Duration) []keyspace.GroupID {
	span := keyspace.Span{Start: formatKey(first), End: formatKey(first + 1000)}
	groups, err := c.newPlacement(&span).PlaceHot(2)
	require.NoError(c, err)
	until := c.getClock().Wall.Add(duration).UnixMilli()
	c.splitManually(
		&pb.RouteCut{Key: span.Start, Group: uint32(groups[0]), PinnedUntilMs: until},
		&pb.RouteCut{Key: formatKey(first + 500), Group: uint32(groups[1]), PinnedUntilMs: until},
		&pb.RouteCut{Key: span.End, Temporary: true})
	return groups
}

func TestPreparedEventsGoToDifferentGroups(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	first := c.prepare(1000, time.Hour)
	all := slices.Concat(first, c.prepare(3000, time.Hour), c.prepare(5000, time.Hour))
	require.ElementsMatch(t, []keyspace.GroupID{1, 2, 3, 4, 5, 6}, all)
	require.ElementsMatch(t, first, c.prepare(1000, time.Hour), "an event's own pins do not count")
}

func TestPreparedEventsMergeAwayAfterTheirPins(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	for event := range 20 {
		c.prepare(1000+2000*event, time.Minute)
	}
	c.run(10 * time.Minute)
	require.LessOrEqual(t, c.catalog.Routes().Len(), 6)
}

func TestPlacementAvoidsLoadedDegradedAndSilentGroups(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.traffic = []traffic{newUniform(0.4, 0, 1000)}
	c.groups[1].isDegraded = true
	c.groups[2].isUnreported = true
	c.run(2 * time.Second)
	groups, err := c.newPlacement(nil).PlaceHot(3)
	require.NoError(t, err)
	require.Equal(t, []keyspace.GroupID{4, 1, 2}, groups)
	_, err = c.newPlacement(nil).PlaceHot(4)
	require.ErrorContains(t, err, "3 of the 4 can receive routes; silent: 1")
}

func TestDataFillsTheEmptiestGroupsFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.setPaused(true)
	c.measure = func(span keyspace.Span) uint64 {
		if span.Contains(nil) {
			return 1 << 30
		}
		return 0
	}
	c.run(time.Second)
	groups, err := c.newPlacement(nil).PlaceData(19, 128<<20)
	require.NoError(t, err)
	counts := map[keyspace.GroupID]int{}
	for _, id := range groups {
		counts[id]++
	}
	require.Equal(t, map[keyspace.GroupID]int{1: 1, 2: 9, 3: 9}, counts)
}

func TestDrainNeedsHeadroom(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	route, _ := c.catalog.Routes().Find(formatKey(2 * keysPerGroup))
	for _, test := range []struct {
		load      float64
		isRefused bool
	}{{0.69, true}, {0.3, false}} {
		c.traffic = []traffic{newUniform(3*test.load, 0, 3*keysPerGroup)}
		c.run(3 * time.Second)
		require.Equal(t, test.isRefused, c.newPlacement(nil).CheckDrain(3) != nil)
		_, isPlaced := c.newPlacement(nil).PlaceDrained(route, 2)
		require.Equal(t, !test.isRefused, isPlaced)
	}
}
