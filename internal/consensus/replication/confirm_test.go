package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConfirmTermNeedsAQuorumButNotTheStateMachine(t *testing.T) {
	g := newGroup(t, 1, 3, Limits{})
	leader, followers := g.getRoles()
	confirmTerm := func() *testRead {
		outcome := &testRead{}
		leader.replica.ConfirmTerm(func(term uint64, err error) { *outcome = testRead{true, term, err} })
		return outcome
	}
	leader.process.TaskDelay = func(executorName string) time.Duration {
		return map[string]time.Duration{"apply": 300 * time.Millisecond}[executorName]
	}
	leader.propose(10)
	g.world.RunFor(50 * time.Millisecond)
	confirmed := confirmTerm()
	g.world.RunFor(50 * time.Millisecond)
	require.Equal(t, testRead{isDone: true, term: leader.leadership.Term}, *confirmed)

	for _, follower := range followers {
		follower.process.Pause()
	}
	refused := confirmTerm()
	g.waitUntil("the confirmation ends", settleTimeout, func() bool { return refused.isDone })
	require.ErrorIs(t, refused.err, ErrNotLeader)
}
