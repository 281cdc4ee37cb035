//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/relay"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The log of these tests has the simulated figures of journal/design/detours.md.

const maxPartialFaultPause = 400 * time.Millisecond

// measurePause requires that no operation fails during or after the fault, and returns the longest latency.
func (l *openLoop) measurePause(injectFault func()) time.Duration {
	c := l.cluster
	c.runFor(time.Second + c.drawDuration(100*time.Millisecond))
	injectFault()
	pause := l.measureLongestLatency(3 * time.Second)
	c.endFaults()
	require.Less(c.t, l.measureLongestLatency(time.Second), 50*time.Millisecond)
	l.verify()
	return pause
}

func TestPartialPartitionOfALeaderPausesWritesBriefly(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(c *cluster, leader, clients []string){
		"from all clients":  (*cluster).disconnect,
		"from one client":   func(c *cluster, leader, clients []string) { c.disconnect(leader, clients[:1]) },
		"replies are lost":  (*cluster).block,
		"requests are lost": func(c *cluster, leader, clients []string) { c.block(clients, leader) },
		"receives nothing": func(c *cluster, leader, clients []string) {
			c.block(append(c.getOtherNames(c.waitForLeader(sourceGroup)), clients...), leader)
		},
		"receives only from clients": func(c *cluster, leader, _ []string) {
			c.block(c.getOtherNames(c.waitForLeader(sourceGroup)), leader)
		},
	} {
		measureSeeds(t, name, maxPartialFaultPause, func(t *testing.T, seed uint64) time.Duration {
			c := startCluster(t, clusterOptions{seed: seed, groupCount: 1})
			load := c.startOpenLoop(2, 1000)
			return load.measurePause(func() {
				injectFault(c, []string{c.waitForLeader(sourceGroup).name}, []string{load.clients[0].name, load.clients[1].name})
			})
		})
	}
}

func TestIsolatedGatewayPausesWritesBriefly(t *testing.T) {
	t.Parallel()
	for name, gatewayCount := range map[string]int{"only gateway": 1, "one of two": 2} {
		measureSeeds(t, name, maxPartialFaultPause, func(t *testing.T, seed uint64) time.Duration {
			c := startCluster(t, clusterOptions{seed: seed, groupCount: 1})
			g := c.startGateways(gatewayCount)[0]
			load := c.startOpenLoop(1, 1000)
			load.clients[0] = c.newRelayClient(relay.ClientConfig{Gateway: g.name, Endpoints: c.endpoints}, 0)
			return load.measurePause(func() { c.disconnect([]string{g.name}, c.getOtherNames()) })
		})
	}
}

// All calls of the gateway wait for one group, and its clients must not all connect elsewhere.
func TestSilentGroupMakesNoClientLeaveItsGateway(t *testing.T) {
	t.Parallel()
	c, g, user := startGatewayClient(t, 0)
	for _, m := range c.groups[sourceGroup] {
		m.setPaused(true)
	}
	write := user.submit(newIncrement("counter"), 10*time.Second, nil)
	require.False(t, c.runUntil(func() bool { return g.server.CountConnections() == 0 }, 2*time.Second))
	c.endFaults()
	user.wait(write)
	c.verify()
}

func TestDetourSurvivesItsFollowerAndEndsWithTheFault(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	load := c.startOpenLoop(2, 500)
	leader := c.waitForLeader(sourceGroup)
	c.disconnect([]string{leader.name}, []string{load.clients[0].name})
	require.Less(t, load.measureLongestLatency(time.Second), maxPartialFaultPause)
	for _, follower := range c.groups[sourceGroup] {
		if follower != leader {
			follower.setPaused(true)
			require.Less(t, load.measureLongestLatency(time.Second), maxPartialFaultPause)
			follower.setPaused(false)
			c.runFor(200 * time.Millisecond)
		}
	}
	c.endFaults()
	c.runFor(time.Second)
	for _, follower := range c.groups[sourceGroup] {
		if follower != leader {
			c.disconnect([]string{follower.name}, []string{load.clients[0].name})
		}
	}
	require.Less(t, load.measureLongestLatency(time.Second), 50*time.Millisecond)
	c.endFaults()
	load.verify()
}

func TestDetourKeepsTheGrantOfItsUser(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	c.startOpenLoop(1, 50)
	user := c.addUser(&pb.UserChange{Name: "shop", Role: pb.User_WRITE, Prefixes: [][]byte{[]byte("shop/")}})
	c.disconnect([]string{c.waitForLeader(sourceGroup).name}, []string{user.name})
	user.execute(newIncrement("shop/counter"))
	user.requireDenied(newIncrement("bank/counter"))
	c.changeUser(&pb.UserChange{Action: pb.UserChange_REMOVE, Name: "shop"})
	user.requireDenied(newIncrement("shop/counter"))
}

// On real processes, the handshakes of many detours take longer than the handover.
func TestLeaderThatManyClientsCannotReachHandsOverSoon(t *testing.T) {
	t.Parallel()
	measureSeeds(t, "many clients", time.Second, func(t *testing.T, seed uint64) time.Duration {
		c := startCluster(t, clusterOptions{seed: seed, groupCount: 1})
		load := c.startOpenLoop(100, 2000)
		c.runFor(time.Second)
		leader := c.waitForLeader(sourceGroup)
		for _, client := range load.clients {
			c.disconnect([]string{leader.name}, []string{client.name})
		}
		startTime := c.world.Now()
		c.waitUntil("the handover", func() bool { return !leader.server.IsLeader() })
		handoverDelay := c.world.Now() - startTime
		require.Zero(t, load.failureCount+load.stop())
		return handoverDelay
	})
}
