package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/control/planning"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// blockGroups keeps the nodes of group source from reaching those of group target.
func (c *testCluster) blockGroups(source, target string) {
	for _, sourceZone := range "abc" {
		for _, targetZone := range "abc" {
			c.SetBlocked("n"+source+string(sourceZone), "n"+target+string(targetZone), true)
		}
	}
}

func TestStalledHandoffIsCancelledWhileItsTargetReceivesOtherRoutes(t *testing.T) {
	c := newCluster(t, 3, &pb.ClusterSettings{SchedulerPaused: true})
	c.split(3, "y")
	c.waitUntilHealthy()
	c.blockGroups("2", "3")
	version := c.split(2, "z")
	keys := formatKeys(int(planning.StallTimeout/time.Second) + 2)
	for index := range keys {
		c.split(2, keys[len(keys)-1-index])
		c.RunFor(time.Second)
	}
	require.Len(t, mustCall(c, api.GetChangeProgress, &pb.GetChangeProgressRequest{Version: version}).Cancelled, 1)
}
