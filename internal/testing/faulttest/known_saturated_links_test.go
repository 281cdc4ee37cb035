//go:build !race

package faulttest

import (
	"errors"
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
)

// All links are equal, so no replica would be better off as the leader.
func TestSaturatedNarrowLinksCauseNoHandover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 5, groupCount: 1})
	c.operator.pauseScheduler()
	c.limitNodeLinks(100_000, 40*time.Millisecond)
	load := c.startOpenLoop(4, 500)
	load.readPercent = 0
	c.runFor(time.Second)
	leader := c.waitForLeader(sourceGroup)
	load.rate = 18_000 // Three times what the links carry.
	var violation error
	if c.runUntil(func() bool { return !leader.server.IsLeader() }, 8*time.Second) {
		violation = errors.New("the leader has handed over to a replica with equal links")
	}
	knownbug.ExpectFailure(t, "saturated-links-cause-handovers", "has handed over", violation)
}
