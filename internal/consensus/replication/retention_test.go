package replication

import (
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"

	"github.com/stretchr/testify/require"
)

// commitBytes commits about size bytes of log, over several ticks.
func (g *testGroup) commitBytes(size int64) {
	const batchCount = 40
	for range size/(batchCount*entryOverheadBytes) + 1 {
		g.commitMany(batchCount)
		g.world.RunFor(timing.RaftTick)
	}
}

// startLargeSnapshot is like startSlowSnapshot, and lets the leader measure a state of 50,000 bytes.
func startLargeSnapshot(t *testing.T, freeBytes uint64) (g *testGroup, leader, receiver *testNode) {
	g, leader, followers := startSlowSnapshot(t)
	leader.stateBytes = 50_000
	leader.freeBytes = freeBytes
	g.world.RunFor(diskMeasurementTicks * timing.RaftTick)
	return g, leader, followers[0]
}

func TestRebuildFinishesWhileTheLogGrowsBeyondTheState(t *testing.T) {
	g, leader, receiver := startLargeSnapshot(t, 0)
	stream := receiver.replica.receiver.incoming
	g.commitBytes(2 * leader.stateBytes)
	require.Greater(t, leader.replica.Status().LogBytes, rebuildRetentionFactor*smallLimits.RetainedBytes)
	require.Same(t, stream, receiver.replica.receiver.incoming)
	g.waitUntil("the receiver has caught up", settleTimeout, func() bool { return !receiver.replica.Status().Suspect })
	g.waitUntilConverged()
	require.Equal(t, uint64(1), receiver.replica.counters.InstalledSnapshotCount)
	g.world.RunFor(time.Second)
	require.Less(t, leader.replica.Status().LogBytes, 2*smallLimits.CheckpointBytes)
}

func TestRebuildDoesNotFillTheLeadersDisk(t *testing.T) {
	g, leader, receiver := startLargeSnapshot(t, uint64(diskReserveFactor*smallLimits.RetainedBytes-1))
	stream := receiver.replica.receiver.incoming
	g.commitBytes(2 * laggingRetentionFactor * smallLimits.RetainedBytes)
	require.Less(t, leader.replica.Status().LogBytes, 3*smallLimits.CheckpointBytes)
	require.NotSame(t, stream, receiver.replica.receiver.incoming)
	g.waitUntilConverged()
}

func TestAbsentFollowerNeedsNoSnapshotOfALargerState(t *testing.T) {
	const logBytes = 100_000
	for stateBytes, expectedSnapshotCount := range map[int64]uint64{logBytes: 1, 4 * logBytes: 0} {
		for _, isLeaderAbsent := range []bool{false, true} {
			g := newGroup(t, 1, 3, smallLimits)
			for _, node := range g.nodes {
				node.stateBytes = stateBytes
			}
			absent, followers := g.getRoles()
			if !isLeaderAbsent {
				absent = followers[0]
			}
			absent.kill()
			g.world.RunFor(retentionTicks * timing.RaftTick)
			g.commitBytes(logBytes)
			if leader, _ := g.getRoles(); expectedSnapshotCount > 0 {
				require.Less(t, leader.replica.Status().LogBytes, 3*smallLimits.CheckpointBytes)
			}
			absent.start()
			g.waitUntilConverged()
			require.Equal(t, expectedSnapshotCount, absent.replica.counters.InstalledSnapshotCount)
		}
	}
}

func TestReplicaWithApplyBacklogIsNotHealthy(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	followers[0].machine.isBusy = true
	// Only the recorded size is large, which spares the test 128 MiB of entries.
	g.commit()
	g.world.RunFor(timing.RaftTick)
	storage := &followers[0].replica.storage
	storage.endBytes[len(storage.endBytes)-1] += maxApplyBacklogBytes
	g.world.RunFor(2 * timing.RaftTick)
	require.True(t, followers[0].replica.Status().Suspect)
	require.False(t, leader.replica.peers.isHealthy(followers[0].id))
	require.True(t, leader.replica.peers.isHealthy(followers[1].id))

	followers[0].replica.submit(func() { followers[0].replica.raft.CampaignWithoutPreVote() })
	g.waitUntil("it is elected", time.Second, followers[0].replica.isLeader)
	require.Less(t, g.measureOutage(func() {}), time.Second, "it must hand over")

	followers[0].machine.isBusy = false
	g.waitUntilConverged()
	g.world.RunFor(2 * timing.RaftTick)
	require.True(t, g.findLeader().replica.peers.isHealthy(followers[0].id))
}

func TestRenewalOfTheTermKeepsTheLogOfAnAbsentFollower(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	leader, followers := g.getRoles()
	leader.stateBytes = 1 << 20
	followers[0].kill()
	g.world.RunFor(retentionTicks * timing.RaftTick)
	g.commitBytes(100_000)
	r := leader.replica
	firstIndex := leader.replica.Status().FirstIndex
	r.submit(func() {
		r.leader.renewTerm(r.raft.Term + 1)
		require.False(t, r.isLeader())
		r.tick()
	})
	g.world.RunFor(time.Second)
	require.Equal(t, firstIndex, r.Status().FirstIndex)
}
