//go:build !race

package faulttest

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// runAdmissionSale calls source 4,000 times a second for 1.5 s, with the keys and arguments of the recipe's reserve.
// The third argument is the Unix time.
func runAdmissionSale(c *cluster, source string) *checkoutOutcomes {
	gateway := c.newScriptClient()
	gateway.reportsLatency = true
	gateway.execute(newPut("event/43/stock", "1000000"))
	c.delayNodeLinks(10*time.Millisecond, 10*time.Millisecond)
	c.runFor(2 * time.Second)
	outcomes := &checkoutOutcomes{}
	for index := range 6000 {
		callTime := c.world.Now()
		keys := []string{"event/43/stock", fmt.Sprint("event/43/order/", index), fmt.Sprint("event/43/reservation/", index)}
		job := newScriptJob(source, keys, "1", "600", fmt.Sprint(gateway.process.WallTime().Unix()))
		job.done = func(*scriptJob) {
			outcomes.add(c.world.Now()-callTime, strings.Contains(job.reply, "reserved"), job.err)
		}
		gateway.submitJobs(mixedSaleTimeout, job)
		c.runFor(250 * time.Microsecond)
	}
	c.runFor(2 * mixedSaleTimeout)
	return outcomes
}

func TestAdmissionRecipeFailsNoBuyer(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	page, err := os.ReadFile("../../../docs/use/recipes.md")
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^reserve='([^']+)'`).FindSubmatch(page)
	require.NotNil(t, match, "recipes.md has no script called reserve")
	c, _ := startThreeGroups(t, clusterOptions{seed: *firstSeed, scrubInterval: time.Hour})
	outcomes := runAdmissionSale(c, string(match[1]))
	require.Equal(t, len(outcomes.latencies), outcomes.soldCount, "%s", outcomes)
}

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
	require.InDelta(t, maxLatency, reportedLatency, float64(maxLatency/10))
}
