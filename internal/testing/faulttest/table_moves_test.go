//go:build !race

package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/base/durable"
	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/transport"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
	"github.com/hollowbrook/hollowbrook/internal/testing/suite"
)

const (
	attachmentDirectory = "/data/log/attachments"
	tableImportMessage  = "handoff imports table files"
	missedFileMessage   = "fetching an attachment of the log"
)

// getTableChunkBytes makes three of four seeds move even their small spans by files, in chunks of various sizes.
func (c *cluster) getTableChunkBytes() int { return [...]int{4 << 10, 256, 64 << 10, 0}[c.seed%4] }

// selectTableSeed returns the seed at index among those that move by files.
func selectTableSeed(index uint64) uint64 { return index + index/3 }

func (m *machine) wrapAttachments(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		needsSpace := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpLink
		if needsSpace && strings.HasPrefix(operation.Path, attachmentDirectory) && m.lacksAttachmentSpace {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func (m *machine) listAttachments() []string {
	names, _ := m.disk.List(attachmentDirectory)
	slices.Sort(names)
	return names
}

func isBulkChunk(c *cluster, frame simworld.Frame) bool {
	return frame.Kind == transport.KindBulk && isSourceReply(c, frame)
}

func TestCrashAtEveryStepOfAMoveByFiles(t *testing.T) {
	t.Parallel()
	suite.RequireFull(t)
	tableSteps := []step{
		{name: "before export", isFrame: matchCall(api.ExportTables.Name)},
		{name: "before staging", isFrame: matchCall(api.StageAttachments.Name)},
		{name: "during a download", isFrame: isBulkChunk},
		{name: "before the proposal", isFrame: matchCall(api.WithdrawTables.Name)},
		{name: "after the first commit", isState: func(c *cluster) bool { return c.logs.getCount(tableImportMessage) > 0 }},
		{name: "before delete", isFrame: matchCall(api.DeleteSpan.Name)},
	}
	crashes := []struct {
		name   string
		inject func(*cluster)
	}{
		{"source group", func(c *cluster) { forEach(c.groups[sourceGroup], (*machine).powerOff) }},
		{"source followers", func(c *cluster) { forEach(c.getFollowers(sourceGroup), (*machine).powerOff) }},
		{"target group", func(c *cluster) { forEach(c.groups[targetGroup], (*machine).powerOff) }},
		{"target leader", func(c *cluster) { c.findLeader(targetGroup).powerOff() }},
		{"target follower", func(c *cluster) { c.getFollowers(targetGroup)[0].powerOff() }},
		{"target leader's disk", func(c *cluster) { c.findLeader(targetGroup).replaceDisk(vfs.NewCrashableMem()) }},
		{"full target disks", func(c *cluster) {
			forEach(c.groups[targetGroup], func(m *machine) { m.lacksAttachmentSpace = true })
		}},
	}
	var index uint64
	for _, step := range tableSteps {
		for _, crash := range crashes {
			index++
			seed := selectTableSeed(index)
			t.Run(step.name+"/"+crash.name, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, clusterOptions{seed: seed, scrubInterval: shortScrubInterval})
				c.loadBulkData(4*stepKeyCount, 4<<10)
				client := c.newClient()
				client.startWorkers(4, 15*time.Millisecond, waitTimeout/2, c.newMixedOperations(stepKeyCount))
				c.runMoveToStep(step)
				crash.inject(c)
				c.runFor(c.drawDuration(300 * time.Millisecond))
				c.verify()
				c.operator.requireOwner(movedKey, targetGroup)
				require.Empty(t, client.failures)
				require.Zero(t, c.logs.getCount("discarding the damaged log"))
			})
		}
	}
}

// moveWithoutFollower moves a span by files while a follower of the target is down, and then stops the source.
func moveWithoutFollower(t *testing.T, limits replication.Limits) (c *cluster, follower *machine) {
	c = startCluster(t, clusterOptions{seed: 4, logLimits: limits, scrubInterval: shortScrubInterval})
	c.loadBulkData(4*stepKeyCount, 4<<10)
	follower = c.getFollowers(targetGroup)[0]
	follower.kill()
	c.runFor(1500 * time.Millisecond)
	c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
	c.waitForPhase(pb.HandoffReport_DELETED)
	c.waitUntilSettled()
	require.Equal(t, 1, c.logs.getCount(tableImportMessage))
	require.NotEmpty(t, c.waitForLeader(targetGroup).listAttachments())
	forEach(c.groups[sourceGroup], (*machine).kill)
	return c, follower
}

// requireRecovery makes follower, which has started, the leader, so that the final reads check its records.
func (c *cluster) requireRecovery(follower *machine) {
	c.waitUntil("the follower's catch-up", follower.isReady)
	c.endFaults()
	c.waitUntilSettled()
	c.runFor(time.Second) // The leader learns that the follower is healthy.
	request := &pb.TransferLeadershipRequest{Group: uint32(targetGroup), Name: follower.name}
	invoke(c, c.operator.catalog, api.TransferLeadership, request)
	c.waitUntil("the transfer", follower.server.IsLeader)
	c.verify()
}

