package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureLogFiles returns the total size of the log's files.
func (n *testNode) measureLogFiles() (size int64) {
	names, err := n.fs.List(logDirectory)
	require.NoError(n.group.t, err)
	for _, name := range names {
		info, err := n.fs.Stat(n.fs.PathJoin(logDirectory, name))
		require.NoError(n.group.t, err)
		size += info.Size()
	}
	return size
}

func TestCheckpointedLogTakesLittleOfASmallDisk(t *testing.T) {
	const diskBytes = 1 << 20
	g := newStoppedGroup(t, 1, 3, Limits{CheckpointBytes: smallLimits.CheckpointBytes})
	for _, node := range g.nodes {
		node.totalBytes = diskBytes
		node.start()
	}
	g.waitUntilConverged()
	g.commitBytes(diskBytes)
	for _, node := range g.nodes {
		require.Less(t, node.measureLogFiles(), int64(diskBytes/20))
	}
}

func TestLowDiskKeepsOneFreeLogFile(t *testing.T) {
	limits := smallLimits
	limits.CheckpointBytes = 128 << 10
	g := newGroup(t, 1, 3, limits)
	_, followers := g.getRoles()
	follower := followers[0]
	for follower.replica.Status().FirstIndex == 1 {
		g.commitBytes(1)
	}
	require.Greater(t, follower.measureLogFiles(), 10*limits.SegmentBytes)
	follower.isDiskImpaired = true
	g.world.RunFor(time.Second)
	require.Less(t, follower.measureLogFiles(), 5*limits.SegmentBytes)
	follower.cutPower()
	follower.start()
	g.commitBytes(4 * limits.SegmentBytes)
	g.waitUntilConverged()
	require.Zero(t, follower.replica.Status().InstalledSnapshotCount)
}
