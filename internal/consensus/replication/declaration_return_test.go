package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/testing/simworld"
)

// isReportedAsVoter reports whether the leader's status shows node as a voter. Its disk then counts as intact.
func (g *testGroup) isReportedAsVoter(node *testNode) bool {
	leader := g.findLeader()
	return leader != nil && slices.ContainsFunc(leader.replica.Status().Members, func(status MemberStatus) bool {
		return status.Member.ReplicaId == node.id && status.Reachable && !status.Suspect && !status.Member.Learner
	})
}

func (g *testGroup) dropAppendsTo(nodes ...*testNode) {
	g.interceptFrames(func(f *frame) simworld.Fate {
		return simworld.Fate{Drop: f.message.GetType() == raftpb.MsgApp && slices.Contains(nodes, g.nodes[f.to-1])}
	})
}

// partition connects nodes with each other, and the remaining ones with each other.
func (g *testGroup) partition(nodes ...*testNode) {
	for _, node := range g.nodes {
		for _, other := range g.nodes {
			node.setDisconnected(other, slices.Contains(nodes, node) != slices.Contains(nodes, other))
		}
	}
}

// requireNoLoss uses each leader of the present partition, and then ends the partition.
func (g *testGroup) requireNoLoss() {
	g.world.Intercept = nil
	g.tryWrite()
	require.Empty(g.t, g.checker.violations)
	g.partition()
	g.waitUntilConverged()
}

func searchSeeds(t *testing.T, search func(t *testing.T, seed uint64)) {
	for seed := range 2 * *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			search(t, seed)
		})
	}
}

// One of two voters is declared lost, in half of the runs during a swap of the other. It returns without a restart, and
// its appends are late. The other voter loses its disk as soon as the status permits that.
func TestDiskFaultAfterADeclaredVoterReturnsWithoutARestartLosesNoWrite(t *testing.T) {
	t.Parallel()
	searchSeeds(t, func(t *testing.T, seed uint64) {
		g, declared, voter, demoted := startDemotedGroup(t, seed)
		random := g.world.Rand()
		if random.IntN(2) == 0 {
			spare := g.addNode()
			spare.start()
			declared.replica.SetDesiredMembers(listMembers(declared, demoted, spare))
			g.waitUntil("the swap starts", settleTimeout, func() bool { return membership.IsJoint(voter.replica.membership) })
		} else if random.IntN(2) == 0 {
			declared, voter = voter, declared
		}
		replacement := voter.clone()
		if random.IntN(2) == 0 {
			replacement = newDisk()
		}
		g.partition(declared)
		if random.IntN(2) == 0 { // It then asks nobody for the configuration.
			declared.process.Pause()
		}
		demoted.start()
		g.world.RunFor(3 * time.Second)
		survivors := slices.DeleteFunc(slices.Clone(g.nodes), func(node *testNode) bool { return node == declared })
		g.declareLostUntilSettled(declared, survivors...)
		g.commit()

		g.dropAppendsTo(declared)
		g.partition()
		declared.process.Resume()
		isVoter := func() bool { return g.isReportedAsVoter(declared) }
		if !g.world.RunUntil(isVoter, time.Duration(random.IntN(5))*time.Second) {
			g.world.Intercept = nil
			g.waitUntil("the declared replica is a voter again", settleTimeout, isVoter)
		}
		g.partition(declared, voter)
		voter.restartWith(replacement)
		if random.IntN(2) == 0 {
			declared.cutPower()
			declared.start()
		}
		g.requireNoLoss()
	})
}

// A write is on three disks of five. The first is rolled back, and is told that the second is lost. The second is a
// voter again before the third loses data, or is declared lost too.
func TestDeclarationThatOneOfFiveHasKeptLosesNoWrite(t *testing.T) {
	t.Parallel()
	searchSeeds(t, func(t *testing.T, seed uint64) {
		g := newGroup(t, seed, 5, Limits{})
		random := g.world.Rand()
		leader, followers := g.getRoles()
		rolledBack := followers[0]
		declared := followers[1]
		lagging := followers[2:]
		oldDisks := map[*testNode]disk{leader: leader.clone(), rolledBack: rolledBack.clone()}
		if random.IntN(2) == 0 {
			oldDisks[[]*testNode{leader, rolledBack}[random.IntN(2)]] = newDisk()
		}
		commitWithout(g, lagging...)

		recipients := []*testNode{rolledBack, lagging[0]}[:1+random.IntN(2)]
		g.partition(recipients...)
		rolledBack.restartWith(oldDisks[rolledBack])
		g.world.RunFor(2 * time.Second)
		g.declareLostOnce(declared, recipients...)
		g.world.RunFor(time.Second)
		require.True(t, g.isReportedAsVoter(declared))

		if random.IntN(3) == 0 {
			g.partition(declared, leader)
			g.world.RunFor(2 * time.Second)
			g.declareLostOnce(leader, rolledBack, lagging[0], lagging[1])
		} else {
			g.partition(declared)
			leader.restartWith(oldDisks[leader])
		}
		g.requireNoLoss()
	})
}

func TestDeclarationOfTwoOfFiveEndsTheWaitInEitherOrder(t *testing.T) {
	g := newGroup(t, 1, 5, Limits{})
	lost := g.nodes[:2]
	survivors := g.nodes[2:]
	g.partition(lost...)
	survivors[0].restart()
	g.requireNoLeader()
	for index, survivor := range survivors {
		g.declareLostOnce(lost[index%2], survivor)
		g.declareLostOnce(lost[1-index%2], survivor)
	}
	g.commit()
}

// The demotion has not ended, so the absent replica is still a voter, and each quorum needs the empty one.
func TestEmptyReplicaRevokesADeclarationWhenTheMemberReturns(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	g.commit()
	leader, followers := g.getRoles()
	empty := followers[0]
	absent := followers[1]
	absent.cutPower()
	g.waitForVoterCount(2)
	leader.restart()
	empty.restartWith(newDisk())
	g.world.RunFor(3 * time.Second)
	require.False(t, g.declareLostOnce(absent, leader, empty))
	g.world.RunFor(3 * time.Second)
	require.NoError(t, empty.failure)
	absent.start()
	require.True(t, g.world.RunUntil(func() bool { return g.findLeader() != nil }, 3*time.Second))
	g.requireNoLoss()
}
