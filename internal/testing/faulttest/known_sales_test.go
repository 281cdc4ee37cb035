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

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// runAdmissionSale calls source 4,000 times a second for 1.5 s, with the keys and arguments of the recipe's reserve.
// The third argument is the Unix time.
func runAdmissionSale(c *cluster, source string) *checkoutOutcomes {
	gateway := c.newScriptClient()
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

func TestAdmissionRecipeSellsAsFastAsWithoutTime(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	page, err := os.ReadFile("../../../docs/use/recipes.md")
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^reserve='([^']+)'`).FindSubmatch(page)
	require.NotNil(t, match, "recipes.md has no script called reserve")
	checkSale := func(source string) error {
		c, _ := startThreeGroups(t, clusterOptions{seed: *firstSeed, scrubInterval: time.Hour})
		outcomes := runAdmissionSale(c, source)
		t.Log(outcomes)
		if outcomes.soldCount < len(outcomes.latencies) {
			return fmt.Errorf("reservations: %s", outcomes)
		}
		return nil
	}
	recipe := string(match[1])
	require.NoError(t, checkSale(strings.ReplaceAll(recipe, `redis.call("TIME")[1]`, "ARGV[3]")))
	knownbug.ExpectFailure(t, "admission-recipe-fails-buyers", "failed", checkSale(recipe))
}
