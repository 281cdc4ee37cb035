package replication

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

// startGrowthBesideADeadMember returns a catalog of five that has three members with a vote while it grows after a
// forced recovery. One has stopped and been demoted, and a fourth is joining.
func startGrowthBesideADeadMember(t *testing.T, seed uint64) (g *testGroup, running []*testNode, demoted *testNode) {
	g, leader, voter, demoted := startDemotedGroup(t, seed)
	added := g.addNode()
	added.start()
	g.addNode()
	leader.replica.SetDesiredMembers(listMembers(g.nodes...))
	return g, []*testNode{leader, voter, added}, demoted
}

func TestVoterRestartsAfterAGroupHasGrownBesideADeadMember(t *testing.T) {
	g, running, demoted := startGrowthBesideADeadMember(t, 1)
	g.world.RunFor(settleTimeout)
	for _, voter := range running {
		voter.restart()
		g.waitUntilConverged()
	}
	demoted.start()
	g.nodes[4].start()
	g.replaceMembers(g.nodes...)
	g.waitUntilConverged()
}

// The dead member returns with its old configuration, at any point of the change in which it becomes a learner.
func TestFaultWhileAGroupGrowsBesideADeadMemberLosesNoWrite(t *testing.T) {
	t.Parallel()
	searchSeeds(t, func(t *testing.T, seed uint64) {
		g, running, demoted := startGrowthBesideADeadMember(t, seed)
		random := g.world.Rand()
		faulty := running[random.IntN(2)]
		oldDisk := faulty.clone()
		g.waitUntil("the voters change", settleTimeout, func() bool {
			return membership.IsJoint(running[0].replica.membership)
		})
		g.world.RunFor(time.Duration(random.IntN(2)*random.IntN(200)) * time.Millisecond)
		g.commit()
		g.partition(faulty, demoted, g.nodes[4])
		demoted.start()
		g.nodes[4].start()
		faulty.restartWith([]disk{oldDisk, newDisk()}[random.IntN(2)])
		g.requireNoLoss()
	})
}

// The abandoned log has removed the survivor, and one of its replicas answers a new member first.
func TestNewMemberJoinsASurvivorThatTheLostLogHasRemoved(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	former, followers := g.getRoles()
	survivor := followers[0]
	survivor.kill()
	spare := g.addNode()
	spare.start()
	g.replaceMembers(slices.DeleteFunc(slices.Clone(g.nodes), func(node *testNode) bool { return node == survivor })...)
	g.world.RunFor(time.Second)
	for _, node := range []*testNode{former, followers[1], spare} {
		node.kill()
	}
	maps.DeleteFunc(g.checker.entries, func(index uint64, _ statemachine.Entry) bool {
		return index > survivor.replica.raft.Last.Index
	})
	survivor.start()
	_, err := survivor.forceRecovery(false)
	require.NoError(t, err)

	former.start()
	added := g.addNode()
	added.start()
	added.setDisconnected(survivor, true)
	g.waitUntil("the old configuration", time.Second, func() bool { return added.replica.newestMembership.Index > 0 })
	added.setDisconnected(survivor, false)
	g.replaceMembers(survivor, added)
}
