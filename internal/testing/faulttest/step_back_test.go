//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/access/dispatch"
	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
)

const shortTTL = time.Second

// writeFor keeps the group of key busy, so that its log time follows its clock.
func (k *client) writeFor(key string, duration time.Duration) {
	for end := k.cluster.world.Now() + duration; k.cluster.world.Now() < end; {
		k.execute(newPut(key, "busy"))
		k.cluster.runFor(37 * time.Millisecond)
	}
}

// checkShortTTLs writes keys of both groups, and returns an error if one expires during change.
func (k *client) checkShortTTLs(change func()) error {
	c := k.cluster
	keys := []string{"a/short", "t/short"}
	for _, key := range keys {
		k.putWithTTL(key, shortTTL)
	}
	startTime := c.world.Now()
	change()
	for _, key := range keys {
		isFound := k.isFound(key)
		require.Less(c.t, c.world.Now()-startTime, shortTTL)
		if !isFound {
			return fmt.Errorf("%s expired before its TTL", key)
		}
	}
	return nil
}

func TestLogTimesStopTogetherAtAStepBack(t *testing.T) {
	t.Parallel()
	for _, busyKey := range []string{"a/busy", "t/busy"} {
		for _, idleTime := range []time.Duration{3100 * time.Millisecond, 5250 * time.Millisecond, 8499 * time.Millisecond} {
			t.Run(fmt.Sprint(busyKey, " for ", idleTime), func(t *testing.T) {
				c, client := startWithHolds(t)
				c.setClockOffsets(c.machines, -time.Hour)
				client.writeFor(busyKey, idleTime)
				c.operator.acceptClock()
				client.writeFor(busyKey, 3*time.Second)
				require.NoError(t, client.checkShortTTLs(func() {
					submitted := c.newTransactionClient("").startTransaction(
						newGet("a/short"), newGet("t/short"), newPut("a/key", "value"))
					c.waitUntil("the transaction", func() bool { return submitted.isDone })
					require.NoError(t, submitted.err)
					require.Equal(t, wire.StatusOK, submitted.Status)
					c.operator.finishChange(newMove("a", targetGroup))
					c.operator.requireOwner("a", targetGroup)
				}))
			})
		}
	}
}

func TestGroupThatMissesAStepBackExpiresNoKeyOfAnother(t *testing.T) {
	t.Parallel()
	for key, group := range map[string]keyspace.GroupID{"a": targetGroup, "t": sourceGroup} {
		t.Run(key, func(t *testing.T) {
			c, client := startWithHolds(t)
			c.setClockOffsets(c.machines, -time.Hour)
			c.runFor(time.Second)
			c.dropClockExchanges(targetGroup)
			c.operator.acceptClock()
			client.writeFor("t/busy", 6*time.Second)
			c.world.Intercept = nil
			c.runFor(time.Second)
			require.NoError(t, client.checkShortTTLs(func() {
				c.operator.requestChange(newMove(key, group), time.Second)
				c.runFor(shortTTL / 2)
			}))
		})
	}
}

// The catalog's last entry precedes that of the busy group.
func TestMoveAfterARebootUnderSlowClocksExpiresNoKey(t *testing.T) {
	c, client := startWithHolds(t)
	client.writeFor("t/busy", 8*time.Second)
	c.restartUnderClockOffset(c.machines, -day)
	require.NoError(t, client.checkShortTTLs(func() { c.operator.finishChange(newMove("a", targetGroup)) }))
}

// The catalog starts its timeline without the busy group, whose log time is then ahead.
func TestMoveAfterALateRebootUnderSlowClocksExpiresNoKey(t *testing.T) {
	t.Parallel()
	for key, group := range map[string]keyspace.GroupID{"a": targetGroup, "t": sourceGroup} {
		t.Run(key, func(t *testing.T) {
			c, client := startWithHolds(t)
			client.writeFor("t/busy", 8*time.Second)
			c.dropClockExchanges(targetGroup)
			forEach(c.machines, (*machine).kill)
			c.setClockOffsets(c.machines, -day)
			forEach(c.machines, (*machine).start)
			c.waitForLeader(sourceGroup)
			c.world.Intercept = nil
			c.waitUntilSettled()
			require.NoError(t, client.checkShortTTLs(func() {
				c.operator.requestChange(newMove(key, group), time.Second)
				c.runFor(shortTTL / 2)
			}))
		})
	}
}

