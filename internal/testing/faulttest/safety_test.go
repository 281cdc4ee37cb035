//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// startWithValue returns a cluster in which movedKey has value, and the client that wrote it.
func startWithValue(t *testing.T, value string) (*cluster, *client) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1})
	writer := c.newClient()
	writer.execute(newPut(movedKey, value))
	return c, writer
}

func TestRetryAcrossAMoveAppliesOnce(t *testing.T) {
	c, client := startWithValue(t, "0")
	lostReplyCount := 0
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		isReply := frame.Kind == transport.KindData && frame.To == client.name
		if isReply {
			lostReplyCount++
		}
		return simworld.Fate{Reset: isReply}
	}
	increment := client.start(newIncrement(movedKey))
	c.waitUntil("a lost reply", func() bool { return lostReplyCount > 0 })
	c.newClient().requireValue(movedKey, "1")
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	require.False(t, increment.isDone)

	c.endFaults()
	require.Equal(t, "1", string(client.wait(increment).Value))
	client.requireValue(movedKey, "1")
	c.verify()
}

// The source's leader is paused before it learns of the move, so only its leadership check stands
// between a stale client and the old value.
func TestDeposedSourceLeaderServesNoStaleRead(t *testing.T) {
	c, staleClient := startWithValue(t, "old")
	deposed := c.waitForLeader(sourceGroup)
	deposed.setPaused(true)
	c.disconnect([]string{deposed.name}, c.getOtherNames(deposed))
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	c.newClient().execute(newPut(movedKey, "new"))

	require.True(t, deposed.server.IsLeader())
	read := staleClient.start(newGet(movedKey))
	c.runFor(5 * time.Millisecond)
	deposed.setPaused(false)
	require.Equal(t, "new", string(staleClient.wait(read).Value))
	c.verify()
}

func TestReadHeldAcrossAMoveChecksOwnershipAgain(t *testing.T) {
	c, client := startWithValue(t, "old")
	process := c.waitForLeader(sourceGroup).process
	process.SetStalled("read", true)
	read := client.start(newGet(movedKey))
	scan := client.start(wire.Operation{Opcode: wire.OpScan, Key: []byte(movedKey), Options: wire.Options{Limit: 1}})
	c.runFor(10 * time.Millisecond)
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	require.False(t, read.isDone || scan.isDone)

	process.SetStalled("read", false)
	require.Equal(t, "old", string(client.wait(read).Value))
	require.Contains(t, string(client.wait(scan).Value), "old")
	c.verify()
}

// The write passes the arrival check, but follows Release in the log.
func TestWriteBehindTheFenceIsRedirected(t *testing.T) {
	c, client := startWithValue(t, "0")
	c.operator.finishChange(newSplit(newCut(movedKey, sourceGroup)))
	sourceNames := getNames(c.groups[sourceGroup])
	targetNames := getNames(c.groups[targetGroup])
	c.block(targetNames, sourceNames)
	c.operator.commitChange(newMove(movedKey, targetGroup))
	c.runFor(20 * time.Millisecond)
	client.requireValue(movedKey, "0") // The client learns the handoff's generation.

	process := c.waitForLeader(sourceGroup).process
	process.SetStalled("apply", true)
	c.endFaults()
	c.waitForPhase(pb.HandoffReport_RELEASED) // On the followers.
	redirectCount := client.engine.Counters().Redirects
	increment := client.start(newIncrement(movedKey))
	c.runFor(10 * time.Millisecond)
	require.Equal(t, redirectCount, client.engine.Counters().Redirects)

	process.SetStalled("apply", false)
	require.Equal(t, "1", string(client.wait(increment).Value))
	require.Greater(t, client.engine.Counters().Redirects, redirectCount)
	c.verify()
}

func TestExpiredKeyStaysExpiredUnderTheTargetsSlowerClock(t *testing.T) {
	c, client := startWithValue(t, "")
	c.restartOnOwnClocks(targetGroup, -20*time.Second)
	put := newPut(movedKey, "expiring")
	put.Expiry = 200
	client.execute(put)
	c.runFor(210 * time.Millisecond)
	require.False(t, client.execute(newGet(movedKey)).Found)
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	require.False(t, client.execute(newGet(movedKey)).Found)
	c.verify()
}

