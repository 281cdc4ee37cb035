//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const day = 24 * time.Hour

// The keys of the clock tests: one for each group.
var heldKeys = []string{"a/hold", "t/hold"}

func (c *cluster) setClockOffsets(machines []*machine, offset time.Duration) {
	forEach(machines, func(m *machine) { m.setClockOffset(offset) })
}

// jumpClocks moves the wall clocks of machines by a day, for up to two seconds. A catalog that starts
// under wrong clocks may take them for an outage, so it must have a leader, and with it the time.
func (f *faultInjector) jumpClocks(machines []*machine) {
	if f.findLeader(keyspace.CatalogGroup) == nil {
		return
	}
	offset := drawElement(f.cluster, []time.Duration{day, -day})
	f.trace("clock jump of %s on %v", offset, getNames(machines))
	forEach(machines, func(m *machine) { m.process.ClockOffset += offset })
	f.runFor(f.drawDuration(time.Second))
	f.requestRandomChange()
	f.runFor(f.drawDuration(time.Second))
	forEach(machines, func(m *machine) { m.process.ClockOffset = m.clockOffset })
}

func (o *operator) acceptClock() {
	invoke(o.cluster, o.catalog, api.AcceptClock, &pb.AcceptClockRequest{})
}

// dropClockExchanges keeps group from exchanging its time with the catalog until the faults end.
func (c *cluster) dropClockExchanges(group keyspace.GroupID) {
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		return simworld.Fate{Drop: c.isMember(frame.From, group) && matchCall(api.ExchangeClock.Name)(c, frame)}
	}
}

// restartOnOwnClocks restarts group under wall clocks with offset, after [cluster.dropClockExchanges].
func (c *cluster) restartOnOwnClocks(group keyspace.GroupID, offset time.Duration) {
	c.dropClockExchanges(group)
	c.restartUnderClockOffset(c.groups[group], offset)
}

// restartOnWrongBootClocks is restartOnOwnClocks for an offset that a group takes only if its boot clocks have it too.
func (c *cluster) restartOnWrongBootClocks(group keyspace.GroupID, offset time.Duration) {
	c.enableBootIDs()
	forEach(c.groups[group], func(m *machine) { m.uptimeOffset = offset })
	c.restartOnOwnClocks(group, offset)
}

func (c *cluster) restartUnderClockOffset(machines []*machine, offset time.Duration) {
	forEach(machines, (*machine).kill)
	c.setClockOffsets(machines, offset)
	forEach(machines, (*machine).start)
	c.waitUntilSettled()
}

func (k *client) putWithTTL(key string, ttl time.Duration) {
	put := newPut(key, "held")
	put.Expiry = ttl.Milliseconds()
	k.execute(put)
}

// isFound first writes next to key, which advances the log time of its group.
func (k *client) isFound(key string) bool {
	k.execute(newPut(key+"/other", "value"))
	return k.execute(newGet(key)).Found
}

// startWithHolds returns a cluster whose groups each have one of heldKeys, with a TTL of an hour.
func startWithHolds(t *testing.T) (*cluster, *client) {
	c, client := startWithValue(t, "")
	c.operator.finishChange(newSplit(newCut("t", targetGroup)))
	for _, key := range heldKeys {
		client.putWithTTL(key, time.Hour)
	}
	return c, client
}

// requireTimelyExpiry requires that the holds exist, and that new keys live for their TTL.
func (k *client) requireTimelyExpiry() {
	c := k.cluster
	c.t.Helper()
	for _, key := range heldKeys {
		require.True(c.t, k.isFound(key), key)
		k.putWithTTL(key+"/short", time.Second)
		c.runFor(900 * time.Millisecond)
		require.True(c.t, k.isFound(key+"/short"), key)
		c.runFor(200 * time.Millisecond)
		require.False(c.t, k.isFound(key+"/short"), key)
	}
}

func TestWrongClocksExpireNothingEarlyAndDoNotStopExpiry(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(c *cluster, offset time.Duration){
		"two of a group jump": func(c *cluster, offset time.Duration) {
			c.setClockOffsets(c.groups[sourceGroup][:2], offset)
		},
		"all jump": func(c *cluster, offset time.Duration) { c.setClockOffsets(c.machines, offset) },
		"all jump and restart in turn": func(c *cluster, offset time.Duration) {
			for index := range c.machines {
				c.restartUnderClockOffset(c.machines[index:index+1], offset)
			}
		},
		"a group restarts": func(c *cluster, offset time.Duration) {
			c.restartUnderClockOffset(c.groups[sourceGroup], offset)
		},
		"a group restarts and hears late from the catalog": func(c *cluster, offset time.Duration) {
			c.block(c.endpoints, getNames(c.groups[sourceGroup]))
			c.world.After(500*time.Millisecond, c.world.Heal)
			forEach(c.groups[sourceGroup], (*machine).kill)
			c.setClockOffsets(c.groups[sourceGroup], offset)
			forEach(c.groups[sourceGroup], (*machine).start)
			c.clients[0].isFound(heldKeys[0])
		},
		"the catalog and a group restart": func(c *cluster, offset time.Duration) {
			c.restartUnderClockOffset(c.machines[:6], offset)
		},
	} {
		for _, offset := range []time.Duration{day, -day} {
			t.Run(fmt.Sprintf("%s by %s", name, offset), func(t *testing.T) {
				c, client := startWithHolds(t)
				injectFault(c, offset)
				c.runFor(time.Second)
				client.requireTimelyExpiry()
				c.setClockOffsets(c.machines, 0)
				c.operator.finishChange(newSplit(newCut("m", targetGroup)))
				client.requireTimelyExpiry()
				c.verify()
			})
		}
	}
}

