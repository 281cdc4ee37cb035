//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// All processes are paused at once, and the spare resumes last. The catalog's leader could receive no heartbeat.
func TestStallOfTheCatalogsLeaderMakesNoNodeUnresponsive(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: seed, groupCount: 1})
			replaced := c.getFollowers(sourceGroup)[0]
			spare := c.addMachine("spare", sourceGroup)
			spare.start()
			c.waitUntil("the spare", func() bool { return c.findView().GetNode(spare.name) != nil })
			c.runFor(timing.MaxHeartbeatAge + c.drawDuration(timing.HeartbeatInterval))
			c.waitForLeader(keyspace.CatalogGroup)

			forEach(c.machines, func(m *machine) { m.process.Pause() })
			c.runFor(timing.MaxHeartbeatAge)
			for _, m := range c.machines {
				if m != spare {
					m.process.Resume()
				}
			}
			c.world.After(100*time.Millisecond, spare.process.Resume)
			invoke(c, c.operator.catalog, api.ReplaceNode,
				&pb.ReplaceNodeRequest{RequestId: c.random.Uint64(), Name: replaced.name})
			c.operator.finishReplacement(replaced, spare)
			require.Zero(t, c.logs.getCount("the liveness of nodes has changed"))
		})
	}
}
