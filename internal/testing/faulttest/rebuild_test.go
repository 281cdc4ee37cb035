//go:build !race

package faulttest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/replication"
	"github.com/hollowbrook/hollowbrook/internal/protocol/api"
	"github.com/hollowbrook/hollowbrook/internal/protocol/rpc"
	"github.com/hollowbrook/hollowbrook/internal/protocol/wire/pb"
	"github.com/hollowbrook/hollowbrook/internal/storage/node"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

const rebuildKeyCount, rebuildValueSize = 64, 16 << 10

// startRebuildCluster returns one group with overlapping tables, whose snapshot takes about three seconds.
func startRebuildCluster(t *testing.T, seed uint64, scrubInterval time.Duration) *cluster {
	limits := tinyLogLimits
	limits.SnapshotBytesPerSecond = rebuildKeyCount * rebuildValueSize / 2
	c := startCluster(t, clusterOptions{seed: seed, groupCount: 1, logLimits: limits, scrubInterval: scrubInterval})
	c.loadBulkData(rebuildKeyCount, rebuildValueSize)
	c.runFor(time.Second)
	c.loadBulkData(rebuildKeyCount/2, rebuildValueSize+1)
	c.runFor(time.Second)
	return c
}

func (m *machine) getLogStatus() replication.Status {
	if storage, ok := m.server.(*node.Node); ok {
		return storage.GetLogStatus()
	}
	return replication.Status{}
}

// requireBulkValuesOn reads the values of startRebuildCluster from the replica on m.
func (c *cluster) requireBulkValuesOn(m *machine) {
	c.runFor(2 * time.Second) // The catalog learns from a heartbeat that the replica is ready.
	c.moveLeaders(0, slices.Index(c.groups[sourceGroup], m))
	reader := c.newClient()
	for index := range rebuildKeyCount {
		size := rebuildValueSize + 1 - 2*index/rebuildKeyCount
		reader.requireValue(formatKey(index)+"/bulk", fmt.Sprintf("%*d", size, index))
	}
}

// rebuildFaults are injected while receiver has a part of a snapshot. other is one of the two intact replicas.
var rebuildFaults = map[string]func(c *cluster, receiver, other *machine){
	"killed receiver": func(_ *cluster, receiver, _ *machine) { receiver.kill() },
	"power loss of the receiver before a sync": func(c *cluster, receiver, _ *machine) {
		receiver.powerOffBeforeSync("/data/store", c.random.IntN(8))
	},
	"power loss of the receiver at the installation": func(c *cluster, receiver, _ *machine) {
		pathPrefix := drawElement(c, []string{tableDirectory + "/MANIFEST", "/data/log", "/data"})
		c.runUntil(func() bool {
			progress := receiver.getLogStatus().Snapshot
			return progress.ReceivedBytes+rebuildKeyCount*rebuildValueSize/2 > progress.TotalBytes
		}, waitTimeout)
		receiver.powerOffBeforeSync(pathPrefix, c.random.IntN(2))
	},
	"low disk of the receiver": func(c *cluster, receiver, _ *machine) {
		receiver.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 50 << 30, TotalBytes: 100 << 30})
		receiver.isShortOfSpace = true
		c.runFor(c.drawDuration(5 * time.Second))
		receiver.isShortOfSpace = false
	},
	"power loss of another replica": func(_ *cluster, _, other *machine) { other.powerOff() },
	"pause": func(c *cluster, receiver, other *machine) {
		drawElement(c, []*machine{receiver, other}).setPaused(true)
	},
	"broken link": func(c *cluster, receiver, other *machine) {
		c.disconnect([]string{receiver.name}, []string{other.name})
	},
	"reset connection": func(c *cluster, receiver, _ *machine) {
		c.world.Intercept = func(frame simworld.Frame) simworld.Fate {
			return simworld.Fate{Reset: frame.To == receiver.name && len(frame.Payload) > 100<<10}
		}
	},
	"change of leader": func(c *cluster, _, other *machine) {
		request := &pb.TransferLeadershipRequest{Group: uint32(sourceGroup), Name: other.name}
		rpc.CallGroup(c.operator.catalog, api.TransferLeadership, request, time.Second,
			func(*pb.TransferLeadershipResponse, error) {})
	},
}

func TestRandomFaultsDuringRebuilds(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) map[string]int {
		c := startRebuildCluster(t, seed, shortScrubInterval)
		c.newClient().startWorkers(2, 50*time.Millisecond, time.Second, c.newMixedOperations(randomKeyCount))
		receiver := drawElement(c, c.groups[sourceGroup])
		receiver.replaceDisk(vfs.NewCrashableMem())
		receiver.start()
		counts := map[string]int{}
		for range 3 {
			c.runFor(c.drawDuration(time.Second))
			hasPart := func() bool { return receiver.getLogStatus().Snapshot.ReceivedBytes > 0 }
			c.waitUntil("a part of a snapshot", func() bool { return hasPart() || receiver.isReady() })
			if !hasPart() {
				break
			}
			name := drawElement(c, slices.Sorted(maps.Keys(rebuildFaults)))
			counts[name]++
			rebuildFaults[name](c, receiver, drawElement(c, c.listPeers(receiver)))
			c.runFor(c.drawDuration(7 * time.Second))
			c.endFaults()
		}
		c.verify()
		c.requireBulkValuesOn(receiver)
		return counts
	})
}

// damageLargestTable flips a bit in the middle of a value, which no client reads before the rebuild.
func (m *machine) damageLargestTable() {
	t := m.cluster.t
	names, err := m.disk.List(tableDirectory)
	require.NoError(t, err)
	var path string
	var size int64
	for _, name := range slices.Sorted(slices.Values(names)) {
		info, err := m.disk.Stat(m.disk.PathJoin(tableDirectory, name))
		require.NoError(t, err)
		if strings.HasSuffix(name, ".sst") && info.Size() > size {
			path = m.disk.PathJoin(tableDirectory, name)
			size = info.Size()
		}
	}
	file, err := m.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{' ' ^ 1}, size*3/4)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	m.readFaults.hasDamagedBlock = true
}

func TestDamagedSenderRebuildsNobody(t *testing.T) {
	t.Parallel()
	failureCount := 0
	for index := range 3 {
		c := startRebuildCluster(t, 1, 0)
		replaced := c.getFollowers(sourceGroup)[0]
		damaged := c.groups[sourceGroup][index]
		damaged.damageLargestTable()
		spare := c.operator.startReplacement(replaced)
		c.operator.finishReplacement(replaced, spare)
		c.waitUntilSettled()
		c.requireBulkValuesOn(spare)
		require.Zero(t, spare.readFaults.failureCount)
		failureCount += damaged.readFaults.failureCount
	}
	require.Positive(t, failureCount, "no damaged replica was the sender")
}
