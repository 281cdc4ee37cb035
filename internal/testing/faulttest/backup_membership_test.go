//go:build !race

package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/keyspace"
	"github.com/hollowbrook/hollowbrook/internal/operator/backup/capture"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// startStalledBackup returns a backup that has its pins, and gets no page until the faults end.
func startStalledBackup(t *testing.T) (*cluster, *backup) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, logLimits: tinyLogLimits})
	c.loadBulkData(randomKeyCount, 4<<10)
	isReading := false
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		isRead := matchCall(api.ReadPin.Name)(c, frame)
		isReading = isReading || isRead
		return simworld.Fate{Drop: isRead}
	}
	b := c.startBackup(nil)
	c.waitUntil("the first read", func() bool { return isReading })
	return c, b
}

func TestBackupFollowsReplicasToNewAddresses(t *testing.T) {
	c, b := startStalledBackup(t)
	for _, m := range c.groups[sourceGroup] {
		m.kill()
		m.nodeName = m.name
		m.name += "-moved"
		m.start()
	}
	c.endFaults()
	require.Equal(t, randomKeyCount, c.waitForBackup(b).countBulkKeys())
}

func TestBackupNoticesThatBothFollowersWereReplaced(t *testing.T) {
	c, b := startStalledBackup(t)
	c.loadBulkData(randomKeyCount, 4<<10) // This truncates the log, so that no new replica replays the marker.
	c.runFor(2 * time.Second)
	for _, follower := range c.getFollowers(sourceGroup) {
		c.operator.finishReplacement(follower, c.operator.startReplacement(follower))
	}
	c.endFaults()
	c.waitUntil("the backup", func() bool { return b.isDone })
	require.ErrorIs(t, b.err, capture.ErrPinsErased)
}

func TestBackupFindsAMoveThatAForcedCatalogHasLost(t *testing.T) {
	t.Parallel()
	for name, losesGroup := range map[string]bool{"the move": false, "the group too": true} {
		t.Run(name, func(t *testing.T) {
			c, writer := startWithValue(t, "value")
			writer.execute(newPut("a", "value"))
			survivor := c.getFollowers(keyspace.CatalogGroup)[0]
			c.runFor(time.Second)
			survivor.kill()
			receiver := targetGroup
			request := &pb.RecoverClusterRequest{RequestId: 1}
			if losesGroup {
				receiver++
				c.groups = append(c.groups, nil)
				for _, name := range []string{"g3-0", "g3-1", "g3-2"} {
					c.addMachine(name, receiver).start()
				}
				c.runFor(2 * time.Second)
				c.operator.addGroups(c.groups[receiver:])
				c.runFor(2 * time.Second)
				forEach(c.groups[targetGroup], (*machine).kill)
				request.LostGroups = []uint32{uint32(targetGroup)} // An empty group costs no write.
			}
			c.operator.commitChange(newSplit(newCut(movedKey, receiver)))
			c.waitForPhase(pb.HandoffReport_DELETED)
			c.forceLogs(survivor)
			require.Empty(t, c.runRecovery(request).GetLossySpans())
			require.Equal(t, map[string]string{"a": "value", movedKey: "value"}, c.waitForBackup(c.startBackup(nil)).values)
		})
	}
}

func TestReadRolePausesWritesForAHundredthOfTheTime(t *testing.T) {
	c, _ := startWithValue(t, "")
	address := c.waitForLeader(sourceGroup).name
	process := c.world.NewProcess("reader", transport.RoleRead)
	calls := rpc.NewClient(process, process, process.NewExecutor("reader"))
	pin := &pb.PinName{Group: uint32(sourceGroup), Id: 1}
	request := &pb.PauseLogRequest{Pin: pin, TimeoutNanos: int64(api.MaxLogPause)}
	var pausedTime time.Duration
	startTime := c.world.Now()
	for range 100 {
		rpc.Call(calls, address, api.PauseLog, request, time.Second, func(_ *pb.LogPosition, err error) {
			if err == nil {
				pausedTime += api.MaxLogPause
			}
		})
		c.runFor(api.MinLogPauseInterval + 10*time.Millisecond)
	}
	limit := api.ReadPauseBurst + api.MaxLogPause + (c.world.Now()-startTime)/api.ReadPauseDivisor
	require.LessOrEqual(t, pausedTime, limit)
	require.GreaterOrEqual(t, pausedTime, api.ReadPauseBurst)

	var failure error
	rpc.Call(c.operator.calls, address, api.PauseLog, request, time.Second, func(_ *pb.LogPosition, err error) {
		failure = err
	})
	c.runFor(2 * time.Second)
	require.NoError(t, failure, "another role does not share the budget")
}
