package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVoterRestartsASecondAfterAnotherProcessHasEnded(t *testing.T) {
	for seed := range uint64(12) {
		g := newGroup(t, seed, 3, Limits{})
		g.world.RunFor(time.Duration(seed/6) * 2 * demotionDelay) // Followers answer each other only at their start.
		g.nodes[seed%3].kill()
		g.world.RunFor(time.Second)
		restarted := g.nodes[(seed+1+seed/3%2)%3]
		require.Less(t, g.measureOutage(restarted.restart), time.Second, "seed %d", seed)
	}
}

// journal/bugs/replication/history-live-majority-waits.md pairs each case with one in which serving would lose a write.
func TestTwoIntactReplicasWaitUntilTheThirdIsDeclaredLost(t *testing.T) {
	for name, injectFaults := range map[string]func(g *testGroup, first, second, third *testNode) *testNode{
		"a voter restarts before the third is demoted": func(g *testGroup, _, second, third *testNode) *testNode {
			third.cutPower()
			g.world.RunFor(time.Second)
			second.restart()
			return third
		},
		"a voter fails while the third is demoted": func(g *testGroup, _, second, third *testNode) *testNode {
			third.kill()
			g.waitForVoterCount(2)
			second.kill()
			third.start()
			return second
		},
		"all lose power and one does not return": func(_ *testGroup, first, second, third *testNode) *testNode {
			third.cutPower()
			first.restart()
			second.restart()
			return third
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3, Limits{})
			leader, followers := g.getRoles()
			lost := injectFaults(g, leader, followers[0], followers[1])
			g.world.RunFor(2 * time.Second)
			hasLeader := func() bool { return g.findLeader() != nil }
			require.False(t, g.world.RunUntil(hasLeader, 2*demotionDelay))
			survivors := slices.DeleteFunc(slices.Clone(g.nodes), func(node *testNode) bool { return node == lost })
			commands := []string{survivors[0].replica.Status().Wait.Command, survivors[1].replica.Status().Wait.Command}
			require.Contains(t, commands, DeclareLostCommand+" "+lost.getName())
			for _, survivor := range survivors {
				survivor.replica.DeclareLost([]string{lost.getName()}, func(bool, error) {})
			}
			require.True(t, g.world.RunUntil(hasLeader, 2*time.Second))
		})
	}
}

// Otherwise the early demotion of an ended process would open another wait at each restart.
func TestRestartedReplicaVotesWithinMilliseconds(t *testing.T) {
	for seed := range uint64(12) {
		g, leader, follower, demoted := startDemotedGroup(t, seed)
		demoted.start()
		g.world.RunFor(25 * time.Millisecond)
		require.Less(t, g.measureOutage([]*testNode{leader, follower}[seed%2].kill), time.Second, "seed %d", seed)
	}
}

func TestFollowerThatCrashesRepeatedlyIsDemotedWithinASecond(t *testing.T) {
	for crashCount := 2; crashCount <= 4; crashCount++ {
		g := newGroup(t, 1, 3, Limits{})
		_, followers := g.getRoles()
		for range crashCount - 1 {
			followers[0].kill()
			g.world.RunFor(300 * time.Millisecond)
			followers[0].start()
			g.world.RunFor(700 * time.Millisecond)
		}
		followers[0].kill()
		g.world.RunFor(time.Second)
		require.Less(t, g.measureOutage(followers[1].restart), time.Second, "%d crashes", crashCount)
	}
}
