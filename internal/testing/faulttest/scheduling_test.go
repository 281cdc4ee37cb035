//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// startOverload offers about twice capacityLimit, in increments of 200 keys.
func (c *cluster) startOverload() { c.startLoad(2) }

// startLoad offers about utilization times capacityLimit, in increments of 200 keys.
func (c *cluster) startLoad(utilization float64) {
	const workerCount = 32
	maxInterval := time.Duration(float64(workerCount*time.Second/time.Duration(c.capacityLimit)) * 2 / utilization)
	c.newClient().startWorkers(workerCount, maxInterval, time.Second, func() wire.Operation {
		return newIncrement(formatKey(c.random.IntN(200)))
	})
}

func TestOverloadIsRelievedDuringAHundredCatalogTransfers(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const leaderlessGroup = 3
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3, capacityLimit: 60, logLimits: tinyLogLimits})
	forEach(c.groups[leaderlessGroup][:2], (*machine).kill)
	c.startOverload()
	for c.logs.getCount("catalog term ended") < 100 {
		require.Less(t, c.world.Now(), 3*waitTimeout)
		// Without a name, each attempt that the caller repeats would start another transfer and lose its reply.
		next := drawElement(c, c.getFollowers(keyspace.CatalogGroup))
		request := &pb.TransferLeadershipRequest{Group: uint32(keyspace.CatalogGroup), Name: next.name}
		invoke(c, c.operator.catalog, api.TransferLeadership, request)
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

func TestGroupWithAStalledDiskIsNoTargetWhileOthersHaveCapacity(t *testing.T) {
	t.Parallel()
	requireStalledGroupIsNoTarget(t, 8, func(c *cluster) {
		c.startOverload()
		c.startOverload() // The sizing asks for every group, and the healthy ones are just enough.
	})
}

func TestGroupWithAStalledDiskIsNoTargetBesideOneHealthyGroup(t *testing.T) {
	t.Parallel()
	requireStalledGroupIsNoTarget(t, 3, func(c *cluster) { c.startLoad(1.5) })
}

// The healthy groups can carry only half of the load.
func TestGroupWithAStalledDiskCarriesWhatTheOthersCannot(t *testing.T) {
	t.Parallel()
	c, stalled := startWithStalledFollower(t, 3)
	c.startOverload()
	c.startOverload()
	c.runFor(3 * time.Second)
	countSuccesses := func() int { return c.clients[1].successCount + c.clients[2].successCount }
	earlierCount := countSuccesses()
	c.runFor(time.Second)
	require.Greater(t, countSuccesses()-earlierCount, 3*c.capacityLimit) // An increment costs about 0.76.
	require.Positive(t, c.findView().CountGroupRoutes(3))
	require.Greater(t, c.findView().CountGroupRoutes(targetGroup), 1)
	stalled.SetStalled("log", false)
	c.verify()
}

// startWithStalledFollower stalls the log of a follower of targetGroup, which has one route and a few writes.
func startWithStalledFollower(t *testing.T, groupCount int) (*cluster, *simworld.Process) {
	c := startCluster(t, clusterOptions{seed: 1, groupCount: groupCount, capacityLimit: 200})
	c.operator.finishChange(newSplit(newCut(formatKey(1000), targetGroup)))
	stalled := c.getFollowers(targetGroup)[0].process
	stalled.SetStalled("log", true)
	c.newClient().startWorkers(1, 100*time.Millisecond, clientTimeout, func() wire.Operation {
		return newIncrement(formatKey(1000))
	})
	c.runFor(2 * time.Second)
	return c, stalled
}

func requireStalledGroupIsNoTarget(t *testing.T, groupCount int, startLoad func(*cluster)) {
	const healthyGroup = 3
	c, stalled := startWithStalledFollower(t, groupCount)
	startLoad(c)
	c.runFor(3 * time.Second)
	require.Positive(t, c.findView().CountGroupRoutes(healthyGroup))
	require.Equal(t, 1, c.findView().CountGroupRoutes(targetGroup), "the group with the stalled replica received a route")
	stalled.SetStalled("log", false)
	c.verify()
}

// A leader applies only the entries on its own disk, so a slow one would delay every write.
func TestReplicaWithAThrottledDiskDoesNotLead(t *testing.T) {
	c, client := startWithValue(t, "0")
	followers := c.getFollowers(sourceGroup)
	followers[0].throttleDisk()
	client.startWorkers(4, 20*time.Millisecond, clientTimeout, func() wire.Operation { return newIncrement(movedKey) })
	c.runFor(time.Second)
	for _, follower := range followers {
		invoke(c, c.operator.catalog, api.TransferLeadership, &pb.TransferLeadershipRequest{
			Group: uint32(sourceGroup), Name: follower.name,
		})
		c.runFor(2 * time.Second)
		require.Equal(t, follower != followers[0], follower.server.IsLeader(), follower.name)
	}
	require.Less(t, client.highestLatency, 50*time.Millisecond)
	c.verify()
}

func TestLeaderHandsOverOnlyIfAFollowersDiskIsFaster(t *testing.T) {
	t.Parallel()
	for name, areAllThrottled := range map[string]bool{"one slow disk": false, "all disks slow": true} {
		t.Run(name, func(t *testing.T) {
			c, client := startWithValue(t, "0")
			leader := c.waitForLeader(sourceGroup)
			leader.throttleDisk()
			if areAllThrottled {
				forEach(c.groups[sourceGroup], (*machine).throttleDisk)
			}
			client.startWorkers(4, 20*time.Millisecond, clientTimeout, func() wire.Operation { return newIncrement(movedKey) })
			require.Equal(t, !areAllThrottled, c.runUntil(func() bool { return !leader.server.IsLeader() }, 5*time.Second))
			c.verify()
		})
	}
}

func TestNoRoutePausesLongWhileThreeHundredMove(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const routeCount = 300
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 4})
	c.loadBulkData(routeCount, 1<<10)
	client := c.newClient()
	nextIndex := 0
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

func TestOverloadIsRelievedAsQuicklyWhileAZoneIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3, capacityLimit: 200})
	for id := range keyspace.GroupID(3) {
		c.getFollowers(id + 1)[0].kill()
	}
	c.runFor(10 * time.Second) // Long enough for each group to demote its dead voter.
	c.startOverload()
	c.runFor(600 * time.Millisecond)
	for _, id := range []keyspace.GroupID{2, 3} {
		require.Positive(t, c.findView().CountGroupRoutes(id))
	}
	c.waitUntil("the handoffs end", func() bool { return len(c.findView().ListHandoffs()) == 0 })
	c.verify()
}
