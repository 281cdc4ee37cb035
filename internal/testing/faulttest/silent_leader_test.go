//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// The log of these tests has the simulated figures of journal/design/failure-detection.md.

// The clients reach a leader that is cut off from the other nodes.
var silentFaults = map[string]func(c *cluster, leader *machine){
	"paused":  func(_ *cluster, leader *machine) { leader.setPaused(true) },
	"cut off": func(c *cluster, leader *machine) { c.disconnect([]string{leader.name}, c.getOtherNames(leader)) },
}

// measureSeeds runs measure with one seed, or with ten in the full suite, and requires each result to be below limit.
func measureSeeds(t *testing.T, name string, limit time.Duration, measure func(*testing.T, uint64) time.Duration) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
			if seed > 0 {
				suite.RequireFull(t)
			}
			t.Parallel()
			duration := measure(t, seed)
			t.Logf("%s: %s", name, duration)
			require.Less(t, duration, limit)
		})
	}
}

// startQuietSale returns a cluster whose group 1 serves 5,000 operations a second, at a random phase of its timers.
func startQuietSale(t *testing.T, seed uint64, rate int) (*cluster, *openLoop) {
	c := startCluster(t, clusterOptions{seed: seed, groupCount: 4, capacityLimit: 5000})
	load := c.startOpenLoop(2, rate)
	c.runFor(1500*time.Millisecond + c.drawDuration(500*time.Millisecond))
	return c, load
}

// measureLongestLatency requires that no operation fails within duration.
func (l *openLoop) measureLongestLatency(duration time.Duration) time.Duration {
	require.Zero(l.cluster.t, l.measure(duration).failureCount)
	return l.latencies[len(l.latencies)-1]
}

func (c *cluster) hasMovedRoute() bool {
	view := c.findView()
	return view != nil && slices.ContainsFunc(view.ListGroups(), func(group *pb.GroupRecord) bool {
		id := keyspace.GroupID(group.Id)
		return id != sourceGroup && view.CountGroupRoutes(id) > 0
	})
}

func TestSilentLeaderPausesWritesBriefly(t *testing.T) {
	t.Parallel()
	for name, injectFault := range silentFaults {
		measureSeeds(t, name, 150*time.Millisecond, func(t *testing.T, seed uint64) time.Duration {
			c := startCluster(t, clusterOptions{seed: seed, groupCount: 1})
			load := c.startOpenLoop(2, 2000)
			c.runFor(time.Second + c.drawDuration(100*time.Millisecond))
			injectFault(c, c.waitForLeader(sourceGroup))
			pause := load.measureLongestLatency(1200 * time.Millisecond)
			c.endFaults()
			require.Less(t, load.measureLongestLatency(500*time.Millisecond), 30*time.Millisecond)
			load.verify()
			return pause
		})
	}
}

// The fault follows the commit of a move by up to 10 ms, so it may precede or follow each step of the handoff.
func TestSilentLeaderDelaysAHandoffBriefly(t *testing.T) {
	t.Parallel()
	for name, injectFault := range silentFaults {
		for role, group := range map[string]keyspace.GroupID{"source": sourceGroup, "target": targetGroup} {
			measureSeeds(t, name+" "+role, 150*time.Millisecond, func(t *testing.T, seed uint64) time.Duration {
				c := startCluster(t, clusterOptions{seed: seed})
				load := c.startOpenLoop(2, 2000)
				c.runFor(time.Second + c.drawDuration(100*time.Millisecond))
				leader := c.waitForLeader(group)
				c.operator.commitChange(newSplit(newCut(formatKey(openLoopKeyCount/2), targetGroup)))
				c.runFor(time.Duration(seed) * time.Millisecond)
				injectFault(c, leader)
				pause := load.measureLongestLatency(1200 * time.Millisecond)
				require.Empty(t, c.findView().ListHandoffs())
				load.verify()
				return pause
			})
		}
	}
}

func TestSaleThatOpensOnAPausedLeaderIsSplitSoon(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]keyspace.GroupID{"hot leader": sourceGroup, "catalog": keyspace.CatalogGroup} {
		for _, rate := range []int{10, 600} {
			measureSeeds(t, fmt.Sprint(name, " at ", rate), 300*time.Millisecond, func(t *testing.T, seed uint64) time.Duration {
				c, load := startQuietSale(t, seed, rate)
				startTime := c.world.Now()
				c.waitForLeader(group).setPaused(true)
				load.rate = 12_000
				c.waitUntil("the split", c.hasMovedRoute)
				splitDelay := c.world.Now() - startTime
				c.runFor(1200 * time.Millisecond)
				require.Zero(t, load.failureCount)
				load.verify()
				return splitDelay
			})
		}
	}
}

// What the clients have held back during a failover is no overload.
func TestFailoverBelowTheWatermarkChangesNoRoute(t *testing.T) {
	t.Parallel()
	measureSeeds(t, "paused", time.Second, func(t *testing.T, seed uint64) time.Duration {
		c, load := startQuietSale(t, seed, 4500)
		c.waitForLeader(sourceGroup).setPaused(true)
		latency := load.measureLongestLatency(1500 * time.Millisecond)
		require.False(t, c.hasMovedRoute())
		return latency
	})
}
