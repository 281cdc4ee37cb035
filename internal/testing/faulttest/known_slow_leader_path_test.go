//go:build !race

package faulttest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// The write needs 10 s on the path to the leader, and no time on those to the followers.
func TestLargeWriteTakesADetourAroundASlowPathToTheLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	client := c.newClient()
	client.execute(newPut("first", "value"))
	leader := c.waitForLeader(sourceGroup)
	slowCount := 0
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if frame.From != client.name || frame.To != leader.name || len(frame.Payload) < wire.MaxValueSize {
			return simworld.Fate{}
		}
		slowCount++
		return simworld.Fate{Delay: 10 * time.Second, ReportsProgress: true, ProgressInterval: 70 * time.Millisecond}
	}
	put := client.submit(newPut("slow", strings.Repeat("x", wire.MaxValueSize)), 5*time.Second, nil)
	c.waitUntil("the put", func() bool { return client.pendingCount == 0 })
	require.Positive(t, slowCount)
	var violation error
	if put.err != nil {
		violation = fmt.Errorf("the put failed: %w", put.err)
	}
	knownbug.ExpectFailure(t, "slow-path-to-leader-takes-no-detour", "the put failed", violation)
}
