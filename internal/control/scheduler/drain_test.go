package scheduler_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// newBusyCluster returns four paused groups. Group 1 has drained, and the others are at 47%.
func newBusyCluster(t *testing.T, drained ...traffic) *cluster {
	c := newCluster(t, 4)
	c.setPaused(true)
	c.traffic = append([]traffic{newUniform(3*0.47, keysPerGroup, 3*keysPerGroup)}, drained...)
	c.run(3 * time.Second)
	return c
}

func TestDrainCutsARouteThatFitsOnNoSingleGroup(t *testing.T) {
	t.Parallel()
	for name, drained := range map[string][]traffic{
		"uniform": {newUniform(0.62, 0, 100_000)},
		"hot key": {newUniform(0.37, 0, 100_000), newUniform(0.25, 40_000, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			c := newBusyCluster(t, drained...)
			require.NoError(t, c.newPlacement(nil).CheckDrain(1))
			c.apply(planning.NewGroupStateCommand(1, pb.GroupRecord_DRAINING))
			changes := planning.PlanDrain(&c.catalog.View, 1, c.newPlacement(nil))
			require.Len(t, changes, 1)
			require.NotEmpty(t, changes[0].Decision.Evidence)
			command := &pb.ChangeRoutes{Atomic: true, Changes: changes}
			c.apply(&pb.CatalogCommand{Action: &pb.CatalogCommand_ChangeRoutes{ChangeRoutes: command}})
			c.publishRoutes()
			require.Zero(t, c.catalog.CountGroupRoutes(1))
			require.LessOrEqual(t, c.catalog.Routes().Len(), 3+4)
			require.Less(t, slices.Max(c.measureLoads()), 0.8)
		})
	}
}

func TestDrainIsRefusedIfIndivisibleLoadFitsOnNoGroup(t *testing.T) {
	t.Parallel()
	sequence := newUniform(0.62, 0, 1)
	nextIndex := 0
	sequence.drawKey = func(*rand.Rand) []byte {
		nextIndex++
		return formatKey(nextIndex)
	}
	for name, drained := range map[string]traffic{"one key": newUniform(0.62, 7, 1), "sequence": sequence} {
		c := newBusyCluster(t, drained)
		require.ErrorContains(t, c.newPlacement(nil).CheckDrain(1), "no cut divides that load", name)
	}
}

// The three groups are at 70%, so no part of the route fits anywhere.
func TestDrainTakesNoUnknownLoadForNone(t *testing.T) {
	t.Parallel()
	restartGroup := func(c *cluster, index int) {
		c.groups[index].term++
		c.sendFences()
		load := c.traffic[index].load
		c.traffic[index].load = 0 // The clients have not found the new leader yet.
		c.run(200 * time.Millisecond)
		c.traffic[index].load = load
	}
	for name, disturb := range map[string]func(*cluster){
		"new scheduler": func(c *cluster) {
			c.groups[0].isUnreported = true
			c.electScheduler()
			c.run(2 * time.Second)
		},
		"new leader of the source": func(c *cluster) { restartGroup(c, 0) },
		"new leader of a target":   func(c *cluster) { restartGroup(c, 1) },
		"new route":                func(c *cluster) { c.splitManually(&pb.RouteCut{Key: formatKey(keysPerGroup / 2)}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.setPaused(true)
			for index := range 3 {
				c.traffic = append(c.traffic, newUniform(0.7, index*keysPerGroup, keysPerGroup))
			}
			c.run(3 * time.Second)
			disturb(c)
			for range 30 {
				require.Empty(t, planning.PlanDrain(&c.catalog.View, 1, c.newPlacement(nil)))
				c.run(100 * time.Millisecond)
			}
		})
	}
}
