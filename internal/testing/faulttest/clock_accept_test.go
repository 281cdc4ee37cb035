//go:build !race

package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/watch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
)

// The target group is down for as long as the cluster time is ahead.
func TestRestartDoesNotUndoAnAcceptedStepBack(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*cluster, []*machine, time.Duration){
		"of the machines": (*cluster).rebootUnderClockOffset,
		"of the processes": func(c *cluster, machines []*machine, offset time.Duration) {
			c.runFor(timing.AnchorUpdateDelay) // The command waits for that long.
			c.restartUnderClockOffset(machines, offset)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, client := startWithHoldsAndAnchors(t)
			forEach(c.machines, func(m *machine) { m.maxUnattendedOutage = 15 * time.Minute })
			forEach(c.groups[targetGroup], (*machine).kill)
			c.setClockOffsets(c.machines, day)
			c.runFor(time.Second)
			c.operator.acceptClock()
			c.runFor(25 * time.Second) // The catalog records the time.
			c.setClockOffsets(c.machines, 0)
			c.runFor(time.Second)
			invoke(c, c.operator.catalog, api.AcceptClock, &pb.AcceptClockRequest{AllowLaggingGroups: true})
			restart(c, c.machines, 0)
			c.waitUntilSettled()
			require.True(t, client.isFound(heldKeys[1]))
		})
	}
}

func TestPresentStatesTheAcceptedTime(t *testing.T) {
	c, _ := startWithValue(t, "0")
	c.startArchiveReader()
	k := c.newFeedClient(transport.RoleAdmin, "")
	finder := watch.NewPresentFinder(&k.config, watch.Cursor{FeedID: c.readStatus().Feeds[0].Archive.ID})
	findAcceptedTime := func() (foundMs int64) {
		isDone := false
		finder.Find(func(_ wire.Stamp, _, acceptedMs int64, err error) {
			require.NoError(t, err)
			foundMs = acceptedMs
			isDone = true
		})
		c.waitUntil("the present", func() bool { return isDone })
		return foundMs
	}
	require.Zero(t, findAcceptedTime())
	c.setClockOffsets(c.machines, -10*time.Second)
	c.runFor(time.Second)
	step := invoke(c, c.operator.catalog, api.AcceptClock, &pb.AcceptClockRequest{})
	require.Less(t, step.WallTimeMs, step.ClusterTimeMs)
	c.runFor(time.Second)
	require.Equal(t, step.WallTimeMs, findAcceptedTime())
}

// The catalog starts without the written group, so its timeline begins at its own last entry, before the first write.
func TestEventsShowTheStepBackOfARebootUnderSlowClocks(t *testing.T) {
	require.Negative(t, measureEventGapMs(t, func(c *cluster) {
		c.dropClockExchanges(sourceGroup)
		c.rebootUnderClockOffset(c.machines, -day)
		c.waitForLeader(keyspace.CatalogGroup)
		c.world.Intercept = nil
	}))
}

// The catalog hears from the written group, so its timeline begins at that group's last entry.
func TestEventsShowNoStepBackOfARebootWithAllGroups(t *testing.T) {
	gapMs := measureEventGapMs(t, func(c *cluster) { c.rebootUnderClockOffset(c.machines, -day) })
	require.GreaterOrEqual(t, gapMs, int64(0))
	require.Less(t, gapMs, time.Minute.Milliseconds())
}

// measureEventGapMs returns the cluster time from the event of a write before reboot to that of a write after it.
func measureEventGapMs(t *testing.T, reboot func(*cluster)) int64 {
	c, client := startWithValue(t, "0")
	reader := c.startArchiveReader()
	c.runFor(12 * time.Second)
	client.execute(newPut(movedKey, "before"))
	reboot(c)
	c.waitUntilSettled()
	client.execute(newPut(movedKey, "after"))
	timesMs := map[string]int64{}
	c.waitUntil("both events", func() bool {
		for _, event := range reader.events {
			timesMs[string(event.Value)] = event.Stamp.GetTime() - event.LeadMs
		}
		return timesMs["after"] != 0 || reader.err != nil
	})
	require.NoError(t, reader.err)
	require.Contains(t, timesMs, "before")
	return timesMs["after"] - timesMs["before"]
}

func TestForcedCatalogWaitsForClockAccept(t *testing.T) {
	c, client := startWithHoldsAndAnchors(t)
	survivor := c.groups[keyspace.CatalogGroup][0]
	forEach(c.machines, (*machine).kill)
	c.rebootUnderClockOffset(slices.Concat([]*machine{survivor}, c.machines[len(c.endpoints):]), day)
	c.runFor(4 * time.Second)
	survivor.forceLog()
	c.requireWaitForClockAccept()
	c.operator.acceptClock()
	c.waitForLeader(keyspace.CatalogGroup)
	c.recoverCluster()
	require.False(t, client.isFound(heldKeys[0]))
}

func TestForcedGroupDoesNotConfirmFastClocks(t *testing.T) {
	c, _ := startWithHoldsAndAnchors(t)
	survivor := c.groups[sourceGroup][0]
	forEach(c.machines, (*machine).kill)
	c.rebootUnderClockOffset(slices.Concat([]*machine{survivor}, c.groups[keyspace.CatalogGroup]), day)
	c.runFor(4 * time.Second)
	survivor.forceLog()
	c.requireWaitForClockAccept()
}
