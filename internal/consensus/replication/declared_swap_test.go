package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/membership"
)

// One of two voters is replaced while the third member is demoted, so the joint configuration has four members, and
// needs both outgoing voters. The declared one is only cut off, and returns at the end.
func TestDeclarationEndsTheWaitDuringASwapOfTwoVoters(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		g, leader, replaced, demoted := startDemotedGroup(t, seed)
		spare := g.addNode()
		spare.start()
		leader.replica.SetDesiredMembers(listMembers(leader, demoted, spare))
		lost := leader
		voter := replaced
		if seed%2 == 1 {
			lost, voter = voter, lost
		}
		g.waitUntil("the swap starts", settleTimeout, func() bool { return membership.IsJoint(voter.replica.membership) })
		lost.setIsolated(true)
		demoted.start()
		g.requireNoLeader()
		require.True(t, membership.IsJoint(voter.replica.membership), "seed %d", seed)
		require.Equal(t, "hollowbrook node declare-lost "+lost.getName(), voter.replica.Status().Wait.Command)
		if seed%4 >= 2 {
			voter.restart()
			g.requireNoLeader()
		}

		survivors := slices.DeleteFunc(slices.Clone(g.nodes), func(node *testNode) bool { return node == lost })
		g.declareLostUntilSettled(lost, survivors...)
		g.commit()
		lost.setIsolated(false)
		read := lost.read()
		g.waitUntil("the read ends", settleTimeout, func() bool { return read.isDone })
		require.ErrorIs(t, read.err, ErrNotLeader)
		g.waitUntilConverged()
	}
}

// The two members that stay are only half of the joint configuration, but a majority of both of its parts.
func TestDeclarationIsAdvisedIfBothNodesOfASwapAreLost(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	voter := followers[0]
	spare := g.addNode()
	spare.start()
	leader.replica.SetDesiredMembers(listMembers(leader, voter, spare))
	g.waitUntil("the swap starts", settleTimeout, func() bool { return membership.IsJoint(voter.replica.membership) })
	followers[1].kill()
	spare.kill()
	leader.restart()
	g.requireNoLeader()
	require.Equal(t, "hollowbrook node declare-lost "+followers[1].getName()+" "+spare.getName(),
		leader.replica.Status().Wait.Command)
	g.declareLostOnce(followers[1], leader, voter)
	g.declareLostOnce(spare, leader, voter)
	g.waitUntilConverged()
}