func TestOneWrongClockExpiresNothing(t *testing.T) {
	c, client := startWithValue(t, "")
	put := newPut(movedKey, "expiring")
	put.Expiry = time.Minute.Milliseconds()
	client.execute(put)
	c.waitForLeader(sourceGroup).setClockOffset(time.Hour)
	c.waitForLeader(targetGroup).setClockOffset(time.Hour)
	client.execute(newPut(formatKey(0), "advances the log time"))
	c.runFor(time.Second)
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	client.execute(newPut(formatKey(4), "advances the log time"))
	client.requireValue(movedKey, "expiring")
	c.verify()
}

// A write is on two replicas. One loses it and the other is down, so the two that run must not
// elect a leader.
func TestReplicaThatLostAWriteDoesNotElectALeaderWithoutIt(t *testing.T) {
	t.Parallel()
	for _, damage := range []string{"wiped", "rolled back"} {
		t.Run(damage, func(t *testing.T) {
			c, client := startWithValue(t, "old")
			leader := c.waitForLeader(sourceGroup)
			followers := c.getFollowers(sourceGroup)
			c.runFor(20 * time.Millisecond)
			disk := followers[0].copyDisk(true)
			if damage == "wiped" {
				disk = vfs.NewCrashableMem()
			}
			c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
				return simworld.Fate{Reset: frame.From == leader.name && frame.To == followers[1].name}
			}
			client.execute(newPut(movedKey, "new"))
			leader.kill()
			followers[0].replaceDisk(disk)
			followers[0].start()
			read := client.start(newGet(movedKey))
			c.runFor(5 * time.Second)
			require.False(t, read.isDone, "a read returned %q", read.result.Value)

			c.endFaults()
			require.Equal(t, "new", string(client.wait(read).Value))
			c.verify()
		})
	}
}

// A node is cut off but runs on, and an empty node takes its name at another address. If both acted
// as one replica, each could form a majority with one of the other two.
func TestEmptyNodeWithTheNameOfAMemberFormsNoSecondMajority(t *testing.T) {
	c, writer := startWithValue(t, "old")
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	leader := c.waitForLeader(targetGroup)
	followers := c.getFollowers(targetGroup)
	original := followers[0]
	otherFollower := followers[1]
	duplicate := c.addMachine("duplicate", targetGroup)
	duplicate.nodeName = original.name
	c.disconnect([]string{original.name}, c.getOtherNames(original))
	duplicate.start()
	c.runFor(6 * time.Second)

	reader := c.newClient()
	reader.requireValue(movedKey, "old")
	c.world.Heal()
	side := []string{original.name, otherFollower.name, reader.name}
	c.disconnect(side, append(c.getOtherNames(original, otherFollower), writer.name))
	c.runFor(5 * time.Second)
	writer.submit(newPut(movedKey, "new"), 3*time.Second, nil)
	c.runFor(3 * time.Second)
	reader.submit(newGet(movedKey), 3*time.Second, nil)
	c.runFor(3 * time.Second)
	require.False(t, leader.server.IsLeader() && otherFollower.server.IsLeader(), "the group has two leaders")

	c.removeMachine(duplicate)
	c.verify()
}

func TestAcknowledgedWriteSurvivesAFullPowerLoss(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.operator.finishChange(newSplit(newCut(movedKey, targetGroup)))
	client.execute(newPut(movedKey, "new"))
	forEach(c.machines, (*machine).powerOff)
	c.endFaults()
	client.requireValue(movedKey, "new")
	c.verify()
}

// The scheduler dies right after it has recorded a split of its own, and the load then shifts.
func TestRecordedSplitIsExecutedAfterItsSchedulerDies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, capacityLimit: 500})
	firstIndex := 0
	c.newClient().startWorkers(16, 30*time.Millisecond, time.Second, func() wire.Operation {
		return newIncrement(formatKey(firstIndex + c.random.IntN(200)))
	})
	c.waitUntil("a split", func() bool { return c.findView().Version() > 1 })
	handoffs := c.findView().ListHandoffs()
	require.NotEmpty(t, handoffs)
	c.findLeader(keyspace.CatalogGroup).kill()
	firstIndex = 500
	c.runFor(time.Second)
	c.verify()
	require.True(t,
		c.observer.handoffs[handoffID{handoffs[0].Generation, string(handoffs[0].Start)}].phases[pb.HandoffReport_DELETED])
}
