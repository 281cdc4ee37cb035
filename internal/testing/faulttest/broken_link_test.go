//go:build !race

package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// listZone returns the machine with index zone of each group.
func (c *cluster) listZone(zone int) (names []string) {
	for _, group := range c.groups {
		names = append(names, group[zone].name)
	}
	return names
}

// moveLeaders puts the leader of each group, beginning with the catalog, into one of zones.
func (c *cluster) moveLeaders(zones ...int) {
	for id, zone := range zones {
		target := c.groups[id][zone]
		c.pollUntil(func() string {
			if target.server.IsLeader() {
				return ""
			}
			request := &pb.TransferLeadershipRequest{Group: uint32(id), Name: target.name}
			invoke(c, c.operator.catalog, api.TransferLeadership, request)
			c.runFor(600 * time.Millisecond)
			return target.name + " does not lead"
		})
	}
}

// The clients reach every node. The sale is 1.6 times the capacity of group 1.
func TestSaleIsRelievedAcrossABrokenLink(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	cutZones := func(c *cluster) { c.disconnect(c.listZone(1), c.listZone(2)) }
	for name, test := range map[string]struct {
		leaderZones []int
		breakLink   func(*cluster)
	}{
		"scheduler and hot leader": {[]int{1, 2, 0, 1, 2}, cutZones},
		"source and targets":       {[]int{0, 2, 1, 1, 1}, cutZones},
		"source and all others":    {[]int{1, 2, 1, 1, 1}, cutZones},
		"scheduler and targets":    {[]int{1, 0, 2, 2, 2}, cutZones},
		"one way":                  {[]int{1, 2, 1, 1, 1}, func(c *cluster) { c.block(c.listZone(1), c.listZone(2)) }},
		"the other way":            {[]int{1, 2, 1, 1, 1}, func(c *cluster) { c.block(c.listZone(2), c.listZone(1)) }},
		"scheduler and all storage nodes": {[]int{1, 2, 0, 1, 2}, func(c *cluster) {
			catalogNodes := c.groups[keyspace.CatalogGroup]
			c.disconnect([]string{catalogNodes[1].name}, c.getOtherNames(catalogNodes...))
		}},
	} {
		for seed, leadTime := range []time.Duration{0, 8 * time.Second} {
			t.Run(fmt.Sprint(name, ", ", leadTime, " earlier"), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, clusterOptions{seed: uint64(seed), groupCount: 4, capacityLimit: 5000})
				c.moveLeaders(test.leaderZones...)
				load := c.startOpenLoop(2, 600)
				c.runFor(2 * time.Second)
				test.breakLink(c)
				c.runFor(leadTime)
				load.rate = 12_000
				require.Zero(t, load.measure(time.Second).failureCount)
				relieved := load.measure(time.Second)
				require.Zero(t, relieved.failureCount)
				require.Less(t, relieved.p99, 50*time.Millisecond)
				for id, zone := range test.leaderZones {
					require.True(t, c.groups[id][zone].server.IsLeader(), "the leader of group %d has changed", id)
				}
				c.waitUntil("the handoffs end", func() bool { return len(c.findView().ListHandoffs()) == 0 })
				require.Zero(t, c.observer.countHandoffs(pb.HandoffReport_CANCELLED))
				load.verify()
			})
		}
	}
}

func TestSaleIsRelievedAcrossABrokenLinkWhileTheOthersAreSlow(t *testing.T) {
	t.Parallel()
	for roundTrip, reliefTime := range map[time.Duration]time.Duration{
		60 * time.Millisecond: 0, 130 * time.Millisecond: 4 * time.Second,
	} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{seed: 702, groupCount: 4, capacityLimit: 5000})
			c.moveLeaders(1, 2, 1, 1, 1)
			c.delayNodeLinks(roundTrip, roundTrip)
			load := c.startOpenLoop(2, 600)
			c.runFor(3 * time.Second)
			c.disconnect(c.listZone(1), c.listZone(2))
			load.rate = 12_000
			c.runFor(reliefTime)
			require.Zero(t, load.measure(2*time.Second).failureCount)
			load.verify()
		})
	}
}

// checkReadEnds returns an error unless a get of lockedKey by reader ends within timeout.
func (c *cluster) checkReadEnds(reader *client, timeout time.Duration) error {
	read := reader.start(newGet(lockedKey))
	if !c.runUntil(func() bool { return read.isDone }, timeout) {
		return fmt.Errorf("the get is unanswered after %s", timeout)
	}
	return nil
}

// The resolver starts after half a second.
func TestAbandonedLockIsResolvedAcrossABrokenLink(t *testing.T) {
	c, k := startTransactionTest(t)
	k.runPutsToStep(afterCommit)
	k.crash((*simworld.Process).Kill)
	c.disconnect([]string{c.waitForLeader(sourceGroup).name}, []string{c.waitForLeader(thirdGroup).name})
	reader := c.newClient()
	require.NoError(t, c.checkReadEnds(reader, 1500*time.Millisecond))
	c.endFaults()
	c.requireBothValues("new")
	c.verifyTransactions()
}

// The other clients reach the leader, so it does not hand over.
func TestClientReachesALeaderAcrossABrokenLink(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	c.startOpenLoop(4, 200)
	reader := c.newClient()
	reader.execute(newGet(lockedKey))
	c.disconnect([]string{reader.name}, []string{c.waitForLeader(sourceGroup).name})
	require.NoError(t, c.checkReadEnds(reader, 400*time.Millisecond))
}
