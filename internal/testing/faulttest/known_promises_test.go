//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// TIME keeps the scripts in their gateway, where they wait in the combiner's queue.
func TestLoadSamplesIncludeTheLatencyOfQueuedScripts(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	c, _ := startThreeGroups(t, clusterOptions{seed: *firstSeed, scrubInterval: time.Hour})
	outcomes := runAdmissionSale(c, `redis.call('DECR', KEYS[1])
redis.call('MSET', KEYS[2], 'reserved', KEYS[3], redis.call('TIME')[1])
return 'reserved'`)
	maxLatency := outcomes.getPercentile(100)
	require.Greater(t, maxLatency, mixedSaleTimeout/2, "the load must exceed what the gateway commits")
	var reportedLatency time.Duration
	for _, sample := range invoke(c, c.operator.catalog, api.ListLoadSamples, &pb.ListLoadSamplesRequest{}).Samples {
		reportedLatency = max(reportedLatency, time.Duration(sample.MaxLatencyMs)*time.Millisecond)
	}
	require.Positive(t, reportedLatency)
	var violation error
	if reportedLatency < maxLatency/2 {
		violation = fmt.Errorf("a script took %s, but the samples report %s", maxLatency, reportedLatency)
	}
	knownbug.ExpectFailure(t, "dashboard-misses-script-latency", "the samples report", violation)
}
