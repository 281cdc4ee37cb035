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

func TestChangeProgressOutlastsTheHistoryRetention(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		c := newCluster(t, 2, &pb.ClusterSettings{SchedulerPaused: true, HistoryRetentionMs: 1000})
		c.blockGroups("2", "1")
		request := &pb.GetChangeProgressRequest{Version: c.split(2, "m")}
		progress := mustCall(c, api.GetChangeProgress, request)
		for pollCount := 0; progress.PendingCount > 0; pollCount++ {
			require.Less(t, pollCount, 100)
			if pollCount == 20 && !isCancelled {
				c.Heal()
			}
			c.RunFor(200 * time.Millisecond)
			request.KnownVersion = progress.CatalogVersion
			progress = mustCall(c, api.GetChangeProgress, request)
		}
		require.Equal(t, isCancelled, len(progress.Cancelled) == 1)
		require.EqualValues(t, 1, progress.HandoffCount)
	}
}
