//go:build !race

package faulttest

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/documents"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// Each task of the leader's read workers waits for the disk, while its log is as fast as before.
func TestLeaderWhoseDiskIsSlowOnlyForReadsHandsOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	c.loadBulkData(16, 1<<10)
	leader := c.waitForLeader(sourceGroup)
	leader.process.TaskDelay = func(executorName string) time.Duration {
		if executorName == "read" || executorName == "preload" {
			return 3 * time.Second
		}
		return 0
	}
	reader := c.newClient()
	reader.startWorkers(4, 100*time.Millisecond, 2*time.Second, func() wire.Operation {
		return wire.Operation{Opcode: wire.OpScan, Key: []byte("k"), Options: wire.Options{Limit: 16}}
	})
	require.True(t, c.runUntil(func() bool { return !leader.server.IsLeader() }, 5*time.Second))
	c.runFor(3 * time.Second)
	failureCount := len(reader.failures)
	successCount := reader.successCount
	c.runFor(10 * time.Second)
	require.Len(t, reader.failures, failureCount)
	require.Greater(t, reader.successCount, successCount)
}

// The slow follower acknowledges an entry each second, and needs 40 s for all. A check right after the writes precedes
// the leader's report of the lag.
func TestStopIsUnsafeWhileTheOtherFollowerLagsByFewLargeEntries(t *testing.T) {
	t.Parallel()
	const entryCount, valueSize = 40, 500_000
	c := startCluster(t, clusterOptions{seed: 1, groupCount: 1})
	leader := c.waitForLeader(sourceGroup)
	followers := c.getFollowers(sourceGroup)
	slow := followers[0]
	stopped := followers[1]
	var idleTime time.Duration
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if frame.To != slow.name || len(frame.Payload) < valueSize {
			return simworld.Fate{}
		}
		idleTime = max(idleTime, c.world.Now()) + time.Duration(len(frame.Payload))*time.Second/valueSize
		return simworld.Fate{Delay: idleTime - c.world.Now(), ReportsProgress: true}
	}
	writer := c.newClient()
	for index := range entryCount {
		writer.execute(newPut(formatKey(index), string(make([]byte, valueSize))))
	}
	isSafe := func() bool {
		answer := invoke(c, c.operator.catalog, api.CheckSafeToStop, &pb.AdminQuery{Names: []string{stopped.name}})
		var check documents.StopCheck
		require.NoError(t, json.Unmarshal(answer.GetJson(), &check))
		return check.Safe
	}
	require.False(t, isSafe())
	c.runFor(3 * time.Second)
	require.False(t, isSafe())
	require.Greater(t, leader.getLogStatus().AppliedIndex-slow.getLogStatus().AppliedIndex, uint64(entryCount/2))
	hasCaughtUp := func() bool { return slow.getLogStatus().AppliedIndex == leader.getLogStatus().AppliedIndex }
	require.True(t, c.runUntil(hasCaughtUp, time.Minute))
	c.runFor(time.Second)
	require.True(t, isSafe())
}
