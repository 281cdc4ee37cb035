//go:build !race

package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// enableBootIDs makes later restarts those of a process on a machine that keeps running.
func (c *cluster) enableBootIDs() {
	forEach(c.machines, func(m *machine) { m.bootID = m.name })
	c.restartUnderClockOffset(c.machines, 0)
	c.runFor(2 * time.Second)
}

// incrementOnce returns the result of an increment that always has the same idempotency key.
func (k *client) incrementOnce() string {
	increment := newIncrement("a/counter")
	increment.IdempotencyKey = []byte("order")
	return string(k.execute(increment).Value)
}

func TestRestartWithoutARebootIgnoresFastWallClocks(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(c *cluster){
		"everything": func(c *cluster) { c.restartUnderClockOffset(c.machines, day) },
		"everything, and one machine of each group reboots": func(c *cluster) {
			for _, group := range c.groups {
				group[0].bootID = "next"
			}
			c.restartUnderClockOffset(c.machines, day)
		},
		"everything, and the catalog reboots": func(c *cluster) {
			forEach(c.groups[keyspace.CatalogGroup], func(m *machine) { m.bootID = "next" })
			c.restartUnderClockOffset(c.machines, day)
		},
		"a group that reaches no catalog": func(c *cluster) { c.restartOnOwnClocks(sourceGroup, day) },
	} {
		t.Run(name, func(t *testing.T) {
			c, client := startWithHolds(t)
			c.enableBootIDs()
			require.Equal(t, "1", client.incrementOnce())
			restart(c)
			client.requireTimelyExpiry()
			require.Equal(t, "1", client.incrementOnce())
		})
	}
}

func TestTimeContinuesWhileNoProcessRuns(t *testing.T) {
	c, client := startWithHolds(t)
	c.enableBootIDs()
	client.putWithTTL("a/short", 20*time.Second)
	forEach(c.machines, (*machine).kill)
	c.runFor(21 * time.Second)
	c.restartUnderClockOffset(c.machines, -day)
	require.False(t, client.isFound("a/short"))
	client.requireTimelyExpiry()
}

func TestCatalogThatRebootsUnderFastClocksTakesTheTimeOfTheStorageNodes(t *testing.T) {
	t.Parallel()
	for name, catalogDelay := range map[string]time.Duration{"with the groups": 0, "after the groups": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c, client := startWithHolds(t)
			forEach(c.machines, (*machine).kill)
			forEach(c.machines[len(c.endpoints):], (*machine).start)
			c.runFor(catalogDelay)
			c.restartUnderClockOffset(c.groups[keyspace.CatalogGroup], day)
			c.runFor(time.Second)
			client.requireTimelyExpiry()
			c.verify()
		})
	}
}

func TestRebootedGroupWithWrongClocksWaitsForTheCatalog(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{day, -day} {
		t.Run(offset.String(), func(t *testing.T) {
			c, client := startWithHolds(t)
			forEach(c.machines, (*machine).powerOff)
			c.setClockOffsets(c.groups[sourceGroup], offset)
			forEach(c.machines[len(c.endpoints):], (*machine).start)
			c.waiveConfirmations(slices.Concat(c.groups[sourceGroup], c.groups[targetGroup])) // Only the clocks can block.
			c.runFor(5 * time.Second)
			require.Nil(t, c.findLeader(sourceGroup))
			require.NotNil(t, c.findLeader(targetGroup), "its wall clocks continue its log")
			forEach(c.machines, (*machine).start)
			c.waitUntilSettled()
			client.requireTimelyExpiry()
			c.verify()
		})
	}
}

// The wall clocks continue from the last entry, as on machines that restore their last saved time.
func TestRebootedGroupWhoseClocksStoodStillExpiresNothingEarly(t *testing.T) {
	const outage = 2 * time.Minute
	c, client := startWithHolds(t)
	c.enableBootIDs()
	require.True(t, client.isFound(heldKeys[0]))
	rebooted := c.groups[sourceGroup]
	forEach(rebooted, func(m *machine) { m.powerOff(); m.bootID = "next" })
	c.runFor(outage)
	c.disconnect(getNames(rebooted), c.endpoints)
	c.world.After(5*time.Second, c.world.Heal)
	c.setClockOffsets(rebooted, -outage)
	forEach(rebooted, (*machine).start)
	c.waitForLeader(sourceGroup)
	client.putWithTTL("a/new", time.Minute)
	c.runFor(10 * time.Second)
	require.True(t, client.isFound("a/new"))
}

