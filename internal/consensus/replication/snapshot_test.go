package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/bulk"
	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func TestLogIsTruncatedOnlyUpToCheckpoint(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	for range 20 {
		g.commitMany(20)
		g.world.RunFor(2 * timing.RaftTick)
		for _, node := range g.nodes {
			status := node.replica.Status()
			require.LessOrEqual(t, status.FirstIndex, node.checkpoint.Position.Index+1)
			require.Less(t, status.LogBytes, 3*smallLimits.CheckpointBytes)
		}
	}
}

func TestBrieflyLaggingFollowerNeedsNoSnapshot(t *testing.T) {
	for writeCount, expectedSnapshotCount := range map[int]uint64{40: 0, 200: 1} {
		g := newGroup(t, 1, 3, smallLimits)
		leader, followers := g.getRoles()
		followers[0].kill()
		g.commitMany(writeCount)
		leader.machine.RequestCheckpoint()
		g.world.RunFor(time.Second)
		followers[0].start()
		g.waitUntilConverged()
		require.Equal(t, expectedSnapshotCount, followers[0].replica.counters.InstalledSnapshotCount)
	}
}

// startSlowSnapshot wipes a follower, whose snapshot then takes at least four seconds.
func startSlowSnapshot(t *testing.T) (g *testGroup, leader *testNode, followers []*testNode) {
	limits := smallLimits
	limits.SnapshotBytesPerSecond = 10_000
	g = newGroup(t, 1, 5, limits)
	leader, followers = g.getRoles()
	leader.propose(50_000)
	g.commitMany(10)
	g.world.RunFor(time.Second)
	followers[0].restartWith(newDisk())
	g.world.RunFor(2 * time.Second)
	require.NotNil(t, followers[0].replica.receiver.incoming)
	require.Zero(t, followers[0].machine.state.Position.Index)
	return g, leader, followers
}

func TestSnapshotContinuesAcrossTermsAndWrites(t *testing.T) {
	g, leader, followers := startSlowSnapshot(t)
	stream := followers[0].replica.receiver.incoming
	term := leader.leadership.Term
	followers[1].restart()
	g.commitMany(100)
	g.world.RunFor(time.Second)
	require.Greater(t, leader.leadership.Term, term)
	require.Same(t, stream, followers[0].replica.receiver.incoming)
	g.waitUntilConverged()
	require.Equal(t, uint64(1), followers[0].replica.counters.InstalledSnapshotCount)
}

func TestInterruptedSnapshotIsRepeated(t *testing.T) {
	for name, interrupt := range map[string]func(leader, receiver *testNode){
		"sender killed":      func(leader, _ *testNode) { leader.kill() },
		"receiver restarted": func(_, receiver *testNode) { receiver.restart() },
		"leader changed":     func(leader, _ *testNode) { leader.replica.TransferLeadership(0) },
		"connection reset": func(leader, _ *testNode) {
			leader.group.interceptFrames(func(f *frame) simworld.Fate {
				if f.chunk != nil {
					leader.group.world.Intercept = nil
				}
				return simworld.Fate{Reset: f.chunk != nil}
			})
		},
		"checksum mismatch": func(_, receiver *testNode) {
			_ = receiver.replica.receiver.incoming.chunks.WriteChunk(bulk.Chunk{Data: []byte{1}}) // It writes nothing.
		},
		"crash between the installation and the log reset": func(_, receiver *testNode) {
			receiver.process.SetStalled("log", true)
			receiver.group.waitUntil("it is installed", settleTimeout, func() bool {
				return receiver.checkpoint.Position.Index > 0
			})
			receiver.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, followers := startSlowSnapshot(t)
			interrupt(leader, followers[0])
			g.waitUntilConverged()
			g.world.RunFor(time.Second)
			for _, node := range g.nodes {
				require.True(t, !node.isRunning() || node.machine.openCount == 0, "%s leaks a snapshot", node.getName())
			}
		})
	}
}

func TestShutdownReleasesSnapshots(t *testing.T) {
	g, leader, followers := startSlowSnapshot(t)
	shutdownCount := 0
	for _, node := range []*testNode{leader, followers[0]} {
		require.Equal(t, 1, node.machine.openCount)
		node.replica.Shutdown(func() {
			require.Zero(t, node.machine.openCount)
			shutdownCount++
		})
	}
	g.waitUntil("both have shut down", 2*shutdownTimeout, func() bool { return shutdownCount == 2 })
}

func TestSnapshotIsRepeatedSoonAfterAPowerLossOfItsReceiver(t *testing.T) {
	g, _, followers := startSlowSnapshot(t)
	receiver := followers[0]
	receiver.process.SetStalled("snapshot", true)
	g.world.RunFor(8 * time.Second) // The sender then only waits for acknowledgements.
	receiver.process.PowerOff()
	receiver.start()
	g.waitUntil("the next copy starts", 3*time.Second, func() bool { return receiver.replica.receiver.incoming != nil })
	g.waitUntilConverged()
}
