package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The catalog's time then stands still, so each change seems to be in the future.
func TestCooldownLastsAsLongAfterAStepBackOfTheClock(t *testing.T) {
	t.Parallel()
	for _, stepBack := range []time.Duration{4 * time.Second, time.Hour} {
		c := newCluster(t, 6)
		c.traffic = []traffic{newUniform(1.5, 0, 100_000)}
		c.runUntilChange(time.Second)
		c.clockStepBack = stepBack
		getCooldown := func() time.Duration {
			return c.scheduler.Explain(formatKey(50_000), c.getView(), c.getClock()).Cooldown
		}
		c.run(2 * time.Second)
		require.InDelta(t, 3, getCooldown().Seconds(), 0.3, "step of %s", stepBack)
		c.run(3500 * time.Millisecond)
		require.Zero(t, getCooldown(), "step of %s", stepBack)
	}
}

func TestCutsOutlastALullAfterAStepBackOfTheClock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.settings.QuietPeriod = 2 * time.Second
	c.settings.CutRetention = 8 * time.Second
	c.traffic = []traffic{newUniform(1.5, 0, 100_000)}
	c.runUntilChange(time.Second)
	c.traffic = nil
	c.clockStepBack = time.Hour
	c.electScheduler()
	require.InDelta(t, 8, c.runUntilChange(12*time.Second).Seconds(), 1)
}
