package replication

import (
	"testing"
	"time"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"

	"github.com/stretchr/testify/require"
)

func TestImpairedLeaderHandsOverOnlyToAnUnimpairedVoter(t *testing.T) {
	for expected, impair := range map[Impairment]func(*testNode){
		ImpairmentDisk:  func(node *testNode) { node.isDiskImpaired = true },
		ImpairmentClock: func(node *testNode) { node.setClockOffset(-2 * day) },
	} {
		g := newGroup(t, 1, 3, Limits{})
		leader, followers := g.getRoles()
		term := leader.leadership.Term
		impair(followers[0])
		g.world.RunFor(3 * timing.RaftTick)
		impair(leader)
		g.waitUntil("the healthy voter leads", 3*timing.RaftTick, func() bool { return g.findLeader() == followers[1] })
		require.Equal(t, expected, leader.replica.Status().Impairment)
		followers[1].replica.TransferLeadership(leader.id)
		g.world.RunFor(timing.RaftTick)
		impair(followers[1])
		g.world.RunFor(5 * time.Second)
		require.Equal(t, term+1, g.commit().entry.Term, "a group of impaired voters keeps its leader")

		g.measureOutage(followers[1].kill)
	}
}

func TestFullDiskIsWorseThanAWrongClock(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	for _, node := range g.nodes {
		node.setClockOffset(day)
	}
	leader.isDiskImpaired = true
	g.waitUntil("it hands over", time.Second, func() bool { return !leader.leadership.IsLeader })
}

func TestDisqualifiedReplicaNeverLeadsAndIsRebuiltOnlyBesideHealthyVoters(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	disqualified, followers := g.getRoles()
	followers[0].process.Pause()
	g.world.RunFor(time.Second)
	disqualified.replica.Disqualify()
	g.world.RunFor(time.Millisecond)
	require.False(t, disqualified.leadership.IsLeader)
	g.commit()
	require.Equal(t, followers[1], g.findLeader())
	require.False(t, g.world.RunUntil(func() bool { return disqualified.replica.Status().CanRebuild }, 2*time.Second))

	followers[0].process.Resume()
	g.waitUntil("it may be rebuilt", time.Second, func() bool { return disqualified.replica.Status().CanRebuild })
	require.False(t, followers[0].replica.Status().CanRebuild)
	followers[1].kill()
	g.commit()
	require.Equal(t, followers[0], g.findLeader())
	require.False(t, g.world.RunUntil(func() bool { return disqualified.replica.Status().CanRebuild }, 2*time.Second))
}
