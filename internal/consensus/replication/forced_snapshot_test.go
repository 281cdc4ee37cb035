package replication

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

// The snapshot has committed entries that the forced log lacks, and waits for a leader at the time of the force.
func TestSnapshotOfAnAbandonedLogIsNotInstalled(t *testing.T) {
	limits := smallLimits
	limits.SnapshotBytesPerSecond = 5_000
	g := newGroup(t, 1, 5, limits)
	leader, followers := g.getRoles()
	survivor := followers[0]
	receiver := followers[1]
	survivor.setIsolated(true)
	leader.propose(50_000)
	g.commitMany(10)
	g.world.RunFor(time.Second)
	receiver.restartWith(newDisk())
	g.waitUntil("the copy starts", settleTimeout, func() bool { return receiver.replica.receiver.incoming != nil })
	followers[2].kill()
	followers[3].kill()
	g.world.RunFor(15 * time.Second)
	leader.setIsolated(true)
	g.world.RunFor(2 * time.Second)
	require.True(t, receiver.replica.receiver.incoming.receivedLast)

	survivor.setDisconnected(receiver, false)
	maps.DeleteFunc(g.checker.entries, func(index uint64, _ statemachine.Entry) bool {
		return index > survivor.replica.raft.Last.Index
	})
	_, err := survivor.forceRecovery(false)
	require.NoError(t, err)
	g.world.RunFor(15 * time.Second)
	leader.kill()
	g.commitMany(30)
	g.waitUntilConverged()
	require.Equal(t, survivor.machine.state, receiver.machine.state)
}
