package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func TestQueuedEntriesAreOverwrittenBeforeTheyAreWritten(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	g.commit()
	deposed, _ := g.getRoles()
	deposed.setIsolated(true)
	deposed.process.SetStalled("log", true)
	var lost []*testWrite
	for range 3 {
		lost = append(lost, deposed.propose(1))
		g.world.RunFor(10 * time.Millisecond)
	}
	require.NotEmpty(t, deposed.replica.writer.queue)
	g.commitMany(3)
	deposed.setIsolated(false)
	g.waitUntil("the new entries are queued", settleTimeout, func() bool {
		return deposed.replica.raft.Last.Term == g.findLeader().replica.raft.Term
	})

	deposed.process.SetStalled("log", false)
	g.waitUntilConverged()
	for _, write := range lost {
		require.False(t, write.isApplied())
	}
	deposed.restart()
	g.waitUntilConverged()
}

func TestSnapshotIsInstalledAfterQueuedEntries(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	g.commit()
	_, followers := g.getRoles()
	receiver := followers[0]
	receiver.machine.isBusy = true
	g.commitMany(3)
	g.waitUntil("entries are queued", settleTimeout, func() bool { return len(receiver.replica.applier.queue) > 0 })
	g.interceptFrames(func(f *frame) simworld.Fate {
		return simworld.Fate{Drop: f.to == receiver.id && len(f.message.GetEntries()) > 0}
	})
	g.commitMany(200)
	g.world.RunFor(2 * timing.RaftTick)
	g.world.Intercept = nil
	g.waitUntil("Raft accepts the snapshot", settleTimeout, func() bool {
		return receiver.replica.receiver.incoming != nil && receiver.replica.receiver.incoming.isInstalling
	})
	g.world.RunFor(10 * time.Millisecond)

	receiver.machine.isBusy = false
	g.waitUntilConverged()
	require.Equal(t, uint64(1), receiver.replica.counters.InstalledSnapshotCount)
}
