package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// loseLeaderOfDisqualifiedReplica leaves the last writeCount writes to the log of the disqualified replica.
func (g *testGroup) loseLeaderOfDisqualifiedReplica(writeCount int) (lost, disqualified, intact *testNode) {
	leader, followers := g.getRoles()
	followers[0].replica.Disqualify()
	leader.setDisconnected(followers[1], true)
	g.commitMany(writeCount)
	g.world.RunFor(time.Second)
	leader.kill()
	return leader, followers[0], followers[1]
}

// requireNoService runs the group for duration. It fails if disqualified serves a request or sends a snapshot.
func (g *testGroup) requireNoService(disqualified *testNode, duration time.Duration) {
	g.interceptFrames(func(f *frame) simworld.Fate {
		require.False(g.t, f.from == disqualified.id && f.frameType == frameSnapshotChunk, "it has sent a snapshot")
		return simworld.Fate{}
	})
	for deadline := g.world.Now() + duration; g.world.Now() < deadline; {
		read := disqualified.read()
		write := disqualified.propose(1)
		require.False(g.t, g.world.RunUntil(func() bool { return disqualified.leadership.IsLeader }, 10*time.Millisecond))
		require.ErrorIs(g.t, read.err, ErrNotLeader)
		require.True(g.t, write.isDone && !write.isApplied())
	}
}

func TestGroupElectsALeaderIfADisqualifiedReplicaHasTheNewestLog(t *testing.T) {
	t.Parallel()
	searchSeeds(t, func(t *testing.T, seed uint64) {
		g := newGroup(t, seed, 3, Limits{})
		random := g.world.Rand()
		lost, disqualified, intact := g.loseLeaderOfDisqualifiedReplica(1 + random.IntN(100))
		if random.IntN(2) == 0 { // The restarts interrupt the transfer of the log.
			g.world.RunUntil(disqualified.replica.isLeader, 5*time.Second)
			g.world.RunFor(time.Duration(random.IntN(4000)) * time.Microsecond)
		}
		if seed&1 != 0 {
			intact.cutPower()
			intact.start()
		}
		if seed&2 != 0 {
			disqualified.cutPower()
			disqualified.start()
			disqualified.replica.Disqualify()
		}
		if seed&3 != 0 {
			g.requireNoService(disqualified, 3*time.Second)
			g.declareLostOnce(lost, disqualified, intact)
		}
		g.requireNoService(disqualified, 5*time.Second)
		require.Equal(t, intact.id, intact.leadership.LeaderID)
		g.commit()
		var refusal error
		disqualified.replica.DeclareLost([]string{lost.getName()}, func(_ bool, err error) { refusal = err })
		g.world.RunFor(time.Millisecond)
		require.ErrorContains(t, refusal, "node replace") // The command must not wait for a demotion.

		g.partition()
		if random.IntN(2) == 0 {
			spare := g.addNode()
			spare.start()
			g.replaceMembers(disqualified, intact, spare)
		}
		lost.restartWith([]disk{lost.disk, newDisk()}[random.IntN(2)])
		g.waitUntilConverged()
		g.waitUntil("it may be rebuilt", time.Second, func() bool { return disqualified.replica.Status().CanRebuild })
	})
}

func TestDisqualifiedReplicaEndsItsSnapshot(t *testing.T) {
	limits := smallLimits
	limits.SnapshotBytesPerSecond = 1 << 10
	g := newGroup(t, 1, 3, limits)
	g.commitMany(300)
	g.world.RunFor(time.Second)
	leader, followers := g.getRoles()
	followers[0].restartWith(newDisk())
	g.waitUntil("a snapshot starts", settleTimeout, func() bool { return followers[0].replica.receiver.incoming != nil })
	leader.replica.Disqualify()
	g.world.RunFor(time.Millisecond)
	g.requireNoService(leader, 5*time.Second)
	g.waitUntilConverged()
}

// The intact replica would need a snapshot.
func TestForcedRecoveryNamesTheWayAroundADisqualifiedReplica(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	_, disqualified, intact := g.loseLeaderOfDisqualifiedReplica(300)
	g.requireNoService(disqualified, 30*time.Second)
	_, err := disqualified.forceRecovery(true)
	require.ErrorContains(t, err, "outvoted")
	disqualified.kill()
	_, err = intact.forceRecovery(true)
	require.NoError(t, err)
}

func TestDisqualifiedReplicaReportsOnlyAWaitThatItsLogCannotEnd(t *testing.T) {
	g := newGroup(t, 1, 3, smallLimits)
	lost, disqualified, _ := g.loseLeaderOfDisqualifiedReplica(300)
	g.world.RunFor(10 * time.Second)
	wait := disqualified.replica.Status().Wait
	require.True(t, wait.NeedsOperator(), wait.Reason)
	require.Equal(t, []string{lost.getName()}, wait.Names)

	g = newGroup(t, 1, 3, smallLimits)
	g.commitMany(300)
	_, disqualified, _ = g.loseLeaderOfDisqualifiedReplica(1)
	needsOperator := func() bool { return disqualified.replica.Status().Wait.NeedsOperator() }
	require.False(t, g.world.RunUntil(needsOperator, 10*time.Second))
}
