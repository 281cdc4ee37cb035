//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

// clientTimeout is the deadline of operations that are expected not to fail.
const clientTimeout = time.Second

// splitRepeatedly makes splitCount cuts, one per interval, and gives the pieces to the groups in turn.
func (c *cluster) splitRepeatedly(splitCount int, interval time.Duration) {
	c.t.Helper()
	for index := 1; index <= splitCount; index++ {
		nextTime := c.world.Now() + interval
		c.operator.commitChange(newSplit(newCut(formatKey(index), keyspace.GroupID(1+index%c.groupCount))))
		c.runFor(max(nextTime-c.world.Now(), 0))
	}
}

func TestStalledHandoffIsCancelledAndCanBeRepeated(t *testing.T) {
	c, client := startWithValue(t, "0")
	client.startWorkers(2, 200*time.Millisecond, clientTimeout, c.newMixedOperations(stepKeyCount))
	c.disconnect(getNames(c.groups[sourceGroup]), getNames(c.groups[targetGroup]))
	c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
	c.waitForPhase(pb.HandoffReport_CANCELLED)
	c.runFor(10 * time.Second)
	c.operator.requireOwner(movedKey, sourceGroup)

	c.endFaults()
	c.operator.finishChange(newMove(movedKey, targetGroup))
	c.verify()
	c.operator.requireOwner(movedKey, targetGroup)
	require.Empty(t, client.failures)
}

func TestHandoffResumesAfterALongOutageOfItsSource(t *testing.T) {
	t.Parallel()
	c := startMove(t, 1, step{name: "after acquire", phase: pb.HandoffReport_ACQUIRED})
	forEach(c.groups[sourceGroup], func(m *machine) { m.setPaused(true) })
	c.runFor(20 * time.Second)
	require.False(t, c.observer.hasReached(pb.HandoffReport_IMPORTED))
	c.endFaults()
	c.operator.finishChange(newSplit(newCut(formatKey(7), sourceGroup)))
	c.verify()
	require.Empty(t, c.clients[1].failures)
}

func TestWritersSeeNoErrorThroughSplitsAndMerges(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const splitCount = 100
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
	for range 8 {
		c.newClient().startWorkers(32, 400*time.Millisecond, clientTimeout, func() wire.Operation {
			return newIncrement(formatKey(c.random.IntN(splitCount + 20)))
		})
	}
	for index := 1; index <= splitCount; index++ {
		c.operator.finishChange(newSplit(newCut(formatKey(index), keyspace.GroupID(1+index%3))))
		if index%10 == 0 {
			c.operator.finishChange(newMerge(formatKey(index - 1)))
		}
	}
	c.verify()
	require.GreaterOrEqual(t, c.observer.countHandoffs(pb.HandoffReport_DELETED), splitCount)
	for _, client := range c.clients {
		require.Empty(t, client.failures)
	}
}

func TestMoveEndsUnderWritesTenTimesAsFastAsItsCopy(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const keyCount, valueSize = 32, 4 << 10
	c := startCluster(t, clusterOptions{seed: 1})
	c.loadBulkData(keyCount, valueSize)
	copiedBytes := 0
	c.world.Intercept = func(frame simworld.Frame) (fate simworld.Fate) {
		if isSourceReply(c, frame) {
			copiedBytes += len(frame.Payload)
			fate.Delay = 100 * time.Millisecond
		}
		return fate
	}
	client := c.newClient()
	client.startWorkers(32, 5*time.Millisecond, clientTimeout, func() wire.Operation {
		return newPut(formatKey(c.random.IntN(keyCount))+"/bulk", fmt.Sprintf("%*x", valueSize, c.random.Uint64()))
	})
	c.operator.commitChange(newMove(movedKey, targetGroup))
	c.waitForPhase(pb.HandoffReport_DELETED)
	require.Greater(t, client.successCount*valueSize, 10*copiedBytes)
	c.verify()
	require.Empty(t, client.failures)
	require.Less(t, client.highestLatency, 400*time.Millisecond)
}

func TestFollowerCatchesUpWithManySplits(t *testing.T) {
	t.Parallel()
	const splitCount = 50
	c := startCluster(t, clusterOptions{seed: 1, logLimits: tinyLogLimits})
	c.loadBulkData(splitCount, 1<<10)
	stopped := c.getFollowers(sourceGroup)[0]
	stopped.kill()
	c.splitRepeatedly(splitCount, 0)
	c.waitUntilSettled()

	startTime := c.world.Now()
	stopped.start()
	c.waitUntilSettled()
	require.Less(t, c.world.Now()-startTime, 2*time.Second)
	require.Positive(t, c.logs.getCount("installed a snapshot"))
	c.verify()
}

func TestRedirectsSufficeWhileTheCatalogIsSlow(t *testing.T) {
	c, client := startWithValue(t, "0")
	c.world.Intercept = func(frame simworld.Frame) (fate simworld.Fate) {
		if frame.To == client.name && c.isMember(frame.From, keyspace.CatalogGroup) {
			fate.Delay = 5 * time.Second
		}
		return fate
	}
	client.startWorkers(8, 20*time.Millisecond, clientTimeout, c.newMixedOperations(stepKeyCount))
	c.splitRepeatedly(stepKeyCount, 100*time.Millisecond)
	c.verify()
	require.Empty(t, client.failures)
	require.Positive(t, client.engine.Counters().Redirects)
}

func TestStaleClientReachesEveryPieceWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	const pieceCount = 16
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 4})
	client := c.newClient()
	client.execute(newGet(formatKey(0)))
	c.disconnect([]string{client.name}, c.endpoints)
	var cuts []*pb.RouteCut
	for index := 1; index < pieceCount; index++ {
		cuts = append(cuts, newCut(formatKey(index), keyspace.GroupID(1+index%4)))
	}
	c.operator.finishChange(newSplit(cuts...))
	for index := range pieceCount {
		client.execute(newIncrement(formatKey(index)))
	}
	require.EqualValues(t, 1, client.engine.Counters().Redirects, "one redirect carries every piece")
	c.verify()
}

func TestReadsAndScansFinishDuringContinuousSplits(t *testing.T) {
	t.Parallel()
	const keyCount = 30
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
	c.loadBulkData(keyCount, 1<<10)
	client := c.newClient()
	client.startWorkers(4, 20*time.Millisecond, clientTimeout, c.newMixedOperations(keyCount))
	client.startWorkers(2, 20*time.Millisecond, clientTimeout, func() wire.Operation {
		return wire.Operation{
			Opcode: wire.OpScan, Key: []byte(formatKey(c.random.IntN(keyCount))), Options: wire.Options{Limit: 10},
		}
	})
	c.splitRepeatedly(keyCount, 100*time.Millisecond)
	c.verify()
	require.Empty(t, client.failures)
}

func TestColdClientsDuringASplitStormLoadTheCatalogLittle(t *testing.T) {
	t.Parallel()
	const clientCount, splitCount = 1000, 30
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 3})
	for index := range clientCount {
		client := c.newClient()
		c.world.After(c.drawDuration(500*time.Millisecond), func() {
			client.submit(newIncrement(fmt.Sprintf("%s/%d", formatKey(index%splitCount), index)), clientTimeout, nil)
		})
	}
	c.splitRepeatedly(splitCount, 20*time.Millisecond)
	c.verify()
	require.Len(t, c.operator.listRoutes(0), splitCount+1)
	for _, client := range c.clients[:clientCount] {
		require.Equal(t, 1, client.successCount)
		require.EqualValues(t, 1, client.engine.Counters().Lookups)
	}
}

func TestClientKeepsItsNewerRouteWhileTheTargetDoesNotApply(t *testing.T) {
	c, client := startWithValue(t, "old")
	c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
	c.waitForPhase(pb.HandoffReport_RELEASED)
	setStalled := func(isStalled bool) {
		forEach(c.groups[targetGroup], func(m *machine) { m.process.SetStalled("apply", isStalled) })
	}
	setStalled(true)
	c.runFor(5 * time.Millisecond)
	var receivers []string
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if frame.Kind == transport.KindData && frame.From == client.name {
			receivers = append(receivers, frame.To)
		}
		return simworld.Fate{}
	}
	read := client.start(newGet(movedKey))
	c.runFor(3 * time.Second)
	require.False(t, read.isDone)

	setStalled(false)
	require.Equal(t, "old", string(client.wait(read).Value))
	require.True(t, c.isMember(receivers[0], sourceGroup))
	require.False(t, slices.ContainsFunc(receivers[1:], func(name string) bool { return c.isMember(name, sourceGroup) }),
		"requests went to %v", receivers)
	c.verify()
}

// An idle group writes nothing after the entry that removes a replica. Unless it also records that
// the entry is committed, it restarts in the old configuration and waits for the removed replica.
func TestIdleGroupRestartsAfterAReplacement(t *testing.T) {
	c, client := startWithValue(t, "old")
	replaced := c.getFollowers(sourceGroup)[0]
	c.operator.finishReplacement(replaced, c.operator.startReplacement(replaced))
	forEach(c.groups[sourceGroup], (*machine).powerOff)
	c.endFaults()
	client.requireValue(movedKey, "old")
	c.verify()
}

// A key of the scanned span becomes due every millisecond, which is faster than an entry commits.
func TestScanFinishesWhileItsKeysExpire(t *testing.T) {
	c, client := startWithValue(t, "0")
	const keyCount = 3000
	for index := range keyCount {
		hold := newPut(formatKey(index), "hold")
		hold.Expiry = 1000 + int64(index)
		require.NoError(t, client.engine.Submit(&hold, client.process.Monotonic()+time.Second,
			func(_ uint64, _ *wire.Result, err error) {
				require.NoError(t, err)
			}, 0))
	}
	c.runFor(1200 * time.Millisecond)
	scan := wire.Operation{
		Opcode: wire.OpScan, Key: []byte(formatKey(0)), Value: []byte(formatKey(keyCount)), Options: wire.Options{Limit: 100},
	}
	client.wait(client.submit(scan, time.Second, nil))
	require.Less(t, client.highestLatency, 100*time.Millisecond)
}