// The move is in the last second of the busy group's lead, so its source does not refuse it.
func TestMoveAtTheEndOfALeadExpiresNoKey(t *testing.T) {
	t.Parallel()
	t.Run("to the group with the lead", func(t *testing.T) { moveAtTheEndOfALead(t, "a", targetGroup) })
	t.Run("from that group", func(t *testing.T) { moveAtTheEndOfALead(t, "t", sourceGroup) })
}

func moveAtTheEndOfALead(t *testing.T, key string, group keyspace.GroupID) {
	const lead, ttl, margin = 900 * time.Millisecond, 700 * time.Millisecond, 50 * time.Millisecond
	const longTTL = lead - margin/2 // A move expires it early unless it waits for nearly the whole lead.
	c, client := startWithHolds(t)
	client.writeFor("t/busy", 8*time.Second)
	c.dropClockExchanges(targetGroup)
	forEach(c.machines, (*machine).kill)
	c.setClockOffsets(c.machines, -day)
	forEach(c.machines, (*machine).start)
	c.waitForLeader(sourceGroup)
	c.world.Intercept = nil
	c.waitUntilSettled()
	readExpiry := func(key string) int64 {
		client.putWithTTL(key, ttl)
		return client.execute(newGet(key)).ExpiresAt
	}
	difference := time.Duration(readExpiry("t/probe")-readExpiry("a/probe")) * time.Millisecond
	require.Greater(t, difference, lead)
	c.runFor(difference - lead)

	startTime := c.world.Now()
	client.putWithTTL("a/short", ttl)
	client.putWithTTL("a/long", longTTL)
	c.operator.requestChange(newMove(key, group), time.Second)
	requireFoundFor := func(expiringKey string, duration time.Duration) {
		for c.world.Now()-startTime < duration {
			require.True(t, client.isFound(expiringKey), "%s has expired within %s", expiringKey, c.world.Now()-startTime)
			c.runFor(margin / 5)
		}
	}
	requireFoundFor("a/short", ttl-margin)
	requireFoundFor("a/long", longTTL-margin)
	c.waitUntilSettled()
	route, _ := c.findView().Routes().Find([]byte(key))
	require.Equal(t, group, route.Group)
}

func TestGatewayThatMissesAStepBackDeletesNoKey(t *testing.T) {
	c, client := startWithHolds(t)
	gateway := c.newScriptClient()
	var timeLead dispatch.TimeLeadTracker
	gateway.engine = dispatch.New(dispatch.Config{
		Platform: gateway.process, Network: gateway.process, Endpoints: c.endpoints, TimeLead: &timeLead,
	})
	gateway.startCoordinator()
	gateway.startCombiner()
	gateway.combiner.GetTimeLead = timeLead.Get
	gateway.execute(newPut("a/key", "value"))
	c.disconnect([]string{gateway.name}, slices.Clone(c.endpoints))
	c.setClockOffsets(c.machines, -time.Hour)
	c.runFor(time.Second)
	c.operator.acceptClock()
	c.runFor(3 * time.Second)

	clusterTime := gateway.process.WallTime().Add(-time.Hour)
	for _, testCase := range []struct {
		delay         time.Duration
		expectedCount int
	}{{10 * time.Minute, 1}, {-time.Second, 0}} {
		job := newScriptJob(`redis.call('SET', KEYS[1], 'value')
redis.call('PEXPIREAT', KEYS[1], ARGV[1])
return redis.call('EXISTS', KEYS[1])`, []string{"a/key"}, fmt.Sprint(clusterTime.Add(testCase.delay).UnixMilli()))
		isDone := false
		job.done = func(*scriptJob) { isDone = true }
		gateway.submitJobs(time.Second, job)
		c.waitUntil("the script", func() bool { return isDone })
		require.NoError(t, job.err)
		require.Equal(t, fmt.Sprintf(":%d\r\n", testCase.expectedCount), job.reply)
		require.Equal(t, testCase.expectedCount == 1, client.isFound("a/key"))
	}
}
