//go:build !race

package faulttest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// delayNodeLinks adds a round trip from minRoundTrip to maxRoundTrip between all nodes, drawn for each frame.
func (c *cluster) delayNodeLinks(minRoundTrip, maxRoundTrip time.Duration) {
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if strings.HasPrefix(frame.From, "client") || strings.HasPrefix(frame.To, "client") {
			return simworld.Fate{}
		}
		return simworld.Fate{Delay: (minRoundTrip + c.drawDuration(maxRoundTrip-minRoundTrip+1)) / 2}
	}
}

// The group is at about 60% of its capacity.
func TestSlowLinksFailNothingAndChangeNoRoute(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const capacityLimit, rate = 100_000, 80_000
	for index, test := range []struct {
		minRoundTrip, maxRoundTrip time.Duration
		isSudden                   bool
		readPercent                int
	}{
		{minRoundTrip: 30 * time.Millisecond, maxRoundTrip: 30 * time.Millisecond, isSudden: true, readPercent: 25},
		{minRoundTrip: 60 * time.Millisecond, maxRoundTrip: 60 * time.Millisecond, isSudden: true, readPercent: 0},
		{minRoundTrip: 60 * time.Millisecond, maxRoundTrip: 60 * time.Millisecond, isSudden: true, readPercent: 100},
		{minRoundTrip: 30 * time.Millisecond, maxRoundTrip: 60 * time.Millisecond, isSudden: true, readPercent: 25},
		{minRoundTrip: 60 * time.Millisecond, maxRoundTrip: 60 * time.Millisecond, isSudden: false, readPercent: 25},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: uint64(index), capacityLimit: capacityLimit})
			version := c.findView().Version()
			if !test.isSudden {
				c.delayNodeLinks(test.minRoundTrip, test.maxRoundTrip)
			}
			load := c.startOpenLoop(2, 100)
			load.readPercent = test.readPercent
			c.runFor(2 * time.Second)
			load.rate = rate
			require.Zero(t, load.measure(2500*time.Millisecond).failureCount)
			c.delayNodeLinks(test.minRoundTrip, test.maxRoundTrip)
			require.Zero(t, load.measure(time.Second).failureCount)
			settled := load.measure(time.Second / 2)
			require.Zero(t, settled.failureCount+load.stop())
			require.InEpsilon(t, rate, settled.successRate, 0.05)
			require.Less(t, settled.p99, test.maxRoundTrip+30*time.Millisecond, "a request waits for no earlier round")
			require.Equal(t, version, c.findView().Version())
			load.verify()
		})
	}
}

// The step is to about 60% of the capacity.
func TestSuddenDelaySoonAfterAStepChangesNoRoute(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 3, capacityLimit: 20_000})
	load := c.startOpenLoop(2, 100)
	c.runFor(2 * time.Second)
	version := c.findView().Version()
	load.rate = 16_000
	require.Zero(t, load.measure(500*time.Millisecond).failureCount)
	require.Equal(t, version, c.findView().Version())
	c.delayNodeLinks(60*time.Millisecond, 60*time.Millisecond)
	require.Zero(t, load.measure(2*time.Second).failureCount)
	require.Equal(t, version, c.findView().Version())
	load.verify()
}

func TestOverloadOnSlowLinksIsRelievedByOneChange(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 4, capacityLimit: 5000})
	c.delayNodeLinks(60*time.Millisecond, 60*time.Millisecond)
	load := c.startOpenLoop(2, 600)
	c.runFor(3 * time.Second)
	load.rate = 12_000
	require.Zero(t, load.measure(500*time.Millisecond).failureCount)
	routeCount := c.findView().Routes().Len()
	require.Greater(t, routeCount, 1)
	require.Zero(t, load.measure(6*time.Second).failureCount)
	// A round trip, the spacing of rounds and the linger of a client add up to 80 ms.
	require.Less(t, load.measure(time.Second).p99, 90*time.Millisecond)
	require.Equal(t, routeCount, c.findView().Routes().Len())
	load.verify()
}

// Rounds of writes and reads overlap only on slow links, and calls take detours only around broken ones.
func TestRandomFaultsOnSlowLinks(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startCluster(t, clusterOptions{seed: seed, logLimits: tinyLogLimits})
		c.world.MinLatency = 6 * time.Millisecond
		c.world.MaxLatency = 20 * time.Millisecond
		for range 3 {
			c.newClient().startWorkers(4, 20*time.Millisecond, time.Second, c.newMixedOperations(randomKeyCount))
		}
		c.runFor(500 * time.Millisecond)
		c.injectRandomFaults(newRandom(^seed), faults)
		c.verify()
		return map[string]int{"successful operations": c.clients[0].successCount}
	})
}