func TestFollowerFetchesTheFilesThatItHasMissed(t *testing.T) {
	t.Parallel()
	c, follower := moveWithoutFollower(t, replication.Limits{})
	follower.start()
	c.requireRecovery(follower)
	require.Positive(t, c.logs.getCount(missedFileMessage))
	require.Zero(t, c.logs.getCount("installed a snapshot"))
}

func TestFilesLeaveWithTheLogAndASnapshotReplacesThem(t *testing.T) {
	t.Parallel()
	c, follower := moveWithoutFollower(t, tinyLogLimits)
	c.waitUntil("the removal of the attachments", func() bool {
		return !slices.ContainsFunc(c.groups[targetGroup], func(m *machine) bool { return len(m.listAttachments()) > 0 })
	})
	follower.start()
	c.requireRecovery(follower)
	require.Positive(t, c.logs.getCount("installed a snapshot"))
}

// damageAttachment replaces a file of the log by one of the same size, or removes it. Its table stays intact.
func (m *machine) damageAttachment(name string, isRemoval bool) {
	path := attachmentDirectory + "/" + name
	info, err := m.disk.Stat(path)
	require.NoError(m.cluster.t, err)
	require.NoError(m.cluster.t, m.disk.Remove(path))
	if !isRemoval {
		require.NoError(m.cluster.t, durable.WriteFile(m.disk, path, make([]byte, info.Size())))
	}
	require.NoError(m.cluster.t, durable.SyncDirectory(m.disk, attachmentDirectory))
	m.hasDamagedAttachment = true
}

func TestLeaderWithADamagedFileDiscardsItsLog(t *testing.T) {
	t.Parallel()
	for _, isRemoval := range []bool{false, true} {
		t.Run(fmt.Sprint("isRemoval=", isRemoval), func(t *testing.T) {
			t.Parallel()
			c, follower := moveWithoutFollower(t, replication.Limits{})
			leader := c.waitForLeader(targetGroup)
			leader.damageAttachment(leader.listAttachments()[0], isRemoval)
			follower.start()
			c.requireRecovery(follower)
			require.Equal(t, 1, c.logs.getCount("discarding the damaged log"))
		})
	}
}

func TestMovesByFilesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, index uint64) map[string]int {
		seed := selectTableSeed(index)
		powerLossCount := 0
		available := map[string]fault{
			"no space for attachments": func(_ *faultInjector, m *machine) { m.lacksAttachmentSpace = true },
			"power loss within a download": func(f *faultInjector, m *machine) {
				f.requestRandomChange()
				if m.powerOffBeforeSync(attachmentDirectory, f.random.IntN(4)) {
					powerLossCount++
				}
			},
			"slow downloads": func(f *faultInjector, m *machine) {
				m.process.TaskDelay = func(executorName string) time.Duration {
					if strings.HasPrefix(executorName, "bulk") {
						return f.drawDuration(500 * time.Millisecond)
					}
					return 0
				}
			},
		}
		for _, name := range []string{
			"power off", "pause", "isolate", "block one link", "group power loss", "wipe", "replace",
		} {
			available[name] = faults[name]
		}
		options := clusterOptions{seed: seed, groupCount: 3, scrubInterval: shortScrubInterval}
		options.cutsImportingSpans = index%4 == 0
		if index%2 == 0 {
			options.logLimits = tinyLogLimits
		}
		c := startCluster(t, options)
		c.loadBulkData(randomKeyCount, 4<<10)
		for range 3 {
			c.newClient().startWorkers(2, 50*time.Millisecond, time.Second, c.newMixedOperations(randomKeyCount))
		}
		c.injectRandomFaults(newRandom(^seed), available)
		c.verify()
		require.Zero(t, c.logs.getCount("store starts empty"))
		require.Zero(t, c.logs.getCount("discarding the damaged log"))
		return map[string]int{
			"moves by files":                   c.logs.getCount(tableImportMessage),
			"files that a follower has missed": c.logs.getCount(missedFileMessage),
			"power losses within a download":   powerLossCount,
		}
	})
}

// The first chunk needs over 30 s on these links, which is the timeout of a distribution.
func TestMoveByFilesAdaptsToNarrowLinks(t *testing.T) {
	suite.RequireFull(t)
	t.Parallel()
	const keyCount, valueSize, bytesPerSecond = 200, 64 << 10, 250_000
	c := startCluster(t, clusterOptions{seed: 3})
	c.operator.pauseScheduler()
	c.loadBulkData(keyCount, valueSize)
	c.limitNodeLinks(bytesPerSecond, 0)
	delayFrame := c.world.Intercept
	bulkBytes := 0
	c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
		if isBulkChunk(c, frame) {
			bulkBytes += len(frame.Payload)
		}
		return delayFrame(frame)
	}
	c.operator.commitChange(newSplit(newCut(movedKey, targetGroup)))
	require.True(t, c.runUntil(func() bool { return c.observer.hasReached(pb.HandoffReport_DELETED) },
		2*keyCount*valueSize*time.Second/bytesPerSecond))
	require.Positive(t, c.logs.getCount(tableImportMessage))
	require.Less(t, bulkBytes, 5*keyCount*valueSize, "three replicas download, and one chunk is wasted")
	c.verify()
}
