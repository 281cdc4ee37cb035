//go:build !race

package faulttest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// startGatewayClient returns a cluster's only gateway, and a client with Endpoints that has used it.
func startGatewayClient(t *testing.T, maxPendingBytes int) (*cluster, *gateway, *client) {
	c := startCluster(t, clusterOptions{seed: 1})
	g := c.startGateways(1)[0]
	config := relay.ClientConfig{Gateway: g.name, Endpoints: c.endpoints, MaxPendingBytes: maxPendingBytes}
	user := c.newRelayClient(config, 0)
	user.execute(newIncrement("counter"))
	require.Positive(t, g.server.CountOperations())
	return c, g, user
}

func TestEndpointsDefineTheClusterEvenIfAGatewayAnswersFirst(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	foreign := c.world.NewProcess("foreign", transport.RoleWrite)
	_, err := foreign.Listen("foreign", stalledClient{})
	require.NoError(t, err)
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		require.NotEqual(t, "foreign", frame.To)
		return simworld.Fate{}
	}
	for _, clusterID := range []uint64{c.findView().ClusterID() + 1, 0} {
		foreign.SetClusterID(clusterID)
		user := c.newRelayClient(relay.ClientConfig{Gateway: "foreign", Endpoints: c.endpoints}, 0)
		c.disconnect([]string{user.name}, c.endpoints)
		submitted := user.start(newIncrement("counter"))
		c.runFor(100 * time.Millisecond)
		c.world.Heal()
		user.wait(submitted)
	}
}

func TestClientLeavesAGatewayThatIsCutOff(t *testing.T) {
	t.Parallel()
	for _, reachesCatalog := range []bool{false, true} {
		c, g, user := startGatewayClient(t, 0)
		for id, machines := range c.groups {
			for _, m := range machines {
				if keyspace.GroupID(id) != keyspace.CatalogGroup || !reachesCatalog {
					c.disconnect([]string{g.name}, []string{m.name})
				}
			}
		}
		operation := newIncrement("counter")
		if reachesCatalog {
			operation = newGet("counter")
		}
		user.wait(user.submit(operation, 10*time.Second, nil))
		user.wait(user.submit(newIncrement("counter"), time.Second, nil))
		c.world.Heal()
		c.verify()
	}
}

func TestCallsReturnToAPausedGatewayWhileTheCatalogIsDown(t *testing.T) {
	t.Parallel()
	c, g, user := startGatewayClient(t, 0)
	forEach(c.groups[keyspace.CatalogGroup], (*machine).kill)
	g.process.Pause()
	sent := user.submit(newIncrement("counter"), 5*time.Second, nil)
	c.runFor(400 * time.Millisecond)
	unsent := user.submit(newIncrement("counter"), 5*time.Second, nil)
	g.process.Resume()
	user.wait(sent)
	user.wait(unsent)
	user.requireValue("counter", "3")
}

func TestBacklogSurvivesTheChangeToTheDirectPath(t *testing.T) {
	t.Parallel()
	c, g, user := startGatewayClient(t, 1<<20)
	g.process.Pause()
	for index := range 100 {
		user.start(newPut(formatKey(index), strings.Repeat("v", 6000)))
	}
	c.runFor(time.Second)
	user.stopWorkers()
	require.Empty(t, user.failures)
}

func TestDirectClientFindsAGatewayAfterTheCatalogWasReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	user := c.newRelayClient(relay.ClientConfig{Gateway: "absent", Endpoints: slices.Clone(c.endpoints)}, 0)
	user.execute(newIncrement("counter"))
	c.runFor(time.Second)
	for _, m := range slices.Clone(c.groups[keyspace.CatalogGroup]) {
		c.operator.replaceCatalogNode(m)
	}
	c.runFor(25 * time.Second)
	c.endpoints = nil
	for _, m := range c.groups[keyspace.CatalogGroup] {
		c.endpoints = append(c.endpoints, m.name)
	}
	g := c.startGateways(1)[0]
	user.startWorkers(1, 50*time.Millisecond, time.Second, func() wire.Operation { return newIncrement("counter") })
	require.True(t, c.runUntil(func() bool { return g.server.CountOperations() > 0 }, 20*time.Second))
}
