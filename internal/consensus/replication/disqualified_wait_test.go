package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// Only the lost disk and the outvoted state have the last writes, and the divergence may be in those.
func TestGroupWaitsIfTheIntactSurvivorNeedsASnapshot(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	lost, disqualified, intact := g.loseLeaderOfDisqualifiedReplica(300)
	g.requireNoService(disqualified, 30*time.Second)
	require.False(t, intact.leadership.IsLeader)
	require.Contains(t, disqualified.replica.Status().Wait.Reason, "the scrub has outvoted its data")

	g.partition()
	lost.start()
	g.waitUntilConverged()
}

func TestDisqualifiedReplicaReportsTheWaitForADivergedLog(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	diverged, followers := g.getRoles()
	disqualified := followers[0]
	disqualified.replica.Disqualify()
	g.partition(diverged)
	for range 400 {
		diverged.propose(1)
	}
	g.waitUntil("the other follower leads", settleTimeout, func() bool { return g.findLeader() == followers[1] })
	g.commitMany(300)
	g.world.RunFor(time.Second)
	followers[1].kill()
	g.partition()
	g.requireNoService(disqualified, 30*time.Second)
	require.Nil(t, g.findLeader())
	require.Equal(t, []string{followers[1].getName()}, disqualified.replica.Status().Wait.Names)
	require.True(t, disqualified.replica.Status().Wait.NeedsOperator())
}

// The disqualified replica truncates entries of the first leader, which that has committed in a later term. The other
// survivor was elected repeatedly in between, and has unreplicated entries at their indexes.
func TestDisqualifiedReplicaDoesNotCampaignForADivergedLogOfALaterTerm(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, 3, smallLimits)
	lost, followers := g.getRoles()
	disqualified := followers[0]
	diverged := followers[1]
	disqualified.replica.Disqualify()
	g.partition(lost)
	for range 30 {
		lost.propose(1000)
		g.world.RunFor(time.Millisecond)
	}
	g.interceptFrames(func(f *frame) simworld.Fate {
		return simworld.Fate{Reset: f.from == diverged.id && diverged.replica.isLeader()}
	})
	g.waitUntil("each election has added an entry", 5*time.Minute, func() bool {
		return diverged.replica.raft.Last.Index >= lost.replica.raft.Last.Index
	})
	g.partition(diverged)
	g.world.RunFor(10 * time.Second)
	require.Same(t, lost, g.findLeader())
	base := disqualified.replica.storage.base
	require.LessOrEqual(t, base.Index, diverged.replica.raft.Last.Index)
	require.Less(t, base.Term, diverged.replica.raft.Last.Term)
	lost.kill()
	g.partition()
	initialCount := disqualified.replica.Status().ElectionCount
	g.requireNoService(disqualified, time.Minute)
	require.LessOrEqual(t, disqualified.replica.Status().ElectionCount-initialCount, uint64(1))
	require.True(t, disqualified.replica.Status().Wait.NeedsOperator())

	lost.start()
	g.waitUntilConverged()
}
