package scheduler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/scheduler"
	"github.com/hollowbrook/hollowbrook/internal/storage/sampler"
)

// newSkippingCluster returns a paused cluster whose first group has a skip in every round.
func newSkippingCluster(t *testing.T) *cluster {
	c := newCluster(t, 2)
	c.setPaused(true)
	c.traffic = []traffic{newUniform(0.9, 0, 100_000)}
	c.run(3 * time.Second)
	return c
}

func TestSkipIsNotHeldBehindTheRepeatsOfAnother(t *testing.T) {
	t.Parallel()
	for phase := range 5 {
		c := newSkippingCluster(t)
		c.run(time.Duration(phase) * sampler.TickInterval)
		c.traffic = append(c.traffic, newUniform(2, keysPerGroup, 100_000))
		c.run(sampler.TickInterval)
		require.True(t, slices.ContainsFunc(c.skips, func(skip scheduler.Skip) bool { return skip.Route.Group == 2 }),
			"phase %d", phase)
	}
}

func TestRepeatsOfASkipAreFolded(t *testing.T) {
	t.Parallel()
	c := newSkippingCluster(t)
	c.skips = nil
	c.run(5 * time.Second)
	require.Len(t, c.skips, 10)
}

func TestAbandonedSkipsAreReturnedAgain(t *testing.T) {
	t.Parallel()
	c := newSkippingCluster(t)
	c.traffic = nil
	c.run(3 * time.Second)
	abandoned := c.skips[len(c.skips)-1:]
	c.skips = nil
	c.scheduler.AbandonSkips(abandoned)
	c.run(time.Second)
	require.Equal(t, abandoned, c.skips)
}
