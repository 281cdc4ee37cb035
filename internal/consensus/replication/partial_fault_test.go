package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

func TestSnapshotContinuesAcrossLeaders(t *testing.T) {
	g, leader, followers := startSlowSnapshot(t)
	stream := followers[0].replica.receiver.incoming
	leader.replica.TransferLeadership(0)
	g.commitMany(100)
	g.world.RunFor(time.Second)
	require.NotSame(t, leader, g.findLeader())
	require.True(t, stream == followers[0].replica.receiver.incoming, "the snapshot has restarted")
	g.waitUntilConverged()
	require.Equal(t, uint64(1), followers[0].replica.counters.InstalledSnapshotCount)
}

func TestIdleLeaderWithABlockedApplyExecutorHandsOver(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	g.world.RunFor(time.Second)
	leader.process.SetStalled("apply", true)
	g.waitUntil("another replica leads", 8*time.Second, func() bool { return g.findLeader() != leader })
}

func TestReplicaThatAnswersNoRequestIsDemoted(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	_, followers := g.getRoles()
	g.interceptFrames(func(f *frame) simworld.Fate {
		return simworld.Fate{Reset: f.to == followers[0].id && f.frameType != frameReply}
	})
	g.world.RunFor(10 * time.Second)
	require.Less(t, g.measureOutage(followers[1].restart), time.Second)
}

func TestDeclarationOfAMajorityIsRefusedWithoutAnEffect(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	g.nodes[0].kill()
	g.nodes[1].kill()
	g.nodes[2].restart()
	g.world.RunFor(time.Second)
	var refusal error
	g.nodes[2].replica.DeclareLost([]string{"node-1", "node-2"}, func(_ bool, err error) { refusal = err })
	g.world.RunFor(time.Second)
	require.ErrorContains(t, refusal, "not be a minority")
	g.nodes[0].start()
	g.declareLostUntilSettled(g.nodes[1], g.nodes[0], g.nodes[2])
}

func TestWaitNamesTheDeadReplicaWithTheNewestLog(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	lost, survivors := g.getRoles()
	g.interceptFrames(func(f *frame) simworld.Fate { return simworld.Fate{Drop: f.frameType == frameMessage} })
	lost.propose(1)
	survivors[0].restart()
	g.world.RunFor(200 * time.Millisecond)
	lost.kill()
	g.world.Intercept = nil
	g.requireNoLeader()
	require.Equal(t, []string{lost.getName()}, survivors[0].replica.Status().Wait.Names)
}
