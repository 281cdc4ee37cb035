//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// A detour that stays open for its results gets no probes, so it never looks unresponsive.
func TestRetainedDetourHidesNoIsolation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	client := c.newClient()
	client.engine.DetectIsolation()
	client.execute(newPut("direct", "value"))
	leaderName := c.waitForLeader(sourceGroup).name
	c.disconnect([]string{leaderName}, []string{client.name})
	client.execute(newPut("detour", "value"))

	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if frame.To == client.name && frame.From != leaderName && frame.Kind == transport.KindData {
			return simworld.Fate{Delay: 1500 * time.Millisecond}
		}
		return simworld.Fate{}
	}
	client.start(newPut("in flight", "value"))
	c.runFor(100 * time.Millisecond)
	c.endFaults()
	c.runFor(2 * time.Second)
	require.Zero(t, client.pendingCount)
	require.False(t, client.engine.IsIsolated())

	c.disconnect(getNames(c.machines), []string{client.name})
	startTime := c.world.Now()
	client.submit(newPut("isolated", "value"), 40*time.Second, nil)
	for !client.engine.IsIsolated() && client.pendingCount > 0 {
		c.runFor(10 * time.Millisecond)
	}
	require.Less(t, c.world.Now()-startTime, time.Second)
}