// The catalog has been idle, while the groups' log times have advanced.
func TestRestartOfEverythingUnderSlowClocksDoesNotStopExpiry(t *testing.T) {
	c, client := startWithHolds(t)
	c.runFor(70 * time.Second)
	client.requireTimelyExpiry()
	c.restartUnderClockOffset(c.machines, -day)
	c.operator.finishChange(newSplit(newCut("m", targetGroup)))
	c.operator.requireOwner("m", targetGroup)
	c.runFor(20 * time.Second)
	client.requireTimelyExpiry()
	c.verify()
}

// Processes cannot tell a suspension of everything from a jump of every wall clock.
func TestAcceptedJumpExpiresKeysInEveryGroup(t *testing.T) {
	c, client := startWithHolds(t)
	c.setClockOffsets(c.machines, day)
	c.runFor(time.Second)
	times := invoke(c, c.operator.catalog, api.AcceptClock, &pb.AcceptClockRequest{DryRun: true})
	require.InDelta(t, day.Milliseconds(), times.WallTimeMs-times.ClusterTimeMs, 10)
	require.True(t, client.isFound(heldKeys[0]))

	c.operator.acceptClock()
	c.runFor(time.Second)
	for _, key := range heldKeys {
		require.False(t, client.execute(newGet(key)).Found, key)
		client.putWithTTL(key, time.Hour)
	}
	client.requireTimelyExpiry()
	c.verify()
}

// The group restarts under wrong clocks while it reaches no catalog, which looks like an outage to it.
func TestWrongTimeOfOneGroupReachesNoOther(t *testing.T) {
	c, client := startWithHolds(t)
	c.restartOnWrongBootClocks(sourceGroup, day)
	require.False(t, client.isFound(heldKeys[0]))
	c.world.Intercept = nil
	c.restartUnderClockOffset(slices.Concat(c.groups[keyspace.CatalogGroup], c.groups[targetGroup]), 0)
	require.True(t, client.isFound(heldKeys[1]))

	c.operator.commitChange(newSplit(newCut("m", targetGroup)))
	c.waitForPhase(pb.HandoffReport_CANCELLED)
	require.True(t, client.isFound(heldKeys[1]))
	c.verify()
}

// The source's log time is then a day ahead of the clocks, and over a minute ahead of the target's, which was down.
func TestRefusedMoveIsCancelledAfterTheTimeStepsBack(t *testing.T) {
	c, client := startWithValue(t, "")
	forEach(c.groups[targetGroup], (*machine).kill)
	c.runFor(70 * time.Second)
	client.execute(newPut(movedKey, "advances the log time"))
	c.setClockOffsets(c.machines, -day)
	c.runFor(time.Second)
	invoke(c, c.operator.catalog, api.AcceptClock, &pb.AcceptClockRequest{AllowLaggingGroups: true})
	c.runFor(time.Second)
	forEach(c.groups[targetGroup], (*machine).start)
	c.waitUntilSettled()
	c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
	c.waitForPhase(pb.HandoffReport_CANCELLED)
	c.verify()
}

func TestClientsWithWrongClocksFailNoOperation(t *testing.T) {
	c, _ := startWithHolds(t)
	for _, offset := range []time.Duration{-day, -299 * time.Second, 59 * time.Second, day} {
		k := c.newClientWithClockOffset(offset)
		k.startWorkers(4, 20*time.Millisecond, clientTimeout, func() wire.Operation {
			return newIncrement(drawElement(c, heldKeys) + "/counter")
		})
	}
	c.runFor(time.Second)
	c.setClockOffsets(c.machines, day)
	c.runFor(2 * time.Second)
	c.verify()
	for _, k := range c.clients {
		require.Empty(t, k.failures, k.name)
	}
}

func TestClientOfGroupsWhoseTimesDifferFailsNoOperation(t *testing.T) {
	c, client := startWithHolds(t)
	c.restartOnWrongBootClocks(sourceGroup, day)
	client.startWorkers(20, 10*time.Millisecond, clientTimeout, func() wire.Operation {
		return newIncrement(drawElement(c, heldKeys) + "/counter")
	})
	c.runFor(3 * time.Second)
	c.verify()
	require.Empty(t, client.failures)
}
