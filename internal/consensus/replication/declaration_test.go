package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/protocol/timing"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// declareLostOnce tells each of survivors once, and reports whether all are settled.
func (g *testGroup) declareLostOnce(lost *testNode, survivors ...*testNode) bool {
	settledCount := 0
	for _, survivor := range survivors {
		survivor.replica.DeclareLost([]string{lost.getName()}, func(isSettled bool, err error) {
			require.NoError(g.t, err)
			if isSettled {
				settledCount++
			}
		})
	}
	g.world.RunFor(50 * time.Millisecond)
	return settledCount == len(survivors)
}

// declareLostUntilSettled repeats the declaration, as the command does.
func (g *testGroup) declareLostUntilSettled(lost *testNode, survivors ...*testNode) {
	g.t.Helper()
	deadline := g.world.Now() + settleTimeout
	for !g.declareLostOnce(lost, survivors...) {
		require.Less(g.t, g.world.Now(), deadline, "the declaration is not settled")
	}
}

func TestDeclarationEndsTheWaitAfterAPowerLoss(t *testing.T) {
	for _, size := range []int{3, 5} {
		g := newGroup(t, 1, size, Limits{})
		lost, survivors := g.getRoles()
		commitWithout(g, survivors[0])
		for _, node := range g.nodes {
			node.cutPower()
		}
		g.world.Intercept = nil
		for _, node := range survivors {
			node.start()
		}
		g.requireNoLeader()
		wait := survivors[0].replica.Status().Wait
		require.Equal(t, []string{lost.getName()}, wait.Names)
		require.Equal(t, "hollowbrook node declare-lost "+lost.getName(), wait.Command)

		g.declareLostUntilSettled(lost, survivors...)
		g.waitUntilConverged()
		require.Less(t, g.measureOutage(survivors[1].restart), time.Second)
	}
}

func TestSurvivorsOfADeclarationVoteAlthoughOneIsDemoted(t *testing.T) {
	for seed := range uint64(8) {
		g, lost, voter, demoted := startDemotedGroup(t, seed)
		if seed%2 == 0 {
			lost, voter = voter, lost
		}
		g.commitMany(3)
		lost.cutPower()
		demoted.start()
		if seed >= 4 {
			voter.restart()
		}
		g.requireNoLeader()
		require.Equal(t, "hollowbrook node declare-lost "+lost.getName(), voter.replica.Status().Wait.Command)

		g.declareLostUntilSettled(lost, voter, demoted)
		g.waitUntilConverged()
		require.Equal(t, lost.id, g.findLeader().replica.membership.DemotedId)
		require.Less(t, g.measureOutage(voter.restart), time.Second)
	}
}

// The lost replica has told both survivors of an entry that only it holds.
func TestDeclarationVoidsTheLostReplicasReply(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	lost, survivors := g.getRoles()
	g.interceptFrames(func(f *frame) simworld.Fate { return simworld.Fate{Drop: f.frameType == frameMessage} })
	lost.propose(1)
	for _, node := range survivors {
		node.restart()
	}
	g.world.RunFor(2 * timing.RaftTick)
	require.NotNil(t, survivors[0].replica.peers.find(lost.id).lastReply)
	lost.kill()
	g.world.Intercept = nil
	g.requireNoLeader()
	g.declareLostUntilSettled(lost, survivors...)
	g.waitUntilConverged()
}

// The write is on the lost disk and on one that is now empty.
func TestDeclarationCountsAsAnEmptyDisk(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	lost, survivors := g.getRoles()
	commitWithout(g, survivors[0])
	lost.kill()
	g.world.Intercept = nil
	survivors[1].restartWith(newDisk())
	g.world.RunFor(time.Second)
	g.declareLostOnce(lost, survivors...)
	g.requireNoLeader()
	require.Equal(t, "hollowbrook node force-recover 7", survivors[1].replica.Status().Wait.Command)
	lost.start()
	survivors[0].restart()
	survivors[1].restart()
	g.waitUntilConverged()
}

// The declared replica is rebuilt, and is one of the two that hold a later write. The other one is
// then restored from a copy that was taken under the declaration.
func TestDeclarationEndsAtARestart(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	declared, survivors := g.getRoles()
	declared.kill()
	survivors[0].restart()
	g.world.RunFor(time.Second)
	g.declareLostOnce(declared, survivors...)
	backups := map[*testNode]disk{survivors[0]: survivors[0].clone(), survivors[1]: survivors[1].clone()}
	g.commit()
	declared.restartWith(newDisk())
	g.waitUntilConverged()
	g.world.RunFor(time.Second)

	leader := survivors[0]
	lagging := survivors[1]
	if g.findLeader() != leader {
		leader, lagging = lagging, leader
	}
	commitWithout(g, lagging)
	g.rollBackBeside(leader, declared, backups[leader])
}

// The operator is wrong: the declared replica runs, leads, and is only cut off.
func TestDeclarationOfARunningLeaderCausesNoStaleRead(t *testing.T) {
	g, declared, voter, demoted := startDemotedGroup(t, 1)
	var refusal error
	voter.replica.DeclareLost([]string{declared.getName()}, func(_ bool, err error) { refusal = err })
	g.world.RunFor(10 * time.Millisecond)
	require.ErrorContains(t, refusal, "is running")

	declared.process.Pause()
	demoted.start()
	g.world.RunFor(time.Second)
	g.declareLostOnce(declared, voter, demoted)
	g.waitUntil("a survivor leads", time.Second, func() bool { return g.findLeader() != declared })
	g.commit()
	declared.process.Resume()
	read := declared.read()
	write := declared.propose(1)
	g.waitUntilConverged()
	g.waitForVoterCount(3)
	require.ErrorIs(t, read.err, ErrNotLeader)
	require.False(t, write.isApplied())
}
