package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hollowbrook/hollowbrook/internal/consensus/statemachine"
)

const testPauseTimeout = 50 * time.Millisecond

func (n *testNode) pauseProposals() (last statemachine.Position, err error) {
	isDone := false
	n.replica.PauseProposals(testPauseTimeout, func(position statemachine.Position, pauseErr error) {
		last = position
		err = pauseErr
		isDone = true
	})
	n.group.waitUntil("the pause", time.Second, func() bool { return isDone })
	return last, err
}

func (n *testNode) proposeAfter(last statemachine.Position) *testWrite {
	write := n.group.newWrite(1)
	n.replica.ProposeAfter(last, Proposal{Data: []byte(write.value), Tag: write})
	n.group.waitUntil("the outcome", time.Second, func() bool { return write.isDone })
	return write
}

func TestProposeAfterPrecedesPausedProposals(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	_, err := followers[0].pauseProposals()
	require.ErrorIs(t, err, ErrNotLeader)

	last, err := leader.pauseProposals()
	require.NoError(t, err)
	held := leader.propose(1)
	read := leader.read()
	g.world.RunFor(testPauseTimeout / 2)
	require.Equal(t, last.Index, leader.replica.raft.Last.Index)
	require.True(t, read.isDone, "a pause delays no read")

	marker := leader.proposeAfter(last)
	g.world.RunFor(testPauseTimeout / 5)
	require.True(t, marker.isApplied() && held.isApplied())
	values := leader.machine.state.Values
	require.Equal(t, []string{marker.value, held.value}, values[len(values)-2:])
}

func TestProposeAfterFailsOnceTheLogHasAdvanced(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	last, err := leader.pauseProposals()
	require.NoError(t, err)
	held := leader.propose(1)
	g.world.RunFor(testPauseTimeout / 2)
	_, err = leader.pauseProposals()
	require.NoError(t, err)
	g.world.RunFor(testPauseTimeout * 3 / 4)
	require.True(t, held.isApplied(), "a repeated call must not extend the pause")
	require.ErrorIs(t, leader.proposeAfter(last).err, ErrLogAdvanced)

	last, err = leader.pauseProposals()
	require.NoError(t, err)
	last.Term--
	require.ErrorIs(t, leader.proposeAfter(last).err, ErrNotLeader)
}

func TestResumeProposalsEndsAPause(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, _ := g.getRoles()
	_, err := leader.pauseProposals()
	require.NoError(t, err)
	held := leader.propose(1)
	leader.replica.ResumeProposals()
	g.world.RunFor(testPauseTimeout / 2)
	require.True(t, held.isApplied())
}
