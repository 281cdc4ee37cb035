//go:build !race

package faulttest

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The gaps of the write's progress exceed timing.MinProbeDelay, so the client probes the followers in each.
// Those probes are then the only complete frames that the group receives.
func TestSlowWriteCausesNeitherADetourNorAHandover(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{70 * time.Millisecond, 120 * time.Millisecond} {
		c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
		client := c.newClient()
		client.execute(newPut("first", "value"))
		leader := c.waitForLeader(sourceGroup)
		copyCount := 0
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			if frame.From != client.name || len(frame.Payload) < wire.MaxValueSize {
				return simworld.Fate{}
			}
			copyCount++
			return simworld.Fate{Delay: 2500 * time.Millisecond, ReportsProgress: true, ProgressInterval: interval}
		}
		put := client.submit(newPut("slow", strings.Repeat("x", wire.MaxValueSize)), 5*time.Second, nil)
		c.waitUntil("the put", func() bool { return client.pendingCount == 0 })
		require.Equal(t, 1, copyCount, "progress every %s", interval)
		require.NoError(t, put.err)
		require.Equal(t, leader.name, c.waitForLeader(sourceGroup).name)
	}
}