// runWithoutCatalogTime runs test once while the clock exchanges of sourceGroup are dropped, and once while the catalog
// is down. test calls cutOffCatalog at the start of that fault, and startGroup to start the members.
func runWithoutCatalogTime(t *testing.T, test func(c *cluster, client *client, cutOffCatalog, startGroup func())) {
	t.Run("no clock exchange", func(t *testing.T) {
		c, client := startWithHolds(t)
		test(c, client, func() { c.dropClockExchanges(sourceGroup) }, func() { forEach(c.machines, (*machine).start) })
	})
	t.Run("no catalog", func(t *testing.T) {
		c, client := startWithHolds(t)
		test(c, client, func() { forEach(c.groups[keyspace.CatalogGroup], (*machine).kill) }, func() {
			forEach(c.groups[sourceGroup], (*machine).start)
			c.waiveConfirmations(c.groups[sourceGroup])
		})
	})
}

func TestGroupRestartsWithoutTheCatalogsTimeAlthoughItsNewestLogHasRebooted(t *testing.T) {
	runWithoutCatalogTime(t, func(c *cluster, client *client, cutOffCatalog, startGroup func()) {
		c.enableBootIDs()
		require.True(c.t, client.isFound(heldKeys[0]))
		leader := c.waitForLeader(sourceGroup)
		cutOffCatalog()
		forEach(c.listPeers(leader), (*machine).kill)
		client.start(newPut("a/unacknowledged", "value"))
		c.runFor(100 * time.Millisecond)
		leader.bootID = "next"
		leader.powerOff()
		leader.setClockOffset(day)
		startGroup()
		c.waitForLeader(sourceGroup)
		require.True(c.t, client.isFound(heldKeys[0]))
	})
}

func TestIdleGroupRestartsWithoutTheCatalogsTimeAfterALongTime(t *testing.T) {
	runWithoutCatalogTime(t, func(c *cluster, client *client, cutOffCatalog, startGroup func()) {
		c.enableBootIDs()
		require.True(c.t, client.isFound(heldKeys[0]))
		forEach(c.machines, (*machine).kill)
		c.runFor(10 * time.Minute)
		cutOffCatalog()
		startGroup()
		require.True(c.t, client.isFound(heldKeys[0]))
	})
}

func TestRestartsUnderCorrectClocksDoNotSetTheTimeBack(t *testing.T) {
	c, _ := startWithHolds(t)
	c.enableBootIDs()
	c.world.MaxLatency = 20 * time.Millisecond
	for range 8 {
		c.restartUnderClockOffset(c.machines, 0)
		c.runFor(2 * time.Second)
	}
	times := invoke(c, c.operator.catalog, api.AcceptClock, &pb.AcceptClockRequest{DryRun: true})
	require.InDelta(t, times.WallTimeMs, times.ClusterTimeMs, 2*float64(c.world.MaxLatency.Milliseconds()))
}

func TestKeysExpireDuringASuspensionOfEverything(t *testing.T) {
	c, client := startWithHolds(t)
	c.setClockOffsets(c.machines, day)
	forEach(c.machines, func(m *machine) { m.process.SuspendedTime = day })
	for _, key := range heldKeys {
		require.False(t, client.execute(newGet(key)).Found, key)
		client.putWithTTL(key, time.Hour)
	}
	client.requireTimelyExpiry()
	c.verify()
}

func TestRepeatAppliesOnceAfterARebootUnderFastClocks(t *testing.T) {
	c, client := startWithHolds(t)
	require.Equal(t, "1", client.incrementOnce())
	forEach(c.machines, (*machine).kill)
	c.rebootUnderClockOffset(c.machines, day)
	c.operator.acceptClock()
	c.waitUntilSettled()
	require.Equal(t, "1", client.incrementOnce())
	c.operator.finishChange(newSplit(newCut("a", targetGroup)))
	c.operator.requireOwner("a/counter", targetGroup)
	require.Equal(t, "1", client.incrementOnce())
}

// A hypervisor's pause stops the uptime too. The processes have the same inputs as in the case "all jump" of
// TestWrongClocksExpireNothingEarlyAndDoNotStopExpiry, in which no key may expire.
func TestKeysExpireAfterAPauseOfAllVirtualMachinesOnlyAtClockAccept(t *testing.T) {
	c, client := startWithHolds(t)
	c.setClockOffsets(c.machines, day)
	c.runFor(time.Second)
	require.True(t, client.isFound(heldKeys[0]))
	c.operator.acceptClock()
	c.runFor(time.Second)
	require.False(t, client.isFound(heldKeys[0]))
}
