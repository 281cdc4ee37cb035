package controller

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

func TestSpareGaugeOmitsDrainedHosts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.startOnHost("other-host", "s1a")
	getSpareCount := func() float64 {
		c.RunFor(maxStartupWait + 5*time.Second)
		return testutil.ToFloat64(c.processes[c.getLeader(keyspace.CatalogGroup)].controller.metrics.spares)
	}
	require.EqualValues(t, 1, getSpareCount())

	mustCall(c, api.DrainHost, &pb.DrainHostRequest{Host: "host-a"})
	c.waitForMembers(1, "n1b", "n1c", "s1a")
	require.Zero(t, getSpareCount())
}
