package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/testing/knownbug"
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
func TestTwoIntactReplicasServe(t *testing.T) {
	for name, injectFaults := range map[string]func(g *testGroup, first, second, third *testNode){
		"a voter restarts before the third is demoted": func(g *testGroup, _, second, third *testNode) {
			third.cutPower()
			g.world.RunFor(time.Second)
			second.restart()
		},
		"a voter fails while the third is demoted": func(g *testGroup, _, second, third *testNode) {
			third.kill()
			g.waitForVoterCount(2)
			second.kill()
			third.start()
		},
		"all lose power and one does not return": func(_ *testGroup, first, second, third *testNode) {
			third.cutPower()
			first.restart()
			second.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3, Limits{})
			leader, followers := g.getRoles()
			injectFaults(g, leader, followers[0], followers[1])
			g.world.RunFor(2 * time.Second)
			var violation error
			if !g.world.RunUntil(func() bool { return g.findLeader() != nil }, 2*demotionDelay) {
				violation = errors.New("the group has no leader")
			}
			knownbug.ExpectFailure(t, "history-live-majority-waits", "no leader", violation)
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
