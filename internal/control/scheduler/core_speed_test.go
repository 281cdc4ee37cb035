package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
