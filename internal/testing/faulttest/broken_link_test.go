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
