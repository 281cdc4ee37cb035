//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/api"
	"github.com/hollowbrook/hollowbrook/internal/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/wire"
	"github.com/hollowbrook/hollowbrook/internal/wire/pb"
)

// startOverload offers about twice capacityLimit, in increments of 200 keys.
func (c *cluster) startOverload() {
	const workerCount = 32
	maxInterval := workerCount * time.Second / time.Duration(c.capacityLimit)
	c.newClient().startWorkers(workerCount, maxInterval, time.Second, func() wire.Operation {
		return newIncrement(formatKey(c.random.IntN(200)))
	})
}

// transferLeadership returns the node that the catalog has asked to lead group, or "".
func (o *operator) transferLeadership(group keyspace.GroupID) string {
	return invoke(o.cluster, o.catalog, api.TransferLeadership, &pb.TransferLeadershipRequest{Group: uint32(group)}).GetName()
}

func TestOverloadIsRelievedDuringAHundredCatalogTransfers(t *testing.T) {
	t.Parallel()
	const leaderlessGroup = 3
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3, capacityLimit: 60, logLimits: tinyLogLimits})
	forEach(c.groups[leaderlessGroup][:2], (*machine).kill)
	c.startOverload()
	for c.logs.getCount("catalog term ended") < 100 {
		require.Less(t, c.world.Now(), 3*waitTimeout)
		c.operator.transferLeadership(keyspace.CatalogGroup)
		c.runFor(c.drawDuration(100 * time.Millisecond))
	}
	c.waitForLeader(keyspace.CatalogGroup)
	require.Positive(t, c.findView().CountGroupRoutes(targetGroup))
	for _, record := range c.observer.handoffs {
		require.NotEqualValues(t, leaderlessGroup, record.route.Group)
	}
	require.Zero(t, c.findView().CountGroupRoutes(leaderlessGroup))
	c.verify()
}

func TestReplicaWithASlowDiskIsNotSelected(t *testing.T) {
	t.Parallel()
	const healthyGroup = 3
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3, capacityLimit: 200})
	c.operator.finishChange(newSplit(newCut(formatKey(1000), targetGroup)))
	followers := c.getFollowers(targetGroup)
	followers[0].process.TaskDelay = func(executorName string) time.Duration {
		if executorName == "log" {
			return 3 * time.Second
		}
		return 0
	}
	c.newClient().startWorkers(1, 100*time.Millisecond, clientTimeout, func() wire.Operation { return newIncrement(formatKey(1000)) })
	c.runFor(2 * time.Second)
	c.startOverload()
	c.runFor(3 * time.Second)
	require.Positive(t, c.findView().CountGroupRoutes(healthyGroup))
	require.Equal(t, 1, c.findView().CountGroupRoutes(targetGroup), "the group with the slow replica received a route")

	require.Equal(t, followers[1].name, c.operator.transferLeadership(targetGroup))
	c.waitUntil("the transfer", followers[1].server.IsLeader)
	c.verify()
}

func TestNoRoutePausesLongWhileThreeHundredMove(t *testing.T) {
	t.Parallel()
	const routeCount = 300
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 4})
	c.loadBulkData(routeCount, 1<<10)
	client, nextIndex := c.newClient(), 0
	client.startWorkers(routeCount/10, 10*time.Millisecond, clientTimeout, func() wire.Operation {
		nextIndex++
		return newIncrement(formatKey(nextIndex % routeCount))
	})
	var cuts []*pb.RouteCut
	for index := range routeCount {
		cuts = append(cuts, newCut(formatKey(index), keyspace.GroupID(2+index%3)))
	}
	c.operator.finishChange(newSplit(cuts...))
	c.verify()
	require.Equal(t, routeCount, c.observer.countHandoffs(pb.HandoffReport_DELETED))
	require.Greater(t, client.successCount, routeCount)
	require.Empty(t, client.failures)
	require.Less(t, client.highestLatency, 100*time.Millisecond)
}
