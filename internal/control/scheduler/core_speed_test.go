package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func newClusterWithSpeeds(t *testing.T, speeds ...float32) *cluster {
	c := newCluster(t, len(speeds))
	c.editWindow = func(window *pb.LoadWindow) { window.CoreSpeed = speeds[window.Group-1] }
	c.run(time.Second)
	return c
}

func TestFasterGroupsAreTheFirstTargets(t *testing.T) {
	t.Parallel()
	c := newClusterWithSpeeds(t, 100, 50, 60, 100, 0, 150, 70, 140)
	c.traffic = []traffic{newUniform(0.95, 400_000, 5000)}
	c.runUntilChange(time.Second)
	loads := c.measureLoads()
	require.InDelta(t, 0.95, loads[0]+loads[5]+loads[7], 1e-6, "loads: %v", loads)
}

func TestSlowTargetGetsLessLoad(t *testing.T) {
	t.Parallel()
	c := newClusterWithSpeeds(t, 100, 100, 45, 100)
	c.traffic = []traffic{newUniform(2.1, 400_000, 5000)}
	c.runUntilChange(time.Second)
	require.InDeltaSlice(t, []float64{0.6, 0.6, 0.3, 0.6}, c.measureLoads(), 0.08)
}

func TestSlowGroupThatServesItsLoadNeedsNoRelief(t *testing.T) {
	t.Parallel()
	c := newClusterWithSpeeds(t, 20, 100, 100)
	c.traffic = []traffic{newUniform(0.6, 400_000, 5000)}
	c.run(5 * time.Second)
	require.Empty(t, c.changes)
}

// The key's second owner serves less than the first, as it does after the first one's burst.
func TestOverloadedKeyLeavesItsSecondGroupOnlyIfThatIsSlow(t *testing.T) {
	t.Parallel()
	countMoves := func(laterSpeed float32) (count int) {
		c := newCluster(t, 4)
		for _, group := range c.groups {
			group.limit = 0.3 * capacity
		}
		c.groups[0].limit = 0.6 * capacity
		c.editWindow = func(window *pb.LoadWindow) {
			window.CoreSpeed = 100
			if route, _ := c.catalog.Routes().Find(formatKey(7)); window.Group == uint32(route.Group) && route.Group != 1 {
				window.CoreSpeed = laterSpeed
			}
		}
		c.traffic = []traffic{newUniform(0.4, 0, 4*keysPerGroup)}
		c.run(3 * time.Second)
		c.traffic = append(c.traffic, newUniform(0.8, 7, 1))
		c.run(8 * time.Second)
		for _, change := range c.changes {
			isUndo := change.Reason == scheduler.ReasonUndo // The first owner really is faster.
			for _, piece := range change.Pieces {
				if piece.Contains(formatKey(7)) && piece.Group != change.Replaced[0].Group && !isUndo {
					count++
				}
			}
		}
		return count
	}
	require.Equal(t, 1, countMoves(100))
	require.Equal(t, 2, countMoves(50))
}

func TestGroupWithAHotKeyIsALaterTargetThanAFullerOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	key := formatKey(keysPerGroup + 7)
	c.splitManually(&pb.RouteCut{Key: key}, &pb.RouteCut{Key: keyspace.NextKey(key)})
	c.traffic = []traffic{newUniform(0.08, keysPerGroup+7, 1), newUniform(0.15, 2*keysPerGroup, 5000)}
	c.run(3 * time.Second)
	c.traffic = append(c.traffic, newUniform(0.3, 0, 5000), newUniform(0.6, 7, 1))
	c.runUntilChange(2 * time.Second)
	route, _ := c.catalog.Routes().Find(formatKey(7))
	require.EqualValues(t, 3, route.Group)
}

// The first owner has not fallen behind when the key leaves it. The second has more load on minor routes than the rest.
func TestKeyThatHasSaturatedAGroupDoesNotLeaveMinorRoutes(t *testing.T) {
	t.Parallel()
	c := newClusterWithSpeeds(t, 100, 100, 100)
	var cuts []*pb.RouteCut
	for index := 1; index < 30; index++ {
		cuts = append(cuts, &pb.RouteCut{Key: formatKey(index * keysPerGroup / 10)})
	}
	c.splitManually(cuts...)
	c.traffic = []traffic{newUniform(0.15, 0, keysPerGroup)}
	c.run(3 * time.Second)
	c.traffic = append(c.traffic, newUniform(0.8, 7, 1))
	c.runUntilChange(2 * time.Second)
	moved, _ := c.catalog.Routes().Find(formatKey(7))
	require.NotEqualValues(t, 1, moved.Group)
	c.traffic = append(c.traffic, newUniform(0.15, int(moved.Group-1)*keysPerGroup, keysPerGroup))
	c.run(8 * time.Second)
	later, _ := c.catalog.Routes().Find(formatKey(7))
	require.Equal(t, moved.Group, later.Group)
}

func TestOverloadedKeyStaysWithANewLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.traffic = []traffic{newUniform(0.4, 0, 4*keysPerGroup)}
	c.run(3 * time.Second)
	c.traffic = append(c.traffic, newUniform(0.7, 7, 1), newUniform(0.25, 0, keysPerGroup))
	findOwner := func() keyspace.GroupID {
		route, _ := c.catalog.Routes().Find(formatKey(7))
		return route.Group
	}
	c.run(10 * time.Second)
	owner := findOwner()
	require.NotEqualValues(t, 1, owner)
	c.groups[owner-1].term++
	c.groups[owner-1].limit = 0.4 * capacity
	traffic := c.traffic
	c.traffic = traffic[:1] // The key's clients take a while to find the new leader.
	c.run(time.Second)
	c.traffic = traffic
	c.run(3 * time.Second)
	require.Equal(t, owner, findOwner())
}
